//! What an export keeps, and what it makes of each kind of edit.

use retract_word::{Author, Comment, Export, Layout, ReadOnly, Thread, export, open};

use crate::build::*;
use crate::drafting::Draft;

fn draft(body: &[String]) -> Draft {
    Draft::of(&File::new(&body.concat()))
}

fn written(draft: &Draft) -> String {
    File::unpack(&draft.clean()).text(MAIN)
}

/// A file's text with its deletions in brackets and its insertions in braces.
pub fn marked_up(file: &[u8]) -> String {
    let spelt = open(file).unwrap().pieces.into_iter().map(|piece| match (piece.track.deleted, piece.track.inserted) {
        (Some(_), _) => format!("[{}]", piece.text),
        (_, Some(_)) => format!("{{{}}}", piece.text),
        _ => piece.text,
    });
    String::from_iter(spelt).replace("][", "").replace("}{", "")
}

#[test]
fn what_was_not_touched_goes_out_byte_for_byte() {
    let odd = format!("<w:p  w:rsidR='1'><w:proofErr w:type='spellStart'/>{}<w:r/></w:p >", marked(1, "kept"));
    let file =
        File::new(&(odd.clone() + "\n" + &p("changed"))).part("header1", &p("head")).part("numbering", &clauses());
    assert_eq!(File::unpack(&Draft::of(&file).clean()), file);
    let out = File::unpack(&Draft::of(&file).replace("changed", "new").clean());
    assert!(out.text(MAIN).contains(&odd));
    assert_eq!(out.with(MAIN, file.text(MAIN)), file);
}

#[test]
fn a_redline_is_in_whole_words_and_never_tracks_the_last_mark() {
    let base = draft(&[
        p("Pay $1,500 in thirty days."),
        p("Two"),
        table(&[row(&["a", "b"]), row(&["c", "d"])]),
        p("Three"),
        p("Four"),
    ]);
    let cases = [
        (base.clone().replace("5", "7").replace("ty", "teen"), "Pay [$1,500]{$1,700} in [thirty]{thirteen} days."),
        (base.clone().replace("thirty days", "thirty weeks"), "thirty [days]{weeks}."),
        (base.clone().move_before("Two\n", "Pay"), "{Two\n}Pay $1,500 in thirty days.\n[Two\n]"),
        (base.clone().replace("a\nb\n", ""), "Two\n[a\nb\n]c"),
        (base.clone().replace("b\n", ""), "a\n[b]\nc"),
        (base.clone().replace("Four\n", ""), "Three[\nFour]\n"),
        (base.clone().after("Four\n", "Five"), "Four{\nFive}\n"),
    ];
    for (now, expected) in cases {
        let redline = marked_up(&now.redline(&base, "Ann"));
        assert!(redline.contains(expected), "{redline:?}");
    }
}

#[test]
fn each_change_keeps_its_author() {
    let file = File::new(&p(&(del("Ann", "one") + &run(" and ") + &ins("B &amp; &quot;Co&quot;", "two")))).pack();
    let opened = open(&file).unwrap();
    let (base, now) = (opened.original(), opened.accepted());
    let out =
        export(&file, &opened.map, &Export { base: Some(&base), authors: &opened.authors, ..Export::clean(&now) });
    let back = open(&out.unwrap().file).unwrap();
    assert_eq!((back.pieces, back.authors), (opened.pieces, opened.authors));
}

#[test]
fn a_new_mark_copies_its_paragraph_but_for_the_section_and_the_id() {
    let first = p_with(r#"<w:jc w:val="center"/><w:sectPr/>"#, "one two").replace("<w:p>", r#"<w:p w:rsidR="1">"#);
    let xml = written(&draft(&[first, p("end")]).after("one", "\n"));
    assert_eq!(["w:jc", "w:sectPr", "w:rsidR"].map(|name| xml.matches(name).count()), [2, 1, 1]);
}

#[test]
fn new_words_join_a_link_only_inside_it_and_are_not_raised_like_a_note() {
    let base = draft(&[p(&(run("See ") + &hyperlink("a", &styled("<w:b/>", "our site")) + &noted(1)))]);
    let xml = written(&base.replace("our", "my").after("my ", "own ").after("site", " today").after("￼", "!"));
    let link = hyperlink("a", &styled("<w:b/>", "my own site"));
    assert!(xml.contains(&(link + &run(" today") + &noted(1) + &run("!"))), "{xml}");
}

#[test]
fn an_edited_control_loses_its_placeholder_and_its_binding() {
    let blank = |words| control(r#"<w:showingPlcHdr/><w:dataBinding w:xpath="/a"/>"#, &styled("<w:i/>", words));
    let xml = written(&draft(&[p(&(blank("Name") + &run(" of ") + &blank("Town")))]).replace("Name", "Acme"));
    assert!(xml.contains(&control("", "Acme")) && xml.contains(&blank("Town")), "{xml}");
}

#[test]
fn moved_lines_go_where_they_land_and_take_whole_rows_along() {
    let rows = [row(&[&(p("A") + &p("B")), "C"]), row(&["D", "E"])];
    let base = draft(&[p("1"), p("2"), table(&rows), p("3")]);
    let cases = [
        ("1\n", "E", "2 A00 B00 C01 D10 111 E11 3"),
        ("A\n", "2", "1 A 2 B00 C01 D10 E11 3"),
        ("1\n", "A", "2 1 A00 B00 C01 D10 E11 3"),
        ("D\nE\n", "A", "1 2 D00 E01 A10 B10 C11 3"),
        ("2\nA\nB\nC\nD\nE\n", "1", "2 A00 B00 C01 D10 E11 1 3"),
    ];
    for (lines, place, expected) in cases {
        let back = Draft::read(&base.clone().move_before(lines, place).clean());
        let cell = |line: retract_word::Paragraph| {
            line.cell.map(|cell| format!("{}{}", cell.row, cell.column)).unwrap_or_default()
        };
        let told = Vec::from_iter(
            back.text().lines().zip(back.paragraphs()).map(|(words, line)| words.to_owned() + &cell(line)),
        );
        assert_eq!(told.join(" "), expected);
    }
}

#[test]
fn the_guard_refuses_joins_across_an_edge_and_locked_text() {
    let locked = control(r#"<w:lock w:val="sdtContentLocked"/>"#, "LOCK");
    let body = [p(&(run("1") + &locked + &noted(1))), p("2"), table(&[row(&["aa", "bb"])]), p("3")];
    let draft = Draft::of(&File::new(&body.concat()).part("header1", &p("head")));
    let state = draft.state();
    let guard = || Layout::new(&draft.opened.map, &state).guard(false);
    let replace = |old: &str, new| guard().splice(draft.find(old).start, draft.find(old).len(), new);
    for (old, new) in [("\n2", ""), ("aa\nbb\n", ""), ("aa\n", ""), ("a\nb", "\n"), ("1", "one"), ("\naa\nbb\n", "")] {
        assert_eq!(replace(old, new), Ok(()), "{old:?}");
    }
    for (old, new) in [("a\nb", ""), ("\naa", ""), ("aa\n", "x"), ("\nh", "")] {
        assert_eq!(replace(old, new), Err(ReadOnly::Edge), "{old:?}");
    }
    assert_eq!([replace("K", ""), guard().splice(2, 0, "x"), guard().relocate(0, 2, 7)], [Err(ReadOnly::Locked); 3]);
    assert_eq!([guard().splice(5, 0, "x"), guard().relocate(0, 7, 9)], [Ok(()); 2]);
    assert_eq!(guard().relocate(5, 1, draft.find("ead").start), Err(ReadOnly::Note));
}

#[test]
fn threads_and_the_stamp_go_out_and_come_back() {
    let draft = draft(&[p("one two"), p("three")]);
    let comment = |name: &str, text: &str| Comment {
        author: Author { name: name.into(), time_ms: Some(60_000) },
        text: text.into(),
    };
    let threads = [
        Thread {
            range: 4..13,
            resolved: true,
            comments: vec![comment("Ann", "a < b\nand \"c\""), comment("Bob", "Yes")],
        },
        Thread { range: 0..7, resolved: false, comments: vec![comment("Cy", "Why?")] },
    ];
    let state = draft.state();
    let out = export(
        &draft.file,
        &draft.opened.map,
        &Export { threads: &threads, stamp: Some("s1"), ..Export::clean(&state) },
    );
    let back = open(&out.unwrap().file).unwrap();
    assert_eq!((back.threads, back.stamp), (threads.to_vec(), Some("s1".into())));
}
