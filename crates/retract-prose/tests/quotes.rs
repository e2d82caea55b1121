use retract_prose::{Excerpt, QuoteError, apply, find_clause, find_quote, outline, replace_quote, search};

const TEXT: &str = "1. Fees. Buyer’s “Fees” are due in 30\u{a0}days — net.\r\n2. Notice.  Give 130 weeks of notice in writing.\r\n\
                    3. Cure. A breach may be cured in 30 days.\r\n";

fn replaced(quote: &str, replacement: &str) -> String {
    apply(TEXT, &replace_quote(TEXT, quote, replacement, None).unwrap())
}

fn whole(excerpt: &Excerpt) -> String {
    format!("{}{}{}", excerpt.before, excerpt.text, excerpt.after)
}

fn nearest(quote: &str) -> Vec<String> {
    match find_quote(TEXT, quote, None) {
        Err(QuoteError::NoMatch { nearest }) => nearest.iter().map(whole).collect(),
        other => panic!("{quote:?} gave {other:?}"),
    }
}

#[test]
fn look_alikes_match_and_stay_as_the_text_has_them() {
    let new = replaced("Buyer's \"Fees\" are due in 30 days - net", "Buyer's \"Fees\" are due in 60 days - net");
    assert_eq!(new, TEXT.replacen("30", "60", 1));
    assert_eq!(
        replaced("net.\n2. Notice. Give", "net.\nOr less.\n2. Notice. Give"),
        TEXT.replace("net.", "net.\r\nOr less.")
    );
    assert_eq!(replace_quote(TEXT, "Buyer's", "Buyer's", None), Ok(vec![]));
}

#[test]
fn offsets_count_scalar_values() {
    let span = find_quote("👩‍⚖️ é pay", "pay", None).unwrap();
    assert_eq!((span.chars, span.bytes), (7..10, 17..20));
}

#[test]
fn words_and_digits_never_match_loosely() {
    assert!(nearest("buyer’s “Fees”")[0].contains("Buyer’s “Fees”"));
    assert!(nearest("may be cured in 45 days")[0].contains("may be cured in 30 days"));
    assert!(nearest("30 weeks")[0].contains("130 weeks"));
    assert_eq!(nearest("zebra crossing"), Vec::<String>::new());
    assert_eq!(find_quote(TEXT, "", None), Err(QuoteError::Empty));
}

#[test]
fn each_candidate_of_an_ambiguous_quote_can_be_quoted() {
    let filler = "and so on, at the same length as before, without any change in the wording, ";
    let text = format!("First {filler}pay now {filler}. Second {filler}pay now {filler}.");
    let Err(QuoteError::Ambiguous { count: 2, candidates }) = find_quote(&text, "pay now", None) else { panic!() };
    for candidate in candidates {
        let found = find_quote(&text, &whole(&candidate), None).unwrap();
        assert_eq!(found.bytes.start + candidate.before.len(), candidate.span.bytes.start);
    }
    assert!(matches!(find_quote("a a a", "a a", None), Err(QuoteError::Ambiguous { count: 2, .. })));
}

#[test]
fn a_clause_limits_a_quote() {
    assert!(matches!(find_quote(TEXT, "in 30\tdays", None), Err(QuoteError::Ambiguous { count: 2, .. })));
    let clauses = outline(TEXT);
    let fees = &find_clause(&clauses, "Fees").unwrap().span;
    let splices = replace_quote(TEXT, "30 days", "45 days", Some(fees)).unwrap();
    assert_eq!(apply(TEXT, &splices), TEXT.replacen("30", "45", 1));
    assert!(matches!(find_quote(TEXT, "breach", Some(fees)), Err(QuoteError::NoMatch { .. })));
}

#[test]
fn search_ignores_case_and_counts_past_its_limit() {
    let found = search(TEXT, "NOTICE", 1);
    assert_eq!((found.total, found.first.len(), found.first[0].text.as_str()), (2, 1, "Notice"));
    assert_eq!(search("İstanbul ÉTÉ", "été", 5).first[0].span.chars, 9..12);
    assert_eq!(search(TEXT, "", 5).total, 0);
}

#[test]
fn whatever_is_found_is_the_text_and_is_replaced() {
    let pieces =
        ["a", "B", "1", " ", "\u{a0}", "\t", "\n", "\r\n", "\r", "\u{ad}", "’", "'", "—", "İ", "#", "(a)", ".", "*"];
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut some = |most| (0..rng.usize(..most)).map(|_| pieces[rng.usize(..pieces.len())]).collect::<String>();
        let (text, quote, replacement) = (some(40), some(4), some(3) + "x");
        if let Ok(splices) = replace_quote(&text, &quote, &replacement, None) {
            assert_eq!(apply(&text, &splices).matches('x').count(), 1, "seed {seed}");
        }
        search(&text, &quote, 9).first.iter().for_each(|found| assert!(text.contains(&whole(found)), "seed {seed}"));
        let clauses = outline(&text);
        for clause in clauses.iter().chain(find_clause(&clauses, &quote)) {
            assert_eq!(text[clause.span.bytes.clone()].chars().count(), clause.span.chars.len(), "seed {seed}");
        }
    }
}

/// With a pass over the quote at each match, these would take hours.
#[test]
fn a_long_quote_is_not_read_again_at_each_match() {
    let (blanks, letters) = (" ".repeat(500_000), "a ".repeat(500_000));
    let found = find_quote(&format!("a{blanks}{blanks}b"), &blanks, None);
    assert!(matches!(found, Err(QuoteError::Ambiguous { count: 500_001, .. })));
    let found = find_quote(&format!("{blanks}{letters}"), &format!("{blanks}a"), None);
    assert!(matches!(found, Err(QuoteError::Ambiguous { count: 500_000, .. })));
}

#[test]
fn lines_that_are_added_after_a_quote_go_before_its_line_end() {
    for gap in ["\n", "\r\n\r\n"] {
        let text = format!("(a) rent;{gap}(b) rates.{gap}3. Law.{gap}");
        let added = format!("{gap}(c) power.");
        let steps = replace_quote(&text, "rates.", &format!("rates.{added}"), None).unwrap();
        let typed = retract_prose::Splice { at: text.find("rates").unwrap() + 6, delete: 0, insert: added };
        assert_eq!(steps, [retract_prose::Difference::Splice(typed)]);
    }
}

#[test]
fn no_mix_of_marks_loses_or_doubles_a_word() {
    let pieces =
        "a|é|契| | |\n|\n\n|\u{c}|**|*|_|`|```\n|[|](u)|\\|$|<b>|{|@|://|=\"|'|. |: |1. |(a) |\n(b) |1.1 |# |---\n|x: ";
    let pieces: Vec<&str> = pieces.split('|').collect();
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut some = |most| (0..rng.usize(..most)).map(|_| pieces[rng.usize(..pieces.len())]).collect::<String>();
        let (inner, other) = (some(3), some(3));
        let text = format!("{} Y{inner}Q{} Z {}", some(10), some(6), some(10));
        let quote = format!("Y{}Q", if seed % 2 == 0 { inner } else { inner.replace(['*', '_', '`', '\\'], "") });
        let (clauses, counts) = (outline(&text), |text: &str| ['Y', 'Q', 'W', 'Z'].map(|c| text.matches(c).count()));
        if let Ok(steps) = replace_quote(&text, &quote, &format!("Y{other}W"), None) {
            assert_eq!(counts(&apply(&text, &steps)), [1, 0, 1, 1], "seed {seed}");
        }
        let places = [&quote, "Z"].map(|quote| find_quote(&text, quote, None).ok());
        let places: Vec<_> = places.into_iter().flatten().chain(clauses.iter().map(|it| it.span.clone())).collect();
        let side = if seed % 4 < 2 { retract_prose::Side::Before } else { retract_prose::Side::After };
        for (moved, target) in places.iter().flat_map(|moved| places.iter().map(move |target| (moved, target))) {
            let steps = retract_prose::relocate(&text, &clauses, moved, (side, target)).unwrap_or_default();
            assert_eq!(counts(&apply(&text, &steps)), [1, 1, 0, 1], "seed {seed}");
        }
        for clause in &clauses {
            let steps = retract_prose::rewrite_clause(
                &text,
                &clauses,
                clause,
                &format!("{other}W{other}"),
                clause.span.bytes.clone(),
            );
            assert!(steps.is_err() || counts(&apply(&text, &steps.unwrap()))[2] == 1, "seed {seed}");
        }
    }
}
