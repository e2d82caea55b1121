//! Where a list of documents goes on, so that each comes once although they change between pages.

use std::fmt;

use retract_sync::{DocId, Listing};

use crate::failure::{Failure, Result};

/// A first page ends after this many documents that are dated ahead, which keeps a cursor short enough for any proxy.
const MOST_AHEAD: usize = 200;

pub struct Cursor {
    /// Where the last page ended.
    pub before: (u64, DocId),
    /// The slowest clock when the first page was read. Later pages go by the changes until then.
    pub as_of_ms: u64,
    /// As in [`retract_sync::Filter`].
    pub missed: u64,
    /// As in [`retract_sync::Filter`].
    pub list: u64,
    /// Marks of the first page's documents that were dated or heard of after that, and so have a second place further down.
    ahead: Vec<u64>,
}

fn mark(doc: DocId) -> u64 {
    let id = u128::from_be_bytes(doc.0);
    (id >> 64) as u64 ^ id as u64
}

impl Cursor {
    pub fn parse(cursor: &str) -> Result<Self> {
        let parse = || {
            let mut parts = cursor.split('-');
            let before = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let as_of_ms = parts.next()?.parse().ok()?;
            let missed = u64::from_str_radix(parts.next()?, 16).ok()?;
            let list = u64::from_str_radix(parts.next()?, 16).ok()?;
            let ahead: Vec<u64> = parts.map(|mark| u64::from_str_radix(mark, 16).ok()).collect::<Option<_>>()?;
            (ahead.len() <= MOST_AHEAD).then_some(Self { before, as_of_ms, missed, list, ahead })
        };
        parse().ok_or_else(|| Failure::bad("`cursor` must be the `next` of an earlier page"))
    }

    /// Cuts what a survey found down to one page, and gives the next page's cursor. `resume` is the survey's.
    pub fn end_page(
        cursor: Option<Self>,
        found: &mut Vec<(DocId, Listing)>,
        (mut limit, resume): (usize, Option<(u64, DocId)>),
        (list, slowest_clock_ms, missed): (u64, u64, u64),
    ) -> Option<Self> {
        let (is_first, missed) = (cursor.is_none(), missed | cursor.as_ref().map_or(0, |it| it.missed));
        let (as_of_ms, mut ahead) = cursor.map_or((slowest_clock_ms, Vec::new()), |it| (it.as_of_ms, it.ahead));
        let is_ahead = |(_, listing): &&(DocId, Listing)| is_first && listing.rank_ms.max(listing.learnt_ms) > as_of_ms;
        if (found.len() > limit || resume.is_some()) && found.iter().filter(is_ahead).count() > MOST_AHEAD {
            limit = limit.min(MOST_AHEAD);
        }
        let last = (found.len() > limit).then(|| (found[limit - 1].1.rank_ms, found[limit - 1].0));
        found.truncate(limit);
        found.retain(|(doc, _)| !ahead.contains(&mark(*doc)));
        ahead.extend(found.iter().filter(is_ahead).map(|(doc, _)| mark(*doc)));
        last.or(resume).map(|before| Self { before, as_of_ms, missed, list, ahead })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}-{}-{:x}-{:x}", self.before.0, self.before.1, self.as_of_ms, self.missed, self.list)?;
        self.ahead.iter().try_for_each(|mark| write!(out, "-{mark:x}"))
    }
}
