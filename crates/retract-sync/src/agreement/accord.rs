//! When two votes are enough among more than three holders, so that a keyed write is still saved after one round trip.
//!
//! A first try is also chosen by a *pair*: its proposer and the list's first voter, or that voter and any other. Two pairs of one
//! list share that voter, and a pair shares a holder with any quorum, since that lacks only one.
//!
//! Under another list, neither need hold. So a proposer names a pair only under a list that is *in accord*: every holder has stored
//! that very list with no plan open, and the proposer has all that they held then. What was chosen under any earlier list is thus in
//! its copy, and every later list has both of the pair, or what they wrote.

use std::collections::BTreeMap;

use retract_text::Version;

use super::ballots::{Electorate, List};
use crate::holders::Rest;
use crate::replica::{Context, Replica};
use crate::wire::DocMessage;
use crate::{MIN_REPLICAS, PeerId, Stage};

/// A holder that has not answered is asked again no sooner.
const REPEAT_MS: u64 = 1_000;

/// What the other holders have said of one list, since the document was loaded.
#[derive(Default)]
pub(crate) struct Accord {
    digest: u64,
    held: BTreeMap<PeerId, Version>,
    next_ms: u64,
}

impl Replica {
    /// For a document that is in use, ahead of any keyed write.
    pub fn seek_accord(&mut self, cx: &mut Context) {
        if self.summary.tenures.len() <= MIN_REPLICAS || !self.standing.is_seated {
            return;
        }
        let Electorate { digest, mut voters, .. } = self.electorate(cx.roster);
        let Some(accord) = self.loaded_mut().map(|loaded| &mut loaded.accord) else { return };
        if accord.digest != digest {
            *accord = Accord { digest, ..Accord::default() };
        }
        if cx.now.steady_ms >= accord.next_ms {
            accord.next_ms = cx.now.steady_ms + REPEAT_MS;
            voters.retain(|peer| *peer != cx.me && !accord.held.contains_key(peer));
            cx.links.tell_each(&voters, cx.doc, DocMessage::AskAccord);
        }
    }

    /// It needs only the summary. A disk that was put back may have forgotten a plan, until it has caught up.
    pub fn on_ask_accord(&mut self, cx: &mut Context, from: PeerId) {
        if cx.links.is_server(from) && self.stays_caught_up() && self.state_of_rest(cx) == Rest::Complete {
            self.refresh_summary(cx);
            let list = List { digest: self.electorate(cx.roster).digest, version: self.summary.version.clone() };
            self.confirm_when_durable(cx, from, DocMessage::Accord(list), Vec::new);
        }
    }

    pub fn on_accord(&mut self, cx: &mut Context, from: PeerId, List { digest, version }: List) {
        if let Some(loaded) = self.loaded_mut().filter(|it| it.accord.digest == digest && cx.links.is_server(from)) {
            loaded.accord.held.entry(from).or_insert(version);
        }
    }

    /// This peer and the first voter, if their votes may choose its first try.
    pub(super) fn pair(&self, cx: &Context, electorate: &Electorate) -> Option<[PeerId; 2]> {
        let Accord { digest, held, .. } = &self.loaded()?.accord;
        let is_heard = |peer| peer == cx.me || held.get(&peer).is_some_and(|version| self.holds(version));
        let is_in_accord = *digest == electorate.digest
            && self.standing.is_seated
            && self
                .tenures(cx.roster)
                .all(|it| it.stage == Stage::Seated && !it.is_lost(cx.roster) && is_heard(it.peer));
        is_in_accord.then_some([cx.me, *electorate.voters.first()?])
    }
}
