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
//! | `lapse/RUN/CHANGE/revoked/HEARD/DIGEST` | When the token was revoked, and the last changes that a server held when it heard of that. What the first to hear held is trusted, and what any held that heard promptly. `-MS` or `+MS` follows if the clock that dated the run was so far behind or ahead, and the lowest of those counts. |

use std::collections::{BTreeMap, BTreeSet};

use crate::anchor::short_digest;
use crate::change::{Opening, Role};
use crate::history::{Cuts, History, cut_of};
use crate::local::{ChainIx, Effect, Op, Ops, RunIx};
use crate::{ChangeId, Document, Error, RunId, Signature, TokenId, Version, Why, Written};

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
    /// The opening or the handover that says so.
    told: Op,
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
    /// When the stint began, by the same clock as those two.
    pub began_ms: u64,
    /// How far the clock that dated the run and its end was ahead of that one.
    pub lead_ms: i64,
}

impl Revoked {
    pub fn is_prompt(self) -> bool {
        is_prompt(self.at_ms, self.heard_ms)
    }
}

fn is_prompt(at_ms: u64, heard_ms: u64) -> bool {
    heard_ms <= at_ms.saturating_add(PROMPT_MS)
}

/// From what follows [`REVOKED`] in a lapse's name.
fn heard_in(name: &str) -> u64 {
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
        let from = (std::ops::Bound::Included(prefix), std::ops::Bound::Unbounded);
        self.latest_attributes.range::<str, _>(from).next().is_some_and(|(name, _)| name.starts_with(prefix))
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
        let under = |kind| history.attributes_under(self.prefix(history) + kind);
        let read = |(name, value, _): (&str, &str, _)| {
            let mut words = value.split(' ');
            let revoked_ms: u64 = words.next()?.parse().ok()?;
            let trusted = words.filter_map(|change| Some(history.find_change(&change.parse().ok()?).ok()?.0));
            Some((heard_in(name), revoked_ms, trusted.collect::<Vec<_>>()))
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

fn lapse_value(history: &History, revoked_ms: u64, trusted: &[Op]) -> String {
    let changes: BTreeSet<String> = trusted.iter().map(|&op| history.id(history.lv(op)).to_string()).collect();
    [revoked_ms.to_string()].into_iter().chain(changes).collect::<Vec<_>>().join(" ")
}

impl Document {
    /// The stints whose writers pass a test, of each run, revert or setting in which such a one has grown or begun since this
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
        for segment in &graph.segments[graph.segment_of(from)..] {
            let (op, run) = (graph.op(segment.lv.max(from)), history.chain(segment.chain).run);
            let handed_over = |effect: &Effect| match *effect {
                Effect::Attribute(at) => {
                    history.run_named_in(history.attributes[at as usize].0.strip_prefix(HANDOVER)?)
                }
                _ => None,
            };
            // Any later stint in a segment has a handover, which comes after it.
            runs.extend(match &*history.run(run).opening {
                Opening { role: Role::Import, .. } => None,
                Opening { role: Role::Attributes, signature, .. } => {
                    let own = || history.setting(run).map(|_| run);
                    history.effects(op).iter().find_map(handed_over).or_else(own).filter(|_| test(signature))
                }
                _ => Some(run).filter(|run| !runs.contains(run) && passes(*run, op)),
            });
        }
        let stints = |run| history.stints(run).into_iter().map(move |stint| (history.run(run).id, stint));
        runs.into_iter().flat_map(stints).filter(|(_, stint)| test(&stint.by)).collect()
    }

    /// Whether this replica had all of a stint when it held so many operations.
    pub fn held_whole(&self, stint: &Stint, held: u64) -> bool {
        stint.ends(&self.history).into_iter().all(|(op, _)| u64::from(self.history.lv(op)) < held)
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
        Ok(Seen(self.cuts_at(&Version::from(change))?))
    }

    /// What marks the part of a stint that its writer's removal had not seen, unless all of that is marked.
    pub fn lapse_by_removal(&self, stint: &Stint, removal: &Seen) -> Option<Lapse> {
        let history = &self.history;
        let trusted = stint.last_where(|op| op.seq < cut_of(&removal.0, op.chain));
        // An opening has no parents and a close comes by itself, and neither changes the text.
        let is_edit = |op: Op| {
            let chain = history.chain(op.chain);
            match chain.edits_text {
                true => op.seq > 0 && !matches!(history.effects(op), [Effect::Close { .. }]),
                // Changes of access that raced have rules of their own.
                false => !matches!(history.setting(chain.run), Some(Why::Shared | Why::Created)),
            }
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
        let (history, Revoked { at_ms, heard_ms, began_ms, lead_ms }) = (&self.history, revoked);
        let prefix = stint.prefix(history) + REVOKED;
        let others = || history.attributes_under(prefix.clone());
        let is_said = |(_, value, _): (_, &str, _)| lead_in(value).is_some();
        let corrects = lead_ms != 0 && others().next().is_some() && !others().any(is_said);
        if !corrects && stint.beyond(history, &[], at_ms.saturating_add_signed(lead_ms)).is_empty() {
            return None;
        }
        let was_held = |op: Op| u64::from(history.lv(op)) < held && u64::from(history.lv(stint.told)) < held;
        // The first to hear may have been behind.
        let clears_some = || {
            let lapsed = stint.lapsed(history);
            stint.last_where(was_held).into_iter().any(|op| lapsed.iter().any(|ops| ops.covers(op.into())))
        };
        let stands = |(other, _, run): (&str, _, _)| {
            history.find_run(run).is_ok_and(|run| u64::from(history.lv(history.opening(run))) < held)
                || heard_in(other) <= heard_ms && !(revoked.is_prompt() && clears_some())
        };
        let lead = if lead_ms == 0 { String::new() } else { format!(" {lead_ms:+}") };
        let lapse = |heard_ms: u64, trusted: &[Op]| {
            let value = lapse_value(history, at_ms, trusted) + &lead;
            (format!("{prefix}{heard_ms:020}/{:08x}", short_digest(value.as_bytes())), value)
        };
        if others().any(stands) {
            // As the last to hear, it says only how far the clock was off.
            return corrects.then(|| lapse(u64::MAX, &[]));
        }
        // Edits have no time of their own. So where some came before this server heard, none of the stint is trusted.
        let ends = stint
            .ends(history)
            .into_iter()
            .filter_map(|(_, end_ms)| Some(end_ms?.saturating_add_signed(lead_ms.saturating_neg())));
        let is_last = |ops: &Ops| ops.end == history.chain(ops.chain).next_seq;
        let changed_ms = changed_ms.filter(|_| stint.ops.iter().any(is_last));
        let went_on = began_ms > at_ms || ends.chain(changed_ms).any(|ms| at_ms < ms && ms <= heard_ms);
        let trusted = if went_on && !revoked.is_prompt() { Vec::new() } else { stint.last_where(was_held) };
        Some(lapse(heard_ms, &trusted))
    }
}
