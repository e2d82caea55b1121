//! Which token wrote which part of a run, and which of those edits outlasted their writer's access.
//!
//! A *stint* is the part of a run that one token wrote in one spell of access. The first begins with the run, and each
//! later one at a change that a handover names. A *lapse* says that a stint's access has ended, and how far the stint had
//! got by then. Both are attributes, so the marks are a function of the changes held.
//!
//! | Attribute | Value |
//! | --- | --- |
//! | `handover/RUN/CHANGE` | When the stint began. The attribute's writer has its token. |
//! | `lapse/RUN/CHANGE/removed/DIGEST` | `0`, and the last changes that the removal had seen. All of these count. |
//! | `lapse/RUN/CHANGE/revoked/HEARD` | When the token was revoked, and the last changes that a server held when it heard of that. Only the first to hear counts. |

use std::collections::BTreeSet;

use crate::anchor::short_digest;
use crate::change::Role;
use crate::history::{Cuts, History, cut_of};
use crate::local::{Effect, Op, Ops, RunIx};
use crate::{ChangeId, Document, Error, RunId, Signature, TokenId, Version, Written};

const HANDOVER: &str = "handover/";
/// Starts the name of every lapse.
pub const LAPSE: &str = "lapse/";
const REMOVED: &str = "removed/";
const REVOKED: &str = "revoked/";

/// A server that hears of a revocation later than this may have taken edits meanwhile.
const PROMPT_MS: u64 = 1_000;

/// It fits only the document that made it, until that next changes.
pub struct Stint {
    /// Whose rights it was written with. `time_ms` is when it began.
    pub by: Signature,
    first: Op,
    /// At most one span of each chain.
    ops: Vec<Ops>,
}

/// An attribute to write: its name and its value.
pub type Lapse = (String, String);

/// What a change of access had seen.
pub struct Seen(Cuts);

/// What a server knows of the end of a token.
#[derive(Clone, Copy)]
pub struct Revoked {
    pub at_ms: u64,
    pub heard_ms: u64,
}

impl History {
    fn attributes_under(&self, prefix: String) -> impl Iterator<Item = (&str, &str, RunId)> {
        let len = prefix.len();
        let under = self.latest_attributes.range(prefix.clone()..).take_while(move |it| it.0.starts_with(&prefix));
        under.map(move |(name, &((_, run), index))| (&name[len..], &self.attributes[index as usize].1[..], run))
    }

    fn has_attribute_under(&self, prefix: &str) -> bool {
        let from = (std::ops::Bound::Included(prefix), std::ops::Bound::Unbounded);
        self.latest_attributes.range::<str, _>(from).next().is_some_and(|(name, _)| name.starts_with(prefix))
    }

    pub(crate) fn stints(&self, run: RunIx) -> Vec<Stint> {
        let (id, opening) = (self.run(run).id, &self.run(run).opening);
        let mut stints = vec![Stint { by: opening.signature.clone(), first: self.opening(run), ops: Vec::new() }];
        let handovers = self.attributes_under(format!("{HANDOVER}{id}/")).filter_map(|(change, began, note)| {
            let (_, last) = self.find_change(&change.parse().ok()?).ok()?;
            let first = self.graph.op(self.graph.change_of(last).start);
            let Signature { kind, token, .. } = self.run(self.find_run(note).ok()?).opening.signature;
            let by = Signature { kind, token, time_ms: began.parse().ok()?, ..opening.signature.clone() };
            (self.chain(first.chain).run == run && first.seq > 0).then_some(Stint { by, first, ops: Vec::new() })
        });
        stints.extend(handovers);
        stints.sort_by_key(|stint| stint.first);
        // A chain comes after the one that it forks from.
        for &chain in &self.run(run).chains {
            let numbers = self.chain(chain).numbers::<true>();
            let before = self.prev(Op { chain, seq: numbers.start });
            let mut holder = before.and_then(|op| stints.iter().position(|stint| stint.holds(op))).unwrap_or(0);
            let mut start = numbers.start;
            let own = stints.partition_point(|it| it.first.chain < chain)
                ..stints.partition_point(|it| it.first.chain <= chain);
            for (end, next) in
                own.map(|next| (stints[next].first.seq, next)).chain([(numbers.end, 0)]).collect::<Vec<_>>()
            {
                stints[holder].ops.extend((start < end).then_some(Ops { chain, start, end }));
                (holder, start) = (next, end);
            }
        }
        stints
    }

    /// The runs that a lapse names.
    pub(crate) fn lapsed_runs(&self) -> BTreeSet<RunIx> {
        self.attributes_under(LAPSE.into()).filter_map(|(name, ..)| self.run_named_in(name)).collect()
    }

    fn run_named_in(&self, name: &str) -> Option<RunIx> {
        self.find_run(name.split_once('/')?.0.parse().ok()?).ok()
    }
}

impl Stint {
    fn holds(&self, op: Op) -> bool {
        self.ops.iter().any(|ops| ops.covers(op.into()))
    }

    fn prefix(&self, history: &History) -> String {
        let first = history.id(history.lv(self.first));
        format!("{LAPSE}{}/{first}/", first.run)
    }

    /// Its last operations, each with the time at which its run ended there. A revert ends as it begins.
    fn ends(&self, history: &History) -> Vec<(Op, Option<u64>)> {
        let end = |ops: &Ops| {
            let op = Op { chain: ops.chain, seq: ops.end - 1 };
            let closes = history.effects(op).iter().any(|effect| matches!(effect, Effect::Close { .. }));
            let closed_ms = history.run_of(op.chain).closed_ms.filter(|_| closes);
            (op, if history.chain(op.chain).edits_text { closed_ms } else { Some(self.by.time_ms) })
        };
        self.ops.iter().map(end).collect()
    }

    /// Its operations that are not on the way to any of `trusted`, or to an end that came before `revoked_ms`.
    fn beyond(&self, history: &History, trusted: &[Op], revoked_ms: u64) -> Vec<Ops> {
        let early = self.ends(history).into_iter().filter(|(_, end_ms)| end_ms.is_some_and(|ms| ms < revoked_ms));
        let mut left = self.ops.clone();
        for last in trusted.iter().copied().chain(early.map(|(op, _)| op)) {
            let fork = |op: &Op| history.prev(Op { seq: history.chain(op.chain).first_seq, ..*op });
            for op in std::iter::successors(Some(last), fork) {
                left.iter_mut().filter(|it| it.chain == op.chain).for_each(|it| it.start = it.start.max(op.seq + 1));
            }
        }
        left.retain(|ops| !ops.is_empty());
        left
    }

    /// Its operations that had outlasted their access.
    pub(crate) fn lapsed(&self, history: &History) -> Vec<Ops> {
        let under = |kind| history.attributes_under(self.prefix(history) + kind);
        let beyond = |(_, value, _): (_, &str, _)| {
            let mut words = value.split(' ');
            let revoked_ms = words.next()?.parse().ok()?;
            let trusted = words.filter_map(|change| Some(history.find_change(&change.parse().ok()?).ok()?.0));
            Some(self.beyond(history, &trusted.collect::<Vec<_>>(), revoked_ms))
        };
        Ops::normalize(under(REMOVED).chain(under(REVOKED).take(1)).filter_map(beyond).flatten()).into_vec()
    }

    /// In each chain, the last of the leading operations that pass a test.
    fn last_where(&self, passes: impl Fn(Op) -> bool) -> Vec<Op> {
        let last = |&Ops { chain, start, end }: &Ops| {
            let (mut low, mut high) = (start, end);
            while low < high {
                let seq = low.midpoint(high);
                (low, high) = if passes(Op { chain, seq }) { (seq + 1, high) } else { (low, seq) };
            }
            (low > start).then(|| Op { chain, seq: low - 1 })
        };
        self.ops.iter().filter_map(last).collect()
    }
}

fn lapse_value(history: &History, revoked_ms: u64, trusted: &[Op]) -> String {
    let changes: BTreeSet<String> = trusted.iter().map(|&op| history.id(history.lv(op)).to_string()).collect();
    [revoked_ms.to_string()].into_iter().chain(changes).collect::<Vec<_>>().join(" ")
}

impl Document {
    /// The runs of edits and the reverts that have grown, or been handed over, since this replica held so many operations.
    pub fn runs_changed_since(&self, operations: u64) -> Vec<RunId> {
        let (history, graph) = (&self.history, &self.history.graph);
        if operations >= graph.len.into() {
            return Vec::new();
        }
        let segments = graph.segments[graph.segment_of(operations as u32)..].iter();
        let handed_over = |run| {
            history.effects(history.opening(run)).iter().find_map(|effect| match *effect {
                Effect::Attribute(at) => {
                    history.run_named_in(history.attributes[at as usize].0.strip_prefix(HANDOVER)?)
                }
                _ => None,
            })
        };
        let runs = segments.map(|segment| history.chain(segment.chain).run).filter_map(|run| {
            match history.run(run).opening.role {
                Role::Import => None,
                Role::Attributes => handed_over(run),
                _ => Some(run),
            }
        });
        let mut runs: Vec<RunId> = runs.map(|run| history.run(run).id).collect();
        runs.sort_unstable();
        runs.dedup();
        runs
    }

    /// Those of a run's stints whose writers pass a test.
    pub fn stints_where(&self, run: RunId, test: impl Fn(&Signature) -> bool) -> Vec<Stint> {
        let history = &self.history;
        let may_pass =
            |&run: &RunIx| history.has_attribute_under(HANDOVER) || test(&history.run(run).opening.signature);
        let stints = history.find_run(run).ok().filter(may_pass).into_iter().flat_map(|run| history.stints(run));
        stints.filter(|stint| test(&stint.by)).collect()
    }

    /// Whether a change that has just been written with a token begins a stint.
    pub fn needs_handover(&self, change: ChangeId, token: Option<TokenId>) -> bool {
        let history = &self.history;
        let Ok((op, _)) = history.find_change(&change) else { return false };
        if !history.has_attribute_under(HANDOVER) && !history.has_attribute_under(LAPSE) {
            return history.run_of(op.chain).opening.signature.token != token;
        }
        let stint = history.stints(history.chain(op.chain).run).into_iter().find(|stint| stint.holds(op));
        stint.is_some_and(|stint| stint.by.token != token || history.has_attribute_under(&stint.prefix(history)))
    }

    /// Says that a run is written with the signature's token from this change on.
    pub fn hand_over(&mut self, change: ChangeId, signature: &Signature) -> Result<Written, Error> {
        let (name, began) = (format!("{HANDOVER}{}/{change}", change.run), signature.time_ms.to_string());
        // With the run's own time, it does not make the document pass for newly changed.
        let time_ms = self.signature(change.run).ok_or(Error::UnknownRun(change.run))?.time_ms;
        self.set_attributes(&[(&name, &began)], &Signature { time_ms, ..signature.clone() }, None)
    }

    /// Costs in proportion to the changes since.
    pub fn seen_by(&self, change: ChangeId) -> Result<Seen, Error> {
        Ok(Seen(self.cuts_at(&Version::from(change))?))
    }

    /// What marks the part of a stint that its writer's removal had not seen, unless all of that is marked.
    pub fn lapse_by_removal(&self, stint: &Stint, removal: &Seen) -> Option<Lapse> {
        let history = &self.history;
        let trusted = stint.last_where(|op| op.seq < cut_of(&removal.0, op.chain));
        // An opening has no parents and a close comes by itself, and neither changes the text.
        let is_edit = |op: Op| {
            let chain = history.chain(op.chain);
            !chain.edits_text || (op.seq > 0 && !matches!(history.effects(op), [Effect::Close { .. }]))
        };
        let unseen = stint.beyond(history, &trusted, 0);
        unseen
            .iter()
            .flat_map(|ops| (ops.start..ops.end).map(|seq| Op { chain: ops.chain, seq }))
            .find(|&op| is_edit(op))?;
        let value = lapse_value(history, 0, &trusted);
        let name = format!("{}{REMOVED}{:08x}", stint.prefix(history), short_digest(value.as_bytes()));
        self.attribute(&name).is_none().then_some((name, value))
    }

    /// What marks all that a stint has gained, or will gain, since its token was revoked. This replica had `held`
    /// operations before it could have taken any such, and last saw the run change at `changed_ms`.
    pub fn lapse_by_revocation(
        &self,
        stint: &Stint,
        revoked: Revoked,
        held: u64,
        changed_ms: Option<u64>,
    ) -> Option<Lapse> {
        let (history, Revoked { at_ms, heard_ms }) = (&self.history, revoked);
        if stint.beyond(history, &[], at_ms).is_empty() {
            return None;
        }
        let (prefix, heard) = (stint.prefix(history) + REVOKED, format!("{heard_ms:020}"));
        let was_held = |op: Op| u64::from(history.lv(op)) < held;
        let stands = |(other, _, run): (&str, _, _)| {
            other <= &heard[..] || history.find_run(run).is_ok_and(|run| was_held(history.opening(run)))
        };
        if history.attributes_under(prefix.clone()).any(stands) {
            return None;
        }
        // Edits have no time of their own. So where some came before this server heard, none of the stint is trusted.
        let ends = stint.ends(history).into_iter().filter_map(|(_, end_ms)| end_ms);
        let went_on = stint.by.time_ms > at_ms || ends.chain(changed_ms).any(|ms| at_ms < ms && ms <= heard_ms);
        let trusted =
            if went_on && heard_ms > at_ms.saturating_add(PROMPT_MS) { Vec::new() } else { stint.last_where(was_held) };
        Some((prefix + &heard, lapse_value(history, at_ms, &trusted)))
    }
}
