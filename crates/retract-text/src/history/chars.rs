//! Append-only text that is indexed by character, at the narrowest width that holds all of it.

use std::ops::Range;

use compact_str::CompactString;

/// So many characters are tested for being ASCII, and copied, at once.
const BLOCK: usize = 32;

#[derive(Clone, Debug)]
pub(crate) enum Chars {
    Ascii(String),
    Latin1(Vec<u8>),
    Basic(Vec<u16>),
    Full(Vec<char>),
}

impl Default for Chars {
    fn default() -> Self {
        Self::Ascii(String::new())
    }
}

fn from_unit(unit: u16) -> char {
    char::from_u32(unit.into()).expect("only characters are stored")
}

/// How many bytes at the start are ASCII.
fn ascii_len(bytes: &[u8]) -> usize {
    let blocks = BLOCK * bytes.as_chunks::<BLOCK>().0.iter().take_while(|block| block.is_ascii()).count();
    blocks + bytes[blocks..].iter().take_while(|byte| byte.is_ascii()).count()
}

#[inline]
fn spell<Unit: Copy + Into<u32>>(units: &[Unit], to_char: impl Fn(Unit) -> char, out: &mut String) {
    out.reserve(units.len());
    let (blocks, rest) = units.as_chunks::<BLOCK>();
    for block in blocks {
        if block.iter().fold(0, |bits, &unit| bits | unit.into()) < 0x80 {
            out.push_str(str::from_utf8(&block.map(|unit| unit.into() as u8)).expect("it is ASCII"));
        } else {
            out.extend(block.iter().map(|&unit| to_char(unit)));
        }
    }
    out.extend(rest.iter().map(|&unit| to_char(unit)));
}

impl Chars {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Ascii(text) => text.len(),
            Self::Latin1(units) => units.len(),
            Self::Basic(units) => units.len(),
            Self::Full(units) => units.len(),
        }
    }

    pub fn utf8_len(&self) -> usize {
        match self {
            Self::Ascii(text) => text.len(),
            Self::Latin1(units) => units.iter().map(|&unit| 1 + usize::from(unit >= 0x80)).sum(),
            Self::Basic(units) => {
                units.iter().map(|&unit| 1 + usize::from(unit >= 0x80) + usize::from(unit >= 0x800)).sum()
            }
            Self::Full(units) => units.iter().map(|unit| unit.len_utf8()).sum(),
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> char {
        match self {
            Self::Ascii(text) => text.as_bytes()[index].into(),
            Self::Latin1(units) => units[index].into(),
            Self::Basic(units) => from_unit(units[index]),
            Self::Full(units) => units[index],
        }
    }

    #[inline]
    pub fn push_str(&mut self, text: &str) {
        match self {
            _ if text.is_empty() => {}
            Self::Ascii(held) if text.len() == 1 => held.push((text.as_bytes()[0] & 0x7f).into()),
            Self::Ascii(held) if text.is_ascii() => held.push_str(text),
            Self::Latin1(units) if text.is_ascii() => units.extend_from_slice(text.as_bytes()),
            Self::Basic(units) if text.is_ascii() => units.extend(text.bytes().map(u16::from)),
            _ => self.push_mixed(text),
        }
    }

    /// Prose is nearly all ASCII, so it goes in by the stretches between its other characters.
    fn push_mixed(&mut self, mut text: &str) {
        self.widen_for(text);
        while !text.is_empty() {
            let (ascii, rest) = text.split_at(ascii_len(text.as_bytes()));
            let other;
            (other, text) = rest.split_at(rest.bytes().position(|byte| byte.is_ascii()).unwrap_or(rest.len()));
            match self {
                Self::Ascii(_) => unreachable!("it has been widened"),
                Self::Latin1(units) => units.extend(ascii.bytes().chain(other.chars().map(|c| c as u8))),
                Self::Basic(units) => {
                    units.extend(ascii.bytes().map(u16::from));
                    units.extend(other.chars().map(|c| c as u16));
                }
                Self::Full(units) => units.extend(ascii.bytes().map(char::from).chain(other.chars())),
            }
        }
    }

    /// Makes room for `text`, at a width that holds it. The first byte of a character in UTF-8 tells its range.
    fn widen_for(&mut self, text: &str) {
        const FIRST_BEYOND_LATIN1: u8 = 0xc4;
        const FIRST_BEYOND_BASIC: u8 = 0xf0;
        let (highest, more) = (text.bytes().fold(0, u8::max), text.chars().count());
        if let Self::Ascii(held) = self {
            *self = Self::Latin1(std::mem::take(held).into_bytes());
        }
        if let (Self::Latin1(units), FIRST_BEYOND_LATIN1..) = (&*self, highest) {
            *self = Self::Basic(units.iter().map(|&unit| unit.into()).collect());
        }
        if let (Self::Basic(units), FIRST_BEYOND_BASIC..) = (&*self, highest) {
            *self = Self::Full(units.iter().map(|&unit| from_unit(unit)).collect());
        }
        match self {
            Self::Ascii(_) => {}
            Self::Latin1(units) => units.reserve(more),
            Self::Basic(units) => units.reserve(more),
            Self::Full(units) => units.reserve(more),
        }
    }

    #[inline]
    pub fn spell(&self, range: Range<usize>, out: &mut String) {
        match self {
            Self::Ascii(text) => out.push_str(&text[range]),
            Self::Latin1(units) => spell(&units[range], char::from, out),
            Self::Basic(units) => spell(&units[range], from_unit, out),
            Self::Full(units) => spell(&units[range], |c| c, out),
        }
    }

    #[inline]
    pub fn compact(&self, range: Range<usize>) -> CompactString {
        match self {
            Self::Ascii(text) => CompactString::new(&text[range]),
            _ if range.len() < BLOCK => range.map(|index| self.get(index)).collect(),
            _ => {
                let mut text = String::new();
                self.spell(range, &mut text);
                text.into()
            }
        }
    }

    pub fn shrink_to_fit(&mut self) {
        match self {
            Self::Ascii(text) => text.shrink_to_fit(),
            Self::Latin1(units) => units.shrink_to_fit(),
            Self::Basic(units) => units.shrink_to_fit(),
            Self::Full(units) => units.shrink_to_fit(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_mixture_reads_back_at_the_narrowest_width() {
        const OTHERS: [char; 7] = ['\u{7f}', '\u{80}', '\u{ff}', '\u{100}', '\u{ffff}', '\u{10000}', '\u{10ffff}'];
        for seed in 0..500 {
            let (mut rng, mut chars, mut all) = (fastrand::Rng::with_seed(seed), Chars::default(), Vec::new());
            for _ in 0..4 {
                let (others, rarity) = (&OTHERS[..rng.usize(1..=OTHERS.len())], rng.u8(1..100));
                let len = rng.usize(..5 * BLOCK);
                let any = |_| if rng.u8(..rarity) == 0 { others[rng.usize(..others.len())] } else { rng.alphabetic() };
                let text: String = (0..len).map(any).collect();
                chars.push_str(&text);
                all.extend(text.chars());
                let (start, mut spelt) = (rng.usize(..=all.len()), String::new());
                chars.spell(start..chars.len(), &mut spelt);
                assert_eq!(spelt, String::from_iter(&all[start..]), "seed {seed}");
                assert_eq!(chars.utf8_len(), String::from_iter(&all).len(), "seed {seed}");
                let is_narrowest = match all.iter().copied().max().unwrap_or_default() {
                    ..='\u{7f}' => matches!(chars, Chars::Ascii(_)),
                    ..='\u{ff}' => matches!(chars, Chars::Latin1(_)),
                    ..='\u{ffff}' => matches!(chars, Chars::Basic(_)),
                    _ => matches!(chars, Chars::Full(_)),
                };
                assert!(is_narrowest, "seed {seed}");
            }
        }
    }
}
