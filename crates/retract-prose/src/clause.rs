//! Rewrites one clause, without deleting what its writer did not ask to delete.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::extent::Extent;
use crate::heading::{LONGEST_RUN_IN, split_caption, with_heading, words};
use crate::outline::{Line, Marker, Next, lines, with_first_items};
use crate::span::Ruler;
use crate::{Clause, Difference, Excerpt, Styles, compare_in, outline};

const MOST_NAMED: usize = 8;
/// How many bytes of a passage name it in a refusal.
const OPENING: usize = 160;
const LIST_ENDINGS: [&str; 3] = ["in each case", "in either case", "in every case"];
/// Nobody wraps lines at fewer bytes.
const NARROWEST_WRAP: usize = 50;

/// Each has the start of the passages in question.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RewriteError {
    #[error("the new text leaves out these sub-clauses; include them, or first rewrite each with an empty text")]
    DropsParts(Vec<Excerpt>),
    #[error(
        "the new text leaves out these passages, which may not be part of the clause; include them, or first delete them by quote"
    )]
    DropsDoubtful(Vec<Excerpt>),
    #[error(
        "the new text leaves out these passages, which you may not have seen; read the whole clause, and then send the edit again"
    )]
    DropsUnread(Vec<Excerpt>),
    #[error("the new text leaves out these definitions or comments, which the rest of the text needs; include them")]
    DropsNeeded(Vec<Excerpt>),
    #[error("the new text has the heading of another clause; name the one that you mean")]
    OtherClause(Vec<Excerpt>),
    #[error(
        "it is not clear which words are this clause's heading; send the whole clause, with its number and any title"
    )]
    UnclearHeading(Vec<Excerpt>),
    #[error(
        "a new line begins with {0:.40?}, but the paragraphs here are numbered automatically; leave its number out"
    )]
    Numbered(String),
    #[error(
        "a Word document has no place for a new paragraph beside that table; add it to one that is there, or edit by quote"
    )]
    OutsideCells,
    #[error(transparent)]
    Look(#[from] crate::LookError),
}

impl RewriteError {
    pub fn passages(&self) -> &[Excerpt] {
        use RewriteError::*;
        let (DropsParts(it) | DropsDoubtful(it) | DropsUnread(it) | DropsNeeded(it) | OtherClause(it)
        | UnclearHeading(it)) = self
        else {
            return &[];
        };
        it
    }

    pub(crate) fn map(mut self, change: impl FnOnce(Vec<Excerpt>) -> Vec<Excerpt>) -> Self {
        use RewriteError::*;
        if let DropsParts(it) | DropsDoubtful(it) | DropsUnread(it) | DropsNeeded(it) | OtherClause(it)
        | UnclearHeading(it) = &mut self
        {
            *it = change(std::mem::take(it));
        }
        self
    }
}

/// The steps that give `clause`, one of `clauses`, the text `new`. An empty text deletes it with its sub-clauses.
///
/// The clause keeps its heading unless `new` begins with one. `read` is the bytes of the text that the writer has been
/// shown. No paragraph outside those is dropped, but for the first of a clause that it has not read at all.
pub fn rewrite_clause(
    text: &str,
    clauses: &[Clause],
    clause: &Clause,
    new: &str,
    read: Range<usize>,
) -> Result<Vec<Difference>, RewriteError> {
    replace_clause(text, clauses, clause, &whole_clause(text, clauses, clause, new)?, read)
}

/// `new` with as much of the clause's heading as it lacks.
pub(crate) fn whole_clause(text: &str, clauses: &[Clause], clause: &Clause, new: &str) -> Result<String, RewriteError> {
    with_heading(text, clauses, clause, new)
        .ok_or_else(|| RewriteError::UnclearHeading(openings(text, vec![clause.span.bytes.clone()])))
}

/// As [`rewrite_clause`], for a text that has its heading.
pub(crate) fn replace_clause(
    text: &str,
    clauses: &[Clause],
    clause: &Clause,
    whole: &str,
    read: Range<usize>,
) -> Result<Vec<Difference>, RewriteError> {
    let excerpts = |places| openings(text, places);
    if let Some(other) = mistaken_for(clauses, clause, whole) {
        return Err(RewriteError::OtherClause(excerpts(vec![clause.span.bytes.clone(), other.span.bytes.clone()])));
    }
    let kept = Wording::new(whole);
    let dropped = if whole.is_empty() { Vec::new() } else { dropped_parts(text, clauses, clause, whole, &kept) };
    if !dropped.is_empty() {
        return Err(RewriteError::DropsParts(excerpts(dropped)));
    }
    let extent = Extent::new(text, clauses, clause);
    let doubtful = dropped_in_doubt(text, clauses, (clause, &extent), whole, &kept);
    if !doubtful.is_empty() {
        return Err(RewriteError::DropsDoubtful(excerpts(doubtful)));
    }
    let needed = extent.needed_asides(whole);
    if !needed.is_empty() {
        return Err(RewriteError::DropsNeeded(excerpts(needed)));
    }
    let steps = compare_in(text, &clause.span, whole, Styles::Keep);
    let unread = extent.unread(&steps, read);
    if unread.is_empty() { Ok(steps) } else { Err(RewriteError::DropsUnread(excerpts(unread))) }
}

/// The starts of the passages in a clause that may not be part of it, and so must not move with it unasked.
pub fn doubtful_parts(text: &str, clauses: &[Clause], clause: &Clause) -> Vec<Excerpt> {
    let extent = Extent::new(text, clauses, clause);
    let mut doubtful = dropped_in_doubt(text, clauses, (clause, &extent), "", &Wording::new(""));
    if doubtful.is_empty() && clause.next == Next::Missing {
        let rest = text[extent.certain_end()..clause.span.bytes.end].trim_start();
        doubtful.extend((!rest.is_empty()).then(|| clause.span.bytes.end - rest.len()..clause.span.bytes.end));
    }
    openings(text, doubtful)
}

fn openings(text: &str, places: Vec<Range<usize>>) -> Vec<Excerpt> {
    let mut ruler = Ruler::new(text);
    let opening = |place: Range<usize>| place.start..text.floor_char_boundary(place.end.min(place.start + OPENING));
    places.into_iter().take(MOST_NAMED).map(opening).map(|place| ruler.excerpt(place.clone(), place)).collect()
}

/// The other clause whose number and title the new text has.
fn mistaken_for<'a>(clauses: &'a [Clause], clause: &Clause, new: &str) -> Option<&'a Clause> {
    let heads = |first: &Clause| first.span.bytes.start == 0 && first.number.is_some() && !first.title.is_empty();
    let first = outline(new).into_iter().next().filter(heads)?;
    let same = |other: &&Clause| other.number == first.number && other.title == first.title;
    clauses.iter().find(same).filter(|_| first.number != clause.number && first.title != clause.title)
}

/// The pairs of neighbouring words in a text.
struct Wording(FxHashSet<String>);

impl Wording {
    fn new(text: &str) -> Self {
        let words = words(text);
        Self(words.windows(2).map(|pair| pair.join(" ")).chain(words.iter().cloned()).collect())
    }

    /// Whether most of a passage's wording is here.
    fn holds(&self, passage: &str) -> bool {
        let words = words(passage);
        let pairs = words.windows(words.len().clamp(1, 2));
        2 * pairs.clone().filter(|pair| self.0.contains(&pair.join(" "))).count() >= pairs.len()
    }
}

/// The sub-clauses of which the new text has neither the number nor the wording.
fn dropped_parts(text: &str, clauses: &[Clause], clause: &Clause, new: &str, kept: &Wording) -> Vec<Range<usize>> {
    let span = &clause.span.bytes;
    let inside = |other: &&Clause| other.depth > clause.depth && span.contains(&other.span.bytes.start);
    let label = |line: &Line| line.marker.as_deref().map(|marker| marker.label.to_owned());
    let mut labels: FxHashMap<Option<String>, usize> = FxHashMap::default();
    for line in with_first_items(new, lines(new).collect())
        .into_iter()
        .skip(1)
        .filter(|line| line.marker.is_some() || line.heading.is_some())
    {
        *labels.entry(label(&line)).or_default() += 1;
    }
    let mut dropped: Vec<Range<usize>> = Vec::new();
    for part in clauses.iter().filter(inside) {
        let own = &text[part.span.bytes.clone()];
        let left = lines(own).next().and_then(|line| labels.get_mut(&label(&line))).filter(|left| **left > 0);
        let named = dropped.last().is_some_and(|last| last.contains(&part.span.bytes.start));
        match left {
            Some(left) => *left -= 1,
            None if named || dropped.len() == MOST_NAMED || kept.holds(own) => {}
            None => dropped.push(part.span.bytes.clone()),
        }
    }
    dropped
}

/// What the new text leaves out that the outline may have misjudged: a line that looks like a clause of its own, and
/// the last paragraph of the last clause, which may close the whole document.
fn dropped_in_doubt(
    text: &str,
    clauses: &[Clause],
    (clause, extent): (&Clause, &Extent),
    new: &str,
    kept: &Wording,
) -> Vec<Range<usize>> {
    let span = &clause.span.bytes;
    let starts: FxHashSet<usize> = clauses.iter().map(|clause| clause.span.bytes.start).collect();
    let own: Vec<Line> = lines(&text[span.clone()]).filter(|line| !line.aside).collect();
    let place = |line: &Line| span.start + line.bytes.start..span.start + line.bytes.end;
    let is_clause = |line: &Line| starts.contains(&place(line).start);
    // A fence that is never closed hides the rest of the text.
    let unclosed = own.last().is_some_and(|last| last.fenced && !last.text.ends_with(['`', '~']));
    let like_clause = |line: &&Line| {
        let numbered = line.apart
            && line
                .marker
                .as_ref()
                .is_some_and(|marker| !split_caption(line).0.is_empty() && !marker.rest.starts_with('('));
        !is_clause(line) && (numbered || unclosed && line.text.starts_with('#'))
    };
    let mut doubtful: Vec<_> = own.iter().filter(like_clause).map(place).collect();
    let is_item = clause.number.as_ref().is_some_and(|number| number.ends_with(')'));
    let is_last_item = is_last_of_list(text, clauses, clause);
    let first_colon = own.iter().position(|line| line.text.trim_end_matches(['*', '_']).ends_with(':'));
    // What follows the item's own colon is its own, unless that stands further left.
    let may_close = |at: usize| first_colon.is_none_or(|colon| colon >= at) || own[at].indent < own[0].indent;
    let strays = |&at: &usize| {
        let (above, line) = (&own[at - 1], &own[at]);
        !is_clause(line)
            && (is_bare_heading(above, line, own.get(at + 1))
                || hides_sibling(&own[0], line)
                || is_item && ends_list(&own[0], above, line)
                || is_last_item && may_close(at) && goes_on_after_item(&own[0], above, line))
    };
    doubtful.extend((1..own.len()).filter(strays).map(|at| place(&own[at])));

    let is_last =
        clauses.iter().find(|next| next.span.bytes.start >= span.end).is_none_or(|next| begins_afresh(text, next));
    let paragraphs = |lines: &[Line]| -> Vec<usize> {
        let begins = |at: &usize| {
            *at == 0
                || lines[*at].apart
                || lines[at - 1].is_long()
                || lines[at - 1].is_stopped() && lines[*at].is_caption()
        };
        (0..lines.len()).filter(begins).collect()
    };
    let (before, after) = (paragraphs(&own), paragraphs(&lines(new).collect::<Vec<_>>()));
    if let [.., above, last] = before[..]
        && is_last
        && !is_clause(&own[last])
        && !(is_clause(&own[above]) && own[above].is_caption() && above + 1 == last)
        && (after.len() < before.len() || !own[own.len() - 1].is_stopped())
    {
        doubtful.push(place(&own[last]).start..span.end);
    }
    doubtful.extend(extent.lost_headings());
    doubtful.sort_by_key(|place| place.start);
    doubtful.dedup_by_key(|place| place.start);
    // One other word may be most of a short line.
    let now = Vec::from_iter(lines(new).filter(|line| !line.aside));
    let is_reworded = |doubtful: &Range<usize>| {
        let index = own.binary_search_by_key(&doubtful.start, |line| place(line).start).ok();
        index.filter(|_| now.len() == own.len()).is_some_and(|index| {
            let [old, new] = [&text[doubtful.clone()], now[index].text].map(words);
            old.len() > 1 && old.len() == new.len() && old.iter().zip(&new).filter(|(old, new)| old != new).count() == 1
        })
    };
    doubtful.into_iter().filter(|it| !kept.holds(&text[it.clone()]) && !is_reworded(it)).take(MOST_NAMED).collect()
}

/// A few words without a number or marks, alone between paragraphs.
fn is_bare_heading(above: &Line, line: &Line, below: Option<&Line>) -> bool {
    let words = line.text.trim_matches(['*', '_']);
    let is_phrase = words.split_whitespace().count() <= LONGEST_RUN_IN && words.starts_with(char::is_uppercase);
    let alone = line.apart && below.is_none_or(|below| below.apart) && above.is_stopped() && !above.text.ends_with(':');
    alone && line.marker.is_none() && !line.is_stopped() && (is_phrase || line.is_caption())
}

/// A number like the clause's `own` in a form that the outline does not read: `[2.` or `> 2.`.
fn hides_sibling(own: &Line, line: &Line) -> bool {
    let plain = line.text.trim_start_matches(['[', '>', ' ']);
    let Some((own, marker)) = own.marker.as_deref().zip(Marker::parse(plain, true)) else { return false };
    let is_wrapped = plain.len() < line.text.len() && Marker::parse(plain, false).is_some();
    line.apart && marker.is_sibling_of(own) && is_wrapped
}

/// Words below an `item` that may go with its whole list: the line above was not full, or they say so.
fn ends_list(item: &Line, above: &Line, line: &Line) -> bool {
    let says_so = LIST_ENDINGS.iter().any(|words| line.text.starts_with(words));
    let next_word = line.text.split_whitespace().next().unwrap_or_default();
    let was_full = above.indent + above.text.len() + next_word.len() >= NARROWEST_WRAP;
    line.indent <= item.indent && above.text.ends_with([',', ';']) && (says_so || !was_full)
}

/// Whether a clause, however it is numbered, is the last of the items that go on with their parent's sentence.
fn is_last_of_list(text: &str, clauses: &[Clause], clause: &Clause) -> bool {
    let span = &clause.span.bytes;
    let earlier = &clauses[..clauses.partition_point(|other| other.span.bytes.start < span.start)];
    let Some(parent) = earlier.iter().rposition(|other| other.depth < clause.depth) else { return false };
    let words_before = |child: &Clause| text[..child.span.bytes.start].trim_end().trim_end_matches(['*', '_']);
    let joins =
        |words: &str| words.ends_with([':', ';', ',', '—']) || words.ends_with(" and") || words.ends_with(" or");
    let first = earlier.get(parent + 1).unwrap_or(clause);
    earlier[parent].span.bytes.end == span.end && (joins(words_before(first)) || joins(words_before(clause)))
}

/// A paragraph below an `item` that does not begin a sentence.
fn goes_on_after_item(item: &Line, above: &Line, line: &Line) -> bool {
    let is_parted = above.text.ends_with([',', ';']);
    let begins_paragraph = line.apart || above.is_long() || is_parted && line.indent < item.indent;
    begins_paragraph && (is_parted || line.text.starts_with(char::is_lowercase) && !above.text.ends_with(':'))
}

/// Whether a clause begins an attachment, or another series of numbers.
fn begins_afresh(text: &str, clause: &Clause) -> bool {
    let first = lines(&text[clause.span.bytes.clone()]).next();
    clause.number.as_deref() == Some("1")
        || first.and_then(|line| line.marker).is_some_and(|marker| marker.is_attachment())
}
