//! What a file's text, paragraphs, changes and comments are.

use retract_word::{Author, ObjectKind, Part, View, WarningKind, open};

use crate::build::*;
use crate::drafting::Draft;

#[test]
fn the_text_is_the_words_of_each_part_with_one_sign_for_anything_else() {
    let leaves = r#"<w:r><w:t> a </w:t><w:tab/><w:br/><w:noBreakHyphen/><w:br w:type="page"/></w:r>"#;
    let body = p(leaves) + &p(&(run("Fee ") + &field("PAGE", "7") + &noted(1) + &text_box(&p("boxed"))));
    let file = File::new(&(body + &table(&[row(&["x", "y"])])))
        .part("footer1", &p("foot"))
        .part("header10", &p("tenth"))
        .part("header2", &p("second"))
        .part("footnotes", &note(1, " Net."));
    let draft = Draft::of(&file);
    assert_eq!(draft.text(), "a\t\u{2028}\u{2011}￼\nFee ￼￼￼\nx\ny\n￼ Net.\nsecond\ntenth\nfoot\n");
    assert_eq!(draft.numbered(), "a\t\u{2028}\u{2011}\nFee 7[1]boxed\nx\ny\n[1] Net.\nsecond\ntenth\nfoot\n");
    let lines = draft.paragraphs();
    let kinds = Vec::from_iter(lines[1].objects.iter().map(|object| (object.at, object.kind)));
    assert_eq!(kinds, [(10, ObjectKind::Field), (11, ObjectKind::Footnote), (12, ObjectKind::TextBox)]);
    assert_eq!(lines[3].cell.map(|cell| (cell.table, cell.row, cell.column)), Some((0, 0, 1)));
    assert_eq!([3, 4, 5, 7].map(|line| lines[line].part), [Part::Body, Part::Footnote, Part::Header, Part::Footer]);
}

#[test]
fn format_comes_from_styles_and_runs() {
    let styles = r#"<w:style w:type="paragraph" w:styleId="A"><w:name w:val="heading 2"/><w:rPr><w:b/></w:rPr></w:style>
        <w:style w:type="paragraph" w:styleId="B"><w:basedOn w:val="A"/><w:rPr><w:i/></w:rPr></w:style>
        <w:style w:type="character" w:styleId="C"><w:rPr><w:i/></w:rPr></w:style>"#;
    let runs = run("a ") + &styled(r#"<w:rStyle w:val="C"/>"#, "b ") + &styled(r#"<w:b w:val="0"/><w:vanish/>"#, "c*");
    let body = p_with(r#"<w:pStyle w:val="A"/>"#, "Title") + &p_with(r#"<w:pStyle w:val="B"/>"#, &runs);
    let draft = Draft::of(&File::new(&(body + &table(&[row(&["x", "y"]), row(&["1", ""])]))).part("styles", styles));
    assert_eq!(draft.view(View::Markdown), "## Title\n\n***a*** **b** *c\\**\n\n| x | y |\n| --- | --- |\n| 1 |  |\n");
    assert_eq!(draft.paragraphs()[0].style.as_deref(), Some("heading 2"));
    assert_eq!(draft.warnings(), [WarningKind::HiddenText]);
}

#[test]
fn tracked_changes_are_read_with_their_authors() {
    let moved = |how| format!("<w:{how} {}>{}</w:{how}>", by("Cy"), run("soon "));
    let new_row = row(&["new", "row"]).replace("<w:tr>", &format!("<w:tr><w:trPr><w:ins {}/></w:trPr>", by("Ann")));
    let body = [
        p(&(moved("moveTo")
            + &run("in ")
            + &del("Ann", "30")
            + &ins("Ann", &(run("6") + &del("Bob", "0")))
            + &moved("moveFrom"))),
        p_tracked("del", "Bob", "joined "),
        p_tracked("ins", "Bob", "split "),
        p_tracked("del", "Bob", "before a table"),
        table(&[row(&[&p_tracked("del", "Bob", "last of a cell"), "b"]), new_row]),
        p(&(ins("Ann", &noted(1)) + &text_box(&p(&(del("Dee", "old") + &ins("Dee", "new")))))),
    ];
    let draft = Draft::of(&File::new(&body.concat()).part("footnotes", &note(1, "n")));
    let opened = &draft.opened;
    assert_eq!(opened.original().text(), "in 30soon \njoined \nsplit before a table\nlast of a cell\nb\n￼\n");
    assert_eq!(draft.text(), "soon in 6\njoined split \nbefore a table\nlast of a cell\nb\nnew\nrow\n￼￼\n￼n\n");
    assert_eq!(
        opened.authors,
        ["Cy", "Ann", "Bob"].map(|name| Author { name: name.into(), time_ms: Some(1_772_600_767_000) })
    );
    assert_eq!(opened.warnings[0].kind, WarningKind::AcceptedChanges);
    let clean = File::unpack(&draft.clean()).text(MAIN);
    assert!(!clean.contains("w:author") && !clean.contains("old"), "{clean}");
}

#[test]
fn comments_become_threads_and_one_on_no_words_takes_the_nearest() {
    let sign = |id| format!(r#"<w:r><w:commentReference w:id="{id}"/></w:r>"#);
    let range = r#"<w:commentRangeStart w:id="1"/>"#.to_owned() + &run("Fees") + r#"<w:commentRangeEnd w:id="1"/>"#;
    let comment = |id, author| {
        format!(r#"<w:comment w:id="{id}" w:author="{author}"><w:p paraId="{id}">{}</w:p></w:comment>"#, run("Why?"))
    };
    let file = File::new(&p(&(range + &sign(1) + &run(" are due") + &sign(3))))
        .part("comments", &(comment(2, "Bob") + &comment(1, "Ann") + &comment(3, "Cy") + &comment(4, "Nowhere")))
        .part("commentsExtended", r#"<commentEx paraId="1" done="1"/><commentEx paraId="2" paraIdParent="1"/>"#);
    let threads = open(&file.pack()).unwrap().threads;
    let told = threads
        .iter()
        .map(|it| (it.range.clone(), it.resolved, String::from_iter(it.comments.iter().map(|it| &it.author.name[..]))));
    assert_eq!(Vec::from_iter(told), [(0..4, true, "AnnBob".into()), (9..12, false, "Cy".into())]);
}

#[test]
fn any_spelling_of_the_same_package_reads_and_writes_alike() {
    let plain = File::new(&(p(&styled("<w:b/>", "Pay 30 €.")) + &table(&["<w:tr><w:tc/></w:tr>".to_owned()])));
    let xml = plain.text(MAIN);
    let wide = format!("\u{feff}{}", xml.replace("UTF-8", "UTF-16"));
    let mut elsewhere =
        plain.clone().replace("_rels/.rels", MAIN, "/Other%20place/./MAIN.xml").with("other place/main.xml", &*xml);
    elsewhere.0.remove(MAIN);
    let spellings = [
        xml.replace("w:", "ns0:").replace("xmlns:w=", "xmlns:w=\"urn:other\" xmlns:ns0=").into_bytes(),
        xml.replace("<w:", "<")
            .replace("</w:", "</")
            .replace(" w:w=", " w=")
            .replace("xmlns:w=", "xmlns=")
            .into_bytes(),
        format!("\u{feff}{}", xml.replace("><", ">\r\n  <!-- c --><").replace('"', "'")).into_bytes(),
        xml.replace("Pay 30", "<![CDATA[Pay]]><!-- c --> &#51;0").into_bytes(),
        wide.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        wide.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    for file in spellings.map(|xml| plain.clone().with(MAIN, xml)).into_iter().chain([elsewhere]) {
        let base = Draft::of(&file);
        let back = open(&base.clone().replace("30", "w:60").after(".\n", "cell").redline(&base, "Ann")).unwrap();
        assert_eq!([back.original().text(), back.accepted().text()], ["Pay 30 €.\n\n", "Pay w:60 €.\ncell\n"]);
    }
}

#[test]
fn content_that_cannot_be_read_is_kept_with_a_warning() {
    let file = File::new(&(p("a") + r#"<w:altChunk r:id="more"/>"# + &p("b") + &p("c")));
    let draft = Draft::of(&file.link("document", "more", "aFChunk", "more.html").with("word/more.html", "x"))
        .replace("b\n", "");
    assert_eq!(draft.warnings(), [WarningKind::UnreadContent]);
    let out = File::unpack(&draft.clean());
    assert!(out.text(MAIN).contains("altChunk") && out.0.contains_key("word/more.html"));
}
