// What peers answer. Offsets index JavaScript strings, and times are milliseconds since 1970.
// Generated from docs/openapi.json by `npm run generate`. The editor in web/ uses these types too.

export type Reply =
  | Access
  | Authorship
  | Changes
  | ClauseText
  | ClusterStatus
  | CommentList
  | Commented
  | Doc
  | DocCreated
  | DocList
  | Draining
  | EditReply
  | Effect
  | ErrorReply
  | Exported
  | Findings
  | Health
  | Imported
  | LossAccepted
  | Matches
  | Matter
  | MatterList
  | MatterSaved
  | Me
  | Outline
  | Paragraphs
  | Pins
  | Places
  | Queue
  | Receipt
  | Recorded
  | Redline
  | Report
  | RevertList
  | RevertReply
  | Revoked
  | RunInfo
  | RunAccepted
  | RunClosed
  | RunList
  | RunOpened
  | Settled
  | Shared
  | Spec
  | Sweep
  | SweptDoc
  | TokenChecked
  | TokenCreated
  | TokenList
  | UserList
  | VersionList
  | VersionNamed;
export type AccessAction = "restrict" | "amend" | "open";
/**
 * What kind of author a token stands for.
 */
export type AuthorKind = "person" | "agent" | "admin" | "outside";
/**
 * A Word document's text with more in it, for reading only. Any other document's is as it stands.
 */
export type View = "numbered" | "markdown";
export type PeerDoubt = "joining" | "alone" | "reading_disk" | "counting_copies" | "other_roster";
/**
 * The last three are named once they have lasted for three seconds of four.
 */
export type Sickness = "cut_off" | "busy_processor" | "slow_disk" | "bad_link";
/**
 * What a document was made from. The text of a Word document holds only words, one paragraph a line.
 */
export type DocFormat = "text" | "docx";
/**
 * Each includes those before it.
 */
export type Role = "view" | "edit" | "own";
/**
 * Where a run or a passage stands with its reviewers. Take one that you do not know for `open`.
 */
export type Review = "accepted" | "taken_back" | "open";
export type WarningKind =
  | "unreviewed_run"
  | "unsettled_place"
  | "out_of_touch"
  | "unsent_base"
  | "hidden_text"
  | "stale_reference"
  | "broken_reference"
  | "typed_reference"
  | "stale_contents"
  | "accepted_changes"
  | "not_applied"
  | "unread_content"
  | "comment_left_out";
/**
 * Why a call failed. After a 4xx nothing was written. After a 5xx a write may have taken effect: retry by key.
 */
export type Code =
  | "bad_request"
  | "unauthorized"
  | "forbidden"
  | "not_found"
  | "method_not_allowed"
  | "no_match"
  | "ambiguous"
  | "run_closed"
  | "run_reverted"
  | "taken_back"
  | "missing_changes"
  | "key_reused"
  | "conflict"
  | "read_only"
  | "unknown_base"
  | "trashed"
  | "too_large"
  | "unsupported_file"
  | "rate_limited"
  | "catching_up"
  | "cut_off"
  | "unavailable"
  | "internal";
/**
 * What is wrong with a file.
 */
export type Unsupported = "doc" | "encrypted" | "macros" | "strict" | "not_word" | "damaged";
export type NotReady = "joining" | "cut_off" | "disk_failed" | "draining" | "left" | "twin" | "outdated" | "stopping";
/**
 * Something in a Word file that is more than words. The kinds up to `other` are objects.
 */
export type Element =
  | "field"
  | "contents"
  | "image"
  | "text_box"
  | "equation"
  | "page_break"
  | "footnote"
  | "endnote"
  | "note_number"
  | "symbol"
  | "other"
  | "row"
  | "table"
  | "cell"
  | "note"
  | "header"
  | "footer"
  | "hidden_text"
  | "format";
export type Align = "left" | "center" | "right" | "justify";
export type Part = "body" | "footnote" | "endnote" | "header" | "footer";
/**
 * Why some text should be read.
 */
export type Why =
  | "unread"
  | "beside"
  | "copied"
  | "numbering"
  | "reference"
  | "term"
  | "markup"
  | "merged"
  | "unauthorized"
  | "renamed"
  | "shared"
  | "created";
export type Place = Kept & {
  passage: Passage | null;
  revert: string;
};
export type KeptKind = "not_restored" | "already_removed" | "not_removed" | "stranded";
export type Settlement = "leave" | "remove" | "restore" | "keep";
/**
 * What is at stake at a spot, from the most to the least.
 */
export type Stake = "number" | "negation" | "sentence" | "words" | "form";
export type QueuedRun = RunInfo & {
  doc: string;
  title: string;
};
/**
 * A revert with what it leaves alone as things stand now. An undo's report is that of the revert it undoes.
 */
export type Report = Revert & {
  /**
   * What someone should read, in document order.
   */
  check: Check[];
  kept: Kept[];
  /**
   * This reviewer's choices that lost to one made at the same time.
   */
  outvoted: Outvoted[];
  overruled_by?: Revert;
  /**
   * The unsettled entries of `kept` and `check`, gathered and ranked.
   */
  spots: Spot[];
  tally?: Tally;
  /**
   * The document's version, which the offsets refer to.
   */
  version: string;
};
/**
 * How the selected edits stand now.
 */
export type State = "reverted" | "restored";
/**
 * What a contested passage becomes.
 */
export type Choice = "exact" | "keep" | "original";
export type SweptState = "pending" | "reverted" | "restored" | "failed";

export interface Access {
  /**
   * Who can open the document. Null for everyone with a token.
   */
  authors: string[] | null;
  /**
   * Newest first.
   */
  changes: AccessChange[];
  /**
   * Only an admin can shut this author out.
   */
  creator: string;
  /**
   * Who could open it before the first of `changes`.
   */
  initial: string[] | null;
  /**
   * The document is in these, so only their members can open it, whatever `authors` says.
   */
  matters?: string[];
  next: string | null;
  /**
   * Pass this as `seen` when sharing.
   */
  revision: string;
}
export interface AccessChange {
  action: AccessAction;
  added: string[];
  author: string;
  removed: string[];
  time_ms: number;
}
/**
 * Who wrote each stretch of the present text.
 */
export interface Authorship {
  /**
   * Consecutive, from the start of the text to its end.
   */
  stretches: Stretch[];
  version: string;
  /**
   * Each run that a stretch names, once.
   */
  writers: Writer[];
}
export interface Stretch {
  len: number;
  /**
   * An index into `writers`.
   */
  writer: number;
}
export interface Writer {
  author: string;
  kind: AuthorKind;
  /**
   * For the kind `outside`, the name that its file claims. `author` is who brought the file in.
   */
  outside?: string;
  run: string;
}
/**
 * How the text at `version` differs from that at `since`.
 */
export interface Changes {
  hunks: Hunk[];
  since: string;
  /**
   * How many there are without `skip` and `limit`.
   */
  total: number;
  /**
   * Without `until`: others' runs since then that are still open, and those whose sentence they go on with.
   */
  under_way?: Writer[];
  version: string;
}
/**
 * One difference between two texts. Hunks are in document order, and `at` is an offset into the older text.
 */
export interface Hunk {
  after: string;
  at: number;
  /**
   * A few words of the older text on each side.
   */
  before: string;
  /**
   * In a comparison of versions: the runs, reverts and undos that made this difference, oldest first.
   */
  by?: Writer[];
  inserted: string;
  removed: string;
}
export interface ClauseText {
  clause: Clause;
  text: string;
  version: string;
  view?: View;
}
/**
 * A heading or a numbered clause, with all that is under it.
 */
export interface Clause {
  at: number;
  /**
   * It is a heading without a number, a part or an attachment, rather than a clause proper.
   */
  gathers: boolean;
  len: number;
  /**
   * 1 for the outermost.
   */
  level: number;
  /**
   * What to call it in a request: its number, such as `14.2`, or else its heading. Where that stands twice,
   * it is longer, as in `Exhibit B > 1.1`.
   */
  name: string;
  /**
   * As a lawyer would cite it, such as `14.2(a)` or `Exhibit B`.
   */
  number: string | null;
  title: string;
}
/**
 * Answers "is everything safe?".
 */
export interface ClusterStatus {
  /**
   * Some of the documents that are unsaved, short of copies, unreadable or lacking changes, of those that the caller may read.
   */
  at_risk: DocAtRisk[];
  documents: number;
  /**
   * The format level. It rises once every server lists a higher one, and never falls.
   */
  level: number;
  /**
   * While there is one, the cluster is not safe.
   */
  outsiders: Outsider[];
  peers: PeerStatus[];
  /**
   * Every server answered, no edit is held up, and all that was saved before the request is on disk at all its homes.
   */
  safe: boolean;
  /**
   * How many documents have fewer whole copies in reach than they should.
   */
  short_of_copies: number;
  /**
   * While a server has one, the cluster is not safe.
   */
  twins: Twin[];
  /**
   * So many servers are silent or in doubt that some documents may be in none of the counts.
   */
  uncounted: boolean;
  /**
   * How many changes are on one machine only. A busy cluster always has some for a moment.
   */
  unsaved: number;
}
export interface DocAtRisk {
  copies: number;
  id: string;
  /**
   * Some of its changes are damaged, and no replica has them. That lasts until they turn up or an admin accepts it.
   */
  lost_changes: boolean;
  title: string;
  unsaved: boolean;
  wanted: number;
}
/**
 * A server that has the key but belongs to another cluster, as after a second `retract found`. Its links are refused.
 */
export interface Outsider {
  machine: string;
  url: string;
}
export interface PeerStatus {
  /**
   * A laptop that may hold the only copy of a saved edit, since a server has lost data or was restarted under it.
   */
  awaited: boolean;
  /**
   * Documents of which it knows that it lacks changes.
   */
  behind: number;
  /**
   * How many cores it uses, each for a lane with its own share of the documents. The figures are of all lanes.
   */
  cores: number;
  /**
   * Documents whose stored copy is damaged and not yet mended.
   */
  damaged: number;
  /**
   * Why it can no longer write.
   */
  disk_failure: string | null;
  documents: number;
  doubt: PeerDoubt | null;
  draining: boolean;
  /**
   * It stays the same when the peer's folder runs under another name.
   */
  id?: string;
  /**
   * How long its oldest unsaved edit has waited, or it has known of a change that it lacks.
   */
  lag_ms: number;
  laptop: boolean;
  /**
   * The highest format level that it lists. Below the cluster's, it has no link until it is upgraded.
   */
  level: number;
  machine: string;
  office: string;
  peer: string;
  /**
   * Documents in which this laptop has edits that the servers refuse, since it cannot prove their author.
   */
  refused: number;
  /**
   * The number of the release that it last ran. Empty for one from before 0.5.0.
   */
  release: string;
  short_of_copies: number;
  sick: Sickness | null;
  /**
   * Documents with a keyed write that it cannot finish while two of their holders are out of reach. Those hold up its drain.
   */
  undecided: number;
  /**
   * Documents that a later release has written to. It cannot serve them until it is upgraded.
   */
  unreadable: number;
  unsaved: number;
  /**
   * All its lanes answered just now. One that did not adds nothing to the figures.
   */
  up: boolean;
  url: string;
  /**
   * How many it could use. That is 1 for a peer which others dial on loopback, or of an earlier release.
   */
  usable_cores: number;
}
/**
 * A process that was started under the identity of a running peer, as from a copy of its folder. It serves nobody.
 */
export interface Twin {
  laptop: boolean;
  machine: string;
  /**
   * The peer whose identity it had.
   */
  peer: string;
  url: string;
}
/**
 * Threads in the text's order.
 */
export interface CommentList {
  comments: Thread[];
  next: string | null;
  /**
   * The version that the offsets refer to.
   */
  version: string;
}
export interface Thread {
  at: number;
  author: string;
  comment: string;
  created_ms: number;
  /**
   * Nothing shows between its anchors. It returns with its words.
   */
  detached: boolean;
  /**
   * If it is `detached`: the words that it was made on, up to 200 characters, if those are known.
   */
  first_quote?: string;
  kind: AuthorKind;
  len: number;
  /**
   * For the kind `outside`, the name that its file claims. `author` is who brought the file in.
   */
  outside?: string;
  /**
   * What shows there now, up to 10,000 characters.
   */
  quote: string;
  /**
   * Oldest first.
   */
  replies: Comment[];
  /**
   * By someone whose peer had all its replies.
   */
  resolved: boolean;
  shared: boolean;
  text: string;
  /**
   * How many replies are left out, since the thread is far past its limit. Each author's latest are listed.
   */
  unlisted?: number;
}
export interface Comment {
  author: string;
  comment: string;
  created_ms: number;
  kind: AuthorKind;
  /**
   * For the kind `outside`, the name that its file claims. `author` is who brought the file in.
   */
  outside?: string;
  shared: boolean;
  text: string;
}
export interface Commented {
  /**
   * Names the new thread or reply.
   */
  comment: string;
  /**
   * This is the receipt of an earlier request with its key.
   */
  repeated?: boolean;
  saved: boolean;
  version: string;
}
export interface Doc {
  /**
   * The authors that it is restricted to. Null if it is open to everyone with a token.
   */
  authors: string[] | null;
  format: DocFormat;
  id: string;
  /**
   * Changes that this replica once stored are damaged, and no other has given them back. The text is without them.
   */
  lost_changes: boolean;
  /**
   * The matter that it is in. There are several only after filings have raced.
   */
  matters: string[];
  /**
   * The cluster has over 64 servers, and this peer does not watch them all. So it is unknown whether others than `replicas`
   * have saved edits that it lacks, even if all of those are `in_touch`.
   */
  others_unknown?: boolean;
  /**
   * It was made from a .txt file, so nothing in it is Markdown.
   */
  plain?: boolean;
  replicas: Replica[];
  role: Role;
  text: string;
  title: string;
  trashed: boolean;
  version: string;
  view?: View;
}
/**
 * A peer that holds a document, or a former home that may still hold changes which its homes lack.
 */
export interface Replica {
  /**
   * False if the answering peer may lack edits that this one had saved two seconds ago.
   */
  in_touch: boolean;
  /**
   * It is someone's laptop, which takes only its owner's edits.
   */
  laptop?: boolean;
  machine: string;
  peer: string;
  /**
   * Empty for a laptop other than the peer that answers, and for a server that has not run under the present key.
   */
  url: string;
}
export interface DocCreated {
  /**
   * The length of its text, in characters.
   */
  chars?: number;
  id: string;
  /**
   * An earlier request with its key made the document.
   */
  repeated?: boolean;
  replicas: Replica[];
  /**
   * One for each author of a Word file's tracked changes.
   */
  runs: RunInfo[];
  saved: boolean;
  title?: string;
  version: string;
  warnings: FileWarning[];
}
export interface RunInfo {
  author: string;
  /**
   * It is typing that the peer grouped.
   */
  automatic: boolean;
  closed_ms: number | null;
  deleted: number;
  edits: number;
  /**
   * The first and the last change that hold edits. Null if there are none.
   */
  first: string | null;
  /**
   * Characters written and removed.
   */
  inserted: number;
  kind: AuthorKind;
  label: string;
  last: string | null;
  open: boolean;
  /**
   * For the kind `outside`, the name that its file claims. `author` is who brought the file in.
   */
  outside?: string;
  /**
   * The whole run stands taken back.
   */
  reverted: boolean;
  /**
   * The latest reverts that hold some or all of it now, oldest first.
   */
  reverted_by: Signed[];
  review: Review;
  run: string;
  started_ms: number;
  /**
   * The name that it shares with other runs.
   */
  task: string | null;
  /**
   * It is all that a returned file changed without tracking it.
   */
  untracked: boolean;
}
/**
 * Who made a revert or an undo, when and why.
 */
export interface Signed {
  author: string;
  kind: AuthorKind;
  reason: string;
  revert: string;
  time_ms: number;
}
/**
 * Something to know before relying on a file. It stops nothing.
 */
export interface FileWarning {
  at?: number;
  kind: WarningKind;
  message: string;
  run?: string;
}
/**
 * The cluster's documents that the caller may read, the latest changed first.
 */
export interface DocList {
  docs: DocSummary[];
  next: string | null;
  /**
   * Peers that did not answer. A document that only they hold is not listed.
   */
  unreachable: string[];
  /**
   * The page lacks no saved document: all peers answered, or the others hold all that was saved with the `unreachable`.
   */
  whole: boolean;
}
export interface DocSummary {
  /**
   * With `active_since`: when its latest change of any kind reached a server.
   */
  active_ms?: number;
  id: string;
  restricted: boolean;
  title: string;
  updated_ms: number;
}
export interface Draining {
  /**
   * A server among them did not answer, and was removed at once. What only it held is lost unless it returns.
   */
  given_up: boolean;
  /**
   * The `id` of each in the cluster's status, which lists it until it has left.
   */
  ids?: string[];
  peers: string[];
}
export interface EditReply {
  /**
   * The text at `version` has others' changes in it: a quote was placed in the present text, or the last edit pasted
   * text that they had changed since it was cut. Read it before you send offsets or a whole text.
   */
  adjusted?: boolean;
  /**
   * This and `run` are empty if nothing was written: for a dry run, and where a run of its own would change nothing.
   */
  change: string;
  /**
   * False if the edits left the text as it was.
   */
  changed: boolean;
  /**
   * For a dry run: what it would change in the text at `version`, which is the present one.
   */
  hunks?: Hunk[];
  /**
   * For a repeat by `key` with quotes: the request's `base` holds this write, so its writer has seen the result.
   */
  in_base?: boolean;
  /**
   * For Ctrl-Z: the caller's words that stay, since they are the rest of a value or short replacement that someone
   * else has changed.
   */
  kept?: string[];
  /**
   * For a restore: the runs under way that it left whole. It is then `adjusted`.
   */
  left?: Writer[];
  /**
   * With `all`: how many places those quotes matched.
   */
  matches?: number;
  /**
   * The peer already held this write, so this request added nothing.
   */
  repeated: boolean;
  /**
   * New words took the document's spaces, line ends or emphasis, so offsets into the text as you sent it would miss.
   * Read the text at `version` before you send any.
   */
  restyled?: boolean;
  /**
   * For a restore: the revert that it is, which has a report and an undo like any other.
   */
  revert?: string | null;
  /**
   * The reverts that hold some or all of this run now, so that its writer learns of them.
   */
  reverted_by?: Signed[];
  run: string;
  saved: boolean;
  /**
   * Those among them that it left, since a person has taken back the same change there.
   */
  skipped?: Skipped[];
  /**
   * For a repeat by `key` with quotes or whole texts: later edits of its own run have put back all that it changed.
   */
  undone?: boolean;
  /**
   * Names the text at `base` with these edits applied, so it can be the next `base`, unless it is `adjusted` or `restyled`.
   */
  version: string;
  /**
   * The citations that a renumbering has left, and changes that a person had taken back. Offsets are into the text at `version`.
   */
  warnings?: FileWarning[];
}
/**
 * A match that `all` has left as it is.
 */
export interface Skipped {
  /**
   * Where it is in the text as the edits before that one left it.
   */
  at: number;
  /**
   * Which of the request's edits, from 0.
   */
  edit: number;
  reverted_by: Signed;
  text: string;
}
/**
 * What a revert or an undo removed and restored when it was made.
 */
export interface Effect {
  hunks: Hunk[];
}
/**
 * The body of every reply with a 4xx or 5xx status.
 */
export interface ErrorReply {
  error: Failure;
}
export interface Failure {
  /**
   * For `unknown_base`: the original, and each version that was sent or received.
   */
  candidates?: NamedVersion[];
  code: Code;
  /**
   * Which of the request's edits failed, from 0.
   */
  edit?: number;
  /**
   * What went wrong and what to do about it, for a person or an agent to read.
   */
  message: string;
  /**
   * For `ambiguous`, the candidates. For `no_match`, the nearest passages as they are now.
   */
  passages?: Excerpt[];
  /**
   * The ID of the peer that answers: for `cut_off`, or for an `unavailable` that turns away another peer's `alone`.
   */
  peer?: string;
  /**
   * For `cut_off`: this peer has stored the write, and makes it at the heal unless another peer has made it by then.
   */
  pending?: boolean;
  reason?: Unsupported;
  /**
   * For the same, the IDs of its passages elsewhere that may be the other half of a moved line.
   */
  related?: string[];
  /**
   * For `rate_limited`, when to try again.
   */
  retry_after_ms?: number;
  reverted_by?: Signed;
  /**
   * For an `ambiguous` revert by clause, the IDs of the run's passages in that clause.
   */
  selected?: string[];
  /**
   * The write was `resent`, and some are `unreachable`. This try wrote nothing, but an earlier one may take effect.
   */
  uncertain?: boolean;
  /**
   * For a keyed write's 404 or 409: the holders that this peer has not heard, which may have that key.
   */
  unreachable?: string[];
  /**
   * The version that `passages` are from, to use as the next `base`.
   */
  version?: string;
}
export interface NamedVersion {
  /**
   * Who named it, and when.
   */
  author: string;
  created_ms: number;
  /**
   * Who sent it.
   */
  from: string | null;
  name: string;
  /**
   * Whom it was sent to.
   */
  to: string | null;
  version: string;
}
/**
 * A stretch of a document, with a few words on each side.
 */
export interface Excerpt {
  after: string;
  at: number;
  before: string;
  /**
   * The name of the innermost clause that holds it.
   */
  clause: string | null;
  text: string;
}
export interface Exported {
  /**
   * If anything was written, a version that holds it, for a later call's `after`.
   */
  after?: string;
  /**
   * The file, in base64.
   */
  docx?: string;
  /**
   * False only if `to` has named the version, and that is on one machine so far.
   */
  saved: boolean;
  since: string | null;
  /**
   * The first file did not come from `to`, so this one lacks what no view shows, such as the names of styles.
   */
  stripped?: boolean;
  /**
   * The version that is in it.
   */
  version: string;
  warnings: FileWarning[];
}
/**
 * The documents whose present text has a phrase, the latest changed first.
 */
export interface Findings {
  docs: FoundDoc[];
  /**
   * The `cursor` of the next page. Null on the last. A page may be short although more follow.
   */
  next: string | null;
  /**
   * The peers that did not answer, or whose index is not up to date.
   */
  unreachable: string[];
  /**
   * Nothing that was saved some seconds ago is left out, since any `unreachable` peers' documents are on others too.
   */
  whole: boolean;
}
export interface FoundDoc {
  id: string;
  /**
   * The first three.
   */
  matches: Excerpt[];
  title: string;
  /**
   * How many matches it has.
   */
  total: number;
  /**
   * The version that the offsets refer to.
   */
  version: string;
}
export interface Health {
  /**
   * The members that this peer knows, itself included.
   */
  peers: number;
  /**
   * It can take work and save it.
   */
  ready: boolean;
  reason?: NotReady | null;
  /**
   * People can sign in here, at `/oauth/authorize`.
   */
  sign_in?: boolean;
}
export interface Imported {
  /**
   * If anything was written, a version that holds it, for a later call's `after`.
   */
  after?: string;
  /**
   * The version that the offsets of `hunks` and `not_applied` refer to.
   */
  base: string;
  /**
   * How many of the file's comments are new.
   */
  comments: number;
  /**
   * In a dry run, what the runs would do to the base.
   */
  hunks?: Hunk[];
  not_applied: NotApplied[];
  /**
   * This file had come back on this base before, and nothing was written.
   */
  repeated: boolean;
  /**
   * One for each author of tracked changes, and one for all that was not tracked.
   */
  runs: RunInfo[];
  saved: boolean;
  /**
   * The base with these runs, which is now named `received`. In a dry run, the base.
   */
  version: string;
  warnings: FileWarning[];
}
/**
 * A change of theirs that no edit of the text can say. An internal comment marks its place.
 */
export interface NotApplied {
  at: number;
  kind: Element;
  text: string;
}
export interface LossAccepted {
  /**
   * Those that had the alarm.
   */
  peers: string[];
  /**
   * Servers that did not answer. Any alarm of theirs stands.
   */
  unreachable: string[];
}
export interface Matches {
  matches: Excerpt[];
  /**
   * How many there are, also past `limit`.
   */
  total: number;
  version: string;
}
export interface Matter {
  client: string;
  created_ms: number;
  creator: string;
  /**
   * The latest 1,000 changes of members and walls, newest first. Only an owner is shown any.
   */
  history: MatterChange[];
  matter: string;
  members: {
    [k: string]: Role;
  };
  name: string;
  role: Role;
  /**
   * Those that stand. Only an owner is shown any.
   */
  walls: Wall[];
}
export interface MatterChange {
  by: string;
  /**
   * The roles that were given.
   */
  members: {
    [k: string]: Role;
  };
  removed: string[];
  time_ms: number;
  wall: Wall | null;
}
export interface Wall {
  /**
   * Who is walled off.
   */
  author: string;
  /**
   * The admin who said so.
   */
  by: string;
  reason: string;
  time_ms: number;
  /**
   * False where it was lifted.
   */
  walled: boolean;
}
export interface MatterList {
  /**
   * Newest first.
   */
  matters: MatterSummary[];
  next: string | null;
}
export interface MatterSummary {
  client: string;
  created_ms: number;
  matter: string;
  name: string;
  role: Role;
}
/**
 * The reply to making a matter, or to changing its members.
 */
export interface MatterSaved {
  matter: string;
  /**
   * Empty if the caller can no longer see the matter.
   */
  members: {
    [k: string]: Role;
  };
  saved: boolean;
  /**
   * The machines with a server that has not confirmed it. One that is cut off goes by what it knew until it hears.
   */
  unconfirmed: string[];
  /**
   * Added names that no peer has seen write or sign in. They may be misspelt.
   */
  unknown: string[];
}
/**
 * What the caller's token allows, and which peer answered.
 */
export interface Me {
  author: string;
  /**
   * The peer reaches no other machine, so the token may have been revoked without its knowing.
   */
  cut_off: boolean;
  /**
   * The only documents that the token opens. Null if it is not limited.
   */
  docs: string[] | null;
  expires_ms: number | null;
  /**
   * Whom an agent works for.
   */
  for: string | null;
  groups: string[];
  kind: AuthorKind;
  machine: string;
  /**
   * The only matter that it opens.
   */
  matter?: string;
  peer: string;
  read_only: boolean;
  /**
   * The token came from signing in.
   */
  signed_in?: boolean;
  /**
   * Names the token, for revoking it.
   */
  token_id: string;
}
export interface Outline {
  clauses: Clause[];
  /**
   * The length of the whole text.
   */
  len: number;
  title: string;
  version: string;
}
export interface Paragraphs {
  paragraphs: Paragraph[];
  version: string;
}
/**
 * One line of the text.
 */
export interface Paragraph {
  align: Align;
  at: number;
  cell: Cell | null;
  /**
   * What its first line adds to that.
   */
  first_line: number;
  /**
   * Equal for the lines of one cell, note, header or footer, and for the rest of the body. Only such lines can be joined.
   */
  flow: number;
  /**
   * The stretches that are not plain.
   */
  formats: Format[];
  /**
   * Its level as a heading, from 1.
   */
  heading: number | null;
  /**
   * In twentieths of a point.
   */
  indent: number;
  /**
   * Without its line end.
   */
  len: number;
  /**
   * Its level in its list, from 1.
   */
  level: number | null;
  /**
   * The content controls that cannot be edited. One that locks the whole line takes in its end.
   */
  locked: Extent[];
  /**
   * Its automatic number or bullet, as Word prints it.
   */
  number: string | null;
  objects: Embedded[];
  part: Part;
  /**
   * Its style's name.
   */
  style: string | null;
}
/**
 * The innermost cell around a line. All count from 0, and tables in the order in which they begin.
 */
export interface Cell {
  column: number;
  row: number;
  /**
   * How many of those its row leaves out before its first cell.
   */
  skipped?: number;
  /**
   * How many columns of the table's grid it takes.
   */
  span: number;
  table: number;
}
export interface Format {
  at: number;
  bold: boolean;
  hidden: boolean;
  highlighted?: boolean;
  italic: boolean;
  len: number;
  lowered?: boolean;
  raised?: boolean;
  struck: boolean;
  underline: boolean;
}
export interface Extent {
  at: number;
  len: number;
}
/**
 * An object: what one U+FFFC in the text stands for.
 */
export interface Embedded {
  at: number;
  kind: Element;
  shown: string;
}
/**
 * The documents that the answering peer keeps a copy of, to work on offline.
 */
export interface Pins {
  docs: string[];
}
/**
 * The places that standing reverts left alone and nobody has settled, in document order.
 */
export interface Places {
  /**
   * The unsettled entries of all standing reverts, and those that concurrent edits made.
   */
  check: Check[];
  places: Place[];
  /**
   * Both, gathered and ranked.
   */
  spots: Spot[];
  version: string;
}
/**
 * Text that someone should read. It is settled with `leave`.
 */
export interface Check {
  at: number;
  by: Responsible[];
  id: string;
  len: number;
  /**
   * With `merged`: one keyed edit was made twice, on peers that could not hear of each other, and both stand.
   */
  repeated?: boolean;
  /**
   * Who settled it. Null while it is still marked.
   */
  settled_by: string | null;
  /**
   * The marked text, cut short if it is long.
   */
  text: string;
  why: Why;
}
export interface Responsible {
  author: string;
  change: string;
}
/**
 * A place that a revert left alone.
 */
export interface Kept {
  /**
   * Where it is in the present text.
   */
  at: number;
  by: Responsible[];
  /**
   * Names the place, for settling it.
   */
  id: string;
  kind: KeptKind;
  /**
   * How much of the present text it is: 0 for the two kinds whose text is hidden.
   */
  len: number;
  /**
   * Who settled it. Null while it is still marked.
   */
  settled_by: string | null;
  text: string;
}
/**
 * One change that a run made, in whole words. It can be taken back alone.
 */
export interface Passage {
  /**
   * Who last accepted it, while it is `accepted`.
   */
  accepted_by?: string | null;
  accepted_part?: AcceptedPart;
  after: string;
  /**
   * The stretch of the present text that the passage occupies.
   */
  at: number;
  /**
   * A few words of the present text on each side.
   */
  before: string;
  /**
   * The name of the innermost clause that holds it.
   */
  clause: string | null;
  /**
   * Someone else has since edited inside it or against its edge.
   */
  contested: boolean;
  /**
   * Goes in a revert's `passages`.
   */
  id: string;
  len: number;
  /**
   * If it is a move, the offset of its other end. The stretch is then the moved text, and may hold other passages.
   */
  moved_from?: number | null;
  /**
   * In a run's redline: what its author noted with its edits, the oldest first.
   */
  notes: string[];
  /**
   * The stretch without the run's edits.
   */
  original: string;
  /**
   * The parts of the present text in it that the run wrote.
   */
  own: Extent[];
  /**
   * The stretch as it is now.
   */
  present: string;
  readings?: Readings;
  reverted: boolean;
  review: Review;
  /**
   * The name of the outermost.
   */
  section: string | null;
  /**
   * The stretch as the run left it.
   */
  written: string;
}
/**
 * What the accepted edits of an open passage did. That is what `spare_accepted` leaves of it.
 */
export interface AcceptedPart {
  /**
   * Who last accepted some of it.
   */
  by: string;
  original: string;
  written: string;
}
/**
 * What would stand in the place of a contested passage's `present` under each choice.
 */
export interface Readings {
  /**
   * The authors who have edited in or against it.
   */
  by: string[];
  exact: string;
  keep: string;
  /**
   * An earlier revert chose `keep` for it, and that stands.
   */
  kept?: boolean;
  original: string;
  /**
   * Others' words that `original` deletes.
   */
  removes: Removal[];
}
export interface Removal {
  author: string;
  text: string;
}
/**
 * The marks that a reviewer decides together: those in one passage, or in one sentence of a long passage. Spots come
 * in order of `stake`, and then in document order.
 */
export interface Spot {
  /**
   * The ways to settle it that would change the text. `leave` is always possible.
   */
  actions: Settlement[];
  /**
   * Where to draw it in the present text, also for a dry run.
   */
  at: number;
  /**
   * The authors who are responsible.
   */
  by: string[];
  /**
   * The name of the innermost clause that holds it. Given in the list of places, and for a dry run.
   */
  clause: string | null;
  /**
   * The `id` of each of its entries of `kept`, `places` and `check`. Settle the first with `whole_spot`.
   */
  ids: string[];
  len: number;
  /**
   * It before the run, as the run left it, and as it reads with the revert. Long texts are cut short.
   */
  original: string;
  /**
   * What each of those would make of `present`. In a long passage `keep` has none, and `restore` also changes the
   * rest of that passage. If it deletes many words there, only the passage's first spot offers it.
   */
  outcomes: Outcome[];
  /**
   * The `id` of the passage that it is in.
   */
  passage: string | null;
  present: string;
  /**
   * Null for a dry run, and where concurrent edits alone made it.
   */
  revert: string | null;
  stake: Stake;
  written: string;
}
export interface Outcome {
  action: Settlement;
  /**
   * The words that it deletes.
   */
  removes: Removal[];
  /**
   * The same directly after it.
   */
  spaces_after: number;
  /**
   * How many spaces directly before `present` go too, since they would be left doubled or loose.
   */
  spaces_before: number;
  text: string;
}
/**
 * The runs of agents and outsiders whose `review` is `open`, the newest first.
 */
export interface Queue {
  /**
   * The `cursor` of the next page. Null on the last. A page may be short although more follow.
   */
  next: string | null;
  runs: QueuedRun[];
  /**
   * How many there are on all pages. While replicas differ it is an estimate.
   */
  total: number;
  /**
   * The peers that did not answer, or cannot vouch for their answer.
   */
  unreachable: string[];
  /**
   * Nothing that was saved is left out, since any `unreachable` peers' documents are on others too.
   */
  whole: boolean;
}
/**
 * The reply to a write that has nothing else to tell.
 */
export interface Receipt {
  saved: boolean;
  version: string;
}
/**
 * The reply to a wall, a disabling or a release.
 */
export interface Recorded {
  /**
   * The spellings of the name that peers have seen write or sign in. If there is none, it may be wrong.
   */
  authors: string[];
  saved: boolean;
  /**
   * The machines with a server that has not confirmed it. One that is cut off goes by what it knew until it hears.
   */
  unconfirmed: string[];
}
/**
 * A run as readable passages, in document order.
 */
export interface Redline {
  passages: Passage[];
  run: RunInfo;
  /**
   * The version that the offsets refer to.
   */
  version: string;
}
/**
 * A revert, a settlement or an undo, as history lists it.
 */
export interface Revert {
  author: string;
  /**
   * Reading the document `at` this change shows it just afterwards.
   */
  change: string;
  kind: AuthorKind;
  /**
   * For the revert of an author, and its undos: that author's reverts, settlements and undos that it cancelled.
   */
  lifts?: string[];
  once_undone_by?: Signed;
  reason: string;
  /**
   * It changed nothing, since an earlier one had done the same.
   */
  redundant: boolean;
  /**
   * It restored a version.
   */
  restores?: boolean;
  revert: string;
  /**
   * The authors of those runs, each once.
   */
  run_authors: string[];
  /**
   * Who wrote those runs, each once, with one of their runs. This tells the other side from whoever brought their file in.
   */
  run_writers: Writer[];
  /**
   * The runs whose edits it names.
   */
  runs: string[];
  settlement?: Settlement;
  state: State;
  /**
   * It took edits back, as a revert and the undo of an undo do.
   */
  takes_back: boolean;
  time_ms: number;
  /**
   * For an undo, the revert or undo that it undoes.
   */
  undoes: string | null;
  undone_by: Signed | null;
  /**
   * It names whole runs, not chosen edits.
   */
  whole: boolean;
}
export interface Outvoted {
  by: Signed;
  chosen: Choice;
  /**
   * The passage's `id`.
   */
  passage: string;
  stands: Choice;
}
/**
 * What has become of the passages that a revert selected. Those that others had taken back before are in neither count.
 */
export interface Tally {
  /**
   * Those that read as they did: by a choice, or since others had written over them.
   */
  kept: number;
  taken_back: number;
}
export interface RevertList {
  /**
   * The `cursor` of the next page. Null on the last.
   */
  next: string | null;
  reverts: Revert[];
}
export interface RevertReply {
  /**
   * For a dry run: the passages that would go although a person has accepted them.
   */
  accepted: Passage[];
  /**
   * False if it changes no text, as when the edits were already taken back.
   */
  changed: boolean;
  /**
   * What someone should read, in document order.
   */
  check: Check[];
  /**
   * For a dry run, the contested passages in the present text, each with its `readings`.
   */
  contested?: Passage[];
  /**
   * For a dry run, what would be removed and restored.
   */
  hunks?: Hunk[];
  /**
   * For a dry run, the offsets are into the text as it would be.
   */
  kept: Kept[];
  /**
   * For `{author}`: their own reverts, settlements and undos, which are cancelled.
   */
  lifts?: string[];
  /**
   * The affected text changed between `previewed` and this revert.
   */
  moved?: boolean;
  /**
   * This reviewer's choices that lost to one made at the same time.
   */
  outvoted: Outvoted[];
  /**
   * It changed nothing, since an earlier one had done the same.
   */
  redundant?: boolean;
  /**
   * For the same, the run's passages in other clauses that may be the other half of a moved line. They stay.
   */
  related?: Passage[];
  /**
   * Names this revert or undo. Null for a dry run, and where an author had no run to take back.
   */
  revert: string | null;
  /**
   * The runs whose edits it names.
   */
  runs: string[];
  saved: boolean;
  /**
   * For a dry run of `{run, clause}`, the passages that it takes back.
   */
  selected?: Passage[];
  /**
   * The unsettled entries of `kept` and `check`, gathered and ranked.
   */
  spots: Spot[];
  state: State;
  tally?: Tally;
  undone_by?: Signed;
  /**
   * For `{author}`: the replicas that could not be asked. Runs that only they hold are not taken back. A retry also names
   * the peers whose runs the revert has turned out to lack. For `{run, clause}` on an offline laptop: those where its own
   * run may have gone on.
   */
  unreachable?: string[];
  /**
   * The document's version, which the offsets refer to.
   */
  version: string;
}
export interface Revoked {
  /**
   * The token's author, or the spellings of the named author that peers have seen write or sign in. If there is
   * none, the ID or name may be wrong, and nothing that is in use is known to have been revoked.
   */
  authors: string[];
  /**
   * It is on the disks of two machines.
   */
  saved: boolean;
  /**
   * Empty where an author was named.
   */
  token_id: string;
  /**
   * The machines with a server that has not confirmed it. One that is cut off honours the token until it hears.
   */
  unconfirmed: string[];
  /**
   * Where an author was named: tokens that are dated after this still work.
   */
  until_ms: number | null;
}
export interface RunAccepted {
  review: Review;
  saved: boolean;
  version: string;
}
export interface RunClosed {
  /**
   * The first and the last change that hold edits. Null if there are none.
   */
  first: string | null;
  last: string | null;
  /**
   * The reverts that hold some or all of this run now.
   */
  reverted_by: Signed[];
  run: string;
  saved: boolean;
}
export interface RunList {
  /**
   * The `cursor` of the next page. Null on the last.
   */
  next: string | null;
  runs: RunInfo[];
}
export interface RunOpened {
  run: string;
  saved: boolean;
  /**
   * The document's present version, which can be the first edit's `base`.
   */
  version: string;
}
export interface Settled {
  /**
   * Not empty if a concurrent reviewer decided otherwise, and their decision stands.
   */
  outvoted?: Outvoted[];
  overruled_by?: Revert;
  /**
   * Names the settlement among the reverts, for its undo.
   */
  revert: string;
  saved: boolean;
  version: string;
}
export interface Shared {
  /**
   * Who can open the document now. Null for everyone with a token.
   */
  authors: string[] | null;
  revision: string;
  saved: boolean;
  /**
   * Added names that no peer has seen write or sign in. They may be misspelt.
   */
  unknown: string[];
  version: string;
}
/**
 * An OpenAPI 3.1 document.
 */
export interface Spec {}
/**
 * The progress and the report of a sweep, over the documents that the caller may read.
 */
export interface Sweep {
  /**
   * Every peer was asked, and no document is `pending`, `failed` or unsaved, or has work that is `unsure`.
   */
  complete: boolean;
  docs: SweptDoc[];
  /**
   * For a dry run, and where work is `unsure`: pass this as `previewed`.
   */
  preview?: string;
  /**
   * Names the sweep on every peer, also after restarts. Null for a dry run.
   */
  sweep: string | null;
  /**
   * Peers that did not answer. Resume the sweep to cover a document that only they hold.
   */
  unreachable: string[];
}
export interface SweptDoc {
  /**
   * What is saved of that. Pass it as `after`, like a write's `Retract-After`, to read no text from before it.
   */
  after?: string;
  doc: string;
  /**
   * How many edits `runs` hold.
   */
  edits: number;
  error: Failure | null;
  kept: Kept[];
  /**
   * The author's own reverts, settlements and undos, which are cancelled.
   */
  lifts: string[];
  /**
   * This document's revert, which can also be read or undone alone.
   */
  revert: string | null;
  runs: string[];
  saved: boolean;
  /**
   * What a reviewer has to decide there, as in a revert's report.
   */
  spots: Spot[];
  state: SweptState;
  title: string;
  /**
   * It stays until a resume says whether to take it.
   */
  unsure: Unsure[];
}
/**
 * Work that the sweep did not see, and that may have been on the peers that it could not reach. So it may be earlier or later.
 */
export interface Unsure {
  edits: number;
  /**
   * A run, or if `is_revert` a revert, a settlement or an undo.
   */
  id: string;
  is_revert: boolean;
  /**
   * A run's label, or a revert's reason.
   */
  label: string;
  /**
   * By the clock of the peer that took it.
   */
  started_ms: number;
}
export interface TokenChecked {
  /**
   * As far as this peer has heard.
   */
  revoked: boolean;
}
export interface TokenCreated {
  author: string;
  expires_ms: number;
  saved: boolean;
  /**
   * No list shows it again.
   */
  token: string;
  token_id: string;
  unconfirmed: string[];
}
export interface TokenList {
  /**
   * Those that the caller has made and that still work, newest first.
   */
  tokens: AgentToken[];
}
export interface AgentToken {
  author: string;
  expires_ms: number;
  issued_ms: number;
  matter: string | null;
  token_id: string;
}
export interface UserList {
  next: string | null;
  /**
   * By name.
   */
  users: User[];
}
export interface User {
  disabled: boolean;
  /**
   * Null for someone who was disabled without ever having signed in.
   */
  first_signed_in_ms: number | null;
  name: string;
}
/**
 * The latest named first.
 */
export interface VersionList {
  next: string | null;
  versions: NamedVersion[];
}
export interface VersionNamed {
  /**
   * The version that has the name.
   */
  at: string;
  name: string;
  saved: boolean;
  /**
   * One that holds the naming, for a later call's `after`.
   */
  version: string;
}

/** A reply that is no error has all the fields of one of these. */
export const SHAPES = [
  ["author", "kind"],
  ["authors", "revision"],
  ["authors", "saved"],
  ["base", "version"],
  ["change", "run"],
  ["comment", "version"],
  ["doc", "title"],
  ["docs", "next"],
  ["docs"],
  ["hunks"],
  ["id", "title"],
  ["id", "version"],
  ["matter", "members"],
  ["matter", "name"],
  ["matters", "next"],
  ["name", "at"],
  ["peers", "given_up"],
  ["peers", "unreachable"],
  ["ready", "peers"],
  ["revert", "change"],
  ["revert", "state"],
  ["reverts", "next"],
  ["review", "version"],
  ["revoked"],
  ["run", "author"],
  ["run", "first"],
  ["run", "version"],
  ["runs", "next"],
  ["safe", "uncounted"],
  ["since", "version"],
  ["sweep", "complete"],
  ["token", "token_id"],
  ["token_id", "authors"],
  ["tokens"],
  ["users", "next"],
  ["version", "clause"],
  ["version", "comments"],
  ["version", "matches"],
  ["version", "paragraphs"],
  ["version", "places"],
  ["version", "run"],
  ["version", "saved"],
  ["version", "since"],
  ["version", "stretches"],
  ["version", "title"],
  ["versions", "next"],
];
