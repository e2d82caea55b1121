//! Automatic numbers, counted as Word does.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Layout, Line};
use crate::map::FrameIx;
use crate::read::bullet;
use crate::{LONGEST_LABEL, Map, label};

/// A paragraph's place in its list.
#[derive(Clone, Copy, Debug)]
pub struct Number {
    list: u32,
    pub level: usize,
    counts: [u32; 9],
}

/// A paragraph's part, and its list and level if it has those.
type Listing = (FrameIx, Option<(u32, u8)>);

impl Layout<'_> {
    /// Gives the numbers of any lines, each of which is like the one of this text with some index. A bullet is none.
    pub fn counter(&self) -> impl Fn(&[usize]) -> Vec<Option<String>> + use<> {
        let map = Map { lists: self.map.lists.clone(), levels: self.map.levels.clone(), ..Map::default() };
        let lines = self.lines.split_inclusive(|line| !line.is_in_field(&self.tokens));
        let listings = |lines: &[Line]| Vec::from_iter(lines.iter().map(|it| (it.path[0], self.mark(it).look.list)));
        let lines = Vec::from_iter(lines.map(listings));
        move |likes| {
            let mut next = counting(&map);
            let numbers = likes.iter().map(|&like| lines.get(like)?.iter().fold(None, |_, &listing| next(listing)));
            numbers.map(|number| number.filter(|it| !it.is_bullet(&map)).map(|it| it.printed(&map))).collect()
        }
    }
}

pub fn count(map: &Map, lines: &mut [Line]) {
    let mut next = counting(map);
    lines.iter_mut().for_each(|line| line.number = next((line.path[0], map.paragraphs[line.paragraph].look.list)));
}

/// Lists count by their abstract list, and each part by itself.
fn counting(map: &Map) -> impl FnMut(Listing) -> Option<Number> {
    let (mut counters, mut used) = (FxHashMap::<_, [Option<u32>; 9]>::default(), FxHashSet::default());
    move |(part, listed)| {
        let (list, level) = listed?;
        let (own, level) = (&map.lists[list as usize], usize::from(level));
        let counts = counters.entry((part, own.counter)).or_default();
        let start = |level: usize| own.restarts[level].or(map.level(list, level).map(|it| it.start)).unwrap_or(1);
        if own.restarts[level].is_some() && used.insert((list, level)) {
            counts[level] = None;
        }
        counts[level] = Some(counts[level].map_or(start(level), |count| count.saturating_add(1)));
        for (other, count) in counts.iter_mut().enumerate() {
            if other < level {
                count.get_or_insert(start(other));
            } else if other > level && map.level(list, other).is_none_or(|it| level < it.restart_after.into()) {
                *count = None;
            }
        }
        Some(Number { list, level, counts: counts.map(|count| count.unwrap_or(0)) })
    }
}

impl Number {
    pub fn is_bullet(&self, map: &Map) -> bool {
        map.level(self.list, self.level).is_some_and(|level| level.format == "bullet")
    }

    pub fn printed(&self, map: &Map) -> String {
        self.on_level(map, self.level).0
    }

    /// What a level prints, and the highest level whose count is a part of that.
    fn on_level(&self, map: &Map, level: usize) -> (String, usize) {
        let (mut out, mut highest) = (String::new(), level);
        let Some(own) = map.level(self.list, level) else { return (out, level) };
        let mut chars = own.text.chars().peekable();
        while let Some(c) = chars.next().filter(|_| out.len() < LONGEST_LABEL) {
            let Some(digit) = chars.next_if(|next| c == '%' && ('1'..='9').contains(next)) else {
                out.push(if c.is_control() { ' ' } else { bullet(c) });
                continue;
            };
            let named = digit as usize - '1' as usize;
            let format = map.level(self.list, named).map_or("decimal", |it| &it.format);
            if named <= level {
                let is_legal = own.is_legal && !matches!(format, "decimalZero" | "none");
                out.push_str(&spell(self.counts[named], if is_legal { "decimal" } else { format }));
                highest = highest.min(named);
            }
        }
        (label(out.trim()), highest)
    }

    /// As a reference spells it: with the numbers above it from the level `from` on, and without its last full stop.
    pub fn cited(&self, map: &Map, from: usize) -> String {
        let (mut cited, mut highest) = self.on_level(map, self.level);
        while highest > from {
            let above;
            (above, highest) = self.on_level(map, highest - 1);
            cited.insert_str(0, if cited.starts_with('(') { above.trim_end_matches('.') } else { &above });
        }
        label(cited.trim_end_matches('.'))
    }

    /// How many levels it has in common with another paragraph.
    pub fn shared_levels(&self, other: &Self, map: &Map) -> usize {
        let is_one_list = map.lists[self.list as usize].counter == map.lists[other.list as usize].counter;
        (0..=self.level.min(other.level)).take_while(|&it| is_one_list && self.counts[it] == other.counts[it]).count()
    }
}

pub fn spell(count: u32, format: &str) -> String {
    let repeated = |letters: &str| {
        let (index, len) = (count as usize - 1, letters.chars().count());
        letters.chars().nth(index % len).into_iter().cycle().take(index / len + 1).collect::<String>()
    };
    let capital = |words: String| words[..1].to_uppercase() + &words[1..];
    match format {
        "none" | "bullet" => String::new(),
        "decimalZero" => format!("{count:02}"),
        "numberInDash" => format!("- {count} -"),
        _ if !(1..4000).contains(&count) => count.to_string(),
        "lowerLetter" => repeated("abcdefghijklmnopqrstuvwxyz"),
        "upperLetter" => spell(count, "lowerLetter").to_uppercase(),
        "russianLower" => repeated("абвгдежзиклмнопрстуфхцчшщыэюя"),
        "russianUpper" => spell(count, "russianLower").to_uppercase(),
        "chicago" => repeated("*†‡§"),
        "lowerRoman" => roman(count),
        "upperRoman" => roman(count).to_uppercase(),
        "ordinal" => {
            let words = ordinal(count);
            format!("{count}{}", &words[words.len() - 2..])
        }
        "cardinalText" => capital(cardinal(count)),
        "ordinalText" => capital(ordinal(count)),
        "decimalEnclosedCircle" if count <= 20 => char::from_u32('①' as u32 + count - 1).into_iter().collect(),
        "decimalFullWidth" => count.to_string().chars().filter_map(|c| char::from_u32(c as u32 + 0xfee0)).collect(),
        "chineseCounting" | "chineseCountingThousand" | "japaneseCounting" | "taiwaneseCountingThousand"
            if count < 100 =>
        {
            let digit = |digit: u32| "一二三四五六七八九".chars().nth((digit as usize).wrapping_sub(1));
            let signs = [digit(count / 10).filter(|_| count >= 20), (count >= 10).then_some('十'), digit(count % 10)];
            signs.into_iter().flatten().collect()
        }
        _ => count.to_string(),
    }
}

fn roman(count: u32) -> String {
    const DIGITS: [&str; 10] = ["", "0", "00", "000", "01", "1", "10", "100", "1000", "02"];
    let place = |(unit, signs): (u32, &'static [u8])| {
        DIGITS[(count / unit % 10) as usize].bytes().map(move |sign| char::from(signs[usize::from(sign - b'0')]))
    };
    [(1000, &b"m"[..]), (100, b"cdm"), (10, b"xlc"), (1, b"ivx")].into_iter().flat_map(place).collect()
}

fn cardinal(count: u32) -> String {
    const SMALL: &str = "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen \
                         seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety";
    let word = |index: u32| SMALL.split(' ').nth(index as usize).unwrap_or_default().to_owned();
    let (first, joint, rest) = match count {
        0..20 => return word(count - 1),
        20..100 => (word(17 + count / 10), "-", count % 10),
        100..1000 => (cardinal(count / 100) + " hundred", " ", count % 100),
        _ => (cardinal(count / 1000) + " thousand", " ", count % 1000),
    };
    if rest == 0 { first } else { first + joint + &cardinal(rest) }
}

fn ordinal(count: u32) -> String {
    let endings = [
        ("one", "first"),
        ("two", "second"),
        ("three", "third"),
        ("ve", "fth"),
        ("eight", "eighth"),
        ("nine", "ninth"),
        ("y", "ieth"),
    ];
    let words = cardinal(count);
    let irregular = endings.iter().find_map(|(old, new)| Some([words.strip_suffix(old)?, new].concat()));
    irregular.unwrap_or_else(|| words + "th")
}
