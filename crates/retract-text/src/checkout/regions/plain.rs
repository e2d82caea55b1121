//! Turns a region's strips into the plain data that the rule reads.

use std::collections::BTreeMap;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::survey::{Strip, fragments_of};
use crate::checkout::{Cursor, Form, MarkKind, Point, Standing, View};
use crate::history::History;
use crate::local::{ChainIx, Effect, Link, Lv, Op, Ops, Slot};
use crate::words::{self, Cell, CellIx, How, Key, KeyIx, MORE, Region, SOFT, Sight, Unseen};

/// A marker reads as a stop, to the keys that saw its move otherwise than it stands now.
const SEAM: char = '!';

/// A region, with the names that its cells and keys have in the history.
pub(crate) struct Gathered {
    pub region: Region,
    pub slots: Vec<Slot>,
    pub ops: Vec<Op>,
    pub strips: Vec<Strip>,
    /// The text goes on before it, and after it.
    pub(super) is_cut: [bool; 2],
}

/// An operation that has touched the region, or that turns one which has.
#[derive(Clone, Copy)]
struct Event {
    clock: u32,
    op: Op,
    lv: Lv,
    is_switch: bool,
}

impl Gathered {
    /// What is older than `since` is taken as one given text. If a part of that raced anything, its time is the error.
    pub(super) fn new(view: View, strips: &[Strip], since: u32, is_cut: [bool; 2]) -> Result<Self, u32> {
        let history = view.history;
        let is_present = |op: &Op| op.seq < view.cut(op.chain);
        let (mut marked, mut ops) = (Vec::new(), Vec::new());
        let mut pasted = Pasted::default();
        for strip in strips {
            for slot in strip.slots.each() {
                let Some(writer) = Some(history.writer(slot)).filter(is_present) else { break };
                if strip.spent & 1 != 0 {
                    break;
                }
                let (writer, (cutters, menders)) = (step_of(history, writer), cutters_and_menders(view, strip, slot));
                let writer = (!strip.is_guard()).then_some(writer);
                ops.extend(writer.filter(|writer| ops.last() != Some(writer)));
                ops.extend(cutters.iter().chain(menders.iter().map(|it| &it[0])));
                let suppliers = suppliers(view, strip, slot);
                ops.extend(&suppliers);
                let cut = writer.filter(|_| strip.form == Form::Marker).and_then(|it| pasted.cut(history, it));
                if let Some(time) = cut.map(|it| history.clock(it)).filter(|&time| time < since) {
                    return Err(time);
                }
                ops.extend(cut);
                marked.push((slot, strip.form == Form::Marker, writer, cutters, menders, suppliers));
            }
        }
        let mut events = events_of(view, ops);
        let ground = events.partition_point(|event| event.clock < since);
        let unseen = unseen_by_each(history, &events);
        if let Some(first) = unseen.iter().flatten().map(|it| it.1 as usize).min().filter(|&first| first < ground) {
            return Err(events[first].clock);
        }
        events.drain(..ground);
        let index: FxHashMap<Op, KeyIx> = events.iter().map(|event| event.op).zip(0..).collect();
        let (mut cells, mut slots) = (Vec::with_capacity(marked.len()), Vec::with_capacity(marked.len()));
        let mut supplied = Vec::new();
        for (slot, is_marker, writer, mut cutters, menders, suppliers) in marked {
            // What the given text had lost already, no key has seen. A key only mends what its own run has cut.
            cutters.retain(|op| !menders.iter().any(|it| it[1] == *op && !index.contains_key(&it[0])));
            let cutters: Option<_> = cutters.iter().map(|op| index.get(op).copied()).collect();

            let Some(cutters) = cutters else { continue };
            let menders = menders.iter().filter_map(|it| Some([*index.get(&it[0])?, *index.get(&it[1])?])).collect();
            let pastes = writer.filter(|_| is_marker).and_then(|it| index.get(&pasted.cut(history, it)?).copied());
            let (ch, is_guard, writer) =
                (history.char(slot), writer.is_none(), writer.and_then(|it| index.get(&it).copied()));
            let is_soft = is_guard || ch == ' ' && writer.is_some() && history.is_soft(slot.into());
            supplied.extend(suppliers.iter().filter_map(|op| Some((*index.get(op)?, cells.len() as CellIx))));
            cells.push(Cell {
                ch: if is_marker { SEAM } else { ch },
                writer,
                cutters,
                menders,
                is_soft,
                is_marker,
                pastes,
            });
            slots.push(slot);
        }
        let unseen =
            unseen.into_iter().skip(ground).map(|all| all.iter().map(|it| (it.0, it.1 - ground as KeyIx)).collect());
        let mut keys = keys_of(history, &events, unseen, &index);
        supplied.into_iter().for_each(|(key, cell)| keys[key as usize].supplies.push(cell));
        cells
            .iter()
            .filter(|it| it.is_marker)
            .filter_map(|it| it.writer)
            .for_each(|key| keys[key as usize].how = How::Moved);
        // The checkout may only suppose that some edits are taken back, or not.
        let has = |op: Op| index.contains_key(&op);
        let stored = history.standings_among(events.iter().map(|event| event.op), &has);
        let standings = stored.zip(&events).map(|((stored, is_singled_out), event)| match view.standing(event.op) {
            Standing::InEffect => (words::Standing::InEffect, is_singled_out),
            _ if stored == words::Standing::Restated || view.restating.holds(event.op) => {
                (words::Standing::Restated, is_singled_out)
            }
            Standing::Withdrawn => (words::Standing::Withdrawn, is_singled_out),
            _ => (words::Standing::Reverted, is_singled_out),
        });
        let now = Sight {
            before: events.len() as KeyIx,
            unseen: Unseen::new(),
            standings: standings.collect(),
            legacy: None,
        };
        let ops = events.iter().map(|event| event.op).collect();
        let name = |chain: u32, number: u32| u64::from(chain) << 32 | u64::from(number);
        let memory = words::Memory {
            answers: history.answers.0.clone(),
            keys: events.iter().map(|it| name(it.op.chain, it.op.seq)).collect(),
            cells: slots.iter().map(|it| name(it.chain, it.n)).collect(),
        };
        let mut gathered = Self {
            region: Region { cells, keys, now, memory, choices: Default::default() },
            slots,
            ops,
            strips: strips.to_vec(),
            is_cut,
        };
        gathered.add_choices(history);
        crate::released::add_legacies(view, &mut gathered).map(|()| gathered)
    }

    /// A move can take some of a step's marks beyond a fence. Gives a side on which it has, 1 for after the region.
    pub(super) fn side_that_lacks_marks(&self, view: View) -> Option<usize> {
        self.strips.iter().find(|strip| strip.form == Form::Marker)?;
        let (history, order) = (view.history, |at: Cursor| view.order(Point { at, n: 0 }));
        let (first, last) = (order(self.strips.first()?.at), order(self.strips.last()?.at));
        let step = |op: Op| {
            let is_next =
                |&seq: &u32| seq == history.chain(op.chain).next_seq || step_of(history, Op { seq, ..op }).seq == seq;
            Ops { end: (op.seq + 1..).find(is_next).unwrap_or(op.seq), ..op.into() }
        };
        let steps = self.ops.iter().zip(&self.region.keys).filter(|it| it.1.how != How::Moved).map(|it| step(*it.0));
        let beyond = steps.flat_map(|ops| fragments_of(view, ops)).map(order).find(|&at| at < first || at > last)?;
        Some(usize::from(beyond > last))
    }
}

/// The steps of this version that deleted a slot, and those that typed it again, each with the deletion that it ends.
fn cutters_and_menders(view: View, strip: &Strip, slot: Slot) -> (SmallVec<[Op; 1]>, Vec<[Op; 2]>) {
    let (mut cutters, mut menders, mut excused) = (SmallVec::new(), Vec::new(), SmallVec::<[Op; 1]>::new());
    let is_spent = |bit: u32| strip.spent.checked_shr(bit).is_some_and(|bits| bits & 1 != 0);
    for (mark, _) in view.marks().iter(strip.marks).zip(1..).filter(|it| !is_spent(it.1)) {
        let (op, step) = (mark.op(slot.n), |op| step_of(view.history, op));
        let is_present = op.seq < view.cut(op.chain);
        match mark.kind {
            MarkKind::Delete => cutters.extend(is_present.then(|| step(op))),
            MarkKind::Excuse => excused.push(op),
            MarkKind::Keep if view.history.claims(op) => excused.clear(),
            MarkKind::Keep => menders.extend(excused.drain(..).filter(|_| is_present).map(|it| [step(op), step(it)])),
            MarkKind::Cover => {}
        }
    }
    cutters.sort_by(|a: &Op, b| view.history.by_age(a, b));
    (cutters, menders)
}

/// By the first operation of each edit with markers that was asked about: where it ends, and the cut that it pastes.
#[derive(Default)]
struct Pasted(BTreeMap<Op, (u32, Option<Op>)>);

impl Pasted {
    fn cut(&mut self, history: &History, marker: Op) -> Option<Op> {
        let known = self.0.range(..=marker).next_back().filter(|it| it.0.chain == marker.chain && marker.seq < it.1.0);
        if let Some((_, &(_, cut))) = known {
            return cut;
        }
        let edit = history.whole_edits(marker.into());
        let first = Op { seq: edit.start, ..marker };
        self.0.entry(first).or_insert((edit.end, cut_pasted_by(history, first))).1
    }
}

fn cut_pasted_by(history: &History, first: Op) -> Option<Op> {
    let [Effect::Target(Link::Restates, target)] = *history.effects(first) else { return None };
    let cut = history.targets[target as usize].edits.first().map(|ops| Op { chain: ops.chain, seq: ops.start })?;
    history.written(cut.into()).is_empty().then_some(cut)
}

/// The long pastes of this version that supplied a slot.
fn suppliers(view: View, strip: &Strip, slot: Slot) -> SmallVec<[Op; 1]> {
    let (history, keepers) = (view.history, view.marks().of_kind(strip.marks, slot.n, MarkKind::Keep));
    let is_paste = |op: Op| kind_of(history, op) == Some(How::Pasted as u32) && !history.claims(op);
    keepers.filter(|&op| op.seq < view.cut(op.chain) && is_paste(op)).collect()
}

/// The first operation of the step that one belongs to.
pub(super) fn step_of(history: &History, mut op: Op) -> Op {
    while op.seq > history.chain(op.chain).first_seq && kind_of(history, op).is_some_and(|it| it == SOFT || it == MORE)
    {
        op.seq -= 1;
    }
    op
}

fn kind_of(history: &History, op: Op) -> Option<u32> {
    history
        .effects(op)
        .iter()
        .find_map(|effect| if let Effect::Number(Link::Soft, kind) = *effect { Some(kind) } else { None })
}

/// A run's step before one, if it has written or deleted anything. A few Ctrl-Zs and redos between them do not count.
fn step_before(history: &History, op: Op) -> Option<Op> {
    const MOST_PASSED: usize = 64;
    let is_step = |op: &Op| {
        let turns = |effect: &Effect| {
            matches!(effect, Effect::Target(..) | Effect::Op(Link::Release, _) | Effect::Level { .. })
        };
        !history.effects(*op).iter().any(turns) && !history.is_guard(*op)
    };
    let mut earlier = std::iter::successors(history.prev(op), |&op| history.prev(op)).take(MOST_PASSED);
    earlier.find(is_step).map(|op| step_of(history, op))
}

/// Some operations and their switches, oldest first.
fn events_of(view: View, ops: Vec<Op>) -> Vec<Event> {
    let (history, spans) = (view.history, Ops::normalize(ops.into_iter().map(Ops::from)));
    let mut switches = history.switches_among(&spans);
    switches.retain(|op| op.seq < view.cut(op.chain));
    let event = |op: Op, is_switch| Event { clock: history.clock(op), op, lv: history.lv(op), is_switch };
    let ops = spans.iter().flat_map(|ops| (ops.start..ops.end).map(|seq| Op { chain: ops.chain, seq }));
    let mut events =
        Vec::from_iter(switches.into_iter().map(|op| event(op, true)).chain(ops.map(|op| event(op, false))));
    events.sort_by(|a, b| a.clock.cmp(&b.clock).then_with(|| history.by_age(&a.op, &b.op)));
    events.dedup_by_key(|event| event.op);
    events
}

/// An event saw all that the newest one which it saw did. So where nothing races, each costs one question at most.
fn unseen_by_each(history: &History, events: &[Event]) -> Vec<Unseen> {
    let mut all = Vec::<Unseen>::with_capacity(events.len());
    // The events so far, and how many of those of a second chain the first is known to have seen.
    let mut by_chain = FxHashMap::<ChainIx, SmallVec<[KeyIx; 4]>>::default();
    let mut seen = FxHashMap::<[ChainIx; 2], usize>::default();
    for (index, event) in (0..).zip(events) {
        let (own, mut unseen) = (event.op.chain, Unseen::new());
        let saw = |&other: &KeyIx| history.saw_at(event.lv, events[other as usize].lv);
        // Lists the first event of a chain that this one had not seen, and returns it.
        let mut first_unseen = |chain: ChainIx| {
            if let Some(known) = unseen.iter().find(|it| it.0 == chain) {
                return Some(known.1);
            }
            let (all, count) = (by_chain.get(&chain).filter(|_| chain != own)?, seen.entry([own, chain]).or_insert(0));
            *count += match &all[*count..] {
                rest if rest.last().is_none_or(saw) => rest.len(),
                [first, middle @ .., _] if saw(first) => 1 + middle.partition_point(saw),
                _ => 0,
            };
            all.get(*count).copied().inspect(|&first| unseen.push((chain, first)))
        };
        let newest = (0..index).rfind(|&it| first_unseen(events[it as usize].op.chain).is_none_or(|first| it < first));
        newest.iter().flat_map(|&newest| &all[newest as usize]).for_each(|it| _ = first_unseen(it.0));
        by_chain.entry(own).or_default().push(index);
        unseen.sort_unstable();
        all.push(unseen);
    }
    all
}

fn keys_of(
    history: &History,
    events: &[Event],
    unseen: impl Iterator<Item = Unseen>,
    index: &FxHashMap<Op, KeyIx>,
) -> Vec<Key> {
    let switches = Vec::from_iter((0..).zip(events).filter(|(_, event)| event.is_switch).map(|(key, _)| key));
    let mut outs = FxHashMap::<SmallVec<[KeyIx; 4]>, Rc<[_]>>::default();
    let mut out_for = |before: KeyIx, unseen: &Unseen| {
        let knows =
            |key: KeyIx| key < before && !unseen.iter().any(|it| it.0 == events[key as usize].op.chain && it.1 <= key);
        // The newest switch that it knows, and the older ones that it does not, name the whole set.
        let older = &switches[..switches.partition_point(|&key| key < before)];
        let lacked = older.iter().copied().filter(|&key| !unseen.is_empty() && !knows(key));
        let has = |op: Op| index.get(&op).is_some_and(|&key| knows(key));
        let out = || history.standings_among(events.iter().map(|event| event.op), &has).collect();
        outs.entry([older.len() as KeyIx].into_iter().chain(lacked).collect()).or_insert_with(out).clone()
    };
    let key = |((before, event), unseen): ((KeyIx, &Event), Unseen)| Key {
        run: history.chain(event.op.chain).run,
        lane: event.op.chain,
        supplies: Vec::new(),
        change: history.graph.change_of(event.lv).start,
        follows: step_before(history, event.op)
            .and_then(|prev| index.get(&prev).copied())
            .filter(|&prev| prev < before),
        how: kind_of(history, event.op).and_then(How::from_number).unwrap_or(How::Typed),
        saw: Sight { before, standings: out_for(before, &unseen), unseen, legacy: None },
    };
    (0..).zip(events).zip(unseen).map(key).collect()
}
