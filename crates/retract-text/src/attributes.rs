//! Attributes that have many writes. A write *stands* if no other write of its attribute has seen it.

use crate::local::{Effect, Lv};
use crate::{Document, RunId, Version};

/// One write of an attribute. Its run says who made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttributeWrite<'a> {
    pub run: RunId,
    pub value: &'a str,
}

impl Document {
    /// By Lamport time, and so each after those that it has seen. Costs in proportion to their number.
    pub fn writes_of(&self, name: &str) -> Vec<AttributeWrite<'_>> {
        self.writes_of_any([name])
    }

    /// The same for several attributes together.
    pub fn writes_of_any(&self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<AttributeWrite<'_>> {
        let (history, mut all) = (&self.history, Vec::new());
        for name in names {
            let earlier = history.earlier_attributes.get(name.as_ref()).into_iter().flatten();
            all.extend(earlier.chain(history.latest_attributes.get(name.as_ref())).copied());
        }
        all.sort_unstable();
        let write = |((_, run), index): (_, u32)| AttributeWrite { run, value: &history.attributes[index as usize].1 };
        all.into_iter().map(write).collect()
    }

    /// Those of some writes, in the order of [`Self::writes_of`], that none of the others has seen.
    pub fn standing<'a>(&self, writes: Vec<AttributeWrite<'a>>) -> Vec<AttributeWrite<'a>> {
        let mut standing: Vec<AttributeWrite> = Vec::new();
        for write in writes.into_iter().rev() {
            if !standing.iter().any(|later| self.has_seen(later.run, write.run)) {
                standing.push(write);
            }
        }
        // A write can have seen one copy of another, and come before a second.
        let has_passed = |one: RunId, other| self.has_seen(one, other) && !self.has_seen(other, one);
        let stands =
            |write: &AttributeWrite| !self.has_copies() || !standing.iter().any(|it| has_passed(it.run, write.run));
        standing.iter().copied().filter(stands).collect()
    }

    /// The first attribute that a run wrote, as its name and its value.
    pub fn attribute_in(&self, run: RunId) -> Option<(&str, &str)> {
        let history = &self.history;
        history.effects(history.opening(history.find_run(run).ok()?)).iter().find_map(|effect| match *effect {
            Effect::Attribute(index) => history.attributes.get(index as usize).map(|it| (&it.0[..], &it.1[..])),
            _ => None,
        })
    }

    /// Whether the first change of one run builds on that of another. Any copy of either's request will do.
    pub fn has_seen(&self, run: RunId, other: RunId) -> bool {
        let openings = |run| Vec::from_iter(self.names_of(run).into_iter().filter_map(|it| self.opening_of(it)));
        let own = openings(run);
        openings(other).into_iter().any(|other| self.history.graph.reaches(&own, other))
    }

    /// Whether a write of attributes was made after its writer's access had ended.
    pub fn has_lapsed(&self, run: RunId) -> bool {
        let history = &self.history;
        history.find_run(run).is_ok_and(|run| history.stints(run).iter().any(|stint| !stint.lapsed(history).is_empty()))
    }

    /// A run's first change, with all that it builds on.
    pub fn version_of(&self, run: RunId) -> Option<Version> {
        Some(self.history.id(self.opening_of(run)?).into())
    }

    /// Whether a run's first change was among the first so many operations that this replica got.
    pub fn began_within(&self, run: RunId, operations: u64) -> bool {
        self.opening_of(run).is_some_and(|last| u64::from(last) < operations)
    }

    fn opening_of(&self, run: RunId) -> Option<Lv> {
        let history = &self.history;
        Some(history.graph.change_of(history.lv(history.opening(history.find_run(run).ok()?))).end - 1)
    }
}
