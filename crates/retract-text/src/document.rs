//! One replica of one document, and the plain ways to read it.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use crate::history::Outlook;
use crate::history::{Cuts, History};
use crate::local::Slots;
use crate::policy::Burst;
use crate::state::{Levels, Marks, Tree, Watch};
use crate::trail::Trail;
use crate::{Error, Hunk, RunId, Size, Unit, Version};

#[derive(Clone, Debug, Default)]
pub(crate) struct RunState {
    pub closed_ms: Option<u64>,
    /// The targets in this run that reverts have named.
    pub targets: Vec<u32>,
    /// The burst of the last edit written here. Only a cache: it follows from the history.
    pub burst: Option<Box<Burst>>,
    /// What that edit's writer had seen. A cache too.
    pub outlook: Option<Box<Outlook>>,
}

/// One replica of one document.
///
/// Reads that look at another version take `&mut self`, because they step the text back and then forward again.
#[derive(Clone, Debug, Default)]
pub struct Document {
    pub(crate) history: History,
    pub(crate) tree: Tree,
    pub(crate) marks: Marks,
    pub(crate) runs: Vec<RunState>,
    /// By target. Those past the end have level zero.
    pub(crate) levels: Vec<Levels>,
    /// The winning write of each attribute: its Lamport time and run, and its place in the history's log.
    pub(crate) attributes: BTreeMap<String, ((u32, RunId), u32)>,
    /// What is absent while the document looks at an older version.
    pub(crate) cuts: Cuts,
    pub(crate) trail: Trail,
    /// This is the trailing copy of another document. It stays at the last base, and makes no patches.
    pub(crate) trails: bool,
}

impl Document {
    pub fn new() -> Self {
        Self::default()
    }

    /// A copy for work in the past. It stays at the last version that it looked at, which saves the way back, and its
    /// writes have no patches.
    pub fn trailing_copy(&self) -> Self {
        Self { trails: true, ..self.clone() }
    }

    /// Whether the first change has arrived. A run's opening has no parents, so it can arrive earlier.
    pub fn is_created(&self) -> bool {
        self.history.created
    }

    pub fn size(&self) -> Size {
        self.tree.size()
    }

    pub fn text(&self) -> String {
        let mut text = String::with_capacity(self.size().chars as usize);
        self.tree.fragments().filter(|fragment| fragment.visible()).for_each(|fragment| {
            self.history.spell(fragment.slots, &mut text);
        });
        text
    }

    /// A stretch of the present text, by scalar offsets, clamped to its end.
    pub fn slice(&self, range: Range<usize>) -> String {
        let [start, end] = [range.start, range.end].map(|offset| offset.min(self.size().chars as usize) as u32);
        let mut text = String::new();
        self.each_visible(start..end, |slots| self.history.spell(slots, &mut text));
        text
    }

    /// The slots of a range of the text, fragment by fragment. Hidden text in between is jumped over.
    #[inline]
    pub(crate) fn each_visible(&self, Range { mut start, end }: Range<u32>, mut visit: impl FnMut(Slots)) {
        let mut last = None;
        while start < end {
            let next = last.and_then(|at| self.tree.next(at)).filter(|&at| self.tree.get(at).visible());
            let (at, first) = next.map_or_else(|| self.tree.slot_at(start), |at| (at, self.tree.get(at).slots.first()));
            let len = (self.tree.get(at).slots.end - first.n).min(end - start);
            visit(Slots { chain: first.chain, start: first.n, end: first.n + len });
            (last, start) = (Some(at), start + len);
        }
    }

    /// An offset within the text or at its end, in characters. `None` if it is inside a surrogate pair.
    #[inline(always)]
    pub(crate) fn scalar_offset(&self, offset: u32, unit: Unit) -> Option<u32> {
        let size = self.size();
        if unit == Unit::Scalar || size.chars == size.utf16 { Some(offset) } else { self.offset_among_pairs(offset) }
    }

    fn offset_among_pairs(&self, offset: u32) -> Option<u32> {
        let size = self.size();
        if offset == size.utf16 {
            return Some(size.chars);
        }
        let (at, before) = self.tree.seek(offset, Unit::Utf16);
        let (inside, width) = (offset - before.utf16, self.tree.get(at).measure(1).utf16);
        inside.is_multiple_of(width).then_some(before.chars + inside / width)
    }

    /// Costs in proportion to the text and the changes since.
    pub fn text_at(&mut self, version: &Version) -> Result<String, Error> {
        self.look_at(self.cuts_at(version)?, &mut Watch::Nothing);
        let text = self.text();
        self.look_at_present();
        Ok(text)
    }

    /// How the present text differs from that at `version`.
    pub fn hunks_since(&mut self, version: &Version) -> Result<Vec<Hunk>, Error> {
        let mut hunks = self.rewrites_since(version)?;
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        Ok(hunks)
    }

    /// The same, with the words that were replaced by equal ones. An edit at `version` would not remove those.
    pub fn rewrites_since(&mut self, version: &Version) -> Result<Vec<Hunk>, Error> {
        let cuts = self.cuts_at(version)?;
        let hunks = self.rewrites_undone_by(|document, watch| _ = document.look_at(cuts, watch));
        self.look_at_present();
        Ok(hunks)
    }

    /// How many operations this replica holds beyond `version`: the measure of what looking at it costs.
    pub fn operations_since(&self, version: &Version) -> Result<u64, Error> {
        Ok(self.history.operations_beyond(&self.cuts_at(version)?).into())
    }

    pub(crate) fn cuts_at(&self, version: &Version) -> Result<Cuts, Error> {
        Ok(self.history.cuts(&self.history.find_version(version)?))
    }

    #[inline]
    pub(crate) fn look_at_present(&mut self) {
        if !self.cuts.is_empty() && !self.trails {
            self.look_at(Cuts::new(), &mut Watch::Nothing);
        }
    }

    /// The present text as consecutive stretches, each with the run that wrote it.
    pub fn authorship(&self) -> Vec<(Size, RunId)> {
        let mut stretches: Vec<(Size, RunId)> = Vec::new();
        for fragment in self.tree.fragments().filter(|fragment| fragment.visible()) {
            let run = self.history.run_of(fragment.slots.chain).id;
            match stretches.last_mut() {
                Some((size, last)) if *last == run => *size = *size + fragment.size(),
                _ => stretches.push((fragment.size(), run)),
            }
        }
        stretches
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.get(name).map(|&(_, index)| self.history.attributes[index as usize].1.as_str())
    }

    /// The attributes whose names start with `prefix`, in name order.
    pub fn attributes<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        let from_prefix = self.attributes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from_prefix
            .take_while(move |(name, _)| name.starts_with(prefix))
            .map(|(name, &(_, index))| (name.as_str(), self.history.attributes[index as usize].1.as_str()))
    }

    /// An estimate in constant time, for eviction.
    pub fn memory_bytes(&self) -> usize {
        let history = &self.history;
        // Strokes take about as much as the tree, since each makes about one fragment.
        2 * self.tree.memory_bytes()
            + self.trail.memory_bytes()
            + 2 * history.chars
            + self.marks.memory_bytes()
            + history.graph.memory_bytes()
            + 40 * history.keys.len()
            + 800 * history.chains.len()
            + 32 * history.graph.len.min(1024) as usize
    }
}
