//! New servers save nothing that their cluster could deny, and a first cluster still gets going.

use retract_store::{MemoryDisk, Options, Store};
use retract_sync::*;

use crate::cluster::{Cluster, Name};
use crate::losses::{saves, says_safe};

/// Starts servers on empty disks, each with its own `--join` and none told that its cluster is new.
fn start_new(cluster: &mut Cluster, servers: &[(Name, &[Name])]) {
    for (name, join) in servers {
        cluster.add(name, |_| {});
        let config = &mut cluster.peer(name).config;
        (config.join, config.founds) = (join.iter().map(|it| it.to_string()).collect(), false);
        cluster.restart_with(name, MemoryDisk::default());
    }
}

fn restart_all(cluster: &mut Cluster, names: &[Name]) {
    names.iter().for_each(|name| cluster.power_off(name));
    names.iter().for_each(|name| cluster.start(name));
    cluster.pass(4_000);
}

#[test]
fn newcomers_that_meet_only_each_other_save_nothing_until_they_reach_the_cluster() {
    const OLD: [Name; 3] = ["ada", "ben", "cyd"];
    let shapes: [&[(Name, &[Name])]; 5] = [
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
                let (hindrance, saved) = (cluster.node(name).hindrance(), saves(&mut cluster, name));
                assert_eq!((hindrance, saved), (Some(Hindrance::Joining), 0), "{name} of {shape:?}");
            }
            restart_all(&mut cluster, &new);
        }
        OLD.into_iter().for_each(|name| cluster.start(name));
        cluster.pass(8_000);
        assert!(new.iter().all(|name| saves(&mut cluster, name) == 8) && says_safe(&mut cluster, "ben"), "{shape:?}");
    }
}

#[test]
#[should_panic(expected = "open: newcomers-that-meet-only-each-other")]
fn nor_do_two_that_name_each_other_as_well_as_the_cluster() {
    const ALL: [Name; 5] = ["ada", "ben", "cyd", "x", "y"];
    let mut cluster = Cluster::of(&ALL[..3]);
    cluster.create("ada", "Pay.");
    ALL[..3].iter().for_each(|name| cluster.power_off(name));
    start_new(&mut cluster, &[("x", &ALL), ("y", &ALL)]);
    cluster.pass(8_000);
    assert!(saves(&mut cluster, "x") == 0, "open: newcomers-that-meet-only-each-other");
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
fn servers_that_cannot_be_newcomers_save_although_nobody_has_founded_their_cluster() {
    let shapes: [&[(Name, &[Name])]; 3] = [
        &[("ada", &[]), ("ben", &["ada"]), ("cyd", &["ada"])],
        &[("ada", &[]), ("ben", &["ada", "off"]), ("cyd", &["ben", "off"])],
        &[("ada", &["ben"]), ("ben", &["cyd"]), ("cyd", &["ada"])],
    ];
    for shape in shapes {
        let mut cluster = Cluster::of(&["off"]);
        cluster.power_off("off");
        start_new(&mut cluster, shape);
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
