//! Takes changes into a document, from other replicas and from its own writers.

use smallvec::SmallVec;

use crate::change::{Header, Place, WireOp};
use crate::checkout::{Unsettled, Watch};
use crate::codec::Reader;
use crate::history::graph::Lvs;
use crate::history::{Path, Resolver};
use crate::local::{Lv, Operation};
use crate::{Change, ChangeId, Document, Error, Key, Patches, Received};

const DAMAGED: Error = Error::Malformed("the stored state does not follow from the stored history");

/// A change whose names have been found in this replica.
pub(crate) struct Resolved<'a> {
    pub id: &'a ChangeId,
    pub path: Path,
    pub parents: &'a [Lv],
    pub key: Option<Key>,
    pub operations: &'a [Operation<'a>],
    /// Its bytes, if they do not follow from the rest.
    pub verbatim: Option<&'a [u8]>,
}

impl Document {
    /// Applies a change from a peer or the log. `Error::Missing` names a parent to wait for; nothing is queued here.
    pub fn receive(&mut self, change: &Change) -> Result<Received, Error> {
        let (id, mut reader, mut parents) = (&change.id(), Reader::new(change.bytes()), Lvs::new());
        let header = Header::read(&mut reader)?;
        let (path, edits_text, format) = match &header.place {
            Place::Opens(opening) => (Path::opening(&self.history), opening.role.edits_text(), opening.format),
            Place::Follows { prev, is_parent } => {
                if let Some(chain) = self.history.first_chain(prev.run) {
                    crate::warm::fetch_for_change(&self.history, &self.present, chain);
                }
                let (op, lv) = self.history.find_change(prev)?;
                if *is_parent {
                    parents.push(lv);
                }
                (
                    Path::after(&self.history, op),
                    self.history.chain(op.chain).edits_text,
                    self.history.chain(op.chain).format,
                )
            }
        };
        let opens = path.prev.is_none();
        if (opens || path.forks()) && self.history.find_change(id).is_ok() {
            return Ok(Received::Duplicate);
        }
        let fields =
            header.read_rest(&mut reader, |parent| self.history.find_change(parent).map(|(_, lv)| parents.push(lv)))?;
        if fields.needs_upgrade {
            return Err(Error::NeedsUpgrade);
        }
        if opens && self.history.find_run(id.run).is_ok() {
            return Err(Error::Malformed("two different changes open runs of the same name"));
        }
        if format != header.format() || (!opens && (!edits_text || parents.is_empty())) {
            return Err(Error::Malformed("a change cannot follow this one"));
        }
        let known = (self.history.targets.len(), self.history.attributes.len());
        let mut resolver = Resolver::new(&mut self.history, path, &parents, edits_text);
        let mut operations = SmallVec::<[Operation; 1]>::new();
        while !reader.is_empty() {
            match WireOp::read(&mut reader, format, (!opens).then_some(id.run))
                .and_then(|wire| resolver.operation(&wire))
            {
                Ok(operation) => operations.push(operation),
                Err(error) => {
                    self.history.forget_after(known.0, known.1);
                    return Err(error);
                }
            }
        }
        let (verbatim, mut patches) =
            ((resolver.irregular || fields.are_opaque()).then(|| change.bytes()), Patches::new());
        if let Place::Opens(opening) = header.place {
            self.history.add_run(id.run, opening);
        }
        let resolved = Resolved { id, path, parents: &parents, key: fields.key, operations: &operations, verbatim };
        self.commit(&resolved, &mut patches);
        Ok(Received::Applied(patches))
    }

    /// Applies a change that is known to be new and sound.
    pub(crate) fn commit(&mut self, resolved: &Resolved, patches: &mut Patches) {
        let Resolved { id, ref path, parents, mut key, operations, verbatim } = *resolved;
        self.history.begin(path, operations.len() as u32, parents);
        self.history.hashes.unsealed = id.hash;
        // The standing of a reviewer's choices depends on the other copies of their request.
        if let Some(key) = key.take_if(|_| !self.history.chain(path.chain).edits_text) {
            self.history.add_key(self.history.graph.len - 1, key);
        }
        let (mut watch, mut unsettled) = (Watch::patches(patches), Unsettled::new());
        for operation in operations {
            let pushed = self.history.push(path.chain, operation);
            self.present.apply(&self.history, pushed, operation, &mut unsettled, &mut watch);
        }
        self.present.finish(&self.history, unsettled, &mut watch);
        self.history.seal(path, parents, id, key, verbatim);
        self.pool.age(self.history.graph.len);
    }

    /// A new replica that has received all of this one's changes, in the same order.
    #[cold]
    pub(crate) fn replayed(&self) -> Result<Self, Error> {
        let (mut replayed, mut backlog) = (Self::new(), self.backlog(&[]));
        while !backlog.is_empty() {
            for change in self.next_changes(&mut backlog, 1 << 20) {
                replayed.receive(&Change::decode(change.bytes())?).map_err(|_| DAMAGED)?;
            }
        }
        Ok(replayed)
    }

    /// Rehashes the whole history, replays it, and compares the result with this state.
    pub fn verify(&self) -> Result<(), Error> {
        let replayed = self.replayed()?;
        let same = replayed.version() == self.version() && replayed.present.shows_as(&self.present);
        if same { Ok(()) } else { Err(DAMAGED) }
    }
}
