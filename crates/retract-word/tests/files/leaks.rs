//! A word is planted in each thing that must not go out.

use retract_word::{Export, export};

use crate::build::*;
use crate::drafting::Draft;

#[test]
fn nothing_private_or_deleted_is_in_any_part() {
    let comment =
        r#"<w:commentRangeStart w:id="5"/><w:commentRangeEnd w:id="5"/><w:r><w:commentReference w:id="5"/></w:r>"#;
    let restyled = styled(&format!("<w:b/><w:rPrChange {}><w:rPr/></w:rPrChange>", by("SECRET")), "Kept");
    let gone = [
        hyperlink("site", "SECRET"),
        image("photo"),
        noted(1),
        field("HYPERLINK SECRET", "x"),
        text_box(&p("SECRET")),
        run("end"),
    ];
    let body =
        p(&(restyled + comment + &image("logo"))) + &p(&(run("Too") + &del("SECRET", "SECRET"))) + &p(&gone.concat());
    let settings =
        r#"<w:zoom/><w:attachedTemplate r:id="t"/><w:docVars><w:docVar w:name="a" w:val="SECRET"/></w:docVars>"#;
    let mut file = File::new(&body)
        .part("footnotes", &note(1, &(run("SECRET") + &hyperlink("cited", "there"))))
        .part("comments", &format!(r#"<w:comment w:id="5" w:author="SECRET">{}</w:comment>"#, p("SECRET")))
        .part("people", r#"<w:person w:author="SECRET"/>"#)
        .part("settings", settings)
        .link("settings", "t", "attachedTemplate", "file:///SECRET.dotx")
        .link("document", "site", "hyperlink", "https://SECRET.example/")
        .link("footnotes", "cited", "hyperlink", "https://SECRET.example/")
        .with("word/left-over.xml", "<a>SECRET</a>");
    let parts = [
        ("document", "logo", "image", "word/logo.png", "public"),
        ("document", "photo", "image", "word/SECRET.png", "SECRET"),
        ("document", "data", "customXml", "customXml/item1.xml", "<a>SECRET</a>"),
        (
            "",
            "a",
            "metadata/core-properties",
            "docProps/core.xml",
            "<a><creator>SECRET</creator><lastModifiedBy>SECRET</lastModifiedBy><title>SECRET</title><language>public</language></a>",
        ),
        (
            "",
            "b",
            "extended-properties",
            "docProps/app.xml",
            "<a><Company>SECRET</Company><Manager>SECRET</Manager><Template>SECRET</Template></a>",
        ),
        ("", "c", "custom-properties", "docProps/custom.xml", r#"<a><property name="SECRET"/></a>"#),
        ("", "d", "metadata/thumbnail", "docProps/thumbnail.png", "SECRET"),
    ];
    for (owner, id, kind, name, content) in parts {
        file = file.link(owner, id, kind, &format!("/{name}")).with(name, content);
    }
    let base = Draft::of(&file).replace("SECRET￼￼x￼end\n", "");
    let now = base.clone().replace("Too", "Also");
    let stamped =
        export(&now.file, &now.opened.map, &Export { stamp: Some("s"), ..Export::clean(&now.state()) }).unwrap().file;
    for out in [now.clean(), now.redline(&base, "Ann"), stamped].map(|bytes| File::unpack(&bytes)) {
        let all = String::from_iter(out.0.keys().map(|name| format!("{name}: {}\n", out.text(name))));
        assert!(!all.contains("SECRET") && !all.contains("comment"), "{all}");
        assert_eq!(all.matches("public").count(), 2);
    }
}
