//! Asking the cluster for an author's work.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retract_sync::{DocId, Filter, PeerId};
use retract_text::Version;

use super::plan::Plan;
use super::sighting::{Blind, Documents, Held, Purpose, Sighting, disguise};
use crate::docs::{as_seen_by, find_all};
use crate::extract::{Caller, wait_ms};
use crate::failure::Result;
use crate::{Api, rights};

/// How often a peer looks whether the servers that a sweep missed are back.
const WATCHING: Duration = Duration::from_millis(500);
/// Between surveys that others leave unanswered.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// What a survey found of the author's work.
pub struct Surveyed {
    /// All that each document's copies held, and its title if the caller may be told of it.
    pub docs: BTreeMap<DocId, (Version, Option<String>)>,
    pub shows_work: bool,
    pub unreachable: Vec<String>,
    silent: BTreeSet<PeerId>,
    blind: Blind,
}

impl Surveyed {
    pub fn sighting(&self, purpose: Purpose) -> Sighting {
        let mut found = Documents::default();
        for (&doc, (seen, title)) in &self.docs {
            match title {
                Some(_) => found.open.insert(doc, Held::Version(seen.clone())),
                None => found.hidden.insert(disguise(doc), Held::Version(seen.clone())),
            };
        }
        Sighting { purpose, found, silent: self.silent.clone(), blind: self.blind }
    }
}

/// Asks about every document, whoever may read it. The copies that have the author's work may be those that lack the
/// caller's share, and another reviewer may resume the sweep.
pub(super) async fn survey(api: &Api, caller: &Caller, plan: &Plan) -> Result<Surveyed> {
    let filter = Filter { author: Some((plan.author.clone(), plan.since_ms)), ..Filter::default() };
    let mut all = find_all(api, caller, filter.clone()).await?;
    let is_in_doubt = |(doc, listing): &(DocId, retract_sync::Listing)| {
        !caller.covers(*doc) || (listing.restricted && !caller.is_admin())
    };
    let mut docs = BTreeMap::from_iter(all.docs.iter().map(|(doc, listing)| (*doc, (listing.seen.clone(), None))));
    if all.docs.iter().any(is_in_doubt) {
        all.docs = find_all(api, caller, as_seen_by(caller, filter)).await?.docs;
    }
    let shows_work = all.docs.iter().any(|(_, listing)| listing.author_ms > 0);
    for (doc, listing) in all.docs {
        docs.entry(doc).and_modify(|(_, title)| *title = Some(listing.title));
    }
    let blind = if api.core.profile().owner.is_some() { Blind::IfRestricted } else { Blind::Nowhere };
    Ok(Surveyed { docs, shows_work, unreachable: all.unreachable, silent: all.silent.into_iter().collect(), blind })
}

/// For a sweep that began with servers silent: records a sighting once they are back, since all work after that is later.
/// Should this peer stop first, the next resume does it.
pub(super) fn bound_later(api: &Api, caller: &Caller, plan: &Plan, start: &Sighting) {
    if !start.silent.is_empty() && api.core.profile().owner.is_none() {
        let watch = bound_on_return(api.clone(), caller.clone(), plan.clone(), start.silent.clone());
        api.core.spawn_watch(async { drop(watch.await) });
    }
}

async fn bound_on_return(api: Api, caller: Caller, plan: Plan, silent: BTreeSet<PeerId>) -> Result<()> {
    let _held = api.pace.account(&caller).hold()?;
    let mut pause = WATCHING;
    loop {
        api.core.clock().sleep(pause).await;
        rights::require_good_token(&api, &caller)?;
        if api.core.with(|node, now| silent.iter().any(|&peer| node.is_still_away(now, peer))) {
            pause = WATCHING;
            continue;
        }
        pause = LONGEST_PAUSE.min(pause * 2);
        if let Ok(found) = survey(&api, &caller, &plan).await
            && found.silent.is_empty()
            && found.unreachable.is_empty()
        {
            if !plan.sightings(&api).await?.iter().any(Sighting::is_whole) {
                plan.add(&api, &caller, &found.sighting(Purpose::Bound), wait_ms(None)).await?;
            }
            return Ok(());
        }
    }
}
