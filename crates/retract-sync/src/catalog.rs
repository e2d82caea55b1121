//! What a peer remembers about each of its documents, in memory or not, and who else holds them.

use std::borrow::Cow;
use std::collections::BTreeSet;

use retract_store::{Listed, Request};
use retract_text::Version;
use serde::{Deserialize, Serialize};

use crate::anti_entropy::Part;
use crate::contacts::Reach;
use crate::growth::Growth;
use crate::ids::mix;
use crate::knowledge::{Condition, CopyState};
use crate::placement::Peers;
use crate::replica::{Context, Replica};
use crate::roster::Roster;
use crate::summary::{EARLIER_MS, Earlier};
use crate::wire::DocMessage;
use crate::{DocId, Holder, MIN_REPLICAS, MemberState, Node, PeerId, Route, Summary, Time};

/// Stored in place of a summary while a copy is partial, so that a restart does not take it for a whole one.
const PARTIAL_SUMMARY: &[u8] = &[0];

const NOTE_FORMAT: u8 = 2;

/// How often replicas are told of changed versions. Every other time, a heartbeat does it.
const ANNOUNCE_MS: u64 = 400;

/// What the store keeps as a document's summary. It can be made again from the document, so one in another format
/// is simply ignored.
#[derive(Default, Serialize, Deserialize)]
struct Note<'a> {
    summary: Cow<'a, Summary>,
    unsaved_changes: u64,
    /// This peer has automatic runs to end.
    open_runs: bool,
}

/// Follows the [`Note`], unless an earlier release wrote that.
#[derive(Default, Serialize, Deserialize)]
struct Postscript {
    /// What the document takes in memory.
    weight: usize,
    /// This laptop's pin is among the unsaved changes.
    has_unsaved_pin: bool,
    /// The summary's.
    earlier: Option<Box<Earlier>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CopyRole {
    Home,
    /// The document lists it, and the ring has other homes. Until it has left, it follows the document as they do.
    Leaving,
    Pinned,
    /// Holds a copy only until the homes have it.
    Guest,
}

impl Replica {
    pub fn is_created(&self) -> bool {
        self.summary.replicas > 0
    }

    /// The summary describes a whole copy.
    pub fn is_sound(&self) -> bool {
        self.is_created() && self.state.is_whole() && !self.summary_is_old
    }

    pub fn needs_upgrade(&self) -> bool {
        self.state.condition() == Condition::Unreadable
    }

    pub fn homes(&self) -> &[PeerId] {
        &self.others[..self.other_homes.into()]
    }

    /// The other homes and listed holders.
    pub fn servers(&self) -> &[PeerId] {
        &self.others[..self.other_servers.into()]
    }

    pub fn pins(&self) -> &[PeerId] {
        &self.others[self.other_servers.into()..]
    }

    /// Works out who else holds the document, and this peer's part in it.
    pub fn place(&mut self, cx: &mut Context) {
        let mut others = cx.ring.homes(cx.doc, usize::from(self.summary.replicas).max(MIN_REPLICAS));
        let mut former = self.former_homes(cx.roster, &others);
        let role = if others.contains(&cx.me) {
            CopyRole::Home
        } else if former.contains(&cx.me) {
            CopyRole::Leaving
        } else if pins_of(cx.roster, &self.summary).any(|peer| peer == cx.me) {
            CopyRole::Pinned
        } else {
            CopyRole::Guest
        };
        others.retain(|peer| *peer != cx.me);
        former.retain(|peer| *peer != cx.me);
        let (other_homes, other_servers) = (others.len() as u8, (others.len() + former.len()) as u16);
        others.append(&mut former);
        if matches!(role, CopyRole::Home | CopyRole::Leaving) {
            others.extend(pins_of(cx.roster, &self.summary));
        }
        self.has_stayed |= role == CopyRole::Home;
        if role == CopyRole::Guest {
            cx.agenda.handoffs.enqueue(cx.doc);
        }
        // Such an answer was about a tenure that the list may no longer have.
        self.loaded_mut().into_iter().for_each(|loaded| loaded.answers.retain(|_, answer| !answer.has_left));
        let had_left = self.standing.has_left;
        if (role, &others, other_homes) == (self.role, &self.others, self.other_homes) {
            self.review_standing(cx);
            if self.standing.has_left != had_left {
                self.count_in_digests(cx);
            }
            return;
        }
        // Its heartbeats stop covering the document here, which the laptop must learn before the next.
        for peer in self.pins() {
            if cx.links.is_shut_out(*peer, &self.summary, &cx.roster.register) {
                self.refuse(cx, *peer, 0);
            }
        }
        let compared = Peers::from_slice(if self.is_in_digests() { self.servers() } else { &[] });
        self.set_part(cx, Part::Nothing);
        let was = std::mem::replace(&mut self.role, role);
        (self.others, self.other_homes, self.other_servers) = (others, other_homes, other_servers);
        self.altered = cx.clock.stamp();
        self.loaded_mut().into_iter().for_each(|loaded| loaded.activity.note_moved());
        if was == CopyRole::Guest && role != CopyRole::Guest {
            self.state.stop_being_guest();
        }
        self.review_standing(cx);
        self.enter_digests(cx, &compared);
        if matches!(role, CopyRole::Guest | CopyRole::Leaving) && was != role {
            self.tell_watchers_to_check(cx);
        }
    }

    pub fn count_in_digests(&mut self, cx: &mut Context) {
        let compared = Peers::from_slice(if self.is_in_digests() { self.servers() } else { &[] });
        self.enter_digests(cx, &compared);
    }

    /// The copy was in the digests for `compared` already.
    fn enter_digests(&mut self, cx: &mut Context, compared: &[PeerId]) {
        let part = if self.is_sound() && self.role != CopyRole::Guest && !self.standing.has_left {
            for peer in self.servers().iter().filter(|peer| !compared.contains(peer)) {
                cx.doubt_word(*peer);
            }
            Part::Digested(fingerprint(cx.doc, &self.summary.version))
        } else if self.is_created() && !self.summary_is_old && !cx.is_on_laptop() {
            Part::Extra
        } else {
            Part::Nothing
        };
        self.set_part(cx, part);
    }

    pub fn set_part(&mut self, cx: &mut Context, part: Part) {
        self.filed_as = None;
        cx.digests.replace(cx.doc, &self.others, std::mem::replace(&mut self.part, part), part);
    }

    pub fn refresh_summary(&mut self, cx: &mut Context) {
        if cx.agenda.changes.unsummed.remove(&cx.doc)
            && let Some(loaded) = &self.loaded
        {
            let old_ms = self.summary.changed_ms;
            self.summary.read_state(&loaded.document);
            if self.state.is_whole() {
                self.summary.growth_mut().note(
                    cx.clocks,
                    loaded.vigil.grown_ms(cx.now, &loaded.document),
                    loaded.document.operations(),
                );
            }
            self.summary.note_learnt(old_ms, cx.agenda.changes.learning_ms(cx.now));
            self.count_in_digests(cx);
            cx.agenda.changes.unannounced.insert(cx.doc);
            cx.agenda.changes.note_altered(cx.doc);
        }
    }

    pub fn stored_summary(&self, cx: &Context) -> Vec<u8> {
        match cx.knowledge.damage.get(&cx.doc) {
            Some(damage) => damage.put_before(&self.note_of(cx, &self.summary)),
            None if self.state.is_whole() => self.note_of(cx, &self.summary),
            None => PARTIAL_SUMMARY.into(),
        }
    }

    pub fn note_of(&self, cx: &Context, summary: &Summary) -> Vec<u8> {
        let activity = self.loaded().map(|loaded| &loaded.activity).or(cx.agenda.residency.parked.get(&cx.doc));
        let open_runs = cx.agenda.resuming.contains(cx.doc) || activity.is_some_and(|it| it.has_automatic_run());
        let unsaved_changes = self.unsaved().map_or(0, |(_, count)| count);
        let note = Note { summary: Cow::Borrowed(summary), unsaved_changes, open_runs };
        let earlier = summary.earlier.clone();
        let postscript = Postscript { weight: self.weight(cx), has_unsaved_pin: self.is_saving_its_pin(), earlier };
        let stored = (note, postscript, summary.has_loss, &summary.tenures, &summary.filing, &summary.waiting);
        postcard::to_extend(&stored, vec![NOTE_FORMAT]).expect("a vector takes any length")
    }

    pub fn store_summary_if_due(&mut self, cx: &mut Context) {
        if self.loaded().is_some_and(|loaded| !loaded.summary_is_stored) {
            self.store_summary(cx);
        }
    }

    pub fn store_summary(&mut self, cx: &mut Context) {
        self.refresh_summary(cx);
        if !self.summary_is_old {
            self.follow_waiting();
            self.loaded_mut().into_iter().for_each(|loaded| loaded.summary_is_stored = true);
            let summary = self.stored_summary(cx);
            cx.ask_disk(Request::Summarize { doc: cx.doc.0, summary });
        }
    }
}

fn take_note(stored: &[u8]) -> Option<(Note<'_>, &[u8])> {
    postcard::take_from_bytes(stored.strip_prefix(&[NOTE_FORMAT])?).ok()
}

pub(crate) fn noted_version(stored: &[u8]) -> Option<Version> {
    take_note(stored).map(|(note, _)| note.summary.into_owned().version)
}

pub(crate) fn noted_growth(stored: &[u8]) -> Option<Growth> {
    let (postscript, _): (Postscript, _) = postcard::take_from_bytes(take_note(stored)?.1).ok()?;
    Some(postscript.earlier?.growth)
}

/// A stored summary, for when a restore makes its copy anew. One that tells of a partial or damaged copy has no growth, and stays.
pub(crate) fn with_noted_growth(stored: &[u8], growth: Option<Growth>) -> Vec<u8> {
    let new = || (stored.is_empty() && growth.is_some()).then(Default::default);
    let Some((note, rest)) = take_note(stored).or_else(new) else { return stored.to_vec() };
    let (postscript, rest): (Postscript, &[u8]) = postcard::take_from_bytes(rest).unwrap_or_default();
    let postscript = Postscript { earlier: growth.map(|growth| Box::new(Earlier::of(growth))), ..postscript };
    let start = postcard::to_extend(&(note, postscript), vec![NOTE_FORMAT]).expect("a vector takes any length");
    [&start, rest].concat()
}

/// The pins that count: of laptops still in the roster, whose owners may read the document.
pub(crate) fn pins_of<'a>(roster: &'a Roster, summary: &'a Summary) -> impl Iterator<Item = PeerId> + 'a {
    summary.pins.iter().copied().filter(|peer| {
        let member = roster.get(*peer).filter(|member| member.state == MemberState::Active);
        let owner = member.and_then(|member| member.profile.owner.as_ref());
        owner.is_some_and(|owner| roster.register.role_of_laptop(*peer, owner, summary).is_some())
    })
}

pub(crate) fn fingerprint(doc: DocId, version: &Version) -> u64 {
    version.heads().iter().fold(doc.scrambled(), |sum, head| mix(sum ^ head.tag)) | 1
}

/// Documents whose summary trails their text, and those whose replicas have not been told of their version.
#[derive(Default)]
pub(crate) struct Changes {
    pub unsummed: BTreeSet<DocId>,
    pub unannounced: BTreeSet<DocId>,
    /// For [`Node::take_altered`], once that has been called.
    pub altered: Option<BTreeSet<DocId>>,
    announced_ms: u64,
    /// The highest that this peer's clock has read lately.
    highest: Option<Time>,
}

impl Changes {
    pub fn note_altered(&mut self, doc: DocId) {
        self.altered.iter_mut().for_each(|altered| _ = altered.insert(doc));
    }

    fn note_clock(&mut self, now: Time) {
        let stands = |it: &Time| it.unix_ms > now.unix_ms && now.steady_ms - it.steady_ms < EARLIER_MS;
        self.highest = self.highest.filter(stands).or(Some(now));
    }

    /// When a copy is said to learn of a change. That is after every first page of a list so far, also if the clock
    /// has been set back since.
    pub fn learning_ms(&self, now: Time) -> u64 {
        self.highest.map_or(0, |it| it.unix_ms.saturating_add(1)).max(now.unix_ms)
    }
}

impl Node {
    /// `None` if this peer holds no copy. `version`, `chars` and `changed_ms` may trail by a moment.
    pub fn summary(&self, doc: DocId) -> Option<&Summary> {
        self.docs.get(&doc).filter(|entry| entry.is_created()).map(|entry| &entry.summary)
    }

    /// This peer's documents, in ID order.
    pub fn summaries(&self) -> impl Iterator<Item = (DocId, &Summary)> {
        self.docs.iter().filter(|(_, entry)| entry.is_created()).map(|(doc, entry)| (*doc, &entry.summary))
    }

    /// Those that some laptop pins, in no order.
    pub fn pinned_summaries(&self) -> impl Iterator<Item = (DocId, &Summary)> {
        self.agenda.census.documents(|kind| kind.has_pins).map(|doc| (doc, &self.docs[&doc].summary))
    }

    pub fn route(&self, doc: DocId) -> Route {
        let held = self.docs.get(&doc).filter(|entry| entry.is_created());
        let mut peers = self.ring.homes(doc, held.map_or(MIN_REPLICAS, |entry| entry.summary.replicas.into()));
        let replica = peers.contains(&self.me) || held.is_some_and(|entry| entry.role == CopyRole::Pinned);
        peers.retain(|peer| *peer != self.me);
        let office = &self.own_entry().profile.office;
        // Among equals, each peer has its own favourite for a document, which spreads the load and keeps one
        // client's requests on one replica.
        peers.sort_by_key(|peer| {
            let watched = self.links.open.contains_key(peer) || self.contacts.absent_ms(*peer, self.now.steady_ms) > 0;
            let failing = watched && !self.is_healthy(*peer) && self.reach(*peer) != Reach::Dialling;
            let far = self.member(*peer).is_none_or(|member| member.profile.office != *office);
            (failing, self.says_it_is_unfit(*peer), far, mix(peer.0 ^ self.me.0.rotate_left(1) ^ doc.scrambled()))
        });
        let filling = self.docs.get(&doc).is_some_and(|replica| !replica.state.is_whole() && replica.is_streaming());
        Route { local: replica && !filling && self.disk.failure.is_none(), peers: peers.into_vec() }
    }

    /// Homes, then pins. Here `in_touch` says only that a peer is in reach: a claim needs [`Node::replicas`].
    pub fn placement(&self, doc: DocId) -> Vec<Holder> {
        let summary = self.summary(doc);
        let homes = self.ring.homes(doc, summary.map_or(MIN_REPLICAS, |summary| summary.replicas.into()));
        let pins = summary.into_iter().flat_map(|summary| pins_of(&self.roster, summary));
        let replica = |peer, pinned| {
            // A guest or a laptop has no standing link to every replica, and does not know how the others are.
            Holder { peer, pinned, in_touch: peer == self.me || self.reach(peer) != Reach::Unreachable }
        };
        homes.into_iter().map(|peer| replica(peer, false)).chain(pins.map(|peer| replica(peer, true))).collect()
    }

    pub(crate) fn recover_entry(&mut self, listed: Listed) {
        let (doc, listed) = (DocId(listed.doc), self.recover_damage(listed));
        let (note, rest) = listed.summary.as_deref().and_then(take_note).unzip();
        let (postscript, rest) = rest.and_then(|bytes| postcard::take_from_bytes(bytes).ok()).unzip();
        // An earlier release merged changes of access by other rules.
        let is_of_this_release = postscript.is_some();
        let Postscript { weight, has_unsaved_pin, earlier } = postscript.unwrap_or_default();
        self.agenda.residency.room.note_weight(doc, weight);
        let partial = listed.damaged || listed.summary.as_deref() == Some(PARTIAL_SUMMARY);
        let summary_is_old = !is_of_this_release || !listed.summary_is_current || partial;
        let Note { summary, unsaved_changes, open_runs } = note.unwrap_or_default();
        let mut replica = Replica::empty();
        (replica.summary, replica.summary_is_old) = (summary.into_owned(), summary_is_old);
        (replica.summary.earlier, replica.has_stayed) = (earlier, true);
        // Earlier releases end before either of these.
        let (has_loss, rest) = rest.and_then(|bytes| postcard::take_from_bytes(bytes).ok()).unwrap_or_default();
        let (tenures, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        (replica.summary.has_loss, replica.summary.tenures) = (has_loss, tenures);
        let (filing, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        (replica.summary.filing, replica.summary.waiting) = (filing, postcard::from_bytes(rest).unwrap_or_default());
        replica.state = CopyState::new(match partial {
            true if listed.damaged => Condition::Damaged,
            true => Condition::Arriving,
            false => Condition::Unchecked,
        });
        self.knowledge.unread.extend(summary_is_old.then_some(doc));
        self.docs.insert(doc, replica);
        self.twins.insert(doc);
        self.with(doc, |replica, cx| replica.recover_unsaved(cx, unsaved_changes));
        if has_unsaved_pin {
            self.with(doc, |replica, _| replica.note_unsaved_pin());
        }
        if summary_is_old || open_runs {
            self.agenda.residency.to_examine.push_back(doc);
        }
        if partial {
            self.agenda.mending.insert(doc);
        }
    }

    pub(crate) fn needs_upgrade(&self, doc: DocId) -> bool {
        self.docs.get(&doc).is_some_and(Replica::needs_upgrade)
    }

    pub(crate) fn place_all(&mut self) {
        let old_ring = self.note_ring();
        for doc in self.docs.keys().copied().collect::<Vec<_>>() {
            self.with(doc, |replica, cx| {
                let before = (replica.role, Peers::from_slice(replica.servers()));
                replica.place(cx);
                let same_homes = (before.0, &before.1[..]) == (replica.role, replica.servers());
                old_ring.inspect(|old_ring| replica.state.follow_ring(*old_ring, same_homes));
            });
        }
        self.doubt_all_links();
        self.advance_all_requests();
    }

    /// Summaries and digests follow the text in batches, so that a keystroke does not pay for them.
    pub(crate) fn refresh_summaries(&mut self) {
        while let Some(doc) = self.agenda.changes.unsummed.first().copied() {
            self.with(doc, Replica::refresh_summary).expect("a copy is summed up before it is dropped");
        }
        self.agenda.changes.note_clock(self.now);
    }

    /// Tells the replicas of each changed document its version. One that the origin could not reach learns of the
    /// change this way, and fetches it from here.
    pub(crate) fn announce_changes(&mut self) {
        self.refresh_summaries();
        self.agenda.changes.announced_ms = self.now.steady_ms;
        for doc in std::mem::take(&mut self.agenda.changes.unannounced) {
            if let Some(replica) = self.docs.get(&doc).filter(|replica| replica.part != Part::Nothing) {
                let told = if replica.part == Part::Extra { replica.homes() } else { &replica.others };
                self.links.tell_each(told, doc, DocMessage::Have(replica.held()));
            }
        }
    }

    pub(crate) fn announce_if_due(&mut self) {
        if self.now.steady_ms - self.agenda.changes.announced_ms >= ANNOUNCE_MS {
            self.announce_changes();
        }
    }
}
