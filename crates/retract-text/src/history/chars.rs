//! Append-only text that is indexed by character, at the narrowest width that holds all of it.

use std::ops::Range;

use compact_str::CompactString;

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
            _ => text.chars().for_each(|c| self.push(c)),
        }
    }

    fn push(&mut self, c: char) {
        match self {
            Self::Ascii(text) => {
                *self = Self::Latin1(std::mem::take(text).into_bytes());
                self.push(c);
            }
            Self::Latin1(units) if c <= '\u{ff}' => units.push(c as u8),
            Self::Basic(units) if c <= '\u{ffff}' => units.push(c as u16),
            Self::Full(units) => units.push(c),
            Self::Latin1(units) => {
                *self = Self::Basic(units.iter().map(|&unit| unit.into()).collect());
                self.push(c);
            }
            Self::Basic(units) => {
                *self = Self::Full(units.iter().map(|&unit| from_unit(unit)).collect());
                self.push(c);
            }
        }
    }

    #[inline]
    pub fn spell(&self, range: Range<usize>, out: &mut String) {
        match self {
            Self::Ascii(text) => out.push_str(&text[range]),
            Self::Latin1(units) => out.extend(units[range].iter().map(|&unit| char::from(unit))),
            Self::Basic(units) => out.extend(units[range].iter().map(|&unit| from_unit(unit))),
            Self::Full(units) => out.extend(&units[range]),
        }
    }

    #[inline]
    pub fn compact(&self, range: Range<usize>) -> CompactString {
        match self {
            Self::Ascii(text) => CompactString::new(&text[range]),
            _ => range.map(|index| self.get(index)).collect(),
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
