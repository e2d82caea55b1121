//! One key, one change: every change that any peer hands its store is held against all that any has before.
//! A revert, an undo or a settlement may have copies, which must count as one.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::{DocId, MIN_REPLICAS, attribute};
use retract_text::{Change, ChangeId, Document, Key, KeyName, RunId, Signature};

use crate::calls::Request;
use crate::world::World;

/// The keys that clients have sent.
#[derive(Default)]
pub(crate) struct Carriers {
    sent: BTreeMap<(DocId, KeyName), Sent>,
    /// Each document's first lists of holders, by those that they seat.
    first_lists: BTreeMap<DocId, BTreeMap<Vec<String>, ChangeId>>,
}

#[derive(Default)]
struct Sent {
    key: String,
    change: Option<ChangeId>,
    logged_by: BTreeSet<usize>,
    voters: BTreeSet<usize>,
    may_double: bool,
    is_step: bool,
}

impl World {
    /// A run may be opened twice, and a sweep's reverts have keys of their own.
    pub fn note_key(&mut self, author: &str, request: &Request) {
        let opens_a_run = request.path.split('?').next().is_some_and(|call| call.ends_with("/runs"));
        if let (Some(doc), Some(key), false) = (request.doc, request.body["key"].as_str(), opens_a_run) {
            let sent = self.carriers.sent.entry((doc, Key::new(author, key, b"").name())).or_default();
            (sent.key, sent.is_step) = (key.to_owned(), request.is_step());
        }
    }

    /// For a replica that has everything.
    pub fn audit_copies_of_steps(&mut self, peer: usize, doc: DocId) {
        let judge = |document: &mut Document| {
            let steps = document.reverts().filter(|step| document.names_of(*step).len() > 1);
            Vec::from_iter(steps.map(|step| (step, copy_that_outlasts(document, step), misdeed(document, step))))
        };
        // The quick set fails if a count stays at 0.
        self.count("copies of steps judged", 0);
        for (step, copy, misdeed) in self.look(peer, doc, judge).into_iter().flatten() {
            self.count("copies of steps judged", 1);
            if let Some(misdeed) = misdeed {
                self.fail(format!("in {doc}, {step} {misdeed}"));
            }
            if let Some(copy) = copy {
                self.fail(format!("in {doc} on p{peer}, {copy} has an effect once its copy {step} is undone"));
            }
        }
    }

    /// A memo begins with its format, its document and its key.
    pub fn note_vote(&mut self, peer: usize, memo: &[u8]) {
        let case = memo.get(1..).and_then(<[u8]>::split_first_chunk);
        let case = case.and_then(|(doc, rest)| Some((DocId(*doc), *rest.first_chunk()?)));
        if let Some(sent) = case.and_then(|case| self.carriers.sent.get_mut(&case)) {
            sent.voters.insert(peer);
        }
    }

    /// Disks that are put back excuse only the keys which they had logged or voted on, and whose changes have yet to spread.
    pub fn allow_copies_of_keys_on(&mut self, peers: &[usize]) {
        for sent in self.carriers.sent.values_mut().filter(|sent| sent.logged_by.len() < MIN_REPLICAS) {
            sent.may_double |= peers.iter().any(|peer| sent.logged_by.contains(peer) || sent.voters.contains(peer));
        }
    }

    /// For a story whose caller breaks the word that it gave with `alone`.
    #[cfg(test)]
    pub fn allow_copies_of_open_keys(&mut self) {
        self.carriers.sent.values_mut().for_each(|sent| sent.may_double |= sent.logged_by.len() < MIN_REPLICAS);
    }

    /// Whether the document was created twice with different holders, and the peer has yet to hear of that.
    fn lacks_a_first_list(&self, peer: usize, doc: DocId) -> bool {
        let lists = self.carriers.first_lists.get(&doc).filter(|lists| lists.len() > 1);
        lists.is_some_and(|lists| !self.peers[peer].durable(doc).holds(&lists.values().map(|it| it.head()).collect()))
    }

    pub fn audit_carriers(&mut self, peer: usize, doc: DocId, changes: &[Vec<u8>]) {
        for change in changes.iter().filter_map(|bytes| Change::decode(bytes).ok()) {
            let Ok(label) = change.label() else { continue };
            let is_seat = |name: &String| name.starts_with(attribute::HOLDER) && name.ends_with("/seated");
            let seats = Vec::from_iter(label.attributes.into_iter().map(|(name, _)| name.to_owned()).filter(is_seat));
            if seats.len() > 1 {
                self.carriers.first_lists.entry(doc).or_default().entry(seats).or_insert(change.id());
            }
            let Some(key) = label.key else { continue };
            let is_apart = self.lacks_a_first_list(peer, doc);
            let Some(sent) = self.carriers.sent.get_mut(&(doc, key.name())) else { continue };
            sent.may_double |= is_apart && sent.change != Some(change.id());
            sent.logged_by.insert(peer);
            let (first, second) = (*sent.change.get_or_insert(change.id()), change.id());
            if first != second && !sent.may_double && !sent.is_step {
                let why = format!("p{peer} gives key {} of {doc} the change {second}, beside {first}", sent.key);
                self.fail(why);
            }
        }
    }
}

fn misdeed(document: &Document, step: RunId) -> Option<&'static str> {
    if !document.is_taken_back(step) && !document.is_step(document.copy_for_receipt(step)?.run) {
        return Some("stands, and its key's receipt says that nothing was taken back");
    }
    has_seen_a_copy(document, step).then_some("was made by a peer that held a copy of it")
}

fn has_seen_a_copy(document: &Document, step: RunId) -> bool {
    let (own, others): (Vec<ChangeId>, _) = document.copies_of(step).into_iter().partition(|copy| copy.run == step);
    let seen = || others.iter().filter(|&&other| document.includes(&own[0].into(), &other.into()) == Ok(true));
    // What stays of a copy that has given way is written anew, in its name.
    let is_heir = |other: &ChangeId| document.signature(other.run) == document.signature(step);
    seen().next().is_some() && !seen().any(is_heir)
}

/// Once a step is undone, by a client or else here, cancelling any other copy must change nothing. A redo or a take-back of
/// that undo leaves nothing to judge.
fn copy_that_outlasts(document: &Document, step: RunId) -> Option<RunId> {
    let undos_of = |step| document.reverts().filter(move |it| document.undone_by_undo(*it) == Some(step));
    let (mut copies, mut undone) = (document.names_of(step), document.clone());
    // A try that selected nothing stored only its key.
    copies.retain(|&copy| document.is_step(copy));
    let (undos, by) = (Vec::from_iter(copies.iter().copied().flat_map(undos_of)), document.signature(step)?);
    let judge = Signature { author: "judge".into(), ..by.clone() };
    if undos.is_empty() {
        undone.undo(step, &judge, None).expect("it is a step");
    } else if undos.iter().any(|&undo| undos_of(undo).next().is_some() || document.is_taken_back(undo)) {
        return None;
    }
    copies.into_iter().filter(|&copy| copy != step && undos_of(copy).next().is_none()).find(|&copy| {
        let effect = |document: &Document| {
            let settles = document.revert_info(copy).is_some_and(|it| it.settlement.is_some() && it.reverted);
            (settles, Vec::from_iter(document.beneath(copy).into_iter().map(|it| document.holders_of(it).is_empty())))
        };
        let mut without = undone.clone();
        without.cancel(copy, &judge, None).expect("it is a step");
        effect(&without) != effect(&undone)
    })
}
