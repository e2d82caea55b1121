//! The most that a peer accepts. `docs/limits.md` lists them for users.

/// The characters in a document's present text. An edit that shrinks a document is always taken.
pub const DOCUMENT_CHARS: usize = 10_000_000;
/// The bytes in a request's body or a live frame.
pub const REQUEST_BYTES: usize = 32 << 20;
/// The bytes in a request's path and query.
pub const URL_BYTES: usize = 32 << 10;
/// The bytes in its URL and headers together, and so in a token with a long list of documents.
pub const HEAD_BYTES: usize = 128 << 10;
/// The edits in one request.
pub const EDITS_PER_REQUEST: usize = 100_000;
/// The characters in a title, a label, a reason, a key, an author's name or a search.
pub const NAME_CHARS: usize = 1_000;
/// The characters in a comment, and in the `quote` that is given with one.
pub const COMMENT_CHARS: usize = 10_000;
/// The bytes in the replies of one thread. Each counts 1 KiB besides its words.
pub const THREAD_BYTES: usize = 16 << 20;
/// The authors that a document can be restricted to.
pub const READERS: usize = 5_000;
/// The entries on one page of a list.
pub const PAGE: u32 = 1_000;
/// A longer `wait_ms` counts as this.
pub const WAIT_MS: u64 = 60_000;
/// The edits in one request that has a quote or a whole text among them.
pub const QUOTES_PER_REQUEST: usize = 10_000;
/// The characters in one quote.
pub const QUOTE_CHARS: usize = 1_000_000;
/// For such a request, its edits times the bytes of the document and of its new text, since each edit searches the text.
pub const QUOTE_WORK: usize = 1 << 30;
/// What one author's open requests and sockets may hold on one peer. Each counts 32 KiB besides its body.
pub const BYTES_IN_FLIGHT: usize = 256 << 20;
/// The bytes that may wait for a live client before it is dropped.
pub const LIVE_BACKLOG_BYTES: usize = 4 << 20;
/// The bytes in a live socket's first frame, which comes before its token has been checked.
pub const HELLO_BYTES: usize = 256 << 10;
/// The same as [`BYTES_IN_FLIGHT`] over all authors. It holds up only large requests, replies and messages.
pub const PEER_BYTES_IN_FLIGHT: usize = 512 << 20;
/// The memory that the work of one call may be estimated to take, on the smallest peer.
pub const JOB_BYTES: usize = 1_280 << 20;
/// JSON values in one body or live message.
pub const VALUES: usize = 1_000_000;
/// The same in a body for `/mcp`, whose library takes many times more memory for each.
pub const MCP_VALUES: usize = 100_000;
/// The moves that one request spells out.
pub const MOVES_PER_REQUEST: usize = 100;
/// The markers that one change's moves add, times those that the document then has. Each shifts all the others.
pub const MOVE_WORK: usize = 20_000_000;
/// The bytes in the names that a document is restricted to.
pub const READER_BYTES: usize = 512 << 10;
/// Past so many bytes in a document's history of access, a change may add only [`FEW_READER_BYTES`] of names.
pub const ACCESS_HISTORY_BYTES: usize = 8 << 20;
pub const FEW_READER_BYTES: usize = 4 << 10;
/// The rows of characters beyond U+FFFF, such as emoji, in one request's new text. Each row is stored apart.
pub const WIDE_ROWS: usize = 100_000;
/// The names among a Word file's tracked changes. Each gets a run.
pub const FILE_AUTHORS: usize = 1_000;
/// The comments in one Word file.
pub const FILE_COMMENTS: usize = 10_000;
/// The bytes of all changes that one Word file comes to. For a new document they hold the file, its text and its source map.
pub const FILE_CHANGE_BYTES: usize = 30 << 20;
