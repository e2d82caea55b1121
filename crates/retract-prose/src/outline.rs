//! The headings and numbered clauses of a contract in Markdown or plain text.

use crate::Span;
use crate::span::Ruler;

const LONGEST_TITLE: usize = 100;
const OPENING_WORDS: usize = 8;
const EMPHASIS: [char; 2] = ['*', '_'];

/// A Markdown heading or a numbered clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clause {
    /// Finds this clause and no other: its number or else its title, with more if that stands twice.
    pub name: String,
    /// As a lawyer would cite it: `14`, `14.2`, `14.2(a)`.
    pub number: Option<String>,
    /// Its heading, or else its first words.
    pub title: String,
    /// How many clauses enclose it.
    pub depth: usize,
    /// From the start of its first line to the end of its last sub-clause, without the blank space after that.
    pub span: Span,
}

/// How the items of a list are counted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Counting {
    Digits,
    Letters,
    Capitals,
    Roman,
}

/// What begins a clause's first line.
#[derive(Clone, Copy)]
struct Marker<'a> {
    heading: Option<usize>,
    /// `14.2`, or for an item the `a` of `(a)`.
    label: Option<&'a str>,
    item: Option<Counting>,
}

struct Builder<'a> {
    clauses: Vec<Clause>,
    /// The clauses that enclose the present line, outermost first.
    open: Vec<(usize, Marker<'a>)>,
    /// Where the last text ended, in bytes and in scalar values.
    end: (usize, usize),
}

/// The headings and numbered clauses of a text, in document order.
pub fn outline(text: &str) -> Vec<Clause> {
    let mut builder = Builder { clauses: Vec::new(), open: Vec::new(), end: (0, 0) };
    let mut ruler = Ruler::new(text);
    let (mut next, mut fenced, mut after_blank) = (0, false, true);
    let mut lines = lines(text).peekable();
    while let Some(whole) = lines.next() {
        let line = whole.trim_start_matches('\u{feff}');
        next += whole.len();
        let (start, line) = (next - line.len(), line.trim_end());
        if line.is_empty() || is_rule(line, &['-', '*', '_', ' ']) {
            after_blank = true;
            continue;
        }
        fenced ^= line.trim_start().starts_with("```") || line.trim_start().starts_with("~~~");
        let underlined = lines.peek().filter(|_| after_blank).and_then(|below| underline(below.trim_end()));
        match builder.marker(line, underlined).filter(|_| !fenced) {
            Some((marker, rest)) => builder.begin(marker, rest, ruler.span(start..start)),
            None if after_blank && !line.starts_with([' ', '\t']) => builder.close_within(|open| open.item.is_none()),
            None => {}
        }
        builder.end = (start + line.len(), ruler.chars_before(start + line.len()));
        after_blank = false;
    }
    builder.close_from(0);
    crate::lookup::name_clauses(&mut builder.clauses);
    builder.clauses
}

/// Each with its line end, which is LF, CR LF or a bare CR.
fn lines(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let end = memchr::memchr2(b'\n', b'\r', text.as_bytes());
        let end = end.map_or(text.len(), |at| at + if text[at..].starts_with("\r\n") { 2 } else { 1 });
        let line;
        (line, text) = text.split_at(end);
        (end > 0).then_some(line)
    })
}

impl<'a> Builder<'a> {
    /// The marker that a line starts with, and the rest of the line.
    fn marker(&self, line: &'a str, underlined: Option<usize>) -> Option<(Marker<'a>, &'a str)> {
        let indented = line.starts_with("  ") || line.starts_with('\t');
        let line = line.trim_start();
        let (heading, line) = match line.trim_start_matches('#') {
            rest if rest.starts_with([' ', '\t']) && line.len() - rest.len() <= 6 => {
                (Some(line.len() - rest.len()), rest.trim_start().trim_end_matches(" #"))
            }
            _ => (underlined, line),
        };
        let bare = line.trim_start_matches(EMPHASIS);
        if let Some((label, rest)) = numbered(bare, heading.is_some()) {
            // A plain list inside a numbered section counts from one again, so it is not a sibling of that section.
            let nested = |(_, open): &(_, Marker)| open.label.is_some() && (indented || open.heading.is_some());
            let listed = heading.is_none() && !label.contains('.') && self.open.iter().any(nested);
            return Some((Marker { heading, label: Some(label), item: listed.then_some(Counting::Digits) }, rest));
        }
        if heading.is_some() {
            return Some((Marker { heading, label: None, item: None }, line));
        }
        let (label, rest) = bare.strip_prefix('(')?.split_once(')').filter(|(_, rest)| ends_marker(rest))?;
        Some((Marker { heading, label: Some(label), item: Some(self.counting(label)?) }, rest))
    }

    fn counting(&self, label: &str) -> Option<Counting> {
        // `(i)` is a letter only after `(h)`, and likewise `(v)` and `(x)`.
        let continues_letters = |(_, open): &(_, Marker)| match (open.label.map(str::as_bytes), label.as_bytes()) {
            (Some([before]), [letter]) => open.item == Some(Counting::Letters) && before + 1 == *letter,
            _ => false,
        };
        match label.as_bytes() {
            [] => None,
            digits if digits.len() <= 3 && digits.iter().all(u8::is_ascii_digit) => Some(Counting::Digits),
            _ if self.open.iter().any(continues_letters) => Some(Counting::Letters),
            roman if roman.len() <= 7 && roman.iter().all(|byte| b"ivx".contains(byte)) => Some(Counting::Roman),
            [b'a'..=b'z'] => Some(Counting::Letters),
            [b'A'..=b'Z'] => Some(Counting::Capitals),
            _ => None,
        }
    }

    fn close_from(&mut self, depth: usize) {
        for (index, _) in self.open.drain(depth..) {
            let span = &mut self.clauses[index].span;
            (span.bytes.end, span.chars.end) = self.end;
        }
    }

    /// Closes the clauses inside the innermost one that `stays`.
    fn close_within(&mut self, stays: impl Fn(&Marker) -> bool) {
        self.close_from(self.open.iter().rposition(|(_, open)| stays(open)).map_or(0, |depth| depth + 1));
    }

    fn begin(&mut self, marker: Marker<'a>, rest: &str, span: Span) {
        let number = if marker.item.is_some() {
            if let Some(sibling) = self.open.iter().position(|(_, open)| open.item == marker.item) {
                self.close_from(sibling);
            }
            let parent = self.open.last().and_then(|(index, _)| self.clauses[*index].number.as_deref());
            marker.label.map(|label| format!("{}({label})", parent.unwrap_or_default()))
        } else {
            self.close_within(|open| open.encloses(&marker));
            marker.label.map(str::to_owned)
        };
        let title = title(rest, marker.heading.is_some());
        self.clauses.push(Clause { name: String::new(), number, title, depth: self.open.len(), span });
        self.open.push((self.clauses.len() - 1, marker));
    }
}

impl Marker<'_> {
    /// Numbers decide where both have one, since heading levels are often uneven.
    fn encloses(&self, inner: &Marker) -> bool {
        match (self.label, inner.label) {
            _ if self.item.is_some() => false,
            (Some(outer), Some(inner)) => inner.strip_prefix(outer).is_some_and(|rest| rest.starts_with('.')),
            _ => self.heading.is_some_and(|outer| inner.heading.is_none_or(|inner| outer < inner)),
        }
    }
}

fn is_rule(line: &str, marks: &[char]) -> bool {
    line.len() >= 3 && line.trim_start_matches(marks).is_empty()
}

/// The level of the heading that this line underlines.
fn underline(line: &str) -> Option<usize> {
    ['=', '-'].iter().position(|mark| is_rule(line, &[*mark])).map(|index| index + 1)
}

fn ends_marker(rest: &str) -> bool {
    rest.trim_start_matches(['.', ')', ':', '*', '_']).chars().next().is_none_or(char::is_whitespace)
}

/// Without a leading "Section", "Clause", "Article" or "§".
pub(crate) fn without_prefix(text: &str) -> &str {
    let after = |word: &str| text.split_at_checked(word.len()).filter(|(start, _)| start.eq_ignore_ascii_case(word));
    ["section", "clause", "article", "§"].into_iter().find_map(after).map_or(text, |(_, rest)| rest.trim_start())
}

/// The `14.2` that a text starts with, and the rest.
pub(crate) fn leading_number(text: &str) -> Option<(&str, &str)> {
    let end = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let number = text[..end].trim_end_matches('.');
    let parts_fit = number.split('.').all(|part| (1..=5).contains(&part.len()));
    parts_fit.then(|| text.split_at(number.len()))
}

/// A clause's number. In running text a bare `30` is none, nor is the `1.5` of "1.5 times the fees".
fn numbered(line: &str, heading: bool) -> Option<(&str, &str)> {
    let (number, rest) = leading_number(without_prefix(line)).filter(|(_, rest)| ends_marker(rest))?;
    let dotted = rest.trim_start_matches(EMPHASIS).starts_with(['.', ')']);
    let cited = !line.starts_with(number);
    let starts_sentence = !rest.trim_start().starts_with(|c: char| c.is_lowercase() || c == '(');
    (heading || (dotted && !cited) || ((dotted || number.contains('.')) && starts_sentence)).then_some((number, rest))
}

fn title(rest: &str, heading: bool) -> String {
    let rest = rest.trim_start_matches(|c: char| c.is_whitespace() || ".):*_-–—".contains(c));
    let plain: String = rest.chars().filter(|&c| c != '*').take(2 * LONGEST_TITLE).collect();
    let ends = |&(at, mark): &(usize, &str)| !plain[at + mark.len()..].starts_with(|c: char| c.is_ascii_digit());
    let end = plain.match_indices(['.', ':']).find(ends).filter(|_| !heading).map_or(plain.len(), |(at, _)| at);
    let words: Vec<&str> = plain[..end].trim_end_matches(['.', ':', '_']).split_whitespace().collect();
    if heading || end <= LONGEST_TITLE {
        return words.join(" ");
    }
    words[..words.len().min(OPENING_WORDS)].join(" ") + "…"
}
