//! A copy whose stored bytes were damaged, from then until it has all that it had, or an admin accepts that it never will.
//!
//! | The copy | Is served | Its bytes |
//! | --- | --- | --- |
//! | Lacks something, and a possible holder has yet to say that it does too | No | Stay as they are |
//! | Lacks something that no holder has: a *loss* | Yes, with an alarm | Stay until the log needs the room, and are set aside |
//! | Lacks only what was never saved | Yes | Are set aside, and replaced by a snapshot |
//! | Has it all again, by whatever way and however late | Yes | Are replaced by a snapshot |
//!
//! A server also writes its loss into the document, so that the alarm reaches new holders and outlasts the damaged disks.
//! Those holders have no [`Damage`]: their summaries carry the alarm. A loss that cannot be written there gets a notice
//! in `knowledge::alarms`.

use std::collections::BTreeSet;

use retract_store::{Appends, Listed, Request};
use retract_text::{AuthorKind, Change, Document, Head, Signature, Version};
use serde::{Deserialize, Serialize};

use super::{Context, Loaded, Replica};
use crate::catalog::noted_version;
use crate::catch_up::CatchUp;
use crate::jobs::Built;
use crate::knowledge::{Condition, Verdict};
use crate::summary::standing_losses;
use crate::wire::Quality;
use crate::{Access, AccessAction, AccessChange, DocId, Filing, Node, PeerId, Writer, attribute};

/// Starts a stored summary that has a [`Damage`] before it.
const DAMAGE_FORMAT: u8 = 0xd1;
/// The same, while nothing has shown that what is missing may have been saved.
const UNDECIDED_FORMAT: u8 = 0xd2;
/// Who the history of access names for a restriction that was written again.
pub(crate) const RESTATER: &str = "(recovery)";
/// Holders that are damaged too may be filling each other's gaps, so they are asked again after this long.
const SECOND_ASKING_MS: u64 = 1_000;

/// What a damaged copy is known to have had. It is logged before anything is fetched, so it outlasts a restart.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Damage {
    expected: Version,
    /// At least this many. Nothing else is known of later appends than the last summary, if their witness is gone too.
    operations: u64,
    /// Who could open it. The change that shut someone out may be among those that it cannot apply.
    access: Vec<String>,
    /// Otherwise having as much again does not make it whole.
    was_whole: bool,
    pub is_loss: bool,
    /// Only the count shows the loss. New edits raise that too, so nothing that arrives can be known to end it.
    is_nameless: bool,
    /// The disk refused to read the bytes, and they are still in place.
    pub may_be_intact: bool,
    #[serde(skip)]
    pub verdict: Verdict,
    #[serde(skip)]
    is_accepted: bool,
    #[serde(skip)]
    has_given_notice: bool,
    /// The changes of access that could still be read, if `access` is from a later moment than all that could.
    #[serde(skip)]
    access_read: Option<BTreeSet<String>>,
    #[serde(skip)]
    standstill: Option<Standstill>,
}

/// What a document must have for a [`Damage`] to be made good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shortfall {
    expected: Version,
    /// `None` if no number would show that.
    operations: Option<u64>,
}

/// Every holder has answered, and no partial copy can have given this one more since.
#[derive(Clone, Copy)]
struct Standstill {
    operations: u64,
    since_ms: u64,
    has_asked_again: bool,
}

/// Stored changes that cannot be applied, for want of their parents.
#[derive(Default)]
pub(crate) struct Salvage {
    changes: Vec<Change>,
    /// Those parents, once they are known.
    wanted: Option<Vec<Head>>,
}

impl Shortfall {
    pub fn is_made_good_by(&self, document: &Document) -> bool {
        let has_as_much = self.operations.is_some_and(|operations| document.operations() >= operations);
        document.is_created() && document.holds(&self.expected) && has_as_much
    }
}

impl Damage {
    /// `waiting` are stored changes that the document must hold as well.
    fn shortfall(&self, waiting: impl IntoIterator<Item = Head>) -> Shortfall {
        let expected = self.expected.heads().iter().copied().chain(waiting).collect();
        Shortfall { expected, operations: (!self.is_nameless).then_some(self.operations) }
    }

    fn is_made_good_by(&self, document: &Document) -> bool {
        self.shortfall([]).is_made_good_by(document)
    }

    fn take_from(stored: &[u8]) -> Option<(Damage, &[u8])> {
        let (verdict, rest) = match stored.split_first()? {
            (&DAMAGE_FORMAT, rest) => (Verdict::MayBeSaved, rest),
            (&UNDECIDED_FORMAT, rest) => (Verdict::Unasked, rest),
            _ => return None,
        };
        let (damage, rest): (Damage, _) = postcard::take_from_bytes(rest).ok()?;
        let verdict = if damage.is_loss && verdict == Verdict::Unasked { Verdict::Open(0) } else { verdict };
        Some((Damage { verdict, ..damage }, rest))
    }

    pub fn put_before(&self, summary: &[u8]) -> Vec<u8> {
        let format = if self.verdict == Verdict::MayBeSaved { DAMAGE_FORMAT } else { UNDECIDED_FORMAT };
        [&postcard::to_extend(self, vec![format]).expect("a vector takes any length"), summary].concat()
    }
}

impl Salvage {
    /// The changes that no other builds on. A document that holds these holds all, and their lost parents.
    fn heads(&self) -> impl Iterator<Item = Head> {
        let labels = self.changes.iter().filter_map(|change| change.label().ok());
        let parents: BTreeSet<Head> = labels.flat_map(|label| label.parents).collect();
        self.changes.iter().map(|change| change.id().head()).filter(move |head| !parents.contains(head))
    }
}

fn name_of_loss(lost: &Version) -> String {
    format!("{}{lost}", attribute::LOST)
}

impl Loaded {
    /// The salvage, if some of it may apply now.
    pub(super) fn take_due_salvage(&mut self) -> Option<Vec<Change>> {
        let Salvage { changes, wanted } = self.salvage.as_mut().filter(|salvage| !salvage.changes.is_empty())?;
        let has_come = |parent: &Head| self.document.holds(&Version::from_iter([*parent]));
        wanted.as_ref().is_none_or(|wanted| wanted.iter().any(has_come)).then(|| std::mem::take(changes))
    }

    /// `lacking` has a parent of each, unless they were not all tried.
    pub(super) fn keep_salvage(&mut self, changes: Vec<Change>, lacking: Option<BTreeSet<Head>>) {
        let own: BTreeSet<Head> = changes.iter().map(|change| change.id().head()).collect();
        self.salvage = Some(Salvage { changes, wanted: lacking.map(|all| all.difference(&own).copied().collect()) });
    }
}

impl Replica {
    /// Compares what a load has found with what the copy had. Gives its salvage, unless it is as sound as it ever was.
    pub(super) fn assess_damage(
        &mut self,
        cx: &mut Context,
        built: &mut Built,
        summary_was_old: bool,
    ) -> Option<Salvage> {
        let lost_some = self.is_created() && !built.document.holds(&self.summary.version);
        if !built.damaged && !lost_some && !cx.knowledge.damage.contains_key(&cx.doc) {
            return None;
        }
        let was_whole = self.state.is_whole() || (self.state.condition() == Condition::Damaged && self.is_created());
        let access = self.summary.access.clone();
        // A laptop's alarm is its owner's alone, who wants to know of lost offline work too.
        let verdict = if cx.is_on_laptop() { Verdict::MayBeSaved } else { Verdict::Unasked };
        let damage =
            cx.knowledge.damage.entry(cx.doc).or_insert(Damage { was_whole, access, verdict, ..Damage::default() });
        if lost_some {
            damage.access_read = Some(Access::of(&built.document).history().map(|(name, _)| name).collect());
        }
        let (missing, unnamed) = if summary_was_old { (built.missing, built.unnamed) } else { (0, 0) };
        let had = retract_store::operations_with(&built.document, &built.salvage) + u64::from(unnamed);
        damage.operations = damage.operations.max(had);
        let summarized = if lost_some { self.summary.version.heads() } else { &[] };
        damage.expected = damage.expected.heads().iter().chain(summarized).chain(&built.lost).copied().collect();
        damage.is_nameless &= built.damaged || !damage.may_be_intact;
        damage.may_be_intact = built.unreadable;
        damage.is_loss &= !lost_some && missing == 0;
        if damage.is_loss && built.document.is_created() {
            self.state.complete();
            cx.agenda.mending.remove(cx.doc);
        } else {
            self.fall_to(cx, Condition::Damaged);
            cx.agenda.mending.insert(cx.doc);
        }
        let is_outdated = summary_was_old && self.is_renamed_or_shared_by(built);
        if !built.document.is_created() && !is_outdated {
            // Lists go by it while the import is lost.
            built.summary.title.clone_from(&self.summary.title);
        }
        // Whatever comes in their place cannot be shown to be the same.
        if missing > 0 || built.has_refused_some {
            cx.ask_disk(Request::SetAside { doc: cx.doc.0 });
        }
        Some(Salvage { changes: std::mem::take(&mut built.salvage), wanted: None })
    }

    /// Whether a change that was stored after the last whole summary may have changed which lists have the document.
    fn is_renamed_or_shared_by(&self, built: &Built) -> bool {
        let later = built.tail.iter().rev().take_while(|head| !self.summary.version.heads().contains(head));
        let later: BTreeSet<&Head> = later.collect();
        let changes = built.salvage.iter().filter(|change| self.is_created() && later.contains(&change.id().head()));
        let mut attributes = changes.filter_map(|change| change.label().ok()).flat_map(|label| label.attributes);
        attributes.any(|(name, _)| name == attribute::TITLE || name.starts_with(attribute::ACCESS))
    }

    fn is_made_good(&self, damage: &Damage) -> bool {
        self.loaded().is_some_and(|loaded| {
            loaded.salvage.as_ref().is_none_or(|it| it.changes.is_empty()) && damage.is_made_good_by(&loaded.document)
        })
    }

    /// It lacks some of what it had, and another holder may yet have that.
    fn is_being_mended(&self, cx: &Context) -> bool {
        cx.knowledge.damage.get(&cx.doc).is_some_and(|damage| !damage.is_loss && !self.is_made_good(damage))
    }

    /// Ends a copy's time as a partial one, unless it is known to lack something.
    pub fn note_whole(&mut self, cx: &mut Context) {
        if self.state.is_whole() || !self.is_created() || self.loaded.is_none() || self.is_being_mended(cx) {
            return;
        }
        if cx.knowledge.damage.get(&cx.doc).is_some_and(|damage| self.is_made_good(damage)) {
            return self.end_damage(cx);
        }
        self.serve_as_it_is(cx);
    }

    fn serve_as_it_is(&mut self, cx: &mut Context) {
        self.state.complete();
        cx.knowledge.has_news = true;
        cx.agenda.mending.remove(cx.doc);
        // Until now, the access list may have been the one from before the damage.
        if self.loaded.as_ref().is_some_and(|loaded| self.summary.read_attributes(&loaded.document)) {
            self.keep_restriction(cx);
            self.place(cx);
            self.tell_watchers_to_check(cx);
        }
        cx.agenda.changes.unsummed.insert(cx.doc);
        cx.agenda.seating.wake(cx.doc);
        self.store_summary(cx);
    }

    /// A damaged copy lets nobody in whom it had shut out.
    pub(super) fn keep_restriction(&mut self, cx: &Context) {
        let Some(before) = cx.knowledge.damage.get(&cx.doc).map(|it| &it.access).filter(|it| !it.is_empty()) else {
            return;
        };
        let both: Vec<String> = before.iter().filter(|name| self.summary.lists(name)).cloned().collect();
        self.summary.access = if both.is_empty() { vec![String::new()] } else { both };
    }

    /// For a copy in memory that has grown, or may have something to try again.
    pub(super) fn review_damage(&mut self, cx: &mut Context) {
        let is_over = |damage: &Damage| {
            (damage.is_loss && damage.is_accepted)
                || ((damage.was_whole || damage.is_loss) && self.is_made_good(damage))
        };
        if self.loaded.is_some() && cx.knowledge.damage.get(&cx.doc).is_some_and(is_over) {
            self.end_damage(cx);
        }
    }

    /// Bytes that the disk only refuses to read are not given up without an admin.
    pub fn take_verdict(&mut self, cx: &mut Context, verdict: Verdict) {
        let Some(damage) = cx.knowledge.damage.get_mut(&cx.doc) else { return };
        damage.verdict = if damage.may_be_intact { Verdict::MayBeSaved } else { verdict };
        damage.is_accepted |= damage.verdict == Verdict::NeverSaved;
        if !matches!(damage.verdict, Verdict::Open(_)) && self.ensure_loaded(cx) {
            self.review_damage(cx);
        }
    }

    /// Tells the other servers of a loss here, and ends the alarms that have been accepted or made good.
    pub(super) fn share_loss(&mut self, cx: &mut Context) {
        let Some(Loaded { document, salvage, .. }) = self.loaded().filter(|_| !cx.is_on_laptop()) else { return };
        cx.knowledge.alarms.end_made_good(cx.doc, document);
        let is_alarm = |it: &&mut Damage| it.is_loss && it.verdict == Verdict::MayBeSaved && !it.is_accepted;
        let Some(damage) = cx.knowledge.damage.get_mut(&cx.doc).filter(is_alarm) else {
            return;
        };
        let is_named = document.is_created() && !document.holds(&damage.expected);
        // Only this disk can show that it has given nameless bytes back, which a restart may bring about.
        let can_tell = !(damage.is_nameless && damage.may_be_intact);
        if !is_named && can_tell && !std::mem::replace(&mut damage.has_given_notice, true) {
            let shortfall = damage.shortfall(salvage.iter().flat_map(Salvage::heads));
            cx.knowledge.alarms.raise(cx.doc, cx.clock.stamp(), shortfall);
        }
        if is_named && self.is_sound() {
            let lost = damage.expected.clone();
            match document.attribute(&name_of_loss(&lost)) {
                None => self.write_losses(cx, &[lost], "1"),
                Some(value) => damage.is_accepted |= value.is_empty(),
            }
        }
        self.review_damage(cx);
    }

    /// Gives up the losses that are written in the document, if an admin has asked for that and it is in memory.
    pub fn write_acceptance(&mut self, cx: &mut Context) {
        if let Some(loaded) = self.loaded().filter(|_| cx.knowledge.alarms.accepted.remove(&cx.doc)) {
            self.write_losses(cx, &Vec::from_iter(standing_losses(&loaded.document)), "");
        }
    }

    fn write_losses(&mut self, cx: &mut Context, losses: &[Version], value: &str) {
        let import = self.loaded().and_then(|loaded| loaded.document.runs().next()).map(|(run, _)| run);
        if let Some(import) = import.filter(|_| !losses.is_empty() && cx.is_writable() && !cx.is_on_laptop()) {
            let attributes = losses.iter().map(|lost| (import, (name_of_loss(lost), value.to_owned())));
            self.write_lapses(cx, &Vec::from_iter(attributes));
        }
    }

    fn end_damage(&mut self, cx: &mut Context) {
        let was_accepted = cx.knowledge.damage.remove(&cx.doc).is_some_and(|damage| damage.is_accepted);
        if was_accepted {
            cx.ask_disk(Request::SetAside { doc: cx.doc.0 });
        }
        self.loaded_mut().into_iter().for_each(|loaded| loaded.salvage = None);
        if self.is_created() {
            self.serve_as_it_is(cx);
            self.want_snapshot(cx);
        } else {
            // As an empty copy, it is dropped when it leaves memory.
            self.fall_to(cx, Condition::Arriving);
            self.loaded_mut().into_iter().for_each(|loaded| loaded.is_given_up = true);
            cx.agenda.resuming.remove(cx.doc);
            if self.save_waits() == 0 {
                self.ongoing().pending = None;
            }
        }
    }

    /// Every holder that may still answer has. Says whether the copy has to wait all the same.
    fn waits_for_holders(&mut self, cx: &mut Context) -> bool {
        let (Some(loaded), Some(damage)) = (&mut self.loaded, cx.knowledge.damage.get_mut(&cx.doc)) else {
            return false;
        };
        let (operations, now_ms) = (loaded.document.operations(), cx.now.steady_ms);
        let fresh = Standstill { operations, since_ms: now_ms, has_asked_again: false };
        // Whole copies give all that they have in one answer. What comes later is new work, which may never pause.
        let may_be_filling = loaded.answers.values().any(|answer| answer.quality == Some(Quality::Partial));
        damage.standstill.take_if(|standstill| may_be_filling && standstill.operations != operations);
        let standstill = damage.standstill.get_or_insert(fresh);
        if now_ms - standstill.since_ms < SECOND_ASKING_MS {
            return true;
        }
        if !std::mem::replace(&mut standstill.has_asked_again, true) {
            loaded.answers.clear();
            if damage.verdict == Verdict::Unasked {
                damage.verdict = Verdict::Asked(cx.clock.stamp());
            }
            return true;
        }
        if matches!(damage.verdict, Verdict::Asked(_)) {
            return true;
        }
        (damage.is_loss, damage.has_given_notice, damage.standstill) = (true, false, None);
        damage.is_nameless |= loaded.document.is_created()
            && loaded.document.holds(&damage.expected)
            && loaded.salvage.as_ref().is_none_or(|salvage| salvage.changes.is_empty());
        cx.ask_disk(Request::SetAside { doc: cx.doc.0 });
        self.note_whole(cx);
        self.store_summary(cx);
        false
    }

    /// Comes just after a snapshot of a copy with a loss is begun. That ends the tail, so the salvage is logged anew.
    pub(super) fn log_salvage_again(&mut self, cx: &mut Context) {
        let Some(salvage) = self.loaded().and_then(|it| it.salvage.as_ref()).filter(|it| !it.changes.is_empty()) else {
            return;
        };
        cx.disk.appended += 1;
        cx.ask_disk(Request::Append(Appends::of(
            cx.doc.0,
            salvage.changes.iter().map(Change::bytes),
            cx.disk.appended,
        )));
        self.appended = cx.disk.appended;
    }
}

impl Node {
    /// Takes what is stored about damage out of a document's summary.
    pub(crate) fn recover_damage(&mut self, mut listed: Listed) -> Listed {
        if let Some((damage, summary)) = listed.summary.as_deref().and_then(Damage::take_from) {
            self.knowledge.damage.insert(DocId(listed.doc), damage);
            (listed.summary, listed.damaged) = (Some(summary.to_vec()), true);
        }
        listed
    }

    /// What a copy is known to have had, by its stored summary.
    pub fn stored_version(summary: &[u8]) -> Option<Version> {
        let (damage, summary) = Damage::take_from(summary).unwrap_or((Damage::default(), summary));
        Some(noted_version(summary)?.heads().iter().chain(damage.expected.heads()).copied().collect())
    }

    /// Whether a stored summary tells of damage that this document does not make good.
    pub fn is_lacking(summary: &[u8], document: &Document) -> bool {
        Damage::take_from(summary).is_some_and(|(damage, _)| !damage.is_made_good_by(document))
    }

    /// How catching up ends for now, if the copy still lacks some of what it had. The holders in reach have answered.
    pub(crate) fn hold_back_for_mending(&mut self, doc: DocId, unreachable: &[PeerId]) -> Option<CatchUp> {
        if !self.with(doc, |replica, cx| replica.is_being_mended(cx))? {
            return None;
        }
        if unreachable.iter().any(|peer| !self.is_down(*peer)) {
            return Some(CatchUp::CutOff);
        }
        if self.with(doc, Replica::waits_for_holders)? {
            return Some(CatchUp::Waiting);
        }
        if self.with(doc, |replica, cx| replica.is_created() && !cx.is_on_laptop())? {
            self.rescue_access_changes(doc);
            self.restate_restriction(doc);
            self.restate_filing(doc);
        }
        self.with(doc, Replica::review_damage);
        self.with(doc, Replica::share_loss);
        self.review_alarms();
        None
    }

    /// Writes again the intact changes of access that build on a lost edit. Each is an attribute that says whose it is.
    fn rescue_access_changes(&mut self, doc: DocId) -> Option<()> {
        let Loaded { document, salvage, .. } = self.docs[&doc].loaded()?;
        let labels = salvage.as_ref()?.changes.iter().filter_map(|change| change.label().ok());
        let is_wanted = |&(name, value): &(&str, &str)| {
            AccessChange::read(name, value).is_some() && document.attribute(name).is_none()
        };
        let wanted = labels.flat_map(|label| label.attributes).filter(is_wanted);
        let wanted: Vec<_> = wanted.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        for (name, value) in wanted {
            let signature = self.sign_recovery();
            self.write_after(doc, |document| document.set_attributes(&[(&name, &value)], &signature, None))?;
        }
        Some(())
    }

    fn sign_recovery(&mut self) -> Signature {
        self.sign(self.now, &Writer { author: RESTATER.into(), kind: AuthorKind::Admin, token: None }, "")
    }

    /// Writes again what a lost change of access had done, so that it reaches new holders and outlasts the alarm. What
    /// was granted by changes that came from other holders stands.
    fn restate_restriction(&mut self, doc: DocId) -> Option<()> {
        let damage = self.knowledge.damage.get(&doc).filter(|damage| !damage.access.is_empty())?;
        let (read, access) = (damage.access_read.as_ref()?, Access::of(&self.docs[&doc].loaded()?.document));
        let fetched: Vec<_> = access.history().filter(|(name, _)| !read.contains(name)).collect();
        let is_let_in =
            |name: &String| damage.access.contains(name) || fetched.iter().any(|(_, it)| it.added.contains(name));
        let wanted = match access.authors() {
            None if fetched.iter().any(|(_, change)| change.action == AccessAction::Open) => None,
            now => Some(now.unwrap_or(damage.access.clone())),
        };
        let wanted =
            wanted.map(|names| names.into_iter().filter(|it| !it.is_empty() && is_let_in(it)).collect::<Vec<_>>());
        let signature = self.sign_recovery();
        let change = access.change_to(wanted.as_deref(), &signature);
        // From here on the document's own list holds, and may be changed as usual.
        let before = std::mem::take(&mut self.knowledge.damage.get_mut(&doc)?.access);
        let write = |document: &mut Document| Access::write(document, change.as_ref(), &signature, None);
        if change.is_some() && self.write_after(doc, write).is_none() {
            self.knowledge.damage.get_mut(&doc)?.access = before;
        }
        Some(())
    }

    /// The same for a lost filing.
    fn restate_filing(&mut self, doc: DocId) -> Option<retract_text::ChangeId> {
        let (held, filing) = (Filing::of(&self.loaded(doc)?.document), self.docs[&doc].summary.filing.clone());
        (held != filing && !filing.matters.is_empty()).then_some(())?;
        let (value, signature) = (filing.value_for(&filing.matters), self.sign_recovery());
        self.write_after(doc, |document| document.set_attributes(&[(attribute::MATTER, &value)], &signature, None))
    }

    /// The copy here lacks changes that it once stored, and no other holder had them.
    pub(crate) fn has_own_loss(&self, doc: DocId) -> bool {
        self.knowledge.damage.get(&doc).is_some_and(|damage| damage.is_loss)
    }

    /// That, or this is a server that has heard the same of another's copy.
    pub fn has_lost_changes(&self, doc: DocId) -> bool {
        let is_written = self.docs.get(&doc).is_some_and(|replica| replica.summary.has_loss && replica.is_sound());
        self.has_own_loss(doc) || ((is_written || self.has_notice_of_loss(doc)) && !self.own_entry().is_laptop())
    }

    pub(crate) fn documents_with_lost_changes(&self) -> BTreeSet<DocId> {
        let written = self.agenda.census.documents(|kind| kind.has_loss);
        let troubled = written.chain(self.knowledge.damage.keys().copied()).chain(self.knowledge.alarms.documents());
        troubled.filter(|doc| self.has_lost_changes(*doc)).collect()
    }

    /// The same, also on a laptop, and while other holders have yet to answer. A client that takes a stale copy is served then too.
    pub fn lacks_stored_changes(&self, doc: DocId) -> bool {
        let damage = self.knowledge.damage.get(&doc).zip(self.docs.get(&doc));
        damage.is_some_and(|(damage, replica)| !replica.is_made_good(damage))
            || self.has_lost_changes(doc)
            || self.loaded(doc).is_some_and(|loaded| standing_losses(&loaded.document).next().is_some())
    }

    /// Ends the alarm of a copy with a loss, and says whether there was one.
    pub fn accept_loss(&mut self, doc: DocId) -> bool {
        self.refresh_summaries();
        if !self.has_lost_changes(doc) {
            return false;
        }
        self.knowledge.damage.entry(doc).and_modify(|damage| damage.is_accepted |= damage.is_loss);
        self.knowledge.alarms.accept(doc);
        self.with(doc, |replica, cx| {
            cx.knowledge.alarms.accepted.insert(doc);
            replica.ensure_loaded(cx);
            replica.write_acceptance(cx);
            replica.review_damage(cx);
        });
        self.review_alarms();
        true
    }
}
