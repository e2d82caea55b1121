//! Taking access away while the faults go on: a lawyer is shut out of a document, a token is revoked, and an agent's
//! work is swept from every document.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use retract_api::{Access, Code, Doc, DocList, EditReply, Receipt, Revoked, Run, RunOpened, Sweep};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::Matter;
use crate::calls::{Answer, Client, Request, name};
use crate::evidence::SETTLING;
use crate::faults::Fault;
use crate::live::Editor;
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::{SECOND, World};

/// Written only on top of the leaver's removal.
const SECRET: &str = "CONFIDENTIAL";

impl Matter {
    /// Changes the list of authors as it stands on one peer.
    async fn share(&self, client: &Client, change: impl Fn(&mut Vec<String>)) -> Option<Receipt> {
        let mut entry = client.any_server();
        let Access { authors, revision, .. } = self.get(client, entry, "/access").await?;
        let mut authors = authors.expect("the document is restricted");
        change(&mut authors);
        client.send(&self.post("/share", json!({"authors": authors, "seen": revision})), &mut entry, None).await
    }

    pub(super) async fn add_colleagues(self: Rc<Self>, client: Client) {
        while self.goes_on_after(12).await {
            let name = format!("colleague{}", self.keys.get());
            let added = self.share(&client, |authors| authors.push(name.clone())).await;
            self.sim.world().count("authors added to a document", added.is_some().into());
        }
    }

    pub(super) async fn shut_out(self: Rc<Self>, owner: Client) {
        self.sim.sleep(0..self.scenario.busy_until / 2).await;
        let Some(removal) = self.share(&owner, |authors| authors.retain(|name| name != "leaver")).await else { return };
        self.is_closed_to_leaver.set(removal.saved);
        self.sim.world().note_removal(self.doc(), "leaver", name(&removal.version));
        self.sim.world().count("authors shut out of a document", removal.saved.into());
        let secret = json!({"base": removal.version, "edits": [{"at": 0, "insert": format!("{SECRET}\n")}]});
        owner.send::<EditReply>(&self.post("/edits", secret), &mut owner.any_server(), None).await;
    }

    /// The leaver goes on reading and watching, also on peers that are behind.
    pub(super) async fn pry(self: Rc<Self>, leaver: Client) {
        while self.goes_on_after(6).await {
            let (entry, mut seen) = (leaver.any_server(), String::new());
            if let Some(mut editor) = Editor::connect(&leaver, self.doc(), entry).await {
                editor.follow(self.sim.now() + self.sim.draw(0..3 * SECOND)).await;
                seen.extend(&editor.mirror);
            }
            seen.extend(self.get(&leaver, entry, "?stale=true").await.map(|doc: Doc| doc.text));
            if seen.contains(SECRET) {
                self.fail("the leaver read what was written after their removal".into());
            }
        }
    }

    pub(super) async fn check_leaver(&self, peer: usize) {
        let leaver = Client::new(&self.sim, "leaver", Kind::Person);
        if self.is_closed_to_leaver.get() {
            let read = leaver.ask::<Value>(peer, &Request::get_in(self.doc(), ""), None).await;
            let listed = leaver.require::<DocList>(peer, &Request::get("/v1/docs")).await;
            let is_listed = listed.is_some_and(|list| list.docs.iter().any(|doc| doc.id == self.doc().to_string()));
            if read.refusal() != Some(Code::Forbidden) || is_listed {
                self.fail(format!("p{peer} lets the leaver back in"));
            }
        }
    }
}

impl World {
    /// Whether any question that one server has put to the cluster since `sent_us` has had the other's answer.
    fn has_surely_heard(&self, asker: usize, other: usize, sent_us: u64) -> bool {
        let has_twin = |peer: usize| self.peers.iter().any(|it| it.is_twin && it.machine == self.peers[peer].machine);
        let is_sound = |peer| self.servers().contains(&peer) && !self.audit.tampered.contains(&peer) && !has_twin(peer);
        is_sound(asker) && is_sound(other) && self.in_reach_since(asker, other) <= sent_us.saturating_sub(SETTLING)
    }
}

/// What spans the documents of words.
pub(crate) struct Firm {
    sim: Sim,
    scenario: Rc<Scenario>,
    pub matters: Vec<Rc<Matter>>,
    temp: Client,
    /// The peer that confirmed the temp's revocation.
    revoked_on: Cell<Option<usize>>,
    /// The rogue's runs with a saved edit, each with when it was asked for and when that edit was confirmed.
    rogue_runs: RefCell<Vec<(DocId, String, [u64; 2])>>,
    swept: Cell<Option<Swept>>,
    /// The runs that the sweep was unsure of, and was told to leave. No server in its reach had them.
    left: RefCell<Vec<String>>,
}

#[derive(Clone, Copy)]
struct Swept {
    /// When it was first sent, and when it was first answered or last told to take what was unsure.
    began_us: [u64; 2],
    is_undone: bool,
}

impl Firm {
    pub fn start(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let matters: Vec<_> = (0..scenario.matters).map(|_| Matter::new(sim, scenario)).collect();
        matters.iter().for_each(|matter| sim.spawn(matter.clone().open()));
        let (temp, (revoked_on, rogue_runs, swept, left)) = (Client::new(sim, "temp", Kind::Agent), Default::default());
        let firm = Rc::new(Self {
            sim: sim.clone(),
            scenario: scenario.clone(),
            matters,
            temp,
            revoked_on,
            rogue_runs,
            swept,
            left,
        });
        if scenario.matters > 0 {
            sim.spawn(firm.clone().go_rogue());
            sim.spawn(firm.clone().sweep());
            sim.spawn(firm.clone().revoke());
        }
        firm
    }

    async fn go_rogue(self: Rc<Self>) {
        let rogue = Client::new(&self.sim, "rogue", Kind::Agent);
        while self.matters[0].goes_on_after(4).await {
            let Some(matter) = self.sim.pick(self.matters.iter().filter(|matter| matter.doc.get().is_some())) else {
                continue;
            };
            let (mut entry, asked_us) = (rogue.any_server(), self.sim.now());
            let Some(RunOpened { run, version, .. }) =
                rogue.send(&matter.post("/runs", json!({})), &mut entry, None).await
            else {
                continue;
            };
            let edit = json!({"run": run, "base": version, "edits": [{"at": 0, "insert": "Void. "}]});
            if rogue.send(&matter.post("/edits", edit), &mut entry, None).await.is_some_and(|it: EditReply| it.saved) {
                self.rogue_runs.borrow_mut().push((matter.doc(), run, [asked_us, self.sim.now()]));
            }
        }
    }

    async fn sweep(self: Rc<Self>) {
        let reviewer = Client::new(&self.sim, "reviewer", Kind::Person);
        self.sim.sleep(self.scenario.busy_until / 3..self.scenario.busy_until).await;
        let (sent_us, start) =
            (self.sim.now(), Request::post("/v1/sweeps", json!({"author": "rogue", "key": "sweep"})));
        let (mut answered, mut in_sight) = (None, self.saved_work());
        for _ in 0..5 {
            let asked = reviewer.any_server();
            answered = reviewer.ask::<Sweep>(asked, &start, Some(3 * SECOND)).await.result.ok();
            // Any of the tries may be the one that began it.
            in_sight.retain(|(_, holder)| self.sim.world().has_surely_heard(asked, *holder, sent_us));
            if answered.is_some() {
                break;
            }
            self.sim.sleep(0..SECOND).await;
        }
        let Some(Sweep { sweep: Some(name), complete, .. }) = answered else { return };
        let mut began_us = [sent_us, self.sim.now()];
        let step = |step| Request::post(&format!("/v1/sweeps/{name}/{step}"), json!({}));
        let asks = |sweep: &Sweep| sweep.unreachable.is_empty() && sweep.docs.iter().any(|doc| !doc.unsure.is_empty());
        let mut is_complete = complete;
        if !complete && let Some(resumed) = self.insist(&reviewer, &step("resume"), |it| it.complete || asks(it)).await
        {
            let mut unsure = resumed.docs.iter().flat_map(|doc| &doc.unsure);
            if let Some((run, holder)) = unsure.find_map(|it| in_sight.iter().find(|(run, _)| *run == it.id)) {
                self.sim.world().fail(format!("a sweep is unsure of run {run}, which p{holder} had in its reach"));
            }
            let choice = if self.sim.chance(0.5) { "take" } else { "leave" };
            let answer = Request { body: json!({"unsure": choice}), ..step("resume") };
            is_complete = resumed.complete || self.insist(&reviewer, &answer, |sweep| sweep.complete).await.is_some();
            if !resumed.complete && choice == "take" {
                self.sim.world().count("sweeps that were told to take what was unsure", 1);
                began_us[1] = self.sim.now();
            } else if !resumed.complete {
                self.sim.world().count("sweeps that were told to leave what was unsure", 1);
                self.left.replace(resumed.docs.into_iter().flat_map(|doc| doc.unsure).map(|it| it.id).collect());
            }
        }
        if is_complete {
            self.sim.world().count("sweeps completed", 1);
            let is_undone = self.sim.chance(0.3);
            if !is_undone || self.insist(&reviewer, &step("undo"), |sweep| sweep.complete).await.is_some() {
                self.swept.set(Some(Swept { began_us, is_undone }));
            }
        }
    }

    /// The rogue's saved runs so far, each with every home that has it on disk.
    fn saved_work(&self) -> Vec<(String, usize)> {
        let (world, mut work) = (self.sim.world(), Vec::new());
        for (doc, run, _) in self.rogue_runs.borrow().iter() {
            let has_it = |peer: &usize| world.peers[*peer].durable(*doc).signature(name(run)).is_some();
            work.extend(world.replicas(*doc).into_iter().filter(has_it).map(|peer| (run.clone(), peer)));
        }
        work
    }

    /// Asks a few peers in turn, until one gives an answer that will do.
    async fn insist(&self, client: &Client, request: &Request, will_do: impl Fn(&Sweep) -> bool) -> Option<Sweep> {
        for _ in 0..4 {
            let mut request = request.clone();
            request.body["wait_ms"] = client.any_wait_ms().into();
            match client.ask(client.any_server(), &request, Some(3 * SECOND)).await.result {
                Ok(sweep) if will_do(&sweep) => return Some(sweep),
                _ => self.sim.sleep(0..SECOND).await,
            }
        }
        None
    }

    async fn revoke(self: Rc<Self>) {
        let admin = Client::new(&self.sim, "operator", Kind::Admin);
        self.sim.sleep(0..self.scenario.busy_until).await;
        let (peer, doc) = (admin.any_server(), self.matters[0].doc.get().copied());
        let editor =
            futures_util::future::OptionFuture::from(doc.map(|doc| Editor::connect(&self.temp, doc, peer))).await;
        let body = if self.sim.chance(0.5) { json!({"token": self.temp.claims.id}) } else { json!({"author": "temp"}) };
        let Answer { result, by, .. } =
            admin.ask::<Revoked>(peer, &Request::post("/v1/tokens/revoke", body), Some(3 * SECOND)).await;
        if result.is_ok() {
            self.revoked_on.set(Some(by.peer));
            self.sim.world().count("tokens revoked", 1);
            self.check_revoked(by.peer).await;
            if let Some(mut editor) = editor.flatten().filter(|editor| editor.peer() == Some(by.peer)) {
                while editor.hear(self.sim.now() + 2 * SECOND).await {}
                if editor.is_connected() && !self.scenario.faults.contains(&Fault::Pause) {
                    self.sim.world().fail(format!("p{} keeps the socket of a token that it revoked", by.peer));
                }
            }
        }
    }

    async fn check_revoked(&self, peer: usize) {
        if self.temp.ask::<Value>(peer, &Request::get("/v1/me"), Some(SECOND)).await.result.is_ok() {
            self.sim.world().fail(format!("p{peer} takes a revoked token"));
        }
    }

    pub async fn check_final_state(&self, admin: &Client) {
        for matter in &self.matters {
            matter.check_final_state(admin).await;
        }
        let runs = self.rogue_runs.borrow().clone();
        for (doc, run, [asked_us, saved_us]) in runs {
            let Some(Swept { began_us, is_undone }) = self.swept.get() else { break };
            let must_go = match () {
                () if self.left.borrow().contains(&run) => false,
                () if saved_us < began_us[0] => !is_undone,
                () if asked_us > began_us[1] => false,
                () => continue,
            };
            let peer = *self.sim.world().replicas(doc).first().expect("the document has been repaired");
            let listed = admin.require::<Run>(peer, &Request::get_in(doc, &format!("/runs/{run}"))).await;
            if listed.is_some_and(|run| run.reverted != must_go) {
                self.sim
                    .world()
                    .fail(format!("after a complete sweep, run {run} of {doc} should have `reverted` {must_go}"));
            }
            self.sim.world().count("runs held against a sweep", 1);
        }
    }

    /// A revocation is confirmed from one disk, so it may be lost with that. Backups do not hold it.
    pub async fn check_revocation(&self) {
        let Some(origin) = self.revoked_on.get().filter(|&peer| !self.sim.world().has_lost_data(peer)) else { return };
        let is_member = |peer: &usize| {
            let world = self.sim.world();
            let is_listed = |node: &retract_sync::Node| node.members().any(|member| member.id() == node.id());
            world.peers[*peer].peek(is_listed) == Some(true)
        };
        let count = self.sim.world().peers.len();
        for peer in (0..count).filter(is_member).chain([origin]).collect::<Vec<_>>() {
            self.check_revoked(peer).await;
        }
    }
}
