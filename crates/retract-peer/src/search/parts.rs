//! Cuts a text's words into parts, so that an edit has only the parts that it touches indexed again.
//!
//! The words themselves say where a part ends, so the parts before and after an edit stay as they were.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

/// Each part goes on into the next, so that any row of so many words is whole in one.
const ROW_WORDS: usize = 10;
/// Of a longer phrase, only so many rows are looked up.
const MOST_ROWS: usize = 8;
const LEAST_BYTES: usize = 1_500;
/// Words that repeat themselves may have no end to offer.
const MOST_BYTES: usize = 8_000;
/// After the least bytes, one word in so many ends a part, as the bytes before its end decide.
const ONE_IN: u64 = 128;
const DECIDING_BYTES: usize = 16;

/// Each part with its hash. Every word has a space after it.
pub fn parts(mut words: &str) -> impl Iterator<Item = (u64, &str)> {
    std::iter::from_fn(move || {
        let bytes = Some(words.as_bytes()).filter(|it| !it.is_empty())?;
        let mut ends = (LEAST_BYTES..bytes.len()).filter(|&at| bytes[at - 1] == b' ');
        let is_end = |&at: &usize| FxBuildHasher.hash_one(&bytes[at - DECIDING_BYTES..at]).is_multiple_of(ONE_IN);
        let end = ends.find(|at| *at >= MOST_BYTES || is_end(at)).unwrap_or(bytes.len());
        let part = &words[..ends.nth(ROW_WORDS - 2).unwrap_or(bytes.len())];
        words = &words[end..];
        Some((FxBuildHasher.hash_one(part), part))
    })
}

/// A text that has a phrase has each of these rows in some part.
pub fn rows(phrase: &str) -> Vec<Vec<&str>> {
    let words = Vec::from_iter(phrase.split_whitespace());
    let starts = (0..words.len()).step_by(ROW_WORDS).map(|at| at.min(words.len().saturating_sub(ROW_WORDS)));
    starts.take(MOST_ROWS).map(|at| words[at..words.len().min(at + ROW_WORDS)].to_vec()).collect()
}

pub fn has_row(part: &str, row: &str) -> bool {
    part.starts_with(&row[1..]) || part.contains(row)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_leaves_nearly_all_parts_as_they_were() {
        let (mut rng, mut new) = (fastrand::Rng::with_seed(1), 0);
        let mut words = Vec::from_iter((0..8_000).map(|_| format!("w{} ", rng.u32(..3_000))));
        let hashes = |words: &[String]| Vec::from_iter(parts(&words.concat()).map(|(hash, _)| hash));
        assert!(hashes(&words).len() > 15);
        for _ in 0..100 {
            let before = hashes(&words);
            words.insert(rng.usize(..words.len()), "and a few more words ".into());
            new += hashes(&words).iter().filter(|hash| !before.contains(hash)).count();
        }
        assert!(new < 150, "{new}");
    }
}
