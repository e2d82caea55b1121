//! Which token wrote which part of a run, and which of those edits outlasted their writer's access.
//!
//! A *stint* is the part of a run that one token wrote in one spell of access. The first begins with the run, and each
//! later one at a change that a handover names. A *lapse* says that a stint's access has ended, and how far the stint had
//! got by then. Both are attributes, so the marks are a function of the changes held.
//!
//! | Attribute | Value |
//! | --- | --- |
//! | `handover/RUN/NUMBER/CHANGE` | When the stint began, at the operation of that number. The attribute's writer has its token. |
//! | `lapse/RUN/CHANGE/removed/DIGEST` | `0`, and the last changes that the removal had seen. All of these count. |
//! | `lapse/RUN/CHANGE/revoked/RANK/DIGEST` | `0`, and the last changes that a server held. At rank 0 it held them at the revocation, and what any such server held is trusted. Otherwise its copy came later, with those, and only the lowest rank counts. |
//!
//! Earlier releases gave as the rank when their server had heard. In place of `0` they gave the revocation's time, before
//! which a run's end is trusted, and after the changes `-MS` or `+MS` for the error of that run's clock.

use std::collections::{BTreeMap, BTreeSet};

use crate::anchor::short_digest;
use crate::change::{Opening, Role};
use crate::history::{Cuts, History, cut_of};
use crate::local::{ChainIx, Effect, Op, Ops, RunIx};
use crate::review::without;
use crate::{ChangeId, Document, Error, RunId, Signature, TokenId, Version, Why, Written};

const HANDOVER: &str = "handover/";
/// Starts the name of every lapse.
pub const LAPSE: &str = "lapse/";
const REMOVED: &str = "removed/";
const REVOKED: &str = "revoked/";

/// Ranks up to so much above the time in the lowest one's value count with it.
const PROMPT_MS: u64 = 1_000;
/// The lowest rank of a server whose copy came after the revocation. It is above any time.
const CAME_LATER: u64 = 1 << 62;

/// It fits only the document that made it, until that next changes.
pub struct Stint {
    /// Whose rights it was written with. `time_ms` is when it began.
    pub by: Signature,
    first: Op,
    /// The opening or the handover that says so.
    told: Op,
    /// At most one span of each chain.
    ops: Vec<Ops>,
}

/// An attribute to write: its name and its value.
pub type Lapse = (String, String);

/// What a version holds, or a change of access had seen.
pub struct Seen(Cuts);

/// How many operations a server's copy had, as evidence that they came before a revocation.
#[derive(Clone, Copy)]
pub enum Held {
    AtRevocation(u64),
    /// It came later, with so many. That clears no mark.
    AtFirst(u64),
}

fn is_prompt(at_ms: u64, heard_ms: u64) -> bool {
    heard_ms <= at_ms.saturating_add(PROMPT_MS)
}

/// From what follows [`REVOKED`] in a lapse's name.
fn rank_in(name: &str) -> u64 {
    name.split('/').next().and_then(|ms| ms.parse().ok()).unwrap_or(u64::MAX)
}

/// From a lapse's value: how far the run's clock was ahead, if that is said.
fn lead_in(value: &str) -> Option<i64> {
    value.rsplit_once(' ').filter(|(_, ms)| ms.starts_with(['-', '+']))?.1.parse().ok()
}

impl History {
    fn attributes_under(&self, prefix: String) -> impl Iterator<Item = (&str, &str, RunId)> {
        let len = prefix.len();
        let under = self.latest_attributes.range(prefix.clone()..).take_while(move |it| it.0.starts_with(&prefix));
        under.map(move |(name, &((_, run), index))| (&name[len..], &self.attributes[index as usize].1[..], run))
    }

    fn has_attribute_under(&self, prefix: &str) -> bool {
        self.names_under(prefix).next().is_some()
    }

    /// The mark for a change of attributes that has outlasted its access, if it gets one. A title's goes with that title.
    pub(crate) fn setting(&self, run: RunIx) -> Option<Why> {
        let of_effect = |effect: &Effect| match *effect {
            Effect::Attribute(at) => match &self.attributes[at as usize].0[..] {
                "title" => self.latest_attributes.get("title").filter(|it| it.1 == at).map(|_| Why::Renamed),
                "created" => Some(Why::Created),
                name => name.starts_with("access/").then_some(Why::Shared),
            },
            _ => None,
        };
        let is_setting = self.run(run).opening.role == Role::Attributes;
        is_setting.then(|| self.effects(self.opening(run)).iter().find_map(of_effect))?
    }

    /// Acceptances, and the sharing of comments, get no mark. They count for nothing instead.
    fn is_void_if_lapsed(&self, run: RunIx) -> bool {
        let is_such =
            |at: u32| ["accepted/", "comment"].iter().any(|it| self.attributes[at as usize].0.starts_with(it));
        self.effects(self.opening(run)).iter().any(|effect| matches!(*effect, Effect::Attribute(at) if is_such(at)))
    }

    fn first_stint(&self, run: RunIx) -> Stint {
        let opening = self.opening(run);
        Stint { by: self.run(run).opening.signature.clone(), first: opening, told: opening, ops: Vec::new() }
    }

    /// A run's later stints that begin no later than at a number, the last first. They have no operations yet.
    /// With a chain, only those on the way to it.
    fn handovers(&self, run: RunIx, until: u32, way_to: Option<ChainIx>) -> impl Iterator<Item = Stint> {
        // Each fork can have a handover, so no change is named twice.
        let mut named = BTreeMap::new();
        let prefix = self.has_attribute_under(HANDOVER).then(|| format!("{HANDOVER}{}/", self.run(run).id));
        let all = prefix.map(|prefix| self.latest_attributes.range(prefix.clone()..format!("{prefix}{until:010}0")));
        all.into_iter().flatten().rev().filter_map(move |(name, &((_, writer), value))| {
            let mut parts = name.split('/').skip(2);
            let seq = parts.next()?.parse().ok()?;
            let chain = match self.run(run).chains[..] {
                [only] => only,
                ref all => {
                    let change: ChangeId = parts.next()?.parse().ok()?;
                    let holder = way_to.map(|chain| self.holder::<true>(chain, seq));
                    let chains = if holder.is_some() { holder.as_slice() } else { all };
                    let changes = named.entry((holder, change.seq));
                    *changes.or_insert_with(|| self.changes_at(chains, change.seq)).get(&change)?
                }
            };
            let (told, time_ms) =
                (self.opening(self.find_run(writer).ok()?), self.attributes[value as usize].1.parse().ok()?);
            let Signature { kind, token, origin, nonce, .. } = self.run_of(told.chain).opening.signature.clone();
            let by = Signature { kind, token, origin, nonce, time_ms, ..self.run(run).opening.signature.clone() };
            let is_sound =
                seq > 0 && self.chain(chain).run == run && self.chain(chain).numbers::<true>().contains(&seq);
            is_sound.then_some(Stint { by, first: Op { chain, seq }, told, ops: Vec::new() })
        })
    }

    /// The changes that hold a number in these chains.
    fn changes_at(&self, chains: &[ChainIx], seq: u32) -> BTreeMap<ChangeId, ChainIx> {
        let holders = chains.iter().filter(|&&chain| self.chain(chain).numbers::<true>().contains(&seq));
        holders.map(|&chain| (self.id(self.lv(Op { chain, seq })), chain)).collect()
    }

    /// The stint that an operation is in, without its operations. Costs in proportion to its run's handovers.
    fn stint_at(&self, op: Op) -> Stint {
        let run = self.chain(op.chain).run;
        self.handovers(run, op.seq, Some(op.chain)).next().unwrap_or_else(|| self.first_stint(run))
    }

    /// A run's stints in the order of their first operations, without their operations.
    fn bare_stints(&self, run: RunIx) -> Vec<Stint> {
        let mut stints: Vec<Stint> = self.handovers(run, u32::MAX, None).chain([self.first_stint(run)]).collect();
        stints.sort_by_key(|stint| stint.first);
        stints
    }

    /// Which of those an operation is in.
    fn stint_among(&self, stints: &[Stint], op: Op) -> usize {
        if stints.len() == 1 {
            return 0;
        }
        let fork = |op: &Op| self.prev(Op { seq: self.chain(op.chain).first_seq, ..*op });
        let in_its_chain = |op: Op| {
            let first = stints[..stints.partition_point(|it| it.first <= op)].last()?.first;
            (first.chain == op.chain).then(|| stints.partition_point(|it| it.first < first))
        };
        std::iter::successors(Some(op), fork).find_map(in_its_chain).unwrap_or(0)
    }

    pub(crate) fn stints(&self, run: RunIx) -> Vec<Stint> {
        let mut stints = self.bare_stints(run);
        for &chain in &self.run(run).chains {
            let numbers = self.chain(chain).numbers::<true>();
            let before = self.prev(Op { chain, seq: numbers.start });
            let mut holder = before.map_or(0, |op| self.stint_among(&stints, op));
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

    /// An opening has no parents and a close comes by itself, and neither changes the text.
    fn any_edits(&self, all: &[Ops]) -> bool {
        let is_edit = |op: Op| {
            !self.chain(op.chain).edits_text || (op.seq > 0 && !matches!(self.effects(op), [Effect::Close { .. }]))
        };
        all.iter().flat_map(|ops| (ops.start..ops.end).map(|seq| Op { chain: ops.chain, seq })).any(is_edit)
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
        self.lapsed_by(history, &[REMOVED, REVOKED])
    }

    fn lapsed_by(&self, history: &History, kinds: &[&str]) -> Vec<Ops> {
        let under = |kind| history.attributes_under(self.prefix(history) + kind).filter(move |_| kinds.contains(&kind));
        let read = |(name, value, _): (&str, &str, _)| {
            let mut words = value.split(' ');
            let revoked_ms: u64 = words.next()?.parse().ok()?;
            let trusted = words.filter_map(|change| Some(history.find_change(&change.parse().ok()?).ok()?.0));
            Some((rank_in(name), revoked_ms, trusted.collect::<Vec<_>>()))
        };
        let mut revocations = under(REVOKED).filter_map(read);
        let revocation = revocations.next().map(|(heard_ms, at_ms, mut trusted)| {
            let prompt = revocations.take_while(|&(heard_ms, ..)| is_prompt(at_ms, heard_ms));
            trusted.extend(prompt.flat_map(|(.., held)| held));
            let lead_ms = under(REVOKED).filter_map(|(_, value, _)| lead_in(value)).min().unwrap_or(0);
            (heard_ms, at_ms.saturating_add_signed(lead_ms), trusted)
        });
        let all = under(REMOVED).filter_map(read).chain(revocation);
        Ops::normalize(all.flat_map(|(_, revoked_ms, trusted)| self.beyond(history, &trusted, revoked_ms))).into_vec()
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

fn lapse_value(history: &History, trusted: &[Op]) -> String {
    let changes: BTreeSet<String> = trusted.iter().map(|&op| history.id(history.lv(op)).to_string()).collect();
    ["0".to_owned()].into_iter().chain(changes).collect::<Vec<_>>().join(" ")
}

impl Document {
    /// Where the stint's first operation stands, in this replica's order, that is not among the first so many.
    pub fn first_unheld(&self, stint: &Stint, operations: u64) -> Option<u64> {
        let place = |op: Op| u64::from(self.history.lv(op));
        let rest = stint.beyond(&self.history, &stint.last_where(|op| place(op) < operations), 0);
        rest.iter().map(|ops| place(Op { chain: ops.chain, seq: ops.start })).min()
    }

    /// The stints whose writers pass a test, of each run, revert or setting in which such a one has grown, begun or lapsed since this
    /// replica held so many operations.
    pub fn stints_since(&self, operations: u64, test: impl Fn(&Signature) -> bool) -> Vec<(RunId, Stint)> {
        let (history, graph, mut runs) = (&self.history, &self.history.graph, BTreeSet::new());
        let Some(from) = u32::try_from(operations).ok().filter(|&from| from < graph.len) else { return Vec::new() };
        // A run's stints are listed once it comes a second time.
        let mut met = BTreeMap::new();
        let mut passes = |run, op| match met.get_mut(&run) {
            _ if !history.has_attribute_under(HANDOVER) => test(&history.run(run).opening.signature),
            None => {
                met.insert(run, None);
                test(&history.stint_at(op).by)
            }
            Some(stints) => {
                let stints = stints.get_or_insert_with(|| history.bare_stints(run));
                test(&stints[history.stint_among(stints, op)].by)
            }
        };
        for segment in graph.segments.iter_from(graph.segment_of(from)) {
            let (op, run) = (graph.op(segment.lv.max(from)), history.chain(segment.chain).run);
            let named = |effect: &Effect, prefix: &str| match *effect {
                Effect::Attribute(at) => history.run_named_in(history.attributes[at as usize].0.strip_prefix(prefix)?),
                _ => None,
            };
            // Any later stint in a segment has a handover, which comes after it.
            let grown = match &*history.run(run).opening {
                Opening { role: Role::Import, .. } => None,
                Opening { role: Role::Attributes, signature, .. } => {
                    // Another server's lapse may mark what this one held in time.
                    runs.extend(history.effects(op).iter().filter_map(|effect| named(effect, LAPSE)));
                    let own = || (history.setting(run).is_some() || history.is_void_if_lapsed(run)).then_some(run);
                    history
                        .effects(op)
                        .iter()
                        .find_map(|effect| named(effect, HANDOVER))
                        .or_else(own)
                        .filter(|_| test(signature))
                }
                _ => Some(run).filter(|run| !runs.contains(run) && passes(*run, op)),
            };
            runs.extend(grown);
        }
        let stints = |run| history.stints(run).into_iter().map(move |stint| (history.run(run).id, stint));
        runs.into_iter().flat_map(stints).filter(|(_, stint)| test(&stint.by)).collect()
    }

    /// Whether a change that has just been written with a token begins a stint.
    pub fn needs_handover(&self, change: ChangeId, token: Option<TokenId>) -> bool {
        let history = &self.history;
        let Ok((op, _)) = history.find_change(&change) else { return false };
        if !history.has_attribute_under(HANDOVER) && !history.has_attribute_under(LAPSE) {
            return history.run_of(op.chain).opening.signature.token != token;
        }
        let stint = history.stint_at(op);
        let has_lapsed = |prefix: String| history.has_attribute_under(&prefix);
        stint.by.token != token || (has_lapsed(format!("{LAPSE}{}/", change.run)) && has_lapsed(stint.prefix(history)))
    }

    /// Whether the stint that a change is in began without having seen another. Costs in proportion to the changes between.
    pub fn stint_predates(&self, change: ChangeId, other: ChangeId) -> bool {
        let history = &self.history;
        let (Ok((op, _)), Ok((_, other))) = (history.find_change(&change), history.find_change(&other)) else {
            return false;
        };
        // An opening has no parents, so the first edit speaks for it.
        let Stint { first, told, .. } = history.stint_at(op);
        let start = if first.seq > 0 { told } else { Op { chain: history.holder::<true>(op.chain, 1), seq: 1 } };
        history.lv(told) < other || !history.graph.reaches(&[history.graph.change_of(history.lv(start)).end - 1], other)
    }

    /// Says that a run is written with the signature's token from this change on.
    pub fn hand_over(&mut self, change: ChangeId, signature: &Signature) -> Result<Written, Error> {
        let (graph, (op, last)) = (&self.history.graph, self.history.find_change(&change)?);
        let name = format!("{HANDOVER}{}/{:010}/{change}", change.run, graph.op(graph.change_of(last).start).seq);
        // With the run's own time, it does not make the document pass for newly changed.
        let own = Signature { time_ms: self.history.run_of(op.chain).opening.signature.time_ms, ..signature.clone() };
        self.set_attributes(&[(&name, &signature.time_ms.to_string())], &own, None)
    }

    /// Costs in proportion to the changes since.
    pub fn seen_by(&self, change: ChangeId) -> Result<Seen, Error> {
        self.seen_in(&Version::from(change))
    }

    /// The same for a version.
    pub fn seen_in(&self, version: &Version) -> Result<Seen, Error> {
        Ok(Seen(self.cuts_at(version)?))
    }

    /// Whether the first change of a run or a step is among those.
    pub fn has_begun(&self, seen: &Seen, run: RunId) -> bool {
        self.history.find_run(run).is_ok_and(|run| cut_of(&seen.0, self.history.opening(run).chain) > 0)
    }

    /// The same for any change.
    pub fn has_made(&self, seen: &Seen, change: ChangeId) -> bool {
        self.history.find_change(&change).is_ok_and(|(last, _)| last.seq < cut_of(&seen.0, last.chain))
    }

    /// What marks the part of a stint that its writer's removal had not seen, unless all of that is marked.
    pub fn lapse_by_removal(&self, stint: &Stint, removal: &Seen) -> Option<Lapse> {
        let history = &self.history;
        let trusted = stint.last_where(|op| op.seq < cut_of(&removal.0, op.chain));
        // Changes of access that raced have rules of their own.
        let is_access =
            matches!(history.setting(history.chain(stint.first.chain).run), Some(Why::Shared | Why::Created));
        (!is_access && history.any_edits(&stint.beyond(history, &trusted, 0))).then_some(())?;
        let value = lapse_value(history, &trusted);
        let name = format!("{}{REMOVED}{:08x}", stint.prefix(history), short_digest(value.as_bytes()));
        self.attribute(&name).is_none().then_some((name, value))
    }

    /// What marks the edits of a revoked token that this copy did not hold, or clears those that it did. `None` if that would
    /// change no mark, or if an earlier release has judged the stint.
    pub fn lapse_by_revocation(&self, stint: &Stint, held: Held) -> Option<Lapse> {
        let (history, Held::AtRevocation(count) | Held::AtFirst(count)) = (&self.history, held);
        let prefix = stint.prefix(history) + REVOKED;
        let lowest = history.attributes_under(prefix.clone()).next().map(|(name, ..)| rank_in(name));
        let was_held = |op: Op| u64::from(history.lv(op)) < count && u64::from(history.lv(stint.told)) < count;
        let trusted = stint.last_where(was_held);
        let own = Ops::normalize(stint.beyond(history, &trusted, 0));
        let marked = lowest.map_or(Vec::new(), |_| stint.lapsed_by(history, &[REVOKED]));
        let [marks_more, clears] = [without(&own, &marked), without(&marked, &own)].map(|it| history.any_edits(&it));
        let rank = match (held, lowest) {
            (Held::AtRevocation(_), Some(0)) if clears => 0,
            (Held::AtRevocation(_), None | Some(CAME_LATER..)) if marks_more || clears => 0,
            (Held::AtFirst(_), None | Some(CAME_LATER..)) if marks_more => {
                CAME_LATER + trusted.iter().map(|last| u64::from(last.seq) + 1).sum::<u64>()
            }
            _ => return None,
        };
        let value = lapse_value(history, &trusted);
        let name = format!("{prefix}{rank:020}/{:08x}", short_digest(value.as_bytes()));
        self.attribute(&name).is_none().then_some((name, value))
    }
}
