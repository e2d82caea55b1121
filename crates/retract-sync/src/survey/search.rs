//! Finding the few copies that a page of a list is made from, without holding up the event loop.
//!
//! Most pages need only the newest. Any other takes a search of all copies, a slice at a time. The page is then made in one
//! step, from what the search found and all that changed meanwhile, so it is exact as of that moment.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use super::page::{Place, Wanted};
use crate::{DocId, Filter, Node};

/// Some copies. Any other that belongs in the list comes after `floor`, and without that there is none.
pub(super) struct Shortlist {
    pub docs: BTreeSet<DocId>,
    pub floor: Option<Place>,
}

pub(super) struct Search {
    pub wanted: Wanted,
    restarted_ms: Option<u64>,
    awaits_backups: bool,
    /// The last copy that it has looked at.
    after: Option<DocId>,
    pub is_done: bool,
    /// The best so far, up to a page.
    found: BTreeSet<Place>,
}

impl Node {
    /// To be tried in turn, until one is enough for the page.
    pub(super) fn shortlists(&self, wanted: &Wanted, restarted_ms: Option<u64>) -> impl Iterator<Item = Shortlist> {
        let (census, size) = (&self.agenda.census, wanted.filter.page_size());
        let is_own = |it: &&Search| it.is_done && (&it.wanted, it.restarted_ms) == (wanted, restarted_ms);
        let searched = self.surveys.delays.search.as_ref().filter(is_own).map(|Search { found, .. }| Shortlist {
            docs: found.iter().map(|(_, doc)| doc).chain(census.refiled.iter().flatten()).copied().collect(),
            floor: found.first().copied().filter(|_| found.len() == size),
        });
        let named = wanted.filter.only.clone().map(|docs| Shortlist { docs, floor: None });
        let newest = [2 * size, 2 * size + self.tuning.walk_documents].into_iter().map(|count| {
            let mut newest = census.newest_first();
            Shortlist { docs: newest.by_ref().take(count).map(|(_, doc)| doc).collect(), floor: newest.next() }
        });
        searched.into_iter().chain(named).chain(newest)
    }

    pub(super) fn withholds(&self, filter: &Filter, doc: DocId) -> bool {
        filter.reader.is_some() && self.may_lack_a_backup(doc)
    }

    pub(super) fn begin_search(&mut self, wanted: Wanted, restarted_ms: Option<u64>) -> Search {
        self.agenda.census.refiled = Some(BTreeSet::new());
        Search {
            wanted,
            restarted_ms,
            awaits_backups: self.awaits_backups(),
            after: None,
            is_done: false,
            found: BTreeSet::new(),
        }
    }

    pub(super) fn search_slice(&self, search: &mut Search) {
        if std::mem::replace(&mut search.awaits_backups, self.awaits_backups()) != search.awaits_backups {
            (search.after, search.found) = Default::default();
        }
        let mut rest = self.docs.range((search.after.map_or(Unbounded, Excluded), Unbounded));
        let slice = rest.by_ref().take(self.tuning.walk_documents).inspect(|(doc, _)| search.after = Some(**doc));
        let copies = slice
            .filter(|(doc, it)| it.is_created() && !self.withholds(&search.wanted.filter, **doc))
            .map(|(doc, it)| (*doc, &it.summary));
        for place in search.wanted.places((self.me, self.register()), search.restarted_ms, copies) {
            if search.found.len() < search.wanted.filter.page_size() {
                search.found.insert(place);
            } else if Some(&place) > search.found.first() {
                search.found.insert(place);
                search.found.pop_first();
            }
        }
        search.is_done = rest.next().is_none();
    }
}
