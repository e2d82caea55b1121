//! Where threads stand in the text, and their order from one page of a list to the next.

use std::ops::Range;

use retract_text::{AnchorRange, AttributeWrite, Document, RunId, Size, Version};
use rustc_hash::FxHashMap;

use super::{Note, THREADS, is_shown};
use crate::extract::wait_ms;
use crate::failure::{Failure, Result};
use crate::handle::Handle;

pub(super) type Placed<'a> = (Range<Size>, AttributeWrite<'a>);

pub(super) fn anchored(thread: &AttributeWrite) -> Option<(AnchorRange, RunId)> {
    Some((Note::anchors(thread.value)?, thread.run))
}

/// Every thread, deleted or not, in the text's order.
pub(super) fn placed(document: &Document) -> Vec<Placed<'_>> {
    let shown = document.writes_of(THREADS).into_iter().filter(|it| is_shown(document, it));
    let (anchors, writes): (Vec<_>, Vec<_>) = shown.filter_map(|write| Some((anchored(&write)?, write))).unzip();
    let placed = document.stretches_of(&anchors).into_iter().zip(writes);
    let mut all = Vec::from_iter(placed.filter_map(|(range, write)| Some((range?, write))));
    all.sort_by_key(|(range, _)| range.start);
    all
}

/// Some of them, in the order given.
pub(super) fn listed<'a>(document: &'a Document, threads: &[RunId]) -> Vec<Placed<'a>> {
    let mut all = FxHashMap::from_iter(placed(document).into_iter().map(|placed| (placed.1.run, placed)));
    threads.iter().filter_map(|thread| all.remove(thread)).collect()
}

/// The last thread of a page, and the version of the first page. All pages go by the order there, which no move changes.
#[derive(Clone)]
pub(super) struct Cursor {
    pub last: RunId,
    pub version: Version,
}

impl Cursor {
    /// Ends once this peer holds what it names.
    pub async fn read(handle: &Handle, cursor: Option<&str>) -> Result<Option<Self>> {
        let Some(cursor) = cursor else { return Ok(None) };
        let parse =
            |(last, version): (&str, &str)| Some(Self { last: last.parse().ok()?, version: version.parse().ok()? });
        let cursor = cursor.split_once('-').and_then(parse);
        let cursor = cursor.ok_or_else(|| Failure::bad("`cursor` must be the `next` of an earlier page"))?;
        handle.await_named((Some(cursor.last), Some(&cursor.version)), wait_ms(None)).await?;
        handle.bring_near(&cursor.version).await.map(|()| Some(cursor))
    }

    /// The threads of the later pages, in order.
    pub fn rest(&self, document: &mut Document) -> Result<Vec<RunId>> {
        let anchors = Vec::from_iter(document.writes_of(THREADS).iter().filter_map(anchored));
        let mut all = Vec::from_iter(document.ranges_at(&self.version, &anchors)?.into_iter().zip(anchors));
        all.sort_by_key(|(range, _)| range.start);
        Ok(all.into_iter().map(|(_, (_, run))| run).skip_while(|&run| run != self.last).skip(1).collect())
    }
}
