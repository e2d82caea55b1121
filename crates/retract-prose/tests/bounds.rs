//! Where a quote, a search and the editor's Find may begin and end, and that none of them takes hidden text for words.

use fastrand::Rng;
use retract_prose::{QuoteError, apply, clause_at, find_quote, has_whole_ends, outline, replace_quote, search, values};

const TABLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/bounds.txt");
const PIECES: &str =
    "1|30|500|000|4.1|a|Fee|US|can|n|t|s| | | |\u{a0}|-|–|+|.|,|:|/|$|€|%|’|'|(|)|million|日|十|二|é|한|국|ก";

/// A line with `‹` wherever a match may start, and `›` wherever one may end.
fn marked(line: &str) -> String {
    let places = line.char_indices().map(|(at, c)| {
        let [starts, ends] = has_whole_ends(line, &(at..at)).map(|is_whole| is_whole && at > 0);
        format!("{}{}{c}", if ends { "›" } else { "" }, if starts { "‹" } else { "" })
    });
    places.collect()
}

#[test]
fn the_table_that_the_editor_is_held_to_is_current() {
    let (pieces, mut rng) = (Vec::from_iter(PIECES.split('|')), Rng::with_seed(1));
    let written = [
        "The cap is 1,500,000, the deposit $500.50 and the rate -3% of 2 million.",
        "See clause 4.1.2 and 2.4.1, by 10:30 on 1/2, for 1 500 € or 14.2 100 units.",
        "Buyer’s non-exclusive right—it can't go to l'acheteur or buyer_name.",
        "Pay 12'500 now.",
    ];
    let drawn =
        (0..400).map(|_| format!("x {} x", String::from_iter((0..7).map(|_| pieces[rng.usize(..pieces.len())]))));
    let lines =
        written.map(String::from).into_iter().chain(drawn).filter(|line| !line.replace('\u{a0}', " ").contains("  "));
    let table = String::from_iter(lines.map(|line| marked(&line) + "\n"));
    if std::env::var_os("UPDATE_SPEC").is_some() {
        std::fs::write(TABLE, &table).unwrap();
    }
    assert!(std::fs::read_to_string(TABLE).unwrap() == table, "run `UPDATE_SPEC=1 cargo test -p retract-prose bounds`");
}

/// Numbered clauses whose words and numbers are in all kinds of marks, and the same as a reader sees it.
fn contract(rng: &mut Rng) -> [String; 2] {
    let words = [
        "Mutual",
        "fee",
        "500",
        "1,500,000",
        "500.50",
        "4.1",
        "2.4.1",
        "10:30",
        "link",
        "span",
        "non-refundable",
        "the",
    ];
    let marks = [
        "%",
        "%",
        "%",
        "**%**",
        "_%_",
        "[%](https://example.com/Mutual/fee/500)",
        "<span class=\"the link\">%</span>",
        "<u>**%**</u>",
    ];
    let mut both = [String::new(), String::new()];
    for number in 1..=4 {
        both.iter_mut().for_each(|text| *text += &format!("{number}. Part"));
        for n in 0..rng.usize(2..8) {
            let word = words[rng.usize(..words.len())];
            both[0] += &format!(" {} w{number}{n}x", marks[rng.usize(..marks.len())].replace('%', word));
            both[1] += &format!(" {word} w{number}{n}x");
        }
        both.iter_mut().for_each(|text| *text += ".\n\n");
    }
    both
}

fn without_marks(text: &str) -> String {
    let marks = [
        "**",
        "_",
        "[",
        "](https://example.com/Mutual/fee/500)",
        "<span class=\"the link\">",
        "</span>",
        "<u>",
        "</u>",
    ];
    marks.iter().fold(text.to_owned(), |text, mark| text.replace(mark, ""))
}

#[test]
fn a_search_finds_the_values_that_are_seen_and_each_match_can_be_edited_by_its_quote() {
    for seed in 0..300 {
        let [text, seen] = contract(&mut Rng::with_seed(seed));
        let (clauses, chars) = (outline(&text), Vec::from_iter(seen.chars()));
        for word in ["Mutual", "fee", "500", "4.1", "link", "span", "the"] {
            let found = search(&text, word, 100);
            let count = values(&chars).filter(|value| String::from_iter(&chars[value.clone()]) == word).count();
            assert_eq!(found.total, count, "seed {seed}: {word} in {text}");
            if count == 0 {
                assert!(
                    matches!(find_quote(&text, word, None), Err(QuoteError::NoMatch { .. })),
                    "seed {seed}: {word}"
                );
            }
            for it in found.first {
                let [quote, new] = [&it.text[..], "Other"].map(|word| format!("{}{word}{}", it.before, it.after));
                let clause = clause_at(&clauses, it.span.chars.start).map(|clause| &clause.span);
                let wanted = [&text[..it.span.bytes.start], "Other", &text[it.span.bytes.end..]].concat();
                let got = replace_quote(&text, &quote, &new, clause).map(|steps| apply(&text, &steps));
                assert_eq!(got, Ok(wanted), "seed {seed}: {quote:?}");
            }
        }
    }
}

#[test]
fn a_phrase_is_found_and_replaced_across_marks_which_stay_whole() {
    for seed in 0..1_000 {
        let mut rng = Rng::with_seed(seed);
        let [text, seen] = contract(&mut rng);
        let words = Vec::from_iter(seen.lines().next().unwrap().split(' '));
        let from = rng.usize(2..words.len() - 2);
        let phrase = words[from..rng.usize(from + 2..words.len())].join(" ");
        assert_eq!(search(&text, &phrase, 1).total, 1, "seed {seed}: {phrase} in {text}");
        let new = ["all else", &format!("{phrase} too"), &phrase.replace('x', "y")][rng.usize(..3)].to_owned();
        let after = apply(&text, &replace_quote(&text, &phrase, &new, None).unwrap());
        assert_eq!(without_marks(&after), seen.replace(&phrase, &new), "seed {seed}: {text}");
        for [opening, closing] in [["<span", "</span>"], ["<u>", "</u>"], ["[", "]("]] {
            assert_eq!(after.matches(opening).count(), after.matches(closing).count(), "seed {seed}: {after}");
        }
    }
}
