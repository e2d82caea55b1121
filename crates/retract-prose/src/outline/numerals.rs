//! The ways to count: digits of any script, letters of several alphabets, Roman numerals, and numbers in words.

use crate::title_key;

/// The zero of each script's digits: wide, Arabic, Persian, Devanagari, Bengali, Thai and Burmese.
const ZEROS: [char; 7] = ['０', '٠', '۰', '०', '০', '๐', '၀'];
const ROMAN_TENS: [&str; 10] = ["", "x", "xx", "xxx", "xl", "l", "lx", "lxx", "lxxx", "xc"];
const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];
const IDEOGRAPHS: &str = "〇一二三四五六七八九";
/// The orders in which lists use other letters than Latin ones.
const ALPHABETS: [&str; 9] = [
    "абвгдежзиклмнопрстуфхцчшщэюя",
    "αβγδεζηθικλμνξοπρστυφχψω",
    "가나다라마바사아자차카타파하",
    "アイウエオカキクケコサシスセソタチツテト",
    "イロハニホヘトチリヌルヲ",
    "אבגדהוזחטיכלמנסעפצקרשת",
    "أبجدهوزحطيكلمن",
    "กขคงจฉชซฌญ",
    "①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳",
];
/// For each number, its words without accents: English, then French, Spanish, Portuguese, Italian and Russian
/// ordinals. A word of the last five may have an ending for its gender.
const SPELLED: [(u32, &str); 23] = [
    (1, "one first premier primer primeir prim перв"),
    (2, "two second deuxiem segund втор"),
    (3, "three third troisiem tercer terceir terz трет"),
    (4, "four fourth quatriem cuart quart четверт"),
    (5, "five fifth cinquiem quint пят"),
    (6, "six sixth sixiem sext sest шест"),
    (7, "seven seventh septiem septim setim settim седьм"),
    (8, "eight eighth huitiem octav oitav ottav восьм"),
    (9, "nine ninth neuviem noven non девят"),
    (10, "ten tenth dixiem decim десят"),
    (11, "eleven eleventh undecim"),
    (12, "twelve twelfth duodecim"),
    (13, "thirteen thirteenth"),
    (14, "fourteen fourteenth"),
    (15, "fifteen fifteenth"),
    (16, "sixteen sixteenth"),
    (17, "seventeen seventeenth"),
    (18, "eighteen eighteenth decimoctav"),
    (19, "nineteen nineteenth"),
    (20, "twenty twentieth vigesim"),
    (30, "thirty thirtieth trigesim"),
    (40, "forty fortieth cuadragesim quadragesim"),
    (50, "fifty fiftieth quincuagesim quinquagesim"),
];
const GENDERS: [&str; 8] = ["o", "a", "e", "ая", "ыи", "ои", "ья", "ии"];
/// In bytes, of a number in words.
const LONGEST_SPELLED: usize = 32;
/// What follows the number of a clause that was put in later.
const INSERTED: [&str; 10] =
    ["bis", "ter", "quater", "quáter", "quinquies", "sexies", "septies", "octies", "nonies", "decies"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Counting {
    Digits,
    /// `一` and `二`, which stand a level above digits.
    Ideographs,
    Letters,
    Capitals,
    Roman,
    CapitalRoman,
    /// An index into [`ALPHABETS`].
    Alphabet(u8),
}

impl Counting {
    pub fn numeral(self, place: u32) -> Option<String> {
        let index = (place as usize).checked_sub(1);
        match self {
            Self::Digits => Some(place.to_string()),
            Self::Letters => index
                .filter(|index| *index < 3 * 26)
                .map(|it| char::from(b'a' + (it % 26) as u8).to_string().repeat(it / 26 + 1)),
            Self::Roman => Some([ROMAN_TENS.get(place as usize / 10)?, ROMAN_UNITS[place as usize % 10]].concat()),
            Self::Capitals => Some(Self::Letters.numeral(place)?.to_uppercase()),
            Self::CapitalRoman => Some(Self::Roman.numeral(place)?.to_uppercase()),
            Self::Alphabet(alphabet) => ALPHABETS[usize::from(alphabet)].chars().nth(index?).map(String::from),
            Self::Ideographs => {
                let figure = |value: u32, least: u32| IDEOGRAPHS.chars().nth(value as usize).filter(|_| value >= least);
                let signs = [figure(place / 10, 2), (place >= 10).then_some('十'), figure(place % 10, 1)];
                (place < 100).then(|| signs.into_iter().flatten().collect())
            }
        }
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Digits | Self::Ideographs)
    }
}

/// In any script that clauses are numbered in.
pub(crate) fn is_digit(c: char) -> bool {
    digit(c).is_some() || "十百".contains(c)
}

/// A digit that is no ideograph, and so no part of a word.
pub(super) fn is_figure(c: char) -> bool {
    figure(c).is_some()
}

fn figure(c: char) -> Option<u32> {
    if c.is_ascii() {
        return c.to_digit(10);
    }
    ZEROS.iter().find_map(|&zero| u32::from(c).checked_sub(zero.into()).filter(|&value| value < 10))
}

fn digit(c: char) -> Option<u32> {
    figure(c).or_else(|| IDEOGRAPHS.chars().position(|each| each == c).map(|place| place as u32))
}

fn number(label: &str) -> Option<u32> {
    let (mut total, mut run) = (0, 0);
    for c in label.chars() {
        match c {
            '十' | '百' => (total, run) = (total + run.max(1) * if c == '十' { 10 } else { 100 }, 0),
            _ => run = 10 * run + digit(c)?,
        }
    }
    Some(total + run)
}

fn roman(label: &str) -> Option<u32> {
    let with = |(ten, start): (usize, &&str)| {
        Some(10 * ten + ROMAN_UNITS.iter().position(|unit| Some(*unit) == label.strip_prefix(start))?)
    };
    ROMAN_TENS.iter().enumerate().find_map(with).map(|place| place as u32)
}

/// `ten`, `TWENTY-ONE`, `Décima Primera` or `DECIMOTERCERO`.
pub(super) fn spelled(label: &str) -> Option<u32> {
    if !(3..=LONGEST_SPELLED).contains(&label.len()) {
        return None;
    }
    let words = || SPELLED.iter().flat_map(|&(value, words)| words.split(' ').map(move |word| (value, word)));
    let is_whole =
        |text: &str, word| text.strip_prefix(word).is_some_and(|end| end.is_empty() || GENDERS.contains(&end));
    let key = title_key(label);
    let compound = |(tens, word): (u32, &str)| {
        let rest = key.strip_prefix(word).filter(|_| tens % 10 == 0)?;
        let rest = rest.strip_prefix(['o', 'a']).unwrap_or(rest).trim_start_matches([' ', '-']);
        words().find(|&(units, word)| units < 10 && is_whole(rest, word)).map(|(units, _)| tens + units)
    };
    words().find(|(_, word)| is_whole(&key, word)).map(|(value, _)| value).or_else(|| words().find_map(compound))
}

/// How long the number in words is that a text starts with.
pub(super) fn spelled_len(text: &str) -> Option<usize> {
    let word_end = |from: usize| {
        text[from..].find(|c: char| !crate::is_letter(c) || c.is_numeric()).map_or(text.len(), |len| from + len)
    };
    let first = word_end(0);
    let second = text[first..].starts_with([' ', '-']).then(|| word_end(first + 1)).filter(|&end| end > first + 1);
    second.into_iter().chain([first]).find(|&end| spelled(&text[..end]).is_some())
}

/// How long the `bis` is that a text starts with, with the space or hyphen before it.
pub(super) fn inserted_len(text: &str) -> usize {
    let rest = text.strip_prefix([' ', '-', '\u{a0}']).unwrap_or(text);
    let word = &rest[..rest.find(|c: char| !c.is_alphabetic()).unwrap_or(rest.len())];
    // German "4 bis 6" is a range.
    let is_range = || rest[word.len()..].trim_start().starts_with(|c: char| c.is_numeric() || c.is_lowercase());
    let is_known = INSERTED.iter().any(|known| known.eq_ignore_ascii_case(word));
    if is_known && !is_range() { text.len() - rest.len() + word.len() } else { 0 }
}

pub(crate) fn is_numeral(label: &str) -> bool {
    !places(label).is_empty()
}

/// Each way to count that has this label, and its place there, lowest first.
pub(super) fn places(label: &str) -> Vec<(Counting, u32)> {
    // `4a`, `4A` and `4ZA` have the place of the 4 that they follow.
    let capitals = label.trim_end_matches(|c: char| c.is_ascii_uppercase());
    let digits = label.strip_suffix(|c: char| c.is_ascii_lowercase()).unwrap_or(capitals);
    let is_number = label.len() <= digits.len() + 2 && (1..=5).contains(&digits.chars().count());
    if let Some(place) = is_number.then(|| number(digits)).flatten().or_else(|| spelled(label)) {
        return vec![(Counting::Digits, place)];
    }
    let lower = label.to_ascii_lowercase();
    let Some(first) = lower.chars().next() else { return Vec::new() };
    let mut found: Vec<_> = if first.is_ascii() {
        let (letters, numerals) = match lower == label {
            true => (Counting::Letters, Counting::Roman),
            false => (Counting::Capitals, Counting::CapitalRoman),
        };
        // After (z) come (aa) and (bb).
        let repeated = lower.len() <= 3 && first.is_ascii_lowercase() && lower.chars().all(|c| c == first);
        let letter = repeated.then(|| (letters, u32::from(first) - u32::from('a') + 1 + 26 * (lower.len() as u32 - 1)));
        letter.into_iter().chain(roman(&lower).map(|place| (numerals, place))).collect()
    } else {
        let place = |(index, letters): (u8, &str)| {
            let place = letters.chars().position(|c| c == first).filter(|_| label.len() == first.len_utf8())?;
            Some((Counting::Alphabet(index), place as u32 + 1))
        };
        (0..).zip(ALPHABETS).filter_map(place).collect()
    };
    found.sort_by_key(|(_, place)| *place);
    found
}
