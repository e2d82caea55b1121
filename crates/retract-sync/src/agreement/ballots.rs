//! What is said about a key, and which plan a new ballot has to carry.

use std::collections::BTreeSet;

use retract_text::{Change, Head, KeyName, Version};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::PeerId;
use crate::provenance::Evidence;
use crate::wire::{self, DocMessage};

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
    /// Unused. It keeps its place in stored votes and in messages.
    pub pair: Option<[PeerId; 2]>,
    /// No other holder is sent it.
    pub asked: Vec<PeerId>,
    pub plan: Plan,
}

impl Vote {
    pub fn is_chosen_by(&self, has_voted: impl Fn(&PeerId) -> bool) -> bool {
        self.asked.iter().filter(|peer| has_voted(peer)).count() >= self.quorum
    }
}

/// The proposer's list of holders, and a version that has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct List {
    pub digest: u64,
    pub version: Version,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum KeyMessage {
    /// "Vote in no lower ballot." Answered by `Promise`, or like any question by `Outbid`, `Differs` or `Written`.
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
    /// The sender's ballot is slow, and not abandoned.
    Working(Ballot),
}

impl KeyMessage {
    pub fn about(self, key: KeyName) -> DocMessage<'static> {
        DocMessage::Key(key, Box::new(self))
    }

    pub fn plan(&self) -> Option<&Plan> {
        match self {
            Self::Store { vote, .. } | Self::Promise { vote: Some(vote), .. } => Some(&vote.plan),
            _ => None,
        }
    }
}

/// Either of two plans may have been chosen, and only a holder that has yet to answer knows which.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Tie;

/// The plan that a ballot must carry, by the last votes that a quorum has `cast`. The other holders are `unheard`.
pub(super) fn binding_plan<'a>(cast: &[(PeerId, &'a Vote)], unheard: &[PeerId]) -> Result<Option<&'a Plan>, Tie> {
    let votes = || cast.iter().map(|(_, vote)| *vote);
    if let Some(latest) = votes().filter(|it| it.ballot.round > 0).max_by_key(|it| it.ballot) {
        return Ok(Some(&latest.plan));
    }
    let may_be_chosen = |vote: &&Vote| {
        let has_cast = |peer: &PeerId| cast.iter().any(|(voter, it)| voter == peer && it.ballot == vote.ballot);
        vote.is_chosen_by(|peer| has_cast(peer) || unheard.contains(peer))
    };
    let mut candidates = votes().filter(may_be_chosen);
    let Some(first) = candidates.next().or(votes().next()) else { return Ok(None) };
    if candidates.any(|other| other.plan != first.plan) { Err(Tie) } else { Ok(Some(&first.plan)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vote(nonce: u64, holders: u64) -> Vote {
        let plan = Plan { row: vec![nonce as u8].into(), parents: Version::default() };
        let (quorum, asked) = ((holders as usize - 1).max(2), (0..holders).map(PeerId).collect());
        Vote { ballot: Ballot { round: 0, nonce }, quorum, pair: None, asked, plan }
    }

    /// Every way in which up to seven holders can have split their first votes, with any one of them silent or none.
    #[test]
    fn a_plan_that_was_chosen_in_round_0_binds_every_later_ballot() {
        for holders in 2..=7 {
            let choices = [None, Some(vote(0, holders)), Some(vote(1, holders)), Some(vote(2, holders))];
            for split in 0..4usize.pow(holders as u32) {
                let cast = |holder: u64| choices[split >> (2 * holder) & 3].as_ref();
                let is_chosen = |vote: &&Vote| vote.is_chosen_by(|peer| cast(peer.0) == Some(*vote));
                let chosen = Vec::from_iter(choices.iter().flatten().filter(is_chosen));
                assert!(chosen.len() <= 1, "{chosen:?}");
                for silent in (0..=holders).filter(|&silent| silent == holders || holders > 2) {
                    let heard = (0..holders).filter(|&it| it != silent);
                    let heard = Vec::from_iter(heard.filter_map(|it| Some((PeerId(it), cast(it)?))));
                    match binding_plan(&heard, &[PeerId(silent)]) {
                        Ok(plan) => assert!(chosen.iter().all(|it| plan == Some(&it.plan)), "{heard:?}"),
                        Err(Tie) => assert!(holders == 3 && silent < holders, "{heard:?} waits in vain"),
                    }
                }
            }
        }
    }

    #[test]
    fn nobody_waits_for_a_holder_that_was_not_asked() {
        let votes = [(PeerId(0), &vote(1, 2)), (PeerId(1), &vote(2, 2))];
        assert_eq!(binding_plan(&votes, &[PeerId(2)]), Ok(Some(&votes[0].1.plan)));
    }
}
