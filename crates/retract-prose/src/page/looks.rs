//! Which characters of a Word document are struck, raised or lowered, and models that make new ones so only if that is meant.
//!
//! Without a model, new words would look like the first that they replace or like a neighbour, on whichever side of a sign.

use std::ops::Range;
use std::sync::Arc;

use super::{Modelled, OBJECT, Page};
use crate::{Difference, Splice, apply};

/// A bit for each of struck, raised and lowered.
pub type Look = u8;
const STRUCK: Look = 1;
/// So many characters between two changes may be alike by chance.
const BY_CHANCE: usize = 40;

/// What a character has in place of a run if it ends a line, or is being written.
const MARK: u32 = u32::MAX;
const NEW: u32 = 1 << 31;
/// Added to the run that it took the place of or follows, if an earlier edit of the request wrote it.
const EARLIER: u32 = 1 << 30;

/// The steps to a new wording, and the models of its new characters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restated {
    pub steps: Vec<Difference>,
    pub modelled: Vec<Modelled>,
}

impl From<Vec<Difference>> for Restated {
    fn from(steps: Vec<Difference>) -> Self {
        Self { steps, modelled: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookError {
    #[error(
        "this Word document has no plain words that are struck, raised or lowered in that way, and no format can be added; leave out the signs"
    )]
    Missing,
    #[error(
        "this would change only whether some words are struck, raised or lowered, which no redline shows; keep their signs"
    )]
    SameWords,
    #[error(
        "this would type hidden, struck, raised or lowered words anew as plain ones; move them with a move, or change the words around them by quote"
    )]
    Retyped,
    #[error(
        "the plain text does not say which of two objects goes, since they stand among the same words; make this edit from the `numbered` view"
    )]
    WhichObject,
}

/// Some characters that have any format.
pub struct Format {
    pub chars: Range<usize>,
    /// Struck, raised and lowered.
    pub look: [bool; 3],
    /// Bold, italic and underlined.
    pub emphasis: [bool; 3],
    pub is_hidden: bool,
}

/// Some characters of one line and one format.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    look: Look,
    /// As much of that as a view shows. It has no signs around a raised `st`.
    signs: Look,
    emphasis: [bool; 3],
    is_hidden: bool,
    /// One of its characters, by its offset before any step.
    model: Option<usize>,
}

/// Empty if the whole document is plain.
#[derive(Clone, Debug, Default)]
pub struct Looks {
    runs: Arc<Vec<Run>>,
    /// The run of each character.
    chars: Vec<u32>,
}

/// What the writer's signs say of the text after some steps.
#[derive(Default)]
pub struct Wanted {
    /// By character.
    pub looks: Vec<Option<Look>>,
    /// Where it repeats the old signs, so that a character outside them is meant to be plain.
    pub seen: Range<usize>,
}

impl Wanted {
    fn at(&self, at: usize) -> Option<Look> {
        self.looks.get(at).copied().flatten()
    }
}

/// The characters that one splice writes.
#[derive(Default)]
struct Insertion {
    /// A bit for each look that they might get by themselves.
    natural: u8,
    /// The one for them if no signs say otherwise.
    usual: Look,
    /// The run that they replace or follow.
    near: usize,
    /// Some of them may not get the right look by themselves. Then all need a model, since the others would follow those.
    is_mixed: bool,
}

impl Looks {
    pub(super) fn after(&self, steps: &[Difference]) -> Self {
        let near =
            |cut: &[u32], beside: [u32; 2]| EARLIER | cut.iter().chain(&beside).find(|&&it| it != MARK).unwrap_or(&0);
        let chars = if self.chars.is_empty() { Vec::new() } else { self.follow(steps, near) };
        Self { runs: self.runs.clone(), chars }
    }

    pub(super) fn within(&self, stretch: Range<usize>) -> Self {
        Self { runs: self.runs.clone(), chars: self.chars.get(stretch).unwrap_or_default().to_vec() }
    }

    pub(super) fn note_signs(&mut self, stretch: Range<usize>, look: Look) {
        let runs = Arc::make_mut(&mut self.runs);
        for &run in self.chars.get(stretch).unwrap_or_default() {
            runs.get_mut(run as usize).into_iter().for_each(|run| run.signs |= look);
        }
    }

    /// `write` gives what a splice's characters have, from what it replaces and what stands beside that.
    fn follow(&self, steps: &[Difference], mut write: impl FnMut(&[u32], [u32; 2]) -> u32) -> Vec<u32> {
        // Two stacks, whose tops meet where a step is.
        let (mut before, mut after) = (self.chars.clone(), Vec::new());
        let seek = |before: &mut Vec<u32>, after: &mut Vec<u32>, to: usize| match to.checked_sub(before.len()) {
            Some(by) => before.extend(after.drain(after.len().saturating_sub(by)..).rev()),
            None => after.extend(before.drain(to..).rev()),
        };
        for step in steps {
            let (Difference::Splice(Splice { at, delete: len, .. })
            | Difference::Restyle(Splice { at, delete: len, .. })
            | Difference::Move { at, len, .. }) = *step;
            seek(&mut before, &mut after, at + len);
            let cut = before.split_off(at.min(before.len()));
            match step {
                Difference::Move { to, .. } => {
                    seek(&mut before, &mut after, if *to > at { to.saturating_sub(len) } else { *to });
                    before.extend(cut);
                }
                Difference::Splice(Splice { insert, .. }) | Difference::Restyle(Splice { insert, .. }) => {
                    let own = write(&cut, [&before, &after].map(|it| it.last().copied().unwrap_or(MARK)));
                    before.extend(insert.chars().map(|c| if c == '\n' { MARK } else { own }));
                }
            }
        }
        before.extend(after.into_iter().rev());
        before
    }

    fn look(&self, run: u32) -> Look {
        self.runs.get(run as usize).map_or(0, |run| run.look)
    }

    /// Each new character has `NEW` and the index of its insertion. The first is none.
    fn insertions(&self, steps: &[Difference], wanted: &Wanted) -> (Vec<u32>, Vec<Insertion>) {
        let (mut all, mut erased) = (vec![Insertion::default()], 0);
        let chars = self.follow(steps, |cut, beside| {
            let mut like = Vec::from_iter(cut.iter().copied().filter(|&it| it != MARK));
            let is_replacing = !like.is_empty();
            like.extend(beside.into_iter().filter(|&it| it != MARK && !is_replacing));
            let shared = |runs: &[u32]| runs.iter().map(|&it| self.look(it)).reduce(|a, b| a & b).unwrap_or(0);
            // Words that take the place of all that is struck are meant to count.
            let is_among_struck = beside.iter().any(|&it| self.look(it) & STRUCK != 0);
            let usual = if is_replacing { shared(&like) } else { shared(&beside) };
            let may_be = |&run: &u32| if run >= EARLIER { u8::MAX } else { 1 << self.look(run) };
            let near = |&run: &u32| if run < NEW { (run & !EARLIER) as usize } else { all[(run - NEW) as usize].near };
            let near = like.first().map_or(all[all.len() - 1].near, near);
            let mut natural = like.iter().map(may_be).reduce(|a, b| a | b).unwrap_or(1);
            // Words also look like those that the step before has deleted in their place.
            let deleted = if is_replacing && !wanted.looks.is_empty() { natural } else { 0 };
            natural |= if is_replacing { 0 } else { erased };
            erased = deleted;
            let usual = if is_among_struck { usual } else { usual & !STRUCK };
            all.push(Insertion { natural, usual, near, is_mixed: false });
            NEW + all.len() as u32 - 1
        });
        for (at, own) in chars.iter().enumerate() {
            let Some(it) = own.checked_sub(NEW).and_then(|index| all.get_mut(index as usize)) else { continue };
            it.is_mixed |= it.natural != 1 << wanted.at(at).unwrap_or(it.usual);
        }
        (chars, all)
    }

    fn model(&self, look: Look, near: usize) -> Option<usize> {
        let outward = (0..self.runs.len()).flat_map(|by| [near.wrapping_sub(by), near + by + 1]);
        let mut all =
            outward.filter_map(|run| self.runs.get(run)).filter(|run| run.look == look && run.model.is_some());
        let emphasis = self.runs.get(near).map(|run| run.emphasis);
        all.clone().find(|run| Some(run.emphasis) == emphasis).or_else(|| all.next())?.model
    }
}

/// The words of a text, each with whether any of its characters has a flag.
fn flagged_words(text: &str, flags: impl IntoIterator<Item = bool>) -> Vec<(String, bool)> {
    let chars = Vec::from_iter(text.chars().zip(flags));
    let words = chars.split(|(c, _)| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| (word.iter().flat_map(|it| it.0.to_lowercase()).collect(), word.iter().any(|it| it.1))).collect()
}

impl Page {
    /// Takes in order the stretches that have any format.
    pub fn with_looks(mut self, formats: &[Format]) -> Self {
        let (mut runs, mut chars, mut last) = (Vec::<Run>::new(), Vec::new(), None);
        let is_plain = formats.iter().all(|it| it.look == [false; 3] && !it.is_hidden);
        let mut formats = formats.iter().peekable();
        for (at, c) in self.text.chars().enumerate().take_while(|_| !is_plain) {
            while formats.next_if(|it| it.chars.end <= at).is_some() {}
            let format = formats.peek().filter(|it| it.chars.start <= at);
            let own = (c != '\n').then_some(format.map(|it| it.chars.start));
            if std::mem::replace(&mut last, own) != own && own.is_some() {
                let look = format.map_or(0, |it| it.look.iter().rev().fold(0, |look, &has| 2 * look + u8::from(has)));
                let (emphasis, is_hidden) = format.map_or(([false; 3], false), |it| (it.emphasis, it.is_hidden));
                runs.push(Run { look, emphasis, is_hidden, ..Run::default() });
            }
            chars.push(if c == '\n' { MARK } else { runs.len() as u32 - 1 });
            if let Some(run) =
                runs.last_mut().filter(|_| !matches!(c, '\n' | OBJECT) && format.is_none_or(|it| !it.is_hidden))
            {
                run.model.get_or_insert(at);
            }
        }
        self.looks = Looks { runs: Arc::new(runs), chars };
        self
    }

    /// Keeps some characters from being models. New words beside a link or a control take nothing from what is in it.
    pub fn without_models(mut self, is_wrapped: impl Fn(usize) -> bool) -> Self {
        Arc::make_mut(&mut self.looks.runs).iter_mut().for_each(|run| _ = run.model.take_if(|at| is_wrapped(*at)));
        self
    }

    /// Writes anew the old characters that some steps leave with another look. Words that are spelt as before must keep their look,
    /// since passages and redlines compare only letters.
    fn retyped(&self, steps: &[Difference], wanted: &Wanted) -> Result<Vec<Splice>, LookError> {
        let (looks, mut retyped) = (&self.looks, Vec::<Splice>::new());
        if wanted.looks.is_empty() {
            return Ok(retyped);
        }
        let [old, new] = [&self.text, &apply(&self.text, steps)].map(|it| Vec::from_iter(it.chars()));
        // The old offset of each character, and that of the letter which it only types again.
        let offsets = Looks { chars: (0..old.len() as u32).collect(), ..Looks::default() }.follow(steps, |_, _| NEW);
        let (mut same, mut is_free) = (offsets.clone(), vec![true; old.len()]);
        offsets.iter().filter(|&&it| it < NEW).for_each(|&it| is_free[it as usize] = false);
        let forward = (0..new.len()).map(|at| (at, at.wrapping_sub(1), 1, 0));
        let back = (0..new.len()).rev().map(|at| (at, at + 1, u32::MAX, old.len().saturating_sub(1) as u32));
        for (at, last, by, first) in forward.chain(back) {
            let next = same.get(last).map_or(first, |&it| if it < NEW { it.wrapping_add(by) } else { NEW });
            if same[at] >= NEW
                && old.get(next as usize) == Some(&new[at])
                && std::mem::take(&mut is_free[next as usize])
            {
                same[at] = next;
            }
        }
        for (at, &c) in new.iter().enumerate().filter(|(_, c)| **c != OBJECT) {
            let run = looks.chars.get(same[at] as usize).and_then(|&run| looks.runs.get(run as usize));
            let Some((run, look)) = run.zip(wanted.at(at)) else { continue };
            let (gains, is_new) = (look & !run.look != 0, offsets[at] >= NEW);
            let differs =
                !c.is_whitespace() && (gains || run.signs & !look != 0 && (is_new || wanted.seen.contains(&at)));
            if retyped.last().is_some_and(|last| at < last.at + last.delete) {
                continue;
            } else if differs {
                // A comparison also keeps a few letters by chance, between two changes. They are then a part of those.
                let goes_on = |&at: &usize| offsets[at - 1] < NEW && offsets[at - 1] + 1 == offsets[at];
                let start = at - (1..=at).rev().take(BY_CHANCE).take_while(goes_on).count();
                let kept = &new[start..at + 1 + (at + 1..new.len()).take(BY_CHANCE).take_while(goes_on).count()];
                if is_new || kept.len() > BY_CHANCE || kept.iter().any(|&c| matches!(c, '\n' | OBJECT)) {
                    return Err(LookError::SameWords);
                }
                retyped.retain(|it| it.at < start);
                retyped.push(Splice { at: start, delete: kept.len(), insert: kept.iter().collect() });
            } else if gains && !is_new {
                retyped.push(Splice { at, delete: 1, insert: c.into() });
            }
        }
        Ok(retyped)
    }

    /// Whether some steps delete words whose format their writer could not repeat, and write them again among the same neighbours.
    fn retypes_unshown(&self, steps: &[Difference], wanted: &Wanted) -> bool {
        let (looks, Looks { runs, .. }) = (&self.looks, &self.looks);
        let is_unshown = |at: usize| {
            let run = looks.chars.get(at).and_then(|&run| runs.get(run as usize));
            run.is_some_and(|run| run.is_hidden || run.signs != 0 && wanted.looks.is_empty())
        };
        let offsets =
            Looks { chars: (0..looks.chars.len() as u32).collect(), ..Looks::default() }.follow(steps, |_, _| NEW);
        let mut is_lost = Vec::from_iter((0..looks.chars.len()).map(is_unshown));
        offsets.iter().filter(|&&it| it < NEW).for_each(|&it| is_lost[it as usize] = false);
        if !is_lost.contains(&true) {
            return false;
        }
        let (old, new) = (flagged_words(&self.text, is_lost), apply(&self.text, steps));
        let new = flagged_words(&new, offsets.iter().map(|&it| it >= NEW));
        let is_flagged = |two: &&[(String, bool)]| two[0].1 || two[1].1;
        let written =
            rustc_hash::FxHashSet::from_iter(new.windows(2).filter(is_flagged).map(|it| [&it[0].0, &it[1].0]));
        let pairs = Vec::from_iter(old.windows(2));
        pairs.split(|two| !is_flagged(two)).any(|stretch| {
            let again = stretch.iter().filter(|two| written.contains(&[&two[0].0, &two[1].0])).count();
            again > 0 && 2 * again >= stretch.len()
        })
    }

    /// The same steps and models, with those that give each character its look.
    pub(super) fn dressed(&self, restated: Restated, wanted: &Wanted) -> Result<Restated, LookError> {
        let (Restated { mut steps, modelled: given }, looks) = (restated, &self.looks);
        if looks.chars.is_empty() {
            let is_plain = wanted.looks.iter().flatten().all(|&look| look == 0);
            return if is_plain { Ok(Restated { steps, modelled: given }) } else { Err(LookError::Missing) };
        }
        if self.retypes_unshown(&steps, wanted) {
            return Err(LookError::Retyped);
        }
        let retyped = self.retyped(&steps, wanted)?;
        steps.extend(retyped.iter().cloned().map(Difference::Splice));
        // What is written anew must not end up at the edge of a change, where a redline would leave it out.
        if !retyped.is_empty() {
            self.retyped(&steps, wanted)?;
        }

        // The engine keeps the letters that a replacement spells as before, and those would keep their looks.
        let (_, all) = looks.insertions(&steps, wanted);
        let mut are_mixed = all[1..].iter().map(|it| it.is_mixed && !wanted.looks.is_empty());
        let parted = |step: Difference| match step {
            Difference::Move { .. } => vec![step],
            Difference::Splice(it) | Difference::Restyle(it) => match are_mixed.next() == Some(true) && it.delete > 0 {
                true => {
                    let gone = Splice { insert: String::new(), ..it };
                    [Splice { at: it.at + it.delete, delete: 0, ..it }, gone].map(Difference::Splice).into()
                }
                false => vec![Difference::Splice(it)],
            },
        };
        let steps = Vec::from_iter(steps.into_iter().flat_map(parted));

        let ((chars, insertions), mut modelled) = (looks.insertions(&steps, wanted), Vec::<Modelled>::new());
        let mut found = rustc_hash::FxHashMap::default();
        for (at, &own) in chars.iter().enumerate().filter(|(_, own)| **own > NEW) {
            let given = given.get(given.partition_point(|it| it.new.end <= at)).filter(|it| it.new.start <= at);
            let mut model = given.map(|it| (it.model, false));
            if let Some(&Insertion { is_mixed, usual, near, .. }) = insertions.get((own - NEW) as usize) {
                let run = given.map(|it| chars[it.model]);
                let look = wanted.at(at).unwrap_or(if run.is_some() { 0 } else { usual });
                let near = run.filter(|&run| run < NEW).map_or(near, |run| (run & !EARLIER) as usize);
                if run.map_or(is_mixed, |run| looks.look(run) != look) {
                    match *found.entry((look, near)).or_insert_with(|| looks.model(look, near)) {
                        Some(other) => model = Some((other, true)),
                        None if look != 0 && wanted.at(at).is_some() => return Err(LookError::Missing),
                        None => {}
                    }
                }
            }
            let Some((model, is_in_base)) = model else { continue };
            match modelled.last_mut().filter(|it| (it.new.end, it.model, it.is_in_base) == (at, model, is_in_base)) {
                Some(last) if own != MARK => last.new.end += 1,
                _ => modelled.push(Modelled { new: at..at + 1, model, is_in_base }),
            }
        }
        Ok(Restated { steps, modelled })
    }
}
