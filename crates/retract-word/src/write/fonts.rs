//! Takes out the names of fonts that no text uses, which stay in a file's styles, theme and table of fonts.

use roxmltree::Node;
use rustc_hash::{FxHashMap, FxHashSet};

use super::labels::patched;
use crate::xml;

/// They come with office programs, so they tell nothing.
const COMMON: &str = "aptos,aptos display,arial,calibri,calibri light,cambria,cambria math,consolas,courier,courier new,\
    garamond,georgia,helvetica,liberation mono,liberation sans,liberation serif,opensymbol,segoe ui,symbol,tahoma,times,\
    times new roman,verdana,wingdings";
/// A run's other fonts are for letters from here on.
const FIRST_OF_OTHER_SCRIPTS: char = '\u{590}';

/// What the text names, itself or through a definition.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Name {
    Font(String),
    Style(String),
    List(String),
    Levels(String),
    /// `minor` or `major`.
    ThemeFont(&'static str),
    Equation,
    /// The defaults, which all text uses.
    Always,
}

#[derive(Default)]
pub struct Fonts {
    /// Each with whether it only serves other scripts.
    used: FxHashSet<(Name, bool)>,
    definitions: FxHashMap<Name, Vec<(Name, bool)>>,
    has_other_scripts: bool,
}

/// Whether an attribute names a font, and if so whether that only serves other scripts.
fn slot(node: Node, attribute: &str) -> Option<bool> {
    match (node.tag_name().name(), attribute) {
        ("rFonts", "ascii" | "hAnsi" | "asciiTheme" | "hAnsiTheme") | ("sym", "font") | ("mathFont", "val") => {
            Some(false)
        }
        ("rFonts", "eastAsia" | "cs" | "eastAsiaTheme" | "cstheme") => Some(true),
        (element, "typeface") => Some(matches!(element, "ea" | "cs" | "font")),
        _ => None,
    }
}

fn font(value: &str) -> Name {
    match value.get(..3) {
        _ if value.starts_with("minor") => Name::ThemeFont("minor"),
        _ if value.starts_with("major") => Name::ThemeFont("major"),
        Some("+mn") => Name::ThemeFont("minor"),
        Some("+mj") => Name::ThemeFont("major"),
        _ => Name::Font(value.trim().to_lowercase()),
    }
}

fn names_within<'a>(root: Node<'a, '_>) -> impl Iterator<Item = (Name, bool)> + 'a {
    root.descendants().filter(Node::is_element).flat_map(|node| {
        let value = || node.attribute("val").map(str::to_owned);
        let other = match node.tag_name().name() {
            "pStyle" if node.parent().is_some_and(|it| xml::name(it) == "lvl") => None,
            "pStyle" | "rStyle" | "tblStyle" | "basedOn" | "numStyleLink" => value().map(Name::Style),
            "numId" => value().map(Name::List),
            "abstractNumId" => value().map(Name::Levels),
            "oMath" => Some(Name::Equation),
            "fontRef" => node.attribute("idx").map(font),
            "textpath" => node
                .attribute("style")
                .and_then(|it| it.split_once("font-family:"))
                .map(|(_, rest)| font(rest.split(';').next().unwrap_or_default().trim_matches(['"', '\'', ' ']))),
            _ => None,
        };
        let fonts = node.attributes().filter_map(move |it| slot(node, it.name()).map(|slot| (font(it.value()), slot)));
        fonts.chain(other.map(|name| (name, false)))
    })
}

impl Fonts {
    /// Notes a part that shows, such as the body or a chart.
    pub fn note_shown(&mut self, part: &roxmltree::Document) {
        self.used.extend(names_within(part.root()));
        let is_other = |c: char| c >= FIRST_OF_OTHER_SCRIPTS && !('\u{1e00}'..'\u{2400}').contains(&c);
        self.has_other_scripts |= part.descendants().any(|node| {
            node.is_text() && node.text().is_some_and(|words| words.contains(is_other))
                || matches!(xml::name(node), "cs" | "rtl") && xml::is_on(node)
        });
    }

    pub fn note_definitions(&mut self, part: &roxmltree::Document) {
        for node in part.descendants() {
            let own = |attribute| node.attribute(attribute).map(str::to_owned);
            let name = match node.tag_name().name() {
                "docDefaults" => Some(Name::Always),
                "style" => own("styleId").map(Name::Style),
                "num" => own("numId").map(Name::List),
                "abstractNum" => own("abstractNumId").map(Name::Levels),
                "minorFont" | "majorFont" => Some(font(node.tag_name().name())),
                "mathPr" => Some(Name::Equation),
                _ => None,
            };
            // Definitions do not nest in a sound file, and would be read once for each level.
            let Some(name) = name.filter(|_| node.ancestors().nth(5).is_none()) else { continue };
            if node.attribute("default").is_some_and(|it| matches!(it, "1" | "true" | "on")) {
                self.used.insert((name.clone(), false));
            }
            self.definitions.entry(name).or_default().extend(names_within(node));
        }
    }

    /// Those that may go out, in lower case, and whether the parts that show name others too.
    pub fn kept(mut self) -> (FxHashSet<String>, bool) {
        let mut due = Vec::from_iter(self.used.iter().cloned().chain([(Name::Always, false)]));
        let mut kept = FxHashSet::from_iter(COMMON.split(',').map(str::to_owned));
        while let Some((name, is_of_others)) = due.pop() {
            match name {
                _ if is_of_others && !self.has_other_scripts => {}
                Name::Font(font) => _ = kept.insert(font),
                other => due.extend(self.definitions.remove(&other).into_iter().flatten()),
            }
        }
        let has_others =
            self.used.iter().any(|(name, _)| matches!(name, Name::Font(it) if !it.is_empty() && !kept.contains(it)));
        (kept, has_others)
    }
}

/// `None` if the part names only fonts that are `kept`.
pub fn without_others(part: &roxmltree::Document, kept: &FxHashSet<String>) -> Option<String> {
    let goes = |value: &str| matches!(font(value), Name::Font(it) if !it.is_empty() && !kept.contains(&it));
    let mut all = Vec::new();
    for node in part.descendants().filter(Node::is_element) {
        let own = match node.tag_name().name() {
            "font" => node.attribute("name").or(node.attribute("typeface")),
            "altName" | "mathFont" => node.attribute("val"),
            _ => None,
        };
        if own.is_some_and(goes) {
            all.push((node.range(), String::new()));
        }
        for attribute in node.attributes().filter(|it| slot(node, it.name()).is_some() && goes(it.value())) {
            all.push((
                if attribute.name() == "typeface" { attribute.range_value() } else { attribute.range() },
                String::new(),
            ));
        }
    }
    patched(part.input_text(), all)
}
