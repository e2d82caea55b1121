//! The lines of a text that have words, each with what its looks say about it.

use std::ops::Range;

use super::asides::{Comments, defined_label, marks_page_break, unveiled};
use super::marker::{EMPHASIS, Marker};

/// A line longer than this was not wrapped by hand, so it is a whole paragraph.
pub(super) const WRAP_WIDTH: usize = 120;
/// Indents, in columns.
const DEEPEST_RULE: usize = 3;
const CENTRED: usize = 24;
const LONGEST_CAPTION: usize = 12;
/// In bytes. A line that was wrapped by hand is longer.
pub(crate) const LONGEST_PLAIN_CAPTION: usize = 50;
/// In lines.
const LONGEST_FRONT_MATTER: usize = 200;
const SMALL_WORDS: [&str; 8] = ["with", "from", "upon", "into", "under", "that", "this", "these"];
/// No heading ends in one of these.
const JOINING_WORDS: [&str; 12] = ["a", "an", "the", "of", "to", "and", "or", "by", "for", "is", "that", "with"];
/// How the lines that follow a contract's last clause begin.
const CLOSINGS: &str = "in witness|as witness|witness the|signed by|signed for|signed as|signed on|signed and|signed at|\
    signed,|signature page|executed as|executed by|executed on|executed and|agreed and|agreed to|agreed by|accepted and|\
    accepted by|acknowledged and|for and on behalf|/s/|end of terms|remainder of page|remainder of this page|\
    the remainder of this page|this agreement has been entered into|this agreement is entered as of|\
    this agreement is executed|the parties have executed|the parties have signed|\
    yours sincerely|yours faithfully|very truly|fait à|ort, datum|本契約の成立|本契約締結の証";
/// Those that must be the whole line, or all that stands before its colon.
const CLOSING_LABELS: &str = "signed|signature|signatures|agreed|accepted|by|date|dated|the end|sincerely|unterschrift|\
    unterschriften|appendix|annex|schedule|exhibit|anhang|以上";
const CITING: [&str; 12] = [
    "section",
    "sections",
    "clause",
    "clauses",
    "article",
    "articles",
    "paragraph",
    "paragraphs",
    "subsection",
    "§",
    "version",
    "no.",
];

pub(crate) struct Line<'a> {
    /// Without its line end and the blank space before that.
    pub bytes: Range<usize>,
    pub indent: usize,
    /// Without its indent, bullet, frame or heading marks.
    pub text: &'a str,
    /// It begins a paragraph for certain.
    pub apart: bool,
    pub heading: Option<usize>,
    pub fenced: bool,
    /// A comment, with all its lines, or the definition of a link or a footnote. It is not read where it stands.
    pub aside: bool,
    /// Its number stands behind a bracket, a note or a tag.
    pub veiled: bool,
    /// The line below goes on in lower case.
    pub continued: bool,
    /// Boxed, since most lines have none and all of a text's lines are held at once.
    pub marker: Option<Box<Marker<'a>>>,
}

impl Line<'_> {
    /// Also in a text that has no blank lines between its paragraphs.
    pub fn begins_paragraph(&self, above: Option<&Line>) -> bool {
        self.apart || above.is_none_or(|above| above.is_stopped() || above.is_long() || above.is_caption())
    }

    pub fn is_long(&self) -> bool {
        self.text.chars().nth(WRAP_WIDTH).is_some()
    }

    /// A heading, marked as one or not.
    pub fn is_caption(&self) -> bool {
        let Some(marker) = &self.marker else { return self.heading.is_some() || is_caption(self.text) };
        // After a number, a few words without a stop are a heading in any case: "2. Governing law".
        let words = super::after_separator(marker.rest).trim_end_matches(EMPHASIS);
        let short = !self.continued && words.len() <= LONGEST_PLAIN_CAPTION && !words.contains(['.', ';', ':']);
        let phrase = short && words.starts_with(char::is_uppercase) && words.ends_with(char::is_alphabetic);
        self.heading.is_some() || (phrase || is_caption(marker.rest)) && !JOINING_WORDS.contains(&self.last_word())
    }

    fn last_word(&self) -> &str {
        self.text.trim_end_matches(EMPHASIS).rsplit(char::is_whitespace).next().unwrap_or_default()
    }

    /// It ends a sentence, or an item of a list.
    pub fn is_stopped(&self) -> bool {
        let joiner = ["and", "or", "and/or"].contains(&self.last_word());
        let text = if joiner { self.text.trim_end_matches(|c: char| c.is_alphabetic() || c == '/') } else { self.text };
        let text = text.trim_end_matches(|c: char| c.is_whitespace() || "*_\"”’)]".contains(c));
        text.ends_with(['.', ';', ':', '?', '!', '。', '；', '：'])
    }

    /// The next line goes on with this one's sentence, unless a number there proves otherwise.
    pub fn runs_on(&self) -> bool {
        !(self.is_stopped() || self.is_long() || self.is_caption())
    }

    /// A number after this line completes a cross-reference.
    pub fn cites(&self) -> bool {
        !self.is_caption() && is_citing(self.last_word())
    }

    /// It may be the first line of a signature block, or of whatever else ends the terms.
    pub fn is_closing(&self) -> bool {
        let words = self.text.trim_start_matches(|c: char| "*_[(".contains(c));
        let start = crate::caseless_key(&String::from_iter(words.chars().take(40).filter(|c| *c != '*')));
        let label = start.split(':').next().unwrap_or_default().trim_end_matches([',', '.', ' ']);
        let worded = CLOSINGS.split('|').any(|closing| start.starts_with(closing))
            || CLOSING_LABELS.split('|').any(|known| known == label);
        let blank = self.text.trim_end_matches('*').ends_with("_____") && !self.is_long();
        let goes_on = words.starts_with(char::is_lowercase) && !self.text.starts_with('[');
        !self.fenced && !goes_on && (worded || blank)
    }
}

/// Whether a number after this word is a cross-reference.
pub(crate) fn is_citing(word: &str) -> bool {
    CITING.iter().any(|known| known.eq_ignore_ascii_case(word))
}

/// A few words in capitals or title case, with no sentence after them.
pub(crate) fn is_caption(text: &str) -> bool {
    let text = text.trim_matches(|c: char| c.is_whitespace() || "*_.:-–—)".contains(c));
    if text.len() > 2 * WRAP_WIDTH
        || text.ends_with([',', ';', '。', '、'])
        || text.contains(". ")
        || text.contains(".*")
    {
        return false;
    }
    let lower = |word: &str| word.starts_with(char::is_lowercase) && word.len() > 3 && !SMALL_WORDS.contains(&word);
    let words = text.split_whitespace();
    text.trim_start_matches(['(', '（', '"', '“', '[']).starts_with(|c: char| c.is_alphabetic() && !c.is_lowercase())
        && words.clone().count() <= LONGEST_CAPTION
        && !words.clone().any(lower)
        && !words.last().is_some_and(|word| word.starts_with(char::is_lowercase))
}

/// An open code fence, by CommonMark's rules.
struct Fence {
    mark: char,
    len: usize,
    /// The indent of the list item's text, if it is in one. The fence ends with the item.
    margin: usize,
}

impl Fence {
    fn open(text: &str, indent: usize, item_margin: usize) -> Option<Self> {
        let mark = text.chars().next().filter(|c| matches!(c, '`' | '~'))?;
        let info = text.trim_start_matches(mark);
        let len = text.len() - info.len();
        let margin = if indent > item_margin + 3 { indent } else { item_margin };
        (len >= 3 && (mark == '~' || !info.contains('`'))).then_some(Self { mark, len, margin })
    }

    fn closed_by(&self, text: &str, indent: usize) -> bool {
        indent <= self.margin + 3 && text.len() >= self.len && text.trim_start_matches(self.mark).is_empty()
    }
}

/// What follows a Markdown list item's mark.
fn after_list_mark(text: &str) -> Option<&str> {
    let rest = text.trim_start_matches(|c: char| c.is_ascii_digit());
    let rest = if rest.len() < text.len() { rest.strip_prefix(['.', ')']) } else { rest.strip_prefix(['-', '*', '+']) };
    rest.filter(|rest| rest.starts_with([' ', '\t'])).map(str::trim_start)
}

fn is_rule(text: &str, marks: &[char]) -> bool {
    text.len() >= 3 && text.trim_start_matches(marks).is_empty()
}

/// 0 if `below` makes `text` a heading of the first level, 1 if of the second.
fn underline_level(text: &str, below: &str) -> Option<usize> {
    let (indent, rule) = unindent(below.trim_end());
    let covers = || indent <= DEEPEST_RULE || text.chars().nth(rule.len() + 1).is_none();
    ['=', '-'].iter().position(|mark| is_rule(rule, &[*mark])).filter(|_| covers())
}

/// The front pages of a filing end in `(ii)`, alone in the middle of a line.
fn is_page_number(marker: &Marker, indent: usize) -> bool {
    indent >= CENTRED && marker.is_bracketed() && marker.rest.is_empty()
}

/// What a text has where its pages ended: `<PAGE>`, `Page 3 of 9`, and `3` or `- 3 -` between blank lines.
fn is_page_break(text: &str, stands_alone: bool) -> bool {
    let is_number = |text: &str| (1..=3).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
    let begins = |word: &str| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    let is_footer = begins("page ") && text["page ".len()..].splitn(2, " of ").all(is_number);
    let is_tag = begins("<PAGE>") && text.len() < 16 || marks_page_break(text);
    stands_alone && is_number(text.trim_matches(['-', ' '])) || is_footer || is_tag
}

/// How long the YAML or TOML is that a Markdown file begins with.
pub fn front_matter(text: &str) -> usize {
    let mut lines = split(text).map(|line| (line.len(), line.trim_start_matches('\u{feff}').trim_end()));
    let (Some((first, fence @ ("---" | "+++"))), Some((second, field))) = (lines.next(), lines.next()) else {
        return 0;
    };
    let name = field.split_once([':', '=']).map_or("", |(name, _)| name.trim_end());
    if name.is_empty() || !name.chars().all(|c| c.is_ascii_alphanumeric() || "_-".contains(c)) {
        return 0;
    }
    let mut len = first + second;
    let closes = |(more, line): (usize, &str)| {
        len += more;
        line == fence || line == "..."
    };
    if lines.take(LONGEST_FRONT_MATTER).any(closes) { len } else { 0 }
}

fn split_heading(text: &str) -> (Option<usize>, &str) {
    let rest = text.trim_start_matches('#');
    match text.len() - rest.len() {
        level @ 1..=6 if rest.starts_with([' ', '\t']) => {
            let open = rest.trim_end_matches('#');
            (Some(level), if open.ends_with(' ') { open } else { rest }.trim())
        }
        _ => (None, text),
    }
}

/// Each with its line end, which is LF, CR LF, a bare CR or a form feed.
fn split(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let end = memchr::memchr3(b'\n', b'\r', b'\x0c', text.as_bytes());
        let end = end.map_or(text.len(), |at| at + if text[at..].starts_with("\r\n") { 2 } else { 1 });
        let line;
        (line, text) = text.split_at(end);
        (end > 0).then_some(line)
    })
}

/// A line's indent, and its text without that and without a frame of asterisks.
fn unindent(line: &str) -> (usize, &str) {
    let text = line.trim_start();
    let indent = line[..line.len() - text.len()].chars().map(|c| if c == '\t' { 4 } else { 1 }).sum();
    let framed = text.strip_prefix("* ").and_then(|text| text.strip_suffix(" *"));
    (indent, framed.map_or(text, str::trim))
}

#[derive(Default)]
struct Scanner {
    fence: Option<Fence>,
    item_margin: usize,
}

impl Scanner {
    fn is_fenced(&mut self, text: &str, indent: usize) -> bool {
        if let Some(fence) = self.fence.take().filter(|fence| indent >= fence.margin) {
            self.fence = (!fence.closed_by(text, indent)).then_some(fence);
            return true;
        }
        let (mut rest, mut column) = (text, indent);
        if indent < self.item_margin {
            self.item_margin = 0;
        }
        while let Some(inner) = after_list_mark(rest) {
            (rest, column) = (inner, indent + text.len() - inner.len());
            self.item_margin = column;
        }
        self.fence = Fence::open(rest, column, self.item_margin);
        self.fence.is_some()
    }
}

pub(crate) fn lines(whole: &str) -> impl Iterator<Item = Line<'_>> {
    let (mut scanner, mut next, mut after_break) = (Scanner::default(), front_matter(whole), true);
    let (mut lines, mut comments) = (split(&whole[next..]).peekable(), Comments::new(whole));
    std::iter::from_fn(move || {
        let mut after_page = false;
        loop {
            let raw = lines.next()?;
            next += raw.len();
            // A form feed that begins a line makes no blank one.
            if raw == "\u{c}" {
                after_page = true;
                continue;
            }
            let raw = raw.trim_start_matches('\u{feff}');
            let mut bytes = next - raw.len()..next - raw.len() + raw.trim_end().len();
            let (indent, text) = unindent(raw.trim_end());
            let fenced = !text.is_empty() && scanner.is_fenced(text, indent);
            // A typewriter underlines words with dashes on the next line. Markdown would not indent a rule so far.
            if !after_break && !fenced && indent > DEEPEST_RULE && is_rule(text, &['-', ' ']) {
                continue;
            }
            if text.is_empty() || !fenced && is_rule(text, &['-', '*', '=', ' ']) || text == "___" {
                after_break = true;
                continue;
            }
            if !fenced && is_page_break(text, after_break && lines.peek().is_none_or(|it| it.trim().is_empty())) {
                after_page = true;
                continue;
            }
            let comment = (!fenced).then(|| comments.end_of(text)).flatten();
            let is_comment = comment.is_some() && text.starts_with("<!--");
            if let Some(end) = comment {
                // What follows a comment that has its own lines is a line too.
                let rest = split(&whole[end..]).next().unwrap_or_default();
                let is_own_line = is_comment && !rest.trim().is_empty();
                bytes.end = if is_own_line { end } else { end + rest.trim_end().len() };
                next = end + if is_own_line { rest.len() - rest.trim_start().len() } else { rest.len() };
                lines = split(&whole[next..]).peekable();
            }
            if is_comment || !fenced && defined_label(text).is_some() {
                let (apart, fenced, continued) = (after_break, false, false);
                let (heading, marker) = (None, None);
                return Some(Line {
                    bytes,
                    indent,
                    text,
                    apart,
                    heading,
                    fenced,
                    aside: true,
                    veiled: false,
                    continued,
                    marker,
                });
            }
            // A sentence goes on over the end of a page.
            after_break &=
                !(after_page && text.starts_with(char::is_lowercase) && Marker::parse(text, false).is_none());
            // A note that was typed before a heading's marks leaves it a heading.
            let behind = unveiled(text).filter(|rest| split_heading(rest).0.is_some()).unwrap_or(text);
            let (mut heading, text) = if fenced { (None, text) } else { split_heading(behind) };
            let level = |below: &&str| underline_level(text, below);
            let may_be_underlined = after_break && !fenced && heading.is_none() && !text.ends_with(['.', ';']);
            if let Some(below) = lines.next_if(|below| may_be_underlined && level(below).is_some()) {
                (heading, bytes.end) = (level(&below).map(|level| level + 1), next + below.trim_end().len());
                next += below.len();
            }
            let bulleted = text.strip_prefix(['-', '*', '+', '•']).filter(|rest| rest.starts_with([' ', '\t']));
            let text = bulleted.map_or(text, str::trim_start);
            let parse = |text| Marker::parse(text, heading.is_some()).filter(|it| !is_page_number(it, indent));
            let open = if fenced { None } else { parse(text) };
            let veiled = !fenced && open.is_none();
            let marker = if veiled { unveiled(text).and_then(parse) } else { open }.map(Box::new);
            let veiled = veiled && marker.is_some();
            let apart =
                std::mem::replace(&mut after_break, heading.is_some()) || heading.is_some() || bulleted.is_some();
            let below = lines.peek().map_or("", |below| below.trim_start());
            let continued =
                !below.starts_with('(') && below.chars().find(|c| c.is_alphabetic()).is_some_and(char::is_lowercase);
            return Some(Line { bytes, indent, text, apart, heading, fenced, aside: false, veiled, continued, marker });
        }
    })
}
