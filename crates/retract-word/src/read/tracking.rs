//! Who inserted and who deleted each atom.

use roxmltree::Node;
use rustc_hash::FxHashMap;

use super::blocks::{Context, Reader};
use crate::map::Leaf;
use crate::xml;

/// The characters of a name that are kept.
const LONGEST_NAME: usize = 255;

/// A name and a date, as a tracked change or a comment bears them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Author {
    pub name: String,
    /// Milliseconds since 1970. A file keeps whole seconds.
    pub time_ms: Option<u64>,
}

impl Author {
    pub(crate) fn of(node: Node) -> Self {
        let name = node.attribute("author").map(str::trim).filter(|name| !name.is_empty()).unwrap_or("Author");
        let time = node.attribute("date").and_then(|date| {
            date.parse::<jiff::Timestamp>().or_else(|_| format!("{date}Z").parse::<jiff::Timestamp>()).ok()
        });
        let time_ms = time.and_then(|time| u64::try_from(time.as_millisecond()).ok());
        Self { name: name.chars().take(LONGEST_NAME).collect(), time_ms }
    }

    /// The attributes that say so, under a prefix.
    pub(crate) fn attributes(&self, w: &str) -> String {
        let time = self.time_ms.and_then(|ms| jiff::Timestamp::from_second((ms / 1000) as i64).ok());
        let date = time.map(|time| format!(" {w}:date=\"{time}\"")).unwrap_or_default();
        format!(" {w}:author=\"{}\"{date}", xml::escaped(&self.name))
    }
}

/// Indices of a file's authors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Track {
    pub inserted: Option<u32>,
    pub deleted: Option<u32>,
}

#[derive(Default)]
pub struct Revisions {
    pub authors: Vec<Author>,
    known: FxHashMap<Author, u32>,
}

impl Revisions {
    /// What holds inside an element, which may be a tracked change.
    pub fn under(&mut self, node: Node, mut track: Track) -> Track {
        let side = match xml::name(node) {
            "ins" | "moveTo" => &mut track.inserted,
            "del" | "moveFrom" => &mut track.deleted,
            _ => return track,
        };
        *side = Some(*self.known.entry(Author::of(node)).or_insert_with_key(|author| {
            self.authors.push(author.clone());
            self.authors.len() as u32 - 1
        }));
        track
    }

    /// What holds for a row, a run or a paragraph's mark with these properties.
    pub fn marked(&mut self, props: Option<Node>, track: Track) -> Track {
        props.into_iter().flat_map(xml::elements).fold(track, |track, marker| self.under(marker, track))
    }
}

impl Reader {
    /// No line can join another across the edge of a cell or a part. So the mark before such an edge comes or goes only
    /// with its whole line, and at the end of a flow only if that leaves a line.
    /// `edge` is the first span after it, and any from there on are a table's.
    pub fn keep_last_mark(&mut self, flow: Context, edge: usize) {
        let (map, start, is_end) = (&self.map, self.map.frame(flow.frame).atoms.start, edge == self.tracks.len());
        let spans = map.spans[..edge].iter().zip(&self.tracks).rev().take_while(|(span, _)| span.start >= start);
        let is_own = |frame| map.around(frame).find(|&it| map.frame(it).kind.is_flow()) == Some(flow.frame);
        let Some((_, &last)) = spans.clone().next().filter(|(span, _)| is_own(span.frame)) else { return };
        let settled = |side: fn(Track) -> Option<u32>| {
            let by = side(last)?;
            let table_goes_too = !is_end && self.tracks[edge..].iter().all(|&track| side(track).is_some());
            let is_whole = || {
                let rest = spans.clone().find(|&(_, &track)| side(track).is_none());
                rest.map_or(!is_end, |(span, _)| span.leaf == Leaf::Mark)
            };
            (table_goes_too || side(flow.track).is_some() || is_whole()).then_some(by)
        };
        self.tracks[edge - 1] =
            Track { inserted: settled(|track| track.inserted), deleted: settled(|track| track.deleted) };
    }
}
