//! The headings and numbered clauses of a contract in Markdown or plain text.
//!
//! A line's looks only make it a candidate ([`line`], [`marker`]). The numbers after it ([`sequence`]) and the lists
//! that are open before it ([`nesting`]) decide. The editor shows this outline too.

mod asides;
mod dates;
mod footers;
mod inline;
mod levels;
mod line;
mod marker;
mod nesting;
mod numerals;
mod ordinals;
mod sequence;
mod shown;

pub(crate) use asides::defined_label;
pub(crate) use inline::with_first_items;
pub use levels::is_division_word;
pub(crate) use levels::{level_word, names_attachment, names_division};
pub use line::front_matter;
pub(crate) use line::{LONGEST_PLAIN_CAPTION, Line, is_caption, is_citing, lines};
pub(crate) use marker::{Kind, Marker};
use nesting::{Candidate, LONGEST_GAP, Open, Taken};
pub(crate) use numerals::{is_digit, is_numeral};
use sequence::Reading;

use crate::Span;
use crate::span::Ruler;

/// Not counting blank ones. Each takes some hundred bytes, however short it is.
pub const MOST_OUTLINED_LINES: usize = 250_000;
const LONGEST_TITLE: usize = 100;
const OPENING_WORDS: usize = 8;

/// A Markdown heading or a numbered clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clause {
    /// Finds this clause and no other: its number or else its title, with more if that stands twice.
    pub name: String,
    /// As a lawyer would cite it: `14`, `14.2`, `14.2(a)`, `III`, `Exhibit B`.
    pub number: Option<String>,
    /// Its heading, or else its first words.
    pub title: String,
    /// How many clauses enclose it.
    pub depth: usize,
    /// A heading without a number, a part or an attachment, rather than a clause proper.
    pub gathers: bool,
    /// From the start of its first line to the end of its last sub-clause, without the blank space after that.
    pub span: Span,
    pub(crate) next: Next,
    /// The kind of its list, and its place there.
    pub(crate) count: Option<(Kind, u32)>,
    /// It is a Word document's, so its number may not be in the text.
    pub(crate) is_word: bool,
    /// Markdown counts its list, which has one number on every item.
    pub(crate) is_counted: bool,
    /// Its list is counted, but the `1.` on each item may mean "first".
    pub may_be_ordinal: bool,
}

/// What a clause's list has of the number after its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Follows,
    /// It skips that number or repeats this one, so another clause may be hidden in this one.
    Missing,
    /// The clause is the last, or has no number.
    None,
}

struct Builder<'a, 'b> {
    ruler: Ruler<'a>,
    clauses: Vec<Clause>,
    /// The clauses that enclose the present line, outermost first.
    open: Vec<Open<'a, 'b>>,
    taken: Taken<'a>,
    /// Where the last text ended, but for a caption that stands over what follows.
    end: usize,
    /// Where the last sentence or heading ended. A signature block often begins with bare names after that.
    prose_end: usize,
}

/// Whether a text has few enough lines to have an [`outline`].
pub fn can_outline(text: &str) -> bool {
    text.len() <= MOST_OUTLINED_LINES || lines(text).nth(MOST_OUTLINED_LINES).is_none()
}

/// The headings and numbered clauses of a text, in document order. There are none unless it [`can_outline`].
pub fn outline(text: &str) -> Vec<Clause> {
    read(text, true)
}

/// As release 492499d6 read it, which took dates for items. The files that it sent have those numbers.
pub fn outline_counting_dates(text: &str) -> Vec<Clause> {
    read(text, false)
}

fn read(text: &str, knows_dates: bool) -> Vec<Clause> {
    let mut lines: Vec<Line> = lines(text).take(MOST_OUTLINED_LINES + 1).collect();
    if lines.len() > MOST_OUTLINED_LINES {
        return Vec::new();
    }
    lines.retain(|line| !line.aside);
    if knows_dates {
        dates::without_dates(&mut lines);
    }
    shown::count_on(&mut lines, knows_dates);
    let lines = with_first_items(text, footers::without_footers(lines));
    let readings = sequence::readings(&lines);
    let last_heading = lines.iter().rposition(|line| line.heading.is_some() && line.marker.is_none()).unwrap_or(0);
    let mut builder = Builder {
        ruler: Ruler::new(text),
        clauses: Vec::new(),
        open: Vec::new(),
        taken: Taken::default(),
        end: 0,
        prose_end: 0,
    };
    for (index, (line, readings)) in lines.iter().zip(&readings).enumerate() {
        let (above, below) = (lines[..index].last(), lines.get(index + 1));
        let place = line.marker.as_deref().and_then(|marker| {
            Candidate { line, marker, readings, above, open: &builder.open, taken: &builder.taken }.place()
        });
        match (place, line.heading) {
            (Some((reading, depth)), _) => builder.begin(line, Some(reading), depth, below),
            (None, Some(level)) => {
                let encloses =
                    |open: &Open| open.line.heading.map_or(open.is_division() && level > 1, |outer| outer < level);
                builder.begin(line, None, builder.depth_within(encloses), below);
            }
            (None, None) => builder.go_on(line, above, below, index < last_heading),
        }
    }
    builder.close_from(0, builder.end);
    builder.note_sequels();
    crate::lookup::name_clauses(&mut builder.clauses);
    builder.clauses
}

impl<'a, 'b> Builder<'a, 'b> {
    /// The depth just inside the innermost open clause that `stays`.
    fn depth_within(&self, stays: impl Fn(&Open) -> bool) -> usize {
        self.open.iter().rposition(stays).map_or(0, |depth| depth + 1)
    }

    fn note_sequels(&mut self) {
        for (&(outer, style, place), clauses) in &self.taken {
            let gap = (0..=LONGEST_GAP).find(|gap| self.taken.contains_key(&(outer, style, place + 1 + gap)));
            let next = gap.map_or(Next::None, |gap| if gap == 0 { Next::Follows } else { Next::Missing });
            // Where a list starts again, the heading of its second parent may be lost.
            let sequels = self.taken.get(&(outer, style, place + 1)).filter(|_| outer.is_none());
            for &index in clauses {
                // That hides nothing in an outermost clause whose own sequel comes next, as after a page of numbered steps.
                let end = self.clauses[index].span.bytes.end;
                let below = self.clauses.partition_point(|it| it.span.bytes.start < end);
                let is_clear = clauses.len() == 1 || sequels.is_some_and(|it| it.binary_search(&below).is_ok());
                self.clauses[index].next = if is_clear { next } else { Next::Missing };
            }
        }
    }

    fn close_from(&mut self, depth: usize, end: usize) {
        for open in self.open.drain(depth..) {
            let span = &mut self.clauses[open.clause].span;
            (span.bytes.end, span.chars.end) = (end, self.ruler.chars_before(end));
        }
    }

    fn begin(&mut self, line: &'b Line<'a>, reading: Option<Reading<'a>>, depth: usize, below: Option<&Line>) {
        // Where the numbers start again, the captions above belong to the new part.
        let afresh = depth < self.open.len() && reading.is_some_and(|reading| reading.place == 1);
        self.close_from(depth, if afresh { self.prose_end } else { self.end });
        let parent = self.open.last().filter(|open| open.reading.is_some() && !open.is_division());
        let marker = line.marker.as_deref().zip(reading);
        let item = marker.is_some_and(|(marker, reading)| is_item(line, marker, &reading, parent));
        let label = |marker: &Marker| marker.shown.map_or_else(|| marker.label.to_owned(), |shown| shown.to_string());
        let number =
            marker.map(|(marker, _)| match parent.and_then(|open| self.clauses[open.clause].number.as_ref()) {
                parent if item => format!("{}({})", parent.map_or("", String::as_str), label(marker)),
                _ if marker.is_division() => marker.cited.split_whitespace().collect::<Vec<_>>().join(" "),
                _ => label(marker),
            });
        let mut title = title(marker.map_or(line.text, |(marker, _)| marker.rest), line.is_caption());
        if title.is_empty() && marker.is_some() {
            // Filings put the title on the line below `ARTICLE III`.
            let caption =
                below.filter(|below| below.marker.is_none() && below.heading.is_none() && is_caption(below.text));
            let cited =
                marker.map(|(marker, _)| marker).filter(|marker| marker.is_division()).map(|marker| marker.cited);
            title = self::title(caption.map(|below| below.text).or(cited).unwrap_or_default(), true);
        }
        let span = self.ruler.span(line.bytes.start..line.bytes.start);
        if let Some(Reading { style, place, .. }) = reading {
            let outer = self.open.last().map(|open| open.clause);
            self.taken.entry((outer, style, place)).or_default().push(self.clauses.len());
        }
        let gathers = marker.is_none_or(|(marker, _)| marker.is_division());
        self.open.push(Open { clause: self.clauses.len(), line, reading, item });
        self.clauses.push(Clause {
            name: String::new(),
            number,
            title,
            depth,
            gathers,
            span,
            next: Next::None,
            count: reading.map(|reading| (reading.style.kind(), reading.place)),
            is_word: false,
            is_counted: marker.is_some_and(|(marker, _)| marker.shown.is_some()),
            may_be_ordinal: marker.is_some_and(|(marker, _)| marker.is_doubtful),
        });
        (self.end, self.prose_end) = (line.bytes.end, line.bytes.end);
    }

    /// Takes a line that begins no clause, but may end some.
    fn go_on(&mut self, line: &Line, above: Option<&Line>, below: Option<&Line>, headings_follow: bool) {
        let Some((above, innermost)) = above.zip(self.open.last()) else { return };
        let under_heading = above.bytes == innermost.line.bytes && above.is_caption();
        let begins_paragraph =
            line.apart || above.is_long() || above.is_stopped() && line.indent < innermost.line.indent;
        let more_terms = match innermost.reading {
            Some(_) => self.open.iter().any(|open| open.goes_on() && !open.is_division()),
            None => {
                headings_follow && !line.text.get(..10).is_some_and(|start| start.eq_ignore_ascii_case("in witness"))
            }
        };
        if !under_heading && !more_terms && (line.apart || !above.runs_on()) && line.is_closing() {
            let depth = self.depth_within(|open| {
                open.is_division() || open.clause == 0 && open.reading.is_none() && open.line.heading == Some(1)
            });
            self.close_from(depth, self.prose_end);
        } else if begins_paragraph {
            let holds = |open: &Open| {
                !open.item
                    || open.goes_on()
                    || open.line.is_caption() && open.line.heading.is_some()
                    || line.indent > open.line.indent
            };
            let captioned = |open: &Open| under_heading && open.line.bytes == above.bytes;
            self.close_from(self.depth_within(|open| holds(open) || captioned(open)), self.end);
        }
        // A disclaimer in capitals that was wrapped by hand is no row of captions.
        let goes_on = !begins_paragraph && !above.is_stopped() && self.prose_end == above.bytes.end;
        let caption = is_caption(line.text) && line.text.len() <= LONGEST_PLAIN_CAPTION && !under_heading && !goes_on;
        let stands_over = caption
            && line.apart
            && below.is_some_and(|below| below.apart)
            && !line.is_stopped()
            && !line.text.contains(|c: char| c.is_lowercase() || c.is_numeric());
        // Japanese drafting puts a clause's title in brackets on the line above its number.
        let titles_next = line.text.starts_with('（')
            && line.text.ends_with('）')
            && below.is_some_and(|below| below.marker.is_some());
        self.end = if stands_over || titles_next { self.end } else { line.bytes.end };
        self.prose_end = if caption { self.prose_end } else { line.bytes.end };
    }
}

/// `(a)` always is. `1.` and `A.` are inside a clause, but `1.` is not inside `ARTICLE II`, where it is cited alone.
fn is_item(line: &Line, marker: &Marker, reading: &Reading, parent: Option<&Open>) -> bool {
    let digits = reading.style.counting.is_numeric();
    let listed = match parent {
        Some(open) => {
            !digits || open.item || open.reading.is_some_and(|own| own.style.counting == numerals::Counting::Digits)
        }
        None => !digits && !line.is_caption(),
    };
    !marker.has_word()
        && reading.style.stem.is_empty()
        && (listed || reading.style.form == ")" && (parent.is_some() || marker.is_bracketed()))
}

/// Without the marks that set a title off from its number.
pub(crate) fn after_separator(rest: &str) -> &str {
    rest.trim_start_matches(|c: char| c.is_whitespace() || "\\.):*_-–—）．、：".contains(c))
}

fn title(rest: &str, caption: bool) -> String {
    let plain: String = after_separator(rest).chars().filter(|&c| c != '*').take(2 * LONGEST_TITLE).collect();
    let bracketed = plain.strip_prefix(['（', '【']).and_then(|inner| inner.split_once(['）', '】']));
    if let Some((title, _)) = bracketed {
        return title.to_owned();
    }
    let ends = |&(at, mark): &(usize, &str)| !plain[at + mark.len()..].starts_with(|c: char| c.is_ascii_digit());
    let end = plain.match_indices(['.', ':', '。']).find(ends).filter(|_| !caption).map_or(plain.len(), |(at, _)| at);
    let words: Vec<&str> = plain[..end].trim_end_matches(['.', ':', '_']).split_whitespace().collect();
    if caption || plain[..end].chars().count() <= LONGEST_TITLE {
        return words.join(" ");
    }
    words[..words.len().min(OPENING_WORDS)].join(" ").chars().take(LONGEST_TITLE).collect::<String>() + "…"
}
