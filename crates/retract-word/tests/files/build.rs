//! Makes and unpacks packages. It shares no code with the crate.

use std::collections::BTreeMap;
use std::io::{Cursor, Read, Write};

const OFFICE: &str = "http://schemas.openxmlformats.org/officeDocument/2006";
const PACKAGE: &str = "http://schemas.openxmlformats.org/package/2006";
pub const W: &str = "http://schemas.openxmlformats.org/wordprocessingml/2006/main";
pub const MAIN: &str = "word/document.xml";

/// A package's parts by their names.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct File(pub BTreeMap<String, Vec<u8>>);

impl File {
    pub fn new(body: &str) -> Self {
        let defaults = [("rels", "application/vnd.openxmlformats-package.relationships+xml"), ("png", "image/png")];
        let defaults =
            defaults.map(|(end, kind)| format!(r#"<Default Extension="{end}" ContentType="{kind}"/>"#)).concat();
        Self::default()
            .with("[Content_Types].xml", format!(r#"<Types xmlns="{PACKAGE}/content-types">{defaults}</Types>"#))
            .link("", "main", "officeDocument", MAIN)
            .with(MAIN, rooted("document", &format!("<w:body>{body}</w:body>")))
            .typed(MAIN, "document.main")
    }

    pub fn with(mut self, name: &str, content: impl Into<Vec<u8>>) -> Self {
        self.0.insert(name.to_owned(), content.into());
        self
    }

    pub fn replace(self, name: &str, old: &str, new: &str) -> Self {
        let text = self.text(name);
        assert!(text.contains(old), "{old} is not in {text}");
        self.with(name, text.replace(old, new))
    }

    fn typed(self, name: &str, kind: &str) -> Self {
        let kind = format!("application/vnd.openxmlformats-officedocument.wordprocessingml.{kind}+xml");
        self.replace(
            "[Content_Types].xml",
            "</Types>",
            &format!(r#"<Override PartName="/{name}" ContentType="{kind}"/></Types>"#),
        )
    }

    /// Adds a relationship of `word/{owner}.xml`, or of the package.
    pub fn link(mut self, owner: &str, id: &str, kind: &str, target: &str) -> Self {
        let name = if owner.is_empty() { "_rels/.rels".to_owned() } else { format!("word/_rels/{owner}.xml.rels") };
        let none = format!(r#"<Relationships xmlns="{PACKAGE}/relationships"></Relationships>"#);
        self.0.entry(name.clone()).or_insert(none.into());
        let mode = if target.contains("://") { r#" TargetMode="External""# } else { "" };
        let link = format!(r#"<Relationship Id="{id}" Type="{OFFICE}/relationships/{kind}" Target="{target}"{mode}/>"#);
        self.replace(&name, "</Relationships>", &(link + "</Relationships>"))
    }

    /// Adds `word/{name}.xml`, whose relationship has that name as its ID.
    pub fn part(self, name: &str, inside: &str) -> Self {
        let (kind, path) = (name.trim_end_matches(char::is_numeric), format!("word/{name}.xml"));
        let root = [("header", "hdr"), ("footer", "ftr")].iter().find(|it| it.0 == kind).map_or(kind, |it| it.1);
        self.with(&path, rooted(root, inside)).typed(&path, kind).link("document", name, kind, &format!("{name}.xml"))
    }

    pub fn text(&self, name: &str) -> String {
        String::from_utf8_lossy(&self.0[name]).into_owned()
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
        for (name, content) in &self.0 {
            zip.start_file(name, zip::write::SimpleFileOptions::DEFAULT.compression_level(Some(1))).unwrap();
            zip.write_all(content).unwrap();
        }
        zip.finish().unwrap().into_inner()
    }

    pub fn unpack(bytes: &[u8]) -> Self {
        let (mut zip, mut file) = (zip::ZipArchive::new(Cursor::new(bytes)).unwrap(), Self::default());
        for index in 0..zip.len() {
            let (mut entry, mut content) = (zip.by_index(index).unwrap(), Vec::new());
            entry.read_to_end(&mut content).unwrap();
            file = file.with(&String::from_utf8_lossy(entry.name_raw()), content);
        }
        file
    }
}

fn rooted(root: &str, inside: &str) -> String {
    let others =
        format!(r#"xmlns:r="{OFFICE}/relationships" xmlns:m="{OFFICE}/math" xmlns:v="urn:schemas-microsoft-com:vml""#);
    format!(r#"<?xml version="1.0" encoding="UTF-8"?><w:{root} xmlns:w="{W}" {others}>{inside}</w:{root}>"#)
}

pub fn run(text: &str) -> String {
    styled("", text)
}

pub fn styled(props: &str, text: &str) -> String {
    let props = if props.is_empty() { String::new() } else { format!("<w:rPr>{props}</w:rPr>") };
    format!(r#"<w:r>{props}<w:t xml:space="preserve">{text}</w:t></w:r>"#)
}

/// XML as it is, and plain words as a run.
fn runs(content: &str) -> String {
    if content.is_empty() || content.starts_with('<') { content.to_owned() } else { run(content) }
}

pub fn p(content: &str) -> String {
    format!("<w:p>{}</w:p>", runs(content))
}

pub fn p_with(props: &str, content: &str) -> String {
    format!("<w:p><w:pPr>{props}</w:pPr>{}</w:p>", runs(content))
}

pub fn item(list: u32, level: u32, content: &str) -> String {
    p_with(&format!(r#"<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="{list}"/></w:numPr>"#), content)
}

/// An abstract list whose levels each have a format and a pattern.
pub fn levels(id: u32, levels: &[(&str, &str)]) -> String {
    let level = |(level, (format, text)): (usize, &(&str, &str))| {
        format!(
            r#"<w:lvl w:ilvl="{level}"><w:start w:val="1"/><w:numFmt w:val="{format}"/><w:lvlText w:val="{text}"/></w:lvl>"#
        )
    };
    format!(
        r#"<w:abstractNum w:abstractNumId="{id}">{}</w:abstractNum>"#,
        String::from_iter(levels.iter().enumerate().map(level))
    )
}

pub fn list(id: u32, of: u32, overrides: &str) -> String {
    format!(r#"<w:num w:numId="{id}"><w:abstractNumId w:val="{of}"/>{overrides}</w:num>"#)
}

/// List 1, which counts "1.", "1.1", "(a)".
pub fn clauses() -> String {
    levels(0, &[("decimal", "%1."), ("decimal", "%1.%2"), ("lowerLetter", "(%3)")]) + &list(1, 0, "")
}

pub fn row(cells: &[impl AsRef<str>]) -> String {
    let cell = |content: &str| {
        format!("<w:tc>{}</w:tc>", if content.starts_with('<') { content.to_owned() } else { p(content) })
    };
    format!("<w:tr>{}</w:tr>", String::from_iter(cells.iter().map(|it| cell(it.as_ref()))))
}

pub fn table(rows: &[String]) -> String {
    let grid = r#"<w:gridCol w:w="3000"/>"#.repeat(2);
    format!("<w:tbl><w:tblPr/><w:tblGrid>{grid}</w:tblGrid>{}</w:tbl>", rows.concat())
}

pub fn sign(kind: &str) -> String {
    format!(r#"<w:r><w:fldChar w:fldCharType="{kind}"/></w:r>"#)
}

pub fn field_start(code: &str) -> String {
    format!(
        r#"{}<w:r><w:instrText xml:space="preserve"> {code} </w:instrText></w:r>{}"#,
        sign("begin"),
        sign("separate")
    )
}

pub fn field(code: &str, result: &str) -> String {
    field_start(code) + &runs(result) + &sign("end")
}

/// One that stores no result.
pub fn bare_field(code: &str) -> String {
    field_start(code).replace(&sign("separate"), &sign("end"))
}

/// `chosen` is for a reader that knows the prefix `needs`. Word knows all that begin with `w`.
pub fn alternatives(needs: &str, chosen: &str, fallback: &str) -> String {
    let known = if needs.starts_with('w') { "http://schemas.microsoft.com/office/word" } else { "urn:other" };
    format!(
        r#"<mc:AlternateContent xmlns:mc="http://schemas.openxmlformats.org/markup-compatibility/2006" xmlns:{needs}="{known}">
        <mc:Choice Requires="{needs}">{chosen}</mc:Choice><mc:Fallback>{fallback}</mc:Fallback></mc:AlternateContent>"#
    )
}

/// The bookmark `_Ref{id}`.
pub fn marked(id: usize, content: &str) -> String {
    format!(r#"<w:bookmarkStart w:id="{id}" w:name="_Ref{id}"/>{}<w:bookmarkEnd w:id="{id}"/>"#, runs(content))
}

pub fn control(props: &str, content: &str) -> String {
    format!("<w:sdt><w:sdtPr>{props}</w:sdtPr><w:sdtContent>{}</w:sdtContent></w:sdt>", runs(content))
}

pub fn hyperlink(id: &str, content: &str) -> String {
    format!(r#"<w:hyperlink r:id="{id}">{}</w:hyperlink>"#, runs(content))
}

pub fn image(id: &str) -> String {
    format!(r#"<w:r><w:pict><v:shape style="width:9pt;height:9pt"><v:imagedata r:id="{id}"/></v:shape></w:pict></w:r>"#)
}

pub fn text_box(paragraphs: &str) -> String {
    format!(
        "<w:r><w:pict><v:shape><v:textbox><w:txbxContent>{paragraphs}</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"
    )
}

pub fn noted(id: usize) -> String {
    format!(r#"<w:r><w:rPr><w:vertAlign w:val="superscript"/></w:rPr><w:footnoteReference w:id="{id}"/></w:r>"#)
}

pub fn note(id: usize, content: &str) -> String {
    format!(r#"<w:footnote w:id="{id}"><w:p><w:r><w:footnoteRef/></w:r>{}</w:p></w:footnote>"#, runs(content))
}

/// The attributes of a tracked change.
pub fn by(author: &str) -> String {
    format!(r#"w:id="900" w:author="{author}" w:date="2026-03-04T05:06:07Z""#)
}

pub fn ins(author: &str, content: &str) -> String {
    format!("<w:ins {}>{}</w:ins>", by(author), runs(content))
}

pub fn del(author: &str, content: &str) -> String {
    format!(
        "<w:del {}>{}</w:del>",
        by(author),
        runs(content).replace("w:t ", "w:delText ").replace("w:t>", "w:delText>")
    )
}

/// A paragraph whose mark is tracked: `how` is `ins` or `del`.
pub fn p_tracked(how: &str, author: &str, content: &str) -> String {
    p_with(&format!("<w:rPr><w:{how} {}/></w:rPr>", by(author)), content)
}
