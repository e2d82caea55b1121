//! A replicated text in which anyone can take back one author's run of edits. No I/O, clocks or randomness.
//!
//! ```
//! use retract_text::{AuthorKind, Document, Edit, Selection, Signature, Splice, Step, Unit};
//!
//! let by = |author: &str, nonce| Signature {
//!     author: author.into(),
//!     kind: AuthorKind::Person,
//!     label: String::new(),
//!     origin: "here".into(),
//!     time_ms: 0,
//!     nonce,
//!     automatic: false,
//!     token: None,
//! };
//! let (mut here, mut there) = (Document::new(), Document::new());
//! here.create(&by("ann", 1), "Pay within 30 days.", &[], None)?;
//! let run = here.open_run(&by("agent", 2), None)?.id.run;
//! let steps = [Step::Typed(Splice { at: 11, delete: 2, insert: "60" })];
//! here.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key: None })?;
//!
//! let mut backlog = here.backlog(&there.landmarks());
//! for change in here.next_changes(&mut backlog, usize::MAX) {
//!     there.receive(&change)?;
//! }
//! assert_eq!(there.text(), "Pay within 60 days.");
//! there.revert(&Selection::Runs(vec![run]), &by("reviewer", 3), None)?;
//! assert_eq!(there.text(), "Pay within 30 days.");
//! # Ok::<(), retract_text::Error>(())
//! ```

mod accepting;
mod anchor;
mod attributes;
mod change;
mod checkout;
mod chunks;
mod codec;
mod document;
mod draft;
mod edges;
mod edit;
mod error;
mod exact;
mod finger;
mod history;
mod hurry;
mod ids;
mod inherited;
mod judged;
mod keyed;
mod local;
mod models;
mod notes;
mod outside;
mod own_edits;
mod own_undo;
mod pool;
mod quota;
mod ranks;
mod receipts;
mod receive;
mod refusals;
mod requests;
mod resend;
mod restore;
mod reversal;
mod revert;
mod review;
mod rules;
mod runs;
mod selection;
mod snapshot;
mod snug;
mod spans;
mod sparing;
mod step_copies;
mod steps;
mod stints;
mod streams;
mod tally;
#[cfg(test)]
mod tests;
mod tracing;
mod under_way;
mod undo;
mod versions;
mod vetoed;
mod views;
mod warm;

pub use accepting::Review;
pub use anchor::{Anchor, AnchorRange, Side};
pub use attributes::AttributeWrite;
pub use change::{Change, Label};
pub use document::Document;
pub use edges::Edges;
pub use error::Error;
pub use history::Backlog;
pub use ids::{ChangeId, Hash, Head, RunId, Version};
pub use notes::Note;
pub use outside::{Attached, Marked, OUTSIDE};
pub use pool::{Errand, Spare};
pub use refusals::{Refused, Taken};
pub use requests::*;
pub use restore::Restore;
pub use review::{Clauses, Patience, Plan, Refusal, WordSearch};
pub use runs::TASK;
pub use step_copies::{Heard, Retake};
pub use stints::{Held, LAPSE, Lapse, Seen, Stint};
pub use tally::Tally;
pub use tracing::{Kinship, Trace, Traced};
pub use under_way::UnderWay;
pub use versions::Credited;
pub use views::*;
