//! Counts in words. `numbertext` has LibreOffice's rules for some fifty languages. English is spelt here, since stored maps
//! hold it, and so is Hindi, which those rules lack.

use std::cell::RefCell;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;

/// So many spellings are remembered. The rules are regular expressions, and each read of a document asks for all its numbers.
const REMEMBERED: usize = 1_000;

/// The format that spells a level's numbers in a language, such as `de-ch`.
pub fn in_language(format: &str, language: &str) -> Option<String> {
    static KNOWN: LazyLock<Vec<String>> =
        LazyLock::new(|| [numbertext::language_variants(), numbertext::languages()].concat());
    let base = match language.split('-').next()? {
        _ if !matches!(format, "ordinal" | "cardinalText" | "ordinalText") => return None,
        "en" => return None,
        "nb" | "nn" => "no",
        base => base,
    };
    KNOWN.iter().find(|known| known.eq_ignore_ascii_case(language) || *known == base).map(|it| format!("{format} {it}"))
}

/// `count` is from 1 to 99,999.
pub fn spelt(count: u32, format: &str) -> Option<String> {
    let capital = |words: String| {
        let mut chars = words.chars();
        Some(chars.next()?.to_uppercase().chain(chars).collect())
    };
    match format.split_once(' ').unwrap_or((format, "")) {
        ("ordinal", "") => {
            let words = ordinal(count);
            Some(format!("{count}{}", &words[words.len() - 2..]))
        }
        ("cardinalText", "") => capital(cardinal(count)),
        ("ordinalText", "") => capital(ordinal(count)),
        ("ordinal", language) => by_rules(language, "ordinal-number", count),
        ("cardinalText", language) => capital(by_rules(language, "", count)?),
        ("ordinalText", language) => capital(by_rules(language, "ordinal", count)?),
        ("thaiCounting", _) => by_rules("th", "", count),
        ("vietnameseCounting", _) => by_rules("vi", "", count),
        ("hindiCounting", _) => Some(hindi(count)),
        _ => None,
    }
}

fn by_rules(language: &str, kind: &'static str, count: u32) -> Option<String> {
    type Spellings = FxHashMap<(String, &'static str, u32), Option<String>>;
    thread_local!(static KNOWN: RefCell<Spellings> = RefCell::default());
    KNOWN.with_borrow_mut(|known| {
        if known.len() > REMEMBERED {
            known.clear();
        }
        let spell = || numbertext::convert(language, kind, &count.to_string()).ok().filter(|it| !it.is_empty());
        known.entry((language.to_owned(), kind, count)).or_insert_with(spell).clone()
    })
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

fn hindi(count: u32) -> String {
    const SMALL: &str = "एक दो तीन चार पाँच छह सात आठ नौ दस \
        ग्यारह बारह तेरह चौदह पंद्रह सोलह सत्रह अठारह उन्नीस बीस \
        इक्कीस बाईस तेईस चौबीस पच्चीस छब्बीस सत्ताईस अट्ठाईस उनतीस तीस \
        इकतीस बत्तीस तैंतीस चौंतीस पैंतीस छत्तीस सैंतीस अड़तीस उनतालीस चालीस \
        इकतालीस बयालीस तैंतालीस चौवालीस पैंतालीस छियालीस सैंतालीस अड़तालीस उनचास पचास \
        इक्यावन बावन तिरपन चौवन पचपन छप्पन सत्तावन अट्ठावन उनसठ साठ \
        इकसठ बासठ तिरसठ चौंसठ पैंसठ छियासठ सड़सठ अड़सठ उनहत्तर सत्तर \
        इकहत्तर बहत्तर तिहत्तर चौहत्तर पचहत्तर छिहत्तर सतहत्तर अठहत्तर उनासी अस्सी \
        इक्यासी बयासी तिरासी चौरासी पचासी छियासी सत्तासी अट्ठासी नवासी नब्बे \
        इक्यानबे बानबे तिरानबे चौरानबे पचानबे छियानबे सत्तानबे अट्ठानबे निन्यानबे";
    let places = [(count / 1_000, " हज़ार"), (count / 100 % 10, " सौ"), (count % 100, "")];
    let word = |(own, unit): (u32, &str)| Some([SMALL.split(' ').nth(own.checked_sub(1)? as usize)?, unit].concat());
    Vec::from_iter(places.into_iter().filter_map(word)).join(" ")
}
