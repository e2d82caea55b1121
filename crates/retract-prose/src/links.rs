//! Markdown's inline links, of which a reader sees only the words.

use std::ops::Range;

/// In bytes, of a link's words and of its address. It keeps the search for a link's end short.
const LONGEST_PART: usize = 2_048;

/// The marks around a link's words.
pub(crate) struct Link {
    /// Where its `[` is.
    pub opening: usize,
    /// `](address)`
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
                    links.push(Link { opening, closing: mark..at });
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

/// Where these links have their marks within a part of the text, counted from its start.
pub(crate) fn marks_in(links: &[Link], part: &Range<usize>) -> Vec<Range<usize>> {
    let marks = links.iter().flat_map(|link| [link.opening..link.opening + 1, link.closing.clone()]);
    let inside = marks.filter(|mark| part.start <= mark.start && mark.end <= part.end);
    inside.map(|mark| mark.start - part.start..mark.end - part.start).collect()
}
