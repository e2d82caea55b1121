//! Moves: stories of single rules, and seeded histories on three replicas that a judge reads as texts alone.

use fastrand::Rng;

use super::replica::{created, signed};
use crate::checkout::Watch;
use crate::draft::Draft;
use crate::local::{Effect, Link, Operation, Origins, Slot};
use crate::{Document, Edit, KeptKind, OwnUndo, RunId, Selection, Splice, Step, Unit, Written};

const FEES: &str = "Fees. Pay in 30 days.\n";
const DATA: &str = "Data. Keep backups.\n";
const LAW: &str = "Law. English law governs.\n";

fn three() -> Document {
    created(&[FEES, DATA, LAW].concat())
}

impl Document {
    fn steps(&mut self, run: RunId, steps: &[Step]) -> Written {
        self.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap()
    }

    fn find(&self, piece: &str) -> usize {
        self.text().find(piece).unwrap()
    }

    fn drag(&mut self, run: RunId, piece: &str, to: usize) -> Written {
        self.steps(run, &[Step::Move { at: self.find(piece), len: piece.len(), to }])
    }

    fn stranded(&self) -> Vec<String> {
        self.places().kept.into_iter().filter(|it| it.kind == KeptKind::Stranded).map(|it| it.text).collect()
    }
}

#[test]
fn a_move_comes_as_one_deletion_and_its_insertion() {
    let mut document = three();
    let run = document.start("lee");
    let patches = document.drag(run, FEES, FEES.len() + DATA.len()).patches;
    let told: Vec<_> =
        patches.iter().map(|it| (it.at.chars as usize, it.delete.chars as usize, &it.insert[..], it.moved)).collect();
    assert_eq!(told, [(0, FEES.len(), "", true), (DATA.len(), 0, FEES, true)]);
    assert_eq!(document.run(run).map(|run| (run.edits, run.inserted)), Some((1, 0)));
}

#[test]
fn a_paste_brings_what_was_reverted_since_the_cut_only_as_a_last_step() {
    let mut document = three();
    let [agent, lee] = ["agent", "lee"].map(|author| document.start(author));
    document.splice(agent, document.find("30"), 2, "60");
    document.splice(lee, 0, FEES.len(), "");
    document.take_back(agent);
    let (cut, mut twin) = (FEES.replace("30", "60"), document.clone());
    let paste = Splice { at: DATA.len(), delete: 0, insert: &cut };
    let pasted = document.splices(lee, None, &[paste]);
    assert_eq!((document.text(), document.is_adjusted(&pasted.id)), ([DATA, FEES, LAW].concat(), true));
    let pasted = twin.splices(lee, None, &[paste, Splice { at: 0, delete: 0, insert: "A" }]);
    assert_eq!((twin.text(), twin.is_adjusted(&pasted.id)), (["A", DATA, &cut, LAW].concat(), false));
}

#[test]
fn a_paste_is_typing_once_a_revert_has_taken_what_was_cut() {
    let mut document = three();
    let ([agent, lee], added) = (["agent", "lee"].map(|author| document.start(author)), " Late sums bear interest.");
    document.splice(agent, FEES.len() - 1, 0, added);
    document.splice(lee, FEES.len() - 1, added.len(), "");
    let revert = document.take_back(agent);
    let pasted = document.splices(lee, None, &[Splice { at: FEES.len() + DATA.len() - 1, delete: 0, insert: added }]);
    let wanted = [FEES, DATA.trim_end(), added, "\n", LAW].concat();
    assert_eq!((document.text(), document.is_adjusted(&pasted.id)), (wanted.clone(), false));
    document.bring_back(revert);
    assert_eq!(document.text(), wanted);
}

#[test]
fn a_line_that_two_have_cut_is_pasted_whole_and_shows_once() {
    let mut here = three();
    let [cy, ben, ana] = ["cy", "ben", "ana"].map(|author| here.start(author));
    let (mut there, longer) = (here.clone(), DATA.replace("Keep", "Keep all"));
    here.splice(cy, here.find(" backups"), 0, " all");
    here.splice(ben, FEES.len(), longer.len(), "");
    there.splice(ana, FEES.len(), DATA.len(), "");
    here.pull(&there);
    there.splice(ana, there.text().len(), 0, DATA);
    here.splices(ben, None, &[Splice { at: 0, delete: 0, insert: &longer }]);
    assert_eq!(here.text(), [&longer, FEES, LAW].concat());
    here.pull(&there);
    assert_eq!((here.text(), here.stranded().len()), ([FEES, LAW, &longer].concat(), 1));
    here.take_back(cy);
    assert_eq!(here.text(), [FEES, LAW, DATA].concat());
}

#[test]
fn the_ends_of_a_cut_travel_although_others_have_deleted_them() {
    for end in ["Data. ", "ups.\n"] {
        let mut here = three();
        let [ben, ana] = ["ben", "ana"].map(|author| here.start(author));
        let mut there = here.clone();
        here.splice(ben, FEES.len(), DATA.len(), "");
        there.splice(ana, there.find(end), end.len(), "");
        here.pull(&there);
        here.splices(ben, None, &[Splice { at: 0, delete: 0, insert: DATA }]);
        here.take_back(ana);
        assert_eq!(here.text(), [DATA, FEES, LAW].concat());
    }
}

#[test]
fn a_cut_and_a_paste_are_a_move_across_two_automatic_runs_and_at_most_fifty_keys() {
    for (keys, automatic, is_move) in [(50, true, true), (51, true, false), (0, false, false)] {
        let mut document = three();
        let [first, second] = [1, 2].map(|time_ms| {
            document.open_run(&crate::Signature { time_ms, automatic, ..signed("lee", time_ms) }, None).unwrap().id.run
        });
        document.splice(first, 0, FEES.len(), "");
        document.close_run(first, 1).unwrap();
        (0..keys).for_each(|key| _ = document.splice(second, DATA.len() + 5 + key, 0, "x"));
        document.splice(second, DATA.len(), 0, FEES);
        document.take_back(second);
        assert_eq!(document.text(), [if is_move { FEES } else { "" }, DATA, LAW].concat());
    }
}

#[test]
fn ctrl_z_of_a_paste_leaves_the_cut() {
    let mut document = three();
    let run = document.start("lee");
    document.splice(run, 0, FEES.len(), "");
    let paste = document.splice(run, DATA.len(), 0, FEES).id;
    for (redo, fees) in [(false, ""), (true, FEES)] {
        document.undo_own(&OwnUndo { run, base: None, first: paste, last: paste, redo, key: None }).unwrap();
        assert_eq!(document.text(), [DATA, fees, LAW].concat());
    }
}

#[test]
fn the_loser_of_two_moves_at_once_is_listed() {
    let mut here = three();
    let [lee, kim] = ["lee", "kim"].map(|author| here.start(author));
    let mut there = here.clone();
    here.drag(lee, DATA, 0);
    assert!(here.stranded().is_empty());
    there.drag(kim, DATA, there.text().len());
    here.pull(&there);
    assert_eq!(here.stranded(), [DATA]);
}

#[test]
fn moves_that_no_release_writes_follow_the_rule_too() {
    for seed in 0..300 {
        let (mut rng, mut document) = (Rng::with_seed(seed), created("abcdefgh"));
        let run = document.open_run(&signed("faulty", seed), None).unwrap().id.run;
        let footing = document.footing(document.find_edit_run(run).unwrap(), None).unwrap();
        let mut draft = Draft::new(&mut document.history, &mut document.present, &footing, Watch::Nothing);
        let mut slots = vec![Slot { chain: 0, n: 3 }];
        for _ in 0..12 {
            let left = Some(Slot { chain: 0, n: rng.u32(..8) });
            let origins: Origins = crate::editing::gaps::origins_after(draft.view(), left, false);
            let marker = Operation { text: "|".into(), origins, ..Operation::with([Effect::Number(Link::Marker, 0)]) };
            slots.push(draft.write(&marker).1.first());
        }
        for _ in 0..8 {
            let links = [Link::Destination, Link::Opens, Link::Closes, Link::Opens, Link::Closes];
            let links = &links[usize::from(rng.u8(..8) == 0)..[1, 2, 3, 3, 3, 5][rng.usize(..6)]];
            draft.write(&Operation::with(links.iter().map(|&link| Effect::Slot(link, slots[rng.usize(..13)]))));
        }
        draft.seal(|_| None);
        let mut other = Document::new();
        other.pull(&document);
        other.assert_invariants();
        let loaded = Document::load(&other.save()).unwrap();
        let wanted = document.text_by_the_model();
        assert_eq!([document.text(), other.text(), loaded.text()], [(); 3].map(|()| wanted.clone()), "seed {seed}");
        assert!(other.redline(run).is_ok() && other.places().check.is_empty());
    }
}

/// Line `n` is `Ln. Sa one. Sb two.`, where `a` and `b` are `2n` and `2n + 1`. A word typed at its start is `Wn`.
const LINES: usize = 5;

/// The offset and the length of each line, or of each sentence after a caption.
fn units(text: &str, of_lines: bool) -> Vec<(usize, usize)> {
    let starts =
        |at: &usize| if of_lines { *at == 0 || text[..*at].ends_with('\n') } else { text[*at..].starts_with(" S") };
    (0..text.len())
        .filter(starts)
        .map(|at| (at, text[at..].find(if of_lines { '\n' } else { '.' }).unwrap() + 1))
        .collect()
}

/// Nothing is lost or doubled, each sentence is whole, and each line starts with its own words and caption.
fn judge(text: &str, seed: u64) {
    let mut found = Vec::new();
    for line in text.split_terminator('\n') {
        let mut sentences = line.split_inclusive('.');
        let caption: Vec<&str> = sentences.next().unwrap_or("").split(' ').collect();
        let number = caption[caption.len() - 1].trim_matches(['L', '.']);
        assert!(caption[..caption.len() - 1].iter().all(|word| *word == format!("W{number}")), "seed {seed}: {text:?}");
        found.extend(sentences.chain([caption[caption.len() - 1]]).map(str::to_owned));
    }
    let mut wanted: Vec<String> = (0..LINES)
        .flat_map(|n| [format!("L{n}."), format!(" S{} one.", 2 * n), format!(" S{} two.", 2 * n + 1)])
        .collect();
    [&mut found, &mut wanted].into_iter().for_each(|all| all.sort());
    assert_eq!(found, wanted, "seed {seed}: {text:?}");
}

/// Moves a line or a sentence to a place between its like, by request or by a cut and a paste.
fn move_unit(document: &mut Document, run: RunId, rng: &mut Rng) {
    let (text, of_lines) = (document.text(), rng.bool());
    let all = units(&text, of_lines);
    let ((at, len), other) = (all[rng.usize(..all.len())], all[rng.usize(..all.len())]);
    let to = other.0 + other.1 * usize::from(rng.bool());
    let (piece, arrives) = (&text[at..at + len], if to > at { to - len } else { to });
    if rng.bool() {
        document.steps(run, &[Step::Move { at, len, to }]);
    } else {
        let halves = [Splice { at, delete: len, insert: "" }, Splice { at: arrives, delete: 0, insert: piece }];
        halves.into_iter().for_each(|half| _ = document.splices(run, None, &[half]));
    }
    let mut wanted = text.replacen(piece, "", 1);
    wanted.insert_str(arrives, piece);
    assert_eq!(document.text(), wanted);
}

#[test]
fn sentences_and_lines_stay_whole_through_moves_races_and_reverts() {
    let start: String = (0..LINES).map(|n| format!("L{n}. S{} one. S{} two.\n", 2 * n, 2 * n + 1)).collect();
    for seed in 0..1_000 {
        let (mut rng, mut replicas, mut movers) = (Rng::with_seed(seed), vec![created(&start); 3], Vec::new());
        for _ in 0..30 {
            let (own, roll, signature) = (rng.usize(..3), rng.u8(..10), signed("lee", rng.u64(..)));
            let (other, document) = (replicas[(own + 1) % 3].clone(), &mut replicas[own]);
            let before = document.text();
            match (roll, rng.choice(&movers)) {
                (0..4, _) => {
                    movers.push(document.open_run(&signature, None).unwrap().id.run);
                    move_unit(document, movers[movers.len() - 1], &mut rng);
                }
                (4, _) => {
                    let (run, at) = (
                        document.open_run(&signature, None).unwrap().id.run,
                        units(&before, true)[rng.usize(..LINES)].0,
                    );
                    document.splice(run, at, 0, &format!("W{} ", &before[at + 1..at + 2]));
                }
                (5..7, Some(&run)) => {
                    let Ok(revert) = document.revert(&Selection::Runs(vec![run]), &signature, None) else { continue };
                    judge(&document.text(), seed);
                    if !revert.patches.is_empty() && rng.bool() {
                        document.undo(revert.id.run, &signed("rae", rng.u64(..)), None).unwrap();
                        assert_eq!(document.text(), before, "seed {seed}: an undo is exact");
                    }
                }
                _ => document.pull(&other),
            }
            judge(&document.text(), seed);
        }
        let mut all = Document::new();
        replicas.iter().for_each(|replica| all.pull(replica));
        judge(&all.text(), seed);
        for replica in &mut replicas {
            replica.pull(&all);
            assert_eq!((replica.text(), replica.places()), (all.text(), all.places()), "seed {seed}");
        }
    }
}

#[test]
fn an_agents_line_with_a_new_number_is_one_passage() {
    let mut document = created("1. Fees. Pay now.\n\n2. Term. One year.\n\n3. Law. English law.\n\n");
    let agent = crate::Signature { kind: crate::AuthorKind::Agent, ..signed("agent", 1) };
    let (run, old) = (document.open_run(&agent, None).unwrap().id.run, "2. Term. One year.\n\n");
    document.splice(run, document.find(old), old.len(), "");
    document.splice(run, document.text().len(), 0, &old.replace('2', "4"));
    let passages = document.redline(run).unwrap();
    let told: Vec<_> =
        passages.iter().map(|it| (&it.original[..], &it.written[..], it.moved_from.map(|at| at.chars))).collect();
    assert_eq!(told, [(old, "4. Term. One year.\n\n", Some(19))]);
}

#[test]
fn the_blank_lines_that_a_move_to_the_end_needs_go_back_with_it() {
    let text = "1. Fees. Pay in euros.\n\n2. Law. Ohio law applies.\n";
    let mut document = created(text);
    let ([agent, lee], len) = (["agent", "lee"].map(|author| document.start(author)), document.find("2."));
    let blank = |at, delete, insert| Step::Compared(Splice { at, delete, insert });
    let moved = Step::Move { at: 0, len: len + 2, to: text.len() + 1 };
    document.steps(agent, &[blank(0, 0, "\n\n"), moved, blank(text.len() - 1, 2, "")]);
    document.splice(lee, document.find("euros"), 5, "cash");
    assert_eq!(document.text(), "2. Law. Ohio law applies.\n\n1. Fees. Pay in cash.\n");
    let ids = Vec::from_iter(document.redline(agent).unwrap().into_iter().map(|it| it.id));
    assert_eq!(ids.len(), 1);
    for selection in [Selection::Runs(vec![agent]), Selection::Passages { run: agent, ids }] {
        let mut document = document.clone();
        document.revert(&selection, &signed("reviewer", 1), None).unwrap();
        assert_eq!(document.text(), text.replace("euros", "cash"), "{selection:?}");
    }
}
