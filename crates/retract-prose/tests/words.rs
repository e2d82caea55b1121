//! Values, sentences and lines.

use std::ops::Range;

use retract_prose::{Grain, grain_at, holds_sentence, joins, same_but_for_number, sentences, values};

fn chars(text: &str) -> Vec<char> {
    text.chars().collect()
}

fn show(text: &[char], parts: impl Iterator<Item = Range<usize>>) -> String {
    parts.map(|part| String::from_iter(&text[part])).collect::<Vec<_>>().join("|")
}

#[test]
fn a_value_is_a_word_or_a_number_with_all_that_belongs_to_it() {
    for (text, wanted) in [
        ("$2 million, -3% or 99.95%.", "$2 million|-3%|or|99.95%"),
        ("1,000.50, 14.2. Buyer’s non-exclusive 'use'", "1,000.50|14.2|Buyer’s|non-exclusive|use"),
        ("end.Next pre- and post-tax, a--b", "end|Next|pre|and|post-tax|a|b"),
        ("100€, 5 ₹ or € 20; US$7 -£4 $.50", "100€|5 ₹|or|€ 20|US$7|-£4|$.50"),
        ("2 millionaires pay 5%-10% for 10-20 days", "2|millionaires|pay|5%|10%|for|10-20|days"),
        ("1\u{a0}000 but 1 000, $ and %", "1\u{a0}000|but|1|000|and"),
        ("by 10:30 on 1/2/27 and/or at 5: 6", "by|10:30|on|1/2/27|and|or|at|5|6"),
        ("期間は三十五日、1億5000万円、壹佰元", "期|間|は|三十五|日|1億5000万|円|壹佰|元"),
        ("支払は30日 cafe\u{301} हिन्दी _x_", "支|払|は|30|日|cafe\u{301}|हिन्दी|x"),
    ] {
        let text = chars(text);
        assert_eq!(show(&text, values(&text)), wanted);
    }
}

#[test]
fn a_place_is_joined_exactly_where_a_value_spans_it() {
    let pieces = [
        "1", "000", "a", "US", " ", " ", "\u{a0}", "-", ".", ",", "$", "€", "%", "’", "trillion", "日", "\u{301}", ":",
        "/", "二", "万",
    ];
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..5_000 {
        let text: Vec<char> = (0..12).flat_map(|_| pieces[random.usize(..pieces.len())].chars()).collect();
        let found: Vec<_> = values(&text).collect();
        for at in 0..=text.len() {
            let spanned = found.iter().any(|value| value.start < at && at < value.end);
            assert_eq!(joins(&text[..at], &text[at..]), spanned, "at {at} of {text:?}");
        }
        assert!(found.iter().all(|value| text[value.clone()].iter().any(|&c| retract_prose::is_letter(c))), "{text:?}");
    }
}

#[test]
fn sentences_end_at_stops_and_line_ends_but_not_at_abbreviations() {
    for wanted in [
        "14. Fees.|Acme Inc. pays 1.5% of No. 7, e.g. Tax.|Why?|It is due in 30.|Done",
        "## Section 2. Term.|See Exhibit A.|Buyer pays J. Smith in the U.S. Virgin Islands.",
        "Pay Acme Inc.|The fee, tax etc. is due; so: pay etc.|Buyer says no.|Seller agrees.",
        "It is the date.|inspect Taxes are extra.",
        "(a) It is “Data.” Buyer owns it . . . and more.",
    ] {
        let text = chars(&wanted.replace('|', " "));
        assert_eq!(show(&text, sentences(&text)), wanted);
    }
    let text = chars("  Title \r\n\n2. One.  \n支払う。「はい。」次。");
    assert_eq!(show(&text, sentences(&text)), "Title|2. One.|支払う。|「はい。」|次。");
}

#[test]
fn a_stretch_holds_a_sentence_only_if_it_is_whole() {
    for text in [" Taxes are extra.", "days. It is “Data.” ", "(b) tax;\n", "\nCopies are free.", "支払う。"] {
        assert!(holds_sentence(&chars(text)), "{text}");
    }
    for text in ["", "Fees.", "Taxes are extra", "are extra.", ", Buyer pays.", "Title\n", "\nGuarantor: Cole"] {
        assert!(!holds_sentence(&chars(text)), "{text}");
    }
}

#[test]
fn the_grain_of_a_place_is_the_largest_unit_that_ends_there() {
    let grain = |text: &str| text.split_once('^').map(|(before, after)| grain_at(&chars(before), &chars(after)));
    for (wanted, places) in [
        (Grain::Line, &["^Pay", "Pay.\n^Tax", "Pay\n^"][..]),
        (Grain::Sentence, &["Pay.^ Tax", "Pay. ^Tax", "Pay^\nTax", "Pay.^", "**Fees.** ^Tax", "払う。^次"]),
        (Grain::Word, &["Pay^ tax", "Pay^. Tax", "1.^5", "x\n14. ^Fees", "No. ^7", "P^ay", "“Go.” ^or"]),
    ] {
        places.iter().for_each(|place| assert_eq!(grain(place), Some(wanted), "{place}"));
    }
}

#[test]
fn lines_can_be_the_same_but_for_their_numbers() {
    for (a, b) in [
        ("(a) fees;", "(iv) fees;"),
        ("## 2 Term", "## 3 Term"),
        ("**Section 9.** Law", "**Section 10.** Law"),
        ("第2条（目的）", "第十二条（目的）"),
        ("제2조 목적", "제3조 목적"),
        ("（１）料金", "（２）料金"),
        ("Artikel 2 Preis", "Artikel 3 Preis"),
        ("ARTICLE TWO", "ARTICLE THREE"),
    ] {
        assert!(same_but_for_number(a, b), "{a}");
    }
    for (a, b) in [
        ("1. Fees", "2. Term"),
        ("1.5 times", "2.5 times"),
        ("A fee", "I fee"),
        ("1. Fees", "Fees"),
        ("30 Business Days", "60 Business Days"),
        ("2026. It ends", "2027. It ends"),
        ("Section 2 applies", "Section 3 applies"),
        ("第2条に定める", "第3条に定める"),
    ] {
        assert!(!same_but_for_number(a, b), "{a}");
    }
}
