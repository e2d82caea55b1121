//! Keeps an agent from making again a change that a person has taken back at that place.
//!
//! Changes are compared by what they leave, so it makes no difference how much either of them quoted.

use std::ops::Range;

use retract_api::{Code, Edit, FileWarning, Signed, WarningKind};
use retract_prose::{Difference, is_line_end, without_citations, without_labels, without_numbers};

use crate::failure::Failure;
use crate::resolve::before;

/// Two changes with more than this between them are apart, also if all of it is blank.
const MOST_BLANKS: usize = 8;
/// So much of the lines beside a change is enough to show their labels.
const LINE_REACH: usize = 64;

/// A stretch in scalar values, and what it becomes.
type Change = (Range<usize>, String);

/// The refused changes near a request's edits. They follow the text as those are placed.
#[derive(Clone, Default)]
pub struct Refusals {
    all: Vec<(Signed, Vec<Change>)>,
    /// The places in the request of the edits that they do not hold for, in order.
    insisting: Vec<usize>,
    /// The run has a task. Otherwise a repeat is made, with a warning.
    pub is_binding: bool,
}

impl Refusals {
    pub fn new(text: &str, mut all: Vec<(Signed, Vec<Change>)>, insisting: Vec<usize>, is_binding: bool) -> Self {
        let chars = Vec::from_iter(text.chars());
        all.iter_mut().for_each(|(_, changes)| drop_departures(&chars, changes));
        Self { all, insisting, is_binding }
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

    /// Who has taken back something that these steps would do to `text`.
    pub fn repeated_by(&self, text: &str, steps: &[Difference], edit: &Edit) -> Option<&Signed> {
        let chars = Vec::from_iter(text.chars());
        let mut ways = vec![changes_of(&chars, steps, Mover::Passage)];
        if steps.iter().any(|step| matches!(step, Difference::Move { .. })) {
            ways.push(changes_of(&chars, steps, Mover::Passed));
        }
        // The labels of a new or moved clause are yet to be put right, and so are its citations.
        let words = |text: &str| match edit {
            Edit::AddClause(_) => seen(&without_citations(&without_labels(text))),
            Edit::Relocate(_) => bare(text),
            _ => seen(text),
        };
        let is_repeated = |(_, refused): &&(Signed, Vec<Change>)| {
            // Neighbours may be one change in two pieces, or two changes.
            let both = |own| [MOST_BLANKS, 0].map(|most_blanks| outcomes(&chars, [refused, own], most_blanks));
            ways.iter().flat_map(|own| both(own)).flatten().any(|[was, refused, own]| match seen(&own) == seen(&was) {
                true => refused == own && own != was,
                false => words(&refused) == words(&own) && words(&own) != words(&was),
            })
        };
        self.all.iter().filter(is_repeated).map(|(by, _)| by).max_by_key(|by| by.time_ms)
    }

    /// Forgets the changes whose text the steps alter.
    pub fn follow(&mut self, steps: &[Difference]) {
        for (_, changes) in &mut self.all {
            for step in steps {
                changes.retain_mut(|(at, _)| after(at, step).map(|moved| *at = moved).is_some());
            }
        }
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

/// A move is known by where its words arrive. Deleting them, or moving them elsewhere, is another change.
fn drop_departures(chars: &[char], changes: &mut Vec<Change>) {
    let arrived =
        rustc_hash::FxHashSet::from_iter(changes.iter().map(|(_, new)| bare(new)).filter(|it| !it.is_empty()));
    changes.retain(|(at, new)| !new.trim().is_empty() || !arrived.contains(&bare(&slice(chars, at))));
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
                Some((at_first(to..to)?, slice(chars, &at_first(moved)?)))
            }
        }
    };
    steps.iter().enumerate().filter_map(change).collect()
}

/// For each stretch that both sides change, with the rest of its lines: what it says, and what each makes of it.
fn outcomes(chars: &[char], sides: [&[Change]; 2], most_blanks: usize) -> Vec<[String; 3]> {
    let mut all = Vec::from_iter((0..2).flat_map(|side| sides[side].iter().map(move |change| (side, change))));
    all.sort_by_key(|(_, (at, _))| (at.start, at.end));
    let (mut found, mut rest) = (Vec::new(), &all[..]);
    while let [(_, (first, _)), ..] = rest {
        let mut stretch = first.clone();
        let joins = |(_, (at, _)): &&(usize, &Change)| {
            let is_near =
                at.start <= stretch.end + most_blanks && slice(chars, &(stretch.end..at.start)).trim().is_empty();
            stretch.end = if is_near { stretch.end.max(at.end) } else { stretch.end };
            is_near
        };
        let together;
        (together, rest) = rest.split_at(rest.iter().take_while(joins).count());
        let in_line = |c: &&char| !is_line_end(**c);
        let (above, below) =
            (chars.get(..stretch.start).unwrap_or_default(), chars.get(stretch.end..).unwrap_or_default());
        let stretch = stretch.start - above.iter().rev().take(LINE_REACH).take_while(in_line).count()
            ..stretch.end + below.iter().take(LINE_REACH).take_while(in_line).count();
        let outcome = |wanted: usize| {
            let (mut text, mut done) = (String::new(), stretch.start);
            for (_, (at, new)) in together.iter().filter(|(side, _)| *side == wanted) {
                text.extend([&slice(chars, &(done..at.start))[..], new]);
                done = done.max(at.end);
            }
            text + &slice(chars, &(done..stretch.end))
        };
        if together.iter().any(|(side, _)| *side != together[0].0) {
            found.push([slice(chars, &stretch), outcome(0), outcome(1)]);
        }
    }
    found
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
