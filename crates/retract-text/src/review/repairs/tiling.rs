//! Makes whole words of the letters of some that nobody wrote.
//!
//! Each letter goes to the latest word that it has been part of, and that word shows whole. A letter that is left over
//! belongs only to words that are gone, and goes too. But if it is someone's standing work, the last of those words stays.

use super::Repairer;
use super::lives::{Life, Lives};
use super::strip::{Cell, Shows, Strip, Unit};
use crate::change::Role;
use crate::checkout::{Form, MarkKind, Standing, would_touch};
use crate::local::{Aside, Op, RunIx};
use crate::rules::SHORT;

/// What has to change in a strip, by cells.
#[derive(Default)]
pub(super) struct Repair {
    pub hides: Vec<usize>,
    pub shows: Vec<usize>,
    /// The cells after which a space goes, and whether it can be a soft one.
    pub spaces: Vec<(usize, bool)>,
    /// The cells on whose edits all this rests.
    pub grounds: Vec<usize>,
    /// The edit that wrote the first word to be made whole.
    pub holder: Option<Op>,
}

#[derive(Clone, Copy, PartialEq)]
enum Owner<'a> {
    Nobody,
    /// It shows, and has no word yet.
    Loose,
    /// It is left as it is.
    Fixed,
    /// A word that nobody wrote, away from the place. It stays unless all of it is part of another.
    Scrap(&'a Unit),
    Found(&'a Unit),
    Chosen(&'a Unit),
}

struct Tiling<'a> {
    strip: &'a Strip<'a>,
    lives: &'a Lives,
    owners: Vec<Owner<'a>>,
    shows: Vec<Shows>,
    /// The runs, taken back, of whose words some letters stay in a changed value.
    held: Vec<RunIx>,
    repair: Repair,
}

/// `now` are the strip's units, of which some are `formed`.
pub(super) fn repair<'a>(
    repairer: &Repairer,
    strip: &'a Strip,
    lives: &'a Lives,
    now: &'a [Unit],
    formed: &[&Unit],
) -> Repair {
    let shows: Vec<Shows> = strip.cells.iter().map(|cell| cell.shows).collect();
    let is_firm = |index: usize| shows[index] == Shows::Yes && strip.cells[index].form == Form::Text;
    let owners = (0..shows.len()).map(|index| if is_firm(index) { Owner::Fixed } else { Owner::Nobody }).collect();
    let mut tiling = Tiling { strip, lives, owners, shows, held: Vec::new(), repair: Repair::default() };
    let is_known = |index: &usize| tiling.words().any(|(word, _)| word.cells().contains(index));
    let owners: Vec<_> = (now.iter().filter(|unit| matches!(unit, Unit::Word(_))))
        .map(|unit| match lives.get(unit).filter(|life| life.is_written(strip.view)) {
            Some(_) => (unit, Owner::Found(unit)),
            None if formed.contains(&unit) && unit.cells().iter().all(is_known) => (unit, Owner::Loose),
            None => (unit, Owner::Scrap(unit)),
        })
        .collect();
    for (unit, owner) in owners {
        unit.cells().iter().for_each(|&index| tiling.owners[index] = owner);
    }
    while let Some(word) = tiling.best(|word| tiling.is_free(word)) {
        tiling.choose(word);
    }
    while let Some(word) = tiling.held_in_part() {
        tiling.choose(word);
    }
    // An original that stands against the rest of such a value, as in `fair,000`, has no place either.
    for pair in now.iter().filter(|unit| matches!(unit, Unit::Word(_))).collect::<Vec<_>>().windows(2) {
        let (word, next) = (pair[0], *pair[1].span().start());
        let touches = strip.cells[word.span().end() + 1..next].iter().all(|cell| cell.shows != Shows::Yes);
        let is_found = tiling.owners[word.cells()[0]] == Owner::Found(word);
        if is_found && touches && matches!(tiling.owners[next], Owner::Chosen(_)) && tiling.is_ousted(word) {
            tiling.loosen(word.cells().iter().copied());
        }
    }
    // Marks cannot bring its halves together. They go back to the words that they were in, or else stay as they are.
    while let Some(word) = tiling.best(|word| tiling.is_split(word)) {
        let home = |tiling: &Tiling<'a>, index: usize| match tiling.owners[index] {
            Owner::Found(other) => Some(other),
            _ => tiling.last_home(index, |op| repairer.turned.holds(op)),
        };
        let [homed, homeless] = [true, false]
            .map(|has| Vec::from_iter(word.cells().iter().copied().filter(|&it| home(&tiling, it).is_some() == has)));
        if homed.is_empty() || !homeless.iter().all(|&index| repairer.is_turned(&strip.cells[index])) {
            word.cells().iter().for_each(|&index| tiling.owners[index] = Owner::Fixed);
            continue;
        }
        for index in homed {
            home(&tiling, index).into_iter().for_each(|word| tiling.choose(word));
        }
    }
    for index in (0..strip.cells.len()).filter(|&index| repairer.is_others_letter(strip, index)) {
        // One that returns brings its word if it was a change to a third run's word.
        let run = |cell: &Cell| strip.view.history.run_of(cell.slot.chain);
        let (own, home) = (&strip.cells[index], tiling.last_home(index, |_| false));
        let is_change = |word: &Unit| {
            let mut cells = word.cells().iter().map(|&it| &strip.cells[it]);
            run(own).opening.role != Role::Import
                && cells.clone().all(|it| !repairer.turned.holds(it.writer))
                && cells.any(|it| run(it).id != run(own).id)
        };
        let is_due = |word: &&Unit| !repairer.is_turned(own) || (is_change(word) && !tiling.is_ousted(word));
        home.filter(is_due).into_iter().for_each(|word| tiling.choose(word));
    }
    // So does one that an undo brings back, or the text would depend on the order of the reviews.
    for index in (0..strip.cells.len()).filter(|&index| repairer.is_lifted_letter(strip, index)) {
        tiling.last_home(index, |_| false).into_iter().for_each(|word| tiling.choose(word));
    }
    // A hyphen that someone typed between two words stays, also if it has lost one of them.
    for index in (0..strip.cells.len()).filter(|&index| repairer.is_others(strip, index)) {
        let (cell, owner) = (&strip.cells[index], &mut tiling.owners[index]);
        if *owner == Owner::Loose && cell.char == '-' && !repairer.is_turned(cell) {
            *owner = Owner::Fixed;
        }
    }
    tiling.finish(formed)
}

impl<'a> Tiling<'a> {
    fn words(&self) -> impl Iterator<Item = (&'a Unit, &'a Life)> + use<'a> {
        self.lives.iter().filter(|(unit, _)| matches!(unit, Unit::Word(_)))
    }

    fn is_there(&self, index: usize) -> bool {
        self.strip.cells[index].shows != Shows::No
    }

    /// When a word was last written or held, and whether it can do without a claim.
    fn rank(&self, word: &Unit) -> (u32, bool, usize) {
        let (view, birth) = (self.strip.view, self.lives[word].birth(self.strip.view));
        let kept_at = |&index: &usize| {
            let keeps = self.strip.marking(&self.strip.cells[index], MarkKind::Keep);
            keeps.filter(|&op| view.acts(MarkKind::Keep, op)).map(|op| view.history.clock(op)).max()
        };
        // A claim also keeps the letters of the word that its edit has changed.
        let is_ended = self.lives[word].enders().any(|op| view.standing(op) == Standing::InEffect);
        let held = || word.cells().iter().filter_map(kept_at).min().filter(|_| !is_ended);
        (birth.map(|op| view.history.clock(op)).or_else(held).unwrap_or(0), birth.is_some(), word.cells().len())
    }

    fn best(&self, fits: impl Fn(&Unit) -> bool) -> Option<&'a Unit> {
        let has_loose = |word: &Unit| word.cells().iter().any(|&index| self.owners[index] == Owner::Loose);
        let words = self.words().filter(|(word, life)| has_loose(word) && self.may_show(word, life) && fits(word));
        words.map(|(word, _)| word).max_by_key(|word| self.rank(word))
    }

    /// A word that its run was typing or erasing when someone held the first letters with a replacement.
    fn held_in_part(&self) -> Option<&'a Unit> {
        let (strip, view) = (self.strip, self.strip.view);
        let is_such = |(word, life): &(&Unit, &Life)| {
            let (first, mut all) = (&strip.cells[word.cells()[0]], word.cells().iter().map(|&it| &strip.cells[it]));
            let is_its = |op: Op| op.chain == first.slot.chain;
            let holds = |op| view.acts(MarkKind::Keep, op) && view.history.is_claim(op, Aside::Replacement);
            self.owners[word.cells()[0]] == Owner::Loose
                && strip.marking(first, MarkKind::Keep).any(holds)
                && all.all(|cell| is_its(cell.writer) && strip.marking(cell, MarkKind::Delete).all(is_its))
                && life.is_written(view)
                && self.is_free(word)
        };
        self.words().filter(is_such).map(|(word, _)| word).max_by_key(|word| word.cells().len())
    }

    /// The latest word of a letter that is left over, among those from which only deletions that `yield` have taken any.
    fn last_home(&self, letter: usize, yields: impl Fn(Op) -> bool) -> Option<&'a Unit> {
        let (strip, view) = (self.strip, self.strip.view);
        (self.owners[letter] == Owner::Loose).then_some(())?;
        let is_deleted = |&index: &usize| {
            let mut deleters = strip.marking(&strip.cells[index], MarkKind::Delete);
            !self.is_there(index) && deleters.any(|op| view.acts(MarkKind::Delete, op) && !yields(op))
        };
        let is_home = |(word, life): &(&Unit, &Life)| {
            word.cells().contains(&letter)
                && life.is_written(view)
                && !word.cells().iter().any(is_deleted)
                && self.is_free(word)
        };
        let written_at = |word: &&Unit| word.cells().iter().map(|&it| view.history.clock(strip.cells[it].writer)).max();
        self.words().filter(is_home).map(|(word, _)| word).max_by_key(written_at)
    }

    /// A word that lacks letters shows only if its writer is in effect, and nobody has taken those out since.
    fn may_show(&self, word: &Unit, life: &Life) -> bool {
        let (strip, view, history) = (self.strip, self.strip.view, self.strip.view.history);
        let mut missing = word.cells().iter().filter(|&&index| !self.is_there(index)).map(|&index| &strip.cells[index]);
        let Some(birth) = life.birth(view) else { return life.is_written(view) && missing.next().is_none() };
        let is_later = |kind, op: Op| {
            view.acts(kind, op) && history.clock(op) > history.clock(birth) && !history.is_claim(op, Aside::Upkeep)
        };
        !self.is_ousted(word)
            && missing.all(|cell| {
                [MarkKind::Delete, MarkKind::Cover]
                    .into_iter()
                    .all(|kind| !strip.marking(cell, kind).any(|op| is_later(kind, op)))
            })
    }

    /// Whether a word is the whole original of one that stays in a changed value.
    fn is_ousted(&self, word: &Unit) -> bool {
        let view = self.strip.view;
        let replaces =
            |op: Op| view.standing(op) != Standing::InEffect && self.held.contains(&view.history.chain(op.chain).run);
        let is_replaced =
            |word: &Unit| self.lives[word].birth(view).is_some() && self.lives[word].enders().any(replaces);
        let is_another = |owner: &Owner| matches!(*owner, Owner::Found(other) if other != word && is_replaced(other));
        // An edit that only added letters to a word has not replaced it.
        let is_deleted = |&index: &usize| self.strip.marking(&self.strip.cells[index], MarkKind::Delete).any(replaces);
        let is_kept = |&index: &usize| {
            self.strip.marking(&self.strip.cells[index], MarkKind::Keep).any(|op| view.acts(MarkKind::Keep, op))
        };
        is_replaced(word)
            && word.cells().iter().any(is_deleted)
            && !word.cells().iter().any(is_kept)
            && self.chosen().any(|other| self.rank(other) > self.rank(word))
            && !self.owners.iter().any(is_another)
            && !self.has_long_replacement(word)
    }

    /// Whether the runs that hold a value wrote more words after this one than a changed value stands for.
    fn has_long_replacement(&self, word: &Unit) -> bool {
        let (view, cells) = (self.strip.view, &self.strip.cells[word.span().end() + 1..]);
        let run = |op: Op| view.history.chain(op.chain).run;
        let is_taken_back = |op: Op| view.standing(op) == Standing::Reverted && self.held.contains(&run(op));
        let text = cells.iter().filter(|it| it.form == Form::Text);
        let text = text.take_while(|it| it.shows == Shows::No || !it.char.is_whitespace());
        let written = Vec::from_iter(text.filter(|it| is_taken_back(it.writer)).map(|it| it.char));
        retract_prose::values(&written).nth(SHORT).is_some()
    }

    fn chosen(&self) -> impl Iterator<Item = &'a Unit> {
        self.owners.iter().filter_map(|owner| if let Owner::Chosen(word) = *owner { Some(word) } else { None })
    }

    fn yields(&self, index: usize, to: &Unit) -> bool {
        match self.owners[index] {
            Owner::Nobody | Owner::Loose => true,
            Owner::Fixed => to.cells().contains(&index) && self.strip.cells[index].char.is_whitespace(),
            Owner::Scrap(scrap) => scrap.cells().iter().all(|index| to.cells().contains(index)),
            Owner::Found(other) => {
                other.cells().iter().any(|index| to.cells().contains(index)) && self.rank(other) < self.rank(to)
            }
            Owner::Chosen(_) => false,
        }
    }

    fn is_free(&self, word: &Unit) -> bool {
        word.span().all(|index| self.yields(index, word))
    }

    /// Whether a word should show, and only what stands between its letters is in the way.
    fn is_split(&self, word: &Unit) -> bool {
        let is_rival = |index: usize| matches!(self.owners[index], Owner::Chosen(other) if other.cells().iter().any(|it| word.cells().contains(it)));
        self.lives[word].birth(self.strip.view).is_some()
            && word.cells().iter().all(|&index| self.is_there(index) && !is_rival(index) && self.yields(index, word))
    }

    fn loosen(&mut self, cells: impl Iterator<Item = usize>) {
        for index in cells {
            if let Owner::Found(other) = self.owners[index] {
                other.cells().iter().for_each(|&index| self.owners[index] = Owner::Loose);
            }
        }
    }

    fn choose(&mut self, word: &'a Unit) {
        let (strip, view) = (self.strip, self.strip.view);
        self.loosen(word.span());
        for index in word.span() {
            let (is_own, writer) = (word.cells().contains(&index), strip.cells[index].writer);
            if is_own && !self.is_there(index) && view.standing(writer) != Standing::InEffect {
                self.held.push(view.history.chain(writer.chain).run);
            }
            self.shows[index] = if is_own { Shows::Yes } else { Shows::No };
            self.owners[index] = Owner::Chosen(word);
        }
        self.repair.grounds.extend(word.cells());
        self.repair.holder = self.repair.holder.or(self.lives[word].birth(view));
    }

    fn finish(mut self, formed: &[&Unit]) -> Repair {
        let (strip, cells) = (self.strip, 0..self.shows.len());
        for index in cells.clone().filter(|&index| self.owners[index] == Owner::Loose) {
            self.shows[index] = Shows::No;
            let gone = self.words().map(|(word, _)| word.cells()).filter(|cells| cells.contains(&index));
            self.repair.grounds.extend(gone.flatten());
        }
        let is_changed = |index: &usize| self.shows[*index] != strip.cells[*index].shows;
        let (shows, hides): (Vec<_>, Vec<_>) =
            cells.clone().filter(is_changed).partition(|&index| self.shows[index] == Shows::Yes);
        let shown: Vec<usize> = cells.filter(|&index| self.shows[index] == Shows::Yes).collect();
        let needs_space = |&[left, right]: &[usize; 2]| {
            let (seam, owners) = (Unit::Seam([left, right]), [self.owners[left], self.owners[right]]);
            let is_new = formed.contains(&&seam)
                || (left..=right).any(|index| is_changed(&index))
                || (owners[0] != owners[1] && owners.iter().any(|owner| matches!(owner, Owner::Chosen(_))));
            let is_inside = |(word, life): (&Unit, &Life)| {
                let is_row = life.is_written(strip.view) && !strip.takes_space([left, right]);
                word.cells().windows(2).any(|pair| pair == [left, right])
                    && (is_row || life.birth(strip.view).is_some())
            };
            let has_one = self.shows[left..right].contains(&Shows::IfNeeded) && strip.takes_space([left, right]);
            is_new
                && !matches!(owners, [Owner::Chosen(one), Owner::Chosen(other)] if one == other)
                && would_touch(strip.cells[left].char, strip.cells[right].char)
                && !has_one
                && !self.words().any(is_inside)
                && !self.lives.get(&seam).is_some_and(|life| life.is_written(strip.view))
        };
        for [left, right] in shown.windows(2).map(|pair| [pair[0], pair[1]]).filter(needs_space).collect::<Vec<_>>() {
            // After a blank, a space shows only while that is away.
            let is_blank =
                |index: &usize| strip.cells[*index].form == Form::Text && strip.cells[*index].char.is_whitespace();
            self.repair.spaces.push(((left..right).find(is_blank).unwrap_or(left), strip.takes_space([left, right])));
            self.repair.grounds.extend([left, right]);
        }
        self.repair.grounds.extend(hides.iter().chain(&shows));
        self.repair.grounds.sort_unstable();
        self.repair.grounds.dedup();
        Repair { hides, shows, ..self.repair }
    }
}
