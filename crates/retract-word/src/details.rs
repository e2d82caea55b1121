//! What only exports and comparisons need to know of a file. It is not stored, since both have the file.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use rustc_hash::FxHashMap;

use crate::codes::Namer;
use crate::map::{Atom, FrameIx};
use crate::read::boxes::CellBox;
use crate::xml::Bytes;

/// An index of [`Details::layers`].
pub(crate) type LayerIx = u32;
/// A story, and a byte of its XML.
pub(crate) type Spot = (u32, u32);

/// All that one element of properties says, as paths and values. An empty value is the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Layer {
    pub base: Option<LayerIx>,
    pub values: Vec<(String, String)>,
}

/// What an object is beyond its words.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inside {
    pub digest: u64,
    /// In points.
    pub size: Option<[f32; 2]>,
}

/// Where a paragraph's properties name its list and its indents.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListProps {
    /// Its `w:numPr` and its `w:ind`. One that it lacks is empty, and where it would stand.
    pub elements: [Bytes; 2],
    pub right_indent: Option<i32>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Section {
    pub layer: LayerIx,
    /// The parts that it names as its header and then as its footer: for any page, the first, and even ones.
    pub margins: [Option<String>; 6],
    /// Which of those three kinds of page it has.
    pub pages: [bool; 3],
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Details {
    pub layers: Vec<Layer>,
    /// By style, for paragraphs and for runs. The last has the file's defaults.
    pub styles: Vec<[LayerIx; 2]>,
    /// The same by the start of a table.
    pub table_styles: FxHashMap<Spot, [LayerIx; 2]>,
    /// For text, and for headings.
    pub theme_fonts: [String; 2],
    /// By the inside of a `w:pPr` or `w:rPr`.
    pub props: FxHashMap<Spot, LayerIx>,
    /// By the start of a table, a row, a cell or a control.
    pub frames: FxHashMap<Spot, LayerIx>,
    /// By the start of a cell.
    pub boxes: FxHashMap<Spot, CellBox>,
    pub objects: FxHashMap<Atom, Inside>,
    /// By their first bytes.
    pub sections: BTreeMap<u32, Section>,
    /// What holds for the whole file: its protection, the colour of its pages, and the labels that no view shows.
    pub settings: BTreeSet<String>,
    /// Digests of the addresses of which the map has only the start.
    pub long_addresses: FxHashMap<FrameIx, u64>,
    /// What objects hold and do not show: hidden words, codes, and other files or their paths.
    pub hidden: BTreeMap<Atom, String>,
    pub namer: Namer,
    /// Each list's `w:numId`.
    pub list_ids: Vec<i64>,
    /// By the index of a numbered paragraph.
    pub list_props: FxHashMap<u32, ListProps>,
    /// The first atoms of the fields that Word must not update.
    pub locked_fields: BTreeSet<Atom>,
    /// By link, control or tag: those of its words, as [`essence`], that its address or its properties repeat.
    pub echoes: FxHashMap<FrameIx, Vec<String>>,
    /// The column of its table's grid at which each cell begins.
    pub columns: FxHashMap<FrameIx, u32>,
    /// For each cell that continues a merge, the inside of its `w:tcPr` and its `w:vMerge`.
    pub merge_props: FxHashMap<FrameIx, [Bytes; 2]>,
}

pub(crate) fn digest(thing: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    thing.hash(&mut hasher);
    hasher.finish()
}

/// Only the letters and digits, in lower case.
pub(crate) fn essence(chars: impl Iterator<Item = char>) -> String {
    let all = String::from_iter(chars);
    retract_prose::name_key(&all).chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

impl Details {
    /// What some layers come to with all that they inherit. The first outranks the others.
    pub fn resolved(&self, layers: impl IntoIterator<Item = LayerIx>) -> BTreeMap<&str, &str> {
        let chain = |top| {
            std::iter::successors(Some(top), |&it| self.layers[it as usize].base).take(crate::read::LONGEST_CHAIN)
        };
        let mut all = BTreeMap::new();
        for (path, value) in layers.into_iter().flat_map(chain).flat_map(|it| &self.layers[it as usize].values) {
            all.entry(&path[..]).or_insert(&value[..]);
        }
        if let Some(font) = all.get_mut("rFonts.ascii") {
            let of_theme = ["minor", "major"].iter().position(|kind| font.starts_with(kind));
            *font = of_theme.map_or(*font, |index| &self.theme_fonts[index]);
        }
        all.retain(|_, value| !value.is_empty());
        all
    }

    /// The properties that raise their words, and with `false` those that lower them.
    pub fn shifts(&self) -> impl Iterator<Item = (Spot, bool)> {
        let mut known = FxHashMap::default();
        self.props.iter().filter_map(move |(&spot, &layer)| {
            let shift = known.entry(layer).or_insert_with(|| self.resolved([layer]).get("vertAlign.val").copied());
            Some((spot, (*shift)? == "superscript"))
        })
    }

    pub fn of_props(&self, story: u32, props: Bytes) -> Option<LayerIx> {
        self.props.get(&(story, props.start)).copied().filter(|_| !props.is_empty())
    }
}
