//! A revert, an undo or a Ctrl-Z judges its own result, and repairs each word in it that nobody wrote.
//!
//! Edits guard their words against a revert that races them. They cannot foresee every state that reverts lead to, and
//! earlier releases wrote fewer guards. A *repair* is plain keeps, covers and soft spaces. It acts only while the edits at its
//! place stand as they did when it was written, so it goes with an undo and comes back with the next.
//!
//! 1. The change is supposed, and the words at each seam are looked at. They pass if nobody has come near since the
//!    edits, or if they read as those edits or the latest one there found or left them. For an undo, so does a word
//!    that stood before its revert.
//! 2. Otherwise the place is read before and after each change that touched it. That gives every word that has stood
//!    there, with the edits that began and ended it. It needs no stored record, so it serves text of any release. What
//!    stood only between two keys of a row does not count.
//! 3. Each letter of a formed word goes to the latest word that it has been part of, and that word shows whole, unless
//!    someone has since deleted the rest of it. A letter that is left over goes, unless it is another run's standing
//!    work: then its last word stays. Words that others have written between are not joined again. Two words that never
//!    touched get a space. Where edits have raced, no letter and no deletion of a standing edit is overruled.
//! 4. A repair needs the edits at its place that are in effect, and lasts while the reverts there stand. So it goes
//!    with an undo. Reports list what it keeps and hides, under the name of the edit that it serves.
//!
//! The places that others have come near are found first, and a change that has none is not supposed. A place is read
//! for 3 blanks on each side, 96 hidden slots from each end of a gap (32,768 before a repair is written), its latest
//! 192 changes, or fewer in a long gap, and those that made what shows. Beside a longer gap no letter is shown or
//! hidden. Scripts without spaces are not read. A revert, an undo or a Ctrl-Z with many places is planned on a copy,
//! off the event loop. Words that racing edits formed are left as they are, and marked `merged`. So is a word that has
//! others' words between its letters. A repair sees only what its writer holds. So a server that gets a change which
//! raced one of the latest 64 such turns judges the words where the two met, for some 20 ms at a time, and writes those
//! repairs in a change of its own (`raced_words.rs`). What it does not reach stays marked.
//!
//! The undo of an old revert first writes the holds that later edits have left out (`rules/earlier.rs`), and is judged with those.
//!
//! A choice or a settlement looks each new word of its result up among those that people meant to write (`written.rs`),
//! and parts it or makes it whole (`review/whole_words.rs`).
//!
//! A key guards its word only against other runs. So a revert of part of a run that is still open writes soft spaces at
//! the ends of what it brings back and hides. So does a revert or an undo of a move. A revert or an undo also turns a
//! space soft that would be doubled if another run there were being taken back at once (`review/repairs/blanks.rs`).
//! The settlement `keep` writes one between two whole words that it makes neighbours for the first time, and leaves a
//! value as it reads if it would show only a part of it.

mod blanks;
mod empty_lines;
mod guards;
mod last_line;
mod lines;
mod lives;
mod newcomers;
mod parting;
mod quiet;
mod raced_gaps;
mod raced_lines;
mod raced_words;
mod remnants;
mod strip;
mod tiling;
mod written;

use std::cell::LazyCell;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

pub(super) use self::written::written_at;

use self::guards::Guard;
use self::last_line::ShortEnd;
use self::lines::{Joint, MOST_ENDS};
use self::lives::{Lives, lives, read};
use self::quiet::Calm;
use self::strip::{CLOSE_LOOK, Cell, GLANCE, Shows, Strip, Unit, is_wordless, words_at, words_edge};
use self::tiling::Repair;
use self::written::backspace_before;
use super::blame::Blame;
use super::choices::Decision;
use super::ground::Ground;
use super::lens::{Lens, Past, When, holds};
use super::meter::affords;
use super::shelf::Kept;
use super::without;
use crate::checkout::{Checkout, Form, MarkKind, OpSet, Standing, View, Watch};
use crate::history::{History, Level};
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, Origins, RunIx, Slot, Slots, Target};
use crate::rules::gaps::origins_after;
use crate::rules::key_before;
use crate::{Document, Patches};

/// What looking at one seam costs, besides the readings that count themselves.
const SEAM_STEPS: usize = 200;
/// The same for finding the words at some slots.
const NEARING_STEPS: usize = 50;

/// What the repairs so far do, since the next strip may overlap theirs.
type Decided = FxHashMap<Slot, Shows>;

/// Some repairs, and the first and the last slot that was read for them at a seam.
type Judged = (Vec<Decision>, Vec<Slots>);

/// The edits that a change takes back and brings back.
#[derive(Clone, Copy)]
struct Turn<'a> {
    held: &'a [Target],
    lifted: &'a [Target],
    /// For an undo, the opening of what it undoes.
    undone: Option<Op>,
}

impl Turn<'_> {
    /// Whether it takes back part of a run that may go on, whose keys guard their words only against other runs.
    fn parts_open_run(self, history: &History) -> bool {
        let is_open = |target: &Target| history.run(target.run).closed_ms.is_none();
        self.held.iter().any(|target| !target.own && !target.edits.is_empty() && is_open(target))
    }

    fn edits(self, history: &History) -> OpSet {
        OpSet::new(history, self.held.iter().chain(self.lifted).flat_map(|target| history.target_ops(target)))
    }
}

/// The repairs that a preview has planned.
pub(super) struct Foreseen {
    repairs: Vec<Decision>,
    /// All that they depend on besides their ground.
    short_end: Option<ShortEnd>,
}

impl Document {
    /// The repairs of a revert that makes the targets `held` odd, and the odd ones `lifted` even. Its choices leave some
    /// edits `kept`.
    pub(crate) fn repairs_for(&mut self, held: &[Target], lifted: &[Target], kept: &[Ops]) -> Vec<Operation<'static>> {
        let is_plain = lifted.is_empty() && kept.is_empty() && !self.present.is_supposing();
        let foreseen = is_plain.then(|| self.view().foreseen(held)).flatten();
        let repairs = foreseen.map_or_else(|| self.plan_repairs(held, lifted, kept).0, |(_, it)| it.repairs.clone());
        repairs.into_iter().map(|repair| repair.intern(&mut self.history)).collect()
    }

    /// The same for a preview, which keeps them for its revert.
    pub(crate) fn foresee_repairs(&mut self, held: &[Target], lifted: &[Target]) -> Vec<Operation<'static>> {
        if !lifted.is_empty() {
            return self.repairs_for(held, lifted, &[]);
        }
        let (ground, foreseen) =
            self.view().foreseen(held).map(|(ground, it)| (Some(ground), it)).unwrap_or_else(|| {
                let ((repairs, judged), view) = (self.plan_repairs(held, &[], &[]), self.view());
                let words = |(start, end)| words_around(view, start..end);
                let ground = Ground::widened(view, (held, None), words, view.hull_of(judged));
                (ground, Foreseen { repairs, short_end: ShortEnd::of(view) }.into())
            });
        ground.into_iter().for_each(|ground| self.view().shelf().keep_repairs(held, (ground, foreseen.clone())));
        foreseen.repairs.iter().map(|repair| repair.clone().intern(&mut self.history)).collect()
    }

    fn plan_repairs(&mut self, held: &[Target], lifted: &[Target], kept: &[Ops]) -> Judged {
        let (view, turn) = (self.view(), Turn { held, lifted, undone: None });
        let mut holds = view.holds_against(turn);
        for target in held.iter().filter(|it| self.history.find_target(it).is_none_or(|it| view.level(it) % 2 == 0)) {
            let hold = |operation| Decision { operation, links: vec![(Link::While, target.clone())] };
            holds.extend(view.missing_holds(target).into_iter().map(hold));
        }
        let (history, decided) = (&self.history, view.held_by(&holds));
        let rest = |target: &Target| {
            let edits = without(&Ops::normalize(history.target_ops(target)), kept).into();
            Some(Target { edits, ..*target }).filter(|it| !it.edits.is_empty())
        };
        let going = if kept.is_empty() { held.to_vec() } else { held.iter().filter_map(rest).collect() };
        let (repairs, places) =
            self.present.repairs_after(history, turn, decided, supposing(history, [&going, lifted]));
        (holds.into_iter().chain(repairs).collect(), places)
    }

    /// The repairs for writing some levels, by which a step is undone or cancelled.
    pub(crate) fn repairs_at(&mut self, undone: Op, levels: &[Level]) -> Vec<Operation<'static>> {
        let (history, present) = (&self.history, &mut self.present);
        let named = |targets: Vec<u32>| Vec::from_iter(targets.iter().map(|&it| history.targets[it as usize].clone()));
        let [held, lifted] = &present.turned_by(history, levels).map(named);
        let suppose = |present: &mut Checkout, begins: bool, watch: &mut Watch| {
            present.suppose_levels(history, if begins { levels } else { &[] }, watch);
        };
        let turn = Turn { held, lifted, undone: Some(undone) };
        let holds = present.view(history).holds_against(turn);
        let (repairs, _) = present.repairs_after(history, turn, present.view(history).held_by(&holds), suppose);
        holds.into_iter().chain(repairs).map(|repair| repair.intern(&mut self.history)).collect()
    }
}

impl Operation<'_> {
    /// The slots that a repair hides, shows or writes after.
    pub(crate) fn repaired(&self) -> impl Iterator<Item = Slot> {
        let marked =
            |effect: &Effect| if let Effect::Cover(slots) | Effect::Keep(slots) = *effect { Some(slots) } else { None };
        self.effects.iter().filter_map(marked).flat_map(Slots::each).chain(self.origins.left)
    }
}

impl Checkout {
    /// The repairs for taking back the edits `held` and bringing back those `lifted`, which is done as `supposed`.
    pub(crate) fn repairs_if(
        &mut self,
        history: &History,
        supposed: [&[Target]; 2],
        [held, lifted]: [&[Target]; 2],
    ) -> Vec<Decision> {
        let turn = Turn { held, lifted, undone: None };
        self.repairs_after(history, turn, Decided::default(), supposing(history, supposed)).0
    }

    /// `suppose` begins to show the text as the turn leaves it, or ends that.
    fn repairs_after(
        &mut self,
        history: &History,
        turn: Turn,
        decided: Decided,
        suppose: impl Fn(&mut Self, bool, &mut Watch),
    ) -> Judged {
        let (turned, mut patches) = (turn.edits(history), Patches::new());
        let calm = Calm::new(self.view(history), &turned);
        let disturbed = (!turn.parts_open_run(history)).then(|| calm.disturbed(turn.held, turn.lifted)).flatten();
        if disturbed.as_ref().is_some_and(Vec::is_empty) {
            return Judged::default();
        }
        let short_end = ShortEnd::of(self.view(history));
        let mut watch = Watch::patches(&mut patches);
        suppose(self, true, &mut watch);
        let held = self.view(history).overruled_by(&decided);
        self.suppose_marks(history, held.iter().copied(), &mut watch);
        let view = self.view(history);
        let seams = view.seams_near(&patches, disturbed.as_deref());
        let (repairs, places) = view.repairs(seams, (turn, short_end), &turned, decided);
        self.suppose_marks(history, held.iter().map(|&(slot, shows)| (slot, !shows)), &mut Watch::Nothing);
        suppose(self, false, &mut Watch::Nothing);
        (repairs, places)
    }
}

fn supposing<'a>(
    history: &'a History,
    [held, lifted]: [&'a [Target]; 2],
) -> impl Fn(&mut Checkout, bool, &mut Watch) + 'a {
    move |checkout, begins, watch| match begins {
        true => checkout.suppose(history, held, lifted, watch),
        false => checkout.suppose(history, lifted, held, watch),
    }
}

/// The offsets of the words in and beside some text, with their blanks and a character more.
fn words_around(view: View, text: Range<u32>) -> (u32, u32) {
    (words_edge(view, text.start, false).saturating_sub(1), words_edge(view, text.end, true) + 2)
}

/// Where the text that some patches leave differs, in order.
fn changed_ranges(patches: &Patches) -> Vec<Range<u32>> {
    let mut ranges = Vec::<Range<u32>>::new();
    for patch in patches {
        let (at, deleted, inserted) = (patch.at.chars, patch.delete.chars, patch.insert.chars().count() as u32);
        let moved = |offset: u32| offset.max(at + deleted) - deleted + inserted;
        // Patches nearly always come in order, so there are no later ranges.
        let later = ranges.split_off(ranges.partition_point(|range| range.end < at));
        let (met, rest) = later.split_at(later.partition_point(|range| range.start <= at + deleted));
        ranges.push(met.first().map_or(at, |first| first.start.min(at))..moved(met.last().map_or(0, |last| last.end)));
        ranges.extend(rest.iter().map(|range| moved(range.start)..moved(range.end)));
    }
    ranges
}

impl View<'_> {
    /// The holds that edits have left out against what a turn brings back.
    fn holds_against(self, turn: Turn) -> Vec<Decision> {
        let going = LazyCell::new(|| Turn { lifted: &[], ..turn }.edits(self.history));
        let holds = turn.lifted.iter().flat_map(|target| self.holds_against_undo(target, &going));
        holds.map(|operation| Decision { operation, links: Vec::new() }).collect()
    }

    /// What some holds mark stays as it shows now.
    fn held_by(self, holds: &[Decision]) -> Decided {
        let shows = |slot| if self.fragment(self.point_before(slot).at).visible() { Shows::Yes } else { Shows::No };
        holds.iter().flat_map(|hold| hold.operation.repaired()).map(|slot| (slot, shows(slot))).collect()
    }

    /// The text that shows otherwise than is decided, with whether it is to show.
    fn overruled_by(self, decided: &Decided) -> Vec<(Slot, bool)> {
        let mut all = Vec::from_iter(decided.iter().map(|(&slot, &shows)| (slot, shows == Shows::Yes)));
        all.retain(|&(slot, shows)| {
            let fragment = self.fragment(self.point_before(slot).at);
            fragment.form() == Form::Text && fragment.visible() != shows
        });
        all.sort_by_cached_key(|&(slot, _)| self.order(self.point_before(slot)));
        all
    }

    fn foreseen(self, held: &[Target]) -> Option<Kept<Foreseen>> {
        let (ground, foreseen) = self.shelf().repairs(held)?;
        (foreseen.short_end == ShortEnd::of(self)).then_some((ground.carried(self, None)?.0, foreseen))
    }

    /// The seams of what some patches have just changed. If some slots are given, only those among the words there.
    fn seams_near(self, patches: &Patches, slots: Option<&[Slots]>) -> Vec<u32> {
        let words = |slots: &Slots| {
            let ends = [self.point_before(slots.first()), self.point_after(slots.last())];
            let [start, end] = ends.map(|point| self.offset_of(point).chars);
            let (start, end) = words_around(self, start..end);
            start..end
        };
        let mut near: Vec<Range<u32>> = match slots {
            Some(slots) => slots.iter().take_while(|_| affords(NEARING_STEPS)).map(words).collect(),
            None => std::iter::once(0..u32::MAX).collect(),
        };
        near.sort_unstable_by_key(|range| range.start);
        near.dedup_by(|next, last| {
            last.end = if next.start <= last.end { last.end.max(next.end) } else { return false };
            true
        });
        let next = |offset: u32| near.get(near.partition_point(|range| range.end <= offset));
        let changed = changed_ranges(patches).into_iter();
        let changed = changed.filter(|range| next(range.start).is_some_and(|it| it.start <= range.end));
        changed.flat_map(|range| self.seams(range)).filter(|&at| next(at).is_some_and(|it| it.start <= at)).collect()
    }

    /// The repairs at some seams of the text as it is.
    fn repairs(
        self,
        seams: Vec<u32>,
        (turn, short_end): (Turn, Option<ShortEnd>),
        turned: &OpSet,
        decided: Decided,
    ) -> Judged {
        let (calm, mut repairer) = (Calm::new(self, turned), Repairer::new(self, turn, turned, decided));
        let has_moves = self.has_moves() && turned.ops.iter().any(|&ops| !self.moves_of(ops).is_empty());
        let needs_guards = has_moves || turn.parts_open_run(self.history);
        for offset in seams.into_iter().take_while(|_| affords(SEAM_STEPS)) {
            repairer.past.note_reading((offset, offset), MOST_ENDS as u32 + 1);
            if Joint::room_at(self, offset).is_none() {
                repairer.past.note_reading_lines(offset);
            }
            let earlier = repairer.repairs.len();
            repairer.part_lines(offset, short_end.map(|it| it.gap));
            repairer.drop_empty_line(offset, None);
            short_end.and_then(|end| repairer.fit_line_ends(offset, end, repairer.repairs.len() > earlier));
            if is_wordless(self, offset) {
                continue;
            }
            let words = words_at(self, offset);
            repairer.past.note_reading((words.start, words.end), 1);
            let is_quiet = calm.is_quiet(words.clone());
            if is_quiet && !needs_guards {
                continue;
            }
            let mut strip =
                if is_quiet { Strip::around(&repairer.past, words, GLANCE) } else { repairer.mend_words(words) };
            if !is_quiet && turn.held.iter().chain(turn.lifted).any(|target| !target.own) {
                repairer.single_raced_spaces(&strip);
            }
            if needs_guards {
                repairer.guard(&mut strip);
            }
        }
        let ends = repairer.past.read().into_iter().flat_map(<[u32; 2]>::from).filter(|_| self.size().chars > 0);
        (repairer.repairs, ends.map(|offset| self.slot_at(offset.min(self.size().chars - 1)).0.into()).collect())
    }

    /// The ends of a range of the text, and the offsets in it between characters that were not written in a row.
    fn seams(self, range: Range<u32>) -> Vec<u32> {
        let (mut seams, mut offset, mut last) = (vec![range.start], range.start, None::<Slots>);
        self.each_visible(range.clone(), |slots| {
            seams.extend(
                last.replace(slots).filter(|&last| !self.history.is_row(last.last(), slots.first())).map(|_| offset),
            );
            offset += slots.len();
        });
        seams.extend((!range.is_empty()).then_some(range.end));
        seams
    }
}

struct Repairer<'a> {
    view: View<'a>,
    past: Past<'a>,
    turn: Turn<'a>,
    turned: &'a OpSet,
    decided: Decided,
    spaced: FxHashSet<Slot>,
    guarded: FxHashSet<Slot>,
    /// The spaces that turn soft if a run is taken back too.
    softened: FxHashSet<(Slot, RunIx)>,
    repairs: Vec<Decision>,
}

impl<'a> Repairer<'a> {
    fn new(view: View<'a>, turn: Turn<'a>, turned: &'a OpSet, decided: Decided) -> Self {
        let (past, (spaced, guarded, softened, repairs)) = (Past::new(view), Default::default());
        Self { view, past, turn, turned, decided, spaced, guarded, softened, repairs }
    }

    /// Repairs some words and the spaces between them. Returns their strip.
    fn mend_words(&mut self, words: Range<u32>) -> Strip<'a> {
        let mut strip = Strip::around(&self.past, words.clone(), GLANCE);
        self.hold_changed_values(&mut strip);
        let mut repair = self.judge(&mut strip);
        // What is left out can have parted the letters that seem to have been one word.
        if repair.is_some() && strip.elides() {
            strip = Strip::around(&self.past, words, CLOSE_LOOK);
            repair = self.judge(&mut strip);
        }
        // No letter comes or goes on a guess. The word then stays, and is marked.
        repair.take_if(|it| strip.elides() && !(it.hides.is_empty() && it.shows.is_empty()));
        repair.into_iter().for_each(|repair| self.write(&strip, repair));
        self.single_spaces(&mut strip);
        strip
    }

    /// A redo deletes no value that someone has changed since the Ctrl-Z. Their claim could not know of it.
    fn hold_changed_values(&mut self, strip: &mut Strip) {
        if !self.turn.lifted.iter().any(|target| target.own) {
            return;
        }
        self.update(strip);
        let (view, mut repair) = (self.view, Repair::default());
        for index in strip.focus.clone() {
            let cell = &strip.cells[index];
            let acting = |kind| strip.marking(cell, kind).filter(move |&op| view.acts(kind, op));
            let hiders = Vec::from_iter(acting(MarkKind::Delete).chain(acting(MarkKind::Cover)));
            let holds = |&claim: &Op| {
                view.history.is_claim(claim, Aside::Value)
                    && !self.turned.holds(claim)
                    && hiders.iter().all(|&op| self.turned.holds(op) && self.past.saw(claim, op))
                    && strip.shows_then(cell, &Lens::new(&self.past, When::After([claim][..].into()))) == Shows::Yes
            };
            if let Some(claim) = acting(MarkKind::Keep)
                .filter(|_| cell.shows == Shows::No)
                .filter(holds)
                .min_by(|a, b| view.history.by_age(a, b))
            {
                repair.shows.push(index);
                repair.holder = repair.holder.or(Some(claim));
            }
        }
        if repair.holder.is_some() {
            self.write(strip, Repair { grounds: repair.shows.clone(), ..repair });
        }
    }

    /// Makes a strip read as the repairs so far leave it.
    fn update(&self, strip: &mut Strip) {
        for cell in &mut strip.cells {
            cell.shows = self.decided.get(&cell.slot).copied().unwrap_or(cell.shows);
        }
    }

    fn guard(&mut self, strip: &mut Strip) {
        self.update(strip);
        // A guard would part what a race has formed in one state, and an undo would then not be exact.
        if self.have_raced(&strip.edits(strip.focus.clone())) {
            return;
        }
        for Guard { after, leads, edit } in guards::missing(strip, self.turned) {
            let (view, after) = (self.view, strip.cells[after].slot);
            let names = |target: &&Target| !target.own && holds(view, target, edit);
            let links: Vec<_> =
                self.turn.held.iter().find(names).map(|it| (Link::While, it.clone())).into_iter().collect();
            let needs = self.turn.lifted.iter().find(names).map(|_| Effect::Op(Link::Needs, edit));
            if (needs.is_some() || !links.is_empty()) && self.guarded.insert(after) {
                // It sorts next to its word, since whoever races it does not see that.
                let origins = Origins { lean: u16::from(leads), ..origins_after(view, Some(after), !leads) };
                let mut operation = Operation::soft_space(origins);
                operation.effects.extend(needs);
                self.repairs.push(Decision { operation, links });
            }
        }
    }

    fn judge(&self, strip: &mut Strip) -> Option<Repair> {
        self.update(strip);
        let (view, strip) = (self.view, &*strip);
        let now = strip.now();
        let is_open = |unit: &&Unit| {
            let inside = *unit.span().start()..*unit.span().end();
            strip.focus.start < *unit.span().end() + 1
                && *unit.span().start() < strip.focus.end
                && !strip.cells[inside].iter().any(|cell| self.spaced.contains(&cell.slot))
        };
        let mut formed: Vec<&Unit> = now.iter().filter(is_open).collect();
        // Nearly always, the words are as the turned edits or the latest one found or left them.
        let edits = strip.edits(strip.focus.clone());
        let mut turned = edits.iter().copied().filter(|&op| self.turned.holds(op));
        let latest = edits.iter().copied().rfind(|&op| view.standing(op) == Standing::InEffect);
        // It may have come between two of their keys, and found half a word.
        let goes_past = |latest: Op| {
            let next = turned.clone().find(|&key| !self.past.includes(latest, key));
            next.and_then(|key| key_before(view, key).or_else(|| backspace_before(view.history, key))).is_some()
        };
        let (amid, first) = (latest.filter(|&latest| goes_past(latest)), turned.clone().next());
        // Then the first of them here found that too.
        let first = first.filter(|&first| amid.is_none_or(|amid| !self.past.saw(first, amid)));
        let witnesses = [(latest.filter(|_| amid.is_none()), true), (first, false), (turned.next_back(), true)];
        // An undo gives back the words that its revert found, also those that nobody wrote.
        let witnesses = witnesses.into_iter().chain([(self.turn.undone, false)]);
        for (op, after) in witnesses.filter_map(|(op, after)| Some((op?, after))) {
            let then = if formed.is_empty() { return None } else { read(strip, &self.past, op, after) };
            formed.retain(|unit| !then.contains(unit));
        }
        formed.retain(|unit| !self.is_raced(strip, strip.with_gaps(unit.span())));
        if formed.is_empty() || !affords(strip.cells.len() + edits.len()) {
            return None;
        }
        let (lives, mut suspects) = (lives(strip, &self.past), formed.clone());
        // What has shown with no edit to begin it must read the same whenever that state comes back.
        suspects.retain(|unit| !lives.get(unit).is_some_and(|it| it.is_written(view) && it.birth(view).is_none()));
        formed.retain(|unit| !lives.get(unit).is_some_and(|life| life.is_written(view)));
        // The rest of a word, which a race has deleted, may lie further away.
        let is_part = |unit: &Unit, word: &Unit| matches!(unit, Unit::Word(cells) if cells.iter().all(|it| word.cells().contains(it)));
        formed.retain(|unit| {
            !lives.keys().any(|word| is_part(unit, word) && self.is_raced(strip, word.cells().iter().copied()))
        });
        let must_stay = |index| self.is_others_letter(strip, index) && !self.is_turned(&strip.cells[index]);
        let repair = (!formed.is_empty()).then(|| tiling::repair(self, strip, &lives, &now, &formed));
        let loses = |it: &Repair| it.hides.iter().copied().any(must_stay) || self.overrules(strip, &lives, it);
        self.part_the_rest(strip, &suspects, repair.filter(|it| !loses(it)))
    }

    /// Whether a cell is a standing letter of someone else.
    fn is_others_letter(&self, strip: &Strip, index: usize) -> bool {
        strip.cells[index].char.is_alphanumeric() && self.is_others(strip, index)
    }

    /// The same for any character. The edits that a revert leaves of a run count as someone else's.
    fn is_others(&self, strip: &Strip, index: usize) -> bool {
        let (view, cell) = (self.view, &strip.cells[index]);
        let run = view.history.chain(cell.writer.chain).run;
        view.standing(cell.writer) == Standing::InEffect
            && !self.turned.holds(cell.writer)
            && self.turn.held.iter().chain(self.turn.lifted).all(|target| target.run != run || !target.own)
            && !strip.marking(cell, MarkKind::Delete).any(|op| view.acts(MarkKind::Delete, op))
    }

    /// Whether a cell is a letter of the edits that are being brought back.
    fn is_lifted_letter(&self, strip: &Strip, index: usize) -> bool {
        let cell = &strip.cells[index];
        cell.char.is_alphanumeric()
            && self.turned.holds(cell.writer)
            && self.view.standing(cell.writer) == Standing::InEffect
    }

    /// Whether the turned edits wrote a cell, or have hidden it.
    fn is_turned(&self, cell: &Cell) -> bool {
        let hiders = self.view.marks().hiders(cell.marks, cell.slot.n);
        hiders.map(|(_, op)| op).chain([cell.writer]).any(|op| self.turned.holds(op))
    }

    /// Whether a repair would hide a standing edit's letter although all of its word shows, or would overrule a standing
    /// edit at all where edits have raced, so that no word is the latest. The word then stays, and is marked `merged`.
    fn overrules(&self, strip: &Strip, lives: &Lives, repair: &Repair) -> bool {
        let (view, cells) = (self.view, &strip.cells);
        let is_others = |op: Op| view.standing(op) == Standing::InEffect && !self.turned.holds(op);
        let is_deleted = |index: usize| strip.marking(&cells[index], MarkKind::Delete).any(is_others);
        let is_typed = |&index: &usize| is_others(cells[index].writer) && !self.is_turned(&cells[index]);
        let has_word = |index: usize| {
            let words = lives.iter().filter(|(word, life)| word.cells().contains(&index) && life.birth(view).is_some());
            words.map(|(word, _)| word.cells()).any(|word| word.iter().all(|&it| cells[it].shows != Shows::No))
        };
        let [hides, mut shows] = [&repair.hides, &repair.shows]
            .map(|all| all.iter().copied().filter(|&index| !cells[index].char.is_whitespace()));
        let typed = Vec::from_iter(hides.filter(is_typed));
        typed.iter().copied().any(has_word)
            || ((!typed.is_empty() || shows.any(is_deleted)) && self.is_raced(strip, 0..cells.len()))
    }

    /// Whether edits that had not seen each other met at some cells. What they formed stays, and is marked.
    fn is_raced(&self, strip: &Strip, cells: impl Iterator<Item = usize>) -> bool {
        let mut edits = strip.edits(cells.filter(|&index| strip.cells[index].form != Form::Marker));
        edits
            .retain(|&op| self.view.standing(op) == Standing::InEffect && self.view.history.chain(op.chain).edits_text);
        self.have_raced(&edits)
    }

    /// For edits that are in order of age.
    fn have_raced(&self, edits: &[Op]) -> bool {
        edits.windows(2).any(|pair| !self.past.includes(pair[1], pair[0]))
    }

    fn write(&mut self, strip: &Strip, mut repair: Repair) {
        let (view, slot) = (self.view, |index: usize| strip.cells[index].slot);
        if repair.hides.iter().chain(&repair.shows).any(|&index| self.decided.contains_key(&slot(index))) {
            return;
        }
        repair.spaces.retain(|&(index, _)| self.spaced.insert(slot(index)));
        // A new plain space would show once for each copy of the turn, and a soft one that is kept shows once.
        repair.spaces.retain(|&(index, is_soft)| {
            let mut gap = (index + 1..strip.cells.len())
                .take_while(|it| strip.cells[*it].shows != Shows::Yes && !repair.shows.contains(it));
            let soft = gap.find(|&it| !is_soft && strip.cells[it].shows == Shows::IfNeeded);
            repair.shows.extend(soft);
            soft.is_none()
        });
        let mut marks = Operation::with([Aside::Upkeep.effect()]);
        for &index in &repair.hides {
            self.decided.insert(slot(index), Shows::No);
            marks.effects.push(Effect::Cover(slot(index).into()));
        }
        for &index in &repair.shows {
            self.decided.insert(slot(index), Shows::Yes);
            let hiders = [MarkKind::Delete, MarkKind::Cover].map(|kind| strip.marking(&strip.cells[index], kind));
            let mut hiders: Vec<Op> = hiders.into_iter().flatten().collect();
            hiders.sort_by(|a, b| view.history.by_age(a, b));
            hiders.dedup();
            marks.effects.push(Effect::Keep(slot(index).into()));
            marks.effects.extend(hiders.into_iter().map(Effect::Excuse));
        }
        let after = |index: usize| -> Origins { origins_after(view, Some(slot(index)), false) };
        let operations = (marks.effects.len() > 1).then_some(marks).into_iter();
        let space = |&(index, is_soft): &(usize, bool)| match is_soft {
            true => Operation::soft_space(after(index)),
            false => Operation { text: " ".into(), origins: after(index), ..Operation::with([Aside::Upkeep.effect()]) },
        };
        self.add(strip, &repair, operations.chain(repair.spaces.iter().map(space)));
    }

    /// Adds the operations of a repair, each with its conditions.
    fn add(&mut self, strip: &Strip, repair: &Repair, operations: impl Iterator<Item = Operation<'static>>) {
        let (needs, links) = self.conditions(strip, repair);
        operations.for_each(|operation| self.decide(operation, &needs, &links));
    }

    /// Adds an operation that acts while some others do, and some targets stand taken back.
    fn decide(&mut self, mut operation: Operation<'static>, needs: &[Op], targets: &[Target]) {
        operation.effects.extend(needs.iter().map(|&op| Effect::Op(Link::Needs, op)));
        self.repairs.push(Decision { operation, links: targets.iter().map(|it| (Link::While, it.clone())).collect() });
    }

    /// The operations that must be in effect for a repair to be right, and the targets that must stand taken back.
    /// Reports name the first operation as the cause.
    fn conditions(&self, strip: &Strip, repair: &Repair) -> (Vec<Op>, Vec<Target>) {
        let (view, history) = (self.view, self.view.history);
        let mut edits = strip.edits(repair.grounds.iter().copied());
        if !edits.iter().any(|&op| self.turned.holds(op)) {
            edits.extend(strip.edits(strip.focus.clone()).into_iter().rfind(|&op| self.turned.holds(op)));
        }
        let (mut needs, targets) = self.conditions_of(edits, repair.holder);
        // The rest of a word may be away only for as long as someone's claim keeps it so.
        let (mut blame, mut claims) = (Blame::new(view), Vec::new());
        for cell in repair.grounds.iter().map(|&index| &strip.cells[index]).filter(|cell| cell.form == Form::Text) {
            let covers = strip.marking(cell, MarkKind::Cover).filter(|&op| view.acts(MarkKind::Cover, op));
            claims.extend(covers.filter(|&op| history.is_claim(op, Aside::Replacement)).map(|op| blame.upholder(op)));
        }
        claims.sort_by(|a, b| history.by_age(a, b));
        needs.extend(claims);
        let mut seen = FxHashSet::default();
        needs.retain(|&op| seen.insert(op));
        (needs, targets)
    }

    /// The same for a repair that is right while some edits stand as they do. Its cause is the `holder`, or the latest.
    fn conditions_of(&self, mut edits: Vec<Op>, holder: Option<Op>) -> (Vec<Op>, Vec<Target>) {
        let (view, history) = (self.view, self.view.history);
        // It must go when the turn is undone, although what came back may be far away and act here only through a repair.
        let is_lifted = |&op: &Op| self.turned.holds(op) && view.standing(op) == Standing::InEffect;
        if self.turn.held.is_empty() && !edits.iter().any(is_lifted) {
            let parts = self.turned.ops.iter().flat_map(|&ops| view.standings_of(ops));
            let lifted = parts.filter(|(standing, _)| *standing == Standing::InEffect);
            let lifted = lifted.map(|(_, ops)| Op { chain: ops.chain, seq: ops.start });
            edits.extend(lifted.min_by(|a, b| history.by_age(a, b)));
        }
        let latest =
            || edits.iter().copied().rfind(|&op| view.standing(op) == Standing::InEffect && !self.turned.holds(op));
        let mut needs: Vec<Op> = holder.or_else(latest).into_iter().collect();
        let mut targets: Vec<Target> = self.turn.held.iter().filter(|it| !it.own).take(1).cloned().collect();
        for op in edits {
            let names = |target: &&Target| holds(view, target, op);
            match view.standing(op) {
                Standing::InEffect => needs.push(op),
                Standing::Reverted => {
                    let odd = history.run_of(op.chain).targets.iter().filter(|&&target| view.level(target) % 2 == 1);
                    let odd = odd.map(|&target| &history.targets[target as usize]);
                    targets.extend(
                        self.turn
                            .held
                            .iter()
                            .chain(odd)
                            .find(names)
                            .filter(|it| !it.own && !targets.contains(it))
                            .cloned(),
                    );
                }
                Standing::Withdrawn => {
                    let withdrawals = history.withdrawals(history.chain(op.chain).run).iter();
                    let named = withdrawals.filter(|&&target| names(&&history.targets[target as usize]));
                    let by = named.flat_map(|&target| &history.uses(target).links).copied();
                    needs.extend(
                        by.filter(|&op| view.standing(op) == Standing::InEffect).min_by(|a, b| history.by_age(a, b)),
                    );
                }
                Standing::Absent => {}
            }
        }
        (needs, targets)
    }
}
