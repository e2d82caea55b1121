//! A replicated text in which anyone can take back one author's run of edits. No I/O, clocks or randomness.

#[allow(dead_code)]
mod codec;
mod error;
mod ids;
mod requests;
mod views;

pub use error::Error;
pub use ids::{ChangeId, Hash, Head, RunId, Version};
pub use requests::*;
pub use surface::*;
pub use views::*;

/// The engine's public surface. The bodies are being written.
#[allow(unused_variables)]
mod surface {
    use super::*;

    /// One change in its canonical encoding. The same bytes go to the log and to other peers.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Change(Vec<u8>);

    impl Change {
        /// Checks the encoding and works out the name from the bytes.
        pub fn decode(bytes: &[u8]) -> Result<Change, Error> {
            unimplemented!()
        }
        pub fn id(&self) -> ChangeId {
            unimplemented!()
        }
        pub fn bytes(&self) -> &[u8] {
            unimplemented!()
        }
    }

    /// The changes that another replica lacks, parents first. Stays valid while the same `Document` value grows.
    #[derive(Clone, Debug)]
    pub struct Backlog(());

    impl Backlog {
        pub fn is_empty(&self) -> bool {
            unimplemented!()
        }
    }

    /// One replica of one document. `Send + Sync + Clone`. Reads that look at another state take `&mut self`.
    #[derive(Clone, Default)]
    pub struct Document(());

    impl Document {
        pub fn new() -> Self {
            Self(())
        }

        /// The first change: a run that holds the imported text and the first attributes (title, replicas, ...).
        /// Its name is a function of the arguments alone, so give it a fixed time, origin and nonce to make a retry
        /// elsewhere build the same change, then `close_run` with the real time.
        pub fn create(
            &mut self,
            signature: &Signature,
            text: &str,
            attributes: &[(&str, &str)],
            key: Option<Key>,
        ) -> Result<Written, Error> {
            unimplemented!()
        }
        /// Whether the first change has arrived. A run's opening has no parents, so it can arrive earlier.
        pub fn is_created(&self) -> bool {
            unimplemented!()
        }
        /// The run is `written.id.run`. Any `base`, also one older than the run, serves its first edit.
        pub fn open_run(&mut self, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
            unimplemented!()
        }
        /// Closing a closed run is a retry.
        pub fn close_run(&mut self, run: RunId, time_ms: u64) -> Result<Written, Error> {
            unimplemented!()
        }
        /// A retry, by key or by equal content, succeeds even after the run was closed or taken back.
        /// Splices that change nothing still make a change, with no patches.
        pub fn edit(&mut self, edit: &Edit) -> Result<Written, Error> {
            unimplemented!()
        }
        pub fn undo_own(&mut self, undo: &OwnUndo) -> Result<Written, Error> {
            unimplemented!()
        }
        /// The revert is `written.id.run`.
        pub fn revert(
            &mut self,
            selection: &Selection,
            signature: &Signature,
            key: Option<Key>,
        ) -> Result<Written, Error> {
            unimplemented!()
        }
        pub fn undo(&mut self, revert: RunId, signature: &Signature, key: Option<Key>) -> Result<Written, Error> {
            unimplemented!()
        }
        /// Named values beside the text. The write with the highest Lamport time wins.
        pub fn set_attributes(
            &mut self,
            attributes: &[(&str, &str)],
            signature: &Signature,
            key: Option<Key>,
        ) -> Result<Written, Error> {
            unimplemented!()
        }
        /// The change that already used this key, or `Error::KeyReused`. Every write checks this itself; call it
        /// first where preparing the write could fail on a retry, as matching a quote does.
        pub fn written_with(&self, key: Key) -> Result<Option<ChangeId>, Error> {
            unimplemented!()
        }

        /// Applies a change from a peer or the log. `Error::Missing` names a parent to wait for; nothing is queued here.
        pub fn receive(&mut self, change: &Change) -> Result<Received, Error> {
            unimplemented!()
        }
        pub fn version(&self) -> Version {
            unimplemented!()
        }
        pub fn holds(&self, version: &Version) -> bool {
            unimplemented!()
        }
        /// Whether all of `inner` is in `outer`. Costs in proportion to the changes since the older of them.
        pub fn includes(&self, outer: &Version, inner: &Version) -> Result<bool, Error> {
            unimplemented!()
        }
        /// How many operations this replica holds. Grows with every change.
        pub fn operations(&self) -> u64 {
            unimplemented!()
        }
        /// The heads, and older changes at doubling distances: enough for another replica to find what this one lacks.
        pub fn landmarks(&self) -> Vec<Head> {
            unimplemented!()
        }
        /// Every change here that is not among `known` or their ancestors. Unknown heads are ignored.
        pub fn backlog(&self, known: &[Head]) -> Backlog {
            unimplemented!()
        }
        /// Takes the next changes off a backlog: about `max_bytes`, and at least one.
        pub fn next_changes(&self, backlog: &mut Backlog, max_bytes: usize) -> Vec<Change> {
            unimplemented!()
        }

        /// The whole history and state, compressed and versioned.
        pub fn save(&self) -> Vec<u8> {
            unimplemented!()
        }
        pub fn load(bytes: &[u8]) -> Result<Document, Error> {
            unimplemented!()
        }
        /// Rehashes the whole history, replays it, and compares the result with this state.
        pub fn verify(&self) -> Result<(), Error> {
            unimplemented!()
        }
        /// An estimate in constant time, for eviction.
        pub fn memory_bytes(&self) -> usize {
            unimplemented!()
        }

        pub fn text(&self) -> String {
            unimplemented!()
        }
        pub fn size(&self) -> Size {
            unimplemented!()
        }
        /// A stretch of the present text, by scalar offsets, clamped to its end.
        pub fn slice(&self, range: std::ops::Range<usize>) -> String {
            unimplemented!()
        }
        pub fn text_at(&mut self, version: &Version) -> Result<String, Error> {
            unimplemented!()
        }
        /// How the present text differs from that at `version`.
        pub fn hunks_since(&mut self, version: &Version) -> Result<Vec<Hunk>, Error> {
            unimplemented!()
        }
        /// The present text as consecutive stretches, each with the run that wrote it.
        pub fn authorship(&self) -> Vec<(Size, RunId)> {
            unimplemented!()
        }
        pub fn attribute(&self, name: &str) -> Option<&str> {
            unimplemented!()
        }
        /// In name order.
        pub fn attributes<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
            std::iter::empty()
        }

        /// Runs of edits (not reverts), by start time and then name.
        pub fn runs(&self) -> impl DoubleEndedIterator<Item = (RunId, &Signature)> {
            std::iter::empty()
        }
        /// Who began a run or a revert. Constant time.
        pub fn signature(&self, run: RunId) -> Option<&Signature> {
            unimplemented!()
        }
        /// `Ok` if the run takes edits; otherwise `UnknownRun`, `RunClosed` or `RunReverted`. Constant time.
        pub fn check_open(&self, run: RunId) -> Result<(), Error> {
            unimplemented!()
        }
        pub fn run(&self, run: RunId) -> Option<RunInfo> {
            unimplemented!()
        }
        /// Reverts and undos, by time and then name.
        pub fn reverts(&self) -> impl DoubleEndedIterator<Item = RunId> {
            std::iter::empty()
        }
        pub fn revert_info(&self, revert: RunId) -> Option<RevertInfo> {
            unimplemented!()
        }
        /// What a revert leaves alone as things stand now. An undo's report is that of the revert it undoes.
        pub fn report(&self, revert: RunId) -> Result<Vec<Kept>, Error> {
            unimplemented!()
        }
        /// What a revert or an undo removed and restored when it was made. Costs in proportion to the changes since.
        pub fn effect(&mut self, revert: RunId) -> Result<Vec<Hunk>, Error> {
            unimplemented!()
        }
        pub fn preview(&mut self, selection: &Selection) -> Result<Preview, Error> {
            unimplemented!()
        }
        /// A run as readable passages, in document order.
        pub fn redline(&mut self, run: RunId) -> Result<Vec<Passage>, Error> {
            unimplemented!()
        }
    }
}
