//! What a returned file comes to.

use retract_word::{ObjectKind, Reply, Source, Unapplied, compare, open};

use crate::build::*;
use crate::drafting::Draft;

fn reply(base: &Draft, returned: &File) -> Reply {
    compare(&base.opened.map, &base.state(), &open(&returned.pack()).unwrap())
}

/// Each change as its author, what it deletes and what it inserts.
fn changes(sent: &File, returned: &File) -> Vec<String> {
    let (base, authors) = (Draft::of(sent), open(&returned.pack()).unwrap().authors);
    let told = reply(&base, returned).changes.into_iter().map(|change| {
        let gone = String::from_iter(base.text().chars().skip(change.at as usize).take(change.delete as usize));
        format!("{}: [{gone}]{{{}}}", change.by.map_or("silent", |by| &authors[by as usize].name), change.insert)
    });
    told.collect()
}

#[test]
fn ours_that_are_still_tracked_are_no_change_even_under_their_name() {
    let sent = File::new(&p("Buyer pays in 45 days by wire."));
    let ours = run("Buyer pays in ") + &del("Author", "30");
    let theirs = ours.clone()
        + &ins("Author", "45")
        + &run(" days by ")
        + &del("Author", "wire")
        + &ins("Author", "cheque")
        + &run(".");
    assert_eq!(changes(&sent, &File::new(&p(&theirs))), ["Author: [wire]{cheque}"]);
    let countered = ours + &ins("Author", &del("Bob", "45")) + &ins("Bob", "40") + &run(" days by wire.");
    assert_eq!(changes(&sent, &File::new(&p(&countered))), ["Bob: [45]{40}"]);
    assert_eq!(changes(&sent, &File::new(&p("Buyer pays in 30 days by wire."))), ["silent: [45]{30}"]);
}

#[test]
fn a_silent_edit_cannot_hide_beside_a_tracked_one() {
    let returned = p(&(run("Seller is not ") + &ins("Bob", "fully ") + &run("liable.")));
    assert_eq!(
        changes(&File::new(&p("Seller is liable.")), &File::new(&returned)),
        ["silent: []{not }", "Bob: []{fully }"]
    );
}

#[test]
fn their_new_paragraph_copies_one_of_its_own_level() {
    let file = |middle: &str| {
        File::new(&(item(1, 0, "Fees") + middle + &item(1, 0, "Term") + &item(1, 1, "Long")))
            .part("numbering", &clauses())
    };
    let base = Draft::of(&file(""));
    let change = &reply(&base, &file(&item(1, 1, "New"))).changes[0];
    assert_eq!((change.at, &change.insert[..]), (5, "New\n"));
    assert_eq!(change.sources, [(3, Source::Like(10)), (1, Source::Like(14))]);
}

#[test]
fn what_no_edit_can_say_is_listed_with_its_words() {
    let rows = [row(&["a", "b"]), row(&["new", "row"])];
    let file = |line: &str, rows: &[String], last: &str| {
        File::new(&(p(line) + &table(rows) + &p("Between") + last)).part("footnotes", &note(1, "Not really."))
    };
    let (line, end) = (run("Seller pays.") + &text_box(&p("30 days")), p("End"));
    let cases = [
        (file(&line, &rows, &end), Unapplied::Row, "new\nrow"),
        (
            file(&line, &rows[..1], &(table(&[row(&["1", "2"]), row(&["3", "4"])]) + &end)),
            Unapplied::Table,
            "1\n2\n3\n4",
        ),
        (file(&(line.clone() + &noted(1)), &rows[..1], &end), Unapplied::Note, "[1]Not really."),
        (file(&(line.clone() + &image("a")), &rows[..1], &end), Unapplied::Object(ObjectKind::Image), "[image]"),
        (file(&line.replace("30", "90"), &rows[..1], &end), Unapplied::Object(ObjectKind::TextBox), "90 days"),
        (
            file(&line.replacen("<w:r>", "<w:r><w:rPr><w:vanish/></w:rPr>", 1), &rows[..1], &end),
            Unapplied::HiddenText,
            "Seller pays.",
        ),
        (
            file(&line.replacen("<w:r>", "<w:r><w:rPr><w:strike/></w:rPr>", 1), &rows[..1], &end),
            Unapplied::Format,
            "Seller pays.",
        ),
    ];
    for (returned, kind, text) in cases {
        let Reply { changes, not_applied, .. } = reply(&Draft::of(&file(&line, &rows[..1], &end)), &returned);
        assert_eq!(
            (changes, Vec::from_iter(not_applied.iter().map(|it| (it.kind, &it.text[..])))),
            (vec![], vec![(kind, text)])
        );
    }
}

#[test]
fn headers_and_notes_are_compared_under_any_name() {
    let file = |header: &str, head: &str, id, words: &str| {
        let section = format!(r#"<w:sectPr><w:headerReference w:type="default" r:id="{header}"/></w:sectPr>"#);
        File::new(&(p(&noted(id)) + &section)).part(header, &p(head)).part("footnotes", &note(id, words))
    };
    let sent = file("header1", "Draft of the lease", 1, "See the first annex.");
    let returned = file("header3", "Copy of the lease", 7, "See the last annex.").part("header1", &p(""));
    assert_eq!(changes(&sent, &returned), ["silent: [first]{last}", "silent: [Draft]{Copy}"]);
}
