//! Which edits a span holds.
//!
//! Edits that were sent with one base do not build on each other, so no two of them name all. Such a run lists as its
//! first change a [`Listing`], which stands for exactly the operations that it had then.

use crate::history::{History, cut_of};
use crate::local::{Effect, Lv, Op, Ops, RunIx, Target};
use crate::{ChangeId, Document, Error, Hash, RunInfo, Selection};

/// The name of a run's opening, with two things in place of most of its hash. As a version it is still that opening.
#[derive(PartialEq)]
struct Listing {
    operations: u32,
    /// Of those operations that no other follows in the run.
    digest: [u8; 20],
}

impl Listing {
    /// `ops` has the start of each of some chains, with all that comes before it in the run.
    fn of(history: &History, ops: &[Ops]) -> Self {
        let fork = |ops: &Ops| Some((history.chain(ops.chain).parent?, ops.start));
        let forks = rustc_hash::FxHashSet::from_iter(ops.iter().filter_map(fork));
        let last = ops.iter().filter(|ops| !forks.contains(&(ops.chain, ops.end)));
        let hash = |ops: &Ops| history.id(history.lv(Op { chain: ops.chain, seq: ops.end - 1 })).hash;
        let mut hashes: Vec<Hash> = last.map(hash).collect();
        hashes.sort_unstable();
        let digest = *blake3::hash(hashes.as_flattened()).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { operations: ops.iter().map(|ops| ops.len()).sum(), digest }
    }

    fn put_in(&self, mut opening: ChangeId) -> ChangeId {
        opening.hash[8..12].copy_from_slice(&self.operations.to_be_bytes());
        opening.hash[12..].copy_from_slice(&self.digest);
        opening
    }

    fn read(ChangeId { hash, .. }: &ChangeId) -> Self {
        let operations = u32::from_be_bytes(*hash[8..].first_chunk().expect("a hash has 32 bytes"));
        Self { operations, digest: *hash.last_chunk().expect("a hash has 32 bytes") }
    }
}

impl Document {
    /// What to give as a span's first change, so that with the run's last it holds just the edits that the run has now.
    pub fn listed_first(&self, info: &RunInfo) -> Option<ChangeId> {
        let (history, run) = (&self.history, self.history.find_run(info.run).ok()?);
        let (first, last, whole) = (info.first?, info.last?, Target::whole(run));
        let holds_all = |span: Target| self.view().steps_in(&span) == self.view().steps_in(&whole);
        // A run of an earlier release takes no more edits, and keeps the name that it was listed with.
        let is_old = history.run(run).opening.rules < 7;
        if is_old
            || history.run(run).chains.len() == 1
            || (first.seq > 0 && self.span_target(&first, &last).is_ok_and(holds_all))
        {
            return Some(first);
        }
        Some(Listing::of(history, &history.target_ops(&whole)).put_in(history.id(history.lv(history.opening(run)))))
    }

    fn is_listing(&self, first: &ChangeId) -> bool {
        first.seq == 0 && self.history.find_change(first).is_err()
    }

    /// The edits that a listing stands for, if `first` is one. They are the first to have arrived here too, unless the
    /// run was written on several peers at once and has gone on since.
    fn listed_edits(&self, first: &ChangeId) -> Option<Result<Target, Error>> {
        let history = &self.history;
        self.is_listing(first).then_some(())?;
        let (run, listing) = (history.chain(history.find_head(&first.head()).ok()?.0.chain).run, Listing::read(first));
        let each = |ops: Ops| (ops.start..ops.end).map(move |seq| Op { chain: ops.chain, seq });
        let mut all = Vec::from_iter(history.target_ops(&Target::whole(run)).into_iter().flat_map(each));
        all.sort_by_cached_key(|&op| history.lv(op));
        let ops = Ops::normalize(all.into_iter().take(listing.operations as usize).map(Ops::from));
        let is_listed = Listing::of(history, &ops) == listing;
        let edits = Ops::normalize(ops.into_iter().filter_map(|ops| self.trimmed(run, ops)));
        Some(match (is_listed, edits.is_empty()) {
            (false, _) => Err(Error::Missing(first.head())),
            (true, true) => Err(Error::BadSelection("that span holds no edit")),
            (true, false) => Ok(Target { run, edits, own: false }),
        })
    }

    /// With a last change other than the one that was listed, a listing also stands for its run's opening.
    fn listed_up_to(&self, listed: Target, last: &ChangeId) -> Result<Target, Error> {
        let (history, run) = (&self.history, listed.run);
        let end = |ops: &Ops| history.id(history.lv(Op { chain: ops.chain, seq: ops.end - 1 }));
        let is_part = self.view().steps_in(&listed).iter().any(|ops| end(ops) > *last);
        let seen = self.span_target(&history.id(history.lv(history.opening(run))), last)?.edits;
        let seen = seen.into_iter().filter(|ops| ops.start < ops.end).filter_map(|ops| self.trimmed(run, ops));
        Ok(Target { run, edits: Ops::normalize(seen.chain(listed.edits.into_iter().filter(|_| !is_part))), own: false })
    }

    /// Without an opening or a close at its ends.
    fn trimmed(&self, run: RunIx, ops: Ops) -> Option<Ops> {
        let closes = matches!(self.history.effects(Op { chain: ops.chain, seq: ops.end - 1 }), [Effect::Close { .. }]);
        let inner = Ops { start: ops.start.max(1), end: ops.end - u32::from(closes), ..ops };
        (inner.start < inner.end && self.history.run(run).opening.role.edits_text()).then_some(inner)
    }

    /// `Error::Missing` if a span names edits that have not arrived, or that cannot be told from later ones.
    pub fn check_span(&self, first: &ChangeId) -> Result<(), Error> {
        self.listed_edits(first).transpose().map(|_| ())
    }

    pub(crate) fn select_span(&self, first: &ChangeId, last: &ChangeId) -> Result<Target, Error> {
        Ok(self.known_as(self.with_restatement(self.edits_between(first, last)?)))
    }

    /// Two names for the same edits are one revert, so a span goes by the name under which it stands taken back. It never
    /// raises a whole run's level, which would also hold an edit that raced the run's close.
    fn known_as(&self, target: Target) -> Target {
        let (view, run) = (self.view(), self.history.run(target.run));
        let is_odd = |&target: &u32| view.level(target) % 2 == 1;
        if self.history.find_target(&target).is_some_and(|it| is_odd(&it)) || !self.withdrawn_by(&target).is_empty() {
            return target;
        }
        let mut standing =
            run.targets.iter().copied().filter(is_odd).map(|it| self.history.targets[it as usize].clone());
        let edits = std::cell::LazyCell::new(|| view.steps_in(&target));
        let is_same = |other: &Target| view.steps_in(other) == *edits && !self.is_named_by_restore(other);
        let same = standing.find(|other| !edits.is_empty() && is_same(other));
        same.unwrap_or(target)
    }

    /// Names a span by its ends, since what lies between them can depend on the order in which a replica got its edits.
    /// Concurrent reverts of it are then still known for one.
    pub(crate) fn ends_of(&self, selection: &Selection) -> Option<[Op; 2]> {
        let Selection::Span { first, last } = selection else { return None };
        let [first, last] = [first.min(last), first.max(last)].map(|end| self.history.find_head(&end.head()).ok());
        Some([first?.0, last?.0])
    }

    /// A span, and in format 1 the edit after it if that only says again what the span's last edits added up to.
    fn with_restatement(&self, mut span: Target) -> Target {
        let Some(&Ops { chain, start, end }) = span.edits.last() else { return span };
        let (held, mut restates) = (self.history.chain(chain), false);
        held.each_effect(end..end + 1, |seq, effect| {
            if let Effect::Level { target, .. } = effect {
                let inside = |ops: &Ops| ops.chain == chain && ops.start >= start;
                let operation = held.operation(chain, seq);
                let only_deletes = operation.continues && operation.text.is_empty() && operation.effects.len() > 1;
                restates |= only_deletes && self.history.targets[target as usize].edits.iter().all(inside);
            }
        });
        span.edits.last_mut().into_iter().for_each(|ops| ops.end += u32::from(restates));
        span
    }

    /// The withdrawals that a revert has to lift. Only a span can part them from the edit that made them.
    pub(crate) fn lifted_by(&self, selection: &Selection, targets: &[Target]) -> Vec<u32> {
        let spans = targets.iter().filter(|_| matches!(selection, Selection::Span { .. }));
        let lifted = |span: &Target| {
            // A repeated revert names the levels of the first. Otherwise its undo must find what it left alone unchanged.
            let repeats = self.history.find_target(span).is_some_and(|target| self.present.level(target) % 2 == 1);
            self.withdrawn_by(span).into_iter().filter(move |&target| (self.present.level(target) % 2 == 1) != repeats)
        };
        spans.flat_map(lifted).collect()
    }

    /// The edits from before `span` that its keystrokes took back, as retyping did in format 1. Taking back the span has to
    /// bring them back.
    pub(crate) fn withdrawn_by(&self, span: &Target) -> Vec<u32> {
        let inside = |ops: &Ops| span.edits.iter().any(|own| own.chain == ops.chain && own.start <= ops.start);
        let mut withdrawn = Vec::new();
        for ops in &span.edits {
            let chain = self.history.chain(ops.chain);
            chain.each_effect(ops.start..ops.end, |seq, effect| {
                if let Effect::Level { target, .. } = effect
                    && chain.operation(ops.chain, seq).continues
                    && !self.history.targets[target as usize].edits.iter().all(inside)
                    && !withdrawn.contains(&target)
                {
                    withdrawn.push(target);
                }
            });
        }
        withdrawn
    }

    /// Two changes of one run, and its edits between them. If the last did not see the first, as when both were sent
    /// with one base, there is no order but that in which edits reached this replica.
    fn edits_between(&self, first: &ChangeId, last: &ChangeId) -> Result<Target, Error> {
        let (history, by_ancestry) = (&self.history, self.span_target(first, last));
        let forked =
            |&run: &RunIx| first.run == last.run && !self.is_listing(first) && history.run(run).chains.len() > 1;
        let Some(run) = self.find_edit_run(first.run).ok().filter(forked) else { return by_ancestry };
        let (from, to) = (history.find_change(first)?.1, history.find_change(last)?.1);
        let mut edits = match by_ancestry {
            Err(_) if !history.graph.reaches(&[from], to) => self.span_target(last, first)?.edits,
            span => span?.edits,
        };
        // No receipt for an edit names the opening, so a part of the run is never mistaken for all of it.
        let all = first.seq == 0 && self.run(first.run).is_some_and(|info| info.last == Some(*last));
        if !all && history.graph.reaches(&[to], from) {
            return Ok(Target { run, edits, own: false });
        }
        let arrived = if all { 0..=Lv::MAX } else { from.min(to)..=from.max(to) };
        for &chain in &history.run(run).chains {
            let mut seqs =
                history.chain(chain).numbers::<true>().filter(|&seq| arrived.contains(&history.lv(Op { chain, seq })));
            let Some(start) = seqs.next() else { continue };
            let ops = Ops { chain, start, end: seqs.next_back().unwrap_or(start) + 1 };
            // A concurrent close arrives anywhere, and must not make one span two targets.
            let real = self.view().edits_in(&Target { run, edits: [ops].into(), own: false });
            edits.extend(real.first().zip(real.last()).map(|(first, last)| Ops { end: last.end, ..*first }));
        }
        Ok(Target { run, edits: Ops::normalize(edits), own: false })
    }

    /// Two changes of one run, and those of its changes that come no earlier than the first and that either had seen.
    pub(crate) fn span_target(&self, first: &ChangeId, last: &ChangeId) -> Result<Target, Error> {
        let history = &self.history;
        if first.run != last.run {
            return Err(Error::BadSelection("the first and the last change are in different runs"));
        }
        if let Some(listed) = self.listed_edits(first) {
            return self.listed_up_to(listed?, last);
        }
        let ((_, first_lv), (end, last_lv)) = (history.find_change(first)?, history.find_change(last)?);
        let run = self.find_edit_run(first.run)?;
        let start = history.graph.op(history.graph.change_of(first_lv).start).seq;
        if start > end.seq {
            return Err(Error::BadSelection("the first change comes after the last"));
        }
        let chains = &history.run(run).chains;
        let cuts = match chains[..] {
            [chain] => [Op { chain, seq: end.seq + 1 }][..].into(),
            _ => history.cuts(&[first_lv, last_lv][..1 + usize::from(first_lv != last_lv)]),
        };
        let part = |&chain: &u32| {
            let held = history.chain(chain);
            Ops { chain, start: start.max(held.first_seq), end: cut_of(&cuts, chain).min(held.next_seq) }
        };
        Ok(Target { run, edits: Ops::normalize(chains.iter().map(part)), own: false })
    }
}
