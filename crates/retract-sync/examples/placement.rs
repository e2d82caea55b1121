//! Compares ways to place documents, by arithmetic alone: `cargo run --release -p retract-sync --example placement`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use retract_sync::{DocId, Level, Member, PeerId, Profile, Ring};

const DOCUMENTS: usize = 60_000;

type Place = Box<dyn Fn(DocId, usize) -> Vec<usize>>;

fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn key(doc: DocId) -> u64 {
    u128::from_be_bytes(doc.0) as u64
}

fn distinct(order: impl Iterator<Item = usize>, per_machine: usize, count: usize) -> Vec<usize> {
    let mut seen = BTreeSet::new();
    order.filter(|peer| seen.insert(peer / per_machine)).take(count).collect()
}

fn rendezvous(peers: usize, per_machine: usize) -> Place {
    Box::new(move |doc, count| {
        let mut order: Vec<(u64, usize)> =
            (0..peers).map(|peer| (mix(key(doc) ^ mix(peer as u64 + 1)), peer)).collect();
        let top = (count * per_machine).min(peers - 1);
        order.select_nth_unstable(top);
        order[..top].sort_unstable();
        distinct(order.into_iter().map(|(_, peer)| peer), per_machine, count)
    })
}

fn ring(peers: usize, per_machine: usize, points: u64) -> Place {
    let of = |peer: usize| (0..points).map(move |point| (mix(mix(peer as u64 + 1).wrapping_add(point)), peer));
    let mut ring: Vec<(u64, usize)> = (0..peers).flat_map(of).collect();
    ring.sort_unstable();
    Box::new(move |doc, count| {
        let (before, after) = ring.split_at(ring.partition_point(|(point, _)| *point < key(doc)));
        distinct(after.iter().chain(before).map(|(_, peer)| *peer), per_machine, count)
    })
}

/// Rendezvous hashing picks the first home, and its fixed successors on a ring are the rest.
fn copysets(peers: usize, per_machine: usize) -> Place {
    let first = rendezvous(peers, per_machine);
    let mut ring: Vec<usize> = (0..peers).collect();
    ring.sort_unstable_by_key(|peer| mix(*peer as u64 + 1));
    Box::new(move |doc, count| {
        let point = mix(first(doc, 1)[0] as u64 + 1);
        let (before, after) = ring.split_at(ring.partition_point(|peer| mix(*peer as u64 + 1) < point));
        distinct(after.iter().chain(before).copied(), per_machine, count)
    })
}

fn product(peers: usize, per_machine: usize) -> Place {
    let member = |peer: usize| {
        let profile = Profile {
            id: PeerId(peer as u64 + 1),
            name: String::new(),
            machine: (peer / per_machine).to_string(),
            office: String::new(),
            address: String::new(),
            url: String::new(),
            owner: None,
        };
        Member::new(profile, 0)
    };
    let ring = Ring::new(&(0..peers).map(member).collect::<Vec<_>>(), Level::NEWEST);
    Box::new(move |doc, count| ring.homes(doc, count).iter().map(|peer| peer.0 as usize - 1).collect())
}

fn report(name: &str, machines: usize, per_machine: usize, make: &dyn Fn(usize, usize) -> Place) {
    let peers = machines * per_machine;
    let (place, grown) = (make(peers, per_machine), make(peers + per_machine, per_machine));
    // As in `retract-bench`, 15% of the documents have five homes, and 5% have seven.
    let count = |number: usize| if number.is_multiple_of(20) { 7 } else { 3 + 2 * usize::from(number % 20 < 4) };
    let docs: Vec<_> = (0..DOCUMENTS).map(|number| (DocId::for_key("", &number.to_string()), count(number))).collect();
    let started = Instant::now();
    let homes: Vec<Vec<usize>> = docs.iter().map(|(doc, count)| place(*doc, *count)).collect();
    let lookup_us = started.elapsed().as_secs_f64() * 1e6 / DOCUMENTS as f64;
    let (mut load, mut neighbours) = (vec![0usize; machines], BTreeMap::<usize, BTreeSet<usize>>::new());
    let (mut moved, mut several_new) = (0, 0);
    for ((doc, count), homes) in docs.iter().zip(&homes) {
        for peer in homes {
            load[peer / per_machine] += 1;
            neighbours.entry(*peer).or_default().extend(homes.iter().filter(|other| *other != peer));
        }
        let new = grown(*doc, *count).iter().filter(|peer| !homes.contains(peer)).count();
        (moved, several_new) = (moved + new, several_new + usize::from(new > 1));
    }
    let mean_load = load.iter().sum::<usize>() as f64 / machines as f64;
    let fullest = load.iter().max().map_or(0.0, |most| *most as f64 / mean_load);
    let mean = neighbours.values().map(BTreeSet::len).sum::<usize>() as f64 / peers as f64;
    let most = neighbours.values().map(BTreeSet::len).max().unwrap_or(0);
    let moved = moved as f64 / mean_load;
    println!(
        "| {machines} x {per_machine} | {name} | {mean:.0} ({most}) | {fullest:.2} | {moved:.1} | {several_new} | {lookup_us:.2} |"
    );
}

fn main() {
    println!(
        "| Machines x peers | Placement | Neighbours, mean (most) | Fullest machine / mean | Moved by a join, in machine loads | Documents with several new homes | Look-up, us |"
    );
    for (machines, per_machine) in [(10, 1), (50, 1), (10, 8), (200, 5), (1_000, 5)] {
        report("rendezvous", machines, per_machine, &rendezvous);
        report("copysets", machines, per_machine, &copysets);
        for points in [1, 4, 16] {
            report(&format!("ring, {points} points"), machines, per_machine, &|peers, per| ring(peers, per, points));
        }
        report("smoothed ring (the product)", machines, per_machine, &product);
    }
}
