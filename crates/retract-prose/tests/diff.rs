//! The comparison of two texts.

use retract_prose::{Difference, Span, Styles, apply, compare, compare_in, diff, joins};

fn chars(text: &str) -> Vec<char> {
    text.chars().collect()
}

/// The moved texts as `<moved>`, and then the result with `[old|new]` for each splice and `{old|new}` for each restyle.
fn redline(old: &str, differences: &[Difference]) -> String {
    let moves = differences.iter().rposition(|each| matches!(each, Difference::Move { .. })).map_or(0, |last| last + 1);
    let mut shown = String::new();
    for (index, difference) in differences.iter().enumerate() {
        if let Difference::Move { at, len, .. } = *difference {
            shown += &format!("<{}>", String::from_iter(&chars(&apply(old, &differences[..index]))[at..at + len]));
        }
    }
    let arranged = apply(old, &differences[..moves]);
    let (mut rest, mut written) = (arranged.chars(), 0);
    for difference in &differences[moves..] {
        let (Difference::Splice(splice) | Difference::Restyle(splice)) = difference else { unreachable!() };
        shown.extend(rest.by_ref().take(splice.at - written));
        let sides = format!("{}|{}", rest.by_ref().take(splice.delete).collect::<String>(), splice.insert);
        shown +=
            &if matches!(difference, Difference::Splice(_)) { format!("[{sides}]") } else { format!("{{{sides}}}") };
        written = splice.at + splice.insert.chars().count();
    }
    shown + rest.as_str()
}

/// The old and the new text of a redline.
fn sides(redline: &str) -> [String; 2] {
    let parts = || redline.split(['[', '{', '|', '}', ']']).enumerate();
    [1, 2].map(|side| parts().filter(|(at, _)| at % 3 == 0 || at % 3 == side).map(|part| part.1).collect())
}

fn check(styles: &[Styles], redlines: &[&str]) {
    let wrong = styles.iter().flat_map(|&styles| {
        redlines.iter().filter_map(move |&wanted| {
            let [old, new] = sides(wanted);
            Some((styles, wanted, redline(&old, &compare(&old, &new, styles)))).filter(|(_, _, got)| got != wanted)
        })
    });
    assert_eq!(wrong.map(|each| format!("{each:?}\n")).collect::<String>(), "");
}

const BOTH: [Styles; 2] = [Styles::Take, Styles::Keep];

#[test]
fn clauses_that_are_replaced_together_are_a_splice_each() {
    check(
        &BOTH,
        &[
            "[Audit|Tax].\n[|2.1 Term.\n]3. [Law|Venue].[\n4. End.|][|\n]",
            "[|2.1 Term.\n]3. [Law|Venue].",
            "[Audit|Tax].[\n3. Law.|]",
            "[one\ntwo|é]",
        ],
    );
}

#[test]
fn splices_are_whole_values_and_leave_unchanged_words_alone() {
    check(
        &BOTH,
        &[
            "Pay within 30 days.",
            "[|All new.]",
            "[All gone.|]",
            "Pay within [30|60] days.",
            "The cap is [$1,000,000|$1,200,000] a year, or [$2|$2 million] at [99.5%|99.9%].",
            "Buyer shall [not |]pay.",
            "Pay within [30 days|two months].",
            "Notice is [thirty (30) days|two (2) months] at least.",
            "[Seller|Vendor] shall [deliver|ship] the goods.",
            "Buyer will [pay all|settle every] the [late fees|overdue sums].",
            "Fees[|,] and taxes are due[ with consent|].",
            "The Buyer [|**]pays all fees[|**] in [**New York**|*Texas*].",
            "The licence is [exclusive|non-exclusive].",
            "Pay the fees[ |\n]and the tax[\n| ]at once.",
            "Zoë [👩‍⚖️|👨‍⚖️] 契[約|機]",
            "Made in [🇬🇧|🇬🇷] today.",
        ],
    );
}

#[test]
fn a_rewrite_is_one_splice_despite_coincidences() {
    check(
        &BOTH,
        &[
            "1. [Liability is capped at the amounts actually paid|Vendor alone must bear the whole cost, whatever happens].",
            "Title\n\n[Fees are due.\n\nTax is extra.|Law governs.\n\nNotices go by post.]\n\nEnd",
            "Pay:\n(a) [fees|costs];\n(b) [tax|duty].\n",
            "Pay [monthly|yearly]\n[Term|Period] ends.",
        ],
    );
}

#[test]
fn new_and_deleted_sentences_are_whole() {
    check(
        &BOTH,
        &[
            "The fee is due. [|The tax is owed. ]The term is a year.",
            "The fee is due.[| The tax is owed.]\nThe term is a year.[ It renews.|]",
            "The [fee|tax] is due.[| It is final.]",
            "[|Customer will audit the books. ]Customer will [|not ]pay tax.",
            "Customer will pay [the|no] tax.[| Customer will pay the auditor in Ohio.]",
            "[|Buyer may audit once a month. ]Buyer may audit once a year.",
            "2. [|Taxes are extra. ]Fees are due.",
            "It is “Data.” [Buyer keeps it. |]It is [safe|lost].",
            "Fees are due monthly[, and|.] taxes are always paid yearly.",
            "支払う。[|税を払う。]終わる。",
        ],
    );
}

#[test]
fn a_full_stop_is_not_shared_across_sentences() {
    check(
        &BOTH,
        &[
            "[We do this.|All is lost. Nobody wins.]",
            "Go on. [We may do this. You pay now.|All is lost.] Stop.",
            "Go on. [We may do this|All is lost]. Stop.",
        ],
    );
    let (text, span) = ("We agree to this. Go.", Span { bytes: 12..16, chars: 12..16 });
    let differences = compare_in(text, &span, "this. You pay", Styles::Keep);
    assert_eq!(redline(text, &differences), "We agree to this.[| You pay.] Go.");
}

#[test]
fn new_and_deleted_clauses_are_whole_lines_and_numbers_change_alone() {
    check(
        &BOTH,
        &[
            "(a) fraud;\r\n[|(b) death;\r\n](c) theft.\r\n",
            "Text.\n\n[|### Chat\n\nAsk us.\n\n]## Contact\n",
            "1. Fees are due.\n\n[|2. Audit. Buyer may audit.\n\n][2|3]. Term. It is one year.\n\n[3|4]. Law.\n",
            "[|2. Audit. The audit is yearly.\n\n][2|3]. The term is [one year|two years].",
            "Pay:\n(a) fees;\n[(b) tax;\n|]([c|b]) costs; and\n([d|c]) duties.\n",
            "#### 7.1 [Voting|voting] Rights.",
            "**[5.1|6.1].** [Use|Care] of Data.",
            "One.\n[|\nTwo.\n]",
            "One.[|\n\nTwo.]",
            "One.\n---\n[|Two.\n]Three.",
            "- a\n[|  - b\n]  - c\n",
        ],
    );
}

#[test]
fn a_paste_restyles() {
    check(
        &[Styles::Take],
        &[
            "Customer{'|’}s {\"|“}[Price|Fee]{\"|”} is due in 10{ |\u{a0}}days. { |}Pay {“|\"}it{”|\"}.",
            "1. Fees.{\n\n|\r\n}2. Term.\n{|\n}3. Law.{ |}\n",
            "It is $2{ |\u{a0}}million.",
        ],
    );
}

#[test]
fn an_agent_keeps_the_style_of_the_document() {
    for (old, new, wanted) in [
        ("Seller’s “Price”", "Buyer's \"Fee\"", "[Seller’s “Price|Buyer’s “Fee]”"),
        ("It’s due.", "It's due (\"**Fee**\" or \"'Tax'\").", "It’s due[| (“**Fee**” or “‘Tax’”)]."),
        ("A \"Fee\" is due.", "A “Fee” is Buyer’s.", "A \"Fee\" is [due|Buyer's]."),
        (
            "1.\tPay in 30\u{a0}days.  \r\nEnd\r\n",
            "1.  Pay in 60 days.\nTax.\nEnd\n",
            "1.\tPay in [30|60]\u{a0}days.  \r\n[|Tax.\r\n]End\r\n",
        ),
        ("One\r\nTwo", "One\n\nTwo", "One\r\n[|\r\n]Two"),
        ("- a\n  - b 1", "- a\n    - b 2", "- a\n  [|  ]- b [1|2]"),
        ("Buyer’s  fee\r\nOne\nTwo\r\n", "Buyer's fee\nOne\nTwo\n", "[Buyer’s|Buyer's] [ |]fee\r\nOne\nTwo\r\n"),
        ("One\r\nTwo\r\n", "One\nTwo\n", "One\r\nTwo\r\n"),
    ] {
        assert_eq!(redline(old, &compare(old, new, Styles::Keep)), wanted);
    }
}

#[test]
fn lines_that_are_put_elsewhere_are_moved() {
    for (old, new, wanted) in [
        (
            "1. Fees.\n\n2. Term.\n\n3. Law.\n\n",
            "1. Term.\n\n2. Law.\n\n3. Fees.\n\n",
            "<1. Fees.\n\n>[2|1]. Term.\n\n[3|2]. Law.\n\n[1|3]. Fees.\n\n",
        ),
        ("Fees\n\nTerm\n\nLaw", "Law\n\nFees\n\nTerm", "<Law\n\n>Law\n\nFees\n\nTerm[\n\n|]"),
        (
            "Buyer\nName:\nSeller\nName:\nOne\nTwo\n",
            "Seller\nName:\nOne\nTwo\nBuyer\nName:\n",
            "<Buyer\nName:\n>Seller\nName:\nOne\nTwo\nBuyer\nName:\n",
        ),
        (
            "Buyer pays in 30 days.\nLaw\nEnd\n",
            "Law\nBuyer pays in 60 days.\nEnd\n",
            "<Law\n>Law\nBuyer pays in [30|60] days.\nEnd\n",
        ),
        (
            "Law\nBuyer pays in 30 days.\nEnd\n",
            "Buyer pays in 60 days.\nLaw\nEnd\n",
            "<Law\n>Buyer pays in [30|60] days.\nLaw\nEnd\n",
        ),
    ] {
        assert_eq!(redline(old, &compare(old, new, Styles::Keep)), wanted);
    }
}

#[test]
fn a_line_is_moved_although_only_an_outline_would_believe_its_number() {
    let items = ["any loss of data;", "the cost of cover;", "each fine that is paid."];
    let sentences = ["The Supplier ships on time.", "The Buyer pays in full.", "Either may end it."];
    for style in ["2.3.N ", "N.0\t", "**N**. ", "- N. ", "- (N) ", "(N)", "N\\. ", "## N "] {
        let orders: [(&[usize], usize); 3] = [(&[1, 2, 0], 1), (&[1, 0, 2], 1), (&[1, 2], 0)];
        for (items, (order, moves)) in [items, sentences].into_iter().flat_map(|it| orders.map(|order| (it, order))) {
            let line =
                |(place, item): (usize, &usize)| style.replace('N', &(place + 1).to_string()) + items[*item] + "\n";
            let [old, new] = [&[0, 1, 2], order].map(|order| String::from_iter(order.iter().enumerate().map(line)));
            let differences = compare(&old, &new, Styles::Keep);
            assert_eq!(apply(&old, &differences), new);
            let shown = redline(&old, &differences);
            assert_eq!(shown.matches('<').count(), moves, "{shown}");
            let is_number = |insert: &str| !insert.contains(char::is_alphabetic);
            assert!(
                differences.iter().all(|it| !matches!(it, Difference::Splice(it) if !is_number(&it.insert))),
                "{shown}"
            );
        }
    }
    // A line that is still there is not taken for another.
    let (old, new) = ("1.5 times\n2.5 times\n3.5 times\n", "2.5 times\n3.5 times\n1.5 times\n");
    assert_eq!(redline(old, &compare(old, new, Styles::Keep)), format!("<1.5 times\n>{new}"));
}

#[test]
fn the_head_that_tables_share_is_not_moved_from_one_that_goes_to_one_that_comes() {
    let table = |row: &str| format!("| Item | Fee |\n| --- | --- |\n| {row} |\n");
    let (setup, audit, visit) = (table("Setup | $1,000"), table("Audit | $2,000"), table("Visit | $300"));
    let middle = "3. Term.\n4. Notices.\n5. Law.\n6. Audits.\n";
    let old = format!("1. Fees.\n{setup}2. Travel.\n{middle}{audit}7. End.\n");
    let new = format!("1. Fees.\n{setup}2. Travel.\n{visit}{middle}7. End.\n");
    let differences = compare(&old, &new, Styles::Keep);
    assert_eq!(apply(&old, &differences), new);
    assert!(!differences.iter().any(|it| matches!(it, Difference::Move { .. })), "{}", redline(&old, &differences));
}

#[test]
fn a_passage_is_compared_in_its_document() {
    for (text, new, wanted) in [
        ("The “cap” is $^250^,000.", "1", "The “cap” is [$250,000|$1,000]."),
        ("The “cap” is ^due^.", "a \"Fee\"", "The “cap” is [due|a “Fee”]."),
        ("Pay ^Buyer ^s.", "Buyer", "Pay [Buyer s|Buyers]."),
        ("1. Pay ^now.^\r\n\r\n3. Law.", "now.\n\n2. Tax.", "1. Pay now.\r\n\r\n[|2. Tax.\r\n\r\n]3. Law."),
        ("a ^b\nc\nd^ e", "c\nd\nb", "a [b\n|]c\nd[|\nb] e"),
    ] {
        let (start, end) = (text.find('^').unwrap(), text.rfind('^').unwrap() - 1);
        let text = text.replace('^', "");
        let span = Span { bytes: start..end, chars: chars(&text[..start]).len()..chars(&text[..end]).len() };
        assert_eq!(redline(&text, &compare_in(&text, &span, new, Styles::Keep)), wanted);
    }
}

/// The text without its styles, as the drafting cases compare it.
fn folded(text: &str) -> Vec<String> {
    let text = text.replace(['‘', '’'], "'").replace(['“', '”'], "\"");
    let lines = text.split(['\r', '\n']).map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
    lines.filter(|line| !line.is_empty()).collect()
}

#[test]
fn clauses_in_any_order_and_with_doubled_numbers_are_bridged() {
    let lines = [
        "1. Fées are due in full.\n",
        "2. Audit the books.\n",
        "\n",
        "3. Law of Ohio.\n",
        "2. Tax is extra.\n",
        "3. Venue.\n",
    ];
    let text = |n: usize| (0..4).map(|place| lines[n / 6usize.pow(place) % 6]).collect::<String>();
    for (old, new) in (0..1_296).step_by(7).flat_map(|a| (0..1_296).step_by(31).map(move |b| (text(a), text(b)))) {
        assert_eq!(apply(&old, &compare(&old, &new, Styles::Take)), new);
    }
}

#[test]
fn any_two_texts_are_bridged() {
    let pieces = [
        "a",
        "b",
        "the",
        "30",
        " ",
        " ",
        "  ",
        "\n",
        "\r\n",
        "\r",
        ".",
        ",",
        "’",
        "é",
        "\u{301}",
        "契",
        "👩‍⚖️",
        "The",
        ". ",
        "\n2. ",
        "\n(a) ",
        "'",
        "\"",
        "“",
        "$",
        "\t",
        "。",
        "**",
        "-",
    ];
    for seed in 0..6000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let len = if seed % 20 == 0 { 2000 } else { 30 };
        let old: Vec<&str> = (0..rng.usize(..len)).map(|_| pieces[rng.usize(..pieces.len())]).collect();
        let mut new = old.clone();
        for _ in 0..rng.usize(..len) {
            let at = rng.usize(..=new.len());
            let added = pieces[rng.usize(..pieces.len())];
            new.splice(at..(at + rng.usize(..3)).min(new.len()), [added].repeat(rng.usize(..3)));
        }
        let (old, mut new) = (old.concat(), new.concat());
        if seed % 3 == 0 {
            let mut lines: Vec<&str> = new.split('\n').collect();
            rng.shuffle(&mut lines);
            new = lines.join("\n");
        }
        let splices = diff(&old, &new);
        assert_eq!(apply(&old, &splices), new, "seed {seed}");
        let result = chars(&new);
        for edge in splices.iter().flat_map(|splice| [splice.at, splice.at + chars(&splice.insert).len()]) {
            assert!(!joins(&result[..edge], &result[edge..]), "seed {seed} cuts a value at {edge}");
        }
        let taken = compare(&old, &new, Styles::Take);
        assert_eq!(apply(&old, &taken), new, "seed {seed}");
        let start = old.floor_char_boundary(rng.usize(..=old.len()));
        let end = old.floor_char_boundary(rng.usize(start..=old.len()));
        let span = Span { bytes: start..end, chars: chars(&old[..start]).len()..chars(&old[..end]).len() };
        let pasted = new[new.floor_char_boundary(start)..new.floor_char_boundary(end + rng.usize(..9))].to_owned();
        let wanted = [&old[..start], &pasted, &old[end..]].concat();
        assert_eq!(apply(&old, &compare_in(&old, &span, &pasted, Styles::Take)), wanted, "seed {seed}");
        let rewritten = apply(&old, &compare_in(&old, &span, &pasted, Styles::Keep));
        assert_eq!(folded(&rewritten), folded(&wanted), "seed {seed}");
        let kept = compare(&old, &new, Styles::Keep);
        assert_eq!(folded(&apply(&old, &kept)), folded(&new), "seed {seed}");
        assert!(!kept.iter().any(|each| matches!(each, Difference::Restyle(_))), "seed {seed}");
    }
}

fn words(seed: u64, count: usize) -> Vec<String> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..count).map(|i| format!("w{}{}", rng.u32(..3000), if i % 80 == 79 { ".\n" } else { " " })).collect()
}

#[test]
fn a_long_rewrite_takes_only_the_words_that_changed() {
    let unique = words(1, 180_000);
    let repeating: Vec<String> = words(2, 6_000).iter().cycle().take(180_000).cloned().collect();
    for old in [unique, repeating] {
        let mut new = old.clone();
        new.iter_mut().step_by(50).for_each(|word| *word = "changed ".to_owned());
        new.drain(90_000..92_000);
        let (old, new) = (old.concat(), new.concat());
        let splices = diff(&old, &new);
        assert_eq!(apply(&old, &splices), new);
        let inserted: usize = splices.iter().map(|splice| splice.insert.len()).sum();
        assert!(inserted <= 3600 * "changed ".len(), "{inserted} characters were written again");
    }
}

#[test]
fn unrelated_texts_give_passages_and_no_confetti() {
    let (old, new) = (words(3, 80_000).concat(), words(4, 80_000).concat());
    let splices = diff(&old, &new);
    assert_eq!(apply(&old, &splices), new);
    assert!(splices.len() < 2 * old.lines().count(), "{} splices", splices.len());
}
