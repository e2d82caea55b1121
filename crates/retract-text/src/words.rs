//! What counts as one word or number. Close to Unicode's word boundaries, and decided by four characters.

/// Ideographs and kana are each a word of their own.
pub(crate) fn is_letter(c: char) -> bool {
    match c {
        '\0'..='\x7f' => c.is_ascii_alphanumeric() || c == '_',
        '\u{300}'..='\u{36f}' => true,
        '\u{2e80}'..='\u{9fff}' => false,
        _ => c.is_alphanumeric(),
    }
}

/// Whether `c` makes one word of its neighbours, as in `1,000.50` and `Buyer's`.
fn joins(left: char, c: char, right: char) -> bool {
    match c {
        ',' => left.is_numeric() && right.is_numeric(),
        _ => is_letter(left) && is_letter(right) && !is_separator(c) && left.is_numeric() == right.is_numeric(),
    }
}

/// No word holds it.
#[inline]
pub(crate) fn is_separator(c: char) -> bool {
    !is_letter(c) && !matches!(c, '.' | ',' | '\'' | '’')
}

/// Whether a place is inside a word, given the characters on each side of it, nearest first.
#[inline]
pub(crate) fn inside_word(mut before: impl Iterator<Item = char>, mut after: impl Iterator<Item = char>) -> bool {
    let (Some(left), Some(right)) = (before.next(), after.next()) else { return false };
    match (is_letter(left), is_letter(right)) {
        (true, true) => true,
        (true, false) => after.next().is_some_and(|beyond| joins(left, right, beyond)),
        (false, true) => before.next().is_some_and(|beyond| joins(beyond, left, right)),
        (false, false) => false,
    }
}

/// Whether the place before `chars[index]` is inside a word.
pub(crate) fn joined_at(chars: &[char], index: usize) -> bool {
    inside_word(chars[..index].iter().rev().copied(), chars[index..].iter().copied())
}

/// How many bytes of whole words two texts share at their start, and then at their end.
pub(crate) fn shared_words(old: &str, new: &str) -> (usize, usize) {
    let splits =
        |text: &str, at: usize| !text.is_char_boundary(at) || inside_word(text[..at].chars().rev(), text[at..].chars());
    let same = |(a, b): &(u8, u8)| a == b;
    let mut lead = old.bytes().zip(new.bytes()).take_while(same).count();
    while splits(old, lead) || splits(new, lead) {
        lead -= 1;
    }
    let mut trail = old[lead..].bytes().rev().zip(new[lead..].bytes().rev()).take_while(same).count();
    while splits(old, old.len() - trail) || splits(new, new.len() - trail) {
        trail -= 1;
    }
    (lead, trail)
}
