//! Tests that need the tiny nodes and blocks of a test build, or a look at the changes' insides.

mod accepting;
mod audit;
mod cases;
mod choosing;
mod claims;
mod crowd;
mod drafts;
mod edit_work;
mod forks;
mod formed;
mod headings;
mod heal;
mod hops;
mod imports;
mod lag;
mod last_line;
mod letters;
mod lines;
mod loading;
mod moves;
mod new_lines;
mod oracle;
mod originals;
mod pairs;
mod partition;
mod pastes;
mod random;
mod repairs;
mod replica;
mod reporting;
mod restoring;
mod restyling;
mod review;
mod rules;
mod shelved;
mod spans;
mod splices;
mod twins;
mod under_way;
mod work;

use std::cell::Cell;

pub(crate) use random::sample_history;

thread_local! {
    /// How many steps walks over history and text have taken on this thread.
    pub static STEPS: Cell<u64> = const { Cell::new(0) };
}

fn steps(work: impl FnOnce()) -> u64 {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

/// For a check that only tests make.
pub(crate) fn uncounted<T>(check: impl FnOnce() -> T) -> T {
    let (before, result) = (STEPS.get(), check());
    STEPS.set(before);
    result
}
