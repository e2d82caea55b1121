//! One replica of one document, and the plain ways to read it.

use std::ops::Range;

use crate::checkout::{Checkout, View, Watch};
use crate::history::{Cuts, History, add_cut};
use crate::local::{Effect, Lv, Op, RunIx};
use crate::pool::Pool;
use crate::{ChangeId, Error, Hunk, Patches, RunId, Size, Version};

/// One replica of one document: its history, and the text that all of that adds up to.
///
/// Reads that look at another version take `&mut self`, because they step the text back and then forward again.
#[derive(Debug, Default)]
pub struct Document {
    pub(crate) history: History,
    pub(crate) present: Checkout,
    pub(crate) pool: Pool,
    pub(crate) is_importing: bool,
    pub(crate) may_relist: bool,
    pub(crate) may_take_up_counts: bool,
    /// [`Self::number_steps_by`].
    pub(crate) rules_of_steps: Option<u32>,
    /// During [`Self::in_a_hurry`], until the planning begins.
    pub(crate) is_hurried: bool,
    /// [`crate::Attached::reading`].
    pub(crate) file_reading: std::sync::Arc<std::sync::OnceLock<Vec<u8>>>,
}

impl Clone for Document {
    fn clone(&self) -> Self {
        let mut history = self.history.clone();
        history.shelves = self.history.shelves.lend(history.graph.len);
        let (present, pool, file_reading) = (self.present.clone(), self.pool.clone(), self.file_reading.clone());
        Self { history, present, pool, file_reading, ..*self }
    }
}

impl Document {
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty one, in which to draft a first change and all that comes in with it.
    pub fn for_import() -> Self {
        Self { is_importing: true, ..Self::default() }
    }

    /// Lets the runs that begin from now on take a moved Word paragraph into its new list. Release 492499d6 would misread those,
    /// and f89a2b2c those that do so `at_seams`, where one list takes up the count of another.
    pub fn allow_relisting(&mut self, is_allowed: bool, at_seams: bool) {
        (self.may_relist, self.may_take_up_counts) = (is_allowed, at_seams);
    }

    /// Gives the reverts and undos from now on an earlier number of the edit rules. Releases 492499d6 and f89a2b2c take one
    /// with another number than their own for a revert that knew no restores, and cancel those that it left.
    pub fn number_steps_by(&mut self, rules: Option<u32>) {
        self.rules_of_steps = rules;
    }

    /// Whether a run's moves relist, and whether at seams too, or else those of a new one.
    pub fn relists(&self, run: Option<crate::RunId>) -> [bool; 2] {
        match run.and_then(|run| self.history.find_run(run).ok()).map(|run| &self.history.run(run).opening) {
            Some(opening) => [opening.relists(), opening.takes_up_counts],
            None => [self.may_relist, self.may_take_up_counts],
        }
    }

    /// Whether the first change has arrived. A run's opening has no parents, so it can arrive earlier.
    pub fn is_created(&self) -> bool {
        self.history.created
    }

    #[inline(always)]
    pub(crate) fn view(&self) -> View<'_> {
        self.present.view(&self.history)
    }

    pub fn size(&self) -> Size {
        self.present.size()
    }

    /// How many markers all moves so far have left. A move costs this much for each that it adds.
    pub fn markers(&self) -> usize {
        self.present.markers()
    }

    pub fn text(&self) -> String {
        self.view().text()
    }

    /// A stretch of the present text, by scalar offsets, clamped to its end.
    pub fn slice(&self, range: Range<usize>) -> String {
        self.view().slice(range)
    }

    /// Reads the text as it was at `version`. Costs in proportion to the way there from the nearest checkout.
    pub(crate) fn at<T>(&mut self, version: &Version, read: impl FnOnce(View) -> T) -> Result<T, Error> {
        Ok(self.at_heads(&self.history.find_version(version)?, read))
    }

    pub(crate) fn at_heads<T>(&mut self, heads: &[Lv], read: impl FnOnce(View) -> T) -> T {
        let seat = self.show(heads, None);
        let result = read(self.view_at(seat));
        self.look_at_present();
        result
    }

    /// Costs in proportion to the text and the changes since.
    pub fn text_at(&mut self, version: &Version) -> Result<String, Error> {
        self.at(version, |view| view.text())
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
        let hunks = self.present.rewrites_undone_by(|present, watch| _ = present.look_at(&self.history, cuts, watch));
        self.look_at_present();
        Ok(hunks)
    }

    /// The patches that lead from the text of `old`, all of which this document must hold, to the present one.
    pub fn patches_from(&mut self, old: &Self) -> Result<Patches, Error> {
        let cuts = self.cuts_by_length(old).map_or_else(|| self.cuts_at(&old.version()), Ok)?;
        Ok(self.patches_beyond(cuts))
    }

    /// What `old` lacks, without a walk over the backlog. `None` if it has only a part of a run that forked.
    fn cuts_by_length(&self, old: &Self) -> Option<Cuts> {
        let length = |document: &Self, run: RunIx| -> u32 {
            let chains = document.history.run(run).chains.iter();
            chains.map(|&chain| document.history.chain(chain).numbers::<true>().len() as u32).sum()
        };
        let mut cuts = Cuts::new();
        for (index, run) in self.history.runs.iter().enumerate() {
            let held = old.history.find_run(run.id).map_or(0, |run| length(old, run));
            if held < length(self, index as RunIx) {
                let [chain] = run.chains[..] else { return None };
                add_cut(&mut cuts, Op { chain, seq: held });
            }
        }
        Some(cuts)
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
        self.present.look_at(&self.history, Cuts::new(), &mut Watch::Nothing);
    }

    /// The present text as consecutive stretches, each with the run that wrote it.
    pub fn authorship(&self) -> Vec<(Size, RunId)> {
        let mut stretches: Vec<(Size, RunId)> = Vec::new();
        for fragment in self.view().visible() {
            let run = self.history.run_of(fragment.slots.chain).id;
            match stretches.last_mut() {
                Some((size, last)) if *last == run => *size = *size + fragment.size(),
                _ => stretches.push((fragment.size(), run)),
            }
        }
        stretches
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        let &((_, writer), latest) = self.history.latest_attributes.get(name)?;
        let among_copies = self.has_copies().then(|| self.attribute_among_copies(name, writer)).flatten();
        Some(&self.history.attributes[among_copies.unwrap_or(latest) as usize].1)
    }

    /// Every write of an attribute, by Lamport time. Looks at every run, unless there is only one write.
    pub fn attribute_history(&self, name: &str) -> Vec<(ChangeId, &str)> {
        let history = &self.history;
        let write = |run: RunIx| {
            let op = history.opening(run);
            let value = history.effects(op).iter().find_map(|effect| match *effect {
                Effect::Attribute(index) => Some(&history.attributes[index as usize]).filter(|it| it.0 == name),
                _ => None,
            })?;
            Some(((history.clock(op), history.run(run).id), history.id(history.lv(op)), &*value.1))
        };
        let is_only = history.attributes.iter().filter(|(other, _)| other == name).nth(1).is_none();
        let mut writes: Vec<_> = match self.attribute_writer(name) {
            Some(run) if is_only => history.find_run(run).ok().and_then(write).into_iter().collect(),
            _ => (0..history.runs.len() as RunIx).filter_map(write).collect(),
        };
        writes.sort_unstable_by_key(|(rank, ..)| *rank);
        writes.into_iter().map(|(_, change, value)| (change, value)).collect()
    }

    /// The attributes whose names start with `prefix`, in name order.
    pub fn attributes<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.history.names_under(prefix).map(|(name, index)| (name, &*self.history.attributes[index as usize].1))
    }

    /// Panics unless the text and every cache of it follow from the history. For tests: it replays everything.
    pub fn assert_invariants(&self) {
        assert!(self.present.cuts().is_empty());
        self.history.assert_invariants();
        self.present.assert_invariants(&self.history);
        self.assert_pool();
    }

    /// An estimate in constant time, for eviction.
    pub fn memory_bytes(&self) -> usize {
        let history = &self.history;
        // Strokes take about as much as the tree, since each makes about one fragment.
        2 * self.present.memory_bytes()
            + self.pool.memory_bytes()
            + history.shelves.memory_bytes()
            + 2 * history.chars
            + history.attachment().map_or(0, |[file, map]| file.len() + map.len())
            + history.graph.memory_bytes()
            + 40 * history.keys.len()
            + 800 * history.chains.len()
            + 32 * history.graph.len.min(1024) as usize
            + history.hashes.memory_bytes()
    }
}
