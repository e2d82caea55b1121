//! What a set of changes shows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use crate::edits::{Atom, Edit};
use crate::holds::Held;
use crate::keys::Seam;
use crate::order::Order;
use crate::spelling::{Word, is_joined};
use crate::{Form, History, How, Mark, OpId, SlotId, Target, Version};

/// Beside so many characters without a space, racing letters always meet. So no key can part the far end of a long word.
const LONG_WORD: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct Cell {
    pub(crate) letter: char,
    /// A derived space has none.
    pub(crate) slot: Option<SlotId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Standing {
    #[default]
    Absent,
    /// A move has taken the place of this cut or copy.
    Restated,
    /// Its author's Ctrl-Z has taken it back.
    Withdrawn,
    Reverted,
    InEffect,
}

/// One version of the document.
#[derive(Default)]
pub struct View {
    pub(crate) version: Version,
    pub(crate) standings: Vec<Standing>,
    /// The steps that are out or in effect, and their edits.
    pub(crate) ops: Vec<OpId>,
    pub(crate) edits: Vec<Rc<Edit>>,
    pub(crate) seams: Vec<Vec<Seam>>,
    /// By step, the words that it ended and those that it began.
    pub(crate) words: Vec<Rc<[Vec<Word>; 2]>>,
    /// Oldest first, with those that their own run has since revised.
    pub(crate) atoms: Vec<Rc<Atom>>,
    /// The marks that choices have turned off, each with the newest that did.
    pub(crate) dropped: std::collections::BTreeMap<Mark, crate::ChangeId>,
    pub(crate) held: Held,
    /// The soft spaces that no longer stand between the text that they parted.
    pub(crate) outlived: Vec<SlotId>,
    /// The slots between which a space is derived.
    pub(crate) parted: BTreeSet<[SlotId; 2]>,
    pub(crate) order: Order,
    pub(crate) shown: Vec<bool>,
    /// All that shows, with spaces that are hidden only because they follow another. `page` has the others' indices.
    pub(crate) cells: Vec<Cell>,
    pub(crate) page: Vec<usize>,
}

impl View {
    pub fn text(&self) -> String {
        self.page.iter().map(|&at| self.cells[at].letter).collect()
    }

    /// The slot of each character. A derived space has none.
    pub fn slots(&self) -> impl Iterator<Item = Option<SlotId>> {
        self.page.iter().map(|&at| self.cells[at].slot)
    }

    /// The marks that act otherwise than their steps' levels say.
    pub fn held(&self) -> &BTreeSet<Mark> {
        &self.held.marks
    }

    pub(crate) fn standing(&self, op: OpId) -> Standing {
        self.standings.get(op).copied().unwrap_or_default()
    }

    pub(crate) fn has(&self, op: OpId) -> bool {
        self.standing(op) != Standing::Absent
    }

    pub(crate) fn is_out(&self, op: OpId) -> bool {
        matches!(self.standing(op), Standing::Withdrawn | Standing::Reverted)
    }

    pub(crate) fn acts(&self, mark: Mark) -> bool {
        (self.standing(mark.0) == Standing::InEffect) != self.held.marks.contains(&mark)
    }

    pub(crate) fn edit_of(&self, key: OpId) -> &Edit {
        self.edits.iter().find(|edit| edit.ops.binary_search(&key).is_ok()).expect("each key is in an edit")
    }

    pub(crate) fn shows(&self, slot: SlotId) -> bool {
        self.shown.get(slot) == Some(&true)
    }

    /// The cells of some characters. A hidden space goes with the one before it.
    pub(crate) fn cells_of(&self, range: Range<usize>) -> Range<usize> {
        let cell = |at: usize| self.page.get(at).copied().unwrap_or(self.cells.len());
        cell(range.start)..cell(range.end)
    }

    /// The offset at which a slot is, or would be.
    pub(crate) fn offset(&self, slot: SlotId) -> usize {
        let is_before = |cell: &Cell| cell.slot.is_some_and(|it| self.order.rank[it] < self.order.rank[slot]);
        let at = self.cells.iter().position(|cell| cell.slot == Some(slot));
        let at = at.or_else(|| self.cells.iter().rposition(is_before).map(|at| at + 1)).unwrap_or(0);
        self.page.partition_point(|&cell| cell < at)
    }
}

impl History {
    pub fn view(&self, version: &Version) -> Rc<View> {
        let mut views = self.views.take();
        views.retain(|view| view.standings.len() == self.ops.len());
        let known = views.extract_if(.., |view| view.version == *version).next();
        let view = known.unwrap_or_else(|| self.suppose(version, &self.targets_out(version), None));
        self.views.replace([view.clone()].into_iter().chain(views).take(3).collect());
        view
    }

    /// The view if just these targets were taken back, and perhaps one more cut or copy restated.
    pub(crate) fn suppose(&self, version: &Version, out: &[Target], restated: Option<OpId>) -> Rc<View> {
        let standing = |op: OpId| match out.iter().filter(|target| self.names(target, op)).max() {
            _ if !version.has(self.ops[op].change) => Standing::Absent,
            Some(Target::Own(_)) => Standing::Withdrawn,
            Some(_) => Standing::Reverted,
            None => Standing::InEffect,
        };
        let standings = (0..self.ops.len()).map(standing).collect();
        let mut view = View { version: version.clone(), standings, ..View::default() };
        self.heed_choices(&mut view);
        for half in self.restated(&view).into_iter().chain(restated) {
            view.standings[half] = Standing::Restated;
        }
        self.show(view)
    }

    /// Works out all that follows from the standings and the choices.
    pub(crate) fn show(&self, mut view: View) -> Rc<View> {
        let is_read = |&op: &OpId| !matches!(view.standing(op), Standing::Absent | Standing::Restated);
        view.ops = (0..self.ops.len()).filter(is_read).collect();
        view.order = self.order(|op| view.has(op), |op| !view.is_out(op));
        self.read_edits(&mut view);
        view.held = self.holds(&view);
        view.shown = self.shown(&view, &view.order, |mark| view.acts(mark) && !self.is_spent(mark));
        let spare: Vec<SlotId> =
            view.order.slots.iter().copied().filter(|&slot| self.is_outlived(&view, slot)).collect();
        spare.iter().for_each(|&slot| view.shown[slot] = false);
        view.outlived = spare;
        view.parted = self.parted(&view);
        view.cells = self.cells(&view.parted, &view.order, &view.shown);
        view.page = (0..view.cells.len()).filter(|&at| !self.is_spare_space(&view, at)).collect();
        Rc::new(view)
    }

    /// A step that deletes a derived space first writes it, and a mend deletes what it typed. Such a slot never shows.
    pub(crate) fn is_spent(&self, (op, slot): Mark) -> bool {
        self.slots[slot].writer == op && self.slots[slot].deleters.contains(&op)
    }

    /// The steps whose deletion of a slot acts, and is not mended.
    pub(crate) fn deleters(&self, id: SlotId, acts: impl Fn(Mark) -> bool) -> impl Iterator<Item = OpId> {
        let slot = &self.slots[id];
        slot.deleters.iter().copied().filter(move |&op| {
            op != slot.writer && acts((op, id)) && !slot.menders.iter().any(|it| it[1] == op && acts((it[0], id)))
        })
    }

    /// A slot shows if its writer's mark acts, and no deleter's does.
    pub(crate) fn shown(&self, view: &View, order: &Order, acts: impl Fn(Mark) -> bool) -> Vec<bool> {
        let mut shown = vec![false; self.slots.len()];
        for &id in &order.slots {
            let slot = &self.slots[id];

            shown[id] = !matches!(slot.form, Form::Marker { .. })
                && !view.outlived.contains(&id)
                && [id].into_iter().chain(slot.styles).all(|it| acts((self.slots[it].writer, it)))
                && self.deleters(id, &acts).next().is_none()
                || self.stops.get(&slot.writer).is_some_and(|&(is_moved, cut)| {
                    let acts = |op: OpId| view.standing(op) == Standing::InEffect;
                    acts(slot.writer) != is_moved && !cut.is_some_and(acts)
                });
        }
        shown
    }

    pub(crate) fn cell(&self, slot: SlotId) -> Cell {
        Cell { letter: self.slots[slot].letter, slot: Some(slot) }
    }

    pub(crate) fn cells(&self, parted: &BTreeSet<[SlotId; 2]>, order: &Order, shown: &[bool]) -> Vec<Cell> {
        let mut cells: Vec<Cell> = Vec::new();
        for &slot in order.slots.iter().filter(|&&slot| shown[slot]) {
            if cells.last().and_then(|cell| cell.slot).is_some_and(|last| parted.contains(&[last, slot])) {
                cells.push(Cell { letter: ' ', slot: None });
            }
            cells.push(self.cell(slot));
        }
        cells
    }

    /// The marks on two slots, and on those between.
    fn marks_between(&self, view: &View, ends: [SlotId; 2]) -> impl Iterator<Item = Mark> {
        let slots = &view.order.slots[view.order.rank[ends[0]]..=view.order.rank[ends[1]]];
        slots.iter().flat_map(|&slot| self.marks(slot)).filter(|mark| view.has(mark.0))
    }

    /// The same, without the runs of which all is out there and nothing is held.
    fn live_marks(&self, view: &View, ends: [SlotId; 2]) -> impl Iterator<Item = Mark> {
        let is_live = |&mark: &Mark| !view.is_out(mark.0) || view.acts(mark) || self.ops[mark.0].how == How::Moved;
        let runs = BTreeSet::from_iter(self.marks_between(view, ends).filter(is_live).map(|it| self.ops[it.0].run));
        self.marks_between(view, ends).filter(move |mark| runs.contains(&self.ops[mark.0].run))
    }

    /// The last keys that act on two slots or between them, and whether those raced, with no level or move there since.
    fn last_keys(&self, view: &View, ends: [SlotId; 2]) -> (BTreeSet<OpId>, bool) {
        let marks = Vec::from_iter(self.marks_between(view, ends));
        let follows = |mark: Mark, key: OpId| {
            let goes_on = self.ops[mark.0].row.contains(&key) && view.standing(mark.0) == view.standing(key);
            mark.0 != key && self.saw(mark.0, key) && (view.acts(mark) || goes_on)
        };
        let acting = marks.iter().filter(|&&mark| view.acts(mark)).map(|mark| mark.0);
        let last = BTreeSet::from_iter(acting.filter(|&key| !marks.iter().any(|&mark| follows(mark, key))));
        let is_as_seen = |&mark: &Mark| {
            let mut views = last.iter().map(|&key| &self.ops[key].seen).filter(|seen| seen.has(mark.0));
            self.ops[mark.0].how != How::Moved && views.all(|seen| seen.acts(mark) == view.acts(mark))
        };
        let have_raced = last.len() > 1 && marks.iter().all(is_as_seen);
        (last, have_raced)
    }

    /// A soft space goes once the text on its two sides, or between them, comes or goes other than by keys that saw it show.
    fn is_outlived(&self, view: &View, soft: SlotId) -> bool {
        let (Form::Soft([left, right]), writer) = (self.slots[soft].form, self.slots[soft].writer) else {
            return false;
        };
        let (then, rank) = (&self.ops[writer].seen, &view.order.rank);
        let is_changed = |&slot: &SlotId| {
            let is_written =
                view.acts((self.slots[slot].writer, slot)) && !self.is_spent((self.slots[slot].writer, slot));
            let shows = is_written && self.deleters(slot, |mark| view.acts(mark)).all(|op| self.saw(op, writer));
            then.has(self.slots[slot].writer) && self.slots[slot].form == Form::Text && shows != then.shows(slot)
        };
        let saw_it_gone = |seen: &View| seen.has(writer) && !seen.shows(soft);
        // Of two that racing keys wrote for one derived space, the one stays that is farther from them.
        let is_past =
            |soft: SlotId| self.ops[self.slots[soft].writer].key.caret[1].is_some_and(|it| rank[it] <= rank[soft]);
        let is_twin = |&slot: &SlotId| {
            self.slots[slot].form == self.slots[soft].form
                && self.raced(writer, self.slots[slot].writer)
                && view.acts((self.slots[slot].writer, slot))
                && [soft, slot].map(is_past) == [rank[soft] < rank[slot]; 2]
        };
        rank[left] > rank[right]
            || view.order.slots[rank[left]..=rank[right]].iter().any(|it| is_changed(it) || is_twin(it))
            || self
                .marks_between(view, [left, right])
                .any(|mark| view.acts(mark) && saw_it_gone(&self.ops[mark.0].seen))
    }

    /// By slot, its word: that of the newest atom that acts and has it.
    pub(crate) fn words_by_slot<'a>(&self, view: &'a View) -> Vec<Option<(&'a Word, OpId)>> {
        let mut words = vec![None; self.slots.len()];
        for atom in view.held.acting.iter().map(|&at| &view.atoms[at]) {
            for word in &atom.new {
                word.slots.iter().for_each(|&slot| words[slot] = Some((word, atom.date)));
            }
        }
        words
    }

    /// A space is derived between the end of one word and the start of another, if they would read as one.
    fn parted(&self, view: &View) -> BTreeSet<[SlotId; 2]> {
        let slots: Vec<SlotId> = view.order.slots.iter().copied().filter(|&slot| view.shows(slot)).collect();
        let (words, mut parted, mut text) = (self.words_by_slot(view), BTreeSet::new(), Vec::new());
        // Letters that a racing key deleted still count, so that keys which race in one word merge.
        let word = |slot: SlotId| {
            let slots = words[slot].map_or(&[][..], |it| &it.0.slots).iter().copied();
            slots.filter(|&it| view.acts((self.slots[it].writer, it))).collect::<Vec<_>>()
        };
        // Two who type side by side, and know of it, see their letters meet, as they would without the race.
        let are_typing = |a: SlotId, b: SlotId| {
            let (last, have_raced) = self.last_keys(view, [a, b]);
            let (before, after) = slots.split_at(slots.partition_point(|&it| view.order.rank[it] < view.order.rank[b]));
            let mut sides = [before.last_chunk::<LONG_WORD>(), after.first_chunk()].into_iter().flatten();
            let is_long = sides.any(|side| side.iter().all(|&it| self.slots[it].letter.is_ascii_graphic()));
            have_raced
                && (is_long || last.iter().any(|&a| last.iter().any(|&b| a != b && self.saw(a, self.ops[b].row[0]))))
        };
        for (at, &slot) in slots.iter().enumerate() {
            if at > 0
                && words[slot].is_some_and(|it| it.0.slots[0] == slot || word(slot)[0] == slot)
                && word(slots[at - 1]).last() == Some(&slots[at - 1])
            {
                let next: Vec<char> = word(slot).iter().map(|&it| self.slots[it].letter).collect();
                if self.slots[slot].letter != ' '
                    && text.last() != Some(&' ')
                    && is_joined(&text, &next)
                    && is_joined(&text, &Vec::from_iter(slots[at..].iter().take(16).map(|&it| self.slots[it].letter)))
                    && !are_typing(slots[at - 1], slot)
                    && !self.are_as_left(view, [slots[at - 1], slot])
                    && !self.are_one_word(view, [slots[at - 1], slot])
                {
                    parted.insert([slots[at - 1], slot]);
                }
            }
            text.push(self.slots[slot].letter);
        }
        parted
    }

    /// Whether the newest key that marked two slots or the text between left them as neighbours, and each mark there is in
    /// effect or as that key saw it.
    fn are_as_left(&self, view: &View, pair: [SlotId; 2]) -> bool {
        let marks = || self.live_marks(view, pair);
        let newest = marks().map(|mark| mark.0).max_by_key(|&op| self.age(op)).expect("a slot has a writer");
        let page = self.ops[newest].key.pages[1].iter().flat_map(|word| &word.slots).copied();
        let then = &self.ops[newest].seen;
        let is_as_seen = |mark: Mark| then.has(mark.0) && then.acts(mark) == view.acts(mark);
        marks().all(|mark| view.standing(mark.0) == Standing::InEffect && view.acts(mark) || is_as_seen(mark))
            && page.skip_while(|&slot| slot != pair[0]).take(2).eq(pair)
    }

    /// Whether the newest key that began a word of one slot is in effect, had the next in it, and saw their marks as they are.
    fn are_one_word(&self, view: &View, pair: [SlotId; 2]) -> bool {
        let began = |&op: &OpId| Some((op, self.ops[op].key.words[1].iter().find(|it| it.slots.contains(&pair[0]))?));
        view.ops.iter().filter_map(began).max_by_key(|it| self.age(it.0)).is_some_and(|(op, word)| {
            let then = &self.ops[op].seen;
            !view.is_out(op)
                && word.slots.contains(&pair[1])
                && self.live_marks(view, pair).all(|mark| then.has(mark.0) && then.acts(mark) == view.acts(mark))
        })
    }

    /// A space after a space is hidden unless the last edit there that acts left them so, or racing ones did with no level between.
    fn is_spare_space(&self, view: &View, at: usize) -> bool {
        let space = |at: usize| view.cells.get(at).filter(|cell| cell.letter == ' ')?.slot;
        let (Some(first), Some(second)) = (space(at.wrapping_sub(1)), space(at)) else { return false };
        let (last, have_raced) = self.last_keys(view, [first, second]);
        let is_soft = [first, second].iter().all(|&it| self.slots[it].form != Form::Text);
        (is_soft || !have_raced) && !last.iter().any(|&key| self.ops[key].key.doubled.contains(&[first, second]))
    }
}
