//! A text with its look-alike characters made equal, and the way back to its own offsets.

use std::ops::Range;

pub(crate) struct Folded {
    pub text: String,
    /// Pairs of a folded and an original offset, one after each character whose length changed.
    shifts: Vec<(usize, usize)>,
}

/// What a character is compared as. Letters and digits are always themselves.
fn plain(c: char) -> Option<char> {
    match c {
        '\u{2018}'..='\u{201b}' | '\u{2032}' => Some('\''),
        '\u{201c}'..='\u{201f}' | '\u{2033}' => Some('"'),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\t' | '\u{a0}' | '\u{2000}'..='\u{200a}' | '\u{202f}' | '\u{205f}' | '\u{3000}' => Some(' '),
        '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}' => None,
        _ => Some(c),
    }
}

impl Folded {
    /// Straightens quotes and dashes, drops invisible marks, and makes one of each run of spaces and each line end.
    pub fn new(original: &str) -> Self {
        Self::with(original, |c| c)
    }

    /// Also ignores case.
    pub fn caseless(original: &str) -> Self {
        Self::with(original, |c| c.to_lowercase().next().unwrap_or(c))
    }

    fn with(original: &str, case: impl Fn(char) -> char) -> Self {
        let mut text = String::with_capacity(original.len());
        let mut shifts = Vec::new();
        let mut chars = original.char_indices().peekable();
        while let Some((at, c)) = chars.next() {
            let (before, mut len) = (text.len(), c.len_utf8());
            match plain(c) {
                Some('\r') => {
                    len += usize::from(chars.next_if(|&(_, next)| next == '\n').is_some());
                    text.push('\n');
                }
                Some(' ') if text.ends_with(' ') => {}
                Some(c) => text.push(case(c)),
                None => {}
            }
            if text.len() - before != len {
                shifts.push((text.len(), at + len));
            }
        }
        Self { text, shifts }
    }

    pub fn original_offset(&self, folded: usize) -> usize {
        let passed = self.shifts.partition_point(|&(at, _)| at <= folded);
        self.shifts[..passed].last().map_or(folded, |&(at, original)| original + folded - at)
    }

    pub fn original_range(&self, folded: Range<usize>) -> Range<usize> {
        self.original_offset(folded.start)..self.original_offset(folded.end)
    }

    pub fn folded_offset(&self, original: usize) -> usize {
        let passed = self.shifts.partition_point(|&(_, at)| at <= original);
        self.shifts[..passed].last().map_or(original, |&(folded, at)| folded + original - at)
    }
}
