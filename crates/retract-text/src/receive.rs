//! Takes changes into a document, from other replicas and from its own writers.

use smallvec::SmallVec;

use crate::change::{Header, Opening, Place, WireOp};
use crate::codec::Reader;
use crate::document::RunState;
use crate::history::graph::Lvs;
use crate::history::{Path, Resolver};
use crate::local::{Lv, Operation};
use crate::state::Watch;
use crate::{Change, Document, Error, Hash, Key, Patches, Received};

/// A change whose names have been found in this replica.
pub(crate) struct Resolved<'a> {
    pub change: &'a Change,
    pub path: Path,
    pub opening: Option<Box<Opening>>,
    pub parents: &'a [Lv],
    pub key: Option<Key>,
    pub operations: &'a [Operation<'a>],
    pub irregular: bool,
}

impl Document {
    /// Applies a change from a peer or the log. `Error::Missing` names a parent to wait for; nothing is queued here.
    pub fn receive(&mut self, change: &Change) -> Result<Received, Error> {
        let mut reader = Reader::new(change.bytes());
        let header = Header::read(&mut reader)?;
        let own_run = header.place().map(|(run, _)| run);
        let mut parents = Lvs::new();
        let (path, opening) = match header.place {
            Place::Opens(opening) => (Path::opening(&self.history), Some(opening)),
            Place::Follows { prev, is_parent } => {
                let (op, lv) = self.history.find_change(&prev)?;
                parents.extend(is_parent.then_some(lv));
                (Path::after(&self.history, op), None)
            }
        };
        if (opening.is_some() || path.forks()) && self.history.find_change(&change.id()).is_ok() {
            return Ok(Received::Duplicate);
        }
        for parent in &header.parents {
            parents.push(self.history.find_change(parent)?.1);
        }
        let edits_text = opening.as_deref().unwrap_or_else(|| &self.history.run(path.run).opening).role.edits_text();
        match &opening {
            Some(_) if self.history.find_run(change.id().run).is_ok() => {
                return Err(Error::Malformed("two different changes open runs of the same name"));
            }
            None if !edits_text || parents.is_empty() => {
                return Err(Error::Malformed("a change cannot follow this one"));
            }
            _ => {}
        }
        let known = (self.history.targets.len(), self.history.attributes.len());
        let mut resolver = Resolver::new(&mut self.history, path, &parents, edits_text);
        let mut operations = SmallVec::<[Operation; 1]>::new();
        while !reader.is_empty() {
            match WireOp::read(&mut reader, own_run).and_then(|wire| resolver.operation(&wire)) {
                Ok(operation) => operations.push(operation),
                Err(error) => {
                    self.history.forget_after(known.0, known.1);
                    return Err(error);
                }
            }
        }
        let (irregular, key) = (resolver.irregular, header.key);
        let resolved = Resolved { change, path, opening, parents: &parents, key, operations: &operations, irregular };
        Ok(Received::Applied(self.commit(resolved, self.trails)))
    }

    /// Applies a change that is known to be new and sound.
    #[inline]
    pub(crate) fn commit(&mut self, resolved: Resolved, absent: bool) -> Patches {
        let Resolved { change, path, opening, parents, key, operations, irregular } = resolved;
        if let Some(opening) = opening {
            self.history.add_run(change.id().run, *opening);
            self.runs.push(RunState::default());
        }
        self.begin(&path, operations.len() as u32, parents, change.id().hash);
        if absent {
            self.leave_absent(&path);
        }
        let mut watch = if self.trails { Watch::Nothing } else { Watch::patches() };
        for operation in operations {
            self.apply(path.chain, operation, &mut watch);
        }
        self.history.seal(&path, change, key, irregular);
        watch.into_patches()
    }

    #[inline]
    pub(crate) fn begin(&mut self, path: &Path, count: u32, parents: &[Lv], hash: Hash) {
        if path.chain as usize == self.history.chains.len() {
            self.history.add_chain(path.run, path.prev, path.n);
            self.tree.add_chain(path.chain);
        }
        self.history.begin(path, count, parents, hash);
        self.trail.age(self.history.graph.len);
    }

    /// Rehashes the whole history, replays it, and compares the result with this state.
    pub fn verify(&self) -> Result<(), Error> {
        const DAMAGED: Error = Error::Malformed("the stored state does not follow from the stored history");
        let (mut replayed, mut backlog) = (Self::new(), self.backlog(&[]));
        while !backlog.is_empty() {
            for change in self.next_changes(&mut backlog, 1 << 20) {
                replayed.receive(&Change::decode(change.bytes())?).map_err(|_| DAMAGED)?;
            }
        }
        let slots = |document: &'_ Self| {
            let fragments = document.tree.fragments();
            let mut spans: Vec<_> = fragments.map(|fragment| (fragment.slots, fragment.visible())).collect();
            spans.dedup_by(|next, last| last.1 == next.1 && last.0.join(next.0));
            spans
        };
        if replayed.version() == self.version() && slots(&replayed) == slots(self) { Ok(()) } else { Err(DAMAGED) }
    }
}
