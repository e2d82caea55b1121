//! How deep a line stands among clauses, for those who have no outline.

use crate::numbers::around_number;
use crate::outline::is_caption;

/// A line belongs to the nearest one before it that has a lower rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// With so many `#`.
    Heading(usize),
    /// A few words without a number or a stop, as the headings of a Word document read.
    Title,
    /// With a number of so many parts: two for `4.1`.
    Clause(usize),
    /// With a number in brackets.
    Item,
    Text,
}

impl Rank {
    /// ```
    /// use retract_prose::Rank;
    ///
    /// let lines = ["## 2. Liability", "Governing law", "2. It is so.", "2.1 It is so.", "(a) any loss;", "It is so."];
    /// assert!(lines.map(Rank::of).is_sorted_by(|a, b| a < b));
    /// ```
    pub fn of(line: &str) -> Self {
        /// A title in any case has no more words than this.
        const PLAIN_TITLE: usize = 6;
        let line = line.trim();
        let is_phrase = line.starts_with(char::is_uppercase) && line.split_whitespace().nth(PLAIN_TITLE).is_none();
        match (line.bytes().take_while(|&byte| byte == b'#').count(), around_number(line)) {
            (0, (before, Some(after))) => match &line[before.len()..line.len() - after.len()] {
                number if number.contains([')', '）']) => Self::Item,
                number => Self::Clause(number.split_terminator('.').count()),
            },
            (0, _) if is_caption(line) || (is_phrase && line.ends_with(char::is_alphabetic)) => Self::Title,
            (0, _) => Self::Text,
            (hashes, _) => Self::Heading(hashes),
        }
    }
}
