//! The names under which a file's parts go to a party.

use percent_encoding::percent_decode_str;

use super::labels::patched;
use crate::codes::{Namer, is_among};
use crate::xml::escaped;

/// What editors call folders and parts, and the endings of what they hold.
const GIVEN_WORDS: &str = "[Content_Types] _rels rels word docProps app core custom document styles stylesWithEffects \
    numbering settings webSettings fontTable fonts font theme themeOverride footnotes endnotes header footer comments \
    commentsExtended media image hdphoto charts chart chartEx style colors diagrams data layout quickStyle drawings drawing \
    embeddings oleObject Microsoft_Excel_Worksheet Microsoft_Word_Document activeX ink xml vml bin odttf ttf png jpg jpeg \
    jpe jfif gif bmp tif tiff emf wmf emz wmz svg wdp webp pict eps pdf doc docx docm xls xlsx xlsm xlsb ppt pptx sldx vsd \
    vsdx odt ods txt rtf htm html mht glb";
/// A longer number may be a matter's, or a date.
const MOST_DIGITS: usize = 4;

/// Of a part, a relative target or an ending. Each word is replaced by itself, so all three still fit each other.
pub fn renamed(path: &str, namer: &Namer) -> String {
    let word = |piece: &str| {
        let (own, sign) = piece.split_at(piece.trim_end_matches(['/', '\\', '.']).len());
        let letters = own.trim_end_matches(|c: char| c.is_ascii_digit());
        let is_given =
            own.len() - letters.len() <= MOST_DIGITS && (letters.is_empty() || is_among(GIVEN_WORDS, letters));
        if is_given { piece.to_owned() } else { namer.part(own) + sign }
    };
    percent_decode_str(path).decode_utf8_lossy().split_inclusive(['/', '\\', '.']).map(word).collect()
}

/// A list of relationships or of content types with those names. `None` if it has them.
pub fn with_new_names(list: &roxmltree::Document, namer: &Namer) -> Option<String> {
    let inner = list.descendants().filter(|node| node.attribute("TargetMode") != Some("External"));
    let patch = |attribute: roxmltree::Attribute| {
        let is_path =
            matches!(attribute.name(), "Target" | "PartName" | "Extension") && !attribute.value().starts_with('#');
        let new = is_path.then(|| renamed(attribute.value(), namer)).filter(|new| new != attribute.value())?;
        Some((attribute.range_value(), escaped(&new)))
    };
    patched(list.input_text(), inner.flat_map(|node| node.attributes()).filter_map(patch).collect())
}
