//! One Retract peer as a state machine: events in, actions out. No clocks, sockets, files or threads.
//!
//! The caller's loop: feed every event that is waiting (`handle_*`, `request`, `write`, ...), then call
//! [`Node::poll_action`] until it gives `None`, then sleep until the next event or [`Node::next_deadline`].
//! All that was fed between two drains shares one frame per neighbour.
//!
//! All that a peer has of one document is in a `Replica`, which sees no other document and never the [`Node`]. Each of
//! its steps gets a `Context` with the placement, the time and the outbox. The node routes events to replicas, knows the
//! cluster, and decides between documents: the limits, queues and timers that they share are its `Agenda`.
//!
//! | Concern | In `replica/` | Around it |
//! | --- | --- | --- |
//! | Who is in the cluster, and where a document lives | | `founding`, `roster`, `gossip`, `identity`, `drain`, `lanes`, `placement`, `catalog`, `copies`, `census` |
//! | Which servers hold it | | `holders` |
//! | Which change a key stands for | | `agreement`, `spare` |
//! | Which formats are written | | `level` |
//! | Whether clients would fare better elsewhere | | `fitness`, `sickness`, `vitals` |
//! | Links | | `contacts`, `links`, `pause`, `bulk`, `wire`, `laptops`, `provenance` |
//! | Who may open a document, and which authors exist | `lapses` | `firm`, `access`, `revocations`, `endings`, `names`, `backups` |
//! | The cluster's time | | `clocks`, `growth` |
//! | A change's way in, and the saved rule | `apply`, `orphans`, `saving`, `runs` | `editing`, `push`, `saving`, `runs` |
//! | Finding what is missing | | `anti_entropy`, `lags`, `catch_up`, `handoff` |
//! | Fetching it | `pull`, `transfer`, `merge`, `serve` | `exchanges` |
//! | What a copy is known to have, and so what may be claimed | `knowledge` |
//! | Documents in and out of memory | `loading`, `snapshots` | `residency`, `jobs` |
//! | Clients' requests that wait | | `requests`, `reverts`, `authors`, `companions`, `survey`, `holdings`, `waiting`, `status` |
//! | What is left to do, for the node and for its caller | `context` | `agenda`, `actions`, `rota` |

mod access;
mod actions;
mod addresses;
mod agenda;
mod agreement;
mod anti_entropy;
mod authors;
mod backups;
mod bulk;
mod catalog;
mod catch_up;
mod census;
mod clocks;
mod companions;
mod config;
mod contacts;
mod containment;
mod copies;
mod disk_health;
mod drain;
mod editing;
mod endings;
mod exchanges;
mod firm;
mod fitness;
mod founding;
mod gossip;
mod growth;
mod handoff;
mod holders;
mod holdings;
mod identity;
mod ids;
mod interface;
mod jobs;
mod knowledge;
mod lags;
mod lanes;
mod laptops;
#[cfg(test)]
mod layouts;
mod level;
mod links;
mod member;
mod names;
mod node;
mod pause;
mod placement;
mod provenance;
mod push;
mod replica;
mod requests;
mod residency;
mod reverts;
mod revocations;
mod roster;
mod rota;
mod runs;
mod saving;
mod sickness;
mod spare;
mod status;
mod summary;
mod survey;
mod twins;
mod vitals;
mod waiting;
mod wire;

pub use access::{Access, AccessAction, AccessChange};
pub use authors::{AuthorWork, Trial, in_force};
pub use companions::{SweepKeys, companions, is_blank, lifted_by, undo_request, undone_with};
pub use config::{Config, Tuning};
pub use containment::{contain, contained_panics, is_containing};
pub use drain::Hindrance;
pub use endings::{Revocation, name_digest};
pub use firm::*;
pub use founding::{ClusterId, FoundingError, Membership, found};
pub use holders::{Stage, Tenure};
pub use identity::Claim;
pub use ids::{BadId, DocId, PeerId, Time};
pub use interface::*;
pub use jobs::{Job, JobResult};
pub use knowledge::Moment;
pub use lanes::{MAX_LANES, StoredLanes, split_address};
pub use level::{Greeting, Level, Mismatch, Release};
pub use member::{Credential, DiskId, Life, Marks, Member, MemberState, PastVisitors, Profile};
pub use names::{FoldedName, Names, fold_name};
pub use node::Node;
pub use placement::Ring;
pub use provenance::{Grant, Notary};
pub use spare::Spare;
pub use summary::{MAX_REPLICAS, MIN_REPLICAS, Summary, attribute};
pub use survey::{SURVEY_PAGE, Standing};
pub use vitals::Ailment;
pub use waiting::{Waiting, WaitingRun};
