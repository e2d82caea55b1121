//! One number for all that the engine has written and reported. A change that is meant only to be faster must leave it alone.

use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// A sum, so that the order of the threads does not matter.
static SUM: OnceLock<AtomicU64> = OnceLock::new();

pub(crate) fn start() {
    SUM.get_or_init(AtomicU64::default);
}

pub(crate) fn so_far() -> Option<u64> {
    SUM.get().map(|sum| sum.load(Ordering::Relaxed))
}

pub(crate) fn noted<T: Debug>(result: T) -> T {
    if let Some(sum) = SUM.get() {
        sum.fetch_add(BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{result:?}")), Ordering::Relaxed);
    }
    result
}
