//! What a reader takes for a word or a number. Written apart from the engine's own idea of one.

use std::ops::Range;

/// Runs of letters and digits. `1,000.50` and `party’s` are one each.
pub(crate) fn words(text: &[char]) -> Vec<Range<usize>> {
    let inside = |at: usize| match (at.checked_sub(1).map(|before| text[before]), text[at], text.get(at + 1)) {
        (Some(before), '.' | ',', Some(after)) => before.is_numeric() && after.is_numeric(),
        (Some(before), '\'' | '’', Some(after)) => before.is_alphabetic() && after.is_alphabetic(),
        (_, c, _) => c.is_alphanumeric(),
    };
    let mut words: Vec<Range<usize>> = Vec::new();
    for at in (0..text.len()).filter(|&at| inside(at)) {
        match words.last_mut() {
            Some(word) if word.end == at => word.end += 1,
            _ => words.push(at..at + 1),
        }
    }
    words
}

/// Sentences, each with the space or line ends after it.
pub(crate) fn sentences(text: &[char]) -> Vec<Range<usize>> {
    let starts =
        |&at: &usize| !text[at].is_whitespace() && matches!(text[..at], [] | [.., '\n'] | [.., '.' | ';', ' ']);
    let bounds: Vec<usize> = (0..text.len()).filter(starts).chain([text.len()]).collect();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// Whether two stretches overlap or meet.
pub(crate) fn touch(a: &Range<usize>, b: &Range<usize>) -> bool {
    a.start <= b.end && b.start <= a.end
}

pub(crate) fn chars(text: &str) -> Vec<char> {
    text.chars().collect()
}

pub(crate) fn spell(text: &[char]) -> String {
    text.iter().collect()
}
