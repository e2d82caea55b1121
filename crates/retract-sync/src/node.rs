//! The node's state, and the driver's way in and out.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::{Completion, Recovered, Request};

use crate::actions::Actions;
use crate::agenda::{Agenda, Index};
use crate::agreement::Agreements;
use crate::anti_entropy::Digests;
use crate::bulk::Subject;
use crate::clocks::Clocks;
use crate::contacts::Contacts;
use crate::copies::Copies;
use crate::endings::Endings;
use crate::fitness::Phase;
use crate::founding::Outsiders;
use crate::gossip::Gossip;
use crate::holders;
use crate::knowledge::{Knowledge, Order};
use crate::links::Links;
use crate::names;
use crate::provenance::{self, Keeping, Notary};
use crate::replica::{Clock, Context, DiskState, Loaded, Pushed, Replica, Reply};
use crate::requests::Requests;
use crate::roster::{self, Roster};
use crate::sickness::Sickness;
use crate::survey::Surveys;
use crate::twins::Twins;
use crate::vitals::Vitals;
use crate::wire::{self, DocMessage, Message, Question, Stamp};
use crate::{Action, Config, Counters, DocId, Level, Names, PeerId, Register, Ring, Time, Tuning};

/// How often timers are looked at while anything is in progress, and while nothing is.
const BUSY_TICK_MS: u64 = 40;
const IDLE_TICK_MS: u64 = 400;
/// How often guests offer their copies, and how often slow chores run.
const OFFER_MS: u64 = 400;
const CHORES_MS: u64 = 500;

/// One peer. Every method is quick; slow work leaves as an [`Action::Work`].
pub struct Node {
    pub(crate) me: PeerId,
    pub(crate) tuning: Tuning,
    pub(crate) now: Time,
    pub(crate) started_ms: u64,
    random: blake3::OutputReader,
    pub(crate) clock: Clock,
    ticked_ms: u64,
    offered_ms: u64,
    chores_ms: u64,
    is_to_resume: bool,
    pub(crate) actions: Actions,
    pub(crate) counters: Counters,
    pub(crate) disk: DiskState,
    pub(crate) phase: Phase,
    pub(crate) vitals: Vitals,
    pub(crate) sickness: Sickness,

    pub(crate) roster: Roster,
    pub(crate) ring: Ring,
    pub(crate) gossip: Gossip,
    pub(crate) links: Links,
    pub(crate) contacts: Contacts,
    pub(crate) outsiders: Outsiders,

    /// Every document here. A replica's steps go through [`Node::with`].
    pub(crate) docs: Copies,
    pub(crate) agenda: Agenda,
    pub(crate) twins: Twins,
    pub(crate) digests: Digests,
    pub(crate) knowledge: Knowledge,
    pub(crate) requests: Requests,
    pub(crate) surveys: Surveys,
    pub(crate) bearers: Names,
    /// The author of each token that has been used here, by its ID.
    pub(crate) tokens: BTreeMap<String, String>,
    /// A server has the one, and a laptop uses the other.
    pub(crate) notary: Option<Notary>,
    pub(crate) keeping: Keeping,
    pub(crate) endings: Endings,
    pub(crate) clocks: Clocks,
}

impl Node {
    pub fn new(now: Time, config: Config, recovered: Recovered) -> Self {
        let Config { me, join, key_mark, release, usable_cores, seed, tuning } = config;
        let mut roster = Roster::recover(&recovered).unwrap_or_default();
        roster.register = Register::recover(&recovered.blobs, me.owner.as_deref());
        // A new cluster has no earlier release to wait for.
        let is_founding = roster.cluster.is_some() && roster.len() == 0;
        roster.level = roster.level.max(if is_founding { release.level } else { Level::FIRST });
        let mut node = Self {
            me: me.id,
            links: Links::new(now.steady_ms, roster.level, &tuning),
            agenda: Agenda::new(&tuning),
            tuning,
            now,
            started_ms: now.steady_ms,
            random: blake3::Hasher::new().update(&seed.to_le_bytes()).update(&me.id.0.to_le_bytes()).finalize_xof(),
            clock: Clock::default(),
            ticked_ms: now.steady_ms,
            offered_ms: now.steady_ms,
            chores_ms: now.steady_ms,
            is_to_resume: false,
            actions: Actions::default(),
            counters: Counters::default(),
            disk: DiskState::default(),
            phase: Phase::default(),
            vitals: Vitals::default(),
            sickness: Sickness::default(),
            roster,
            ring: Ring::default(),
            gossip: Gossip::default(),
            contacts: Contacts::default(),
            outsiders: Outsiders::default(),
            docs: Copies::default(),
            twins: Twins::default(),
            digests: Digests::default(),
            knowledge: Knowledge::recover(&recovered.blobs),
            requests: Requests::default(),
            surveys: Surveys::default(),
            bearers: names::recover(&recovered.blobs),
            tokens: BTreeMap::new(),
            notary: None,
            endings: Endings::default(),
            clocks: Clocks::new(now, seed),
            keeping: Keeping::default(),
        };
        node.clock = Clock::starting_at(node.random() >> 9);
        node.agenda.agreements = Agreements::recover(&recovered.memos, now.steady_ms);
        recovered.docs.into_iter().for_each(|listed| node.recover_entry(listed));
        if me.owner.is_some() {
            node.recover_evidence(&recovered.blobs);
        }
        retract_store::restored_revocations(&recovered.blobs).iter().for_each(|name| _ = node.roster.revoke(name));
        node.gossip.usable_cores = usable_cores;
        node.start_membership(me, key_mark, release, join, &recovered.blobs);
        for entry in node.roster.revoked() {
            node.endings.hear(entry, None);
        }
        node.store_register();
        node.recover_undated(&recovered.blobs);
        node.note_laptops_at_start();
        node.review_clock();
        node.compare_backups(&recovered.blobs);
        node.examine_some();
        node
    }

    pub fn id(&self) -> PeerId {
        self.me
    }

    pub fn new_doc_id(&mut self) -> DocId {
        let mut bytes = [0; 16];
        self.random.fill(&mut bytes);
        DocId(bytes)
    }

    pub(crate) fn random(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.random.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }

    pub(crate) fn stamp(&mut self) -> Stamp {
        self.clock.stamp()
    }

    pub(crate) fn loaded(&self, doc: DocId) -> Option<&Loaded> {
        self.docs.get(&doc)?.loaded()
    }

    pub(crate) fn loaded_mut(&mut self, doc: DocId) -> Option<&mut Loaded> {
        self.docs.get_mut(&doc)?.loaded_mut()
    }

    /// Has the document's replica take a step, if there is one.
    pub(crate) fn with<T>(&mut self, doc: DocId, step: impl FnOnce(&mut Replica, &mut Context) -> T) -> Option<T> {
        let (docs, mut cx) = self.split(doc);
        let replica = docs.get_mut(&doc)?;
        let was = replica.doing();
        let result = step(replica, &mut cx);
        cx.agenda.index.update(doc, was, replica.rest());
        cx.agenda.census.follow(doc, replica);
        Some(result)
    }

    pub(crate) fn with_each(
        &mut self,
        docs: impl FnOnce(&Index) -> &BTreeSet<DocId>,
        mut step: impl FnMut(&mut Replica, &mut Context),
    ) {
        for doc in docs(&self.agenda.index).iter().copied().collect::<Vec<_>>() {
            self.with(doc, &mut step);
        }
    }

    /// For a document that need not have a replica here.
    pub(crate) fn context(&mut self, doc: DocId) -> Context<'_> {
        self.split(doc).1
    }

    fn split(&mut self, doc: DocId) -> (&mut Copies, Context<'_>) {
        let cx = Context {
            doc,
            me: self.me,
            now: self.now,
            tuning: &self.tuning,
            clock: &mut self.clock,
            roster: &self.roster,
            ring: &self.ring,
            notary: self.notary.as_ref(),
            keeping: &mut self.keeping,
            endings: &self.endings,
            clocks: &self.clocks,
            links: &mut self.links,
            disk: &mut self.disk,
            actions: &mut self.actions,
            counters: &mut self.counters,
            digests: &mut self.digests,
            agenda: &mut self.agenda,
            knowledge: &mut self.knowledge,
        };
        (&mut self.docs, cx)
    }

    /// Callers on several threads can read the clock in one order and arrive in another.
    pub(crate) fn enter(&mut self, now: Time) {
        self.clocks.read(now);
        let now = Time { steady_ms: now.steady_ms.max(self.now.steady_ms), ..now };
        let before = std::mem::replace(&mut self.now, now);
        self.links.now_ms = now.steady_ms;
        // The steady clock stands still while a machine sleeps.
        let slept_ms = now.unix_ms.saturating_sub(before.unix_ms).saturating_sub(now.steady_ms - before.steady_ms);
        self.knowledge.note_sleep(slept_ms);
        if now.steady_ms - before.steady_ms + slept_ms >= self.tuning.link_timeout_ms {
            // It has lost its links, though it may not know that yet.
            self.note_waking();
            self.restart_briefing();
        }
        if slept_ms >= self.tuning.run_pause_ms {
            self.end_runs_after_sleep();
        }
    }

    /// Only the disk's actions, for a caller who wants their results before it sends anything.
    pub fn poll_disk(&mut self) -> Option<Request> {
        self.follow_agenda();
        self.time_commits();
        self.actions.pop_disk()
    }

    /// Does what replicas have asked for that concerns more than themselves.
    fn follow_agenda(&mut self) {
        self.review_woken_cases();
        self.serve_survey_line();
        self.advance_woken();
        self.do_woken_chores();
        self.store_evidence();
        self.start_waiting_loads();
        self.start_awaited_loads();
        if self.agenda.lags.due {
            self.start_background_pulls();
        }
        if std::mem::take(&mut self.agenda.residency.snapshots_due) {
            self.start_snapshots();
        }
        while let Some(peer) = self.agenda.wanted.pop_first() {
            self.want(peer);
        }
    }

    /// What a save waits for comes first: the disk's work, and then frames.
    pub fn poll_action(&mut self) -> Option<Action> {
        if let Some(request) = self.poll_disk() {
            return Some(Action::Disk(request));
        }
        self.send_rows();
        let action = self.links.poll_frame(self.roster.cluster).or_else(|| self.actions.pop_other())?;
        if let Action::Send { bytes, .. } = &action {
            self.counters.frames_sent += 1;
            self.counters.bytes_sent += bytes.len() as u64;
        }
        Some(action)
    }

    /// When to call `handle_tick`, on the steady clock.
    pub fn next_deadline(&self) -> u64 {
        let deadlines = [self.agenda.saving.next_deadline(), self.requests.next_deadline(), self.links.next_deadline()];
        deadlines.into_iter().flatten().fold(self.next_tick_ms(), u64::min)
    }

    fn next_tick_ms(&self) -> u64 {
        let busy = !self.agenda.index.saving.is_empty()
            || self.agenda.index.pulls > 0
            || self.agenda.lags.is_busy()
            || self.requests.is_busy()
            || self.surveys.is_busy()
            || self.knowledge.is_busy()
            || self.agenda.seating.is_busy()
            || self.agenda.agreements.is_busy()
            || self.gossip.is_busy()
            || self.contacts.is_dialling();
        let usual_ms = self.ticked_ms + if busy { BUSY_TICK_MS } else { IDLE_TICK_MS };
        self.sickness.due_ms.into_iter().fold(usual_ms.min(self.next_beat_ms()), u64::min)
    }

    /// Harmless when early.
    pub fn handle_tick(&mut self, now: Time) {
        self.enter(now);
        self.expire_save_waits();
        self.expire_requests();
        let now_ms = self.now.steady_ms;
        if now_ms < self.next_tick_ms() {
            return;
        }
        let since_last_tick_ms = now_ms - std::mem::replace(&mut self.ticked_ms, now_ms);
        self.watch_disk(since_last_tick_ms);
        if now_ms - self.chores_ms >= CHORES_MS {
            self.chores_ms = now_ms;
            self.review_members();
            self.review_level();
            self.review_knowledge();
            self.mend_some();
            self.review_memory();
            self.scrub_one();
            self.resume_runs();
        }
        if now_ms - self.offered_ms >= OFFER_MS {
            self.offered_ms = now_ms;
            self.review_handoffs();
        }
        self.review_losses();
        self.review_alarms();
        self.follow_roster();
        self.review_briefing();
        self.review_clock();
        self.review_phase();
        self.review_sickness(since_last_tick_ms);
        self.tick_links();
        self.announce_if_due();
        self.catch_up_some();
        self.review_cases();
        self.review_lists();
        self.give_receipts();
        self.chase_unsaved();
        self.review_exchanges();
        self.review_surveys();
        self.advance_all_requests();
    }

    /// Takes the next slice of each walk over all documents.
    pub fn handle_resume(&mut self, now: Time) {
        self.enter(now);
        self.is_to_resume = false;
        self.go_on_listing();
        self.go_on_searching();
    }

    pub(crate) fn resume_soon(&mut self) {
        if !std::mem::replace(&mut self.is_to_resume, true) {
            self.actions.push_back(Action::Resume);
        }
    }

    pub fn handle_disk(&mut self, now: Time, completion: Completion) {
        self.enter(now);
        let is_sync = matches!(completion, Completion::Durable { .. });
        match completion {
            Completion::Durable { through } => self.on_disk_synced(through),
            Completion::Loaded { doc, stored } => self.on_loaded(DocId(doc), stored),
            Completion::SnapshotWanted { doc } => _ = self.with(DocId(doc), Replica::want_snapshot),
            Completion::PackWanted { docs } => self.on_pack_wanted(docs),
            Completion::BlobStored { name } if name == roster::BLOB => self.on_roster_stored(),
            Completion::BlobStored { name } if name == provenance::BLOB => self.on_evidence_stored(),
            Completion::BlobStored { name } if name == holders::BLOB => self.on_departures_stored(),
            Completion::BlobStored { name } => self.on_blob_stored(&name),
            Completion::Kept { docs } => self.on_kept(docs.into_iter().map(DocId)),
            Completion::SnapshotStored { doc, through } => self.on_snapshot_stored(DocId(doc), through),
            Completion::Failed { reason } => {
                self.disk.is_broken = true;
                self.on_disk_report(Some(reason));
            }
            Completion::Blocked { reason } => self.on_disk_report(Some(reason)),
            Completion::Unblocked => self.on_disk_report(None),
        }
        // Values are stored apart from the log. A change is no use without its author's proof, nor a folder without its ID.
        let limit = if self.gossip.is_storing_its_id() { Some(0) } else { self.keeping.proved_through() };
        let through = self.disk.synced.min(limit.unwrap_or(u64::MAX));
        if is_sync || through > self.disk.durable {
            self.on_durable(through);
            self.give_receipts();
        }
    }

    /// Frames may be lost, repeated or reordered. A bad one closes the link.
    pub fn handle_message(&mut self, now: Time, from: PeerId, bytes: &[u8]) {
        self.enter(now);
        if !self.links.open.contains_key(&from) {
            return;
        }
        let Ok((header, messages)) = wire::open_frame(bytes) else { return self.reject_link(from) };
        if self.is_outsider(from, header.cluster) {
            return self.refuse_outsider(from, messages);
        }
        if header.level > self.roster.level && self.hear_level(self.links.is_server(from), header.level).is_err() {
            return self.close_link(from);
        }
        self.links.note_arrival(from, header.channel, Some(&header));
        self.dispatch_all(from, messages);
    }

    fn reject_link(&mut self, peer: PeerId) {
        self.counters.bad_frames += 1;
        self.note_link_end(peer);
        self.close_link(peer);
    }

    pub(crate) fn dispatch_all(&mut self, from: PeerId, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.links.open.contains_key(&from) {
            let Ok((message, rest)) = wire::take(bytes) else { return self.reject_link(from) };
            let encoded = &bytes[..bytes.len() - rest.len()];
            bytes = rest;
            let Some(message) = message.filter(|message| self.may_hear(from, message) && self.believes(from, message))
            else {
                continue;
            };
            if Subject::asked_by(&message).is_some_and(|subject| self.links.is_underway(from, subject)) {
                continue;
            }
            match message {
                Message::BulkReceipt { expected } => self.links.on_receipt(from, expected),
                Message::Doc(doc, message) => self.dispatch_doc(from, doc, message, encoded),
                Message::Beat(beat) => self.on_beat(from, beat),
                Message::Shape(shape) => _ = self.links.open.entry(from).and_modify(|link| link.shape = shape),
                Message::Unmet(unmet) => _ = self.links.open.entry(from).and_modify(|link| link.next_unmet = unmet),
                Message::Compare { stamp, sent_ms, buckets } => self.on_compare(from, stamp, sent_ms, buckets),
                Message::Listing(listed) => self.on_listing(from, listed),
                Message::RollCall { stamp, epoch } => self.on_roll_call(from, stamp, epoch),
                Message::Receipt { stamp, lacking } => self.on_receipt(from, stamp, lacking),
                Message::AskRoster { buckets, revocations } => self.on_ask_roster(from, &buckets, revocations),
                Message::Roster { members, revoked, whole_of } => self.on_roster(from, members, revoked, whole_of),
                Message::AskRevocations { stamp, digest, count } => self.on_ask_revocations(from, stamp, digest, count),
                Message::Revocations { stamp, revoked } => self.on_revocations(from, stamp, revoked),
                Message::Visitors(visitors) => self.on_visitors(from, visitors),
                Message::AskTime { asked_ms, unix_ms } => self.on_ask_time(from, asked_ms, unix_ms),
                Message::Time { asked_ms, unix_ms, cluster_ms, is_kept } => {
                    self.on_time(from, asked_ms, unix_ms, cluster_ms, is_kept)
                }
                Message::Alarms(notices) => self.on_alarms(from, notices),
                Message::CompareAlarms { digest } => self.on_compare_alarms(from, digest),
                Message::Survey { id, question } => self.on_survey(from, id, question, None),
                Message::Ask { id, mut question, scope, left_ms } => {
                    if let Question::List(wanted) = &mut question {
                        wanted.filter.scope = scope;
                    }
                    self.on_survey(from, id, question, Some(left_ms));
                }
                Message::RegisterParts(parts) => {
                    _ = self.links.open.entry(from).and_modify(|it| it.register_parts = parts)
                }
                Message::Report { id, number, report } => self.on_report(from, id, number, *report),
            }
        }
    }

    fn dispatch_doc(&mut self, from: PeerId, doc: DocId, message: DocMessage, encoded: &[u8]) {
        let needs_document = match &message {
            DocMessage::Push { .. } => self.disk.failure.is_none(),
            DocMessage::Pull { known, .. } => self.docs.get(&doc).is_some_and(|it| it.pull_needs_document(known)),
            DocMessage::Warm | DocMessage::Key(..) | DocMessage::AskPart { offset: 0, .. } => {
                self.docs.contains_key(&doc)
            }
            _ => false,
        };
        let is_errand = matches!(message, DocMessage::Pull { .. } | DocMessage::AskPart { .. });
        if needs_document && !(if is_errand { self.load_for(from, doc) } else { self.ensure_loaded(doc) }) {
            self.with(doc, |replica, cx| replica.defer(cx, from, encoded));
            if matches!(message, DocMessage::Push { .. } | DocMessage::Key(..)) {
                self.with(doc, Replica::await_load);
            }
            return;
        }
        match message {
            _ if !self.link_may_say(from, doc, &message) => {}
            DocMessage::Sealed { seals, message } => self.on_sealed(from, doc, seals, message),
            DocMessage::Push { changes, .. } if self.links.is_laptop(from) && !self.vet_push(from, doc, changes) => {}
            DocMessage::Push { stamp, urgency, changes } => {
                self.with(doc, |replica, cx| replica.on_push(cx, Pushed { origin: from, stamp, urgency }, changes));
            }
            DocMessage::Stored { stamp, .. } => self.on_stored(from, doc, stamp),
            DocMessage::Confirm { stamp, version, .. } => self.on_confirm(from, doc, stamp, version),
            DocMessage::Confirmed { stamp, epoch, rest } => self.on_confirmed(from, doc, stamp, epoch, rest),
            DocMessage::Have(held) => self.on_have(from, doc, held, Order::Newest),
            DocMessage::Pull { stamp, known, takes_snapshot } => self.on_pull(from, doc, stamp, &known, takes_snapshot),
            DocMessage::Bulky(version) => self.on_bulky(from, doc, version),
            DocMessage::AskPart { stamp, offset } => self.on_ask_part(from, doc, stamp, offset),
            DocMessage::Part { stamp, offset, total, part } => {
                self.with(doc, |replica, cx| replica.on_part(cx, from, stamp, (offset, total), part));
            }
            DocMessage::More { two } => _ = self.with(doc, |replica, cx| replica.on_more(cx, from, two)),
            DocMessage::Slice(slice) => self.on_slice(from, doc, slice),
            DocMessage::Absent { stamp, homes, twin, has_left } => {
                self.on_absent(from, doc, stamp, homes, Reply { quality: None, twin, has_left })
            }
            DocMessage::Refused { stamp, has_saved } => self.on_refused(from, doc, stamp, has_saved),
            DocMessage::BarredPin { laptop, is_released } => self.on_barred_pin(from, doc, laptop, is_released),
            DocMessage::Key(key, message) => self.on_key_message(from, doc, key, *message),
            DocMessage::AskAccord | DocMessage::Accord(_) => {}
            DocMessage::Readers(readers) => self.on_readers(from, doc, readers),
            DocMessage::Filed(filing) => self.on_filed(from, doc, &filing),
            DocMessage::Warm => _ = self.document(doc),
            DocMessage::Presence(bytes) => {
                if self.docs.get(&doc).is_some_and(Replica::is_watched) {
                    self.actions.push_back(Action::Presence { doc, from, bytes: bytes.to_vec() });
                }
            }
        }
    }
}
