//! The HTTP API and the live socket: who may call, where a call runs, and its JSON.
//!
//! A request passes `guard` (token, pace, size) and waits for its turn in the `schedule`. Then comes `relay` if another peer
//! holds its document, or else a handler, which reaches the document only through a `Handle` that checks access each time.
//!
//! There are no sockets, clocks or threads here. A [`Host`] lends them, so the simulator runs the same handlers.

pub mod access;
mod access_log;
mod across;
mod after;
mod agreeing;
mod attributes;
mod clause_passages;
mod cluster;
mod comments;
mod copying;
mod core;
mod docs;
mod edits;
mod extract;
mod extras;
mod failure;
pub mod files;
mod firm;
mod forwarding;
mod guard;
mod handle;
mod heavy;
mod host;
mod line;
pub mod live;
mod message;
mod once;
mod one_call;
mod operating;
mod pace;
mod places;
mod reading;
mod refused;
mod relay;
mod relocate;
mod renumbering;
mod replacing;
mod resolve;
mod restoring;
mod reverts;
mod rights;
mod router;
mod routes;
mod runs;
mod schedule;
mod sharing;
mod shown_lists;
mod since;
mod spec;
mod spelling;
mod steering;
mod sweeps;
mod taken_back;
#[cfg(test)]
mod test_clock;
mod texts;
mod tokens;
mod tries;
mod versions;
mod views;
mod word;
mod wording;
mod write;

use std::sync::Arc;

pub use self::across::indexing::{Index, IndexResult, Marks};
pub use self::core::{Core, Pending};
pub use self::failure::Failure;
pub use self::firm::Identity;
pub use self::forwarding::{Attempt, ForwardError, Forwarded, Forwarding, Repeat};
pub use self::guard::{Buffers, bearer};
pub use self::host::{Clock, Host, Task};
pub use self::message::{IntoResponse, Payload, Request, Response, payload};
use self::pace::Pace;
pub use self::relay::{Detour, doc_in};
pub use self::router::{Pattern, Service, no_such_route};
pub use self::routes::openapi;
pub use self::schedule::{Party, Pressure, Rank, Schedule, Share};
use self::texts::Texts;

/// What every handler shares.
#[derive(Clone)]
struct Api {
    core: Core,
    pace: Arc<Pace>,
    texts: Arc<Texts>,
    shown_lists: Arc<shown_lists::ShownLists>,
    lines: Arc<agreeing::Lines>,
    indexing: Arc<across::indexing::Indexing>,
}

impl Api {
    /// Runs a request's work on another thread. A panic there fails only that request.
    async fn off_loop<T: Send + 'static>(
        &self,
        worker: schedule::Worker,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        Ok(self.core.off_loop(worker, || retract_sync::contain(work)).await?)
    }
}
