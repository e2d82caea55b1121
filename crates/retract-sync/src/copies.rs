//! A peer's copies by their documents.
//!
//! An edit looks its copy up a dozen times, and in a tree each level is a miss of the cache. So a table finds them, and only
//! the IDs are kept in order. Nothing depends on the table's own order.

use std::collections::{BTreeSet, btree_set};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::{Index, RangeBounds};

use rustc_hash::FxHashMap;

use crate::DocId;
use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct Copies {
    table: FxHashMap<DocId, Box<Replica>>,
    order: BTreeSet<DocId>,
}

impl Copies {
    pub fn get(&self, doc: &DocId) -> Option<&Replica> {
        self.table.get(doc).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, doc: &DocId) -> Option<&mut Replica> {
        self.table.get_mut(doc).map(Box::as_mut)
    }

    pub fn contains_key(&self, doc: &DocId) -> bool {
        self.table.contains_key(doc)
    }

    pub fn insert(&mut self, doc: DocId, replica: Replica) {
        self.order.insert(doc);
        self.table.insert(doc, Box::new(replica));
    }

    pub fn remove(&mut self, doc: &DocId) {
        self.order.remove(doc);
        self.table.remove(doc);
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn keys(&self) -> impl Iterator<Item = &DocId> {
        self.order.iter()
    }

    pub fn range(&self, docs: impl RangeBounds<DocId>) -> InOrder<'_> {
        InOrder(self.order.range(docs), self)
    }

    pub fn first_after(&mut self, last: Option<DocId>) -> Option<(DocId, &mut Replica)> {
        let doc = *self.order.range((last.map_or(Unbounded, Excluded), Unbounded)).next()?;
        Some((doc, self.get_mut(&doc)?))
    }

    pub fn iter(&self) -> InOrder<'_> {
        self.range(..)
    }

    pub fn values(&self) -> impl Iterator<Item = &Replica> {
        self.iter().map(|(_, replica)| replica)
    }
}

impl Index<&DocId> for Copies {
    type Output = Replica;

    fn index(&self, doc: &DocId) -> &Replica {
        &self.table[doc]
    }
}

pub(crate) struct InOrder<'a>(btree_set::Range<'a, DocId>, &'a Copies);

impl<'a> Iterator for InOrder<'a> {
    type Item = (&'a DocId, &'a Replica);

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next().map(|doc| (doc, &self.1[doc]))
    }
}

impl<'a> IntoIterator for &'a Copies {
    type Item = (&'a DocId, &'a Replica);
    type IntoIter = InOrder<'a>;

    fn into_iter(self) -> InOrder<'a> {
        self.iter()
    }
}
