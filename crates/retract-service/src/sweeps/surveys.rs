//! Asking the cluster for an author's work.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::{DocId, Filter, PeerId, Scope};
use retract_text::Version;

use super::plan::Plan;
use super::sighting::{Blind, Documents, Held, Purpose, Sighting, disguise};
use crate::Api;
use crate::docs::{as_seen_by, find_all};
use crate::extract::Caller;
use crate::failure::Result;

/// What a survey found of the author's work.
#[derive(Clone)]
pub struct Surveyed {
    /// All that each document's copies held, and its title if the caller may be told of it.
    pub docs: BTreeMap<DocId, (Version, Option<String>)>,
    pub shows_work: bool,
    pub unreachable: Vec<String>,
    silent: BTreeSet<PeerId>,
    blind: Blind,
}

impl Surveyed {
    /// Whether a change of a document may have been saved on servers that were all silent.
    pub fn may_lack(&self, api: &Api, doc: DocId) -> bool {
        api.core.with(|node, _| node.servers_holding(doc)).iter().filter(|it| self.silent.contains(it)).count() > 1
    }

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
    let scope = Scope { matter: plan.matter, ..Scope::default() }.into();
    let filter = Filter { author: Some((plan.author.clone(), plan.since_ms)), scope, ..Filter::default() };
    // A backup that is awaited may restrict any document.
    let is_gathering = api.core.peek(|node| node.is_gathering());
    let mut all = find_all(api, caller, filter.clone()).await?;
    let is_in_doubt = |(doc, listing): &(DocId, retract_sync::Listing)| {
        !caller.covers(*doc) || caller.0.matter.is_some() || listing.restricted || (is_gathering && !caller.is_admin())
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
    let silent = all.silent.into_iter().chain(all.forgetful).collect();
    Ok(Surveyed { docs, shows_work, unreachable: all.unreachable, silent, blind })
}
