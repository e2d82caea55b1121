//! Spells a count in each number format of ISO 29500-1, 17.18.59. Where Microsoft says that Word departs from that, it
//! follows Word.

mod east;
mod words;

pub(crate) use words::in_language;

use crate::read::Edition;

/// Word counts no further. Letters and Roman numerals grow with their count.
const MOST: u32 = 32_767;

/// What becomes of a count that is larger than its alphabet.
#[derive(Clone, Copy)]
enum Beyond {
    Repeats,
    StartsAgain,
    Decimal,
}

/// With a space between its letters, if any of them has several characters.
fn alphabet(format: &str) -> Option<(&'static str, Beyond)> {
    use Beyond::{Decimal, Repeats, StartsAgain};
    Some(match format {
        "lowerLetter" => ("abcdefghijklmnopqrstuvwxyz", Repeats),
        "russianLower" => ("абвгдежзиклмнопрстуфхцчшщыэюя", Repeats),
        "a, ç, ĝ, ..." => ("abcçdefgğhıijklmnoöprsştuüvyz", Repeats),
        "A, Ç, Ĝ, ..." => ("ABCÇDEFGĞHIİJKLMNOÖPRSŞTUÜVYZ", Repeats),
        "а, й, к, ..." => ("абвгдежзийклмнопрстуфхцчшщъюя", Repeats),
        "chicago" => ("*†‡§", Repeats),
        "arabicAlpha" => ("أبتثجحخدذرزسشصضطظعغفقكلمنهوي", Repeats),
        "arabicAbjad" => ("أبجدهوزحطيكلمنسعفصقرشتثخذضغظ", Repeats),
        // The names of these two are each other's.
        "hindiVowels" => ("कखगघङचछजझञटठडढणतथदधन\u{929}पफबभमयर\u{931}लळ\u{934}वशषसह", Repeats),
        "hindiConsonants" => ("अ आ इ ई उ ऊ ऋ ऌ ऍ ऎ ए ऐ ऑ ऒ ओ औ अं अः", Repeats),
        "thaiLetters" => ("กขคงจฉชซฌญฎฏฐฑฒณดตถทธนบปผฝพฟภมยรลวศษสหฬอฮ", Repeats),
        "aiueo" => ("ｱｲｳｴｵｶｷｸｹｺｻｼｽｾｿﾀﾁﾂﾃﾄﾅﾆﾇﾈﾉﾊﾋﾌﾍﾎﾏﾐﾑﾒﾓﾔﾕﾖﾗﾘﾙﾚﾛﾜｦﾝ", StartsAgain),
        "aiueoFullWidth" => (
            "アイウエオカキクケコサシスセソタチツテトナニヌネノハヒフヘホマミムメモヤユヨラリルレロワヲン",
            StartsAgain,
        ),
        "iroha" => ("ｲﾛﾊﾆﾎﾍﾄﾁﾘﾇﾙｦﾜｶﾖﾀﾚｿﾂﾈﾅﾗﾑｳヰﾉｵｸﾔﾏｹﾌｺｴﾃｱｻｷﾕﾒﾐｼヱﾋﾓｾｽﾝ", StartsAgain),
        "irohaFullWidth" => (
            "イロハニホヘトチリヌルヲワカヨタレソツネナラムウヰノオクヤマケフコエテアサキユメミシヱヒモセスン",
            StartsAgain,
        ),
        "ganada" => ("가나다라마바사아자차카타파하", StartsAgain),
        "chosung" => ("ㄱㄴㄷㄹㅁㅂㅅㅇㅈㅊㅋㅌㅍㅎ", StartsAgain),
        "decimalEnclosedCircle" | "decimalEnclosedCircleChinese" => ("①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳", Decimal),
        "decimalEnclosedFullstop" => ("⒈⒉⒊⒋⒌⒍⒎⒏⒐⒑⒒⒓⒔⒕⒖⒗⒘⒙⒚⒛", Decimal),
        "decimalEnclosedParen" => ("⑴⑵⑶⑷⑸⑹⑺⑻⑼⑽⑾⑿⒀⒁⒂⒃⒄⒅⒆⒇", Decimal),
        "ideographEnclosedCircle" => ("㈠㈡㈢㈣㈤㈥㈦㈧㈨㈩", Decimal),
        "ideographTraditional" => (east::STEMS, Decimal),
        "ideographZodiac" => (east::BRANCHES, Decimal),
        _ => return None,
    })
}

/// From 0 to 9, for the formats that only have other digits.
fn digits(format: &str) -> Option<&'static str> {
    Some(match format {
        "decimalFullWidth" | "decimalFullWidth2" => "０１２３４５６７８９",
        "hindiNumbers" => "०१२३४५६७८९",
        "thaiNumbers" => "๐๑๒๓๔๕๖๗๘๙",
        "ideographDigital" | "japaneseDigitalTenThousand" => "〇一二三四五六七八九",
        "taiwaneseDigital" => "○一二三四五六七八九",
        "koreanDigital" => "영일이삼사오육칠팔구",
        "koreanDigital2" => "零一二三四五六七八九",
        _ => return None,
    })
}

/// `format` is a name of the standard, [perhaps with a language](in_language), or the pattern of a `custom` one.
pub(crate) fn spell(count: u32, format: &str, edition: Edition) -> String {
    let own = (edition == Edition::Latest || was_spelt(count, format)).then(|| spelt(count, format));
    own.flatten().unwrap_or_else(|| count.to_string())
}

/// Whether the pattern of a `custom` format is one of Word's.
pub(crate) fn is_custom(pattern: &str) -> bool {
    pattern.len() < 40 && pattern.ends_with(", ...") && spelt(1, pattern).is_some()
}

/// Stored maps hold numbers, and all others were decimal there.
fn was_spelt(count: u32, format: &str) -> bool {
    let counts = match format {
        "none" | "bullet" | "decimalZero" | "numberInDash" => return true,
        "lowerLetter"
        | "upperLetter"
        | "russianLower"
        | "russianUpper"
        | "chicago"
        | "lowerRoman"
        | "upperRoman"
        | "ordinal"
        | "cardinalText"
        | "ordinalText"
        | "decimalEnclosedCircle"
        | "decimalFullWidth" => 1..4_000,
        "chineseCounting" | "chineseCountingThousand" | "japaneseCounting" | "taiwaneseCountingThousand" => 1..100,
        _ => return false,
    };
    counts.contains(&count)
}

/// `None` if it is decimal. To Word `bahtText` and `dollarText` are.
fn spelt(count: u32, format: &str) -> Option<String> {
    let capitals = |lower| Some(spelt(count, lower)?.to_uppercase());
    match format {
        "decimal" => None,
        "none" | "bullet" => Some(String::new()),
        "decimalZero" => Some(format!("{count:02}")),
        "numberInDash" => Some(format!("- {count} -")),
        "hex" => Some(format!("{count:X}")),
        // As in `001, 002, 003, ...`.
        _ if format.starts_with('0') => Some(format!("{count:0width$}", width = format.find(',')?.min(10))),
        _ if let Some(digits) = digits(format) => Some(by_digit(count, digits)),
        _ if !(1..=MOST).contains(&count) => None,
        _ if let Some((letters, beyond)) = alphabet(format) => lettered(count, letters, beyond),
        "upperLetter" => capitals("lowerLetter"),
        "russianUpper" => capitals("russianLower"),
        "upperRoman" => capitals("lowerRoman"),
        "А, Й, К, ..." => capitals("а, й, к, ..."),
        "Α, Β, Γ, ..." => capitals("α, β, γ, ..."),
        "lowerRoman" => Some(roman(count)),
        "α, β, γ, ..." => greek(count),
        "hebrew1" => hebrew(count),
        "hebrew2" => {
            let letter = lettered(count, "אבגדהוזחטיכלמנסעפצקרשת", Beyond::StartsAgain)?;
            Some(letter + &"ת".repeat((count as usize - 1) / 22))
        }
        _ => east::spelt(count, format).or_else(|| words::spelt(count, format)),
    }
}

/// The format that a field's `\*` switch names. The case of its first letter counts.
pub(crate) fn of_switch(name: &str) -> Option<&'static str> {
    const ALL: &str = "arabic:decimal arabicdash:numberInDash hex:hex ordinal:ordinal cardtext:cardinalText \
        ordtext:ordinalText aiueo:aiueoFullWidth iroha:irohaFullWidth arabicabjad:arabicAbjad arabicalpha:arabicAlpha \
        chinesenum1:taiwaneseCounting chinesenum2:ideographLegalTraditional chinesenum3:taiwaneseCountingThousand \
        chosung:chosung ganada:ganada circlenum:decimalEnclosedCircle dbchar:decimalFullWidth dbnum1:ideographDigital \
        dbnum2:japaneseCounting dbnum3:japaneseLegal dbnum4:japaneseDigitalTenThousand gb1:decimalEnclosedFullstop \
        gb2:decimalEnclosedParen gb3:decimalEnclosedCircleChinese gb4:ideographEnclosedCircle hebrew1:hebrew1 \
        hebrew2:hebrew2 hindiarabic:hindiNumbers hindicardtext:hindiCounting hindiletter1:hindiVowels \
        hindiletter2:hindiConsonants thaiarabic:thaiNumbers thaicardtext:thaiCounting thailetter:thaiLetters \
        vietcardtext:vietnameseCounting zodiac1:ideographTraditional zodiac2:ideographZodiac \
        zodiac3:ideographZodiacTraditional";
    let case = usize::from(name.starts_with(char::is_uppercase));
    match &name.to_ascii_lowercase()[..] {
        "alphabetic" => Some(["lowerLetter", "upperLetter"][case]),
        "roman" => Some(["lowerRoman", "upperRoman"][case]),
        name => ALL.split(' ').find_map(|both| both.strip_prefix(name)?.strip_prefix(':')),
    }
}

fn lettered(count: u32, letters: &str, beyond: Beyond) -> Option<String> {
    let letters = match letters.contains(' ') {
        true => Vec::from_iter(letters.split(' ')),
        false => Vec::from_iter(letters.split_inclusive(|_| true)),
    };
    let (rounds, letter) = ((count as usize - 1) / letters.len(), letters[(count as usize - 1) % letters.len()]);
    match beyond {
        Beyond::Repeats => Some(letter.repeat(rounds + 1)),
        Beyond::StartsAgain => Some(letter.to_owned()),
        Beyond::Decimal => (rounds == 0).then(|| letter.to_owned()),
    }
}

fn by_digit(count: u32, digits: &str) -> String {
    count.to_string().bytes().filter_map(|digit| digits.chars().nth(usize::from(digit - b'0'))).collect()
}

/// The word for a digit among those from 1 to 9, and none for 0.
fn of_digit(words: &str, digit: u32) -> &str {
    words.split(' ').nth((digit as usize % 10).wrapping_sub(1)).unwrap_or_default()
}

fn roman(count: u32) -> String {
    let places = [
        ("c cc ccc cd d dc dcc dccc cm", 100),
        ("x xx xxx xl l lx lxx lxxx xc", 10),
        ("i ii iii iv v vi vii viii ix", 1),
    ];
    "m".repeat(count as usize / 1_000) + &places.map(|(signs, unit)| of_digit(signs, count / unit)).concat()
}

fn greek(count: u32) -> Option<String> {
    let places = [("ρ σ τ υ φ χ ψ ω ϡ", 100), ("ι κ λ μ ν ξ ο π ϟ", 10), ("α β γ δ ε στ ζ η θ", 1)];
    (count < 1_000).then(|| places.map(|(signs, unit)| of_digit(signs, count / unit)).concat())
}

fn hebrew(count: u32) -> Option<String> {
    const ONES: &str = "א ב ג ד ה ו ז ח ט";
    let (tens, ones) = match count % 100 {
        // Ten and five or six would spell a name of God.
        both @ (15 | 16) => ("ט", both - 9),
        both => (of_digit("י כ ל מ נ ס ע פ צ", both / 10), both),
    };
    let hundreds = of_digit("ק ר ש ת תק תר תש תת תתק", count / 100);
    (count < 10_000).then(|| [of_digit(ONES, count / 1_000), hundreds, tens, of_digit(ONES, ones)].concat())
}
