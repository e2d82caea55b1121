//! Markdown's inline links and HTML's inline tags, of which a reader sees only the words.

use std::ops::Range;

/// In bytes, of a link's words and of its address. It keeps the search for a link's end short.
const LONGEST_PART: usize = 2_048;

/// The tags that only style their words. Others part words, raise them or strike them out, or are a blank such as `<Name>`.
const INLINE_TAGS: [&str; 11] = ["a", "abbr", "b", "em", "font", "i", "ins", "mark", "span", "strong", "u"];

/// The marks around a link's words, or the tags around others.
pub(crate) struct Link {
    /// `[` or `<span>`
    pub opening: Range<usize>,
    /// `](address)` or `</span>`
    pub closing: Range<usize>,
}

/// The links that may reach into a part of a text, in order.
pub(crate) fn links_near(text: &str, part: &Range<usize>) -> Vec<Link> {
    let bytes = &text.as_bytes()[..text.len().min(part.end + 2 * LONGEST_PART + 2)];
    let (mut links, mut opening, mut at) = (Vec::new(), None, part.start.saturating_sub(2 * LONGEST_PART + 2));
    while let Some(by) = bytes.get(at..).and_then(|rest| memchr::memchr3(b'[', b']', b'\\', rest)) {
        let mark = at + by;
        at = mark + 1;
        match bytes[mark] {
            b'\\' => at += 1,
            b'[' => opening = Some(mark),
            _ => {
                let Some(opening) = opening.take().filter(|opening| mark - opening <= LONGEST_PART) else { continue };
                if let Some(len) = address_len(&bytes[at..]) {
                    at += len;
                    links.push(Link { opening: opening..opening + 1, closing: mark..at });
                }
            }
        }
    }
    links
}

/// With its brackets. It ends before the next link begins, so no byte is read twice.
fn address_len(rest: &[u8]) -> Option<usize> {
    let inside = rest.strip_prefix(b"(")?.iter().take(LONGEST_PART).take_while(|byte| !b"[\r\n".contains(byte));
    let mut depth = 1;
    let mut closes = |byte: &u8| {
        depth += i32::from(*byte == b'(') - i32::from(*byte == b')');
        depth == 0
    };
    inside.enumerate().find(|(_, byte)| closes(byte)).map(|(at, _)| at + 2)
}

/// The inline tags that may reach into a part of a text, in order, each with its name.
fn tags_near(text: &str, part: &Range<usize>) -> impl Iterator<Item = (Range<usize>, &'static str)> {
    let (bytes, from) = (text.as_bytes(), part.start.saturating_sub(2 * LONGEST_PART));
    let near = &bytes[from..bytes.len().min(part.end + 2 * LONGEST_PART)];
    memchr::memchr_iter(b'<', near).map(move |by| from + by).filter_map(move |at| {
        // It ends before the next tag begins, so no byte is read twice.
        let len = memchr::memchr3(b'<', b'>', b'\n', &bytes[at + 1..bytes.len().min(at + LONGEST_PART)])?;
        let inside =
            Some(&text[at + 1..at + 1 + len]).filter(|_| bytes[at + 1 + len] == b'>' && !text[..at].ends_with('\\'))?;
        let (name, attributes) = inside.split_once(' ').unwrap_or((inside, "="));
        let name =
            INLINE_TAGS.into_iter().find(|known| known.eq_ignore_ascii_case(name.strip_prefix('/').unwrap_or(name)))?;
        attributes.contains('=').then_some((at..at + len + 2, name))
    })
}

/// Those that open and close in pairs.
pub(crate) fn tag_pairs_near(text: &str, part: &Range<usize>) -> Vec<Link> {
    let (mut pairs, mut open) = (Vec::new(), Vec::<(Range<usize>, &str)>::new());
    for (tag, name) in tags_near(text, part) {
        if !text[tag.clone()].starts_with("</") {
            open.push((tag, name));
        } else if let Some((opening, _)) = open.pop_if(|last| last.1 == name) {
            pairs.push(Link { opening, closing: tag });
        }
    }
    pairs
}

/// Where links and inline tags have their marks within a part of the text, in order and counted from its start.
pub(crate) fn marks_in(text: &str, part: &Range<usize>) -> Vec<Range<usize>> {
    let links = links_near(text, part).into_iter().flat_map(|link| [link.opening, link.closing]);
    let mut marks = Vec::from_iter(links.chain(tags_near(text, part).map(|tag| tag.0)));
    marks.retain(|mark| part.start <= mark.start && mark.end <= part.end);
    marks.sort_by_key(|mark| mark.start);
    marks.dedup_by(|next, last| next.start < last.end);
    marks.into_iter().map(|mark| mark.start - part.start..mark.end - part.start).collect()
}
