//! Peers that are a long round trip apart.

use retract_sync::*;
use retract_text::{Splice, Unit};

use crate::cluster::{Cluster, Name, OFFICE_ROUND_TRIP_MS, creation, writer};

#[test]
fn an_edit_is_saved_within_the_office_that_has_two_homes() {
    let mut cluster = Cluster::in_offices(&["a1", "a2", "b1", "b2", "c1"]);
    let (doc, mut need) = (DocId([7; 16]), creation(DocId([7; 16]), "Pay.", None));
    if let Need::Create { content, .. } = &mut need {
        content.replicas = 5;
    }
    cluster.written("a1", need, 1_000).unwrap();
    cluster.pass(1_000);
    for (name, has_neighbour) in [("a1", true), ("b2", true), ("c1", false)] {
        let before = cluster.now().steady_ms;
        cluster.append_saved(name, doc, " Now.");
        assert_eq!(cluster.now().steady_ms - before < OFFICE_ROUND_TRIP_MS, has_neighbour);
        cluster.pass(1_000);
    }
}

#[test]
fn a_far_office_gets_a_long_backlog_within_five_seconds_of_the_heal() {
    let mut cluster = Cluster::in_offices(&["a", "b", "c"]);
    let hot = cluster.create("a", "");
    let others: Vec<DocId> = (0..1_000).map(|_| cluster.node("a").new_doc_id()).collect();
    others.iter().for_each(|doc| _ = cluster.begin("a", creation(*doc, "", None), 1_000));
    cluster.pass(1_000);
    cluster.isolate("c");
    let splices = [Splice { at: 0, delete: 0, insert: "x" }];
    let edit = EditRequest {
        run: None,
        base: None,
        steps: &splices.map(retract_text::Step::Typed),
        unit: Unit::Scalar,
        key: None,
    };
    for (number, doc) in others.iter().chain(std::iter::repeat_n(&hot, 300_000)).enumerate() {
        let now = cluster.now();
        cluster.node("a").edit(now, *doc, &writer("agent"), &edit).unwrap();
        cluster.pass(u64::from(number % 100 == 0));
    }
    cluster.pass(3_000);
    cluster.heal();
    cluster.pass(5_000);
    for doc in others.into_iter().chain([hot]) {
        let version = cluster.node("a").summary(doc).unwrap().version.clone();
        assert_eq!(cluster.node("c").summary(doc).unwrap().version, version);
    }
    assert_eq!(cluster.own_text("c", hot).len(), 300_000);
}

#[test]
fn an_office_cut_off_past_the_grace_period_keeps_working_and_merges() {
    let names: Vec<Name> = (0..18).map(|number| &*format!("{}{number}", ["a", "b", "c"][number % 3]).leak()).collect();
    let mut cluster = Cluster::in_offices(&names);
    let docs: Vec<DocId> = (0..300).map(|_| cluster.node("a0").new_doc_id()).collect();
    docs.iter().for_each(|doc| _ = cluster.begin("a0", creation(*doc, "", None), 1_000));
    cluster.pass(8_000);
    let homes: Vec<Vec<Name>> = docs.iter().map(|doc| cluster.holders(*doc)).collect();
    let (away, rest): (Vec<Name>, Vec<Name>) = names.iter().partition(|name| name.starts_with('c'));
    away.iter().for_each(|one| rest.iter().for_each(|other| cluster.cut(one, other)));
    cluster.pass(20_000);
    assert!(cluster.node("a0").members().any(|member| member.down));
    for (doc, homes) in docs.iter().zip(&homes) {
        cluster.append(homes[0], *doc, "lawyer", None, "a");
        cluster.append(homes[2], *doc, "lawyer", None, "c");
    }
    cluster.heal();
    cluster.pass(5_000);
    for (doc, homes) in docs.iter().zip(&homes) {
        assert!(homes.iter().all(|name| cluster.node(name).summary(*doc).unwrap().chars == 2));
    }
    cluster.pass(10_000);
    assert_eq!(docs.iter().map(|doc| cluster.holders(*doc)).collect::<Vec<_>>(), homes);
}
