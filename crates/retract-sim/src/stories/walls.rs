//! A wall holds through restarts, old disks, partitions, laptops and rebuilds, and the strictest side of a race wins.

use fastrand::Rng;
use http::Method;
use retract_api::{Code, Doc, DocCreated, DocList, MatterSaved, Recorded, Why};
use retract_service::access::{Claims, Kind};
use retract_store::{MemoryDisk, Options};
use retract_sync::{DocId, Tuning};
use serde_json::{Value, json};

use super::backups::rebuild;
use super::claims::cut_off;
use super::revoking::{marks, post_in, write_on};
use super::{TERMS, add_machine, create, pass, play, play_on, seeds, setup, texts};
use crate::calls::{Client, Request};
use crate::live::Editor;
use crate::peer::Setup;
use crate::tasks::Sim;
use crate::world::{MS, SECOND};

pub fn usual() -> Setup {
    setup(Tuning::default(), Options::default())
}

/// A matter of ada's in which eve may edit, with one document.
pub struct Case {
    pub sim: Sim,
    pub matter: String,
    pub doc: DocId,
    pub eve: Client,
    pub admin: Client,
}

pub async fn new_matter(ada: &Client, members: Value) -> String {
    let create = Request::post("/v1/matters", json!({"name": "Merger", "members": members}));
    ada.require::<MatterSaved>(0, &create).await.unwrap().matter
}

impl Case {
    pub async fn open(sim: &Sim, ada: &Client) -> Self {
        let matter = new_matter(ada, json!({"eve": "edit"})).await;
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "matter": matter})).await;
        let (eve, admin) = (Client::new(sim, "eve", Kind::Person), Client::new(sim, "operator", Kind::Admin));
        assert_eq!(texts(&eve, doc).await, [TERMS; 3]);
        Self { sim: sim.clone(), matter, doc, eve, admin }
    }

    pub async fn wall(&self, peer: usize, walled: bool) -> Recorded {
        let wall = json!({"author": "Eve", "walled": walled, "wait_ms": 3_000});
        self.admin.require(peer, &Request::post(&format!("/v1/matters/{}/walls", self.matter), wall)).await.unwrap()
    }

    pub async fn set(&self, peer: usize, members: Value) {
        let set =
            Request::post(&format!("/v1/matters/{}/members", self.matter), json!({"members": members, "wait_ms": 300}));
        self.admin.require::<Value>(peer, &set).await.unwrap();
    }

    /// By a read, a list or a socket.
    pub async fn shows_eve(&self, peer: usize) -> bool {
        let (read, list) = (Request::get_in(self.doc, "?stale=true"), Request::get("/v1/docs"));
        let read = self.eve.ask::<Doc>(peer, &read, Some(8 * SECOND));
        let list = self.eve.ask::<DocList>(peer, &list, Some(8 * SECOND));
        let (read, list, socket) =
            futures_util::future::join3(read, list, Editor::connect(&self.eve, self.doc, peer)).await;
        read.result.is_ok() || list.result.is_ok_and(|list| !list.docs.is_empty()) || socket.is_some()
    }

    pub async fn is_refused_on(&self, peers: impl IntoIterator<Item = usize>) -> bool {
        for peer in peers {
            let read = self.eve.ask::<Doc>(peer, &Request::get_in(self.doc, "?stale=true"), None).await;
            if read.refusal() != Some(Code::Forbidden) || self.shows_eve(peer).await {
                return false;
            }
        }
        true
    }

    pub async fn laptop(&self) -> usize {
        let laptop = add_machine(&self.sim, &usual(), Some("eve"));
        pass(&self.sim, 3).await;
        let pin = Request { method: Method::PUT, ..Request::get(&format!("/v1/pins/{}", self.doc)) };
        self.eve.require::<Value>(laptop, &pin).await.unwrap();
        laptop
    }
}

/// After a power cut, and perhaps on another disk.
pub fn restart(sim: &Sim, peer: usize, disk: Option<MemoryDisk>) {
    let mut world = sim.world();
    world.stop(peer, true);
    if let Some(disk) = disk {
        world.note_destruction(peer);
        world.peers[peer].disk = disk;
    }
    world.start(peer);
}

#[test]
fn no_fault_shows_a_document_through_a_confirmed_wall() {
    for mut rng in seeds(0..24).map(Rng::with_seed) {
        let machines = rng.usize(3..=5);
        play_on(machines, usual(), async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            pass(sim, 2).await;
            let old = Vec::from_iter(sim.world().peers.iter().map(|peer| peer.disk.durable_copy()));
            // It misses the wall.
            let (away, is_paused) = (rng.usize(1..machines), rng.bool());
            if is_paused {
                sim.world().set_paused(away, true)
            } else {
                sim.world().stop(away, true)
            }
            pass(sim, 8).await;
            let Recorded { saved, unconfirmed, .. } = case.wall(0, true).await;
            assert_eq!((saved, unconfirmed), (true, vec![format!("m{away}")]));
            if is_paused {
                sim.world().set_paused(away, false)
            } else {
                sim.world().start(away)
            }
            assert!(!case.shows_eve(away).await, "after it was away");
            for _ in 0..6 {
                pass(sim, 12).await;
                let (peer, fault) = (rng.usize(..machines), rng.usize(..6));
                match fault {
                    0 => restart(sim, peer, Some(old[peer].durable_copy())),
                    1 => restart(sim, peer, Some(MemoryDisk::default())),
                    2 => {
                        sim.world().stop(peer, true);
                        sim.world().corrupt(peer, "blob-records");
                        sim.world().start(peer);
                    }
                    3 => (0..machines).for_each(|peer| restart(sim, peer, None)),
                    // With nobody to ask, it has only its disk.
                    4 => {
                        cut_off(sim, &[peer], 1);
                        restart(sim, peer, None);
                    }
                    _ => restart(sim, peer, None),
                }
                sim.sleep_until(sim.now() + rng.u64(..30 * MS)).await;
                assert!(!case.shows_eve(peer).await, "fault {fault} on p{peer}");
                assert!(!case.shows_eve(rng.usize(..machines)).await, "beside fault {fault} on p{peer}");
                cut_off(sim, &[peer], -i32::from(fault == 4));
            }
            pass(sim, 12).await;
            assert!(case.is_refused_on(0..machines).await);
            assert_eq!(texts(ada, case.doc).await, [TERMS; 3]);
        });
    }
}

#[test]
fn a_cut_off_office_admits_until_it_hears_and_only_the_late_edits_are_marked() {
    for by_agent in [false, true] {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            let agent = Claims::clone(&Client::new(sim, "drafter", Kind::Agent).claims).working_for("eve");
            let writer = if by_agent { Client::with_claims(sim, agent) } else { case.eve.clone() };
            write_on(2, &writer, case.doc, "Pay", "Settle").await;
            cut_off(sim, &[2], 1);
            pass(sim, 5).await;
            assert_eq!(case.wall(0, true).await.unconfirmed, ["m2"]);
            pass(sim, 2).await;
            write_on(2, &writer, case.doc, "days", "years").await;
            cut_off(sim, &[2], -1);
            pass(sim, 15).await;
            assert!(case.is_refused_on(0..3).await);
            assert_eq!(marks(ada, case.doc).await, [(Why::Unauthorized, "years.".into())]);
        });
    }
}

#[test]
fn work_from_before_a_document_came_behind_a_wall_is_not_marked() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.wall(0, true).await;
        pass(sim, 3).await;
        let (doc, _) = create(ada, json!({"title": "Open", "text": TERMS})).await;
        write_on(2, &case.eve, doc, "Pay", "Settle").await;
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        ada.require::<Value>(0, &Request::post_in(doc, "/file", json!({"matter": case.matter}))).await.unwrap();
        write_on(2, &case.eve, doc, "days", "years").await;
        cut_off(sim, &[2], -1);
        pass(sim, 15).await;
        assert_eq!(marks(ada, doc).await, [(Why::Unauthorized, "years.".into())]);
    });
}

#[test]
fn an_agent_that_gets_in_by_its_persons_name_is_not_marked() {
    play(async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Private", "text": TERMS, "authors": []})).await;
        let agent = Claims::clone(&Client::new(sim, "drafter", Kind::Agent).claims).working_for("ada");
        write_on(1, &Client::with_claims(sim, agent), doc, "Pay", "Settle").await;
        pass(sim, 3).await;
        assert_eq!(marks(ada, doc).await, []);
    });
}

#[test]
fn in_a_race_the_strictest_counts() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        case.wall(0, true).await;
        case.set(0, json!({"ben": "view", "cy": "view"})).await;
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        case.wall(2, true).await;
        case.set(2, json!({"ben": null, "cy": "edit", "di": "edit"})).await;
        pass(sim, 1).await;
        case.wall(0, false).await;
        case.set(0, json!({"ben": "own", "cy": "own"})).await;
        assert!(case.shows_eve(0).await);
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        assert!(case.is_refused_on(0..3).await);
        for peer in 0..3 {
            let matter: Value =
                ada.require(peer, &Request::get(&format!("/v1/matters/{}", case.matter))).await.unwrap();
            assert_eq!(matter["members"], json!({"ada": "own", "cy": "edit", "di": "edit", "eve": "edit"}));
        }
        case.wall(1, false).await;
        assert!(case.shows_eve(2).await);
    });
}

#[test]
fn after_filings_race_both_matters_must_admit_and_leaving_the_trash_wins() {
    play(async |sim, ada| {
        let mut case = Case::open(sim, ada).await;
        let other = new_matter(ada, json!({"ben": "edit"})).await;
        (case.doc, _) = create(ada, json!({"title": "Loose", "text": TERMS})).await;
        let post = async |peer, call, mut body: Value| {
            body["wait_ms"] = 300.into();
            ada.require::<Value>(peer, &post_in(case.doc, call, body)).await.unwrap()
        };
        pass(sim, 1).await;
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        post(2, "/file", json!({"matter": other})).await;
        post(2, "/trash", json!({"trashed": false})).await;
        pass(sim, 1).await;
        post(0, "/file", json!({"matter": case.matter})).await;
        post(0, "/trash", json!({"trashed": true})).await;
        cut_off(sim, &[2], -1);
        pass(sim, 10).await;
        for peer in 0..3 {
            let Doc { matters, trashed, .. } = ada.require(peer, &Request::get_in(case.doc, "")).await.unwrap();
            let refusal = case.eve.ask::<Doc>(peer, &Request::get_in(case.doc, ""), None).await.refusal();
            assert_eq!((matters.len(), trashed, refusal), (2, false, Some(Code::Forbidden)));
        }
        post(1, "/file", json!({"matter": case.matter})).await;
        pass(sim, 1).await;
        assert_eq!(texts(&case.eve, case.doc).await, [TERMS; 3]);
    });
}

#[test]
fn a_matter_that_a_server_has_not_heard_of_admits_nobody_there() {
    play(async |sim, ada| {
        cut_off(sim, &[2], 1);
        pass(sim, 5).await;
        let matter = new_matter(ada, json!({})).await;
        let create = Request::post("/v1/docs", json!({"title": "Terms", "matter": matter}));
        assert_eq!(ada.ask::<DocCreated>(2, &create, None).await.refusal(), Some(Code::CatchingUp));
        cut_off(sim, &[2], -1);
        pass(sim, 5).await;
        ada.require::<DocCreated>(2, &create).await.unwrap();
    });
}

#[test]
fn a_laptop_works_offline_in_its_last_role_and_stops_serving_once_it_hears() {
    play(async |sim, ada| {
        let case = Case::open(sim, ada).await;
        let laptop = case.laptop().await;
        write_on(laptop, &case.eve, case.doc, "Pay", "Settle").await;
        cut_off(sim, &[laptop], 1);
        restart(sim, laptop, None);
        pass(sim, 8).await;
        case.wall(0, true).await;
        write_on(laptop, &case.eve, case.doc, "days", "years").await;
        write_on(0, ada, case.doc, "30", "60").await;
        let guest = ada.ask::<Doc>(laptop, &Request::get_in(case.doc, "?stale=true"), None).await;
        assert_eq!(guest.refusal(), Some(Code::Forbidden), "offline, it serves only its owner");
        cut_off(sim, &[laptop], -1);
        pass(sim, 10).await;
        assert!(case.is_refused_on([laptop]).await);
        assert_eq!(texts(ada, case.doc).await, ["Settle in 60 days."; 3]);
        assert_eq!(sim.world().peers[laptop].durable(case.doc).text(), "Settle in 30 years.");
        assert_eq!(
            ada.require::<Doc>(laptop, &Request::get_in(case.doc, "")).await.unwrap().text,
            "Settle in 60 days."
        );

        cut_off(sim, &[laptop], 1);
        restart(sim, laptop, None);
        pass(sim, 8).await;
        assert!(case.is_refused_on([laptop]).await, "it has stored that");
        cut_off(sim, &[laptop], -1);
        case.wall(0, false).await;
        pass(sim, 15).await;
        assert_eq!(texts(ada, case.doc).await, ["Settle in 60 years."; 3]);
    });
}

#[test]
fn a_linked_laptop_follows_its_owners_role_and_a_filing_that_it_never_gets() {
    play(async |sim, ada| {
        let mut case = Case::open(sim, ada).await;
        let laptop = case.laptop().await;
        case.set(0, json!({"eve": "view"})).await;
        write_on(0, ada, case.doc, "30", "60").await;
        pass(sim, 1).await;
        cut_off(sim, &[laptop], 1);
        let read: Value = case.eve.require(laptop, &Request::get_in(case.doc, "?stale=true")).await.unwrap();
        assert_eq!((&read["text"], &read["role"]), (&json!("Pay in 60 days."), &json!("view")));
        let edit = post_in(case.doc, "/edits", json!({"edits": [{"find": "Pay", "replace": "Settle"}]}));
        assert_eq!(case.eve.ask::<Value>(laptop, &edit, None).await.refusal(), Some(Code::Forbidden));
        cut_off(sim, &[laptop], -1);
        pass(sim, 3).await;

        case.matter = new_matter(ada, json!({})).await;
        ada.require::<Value>(0, &Request::post_in(case.doc, "/file", json!({"matter": case.matter}))).await.unwrap();
        pass(sim, 2).await;
        cut_off(sim, &[laptop], 1);
        restart(sim, laptop, None);
        pass(sim, 8).await;
        assert!(case.is_refused_on([laptop]).await);
    });
}

#[test]
fn a_rebuild_has_the_walls_of_any_backup_also_of_one_without_documents() {
    for mut rng in seeds(0..12).map(Rng::with_seed) {
        play(async move |sim, ada| {
            let case = Case::open(sim, ada).await;
            write_on(2, &case.eve, case.doc, "Pay", "Settle").await;
            pass(sim, 4).await;
            let mut backups = Vec::from_iter((0..2).filter_map(|peer| sim.world().back_up(peer)));
            case.wall(0, true).await;
            backups.push(if rng.bool() { sim.world().back_up_register(2) } else { sim.world().back_up(2).unwrap() });
            rng.shuffle(&mut backups);
            let folders = rng.usize(1..=3);
            let first = rebuild(sim, &mut rng, &backups, folders).await;
            assert!(case.is_refused_on(first..first + 3).await);
            let read: Doc = ada.require(first, &Request::get_in(case.doc, "")).await.unwrap();
            assert_eq!((&read.text[..], read.matters), ("Settle in 30 days.", vec![case.matter]));
            let places: Value = ada.require(first, &Request::get_in(case.doc, "/places")).await.unwrap();
            assert_eq!(places["check"], json!([]), "her work from before the wall is honest");
        });
    }
}

#[test]
fn a_new_server_answers_only_once_it_has_all_of_a_register_that_takes_many_messages() {
    play_on(3, setup(Tuning { slice_bytes: 1 << 10, ..Tuning::default() }, Options::default()), async |sim, ada| {
        let case = Case::open(sim, ada).await;
        let mut matters = Vec::new();
        for _ in 0..150 {
            matters.push(new_matter(ada, json!({})).await);
        }
        case.wall(0, true).await;
        restart(sim, 1, Some(MemoryDisk::default()));
        let listed: Value = ada.require(1, &Request::get("/v1/matters")).await.unwrap();
        assert_eq!(listed["matters"].as_array().unwrap().len(), matters.len() + 1);
        assert!(case.is_refused_on([1]).await);
    });
}
