//! The writers and reviewers of one document of marks. They know only what peers have told them, and record all of
//! it for the checker.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use http::Method;
use retract_api::{self as api, Code, Doc, DocCreated, DocList, EditReply, RevertReply, RunClosed, RunList, RunOpened};
use retract_check::{self as check, Action, Event, Outcome};
use retract_service::access::Kind;
use retract_sync::DocId;
use retract_text::ChangeId;
use serde_json::{Value, json};

use crate::audit::Written;
use crate::calls::{Answer, Client, Failed, Observer, Receipt, Request, name};
use crate::errands::Served;
use crate::live::Editor;
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

/// The checker weighs every order in which a run's reverts could have met, so their number is kept small.
const MAX_REVERTS_OF_A_RUN: usize = 6;
pub(crate) const LAPTOP_OWNER: &str = "writer0";

/// A write that a peer accepted: its key in the record, and its name.
type Named = (String, String);

/// Shared by all of a document's clients.
pub(crate) struct Desk {
    sim: Sim,
    scenario: Rc<Scenario>,
    doc: OnceCell<DocId>,
    marks: Cell<u32>,
    keys: Cell<u32>,
    runs: RefCell<Vec<KnownRun>>,
}

struct KnownRun {
    run: String,
    edits: Vec<Named>,
    /// The checker wants a run reverted either whole, or by one span. `None` until the first revert decides.
    span: Option<Option<(Named, Named)>>,
    asked: usize,
    /// Each with a version that holds it.
    reverts: Vec<(Named, String)>,
}

/// A writer's text, and the run in which they are changing it.
struct Draft {
    author: String,
    run: String,
    known: usize,
    text: Vec<char>,
    cursor: usize,
    last_key: Option<String>,
}

pub(crate) fn refusal(error: &api::Error) -> Outcome {
    Outcome::Refused(json!(error.code).as_str().expect("a code is a name").to_owned())
}

fn outcome<T: Receipt>(result: &Result<T, Failed>, name: impl Fn(&T) -> String) -> Outcome {
    match result {
        Ok(receipt) if receipt.is_saved() => Outcome::Saved(name(receipt)),
        Ok(receipt) => Outcome::Durable(name(receipt)),
        Err(Failed::Refused(error)) => refusal(error),
        Err(Failed::Unknown) => Outcome::Unknown,
    }
}

/// Creates a document, however long that takes.
pub(crate) async fn create(creator: &Client, mut body: Value, scenario: &Scenario) -> DocId {
    let sim = creator.sim.clone();
    body["replicas"] = if sim.chance(0.7) { 3 } else { sim.draw(3..scenario.most_replicas + 1) }.into();
    body["key"] = sim.draw(0..u64::MAX).to_string().into();
    let audit: Observer<DocCreated> = Rc::new(move |Answer { result, by, .. }| {
        if let Ok(DocCreated { id, version, saved, .. }) = result {
            sim.world().audit_answer(by.peer, name(id), Written::Version(name(version)), *saved);
        }
    });
    let create = Request::post("/v1/docs", body);
    loop {
        match creator.send(&create, &mut creator.any_server(), Some(audit.clone())).await {
            Some(DocCreated { id, saved: true, .. }) => return name(&id),
            _ => creator.sim.sleep(0..300 * MS).await,
        }
    }
}

impl Desk {
    pub fn new(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let (doc, marks, keys, runs) = Default::default();
        Rc::new(Desk { sim: sim.clone(), scenario: scenario.clone(), doc, marks, keys, runs })
    }

    pub fn doc(&self) -> DocId {
        *self.doc.get().expect("it has been created")
    }

    /// Creates the document, and then sets its clients to work.
    pub async fn open(self: Rc<Self>) {
        self.sim.sleep(0..self.scenario.busy_until / 3).await;
        let (text, creator) = (self.new_marks(self.sim.draw(20..120)), Client::new(&self.sim, "creator", Kind::Person));
        let doc = create(&creator, json!({"title": "Contract", "text": text}), &self.scenario).await;
        self.doc.get_or_init(|| doc);
        self.record(Event::Created { doc: self.doc().to_string(), text, history: 0 });
        for number in 0..self.scenario.writers {
            let kind = if number == 0 { Kind::Person } else { Kind::Agent };
            self.sim.spawn(self.clone().write(Client::new(&self.sim, &format!("writer{number}"), kind)));
        }
        self.sim.spawn(self.clone().review(creator.clone()));
        self.browse(creator).await;
    }

    fn is_busy(&self) -> bool {
        self.sim.now() < self.scenario.busy_until
    }

    fn record(&self, event: Event) {
        self.sim.world().record.push(event);
    }

    fn new_marks(&self, count: u64) -> String {
        (0..count).map(|_| check::mark(self.marks.replace(self.marks.get() + 1))).collect()
    }

    fn new_key(&self) -> String {
        format!("k{}", self.keys.replace(self.keys.get() + 1))
    }

    /// Reads the text, and then lists the runs. `after` is a write's key and a version that holds it.
    async fn read(&self, client: &Client, entry: usize, after: Option<Named>, patience: Option<u64>) -> Answer<Doc> {
        // A laptop's editor accepts its own copy, of which the checker can expect nothing.
        let is_stale = patience.is_some() && self.sim.world().peers[entry].is_laptop();
        let wait_ms = patience.map_or(5_000, |_| client.any_wait_ms());
        let mut query = format!("stale={is_stale}&wait_ms={wait_ms}");
        query.extend(after.iter().map(|(_, version)| format!("&after={version}")));
        let answer = client.ask::<Doc>(entry, &Request::get_in(self.doc(), "").with_query(&query), patience).await;
        let call = answer.call.clone();
        match &answer.result {
            Ok(Doc { version, text, .. }) if !is_stale => {
                let after = after.map(|(key, _)| key);
                self.record(Event::Read(check::Read { call, after, version: version.clone(), text: text.clone() }));
                let Answer { result, call, .. } =
                    client.ask(entry, &Request::get_in(self.doc(), "/runs"), patience).await;
                let listed =
                    |run: api::Run| check::ListedRun { run: run.run, edits: run.edits.into(), reverted: run.reverted };
                if let Ok(RunList { runs, .. }) = result {
                    self.record(Event::Listing(check::Listing { call, runs: runs.into_iter().map(listed).collect() }));
                }
            }
            _ if answer.refusal() == Some(Code::NotFound) => self.record(Event::Denied(call)),
            _ => {}
        }
        answer
    }

    async fn write(self: Rc<Self>, client: Client) {
        let laptop = self.sim.world().laptop_of(&client.claims.author);
        let mut pinned = false;
        while self.is_busy() {
            self.scenario.think(&self.sim, 1).await;
            if let Some(laptop) = laptop.filter(|_| !pinned || self.sim.chance(0.1)) {
                let method = if pinned { Method::DELETE } else { Method::PUT };
                let pin = Request { method, ..Request::get(&format!("/v1/pins/{}", self.doc())) };
                pinned ^= client.ask::<api::Pins>(laptop, &pin, None).await.result.is_ok();
            }
            let mut entry = laptop.filter(|_| pinned).unwrap_or_else(|| client.any_server());
            let run = match self.sim.chance(0.3) {
                true => self.write_live(&client, entry).await,
                false => self.write_by_calls(&client, &mut entry).await,
            };
            if let Some(run) = run.filter(|_| self.sim.chance(0.7)) {
                let close = Request::post_in(self.doc(), &format!("/runs/{run}/close"), json!({}));
                client.send::<RunClosed>(&close, &mut entry, None).await;
            }
        }
    }

    fn draft(&self, client: &Client, run: &str, text: Vec<char>) -> Draft {
        let mut runs = self.runs.borrow_mut();
        runs.push(KnownRun { run: run.to_owned(), edits: Vec::new(), span: None, asked: 0, reverts: Vec::new() });
        let (author, run) = (client.claims.author.clone(), run.to_owned());
        Draft { author, run, known: runs.len() - 1, text, cursor: 0, last_key: None }
    }

    /// The next edit's splices, and its entry in the record but for the attempt.
    fn next_edit(&self, draft: &mut Draft) -> (Value, check::Edit) {
        let (sent, splices): (Vec<_>, _) = (0..self.sim.draw(0..6).max(3) - 2).map(|_| self.splice(draft)).unzip();
        let (key, author, run) = (self.new_key(), draft.author.clone(), draft.run.clone());
        let call = check::Call { doc: String::new(), peer: String::new(), sent_us: 0, ended_us: 0 };
        let follows = draft.last_key.replace(key.clone());
        (sent.into(), check::Edit { call, key, author, run, follows, splices, outcome: Outcome::Unknown })
    }

    /// Types, deletes or overwrites, often just where the last splice ended.
    fn splice(&self, Draft { text, cursor, .. }: &mut Draft) -> (Value, check::Splice) {
        let below = |end: usize| self.sim.draw(0..end as u64) as usize;
        let at = if self.sim.chance(0.5) { text.len().min(*cursor) } else { below(text.len() + 1) };
        let delete = if self.sim.chance(0.4) { below(5).min(text.len() - at) } else { 0 };
        let insert = self.new_marks(self.sim.draw(u64::from(delete == 0)..5));
        *cursor = at + insert.chars().count();
        (json!({"at": at, "delete": delete, "insert": insert}), check::Splice::apply(text, at, delete, &insert))
    }

    /// One run. It ends at the first edit that no peer accepts, since the next would have to build on it.
    async fn write_by_calls(&self, client: &Client, entry: &mut usize) -> Option<String> {
        let open = json!({"label": "work", "automatic": self.sim.chance(0.3), "key": self.new_key()});
        let RunOpened { run, .. } = client.send(&Request::post_in(self.doc(), "/runs", open), entry, None).await?;
        let Doc { text, version: mut base, .. } =
            self.read(client, *entry, None, Some(2 * SECOND)).await.result.ok()?;
        let mut draft = self.draft(client, &run, text.chars().collect());
        for _ in 0..self.sim.draw(1..15) {
            let (splices, edit) = self.next_edit(&mut draft);
            // Equal content is enough to make a retry one change.
            let (key, sent_key) = (edit.key.clone(), self.sim.chance(0.5).then(|| edit.key.clone()));
            let body = json!({"run": run, "base": base, "edits": splices, "key": sent_key});
            let observer = self.observe_edit(edit, draft.text.iter().collect());
            let Some(reply) = client.send(&Request::post_in(self.doc(), "/edits", body), entry, Some(observer)).await
            else {
                break;
            };
            self.runs.borrow_mut()[draft.known].edits.push((key.clone(), reply.change));
            base = reply.version;
            self.scenario.think(&self.sim, 1).await;
            if !self.is_busy() {
                break;
            } else if self.sim.chance(0.1) {
                *entry = client.any_server();
            } else if self.sim.chance(0.3) {
                let Ok(read) = self.read(client, *entry, Some((key, base)), Some(2 * SECOND)).await.result else {
                    break;
                };
                (draft.text, base) = (read.text.chars().collect(), read.version);
            }
        }
        Some(run)
    }

    fn observe_edit(&self, edit: check::Edit, expected: String) -> Observer<EditReply> {
        let (sim, doc) = (self.sim.clone(), self.doc());
        Rc::new(move |Answer { result, by, call, .. }| {
            if let Ok(reply) = result {
                sim.world().audit_text(by.peer, doc, &name(&reply.version), &expected, "an edit");
            }
            let outcome = outcome(result, |reply| reply.change.clone());
            sim.world().record.push(Event::Edit(check::Edit { call: call.clone(), outcome, ..edit.clone() }));
        })
    }

    /// The same over a live socket, where edits do not wait for each other.
    async fn write_live(&self, client: &Client, entry: usize) -> Option<String> {
        let mut editor = Editor::connect(client, self.doc(), entry).await?;
        let run = editor.open_run(self.sim.chance(0.7)).await?;
        let (mut draft, mut sent) = (self.draft(client, &run, Vec::new()), BTreeMap::new());
        for _ in 0..self.sim.draw(1..15) {
            let base = (sent.is_empty() || (editor.is_answered() && self.sim.chance(0.5))).then(|| {
                draft.text.clone_from(&editor.mirror);
                editor.version.clone()
            });
            let (splices, edit) = self.next_edit(&mut draft);
            sent.insert(editor.edit(base, splices, draft.text.iter().collect()), edit);
            editor.show_cursor(draft.cursor);
            let pause = if self.sim.chance(0.5) { 0 } else { self.sim.draw(0..2 * self.scenario.pace) };
            editor.follow(self.sim.now() + pause).await;
            self.record_live(&mut editor, &sent, draft.known);
            if !self.is_busy() || editor.is_broken || !editor.is_connected() {
                break;
            }
        }
        editor.leave().await;
        self.record_live(&mut editor, &sent, draft.known);
        Some(run)
    }

    fn record_live(&self, editor: &mut Editor, sent: &BTreeMap<u64, check::Edit>, known: usize) {
        for (n, call, outcome) in editor.ended.drain(..) {
            if let Outcome::Saved(change) = &outcome {
                self.runs.borrow_mut()[known].edits.push((sent[&n].key.clone(), change.clone()));
            }
            self.record(Event::Edit(check::Edit { call, outcome, ..sent[&n].clone() }));
        }
    }

    async fn review(self: Rc<Self>, client: Client) {
        while self.is_busy() {
            self.scenario.think(&self.sim, 8).await;
            // Recent runs are the ones that are still open, or have only partly arrived.
            let count = self.runs.borrow().len();
            let back = self.sim.draw(0..if self.sim.chance(0.7) { 3 } else { 30 }) as usize;
            let Some(known) = count.checked_sub(back + 1) else { continue };
            for _ in 0..if self.sim.chance(0.3) { 2 } else { 1 } {
                self.sim.spawn(self.clone().revert(client.clone(), known));
            }
        }
    }

    async fn revert(self: Rc<Self>, client: Client, known: usize) {
        let (key, mut entry) = (self.new_key(), client.any_server());
        let Some((action, mut request, earlier)) = self.choose_revert(known) else { return };
        request.body["key"] = key.clone().into();
        let mut after = Vec::new();
        if let Some((earlier, version)) = earlier {
            // The process that has just shown the earlier revert is the one known to hold it.
            let read = self.read(&client, entry, Some((earlier.clone(), version)), Some(2 * SECOND)).await;
            if read.result.is_ok() {
                (entry, request.only, after) = (read.by.peer, Some(read.by), vec![earlier]);
            }
        }
        let (desk, run, recorded_key) = (self.clone(), self.runs.borrow()[known].run.clone(), key.clone());
        let named = ["through", "last"].iter().find_map(|field| request.body[field].as_str().map(name::<ChangeId>));
        let observer: Observer<RevertReply> = Rc::new(move |Answer { result, by, call, .. }| {
            let name = |reply: &RevertReply| reply.revert.clone().expect("something was selected");
            if let (Ok(reply), Some(named)) = (result, named) {
                desk.audit_revert(*by, &name(reply), named);
            }
            let (key, run, action, after) = (recorded_key.clone(), run.clone(), action.clone(), after.clone());
            desk.record(Event::Revert(check::Revert {
                call: call.clone(),
                key,
                run,
                action,
                after,
                outcome: outcome(result, name),
            }));
        });
        if let Some(RevertReply { revert: Some(revert), version, .. }) =
            client.send(&request, &mut entry, Some(observer)).await
        {
            self.runs.borrow_mut()[known].reverts.push(((key.clone(), revert), version.clone()));
            self.read(&client, entry, Some((key, version)), Some(2 * SECOND)).await;
        }
    }

    /// By the time that a client could look, a change that was missing has usually arrived.
    fn audit_revert(&self, by: Served, revert: &str, named: ChangeId) {
        let mut world = self.sim.world();
        let follows = world.look(by.peer, self.doc(), |document| {
            let change = document.revert_info(name(revert))?.change;
            Some(document.includes(&change.into(), &named.into()) == Ok(true))
        });
        if follows == Some(Some(false)) {
            world.fail(format!("p{} wrote revert {revert} without the change that it names", by.peer));
        }
    }

    /// With the key and a version of an earlier revert that this one is to follow.
    fn choose_revert(&self, known: usize) -> Option<(Action, Request, Option<Named>)> {
        let (mut runs, mut world) = (self.runs.borrow_mut(), self.sim.world());
        let known = Some(&mut runs[known]).filter(|known| known.asked < MAX_REVERTS_OF_A_RUN)?;
        let (run, last) = (&known.run, known.edits.last()?.clone());
        known.asked += 1;
        let earlier = world.pick(known.reverts.iter().cloned());
        if let Some(((key, revert), _)) = earlier.clone().filter(|_| world.chance(0.6)) {
            return Some((
                Action::Undo(key),
                Request::post_in(self.doc(), &format!("/reverts/{revert}/undo"), json!({})),
                None,
            ));
        }
        let first = world.pick(known.edits.iter().cloned())?;
        let span = known.span.get_or_insert_with(|| world.chance(0.25).then(|| (first, last.clone())));
        let (action, body) = match (span.clone(), world.rng.u8(..3)) {
            (Some((first, last)), _) => {
                (Action::Span { first: first.0, last: last.0 }, json!({"first": first.1, "last": last.1}))
            }
            (None, 0) => (Action::Run, json!({"run": run})),
            (None, 1) => (Action::Through(last.0), json!({"run": run, "through": last.1})),
            (None, _) => (Action::Unseen, json!({"run": run, "include_unseen": true})),
        };
        let earlier = earlier.filter(|_| world.chance(0.7)).map(|((key, _), version)| (key, version));
        Some((action, Request::post_in(self.doc(), "/reverts", body), earlier))
    }

    async fn browse(&self, client: Client) {
        while self.is_busy() {
            self.scenario.think(&self.sim, 6).await;
            let entry = client.any_server();
            match self.sim.draw(0..8) {
                0 => {
                    let Some(mut editor) = Editor::connect(&client, self.doc(), entry).await else { continue };
                    for _ in 0..4 {
                        editor.follow(self.sim.now() + self.sim.draw(0..SECOND)).await;
                    }
                }
                1 => drop(client.ask::<DocList>(entry, &Request::get("/v1/docs"), None).await),
                _ => drop(self.read(&client, entry, None, Some(2 * SECOND)).await),
            }
        }
    }

    /// Records a replica's text, runs and reports.
    pub async fn read_final_state(&self, client: &Client, peer: usize) -> Option<()> {
        if let Err(why) = self.read(client, peer, None, None).await.result {
            self.sim.world().fail(format!("p{peer} cannot give the final state of {}: {why:?}", self.doc()));
        }
        let api::RevertList { reverts, .. } =
            client.require(peer, &Request::get_in(self.doc(), "/reverts?limit=1000")).await?;
        for api::Revert { revert, .. } in reverts {
            let sent_us = self.sim.now();
            let report: api::Report =
                client.require(peer, &Request::get_in(self.doc(), &format!("/reverts/{revert}"))).await?;
            let call = check::Call {
                doc: self.doc().to_string(),
                peer: format!("p{peer}"),
                sent_us,
                ended_us: self.sim.now(),
            };
            let (reverted, kept) =
                (report.revert.state == api::State::Reverted, report.kept.into_iter().map(kept).collect());
            self.record(Event::Report(check::Report { call, revert, reverted, settles: false, kept }));
        }
        Some(())
    }
}

fn kept(kept: api::Kept) -> check::Kept {
    check::Kept {
        kind: serde_json::from_value(json!(kept.kind)).expect("the checker knows each kind by the API's name"),
        text: kept.text,
        at: kept.at as usize,
        by: kept.by.into_iter().map(|by| (by.author, by.change)).collect(),
    }
}
