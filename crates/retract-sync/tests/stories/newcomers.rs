//! New servers save nothing that their cluster could deny, and a first cluster still gets going.

use retract_store::{MemoryDisk, Options, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name, creation, founded};
use crate::losses::{saves, says_safe};

/// Starts servers on empty disks, each with its own `--join`.
fn start_new(cluster: &mut Cluster, servers: &[(Name, &[Name])]) {
    for (name, join) in servers {
        cluster.add(name, |_| {});
        let config = &mut cluster.peer(name).config;
        config.join = join.iter().map(|it| it.to_string()).collect();
        cluster.restart_with(name, MemoryDisk::default());
    }
}

/// It takes no new document, gives no list, and does not say Safe.
pub fn refuses_all(cluster: &mut Cluster, name: Name) -> bool {
    let (new, list) = (cluster.node(name).new_doc_id(), Need::Survey(Query::Documents(Filter::default())));
    cluster.written(name, creation(new, "New.", None), 3_000) == Err(Error::CatchingUp)
        && matches!(cluster.ask(name, list, 3_000), Err(Error::CatchingUp))
        && cluster.node(name).hindrance() == Some(Hindrance::Joining)
        && !says_safe(cluster, name)
}

fn restart_all(cluster: &mut Cluster, names: &[Name]) {
    names.iter().for_each(|name| cluster.power_off(name));
    names.iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
}

#[test]
fn newcomers_that_meet_only_each_other_save_nothing_until_they_reach_the_cluster() {
    const OLD: [Name; 3] = ["ada", "ben", "cyd"];
    const ALL: [Name; 5] = ["ada", "ben", "cyd", "x", "y"];
    let shapes: [&[(Name, &[Name])]; 6] = [
        &[("x", &ALL), ("y", &ALL)],
        &[("w", &OLD), ("x", &["ada", "ben", "cyd", "w"])],
        &[("w", &OLD), ("x", &["w"])],
        &[("w", &["ada"]), ("x", &["w"]), ("y", &["w"]), ("z", &["w"])],
        &[("z", &["ada"]), ("y", &["z"]), ("x", &["y"]), ("w", &["x"])],
        &[("w", &["x"]), ("x", &["y"]), ("y", &["w", "ada"])],
    ];
    for shape in shapes {
        let (mut cluster, new) = (Cluster::of(&OLD), Vec::from_iter(shape.iter().map(|(name, _)| *name)));
        cluster.create("ada", "Pay.");
        OLD.into_iter().for_each(|name| cluster.power_off(name));
        start_new(&mut cluster, shape);
        cluster.pass(8_000);
        for _ in 0..2 {
            for name in &new {
                assert!(refuses_all(&mut cluster, name), "{name} of {shape:?}");
            }
            restart_all(&mut cluster, &new);
        }
        OLD.into_iter().for_each(|name| cluster.start(name));
        cluster.pass(8_000);
        assert!(new.iter().all(|name| saves(&mut cluster, name) == 8) && says_safe(&mut cluster, "ben"), "{shape:?}");
    }
}

/// Whichever disks are wiped, and whoever they are told to join.
#[test]
fn no_set_of_empty_disks_answers_until_it_meets_one_that_is_not() {
    const ALL: [Name; 4] = ["ada", "ben", "cyd", "dot"];
    for (set, joins) in (1..16).flat_map(|set| (0..3).map(move |joins| (set, joins))) {
        let mut cluster = Cluster::of(&ALL);
        cluster.create("ada", "Pay.");
        cluster.pass(2_000);
        let (wiped, kept): (Vec<Name>, Vec<Name>) =
            ALL.iter().partition(|name| set >> (name.as_bytes()[0] - b'a') & 1 == 1);
        ALL.into_iter().for_each(|name| cluster.power_off(name));
        for name in &wiped {
            cluster.peer(name).config.join = [&[], &wiped[..], &ALL][joins].iter().map(|it| it.to_string()).collect();
            cluster.restart_with(name, MemoryDisk::default());
        }
        cluster.pass(8_000);
        for name in &wiped {
            assert!(refuses_all(&mut cluster, name), "{name} of {wiped:?}");
        }
        kept.iter().for_each(|name| cluster.start(name));
        cluster.pass(8_000);
        let expected = (!kept.is_empty()).then_some(ClusterId(1));
        assert!(ALL.iter().all(|name| cluster.node(name).cluster() == expected), "{wiped:?} {joins}");
    }
}

#[test]
fn a_server_that_was_founded_again_is_refused_and_named() {
    let mut cluster = Cluster::of(&["ada", "ben", "cyd"]);
    let doc = cluster.create("ada", "Pay.");
    cluster.add("dot", |_| {});
    cluster.restart_with("dot", founded(2));
    for _ in 0..4 {
        cluster.pass(9_000);
        assert_eq!(Vec::from_iter(cluster.node("ada").status().outsiders.into_iter().map(|it| it.machine)), ["dot"]);
        assert_eq!(["ada", "dot"].map(|name| cluster.node(name).members().count()), [3, 1]);
        assert!(cluster.node("dot").summary(doc).is_none() && !says_safe(&mut cluster, "ben"));
        assert!(!says_safe(&mut cluster, "dot") && saves(&mut cluster, "dot") == 0);
    }
    cluster.restart_with("dot", MemoryDisk::default());
    cluster.pass(4_000);
    assert!(cluster.node("ben").members().count() == 4 && says_safe(&mut cluster, "ben"));
}

#[test]
fn a_folder_is_founded_once() {
    let (mut store, recovered) = Store::open(founded(1), Options::default()).unwrap();
    assert!(matches!(found(&mut store, &recovered, ClusterId(2)), Err(FoundingError::Member)));
}

#[test]
fn a_newcomer_that_stops_in_its_first_moments_voids_no_earlier_order() {
    for after_ms in [0, 3, 20, 150, 900] {
        let mut cluster = Cluster::of(&["ada", "ben", "cyd", "dot"]);
        cluster.create("ada", "Pay.");
        cluster.power_off("dot");
        cluster.pass(3_000);
        cluster.drain("ada", "dot").unwrap();
        assert!((0..100).any(|_| says_safe(&mut cluster, "ada")));
        // It has a copy before it is known, so its first offer of that does not count.
        ["ada", "ben", "cyd"].into_iter().for_each(|name| cluster.peer(name).files_every_ms = 200);
        cluster.add("eve", |_| {});
        let (disk, mut backup) = (MemoryDisk::default(), Vec::new());
        retract_store::backup(&cluster.peer("ada").disk, &mut backup).unwrap();
        retract_store::restore(&backup[..], &mut Store::open(disk.clone(), Options::default()).unwrap().0).unwrap();
        cluster.restart_with("eve", disk);
        assert!((0..5_000).any(|_| (cluster.pass(1), cluster.node("eve").hindrance().is_none()).1));
        cluster.pass(after_ms);
        restart_all(&mut cluster, &["eve"]);
        assert!(says_safe(&mut cluster, "ada"), "after {after_ms} ms");
    }
}

#[test]
fn a_cluster_forms_around_its_founder_whoever_names_whom() {
    let shapes: [&[(Name, &[Name])]; 3] = [
        &[("ada", &[]), ("ben", &["ada"]), ("cyd", &["ada"])],
        &[("ada", &[]), ("ben", &["ada", "off"]), ("cyd", &["ben", "off"])],
        &[("ada", &["ben"]), ("ben", &["cyd"]), ("cyd", &["ada"])],
    ];
    for shape in shapes {
        let mut cluster = Cluster::of(&["off"]);
        cluster.power_off("off");
        start_new(&mut cluster, shape);
        cluster.restart_with("ada", founded(2));
        cluster.pass(8_000);
        assert_eq!(["ada", "ben", "cyd"].map(|name| saves(&mut cluster, name)), [8; 3], "{shape:?}");
        // Neither a death, a newcomer with a wrong address nor a power cut stops them.
        cluster.power_off("ada");
        start_new(&mut cluster, &[("dot", &["ben", "off"])]);
        cluster.pass(8_000);
        restart_all(&mut cluster, &["ben", "cyd", "dot"]);
        assert_eq!(["ben", "cyd"].map(|name| saves(&mut cluster, name)), [8; 2], "{shape:?}");
    }
}

#[test]
fn two_of_three_that_name_each_other_save_while_the_third_has_yet_to_start() {
    const ALL: [Name; 3] = ["ada", "ben", "cyd"];
    let mut cluster = Cluster::default();
    start_new(&mut cluster, &ALL.map(|name| (name, &ALL[..])));
    cluster.restart_with("ben", founded(2));
    cluster.power_off("cyd");
    cluster.pass(4_000);
    assert_eq!(["ada", "ben"].map(|name| saves(&mut cluster, name)), [8; 2]);
}

/// Four servers start at once on slow disks, and run until `is_due`. Then the power fails, and one never returns.
fn lose_power_and_a_machine(dead: Name, mut is_due: impl FnMut(&mut Cluster) -> bool) -> (Cluster, Vec<Name>) {
    const ALL: [Name; 4] = ["ada", "ben", "cyd", "dot"];
    let mut cluster = Cluster::default();
    for (name, store_ms) in ALL.into_iter().zip([1_500, 1_500, 1_000, 1_000]) {
        cluster.add(name, |_| {});
        cluster.peer(name).config.join = ALL.map(String::from).into();
        cluster.peer(name).files_every_ms = store_ms;
    }
    assert!((0..5_000).any(|_| is_due(&mut cluster)));
    cluster.power_off(dead);
    ALL.into_iter().for_each(|name| cluster.peer(name).files_every_ms = 1);
    let rest = Vec::from_iter(ALL.into_iter().filter(|name| *name != dead));
    restart_all(&mut cluster, &rest);
    (cluster, rest)
}

#[test]
fn a_new_cluster_that_has_said_safe_saves_after_it_loses_power_and_a_machine() {
    for dead in ["ada", "ben", "cyd", "dot"] {
        let is_safe = |cluster: &mut Cluster| cluster.node("ada").members().count() == 4 && says_safe(cluster, "ada");
        let (mut cluster, rest) = lose_power_and_a_machine(dead, |cluster| (cluster.pass(1), is_safe(cluster)).1);
        assert!(rest.iter().all(|name| saves(&mut cluster, name) == 8), "without {dead}");
    }
}

/// The dead one may not have stored the others, so they cannot tell themselves from servers that came after its death.
#[test]
fn before_that_it_saves_once_the_dead_machine_is_given_up() {
    let mut waited = 0;
    for (dead, after_ms) in
        ["ada", "ben"].into_iter().flat_map(|dead| [1_200, 1_700, 2_200, 3_200, 4_700, 9_000].map(|ms| (dead, ms)))
    {
        let (mut cluster, rest) = lose_power_and_a_machine(dead, |cluster| (cluster.pass(after_ms), true).1);
        if rest.iter().any(|name| cluster.node(name).hindrance().is_some()) {
            waited += 1;
            assert_eq!(saves(&mut cluster, rest[2]), 0);
            cluster.order_drain(rest[2], dead, true).unwrap();
            cluster.pass(4_000);
        }
        assert!(rest.iter().all(|name| saves(&mut cluster, name) == 8), "without {dead} after {after_ms} ms");
    }
    assert!(waited > 0);
}
