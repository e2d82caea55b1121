//! The second round: what stands at the proposed places.
//!
//! Copies can have diverged, so the one with the most changes may still lack a saved one. Where they disagree about anything
//! that the reply depends on, only a copy that has the changes of all is believed. Without one, the reply is not whole.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use retract_sync::{DocId, Filter, Standing};

use super::held::{Copy, MERGING_MS, Shown, Subject};
use super::{Cursor, Inquiry, Place};

/// So many documents whose copies disagree are asked about at a time.
const AT_ONCE: usize = 8;

/// What a document's copies come to.
pub(super) struct Confirmed {
    pub shown: Shown,
    pub versions: BTreeSet<String>,
    /// When the copies that kept up had the last change. A follower who has passed this is not told again if one falls silent.
    pub spread_ms: u64,
    /// Each copy's, with its server's [`Filter::bit_of`].
    ranks: Vec<(u64, u64)>,
}

fn versions(copies: &[Copy]) -> BTreeSet<String> {
    copies.iter().map(|it| it.version.clone()).filter(|it| !it.is_empty()).collect()
}

/// As `after` takes them.
pub(super) fn joined(versions: &BTreeSet<String>) -> String {
    Vec::from_iter(versions.iter().map(String::as_str)).join(",")
}

/// Whether it matters which copy is believed.
fn disagree(copies: &[Copy]) -> bool {
    let gist = |copy: &Copy| Some(BTreeSet::from_iter(copy.shown.as_ref()?.runs.iter().map(|it| it.run.clone())));
    let open = copies.iter().filter(|copy| !copy.is_closed);
    BTreeSet::from_iter(open.map(gist)).len() > 1 && versions(copies).len() > 1
}

/// When the last change was saved, which takes two machines. The first may have been cut off for long, and a third may be new.
fn active_ms(copies: &[Copy], best: &Copy) -> u64 {
    let mut times = BTreeMap::<&str, Vec<u64>>::new();
    for copy in copies {
        times.entry(&copy.version).or_default().extend(copy.shown.as_ref().map(|it| it.active_ms));
    }
    let saved_ms = |(version, mut times): (&str, Vec<u64>)| {
        times.sort_unstable();
        times.get(1).or(times.first().filter(|_| version == best.version)).copied()
    };
    times.into_iter().filter_map(saved_ms).max().unwrap_or_default()
}

impl Inquiry<'_> {
    /// A copy that has the changes of all these.
    async fn merged(&self, doc: DocId, places: &[Place], copies: &[Copy]) -> Option<Copy> {
        let places = Vec::from_iter(places.iter().copied().filter(|place| place.1 == doc));
        let subject = Subject::Merged { places, after: joined(&versions(copies)) };
        let mut calls =
            FuturesUnordered::from_iter(copies.iter().filter_map(|it| Some(self.ask(it.server?, subject.clone()))));
        while let Some((_, answer)) = calls.next().await {
            if let Some(copy) = answer.and_then(|mut answer| answer.copies.pop()) {
                return Some(copy);
            }
        }
        None
    }

    /// Each of these places' documents, unless its best copy or any current one shuts the caller out.
    pub(super) async fn confirm(&mut self, places: &[Place]) -> BTreeMap<DocId, Confirmed> {
        if places.is_empty() {
            return BTreeMap::new();
        }
        let calls = self.servers.iter().map(|&it| self.ask(it, Subject::Copies(places.to_vec())));
        let answers = FuturesUnordered::from_iter(calls).collect().await;
        let mut all = BTreeMap::<DocId, Vec<Copy>>::new();
        for copy in self.take(answers).into_iter().flat_map(|answer| answer.copies) {
            all.entry(copy.doc).or_default().push(copy);
        }
        all.retain(|_, copies| {
            let barring = copies.iter().filter(|it| it.is_closed && it.standing == Standing::Current);
            let Some(barring) = barring.max_by_key(|it| it.operations) else { return true };
            // It may only lack a grant. But it may know of a wall, so nothing is shown.
            let is_behind = copies.iter().any(|it| it.shown.is_some() && it.operations > barring.operations);
            self.at_odds.extend(barring.server.filter(|_| is_behind));
            false
        });
        let disputed = Vec::from_iter(all.iter().filter(|(_, copies)| disagree(copies)).map(|(doc, _)| *doc));
        let mut merged = BTreeMap::new();
        for docs in disputed.chunks(AT_ONCE) {
            if !self.at_odds.is_empty() {
                break;
            }
            let asked = Vec::from_iter(docs.iter().map(|doc| self.merged(*doc, places, &all[doc])));
            let found = futures_util::future::join_all(asked).await;
            for (doc, copy) in docs.iter().zip(found) {
                match copy {
                    Some(copy) => _ = merged.insert(*doc, copy),
                    None => self.at_odds.extend(all[doc].iter().filter_map(|it| it.server)),
                }
            }
        }
        let confirm = |(doc, mut copies): (DocId, Vec<Copy>)| {
            copies.sort_by_key(|it| (it.operations, it.standing));
            let rank = |it: &Copy| Some((it.shown.as_ref()?.rank_ms, Filter::bit_of(it.server?)));
            let (ranks, versions) = (copies.iter().filter_map(rank).collect(), versions(&copies));
            let active_ms = active_ms(&copies, copies.last()?);
            let times = copies.iter().filter_map(|it| Some(it.shown.as_ref()?.active_ms));
            let spread_ms = times.filter(|ms| *ms <= active_ms + MERGING_MS).fold(active_ms, u64::max);
            let shown = merged.remove(&doc).or(copies.pop())?.shown?;
            Some((doc, Confirmed { shown: Shown { active_ms, ..shown }, versions, spread_ms, ranks }))
        };
        all.into_iter().filter_map(confirm).collect()
    }

    /// The same where each place is a document's. An old copy can propose one again that an earlier page has had.
    pub(super) async fn confirm_documents(&mut self, places: &[Place], cursor: &Cursor) -> Vec<(Place, Confirmed)> {
        let mut all = self.confirm(places).await;
        let entry = |&place @ (_, doc, _): &Place| {
            let confirmed = all.remove(&doc)?;
            let was_proposed = |&(rank_ms, server): &(u64, u64)| {
                cursor.missed & server == 0 && cursor.before.is_some_and(|before| (rank_ms, doc, 0) >= before)
            };
            (!confirmed.ranks.iter().any(was_proposed)).then_some((place, confirmed))
        };
        places.iter().filter_map(entry).collect()
    }
}
