//! Reads every property of a file in a form that is the same whichever editor saved it.

use roxmltree::Node;
use rustc_hash::FxHashMap;

use super::boxes;
use super::symbols::is_symbol_font;
use crate::details::{Details, Layer, LayerIx, Section};
use crate::xml::{self, Bytes, R, child, children};

/// The elements and attributes that saving alone changes, or that are compared in another way. All others count.
const IGNORED: &str = "pStyle rStyle tblStyle numPr rPr sectPr ins del moveFrom moveTo cellIns \
    lang.eastAsia lang.bidi noProof webHidden kern cs bCs iCs szCs rtl snapToGrid ligatures cnfStyle divId \
    b i u strike dstrike vanish ind.left ind.start ind.hanging ind.firstLine outlineLvl \
    widowControl suppressAutoHyphens overflowPunct autoSpaceDE autoSpaceDN adjustRightInd textAlignment kinsoku \
    spacing.lineRule spacing.beforeAutospacing spacing.afterAutospacing shd.color \
    tcW tcBorders tcMar noWrap hideMark gridSpan vMerge gridAfter wAfter wBefore gridBefore trHeight.val \
    tblW tblInd tblLayout tblLook tblCellMar tblCellSpacing tblBorders tblpPr tblOverlap tblCaption tblDescription \
    headerReference footerReference titlePg docGrid formProt noEndnote paperSrc pgSz.code cols.space cols.equalWidth \
    pgMar.header pgMar.footer framePr.hRule framePr.vAnchor framePr.hAnchor framePr.wrap";
/// The values that mean the same as no property.
const DEFAULTS: [&str; 14] = [
    "0", "false", "off", "none", "nil", "auto", "clear", "baseline", "left", "start", "lrtb", "portrait", "atleast",
    "nextpage",
];
/// Of one element. Word knows fewer.
const MOST_VALUES: usize = 200;

#[derive(Default)]
pub struct Properties {
    pub details: Details,
    known: FxHashMap<Layer, LayerIx>,
    /// The layer for runs of each style, by its ID.
    run_styles: FxHashMap<String, LayerIx>,
    table_styles: FxHashMap<String, boxes::Lines>,
    /// By the IDs of the styles that have such a font.
    symbol_fonts: FxHashMap<String, String>,
    pub highlights: crate::layout::Highlights,
}

fn is_ignored(path: &str) -> bool {
    static ALL: std::sync::LazyLock<rustc_hash::FxHashSet<&str>> =
        std::sync::LazyLock::new(|| IGNORED.split(' ').collect());
    ALL.contains(path) || path.ends_with("Change") || path.contains(".theme")
}

fn spelt(path: &str, value: &str) -> String {
    let value = format!("{:.100}", value.trim().to_lowercase());
    let value = value.parse::<f64>().ok().filter(|_| value.contains('.')).map_or(value, |it| (it as i64).to_string());
    match (path, &value[..]) {
        ("color.val", "000000") | ("shd.fill", "ffffff") | ("spacing.line", "240") | ("w.val", "100") => "",
        ("sz.val", "20") | ("cols.num", "1") | ("pgNumType.fmt", "decimal") | ("vAlign.val", "top") => "",
        ("footnotePr/numFmt.val", "decimal") | ("endnotePr/numFmt.val", "lowerroman") => "",
        ("rFonts.ascii", "times new roman") => "",
        // Editors round the size of a sheet of A4 in different ways.
        ("pgSz.w" | "pgSz.h", size) => size.get(..size.len().saturating_sub(2)).unwrap_or(size),
        (_, "true" | "on") => "1",
        (_, "end") => "right",
        (_, value) if DEFAULTS.contains(&value) => "",
        (_, value) => value,
    }
    .to_owned()
}

fn gather(parent: Node, prefix: &str, values: &mut Vec<(String, String)>) {
    for node in xml::elements(parent) {
        let path = format!("{prefix}{:.40}", node.tag_name().name());
        let mut add = |name: &str, value: &str| {
            let path = format!("{path}.{name:.40}");
            if !is_ignored(&path) && values.len() < MOST_VALUES {
                values.push((path.clone(), spelt(&path, value)));
            }
        };
        match &path[..] {
            _ if is_ignored(&path) => {}
            "rFonts" => {
                node.attribute("asciiTheme").or(node.attribute("ascii")).into_iter().for_each(|font| add("ascii", font))
            }
            "tabs/tab" => {
                let [at, kind, leader] =
                    ["pos", "val", "leader"].map(|it| spelt("", node.attribute(it).unwrap_or_default()));
                let is_cleared = node.attribute("val") == Some("clear");
                add(&at, &if is_cleared { String::new() } else { format!("stop {} {leader}", kind.replace("num", "")) })
            }
            // Only the kind of a line, since editors round its width.
            _ if prefix.ends_with("Bdr/") => add("val", node.attribute("val").unwrap_or_default()),
            _ if node.first_element_child().is_some() => gather(node, &format!("{path}/"), values),
            "pBdr" | "tabs" | "lang" | "cols" | "pgNumType" | "spacing" | "ind" if node.attributes().len() == 0 => {}
            _ if node.attributes().len() == 0 => add("val", "1"),
            _ => node.attributes().for_each(|it| add(if it.name() == "end" { "right" } else { it.name() }, it.value())),
        }
    }
}

/// An element's descriptions, tips and choices.
fn labels<'a>(node: Node<'a, '_>) -> impl Iterator<Item = &'a str> {
    let names: &[&str] = match node.tag_name().name() {
        "docPr" => &["descr", "title"],
        "hyperlink" => &["tooltip"],
        "listItem" if node.has_attribute("displayText") => &["displayText"],
        "listItem" => &["value"],
        "listEntry" | "alias" | "tblCaption" | "tblDescription" => &["val"],
        _ => &[],
    };
    names.iter().filter_map(move |&name| node.attribute(name)).map(str::trim).filter(|it| !it.is_empty())
}

fn layer(props: Option<Node>, base: Option<LayerIx>) -> Layer {
    let mut values = Vec::new();
    props.into_iter().for_each(|props| gather(props, "", &mut values));
    values.reverse();
    Layer { base, values }
}

impl Properties {
    pub fn of_styles(root: Option<Node>) -> Self {
        let styles = Vec::from_iter(root.into_iter().flat_map(|root| children(root, "style")));
        let ids = FxHashMap::from_iter(styles.iter().zip(0..).map(|(it, index)| (it.attribute("styleId"), 2 * index)));
        let (mut details, defaults) = (Details::default(), 2 * styles.len() as LayerIx);
        for style in &styles {
            let base = xml::value(*style, "basedOn").and_then(|id| ids.get(&Some(id)).copied());
            details
                .layers
                .extend([("pPr", 0), ("rPr", 1)].map(|(name, by)| layer(child(*style, name), base.map(|it| it + by))));
        }
        let default = |outer, inner| child(child(child(root?, "docDefaults")?, outer)?, inner);
        details.layers.extend([default("pPrDefault", "pPr"), default("rPrDefault", "rPr")].map(|it| layer(it, None)));
        details.styles = (0..=defaults).step_by(2).map(|first| [first, first + 1]).collect();
        let run_styles = FxHashMap::from_iter(ids.into_iter().filter_map(|(id, it)| Some((id?.to_owned(), it + 1))));
        let font = |layer| Some(details.resolved([layer]).get("rFonts.ascii")?.to_string());
        let fonts = run_styles.iter().filter_map(|(id, &layer)| Some((id.clone(), font(layer)?)));
        let symbol_fonts = fonts.filter(|(_, font)| is_symbol_font(font)).collect();
        Self { details, run_styles, table_styles: boxes::of_styles(&styles), symbol_fonts, ..Self::default() }
    }

    /// That of a run, if its letters show as symbols.
    pub fn symbol_font<'a>(&'a self, run: Node<'a, '_>) -> Option<&'a str> {
        let props = child(run, "rPr");
        if let Some(own) =
            props.and_then(|it| child(it, "rFonts")).and_then(|it| it.attribute("ascii").or(it.attribute("hAnsi")))
        {
            return is_symbol_font(own).then_some(own);
        } else if self.symbol_fonts.is_empty() {
            return None;
        }
        let of_paragraph = || xml::value(child(run.ancestors().find(|&it| xml::name(it) == "p")?, "pPr")?, "pStyle");
        let style = props.and_then(|it| xml::value(it, "rStyle")).or_else(of_paragraph)?;
        self.symbol_fonts.get(style).map(String::as_str)
    }

    fn add(&mut self, layer: Layer) -> LayerIx {
        *self.known.entry(layer).or_insert_with_key(|layer| {
            self.details.layers.push(layer.clone());
            self.details.layers.len() as LayerIx - 1
        })
    }

    /// `parts` leads from a relationship to its part.
    pub fn story(&mut self, story: u32, root: Node, parts: &FxHashMap<&str, &str>, has_even: bool) {
        for node in root.descendants() {
            let owner = || (story, node.parent().map_or(0, |parent| Bytes::of(parent).start));
            self.details
                .settings
                .extend(labels(node).map(|it| format!("A label that the text does not show: {it:.500}")));
            match xml::name(node) {
                "tbl" => {
                    boxes::of_table(node, &self.table_styles, |at, own| _ = self.details.boxes.insert((story, at), own))
                }
                "pPr" | "rPr" if node.has_children() => {
                    let style = xml::value(node, "rStyle").and_then(|id| self.run_styles.get(id).copied());
                    let own = self.add(layer(Some(node), style));
                    self.details.props.insert((story, xml::inside(node).start), own);
                    let highlight = child(node, "highlight").filter(|it| it.attribute("val") != Some("none"));
                    self.highlights
                        .elements
                        .extend(highlight.map(|it| ((story, xml::inside(node).start), Bytes::of(it))));
                }
                "tblPr" | "trPr" | "tcPr" => {
                    let mut own = layer(Some(node), None);
                    own.values.retain(|(path, _)| path != "jc.val");
                    let own = self.add(own);
                    self.details.frames.insert(owner(), own);
                    let style = xml::value(node, "tblStyle").and_then(|id| self.run_styles.get(id));
                    self.details.table_styles.extend(style.map(|&runs| (owner(), [runs - 1, runs])));
                }
                // Word fills a bound control from elsewhere as it opens the file.
                "sdtPr" if let Some(path) = child(node, "dataBinding").and_then(|it| it.attribute("xpath")) => {
                    let own = self.add(Layer { base: None, values: vec![("bound".to_owned(), path.to_owned())] });
                    self.details.frames.insert(owner(), own);
                }
                "sectPr" if story == 0 && node.parent().is_some_and(|it| matches!(xml::name(it), "pPr" | "body")) => {
                    let part = |slot: usize| {
                        let mut all = children(node, ["headerReference", "footerReference"][slot / 3]);
                        let own = all.find(|it| {
                            it.attribute("type").unwrap_or("default") == ["default", "first", "even"][slot % 3]
                        });
                        Some((*parts.get(own?.attribute((R, "id"))?)?).to_owned())
                    };
                    let pages = [true, child(node, "titlePg").is_some_and(xml::is_on), has_even];
                    let section =
                        Section { layer: self.add(layer(Some(node), None)), margins: std::array::from_fn(part), pages };
                    self.details.sections.insert(Bytes::of(node).start, section);
                }
                "bdo" if node.attribute("val") == Some("rtl") => {
                    let words = String::from_iter(node.descendants().filter(Node::is_text).filter_map(|it| it.text()));
                    self.details.settings.insert(format!("Letters that show in reverse order: {words:.500}"));
                }
                "background" => {
                    let colour = Some(spelt("shd.fill", node.attribute("color").unwrap_or_default()));
                    self.details
                        .settings
                        .extend(colour.filter(|it| !it.is_empty()).map(|it| format!("Pages in the colour {it}")));
                }
                _ => {}
            }
        }
    }

    pub fn theme(&mut self, root: Node) {
        for (kind, fonts) in ["minorFont", "majorFont"].into_iter().zip(&mut self.details.theme_fonts) {
            let own =
                root.descendants().find(|it| it.tag_name().name() == kind).and_then(|it| it.first_element_child());
            *fonts = spelt("rFonts.ascii", own.and_then(|latin| latin.attribute("typeface")).unwrap_or_default());
        }
    }

    pub fn settings(&mut self, root: Node) {
        let is_enforced = |node: &Node| node.attribute("enforcement").is_some_and(|it| spelt("", it) == "1");
        let protection = child(root, "documentProtection").filter(is_enforced).and_then(|it| it.attribute("edit"));
        self.details.settings.extend(protection.map(|kind| format!("Protection against editing: {kind:.40}")));
    }
}
