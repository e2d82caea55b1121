//! A contract in real words, with the people and agents who work on it through every call that the API has.
//!
//! The checker cannot follow words, so here the clients keep their own notes of what peers have promised them, and
//! hold each replica to those once the cluster has settled.

mod guarding;
mod remarking;
mod reviewing;
mod writing;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::LazyLock;

use retract_api::{Authorship, Doc, RevertList, RunList};
use retract_service::access::Kind;
use retract_sync::DocId;
use retract_traffic::{Pen, Vocabulary};
use serde_json::{Value, json};

pub(crate) use self::guarding::Firm;
use self::writing::Serial;
use crate::calls::{Client, Request};
use crate::clients::create;
use crate::scenario::Scenario;
use crate::tasks::Sim;
use crate::world::SECOND;

static VOCABULARY: LazyLock<Vocabulary> = LazyLock::new(Vocabulary::built_in);

/// Beside its owner.
const AUTHORS: [&str; 8] = ["ada", "ben", "drafter", "clumsy", "reviewer", "leaver", "rogue", "temp"];

pub(crate) struct Matter {
    sim: Sim,
    scenario: Rc<Scenario>,
    doc: OnceCell<DocId>,
    pen: RefCell<Pen<'static>>,
    keys: Cell<u32>,
    /// The drafter's edits.
    serials: RefCell<Vec<Serial>>,
    remarks: RefCell<remarking::Remarks>,
    /// The leaver's removal is saved.
    is_closed_to_leaver: Cell<bool>,
}

impl Matter {
    pub fn new(sim: &Sim, scenario: &Rc<Scenario>) -> Rc<Self> {
        let ((doc, keys, serials, remarks, is_closed_to_leaver), pen) =
            (Default::default(), Pen::new(&VOCABULARY).into());
        Rc::new(Self {
            sim: sim.clone(),
            scenario: scenario.clone(),
            doc,
            pen,
            keys,
            serials,
            remarks,
            is_closed_to_leaver,
        })
    }

    pub fn doc(&self) -> DocId {
        *self.doc.get().expect("it has been created")
    }

    /// Creates the document, and then sets its clients to work.
    pub async fn open(self: Rc<Self>) {
        self.sim.sleep(0..self.scenario.busy_until / 4).await;
        let client = |author, kind| Client::new(&self.sim, author, kind);
        let mut rng = self.sim.world().rng.fork();
        let clause = |(number, title)| format!("{number}. {title}\n{}\n", self.pen.borrow_mut().contract(&mut rng));
        let text: String = (1..).zip(["Fees", "Term", "Law"]).map(clause).collect();
        let owner = client("owner", Kind::Person);
        let doc = create(&owner, json!({"title": "Services", "text": text, "authors": AUTHORS}), &self.scenario).await;
        self.doc.get_or_init(|| doc);
        for typist in ["ada", "ben"].into_iter().take(self.scenario.writers) {
            self.sim.spawn(self.clone().type_on(client(typist, Kind::Person)));
        }
        self.sim.spawn(self.clone().draft(client("drafter", Kind::Agent)));
        self.sim.spawn(self.clone().blunder(client("clumsy", Kind::Agent)));
        self.sim.spawn(self.clone().review(client("reviewer", Kind::Person)));
        self.sim.spawn(self.clone().remark(client("reviewer", Kind::Person)));
        self.sim.spawn(self.clone().add_colleagues(client("ada", Kind::Person)));
        self.sim.spawn(self.clone().pry(client("leaver", Kind::Person)));
        self.shut_out(owner).await;
    }

    fn is_busy(&self) -> bool {
        self.sim.now() < self.scenario.busy_until
    }

    /// Waits about as long as `edits` take a writer, and says whether there is time for more.
    async fn goes_on_after(&self, edits: u64) -> bool {
        self.scenario.think(&self.sim, edits).await;
        self.is_busy()
    }

    fn post(&self, rest: &str, mut body: Value) -> Request {
        body["key"] = format!("k{}", self.keys.replace(self.keys.get() + 1)).into();
        Request::post_in(self.doc(), rest, body)
    }

    async fn get<T: serde::de::DeserializeOwned>(&self, client: &Client, peer: usize, rest: &str) -> Option<T> {
        client.ask(peer, &Request::get_in(self.doc(), rest), Some(2 * SECOND)).await.result.ok()
    }

    fn fail(&self, why: String) {
        self.sim.world().fail(format!("in {}, {why}", self.doc()));
    }

    /// Every replica must give the same answers, and keep what was promised.
    pub async fn check_final_state(&self, admin: &Client) -> Option<()> {
        let replicas = Vec::from_iter(self.sim.world().replicas(self.doc()));
        let read = async |peer, rest: &str| admin.require::<Value>(peer, &Request::get_in(self.doc(), rest)).await;
        let mut paths = [
            "",
            "/authorship",
            "/runs?limit=1000",
            "/reverts?limit=1000",
            "/places",
            "/access",
            "/comments",
            "/versions",
            "/changes?since=original",
        ]
        .map(String::from)
        .to_vec();
        let (doc, authorship): (Doc, Authorship) =
            (parse(read(replicas[0], &paths[0]).await?), parse(read(replicas[0], &paths[1]).await?));
        let (RunList { runs, .. }, RevertList { reverts, .. }) =
            (parse(read(replicas[0], &paths[2]).await?), parse(read(replicas[0], &paths[3]).await?));
        paths.extend(runs.iter().map(|run| format!("/runs/{}/passages", run.run)));
        paths.extend(reverts.iter().map(|revert| format!("/reverts/{}", revert.revert)));
        for path in paths {
            let mut first = None;
            for &peer in &replicas {
                let mut answer = read(peer, &path).await?;
                answer["replicas"].take();
                let first = first.get_or_insert_with(|| answer.clone());
                if *first != answer {
                    self.fail(format!("p{} answers {path} with\n{first}\nand p{peer} with\n{answer}", replicas[0]));
                }
            }
        }
        if let Some(run) = runs.iter().find(|run| run.author == "clumsy") {
            self.fail(format!("a refusal left run {}", run.run));
        }
        self.check_serials(&doc.text, &authorship);
        for &peer in &replicas {
            self.check_keys(peer).await;
            self.check_leaver(peer).await;
        }
        self.check_remarks(admin, replicas[0]).await
    }
}

fn parse<T: serde::de::DeserializeOwned>(reply: Value) -> T {
    serde_json::from_value(reply).expect("a reply is valid")
}
