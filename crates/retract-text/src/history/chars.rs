//! Append-only text that is indexed by character, at the narrowest width that holds all of it.

use std::ops::Range;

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
    pub fn spell(&self, range: Range<usize>, mut take: impl FnMut(&str)) {
        match self {
            Self::Ascii(text) => take(&text[range]),
            _ => self.spell_wide(range, &mut take),
        }
    }

    fn spell_wide(&self, range: Range<usize>, take: &mut dyn FnMut(&str)) {
        const CHARS: usize = 64;
        let mut buffer = [0; 4 * CHARS];
        for start in range.clone().step_by(CHARS) {
            let part = start..range.end.min(start + CHARS);
            let put = |len: usize, c: char| len + c.encode_utf8(&mut buffer[len..]).len();
            let len = match self {
                Self::Basic(units) => units[part].iter().map(|&unit| from_unit(unit)).fold(0, put),
                _ => part.map(|index| self.get(index)).fold(0, put),
            };
            take(std::str::from_utf8(&buffer[..len]).expect("whole characters were encoded"));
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
