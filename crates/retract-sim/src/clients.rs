//! The people and agents of one document. They know only what peers have told them, and record all of it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use retract_check::{self as check, Action, Event, Outcome};
use retract_sync::{DocId, NewDocument, Target, Writer};
use retract_text::{AuthorKind, ChangeId, Key, RunId, Version};

use crate::calls::{Accepted, Call, Edit, Failed, Intent, Write};
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

/// The checker weighs every order in which a run's reverts could have met, so their number is kept small.
const MAX_REVERTS_OF_A_RUN: usize = 6;
pub(crate) const LAPTOP_OWNER: &str = "writer0";

/// A write that a peer accepted: its key in the record, and its change.
type Named = (String, ChangeId);

/// Shared by all of a document's clients, and by their requests. Once only one holder is left, all have ended.
pub(crate) struct Desk {
    sim: Sim,
    scenario: Rc<Scenario>,
    pub doc: DocId,
    marks: Cell<u32>,
    keys: Cell<u32>,
    runs: RefCell<Vec<KnownRun>>,
}

struct KnownRun {
    run: RunId,
    edits: Vec<Named>,
    /// The checker wants a run reverted either whole, or by one span. `None` until the first revert decides.
    span: Option<Option<(Named, Named)>>,
    asked: usize,
    reverts: Vec<Named>,
}

/// Makes the record's entry for one attempt.
type Describe = Rc<dyn Fn(check::Call, &Result<Accepted, Failed>) -> Event>;

fn outcome(result: &Result<Accepted, Failed>, name: impl Fn(ChangeId) -> String) -> Outcome {
    match result {
        Ok(Accepted { change, saved: true }) => Outcome::Saved(name(*change)),
        Ok(Accepted { change, saved: false }) => Outcome::Durable(name(*change)),
        Err(Failed::Refused(retract_sync::Error::MissingChanges(_))) => Outcome::Refused("missing_changes".into()),
        Err(Failed::Refused(error)) => Outcome::Refused(error.to_string()),
        Err(Failed::Died) => Outcome::Unknown,
    }
}

impl Desk {
    pub fn new(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let doc = DocId::for_key("creator", &sim.draw(0..u64::MAX).to_string());
        let (marks, keys, runs) = Default::default();
        Rc::new(Desk { sim: sim.clone(), scenario: scenario.clone(), doc, marks, keys, runs })
    }

    /// Creates the document, however long that takes, and then sets its clients to work.
    pub async fn open(self: Rc<Self>) {
        self.sim.sleep(0..self.scenario.busy_until / 3).await;
        let text = self.new_marks(self.sim.draw(20..120));
        let replicas = if self.sim.chance(0.7) { 3 } else { self.sim.draw(3..8) as u8 };
        let content = NewDocument { title: "Contract".into(), text: text.clone(), replicas, access: Vec::new() };
        let create = self.intent("creator", &self.new_key(), Write::Create { content });
        while !self.send(&create, &mut self.any_server(), None).await.is_some_and(|accepted| accepted.saved) {
            self.sim.sleep(0..300 * MS).await;
        }
        self.sim.world().record.push(Event::Created { doc: self.doc.to_string(), text, history: 0 });
        for number in 0..self.scenario.writers {
            self.sim.spawn(self.clone().write(format!("writer{number}")));
        }
        self.sim.spawn(self.clone().review());
        self.browse().await;
    }

    fn is_busy(&self) -> bool {
        self.sim.now() < self.scenario.busy_until
    }

    fn new_marks(&self, count: u64) -> String {
        (0..count).map(|_| check::mark(self.marks.replace(self.marks.get() + 1))).collect()
    }

    fn new_key(&self) -> String {
        format!("k{}", self.keys.replace(self.keys.get() + 1))
    }

    fn intent(&self, author: &str, key: &str, write: Write) -> Rc<Intent> {
        // The live protocol sends edits without a key: equal content is enough to make a retry one change.
        let keyed = !matches!(write, Write::Edit(_)) || self.sim.chance(0.5);
        let writer = Writer { author: author.into(), kind: AuthorKind::Agent };
        Rc::new(Intent { writer, key: keyed.then(|| Key::new(author, key, b"")), write })
    }

    fn any_server(&self) -> usize {
        let mut world = self.sim.world();
        let servers = world.peers.iter().enumerate().filter(|(_, peer)| !peer.is_laptop() && peer.process.is_some());
        let servers: Vec<usize> = servers.map(|(number, _)| number).collect();
        world.pick(servers).unwrap_or(0)
    }

    fn call(&self, entry: usize) -> Call {
        let wait_ms = [0, 20, 300, 2_000, 5_000][self.sim.draw(0..5) as usize];
        Call::through(&self.sim, entry, self.doc, wait_ms)
    }

    /// Tries a write on a few peers, beginning with `entry`, which it leaves at the last one.
    async fn send(
        self: &Rc<Self>,
        intent: &Rc<Intent>,
        entry: &mut usize,
        describe: Option<Describe>,
    ) -> Option<Accepted> {
        let mut best = None;
        for _ in 0..4 {
            let (desk, call, intent, describe) = (self.clone(), self.call(*entry), intent.clone(), describe.clone());
            let attempt = async move {
                // A request can linger on its way, and arrive after its own retry.
                desk.sim.sleep(if desk.sim.chance(0.02) { 0..3 * SECOND } else { 50..500 }).await;
                let result = call.write(intent).await;
                if let Ok(Accepted { change, saved }) = result {
                    desk.sim.world().audit_answer(call.peer, desk.doc, change, saved);
                }
                let event = describe.map(|describe| describe(call.ended(), &result));
                desk.sim.world().record.extend(event);
                result
            };
            let patience = if self.sim.chance(0.05) { MS } else { self.sim.draw(200 * MS..3 * SECOND) };
            match self.sim.within(patience, attempt).await {
                Some(Ok(accepted)) if accepted.saved || self.sim.chance(0.7) => return Some(accepted),
                Some(Ok(accepted)) => best = Some(accepted),
                Some(Err(Failed::Refused(retract_sync::Error::Text(_)))) => break,
                Some(Err(_)) | None => {}
            }
            *entry = self.any_server();
        }
        best
    }

    async fn read(self: &Rc<Self>, call: Call, after: Option<Named>) -> Option<(Vec<char>, Version)> {
        let desk = self.clone();
        let read = async move { (call.read(after).await.ok(), desk).0 };
        self.sim.within(2 * SECOND, read).await.flatten()
    }

    async fn think(&self, pace: u64) {
        // A long pause now and then lets the document go idle, and leave memory.
        self.sim.sleep(0..if self.sim.chance(0.03) { 4 * SECOND } else { 2 * pace }).await;
    }

    async fn write(self: Rc<Self>, author: String) {
        let laptop = self.sim.world().peers.iter().position(|peer| peer.config.me.owner.as_ref() == Some(&author));
        let mut pinned = false;
        while self.is_busy() {
            self.think(self.scenario.pace).await;
            if let Some(laptop) = laptop.filter(|_| !pinned || self.sim.chance(0.1)) {
                let pin = self.intent(&author, &self.new_key(), Write::Pin(!pinned));
                pinned ^= Call::to(&self.sim, laptop, self.doc, 2_000).write(pin).await.is_ok();
            }
            let mut entry = laptop.filter(|_| pinned).unwrap_or_else(|| self.any_server());
            let open = self.intent(&author, &self.new_key(), Write::OpenRun { automatic: self.sim.chance(0.3) });
            let Some(opened) = self.send(&open, &mut entry, None).await else { continue };
            let run = opened.change.run;
            self.write_run(&author, run, &mut entry).await;
            if self.sim.chance(0.7) {
                self.send(&self.intent(&author, &self.new_key(), Write::CloseRun(run)), &mut entry, None).await;
            }
        }
    }

    /// Ends at the first edit that no peer accepts, since the next would have to build on it.
    async fn write_run(self: &Rc<Self>, author: &str, run: RunId, entry: &mut usize) -> Option<()> {
        let (mut text, mut base) = self.read(self.call(*entry), None).await?;
        let known = self.runs.borrow().len();
        self.runs.borrow_mut().push(KnownRun { run, edits: Vec::new(), span: None, asked: 0, reverts: Vec::new() });
        let (mut last, mut cursor): (Option<Named>, _) = (None, 0);
        for _ in 0..self.sim.draw(1..15) {
            let (splices, described) =
                (0..self.sim.draw(0..6).max(3) - 2).map(|_| self.splice(&mut text, &mut cursor)).unzip();
            let key = self.new_key();
            let edit =
                self.intent(author, &key, Write::Edit(Edit { run, base, splices, expected: text.iter().collect() }));
            let (author, follows, splices): (String, _, Vec<_>) = (author.into(), last.map(|it| it.0), described);
            let recorded_key = key.clone();
            let describe: Describe = Rc::new(move |call, result| {
                let (key, author, follows) = (recorded_key.clone(), author.clone(), follows.clone());
                let (run, splices, outcome) = (run.to_string(), splices.clone(), outcome(result, |it| it.to_string()));
                Event::Edit(check::Edit { call, key, author, run, follows, splices, outcome })
            });
            let change = self.send(&edit, entry, Some(describe)).await?.change;
            self.runs.borrow_mut()[known].edits.push((key.clone(), change));
            (last, base) = (Some((key, change)), change.into());
            self.think(self.scenario.pace).await;
            if !self.is_busy() {
                break;
            } else if self.sim.chance(0.1) {
                *entry = self.any_server();
            } else if self.sim.chance(0.3) {
                (text, base) = self.read(self.call(*entry), last.clone()).await?;
            }
        }
        Some(())
    }

    /// Types, deletes or overwrites, often just where the last splice ended.
    fn splice(&self, text: &mut Vec<char>, cursor: &mut usize) -> ((usize, usize, String), check::Splice) {
        let below = |end: usize| self.sim.draw(0..end as u64) as usize;
        let at = if self.sim.chance(0.5) { text.len().min(*cursor) } else { below(text.len() + 1) };
        let delete = if self.sim.chance(0.4) { below(5).min(text.len() - at) } else { 0 };
        let insert = self.new_marks(self.sim.draw(u64::from(delete == 0)..5));
        *cursor = at + insert.chars().count();
        let described = check::Splice::apply(text, at, delete, &insert);
        ((at, delete, insert), described)
    }

    async fn review(self: Rc<Self>) {
        while self.is_busy() {
            self.think(self.scenario.pace * 8).await;
            // Recent runs are the ones that are still open, or have only partly arrived.
            let count = self.runs.borrow().len();
            let back = self.sim.draw(0..if self.sim.chance(0.7) { 3 } else { 30 }) as usize;
            let Some(known) = count.checked_sub(back + 1) else { continue };
            for _ in 0..if self.sim.chance(0.3) { 2 } else { 1 } {
                self.sim.spawn(self.clone().revert(known));
            }
        }
    }

    async fn revert(self: Rc<Self>, known: usize) {
        let Some((run, action, after, write)) = self.choose_revert(known) else { return };
        let key = self.new_key();
        let intent = self.intent("reviewer", &key, write);
        let recorded_key = key.clone();
        let describe: Describe = Rc::new(move |call, result| {
            let (key, run, action, after) = (recorded_key.clone(), run.to_string(), action.clone(), after.clone());
            let outcome = outcome(result, |change| change.run.to_string());
            Event::Revert(check::Revert { call, key, run, action, after, outcome })
        });
        let mut entry = self.any_server();
        if let Some(Accepted { change, .. }) = self.send(&intent, &mut entry, Some(describe)).await {
            self.runs.borrow_mut()[known].reverts.push((key.clone(), change));
            self.read(self.call(entry), Some((key, change))).await;
        }
    }

    fn choose_revert(&self, known: usize) -> Option<(RunId, Action, Vec<String>, Write)> {
        let (mut runs, mut world) = (self.runs.borrow_mut(), self.sim.world());
        let known = Some(&mut runs[known]).filter(|known| known.asked < MAX_REVERTS_OF_A_RUN)?;
        let (run, (last_key, last)) = (known.run, known.edits.last()?.clone());
        known.asked += 1;
        let earlier = world.pick(known.reverts.iter().cloned());
        if let Some((key, change)) = earlier.clone().filter(|_| world.chance(0.6)) {
            return Some((run, Action::Undo(key), Vec::new(), Write::Undo(change.run)));
        }
        let first = world.pick(known.edits.iter().cloned())?;
        let span = known.span.get_or_insert_with(|| world.chance(0.25).then(|| (first, (last_key.clone(), last))));
        let (action, target) = match (span.clone(), world.rng.u8(..3)) {
            (Some((first, last)), _) => {
                (Action::Span { first: first.0, last: last.0 }, Target::Span { first: first.1, last: last.1 })
            }
            (None, 0) => (Action::Run, Target::Run(run)),
            (None, 1) => (Action::Through(last_key), Target::Through(run, last)),
            (None, _) => (Action::Unseen, Target::IncludeUnseen(run)),
        };
        let (keys, after) = earlier.filter(|_| world.chance(0.7)).map(|(key, change)| (key, change.into())).unzip();
        Some((run, action, keys.into_iter().collect(), Write::Revert { target, after }))
    }

    async fn browse(self: Rc<Self>) {
        while self.is_busy() {
            self.think(self.scenario.pace * 6).await;
            let call = self.call(self.any_server());
            match self.sim.draw(0..8) {
                0 => drop(call.watch().await),
                1 => drop(call.list_documents().await),
                _ => drop(self.read(call, None).await),
            }
        }
    }
}
