//! A client of the live socket, as docs/live.md describes one: it keeps a mirror, sends edits without waiting, and
//! takes those that are not yet saved to another peer when its own fails.

use std::collections::VecDeque;

use bytes::Bytes;
use futures_channel::mpsc;
use futures_util::StreamExt;
use retract_api::live::{Elsewhere, Patch, PeerMessage};
use retract_check::{self as check, Outcome};
use retract_sync::DocId;
use retract_text::ChangeId;
use serde_json::{Value, json};

use crate::audit::Written;
use crate::calls::{Client, Request, name};
use crate::host::Pipe;
use crate::world::{MS, SECOND, trace};

/// Moves to another peer that an editor makes before it gives up.
const MOVES: usize = 4;

pub(crate) struct Editor {
    client: Client,
    doc: DocId,
    socket: Option<Socket>,
    moves: usize,
    home: String,
    /// The peer that the last one has named.
    advice: Option<usize>,
    /// The peers that its own has last named as a sick one.
    pub better: Vec<usize>,
    pub mirror: Vec<char>,
    pub version: String,
    pub run: Option<String>,
    /// The last `n`. It goes on rising over connections, so that it names an edit for good.
    sent: u64,
    /// The name of the last edit to be saved.
    saved: Option<String>,
    unsaved: VecDeque<Unsaved>,
    /// How attempts at edits have ended, by `n`, for the caller to take.
    pub ended: Vec<(u64, check::Call, Outcome)>,
    /// An edit was refused or adjusted, so the next would have nothing to build on.
    pub is_broken: bool,
    /// With which a peer has ended its connection.
    pub last_error: Option<retract_api::Error>,
    /// The window that its peer has asked for, for the caller to take.
    pub window: Option<u32>,
}

struct Socket {
    to_peer: mpsc::UnboundedSender<Bytes>,
    from_peer: mpsc::Receiver<Vec<u8>>,
    /// The start of a frame.
    partial: Vec<u8>,
    /// The one that was dialled, and then the one that gave the welcome.
    peer: usize,
    is_welcome: bool,
    dialled_us: u64,
}

struct Unsaved {
    n: u64,
    edit: Value,
    /// The writer's text afterwards.
    expected: String,
    sent_us: u64,
    id: Option<String>,
    /// The name that an earlier connection gave it.
    first_id: Option<String>,
}

impl Editor {
    pub async fn connect(client: &Client, doc: DocId, entry: usize) -> Option<Self> {
        let (mirror, version, unsaved, ended) = Default::default();
        let (client, socket, run, saved) = (client.clone(), None, None, None);
        let home = client.sim.world().peers[entry].config.me.url.clone();
        let mut editor = Self {
            client,
            doc,
            socket,
            moves: 0,
            home,
            advice: None,
            better: Vec::new(),
            mirror,
            version,
            run,
            sent: 0,
            saved,
            unsaved,
            ended,
            is_broken: false,
            last_error: None,
            window: None,
        };
        if editor.dial(entry).await.is_none() {
            editor.dial(editor.advice?).await?;
        }
        Some(editor)
    }

    pub fn peer(&self) -> Option<usize> {
        self.socket.as_ref().map(|socket| socket.peer)
    }

    pub fn is_connected(&self) -> bool {
        self.socket.is_some()
    }

    pub fn is_asked_to_move(&self) -> bool {
        self.advice.is_some()
    }

    /// Whether the mirror holds all of this editor's edits.
    pub fn is_answered(&self) -> bool {
        self.unsaved.iter().all(|edit| edit.id.is_some()) && self.moves == 0
    }

    async fn dial(&mut self, entry: usize) -> Option<()> {
        let (sim, dialled_us) = (self.client.sim.clone(), self.client.sim.now());
        let (movable, only_if_well) = (self.advice.take().is_none(), std::mem::take(&mut self.better).contains(&entry));
        let (pipe, to_peer, from_peer) = Pipe::new([40, 1_500, usize::MAX][sim.draw(0..3) as usize]);
        let mut request = self.client.encode(&Request::get_in(self.doc, "/live"));
        request.extensions_mut().insert(pipe);
        let answered = sim.world().serve(entry, request);
        let response = sim.until(sim.now() + 2 * SECOND, answered).await?.ok()?;
        response.status().is_success().then_some(())?;
        self.socket =
            Some(Socket { to_peer, from_peer, partial: Vec::new(), peer: entry, is_welcome: false, dialled_us });
        let (since, stale) = (Some(&self.version).filter(|it| !it.is_empty()), sim.world().peers[entry].is_laptop());
        let (token, sparse) = (&*self.client.token, sim.chance(0.5));
        self.say(
            json!({"hello": {"token": token, "since": since, "stale": stale, "sparse": sparse, "movable": movable, "only_if_well": only_if_well, "home": self.home}}),
        );
        self.listen_for(2 * SECOND, |editor| editor.socket.as_ref().is_some_and(|socket| socket.is_welcome)).await
    }

    pub async fn open_run(&mut self, automatic: bool) -> Option<String> {
        self.sent += 1;
        self.say(json!({"open": {"n": self.sent, "automatic": automatic}}));
        self.listen_for(2 * SECOND, |editor| editor.run.is_some()).await?;
        self.run.clone()
    }

    /// Sends an edit of the text at `base`, or else of the one that the last edit left. Returns its `n`.
    pub fn edit(&mut self, base: Option<String>, splices: Value, expected: String) -> u64 {
        self.sent += 1;
        let (n, sent_us) = (self.sent, self.client.sim.now());
        // A new connection knows of no previous edit.
        let base = base.or_else(|| self.saved.clone().filter(|_| self.unsaved.is_empty() && self.moves > 0));
        let edit = json!({"n": n, "run": self.run, "base": base, "splices": splices});
        self.say(json!({"edit": edit}));
        self.unsaved.push_back(Unsaved { n, edit, expected, sent_us, id: None, first_id: None });
        n
    }

    pub fn show_cursor(&mut self, at: usize) {
        self.say(json!({"cursor": {"anchor": at, "head": at}}));
    }

    /// Follows the document until `deadline`, and moves on if its peer fails or, now and then, for no reason.
    pub async fn follow(&mut self, deadline: u64) {
        let sim = self.client.sim.clone();
        while !self.is_asked_to_move() && self.hear(deadline).await {}
        // The old peer goes on with what it was sent, while the new one gets the same.
        let _old = self.advice.and_then(|_| self.hang_up());
        let is_overdue = self.unsaved.front().is_some_and(|first| sim.now() > first.sent_us + SECOND);
        if !self.better.is_empty() && self.moves < MOVES && sim.chance(0.5) {
            self.leave_sick_peer().await;
        } else if is_overdue || sim.chance(0.05) {
            self.hang_up();
        }
        while self.socket.is_none() && self.moves < MOVES {
            self.moves += 1;
            if self.dial(self.advice.unwrap_or_else(|| self.client.any_server())).await.is_some() {
                self.resend();
            }
        }
    }

    /// Goes to the first peer that its sick one has named, if that is well.
    pub async fn leave_sick_peer(&mut self) -> Option<()> {
        let (better, _old) = (*self.better.first()?, self.hang_up());
        self.moves += 1;
        self.dial(better).await.map(|()| self.resend())
    }

    /// Gives the last edits a moment to be saved.
    pub async fn leave(&mut self) {
        self.listen_for(self.client.sim.draw(0..2 * SECOND), |editor| editor.unsaved.is_empty()).await;
        self.hang_up();
    }

    fn resend(&mut self) {
        if let Some(first) = self.unsaved.front_mut().filter(|first| first.edit["base"].is_null()) {
            first.edit["base"] = self.saved.clone().into();
        }
        let now = self.client.sim.now();
        self.unsaved.iter_mut().for_each(|edit| edit.sent_us = now);
        let lines: Vec<String> = self.unsaved.iter().map(|unsaved| json!({"edit": unsaved.edit}).to_string()).collect();
        self.client.sim.world().count("live edits sent again", lines.len() as u64);
        self.say(lines.join("\n"));
    }

    fn say(&self, frame: impl ToString) {
        let (frame, author) = (frame.to_string(), &self.client.claims.author);
        if let Some(socket) = &self.socket {
            trace!(self.client.sim.world(), "{author} p{} {} > {frame:.600}", socket.peer, self.doc);
            socket.to_peer.unbounded_send(frame.into()).ok();
        }
    }

    /// The connection ends when the result is dropped.
    fn hang_up(&mut self) -> Option<Socket> {
        let socket = self.socket.take()?;
        for index in (0..self.unsaved.len()).filter(|_| socket.is_welcome) {
            let edit = &mut self.unsaved[index];
            edit.first_id = edit.first_id.take().or(edit.id.take());
            edit.id = None;
            let (n, sent_us) = (edit.n, edit.sent_us);
            self.end(n, sent_us, socket.peer, Outcome::Unknown);
        }
        Some(socket)
    }

    fn end(&mut self, n: u64, sent_us: u64, peer: usize, outcome: Outcome) {
        let (doc, peer, ended_us) = (self.doc.to_string(), format!("p{peer}"), self.client.sim.now());
        self.ended.push((n, check::Call { doc, peer, sent_us, ended_us }, outcome));
    }

    /// Hangs up unless `done` comes true in time.
    async fn listen_for(&mut self, patience: u64, done: impl Fn(&Self) -> bool) -> Option<()> {
        let deadline = self.client.sim.now() + patience;
        while !done(self) {
            if !self.hear(deadline).await {
                self.hang_up();
                return None;
            }
        }
        Some(())
    }

    /// Takes one frame. False at the deadline, and once the connection has ended.
    pub async fn hear(&mut self, deadline: u64) -> bool {
        let sim = self.client.sim.clone();
        let Some(socket) = &mut self.socket else { return false };
        let end = loop {
            if let Some(end) = socket.partial.iter().position(|&byte| byte == 0) {
                break end;
            }
            match sim.until(deadline, socket.from_peer.next()).await {
                Some(Some(packet)) => socket.partial.extend(packet),
                Some(None) => {
                    self.hang_up();
                    return false;
                }
                None => return false,
            }
        };
        let (frame, mut peer) = (socket.partial.drain(..=end).take(end).collect(), socket.peer);
        for line in String::from_utf8(frame).expect("a frame is text").lines() {
            trace!(sim.world(), "{} p{peer} {} < {line:.600}", self.client.claims.author, self.doc);
            self.take(peer, serde_json::from_str(line).expect("a peer's message is valid"));
            peer = self.socket.as_ref().map_or(peer, |socket| socket.peer);
        }
        if sim.chance(0.2) && !self.version.is_empty() {
            self.check_text(peer, &self.version, &self.mirror.iter().collect::<String>(), "its patches");
        }
        sim.sleep(0..MS).await;
        self.socket.is_some()
    }

    fn take(&mut self, peer: usize, message: PeerMessage) {
        match message {
            PeerMessage::Welcome(welcome) => {
                let peer = name(welcome.peer.trim_start_matches('p'));
                if let Some(socket) = &mut self.socket {
                    (socket.peer, socket.is_welcome) = (peer, true);
                    let mut world = self.client.sim.world();
                    world.judge_read(peer, self.doc, &name(&welcome.version), &welcome.replicas, socket.dialled_us);
                    world.judge_token(peer, &self.client);
                    world.judge_admission(peer, self.doc, &self.client, socket.dialled_us);
                }
                welcome.text.inspect(|text| self.mirror = text.chars().collect());
                self.patch(&welcome.patches, welcome.version);
            }
            PeerMessage::Opened(opened) => self.run = Some(opened.run),
            PeerMessage::Change(change) => {
                self.patch(&change.patches, change.version);
                let Some(index) = self.unsaved.iter().position(|edit| Some(edit.n) == change.n) else { return };
                let (edit, id) = (&self.unsaved[index], change.id.expect("an answer names its change"));
                assert!(
                    edit.first_id.as_ref().is_none_or(|first| *first == id),
                    "an edit became a second change, {id}"
                );
                self.is_broken |= change.adjusted;
                if !change.adjusted {
                    self.check_text(
                        peer,
                        &retract_text::Version::from(name::<ChangeId>(&id)).to_string(),
                        &edit.expected,
                        "an edit",
                    );
                }
                self.unsaved[index].id = Some(id);
            }
            PeerMessage::Saved(saved) => {
                while let Some(edit) = self.unsaved.pop_front_if(|first| first.n <= saved.n) {
                    let id = edit.id.expect("an edit is answered before it is saved");
                    let written = Written::Version(name::<ChangeId>(&id).into());
                    self.client.sim.world().audit_live_save(edit.sent_us, peer, self.doc, written);
                    self.client.sim.world().count("live edits saved", 1);
                    self.saved = Some(id.clone());
                    self.end(edit.n, edit.sent_us, peer, Outcome::Saved(id));
                }
            }
            PeerMessage::Error(failure) if failure.n.is_some() => {
                self.is_broken = true;
                let index = self.unsaved.iter().position(|edit| Some(edit.n) == failure.n);
                if let Some(edit) = index.and_then(|index| self.unsaved.remove(index)) {
                    self.end(edit.n, edit.sent_us, peer, crate::clients::refusal(&failure.error));
                }
                // Those behind it must not be sent again, on top of the one before it.
                self.moves = MOVES;
            }
            PeerMessage::Leaving(fitter) => self.heed(&fitter, "editors that were asked to move"),
            PeerMessage::Elsewhere(fitter) if self.socket.as_ref().is_some_and(|socket| !socket.is_welcome) => {
                self.heed(&fitter, "editors that were turned away");
                self.hang_up();
            }
            PeerMessage::Error(failure) => {
                self.last_error = Some(failure.error);
                self.hang_up();
            }
            PeerMessage::Elsewhere(_) => _ = self.hang_up(),
            PeerMessage::Sick(fitter) => {
                self.better = fitter.replicas.iter().map(|it| name(it.peer.trim_start_matches('p'))).collect();
            }
            PeerMessage::Slow(slow) => self.window = Some(slow.window),
            _ => {}
        }
    }

    fn heed(&mut self, fitter: &Elsewhere, counted: &'static str) {
        self.client.sim.world().count(counted, 1);
        self.advice = Some(name(fitter.replicas[0].peer.trim_start_matches('p')));
    }

    /// A change in the middle of a sparse row has no version.
    fn patch(&mut self, patches: &[Patch], version: String) {
        for patch in patches {
            self.mirror.splice(patch.at as usize..(patch.at + patch.delete) as usize, patch.insert.chars());
        }
        self.client.sim.world().count("changes shown to editors", 1);
        self.version = version;
    }

    fn check_text(&self, peer: usize, version: &str, expected: &str, what: &str) {
        self.client.sim.world().audit_text(peer, self.doc, &name(version), expected, what);
    }
}
