//! Plans that a fault leaves open.

use retract_api::Doc;
use retract_service::access::Kind;
use retract_sync::{Need, Try, attribute};
use retract_text::Key;
use serde_json::{Value, json};

use super::claims::cut_off;
use super::holders::with_grace;
use super::keys::{ask, keyed, open_plans, quote};
use super::{TERMS, create, pass, play, play_on, terms, texts};
use crate::calls::{Client, Request};
use crate::network::SlowLink;
use crate::world::MS;

/// The creator is no home. While it is cut off, two of the holders that its copy lists leave the cluster.
#[test]
fn a_guest_finishes_its_plan_although_the_holders_that_it_knew_have_left() {
    play_on(6, with_grace(3_000), async |sim, ada| {
        let guest = sim.world().peers[0].id();
        let (doc, list) = loop {
            let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "wait_ms": 0})).await;
            sim.sleep_until(sim.now() + 10 * MS).await;
            let list = sim.world().peers[0].peek(|node| node.tenures(doc)).unwrap();
            if list.len() == 3 && list.iter().all(|it| it.peer != guest) {
                break (doc, list);
            }
        };
        cut_off(sim, &[0], 1);
        // The service would pass a request on, unless the ring changed under it.
        sim.world().with_node(0, |node, now| {
            let key = Key::new("ada", "k", b"");
            let plan = node.read(now, doc, |document| {
                let by = document.runs().next().unwrap().1.clone();
                document.planned(|it| it.set_attributes(&[(attribute::TITLE, "Lease")], &by, Some(key)))
            });
            let plan = Vec::from_iter(plan.unwrap().unwrap().change);
            let ticket = node.request_on(
                now,
                retract_sync::Owner::PEER,
                Need::Agree { doc, key, plan, which: Try::First },
                1_000,
                true,
            );
            assert!(node.withdraw(ticket));
        });
        assert_eq!(open_plans(sim), 1);
        pass(sim, 6).await;
        for tenure in &list[..2] {
            let peer = sim.world().owner_of(tenure.peer);
            let drain = Request::post("/v1/cluster/drain", json!({"machine": format!("m{peer}")}));
            Client::new(sim, "operator", Kind::Admin).require::<Value>(peer, &drain).await;
            pass(sim, 10).await;
            sim.world().stop(peer, false);
        }
        cut_off(sim, &[0], -1);
        pass(sim, 20).await;
        assert_eq!(open_plans(sim), 0);
        let holder = sim.world().owner_of(list[2].peer);
        assert_eq!(ada.require::<Doc>(holder, &Request::get_in(doc, "")).await.unwrap().title, "Lease");
    });
}

#[test]
#[should_panic = "open: K56"]
fn a_bare_keyed_edit_is_saved_with_two_of_five_holders_dead() {
    play_on(5, with_grace(300_000), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        pass(sim, 3).await;
        (3..5).for_each(|peer| sim.world().stop(peer, true));
        let answer = ask(ada, 0, &keyed(doc, "/edits", "k", quote("30", "45")), "resent=true").await;
        assert!(!answer.is_cut_off, "open: K56");
    });
}

/// The second try is that of a new client process, which knows nothing of the first.
#[test]
#[should_panic = "open: K17"]
fn an_edit_that_went_alone_is_made_once_although_it_is_repeated_across_the_cut() {
    play(async |sim, ada| {
        let (doc, _) = terms(ada).await;
        cut_off(sim, &[0], 1);
        pass(sim, 3).await;
        let request = keyed(doc, "/edits", "k", quote("days", "working days"));
        ask(ada, 0, &request, "alone=true").await.result.unwrap();
        sim.world().allow_copies_of_open_keys();
        ask(ada, 1, &request, "").await.result.unwrap();
        cut_off(sim, &[0], -1);
        pass(sim, 6).await;
        assert!(texts(ada, doc).await == ["Pay in 30 working days."; 3], "open: K17");
    });
}

/// Two of five holders have voted when the proposer dies, and last heard it while one link took eight seconds and back.
#[test]
fn a_plan_is_finished_soon_after_a_slow_link_has_recovered() {
    play_on(5, with_grace(300_000), async |sim, ada| {
        let (doc, _) = create(ada, json!({"title": "Terms", "text": TERMS, "replicas": 5})).await;
        for delay in (1..=8).map(|step| step * 500 * MS) {
            sim.world().network.slow.insert(4, SlowLink { delay, us_per_byte: 0 });
            pass(sim, 2).await;
        }
        pass(sim, 8).await;
        sim.world().block(&[(0, 3), (0, 4)], 1);
        let request = keyed(doc, "/edits", "k", quote("30", "45"));
        assert!(ada.ask::<Value>(0, &request, Some(700 * MS)).await.result.is_err());
        sim.world().stop(0, true);
        sim.world().network.slow.clear();
        assert_eq!(open_plans(sim), 2);
        // What is on its way takes four of these.
        pass(sim, 9).await;
        assert_eq!(open_plans(sim), 0);
        assert_eq!(ada.require::<Doc>(3, &Request::get_in(doc, "")).await.unwrap().text, "Pay in 45 days.");
    });
}
