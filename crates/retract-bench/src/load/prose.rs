//! Where the text of documents and of edits comes from: real contracts, or a few words drawn at random.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

const WORDS: &str = "the the the of of to to and and or a any in by with under such this that shall may not be is \
    party parties agreement customer provider services fees days notice written prior consent term termination \
    liability damages confidential information obligations rights law reasonable material breach invoice payment \
    within including without limitation applicable pursuant warranty indemnify 10 30 60 90 hereunder, thereof. data";
/// Words that make one value with a number before them.
const SCALES: [&str; 7] = ["million", "billion", "trillion", "thousand", "hundred", "percent", "dollars"];
/// The length of each word that a lawyer types over one of an agent's.
pub(super) const CORRECTION_KEYS: usize = 7;
/// Of that length. A correction must differ from the few words around it.
const FEWEST_CORRECTIONS: usize = 20;

/// The contracts' words in order, each with the space or line ends after it. With none, words are drawn at random.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Prose(Vec<String>);

/// Whether every reader takes it for one word, and for no part of its neighbours.
pub(super) fn is_plain(word: &str) -> bool {
    !word.is_empty() && word.chars().all(|c| c.is_ascii_lowercase()) && !SCALES.contains(&word)
}

impl Prose {
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {} as UTF-8 text", path.display()))
        };
        let texts = paths.iter().map(read).collect::<Result<Vec<_>>>()?;
        if texts.is_empty() { Ok(Self::default()) } else { Self::of(&texts.join("\n\n")) }
    }

    pub fn of(text: &str) -> Result<Self> {
        // The generator finds clauses by their headings, so nothing else may look like one.
        let text = text.replace(['#', '\r', '\u{feff}'], "");
        let mut words: Vec<String> = Vec::new();
        for piece in text.split_inclusive(char::is_whitespace) {
            match words.last_mut().filter(|_| piece.trim().is_empty()) {
                Some(last) => last.push_str(piece),
                None => words.push(piece.to_owned()),
            }
        }
        words.retain(|word| !word.trim().is_empty());
        words.last_mut().into_iter().for_each(|last| last.push('\n'));
        let fits = |word: &&str| is_plain(word) && word.len() == CORRECTION_KEYS;
        let corrections: std::collections::BTreeSet<_> = words.iter().map(|word| word.trim()).filter(fits).collect();
        ensure!(corrections.len() >= FEWEST_CORRECTIONS, "these contracts are too short: give a few pages of English");
        Ok(Self(words))
    }

    pub fn is_real(&self) -> bool {
        !self.0.is_empty()
    }

    /// A place from which to read on.
    pub fn anywhere(&self, rng: &mut Rng) -> usize {
        if self.is_real() { rng.usize(..self.0.len()) } else { 0 }
    }

    /// The next word from a place, with what follows it.
    pub fn piece(&self, place: &mut usize, rng: &mut Rng) -> &str {
        static LIST: std::sync::LazyLock<Vec<String>> =
            std::sync::LazyLock::new(|| WORDS.split(' ').map(|word| format!("{word} ")).collect());
        if !self.is_real() {
            return &LIST[rng.usize(..LIST.len())];
        }
        *place = (*place + 1) % self.0.len();
        &self.0[*place]
    }

    pub fn word(&self, place: &mut usize, rng: &mut Rng) -> &str {
        self.piece(place, rng).trim_end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contract_is_read_on_with_its_lines_but_without_its_headings_marks() {
        let words: String = (b'a'..=b'z').map(|letter| format!("clause{} ", letter as char)).collect();
        let prose = Prose::of(&format!("\u{feff}{words}\r\n## Fées\r\n\r\nPay “now”.")).unwrap();
        let (mut place, mut rng) = (24, Rng::new());
        let read: String = (0..5).map(|_| prose.piece(&mut place, &mut rng).to_owned()).collect();
        assert_eq!(read, "clausez \n Fées\n\nPay “now”.\nclausea ");
        assert!(Prose::of("Too short.").is_err());
    }
}
