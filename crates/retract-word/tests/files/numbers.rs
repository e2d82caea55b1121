//! Automatic numbers, and the references to them.

use retract_word::{WarningKind, open};

use crate::build::*;
use crate::drafting::Draft;

fn numbers(file: &File) -> String {
    Vec::from_iter(Draft::of(file).paragraphs().into_iter().map(|line| line.number.unwrap_or("-".into()))).join(" ")
}

fn items(numbering: &str, items: &[(u32, u32)]) -> String {
    let body = String::from_iter(items.iter().map(|&(list, level)| item(list, level, "x")));
    numbers(&File::new(&body).part("numbering", numbering))
}

#[test]
fn lists_count_by_their_abstract_list_and_restart_at_first_use() {
    let restart = r#"<w:lvlOverride w:ilvl="0"><w:startOverride w:val="7"/></w:lvlOverride>"#;
    let numbering = clauses() + &list(2, 0, "") + &list(3, 0, restart);
    let used = [(1, 0), (1, 2), (2, 1), (2, 0), (0, 0), (9, 0), (1, 8), (3, 0), (3, 1), (3, 0), (1, 0)];
    assert_eq!(items(&numbering, &used), "1. (a) 1.2 2. - - - 7. 7.1 8. 9.");
}

#[test]
fn a_level_can_be_legal_or_never_restart() {
    let numbering = levels(0, &[("upperRoman", "Art.%1"), ("decimalZero", "%1.%2")]) + &list(1, 0, "");
    let with = |more: &str| numbering.replace(r#"<w:lvl w:ilvl="1">"#, &format!(r#"<w:lvl w:ilvl="1">{more}"#));
    let used = [(1, 0), (1, 1), (1, 0), (1, 1)];
    assert_eq!(items(&with("<w:isLgl/>"), &used), "Art.I 1.01 Art.II 2.01");
    assert_eq!(items(&with(r#"<w:lvlRestart w:val="0"/>"#), &used), "Art.I I.01 Art.II II.02");
}

#[test]
fn each_format_is_spelt() {
    let cases = [
        ("lowerLetter", 28, "bb"),
        ("lowerRoman", 1994, "mcmxciv"),
        ("ordinal", 112, "112th"),
        ("ordinal", 23, "23rd"),
        ("cardinalText", 342, "Three hundred forty-two"),
        ("ordinalText", 20, "Twentieth"),
        ("chineseCounting", 21, "二十一"),
        ("upperLetter", u32::MAX, "4294967295"),
    ];
    for (format, start, spelt) in cases {
        let numbering =
            levels(0, &[(format, "%1")]).replace(r#"start w:val="1""#, &format!(r#"start w:val="{start}""#));
        assert_eq!(items(&(numbering + &list(1, 0, "")), &[(1, 0)]), spelt);
    }
}

#[test]
fn numbers_come_through_styles_and_linked_lists() {
    let styles = r#"<w:style w:styleId="A"><w:pPr><w:numPr><w:numId w:val="2"/></w:numPr></w:pPr></w:style>
        <w:style w:styleId="B"><w:basedOn w:val="A"/><w:pPr><w:numPr><w:ilvl w:val="1"/></w:numPr></w:pPr></w:style>
        <w:style w:styleId="Loop"><w:basedOn w:val="Loop"/></w:style>
        <w:style w:type="numbering" w:styleId="L"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>"#;
    let linked = r#"<w:abstractNum w:abstractNumId="5"><w:numStyleLink w:val="L"/></w:abstractNum>"#;
    let body = ["A", "B", "Loop"].map(|style| p_with(&format!(r#"<w:pStyle w:val="{style}"/>"#), "x")).concat()
        + &item(1, 0, "x");
    let file = File::new(&body).part("styles", styles).part("numbering", &(clauses() + linked + &list(2, 5, "")));
    assert_eq!(numbers(&file), "1. 1.1 - 2.");
}

fn citing(last: &str) -> Draft {
    let body = [
        item(1, 0, "Term"),
        item(1, 0, "Fees"),
        item(1, 1, "Due"),
        item(1, 2, &marked(1, "Late fee")),
        item(1, 2, last),
    ];
    Draft::of(&File::new(&body.concat()).part("numbering", &clauses()))
}

#[test]
fn references_follow_their_target_and_are_tracked_in_a_redline() {
    let fields = [(r"\w", "2.1(a)"), (r"\r", "(a)"), (r"\n \p", "(a) above"), (r"\h", "Late fee")];
    let base = citing(&fields.map(|(switch, stored)| field(&format!("REF _Ref1 {switch}"), stored)).join(&run("|")));
    let now = base.clone().before("Fees", "Scope\n").before("Late", "Tax\n").replace("Late", "Extra");
    assert!(now.numbered().ends_with("(c) 3.1(b)|(b)|(b) above|Extra fee\n"), "{}", now.numbered());
    assert_eq!(now.warnings(), []);
    assert_eq!(Draft::read(&now.clean()).numbered(), now.numbered());
    assert_eq!(open(&now.clean()).unwrap().warnings, []);
    let redline = File::unpack(&now.redline(&base, "Ann")).text(MAIN);
    assert!(redline.contains(">2.1(a</w:delText>") && !redline.contains("delInstrText"), "{redline}");
}

#[test]
fn references_that_cannot_follow_keep_their_words_with_a_warning() {
    let stale = citing(&field(r"REF _Ref1 \w", "9"));
    assert!(stale.numbered().ends_with(" 9\n") && stale.warnings() == [WarningKind::StaleReference]);
    assert!(stale.replace("Term\n", "").numbered().ends_with(" 1.1(a)\n"));

    for gone in ["Late fee\n", "\nLate fee"] {
        let broken = citing(&field(r"REF _Ref1 \w", "2.1(a)")).replace(gone, "");
        assert!(broken.numbered().ends_with(" 2.1(a)\n") && broken.warnings() == [WarningKind::BrokenReference]);
    }

    let typed = citing("Pay 2 fees (see Sections 1 and 2.1).");
    assert_eq!(typed.warnings(), []);
    assert_eq!(typed.before("Fees", "Scope, as in Section 2\n").warnings(), [WarningKind::TypedReference]);
}

#[test]
fn a_table_of_contents_is_one_object_and_is_marked_once_the_headings_change() {
    let contents = control("", &(p(&(field_start("TOC") + &run("One"))) + &p("Two"))) + &p(&sign("end"));
    let draft = Draft::of(&File::new(&(contents + &p_with(r#"<w:outlineLvl w:val="0"/>"#, "First") + &p("words"))));
    assert_eq!(draft.text(), "￼\nFirst\nwords\n");
    let is_marked = |draft: Draft| (File::unpack(&draft.clean()).text(MAIN).contains("w:dirty"), draft.warnings());
    assert_eq!(is_marked(draft.clone().replace("words", "more")), (false, vec![]));
    assert_eq!(is_marked(draft.replace("First", "Last")), (true, vec![WarningKind::StaleContents]));
}

#[test]
fn counts_and_lettered_notes_follow_a_deletion_in_a_stored_map() {
    let title = |number: &str| run("Schedule ") + &field(r"SEQ Schedule \* ARABIC", number);
    let body = [
        p(&(run("See ") + &field("REF _Ref1", "Schedule 2"))),
        p(&(title("1") + &noted(1))),
        p(&(marked(1, &title("2")) + &noted(2))),
        r#"<w:sectPr><w:footnotePr><w:numFmt w:val="lowerLetter"/><w:numStart w:val="3"/></w:footnotePr></w:sectPr>"#
            .into(),
    ];
    let first = Draft::of(&File::new(&body.concat()).part("footnotes", &(note(1, "One") + &note(2, "Two"))));
    assert!(first.numbered().starts_with("See Schedule 2\nSchedule 1[c]\nSchedule 2[d]\n"));
    let (stored, now) =
        (retract_word::Map::decode(&first.opened.map.encode()).unwrap(), first.replace("Schedule ￼￼\n", ""));
    let view = retract_word::Layout::new(&stored, &now.state()).view(retract_word::View::Numbered, 0..u32::MAX);
    for view in [view, Draft::read(&now.clean()).numbered()] {
        assert!(view.starts_with("See Schedule 1\nSchedule 1[c]\n"), "{view}");
    }
}
