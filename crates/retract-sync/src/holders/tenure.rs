//! The entries of a document's list of holders.
//!
//! Each stage that a tenure reaches is an attribute of its own, `holder/CLUSTER/PEER/DISK/NUMBER/STAGE`, and the latest stage
//! counts. So no order of writes can bring a tenure back.

use retract_text::Document;
use serde::{Deserialize, Serialize};

use crate::roster::Roster;
use crate::{ClusterId, DiskId, MemberState, PeerId, attribute};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Readers ask it, and it confirms nothing yet.
    In,
    Seated,
    /// What it knew may be known to no other listed holder.
    Lost,
    Gone,
}

const STAGES: [(Stage, &str); 4] =
    [(Stage::In, "in"), (Stage::Seated, "seated"), (Stage::Lost, "lost"), (Stage::Gone, "gone")];

/// Follows a stage's name, so that it is no stage.
const ANCHORS: &str = "-anchors";

/// One spell of one disk as a holder of one document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure {
    pub cluster: ClusterId,
    pub peer: PeerId,
    pub disk: DiskId,
    /// Counts that disk's spells.
    pub number: u32,
    pub stage: Stage,
}

impl Tenure {
    pub(super) fn at(self, stage: Stage) -> Self {
        Self { stage, ..self }
    }

    pub(super) fn is_of_same_disk(&self, other: &Self) -> bool {
        (self.cluster, self.peer, self.disk) == (other.cluster, other.peer, other.disk)
    }

    pub(crate) fn is_same_spell(&self, other: &Self) -> bool {
        self.is_of_same_disk(other) && self.number == other.number
    }

    /// The list says so, or the roster does. A server that the roster lacks may only be new.
    pub(crate) fn is_lost(&self, roster: &Roster) -> bool {
        self.stage == Stage::Lost
            || roster.get(self.peer).is_some_and(|it| it.state == MemberState::Left || it.disk != self.disk)
    }

    pub(super) fn name(&self) -> String {
        let Self { cluster: ClusterId(cluster), peer, disk: DiskId(disk), number, stage } = self;
        format!("{}{cluster:x}/{peer}/{disk:x}/{number}/{}", attribute::HOLDER, STAGES[*stage as usize].1)
    }

    /// The tenure that any attribute of a list is about.
    pub(crate) fn of_attribute(name: &str, value: &str) -> Option<Self> {
        Self::parse(if value.is_empty() { name } else { name.strip_suffix(ANCHORS)? })
    }

    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(attribute::HOLDER)?.split('/');
        let mut next_hex = || u64::from_str_radix(parts.next()?, 16).ok();
        let (cluster, peer, disk) = (ClusterId(next_hex()?), PeerId(next_hex()?), DiskId(next_hex()?));
        let (number, stage) = (parts.next()?.parse().ok()?, parts.next()?);
        Some(Self { cluster, peer, disk, number, stage: STAGES.iter().find(|(_, name)| *name == stage)?.0 })
    }
}

/// The attribute by which a newly seated holder says that every plan which was chosen without some of these tenures in its
/// list is written, and that this change builds on it.
pub(super) fn anchoring(own: Tenure, listed: &[Tenure]) -> (String, String) {
    (format!("{}{ANCHORS}", own.name()), Vec::from_iter(listed.iter().map(Tenure::name)).join(" "))
}

/// The tenures of each [`anchoring`].
pub(crate) fn anchors(document: &Document) -> impl Iterator<Item = Vec<Tenure>> {
    let all = document.attributes(attribute::HOLDER).filter(|(name, _)| name.ends_with(ANCHORS));
    all.filter_map(|(name, listed)| {
        let own = Tenure::of_attribute(name, listed)?;
        Some(listed.split(' ').filter_map(Tenure::parse).filter(|it| it.cluster == own.cluster).collect())
    })
}

/// Every stage that any tenure has reached.
pub(crate) fn all_stages(document: &Document) -> impl Iterator<Item = Tenure> {
    document.attributes(attribute::HOLDER).filter_map(|(name, _)| Tenure::parse(name))
}

/// The tenures that are not gone, in order.
pub(crate) fn read_tenures(document: &Document) -> Box<[Tenure]> {
    let mut all = Vec::from_iter(all_stages(document));
    all.sort_unstable();
    let tenures = all.chunk_by(Tenure::is_same_spell);
    tenures.filter_map(<[Tenure]>::last).filter(|latest| latest.stage != Stage::Gone).copied().collect()
}
