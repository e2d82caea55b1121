//! What is said about a key, who votes on it, and which plan a new ballot has to carry.

use std::collections::BTreeSet;

use retract_text::{Change, Head, KeyName, Version};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::placement::Peers;
use crate::provenance::Evidence;
use crate::wire::{self, DocMessage};
use crate::{DocId, Node, PeerId, Stage, Tenure};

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
    /// No other holder is sent it.
    pub asked: Vec<PeerId>,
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

/// The plan that a ballot must carry, by the last `votes` of a quorum. The other holders are `unheard`.
pub(super) fn binding_plan<'a>(votes: &[&'a Vote], unheard: &[PeerId]) -> Result<Option<&'a Plan>, Tie> {
    if let Some(latest) = votes.iter().filter(|it| it.ballot.round > 0).max_by_key(|it| it.ballot) {
        return Ok(Some(&latest.plan));
    }
    let may_be_chosen = |vote: &&&Vote| {
        let known = votes.iter().filter(|it| it.ballot == vote.ballot).count();
        known + vote.asked.iter().filter(|peer| unheard.contains(peer)).count() >= vote.quorum
    };
    let mut candidates = votes.iter().filter(may_be_chosen);
    let Some(first) = candidates.next().or(votes.first()) else { return Ok(None) };
    if candidates.any(|other| other.plan != first.plan) { Err(Tie) } else { Ok(Some(&first.plan)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vote(nonce: u64, holders: u64) -> Vote {
        let plan = Plan { row: vec![nonce as u8].into(), parents: Version::default() };
        let (quorum, asked) = ((holders as usize - 1).max(2), (0..holders).map(PeerId).collect());
        Vote { ballot: Ballot { round: 0, nonce }, quorum, asked, plan }
    }

    /// Every way in which up to seven holders can have split their first votes, with any one of them silent or none.
    #[test]
    fn a_plan_that_was_chosen_in_round_0_binds_every_later_ballot() {
        for holders in 2..=7 {
            let choices = [None, Some(vote(1, holders)), Some(vote(2, holders)), Some(vote(3, holders))];
            for split in 0..4usize.pow(holders as u32) {
                let cast = |holder: u64| choices[split >> (2 * holder) & 3].as_ref();
                let count = |vote: &Vote| (0..holders).filter(|&it| cast(it) == Some(vote)).count();
                let chosen = choices.iter().flatten().find(|it| count(it) >= it.quorum);
                for silent in (0..=holders).filter(|&silent| silent == holders || holders > 2) {
                    let heard = Vec::from_iter((0..holders).filter(|&it| it != silent).filter_map(cast));
                    match binding_plan(&heard, &[PeerId(silent)]) {
                        Ok(plan) => assert!(chosen.is_none_or(|it| plan == Some(&it.plan)), "{heard:?}"),
                        Err(Tie) => assert!(holders == 3 && silent < holders, "{heard:?} waits without cause"),
                    }
                }
            }
        }
    }

    #[test]
    fn nobody_waits_for_a_holder_that_was_not_asked() {
        let votes = [&vote(1, 2), &vote(2, 2)];
        assert_eq!(binding_plan(&votes, &[PeerId(2)]), Ok(Some(&votes[0].plan)));
    }
}
