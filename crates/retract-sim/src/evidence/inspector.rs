//! Clients who keep the peers making claims, above all a peer that has just started or woken. They work on small
//! documents of their own, since a read would help a lagging replica of the others to catch up.

use std::cell::RefCell;
use std::rc::Rc;

use futures_channel::mpsc;
use futures_util::StreamExt;
use http::Method;
use retract_api::{Code, DocList, EditReply, MatterSaved, Receipt, Recorded, RunOpened};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use crate::calls::{Client, Request, name};
use crate::clients::create;
use crate::live::Editor;
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

/// She is removed from each file sooner or later, or walled off from its matter, and goes on trying. She may have a laptop.
pub(crate) const PARTNER: &str = "partner";
/// The agent whose work is swept again and again.
pub(super) const SCRIBE: &str = "scribe";

pub(crate) struct Inspector {
    sim: Sim,
    scenario: Rc<Scenario>,
    pub files: RefCell<Vec<DocId>>,
    admin: Client,
    scribe: Client,
    partner: Client,
    /// The bearers of the tokens that an admin has asked to revoke.
    dismissed: RefCell<Vec<Client>>,
}

impl Inspector {
    pub fn start(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let inspector = Rc::new(Self {
            sim: sim.clone(),
            scenario: scenario.clone(),
            files: RefCell::default(),
            admin: Client::new(sim, "operator", Kind::Admin),
            scribe: Client::new(sim, SCRIBE, Kind::Agent),
            partner: Client::new(sim, PARTNER, Kind::Person),
            dismissed: RefCell::default(),
        });
        if scenario.files > 0 {
            (0..scenario.files).for_each(|number| sim.spawn(inspector.clone().keep_a_file(number == 2)));
            sim.spawn(inspector.clone().dismiss());
            sim.spawn(inspector.clone().make_rounds());
            sim.spawn(inspector.clone().answer_the_door());
        }
        inspector
    }

    async fn goes_on_after(&self, longest_pause: u64) -> bool {
        self.sim.sleep(0..longest_pause).await;
        self.sim.now() < self.scenario.busy_until
    }

    /// Tries until the matter is saved.
    async fn open_matter(&self, clerk: &Client) -> String {
        let matter = json!({"name": "Merger", "members": {SCRIBE: "edit", PARTNER: "edit"}, "key": "matter"});
        let open = Request::post("/v1/matters", matter);
        loop {
            if let Ok(MatterSaved { matter, saved: true, .. }) =
                clerk.ask(clerk.any_server(), &open, Some(3 * SECOND)).await.result
            {
                self.sim.world().note_matter(name(&matter), None);
                return matter;
            }
            self.sim.sleep(0..300 * MS).await;
        }
    }

    /// Says whether the wall is saved. If not, the admin puts it up again.
    async fn wall_off(&self, matter: &str) -> bool {
        let wall = json!({"author": PARTNER, "walled": true, "key": "wall", "wait_ms": self.admin.any_wait_ms()});
        let wall = Request::post(&format!("/v1/matters/{matter}/walls"), wall);
        self.admin.ask(self.admin.any_server(), &wall, Some(8 * SECOND)).await.result.is_ok_and(|it: Recorded| it.saved)
    }

    async fn keep_a_file(self: Rc<Self>, is_in_matter: bool) {
        let (sim, clerk) = (&self.sim, Client::new(&self.sim, "clerk", Kind::Person));
        sim.sleep(0..if sim.chance(0.7) { SECOND } else { self.scenario.faults_until }).await;
        let matter = if is_in_matter { Some(self.open_matter(&clerk).await) } else { None };
        let file = match &matter {
            Some(matter) => json!({"title": "File", "text": "Notes.", "matter": matter}),
            None => json!({"title": "File", "text": "Notes.", "authors": [SCRIBE, PARTNER]}),
        };
        let doc = create(&clerk, file, &self.scenario).await;
        matter.iter().for_each(|matter| sim.world().note_matter(name(matter), Some(doc)));
        self.files.borrow_mut().push(doc);
        let laptop = sim.world().laptop_of(PARTNER);
        laptop.into_iter().for_each(|laptop| sim.spawn(self.clone().work_on_laptop(laptop, doc)));
        let mut removal_us = Some(sim.draw(0..self.scenario.faults_until));
        while self.goes_on_after(4 * SECOND).await {
            let mut entry = clerk.any_server();
            let is_due = removal_us.take_if(|at_us| *at_us < sim.now()).is_some();
            if is_due && let Some(matter) = &matter {
                removal_us = (!self.wall_off(matter).await).then_some(0);
            } else if is_due {
                let share = Request::post_in(doc, "/share", json!({"authors": [SCRIBE], "key": "out"}));
                if let Some(Receipt { version, .. }) = clerk.send(&share, &mut entry, None).await {
                    sim.world().note_removal(doc, PARTNER, name(&version));
                }
            } else {
                write(&self.scribe, doc, &mut entry).await;
            }
        }
    }

    async fn work_on_laptop(self: Rc<Self>, laptop: usize, doc: DocId) {
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{doc}")) };
        if self.partner.ask::<Value>(laptop, &pin, Some(2 * SECOND)).await.result.is_ok() {
            while self.goes_on_after(6 * SECOND).await {
                write(&self.partner, doc, &mut { laptop }).await;
            }
        }
    }

    async fn dismiss(self: Rc<Self>) {
        while self.goes_on_after(self.scenario.faults_until).await {
            let bearer = Client::new(&self.sim, "intern", Kind::Person);
            let revoke = Request::post("/v1/tokens/revoke", json!({"token": *bearer.token}));
            self.dismissed.borrow_mut().push(bearer);
            self.admin.ask::<Value>(self.admin.any_server(), &revoke, Some(8 * SECOND)).await;
        }
    }

    async fn make_rounds(self: Rc<Self>) {
        while self.goes_on_after(400 * MS).await {
            self.sim.spawn(self.clone().question(self.admin.any_server()));
        }
    }

    /// Many faults end with the last, so those who return then are still met.
    async fn answer_the_door(self: Rc<Self>) {
        let (doorbell, mut rings) = mpsc::unbounded();
        self.sim.world().evidence.doorbell = Some(doorbell);
        while let Some(Some(peer)) = self.sim.until(self.scenario.faults_until + MS, rings.next()).await {
            let (inspector, is_server) = (self.clone(), !self.sim.world().peers[peer].is_laptop());
            let greet = async move {
                for longest_pause in [1, 2 * MS, 20 * MS, 200 * MS, SECOND] {
                    inspector.sim.sleep(0..longest_pause).await;
                    inspector.sim.spawn(inspector.clone().question(peer));
                }
            };
            is_server.then(|| self.sim.spawn(greet));
        }
    }

    /// The judge hears the reply.
    async fn question(self: Rc<Self>, peer: usize) {
        let sim = &self.sim;
        let (doc, bearer) = (sim.pick(self.files.borrow().clone()), sim.pick(self.dismissed.borrow().clone()));
        let walled = sim.world().walled_off();
        let read = |doc| Request::get_in(doc, "").with_query(&format!("stale={}", sim.chance(0.2)));
        let (client, request) = match (sim.draw(0..12), doc, &bearer) {
            (0 | 1, Some(doc), _) => (&self.admin, read(doc)),
            (2 | 3, ..) if walled.is_some() && sim.chance(0.2) => (&self.partner, Request::get("/v1/docs")),
            (2 | 3, Some(doc), _) => (&self.partner, read(walled.filter(|_| sim.chance(0.3)).unwrap_or(doc))),
            (4, Some(doc), _) => {
                let client = bearer.as_ref().filter(|_| sim.chance(0.3)).unwrap_or(&self.partner);
                return drop(Editor::connect(client, doc, peer).await);
            }
            (5, _, Some(bearer)) => (bearer, Request::get("/v1/me")),
            (6, ..) => (&self.admin, Request::post("/v1/sweeps", json!({"author": SCRIBE}))),
            (7, ..) => (&self.admin, Request::get("/v1/health")),
            (8 | 9, ..) => (&self.admin, Request::get("/v1/docs")),
            _ => (&self.admin, Request::get("/v1/cluster")),
        };
        client.ask::<Value>(peer, &request, Some(6 * SECOND)).await;
    }

    /// In a settled cluster, also one that was rebuilt from backups, every server keeps her from behind a saved wall.
    pub async fn check_wall(&self) {
        let Some(doc) = self.sim.world().walled_off() else { return };
        let servers = self.sim.world().servers();
        for peer in servers {
            let read = self.partner.ask::<Value>(peer, &Request::get_in(doc, ""), None).await;
            let list = self.partner.require::<DocList>(peer, &Request::get("/v1/docs")).await;
            let is_listed = list.is_some_and(|list| list.docs.iter().any(|it| it.id == doc.to_string()));
            let flaw =
                (is_listed || read.refusal() != Some(Code::Forbidden)).then(|| "has lost a saved wall".to_owned());
            self.sim.world().rule("claims judged: wall", peer, flaw);
        }
    }

    /// In a settled cluster, every server refuses each token whose revocation was called saved.
    pub async fn check_dismissals(&self) {
        let (saved, servers) = {
            let world = self.sim.world();
            (Vec::from_iter(world.saved_revocations().cloned()), world.servers())
        };
        let dismissed = self.dismissed.borrow().clone();
        for bearer in dismissed.iter().filter(|bearer| saved.contains(&bearer.token)) {
            for &peer in &servers {
                let is_in = bearer.ask::<Value>(peer, &Request::get("/v1/me"), None).await.result.is_ok();
                let flaw = is_in.then(|| "has lost a saved revocation".to_owned());
                self.sim.world().rule("claims judged: revoked", peer, flaw);
            }
        }
    }
}

/// A run of one edit.
async fn write(client: &Client, doc: DocId, entry: &mut usize) -> Option<EditReply> {
    let open = Request::post_in(doc, "/runs", json!({"key": client.sim.draw(0..u64::MAX).to_string()}));
    let RunOpened { run, version, .. } = client.send(&open, entry, None).await?;
    let edit = json!({"run": run, "base": version, "edits": [{"at": 0, "insert": "Seen. "}]});
    client.send(&Request::post_in(doc, "/edits", edit), entry, None).await
}
