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
//! | `GET /v1/ready` | | [`Health`] |
//! | `GET /v1/openapi.json` | | the spec |
//! | `GET /v1/me` | | [`Me`] |
//! | `GET /v1/docs` | [`ListDocs`] | [`DocList`] |
//! | `POST /v1/docs` | [`CreateDoc`] | [`DocCreated`] |
//! | `GET /v1/docs/{doc}` | [`ReadDoc`] | [`Doc`] |
//! | `POST /v1/docs/{doc}/rename` | [`Rename`] | [`Receipt`] |
//! | `POST /v1/docs/{doc}/share` | [`Share`] | [`Shared`] |
//! | `GET /v1/docs/{doc}/access` | [`ReadAccess`] | [`Access`] |
//! | `POST /v1/docs/{doc}/file` | [`FileDoc`] | [`Receipt`] |
//! | `POST /v1/docs/{doc}/trash` | [`TrashDoc`] | [`Receipt`] |
//! | `GET /v1/docs/{doc}/changes` | [`ReadChanges`] | [`Changes`] |
//! | `GET /v1/docs/{doc}/outline` | [`Read`] | [`Outline`] |
//! | `GET /v1/docs/{doc}/clauses/{clause}` | [`ReadClause`] | [`ClauseText`] |
//! | `GET /v1/docs/{doc}/search` | [`Search`] | [`Matches`] |
//! | `GET /v1/docs/{doc}/authorship` | [`Read`] | [`Authorship`] |
//! | `GET /v1/docs/{doc}/paragraphs` | [`ReadParagraphs`] | [`Paragraphs`] |
//! | `POST /v1/docs/{doc}/exports` | [`ExportRequest`] | [`Exported`] |
//! | `POST /v1/docs/{doc}/imports` | [`ImportRequest`] | [`Imported`] |
//! | `POST /v1/docs/{doc}/sender` | [`NameSender`] | [`Receipt`] |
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
//! | `GET /v1/review` | [`ReadQueue`] | [`Queue`] |
//! | `GET /v1/search` | [`SearchAll`] | [`Findings`] |
//! | `POST /v1/sweeps` | [`SweepRequest`] | [`Sweep`] |
//! | `GET /v1/sweeps/{sweep}` | | [`Sweep`] |
//! | `POST /v1/sweeps/{sweep}/resume` | [`ResumeSweep`] | [`Sweep`] |
//! | `POST /v1/sweeps/{sweep}/undo` | [`UndoSweep`] | [`Sweep`] |
//! | `POST /v1/docs/{doc}/sweeps/{sweep}` | [`SweepStep`] | [`SweptDoc`] |
//! | `GET /v1/matters` | [`ListMatters`] | [`MatterList`] |
//! | `POST /v1/matters` | [`CreateMatter`] | [`MatterSaved`] |
//! | `GET /v1/matters/{matter}` | | [`Matter`] |
//! | `POST /v1/matters/{matter}/members` | [`SetMembers`] | [`MatterSaved`] |
//! | `POST /v1/matters/{matter}/walls` (admin) | [`SetWall`] | [`Recorded`] |
//! | `GET /v1/users` | [`ListUsers`] | [`UserList`] |
//! | `POST /v1/users/{name}/disable` (admin) | [`DisableUser`] | [`Recorded`] |
//! | `POST /v1/users/{name}/release` (admin) | [`Write`] | [`Recorded`] |
//! | `GET /v1/tokens` | | [`TokenList`] |
//! | `POST /v1/tokens` | [`CreateToken`] | [`TokenCreated`] |
//! | `GET /v1/pins` | | [`Pins`] |
//! | `PUT /v1/pins/{doc}`, `DELETE /v1/pins/{doc}` | | [`Pins`] |
//! | `GET /v1/cluster` | | [`ClusterStatus`] |
//! | `POST /v1/cluster/drain` (admin) | [`Drain`] | [`Draining`] |
//! | `POST /v1/cluster/losses/accept` (admin) | [`AcceptLoss`] | [`LossAccepted`] |
//! | `GET /v1/tokens/check` | [`CheckToken`] | [`TokenChecked`] |
//! | `POST /v1/tokens/revoke` | [`Revoke`] | [`Revoked`] |

mod access;
mod across;
mod cluster;
mod comments;
mod common;
mod docs;
mod edits;
mod error;
pub mod headers;
pub mod limits;
pub mod live;
mod matters;
mod reverts;
mod runs;
mod sweeps;
mod users;
mod versions;
mod word;

pub use access::*;
pub use across::*;
pub use cluster::*;
pub use comments::*;
pub use common::*;
pub use docs::*;
pub use edits::*;
pub use error::*;
pub use matters::*;
pub use reverts::*;
pub use runs::*;
pub use sweeps::*;
pub use users::*;
pub use versions::*;
pub use word::*;
