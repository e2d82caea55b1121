//! What reviewers read and decide: a run as passages, a revert's report, and the choices at contested places.
//!
//! All of it is a function of the changes held. Replicas cut chains and fragments differently, so no result may depend
//! on where those end. The work goes in three steps, each only where the one before found something:
//!
//! 1. A [`scene::Scene`] finds the stretches that the edits wrote or deleted, and which lines others have come near.
//! 2. A [`survey::Survey`] reads those lines character by character, hidden text included, and traces their passages.
//! 3. The marks compare how such a [`window::Window`] reads through several [`lens::Lens`]es.
//!
//! What those find is kept on a [`shelf`] until someone comes near.

mod apart;
mod audit;
mod blame;
mod check;
mod choices;
mod clauses;
mod cues;
mod distance;
mod doubled;
mod formed;
mod ground;
mod headings;
mod idle_keys;
mod kept;
mod lens;
mod merged;
pub(crate) mod meter;
mod moves;
mod names;
mod overruled;
mod own_lines;
mod passages;
mod pasted;
mod places;
mod previewed;
mod recalled;
mod redline;
mod rehearsal;
mod repairs;
mod repeats;
mod report;
mod restores;
mod returning;
mod rewrite;
mod scene;
mod shelf;
mod sparing;
mod spots;
mod survey;
mod ties;
mod unauthorized;
mod whole_words;
mod window;

pub use clauses::Clauses;
pub use merged::WordSearch;
pub use meter::Patience;
pub use places::{Plan, Refusal};

pub(crate) use choices::Decision;
pub(crate) use lens::Past;
pub(crate) use scene::without;
pub(crate) use shelf::Shelves;
