//! The built-in package that text and Markdown go out in.

use super::blocks::{Block, Glyph, Poured, Shape};
use super::inline::{CODE, LOWERED, RAISED};
use crate::LINE_BREAK;
use crate::map::{BOLD, ITALIC, STRUCK, UNDERLINE};
use crate::package::CONTENT_TYPES;
use crate::xml::{DECLARATION, R, W, escaped, push_escaped};

/// Between the margins of a US Letter page, in twentieths of a point.
const TEXT_WIDTH: usize = 9360;
const STEP: usize = 720;

const PAGE: &str = r#"<w:sectPr><w:pgSz w:w="12240" w:h="15840"/><w:pgMar w:top="1440" w:right="1440" w:bottom="1440"
    w:left="1440" w:header="720" w:footer="720" w:gutter="0"/></w:sectPr>"#;

const STYLES: &str = r#"<w:docDefaults><w:rPrDefault><w:rPr>
    <w:rFonts w:ascii="Times New Roman" w:hAnsi="Times New Roman" w:cs="Times New Roman"/><w:sz w:val="22"/></w:rPr>
    </w:rPrDefault><w:pPrDefault><w:pPr><w:spacing w:after="160"/></w:pPr></w:pPrDefault></w:docDefaults>
    <w:style w:type="paragraph" w:default="1" w:styleId="Normal"><w:name w:val="Normal"/><w:qFormat/></w:style>
    <w:style w:type="character" w:styleId="Hyperlink"><w:name w:val="Hyperlink"/>
    <w:rPr><w:color w:val="0563C1"/><w:u w:val="single"/></w:rPr></w:style>"#;

/// A file whose body has the texts one after the other.
pub fn build(texts: &[Poured]) -> Vec<u8> {
    const PACKAGE: &str = "http://schemas.openxmlformats.org/package/2006";
    let link = |id: &str, kind: &str, target: &str| {
        format!(r#"<Relationship Id="{id}" Type="{R}/{kind}" Target="{target}"/>"#)
    };
    let (mut body, mut links) =
        (String::new(), link("styles", "styles", "styles.xml") + &link("lists", "numbering", "numbering.xml"));
    for (which, text) in texts.iter().enumerate() {
        write_body(text, which, &mut body);
        for (index, address) in text.links.iter().enumerate() {
            let target = escaped(&address.replace(' ', "%20")) + "\" TargetMode=\"External";
            links += &link(&format!("link{which}-{index}"), "hyperlink", &target);
        }
    }
    let word =
        |root: &str, inside: &str| format!(r#"{DECLARATION}<w:{root} xmlns:w="{W}" xmlns:r="{R}">{inside}</w:{root}>"#);
    let listed = |inside: &str| {
        format!(r#"{DECLARATION}<Relationships xmlns="{PACKAGE}/relationships">{inside}</Relationships>"#)
    };
    let types =
        [("document", "document.main"), ("styles", "styles"), ("numbering", "numbering")].map(|(name, kind)| {
            let kind = format!("application/vnd.openxmlformats-officedocument.wordprocessingml.{kind}+xml");
            format!(r#"<Override PartName="/word/{name}.xml" ContentType="{kind}"/>"#)
        });
    let default =
        r#"<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>"#;
    let parts = [
        (
            CONTENT_TYPES,
            format!(r#"{DECLARATION}<Types xmlns="{PACKAGE}/content-types">{default}{}</Types>"#, types.concat()),
        ),
        ("_rels/.rels", listed(&link("main", "officeDocument", "word/document.xml"))),
        ("word/document.xml", word("document", &format!("<w:body>{body}{PAGE}</w:body>"))),
        ("word/_rels/document.xml.rels", listed(&links)),
        ("word/styles.xml", word("styles", &(STYLES.to_owned() + &String::from_iter((1..=6).map(heading_style))))),
        ("word/numbering.xml", word("numbering", &bullets())),
    ];
    crate::write::pack(parts.iter().map(|(name, text)| (*name, &text[..])))
}

fn heading_style(level: usize) -> String {
    let (outline, size) = (level - 1, [32, 26, 24].get(level - 1).unwrap_or(&22));
    format!(
        r#"<w:style w:type="paragraph" w:styleId="Heading{level}"><w:name w:val="heading {level}"/>
        <w:basedOn w:val="Normal"/><w:next w:val="Normal"/><w:qFormat/><w:pPr><w:keepNext/><w:spacing w:before="240"/>
        <w:outlineLvl w:val="{outline}"/></w:pPr><w:rPr><w:b/><w:sz w:val="{size}"/></w:rPr></w:style>"#
    )
}

fn bullets() -> String {
    let levels = String::from_iter((0..9).map(|level| {
        let left = STEP * (level + 1);
        format!(
            r#"<w:lvl w:ilvl="{level}"><w:start w:val="1"/><w:numFmt w:val="bullet"/><w:lvlText w:val="•"/>
            <w:pPr><w:ind w:left="{left}" w:hanging="360"/></w:pPr></w:lvl>"#
        )
    }));
    format!(
        r#"<w:abstractNum w:abstractNumId="0">{levels}</w:abstractNum>
        <w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>"#
    )
}

fn write_body(text: &Poured, which: usize, out: &mut String) {
    let goes_on = |_: &Block, next: &Block| matches!(next.shape, Shape::Cell { row, column, .. } if row + column > 0);
    for blocks in text.blocks.chunk_by(goes_on) {
        let Shape::Cell { columns, .. } = blocks[0].shape else {
            write_paragraph(text, which, &blocks[0], out);
            continue;
        };
        let edges = ["top", "left", "bottom", "right", "insideH", "insideV"];
        let borders = edges.map(|edge| format!(r#"<w:{edge} w:val="single" w:sz="4"/>"#)).concat();
        let grid = format!(r#"<w:gridCol w:w="{}"/>"#, TEXT_WIDTH / columns).repeat(columns);
        *out += &format!(
            r#"<w:tbl><w:tblPr><w:tblW w:w="5000" w:type="pct"/><w:tblBorders>{borders}</w:tblBorders></w:tblPr>"#
        );
        *out += &format!("<w:tblGrid>{grid}</w:tblGrid>");
        for row in blocks.chunks(columns) {
            *out += "<w:tr>";
            for cell in row {
                *out += "<w:tc>";
                write_paragraph(text, which, cell, out);
                *out += "</w:tc>";
            }
            *out += "</w:tr>";
        }
        *out += "</w:tbl>";
    }
}

fn write_paragraph(text: &Poured, which: usize, block: &Block, out: &mut String) {
    let props = match block.shape {
        Shape::Plain(0) | Shape::Cell { .. } => String::new(),
        Shape::Plain(steps) => format!(r#"<w:ind w:left="{}"/>"#, STEP * steps),
        Shape::Heading(level) => format!(r#"<w:pStyle w:val="Heading{level}"/>"#),
        Shape::Bullet(level) => format!(r#"<w:numPr><w:ilvl w:val="{level}"/><w:numId w:val="1"/></w:numPr>"#),
        Shape::Rule => r#"<w:pBdr><w:bottom w:val="single" w:sz="6"/></w:pBdr>"#.to_owned(),
    };
    *out += &format!("<w:p><w:pPr>{props}</w:pPr>");
    for linked in text.glyphs[block.glyphs.start..block.glyphs.end - 1].chunk_by(|a, b| a.link == b.link) {
        out.extend(linked[0].link.map(|index| format!(r#"<w:hyperlink r:id="link{which}-{index}">"#)));
        linked.chunk_by(|a, b| a.format == b.format).for_each(|run| write_run(run, out));
        out.extend(linked[0].link.map(|_| "</w:hyperlink>"));
    }
    *out += "</w:p>";
}

fn write_run(run: &[Glyph], out: &mut String) {
    let props = [
        (CODE, r#"<w:rFonts w:ascii="Courier New" w:hAnsi="Courier New"/>"#),
        (BOLD, "<w:b/>"),
        (ITALIC, "<w:i/>"),
        (STRUCK, "<w:strike/>"),
        (UNDERLINE, r#"<w:u w:val="single"/>"#),
        match run[0].format & RAISED {
            0 => (LOWERED, r#"<w:vertAlign w:val="subscript"/>"#),
            _ => (RAISED, r#"<w:vertAlign w:val="superscript"/>"#),
        },
    ];
    *out += "<w:r><w:rPr>";
    out.extend(run[0].link.map(|_| r#"<w:rStyle w:val="Hyperlink"/>"#));
    out.extend(props.into_iter().filter(|(bit, _)| run[0].format & bit != 0).map(|(_, xml)| xml));
    *out += "</w:rPr>";
    let is_words = |glyph: &Glyph| !matches!(glyph.ch, '\t' | LINE_BREAK);
    for leaf in run.chunk_by(|a, b| is_words(a) && is_words(b)) {
        match leaf[0].ch {
            '\t' => *out += "<w:tab/>",
            LINE_BREAK => *out += "<w:br/>",
            _ => {
                *out += r#"<w:t xml:space="preserve">"#;
                leaf.iter().for_each(|glyph| push_escaped(out, glyph.ch));
                *out += "</w:t>";
            }
        }
    }
    *out += "</w:r>";
}
