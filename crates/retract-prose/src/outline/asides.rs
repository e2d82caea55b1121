//! What stands in a text without being read there: comments, definitions of links, marks for page breaks, and the
//! brackets and notes that drafters put before a clause's number.

/// In bytes, of a note or a tag before a number, and of a line that marks a page break.
const LONGEST_NOTE: usize = 200;
/// In bytes, of a comment that begins inside a line.
const LONGEST_INLINE: usize = 4_096;
/// Without spaces and signs.
const PAGE_BREAKS: [&str; 6] = ["pagebreak", "newpage", "clearpage", "seitenumbruch", "sautdepage", "saltodepágina"];

/// Finds the ends of HTML comments, in one pass over a text.
pub(super) struct Comments<'a> {
    text: &'a str,
    /// The last `-->` that was found. `None` once there are no more.
    closing: Option<usize>,
}

impl<'a> Comments<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, closing: Some(0) }
    }

    /// Where the comment ends that a `line` of the text begins with or leaves open. One that is never closed hides
    /// nothing, and one that begins inside a paragraph must end in it.
    pub fn end_of(&mut self, line: &str) -> Option<usize> {
        memchr::memchr(b'<', line.as_bytes())?;
        let left_open = || line.rfind("<!--").filter(|&at| !line[at..].contains("-->"));
        let by = if line.starts_with("<!--") { 0 } else { left_open()? };
        let opening = line.as_ptr().addr() - self.text.as_ptr().addr() + by;
        let mut end = self.end_from(opening)?;
        if by > 0 {
            let inside = &self.text[opening..end];
            return (inside.len() < LONGEST_INLINE && inside.lines().all(|it| !it.trim().is_empty())).then_some(end);
        }
        // Comments in a row are one, so that their line is read once.
        while let rest = self.text[end..].trim_start_matches([' ', '\t'])
            && let Some(later) = rest.starts_with("<!--").then(|| self.end_from(self.text.len() - rest.len())).flatten()
        {
            end = later;
        }
        Some(end)
    }

    fn end_from(&mut self, opening: usize) -> Option<usize> {
        if self.closing? <= opening {
            self.closing = self.text[opening..].find("-->").map(|len| opening + len);
        }
        Some(self.closing? + "-->".len())
    }
}

/// The label of a line that defines a link's address or a footnote.
pub(crate) fn defined_label(line: &str) -> Option<&str> {
    let (label, rest) = line.strip_prefix('[')?.split_once("]:")?;
    let (address, title) = rest.trim().split_once(' ').unwrap_or((rest.trim(), ""));
    let is_address = address.trim_end_matches('.').contains(['/', ':', '#', '.'])
        && (title.is_empty() || title.trim_start().starts_with(['"', '\'', '(']));
    (!label.contains(['[', ']']) && (is_address || label.starts_with('^'))).then_some(label)
}

/// `\newpage`, `[Page break]`, `<hr>`, or a tag whose style breaks the page.
pub(super) fn marks_page_break(line: &str) -> bool {
    let may_be = line.len() <= LONGEST_NOTE && (line.len() <= 16 || !line.starts_with(char::is_alphanumeric));
    let letters =
        |text: &str| text.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect::<String>();
    let is_tags =
        || line.starts_with('<') && line.split('<').all(|part| part.is_empty() || part.trim_end().ends_with('>'));
    let styles_break = |letters: &str| {
        letters == "hr" || ["pagebreak", "beforepage", "afterpage"].iter().any(|it| letters.contains(it))
    };
    may_be && {
        let letters = letters(line);
        PAGE_BREAKS.contains(&&letters[..]) || is_tags() && !line.starts_with("<!--") && styles_break(&letters)
    }
}

/// A line without the notes, tags, opening brackets and marks of struck words that it begins with, if it has any.
pub(super) fn unveiled(line: &str) -> Option<&str> {
    let (mut rest, mut is_veiled) = (line, false);
    while line.len() - rest.len() < LONGEST_NOTE {
        rest = rest.trim_start_matches([' ', '*', '_', '\\']);
        let near = &rest[..rest.floor_char_boundary(LONGEST_NOTE)];
        // A bracket before a number or a heading makes the clause optional. Any other holds a note.
        let is_optional = |inside: &str| {
            let inside = inside.trim_start_matches([' ', '[']);
            inside.starts_with('#') || super::Marker::parse(inside, false).is_some()
        };
        let len = match near.as_bytes() {
            [b'[', ..] if is_optional(&near[1..]) => Some(1),
            [b'[', ..] => near.find(']').map(|at| at + 1),
            [b'<', b'a'..=b'z' | b'A'..=b'Z' | b'/', ..] => near.find('>').map(|at| at + 1),
            [b'~', b'~', ..] => Some(2),
            _ => None,
        };
        let Some(len) = len else { break };
        (rest, is_veiled) = (&rest[len..], true);
    }
    is_veiled.then_some(rest)
}
