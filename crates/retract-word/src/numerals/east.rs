//! The Chinese, Japanese and Korean ways to count.

use super::{by_digit, of_digit};

pub const STEMS: &str = "甲乙丙丁戊己庚辛壬癸";
pub const BRANCHES: &str = "子丑寅卯辰巳午未申酉戌亥";

/// Where a 1 is left out before the sign of its place.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bare {
    Never,
    Teens,
    BelowMyriad,
    Always,
}

/// `count` is from 1 to 99,999.
pub fn spelt(count: u32, format: &str) -> Option<String> {
    let by_place = |signs, gap, bare| Some(by_place(count, signs, gap, bare));
    match format {
        "chineseCounting" | "taiwaneseCounting" if count >= 100 => Some(by_digit(count, "○一二三四五六七八九")),
        "chineseCounting" | "taiwaneseCounting" | "chineseCountingThousand" => {
            by_place("一二三四五六七八九十百千万", "零", Bare::Teens)
        }
        "taiwaneseCountingThousand" => by_place("一二三四五六七八九十百千萬", "零", Bare::Teens),
        "chineseLegalSimplified" => by_place("壹贰叁肆伍陆柒捌玖拾佰仟万", "零", Bare::Never),
        "ideographLegalTraditional" => by_place("壹貳參肆伍陸柒捌玖拾佰仟萬", "零", Bare::Never),
        "japaneseCounting" => by_place("一二三四五六七八九十百千万", "", Bare::BelowMyriad),
        "japaneseLegal" => by_place("壱弐参四伍六七八九拾百阡萬", "", Bare::Never),
        "koreanLegal" if count < 100 => {
            let tens = of_digit("열 스물 서른 마흔 쉰 예순 일흔 여든 아흔", count / 10);
            Some([tens, of_digit("하나 둘 셋 넷 다섯 여섯 일곱 여덟 아홉", count)].concat())
        }
        "koreanLegal" | "koreanCounting" => by_place("일이삼사오육칠팔구십백천만", "", Bare::Always),
        "ideographZodiacTraditional" => {
            [STEMS, BRANCHES].into_iter().map(|signs| signs.chars().cycle().nth((count as usize - 1) % 60)).collect()
        }
        _ => None,
    }
}

/// `signs` are those from 1 to 9, and then for 10, 100, 1,000 and 10,000. `gap` stands for empty places between others.
fn by_place(count: u32, signs: &str, gap: &str, bare: Bare) -> String {
    let (signs, mut out, mut has_gap) = (Vec::from_iter(signs.chars()), String::new(), false);
    for place in (0..=count.ilog10()).rev() {
        let digit = (count / 10u32.pow(place) % 10) as usize;
        let follows_gap = std::mem::replace(&mut has_gap, digit == 0);
        if digit == 0 {
            continue;
        }
        let is_bare = match bare {
            Bare::Never => false,
            Bare::Teens => count < 20,
            Bare::BelowMyriad => place < 4,
            Bare::Always => true,
        };
        out.push_str(if follows_gap { gap } else { "" });
        out.extend((!(is_bare && digit == 1 && place > 0)).then_some(signs[digit - 1]));
        out.extend((place > 0).then(|| signs[8 + place as usize]));
    }
    out
}
