//! Which of Markdown's marks belong together, and which parts of a text are not prose.

use std::ops::Range;

use memchr::memmem;
use rustc_hash::FxHashSet;

use crate::fold::mark_len;
use crate::links::{Link, links_near, tag_pairs_near};
use crate::outline::{front_matter, lines};
use crate::words::is_letter;

/// In bytes. Marks that are further apart are not taken for a pair.
const REACH: usize = 4_096;

/// What the marks of an emphasis or a code span are made of. Two tildes strike words through.
const SIGNS: [char; 4] = ['*', '_', '`', '~'];

/// The marks around an emphasis, a code span, a link's words or an inline tag's.
#[derive(Clone)]
pub(crate) struct Pair {
    pub opening: Range<usize>,
    pub closing: Range<usize>,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    /// With the length of its mark.
    Emphasis(usize),
    Strike,
    Code,
    Link,
    Tag,
}

/// The pairs that may reach into a part of a text, outer ones first.
pub(crate) fn pairs_near(text: &str, part: &Range<usize>) -> Vec<Pair> {
    let Range { start, end } = reach_of(text, part);
    // Only a link or a tag reaches over a blank line.
    let above = memmem::rfind(&text.as_bytes()[start..part.start], b"\n\n").map_or(start, |by| start + by + 1);
    let below = memmem::find(&text.as_bytes()[part.end..end], b"\n\n").map_or(end, |by| part.end + by + 1);
    pairs_in(text, part, above..below, verbatim_near)
}

fn reach_of(text: &str, part: &Range<usize>) -> Range<usize> {
    text.floor_char_boundary(part.start.saturating_sub(REACH))..text.floor_char_boundary(part.end + REACH)
}

fn pairs_in(
    text: &str,
    part: &Range<usize>,
    near: Range<usize>,
    verbatim: impl Fn(&str, Range<usize>) -> Vec<Range<usize>>,
) -> Vec<Pair> {
    let pair = |kind| move |Link { opening, closing }| Pair { opening, closing, kind };
    let links = links_near(text, part).into_iter().map(pair(Kind::Link));
    let mut pairs = Vec::from_iter(links.chain(tag_pairs_near(text, part).into_iter().map(pair(Kind::Tag))));
    pairs.retain(|link| link.opening.start <= near.end && near.start <= link.closing.end);
    if pairs.is_empty() && !text[near.clone()].contains(SIGNS) {
        return pairs;
    }
    let first = pairs.iter().map(|link| link.opening.start).fold(near.start, usize::min);
    let verbatim = verbatim(&text[..reach_of(text, part).end], first..near.end);
    let (mut open, mut last) = (Vec::<Range<usize>>::new(), near.start);
    pairs.retain(|link| !is_inside(&verbatim, link.opening.start));
    for (at, _) in text[near.clone()].match_indices(SIGNS).map(|(by, mark)| (near.start + by, mark)) {
        let mark = at..at + mark_len(text, at).max(strike_len(text, at));
        if mark.is_empty() || is_inside(&verbatim, at) {
            continue;
        }
        if ends_paragraph(&text[std::mem::replace(&mut last, at)..at]) {
            open.clear();
        }
        for mark in parted(text, mark, &mut open) {
            if let Some(depth) = open.iter().rposition(|opening| text[opening.clone()] == text[mark.clone()]) {
                let kind = match text.as_bytes()[at] {
                    b'`' => Kind::Code,
                    b'~' => Kind::Strike,
                    _ => Kind::Emphasis(mark.len()),
                };
                pairs.extend(open.drain(depth..).next().map(|opening| Pair { opening, closing: mark, kind }));
            } else if text[mark.end..].starts_with(|next: char| {
                !next.is_whitespace() && (is_letter(next) || !text[..at].ends_with(is_letter))
            }) {
                open.push(mark);
            }
        }
    }
    pairs.sort_by_key(|pair| pair.opening.start);
    pairs
}

/// Like [`mark_len`], for the mark of struck words. A quote must spell that out, since it changes what a reader understands.
fn strike_len(text: &str, at: usize) -> usize {
    let is_two = text[at..].strip_prefix("~~").is_some_and(|rest| !rest.starts_with('~'));
    if is_two && !text[..at].ends_with(['~', '\\']) { 2 } else { 0 }
}

/// Whether any of a mark of emphasis, code or struck words is in `part`. Signs that a reader sees, as in a blank, are not.
pub(crate) fn has_mark(text: &str, part: &Range<usize>) -> bool {
    // A mark has at most three signs, so it may begin two bytes earlier.
    let from = text.floor_char_boundary(part.start.saturating_sub(2));
    let mut signs = text[from..part.end].match_indices(SIGNS).map(|(by, _)| from + by);
    let reaches_in = |at| part.start.max(at) < at + mark_len(text, at).max(strike_len(text, at));
    !part.is_empty() && signs.any(reaches_in)
}

/// The rows of signs that look like marks but have no partner. They may be seen, as in `20__` and `[***]`.
pub(crate) fn lone_marks(text: &str) -> FxHashSet<&str> {
    let pairs = pairs_near(text, &(0..text.len()));
    let paired: FxHashSet<usize> = pairs.iter().flat_map(|pair| [pair.opening.start, pair.closing.start]).collect();
    let signs = text.match_indices(['*', '_']).map(|(at, _)| at).filter(|at| !paired.contains(at));
    signs.map(|at| &text[at..at + mark_len(text, at)]).filter(|mark| !mark.is_empty()).collect()
}

/// Where a text has a mark with no more of its signs beside it. It is read once, however many places are asked about.
pub(crate) struct Rows<'a> {
    mark: &'a str,
    text: &'a str,
    starts: Vec<usize>,
}

impl<'a> Rows<'a> {
    pub fn of(mark: &'a str, text: &'a str) -> Self {
        let mut rows = Self { mark, text, starts: Vec::new() };
        let places = text.match_indices(mark).map(|(at, _)| at);
        rows.starts = places.filter(|&at| rows.is_at(at, &(0..text.len()))).collect();
        rows
    }

    /// A longer row counts if `part` has just that much of it.
    pub fn has_one_in(&self, part: &Range<usize>) -> bool {
        let next = self.starts.get(self.starts.partition_point(|&at| at < part.start)).copied();
        let places = [next, Some(part.start), part.end.checked_sub(self.mark.len())];
        places.into_iter().flatten().any(|at| self.is_at(at, part))
    }

    fn is_at(&self, at: usize, within: &Range<usize>) -> bool {
        let is_sign = |at: usize| within.contains(&at) && self.text.as_bytes()[at] == self.mark.as_bytes()[0];
        let end = at + self.mark.len();
        (at..end).all(is_sign) && !is_sign(end) && !at.checked_sub(1).is_some_and(is_sign)
    }
}

/// Three marks in a row can be two of different pairs, as in `***a** b*` and `*a **b***`. Parts such a row, whether it is
/// the closing `mark` or the last that is `open`.
fn parted(text: &str, mark: Range<usize>, open: &mut Vec<Range<usize>>) -> Vec<Range<usize>> {
    let may_close = !text[..mark.start].ends_with(char::is_whitespace) && !text[mark.clone()].starts_with('`');
    let alike = |last: &Range<usize>| may_close && text.as_bytes()[last.start] == text.as_bytes()[mark.start];
    match open.last().cloned().filter(alike) {
        Some(last) if last.len() < mark.len() && mark.len() == 3 => {
            return vec![mark.start..mark.start + last.len(), mark.start + last.len()..mark.end];
        }
        Some(last) if mark.len() < last.len() && last.len() == 3 => {
            open.pop();
            open.extend([last.start..last.end - mark.len(), last.end - mark.len()..last.end]);
        }
        _ => {}
    }
    vec![mark]
}

fn ends_paragraph(between: &str) -> bool {
    between.split_inclusive('\n').skip(1).any(|line| line.ends_with('\n') && line.trim().is_empty())
}

/// Whether a backslash that escapes the next character ends at `at`.
pub(crate) fn is_escaped(text: &str, at: usize) -> bool {
    text[..at].ends_with('\\') && mark_len(text, at - 1) == 1
}

/// `part` with the marks at its edges that go with its words, or `None` if it would still have only one of a pair.
pub(crate) fn with_marks(text: &str, part: &Range<usize>) -> Option<Range<usize>> {
    let mut part = part.start - usize::from(is_escaped(text, part.start))..part.end;
    let mut pairs = pairs_near(text, &part);
    pairs.sort_by_key(|pair| pair.closing.start - pair.opening.start);
    for Pair { opening, closing, .. } in pairs {
        let holds = |mark: &Range<usize>| part.start < mark.end && mark.start < part.end;
        if part.start <= opening.end && closing.start <= part.end {
            part = part.start.min(opening.start)..part.end.max(closing.end);
        } else if holds(&opening) || holds(&closing) {
            return None;
        }
    }
    Some(part)
}

/// The same place outside the marks that stand at it, for text that is to go `before` its words, or else after them.
pub(crate) fn past_marks(text: &str, mut at: usize, before: bool) -> usize {
    at -= usize::from(is_escaped(text, at));
    for pair in pairs_near(text, &(at..at)).into_iter().rev() {
        at = match before {
            true if pair.opening.end == at => pair.opening.start,
            false if pair.closing.start == at => pair.closing.end,
            _ => at,
        };
    }
    at
}

/// Whether one of these parts, which are in order, holds the byte at `at`.
pub(crate) fn is_inside(parts: &[Range<usize>], at: usize) -> bool {
    parts.get(parts.partition_point(|part| part.end <= at)).is_some_and(|part| part.start <= at)
}

/// What a machine may read, in order: fenced code, the inside of code spans, tags, braces and addresses.
/// It has at least those that reach into `near`.
pub(crate) fn verbatim_near(text: &str, near: Range<usize>) -> Vec<Range<usize>> {
    let from = fresh_start(text, near.clone());
    let parts = verbatim_before(&text[from..], near.end - from).into_iter();
    parts.map(|part| from + part.start..from + part.end).collect()
}

/// The start of a line above a stretch, from which the lines of a text read as they do from its top.
fn fresh_start(text: &str, Range { start: at, end }: Range<usize>) -> usize {
    let bytes = text.as_bytes();
    let is_plain = |&start: &usize| !text[start..].trim_start().starts_with(['-', '+', '=', '\u{feff}']);
    let from = memchr::memrchr_iter(b'\n', &bytes[..at]).skip(1).map(|end| end + 1).find(is_plain).unwrap_or(0);
    let is_in_comment =
        memmem::find_iter(&bytes[..from], "<!--").last().is_some_and(|at| !text[at..from].contains("-->"));
    let has_fence =
        [b"```", b"~~~"].into_iter().any(|fence| memmem::find(&bytes[..bytes.len().min(end + REACH)], fence).is_some());
    if has_fence || is_in_comment || from < front_matter(text) { 0 } else { from }
}

fn verbatim_before(text: &str, end: usize) -> Vec<Range<usize>> {
    let mut parts = Vec::new();
    for line in lines(text).take_while(|line| line.bytes.start <= end) {
        if line.fenced {
            parts.push(line.bytes);
            continue;
        }
        let (mut at, own) = (line.bytes.start, &text[..line.bytes.end]);
        while let Some(by) = own[at..].find(['`', '<', '{', ']', '@', ':', '=']) {
            let (part, next) = verbatim_at(own, at + by, at);
            parts.extend(part);
            at = next;
        }
    }
    parts
}

/// The part that the sign at `at` belongs to, which begins no earlier than `from`, and where to look next.
fn verbatim_at(line: &str, at: usize, from: usize) -> (Option<Range<usize>>, usize) {
    let rest = &line[at..line.floor_char_boundary(at + REACH)];
    // No other opening sign may come first, so that a row of them is read once.
    let closed = |skip: usize, [opening, closing]: [char; 2]| {
        let end = skip + rest[skip..].find([opening, closing])?;
        rest[end..].starts_with(closing).then(|| at + skip..at + end)
    };
    let part = match rest.as_bytes() {
        [b'`', ..] => {
            let ticks = rest.len() - rest.trim_start_matches('`').len();
            let end = rest[ticks..].find(&rest[..ticks]).map(|len| at + ticks + len);
            return (end.map(|end| at + ticks..end), end.unwrap_or(at) + ticks);
        }
        [b'<', next, ..] if next.is_ascii_alphabetic() => closed(1, ['<', '>']),
        [b'{', ..] => {
            let mut depth = 0;
            let closes = |byte: u8| {
                depth += i32::from(byte == b'{') - i32::from(byte == b'}');
                depth == 0
            };
            Some(at..at + rest.bytes().position(closes).unwrap_or(rest.len()))
        }
        [b']', b'(', ..] => closed(2, [']', ')']),
        [b'=', b'"', ..] => rest[2..].find('"').map(|len| at..at + len + 3),
        [b'@', b'a'..=b'z' | b'A'..=b'Z' | b'0'..=b'9', ..] | [b':', b'/', b'/', ..] => {
            // A quotation mark around an address is prose.
            let ends = |c: char| c.is_whitespace() || "\"“”<>()[]`*".contains(c);
            let lead = line[from..at].rsplit(ends).next().unwrap_or_default().trim_start_matches(|c| !is_letter(c));
            let tail = rest.split(ends).next().unwrap_or_default();
            return (Some(at - lead.len()..at + tail.trim_end_matches(|c| !is_letter(c)).len()), at + tail.len());
        }
        _ => None,
    };
    (part.clone(), part.map_or(at, |part| part.end).max(at + 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_only_the_lines_near_a_place_finds_the_pairs_that_reading_from_the_top_does() {
        let bits = "fee|a b c| | |\n|\n|\n\n|\n\n|\r\n\r\n|*|**|_|`|~~|[|](u_v_)|<b>|</b>|{|}|\n---\n|\n===\n|# |- |k: v|a@b_c_|\\";
        let (usual, mut found) = (Vec::from_iter(bits.split('|')), 0);
        for seed in 0..4_000 {
            let (mut rng, mut bits) = (fastrand::Rng::with_seed(seed), usual.clone());
            bits.extend([&[][..], &["<!--", "-->"], &["\n```\n"]][seed as usize % 3]);
            let head = ["", "---\nk: *v*\n\nl: `_w_`\nm: {_x_}\n---\n"][usize::from(rng.u8(..8) == 0)];
            let text = head.to_owned() + &String::from_iter((0..60).map(|_| bits[rng.usize(..bits.len())]));
            let start = rng.usize(..text.len());
            let part = start..text.len().min(start + rng.usize(..8));
            let touching = |pairs: Vec<Pair>| {
                let all = pairs.into_iter().filter(|it| it.opening.start <= part.end && part.start <= it.closing.end);
                Vec::from_iter(all.map(|it| (it.opening, it.closing)))
            };
            let slow = touching(pairs_in(&text, &part, 0..text.len(), |text, _| verbatim_before(text, text.len())));
            found += slow.len();
            assert_eq!(touching(pairs_near(&text, &part)), slow, "seed {seed}: {part:?} of {text:?}");
        }
        assert!(found > 300, "{found}");
    }
}
