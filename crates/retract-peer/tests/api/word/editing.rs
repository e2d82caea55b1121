use super::*;

#[test]
fn quotes_and_rewrites_see_numbers_and_objects_and_no_markdown() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let plain = string(&ada.get("")["text"]);
    for (edit, old, new) in [
        (json!({"find": "clause 1.2, it is one", "replace": "clause 1.2, it is half a"}), "one year", "half a year"),
        (json!({"find": "1.1 Pay within", "replace": "1.1 Pay in"}), "within", "in"),
        (json!({"find": "*no*", "replace": "_some_"}), "*no*", "_some_"),
        (json!({"find": "year.\nEither", "replace": "year.\nNo"}), "Either", "No"),
        (json!({"clause": "2.1", "text": "2.1 Save for clause 1.2, it is one year."}), "Subject to", "Save for"),
        (
            json!({"clause": "2.1", "text": "It is one year, subject to clause 1.2."}),
            "Subject to clause 1.2, it is one year",
            "It is one year, subject to clause 1.2",
        ),
        (json!({"clause": "2.1", "text": ""}), "Subject to clause 1.2, it is one year.\n2.2 ", ""),
        (json!({"text": NUMBERED.replace("Ten", "Six")}), "Ten", "Six"),
        (
            json!({"text": plain.replace("interest.\n", "interest.\nTax is extra.\n")}),
            "2. Term",
            "1.3 Tax is extra.\n2. Term",
        ),
        (json!({"find": "interest.", "replace": "interest.\nTax is extra."}), "2. Term", "1.3 Tax is extra.\n2. Term"),
        (json!({"at": ada.at("\nTerm"), "insert": "\nTax is extra."}), "2. Term", "1.3 Tax is extra.\n2. Term"),
        (json!({"at": ada.at("\nTerm"), "insert": "\n"}), "2. Term", "1.3 \n2. Term"),
    ] {
        let run = ada.edit(edit.clone());
        assert_eq!(ada.numbered(), NUMBERED.replace(old, new), "{edit}");
        assert_eq!(string(&ada.get("")["text"]).contains('\u{fffc}'), !new.is_empty(), "{edit}");
        ada.revert(&run);
        assert_eq!(ada.export(json!({})).text(MAIN), contract().text(MAIN), "{edit}");
    }
}

#[test]
fn edits_that_no_file_could_hold_are_refused() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    for (edit, status, code) in [
        (json!({"at": ada.at("\nPrice"), "delete": 1}), 409, "read_only"),
        (json!({"find": "Acme", "replace": "Apex"}), 409, "read_only"),
        (json!({"at": 0, "insert": "\u{fffc}"}), 400, "bad_request"),
        (json!({"at": 0, "insert": "\u{b}"}), 400, "bad_request"),
        (json!({"find": "year. Either", "replace": ""}), 409, "no_match"),
        (json!({"clause": "1.1", "text": "1.1 Pay within 30 days.\n1.7 Tax is extra."}), 409, "ambiguous"),
    ] {
        ada.try_edit(edit).0.refused(status, code);
    }
    assert_eq!(ada.numbered(), NUMBERED);
    ada.replace("30", "45");
    ada.edit(json!({"restore": "original"}));
    ada.edit(json!({"at": ada.at("\u{fffc}"), "delete": 1}));
    ada.edit(json!({"restore": "original"}));
    assert_eq!(ada.numbered(), NUMBERED);
}

#[test]
fn numbers_and_references_follow_moves_and_racing_insertions() {
    let cluster = Cluster::start(3);
    let (ada, created) = Desk::open(&cluster, &contract(), None);
    cluster.settled_text(&ada.doc);
    for (peer, words) in [(1, "\nOr sooner."), (2, "\nBy cheque.")] {
        let edit = json!({"base": created["version"], "edits": [{"at": 24, "insert": words}]});
        ada.of(cluster.person(peer, words.trim())).post("edits", edit).ok();
    }
    cluster.settled_text(&ada.doc);
    assert!(ada.numbered().contains("1.4 Late sums bear *no* interest.\n2. Term\n2.1 Subject to clause 1.4,"));
    ada.edit(json!({"move": {"clause": "1.4"}, "after": {"clause": "2.1"}}));
    assert!(ada.numbered().contains("clause 2.2, it is one year.\n2.2 Late sums bear *no* interest.\n2.3 Either"));
    ada.edit(json!({"clause": "2.2", "text": ""}));
    assert!(list(&ada.warnings(None)).contains(&json!("broken_reference")));
}

#[test]
fn on_the_socket_a_cut_and_its_paste_and_a_drag_move_their_objects() {
    let (cluster, line) = (Cluster::start(3), "Subject to clause \u{fffc}, it is one year.\n");
    for (moved, is_drag) in [(line, false), (line, true), (line.trim(), false), (line.trim(), true)] {
        let (ada, _) = Desk::open(&cluster, &contract(), None);
        let mut live = ada.client.live(&ada.doc);
        let (run, base) = (live.open_run(0), live.version.clone());
        let (cut, paste) =
            (json!({"at": ada.at(line), "delete": moved.chars().count()}), json!({"at": 5, "insert": moved}));
        if is_drag {
            live.send(&[json!({"edit": {"n": 2, "run": run, "base": base, "splices": [cut, paste]}})]);
        } else {
            live.send(&[json!({"edit": {"n": 1, "run": run, "base": base, "splices": [cut]}})]);
            let cut = std::iter::repeat_with(|| live.expect("change")).find(|change| change["n"] == 1).unwrap();
            live.send(&[json!({"edit": {"n": 2, "cut": cut["id"], "splices": [paste]}})]);
        }
        live.await_saved(2);
        assert!(ada.numbered().starts_with("1. Fees\n1.1 Subject to clause 1."), "{}", ada.numbered());
        live.send(&[json!({"edit": {"n": 3, "splices": [paste]}})]);
        assert_eq!(live.expect("error")["code"], "bad_request", "a copy is no move");
    }
}

#[test]
fn new_words_look_like_those_that_they_replace() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    ada.replace("30", "forty-five");
    ada.replace("forty-five", "sixty");
    let formats = ada.get("/paragraphs")["paragraphs"][1]["formats"].take();
    assert_eq!(["at", "len", "italic"].map(|it| column(&formats, it)), [json!([16]), json!([5]), json!([true])]);
}

#[test]
fn one_clause_of_a_run_is_taken_back_by_its_automatic_number() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let run = ada.of(cluster.agent(0)).edit(json!({"text": NUMBERED.replace("30", "90").replace("one", "a")}));
    assert!(ada.post("reverts", json!({"run": run, "clause": "2"})).code < 300);
    assert_eq!(ada.numbered(), NUMBERED.replace("30", "90"));
}

#[test]
fn a_new_clause_has_the_paragraphs_and_the_title_of_its_sibling() {
    let cluster = Cluster::start(3);
    let titled = |title: &str, words: &str| item(1, 1, &(styled("<w:i/>", title) + &run(words)));
    let heading = |title: &str| item(1, 0, &styled("<w:b/>", title));
    let body =
        [heading("Fees"), titled("Due.", " Pay it:"), item(1, 2, "now."), heading("Law"), titled("Ours.", " It is.")];
    let file = File::new(&body.concat()).part("numbering", &clauses());
    let (ada, _) = Desk::open(&cluster, &file, None);
    let ben = ada.of(cluster.person(1, "Ben"));
    for (side, sibling, text, wanted) in [
        ("after", "1.1", "Tax. Add it.", "(a) now. 1.2 *Tax.* Add it. 2. **Law**"),
        ("before", "1.1", "Add it.", "1. **Fees** 1.1 Add it. 1.2 *Due.*"),
        ("before", "1", "Tax", "1. **Tax** 2. **Fees** 2.1 *Due.*"),
        ("before", "2", "Tax\n\nAdd it.", "(a) now. 2. **Tax** 2.1 Add it. 3. **Law** 3.1"),
        ("after", "2", "Tax\nAdd it.\nRate. Low.", "It is. 3. **Tax** 3.1 Add it. 3.2 *Rate.* Low."),
    ] {
        let run = ada.of(cluster.agent(0)).edit(json!({"add_clause": {"text": text, side: sibling}}));
        cluster.settled_text(&ada.doc);
        let shown = Vec::from_iter(string(&ben.get("?view=markdown")["text"]).split_whitespace()).join(" ");
        assert!(shown.contains(wanted), "{side} {sibling}: {shown}");
        assert_eq!(column(&ada.get(&format!("/runs/{run}/passages"))["passages"], "original"), json!([""]));
        ada.revert(&run);
        assert_eq!(ada.export(json!({})).text(MAIN), file.text(MAIN));
    }
    let edits =
        [("Tax", "1"), ("Audit", "2")].map(|(text, after)| json!({"add_clause": {"text": text, "after": after}}));
    ada.post("edits", json!({"edits": edits, "key": "once"})).ok();
    ada.replace("Tax", "Duty\nTolls");
    assert!(ada.numbered().ends_with("2. Duty\n3. Tolls\n4. Law\n4.1 Ours. It is.\n5. Audit\n"), "{}", ada.numbered());
}

#[test]
fn a_number_that_a_field_shows_is_no_new_number() {
    let cluster = Cluster::start(3);
    let body = p(&(run("Part ") + &field("SEQ Part", "A") + &run(": Fees"))) + &item(1, 0, "Pay now.");
    let (ada, _) = Desk::open(&cluster, &File::new(&body).part("numbering", &clauses()), None);
    ada.edit(json!({"clause": "Part A", "text": "Part A: Sums\n1. Pay soon."}));
    assert_eq!(ada.get("")["text"], "Part \u{fffc}: Sums\nPay soon.\n");
}
