//! Which member this process is, and what it does about others' entries for that member.
//!
//! A folder keeps its ID for good. An empty one looks in the cluster's roster for the member that it replaces.
//!
//! Each start writes a new [`Life`] into the member's entry, and a process that finds another life there puts its own
//! back and names that one as its `rival`. After a restart nobody answers this. So a process that finds itself named by
//! an earlier life has proof that both are running, which no delay or lost message can fake, and it steps aside.
//!
//! The life that a folder has stored is earlier than the one that starts on it. Any other two go by their clocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::member::{Backups, KeyMark, Start};
use crate::roster::Roster;
use crate::{DiskId, Life, Marks, Member, MemberState, Node, PeerId, Profile, Release, Time};

/// Where a server kept its ID before the roster did.
const ID_BLOB: &str = "peer-id";
/// A laptop chooses its ID, and an entry stays for good, so an altered one must not be able to add them at will.
const MAX_IDS_PER_OWNER: usize = 100;

#[derive(Default)]
pub(crate) struct Identity {
    /// The folder had no ID at this start.
    pub is_new: bool,
    /// Its ID is on the disk.
    pub is_stored: bool,
    /// Its name does not follow from its ID.
    is_named: bool,
    /// The last life that the folder knows of, until another has shown that it has lost something.
    last_life: Option<Life>,
    /// The life that the folder had stored at this start.
    parent: Option<Life>,
    /// The entry of an earlier disk in this place, which left once it had handed everything on.
    drained: Option<Arc<Member>>,
}

/// A process's case for its identity.
#[derive(Debug, Serialize, Deserialize)]
pub struct Claim {
    entry: Member,
    /// Its ID is only an empty folder's guess.
    is_unsettled: bool,
    parent: Option<Life>,
}

/// The ID under which this folder has run, unless that was with another kind of key or for another owner.
fn stored_id(roster: &Roster, blobs: &BTreeMap<String, Vec<u8>>, profile: &Profile) -> Option<PeerId> {
    let is_own_kind = |member: &&Arc<Member>| member.profile.owner == profile.owner;
    match (roster.me, &profile.owner) {
        (Some(me), _) => roster.get(me).filter(is_own_kind).map(|_| me),
        (None, None) => Some(PeerId(u64::from_be_bytes(blobs.get(ID_BLOB)?.as_slice().try_into().ok()?))),
        // The first release named a laptop after its credential, and stored only the roster that lists it.
        (None, Some(_)) => (roster.iter().filter(is_own_kind))
            .filter(|member| member.id() == profile.id || member.profile.has_place_of(profile))
            .max_by_key(|member| (member.id() == profile.id, member.joined_ms))
            .map(|member| member.id()),
    }
}

fn is_in_first_life(member: &Member) -> bool {
    member.joined_ms == member.life.started_ms
}

impl Node {
    /// As it is now. The ID, and a name that follows from it, can change while the peer runs.
    pub fn profile(&self) -> &Profile {
        &self.own_entry().profile
    }

    /// This process has stepped aside for another of the same identity. It serves nobody, keeps its folder as it is,
    /// and stays linked only so that it can be named.
    pub fn is_twin(&self) -> bool {
        self.own_entry().twin_of.is_some()
    }

    /// Where this peer's clients may take their tokens for that member. A laptop's owner chooses its URL, and so did
    /// whoever joined with a key that has since been replaced.
    pub fn url_for_clients(&self, peer: PeerId) -> Option<&str> {
        let has_the_key = |member: &Member| !member.is_laptop() && member.key_mark() == self.own_entry().key_mark();
        let member = self.member(peer).filter(|member| peer == self.me || has_the_key(member))?;
        Some(&member.profile.url)
    }

    /// The twins that are running within this peer's reach.
    pub(crate) fn linked_twins(&self) -> Vec<PeerId> {
        let is_twin = |peer: &PeerId| self.member(*peer).is_some_and(|member| member.twin_of.is_some());
        self.links.open.keys().copied().filter(is_twin).collect()
    }

    /// Whether a laptop of this owner may go by the ID.
    pub(crate) fn may_claim(&self, id: PeerId, owner: &str) -> bool {
        let is_owners = |member: &Arc<Member>| member.profile.owner.as_deref() == Some(owner);
        let has_room = || self.roster.iter().filter(|member| is_owners(member)).count() < MAX_IDS_PER_OWNER;
        self.roster.get(id).map_or_else(has_room, is_owners)
    }

    pub(crate) fn begin_life(
        &mut self,
        profile: Profile,
        key_mark: KeyMark,
        release: Release,
        blobs: &BTreeMap<String, Vec<u8>>,
    ) {
        let stored = stored_id(&self.roster, blobs, &profile);
        let is_new = stored.is_none();
        let parent = stored.and_then(|id| self.member(id)).map(|member| member.life);
        let (is_named, last_life) = (!profile.name.is_empty(), Some(parent.unwrap_or_default()));
        self.gossip.identity = Identity { is_new, is_stored: !is_new, is_named, last_life, parent, drained: None };
        self.roster.is_guess |= is_new;
        self.knowledge.losses.is_roster_old = !is_new;
        self.me = stored.unwrap_or(profile.id);
        self.roster.me = Some(self.me);
        let (profile, life) =
            (self.under(self.me, profile), Life { started_ms: self.now.unix_ms, nonce: self.random() });
        let is_founder = is_new && self.roster.len() == 0 && self.roster.cluster.is_some() && profile.owner.is_none();
        let is_gathering = (is_founder && !self.contacts.seeds.is_empty())
            || self.member(self.me).is_some_and(|stored| stored.backups().is_gathering);
        let has_restored = self.knowledge.losses.began_restored() && profile.owner.is_none();
        let (more, backups) = (key_mark.to_vec(), Backups { has_restored, is_gathering, awaited: Vec::new() });
        let entry = match self.member(self.me).cloned() {
            Some(stored) => {
                self.knowledge.losses.shown_before = stored.marks.is_known.then_some(stored.marks.shown);
                self.gossip.stored_marks = stored.marks;
                let moved = stored.profile != profile;
                let start = if stored.is_laptop() { Start::Stored } else { Start::Unstored(stored.life.nonce) };
                let past_visitors = self.past_visitors_after(&stored);
                let entry =
                    Member { down: false, profile, life, start, past_visitors, release, more, ..stored.clone() };
                let entry = entry
                    .with_backups(&backups)
                    .with_usable_cores(self.gossip.usable_cores)
                    .put_back_if(stored.was_put_back())
                    .moved_from(&stored);
                if moved || entry < stored { entry.raised(1) } else { entry }
            }
            None => Member {
                // An empty folder in its place must read this entry before it can outrank it.
                incarnation: is_gathering.into(),
                disk: DiskId(self.random() | 1),
                life,
                release,
                more,
                ..Member::new(profile, self.now.unix_ms)
            }
            .with_backups(&backups)
            .with_usable_cores(self.gossip.usable_cores),
        };
        self.adopt(entry);
    }

    /// Call it when a roster has been stored.
    pub(crate) fn note_life_stored(&mut self) {
        self.gossip.identity.is_stored = true;
        self.adopt(Member { start: Start::Stored, ..self.own_entry().clone() });
    }

    fn under(&self, id: PeerId, profile: Profile) -> Profile {
        let usual_name = format!("{}-{:.4}", profile.machine, id.to_string());
        Profile { id, name: if self.gossip.identity.is_named { profile.name } else { usual_name }, ..profile }
    }

    /// Takes the place that a server's entries show for this peer, if its folder is new. Comes before merging them.
    pub(crate) fn settle_identity(&mut self, members: &[Arc<Member>], whole: bool) {
        if !self.roster.is_guess {
            return;
        }
        let own = self.own_entry().clone();
        let holder = members.iter().find(|member| whole && member.id() == self.me && member.disk != own.disk);
        if holder.is_some() {
            self.end_guess();
        }
        // A laptop's ID comes from its credential.
        let is_own = |member: &Member| own.is_laptop() || self.has_own_place(member);
        // The holder may be this laptop's own guess, from a life that ended before it had stored its old ID.
        let may_be_guess = |member: &Member| own.is_laptop() && is_in_first_life(member);
        if holder.is_some_and(|holder| is_own(holder) && holder.state != MemberState::Left && !may_be_guess(holder)) {
            return;
        }
        let is_taken = holder.is_some_and(|holder| !is_own(holder));
        let others = members.iter().filter(|member| member.id() != self.me);
        let replaced = others
            .filter(|member| self.roster.get(member.id()).is_none_or(|known| known <= member))
            .filter(|member| member.state != MemberState::Left && self.has_own_place(member))
            .max_by_key(|member| (member.profile.has_place_of(&own.profile), member.life, member.joined_ms));
        match replaced.cloned() {
            Some(replaced) => {
                let Member { incarnation, state, joined_ms, .. } = *replaced;
                self.take_id(replaced.id(), Member { incarnation, state, joined_ms, ..own }.raised(1));
            }
            None if is_taken => {
                let id = PeerId(self.random());
                self.take_id(id, own);
            }
            None => return,
        }
        holder.into_iter().for_each(|holder| self.roster.yield_to(holder));
    }

    fn has_own_place(&self, member: &Member) -> bool {
        let (own, other) = (self.profile(), &member.profile);
        let same_name = (&other.machine, &other.name, &other.owner) == (&own.machine, &own.name, &own.owner);
        other.has_place_of(own) || (self.gossip.identity.is_named && same_name && other.lane() == own.lane())
    }

    /// This peer has every entry that the server has. If none of them was its place, it is a new member.
    pub(crate) fn note_whole_roster(&mut self, from: PeerId) {
        // The peers of a machine lose their disk together, and may meet each other first.
        let is_elsewhere = self.member(from).is_some_and(|sender| sender.profile.machine != self.profile().machine);
        self.knowledge.losses.is_roster_old &= !is_elsewhere || self.gossip.is_ring_stale();
        if self.roster.is_guess && is_elsewhere {
            self.end_guess();
        }
    }

    fn end_guess(&mut self) {
        self.roster.is_guess = false;
        self.gossip.hasten_store();
    }

    fn take_id(&mut self, id: PeerId, entry: Member) {
        self.close_all_links();
        let entry = Member { profile: self.under(id, entry.profile.clone()), ..entry };
        self.roster.yield_to(&entry);
        (self.me, self.roster.me, self.roster.is_guess) = (id, Some(id), false);
        self.adopt(entry);
        self.gossip.hasten_ring();
        self.restart_briefing();
    }

    /// Others hold this entry for this peer. It keeps an operator's order, and corrects the rest.
    pub(crate) fn merge_own_entry(&mut self, theirs: Arc<Member>) {
        let own = self.own_entry().clone();
        let is_parent = self.gossip.identity.parent == Some(theirs.life);
        let is_earlier = is_parent || theirs.life < own.life;
        if theirs.rival == own.life.nonce && is_earlier && theirs.profile.owner == own.profile.owner {
            return self.step_aside(theirs);
        }
        let is_other_disk = theirs.disk != own.disk;
        let is_undecided = is_other_disk && self.roster.is_guess;
        if is_undecided && !self.has_own_place(&theirs) {
            // Its ID is that of a server which has moved away, and it is about to take another.
            return;
        }
        // An empty folder at an address that this server has left, which has saved nothing under this ID.
        let is_guesser = is_other_disk && own.marks.is_known && !theirs.marks.is_known && !self.has_own_place(&theirs);
        let Identity { is_new, last_life, drained, .. } = &mut self.gossip.identity;
        if *is_new && is_other_disk && theirs.state == MemberState::Left && !theirs.is_given_up() {
            *drained = drained.take().max(Some(theirs.clone()));
        }
        let is_handed_on = drained.as_ref().is_some_and(|left| left.disk == theirs.disk && theirs <= *left);
        let is_later = |last: &Life| theirs.life > *last && theirs.start != Start::Unstored(last.nonce);
        let is_forgotten = |last: &mut Life| theirs.life != own.life && (is_later(last) || *is_new || is_other_disk);
        let own = if !is_guesser && !is_handed_on && last_life.take_if(is_forgotten).is_some() {
            self.knowledge.losses.note_lost_disk();
            self.take_over_gathering(&theirs, own)
        } else {
            own
        };
        let is_known = own.marks.is_known || (theirs.marks.is_known && theirs.state != MemberState::Left);
        let is_news = self.roster.is_news(&theirs);
        // A twin's address is no former one of the original's.
        let mut own =
            self.with_doubts_of(&theirs, if is_earlier && !is_guesser { own.moved_from(&theirs) } else { own });
        if theirs.life != own.life && theirs.marks.is_known && theirs.state != MemberState::Left {
            let shown_before = &mut self.knowledge.losses.shown_before;
            *shown_before = Some(theirs.marks.shown).max(*shown_before);
            // For the next life's sake. A later life is a twin's, which has shown only its own copies.
            own.marks.shown = own.marks.shown.max(if theirs.life < own.life { theirs.marks.shown } else { 0 });
        }
        if own.is_laptop() && theirs.marks.shown.max(theirs.marks.doubted) > own.marks.shown {
            // Servers remember what they have asked of it, but their entries stopped saying so once it had shown that.
            own.marks.doubted = own.marks.doubted.max(theirs.marks.shown).max(theirs.marks.doubted);
        }
        if !is_news || is_undecided {
            return self.adopt(Member { marks: Marks { is_known, ..own.marks }, ..own });
        }
        // An order raises the incarnation. And an empty folder where one has left is a new member.
        let is_order = theirs.incarnation > own.incarnation && !(is_other_disk && theirs.state == MemberState::Left);
        let truth = Member {
            incarnation: theirs.incarnation,
            state: if is_order && !self.is_twin() { theirs.state } else { own.state },
            down: theirs.down && self.disk.failure.is_some(),
            joined_ms: theirs.joined_ms,
            // A parent that is named would go by the clocks, and could step aside too.
            rival: if theirs.life == own.life || is_parent { own.rival } else { theirs.life.nonce },
            marks: Marks { lost: own.marks.lost.max(theirs.marks.lost), is_known, ..own.marks },
            ..own
        };
        // New marks alone must not make a new ring.
        let is_enough = truth >= *theirs && Member { marks: theirs.marks, ..truth.clone() } == *theirs;
        self.adopt(if is_enough { truth } else { truth.raised(1) });
    }

    /// What to tell a server that turns out to have this peer's ID. The two can have no link, and may know no third peer.
    pub fn claim(&self) -> Claim {
        Claim {
            entry: self.own_entry().clone(),
            is_unsettled: self.roster.is_guess,
            parent: self.gossip.identity.parent,
        }
    }

    /// A server with this peer's ID has just shaken hands with it, which proves that both are running.
    pub fn handle_claim(&mut self, now: Time, Claim { entry, is_unsettled, parent }: Claim) {
        self.enter(now);
        let (theirs, own) = (Arc::new(entry), self.own_entry().clone());
        let is_other_disk = theirs.disk != own.disk;
        if theirs.id() != self.me || (is_other_disk && is_unsettled) {
            return;
        }
        if is_other_disk {
            self.settle_identity(std::slice::from_ref(&theirs), true);
        }
        let is_parent = self.gossip.identity.parent == Some(theirs.life);
        if self.me == own.id() && (is_parent || (theirs.life < own.life && parent != Some(own.life))) {
            self.step_aside(theirs);
        }
        self.follow_roster();
    }

    /// As one that has not joined, it stores no roster and drops no copy. So a restart tries its old ID again.
    fn step_aside(&mut self, earlier: Arc<Member>) {
        let own = self.own_entry().clone();
        // The same at each start, so that a twin which nobody stops adds one entry to the roster.
        let place = format!("{} {} {} {}", own.id(), own.disk.0, own.profile.machine, own.profile.address);
        let twin_of = own.twin_of.or(Some(own.id()));
        let entry = Member { state: MemberState::Left, down: false, twin_of, rival: 0, ..own };
        self.gossip.joined = false;
        self.take_id(PeerId::derive("twin", &place), entry);
        self.adopt(earlier);
    }

    /// Gives up on the servers that a new folder has replaced although it has another ID: it settled among peers that
    /// knew no better, or has taken another since. It listens where they did, so one that still runs has moved, and says so.
    pub(crate) fn retire_replaced_servers(&mut self) {
        if self.gossip.identity.is_new && !self.roster.is_guess && !self.own_entry().is_laptop() {
            self.retire_others_at(self.me, |_, _| true);
        }
    }

    /// Gives up on a laptop's other IDs: that of its credential, if it has since found its old one, and those that the
    /// first release left behind at each renewal. Their pins would count as copies for good.
    pub(crate) fn retire_former_ids(&mut self, laptop: PeerId) {
        // The link under its credential's ID, which joined in this life, can outlast the news of the old one.
        self.retire_others_at(laptop, |other, present| {
            other.life == Life::default() || (other.life == present.life && !is_in_first_life(present))
        });
    }

    /// The same for the linked laptops in this place. It may have told each of its IDs to another server.
    pub(crate) fn retire_former_ids_at(&mut self, place: &Profile) {
        let is_there = |peer: &PeerId| self.member(*peer).is_some_and(|it| it.profile.has_place_of(place));
        for laptop in Vec::from_iter(self.links.open.keys().copied().filter(is_there)) {
            self.retire_former_ids(laptop);
        }
    }

    fn retire_others_at(&mut self, peer: PeerId, is_former: impl Fn(&Member, &Member) -> bool) {
        let Some(present) = self.member(peer).filter(|member| member.state != MemberState::Left) else { return };
        let former = (self.members())
            .filter(|other| other.id() != peer && other.profile.has_place_of(&present.profile))
            .filter(|other| is_former(other, present))
            .map(|other| Member { state: MemberState::Left, down: true, ..other.clone() });
        let former: Vec<Member> = former.collect();
        if peer == self.me && !former.is_empty() {
            self.knowledge.losses.note_lost_disk();
            let shown = former.iter().filter(|it| it.marks.is_known).map(|it| it.marks.shown).max();
            self.knowledge.losses.shown_before = shown.max(self.knowledge.losses.shown_before);
        }
        former.into_iter().for_each(|entry| self.adopt(entry));
    }
}
