//! What the history adds up to: the order of the slots, and which of them show.

mod apply;
mod fragment;
mod marks;
mod order;
mod settle;
mod standings;
mod stretch;
mod tree;
mod watch;

pub(crate) use fragment::Fragment;
pub(crate) use marks::{Mark, MarkKind, MarkList, Marks};
pub(crate) use settle::{Levels, Unsettled};
pub(crate) use standings::{Standing, Standings};
pub(crate) use stretch::{OpSet, Point, Stretch};
pub(crate) use tree::{Cursor, Tree};
pub(crate) use watch::Watch;

/// Brings scattered values into the cache. Reads that wait for nothing else overlap, where the work that needs them
/// would stall at each in turn.
#[inline]
fn fetch(values: impl Iterator<Item = u32>) {
    std::hint::black_box(values.fold(0, |all, value| all ^ value));
}
