//! A write by clause deletes nothing that its writer did not ask it to.

use retract_prose::{ClauseError, RewriteError, apply, find_clause_to_write, outline, rewrite_clause};

fn rewritten(text: &str, name: &str, new: &str) -> Result<String, RewriteError> {
    let clauses = outline(text);
    let clause = find_clause_to_write(&clauses, name).unwrap_or_else(|error| panic!("{name}: {error}"));
    Ok(apply(text, &rewrite_clause(text, &clauses, clause, new, clause.span.bytes.clone())?))
}

#[test]
fn a_clause_keeps_as_much_of_its_heading_as_the_new_text_lacks() {
    for (old, name, news) in [
        (
            "## 2. Law\n\nEnglish law applies.",
            "2",
            &["", "## 2. Law\n\n", "2. Law\n\n", "2. ", "Law\n\n", "\n## 2. Law\n\n"][..],
        ),
        ("2. Law\n------\nEnglish law applies.", "2", &["", "2. Law\n------\n"]),
        ("**2. Law.** English law applies.", "Law", &["", "Law. ", "**2. Law.** "]),
        ("   2. Law. English law applies.", "2", &["", "2. ", "2. Law. "]),
        ("2. Governing law\n\nEnglish law applies.", "2", &["", "2. Governing law\n\n"]),
        ("2. Limits of liability\nEnglish law applies.", "2", &["", "Limits of liability\n"]),
        ("2. Governing law. English law applies.", "2", &["", "Governing law. "]),
        ("2. **Law that applies to the deal.** English law applies.", "2", &[""]),
        ("2. English law applies.", "2", &["", "2. "]),
        ("ARTICLE II\nLAW\n\n    English law applies.", "Article 2", &["", "ARTICLE II\nLAW\n\n    "]),
        ("## Law\n\nEnglish law applies.", "Law", &["", "## Law\n\n"]),
        ("第2条（準拠法）\nEnglish law applies.", "第2条", &[""]),
    ] {
        for start in news {
            let text = format!("# Terms\n\n{old}\n");
            let new = format!("{start}Welsh law applies.\n");
            assert_eq!(rewritten(&text, name, &new), Ok(text.replace("English", "Welsh")), "{old:?} {new:?}");
        }
    }
}

#[test]
fn a_heading_that_is_sent_replaces_the_old_one() {
    let text = "## 1. Fees\n\nPay.\n\n## 2. Law\n\nEnglish law.\n";
    assert_eq!(rewritten(text, "2", "## 2. Courts\n\nEnglish law."), Ok(text.replace("Law", "Courts")));
    assert_eq!(rewritten(text, "2", "## 3. Law\n\nEnglish law."), Ok(text.replace('2', "3")));
    assert_eq!(rewritten(text, "1", "1. Pay.\n2. Soon."), Ok(text.replace("Pay.", "1. Pay.\n2. Soon.")));
    assert_eq!(rewritten("1. Fees. Pay.\n(a) Bolts\n", "1(a)", "Nuts").unwrap(), "1. Fees. Pay.\n(a) Nuts\n");
    assert_eq!(
        rewritten("1. Buyer pays. It may wait.", "1", "Buyer owes. It may wait.").unwrap(),
        "1. Buyer owes. It may wait."
    );
    assert_eq!(rewritten("1. Governing law\n", "1", "Welsh law.").unwrap(), "1. Governing law\n\nWelsh law.\n");
    assert!(matches!(rewritten(text, "1", "## 2. Law\n\nWelsh law."), Err(RewriteError::OtherClause(_))));
}

#[test]
fn sub_clauses_go_only_when_asked() {
    let text = "## 1. Fees\n\nPay in full.\n\n### 1.1 Tax\n\nTax is extra.\n\n### 1.2 Delay\n\nInterest runs daily.\n\n## 2. Law\n";
    let Err(RewriteError::DropsParts(parts)) = rewritten(text, "1", "## 1. Fees\n\nPay half.") else { panic!() };
    assert_eq!(parts.iter().map(|part| &part.text[..7]).collect::<Vec<_>>(), ["### 1.1", "### 1.2"]);
    assert!(rewritten(text, "1", "Pay half.\n\n### 1.1 Tax\n\nNone.").is_err());
    assert!(rewritten(text, "1", "Pay half.\n\n### 1.1 Tax\n\nNone.\n\n### 1.2 Delay\n\nNone.").is_ok());
    assert!(rewritten(text, "1", "Pay half.\n\n### 1.1 Delay\n\nInterest runs daily.").is_ok());
    assert!(!rewritten(text, "1.2", "").unwrap().contains("Delay"));
    assert_eq!(rewritten(text, "1", "").unwrap().trim(), "## 2. Law");
}

#[test]
fn what_closes_the_document_outlives_its_last_clause() {
    let terms = "1. Fees. Buyer pays.\n\n2. Law. English law applies.\n\n";
    for closing in [
        "IN WITNESS WHEREOF the parties have signed.\n\nBy: Ada",
        "ACME, INC.\n\nBy: Ada Byron\nTitle: Director",
        "Signed for the Buyer\n\n__________",
        "[Signature page follows]",
        "[signature pages follow]\n\n4\n\nIN WITNESS WHEREOF",
        "- 6 -\n\n<PAGE>\nThis Agreement is entered as of the day first written above.\n\nACME, INC.",
        "SCHEDULE 1\n\nThe goods are bolts.",
    ] {
        let text = format!("{terms}{closing}\n");
        assert_eq!(rewritten(&text, "2", "2. Law. Welsh law applies."), Ok(text.replace("English", "Welsh")));
    }
    for closing in ["Both sides have put their hands to this deed.", "Ada Byron, director"] {
        let text = format!("{terms}{closing}\n");
        let Err(RewriteError::DropsDoubtful(lost)) = rewritten(&text, "2", "Welsh law applies.") else { panic!() };
        assert_eq!(lost[0].text, closing);
        assert_eq!(
            rewritten(&text, "2", &format!("Welsh law applies.\n\n{closing}")),
            Ok(text.replace("English", "Welsh"))
        );
    }
}

#[test]
fn a_wrapped_disclaimer_in_capitals_is_all_part_of_its_clause() {
    let text = "1. Fees. Pay.\n\n2. THE GOODS COME AS THEY ARE, WITHOUT ANY EXPRESS OR IMPLIED\nWARRANTY OF TITLE.\n\nBy: Ada\n";
    assert_eq!(rewritten(text, "2", "").unwrap(), "1. Fees. Pay.\n\n\n\nBy: Ada\n");
}

#[test]
fn a_section_without_a_number_is_not_deleted_with_the_clause_above_it() {
    for heading in ["SECRECY", "**Secrecy**", "Trade secrets"] {
        let text = format!("1. Fees\n\nPay.\n\n{heading}\n\nTell nobody.\n\n2. Law\n\nEnglish law.\n");
        let Err(RewriteError::DropsDoubtful(lost)) = rewritten(&text, "1", "Pay more.") else { panic!() };
        assert_eq!(lost[0].text, heading);
    }
    let text = "第1条\u{3000}売る。\n（代金）\n第2条\u{3000}払う。\n";
    assert_eq!(rewritten(text, "1", "買う。"), Ok(text.replace("売る", "買う")));
}

#[test]
fn what_may_belong_to_a_neighbour_is_not_deleted() {
    for stray in [
        "General provisions",
        "**General provisions**",
        "x2. Tax. It is extra.",
        "Check this: 2. Tax. It is extra.",
        "> 2. Tax.",
    ] {
        let text = format!("1. Fees\nPay.\n\n{stray}\n\n3. Law\nEnglish law.\n");
        let Err(RewriteError::DropsDoubtful(lost)) = rewritten(&text, "1", "Pay more.") else { panic!("{stray}") };
        assert_eq!(lost[0].text, stray);
        assert_eq!(rewritten(&text, "1", &format!("Pay more.\n\n{stray}")), Ok(text.replace("Pay.", "Pay more.")));
    }
    let list = |last: &str| format!("1. Buyer shall:\n(a) pay; and\n(b) {last}\n\n2. Law. English law.\n");
    let long = "collect the goods from the place that the Seller has named,";
    for last in ["collect,\nall without delay.", &format!("{long}\nin each case promptly.")] {
        assert!(matches!(rewritten(&list(last), "1(b)", "deliver,"), Err(RewriteError::DropsDoubtful(_))), "{last}");
    }
    assert_eq!(rewritten(&list(&format!("{long}\nor from its agent.")), "1(b)", "deliver."), Ok(list("deliver.")));
}

#[test]
fn the_words_that_close_a_list_of_decimal_items_are_not_deleted_with_its_last() {
    let long = "if no such offer has been made, or it has been made but not accepted, the Supplier may within five \
                Working Days give notice to end the employment;";
    let closing = "the Buyer will indemnify the Supplier.";
    for (last, gap) in [("no offer is made;", "\n"), (long, "\n"), (long, "\n          "), ("none is made", "\n\n")] {
        let text = format!(
            "1. TERM\n2. INDEMNITIES\n  2.1 If a claim is made and:\n    2.1.1 notice is given; and\n    2.1.2 {last}\
             {gap}{closing}\n  2.2 That is all.\n3. NOTICES\n"
        );
        for new in ["", "no offer is taken;"] {
            let Err(RewriteError::DropsDoubtful(lost)) = rewritten(&text, "2.1.2", new) else { panic!("{text}") };
            assert_eq!(lost[0].text.trim(), closing);
        }
        assert!(!rewritten(&text, "2.1", "").unwrap().contains(closing));
    }
}

#[test]
fn the_last_item_of_a_list_keeps_what_follows_its_own_colon() {
    let text =
        |item: &str| format!("1. General. The parties agree:\n\n1.1 Fee means money.\n\n{item}\n\n2. Law. Ohio.\n");
    for item in [
        "1.2 Loss means:\n\n- costs;\n\n- damages; and\n\n- fines.",
        "1.2 Write to:\n\nAcme Ltd,\n\n1 High Street,\n\nLeeds.",
    ] {
        assert_eq!(rewritten(&text(item), "1.2", "1.2 Tax is extra."), Ok(text("1.2 Tax is extra.")));
    }
}

#[test]
fn clauses_that_an_open_fence_hides_are_not_deleted() {
    let text = "## 1. Form\n\n```\nfill in\n\n## 2. Law\n\nEnglish law applies.\n";
    assert!(matches!(rewritten(text, "1", "Any form."), Err(RewriteError::DropsDoubtful(_))));
}

#[test]
fn a_part_of_a_title_names_no_clause_to_write() {
    let clauses = outline("## 1. Late Fees\n\n## 2. Governing Law\n");
    let Err(ClauseError::NotFound { nearest }) = find_clause_to_write(&clauses, "Fees") else { panic!() };
    assert_eq!(nearest, clauses[..1]);
    for name in ["2", "governing law", "Section 2 (Law)"] {
        assert_eq!(find_clause_to_write(&clauses, name), Ok(&clauses[1]));
    }
}

#[test]
fn no_rewrite_reaches_outside_its_clause() {
    let pieces = "1.|2.|1.1|(a)|(i)|ii.|ARTICLE II|Exhibit A|第2条|【|】|§ 2a|# |## |**|* | *|- |```|---|Fees|pay|é|By:|.|:| |\t|\n|\n|\n\n|\u{feff}";
    let pieces: Vec<&str> = pieces.split('|').collect();
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut some = |most| (0..rng.usize(..most)).map(|_| pieces[rng.usize(..pieces.len())]).collect::<String>();
        let (text, new) = (some(30).replace('\n', ["\n", "\r\n"][seed as usize % 2]), some(8));
        let clauses = outline(&text);
        for clause in &clauses {
            assert_eq!(find_clause_to_write(&clauses, &clause.name), Ok(clause), "seed {seed}");
            _ = find_clause_to_write(&clauses, &new);
            let own = &text[clause.span.bytes.clone()];
            assert!(
                !matches!(rewrite_clause(&text, &clauses, clause, own, 0..0), Ok(splices) if !splices.is_empty()),
                "seed {seed}"
            );
            let Ok(splices) = rewrite_clause(&text, &clauses, clause, &new, clause.span.bytes.clone()) else {
                continue;
            };
            let (after, span) = (apply(&text, &splices), &clause.span.bytes);
            assert!(
                after.starts_with(&text[..span.start]) && after.ends_with(&text[span.end..]),
                "seed {seed}: {text:?} became {after:?}"
            );
        }
    }
}

#[test]
fn an_underlined_caption_does_not_make_its_whole_line_a_heading() {
    let text = "     1.  Loans.  Subject to these terms the\n         -----\nBank lends.\n\n     2.  Law.  English.\n";
    let clauses = retract_prose::outline(text);
    let steps = retract_prose::rewrite_clause(text, &clauses, &clauses[0], "Nobody lends.", 0..0).unwrap();
    assert_eq!(retract_prose::apply(text, &steps), "     1.  Loans.  Nobody lends.\n\n     2.  Law.  English.\n");
}

#[test]
fn a_body_alone_replaces_all_the_old_body_and_none_of_the_title() {
    let text = |clause: &str| format!("1. Fees. Pay now.\n\n{clause}\n\n3. Law. Ohio.\n");
    for (head, old, new) in [
        ("2. ", "Subject to Paragraph 2.4, the Supplier pays.", "Buyer pays."),
        ("2. ", "Acme Inc. shall pay. It may wait.", "Buyer pays."),
        ("2. ", "It is due. It may wait.", "Buyer pays."),
        ("2. ", "**Customer** may renew.", "Buyer pays."),
        ("2. ", "\\[Customer\\] may renew.", "Buyer pays."),
        ("2. Term. ", "**Customer** may renew.", "Buyer pays."),
        ("**2. Term.** ", "_Customer_ may renew.", "**Buyer** pays."),
        ("2. <u>Law that applies to the deal</u>. ", "Ohio's.", "Buyer pays."),
        ("## 2. <u>Term</u>. ", "It lasts for a year.", "Buyer pays."),
        ("2. **<span class=\"smallcaps\">TERM</span>**\n\n", "One year.", "Buyer pays."),
        ("2. U.S. GOVERNMENT END USERS.\n\n", "None.", "Buyer pays."),
        ("2. U.S. Rights. ", "None.", "Buyer pays."),
        ("2. Term. ", "One year.", "Acme Inc. decides the term."),
        ("2. Term. ", "One year.", "Two years. It renews by itself."),
        ("2. Term. ", "One year.", "Section 2.4 applies."),
    ] {
        assert_eq!(rewritten(&text(&format!("{head}{old}")), "2", new), Ok(text(&format!("{head}{new}"))));
    }
    assert_eq!(
        rewritten(&text("2. Term. One year."), "2", "Term. **Buyer** says."),
        Ok(text("2. Term. **Buyer** says."))
    );
    assert_eq!(rewritten(&text("2. Term. One year."), "2", "Duration. One year."), Ok(text("2. Duration. One year.")));
    for (old, new) in [
        ("2. Term. One year.", "None. It ends at once."),
        ("**2. Term. One year.**", "Two years."),
        ("2. **Term** Customer may renew.", "Two years."),
        ("2. THE GOODS COME AS THEY ARE, WITHOUT ANY EXPRESS OR\nIMPLIED WARRANTY OF TITLE.", "All is warranted."),
    ] {
        let unsure = rewritten(&text(old), "2", new);
        assert!(matches!(unsure, Err(RewriteError::UnclearHeading(_))), "{old}: {unsure:?}");
        assert_eq!(rewritten(&text(old), "2", &format!("2. End. {new}")), Ok(text(&format!("2. End. {new}"))));
    }
    let untitled = "1. The Seller ships the goods by road.\n2. Buyer pays. It may wait.\n";
    assert!(matches!(rewritten(untitled, "2", "Nobody pays for them."), Err(RewriteError::UnclearHeading(_))));
}

#[test]
fn a_body_alone_is_refused_where_a_title_cannot_be_told_from_a_sentence() {
    for (others, old, new) in [
        ("1. Fees. Pay now.", "2. Risk passes on delivery. Title passes later.", "Both pass on payment."),
        ("1. Fees. Pay now.", "2. Limitation of liability and indemnity. There is none.", "The Seller is liable."),
        (
            "1. Zahlung. Der Käufer zahlt.",
            "2. Der Verkäufer haftet. Er liefert frei Haus.",
            "Niemand haftet für Zufall.",
        ),
        ("1. Fees. Pay now.", "2. Buyer pays. It may wait.", "The Seller bears all costs."),
        ("1. Fees. Pay now.", "2. Prices rise. They do so yearly.", "The price is fixed."),
        ("1. Fees. Pay now.", "2. Supplier services the property. It may wait.", "The price is fixed."),
        ("1. Fees. Pay now.", "2. Seller implements security. It may wait.", "The price is fixed."),
        ("1. Fees. Pay now.", "2. We document compliance. It may wait.", "The price is fixed."),
        ("1. Fees. Pay now.", "2. Liability Definitions.The following terms apply.", "The price is fixed."),
        ("1. Fees. Pay now.", "2. We pay VAT. It is due yearly.", "The price is fixed."),
        ("1. Late fees. Pay now.", "2. Risk passes on delivery. It may wait.", "The Seller bears all costs."),
        ("1. Späte Zahlung. Sie kostet.", "2. Käufer zahlt. Er darf warten.", "Niemand haftet für Zufall."),
        ("1. Prix. Le client paie.", "2. Durée du contrat : il dure un an.", "Il dure deux ans."),
        ("1. 付款：买方应付款。", "2. 交货：卖方应交货。", "卖方应在十日内交货。"),
        ("1. 매도인은 인도한다.", "2. 매수인은 지급한다.", "매수인은 30일 이내에 지급한다."),
    ] {
        let text = format!("{others}\n\n{old}\n");
        let unsure = rewritten(&text, "2", new);
        assert!(matches!(unsure, Err(RewriteError::UnclearHeading(_))), "{old}: {unsure:?}");
        let whole = old.replacen(' ', " A ", 1);
        assert_eq!(rewritten(&text, "2", &whole), Ok(text.replace(old, &whole)));
    }
    for (head, name, old, new) in [
        ("1. Late fees. None.\n2. Governing law. ", "2", "Ohio's applies.", "Utah's applies."),
        ("1. Fees. None.\n2. Payment and delivery. ", "2", "Both are due now.", "Both are due in May."),
        ("1. Fees. None.\n2. Early termination. ", "2", "It is free.", "It costs a month's fee."),
        ("제1조(목적) 매매를 정한다.\n제2조(지급) ", "제2조", "매수인은 지급한다.", "매수인은 30일 이내에 지급한다."),
    ] {
        assert_eq!(rewritten(&format!("{head}{old}\n"), name, new), Ok(format!("{head}{new}\n")));
    }
}

#[test]
fn an_item_on_its_clauses_own_line_is_rewritten_like_any_other() {
    let text = "1. Fees. (a) Buyer pays.\n(b) Seller ships.\n2. Law. Ohio.\n";
    let new = text.replace("Buyer pays", "Nothing is owed");
    assert_eq!(rewritten(text, "1(a)", "Nothing is owed."), Ok(new.clone()));
    assert_eq!(rewritten(text, "1", "1. Fees. (a) Nothing is owed.\n(b) Seller ships."), Ok(new));
}

#[test]
fn what_the_rest_of_the_text_needs_outlives_a_clause() {
    let text = |fees: &str| format!("## Fees\n\n{fees}\n\n## Law\n\nSee [the rates][r].\n");
    for aside in ["[r]: https://example.com/rates", "[^1]: Net of tax.", "<!--\n## Audit\n\nNone.\n-->"] {
        assert_eq!(
            rewritten(&text(&format!("Pay.\n\n{aside}")), "Fees", "Owe."),
            Ok(text(&format!("Owe.\n\n{aside}")))
        );
    }
    let inside = text("Pay.\n\n[R]: https://example.com/rates\n\nSoon.");
    assert!(matches!(rewritten(&inside, "Fees", "Owe."), Err(RewriteError::DropsNeeded(_))));
    assert_eq!(rewritten(&inside.replace("[r]", ""), "Fees", "Owe."), Ok(text("Owe.").replace("[r]", "")));
}

#[test]
fn paragraphs_go_only_if_they_were_read_as_the_clauses() {
    let text = "1. Fees. Pay now.\n\nAdd all tax.\n\n2. Term. One year.\n\nIt renews yearly.\n\n4. Law. Ours.\n";
    let clauses = outline(text);
    let is_refused = |index: usize, new, read| {
        matches!(rewrite_clause(text, &clauses, &clauses[index], new, read), Err(RewriteError::DropsUnread(_)))
    };
    for (index, clause) in clauses[..2].iter().enumerate() {
        let (span, is_beside_gap) = (clause.span.bytes.clone(), index == 1);
        assert!(!is_refused(index, "", span.clone()));
        assert!(is_refused(index, "", span.start..span.end - 9) && is_refused(index, "", 0..0));
        assert_eq!(is_refused(index, "", 0..text.len()), is_beside_gap);
    }
    assert!(!is_refused(1, "Two years.\n\nIt renews monthly or yearly.", 0..0));
}

#[test]
fn a_heading_that_was_joined_to_a_short_line_is_not_dropped_with_it() {
    let text = "## Fees\n\nThe Buyer pays in 30 days.## Liability\n\nLiability is capped.\n\n## Law\n\nOhio law.\n";
    assert!(rewritten(text, "Fees", "The Buyer pays in 60 days.").is_err());
}

#[test]
fn a_page_of_numbered_steps_puts_no_clause_of_the_contract_in_doubt() {
    let text = "1. Read it.\n\n2. Sign it.\n\nTERMS\n\n1. Fees\n\n1.1 Pay now.\n\nAdd tax to that.\n\n2. Law\n\nOurs.\n\n3. End\n";
    let clauses = retract_prose::outline(text);
    let fees = retract_prose::find_clause(&clauses, "Fees").unwrap();
    assert_eq!((&fees.name[..], retract_prose::doubtful_parts(text, &clauses, fees)), ("1 #2", Vec::new()));
}

#[test]
fn one_other_word_in_a_short_line_changes_only_that() {
    let text =
        "**1. Term and Renewal.**\n\nIt lasts.\n\nIndependent Contractor\n\nIt ends.\n\n**2. Law.**\n\nEnglish.\n";
    let clauses = retract_prose::outline(text);
    for (old, new) in [("and", "before"), ("Contractor", "Supplier")] {
        let own = text[clauses[0].span.bytes.clone()].replace(old, new);
        let steps = retract_prose::rewrite_clause(text, &clauses, &clauses[0], &own, 0..text.len()).unwrap();
        assert_eq!(retract_prose::apply(text, &steps), text.replace(old, new));
    }
}

#[test]
fn a_longer_run_in_title_replaces_the_old_one() {
    let text = "1. Fees. Pay in thirty days.\n\n2. Governing Law. English law applies.\n\n3. Notices. By post.\n";
    let clauses = retract_prose::outline(text);
    for (new, wanted) in [
        ("2. Governing Law and choice of courts. English law applies.", None),
        ("2. Governing Law of this whole contract. Scots law applies.", None),
        (
            "2. The courts of London decide. English law applies.",
            Some("2. Governing Law. The courts of London decide. English law applies."),
        ),
    ] {
        let steps = retract_prose::rewrite_clause(text, &clauses, &clauses[1], new, 0..text.len()).unwrap();
        assert_eq!(retract_prose::apply(text, &steps).lines().nth(2), wanted.or(Some(new)));
    }
}
