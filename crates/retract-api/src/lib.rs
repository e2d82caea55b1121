//! The JSON of every HTTP call and live message. Peers and clients share these types, and the OpenAPI spec is made
//! from them. `docs/api.md` and `docs/live.md` are the manual.
//!
//! Every call but health takes `Authorization: Bearer TOKEN`. A failure is an [`ErrorReply`]. A request
//! with an unknown field is refused, so that a misspelt `dry_run` cannot revert anything.
//!
//! Every write takes `wait_ms` (default 5,000) and `key`. It answers 200 or 201 once saved on two machines, and 202
//! with `saved: false` if the wait ran out when it was durable on one. Sent again with the same key, it takes effect
//! once. Names of documents, runs, reverts, changes and versions are opaque and URL-safe. Times are milliseconds
//! since 1970. Offsets count Unicode scalar values unless `unit` says otherwise.
//!
//! | Call | Request | Reply |
//! | --- | --- | --- |
//! | `GET /v1/health` | | [`Health`] |
//! | `GET /v1/openapi.json` | | the spec |
//! | `GET /v1/me` | | [`Me`] |
//! | `GET /v1/docs` | [`ListDocs`] | [`DocList`] |
//! | `POST /v1/docs` | [`CreateDoc`] | [`DocCreated`] |
//! | `GET /v1/docs/{doc}` | [`ReadDoc`] | [`Doc`] |
//! | `POST /v1/docs/{doc}/rename` | [`Rename`] | [`Receipt`] |
//! | `POST /v1/docs/{doc}/share` | [`Share`] | [`Shared`] |
//! | `GET /v1/docs/{doc}/access` | [`ReadAccess`] | [`Access`] |
//! | `GET /v1/docs/{doc}/changes` | [`ReadChanges`] | [`Changes`] |
//! | `GET /v1/docs/{doc}/outline` | [`Read`] | [`Outline`] |
//! | `GET /v1/docs/{doc}/clauses/{clause}` | [`ReadClause`] | [`ClauseText`] |
//! | `GET /v1/docs/{doc}/search` | [`Search`] | [`Matches`] |
//! | `GET /v1/docs/{doc}/authorship` | [`Read`] | [`Authorship`] |
//! | `GET /v1/docs/{doc}/paragraphs` | [`ReadParagraphs`] | [`Paragraphs`] |
//! | `POST /v1/docs/{doc}/exports` | [`ExportRequest`] | [`Exported`] |
//! | `POST /v1/docs/{doc}/imports` | [`ImportRequest`] | [`Imported`] |
//! | `POST /v1/docs/{doc}/edits` | [`EditRequest`] | [`EditReply`] |
//! | `POST /v1/docs/{doc}/edits/undo` | [`UndoOwn`] | [`EditReply`] |
//! | `POST /v1/docs/{doc}/runs` | [`OpenRun`] | [`RunOpened`] |
//! | `GET /v1/docs/{doc}/runs` | [`Page`] | [`RunList`] |
//! | `GET /v1/docs/{doc}/runs/{run}` | [`Read`] | [`Run`] |
//! | `GET /v1/docs/{doc}/runs/{run}/passages` | [`Read`] | [`Redline`] |
//! | `POST /v1/docs/{doc}/runs/{run}/close` | [`Write`] | [`RunClosed`] |
//! | `POST /v1/docs/{doc}/runs/{run}/accept` | [`Accept`] | [`RunAccepted`] |
//! | `GET /v1/docs/{doc}/comments` | [`PlainPage`] | [`CommentList`] |
//! | `POST /v1/docs/{doc}/comments` | [`AddComment`] | [`Commented`] |
//! | `POST /v1/docs/{doc}/comments/{comment}/replies` | [`AddReply`] | [`Commented`] |
//! | `POST /v1/docs/{doc}/comments/{comment}/resolve` | [`ResolveThread`] | [`Receipt`] |
//! | `POST /v1/docs/{doc}/comments/{comment}/share` | [`ShareComment`] | [`Receipt`] |
//! | `POST /v1/docs/{doc}/comments/{comment}/delete` | [`Write`] | [`Receipt`] |
//! | `GET /v1/docs/{doc}/versions` | [`PlainPage`] | [`VersionList`] |
//! | `POST /v1/docs/{doc}/versions` | [`NameVersion`] | [`VersionNamed`] |
//! | `POST /v1/docs/{doc}/reverts` | [`RevertRequest`] | [`RevertReply`] |
//! | `GET /v1/docs/{doc}/reverts` | [`Page`] | [`RevertList`] |
//! | `GET /v1/docs/{doc}/reverts/{revert}` | [`Read`] | [`Report`] |
//! | `GET /v1/docs/{doc}/reverts/{revert}/effect` | [`Read`] | [`Effect`] |
//! | `POST /v1/docs/{doc}/reverts/{revert}/undo` | [`UndoRevert`] | [`RevertReply`] |
//! | `GET /v1/docs/{doc}/places` | [`Read`] | [`Places`] |
//! | `POST /v1/docs/{doc}/places/{place}/settle` | [`Settle`] | [`Settled`] |
//! | `GET /v1/docs/{doc}/live` | WebSocket | see [`live`] |
//! | `POST /v1/sweeps` | [`SweepRequest`] | [`Sweep`] |
//! | `GET /v1/sweeps/{sweep}` | | [`Sweep`] |
//! | `POST /v1/sweeps/{sweep}/resume` | [`ResumeSweep`] | [`Sweep`] |
//! | `POST /v1/sweeps/{sweep}/undo` | [`UndoSweep`] | [`Sweep`] |
//! | `POST /v1/docs/{doc}/sweeps/{sweep}` | [`SweepStep`] | [`SweptDoc`] |
//! | `GET /v1/pins` | | [`Pins`] |
//! | `PUT /v1/pins/{doc}`, `DELETE /v1/pins/{doc}` | | [`Pins`] |
//! | `GET /v1/cluster` | | [`ClusterStatus`] |
//! | `POST /v1/cluster/drain` (admin) | [`Drain`] | [`Draining`] |
//! | `POST /v1/cluster/losses/accept` (admin) | [`AcceptLoss`] | [`LossAccepted`] |
//! | `GET /v1/tokens/check` | [`CheckToken`] | [`TokenChecked`] |
//! | `POST /v1/tokens/revoke` (admin) | [`Revoke`] | [`Revoked`] |

mod access;
mod cluster;
mod comments;
mod common;
mod docs;
mod edits;
mod error;
pub mod headers;
pub mod limits;
pub mod live;
mod reverts;
mod runs;
mod sweeps;
mod versions;
mod word;

pub use access::*;
pub use cluster::*;
pub use comments::*;
pub use common::*;
pub use docs::*;
pub use edits::*;
pub use error::*;
pub use reverts::*;
pub use runs::*;
pub use sweeps::*;
pub use versions::*;
pub use word::*;
