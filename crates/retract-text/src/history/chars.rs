//! Append-only text that is indexed by character, at the narrowest width that holds all of it.

use std::ops::Range;

#[derive(Clone, Debug)]
pub(crate) enum Chars {
    Latin1(Vec<u8>),
    Basic(Vec<u16>),
    Full(Vec<char>),
}

impl Default for Chars {
    fn default() -> Self {
        Self::Latin1(Vec::new())
    }
}

fn from_unit(unit: u16) -> char {
    char::from_u32(unit.into()).expect("only characters are stored")
}

impl Chars {
    pub fn len(&self) -> usize {
        match self {
            Self::Latin1(units) => units.len(),
            Self::Basic(units) => units.len(),
            Self::Full(units) => units.len(),
        }
    }

    pub fn get(&self, index: usize) -> char {
        match self {
            Self::Latin1(units) => units[index].into(),
            Self::Basic(units) => from_unit(units[index]),
            Self::Full(units) => units[index],
        }
    }

    #[inline]
    pub fn push_str(&mut self, text: &str) {
        match self {
            _ if text.is_empty() => {}
            Self::Latin1(units) if text.len() == 1 => units.push(text.as_bytes()[0]),
            Self::Latin1(units) if text.is_ascii() => units.extend_from_slice(text.as_bytes()),
            Self::Basic(units) if text.is_ascii() => units.extend(text.bytes().map(u16::from)),
            _ => text.chars().for_each(|c| self.push(c)),
        }
    }

    fn push(&mut self, c: char) {
        match self {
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

    pub fn spell(&self, range: Range<usize>, out: &mut String) {
        match self {
            Self::Latin1(units) if range.len() > 16 && units[range.clone()].is_ascii() => {
                out.push_str(std::str::from_utf8(&units[range]).expect("ASCII is UTF-8"));
            }
            Self::Latin1(units) => units[range].iter().for_each(|&unit| out.push(unit.into())),
            Self::Basic(units) => out.extend(units[range].iter().map(|&unit| from_unit(unit))),
            Self::Full(units) => out.extend(&units[range]),
        }
    }

    pub fn shrink_to_fit(&mut self) {
        match self {
            Self::Latin1(units) => units.shrink_to_fit(),
            Self::Basic(units) => units.shrink_to_fit(),
            Self::Full(units) => units.shrink_to_fit(),
        }
    }
}
