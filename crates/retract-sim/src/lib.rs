//! Whole Retract clusters in one thread: the real service, node, store and text engine on a simulated clock, network and disk.
//!
//! All chance comes from the seed, so a seed and a commit replay a run exactly. A run has three judges: `audit`
//! looks at the disks while it goes on, `evidence` holds what replies claim against those, and `retract-check` sees
//! only what the clients saw.
//!
//! # One run
//!
//! A seed draws 3 to 6 machines of 1 to 3 peers, perhaps offices and laptops, up to 9 documents, and thresholds so
//! small that compaction, eviction and catch-up by snapshot happen within seconds. In a quarter of the seeds, three
//! servers already follow the rules for more than 64. Clients send JSON with real tokens to any peer, which may pass it
//! on. They edit at old bases, hang up on slow peers and retry on others, and take unsaved live edits along.
//!
//! | Documents | In | Their clients |
//! | --- | --- | --- |
//! | Of marks, which form no words and are each written once | Every seed | Write over HTTP and the live socket, revert runs and spans, often two at once, undo, read, watch and list |
//! | Of words | Half of the seeds | Type, paste and move; edit by quote, clause and whole text; use Ctrl-Z; revert passages, clauses and authors; settle places; send bad writes; share; shut a lawyer out; revoke a token; sweep an agent, resume and undo that |
//! | Small files | Two thirds of the seeds | Ask for the status, health, lists and sweeps, above all on a peer that has just started or woken; go on trying a revoked token, and the account and laptop of a lawyer who has been removed, or walled off from a matter |
//!
//! For 5 to 20 simulated seconds a subset of these faults strikes, several at a time:
//!
//! | Part | Faults |
//! | --- | --- |
//! | Network | Lost, repeated, delayed and reordered frames; two-way, one-way and flapping partitions; thin links, and round trips of up to 2 s |
//! | Process | Kill and pause; power loss of one machine or all, which lands any of the unsynced sectors and file names |
//! | Disk | Slow, full, failed write or fsync; flipped bits, zeroed stretches, shortened and missing files; an old or empty disk; a backup restored into a sound, damaged or empty folder |
//! | Clock | Drift, and jumps of up to an hour |
//! | Membership | Up to five machines join at once; one is drained; one dies for good |
//! | Upgrade | In one run of five, each machine in turn is stopped cleanly and gets a release of a higher format level, and some go back first. Editors move when a peer asks. |
//! | Identity | A new address, and an empty peer at the old one; a laptop's new credential; a twin that runs on a copy of a folder |
//! | Operator | Replaces each disk in turn the moment that `status` says Safe; adds a machine, drains an old one, and destroys that the moment it has left; after the heal, accepts a reported loss if a damaged disk really held a change that no replica has, and another machine has stopped, lost data or been given up, or the peer was restored into or is a laptop |
//!
//! A fault may destroy data only while every saved change is on another machine's disk, and earlier victims have stored
//! the roster again. Once a machine's files have been corrupted, no other machine loses data in that run.
//!
//! # What is checked
//!
//! | When | Check |
//! | --- | --- |
//! | A quarter of all answers | The change and its ancestors are in the synced bytes of the answering peer and, if it is saved, of another machine |
//! | Each dropped copy | Two other machines have all of it on disk, or another peer of the same machine |
//! | Each edit | Its version names its base with its splices applied |
//! | Each revert | It descends from the change that it names |
//! | A fifth of all live frames | The patches lead to the peer's text |
//! | Each read by a lawyer who was shut out | It lacks what was written on top of their removal |
//! | Each revocation | That peer refuses the token at once, and closes its socket |
//! | Each start | A crash alone is not reported as damage |
//! | 5 s after the heal | Each replica has on disk all that any had at the heal |
//! | Then, or 2 s after the last write | The replicas' disks hold the same document, with every saved change. New homes get 5 s from when a dead machine is given up on. |
//! | After repair | Three machines hold each document, drains have ended, no peer reports a worry, and every history rehashes |
//! | One run in ten | Backups restore to a new cluster with the same versions, runs and reports |
//! | After that, and after a last restart and a write | No text has changed |
//! | The end | The clients' record passes the independent checker |
//! | The end, for words | All replicas give the same text, authorship, runs, passages, reverts, reports, places and access. No agent's edit shows twice, and no refusal left a word or a run. Removals, revocations and complete sweeps hold. |
//!
//! ## Claims
//!
//! The judge of evidence hears every reply. It knows from the disks where each saved change, removal and revocation is,
//! and never asks a node what that believes about its copies. "Saved" means that a client had been told so before the
//! request was sent.
//!
//! | Claim | Fails unless |
//! | --- | --- |
//! | `safe` | Each saved change is on the disks of as many machines as its document has replicas |
//! | `in_touch` | The version has each change that was saved 2 s earlier: all of them if every server is in touch, and otherwise those that one in touch took. After a lost disk or a server given up, naming a laptop leaves out that laptop's. |
//! | A list with nobody `unreachable`, or a 404 | No saved document is missing |
//! | `complete` | Each of the author's runs with a saved edit is taken back on two machines' disks |
//! | `ready` | The server has heard from another machine within 5 s, and can write |
//! | A drained machine has left | Two other machines have each saved change that it has |
//! | A revocation is saved | Two machines have it on disk, each server that is not named refuses the token, and in the end all do |
//! | A wall is saved | Two machines have it on disk. No server that is not named reads, lists or takes anything for her, also after a restart. In the end none does, nor any of a cluster that is rebuilt from backups. |
//! | A server lets in a revoked token, a removed or walled author or her laptop's changes | No server that knew better at its start has been in reach ever since |
//! | A restore | The folder then has each saved change that it and the backup could give together |
//! | The format level | It does not rise while a server has never listed it, and has risen everywhere at the end |
//! | Twins, and a renewed laptop | The later twin stops within 5 s and `status` names it. The laptop keeps its pins. |
//!
//! Doubt without ground fails too. Once the faults have ended and the disks have shown every copy in its place for 5 s,
//! servers must say ready, safe, in touch, complete and 404. Then a machine dies, and sometimes another restarts. Every
//! document must open, save and revert, each within 4 s. When the dead machine is given up, every claim must be
//! positive again. The operator tries a plain drain first, and passes `--accept-loss` only if that asks for it. It may
//! ask only after another machine's restart or loss since the dead one's last 5 s in reach of all. Every saved change
//! must still reach all its homes. A laptop that is switched off may be awaited, and is then given up, only if a server
//! stopped, lost data or found damage after the laptop's last 5 s in reach of all. Once a machine that died during the
//! faults has been given up, any such laptop may be awaited, since the order counts as a loss. After the heal the
//! operator also gives up an entry that a twin has left behind, if the original lost data before it had been in reach
//! of all for 2 s. It gives up a dead machine that keeps new servers from being let in, if the first three machines
//! were never in each other's reach for that long. It also gives one up if a plan stays open for 5 s with two of its
//! holders out. `status` must then say so, and the flag needs the same grounds. So does a copy that waits for the dead
//! machine after another holder's loss, which ends in the same order.
//!
//! ## What is left out
//!
//! TLS, the framing of HTTP and WebSocket, and threads are not simulated. Processing takes no simulated time. Whether a
//! revert leaves the right words is for the traffic judge. A sweep must take every run that was saved before it, and
//! none that it was told to leave. It may be unsure of a saved run only if no home that had it was in reach. It must
//! leave every later one, unless it was told to take what was unsure.

mod audit;
mod calls;
mod carriers;
mod clients;
mod copies;
mod errands;
mod evidence;
mod faults;
mod host;
mod live;
mod matter;
mod network;
mod peer;
mod scale;
mod scenario;
#[cfg(test)]
mod stories;
mod tasks;
mod tokens;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::rc::Rc;

use fastrand::Rng;
use retract_check::{Hazard, Promise, Status};

use network::Network;
pub use scale::{Scale, measure_scale};
use scenario::Scenario;
use tasks::Sim;
use world::{MS, SECOND, World, trace};

/// Far longer than any run needs, so reaching it means that something hangs.
const TIME_LIMIT: u64 = 300 * SECOND;

/// The same for the bytes between peers.
const TRAFFIC_LIMIT: usize = 256 << 20;

/// A run that passed.
#[derive(Debug, PartialEq, Eq)]
pub struct Passed {
    /// A checksum of every frame and its time.
    pub fingerprint: u32,
    /// How often each kind of thing happened.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Plays one seed. With `tracing` it prints what happens. A panic in the product is a failure like any other.
pub fn run(seed: u64, tracing: bool) -> Result<Passed, String> {
    run_adjusted(seed, tracing, |_| {})
}

/// The same seed's cluster, in which an operator replaces one machine after another and nothing else goes wrong. Amid other
/// faults, about one seed in 200 gets to the end of that.
pub fn run_replacements(seed: u64) -> Result<Passed, String> {
    run_adjusted(seed, false, |scenario| {
        (scenario.faults, scenario.most_replicas) = (vec![faults::Fault::ReplaceMachines], 3);
        (scenario.faults_until, scenario.busy_until) = (20 * SECOND, 20 * SECOND);
    })
}

fn run_adjusted(seed: u64, tracing: bool, adjust: fn(&mut Scenario)) -> Result<Passed, String> {
    let before = retract_sync::contained_panics();
    let play = || {
        let played = play(seed, tracing, adjust);
        assert_eq!(retract_sync::contained_panics(), before, "a request panicked");
        played
    };
    catch_unwind(play).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    })
}

fn play(seed: u64, tracing: bool, adjust: fn(&mut Scenario)) -> Result<Passed, String> {
    let mut rng = Rng::with_seed(seed);
    let mut scenario = Scenario::draw(&mut rng);
    adjust(&mut scenario);
    let latency = 100..[500, 5 * MS, 40 * MS][rng.usize(..3)];
    let mut world = World::new(rng, Network::new(latency), tracing);
    world.network.allowance = Some(TRAFFIC_LIMIT);
    let mut world = Sim::run(world, TIME_LIMIT, |sim| Rc::new(scenario).play(sim));
    for process in std::mem::take(&mut world.peers).into_iter().filter_map(|peer| peer.process) {
        process.core.peek(|node| world.count_work(node));
    }
    if let Some(failure) = world.failure {
        return Err(failure);
    }
    let verdict = retract_check::check(&world.record);
    if !verdict.passed() {
        world.record.iter().for_each(|event| trace!(world, "{event:?}"));
        return Err(format!("the checker says:\n{verdict}"));
    }
    for (promise, name) in Promise::ALL.into_iter().zip(PROMISES) {
        world.count(name, u64::from(verdict.status(promise) == Status::Passed));
    }
    world.count("reverts that raced", verdict.occurred(Hazard::Race));
    world.count("reverts of a partly arrived run", verdict.occurred(Hazard::PartialRun));
    world.count("simulated seconds", world.now / SECOND);
    Ok(Passed { fingerprint: world.fingerprint.finalize(), counts: world.counts })
}

const PROMISES: [&str; Promise::ALL.len()] = [
    "seeds that exercised promise 1",
    "seeds that exercised promise 2",
    "seeds that exercised promise 3",
    "seeds that exercised promise 4",
    "seeds that exercised promise 5",
    "seeds that exercised retries",
];
