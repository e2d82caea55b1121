//! Styles and lists, and what they make of a paragraph or a run.

use std::ops::RangeInclusive;

use roxmltree::Node;
use rustc_hash::FxHashMap;

use super::Edition;
use crate::codes::{Code, is_among};
use crate::details::ListProps;
use crate::map::{
    Align, BLACKED, BOLD, HIDDEN, ILLEGIBLE, ITALIC, Level, List, ListField, Look, STRUCK, Switches, TINY, UNDERLINE,
    WHITE,
};
use crate::numerals;
use crate::xml::{self, Bytes, child, children, number, value};

/// A longer chain of styles, or of lists that name each other, is a cycle.
pub const LONGEST_CHAIN: usize = 32;

/// What one `w:pPr` says.
#[derive(Clone, Copy, Default)]
struct Props {
    list: Option<i64>,
    level: Option<u8>,
    outline: Option<u8>,
    indent: Option<i32>,
    first_line: Option<i32>,
    align: Option<Align>,
}

impl Props {
    fn of(owner: Node) -> Self {
        let mut props = Self::default();
        for node in child(owner, "pPr").into_iter().flat_map(xml::elements) {
            let twips = |name| node.attribute(name)?.parse::<f32>().ok().map(|twips| twips as i32);
            match xml::name(node) {
                "numPr" => (props.list, props.level) = (number(node, "numId"), number(node, "ilvl")),
                "outlineLvl" => props.outline = node.attribute("val").and_then(|level| level.parse().ok()),
                "ind" => {
                    props.indent = twips("left").or(twips("start"));
                    props.first_line = twips("hanging").map(i32::saturating_neg).or(twips("firstLine"));
                }
                "jc" => {
                    props.align = Some(match node.attribute("val") {
                        Some("center") => Align::Center,
                        Some("right" | "end") => Align::Right,
                        Some("both" | "distribute") => Align::Justify,
                        _ => Align::Left,
                    })
                }
                _ => {}
            }
        }
        props
    }

    fn or(self, base: Self) -> Self {
        Self {
            list: self.list.or(base.list),
            level: self.level.or(base.level),
            outline: self.outline.or(base.outline),
            indent: self.indent.or(base.indent),
            first_line: self.first_line.or(base.first_line),
            align: self.align.or(base.align),
        }
    }
}

/// With all that it inherits.
#[derive(Clone, Copy, Default)]
struct Style {
    props: Props,
    switches: Switches,
}

#[derive(Default)]
pub struct Styles {
    pub names: Vec<String>,
    pub levels: Vec<Level>,
    pub lists: Vec<List>,
    styles: Vec<Style>,
    by_id: FxHashMap<String, u32>,
    default: Option<u32>,
    format: u8,
    list_ids: FxHashMap<i64, u32>,
    /// The same the other way round.
    pub ids_of_lists: Vec<i64>,
    /// For each of `levels`, its indent and the style that it is tied to.
    level_props: Vec<(Props, Option<u32>)>,
    /// The lists that a field can name, in lower case.
    list_names: FxHashMap<String, u32>,
    /// The levels that name a language.
    pub languages: FxHashMap<u32, String>,
    edition: Edition,
}

pub fn switches(run_props: Option<Node>) -> Switches {
    let mut switches = Switches::default();
    for node in run_props.into_iter().flat_map(|props| props.children()) {
        let is_grey = |name, shades: RangeInclusive<u8>| {
            let colour = node.attribute(name).and_then(|hex| u32::from_str_radix(hex, 16).ok());
            colour.is_some_and(|colour| colour.to_be_bytes()[1..].iter().all(|part| shades.contains(part)))
        };
        let (bit, is_on) = match node.tag_name().name() {
            "b" => (BOLD, xml::is_on(node)),
            "i" => (ITALIC, xml::is_on(node)),
            "u" if node.has_attribute("val") => (UNDERLINE, xml::is_on(node)),
            "vanish" => (HIDDEN, xml::is_on(node)),
            "strike" | "dstrike" => (STRUCK, xml::is_on(node)),
            "color" => (WHITE, is_grey("val", 0xe0..=0xff)),
            "sz" => {
                (TINY, node.attribute("val").and_then(|it| it.parse::<f32>().ok()).is_some_and(|halves| halves < 8.0))
            }
            "shd" => (BLACKED, is_grey("fill", 0..=0x20)),
            "highlight" => (BLACKED, node.attribute("val") == Some("black")),
            _ => continue,
        };
        switches.set |= bit;
        switches.on |= if is_on { bit } else { 0 };
    }
    switches
}

/// A `custom` one is named by its pattern. It comes with a plain one to fall back on, which is the last.
pub fn number_format<'a>(owner: Node<'a, '_>, edition: Edition) -> Option<&'a str> {
    let mut all = owner.descendants().filter(|&inner| xml::name(inner) == "numFmt");
    let custom = all.clone().find(|it| it.attribute("val") == Some("custom") && edition == Edition::Latest);
    let pattern = custom.and_then(|it| it.attribute("format")).filter(|it| numerals::is_custom(it));
    pattern.or_else(|| all.next_back()?.attribute("val"))
}

pub fn list_props(props: Node) -> ListProps {
    const BEFORE_LIST: &str = "pStyle keepNext keepLines pageBreakBefore framePr widowControl";
    const AFTER_INDENT: &str = "contextualSpacing mirrorIndents suppressOverlap jc textDirection textAlignment \
        textboxTightWrap outlineLvl divId cnfStyle rPr sectPr pPrChange";
    let place = |name, comes_later: fn(&str) -> bool| {
        let next = xml::elements(props).find(|&it| comes_later(xml::name(it)));
        let start = next.map_or(xml::inside(props).end(), |it| Bytes::of(it).start);
        child(props, name).map_or(Bytes { start, len: 0 }, Bytes::of)
    };
    ListProps {
        elements: [place("numPr", |it| !is_among(BEFORE_LIST, it)), place("ind", |it| is_among(AFTER_INDENT, it))],
        right_indent: child(props, "ind").and_then(|it| it.attribute("right").or(it.attribute("end"))?.parse().ok()),
    }
}

fn level_of(node: Node) -> Option<usize> {
    node.attribute("ilvl")?.parse().ok().filter(|&level| level < 9)
}

fn id(node: Node, name: &str) -> Option<i64> {
    node.attribute(name)?.trim().parse().ok()
}

impl Styles {
    pub fn read(styles: Option<Node>, numbering: Option<Node>, edition: Edition) -> Self {
        let mut read = Self { edition, ..Self::default() };
        styles.inspect(|&root| read.read_styles(root));
        numbering.inspect(|&root| read.read_lists(root));
        read
    }

    fn read_styles(&mut self, root: Node) {
        let defaults = child(root, "docDefaults").and_then(|all| child(child(all, "rPrDefault")?, "rPr"));
        self.format = switches(defaults).on;
        let mut own = Vec::new();
        for (index, node) in (0..).zip(children(root, "style")) {
            let id = node.attribute("styleId").unwrap_or_default();
            self.by_id.insert(id.to_owned(), index);
            self.names.push(crate::label(value(node, "name").unwrap_or(id)));
            let is_default = matches!(node.attribute("default"), Some("1" | "true" | "on"));
            if is_default && node.attribute("type").is_none_or(|kind| kind == "paragraph") {
                self.default = Some(index);
            }
            let style = Style { props: Props::of(node), switches: switches(child(node, "rPr")) };
            own.push((style, value(node, "basedOn")));
        }
        for first in &own {
            let chain = std::iter::successors(Some(first), |(_, base)| Some(&own[*self.by_id.get((*base)?)? as usize]));
            self.styles.push(chain.take(LONGEST_CHAIN).fold(Style::default(), |style, (base, _)| Style {
                props: style.props.or(base.props),
                switches: Switches {
                    set: style.switches.set | base.switches.set,
                    on: style.switches.over(base.switches.on),
                },
            }));
        }
    }

    fn read_lists(&mut self, root: Node) {
        let (mut abstracts, mut by_id, mut owners) = (Vec::new(), FxHashMap::default(), FxHashMap::default());
        for node in children(root, "abstractNum") {
            let mut list = List { counter: abstracts.len() as u32, ..List::default() };
            for (level, node) in children(node, "lvl").filter_map(|node| Some((level_of(node)?, node))) {
                list.levels[level] = Some(self.read_level(node, level));
            }
            by_id.entry(id(node, "abstractNumId")).or_insert(abstracts.len());
            owners.extend(value(node, "styleLink").map(|style| (style, abstracts.len())));
            abstracts.push((list, value(node, "numStyleLink"), value(node, "name")));
        }
        let abstract_of = |num: Node| by_id.get(&number(num, "abstractNumId")).copied();
        let uses: FxHashMap<_, _> = children(root, "num").map(|num| (id(num, "numId"), abstract_of(num))).collect();
        for num in children(root, "num") {
            let linked = |&index: &usize| {
                let style = abstracts[index].1?;
                let by_style =
                    self.by_id.get(style).and_then(|&style| uses.get(&self.styles[style as usize].props.list));
                owners.get(style).copied().or(by_style.copied().flatten())
            };
            let last = std::iter::successors(abstract_of(num), linked).take(LONGEST_CHAIN).last();
            let (Some(index), Some(id)) = (last, id(num, "numId").filter(|&id| id != 0)) else { continue };
            let mut list = abstracts[index].0.clone();
            for (level, node) in children(num, "lvlOverride").filter_map(|node| Some((level_of(node)?, node))) {
                list.restarts[level] = number(node, "startOverride");
                list.levels[level] = child(node, "lvl").map(|own| self.read_level(own, level)).or(list.levels[level]);
            }
            if let Some(name) = abstracts[index].2 {
                self.list_names.entry(name.to_lowercase()).or_insert(self.lists.len() as u32);
            }
            self.ids_of_lists.push(id);
            self.list_ids.insert(id, self.lists.len() as u32);
            self.lists.push(list);
        }
    }

    fn read_level(&mut self, node: Node, level: usize) -> u32 {
        let language = child(node, "rPr").and_then(|props| value(props, "lang"));
        self.languages.extend(language.map(|it| (self.levels.len() as u32, it.to_lowercase())));
        self.levels.push(Level {
            start: number(node, "start").unwrap_or(0),
            format: number_format(node, self.edition).unwrap_or("decimal").to_owned(),
            text: value(node, "lvlText").unwrap_or_default().chars().take(255).collect(),
            restart_after: number(node, "lvlRestart").unwrap_or(9).min(level as u8),
            is_legal: child(node, "isLgl").is_some_and(xml::is_on),
        });
        self.level_props.push((Props::of(node), value(node, "pStyle").and_then(|id| self.by_id.get(id).copied())));
        self.levels.len() as u32 - 1
    }

    /// `None` unless it is the code of a field that counts in a list.
    pub fn list_field(&mut self, code: &str) -> Option<ListField> {
        let code = Code::of(code);
        let name = match &code.kind()[..] {
            "LISTNUM" => code.word(1).to_lowercase(),
            kind @ ("AUTONUM" | "AUTONUMLGL" | "AUTONUMOUT") => kind.to_owned(),
            _ => return None,
        };
        let named = self.named_list(&name);
        Some(ListField {
            list: named.or_else(|| self.named_list("numberdefault"))?,
            is_named: named.is_some(),
            level: code.switch("\\l").and_then(|it| it.parse::<u8>().ok()?.checked_sub(1)).filter(|&it| it < 9),
            start: code.switch("\\s").and_then(|it| it.parse().ok()),
            is_by_heading: name.starts_with("AUTONUM"),
        })
    }

    /// Word's own lists are added as they are needed.
    fn named_list(&mut self, name: &str) -> Option<u32> {
        if let Some(&known) = self.list_names.get(name) {
            return Some(known);
        }
        let firsts = match name {
            "numberdefault" => "1) a) i) (1) (a) (i) 1. a. i.",
            "outlinedefault" | "AUTONUMOUT" => "I. A. 1. a) (1) (a) (i) (a) (i)",
            "legaldefault" | "AUTONUMLGL" | "AUTONUM" => "1. 1. 1. 1. 1. 1. 1. 1. 1.",
            _ => return None,
        };
        let formats =
            [('1', "decimal"), ('a', "lowerLetter"), ('A', "upperLetter"), ('i', "lowerRoman"), ('I', "upperRoman")];
        let index = self.lists.len() as u32;
        let mut list = List { counter: u32::MAX - index, ..List::default() };
        for (first, level) in firsts.split(' ').zip(0..) {
            let (sign, format) = formats.into_iter().find(|it| first.contains(it.0))?;
            let above =
                (1..=level).filter(|_| matches!(name, "legaldefault" | "AUTONUMLGL")).map(|it| format!("%{it}."));
            let text = String::from_iter(above) + &first.replace(sign, &format!("%{}", level + 1));
            list.levels[usize::from(level)] = Some(self.levels.len() as u32);
            self.levels.push(Level {
                start: 1,
                format: format.to_owned(),
                text,
                restart_after: level,
                is_legal: false,
            });
        }
        self.lists.push(list);
        self.list_names.insert(name.to_owned(), index);
        Some(index)
    }

    pub fn paragraph(&self, node: Node) -> Look {
        let named = child(node, "pPr").and_then(|props| self.by_id.get(value(props, "pStyle")?).copied());
        let (index, own) = (named.or(self.default), Props::of(node));
        let style = index.map(|index| self.styles[index as usize]).unwrap_or_default();
        let list = own.list.or(style.props.list).and_then(|id| self.list_ids.get(&id)).and_then(|&list| {
            let levels = self.lists[list as usize].levels.map(|level| Some(self.level_props[level? as usize]));
            let tied = levels.iter().position(|level| level.is_some_and(|(_, tie)| tie.is_some() && tie == index));
            let level = own.level.or(tied.map(|level| level as u8)).or(style.props.level).unwrap_or(0);
            Some((list, level, (*levels.get(level as usize)?)?.0))
        });
        let of_level = list.map(|(.., props)| Props { outline: None, ..props }).unwrap_or_default();
        let props = own.or(if own.list.is_some() { of_level.or(style.props) } else { style.props.or(of_level) });
        let by_name = || {
            let (word, level) = self.names[index? as usize].split_once(' ')?;
            level.parse().ok().filter(|_| word.eq_ignore_ascii_case("heading"))
        };
        Look {
            style: index,
            list: list.map(|(list, level, _)| (list, level)),
            heading: props
                .outline
                .map(|level| level.saturating_add(1))
                .or_else(by_name)
                .filter(|it| (1..10).contains(it)),
            format: style.switches.over(self.format),
            indent: props.indent.unwrap_or(0),
            first_line: props.first_line.unwrap_or(0),
            align: props.align.unwrap_or_default(),
        }
    }

    pub fn run(&self, props: Option<Node>) -> Switches {
        let style = props.and_then(|props| self.by_id.get(value(props, "rStyle")?));
        let (own, style) = (switches(props), style.map(|&it| self.styles[it as usize].switches).unwrap_or_default());
        // A character style flips what the paragraph's style says, but for underlining, colours and size.
        Switches { set: own.set | style.set & (UNDERLINE | ILLEGIBLE), on: own.over(style.on) }
    }
}
