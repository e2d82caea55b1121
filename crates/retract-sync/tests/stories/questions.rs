//! What a question to all servers costs them, and when that ends.

use retract_sync::*;

use crate::cluster::{Cluster, Name, founded};

const FIVE: [Name; 5] = ["ada", "ben", "cyd", "dot", "eve"];

fn steps(cluster: &mut Cluster) -> u64 {
    cluster.names().into_iter().map(|name| cluster.node(name).counters().survey_steps).sum()
}

fn list(number: u64) -> Need {
    Need::Survey(Query::Documents(Filter { limit: 10, list: number, ..Filter::default() }))
}

fn ask_as(cluster: &mut Cluster, name: Name, owner: u64, need: Need) -> Ticket {
    let now = cluster.now();
    cluster.node(name).request_on(now, Owner(owner), need, 2_000, false)
}

/// Its founder keeps it at that level.
fn five_at(level: Level) -> Cluster {
    let mut cluster = Cluster::of(&["ada"]);
    cluster.peer("ada").config.release.level = level;
    cluster.restart_with("ada", founded(2));
    FIVE[1..].iter().for_each(|name| cluster.add(name, |_| {}));
    cluster.pass(3_000);
    assert_eq!(cluster.node("eve").level(), level);
    cluster
}

#[test]
fn a_status_that_waits_for_receipts_is_not_tried_again_for_each_of_them() {
    let mut cluster = Cluster::of(&FIVE);
    (0..20).for_each(|_| _ = cluster.create("ada", "Pay."));
    cluster.peer("eve").receives_late_ms = 400;
    let (before, mut tickets) = (steps(&mut cluster), Vec::new());
    for name in FIVE.into_iter().cycle().take(500) {
        tickets.push((name, cluster.begin(name, Need::Survey(Query::Status), 2_000)));
        cluster.pass(1);
    }
    cluster.pass(3_000);
    for (name, ticket) in tickets {
        assert!(matches!(cluster.result(name, ticket), Some(Ok(Outcome::Surveyed(it))) if it.is_safe()));
    }
    let steps = steps(&mut cluster) - before;
    assert!(steps < 500 * 5 * 12, "{steps}");
}

#[test]
fn no_question_goes_round_for_ever_on_links_that_are_far_behind() {
    for (level, late_ms) in [(Level::SECOND, 4_000), (Level::SECOND, 7_000), (Level::NEWEST, 7_000)] {
        let mut cluster = five_at(level);
        for late_ms in (0..=late_ms).step_by(500) {
            FIVE.iter().for_each(|name| cluster.peer(name).receives_late_ms = late_ms);
            cluster.pass(1_000);
        }
        cluster.begin("ada", list(1), 2_000);
        cluster.pass(30_000);
        let before = steps(&mut cluster);
        cluster.pass(10_000);
        assert_eq!(steps(&mut cluster), before, "at level {level}");
        assert_eq!(cluster.node("ada").status().links, 4);
    }
}

#[test]
fn one_owners_flood_leaves_another_their_turn_and_the_excess_is_refused() {
    let mut cluster = Cluster::of(&FIVE);
    let flood = Vec::from_iter((0..2_000).map(|number| ask_as(&mut cluster, "ada", 1, list(number))));
    let others = ["ada", "ben"].map(|name| (name, ask_as(&mut cluster, name, 2, list(0))));
    cluster.pass(20);
    for (name, ticket) in others {
        assert!(matches!(cluster.result(name, ticket), Some(Ok(Outcome::Surveyed(it))) if it.silent.is_empty()));
    }
    cluster.pass(1_100);
    let results = Vec::from_iter(flood.into_iter().map(|ticket| cluster.result("ada", ticket).unwrap()));
    let refused = results.iter().filter(|it| **it == Err(Error::TooManyQuestions)).count();
    assert!((1..1_900).contains(&refused) && results.iter().filter(|it| it.is_ok()).count() + refused == 2_000);
}

#[test]
fn nothing_is_asked_for_callers_who_have_gone() {
    let mut cluster = Cluster::of(&FIVE);
    cluster.pass(3_000);
    let before = steps(&mut cluster);
    cluster.ask("ada", list(0), 2_000).unwrap();
    cluster.pass(10);
    let (each, before) = (steps(&mut cluster) - before, steps(&mut cluster));
    let tickets = Vec::from_iter((0..250).map(|number| ask_as(&mut cluster, "ada", 1, list(number))));
    assert!(tickets.iter().all(|ticket| cluster.node("ada").withdraw(*ticket)));
    cluster.pass(3_000);
    assert!(steps(&mut cluster) - before <= 64 * each, "only those that were under way go on");
    assert!(tickets.into_iter().all(|ticket| cluster.result("ada", ticket).is_none()));
}
