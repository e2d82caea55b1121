//! Who may do what: the firm's register of matters, members, walls and users, and the one function that decides by it.
//!
//! The register is a set of entries that only grows. Only servers hold it, and it spreads as the revocations do. A document
//! says in an attribute which matter it is in.

mod decision;
mod entry;
mod excerpt;
mod filing;
mod late_grants;
mod lines;
mod principal;
mod register;
mod spreading;
#[cfg(test)]
mod tests;

pub use self::decision::{Deed, Denial, Role};
pub use self::entry::{AgentToken, Entry, EntryId, Fact, MatterId};
pub(crate) use self::excerpt::Told;
pub use self::filing::{Filed, Filing};
pub(crate) use self::filing::{Move, filings, matters_in};
pub(crate) use self::lines::{is_entry, stored_lines};
pub use self::principal::{EVERYONE, GROUP, Principal};
pub use self::register::{Matter, Register, User};
pub(crate) use self::spreading::MORE;
