//! One client's requests, from its welcome until it leaves.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::poll_immediate;
use retract_api::Code;
use retract_api::live::{
    self, ClientMessage, Cursor, Hello, LiveEdit, LiveStep, LiveUndo, Open, Opened, PeerMessage, Presence, Welcome,
};
use retract_sync::{Deed, EditRequest, Need, Node, Time, Writer};
use retract_text::{ChangeId, Document, OwnUndo, RunId, Step, Version};

use super::client::{Answer, Client, Saving, Unsaved};
use super::lines::Dialect;
use super::outbox::Outbox;
use super::socket::{self, Frames};
use super::window::Stretch;
use super::{PULSE_MS, lines, with_pulse, with_pulse_and};
use crate::extract::{check_values, parse_change, parse_run, parse_version, wait_ms};
use crate::failure::{Failure, Result};
use crate::handle::{Handle, saved};
use crate::schedule::{Rank, SLICE};
use crate::{edits, files, runs, views, write};

/// Confirmations that one connection may be waiting for. Past this its socket is not read.
const MAX_UNSAVED: usize = 100_000;
/// Messages taken in one turn of the event loop, if they fit in a [`SLICE`].
const TURN: usize = 64;
/// Every replica writes a cursor to all its clients. So one that follows another sooner than a hand can costs its author so much.
const CURSOR_GAP: Duration = Duration::from_millis(10);
const HASTY_CURSOR_COST: Duration = Duration::from_millis(5);
/// How long a new run may take to be saved before its writer may use it anyway, as on a laptop that is offline.
const OPEN_WAIT_MS: u64 = 300;
/// How long a refused connection stays for its last edits to be saved.
const SAVING_WAIT: Duration = Duration::from_millis(500);
/// How long a peer waits for the version that a returning client names, before it sends the whole text instead.
const SINCE_WAIT_MS: u64 = 30;
/// How long after its return a client's requests are taken for resends, which cost more than new ones.
const RESENDING: Duration = Duration::from_secs(1);
/// How long the replicas get to send what they have of a run that has been closed.
const ASKING_MS: u64 = 500;
/// How long after a client brings a run from another connection its requests in that run may be resends.
const RESUMING: Duration = Duration::from_secs(60);

/// A run that was opened on another connection.
struct Resumed {
    at: Duration,
    /// It is closed here, and a peer that may have taken more of it is silent.
    is_in_doubt: bool,
}

pub struct Session {
    handle: Handle,
    outbox: Arc<Outbox>,
    writer: Writer,
    /// Names this connection in presence messages.
    name: String,
    shows_cursor: bool,
    /// Its latest cursor, if no other message has followed. The next would replace it.
    next_cursor: Option<Option<Cursor>>,
    shown: Duration,
    /// Given if the client asked for exact answers.
    exact: Option<Dialect>,
    run: Option<RunId>,
    resumed: Option<Resumed>,
    /// The last edit, unless it failed or was adjusted.
    previous: Option<ChangeId>,
    /// The newest requests of this turn, whose saving nobody has asked for yet.
    written: Vec<(u64, ChangeId)>,
    /// When it came back with `since`, if just now. Its first requests may be ones that another peer has had.
    returned: Option<Duration>,
    /// It has named a `home`, so it connects again by itself. Any other is never refused for its rate, only read more slowly.
    can_return: bool,
}

impl Session {
    /// Sends the welcome and enters the room in one step, so that no change falls between them.
    pub async fn join(mut handle: Handle, hello: Hello, outbox: Arc<Outbox>) -> Result<Self> {
        let since = hello.since.as_deref().map(|since| parse_version("since", since)).transpose()?;
        let can_return = hello.home.is_some();
        if let Some(since) = since.as_ref().filter(|_| !hello.write_only && !hello.stale) {
            // The client's last peer was probably only a moment ahead of this one. If not, it gets the whole text.
            handle.await_version(since, SINCE_WAIT_MS).await.ok();
        }
        outbox.charge_to(&handle.api.pace.account(&handle.caller));
        if hello.pieces {
            outbox.send_pieces();
        }
        let returned = since.is_some().then(|| handle.api.core.clock().elapsed());
        let (doc, unit) = (handle.doc, handle.unit);
        let enter = |node: &mut Node, now| {
            let who = handle.caller.principal();
            let role = Some(crate::firm::matters::role_view(node.allows(who, doc, Deed::Read)?));
            let (replicas, peer) = (views::replicas(node, now, doc), node.profile().name.clone());
            let read_only = node.allows(who, doc, Deed::Edit).is_err();
            let others_unknown = node.has_unwatched_servers(doc);
            let (unsaved_ms, authors) = (node.unsaved_ms(now, doc), views::readers(node, doc));
            let late_ms = node.late_ms();
            let (version, welcome) = node.read(now, doc, |document| {
                let since = since.filter(|since| !hello.write_only && !document.is_far_back(since));
                let hunks = since.and_then(|since| document.hunks_since(&since).ok());
                let version = document.version();
                let welcome = Welcome {
                    format: views::format(document),
                    plain: files::is_plain(document),
                    version: version.to_string(),
                    text: (hunks.is_none() && !hello.write_only).then(|| handle.api.texts.present(doc, document)),
                    patches: lines::patches(hunks.unwrap_or_default(), unit),
                    title: views::title(document),
                    authors,
                    replicas,
                    others_unknown,
                    peer,
                    read_only,
                    role,
                    trashed: views::is_trashed(document),
                    unsaved_ms,
                    late_ms,
                };
                (version, welcome)
            })?;
            node.watch(doc)?;
            outbox.send(&PeerMessage::Welcome(Box::new(welcome)));
            handle.api.core.rooms().join(doc, &version, Client::new(outbox.clone(), handle.caller.clone(), &hello));
            Ok::<_, Failure>(())
        };
        // Changes that the node has yet to report will be in the welcome, so they must not follow it.
        handle.api.core.flush();
        handle.api.core.with(enter)?;
        handle.is_seated = true;
        let (writer, name) =
            (handle.caller.writer(), format!("{:016x}", u128::from_le_bytes(handle.api.core.random()) as u64));
        Ok(Self {
            handle,
            outbox,
            writer,
            name,
            shows_cursor: false,
            next_cursor: None,
            shown: Duration::ZERO,
            exact: (hello.exact && !hello.write_only).then(|| Dialect::of(&hello)),
            run: None,
            resumed: None,
            previous: None,
            written: Vec::new(),
            returned,
            can_return,
        })
    }

    /// Takes requests, starting with those that shared the hello's frame, until the client leaves or must.
    pub async fn run(mut self, first: &str, frames: &mut Frames) -> Result<()> {
        let (handle, outbox) = (self.handle.clone(), self.outbox.clone());
        let (core, account) = (&handle.api.core, handle.api.pace.account(&handle.caller));
        let _held = account.hold()?;
        frames.charge_to(account.clone());
        // A revocation that came during the welcome found nobody in the room.
        core.gate().recheck(&handle.caller.0, core.now().unix_ms)?;
        let (mut frame, mut stretch) = (Bytes::copy_from_slice(first.as_bytes()), Stretch::new(core.clock().elapsed()));
        let is_agent = account.party().rank == Rank::Agent;
        let is_full = || is_agent && core.schedule().is_crowded();
        let advise = |stretch: &mut Stretch| {
            stretch.advice(core.clock().elapsed(), is_full).inspect(|slow| outbox.send(&PeerMessage::Slow(*slow)));
        };
        loop {
            let mut messages = socket::text(&frame)?.lines().peekable();
            while messages.peek().is_some() {
                if self.can_return && stretch.is_overdrawn() {
                    return Err(with_pulse(core, &outbox, PULSE_MS, Box::pin(self.refuse_the_rest())).await);
                }
                self.returned.take_if(|returned| core.clock().elapsed() > *returned + RESENDING);
                let party = account.party_at(self.returned.map_or(Rank::Person, |_| Rank::CatchUp), Rank::Agent);
                let turn = async {
                    account.wait_turn().await;
                    core.schedule().run(party, pin!(account.meter(frame.len(), self.take_turn(&mut messages)))).await
                };
                with_pulse_and(core, &outbox, PULSE_MS, pin!(turn), || advise(&mut stretch)).await?;
                stretch.count_turn(core.clock().elapsed(), messages.peek().is_none(), is_full);
                advise(&mut stretch);
                if messages.peek().is_some() {
                    core.host().yield_now().await;
                }
            }
            drop(frame);
            let mut next = pin!(frames.next(&outbox));
            let next = match poll_immediate(&mut next).await {
                Some(next) => next,
                None => next.await.inspect(|_| stretch = Stretch::new(core.clock().elapsed())),
            };
            let Some(next) = next? else { return Ok(()) };
            frame = next;
        }
    }

    /// What was taken is saved first, so that the agent need not send it again.
    async fn refuse_the_rest(&mut self) -> Failure {
        let core = self.handle.api.core.clone();
        let (refusal, until) = (core.schedule().refusal().await, core.clock().elapsed() + SAVING_WAIT);
        while self.confirm() > 0 && core.clock().elapsed() < until {
            core.clock().sleep(Duration::from_millis(PULSE_MS)).await;
        }
        core.flush();
        refusal
    }

    async fn take_turn(&mut self, messages: &mut std::iter::Peekable<std::str::Lines<'_>>) -> Result<()> {
        let ends = self.handle.api.core.clock().elapsed() + SLICE;
        for line in messages.take(TURN) {
            if line.trim().is_empty() {
                continue;
            }
            check_values(line.as_bytes())?;
            let message =
                serde_json::from_str(line).map_err(|error| Failure::bad(format!("a message is not valid: {error}")));
            self.take(message?).await?;
            if self.handle.api.core.clock().elapsed() > ends {
                break;
            }
        }
        self.show_next_cursor();
        while self.confirm() >= MAX_UNSAVED {
            self.handle.api.core.clock().sleep(Duration::from_millis(PULSE_MS)).await;
        }
        Ok(())
    }

    /// Asks for word of the saving of this turn's requests. Returns how many the client is still waiting for.
    fn confirm(&mut self) -> usize {
        let (core, doc) = (&self.handle.api.core, self.handle.doc);
        let requests = self.written.drain(..).map(|(n, change)| Unsaved { n, change, saving: Saving::Unasked });
        core.with(|node, now| core.rooms().confirm((node, now), doc, &self.outbox, requests))
    }

    async fn take(&mut self, message: ClientMessage) -> Result<()> {
        if !matches!(message, ClientMessage::Cursor(_)) {
            self.show_next_cursor();
        }
        let (n, result) = match message {
            ClientMessage::Edit(edit) => (edit.n, self.edit(&edit).await),
            ClientMessage::Undo(undo) => (undo.n, Box::pin(self.undo(&undo)).await),
            ClientMessage::Open(open) => (open.n, Box::pin(self.open(&open)).await),
            ClientMessage::Cursor(cursor) => {
                self.next_cursor = Some(cursor);
                return Ok(());
            }
            ClientMessage::Ping {} => {
                let pong = |node: &mut Node, now| PeerMessage::Pong {
                    unsaved_ms: Some(node.unsaved_ms(now, self.handle.doc)),
                    late_ms: node.late_ms(),
                };
                self.outbox.send(&self.handle.api.core.drive(pong));
                return Ok(());
            }
            ClientMessage::Hello(_) => return Err(Failure::bad("a connection takes one hello")),
        };
        match result {
            // The request may be fine on another peer, so the client must go there with it and all that follow.
            Err(failure) if failure.code().status() >= 500 => return Err(failure),
            Err(failure) => self.say(&PeerMessage::Error(Box::new(live::Failure { n: Some(n), error: *failure.0 }))),
            Ok(()) => {}
        }
        Ok(())
    }

    /// A run that dies with this peer would have its edits sent again in another, and shown twice if the peer came
    /// back. So its name is held until a second machine has it.
    async fn open(&mut self, open: &Open) -> Result<()> {
        let (handle, label) = (&self.handle, (!open.automatic).then_some(open.label.as_str()));
        handle.require(Deed::Edit)?;
        let opening = handle.with(|node, now| runs::begin(node, now, handle.doc, &self.writer, label, None)).await?;
        let is_saved = saved(&handle.api, handle.doc, opening, OPEN_WAIT_MS).await?;
        (self.run, self.resumed) = (Some(opening.run), None);
        self.say(&PeerMessage::Opened(Opened { n: open.n, run: opening.run.to_string() }));
        if is_saved && self.written.is_empty() {
            let saved = Unsaved { n: open.n, change: opening, saving: Saving::Saved };
            let core = &handle.api.core;
            core.drive(|node, now| core.rooms().confirm((node, now), handle.doc, &self.outbox, [saved].into_iter()));
        } else {
            self.written.push((open.n, opening));
        }
        Ok(())
    }

    async fn edit(&mut self, edit: &LiveEdit) -> Result<()> {
        let previous = self.previous.take();
        let moves = edit.splices.iter().filter(|step| matches!(step, LiveStep::Move(_)));
        edits::check_count(edit.splices.len(), moves.count())?;
        let (run, base) = self.place(edit.run.as_deref(), edit.base.as_deref(), edit.merge, previous)?;
        let mut splices: Vec<_> = edit.splices.iter().map(step).collect();
        if let Some(cut) = &edit.cut {
            let cut = parse_change("cut", cut)?.head();
            let Some(Step::Typed(paste)) = splices.pop() else {
                return Err(Failure::bad("an edit that names its `cut` must end in the splice that pastes it"));
            };
            splices.push(Step::Pasted(paste, cut));
        }
        let (doc, unit) = (self.handle.doc, self.handle.unit);
        let request = EditRequest { run: Some(run), base: Some(&base), steps: &splices, unit, key: None };
        let builds_on = previous.filter(|_| edit.base.is_none() || edit.merge);
        // An editor that merges others' changes into its last edit stays near wherever that was made.
        let is_near = |document: &mut Document| edit.merge || !document.is_far_to_edit(&base);
        let at_once = |node: &mut Node, now, writer: &Writer| {
            let is_light = node.read(now, doc, |it| is_near(it) && write::needs_no_draft(it, &request))?;
            is_light.then(|| write::commit(node, now, doc, writer, &request, None)).transpose()
        };
        if self.write((edit.n, edit.more), (run, &base), builds_on, None, at_once).await? {
            return Ok(());
        }
        if !edit.merge {
            self.handle.bring_near(&base).await?;
        }
        let draft = write::draft(&self.handle, &request).await?;
        let make = |node: &mut Node, now, writer: &Writer| {
            write::commit(node, now, doc, writer, &request, draft.as_deref()).map(Some)
        };
        Box::pin(self.write((edit.n, edit.more), (run, &base), builds_on, None, make)).await.map(drop)
    }

    async fn undo(&mut self, undo: &LiveUndo) -> Result<()> {
        let previous = self.previous.take();
        let (run, base) = self.place(undo.run.as_deref(), undo.base.as_deref(), false, previous)?;
        let (first, last) = (parse_change("first", &undo.first)?, parse_change("last", &undo.last)?);
        self.handle.bring_near(&base).await?;
        let (doc, request) =
            (self.handle.doc, OwnUndo { run, base: Some(&base), first, last, redo: undo.redo, key: None });
        let draft = write::draft_undo(&self.handle, [first, last], undo.redo, |_, _| Ok(request)).await?;
        let make = |node: &mut Node, now, writer: &Writer| {
            edits::apply_undo(node, now, doc, writer, &request, draft.as_ref()).map(Some)
        };
        self.write((undo.n, undo.more), (run, &base), None, Some([first, last]), make).await.map(drop)
    }

    /// The run and the base of a request, from what it names and what came before it.
    fn place(
        &mut self,
        run: Option<&str>,
        base: Option<&str>,
        merge: bool,
        previous: Option<ChangeId>,
    ) -> Result<(RunId, Version)> {
        self.handle.require(Deed::Edit)?;
        if let Some(run) = run.map(parse_run).transpose()?
            && self.run.replace(run) != Some(run)
        {
            self.resumed = Some(Resumed { at: self.handle.api.core.clock().elapsed(), is_in_doubt: false });
        }
        let run = self.run.ok_or_else(|| Failure::bad("open a run first, or name one"))?;
        let broken = || {
            Failure::new(
                Code::Conflict,
                "there is no previous edit to build on, or it failed or was adjusted; name a `base`",
            )
        };
        let base = match base.map(|base| parse_version("base", base)).transpose()? {
            Some(base) if merge => base.heads().iter().copied().chain([previous.ok_or_else(broken)?.head()]).collect(),
            Some(base) => base,
            None => previous.ok_or_else(broken)?.into(),
        };
        Ok((run, base))
    }

    /// `undone` has the ends of what a Ctrl-Z or a redo names. Says whether `make` wrote, which it may leave to a later call.
    async fn write(
        &mut self,
        (n, more): (u64, bool),
        (run, base): (RunId, &Version),
        builds_on: Option<ChangeId>,
        undone: Option<[ChangeId; 2]>,
        make: impl Fn(&mut Node, Time, &Writer) -> Result<Option<ChangeId>>,
    ) -> Result<bool> {
        let (handle, writer, outbox) = (&self.handle, &self.writer, &self.outbox);
        let (needs, doc) = ((Some(run), Some(base)), handle.doc);
        let make = |node: &mut Node, now| {
            let Some(id) = make(node, now, writer)? else { return Ok(None) };
            let own = node.read(now, handle.doc, |document| {
                let kept = undone.and_then(|[first, last]| document.left_by_undo(&first, &last).ok());
                let adjusted = document.is_adjusted(&id);
                let surprise = (adjusted || undone.is_some()).then_some(base);
                let exact = self.exact.map(|dialect| exact(document, id, surprise, more, dialect)).transpose()?;
                Ok::<_, Failure>(lines::Own { n, id, adjusted, kept: kept.unwrap_or_default(), exact })
            })??;
            let adjusted = own.adjusted;
            handle.api.core.rooms().answer(handle.doc, outbox, Answer::Change(own));
            Ok(Some((id, adjusted)))
        };
        let mut written = handle.write(needs, wait_ms(None), make).await;
        // A client that is told `run_closed` makes its edit again in another run, so no peer may have taken it in this one.
        // If one is silent, this makes the change that it would have.
        if written.as_ref().is_err_and(|failure| failure.code() == Code::RunClosed)
            && let Some(resumed) =
                self.resumed.as_mut().filter(|it| handle.api.core.clock().elapsed() < it.at + RESUMING)
            && handle.read(|document| Ok(races_automatic_close(document, run, base))).await?
        {
            resumed.is_in_doubt = resumed.is_in_doubt
                || handle.api.core.peek(|node| node.has_unlinked_laptop(doc))
                || Box::pin(handle.try_request(Need::WholeRun { doc, run }, ASKING_MS)).await?.is_err();
            let overlooked = resumed.is_in_doubt.then_some(run);
            let again = |node: &mut Node, now| {
                node.read(now, doc, |document| document.overlook_close(overlooked))?;
                let made = make(node, now);
                node.read(now, doc, |document| document.overlook_close(None))?;
                made
            };
            written = Box::pin(handle.write(needs, wait_ms(None), again)).await;
        }
        let Some((change, adjusted)) = written? else { return Ok(false) };
        self.previous = (!adjusted).then_some(change);
        // A change is saved only with all its ancestors, so one confirmation covers a chain.
        self.written.pop_if(|(_, last)| Some(*last) == builds_on);
        self.written.push((n, change));
        Ok(true)
    }

    fn say(&self, message: &PeerMessage) {
        self.handle.api.core.rooms().answer(self.handle.doc, &self.outbox, Answer::Line(lines::line(message)));
    }

    fn show_next_cursor(&mut self) {
        let Some(cursor) = self.next_cursor.take() else { return };
        let (api, now) = (&self.handle.api, self.handle.api.core.clock().elapsed());
        if now < std::mem::replace(&mut self.shown, now) + CURSOR_GAP {
            api.pace.account(&self.handle.caller).pay(HASTY_CURSOR_COST);
        }
        self.show(cursor);
    }

    fn show(&mut self, cursor: Option<Cursor>) {
        self.shows_cursor = cursor.is_some();
        let (author, kind) = (self.writer.author.clone(), views::author_kind(self.writer.kind));
        let line = lines::line(&PeerMessage::Presence(Presence { client: self.name.clone(), author, kind, cursor }));
        let (core, doc) = (&self.handle.api.core, self.handle.doc);
        core.rooms().show(doc, &self.outbox, &line);
        core.with(|node, _| node.broadcast(doc, line.into_bytes()));
    }
}

fn races_automatic_close(document: &Document, run: RunId, base: &Version) -> bool {
    let is_automatic = document.signature(run).is_some_and(|begun| begun.automatic);
    is_automatic && !document.has_other_rules(run) && document.has_closed_in(base, run) != Ok(true)
}

/// `base` is given if the change did something else there than the request spelt out.
fn exact(
    document: &mut Document,
    id: ChangeId,
    base: Option<&Version>,
    more: bool,
    dialect: Dialect,
) -> Result<lines::Exact> {
    let own = base.map(|base| document.patches_at(base, &id)).transpose()?;
    let (written, version) = (Version::from(id), document.version());
    let rest = match written == version {
        true => Some(Default::default()),
        false if more || document.is_far_back(&written) => None,
        false => Some(document.patches_since(&written)?),
    };
    Ok(lines::Exact { fields: lines::exact_fields(id.run, own.as_deref(), rest.as_deref(), dialect), version })
}

fn step(step: &LiveStep) -> Step<'_> {
    match step {
        LiveStep::Splice(splice) => edits::splice(splice),
        LiveStep::Move(edit) => edits::moved(edit),
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.shows_cursor {
            self.show(None);
        }
        let (core, doc) = (&self.handle.api.core, self.handle.doc);
        core.rooms().leave(doc, &self.outbox);
        core.with(|node, _| node.unwatch(doc));
    }
}
