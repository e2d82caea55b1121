//! What is said about a key, who votes on it, and which plan a new ballot has to carry.

use std::collections::BTreeSet;

use retract_text::{Change, Head, KeyName, Version};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::placement::Peers;
use crate::provenance::Evidence;
use crate::wire::{self, DocMessage};
use crate::{DocId, Node, Stage, Tenure};

/// Any peer may use round 0 without asking, so a holder votes in that only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u64,
    pub nonce: u64,
}

/// A keyed change with any that belong to it, such as the opening of its run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    /// As in a push.
    pub row: ByteBuf,
    pub parents: Version,
}

impl Plan {
    pub fn of(changes: &[Change]) -> Self {
        let (mut row, mut parents) = (Vec::new(), BTreeSet::new());
        for change in changes {
            wire::put_change(&mut row, change.bytes());
            parents.extend(change.label().expect("a document has just made it").parents);
        }
        parents.retain(|parent| changes.iter().all(|change| change.id().head() != *parent));
        Self { row: row.into(), parents: parents.into_iter().collect() }
    }

    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let mut row = &self.row[..];
        std::iter::from_fn(move || {
            wire::take_change(row).ok().inspect(|(_, rest)| row = rest).map(|(change, _)| change)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub ballot: Ballot,
    /// How many such votes choose the plan.
    pub quorum: usize,
    pub plan: Plan,
}

/// The proposer's list of holders, and a version that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct List {
    pub digest: u64,
    pub version: Version,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum KeyMessage {
    /// "Vote in no lower ballot." Answered by `Promise`, or like any question by one of the last three.
    Ask { ballot: Ballot, list: List },
    /// That is on the sender's disk, and this was its last vote.
    Promise { ballot: Ballot, vote: Option<Vote> },
    /// "Vote so." Answered by `Voted`. A laptop adds the proofs of the tokens that it has seen.
    Store { vote: Vote, list: List, evidence: Option<Evidence> },
    /// To the proposer and every holder: the vote is on the sender's disk, with the plan's parents.
    Voted(Ballot),
    /// The sender is bound to this other ballot.
    Outbid(Ballot),
    /// The sender has another list, at this version.
    Differs(Version),
    /// A seated holder has the key's change on disk.
    Written(Head),
}

impl KeyMessage {
    pub fn about(self, key: KeyName) -> DocMessage<'static> {
        DocMessage::Key(key, Box::new(self))
    }

    pub fn has_plan(&self) -> bool {
        matches!(self, Self::Store { .. } | Self::Promise { vote: Some(_), .. })
    }
}

/// Those who vote on a document's keys, by this peer's copy.
pub(super) struct Electorate {
    pub digest: u64,
    /// The tenures that the list does not call lost.
    pub seats: usize,
    pub quorum: usize,
    /// The servers that may answer.
    pub voters: Peers,
}

impl Node {
    pub(super) fn electorate(&self, doc: DocId) -> Electorate {
        let (tenures, mut hasher) = (self.tenures(doc), blake3::Hasher::new());
        for Tenure { peer, disk, number, stage, .. } in &tenures {
            postcard::to_io(&(peer, disk, number, *stage == Stage::Lost), &mut hasher)
                .expect("a hash takes any length");
        }
        let digest = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let seats = tenures.iter().filter(|it| it.stage != Stage::Lost).count();
        let mut voters: Peers = tenures.iter().filter(|it| !it.is_lost(&self.roster)).map(|it| it.peer).collect();
        voters.dedup();
        // Lost tenures are struck only once no plan is open, so after two losses all that are left must do.
        Electorate { digest, seats, quorum: tenures.len().saturating_sub(1).max(2).min(seats), voters }
    }
}

/// Either of two plans may have been chosen, and only a holder that has yet to answer knows which.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Tie;

/// The plan that a ballot must carry, by the last `votes` of a quorum. `unheard` seats have not answered.
pub(super) fn binding_plan<'a>(votes: &[&'a Vote], unheard: usize) -> Result<Option<&'a Plan>, Tie> {
    let lacking = |vote: &Vote| vote.quorum.saturating_sub(votes.iter().filter(|it| it.ballot == vote.ballot).count());
    if let Some(latest) = votes.iter().filter(|it| it.ballot.round > 0).max_by_key(|it| it.ballot) {
        return Ok(Some(&latest.plan));
    }
    let Some(best) = votes.iter().min_by_key(|it| (lacking(it), it.ballot)) else { return Ok(None) };
    match votes.iter().any(|it| it.plan != best.plan && lacking(it) <= unheard) {
        true => Err(Tie),
        false => Ok(Some(&best.plan)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every way in which up to seven holders can have split their first votes, with any one of them silent or none.
    #[test]
    fn a_plan_that_was_chosen_in_round_0_binds_every_later_ballot() {
        for seats in 2..=7usize {
            let quorum = (seats - 1).max(2);
            let vote = |nonce: u64| {
                let plan = Plan { row: vec![nonce as u8].into(), parents: Version::default() };
                Vote { ballot: Ballot { round: 0, nonce }, quorum, plan }
            };
            let choices = [None, Some(vote(1)), Some(vote(2)), Some(vote(3))];
            for split in 0..4usize.pow(seats as u32) {
                let cast = Vec::from_iter((0..seats).map(|seat| choices[split >> (2 * seat) & 3].as_ref()));
                let chosen = cast
                    .iter()
                    .flatten()
                    .find(|it| cast.iter().flatten().filter(|other| other == it).count() >= quorum);
                for silent in (0..=seats).filter(|&silent| silent == seats || seats > quorum) {
                    let heard = Vec::from_iter((0..seats).filter(|&seat| seat != silent).filter_map(|seat| cast[seat]));
                    match binding_plan(&heard, usize::from(silent < seats)) {
                        Ok(plan) => assert!(chosen.is_none_or(|it| plan == Some(&it.plan)), "{cast:?} but {silent}"),
                        Err(Tie) => assert!(seats == 3 && silent < seats, "{cast:?} waits without cause"),
                    }
                }
            }
        }
    }
}
