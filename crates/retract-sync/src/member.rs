//! One entry of the roster.

use serde::{Deserialize, Serialize};

use crate::wire::Stamp;
use crate::{PeerId, Release};

/// What a peer says about itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Profile {
    pub id: PeerId,
    pub name: String,
    /// Two copies on one machine count as one.
    pub machine: String,
    /// Empty where the cluster has no offices.
    pub office: String,
    /// Where other peers dial it: `HOST:PORT`, and `HOST:PORT/N` for a process's lane N after its first.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    /// Set for a laptop, which is never a home and is never dialled.
    pub owner: Option<String>,
}

impl Profile {
    /// Whether an empty folder with one of the two profiles replaces the other's.
    pub(crate) fn has_place_of(&self, other: &Self) -> bool {
        (&self.machine, &self.owner) == (&other.machine, &other.owner)
            && (self.owner.is_some() || self.address == other.address)
    }
}

/// Tells a cluster's key from its earlier ones.
pub type KeyMark = [u8; 8];

/// What a server's entry says of backups. It follows the key's mark, except in release e710879b, as a byte of
/// flags and then any addresses.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Backups {
    /// It has restored documents that may be on no other machine yet.
    pub has_restored: bool,
    /// It founded the cluster, and some of the servers that it was told to join have never answered.
    pub is_gathering: bool,
    /// Their addresses, unless they are many.
    pub awaited: Vec<String>,
}

const RESTORED: u8 = 1;
const GATHERING: u8 = 2;
/// In the same byte. See [`Member::was_put_back`].
const PUT_BACK: u8 = 4;
/// Its upper half is one less than [`Member::usable_cores`].
const CORES_SHIFT: u8 = 4;

/// Names a folder, and so also its copies. Zero for one that the first release made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(#[serde(with = "postcard::fixint::le")] pub u64);

/// One run of a peer's process. Zero where that was of the first release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    pub started_ms: u64,
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

/// Whether a server's folder knows of its present life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Start {
    /// It may not yet. The folder's last life had this nonce.
    Unstored(u64),
    #[default]
    Stored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Active,
    /// Handing its documents to others, at an operator's request.
    Draining,
    /// It holds nothing any more, or was removed while down.
    Left,
}

/// What an entry says beyond placement. Each figure only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Marks {
    /// The number of its last loss of data: being given up, or a server's new, old or damaged disk.
    pub lost: u64,
    /// Since the loss with this number, a home on another machine has confirmed each of its copies.
    pub shown: u64,
    /// Two other machines have stored this server's entry, or all that there were.
    pub is_known: bool,
    /// It was given up because no other loss was known, so the order is void if there was one.
    pub is_provisional: bool,
    /// The number that the laptops in `awaits` and `asks` have to show. A laptop's is one that it has to show again,
    /// since its folder has forgotten that it did.
    pub doubted: u64,
}

/// The last list of its visitors that a server stored in an earlier life.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PastVisitors {
    pub(crate) life: Life,
    pub(crate) stamp: Stamp,
    /// How many were struck out for having shown their copies since. It makes the shorter list the greater.
    pub(crate) shown: usize,
    pub(crate) laptops: Vec<PeerId>,
}

/// Of two entries for one peer the greater wins, so the order of the fields is the merge rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// Raised by the peer to correct its entry, and by an operator's order.
    pub incarnation: u64,
    pub state: MemberState,
    /// A neighbour could not reach it for the whole grace period.
    pub down: bool,
    /// When it first joined. Older members may hold documents that newer ones have yet to receive.
    pub joined_ms: u64,
    pub profile: Profile,
    pub disk: DiskId,
    pub life: Life,
    pub start: Start,
    /// The nonce of the last other life that this one has found in its entry.
    pub rival: u64,
    /// Set for a process that has stepped aside, with the member whose identity it had.
    pub twin_of: Option<PeerId>,
    pub marks: Marks,
    /// The laptops that it knew to be with another server when that one's life ended.
    pub awaits: Vec<PeerId>,
    /// Those that were with a server which it has lost touch with. They show their copies in case that life has ended.
    pub asks: Vec<PeerId>,
    /// For the neighbours that were away when those lives ended, and so hold older lists.
    pub past_visitors: Vec<PastVisitors>,
    /// What it last ran.
    pub release: Release,
    /// Where a server ran before it lately moved, the latest last. If this life is a twin's, the original is at one of them.
    pub former_addresses: Vec<String>,
    /// The mark of the key that it last ran under, its `Backups`, and then the fields of later releases, which
    /// this one stores and passes on unread.
    pub more: Vec<u8>,
}

impl Member {
    pub fn new(profile: Profile, joined_ms: u64) -> Self {
        let (down, disk, life, start, rival, twin_of, marks, awaits, asks, past_visitors, more) = Default::default();
        let state = MemberState::Active;
        Self {
            incarnation: 0,
            state,
            down,
            joined_ms,
            profile,
            disk,
            life,
            start,
            rival,
            twin_of,
            marks,
            awaits,
            asks,
            past_visitors,
            release: Release::default(),
            former_addresses: Vec::new(),
            more,
        }
    }

    /// It was removed without handing anything on, so what only it held is lost.
    pub fn is_given_up(&self) -> bool {
        self.state == MemberState::Left && self.down
    }

    pub(crate) fn is_provisionally_given_up(&self) -> bool {
        self.is_given_up() && self.marks.is_provisional
    }

    pub(crate) fn raised(self, step: u64) -> Self {
        Self { incarnation: self.incarnation.saturating_add(step), ..self }
    }

    /// The two differ at most as a plain restart makes them.
    pub(crate) fn is_but_for_life(&self, other: &Self) -> bool {
        (self.incarnation, self.state, self.down, self.joined_ms, &self.profile, self.disk, &self.more)
            == (other.incarnation, other.state, other.down, other.joined_ms, &other.profile, other.disk, &other.more)
            && self.is_new_lane() == other.is_new_lane()
    }

    /// `None` for an entry of an earlier release.
    pub(crate) fn key_mark(&self) -> Option<&KeyMark> {
        self.more.first_chunk()
    }

    pub(crate) fn backups(&self) -> Backups {
        let bytes = self.more.get(size_of::<KeyMark>()..).filter(|_| !self.is_laptop());
        let Some([flags, rest @ ..]) = bytes else { return Backups::default() };
        let (has_restored, is_gathering) = (flags & RESTORED != 0, flags & GATHERING != 0);
        let awaited = if is_gathering { postcard::from_bytes(rest).unwrap_or_default() } else { Vec::new() };
        Backups { has_restored, is_gathering, awaited }
    }

    pub(crate) fn with_backups(mut self, backups: &Backups) -> Self {
        let flags = u8::from(backups.has_restored) * RESTORED + u8::from(backups.is_gathering) * GATHERING;
        let flags = flags | (self.flags() & !(RESTORED | GATHERING));
        self.more.truncate(size_of::<KeyMark>());
        self.more.push(flags);
        if backups.is_gathering {
            self.more = postcard::to_extend(&backups.awaited, self.more).expect("a vector takes any length");
        }
        self
    }

    /// A laptop's owner chooses its entry.
    fn flags(&self) -> u8 {
        self.more.get(size_of::<KeyMark>()).copied().filter(|_| !self.is_laptop()).unwrap_or(0)
    }

    fn with_flags(mut self, flags: u8) -> Self {
        self.more.get_mut(size_of::<KeyMark>()).into_iter().for_each(|own| *own |= flags);
        self
    }

    /// Its folder has once gone back to an older state, so a copy there can be whole and yet lack what it had confirmed.
    pub(crate) fn was_put_back(&self) -> bool {
        self.flags() & PUT_BACK != 0
    }

    pub(crate) fn put_back_if(self, was_put_back: bool) -> Self {
        self.with_flags(u8::from(was_put_back) * PUT_BACK)
    }

    /// How many lanes its process could run.
    pub fn usable_cores(&self) -> usize {
        usize::from(self.flags() >> CORES_SHIFT) + 1
    }

    pub(crate) fn with_usable_cores(self, cores: usize) -> Self {
        self.with_flags((cores.clamp(1, crate::MAX_LANES) as u8 - 1) << CORES_SHIFT)
    }

    pub fn id(&self) -> PeerId {
        self.profile.id
    }

    pub fn is_laptop(&self) -> bool {
        self.profile.owner.is_some()
    }

    pub fn can_be_home(&self) -> bool {
        self.state == MemberState::Active && !self.down && !self.is_laptop()
    }
}

/// What the far end of a link proved with its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credential {
    Server,
    /// The link is closed once `id` is revoked.
    Laptop {
        owner: String,
        id: String,
        groups: Vec<String>,
    },
}
