//! Quotes and searches match what a reader sees, and only whole words.

use retract_prose::{QuoteError, apply, find_quote, replace_quote, search, title_key};

fn replaced(text: &str, quote: &str, replacement: &str) -> String {
    apply(text, &replace_quote(text, quote, replacement, None).unwrap_or_else(|error| panic!("{quote:?}: {error}")))
}

#[test]
fn a_part_of_a_word_or_number_is_no_match() {
    for (text, quote) in [
        ("within sixteen days", "within six"),
        ("any unlawful use", "lawful use"),
        ("any un**lawful** use", "lawful use"),
        ("any un\u{ad}lawful use", "lawful use"),
        ("pay 1,500 now", "500"),
        ("pay 1 500 000 now", "000 now"),
        ("pay 1\u{a0}500 now", "500 now"),
        ("pay 1 500 000 now", "pay 1 500"),
        ("by 10:30 or 1/2", "30"),
        ("by 10:30 or 1/2", "or 1"),
        ("pay 30.5 now", "pay 30"),
        ("the Buyer can’t sell", "Buyer can"),
        ("un cafe\u{301} noir", "un cafe"),
        ("незаконное использование", "законное"),
        ("期間は三十五日", "期間は三十"),
        ("期間は１３０日", "３０日"),
        ("계약서를 본다", "계야"),
        ("10² metres", "102 metres"),
    ] {
        assert!(matches!(find_quote(text, quote, None), Err(QuoteError::NoMatch { .. })), "{quote}");
        assert_eq!(search(text, quote, 1).total, 0, "{quote}");
    }
    for (text, quote) in [("a non-exclusive right", "exclusive right"), ("pay $2 million", "pay $2")] {
        assert!(matches!(find_quote(text, quote, None), Err(QuoteError::NoMatch { .. })), "{quote}");
        assert_eq!(search(text, quote, 1).total, 1, "{quote}");
    }
    assert_eq!(replaced("within sixteen, or within six", "within six", "within ten"), "within sixteen, or within ten");
}

#[test]
fn what_looks_the_same_matches_and_keeps_its_looks() {
    for (text, quote, replacement, wanted) in [
        ("The **Supplier** shall pay.", "The Supplier shall", "The Supplier may", "The **Supplier** may pay."),
        ("The **Supplier** shall pay.", "Supplier shall", "Vendor must", "The **Vendor** must pay."),
        ("The **Supplier** shall pay.", "Supplier shall", "Supplier alone shall", "The **Supplier** alone shall pay."),
        ("The **Supplier** shall pay.", "Supplier shall", "Vendors", "The **Vendors** pay."),
        ("The _Supplier_ shall pay.", "The Supplier", "Each", "_Each_ shall pay."),
        ("The **Supplier** shall\npay.", "**Supplier** shall pay", "Supplier shall pay", "The Supplier shall\npay."),
        ("The Supplier pays.", "The **Supplier** pays", "The **Supplier** owes", "The Supplier owes."),
        ("due within\r\n   thirty days", "within thirty", "within sixty", "due within\r\n   sixty days"),
        ("> due within\n> thirty days", "within thirty", "within sixty", "> due within\n> sixty days"),
        ("a non-\nexclusive right", "non-exclusive right", "non-exclusive licence", "a non-\nexclusive licence"),
        ("la Socie\u{301}te\u{301} paie", "Société paie", "Société doit", "la Socie\u{301}te\u{301} doit"),
        ("la Société paie", "Socie\u{301}te\u{301} paie", "Socie\u{301}te\u{301} doit", "la Société doit"),
        ("the ﬁnal oﬀer", "final offer", "final price", "the ﬁnal price"),
        ("甲は乙に\n支払う。", "乙に支払う", "丙に支払う", "甲は丙に\n支払う。"),
        ("공급자는 지급한다", "공급자", "구매자", "구매자는 지급한다"),
        ("שלום\u{200f} עולם", "שלום עולם", "שלום לכם", "שלום\u{200f} לכם"),
        ("the Buyer’s fee—net—is $1,000", "Buyer", "Hirer", "the Hirer’s fee—net—is $1,000"),
        ("the fee—net—is $1,000", "net", "gross", "the fee—gross—is $1,000"),
        ("the fee is $1,000", "1,000", "2,000", "the fee is $2,000"),
        ("One.\r\n\r\nTwo.\r\n\r\nThree.", "Two.\n\n", "", "One.\r\n\r\nThree."),
        ("Name: ________", "________", "Ada", "Name: Ada"),
    ] {
        assert_eq!(replaced(text, quote, replacement), wanted);
        assert_eq!(search(text, &quote.to_uppercase(), 1).total, 1, "{quote}");
    }
}

#[test]
fn two_places_that_look_the_same_are_ambiguous() {
    for other in ["within\nthirty", "within **thirty**", "within\u{a0}thirty"] {
        let text = format!("Pay within thirty days. Reply {other} days.");
        assert!(matches!(find_quote(&text, "within thirty", None), Err(QuoteError::Ambiguous { count: 2, .. })));
    }
    assert!(find_quote("Pay within thirty days. Reply within\n\nthirty days.", "within thirty", None).is_ok());
}

#[test]
fn titles_are_compared_without_case_accents_or_styles_of_quote() {
    assert_eq!(title_key("Société Hirer’s STRAẞE"), title_key("societe hirer's straße"));
}

#[test]
fn words_match_across_a_link_and_the_link_stays_whole() {
    let text = "See the [Service Terms](https://example.com/a_(b) \"T\") and [fees](f) now.";
    let link = "](https://example.com/a_(b) \"T\")";
    for (quote, replacement, wanted) in [
        ("the Service Terms and", "the Support Terms or", format!("See the [Support Terms{link} or [fees](f) now.")),
        ("Terms and", "Rules", format!("See the [Service Rules{link} [fees](f) now.")),
        ("See the Service", "Obey", format!("[Obey Terms{link} and [fees](f) now.")),
        ("See the Service Terms and", "Pay", "Pay [fees](f) now.".into()),
        ("Terms and fees now", "Terms and taxes today", format!("See the [Service Terms{link} and [taxes](f) today.")),
        ("example.com", "example.org", text.replace(".com", ".org")),
        ("[fees](f) now", "fees now", text.replace("[fees](f)", "fees")),
    ] {
        assert_eq!(replaced(text, quote, replacement), wanted);
        assert_eq!(search(text, &quote.to_uppercase(), 1).total, 1, "{quote}");
    }
    assert_eq!(replaced("[Fees](a) or [late tax](b).", "Fees or late", "Due"), "[Due](a)[ tax](b).");
    let twice = find_quote("See the [Terms](a), and the Terms.", "the Terms", None);
    assert!(matches!(twice, Err(QuoteError::Ambiguous { count: 2, .. })));
    // A reader sees the brackets of a blank to fill in, and a quote with an address means that address.
    for (text, quote) in [
        ("Pay [the sum] now", "Pay the sum"),
        ("Pay [30][60] days", "Pay 30 days"),
        ("the [Terms](a) apply", "[Terms](b) apply"),
        ("Pay \\[it](a) now", "Pay it now"),
    ] {
        assert!(matches!(find_quote(text, quote, None), Err(QuoteError::NoMatch { .. })), "{quote}");
    }
}

#[test]
fn marks_and_escapes_stay_whole() {
    for (text, quote, replacement, wanted) in [
        ("is \\$500 a year", "$500", "€450", "is €450 a year"),
        ("is \\$500 a year", "is $500", "is $750", "is \\$750 a year"),
        ("is \\$500 a year", "$500", "about $500", "is about \\$500 a year"),
        ("is \\[name\\] of", "[name]", "Acme", "is Acme of"),
        ("is \\[name\\] of", "[name]", "[buyer]", "is \\[buyer\\] of"),
        ("Each **Customer** party", "Each Customer party", "Each party", "Each party"),
        ("Pay (**_now_**).", "now", "", "Pay ()."),
        ("The **Big Customer** pays", "The Big Customer", "The Customer", "The **Customer** pays"),
        ("The **Big Customer** pays", "Big Customer pays", "Big pays", "The **Big** pays"),
        ("The **Customer** pays", "The Customer pays", "The **Client** pays", "The **Client** pays"),
        ("The **Customer** pays", "The Customer pays", "The **Customer** owes", "The **Customer** owes"),
        ("The **Customer** pays", "Customer", "**Client**", "The **Client** pays"),
        ("The **Customer** pays", "The Customer pays", "**The Customer pays**", "**The Customer pays**"),
        ("The **Customer** pays", "Customer", "[Client](c)", "The **[Client](c)** pays"),
        ("The ***Buyer** shall pay* now", "Buyer shall", "", "The  *pay* now"),
        ("The *Buyer shall **pay*** now", "shall pay now", "shall now", "The *Buyer shall* now"),
        ("The ***big *red* fee*** now", "red", "low", "The ***big *low* fee*** now"),
        ("Pay (~~in May~~).", "in May", "", "Pay ()."),
        ("Pay (~~**in May**~~).", "in May", "", "Pay ()."),
        ("Pay ~~in May~~ now", "in ", "", "Pay ~~May~~ now"),
        ("Pay ~~in May~~ now", "~~in May~~", "in June", "Pay in June now"),
        ("Pay ~~in\nMay~~ now", "Pay ~~in May~~ now", "Pay in May now", "Pay in\nMay now"),
        ("Pay ~~in\nMay~~ now", "Pay ~~in May~~ now", "Ship ~~in May~~ now", "Ship ~~in\nMay~~ now"),
        ("Pay ~5 or ~6 now", "5 or", "", "Pay ~ ~6 now"),
        ("**A** and **B** pay", "A and B", "Both", "**Both** pay"),
        ("See [the DPA](old.md) too", "the DPA", "[the DPA](new.md)", "See [the DPA](new.md) too"),
        ("See [the DPA](old.md) too", "See the DPA too", "See too", "See too"),
        ("```\nf(*a, *b)\n```", "a,", "", "```\nf(* *b)\n```"),
    ] {
        assert_eq!(replaced(text, quote, replacement), wanted, "{quote:?} to {replacement:?}");
    }
    for (text, quote, replacement) in [
        ("See [the old DPA](a) too", "DPA", "[DPA](b)"),
        ("**The Customer pays.**", "Customer", "**Client**"),
        ("***Buyer** shall pay*", "shall pay", "shall.\n\nPay"),
        ("**Pay now.**", "Pay now.", "Pay now.\n\nShip later."),
    ] {
        assert!(matches!(replace_quote(text, quote, replacement, None), Err(QuoteError::Marked { .. })), "{text}");
    }
}

#[test]
fn signs_that_a_reader_sees_are_not_taken_for_quoted_marks() {
    for (text, quote, replacement, wanted) in [
        ("It means *________*%.", "means ________%", "means 10%", "It means *10%*."),
        ("Title: *________*", "Title: ________", "Title:", "Title:"),
        ("Use **user_name** now", "Use user_name", "Use", "Use now"),
        ("It is **~5** days", "is ~5 days", "is late", "It is **late**"),
    ] {
        assert_eq!(replaced(text, quote, replacement), wanted);
    }
}

#[test]
fn a_short_blank_in_a_quote_must_stand_in_the_text() {
    for (quote, other) in [("20__", "20"), ("$___", "$5"), ("__%", "5 %"), ("[***]", "[*]"), ("[*]", "[***] []")] {
        let without = format!("Pay {other} now.");
        assert!(matches!(find_quote(&without, quote, None), Err(QuoteError::NoMatch { .. })), "{quote}");
        assert_eq!(replaced(&format!("Put {quote} in.\n\n{without}"), quote, "7"), format!("Put 7 in.\n\n{without}"));
    }
    assert_eq!(
        replaced("The **Buyer** shall\npay.", "Buyer** shall pay", "Buyer** may pay"),
        "The **Buyer** may\npay."
    );
}

/// Reading each of its half a million matches for the blank would take hours.
#[test]
fn a_long_quote_with_a_blank_is_not_looked_for_in_each_match() {
    let (text, quote) = ("a ".repeat(600_000) + "a__", "a ".repeat(100_000) + "a__");
    assert_eq!(find_quote(&text, &quote, None).unwrap().bytes, 1_000_000..text.len());
}

#[test]
fn only_prose_takes_the_documents_quotation_marks() {
    let text = "The “Fee” is the Buyer’s. Send TBD today.\n";
    for code in [
        "`{\"mode\": 'strict'}`",
        "{\"a\": {\"b\": \"c\"}}",
        "o'brien@example.com",
        "[terms](https://example.com/buyer's \"T\")",
        "https://example.com/buyer's-terms",
        "<a name=\"fees\"></a>",
        "this:\n```\nsay \"it's\"\n```\n",
    ] {
        let new = replaced(text, "TBD", &format!("\"it\" and {code} and Acme's"));
        assert_eq!(new, text.replace("TBD", &format!("“it” and {code} and Acme’s")));
    }
    assert_eq!(replaced(text, "TBD", "\"a@b.com\""), text.replace("TBD", "“a@b.com”"));
    for (sent, wanted) in [
        ("a 5' 10\" pipe", "a 5' 10\" pipe"),
        ("\"Phase 2\", 6'2\" and 'Lot 3'", "“Phase 2”, 6'2\" and ‘Lot 3’"),
        ("'Acme's Lot 3' of the 1990's", "‘Acme’s Lot 3’ of the 1990’s"),
    ] {
        assert_eq!(replaced(text, "TBD", sent), text.replace("TBD", wanted));
    }
    for quoted in ["the works of\nPhase 2".to_owned(), format!("{}Phase 2", "the works of ".repeat(40))] {
        assert_eq!(replaced(text, "TBD", &format!("\"{quoted}\"")), text.replace("TBD", &format!("“{quoted}”")));
    }
    assert_eq!(replaced("The “Fee” for “Phase TBD today.", "TBD", "2\""), "The “Fee” for “Phase 2” today.");
    for around in ["The “Fee” is `f(TBD)`.", "The “Fee”:\n\n```\nx = TBD\n```\n"] {
        assert_eq!(replaced(around, "TBD", "\"a\""), around.replace("TBD", "\"a\""));
    }
}
