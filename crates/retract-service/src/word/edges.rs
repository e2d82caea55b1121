//! Tells the engine which line ends of a Word document end a cell, a part or a section.

use retract_api::Code;
use retract_text::{Document, Edges};
use retract_word::Map;

use super::outside::SOURCES;
use crate::failure::{Failure, Result};

/// Call it before any edit or revert is planned, so that every peer plans that alike.
pub fn learn_edges(document: &mut Document) -> Result<()> {
    let read = |map: &[u8]| {
        Map::decode(map).map(|map| Edges {
            flows: map.flow_ends(),
            sections: map.section_ends(),
            looks: map.looks(),
            ranks: map.ranks(),
            outside: SOURCES,
        })
    };
    document.learn_edges(read).map_err(|error| Failure::new(Code::Unavailable, error.to_string()))
}
