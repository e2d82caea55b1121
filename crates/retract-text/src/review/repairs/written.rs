//! The words that people have meant to write at a place.
//!
//! Each row of keys is laid on the page that it began on, with nothing that others did meanwhile. What is new there is
//! written. So no word counts that stood only between two keys, or that a race, a revert or a choice has put together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::strip::{Cell, Shows, Strip, Unit};
use crate::checkout::{Form, MarkKind, Standing};
use crate::history::History;
use crate::local::{Op, Slot, Slots};
use crate::review::lens::{Edits, Lens, Past, When};
use crate::review::meter::affords;
use crate::rules::deleted;

/// A place with more rows than this is not judged.
const MOST_ROWS: usize = 192;

/// What someone wrote at one place.
pub(in crate::review) struct Written {
    /// Oldest first.
    pub words: Vec<Vec<Slot>>,
    /// The characters of two words that touch.
    seams: Vec<[Slot; 2]>,
}

impl Written {
    /// Some of its letters may have been retyped.
    pub fn has_word(&self, history: &History, word: &[Slot]) -> bool {
        let spelling = |slots: &[Slot]| String::from_iter(slots.iter().map(|&slot| history.char(slot)));
        self.words.iter().any(|it| it.iter().any(|slot| word.contains(slot)) && spelling(it) == spelling(word))
    }

    /// Whether someone has left two characters side by side, in a word or not.
    pub fn has_pair(&self, pair: [Slot; 2]) -> bool {
        self.seams.contains(&pair) || self.words.iter().any(|word| word.windows(2).any(|it| it == pair))
    }
}

/// One change, and the cells that its edits wrote and erased, in order.
struct Key {
    op: Op,
    typed: Vec<usize>,
    erased: Vec<usize>,
    /// The last cell that a hop has written again.
    hopped: Option<usize>,
}

impl Key {
    /// The cell before which it leaves its writer's caret.
    fn caret(&self) -> Option<usize> {
        self.hopped.or(self.typed.last().copied()).map(|last| last + 1).or(self.erased.first().copied())
    }

    fn only_erases(&self) -> bool {
        self.typed.is_empty() && !self.erased.is_empty()
    }
}

/// A row of keys, and how each cell shows before and after it on its own page.
struct Row<'a> {
    keys: &'a [Key],
    /// Its first key, or the one before that was too far away to be among them.
    began: Op,
    /// The cells that it wrote or deleted, its asides included, and the soft spaces that it pinned.
    touched: Vec<usize>,
    before: Vec<Shows>,
    after: Vec<Shows>,
}

struct Reader<'a> {
    strip: &'a Strip<'a>,
    past: &'a Past<'a>,
}

/// That around some slots. `None` if there is too much there to tell.
pub(in crate::review) fn written_at(past: &Past, first: Slot, last: Slot) -> Option<Written> {
    let read = |is_wide| read(past, &Strip::around_slots(past, first, last, is_wide)?);
    let (written, is_sure) = read(false)?;
    Some(if is_sure { written } else { read(true).map_or(written, |(wider, _)| wider) })
}

/// Also says whether each word has a blank or the text's end on both sides. Otherwise it may go on past hidden text.
fn read(past: &Past, strip: &Strip) -> Option<(Written, bool)> {
    let history = past.view.history;
    let reader = Reader { strip, past };
    let unbroken = Some(reader.unbroken()).filter(|all| all.len() <= MOST_ROWS)?;
    let all = unbroken.iter().flat_map(|keys| reader.parted(keys, &unbroken));
    let mut all = Vec::from_iter(all.map(|keys| (reader.beginning(keys, &unbroken), keys)));
    if !affords(all.len() * strip.cells.len()) {
        return None;
    }
    all.sort_by(|a, b| history.by_age(&a.0, &b.0));
    let (mut rows, mut units, mut is_sure) = (Vec::new(), BTreeSet::new(), true);
    for (began, keys) in all {
        let [start, end] = [When::Before(only(keys[0].op)), When::After(only(keys[keys.len() - 1].op))];
        let [start, end] = [start, end].map(|when| Lens::new(past, when));
        let row = reader.row((began, keys), [&start, &end], &rows);
        let old = strip.as_shown(&row.before, |marker| start.differs_on(marker.writer));
        let is_own = |marker: &Cell| reader.is_in(keys, marker.writer);
        let new = strip.as_shown(&row.after, |it| if is_own(it) { &end } else { &start }.differs_on(it.writer));
        let is_here = |unit: &Unit| *unit.span().start() < strip.focus.end && strip.focus.start <= *unit.span().end();
        for unit in new.into_iter().filter(|unit| is_here(unit) && !old.contains(unit)) {
            let is_blank = |index: usize| row.after[index] == Shows::Yes && strip.cells[index].char.is_whitespace();
            let sides = [0..*unit.span().start(), *unit.span().end()..strip.cells.len()];
            is_sure &= strip.goes_on.into_iter().zip(sides).all(|(goes_on, mut side)| !goes_on || side.any(is_blank));
            units.insert(unit);
        }
        rows.push(row);
    }
    let (mut words, mut seams, slot) = (Vec::new(), Vec::new(), |index: usize| strip.cells[index].slot);
    for unit in units {
        match unit {
            Unit::Word(cells) => words.push(Vec::from_iter(cells.into_iter().map(slot))),
            Unit::Seam(cells) => seams.push(cells.map(slot)),
        }
    }
    words.sort_by_cached_key(|word| word.iter().map(|&slot| history.clock(history.writer(slot))).max());
    Some((Written { words, seams }, is_sure))
}

/// The edit before one, if each only erased one character. Colleagues' text may stand between the two by now.
pub(super) fn backspace_before(history: &History, op: Op) -> Option<Op> {
    let is_backspace = |&edit: &Op| {
        let mut erased = 0;
        let count = |_, effect| erased += deleted(&effect).map_or(0, Slots::len);
        history.chain(edit.chain).each_effect(edit.seq..edit.seq + 1, count);
        erased == 1 && history.written(edit.into()).is_empty()
    };
    let before = history.prev(Some(history.edit_of(op)).filter(is_backspace)?)?;
    Some(history.edit_of(before)).filter(is_backspace)
}

/// The cells between a caret and the one at which the next key works.
fn between(caret: usize, at: usize) -> Range<usize> {
    if at < caret { at + 1..caret } else { caret..at }
}

fn only(op: Op) -> Edits {
    Edits::from_elem(op, 1)
}

impl<'a> Reader<'a> {
    /// The number of an operation's change. A run's later changes have greater ones.
    fn change(&self, op: Op) -> u32 {
        self.past.view.history.change_of(op).start
    }

    /// The last few of its run before one. A slip and its erasure can lie far from the keys around them.
    fn changes_before(&self, change: u32) -> impl Iterator<Item = u32> {
        let history = self.past.view.history;
        let before = move |&change: &u32| history.prev(history.graph.op(change)).map(|op| self.change(op));
        std::iter::successors(before(&change), before).take(3)
    }

    fn is_in(&self, keys: &[Key], op: Op) -> bool {
        let history = self.past.view.history;
        history.chain(op.chain).run == history.chain(keys[0].op.chain).run
            && keys.binary_search_by_key(&self.change(op), |key| self.change(key.op)).is_ok()
    }

    /// When some keys began. A colleague may have put a long text between two backspaces, so that `all` lack the first.
    fn beginning(&self, keys: &[Key], all: &[Vec<Key>]) -> Op {
        let before = backspace_before(self.past.view.history, keys[0].op);
        before.filter(|&it| !all.iter().any(|keys| self.is_in(keys, it))).unwrap_or(keys[0].op)
    }

    /// The edits at the place, as keys that follow each other at one caret.
    fn unbroken(&self) -> Vec<Vec<Key>> {
        let (strip, history) = (self.strip, self.past.view.history);
        let mut keys = BTreeMap::<u32, Key>::new();
        for (index, cell) in strip.cells.iter().enumerate() {
            for op in strip.edits(index..index + 1).into_iter().filter(|op| history.chain(op.chain).edits_text) {
                let key = keys.entry(self.change(op)).or_insert(Key {
                    op,
                    typed: Vec::new(),
                    erased: Vec::new(),
                    hopped: None,
                });
                if !history.is_aside(op) && cell.form != Form::Marker {
                    key.op = op;
                    if op == cell.writer { &mut key.typed } else { &mut key.erased }.push(index);
                } else if op == cell.writer && cell.form == Form::Text {
                    key.hopped = Some(index);
                }
            }
        }
        let mut keys = Vec::from_iter(keys);
        keys.sort_by(|a, b| history.by_age(&a.1.op, &b.1.op));
        // Each row is found by its last change.
        let (mut rows, mut open) = (Vec::<Vec<Key>>::new(), BTreeMap::<u32, usize>::new());
        for (change, key) in keys {
            let previous = self.changes_before(change).find_map(|it| open.remove(&it));
            let goes_on = |&row: &usize| self.goes_on(&rows[row], &key);
            let row = previous.filter(goes_on).unwrap_or(rows.len());
            rows.resize_with(rows.len().max(row + 1), Vec::new);
            rows[row].push(key);
            open.insert(change, row);
        }
        rows
    }

    /// Whether a run's next edit types or erases on from where a row has left the caret.
    fn goes_on(&self, row: &[Key], key: &Key) -> bool {
        let (Self { strip, past }, last) = (self, &row[row.len() - 1]);
        let (at, caret, page) = match (&key.typed[..], &key.erased[..], last.caret()) {
            _ if last.only_erases() && last.erased.len() > 1 => return false,
            (&[at, ..], [], Some(caret)) => (at, caret, When::After(only(last.op))),
            ([], &[at], Some(caret)) => (at, caret, When::Before(only(key.op))),
            _ => return false,
        };
        // A colleague's letters may have come between two keys. One that works on those begins a new row.
        let is_old = |writer: Op| past.saw(row[0].op, writer) || self.is_in(row, writer);
        let (history, slot, page) = (past.view.history, strip.cells[at].slot, Lens::new(past, page));
        let is_passed = |it: &Cell| is_old(it.writer) && self.is_on(it, &page);
        let found = Lens::new(past, When::Before(only(key.op)));
        let left = || strip.cells[..at].iter().rfind(|it| self.is_on(it, &found));
        let is_own =
            if key.only_erases() { is_old(history.writer(slot)) } else { left().is_none_or(|it| is_old(it.writer)) };
        is_own && !strip.cells[between(caret, at)].iter().any(is_passed)
    }

    /// Whether the word at the caret was changed between two keys: by a colleague's whole row, or by a revert where the
    /// typist may have stopped.
    fn is_interrupted(&self, [key, next]: [&Key; 2], all: &[Vec<Key>]) -> bool {
        let (Self { strip, past }, caret) = (self, key.caret().expect("a row goes on from its caret"));
        let is_between = |row: &&Vec<Key>| past.saw(row[0].op, key.op) && past.saw(next.op, row[row.len() - 1].op);
        let mut between = all.iter().filter(is_between).flatten().peekable();
        let may_stop = key.typed.len() > 1 || key.typed.iter().any(|&at| strip.cells[at].char.is_whitespace());
        (between.peek().is_some() || may_stop) && {
            let [page, later] = [When::After(only(key.op)), When::Before(only(next.op))].map(|it| Lens::new(past, it));
            let shows = |cell: &Cell| self.is_on(cell, &page);
            let is_blank = |cell: &Cell| cell.char.is_whitespace() && strip.shows_then(cell, &page) != Shows::No;
            let start = strip.cells[..caret].iter().rposition(is_blank).map_or(0, |blank| blank + 1);
            // In the middle of their keys, a typist only stands before what follows the caret.
            let word = start..caret + strip.cells[caret..].iter().take_while(|it| may_stop && !is_blank(it)).count();
            let is_apart = |at: usize| strip.cells[at.min(caret)..at.max(caret)].iter().any(shows);
            let is_turned = |at: usize| {
                shows(&strip.cells[at]) != self.is_on(&strip.cells[at], &later)
                    && strip.edits(at..at + 1).into_iter().all(|op| past.includes(key.op, op) || !past.saw(next.op, op))
            };
            between.any(|other| {
                other.erased.iter().any(|at| word.contains(at))
                    || other.typed.iter().any(|&at| word.contains(&at) && is_apart(at))
            }) || (may_stop && word.into_iter().any(is_turned))
        }
    }

    /// Whether a cell is text, and shows on a page.
    fn is_on(&self, cell: &Cell, page: &Lens) -> bool {
        cell.form == Form::Text && self.strip.shows_then(cell, page) == Shows::Yes
    }

    /// Parts such keys where their typist turns to erasing more than a slip, where one of `all` has interrupted them,
    /// and where only some have been taken back.
    fn parted<'k>(&self, keys: &'k [Key], all: &[Vec<Key>]) -> Vec<&'k [Key]> {
        let end = Lens::new(self.past, When::After(only(keys[keys.len() - 1].op)));
        // The keys of a mend are withdrawn by their own row.
        let is_out = |key: &Key| {
            self.past.view.standing(key.op) != Standing::InEffect && end.standing(key.op) != Standing::Withdrawn
        };
        let is_mended = |key: &Key| self.past.view.standing(key.op) != Standing::InEffect && !is_out(key);
        let (mut rows, mut start, mut was_out) = (Vec::new(), 0, None);
        for (at, key) in keys.iter().enumerate() {
            let erases = |at: usize| keys.get(at).is_some_and(Key::only_erases);
            let turns = at > 0
                && ((!erases(at - 1) && erases(at) && erases(at + 1))
                    || self.is_interrupted([&keys[at - 1], key], all));
            if (!is_mended(key) && was_out.replace(is_out(key)) == Some(!is_out(key))) || turns {
                rows.push(&keys[std::mem::replace(&mut start, at)..at]);
            }
        }
        rows.push(&keys[start..]);
        rows
    }

    /// The cells at which a `row` went on to finish its word, unseen by some `keys`. Those are in no word with what it typed
    /// after its next blank. If they begin with a sign, they are an ending and belong before that blank.
    fn rest_of_word(&self, row: &Row, keys: &[Key]) -> impl Iterator<Item = usize> {
        let cells = &self.strip.cells;
        let is_unseen = move |op: Op| self.is_in(row.keys, op) && !self.past.saw(keys[0].op, op);
        let is_typed = move |index: usize| cells[index].form == Form::Text && is_unseen(cells[index].writer);
        let is_blank = |&&it: &&usize| is_typed(it) && row.after[it] == Shows::Yes && cells[it].char.is_whitespace();
        let is_ending = keys[0].typed.first().is_some_and(|&it| matches!(cells[it].char, ',' | '-'));
        let end = row.touched.iter().find(is_blank).map_or(cells.len(), |blank| blank + usize::from(!is_ending));
        row.touched.iter().copied().filter(move |&index| match cells[index].form {
            _ if is_typed(index) => index < end,
            Form::Text => self.strip.marking(&cells[index], MarkKind::Delete).any(is_unseen),
            _ => true,
        })
    }

    /// Lays some keys on their page, which `start` shows. The `earlier` rows began before them.
    fn row(&self, (began, keys): (Op, &'a [Key]), [start, end]: [&Lens; 2], earlier: &[Row]) -> Row<'a> {
        let (Self { strip, past }, marks) = (self, self.past.view.marks());
        let mut before = Vec::from_iter(strip.cells.iter().map(|cell| strip.shows_then(cell, start)));
        let is_touched = |&index: &usize| {
            let cell = &strip.cells[index];
            let pins = [MarkKind::Cover, MarkKind::Keep].into_iter().filter(|_| cell.form != Form::Text);
            let marking = pins.chain([MarkKind::Delete]).flat_map(|kind| strip.marking(cell, kind));
            marking.chain([cell.writer]).any(|op| self.is_in(keys, op))
        };
        let touched = Vec::from_iter((0..strip.cells.len()).filter(is_touched));
        let last = keys[keys.len() - 1].op;
        let shown = |index: &usize| before[*index] == Shows::Yes;
        let left = touched.first().and_then(|&first| (0..first).rfind(shown)).unwrap_or(0);
        let near = left..touched.last().and_then(|&last| (last + 1..before.len()).find(shown)).unwrap_or(before.len());
        // A colleague's row that was under way counts as not begun, unless these keys build on it or were soon over.
        for other in earlier.iter().filter(|other| past.saw(keys[0].op, other.began)) {
            let Some(next) = other.keys.iter().find(|key| !past.saw(keys[0].op, key.op)) else { continue };
            let seen = other.keys.iter().take_while(|key| key.op != next.op);
            let builds_on_it = seen.flat_map(|key| key.typed.iter().chain(&key.erased)).any(|&at| {
                let is_typed = self.is_in(other.keys, strip.cells[at].writer);
                if is_typed { at == near.start || touched.contains(&at) } else { near.contains(&at) }
            });
            if builds_on_it || past.saw(next.op, last) {
                self.rest_of_word(other, keys).for_each(|index| before[index] = other.after[index]);
            } else {
                other.touched.iter().for_each(|&index| before[index] = other.before[index]);
            }
        }
        let acts = |op: Op| self.is_in(keys, op) && end.standing(op) != Standing::Withdrawn;
        let mut after = before.clone();
        for &index in &touched {
            let cell = &strip.cells[index];
            let stood = before[index] != Shows::No || acts(cell.writer);
            let is_plain = |kind, op| kind != MarkKind::Cover && acts(op);
            after[index] = match cell.form {
                Form::Text if marks.shows(cell.marks, cell.slot.n, stood, is_plain) => Shows::Yes,
                Form::Text => Shows::No,
                _ => strip.shows_then(cell, end),
            };
        }
        // Its keys have passed over what colleagues deleted meanwhile.
        for pair in keys.windows(2) {
            let (caret, at) = (pair[0].caret().unwrap_or(0), pair[1].typed.iter().chain(&pair[1].erased).next());
            let hop = pair[1].typed.last().zip(pair[1].hopped).map_or(0..0, |(&from, to)| from.min(to)..from.max(to));
            let passed = at.map_or(0..0, |&at| between(caret, at)).chain(hop);
            passed.filter(|index| touched.binary_search(index).is_err()).for_each(|index| after[index] = Shows::No);
        }
        // A mend gives back what the run had erased, also in an earlier row.
        let is_mended = |op: Op| {
            let history = past.view.history;
            history.chain(op.chain).run == history.chain(last.chain).run
                && [start, end].map(|it| it.standing(op)) == [Standing::InEffect, Standing::Withdrawn]
        };
        let returned = |cell: &Cell| strip.marking(cell, MarkKind::Delete).any(is_mended) && self.is_on(cell, end);
        strip.cells.iter().zip(&mut after).filter(|(cell, _)| returned(cell)).for_each(|(_, it)| *it = Shows::Yes);
        Row { keys, began, touched, before, after }
    }
}
