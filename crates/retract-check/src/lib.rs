//! Judges a record of what clients sent and got back against Retract's five promises.

mod record;

pub use record::*;
