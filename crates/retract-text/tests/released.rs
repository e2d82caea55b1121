//! Histories that the releases ab9a881, 099a588 and ff5ea87e wrote read as they did, whatever is done with them since.
//!
//! `released.zst` has a third of its histories from each. Half are the judge's stories. The others are random keys, moves,
//! Ctrl-Zs, choices and settlements on three replicas that lag, with whatever wrong words the release left. Each is its
//! snapshot, its text, and a count of changes, each with the text that its writer then had. Numbers are LEB128, and
//! everything else has its length in front. `HISTORIES=FILE` reads others, and `ONLY=NUMBER` tells what is done to one.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;
use retract_text::{
    AuthorKind, Change, Document, Edit, Error, Patches, Received, RunId, Selection, Signature, Splice, Step, Unit,
    Version, Written,
};

const WORDS: [&str; 8] = ["fee", " 45", "not ", " ", "s", "-", ", or ", ". New"];

struct History {
    snapshot: Vec<u8>,
    text: String,
    changes: Vec<(Change, String)>,
}

fn number(from: &mut &[u8]) -> usize {
    let digits = from.split_off(..=from.iter().position(|&byte| byte < 128).unwrap()).unwrap();
    digits.iter().rfold(0, |high, &byte| high << 7 | usize::from(byte & 127))
}

fn bytes(from: &mut &[u8]) -> Vec<u8> {
    let len = number(from);
    from.split_off(..len).unwrap().to_vec()
}

fn each_history(check: impl Fn(&History, &mut Rng)) {
    let path = std::env::var("HISTORIES").unwrap_or(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released.zst").into());
    let all = zstd::decode_all(&std::fs::read(path).unwrap()[..]).unwrap();
    let (from, text) = (&mut &all[..], |from: &mut &[u8]| String::from_utf8(bytes(from)).unwrap());
    let (mut failed, mut seed) = (Vec::new(), 0);
    while !from.is_empty() {
        let (snapshot, last) = (bytes(from), text(from));
        let changes = (0..number(from)).map(|_| (Change::decode(&bytes(from)).unwrap(), text(from))).collect();
        let history = History { snapshot, text: last, changes };
        let is_wanted = std::env::var("ONLY").ok().is_none_or(|only| only == seed.to_string());
        if is_wanted && catch_unwind(AssertUnwindSafe(|| check(&history, &mut Rng::with_seed(seed)))).is_err() {
            failed.push(seed);
        }
        seed += 1;
    }
    assert!(seed > 0 && failed.is_empty(), "{} of {seed} histories failed: {failed:?}", failed.len());
}

fn signed(rng: &mut Rng) -> Signature {
    let (author, label, origin, nonce) = ("new".into(), String::new(), String::new(), rng.u64(..));
    Signature {
        author,
        kind: AuthorKind::Person,
        label,
        origin,
        time_ms: 1 << 40,
        nonce,
        automatic: false,
        token: None,
    }
}

/// A document, and the text as its patches have left it.
#[derive(Clone, Default)]
struct Replica {
    document: Document,
    mirror: Vec<char>,
}

impl Replica {
    fn load(snapshot: &[u8]) -> Self {
        let document = Document::load(snapshot).unwrap();
        Self { mirror: document.text().chars().collect(), document }
    }

    fn follow(&mut self, patches: &Patches) {
        for patch in patches {
            let at = patch.at.chars as usize;
            self.mirror.splice(at..at + patch.delete.chars as usize, patch.insert.chars());
        }
        assert_eq!(String::from_iter(&self.mirror), self.document.text(), "the patches are wrong");
    }

    fn wrote(&mut self, what: String, written: Result<Written, Error>) -> RunId {
        let written = written.unwrap();
        if std::env::var("ONLY").is_ok() {
            println!("{} {what}: {:?}", written.id.run, self.document.text());
        }
        self.follow(&written.patches);
        written.id.run
    }

    fn take_shuffled(&mut self, mut changes: Vec<Change>, rng: &mut Rng) {
        for _ in 0..changes.len() + 20 {
            changes.retain(|change| match (rng.u8(..8) > 0).then(|| self.document.receive(change)) {
                None | Some(Err(Error::Missing(_))) => true,
                Some(received) => {
                    if let Received::Applied(patches) = received.unwrap() {
                        self.follow(&patches);
                    }
                    false
                }
            });
        }
        assert_eq!(changes.first().map(|change| self.document.receive(change)), None);
    }

    fn changes(&self) -> Vec<Change> {
        self.document.next_changes(&mut self.document.backlog(&[]), usize::MAX)
    }

    fn runs(&self) -> Vec<RunId> {
        self.document.runs().map(|(run, _)| run).collect()
    }

    fn revert(&mut self, run: RunId, rng: &mut Rng) -> RunId {
        let written = self.document.revert(&Selection::Runs(vec![run]), &signed(rng), None);
        self.wrote(format!("reverts {run}"), written)
    }

    fn undo(&mut self, step: RunId, rng: &mut Rng) -> RunId {
        let written = self.document.undo(step, &signed(rng), None);
        self.wrote(format!("undoes {step}"), written)
    }

    /// A new run erases and types somewhere, and each key changes the text by its splice alone.
    fn type_some(&mut self, rng: &mut Rng) -> RunId {
        let (run, end) = (self.document.open_run(&signed(rng), None).unwrap().id.run, rng.usize(..=self.mirror.len()));
        let (at, word) = (end.saturating_sub(rng.usize(..8) * rng.usize(..2)), WORDS[rng.usize(..WORDS.len())]);
        let erased = (at..end).rev().map(|at| Splice { at, delete: 1, insert: "" });
        let typed = (0..word.len()).map(|n| Splice { at: at + n, delete: 0, insert: &word[n..=n] });
        let keys = if rng.bool() {
            erased.chain(typed).collect()
        } else {
            vec![Splice { at, delete: end - at, insert: word }]
        };
        for key in keys {
            let mut wanted = self.mirror.clone();
            wanted.splice(key.at..key.at + key.delete, key.insert.chars());
            let written = self.document.edit(&Edit {
                run,
                base: None,
                steps: &[Step::Typed(key)],
                unit: Unit::Scalar,
                key: None,
            });
            self.wrote(format!("{key:?}"), written);
            assert_eq!(self.document.text(), String::from_iter(wanted), "a key is not exact");
        }
        run
    }

    fn assert_versions(&mut self, history: &History, rng: &mut Rng) {
        for (change, text) in rng.choose_multiple(history.changes.iter().filter(|it| it.0.id().seq > 0), 12) {
            assert_eq!(&self.document.text_at(&Version::from(change.id())).unwrap(), text, "a past version differs");
        }
        for (change, text) in history.changes.iter().filter(|it| it.0.id().seq == 0) {
            if self.document.is_step(change.id().run) {
                assert_eq!(&self.document.text_at(&change.id().into()).unwrap(), text, "a past review differs");
            }
        }
        assert_eq!(self.document.text(), String::from_iter(&self.mirror), "a look back has changed the present");
    }
}

#[test]
fn every_version_reads_as_it_did_from_changes_in_any_order_and_from_snapshots() {
    each_history(|history, rng| {
        let mut replayed = Replica::default();
        replayed.take_shuffled(history.changes.iter().map(|it| it.0.clone()).collect(), rng);
        for mut replica in [replayed, Replica::load(&history.snapshot)] {
            assert_eq!(replica.document.text(), history.text);
            replica.assert_versions(history, rng);
        }
    });
}

#[test]
fn a_new_revert_is_as_previewed_and_its_undo_gives_back_the_released_text() {
    each_history(|history, rng| {
        let released = Replica::load(&history.snapshot);
        for run in released.runs().into_iter().filter(|&run| released.document.holders_of(run).is_empty()) {
            let (mut replica, mut previewed) = (released.clone(), released.mirror.clone());
            for hunk in replica
                .document
                .preview(&Selection::Runs(vec![run]), &Default::default(), None)
                .unwrap()
                .hunks
                .iter()
                .rev()
            {
                let at = hunk.at.chars as usize;
                previewed.splice(at..at + hunk.removed.chars().count(), hunk.inserted.chars());
            }
            let revert = replica.revert(run, rng);
            assert_eq!(replica.document.text(), String::from_iter(previewed), "the preview differs");
            replica.undo(revert, rng);
            assert_eq!(replica.document.text(), history.text, "an undo is not exact");
        }
    });
}

#[test]
fn a_new_edit_changes_only_its_splice_and_its_revert_only_that() {
    each_history(|history, rng| {
        let released = Replica::load(&history.snapshot);
        for mut replica in std::iter::repeat_n(released, 8) {
            let run = replica.type_some(rng);
            replica.document.assert_invariants();
            replica.revert(run, rng);
            assert_eq!(replica.document.text(), history.text, "a revert is not exact");
        }
    });
}

/// One replica has all that the release wrote, and two write on while they still lack some of it.
#[test]
fn replicas_that_go_on_before_they_have_all_released_changes_agree_and_keep_the_past() {
    each_history(|history, rng| {
        let mut replicas = [Replica::load(&history.snapshot), Replica::default(), Replica::default()];
        for replica in &mut replicas[1..] {
            let some = &history.changes[..rng.usize(1..=history.changes.len())];
            replica.take_shuffled(some.iter().map(|it| it.0.clone()).collect(), rng);
        }
        for _ in 0..rng.usize(3..16) {
            let changes = replicas[rng.usize(..3)].changes();
            let replica = &mut replicas[rng.usize(..3)];
            match (rng.u8(..8), rng.choice(Vec::from_iter(replica.document.reverts()))) {
                (0, _) => replica.take_shuffled(changes, rng),
                (1 | 2, _) => _ = replica.revert(rng.choice(replica.runs()).unwrap(), rng),
                (3 | 4, Some(step)) => _ = replica.undo(step, rng),
                _ => _ = replica.type_some(rng),
            }
        }
        let all = Vec::from_iter(replicas.iter().flat_map(Replica::changes));
        replicas.iter_mut().for_each(|replica| replica.take_shuffled(all.clone(), rng));
        let mut loaded = Replica::load(&replicas[1].document.save());
        for replica in &replicas {
            assert_eq!(replica.document.text(), loaded.document.text(), "replicas differ");
            replica.document.assert_invariants();
        }
        loaded.assert_versions(history, rng);
    });
}
