//! A busy peer has few of its documents in the processor's caches. A key that came to the ends of a dozen lists one after
//! another would wait for memory at each. Reading them all first, with nothing that depends on the values, waits once.

use crate::checkout::Checkout;
use crate::history::History;
use crate::local::ChainIx;

/// Brings scattered values into the cache. Reads that wait for nothing else overlap, where the work that needs them
/// would stall at each in turn.
#[inline]
pub(crate) fn fetch(values: impl IntoIterator<Item = u32>) {
    std::hint::black_box(values.into_iter().fold(0, |all, value| all ^ value));
}

/// Fetches what a chain's newest operations are stored in, and the part of the text that they wrote.
#[inline]
pub(crate) fn fetch_chain(history: &History, checkout: &Checkout, chain: ChainIx) {
    fetch([history.chain(chain).warm(), checkout.warm(chain)]);
}

/// The same, and what any new change is added to.
#[inline]
pub(crate) fn fetch_for_change(history: &History, checkout: &Checkout, chain: ChainIx) {
    fetch([history.graph.warm(), history.hashes.warm(), checkout.warm_for_change()]);
    fetch_chain(history, checkout, chain);
}
