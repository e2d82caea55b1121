//! Random requests, with a failure at a random disk operation, against a model of what was confirmed.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use retract_store::{Appends, Completion, Disk, DocKey, Job, MemoryDisk, Options, Request, Store, Stored, Ticket};

/// A change is 8 bytes of its own, and a snapshot is the changes that it replaces, so any mix-up shows.
type History = Vec<u8>;

fn history(stored: &Stored) -> History {
    stored.snapshot.iter().chain(&stored.changes).flatten().copied().collect()
}

fn summary(history: &History) -> Vec<u8> {
    crc32fast::hash(history).to_le_bytes().into()
}

#[derive(Default)]
struct Model {
    /// For each document, every state since the last confirmed one, with the ticket that would confirm it.
    states: BTreeMap<DocKey, Vec<(Ticket, History)>>,
    loads: VecDeque<History>,
    ticket: Ticket,
    changes: u64,
    snapshots_stored: u64,
    /// How many documents share a file, if any do.
    least_packed: Option<usize>,
    tails_packed: usize,
}

impl Model {
    fn latest(&self, doc: DocKey) -> History {
        self.states.get(&doc).and_then(|states| states.last()).map(|(_, state)| state.clone()).unwrap_or_default()
    }

    fn record(&mut self, doc: DocKey, ticket: Ticket, state: History) {
        self.states.entry(doc).or_insert_with(|| vec![(0, History::new())]).push((ticket, state));
    }

    fn snapshot(&self, doc: DocKey) -> Request {
        let bytes = self.latest(doc);
        Request::Snapshot { doc, through: self.ticket, summary: summary(&bytes), bytes }
    }

    fn request(&mut self, rng: &mut Rng) -> Request {
        let doc = [rng.u8(..3).pow(2) + rng.u8(..3); 16];
        match rng.u8(..40) {
            0 => {
                self.record(doc, self.ticket + 1, History::new());
                Request::Drop { doc }
            }
            1..3 => self.snapshot(doc),
            3..7 => Request::Summarize { doc, summary: summary(&self.latest(doc)) },
            7..10 => {
                self.loads.push_back(self.latest(doc));
                Request::Load { doc }
            }
            _ => {
                let count = rng.u64(1..4);
                let changes: Vec<Vec<u8>> = (0..count).map(|n| (self.changes + n).to_le_bytes().into()).collect();
                self.changes += count;
                self.ticket += 1;
                self.record(doc, self.ticket, [self.latest(doc), changes.concat()].concat());
                Request::Append(Appends::of(doc, changes, self.ticket))
            }
        }
    }

    fn confirm(&mut self, through: Ticket) {
        for states in self.states.values_mut() {
            states.drain(..states.partition_point(|(ticket, _)| *ticket <= through) - 1);
        }
    }
}

/// Opens the store, and checks that it holds what was confirmed, or something later.
fn reopen(disk: &MemoryDisk, options: &Options, model: &mut Model, seed: u64) -> Store<MemoryDisk> {
    let (mut store, recovered) = Store::open(disk.clone(), options.clone()).unwrap();
    assert_eq!(recovered.damage, [""; 0], "seed {seed}");
    let mut wanted = Vec::new();
    for (&doc, states) in &mut model.states {
        store.submit(Request::Load { doc });
        for answer in store.settle() {
            match answer {
                Completion::Loaded { stored, .. } => {
                    let found = history(&stored);
                    assert!(!stored.damaged && states.iter().any(|(_, state)| *state == found), "seed {seed}");
                    if let Some(listed) = recovered.docs.iter().find(|it| it.doc == doc && it.summary_is_current) {
                        assert_eq!(listed.summary, Some(summary(&found)), "seed {seed}");
                    }
                    *states = vec![(0, found)];
                }
                Completion::SnapshotWanted { doc } => wanted.push(doc),
                other => panic!("seed {seed}: {other:?}"),
            }
        }
    }
    (model.ticket, model.loads) = (0, VecDeque::new());
    wanted.into_iter().for_each(|doc| store.submit(model.snapshot(doc)));
    model.least_packed.into_iter().for_each(|least| store.submit(Request::AllowPacks { least }));
    store
}

/// Interleaves the two workers at random, until the steps run out or the store fails.
fn work(store: &mut Store<MemoryDisk>, disk: &MemoryDisk, model: &mut Model, rng: &mut Rng, steps: u32, flaky: bool) {
    let mut jobs: VecDeque<Job> = VecDeque::new();
    let mut finished = VecDeque::new();
    for _ in 0..steps {
        if flaky && rng.u8(..8) == 0 {
            // A failure can pass before the store has heard of it.
            disk.fail_after(Some(rng.u64(..150)));
        }
        if flaky && rng.u8(..8) == 0 {
            disk.set_blocked(rng.u8(..4) == 0);
        }
        match rng.u8(..8) {
            0..3 => store.submit(model.request(rng)),
            3..5 => finished.extend(jobs.pop_front().map(|job| job.attempt(disk)).map(|attempt| {
                attempt.unwrap_or_else(|blocked| {
                    let report = blocked.report();
                    jobs.push_front(*blocked.job);
                    report
                })
            })),
            5..7 => finished.pop_front().into_iter().for_each(|finished| store.finish(finished)),
            _ => {
                for answer in store.commit() {
                    match answer {
                        Completion::Durable { through } => model.confirm(through),
                        Completion::Loaded { stored, .. } => {
                            assert!(!stored.damaged);
                            assert_eq!(Some(history(&stored)), model.loads.pop_front());
                        }
                        Completion::SnapshotWanted { doc } => store.submit(model.snapshot(doc)),
                        Completion::PackWanted { mut docs } => {
                            docs.retain(|_| rng.u8(..8) > 0);
                            for &doc in docs.iter().filter(|_| rng.u8(..8) > 0) {
                                store.submit(Request::Summarize { doc, summary: summary(&model.latest(doc)) });
                            }
                            model.tails_packed += docs.len();
                            store.submit(Request::Pack { docs });
                        }
                        Completion::SnapshotStored { .. } => model.snapshots_stored += 1,
                        Completion::BlobStored { .. } | Completion::Kept { .. } => unreachable!(),
                        Completion::Blocked { .. } | Completion::Unblocked => {}
                        Completion::Failed { .. } => return,
                    }
                }
                jobs.extend(std::iter::from_fn(|| store.poll_job()));
            }
        }
    }
}

#[test]
fn no_crash_loses_what_was_confirmed_or_looks_like_damage() {
    crash_often(|_| None);
}

#[test]
fn nor_does_any_while_documents_share_files() {
    crash_often(|seed| Some(1 + (seed / 2 % 3) as usize));
}

fn crash_often(least_packed: fn(u64) -> Option<usize>) {
    for seed in 0..1500 {
        let mut rng = Rng::with_seed(seed);
        let options = Options { segment_bytes: rng.u64(1..1500), log_segments: rng.u64(1..4) };
        let (mut disk, mut model) =
            (MemoryDisk::default(), Model { least_packed: least_packed(seed), ..Model::default() });
        for _ in 0..8 {
            let mut store = reopen(&disk, &options, &mut model, seed);
            disk.fail_after(Some(rng.u64(..150)));
            work(&mut store, &disk, &mut model, &mut rng, 600, seed % 2 == 0);
            disk.set_blocked(false);
            // Sometimes only the process dies, and sometimes recovery is cut short too.
            for _ in 0..rng.u8(1..4) {
                if rng.u8(..3) > 0 {
                    disk = disk.after_power_loss(&mut rng);
                }
                disk.fail_after(Some(rng.u64(..6)));
                if rng.bool() {
                    let _ = Store::open(disk.clone(), options.clone());
                }
            }
            disk.fail_after(None);
        }
    }
}

#[test]
fn the_log_stays_short_and_old_snapshots_go() {
    let mut rng = Rng::with_seed(1);
    let options = Options { segment_bytes: 2000, log_segments: 3 };
    let (disk, mut model) = (MemoryDisk::default(), Model::default());
    let mut store = reopen(&disk, &options, &mut model, 1);
    work(&mut store, &disk, &mut model, &mut rng, 20_000, false);
    let count = |prefix| disk.list().unwrap().iter().filter(|name| name.starts_with(prefix)).count();
    assert!(model.snapshots_stored > 100);
    assert!(count("log-") <= 6 && count("doc-") <= 2 * model.states.len(), "{:?}", disk.list());
    reopen(&disk.durable_copy(), &options, &mut model, 1);
}

#[test]
fn so_do_outdated_packs() {
    let mut rng = Rng::with_seed(1);
    let options = Options { segment_bytes: 2000, log_segments: 3 };
    let (disk, mut model) = (MemoryDisk::default(), Model { least_packed: Some(1), ..Model::default() });
    let mut store = reopen(&disk, &options, &mut model, 1);
    work(&mut store, &disk, &mut model, &mut rng, 20_000, false);
    let count = |prefix| disk.list().unwrap().iter().filter(|name| name.starts_with(prefix)).count();
    assert!(model.tails_packed > 50 && count("pack-") > 0);
    assert!(count("log-") <= 6 && count("pack-") + count("doc-") <= 2 * model.states.len(), "{:?}", disk.list());
    reopen(&disk.durable_copy(), &options, &mut model, 1);
}
