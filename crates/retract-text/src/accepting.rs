//! Which edits a person has accepted.
//!
//! An acceptance, or the lifting of one, is a write of the attribute `accepted/RUN` that names some edits as a passage
//! does. An edit is accepted if it has been, and every lifting of it has been seen by a later acceptance.

use std::collections::BTreeMap;

use crate::checkout::Standing;
use crate::history::cut_of;
use crate::local::{Ops, Slots, Target};
use crate::review::without;
use crate::{AuthorKind, Document, Error, Key, Passage, RunId, Selection, Signature, Version, Written};

const ATTRIBUTES: &str = "accepted/";
const ACCEPTS: char = '+';
const LIFTS: char = '-';

/// Where a run or a passage stands with its reviewers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Review {
    Open,
    Accepted,
    TakenBack,
}

/// An acceptance or a lifting, with its edits.
type Naming = (RunId, Vec<Ops>);

/// The accepted edits of one run.
struct Accepted {
    edits: Vec<Ops>,
    /// The acceptances, oldest first.
    writes: Vec<Naming>,
}

fn overlap(edits: &[Ops], others: &[Ops]) -> bool {
    without(edits, others) != edits
}

fn attribute_name(run: RunId) -> String {
    format!("{ATTRIBUTES}{run}")
}

impl Document {
    /// Names the edits that a run had at `previewed`, or those of some of its passages. Edits that changed nothing go with any.
    pub fn edits_to_accept(
        &self,
        run: RunId,
        previewed: &Version,
        passages: Option<&[String]>,
    ) -> Result<String, Error> {
        let (history, cuts) = (&self.history, self.cuts_at(previewed)?);
        let named = match passages {
            None => history.target_ops(&Target::whole(self.find_edit_run(run)?)),
            Some(ids) => {
                self.select(&Selection::Passages { run, ids: ids.to_vec() })?;
                let is_idle = |it: &Passage| it.original == it.written && it.moved_from.is_none() && !it.contested;
                let idle = Vec::from_iter(self.passages(run)?.into_iter().filter(is_idle).map(|it| it.id));
                history.passage_edits(ids.iter().chain(&idle))?
            }
        };
        let seen = named.iter().map(|ops| Ops { end: ops.end.min(cut_of(&cuts, ops.chain)), ..*ops });
        Ok(history.passage_id(&Ops::normalize(seen.filter(|ops| ops.start < ops.end))))
    }

    /// Accepts what [`Self::edits_to_accept`] named, or lifts that.
    pub fn accept(
        &mut self,
        (run, edits): (RunId, &str),
        accepted: bool,
        signature: &Signature,
        key: Option<Key>,
    ) -> Result<Written, Error> {
        let value = format!("{}{edits}", if accepted { ACCEPTS } else { LIFTS });
        self.set_attributes(&[(&attribute_name(run), &value)], signature, key)
    }

    /// Fills in [`Passage::accepted_by`].
    pub(crate) fn with_acceptors(&self, mut passages: Vec<Passage>) -> Vec<Passage> {
        let mut known = BTreeMap::new();
        let any = self.attributes(ATTRIBUTES).next().is_some();
        for passage in passages.iter_mut().filter(|it| any && !it.reverted) {
            let edits = self.history.passage_edits([&passage.id]).unwrap_or_default();
            let Some(run) = edits.first().map(|ops| self.history.run_of(ops.chain).id) else { continue };
            let accepted = known.entry(run).or_insert_with(|| self.accepted(run));
            let latest = || accepted.writes.iter().rfind(|(_, named)| overlap(&edits, named));
            let write = without(&edits, &accepted.edits).is_empty().then(latest).flatten();
            passage.accepted_by = write.and_then(|(write, _)| Some(self.signature(*write)?.author.clone()));
        }
        passages
    }

    fn accepted(&self, run: RunId) -> Accepted {
        let mut all = self.writes_of(&attribute_name(run));
        all.retain(|write| self.signature(write.run).is_some_and(|by| by.kind != AuthorKind::Agent));
        let marked = |mark: char| {
            let edits = |value: &str| self.history.passage_edits([&value.strip_prefix(mark)?.to_owned()]).ok();
            Vec::from_iter(all.iter().filter_map(|write| Some((write.run, edits(write.value)?.into_vec()))))
        };
        let writes = marked(ACCEPTS);
        let named_by = |counts: &dyn Fn(&Naming) -> bool| {
            Ops::normalize(writes.iter().filter(|it| counts(it)).flat_map(|(_, edits)| edits.iter().copied()))
        };
        let lifted = Ops::normalize(marked(LIFTS).into_iter().flat_map(|(lift, edits)| {
            without(&edits, &named_by(&|(write, named)| overlap(&edits, named) && self.has_seen(*write, lift)))
        }));
        Accepted { edits: without(&named_by(&|_| true), &lifted), writes }
    }

    /// Costs in proportion to the run if any of it has been accepted or taken back, and reads no text.
    pub fn review_of(&self, name: RunId) -> Review {
        let (history, accepted) = (&self.history, self.accepted(name));
        let Ok(run) = self.find_edit_run(name) else { return Review::Open };
        if accepted.edits.is_empty() && self.held_parts(run).all(|part| part.own) {
            return Review::Open;
        }
        let edits = self.view().edits_in(&Target::whole(run));
        let standings = edits.iter().flat_map(|&ops| self.present.standings_of(ops));
        let in_effect = Ops::normalize(standings.filter(|it| it.0 == Standing::InEffect).map(|it| it.1));
        let work = |edits: &[Ops]| {
            let (mut written, mut deleted) = (Vec::new(), Vec::new());
            for same in edits.chunk_by(|a, b| a.chain == b.chain) {
                history.chain(same[0].chain).add_work(same, &mut written, &mut deleted);
            }
            [written, deleted].map(Slots::normalize)
        };
        let ([own, _], [_, erased]) = (work(&edits), work(&in_effect));
        // What a run has typed and erased again is in no passage.
        let matter = |edits: &[Ops]| {
            let [written, deleted] = work(edits);
            !without(&written, &erased).is_empty() || !without(&deleted, &own).is_empty()
        };
        match (matter(&without(&in_effect, &accepted.edits)), matter(&in_effect)) {
            (true, _) => Review::Open,
            (false, true) => Review::Accepted,
            (false, false) if self.held_parts(run).all(|part| part.own) => Review::Accepted,
            (false, false) => Review::TakenBack,
        }
    }

    /// The accepted passages that a revert would take back, run by run.
    pub fn accepted_among(&self, selection: &Selection) -> Result<Vec<Vec<Passage>>, Error> {
        let mut found = Vec::new();
        for target in self.select(selection)? {
            let run = self.history.run(target.run).id;
            let (accepted, selected) = (self.accepted(run), Ops::normalize(self.history.target_ops(&target)));
            if overlap(&selected, &accepted.edits) {
                let mut passages = self.redline(run)?;
                passages.retain(|it| {
                    it.accepted_by.is_some()
                        && self.history.passage_edits([&it.id]).is_ok_and(|edits| overlap(&edits, &selected))
                });
                found.push(passages);
            }
        }
        Ok(found)
    }

    /// A target without its accepted edits, if it has others.
    pub(crate) fn unaccepted(&self, target: Target) -> Option<Target> {
        let accepted = self.accepted(self.history.run(target.run).id);
        if accepted.edits.is_empty() {
            return Some(target);
        }
        let edits = self.view().edits_in(&target).into_iter().map(|ops| self.history.whole_edits(ops));
        let edits = Ops::normalize(without(&Ops::normalize(edits), &accepted.edits));
        (!edits.is_empty()).then_some(Target { edits, ..target })
    }
}
