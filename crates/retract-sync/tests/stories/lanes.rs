//! Several peers on one machine: where documents go, and that they count as one.

use std::collections::{BTreeMap, BTreeSet};

use retract_sync::*;
use retract_text::Key;

use crate::cluster::{Cluster, Name, creation, founded};

/// A machine's number, and a lane's.
type Lane = (usize, usize);

fn member((machine, lane): Lane) -> Member {
    let address = if lane == 0 { format!("m{machine}:1") } else { format!("m{machine}:1/{lane}") };
    let (id, name, url) = (PeerId::derive("", &address), String::new(), String::new());
    let profile = Profile { id, name, machine: machine.to_string(), office: String::new(), address, url, owner: None };
    Member { marks: Marks { is_known: true, ..Marks::default() }, ..Member::new(profile, 0) }
}

/// The homes of many documents, on machines with so many lanes each.
fn homes(lanes: &[usize], level: Level, adjust: impl Fn(Lane, &mut Member)) -> Vec<Vec<Lane>> {
    let all = lanes.iter().enumerate().flat_map(|(machine, count)| (0..*count).map(move |lane| (machine, lane)));
    let mut members = BTreeMap::from_iter(all.map(|lane| (lane, member(lane))));
    members.iter_mut().for_each(|(lane, member)| adjust(*lane, member));
    let (ring, names) =
        (Ring::new(members.values(), level), BTreeMap::from_iter(members.iter().map(|(lane, it)| (it.id(), *lane))));
    let place =
        |number: u32| ring.homes(DocId::for_key("", &number.to_string()), 3).iter().map(|it| names[it]).collect();
    (0..20_000).map(place).collect()
}

fn usual_homes(lanes: &[usize]) -> Vec<Vec<Lane>> {
    homes(lanes, Level::NEWEST, |_, _| {})
}

fn fullest_over_mean(homes: &[Vec<Lane>], lanes: usize) -> f64 {
    let mut held = BTreeMap::<Lane, usize>::new();
    homes.iter().flatten().for_each(|home| *held.entry(*home).or_default() += 1);
    (held.into_values().max().unwrap() * lanes) as f64 / (3 * homes.len()) as f64
}

#[test]
fn lanes_hold_even_shares_and_meet_only_their_counterparts() {
    for (machines, lanes) in [(3, 2), (3, 6), (3, 16), (10, 8)] {
        let homes = usual_homes(&vec![lanes; machines]);
        assert!(fullest_over_mean(&homes, machines * lanes) < 1.15, "{machines} x {lanes}");
        assert!(homes.iter().all(|homes| homes.len() == 3 && homes.iter().all(|home| home.1 == homes[0].1)));
    }
}

#[test]
fn another_lane_takes_its_share_from_its_own_machine_and_nothing_else_moves() {
    for lanes in 1..MAX_LANES {
        let (before, after) = (usual_homes(&[lanes, 1, 4, 4, 2]), usual_homes(&[lanes + 1, 1, 4, 4, 2]));
        let moves = before.iter().flatten().zip(after.iter().flatten()).filter(|(from, to)| from != to);
        assert!(moves.clone().all(|(from, to)| from.0 == 0 && *to == (0, lanes)) && moves.count() > 0, "{lanes}");
    }
}

#[test]
fn the_last_lanes_drain_into_the_others() {
    let drain = |lane: Lane, it: &mut Member| {
        it.state = if lane.0 == 0 && lane.1 >= 3 { MemberState::Draining } else { MemberState::Active }
    };
    assert_eq!(homes(&[8, 8, 8, 8], Level::NEWEST, drain), usual_homes(&[3, 8, 8, 8]));
}

#[test]
fn the_fellows_of_a_lane_that_is_down_share_its_documents() {
    let (before, after) = (usual_homes(&[4; 3]), homes(&[4; 3], Level::NEWEST, |lane, it| it.down = lane == (0, 1)));
    let moves = before.iter().flatten().zip(after.iter().flatten()).filter(|(from, to)| from != to);
    let moves = BTreeSet::from_iter(moves.map(|(from, to)| (*from, *to)));
    assert_eq!(moves, [0, 2, 3].map(|lane| ((0, 1), (0, lane))).into());
}

#[test]
fn the_second_level_moves_nothing_where_each_machine_has_one_server() {
    assert_eq!(homes(&[1; 20], Level::SECOND, |_, _| {}), usual_homes(&[1; 20]));
}

/// `b2` is the third lane of the machine `b`.
fn machines(count: u8, lanes: usize, tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::tuned(&[], tuning);
    for (machine, lane) in (b'a'..b'a' + count).flat_map(|machine| (0..lanes).map(move |lane| (machine as char, lane)))
    {
        cluster.add(format!("{machine}{lane}").leak(), |profile| profile.machine = machine.into());
    }
    cluster.pass(3_000);
    cluster
}

fn on(cluster: &Cluster, machines: &str) -> Vec<Name> {
    cluster.names().into_iter().filter(|name| machines.contains(&name[..1])).collect()
}

#[test]
fn documents_take_their_lanes_when_the_level_rises() {
    let mut cluster = machines(3, 4, Tuning::default());
    let names = cluster.names();
    names.iter().for_each(|name| cluster.power_off(name));
    for (number, name) in names.iter().enumerate() {
        cluster.peer(name).config.release.level = Level::SECOND;
        cluster.restart_with(name, if number == 0 { founded(2) } else { Default::default() });
    }
    cluster.pass(3_000);
    let docs = Vec::from_iter((0..30).map(|number| cluster.create("a0", &format!("Text {number}"))));
    let homes = |cluster: &mut Cluster, level| {
        let ring = Ring::new(cluster.node("a0").members(), level);
        Vec::from_iter(docs.iter().map(|doc| BTreeSet::from_iter(ring.homes(*doc, 3))))
    };
    let holders = |cluster: &Cluster| {
        Vec::from_iter(docs.iter().map(|doc| cluster.holders(*doc).iter().map(|it| cluster.id(it)).collect()))
    };
    for name in &names {
        cluster.pass(if *name == "c3" { 8_000 } else { 500 });
        if *name == "c3" {
            assert_eq!(homes(&mut cluster, Level::SECOND), holders(&cluster));
        }
        cluster.power_off(name);
        cluster.peer(name).config.release.level = Level::THIRD;
        cluster.start(name);
    }
    cluster.pass(15_000);
    assert_ne!(homes(&mut cluster, Level::SECOND), holders(&cluster));
    assert_eq!(homes(&mut cluster, Level::THIRD), holders(&cluster));
    for (number, doc) in docs.iter().enumerate() {
        cluster
            .holders(*doc)
            .iter()
            .for_each(|name| assert_eq!(cluster.own_text(name, *doc), format!("Text {number}")));
    }
}

#[test]
fn a_few_machines_deny_no_document_while_one_is_silent_however_many_lanes_they_have() {
    let mut cluster = machines(4, 3, Tuning { small_cluster: 4, grace_ms: 3_000, ..Tuning::default() });
    assert_eq!(cluster.read("a0", DocId([7; 16])), Err(Error::NoSuchDocument));
    on(&cluster, "d").iter().for_each(|name| cluster.power_off(name));
    cluster.pass(20_000);
    (0..8).for_each(|number| assert_eq!(cluster.read("a0", DocId([number; 16])), Err(Error::CatchingUp)));
}

#[test]
fn readers_hear_of_any_two_silent_machines_of_a_few_however_many_lanes_they_have() {
    let mut cluster = machines(5, 4, Tuning::default());
    let doc = cluster.create("a0", "Terms");
    cluster.pass(8_000);
    let holders = cluster.holders(doc);
    let strangers =
        Vec::from_iter(cluster.names().into_iter().filter(|it| holders.iter().all(|home| home[..1] != it[..1])));
    strangers.iter().for_each(|name| cluster.power_off(name));
    cluster.pass(8_000);
    let now = cluster.now();
    let told = cluster.node(holders[0]).replicas_for_readers(now, doc);
    let silent = BTreeSet::from_iter(told.iter().filter(|it| !it.in_touch).map(|it| it.peer));
    assert_eq!(silent, strangers.iter().map(|name| cluster.id(name)).collect());
}

#[test]
fn in_a_large_cluster_every_lane_of_a_dead_machine_is_marked_down() {
    let mut cluster = machines(6, 2, Tuning { small_cluster: 2, grace_ms: 3_000, ..Tuning::default() });
    ["f2", "f3", "f4"].into_iter().for_each(|name| cluster.add(name, |profile| profile.machine = "f".into()));
    cluster.pass(12_000);
    on(&cluster, "f").iter().for_each(|name| cluster.power_off(name));
    cluster.pass(10_000);
    let down = Vec::from_iter(cluster.node("a0").members().filter(|it| it.down).map(|it| it.profile.machine.clone()));
    assert_eq!(down, ["f"; 5]);
}

#[test]
fn a_cluster_of_one_machine_denies_what_none_of_its_lanes_has_once_it_has_any_document() {
    let mut cluster = machines(1, 4, Tuning::default());
    assert_eq!(cluster.read("a1", DocId([7; 16])), Err(Error::CatchingUp));
    cluster.written("a0", creation(DocId([1; 16]), "Terms", None), 1_000).unwrap();
    cluster.pass(3_000);
    for name in cluster.names() {
        assert_eq!(cluster.read(name, DocId([7; 16])), Err(Error::NoSuchDocument));
        assert_eq!(cluster.read(name, DocId([1; 16])).unwrap(), "Terms");
    }
}

#[test]
fn clients_are_handed_on_to_different_machines() {
    let mut cluster = machines(4, 4, Tuning::default());
    let named = cluster.node("a0").fit_servers();
    let machines =
        BTreeSet::from_iter(named.iter().map(|it| cluster.node("a0").member(*it).unwrap().profile.machine.clone()));
    assert_eq!(machines.len(), 3);
}

#[test]
fn lanes_that_open_while_a_machine_is_away_take_no_documents_until_they_can_save() {
    let mut cluster = machines(3, 1, Tuning::default());
    let docs = Vec::from_iter((0..12).map(|_| cluster.create("a0", "Terms")));
    cluster.pass(3_000);
    cluster.power_off("c0");
    for (name, machine) in [("a0/1", "a"), ("a0/2", "a"), ("b0/1", "b")] {
        cluster.add(name, |profile| profile.machine = machine.into());
    }
    cluster.pass(5_000);
    for doc in &docs {
        assert_eq!((cluster.node("a0").lane_for(*doc), cluster.holders(*doc)), (0, vec!["a0", "b0"]));
        cluster.append_saved("a0", *doc, " apply.");
    }
    cluster.start("c0");
    cluster.pass(15_000);
    let mut used = BTreeSet::new();
    for doc in docs {
        let name = ["a0", "a0/1", "a0/2"][cluster.node("a0").lane_for(doc)];
        assert_eq!((cluster.holders(doc)[0], cluster.own_text(name, doc)), (name, "Terms apply.".into()));
        used.insert(name);
    }
    assert_eq!(used.len(), 3);
}

#[test]
fn a_status_is_not_safe_until_the_lanes_that_are_wanted_are_at_work() {
    let mut cluster = machines(3, 1, Tuning::default());
    cluster.node("a0").set_cores(2);
    assert!(!cluster.survey("b0", Query::Status).is_safe());
    cluster.add("a0/1", |profile| profile.machine = "a".into());
    cluster.pass(5_000);
    assert!(cluster.survey("b0", Query::Status).is_safe());
}

/// The frames between machines that some work adds to those of as long a rest.
fn frames_between_machines(cluster: &mut Cluster, work: impl Fn(&mut Cluster)) -> u64 {
    let (before, began_ms) = (cluster.frames_between_machines, cluster.now().steady_ms);
    work(cluster);
    cluster.pass(8_000 - (cluster.now().steady_ms - began_ms));
    let between = cluster.frames_between_machines;
    cluster.pass(8_000);
    (between - before).saturating_sub(cluster.frames_between_machines - between)
}

/// Each machine is one process, with so many lanes.
fn processes(lanes: &[usize]) -> Cluster {
    let mut cluster = Cluster::tuned(&[], Tuning::default());
    for (machine, lane) in ('a'..).zip(lanes).flat_map(|(machine, count)| (0..*count).map(move |lane| (machine, lane)))
    {
        let name = if lane == 0 { format!("{machine}0") } else { format!("{machine}0/{lane}") };
        cluster.add(name.leak(), |profile| profile.machine = machine.into());
    }
    cluster.pass(5_000);
    cluster
}

#[test]
fn a_list_a_404_and_a_keyed_create_cost_the_network_little_more_with_more_lanes() {
    let [few, many] = [2, 8].map(|lanes| {
        let mut cluster = processes(&[lanes; 3]);
        cluster.create("a0", "Terms");
        cluster.pass(5_000);
        let list = |cluster: &mut Cluster| {
            let survey = cluster.survey("a0", Query::Documents(Filter { limit: 10, ..Filter::default() }));
            assert!(survey.silent.is_empty() && survey.documents.len() == 1);
        };
        let deny = |cluster: &mut Cluster| {
            let doc = cluster.node("a0").new_own_doc_id();
            assert_eq!(cluster.read("a0", doc), Err(Error::NoSuchDocument));
        };
        let create = |cluster: &mut Cluster| {
            let doc = cluster.node("a0").new_own_doc_id();
            cluster.written("a0", creation(doc, "Terms", Some(Key::new("", "key", &[]))), 1_000).unwrap();
        };
        [&list as &dyn Fn(&mut Cluster), &deny, &create]
            .map(|work| frames_between_machines(&mut cluster, |cluster| (0..20).for_each(|_| work(cluster))))
    });
    assert!(few.iter().zip(many).all(|(few, many)| 2 * many <= 3 * few), "{few:?} {many:?}");
}

#[test]
fn a_list_reaches_every_lane_of_unequal_machines_from_any() {
    let mut cluster = processes(&[5, 1, 3, 2]);
    cluster.create("a0", "Terms");
    for name in cluster.names() {
        let began_ms = cluster.now().steady_ms;
        let survey = cluster.survey(name, Query::Documents(Filter { limit: 10, ..Filter::default() }));
        assert!(survey.silent.is_empty() && cluster.now().steady_ms - began_ms < 20, "{name}");
    }
}
