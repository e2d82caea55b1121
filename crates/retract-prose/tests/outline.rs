use retract_prose::{ClauseError, clause_at, find_clause, outline};

const CONTRACT: &str = "\
# Supply Terms

**1. Goods**. Seller supplies the goods.

**2. Fees.**

**2.1.** Payment. Buyer pays within
30 days, or else at
1.5 times the price:

(a) by transfer, either
(i) at home, or
(ii) abroad; or

(b) in cash.

Nothing else will do.

**2.2**. Late Fees.Interest accrues.

-----

# EXHIBIT A

### 1. DELIVERY.

1.1\tPlace. The dock.

```
# not a heading
```

#### 2. PACKING

1. Crates.
2. Straw.

Signatures
==========
";

fn text_of(name: &str) -> &'static str {
    &CONTRACT[find_clause(&outline(CONTRACT), name).unwrap().span.bytes.clone()]
}

#[test]
fn headings_numbers_and_items_nest() {
    let wanted = "\
Supply Terms
 1 Goods
 2 Fees
  2.1 Payment
   2.1(a) by transfer, either
    2.1(a)(i) at home, or
    2.1(a)(ii) abroad; or
   2.1(b) in cash
  2.2 Late Fees
EXHIBIT A EXHIBIT A
 1 DELIVERY
  1.1 Place
 2 PACKING
  2(1) Crates
  2(2) Straw
Signatures
";
    for text in
        [CONTRACT.to_owned(), CONTRACT.replace('\n', "\r"), format!("\u{feff}{}", CONTRACT.replace('\n', "\r\n"))]
    {
        let lines = outline(&text).into_iter().map(|clause| {
            let number = clause.number.map(|number| number + " ").unwrap_or_default();
            format!("{}{number}{}\n", " ".repeat(clause.depth), clause.title)
        });
        assert_eq!(lines.collect::<String>(), wanted);
    }
}

#[test]
fn a_clause_is_found_as_a_lawyer_would_cite_it() {
    for name in ["2.2", "Section 2.2.", "§2.2 (Late Fees)", "late fees", "Late", "Supply Terms > 2 > 2.2"] {
        assert_eq!(text_of(name), "**2.2**. Late Fees.Interest accrues.", "{name}");
    }
    assert_eq!(text_of("clause 2.1 (b)"), "(b) in cash.");
    assert_eq!(text_of("Exhibit A > 2"), "#### 2. PACKING\n\n1. Crates.\n2. Straw.");
    assert!(text_of("2 Fees").ends_with("Interest accrues."));
    assert!(text_of("2.1").ends_with("Nothing else will do."));
}

#[test]
fn a_wrong_name_gets_suggestions() {
    let clauses = outline(CONTRACT);
    let Err(ClauseError::Ambiguous { candidates }) = find_clause(&clauses, "1") else { panic!() };
    assert_eq!(candidates.iter().map(|clause| &clause.title).collect::<Vec<_>>(), ["Goods", "DELIVERY"]);
    let Err(ClauseError::NotFound { nearest }) = find_clause(&clauses, "Payments") else { panic!() };
    assert_eq!(nearest[0].title, "Payment");
}

#[test]
fn a_place_belongs_to_its_innermost_clause() {
    let clauses = outline(CONTRACT);
    let number_at = |text| clause_at(&clauses, CONTRACT.find(text).unwrap()).unwrap().number.as_deref();
    assert_eq!((number_at("abroad"), number_at("Nothing else")), (Some("2.1(a)(ii)"), Some("2.1")));
}

#[test]
fn each_case_has_its_outline_with_every_kind_of_line_end() {
    for case in include_str!("outlines.txt").split("\n>>> ").skip(1) {
        let (name, case) = case.split_once('\n').unwrap();
        let (text, wanted) = case.split_once("<<<\n").unwrap();
        for end in ["\n", "\r\n", "\r"] {
            let lines = outline(&text.replace('\n', end)).into_iter().map(|clause| {
                let number = clause.number.map(|number| number + " ").unwrap_or_default();
                format!("{}{number}{}\n", " ".repeat(clause.depth), clause.title)
            });
            assert_eq!(lines.collect::<String>(), wanted, "{name}");
        }
    }
}

#[test]
fn numbers_are_found_in_whatever_numerals_they_are_cited() {
    let clauses = outline("PART II\n\nARTICLE III - PRICE\n\n§ 3a Tax\n\nSCHEDULE 3\n\n第2条（目的）\n");
    for (name, number) in [
        ("Article III", "III"),
        ("article 3", "III"),
        ("III", "III"),
        ("Part 2", "PART II"),
        ("Schedule 3", "SCHEDULE 3"),
        ("§ 3a", "3a"),
        ("第二条", "2"),
    ] {
        assert_eq!(find_clause(&clauses, name).unwrap().number.as_deref(), Some(number), "{name}");
    }
}

#[test]
fn letters_read_alike_however_they_are_encoded() {
    let text = "Capítulo 1\n\nArtículo 1. Precio.\n\nCláusula SÉPTIMA. Plazo.\n\nFait à Lyon\n\nAda\n";
    let apart =
        text.replace('í', "i\u{301}").replace('á', "a\u{301}").replace('É', "E\u{301}").replace('à', "a\u{300}");
    let read = |text: &str| {
        let words = |it: &retract_prose::Clause| retract_prose::name_key(&text[it.span.bytes.clone()]).into_owned();
        Vec::from_iter(outline(text).iter().map(words))
    };
    assert_eq!((read(&apart), read(text).len()), (read(text), 3));
    let twins = outline("# Gebühr\n\nOne.\n\n# Gebu\u{308}hr\n\nTwo.\n");
    assert!(matches!(find_clause(&twins, "Gebühr"), Err(ClauseError::Ambiguous { .. })));
    assert_eq!(find_clause(&twins, "Gebühr #2"), Ok(&twins[1]));
}
