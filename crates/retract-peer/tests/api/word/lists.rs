//! Clauses that move between automatic lists, and Markdown lists that may be none.

use retract_peer::Level;

use super::build::list as numbered_list;
use super::*;

/// The body's list, and a schedule's that begins at `start`.
fn two_lists(body: &[String], start: u32) -> File {
    let restart = format!(r#"<w:lvlOverride w:ilvl="0"><w:startOverride w:val="{start}"/></w:lvlOverride>"#);
    let kinds = [1, 2, 3].map(|id| levels(id, &[("decimal", "%1.")])).concat();
    let lists = [numbered_list(1, 1, ""), numbered_list(2, 2, &restart), numbered_list(3, 3, "")].concat();
    File::new(&body.concat()).part("numbering", &(kinds + &lists))
}

#[test]
fn a_moved_clause_keeps_its_count_until_every_server_can_read_another() {
    let body = [
        item(1, 0, "Scope. See Section 2."),
        item(1, 0, "Fees."),
        p("SCHEDULE 1"),
        item(2, 0, "Help."),
        item(2, 0, "Staff."),
    ];
    for (level, wanted) in [
        (Level::FIRST, "1. Scope. See Section 2.\n1. Help.\n2. Fees.\nSCHEDULE 1\n2. Staff.\n"),
        (Level::SECOND, "1. Scope. See Section 3.\n2. Help.\n3. Fees.\nSCHEDULE 1\n1. Staff.\n"),
        (Level::THIRD, "1. Scope. See Section 3.\n2. Help.\n3. Fees.\nSCHEDULE 1\n1. Staff.\n"),
    ] {
        let cluster = Cluster::at_level(3, level);
        let (ada, _) = Desk::open(&cluster, &two_lists(&body, 1), None);
        let edit = json!({"move": {"clause": "Help"}, "before": {"clause": "Fees"}});
        ada.post("edits", json!({"edits": [edit], "renumber": true})).ok();
        assert_eq!(ada.numbered(), wanted);
        let sent = ada.export(json!({"to": "Acme"}));
        assert_eq!(Desk::open(&cluster, &sent, None).0.numbered(), wanted);
        let taken = ada.post("imports", json!({"docx": encoded(&sent), "from": "Acme"})).status(201);
        assert_eq!((&taken["runs"], &taken["not_applied"]), (&json!([]), &json!([])));
    }
}

#[test]
fn a_clause_that_moves_between_two_parts_of_one_count_doubles_no_number() {
    let body = [item(1, 0, "Scope."), item(2, 0, "Fees."), item(2, 0, "Term."), p("SCHEDULE 1"), item(3, 0, "Help.")];
    let [before, after] = [json!({"before": {"clause": "Fees"}}), json!({"after": {"clause": "Scope"}})];
    // At the second level a move is read as release f89a2b2c reads it.
    for (level, side, [fees, term]) in
        [(Level::THIRD, before.clone(), [3, 4]), (Level::THIRD, after, [3, 4]), (Level::SECOND, before, [2, 3])]
    {
        let cluster = Cluster::at_level(3, level);
        let ((ada, _), mut edit) = (Desk::open(&cluster, &two_lists(&body, 2), None), side);
        edit["move"] = json!({"clause": "Help"});
        ada.edit(edit);
        let wanted = format!("1. Scope.\n2. Help.\n{fees}. Fees.\n{term}. Term.\nSCHEDULE 1\n");
        assert_eq!(ada.numbered(), wanted, "a number is doubled or skipped");
        assert_eq!(Desk::open(&cluster, &ada.export(json!({})), None).0.numbered(), ada.numbered());
    }
}

#[test]
fn ordinals_go_out_as_typed_and_a_list_that_may_be_some_only_if_confirmed() {
    let cluster = Cluster::start(3);
    for (text, asks, numbers) in [
        ("1. Etage links\n1. Etage rechts\n", false, "1. 1."),
        ("Es gilt:\n\n  1. OG: 840 EUR\n  1. Mahnung: 5 EUR\n", false, "1. 1."),
        ("1. sal th.\n1. sal tv.\n", false, "1. 1."),
        ("1. Ebene Nord\n1. Ebene Süd\n", true, "1. 2."),
        ("Es gilt:\n\n  1. Etage links\n  1. Keller\n", true, "1. 2."),
        ("1. Mieter zahlt.\n1. Mieter heizt.\n", false, "1. 2."),
        ("1. Die Miete\n1. Die Kaution\n", false, "1. 2."),
        ("1. Payment of fees\n1. Payment terms\n", false, "1. 2."),
        ("1. Fees\n1. Term\n", false, "1. 2."),
    ] {
        let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(text) };
        if asks {
            let refusal = ada.post("exports", json!({"to": "Acme"})).refused(409, "conflict");
            assert!(string(&refusal["message"]).contains(r"write `1\.`"), "{refusal}");
        }
        let sent = Desk::open(&cluster, &ada.export(json!({"to": "Acme", "confirm": asks})), None).0.numbered();
        let shown = sent.lines().filter_map(|line| line.split_whitespace().next().filter(|it| it.ends_with('.')));
        assert_eq!(Vec::from_iter(shown).join(" "), numbers, "{sent}");
    }
}

#[test]
fn a_text_that_an_old_server_reads_otherwise_goes_out_only_if_confirmed() {
    let cluster = Cluster::at_level(3, Level::FIRST);
    for (text, asks) in [("1. Januar\n1. Juli\n", true), ("Party <A> pays.\n", true), ("1. Fees\n1. Term\n", false)] {
        let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(text) };
        assert_eq!(ada.post("exports", json!({"to": "Acme"})).code, if asks { 409 } else { 200 }, "{text}");
        ada.post("exports", json!({"to": "Acme", "confirm": true})).ok();
    }
}

#[test]
fn a_number_that_an_edit_doubles_or_skips_before_a_list_with_a_fixed_start_goes_out_only_if_confirmed() {
    let body = [item(1, 0, "Scope."), item(1, 0, "Price."), item(2, 0, "Fees."), p("SCHEDULE 1"), item(3, 0, "Help.")];
    let cluster = Cluster::start(3);
    for (start, edit, said) in [
        (3, json!({"move": {"clause": "Help"}, "before": {"clause": "Price"}}), Some("“3.” follows “3.”")),
        (3, json!({"move": {"clause": "Price"}, "after": {"clause": "Help"}}), Some("“3.” follows “1.”")),
        (3, json!({"find": "Price", "replace": "Cost"}), None),
        (2, json!({"find": "Price", "replace": "Cost"}), None),
    ] {
        let (ada, _) = Desk::open(&cluster, &two_lists(&body, start), None);
        ada.edit(edit);
        if let Some(said) = said {
            let refusal = ada.post("exports", json!({"to": "Acme"})).refused(409, "conflict");
            assert!(string(&refusal["message"]).contains(said), "{refusal}");
        }
        ada.post("exports", json!({"to": "Acme", "confirm": said.is_some()})).ok();
    }
}
