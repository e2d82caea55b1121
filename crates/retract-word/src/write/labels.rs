//! Takes out of a part what no view shows: names, descriptions, tips, choices that were not made, and other programs' data.
//!
//! Each element that can bear such labels has a list of what it keeps.

use std::ops::Range;

use roxmltree::{Attribute, Node};
use rustc_hash::FxHashSet;

use crate::codes::{self, Namer, is_among, is_given};
use crate::xml::{self, R, child, escaped};

const OF_CONTROLS: &str = "rPr id tag lock showingPlcHdr temporary dataBinding appearance color text richText comboBox \
    dropDownList date checkbox picture equation citation bibliography group docPartObj docPartList repeatingSection \
    repeatingSectionItem";
const OF_OLD_SHAPES: &str = "id type style spid spt path adj points from to arcsize control1 control2 startAngle endAngle \
    coordsize coordorigin wrapcoords filled fillcolor stroked strokecolor strokeweight insetpen opacity chromakey allowincell \
    allowoverlap preferrelative connectortype oned ole oleicon bullet button hr hrstd hralign hrpct hrnoshade bwmode editas \
    userdrawn userhidden print anchorId bordertopcolor borderleftcolor borderbottomcolor borderrightcolor";

/// `None` if the part has no label.
pub fn without_labels(document: &roxmltree::Document, namer: &Namer) -> Option<String> {
    let mut patches = Patches { namer, all: Vec::new() };
    document.descendants().for_each(|node| patches.node(node));
    for (code, pieces) in codes::within(document.root()) {
        let new = namer.code(&code);
        if new != code {
            patches.code(&new, &pieces);
        }
    }
    patched(document.input_text(), patches.all)
}

/// `None` without any patch. One that begins inside another is left out.
pub fn patched(text: &str, mut patches: Vec<(Range<usize>, String)>) -> Option<String> {
    patches.sort_by_key(|(bytes, _)| bytes.start);
    let (mut out, mut done) = (String::new(), 0);
    for (bytes, new) in &patches {
        if bytes.start >= done {
            out.extend([&text[std::mem::replace(&mut done, bytes.end)..bytes.start], new]);
        }
    }
    (done > 0).then(|| out + &text[done..])
}

fn is_own(namespace: Option<&str>) -> bool {
    namespace.is_none_or(xml::is_words_own)
}

/// Whether an element may go out within its parent.
fn is_kept(node: Node) -> bool {
    let (name, mut inner) = (node.tag_name().name(), node.descendants().filter(Node::is_element));
    match node.parent().map_or("", xml::name) {
        _ if !is_own(node.tag_name().namespace()) => inner.any(|it| it.tag_name().name() == "t"),
        "sdtPr" if name == "tag" => node.attribute("val").is_none_or(is_given),
        // No other data goes out.
        "sdtPr" if name == "dataBinding" => {
            let root = node.attribute("xpath").and_then(|path| path.split(['/', '[']).nth(1)?.rsplit(':').next());
            matches!(root, Some("coreProperties" | "Properties"))
        }
        "sdtPr" => is_among(OF_CONTROLS, name),
        "docPartObj" | "docPartList" => is_among("docPartGallery docPartUnique", name),
        "ffData" => is_among("name enabled calcOnExit checkBox ddList textInput", name),
        "style" if name == "aliases" => false,
        "textInput" => is_among("type maxLength format", name),
        _ => !matches!(
            name,
            "smartTagPr"
                | "customXmlPr"
                | "fldData"
                | "tblCaption"
                | "tblDescription"
                | "externalData"
                | "attachedSchema"
                | "themeFamily"
                | "custClrLst"
        ),
    }
}

/// Or a list.
fn names_style(node: Node, element: &str, attribute: &str) -> bool {
    !xml::name(node).is_empty()
        && match (element, attribute) {
            ("style", "styleId") | ("lsdException", "name") => true,
            ("name" | "basedOn" | "next" | "link", "val") => {
                node.parent().is_some_and(|it| matches!(xml::name(it), "style" | "abstractNum"))
            }
            _ => is_among("pStyle rStyle tblStyle styleLink numStyleLink clickAndTypeStyle defaultTableStyle", element),
        }
}

struct Patches<'a> {
    namer: &'a Namer,
    all: Vec<(Range<usize>, String)>,
}

impl Patches<'_> {
    fn cut(&mut self, bytes: Range<usize>) {
        self.all.push((bytes, String::new()));
    }

    fn set(&mut self, attribute: Attribute, value: &str) {
        if attribute.value() != value {
            self.all.push((attribute.range_value(), escaped(value).replace('\'', "&apos;")));
        }
    }

    fn node(&mut self, node: Node) {
        if node.is_comment() || node.is_pi() || node.is_element() && node.parent_element().is_some() && !is_kept(node) {
            return self.cut(node.range());
        }
        node.attributes().for_each(|attribute| self.attribute(node, attribute));
        match xml::name(node) {
            "sdt" => self.choices(node),
            "ddList" => {
                let chosen = crate::read::chosen_entry(node, Default::default());
                xml::elements(node).filter(|&it| Some(it) != chosen).for_each(|other| self.cut(other.range()));
            }
            "smartTag" | "customXml" => {
                let (all, inside) = (node.range(), xml::inside(node));
                self.cut(all.start..inside.start as usize);
                self.cut(inside.end() as usize..all.end);
            }
            _ => {}
        }
    }

    fn attribute(&mut self, node: Node, attribute: Attribute) {
        let (name, value, namer) = (attribute.name(), attribute.value(), self.namer);
        let kept = match (node.tag_name().name(), name) {
            _ if !is_own(attribute.namespace()) => "",
            ("hyperlink", "anchor") if node.has_attribute((R, "id")) => return,
            ("bookmarkStart", "name") | ("hyperlink", "anchor") | ("OLEObject", "ShapeID") | ("control", "shapeid") => {
                return self.set(attribute, &namer.name(value));
            }
            ("name", "val") if node.parent().is_some_and(|it| xml::name(it) == "ffData") => {
                return self.set(attribute, &namer.name(value));
            }
            (element, "val" | "styleId" | "name") if names_style(node, element, name) => {
                return self.set(attribute, &namer.style(value));
            }
            ("theme" | "clrScheme" | "fontScheme" | "fmtScheme", "name") if !value.starts_with("Office") => {
                return self.set(attribute, "Custom");
            }
            ("Relationship", "Target") if let Some(bookmark) = value.strip_prefix('#') => {
                return self.set(attribute, &format!("#{}", namer.name(bookmark)));
            }
            ("fldSimple", "instr") => return self.set(attribute, &namer.code(value)),
            ("docPr" | "cNvPr", "name") if !is_given(value) => {
                return self.set(attribute, &format!("Object {}", node.attribute("id").unwrap_or_default()));
            }
            ("listItem", "value") => return self.set(attribute, node.attribute("displayText").unwrap_or(value)),
            ("docPr" | "cNvPr", _) => "id name hidden",
            ("hyperlink", _) => "id history tgtFrame",
            ("hlinkClick" | "hlinkHover", _) => "id",
            ("comboBox" | "dropDownList", _) => "",
            _ if node.tag_name().namespace() != Some("urn:schemas-microsoft-com:vml") => return,
            ("imagedata" | "fill" | "stroke", "title" | "src" | "href" | "althref") if !value.is_empty() => "",
            (shape, _) if !is_among("shape group rect roundrect oval line polyline curve arc image", shape) => return,
            (_, "id") => return self.set(attribute, &namer.name(value)),
            _ => OF_OLD_SHAPES,
        };
        if !is_among(kept, name) {
            self.cut(attribute.range());
        }
    }

    /// A control keeps the items that it shows with all changes accepted or rejected.
    fn choices(&mut self, control: Node) {
        let list = child(control, "sdtPr").and_then(|it| child(it, "comboBox").or(child(it, "dropDownList")));
        let Some(list) = list else { return };
        let shown = FxHashSet::from_iter(["ins", "del"].map(|gone| {
            let words = control.descendants().filter(|&it| matches!(xml::name(it), "t" | "delText"));
            String::from_iter(
                words.filter(|it| it.ancestors().all(|it| xml::name(it) != gone)).flat_map(|it| it.text()),
            )
        }));
        for item in xml::elements(list) {
            if item.attribute("displayText").or(item.attribute("value")).is_none_or(|words| !shown.contains(words)) {
                self.cut(item.range());
            }
        }
    }

    /// The first piece gets all of a field's new code.
    fn code(&mut self, mut new: &str, pieces: &[Node]) {
        for piece in pieces.iter().filter(|it| it.has_children()) {
            let (attributes, inside) = xml::tag_and_inside(*piece);
            let spaces =
                if piece.has_attribute((roxmltree::NS_XML_URI, "space")) { "" } else { " xml:space=\"preserve\"" };
            let words = escaped(std::mem::take(&mut new));
            self.all.push((attributes.end() as usize..inside.end() as usize, format!("{spaces}>{words}")));
        }
    }
}
