//! All copies sorted by kind and by time, so that a status, a list or a chore need not look at each.
//!
//! A peer has few kinds however many documents it has, since those with the same homes are nearly all alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::catalog::CopyRole;
use crate::growth::Growth;
use crate::knowledge::Condition;
use crate::placement::Peers;
use crate::replica::Replica;
use crate::roster::Roster;
use crate::{DocId, Node, PeerId, Stage, Tenure, fold_name};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Kind {
    pub condition: Condition,
    pub role: CopyRole,
    /// Zero until the document's first change is here.
    pub replicas: u8,
    pub has_loss: bool,
    pub has_pins: bool,
    /// This peer is seated, in a list without a gap.
    pub can_confirm: bool,
    pub homes: Peers,
    /// Without their numbers.
    seats: SmallVec<[Tenure; 4]>,
}

impl Kind {
    fn of(replica: &Replica) -> Self {
        let Replica { summary, standing, .. } = replica;
        let seated = summary.tenures.iter().filter(|it| it.stage == Stage::Seated);
        Self {
            condition: replica.state.condition(),
            role: replica.role,
            replicas: summary.replicas,
            has_loss: summary.has_loss,
            has_pins: !summary.pins.is_empty(),
            can_confirm: standing.is_seated && !standing.has_gap,
            homes: Peers::from_slice(replica.homes()),
            seats: seated.map(|it| Tenure { number: 0, ..*it }).collect(),
        }
    }

    pub fn is_created(&self) -> bool {
        self.replicas > 0
    }

    pub fn seats(&self, roster: &Roster, peer: PeerId) -> bool {
        self.seats.iter().any(|it| it.peer == peer && Some(it.cluster) == roster.cluster && !it.is_lost(roster))
    }
}

/// Where a copy is in the census.
#[derive(Default)]
struct Filing {
    kind: Option<Arc<Kind>>,
    changed_ms: u64,
    grown_ms: u64,
    is_open_record: bool,
}

#[derive(Default)]
pub(crate) struct Census {
    filings: BTreeMap<DocId, Filing>,
    kinds: BTreeMap<Arc<Kind>, BTreeSet<DocId>>,
    by_change: BTreeSet<(u64, DocId)>,
    by_growth: BTreeSet<(u64, DocId)>,
    /// Whoever has written in a copy that this process has held, with their folded name.
    pub authors: BTreeMap<String, String>,
    /// While a search goes on: the copies that were filed since it began.
    pub refiled: Option<BTreeSet<DocId>>,
    /// For [`Node::poll_open_record`].
    opened_records: BTreeSet<DocId>,
}

impl Census {
    #[inline]
    pub fn follow(&mut self, doc: DocId, replica: &mut Replica) {
        if replica.filed_as != Some(replica.state.condition()) {
            self.file(doc, replica);
        }
    }

    #[cold]
    fn file(&mut self, doc: DocId, replica: &mut Replica) {
        replica.filed_as = Some(replica.state.condition());
        let (kind, summary) = (Kind::of(replica), &replica.summary);
        let filing = self.filings.entry(doc).or_default();
        let grown_ms = summary.growth().map_or(0, Growth::latest_ms);
        for (index, filed_ms, ms) in [
            (&mut self.by_change, &mut filing.changed_ms, summary.changed_ms),
            (&mut self.by_growth, &mut filing.grown_ms, grown_ms),
        ] {
            if filing.kind.is_none() || *filed_ms != ms {
                index.remove(&(std::mem::replace(filed_ms, ms), doc));
                index.insert((ms, doc));
            }
        }
        if filing.kind.as_deref() != Some(&kind) {
            leave_kind(&mut self.kinds, doc, filing);
            let kind =
                self.kinds.get_key_value(&kind).map_or_else(|| Arc::new(kind.clone()), |(known, _)| known.clone());
            self.kinds.entry(kind.clone()).or_default().insert(doc);
            filing.kind = Some(kind);
        }
        if !std::mem::replace(&mut filing.is_open_record, summary.is_open_record()) && filing.is_open_record {
            self.opened_records.insert(doc);
        }
        for (name, _) in &summary.authors {
            if !self.authors.contains_key(name) {
                self.authors.insert(name.clone(), fold_name(name));
            }
        }
        self.refiled.iter_mut().for_each(|refiled| _ = refiled.insert(doc));
    }

    pub fn remove(&mut self, doc: DocId) {
        let Some(filing) = self.filings.remove(&doc) else { return };
        leave_kind(&mut self.kinds, doc, &filing);
        self.by_change.remove(&(filing.changed_ms, doc));
        self.by_growth.remove(&(filing.grown_ms, doc));
    }

    pub fn kinds(&self) -> impl Iterator<Item = (&Kind, &BTreeSet<DocId>)> {
        self.kinds.iter().map(|(kind, docs)| (&**kind, docs))
    }

    pub fn count(&self, test: impl Fn(&Kind) -> bool) -> u64 {
        self.kinds().filter(|(kind, _)| test(kind)).map(|(_, docs)| docs.len() as u64).sum()
    }

    /// By kind, and only then by ID.
    pub fn documents(&self, test: impl Fn(&Kind) -> bool) -> impl Iterator<Item = DocId> {
        self.kinds().filter(move |(kind, _)| test(kind)).flat_map(|(_, docs)| docs).copied()
    }

    /// With their `changed_ms`.
    pub fn newest_first(&self) -> impl Iterator<Item = (u64, DocId)> {
        self.by_change.iter().rev().copied()
    }

    /// Of the copies that are not in memory, all that may have grown after this time of the cluster's. Some others too.
    pub fn grown_after(&self, at_ms: u64) -> impl Iterator<Item = DocId> {
        self.by_growth.iter().rev().take_while(move |(grown_ms, _)| *grown_ms > at_ms).map(|(_, doc)| *doc)
    }

    pub fn assert_invariants<'a>(&self, copies: impl Iterator<Item = (&'a DocId, &'a Replica)>) {
        let mut count = 0;
        for (doc, replica) in copies {
            count += 1;
            assert_eq!(self.filings[doc].kind.as_deref(), Some(&Kind::of(replica)), "{doc} is misfiled");
            assert_eq!(self.filings[doc].changed_ms, replica.summary.changed_ms);
            let grown_ms = replica.summary.growth().filter(|_| replica.loaded.is_none()).map(Growth::latest_ms);
            assert!(grown_ms <= Some(self.filings[doc].grown_ms));
        }
        assert_eq!([self.count(|_| true) as usize, self.by_change.len(), self.by_growth.len()], [count; 3]);
    }
}

impl Node {
    /// Tells once of each [open record](crate::Summary::is_open_record) that this process comes to hold.
    pub fn poll_open_record(&mut self) -> Option<DocId> {
        self.agenda.census.opened_records.pop_first()
    }
}

fn leave_kind(kinds: &mut BTreeMap<Arc<Kind>, BTreeSet<DocId>>, doc: DocId, filing: &Filing) {
    let Some(kind) = &filing.kind else { return };
    let docs = kinds.get_mut(kind).expect("a filed copy is among its kind");
    docs.remove(&doc);
    if docs.is_empty() {
        kinds.remove(kind);
    }
}
