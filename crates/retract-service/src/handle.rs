//! One caller's way to one document. Nothing else in the API touches a document, so access is checked here alone.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use http::request::Parts;
use retract_api::{Code, Read, Tries};
use retract_sync::{Deed, Denial, DocId, Need, Node, Outcome, Time, Try};
use retract_text::{ChangeId, Document, Patience, RunId, Unit, Version};

use super::after::{MOST_HEADS, NextAfter, parse_after};
use super::agreeing::Sender;
use super::extract::{Admission, Caller, Params, RawBody, parse_version, wait_ms};
use super::failure::{Failure, Result};
use super::message::FromRequestParts;
use super::pace::Held;
use super::schedule::{Demand, Worker, room};
use super::{Api, Forwarded, relay, tries, views};

/// Work on a text shorter than this many bytes costs less than handing it to another thread.
const SMALL_TEXT: usize = 16 << 10;
/// Unless it reserves more, work takes so many times the bytes that it passes over, or those of the document that it copies.
const TEXT_COPIES: usize = 12;
const DOCUMENT_COPIES: usize = 4;

/// No UTF-16 unit takes more.
const TEXT_BYTES_PER_UNIT: usize = 3;
/// So that a text which merges have pushed far past the limit can still be read.
const MOST_TEXT_BYTES: usize = 60 << 20;

const DEEDS: [Deed; 4] = [Deed::Read, Deed::TakeBack, Deed::Edit, Deed::Manage];

#[derive(Clone)]
pub struct Handle {
    pub(super) api: Api,
    pub doc: DocId,
    pub caller: Caller,
    /// What offsets in the reply count, by the query.
    pub unit: Unit,
    pub(crate) stale: bool,
    pub(crate) sender: Sender,
    /// It is that of a socket which has had its welcome.
    pub(crate) is_seated: bool,
    /// Its key has been used in this document, so it cannot write.
    is_repeat_in_trash: bool,
    /// The least that each of its jobs on a copy asks for.
    pub(crate) job: Demand,
    admission: Admission,
    /// What the request has waited for, and where to say what the next should.
    after: (Version, Option<NextAfter>),
    request: Arc<Request>,
}

/// What the handles of one request share.
struct Request {
    has_begun: AtomicBool,
    has_written: AtomicBool,
    /// The place in [`DEEDS`] of what it does.
    deed: AtomicU8,
    /// For a socket: the node's revision of rights when that was last allowed.
    allowed_at: AtomicU64,
    /// For the copies of the text that it has taken.
    held: Mutex<Held>,
}

impl Handle {
    /// Loads the document, and refuses a caller who may not read it.
    pub(super) async fn open(api: Api, caller: Caller, doc: DocId, read: &Read) -> Result<Self> {
        let account = api.pace.account(&caller);
        let request = Arc::new(Request {
            has_begun: false.into(),
            has_written: false.into(),
            deed: (Deed::Read as u8).into(),
            allowed_at: u64::MAX.into(),
            held: account.hold_nothing().into(),
        });
        let after = read.after.as_deref().map(parse_after).transpose()?.unwrap_or_default();
        let handle = Self {
            after: (after, None),
            api,
            doc,
            caller,
            unit: views::unit(read.unit),
            stale: read.stale,
            sender: Sender::Client(Try::First),
            is_seated: false,
            is_repeat_in_trash: false,
            job: Demand::default(),
            admission: Admission { party: account.party(), may_be_refused: false, waited: Default::default() },
            request,
        };
        if !handle.caller.covers(doc) {
            return Err(Denial::Limited.into());
        }
        handle.with(|_, _| Ok(())).await?;
        if read.after.is_some() {
            let awaited = handle.await_version(&handle.after.0, wait_ms(read.wait_ms)).await;
            awaited.map_err(|failure| handle.explain_lack(failure))?;
        }
        Ok(handle)
    }

    /// The same for a caller who had access at `seen`, by a share that this replica may have yet to hear of.
    pub(super) async fn open_as_of(api: &Api, caller: &Caller, doc: DocId, read: &Read, seen: &str) -> Result<Self> {
        let open = || Self::open(api.clone(), caller.clone(), doc, read);
        match open().await {
            Err(refusal) if refusal.code() == Code::Forbidden && caller.covers(doc) => {
                let need = Need::Version { doc, version: parse_version("seen", seen)? };
                let why = "this replica lacks changes that may give you access; try again when it has caught up";
                let caught_up = api.core.request_as(&caller.0, need, wait_ms(read.wait_ms), false).await?;
                caught_up.map_err(|_| Failure::new(Code::Unavailable, why))?;
                open().await
            }
            opened => opened,
        }
    }

    /// The caller has seen the version in `after`, and needs to know whether waiting can bring it back.
    fn explain_lack(&self, mut failure: Failure) -> Failure {
        if failure.code() == Code::MissingChanges {
            let replicas = self.api.core.with(|node, now| views::replicas(node, now, self.doc));
            let away: Vec<_> = replicas.into_iter().filter(|it| !it.in_touch).map(|it| it.peer).collect();
            let cause = match &away[..] {
                [] => "it is still on its way, was never saved, or is newer than a backup that the cluster was restored from".into(),
                away => format!("it may be on {}, which this peer is out of touch with", away.join(" or ")),
            };
            failure.0.message = format!("this peer lacks the version in `after`, and no replica has sent it; {cause}");
        }
        failure
    }

    /// Refuses a caller who may not do this, now and at each later step of the request.
    pub fn require(&self, deed: Deed) -> Result<()> {
        // The trash refuses new edits, and no receipts.
        let deed = if self.is_repeat_in_trash && deed == Deed::Edit { Deed::TakeBack } else { deed };
        if deed as u8 > self.request.deed.load(Ordering::Relaxed) {
            self.api.core.peek(|node| node.allows(self.caller.principal(), self.doc, deed))?;
            self.request.deed.store(deed as u8, Ordering::Relaxed);
        }
        Ok(())
    }

    /// A socket asks again only when rights have changed, so that a keystroke does not pay for it.
    fn check_access(&self, node: &Node, now: Time) -> Result<()> {
        let (Request { deed, allowed_at, .. }, revision) = (&*self.request, node.rights_revision());
        let is_as_before = self.is_seated && allowed_at.load(Ordering::Relaxed) == revision;
        if !is_as_before || now.unix_ms >= self.caller.0.expires_ms || node.is_twin() {
            self.api.core.recheck_on(node, now, &self.caller.0)?;
            node.allows(self.caller.principal(), self.doc, DEEDS[usize::from(deed.load(Ordering::Relaxed))])?;
            allowed_at.store(revision, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Runs `work` with the document in memory. Access is checked each time, since it can change during a wait.
    pub async fn with<T>(&self, work: impl FnOnce(&mut Node, Time) -> Result<T>) -> Result<T> {
        let result = self.with_open(work).await;
        if self.request.has_written.load(Ordering::Relaxed) { result.map_err(after_write) } else { result }
    }

    async fn with_open<T>(&self, work: impl FnOnce(&mut Node, Time) -> Result<T>) -> Result<T> {
        let mut work = Some(work);
        let mut checked = |node: &mut Node, now: Time| {
            self.check_access(node, now)?;
            work.take().expect("it runs once")(node, now)
        };
        // The first also tells the node the time, so that a pause which has just ended counts for the second.
        let is_ready = |node: &mut Node, now| {
            node.is_briefed(now) && if self.is_seated { node.stays_open(self.doc) } else { node.is_open(self.doc) }
        };
        if let Some(result) = self.api.core.with(|node, now| is_ready(node, now).then(|| checked(node, now))) {
            return result;
        }
        Box::pin(self.api.core.await_briefing()).await?;
        let opened = self.request(Need::Open { doc: self.doc, stale: self.stale }, wait_ms(None)).await;
        if opened.as_ref().is_err_and(|failure| failure.code() == Code::NotFound) {
            // Every server was asked, so an agent that keeps trying a wrong ID must not do so at full speed.
            super::cluster::charge_survey(&self.api, &self.caller);
        }
        opened?;
        self.api.core.with(checked)
    }

    pub async fn read<T>(&self, look: impl FnOnce(&mut Document) -> Result<T>) -> Result<T> {
        self.with(|node, now| node.read(now, self.doc, look)?).await
    }

    pub async fn request(&self, need: Need, wait_ms: u64) -> Result<Outcome> {
        Ok(self.try_request(need, wait_ms).await??)
    }

    /// The same, with the node's own error apart from a refusal of the caller.
    pub async fn try_request(&self, need: Need, wait_ms: u64) -> Result<Result<Outcome, retract_sync::Error>> {
        let own_copy = self.stale && !matches!(need, Need::Open { .. });
        self.api.core.request_as(&self.caller.0, need, wait_ms, own_copy).await
    }

    pub async fn await_version(&self, version: &Version, wait_ms: u64) -> Result<()> {
        if !self.read(|document| Ok(document.holds(version))).await? {
            self.request(Need::Version { doc: self.doc, version: version.clone() }, wait_ms).await?;
        }
        Ok(())
    }

    /// Waits for a run or a revert that may have begun on another peer a moment ago.
    pub async fn await_run(&self, run: RunId, wait_ms: u64) -> Result<()> {
        if self.read(|document| Ok(document.signature(run).is_none())).await? {
            self.request(Need::Run { doc: self.doc, run }, wait_ms).await?;
        }
        Ok(())
    }

    /// From now on, this request is not refused for the load. Says whether that held before.
    pub fn note_begun(&self) -> bool {
        self.request.has_begun.swap(true, Ordering::Relaxed)
    }

    /// From now on, no failure of this request is a refusal.
    pub fn note_written(&self) {
        self.note_begun();
        self.request.has_written.store(true, Ordering::Relaxed);
    }

    /// Waits for the change that this request has made.
    pub async fn saved(&self, change: ChangeId, wait_ms: u64) -> Result<bool> {
        self.note_written();
        let (after, Some(next)) = &self.after else { return saved(&self.api, self.doc, change, wait_ms).await };
        let join = (after.heads().len() > MOST_HEADS).then(|| self.join_all()).flatten();
        let note = |change| {
            let note = |node: &mut Node, now| node.read(now, self.doc, |it| next.note(Some(it), after, change));
            self.api.core.with(note).unwrap_or_else(|_| next.note(None, after, change));
        };
        let is_saved = saved(&self.api, self.doc, change, wait_ms).await?;
        if is_saved {
            note(change);
            if let Some(join) = join
                && matches!(Box::pin(saved(&self.api, self.doc, join, wait_ms)).await, Ok(true))
            {
                note(join);
            }
        }
        Ok(is_saved)
    }

    /// Writes an empty change that builds on all others. It travels with the request's own.
    fn join_all(&self) -> Option<ChangeId> {
        self.api.core.with(|node, now| {
            let signature = node.sign(now, &self.caller.writer(), "");
            node.write(now, self.doc, |document| document.set_attributes(&[], &signature, None)).ok()
        })
    }

    /// For a request whose reply is about many documents. The result gathers what this handle saves.
    pub fn gather_saved(&mut self) -> NextAfter {
        self.after.1.insert(NextAfter::default()).clone()
    }

    /// Only a request's first job can be refused, so that no worker's time is spent in vain.
    fn admission(&self) -> Admission {
        let may_be_refused = !self.note_begun() && self.admission.may_be_refused;
        Admission { may_be_refused, ..self.admission }
    }

    async fn worker(&self, demand: Demand) -> Result<Worker> {
        Box::pin(self.admission().worker(&self.api, demand)).await
    }

    /// For a job that copies the document, and takes at least so many `bytes`.
    async fn worker_for_copy(&self, bytes: usize) -> Result<Worker> {
        let copies = self.read(|document| Ok(DOCUMENT_COPIES * document.memory_bytes())).await?;
        self.worker(Demand { bytes: bytes.max(copies).max(self.job.bytes), ..self.job }).await
    }

    /// Runs work that passes over about `bytes` of text, off the event loop unless that is little.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        if bytes < SMALL_TEXT {
            Ok(retract_sync::contain(work)?)
        } else {
            self.api.off_loop(self.worker(bytes.saturating_mul(TEXT_COPIES).into()).await?, work).await
        }
    }

    /// Runs work that starts with so many `bytes`, and finds out how many it takes. If those are not free, it queues and
    /// starts again.
    pub async fn compute_in_turn<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        Box::pin(self.admission().off_loop_in_turn(&self.api, bytes, work)).await
    }

    /// The present text. `document` must be this handle's.
    pub fn text(&self, document: &mut Document) -> Result<String> {
        self.hold_text(document)?;
        Ok(self.api.texts.present(self.doc, document))
    }

    /// Counts a copy of the text, and what is made of it, against the caller's memory until the request ends.
    pub fn hold_text(&self, document: &Document) -> Result<()> {
        self.hold(MOST_TEXT_BYTES.min(TEXT_BYTES_PER_UNIT * document.size().utf16 as usize))
    }

    /// The same for anything that a request keeps between its jobs.
    pub fn hold(&self, bytes: usize) -> Result<()> {
        self.request.held.lock().expect("no holder of the lock panics").grow(bytes)
    }

    pub async fn text_at(&self, version: &Version) -> Result<String> {
        self.read(|document| self.hold_text(document)).await?;
        if self.is_far(version).await? {
            let version = version.clone();
            return self.on_copy(move |copy| Ok(copy.text_at(&version)?)).await;
        }
        self.read(|document| Ok(self.api.texts.at(self.doc, document, version)?)).await
    }

    /// Runs `look`, which steps the document back to `version`, wherever that does not hold up typing. It must not
    /// count on being back at the present afterwards.
    pub async fn look_back<T: Send + 'static>(
        &self,
        version: &Version,
        look: impl FnOnce(&mut Document) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self.is_far(version).await? { self.on_copy(look).await } else { self.read(look).await }
    }

    pub async fn turns_many(&self, change: ChangeId) -> Result<bool> {
        self.read(|document| Ok(document.turns_many(&change))).await
    }

    pub async fn is_far(&self, version: &Version) -> Result<bool> {
        self.read(|document| Ok(document.is_far_back(version))).await
    }

    /// Makes an edit at `base` quick. If the way there is long, a copy goes it off the event loop, and is kept.
    pub async fn bring_near(&self, base: &Version) -> Result<()> {
        if !self.read(|document| Ok(document.is_far_to_edit(base))).await? {
            return Ok(());
        }
        Box::pin(async {
            let worker = self.worker_for_copy(0).await?;
            // Another request may have gone the same way meanwhile.
            let prepare = |document: &mut Document| document.is_far_to_edit(base).then(|| document.errand(base));
            let Some(errand) = self.read(|document| Ok(prepare(document).transpose()?)).await? else { return Ok(()) };
            let spare = self.api.off_loop(worker, move || errand.run()).await?;
            self.read(|document| {
                document.keep(spare);
                Ok(())
            })
            .await
        })
        .await
    }

    /// Runs `work` off the event loop, on a copy that is made only when its turn has come.
    pub async fn on_copy<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Document) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.on_copy_with(0, work).await?
    }

    async fn on_copy_with<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&mut Document) -> T + Send + 'static,
    ) -> Result<T> {
        let worker = self.worker_for_copy(bytes).await?;
        let mut copy = self.read(|document| Ok(document.clone())).await?;
        self.api.off_loop(worker, move || work(&mut copy)).await
    }

    /// Runs a look at passages, reports or places on the event loop. `None` if it is known to be heavy, or turns out so.
    pub async fn glance<T>(
        &self,
        is_heavy: impl FnOnce(&Document) -> bool,
        look: impl FnOnce(&mut Document) -> Result<T>,
    ) -> Result<Option<T>> {
        let brief = |it: &mut Document| Patience::Steps(it.steps_of_a_copy()).review(|| look(it)).transpose();
        self.read(|it| if is_heavy(it) { Ok(None) } else { brief(it) }).await
    }

    /// Whether planning a write, with nothing written, would hold up typing. A refusal is left to the write, which may find the
    /// first copy of its key instead.
    pub async fn is_slow(&self, plan: impl FnOnce(&mut Document) -> Result<(), retract_text::Error>) -> Result<bool> {
        self.read(crate::word::learn_edges).await?;
        self.read(|document| Ok(Patience::BRIEF.review(|| plan(document)).is_none())).await
    }

    /// Runs a draft, or a look like a glance's, on a copy, and ends it if the caller goes away.
    pub async fn study<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Document) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (_presence, look) = while_present(look);
        self.on_copy(look).await
    }

    /// The same for work that finds out how much memory it takes. If that is not free, it queues and starts again.
    pub async fn study_in_turn<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Document) -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<T> {
        let start = |bytes| {
            let (presence, look) = while_present(look.clone());
            async move {
                let _presence = presence;
                self.on_copy_with(bytes, |copy| room::or_lack(look(copy))).await
            }
        };
        let result = Box::pin(room::until_it_fits(0, start)).await;
        if self.request.has_written.load(Ordering::Relaxed) { result.map_err(after_write) } else { result }
    }

    /// As [`Self::study`], for a draft that is to be written. Also gives its copy, which the node can keep for the next.
    pub async fn study_on_spare<T: Send + 'static>(
        &self,
        draft: impl FnOnce(&mut Document) -> Result<T> + Send + 'static,
    ) -> Result<(T, Box<Document>)> {
        let (worker, (_presence, draft)) = (self.worker_for_copy(0).await?, while_present(draft));
        let spare = self.with(|node, now| Ok(Box::new(node.take_spare(now, self.doc)?))).await?;
        let work = move || {
            let mut copy = Box::new(spare.into_copy()?);
            Ok((draft(&mut copy)?, copy))
        };
        self.api.off_loop(worker, work).await?
    }

    /// Runs such a look at some runs or reverts wherever that does not hold up typing.
    pub async fn review<T: Send + 'static>(
        &self,
        runs: &[RunId],
        look: impl Fn(&mut Document) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        const FEW_RUNS: usize = 16;
        let is_heavy = |document: &Document| runs.len() > FEW_RUNS || runs.iter().any(|&run| document.is_heavy(run));
        match self.glance(is_heavy, &look).await? {
            Some(seen) => Ok(seen),
            None => Self { job: Demand { is_look: true, ..self.job }, ..self.clone() }.study(look).await,
        }
    }
}

/// Whether a change that this peer holds is on two machines, by the end of the wait.
pub(super) fn saved(
    api: &Api,
    doc: DocId,
    change: ChangeId,
    wait_ms: u64,
) -> impl Future<Output = Result<bool>> + use<> {
    let outcome = api.core.request(Need::Saved { doc, change }, wait_ms);
    async move { Ok(outcome.await.map_err(|error| after_write(error.into()))? == Outcome::Saved(true)) }
}

/// A refusal would promise that nothing was written.
fn after_write(failure: Failure) -> Failure {
    Failure::new(Code::Unavailable, format!("the write was made, but then: {}", failure.0.message))
}

/// The change that a request to write ended in.
pub fn written(outcome: Outcome) -> ChangeId {
    match outcome {
        Outcome::Written(change) | Outcome::Repeated(change) => change,
        other => unreachable!("a write ended in {other:?}"),
    }
}

impl FromRequestParts for DocId {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        relay::split_path(parts.uri.path()).expect("the route is a document's").0
    }
}

impl FromRequestParts for Handle {
    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let doc = DocId::from_request_parts(parts, api).await?;
        let caller = Caller::from_request_parts(parts, api).await?;
        let Params(read) = Params::from_request_parts(parts, api).await?;
        let which = match Params::from_request_parts(parts, api).await?.0 {
            Tries { alone: true, .. } => Try::Alone,
            Tries { resent: true, .. } => Try::Again,
            _ => Try::First,
        };
        let sender = if parts.extensions.get::<Forwarded>().is_some() { Sender::Relay } else { Sender::Client }(which);
        let admission = Admission::from_request_parts(parts, api).await?;
        let mut handle = Self { sender, admission, ..Self::open(api.clone(), caller, doc, &read).await? };
        handle.job.is_look = parts.method == http::Method::GET;
        handle.after.1 = parts.extensions.get().cloned();
        if api.core.peek(|node| node.summary(doc).is_some_and(|summary| summary.filing.is_trashed))
            && let Some(key) = parts.extensions.get().and_then(|RawBody(body)| tries::key_in(&handle.caller, body))
        {
            handle.is_repeat_in_trash = handle.read(|document| Ok(document.carrier_of(key).is_some())).await?;
        }
        handle.require(*parts.extensions.get().expect("the guard ran first"))?;
        Ok(handle)
    }
}

struct Presence(Arc<AtomicBool>);

impl Drop for Presence {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A look that ends early once the [`Presence`] is dropped.
fn while_present<T>(
    look: impl FnOnce(&mut Document) -> Result<T>,
) -> (Presence, impl FnOnce(&mut Document) -> Result<T>) {
    let presence = Presence(Arc::default());
    let patience = Patience::Until(presence.0.clone());
    let gone = || Err(Failure::new(Code::Unavailable, "its caller has gone"));
    (presence, move |copy: &mut Document| patience.review(|| look(copy)).unwrap_or_else(gone))
}
