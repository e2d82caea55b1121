//! Counts the work of a review as it is done, so that one which turns out long can be given up.
//!
//! A step is about the reading of one character. Once [`is_spent`], every loop of the review ends early, with a result
//! that is wrong and that [`Patience::review`] drops.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

thread_local! {
    static SPENT: Cell<u64> = const { Cell::new(0) };
    static LIMIT: Cell<u64> = const { Cell::new(u64::MAX) };
    static UNWANTED: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
}

/// How long a review may go on.
pub enum Patience {
    /// For so many steps.
    Steps(u64),
    /// Until this is set.
    Until(Arc<AtomicBool>),
}

impl Patience {
    /// A few milliseconds.
    pub const BRIEF: Self = Self::Steps(Self::BRIEF_STEPS);
    pub(crate) const BRIEF_STEPS: u64 = 400_000;

    /// Runs a look at passages, reports, previews or places. `None` if it was given up. It may write only to a copy.
    pub fn review<T>(self, look: impl FnOnce() -> T) -> Option<T> {
        /// Puts back the limits of the review around this one, also after a panic. Without them that would keep a wrong result.
        struct Outer(u64, Option<Arc<AtomicBool>>);
        impl Drop for Outer {
            fn drop(&mut self) {
                LIMIT.set(self.0);
                UNWANTED.set(self.1.take());
            }
        }
        let _outer = Outer(LIMIT.get(), UNWANTED.with_borrow(Clone::clone));
        match self {
            Self::Steps(steps) => LIMIT.set(spent().saturating_add(steps)),
            Self::Until(flag) => UNWANTED.set(Some(flag)),
        }
        Some(look()).filter(|_| !is_spent())
    }
}

#[inline]
pub(crate) fn spend(steps: usize) {
    SPENT.set(SPENT.get() + steps as u64);
}

/// All steps on this thread so far.
pub(crate) fn spent() -> u64 {
    SPENT.get()
}

pub(super) fn is_spent() -> bool {
    spent() > LIMIT.get() || UNWANTED.with_borrow(|flag| flag.as_ref().is_some_and(|it| it.load(Ordering::Relaxed)))
}

/// Counts steps that are about to be taken, and says whether to take them.
pub(crate) fn affords(steps: usize) -> bool {
    spend(steps);
    !is_spent()
}
