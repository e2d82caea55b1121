//! Keeps an agent from making again a change that a person has taken back at that place.
//!
//! Changes are compared by what they leave, so it makes no difference how much either of them quoted, how
//! many edits it took, or what the place has said in between.

use std::borrow::Cow;
use std::ops::Range;

use retract_api::{Code, Edit, FileWarning, Signed, WarningKind};
use retract_prose::{Difference, is_line_end, without_citations, without_labels, without_numbers};
use retract_text::{Refused, Taken};
use rustc_hash::FxHashSet;

use crate::failure::Failure;
use crate::resolve::before;

/// Two changes with more than this between them are apart, also if all of it is blank.
const MOST_BLANKS: usize = 8;
/// So much of the lines beside a change is enough to show their labels.
const LINE_REACH: usize = 64;

/// A stretch in scalar values, and what it becomes.
type Change = (Range<usize>, String);

/// One way of telling what a person has taken back.
#[derive(Clone)]
pub struct Refusal {
    by: Signed,
    changes: Vec<Change>,
    /// Where the objects are, in the order that was refused.
    objects: Vec<usize>,
    /// Where the words stand that its changes would move.
    departures: Vec<Range<usize>>,
    /// A step beside or in one of its changes becomes a part of that. Otherwise the change ignores it, or ends.
    grows: bool,
    /// Its places have been edited since. Any new clause above does that to a label, so a label alone is not compared.
    is_rebased: bool,
}

impl Refusal {
    pub fn by_undo(by: Signed, Refused { changes, objects, .. }: Refused) -> Self {
        Self { by, changes, objects, departures: Vec::new(), grows: false, is_rebased: false }
    }

    /// For a place that has been edited since.
    pub fn as_taken(by: Signed, Taken { text, mut changes, later }: Taken) -> Self {
        // Those are back, by someone's choice.
        changes.retain(|change| {
            later.binary_search_by_key(&change.0.start, |it| it.0.start).map(|at| &later[at]) != Ok(change)
        });
        let changes = rebased(&Vec::from_iter(text.chars()), &changes, &later);
        Self { by, changes, objects: Vec::new(), departures: Vec::new(), grows: false, is_rebased: true }
    }

    /// A move is known by where its words arrive. Deleting them, or moving them elsewhere, is another change.
    fn set_departures_aside(&mut self, chars: &[char]) {
        let arrived = FxHashSet::from_iter(self.changes.iter().map(|(_, new)| bare(new)).filter(|it| !it.is_empty()));
        // The next clause's label can change with it.
        let departs = |(at, new): &Change| bare(new).is_empty() && arrived.contains(&bare(&slice(chars, at)));
        self.departures = self.changes.iter().filter(|it| departs(it)).map(|(at, _)| at.clone()).collect();
        self.changes.retain(|it| !it.1.trim().is_empty() || !departs(it));
    }

    /// Whether steps that move single objects put some of them in the order that was refused.
    fn is_order_of(&self, steps: &[Difference]) -> bool {
        let mut sorted = self.objects.clone();
        sorted.sort_unstable();
        let (mut start, mut last) = (0, 0);
        let follow = |&at: &usize| steps.iter().try_fold(at, |at, step| step.follow(at));
        steps.iter().any(|step| matches!(step, Difference::Move { len: 1, .. }))
            && self.objects.iter().enumerate().any(|(index, &at)| {
                // A group ends where it has changed places only within itself.
                last = last.max(at);
                let group =
                    (last == sorted[index]).then(|| &self.objects[std::mem::replace(&mut start, index + 1)..=index]);
                let now =
                    group.filter(|it| it.len() > 1).and_then(|it| it.iter().map(follow).collect::<Option<Vec<_>>>());
                now.is_some_and(|now| now.is_sorted())
            })
    }

    /// `chars` is the text before the step.
    fn follow(&mut self, chars: &[char], step: &Difference) {
        self.objects.retain_mut(|at| step.follow(*at).map(|now| *at = now).is_some());
        match step {
            Difference::Splice(it) | Difference::Restyle(it) if self.grows => {
                let later = [(it.at..it.at + it.delete, it.insert.clone())];
                self.reword_arrivals(chars, &later[0]);
                self.changes = rebased(chars, &self.changes, &later);
                let departures = Vec::from_iter(self.departures.drain(..).map(|at| (at, String::new())));
                self.departures = rebased(chars, &departures, &later).into_iter().map(|(at, _)| at).collect();
            }
            _ => {
                let follow = |at: &mut Range<usize>| after(at, step).map(|moved| *at = moved).is_some();
                self.changes.retain_mut(|(at, _)| follow(at));
                self.departures.retain_mut(follow);
            }
        }
    }

    /// Moved words that are edited first are still moved.
    fn reword_arrivals(&mut self, chars: &[char], edit: &Change) {
        let Some(from) = self.departures.iter().find(|it| it.start <= edit.0.start && edit.0.end <= it.end) else {
            return;
        };
        let (was, now) = (bare(&slice(chars, from)), applied(chars, from, [edit].into_iter()));
        for (_, new) in self.changes.iter_mut().filter(|(_, new)| bare(new) == was) {
            *new = new.replacen(new.trim(), now.trim(), 1);
        }
    }
}

/// The refused changes near a request's edits. They follow the text as those are placed.
#[derive(Clone, Default)]
pub struct Refusals {
    /// The text so far, if there are any.
    chars: Vec<char>,
    all: Vec<Refusal>,
    /// The places in the request of the edits that they do not hold for, in order.
    insisting: Vec<usize>,
    /// The run has a task. Otherwise a repeat is made, with a warning.
    pub is_binding: bool,
}

impl Refusals {
    pub fn new(text: &str, mut all: Vec<Refusal>, insisting: Vec<usize>, is_binding: bool) -> Self {
        let chars = Vec::from_iter(text.chars());
        all.iter_mut().for_each(|it| it.set_departures_aside(&chars));
        let all = all.into_iter().flat_map(|it| [Refusal { grows: true, ..it.clone() }, it]).collect();
        Self { chars, all, insisting, is_binding }
    }

    /// Those that hold for an edit: one by quote or clause, which does not insist.
    pub fn against(&self, index: usize, edit: &Edit) -> Option<&Self> {
        let is_checked = match edit {
            Edit::Quote(quote) => !quote.again,
            Edit::Rewrite(rewrite) => rewrite.clause.is_some(),
            edit => edit.is_quoted(),
        };
        (is_checked && !self.all.is_empty() && self.insisting.binary_search(&index).is_err()).then_some(self)
    }

    /// Who has taken back something that these steps would do next.
    pub fn repeated_by(&self, steps: &[Difference], edit: &Edit) -> Option<&Signed> {
        let chars = &self.chars[..];
        let mut ways = vec![changes_of(chars, steps, Mover::Passage)];
        if steps.iter().any(|step| matches!(step, Difference::Move { .. })) {
            ways.push(changes_of(chars, steps, Mover::Passed));
        }
        // The labels of a new or moved clause are yet to be put right, and so are its citations.
        let words = |text: &str| match edit {
            Edit::AddClause(_) => seen(&without_citations(&without_labels(text))),
            Edit::Relocate(_) => bare(text),
            _ => seen(text),
        };
        let is_repeated = |&Refusal { changes: ref refused, is_rebased, .. }: &Refusal| {
            // Neighbours may be one change in two pieces, or two changes.
            let both = |own| [MOST_BLANKS, 0].map(|most_blanks| outcomes(chars, [refused, own], most_blanks));
            ways.iter().flat_map(|own| both(own)).flatten().any(|[was, refused, own]| match seen(&own) == seen(&was) {
                true => refused == own && own != was,
                false if is_rebased && seen(&without_labels(&own)) == seen(&without_labels(&was)) => false,
                false => words(&refused) == words(&own) && words(&own) != words(&was),
            })
        };
        let repeated = self.all.iter().filter(|it| is_repeated(it) || it.is_order_of(steps));
        repeated.map(|it| &it.by).max_by_key(|by| by.time_ms)
    }

    pub fn follow(&mut self, steps: &[Difference]) {
        if self.all.is_empty() {
            return;
        }
        for step in steps {
            self.all.iter_mut().for_each(|it| it.follow(&self.chars, step));
            take_step(&mut self.chars, step);
        }
    }
}

fn take_step(chars: &mut Vec<char>, step: &Difference) {
    match *step {
        Difference::Splice(ref it) | Difference::Restyle(ref it) => {
            _ = chars.splice(it.at..it.at + it.delete, it.insert.chars())
        }
        Difference::Move { at, len, to } if to <= at => chars[to..at + len].rotate_right(len),
        Difference::Move { at, len, to } => chars[at..to].rotate_left(len),
    }
}

pub fn refusal(by: &Signed) -> Failure {
    Failure::new(Code::TakenBack, story(by)).with(|error| error.reverted_by = Some(Box::new(by.clone())))
}

/// The kind is an old one, since clients of release 0.6 refuse a reply with any other.
pub fn warning(by: &Signed) -> FileWarning {
    FileWarning { kind: WarningKind::UnreviewedRun, message: story(by), at: None, run: None }
}

fn story(by: &Signed) -> String {
    let reason = if by.reason.is_empty() { String::new() } else { format!(": {}", by.reason) };
    format!("{} has taken back the same change at this place{reason}", by.author)
}

fn seen(text: &str) -> String {
    text.chars().filter(|c| !c.is_whitespace()).collect()
}

/// The same, whatever it is numbered and whichever clauses it cites.
fn bare(text: &str) -> String {
    seen(&without_numbers(&without_labels(text)))
}

fn slice(chars: &[char], at: &Range<usize>) -> String {
    chars.get(at.clone()).unwrap_or_default().iter().collect()
}

/// A move swaps two stretches, so either can be said to have moved.
#[derive(Clone, Copy)]
enum Mover {
    Passage,
    /// The text that it goes past.
    Passed,
}

/// What some steps do, by offsets into the text before the first.
fn changes_of(chars: &[char], steps: &[Difference], mover: Mover) -> Vec<Change> {
    // A move takes along what the steps before it have written, such as the line end that a last line lacked.
    let (mut now, mut taken) = (Cow::Borrowed(chars), 0);
    let change = |(index, step): (usize, &Difference)| {
        let at_first = |at: Range<usize>| {
            steps[..index].iter().rev().try_fold(at, |at, earlier| {
                match before(at.start..at.end.max(at.start + 1), earlier)[..] {
                    [ref was, ..] if at.is_empty() => Some(was.start..was.start),
                    [ref was] => Some(was.clone()),
                    _ => None,
                }
            })
        };
        match *step {
            Difference::Splice(ref it) | Difference::Restyle(ref it) => {
                Some((at_first(it.at..it.at + it.delete)?, it.insert.clone()))
            }
            Difference::Move { at, len, to } => {
                let (moved, to) = match mover {
                    Mover::Passage => (at..at + len, to),
                    Mover::Passed if to <= at => (to..at, at + len),
                    Mover::Passed => (at + len..to, at),
                };
                steps[std::mem::replace(&mut taken, index)..index].iter().for_each(|it| take_step(now.to_mut(), it));
                Some((at_first(to..to)?, slice(&now, &moved)))
            }
        }
    };
    steps.iter().enumerate().filter_map(change).collect()
}

/// Changes of two sides that only blanks part, each with its side, and the stretch that they cover.
type Group<'a> = (Range<usize>, Vec<(usize, &'a Change)>);

fn groups<'a>(chars: &[char], sides: [&'a [Change]; 2], most_blanks: usize) -> Vec<Group<'a>> {
    let mut all = Vec::from_iter((0..2).flat_map(|side| sides[side].iter().map(move |change| (side, change))));
    all.sort_by_key(|(_, (at, _))| (at.start, at.end));
    let mut groups = Vec::<Group>::new();
    for (side, change @ (at, _)) in all {
        let is_near = |(stretch, _): &&mut Group| {
            at.start <= stretch.end + most_blanks && slice(chars, &(stretch.end..at.start)).trim().is_empty()
        };
        match groups.last_mut().filter(is_near) {
            Some((stretch, together)) => {
                stretch.end = stretch.end.max(at.end);
                together.push((side, change));
            }
            None => groups.push((at.clone(), vec![(side, change)])),
        }
    }
    groups
}

fn of_side<'a>(together: &[(usize, &'a Change)], wanted: usize) -> impl Iterator<Item = &'a Change> {
    together.iter().filter(move |(side, _)| *side == wanted).map(|(_, change)| *change)
}

/// What some changes make of a stretch.
fn applied<'a>(chars: &[char], stretch: &Range<usize>, changes: impl Iterator<Item = &'a Change>) -> String {
    let (mut text, mut done) = (String::new(), stretch.start);
    for (at, new) in changes {
        text.extend([&slice(chars, &(done..at.start))[..], new]);
        done = done.max(at.end);
    }
    text + &slice(chars, &(done..stretch.end))
}

/// For each stretch that both sides change, with the rest of its lines: what it says, and what each makes of it.
fn outcomes(chars: &[char], sides: [&[Change]; 2], most_blanks: usize) -> Vec<[String; 3]> {
    let is_of_both = |(_, together): &Group| together.iter().any(|(side, _)| *side != together[0].0);
    let outcome = |(stretch, together): Group| {
        let in_line = |c: &&char| !is_line_end(**c);
        let (above, below) =
            (chars.get(..stretch.start).unwrap_or_default(), chars.get(stretch.end..).unwrap_or_default());
        let stretch = stretch.start - above.iter().rev().take(LINE_REACH).take_while(in_line).count()
            ..stretch.end + below.iter().take(LINE_REACH).take_while(in_line).count();
        let [refused, own] = [0, 1].map(|side| applied(chars, &stretch, of_side(&together, side)));
        [slice(chars, &stretch), refused, own]
    };
    groups(chars, sides, most_blanks).into_iter().filter(is_of_both).map(outcome).collect()
}

/// The changes that leave the same words at their places once the `later` ones have been made.
fn rebased(chars: &[char], changes: &[Change], later: &[Change]) -> Vec<Change> {
    let (mut all, mut growth) = (Vec::new(), 0usize);
    for (stretch, together) in groups(chars, [changes, later], MOST_BLANKS) {
        let moved = |at: usize, growth| at.wrapping_add(growth);
        let before = growth;
        for (at, new) in of_side(&together, 1) {
            growth = growth.wrapping_add(new.chars().count()).wrapping_sub(at.len());
        }
        if of_side(&together, 1).next().is_none() {
            all.extend(
                of_side(&together, 0).map(|(at, new)| (moved(at.start, growth)..moved(at.end, growth), new.clone())),
            );
        } else if of_side(&together, 0).next().is_some() {
            let now = moved(stretch.start, before)..moved(stretch.end, growth);
            all.push((now, applied(chars, &stretch, of_side(&together, 0))));
        }
    }
    all
}

/// Where a stretch is after a step that leaves it whole.
fn after(&Range { start, end }: &Range<usize>, step: &Difference) -> Option<Range<usize>> {
    let from = |start: usize, len: usize| Some(start..start + len);
    match *step {
        Difference::Splice(ref it) | Difference::Restyle(ref it) => match it.at + it.delete {
            _ if end <= it.at => Some(start..end),
            past if past <= start => from(start - it.delete + it.insert.chars().count(), end - start),
            _ => None,
        },
        Difference::Move { at, len, to } => {
            let (first, middle, last) = if to <= at { (to, at, at + len) } else { (at, at + len, to) };
            match () {
                _ if end <= first || start >= last => Some(start..end),
                _ if start >= first && end <= middle => from(start + (last - middle), end - start),
                _ if start >= middle && end <= last => from(start - (middle - first), end - start),
                _ => None,
            }
        }
    }
}
