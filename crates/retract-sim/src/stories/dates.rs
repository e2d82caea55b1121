//! Seeded stories in which an agent writes through cuts, restarts and wrong clocks, and is swept or revoked midway.
//!
//! `STORY_SEEDS=FIRST..END` chooses other seeds.

use std::collections::BTreeSet;

use fastrand::Rng;
use retract_api::{Doc, EditReply, Places, RunOpened, Sweep};
use retract_service::access::Kind;
use retract_sync::DocId;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::revoking::post_in;
use super::{pass, play, seeds, terms};
use crate::calls::{Client, Request};
use crate::tasks::Sim;
use crate::world::SECOND;

/// A run that wrote one line, whose word is unique.
struct Work {
    run: String,
    word: String,
    is_saved: bool,
}

struct Story {
    sim: Sim,
    rng: Rng,
    agent: Client,
    docs: [DocId; 2],
    apart: Option<usize>,
    /// Only this clock is ever wrong, so the median is right.
    wrong: usize,
    /// Whether each peer has restarted since it was last in touch.
    is_lost: [bool; 3],
    words: usize,
}

impl Story {
    async fn new(sim: &Sim, ada: &Client, seed: u64) -> Self {
        let (docs, mut rng) = ([terms(ada).await.0, terms(ada).await.0], Rng::with_seed(seed));
        let (agent, wrong) = (Client::new(sim, "agent", Kind::Agent), rng.usize(..3));
        Self { sim: sim.clone(), rng, agent, docs, apart: None, wrong, is_lost: [false; 3], words: 0 }
    }

    async fn heal(&mut self) {
        self.apart.take().inspect(|&peer| cut_off(&self.sim, &[peer], -1));
        pass(&self.sim, 12).await;
        self.is_lost = [false; 3];
    }

    async fn fault(&mut self) {
        let (sim, peer) = (self.sim.clone(), self.rng.usize(..3));
        match self.rng.u8(..6) {
            0 | 1 if self.apart.is_none() => cut_off(&sim, &[*self.apart.insert(peer)], 1),
            0 => self.heal().await,
            1 | 2 => sim.world().peers[self.wrong].set_skew(self.rng.choice([-3_600_000, -60_000, 0, 60_000]).unwrap()),
            3 | 4 => {
                sim.world().stop(peer, false);
                sim.world().start(peer);
                self.is_lost[peer] = true;
            }
            _ => {}
        }
        pass(&sim, 5).await;
    }

    /// `None` if a peer refuses the token.
    async fn write(&mut self) -> Option<Work> {
        let (doc, peer) = (self.docs[self.rng.usize(..2)], self.apart.filter(|_| self.rng.bool()));
        let (peer, word) = (peer.unwrap_or(self.rng.usize(..3)), format!("w{}x", self.words));
        self.words += 1;
        let ask = async |rest: &str, mut body: Value| {
            body["wait_ms"] = json!(300);
            self.agent.ask::<Value>(peer, &post_in(doc, rest, body), Some(20 * SECOND)).await.result.ok()
        };
        let RunOpened { run, version, .. } = serde_json::from_value(ask("/runs", json!({})).await?).unwrap();
        let edit = json!({"run": run, "base": version, "edits": [{"at": 0, "insert": format!("{word}\n")}]});
        let EditReply { saved, .. } = serde_json::from_value(ask("/edits", edit).await?).unwrap();
        if self.rng.bool() {
            ask(&format!("/runs/{run}/close"), json!({})).await;
        }
        Some(Work { run, word, is_saved: saved })
    }

    async fn work(&mut self) -> Vec<Work> {
        let mut all = Vec::new();
        for _ in 0..4 {
            self.fault().await;
            all.extend(self.write().await);
        }
        pass(&self.sim, 2).await;
        all
    }

    async fn text(&self, ada: &Client) -> String {
        pass(&self.sim, 1).await;
        let mut text = String::new();
        for doc in self.docs {
            text += &ada.require::<Doc>(0, &Request::get_in(doc, "")).await.unwrap().text;
        }
        text
    }
}

fn each_seed(story: impl AsyncFn(Story, &Client) + Copy + 'static) {
    for seed in seeds(0..60) {
        play(async move |sim, ada| story(Story::new(sim, ada, seed).await, ada).await);
    }
}

#[test]
fn a_sweep_takes_or_asks_about_all_earlier_work_and_takes_no_later_work_unasked() {
    each_seed(async |mut story, ada| {
        let earlier = story.work().await;
        let start = Request::post("/v1/sweeps", json!({"author": "agent", "wait_ms": 3_000}));
        let first = ada.require::<Sweep>(story.rng.usize(..3), &start).await.unwrap();
        let (name, later) = (first.sweep.unwrap(), story.work().await);
        story.heal().await;
        let step = async |peer, step: &str, body: Value| {
            let sweep: Sweep =
                ada.require(peer, &Request::post(&format!("/v1/sweeps/{name}/{step}"), body)).await.unwrap();
            let unsure = BTreeSet::from_iter(sweep.docs.iter().flat_map(|doc| &doc.unsure).map(|it| it.id.clone()));
            assert_eq!(sweep.complete, unsure.is_empty(), "{sweep:?}");
            unsure
        };
        let (unsure, text) = (step(0, "resume", json!({})).await, story.text(ada).await);
        assert!(unsure.is_empty() || !first.unreachable.is_empty(), "it heard everyone, and asks");
        for work in &earlier {
            assert_eq!(text.contains(&work.word), unsure.contains(&work.run), "{} in {text:?}", work.word);
        }
        assert!(later.iter().all(|work| text.contains(&work.word)), "later work has gone from {text:?}");

        let (last, takes) = (story.write().await.unwrap(), story.rng.bool());
        assert_eq!(step(1, "resume", json!({})).await, unsure);
        assert!(step(2, "resume", json!({"unsure": if takes { "take" } else { "leave" }})).await.is_empty());
        assert!(step(0, "resume", json!({})).await.is_empty());
        let after = story.text(ada).await;
        for work in earlier.iter().chain(&later) {
            let stays = text.contains(&work.word) && !(takes && unsure.contains(&work.run));
            assert_eq!(after.contains(&work.word), stays, "{} in {after:?}", work.word);
        }
        assert!(after.contains(&last.word) && step(1, "undo", json!({})).await.is_empty());
        let restored = story.text(ada).await;
        assert!(earlier.iter().chain(&later).all(|work| restored.contains(&work.word)), "{restored:?}");
    });
}

#[test]
fn every_edit_after_a_revocation_is_marked_and_none_that_was_saved_before_it() {
    each_seed(async |mut story, ada| {
        let (earlier, peer) = (story.work().await, story.rng.usize(..3));
        let revoke = Request::post("/v1/tokens/revoke", json!({"token": story.agent.claims.id}));
        Client::new(&story.sim, "operator", Kind::Admin).require::<Value>(peer, &revoke).await.unwrap();
        // A revoker that is cut off may not know the time, and then errs towards marking.
        let knows_time = story.apart != Some(peer) || (!story.is_lost[peer] && peer != story.wrong);
        let later = story.work().await;
        story.heal().await;
        let mut marked = String::new();
        for (doc, peer) in story.docs.into_iter().flat_map(|doc| [(doc, 0), (doc, 1), (doc, 2)]) {
            ada.require::<Places>(peer, &Request::get_in(doc, "/places")).await.unwrap();
        }
        pass(&story.sim, 3).await;
        for doc in story.docs {
            let places = ada.require::<Places>(0, &Request::get_in(doc, "/places")).await.unwrap();
            marked.extend(places.check.into_iter().map(|mark| mark.text));
        }
        assert!(later.iter().all(|work| marked.contains(&work.word)), "only {marked:?} is marked");
        let mut honest = earlier.iter().filter(|work| work.is_saved && knows_time);
        assert!(honest.all(|work| !marked.contains(&work.word)), "{marked:?} is marked");
    });
}
