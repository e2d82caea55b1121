//! How far a clause reaches for certain, and what a rewrite would delete beyond what its writer has read.
//!
//! The outline has to guess where a clause ends. If the next heading is damaged, the guess takes in another clause. So a
//! write may drop a paragraph only if its writer has read it. One who read on past the clause needs the numbers to prove that it belongs.

use std::ops::Range;

use rustc_hash::FxHashSet;

use crate::caseless_key;
use crate::outline::{Line, Marker, Next, after_separator, defined_label, is_citing, lines};
use crate::{Clause, Difference, Splice, apply};

/// A damaged heading's number is looked for in this many of a paragraph's first words.
const OPENING_WORDS: usize = 8;
/// And in this many of its bytes. A number and its caption are read from as many.
const OPENING_BYTES: usize = 256;
/// In bytes, with its brackets or stop.
const LONGEST_LABEL: usize = 10;
/// So many comments may stand between a heading and its first words.
const MOST_ASIDES: usize = 16;
/// Stands for the first paragraph in a copy of the text. There are more characters from here on than an outline has lines.
const FIRST_TAG: u32 = 0x1_0000;

type Bytes = Range<usize>;

/// A clause as lines, with the clauses around it.
pub(crate) struct Extent<'a> {
    text: &'a str,
    clauses: &'a [Clause],
    clause: &'a Clause,
    /// With offsets into the whole text.
    lines: Vec<Line<'a>>,
    /// This clause and those around it, each with its first line.
    around: Vec<(&'a Clause, Line<'a>)>,
}

impl<'a> Extent<'a> {
    pub fn new(text: &'a str, clauses: &'a [Clause], clause: &'a Clause) -> Self {
        let span = &clause.span.bytes;
        let placed =
            |line: Line<'a>| Line { bytes: span.start + line.bytes.start..span.start + line.bytes.end, ..line };
        let holds = |it: &&Clause| it.span.bytes.start <= span.start && span.end <= it.span.bytes.end;
        let first_line = |it: &'a Clause| Some((it, lines(&text[it.span.bytes.clone()]).next()?));
        let around = clauses.iter().filter(holds).filter_map(first_line).collect();
        Self { text, clauses, clause, lines: lines(&text[span.clone()]).map(placed).collect(), around }
    }

    fn is_listed(&self, line: &Line) -> bool {
        self.clauses.binary_search_by_key(&line.bytes.start, |it| it.span.bytes.start).is_ok()
    }

    /// The paragraphs, as ranges of lines.
    fn paragraphs(&self) -> Vec<Range<usize>> {
        let is_wrapped = self.lines.windows(2).any(|pair| pair[0].runs_on() && !pair[1].apart && pair[0].continued);
        let begins = |&at: &usize| {
            let (above, line) = (&self.lines[at - 1], &self.lines[at]);
            let goes_on = above.runs_on() || is_wrapped && above.is_stopped() && !above.is_long();
            line.apart || line.aside || above.aside || !goes_on || self.is_listed(line)
        };
        let mut start = 0;
        let ends = (1..self.lines.len()).filter(begins).chain([self.lines.len()]);
        ends.map(|end| std::mem::replace(&mut start, end)..end).filter(|it| !it.is_empty()).collect()
    }

    fn bytes(&self, lines: &Range<usize>) -> Bytes {
        self.lines[lines.start].bytes.start..self.lines[lines.end - 1].bytes.end
    }

    /// Whether a paragraph holds a clause's first words, and so has only headings above it.
    fn opens_body(&self, paragraph: &Range<usize>) -> bool {
        let above = self.lines[..paragraph.start].iter().rev().take(MOST_ASIDES).filter(|line| !line.aside);
        above.take(2).take_while(|line| line.is_caption()).any(|line| self.is_listed(line))
    }

    /// The places that would begin the next clause if they were not damaged: a number that the outline lacks, or a heading's marks.
    pub fn lost_headings(&self) -> Vec<Bytes> {
        let has_headings = self.around.iter().any(|(_, first)| first.heading.is_some());
        let is_awaited = |marker: &Marker| {
            let awaits = |(clause, first): &(&Clause, Line)| {
                let is_open = clause.next != Next::Follows || marker.is_inserted();
                // Markdown lets every item be written `1.`.
                let repeats = |own: &Marker| own.label == "1" && own.cited == marker.cited && !own.has_word();
                let fits = |own: &Marker| {
                    (!runs_on(marker) || runs_on(own)) && (is_open && marker.follows(own) || repeats(own))
                };
                first.marker.as_deref().is_some_and(fits)
            };
            self.around.iter().any(awaits)
        };
        let lost = |(index, line): (usize, &Line)| {
            let begins = index > 0 && (line.apart || !self.lines[index - 1].cites()) && !self.is_listed(line);
            let marks = has_headings.then(|| heading_marks(line, begins)).flatten();
            let at = marks.or_else(|| numbers(line, begins).find(|(_, marker)| is_awaited(marker)).map(|it| it.0))?;
            let start = line.text.as_ptr().addr() - self.text.as_ptr().addr() + at;
            let is_early = begins && marks.is_none() && is_early(line, at);
            let is_clause = self.clauses.binary_search_by_key(&start, |it| it.span.bytes.start).is_ok();
            (!is_clause).then_some(if is_early { line.bytes.start } else { start }..line.bytes.end)
        };
        self.lines.iter().enumerate().filter(|(_, line)| !line.fenced && !line.aside).filter_map(lost).collect()
    }

    /// The definitions of links and footnotes that a `new` text leaves out although they are still used, and the start of a
    /// comment that ends outside the clause.
    pub fn needed_asides(&self, new: &str) -> Vec<Bytes> {
        let span = &self.clause.span.bytes;
        let defined: FxHashSet<_> = lines(new).filter_map(|line| defined_label(line.text)).map(caseless_key).collect();
        let rest = [&self.text[..span.start], new, &self.text[span.end..]];
        let labels = || rest.iter().flat_map(|it| it.split('[').skip(1)).filter_map(|it| it.split_once(']'));
        let used = std::cell::LazyCell::new(|| FxHashSet::from_iter(labels().map(|(label, _)| caseless_key(label))));
        let is_needed = |line: &&Line| {
            let label = defined_label(line.text).map(caseless_key);
            line.aside && label.is_some_and(|label| !defined.contains(&label) && used.contains(&label))
        };
        let leaves_open = |text: &str| text.rfind("<!--").filter(|&at| !text[at..].contains("-->"));
        let opening = leaves_open(&self.text[span.clone()]).filter(|_| leaves_open(new).is_none());
        let comment = opening.filter(|_| self.text[span.end..].contains("-->")).map(|at| span.start + at..span.end);
        self.lines.iter().filter(is_needed).map(|line| line.bytes.clone()).chain(comment).collect()
    }

    /// Whether a line that begins no clause looks as if it should: it has a number like a neighbour's near its start, or
    /// begins with a label of an unknown kind.
    fn is_odd(&self, line: &Line) -> bool {
        let is_alike = |marker: &Marker| {
            self.around.iter().filter_map(|(_, first)| first.marker.as_deref()).any(|own| marker.is_sibling_of(own))
        };
        let word = line.text.split_whitespace().next().unwrap_or_default().trim_matches(['*', '_']);
        let is_label = word.len() <= LONGEST_LABEL
            && (word.starts_with(['(', '[']) && word.ends_with([')', ']']) && word.contains(char::is_alphanumeric)
                || word.contains(char::is_numeric) && word.contains(['.', ')']) && !word.contains(['$', '%'])
                || word.len() < 4 && word.ends_with(['.', ')']));
        let has_early = |(at, marker): (usize, Marker)| is_early(line, at) && is_alike(&marker);
        if line.aside {
            // A stray `<!--` hides all up to the next comment's end.
            return self.text[line.bytes.clone()].contains('\n');
        }
        !line.fenced && !self.is_listed(line) && (is_label || numbers(line, true).any(has_early))
    }

    /// Where the text ends that is part of the clause whatever became of the next heading.
    pub fn certain_end(&self) -> usize {
        let Some(own) = self.lines.first() else { return self.clause.span.bytes.end };
        let is_bounded = match self.clause.next {
            Next::Follows => true,
            Next::Missing => false,
            Next::None => own.heading.is_some() && self.around.iter().all(|(it, _)| it.next != Next::Missing),
        };
        let both = |line: &'_ Line<'a>| {
            own.marker
                .as_deref()
                .zip(line.marker.as_deref())
                .map(|(own, it)| (it.extends(own), it.is_sibling_of(own) || it.is_level_with(own)))
        };
        let last_part = self.lines.iter().rposition(|line| self.is_listed(line) && both(line).is_some_and(|it| it.0));
        let belongs = |paragraph: &Range<usize>| {
            let line = &self.lines[paragraph.start];
            let is_inner = line.indent > own.indent + 1 && own.marker.is_some()
                || own.heading.is_some_and(|own| line.heading.is_none_or(|it| it > own)) && self.is_listed(line);
            let is_sibling = both(line).is_some_and(|(extends, is_sibling)| is_sibling && !extends);
            let is_part = is_inner || self.is_listed(line) && !is_sibling && line.indent >= own.indent;
            // Where a number is missing, what follows may be the rest of that clause, with all its items.
            let is_whole = self.clause.next != Next::Missing;
            is_bounded || line.aside || self.opens_body(paragraph) && !self.is_listed(line) || is_whole && is_part
        };
        let is_proved = |paragraph: &Range<usize>| {
            let is_odd = |at: usize| {
                at > 0
                    && (at == paragraph.start || !is_bounded || !self.lines[at - 1].runs_on())
                    && self.is_odd(&self.lines[at])
            };
            last_part.is_some_and(|last| paragraph.start < last)
                || !paragraph.clone().any(is_odd) && (paragraph.start == 0 || belongs(paragraph))
        };
        self.paragraphs().into_iter().take_while(is_proved).last().map_or(own.bytes.end, |it| self.bytes(&it).end)
    }

    /// The paragraphs that some steps delete although their writer may never have seen them. One that the steps keep most
    /// of has been seen. `read` is what the writer has read.
    pub fn unread(&self, steps: &[Difference], read: Bytes) -> Vec<Bytes> {
        let (span, paragraphs) = (&self.clause.span.bytes, self.paragraphs());
        let trusted = if read.end <= span.start || span.end <= read.start {
            let opens =
                |it: &&Range<usize>| it.start == 0 || self.opens_body(it) && !self.is_listed(&self.lines[it.start]);
            let opening = paragraphs.iter().take_while(opens).last().map_or(span.end, |it| self.bytes(it).end);
            span.start..opening.min(self.certain_end())
        } else if read.end <= span.end {
            read
        } else {
            // Whoever has read past the end has not seen where the outline puts that.
            read.start..self.certain_end()
        };
        let outside = |Range { start, end }| [start..trusted.start.min(end), trusted.end.max(start)..end];
        let mut parts: Vec<Bytes> = paragraphs.iter().map(|it| self.bytes(it)).flat_map(outside).collect();
        parts.retain(|part| part.start < part.end && self.text[part.clone()].contains(char::is_alphanumeric));
        if parts.is_empty() { parts } else { dropped(self.text, parts, steps) }
    }
}

/// Where a line has the marks of a Markdown heading that something has pushed off its start.
fn heading_marks(line: &Line, begins: bool) -> Option<usize> {
    let mut rows = line.text.match_indices('#').map(|(at, _)| at).filter(|&at| !line.text[..at].ends_with('#'));
    rows.find(|&at| {
        let title = line.text[at..].trim_start_matches('#');
        let is_set = line.text.len() - at - title.len() > 1 || begins && at < 2 * LONGEST_LABEL;
        match title.strip_prefix(' ').and_then(|title| title.chars().next()) {
            // "Order # 12" has no heading.
            Some(first) => is_set || first.is_uppercase() || "*<“\"".contains(first),
            None => is_set && title.starts_with(|c: char| c.is_alphanumeric() && !c.is_lowercase()),
        }
    })
}

fn is_early(line: &Line, at: usize) -> bool {
    at < OPENING_BYTES && line.text[..at].split_whitespace().count() < OPENING_WORDS
}

/// Whether the words after a number go on with a sentence.
fn runs_on(marker: &Marker) -> bool {
    after_separator(marker.rest).starts_with(char::is_lowercase)
}

/// The numbers in a line that are not cited, each with its offset: those after a sentence's end, and if the line `begins`
/// a paragraph those among its first words.
fn numbers<'a>(line: &Line<'a>, begins: bool) -> impl Iterator<Item = (usize, Marker<'a>)> {
    let (text, mut words) = (line.text, 0);
    text.char_indices().filter_map(move |(at, c)| {
        let before = &text[..at];
        words += usize::from(c.is_whitespace());
        let is_inside = before.ends_with(char::is_numeric) || before.ends_with(char::is_alphabetic) && !c.is_numeric();
        if is_inside || !(c.is_alphanumeric() || "(（§".contains(c)) {
            return None;
        }
        let lead = before.trim_end_matches([' ', '*', '_', '[']);
        let lead = [" and", " or", " and/or"]
            .iter()
            .find_map(|joiner| lead.strip_suffix(joiner).filter(|it| it.ends_with(';')))
            .unwrap_or(lead);
        let ends_sentence = lead.strip_suffix(['.', '。', ':', ';']).is_some_and(|words| {
            !words.ends_with(char::is_numeric) || before.ends_with(' ') && words.len() > LONGEST_LABEL
        });
        let is_decimal = before.strip_suffix(['.', ',']).is_some_and(|digits| digits.ends_with(char::is_numeric));
        let is_early = begins
            && words < OPENING_WORDS
            && at < OPENING_BYTES
            && !is_decimal
            && !(c == '(' && before.ends_with(char::is_alphanumeric));
        let is_cited = || {
            lead[lead.floor_char_boundary(lead.len().saturating_sub(OPENING_BYTES))..]
                .rsplit(' ')
                .next()
                .is_some_and(is_citing)
        };
        let marker = (is_early || ends_sentence)
            .then(|| Marker::parse(&text[at..text.floor_char_boundary(at + OPENING_BYTES)], false))??;
        (!is_cited() && (at == 0 || !marker.has_word() || !runs_on(&marker))).then_some((at, marker))
    })
}

/// Those of some parts of a text, which are in order, that lose most of their letters. The steps are played on a copy in
/// which each letter says what part it is in.
fn dropped(text: &str, parts: Vec<Bytes>, steps: &[Difference]) -> Vec<Bytes> {
    let tag = |(at, c): (usize, char)| {
        let index = parts.partition_point(|part| part.end <= at);
        let is_counted = c.is_alphanumeric() && parts.get(index).is_some_and(|part| part.start <= at);
        char::from_u32(FIRST_TAG + index as u32).filter(|_| is_counted).unwrap_or(' ')
    };
    let blank = |step: &Difference| match step {
        Difference::Splice(it) | Difference::Restyle(it) => {
            Difference::Splice(Splice { insert: " ".repeat(it.insert.chars().count()), ..*it })
        }
        moved => moved.clone(),
    };
    let count = |tagged: &str| {
        let mut letters = vec![0_usize; parts.len()];
        tagged.chars().filter(|&c| c != ' ').for_each(|c| letters[(u32::from(c) - FIRST_TAG) as usize] += 1);
        letters
    };
    let tagged = String::from_iter(text.char_indices().map(tag));
    let (before, after) = (count(&tagged), count(&apply(&tagged, &Vec::from_iter(steps.iter().map(blank)))));
    (0..parts.len()).filter(|&index| 2 * after[index] <= before[index]).map(|index| parts[index].clone()).collect()
}
