//! Bounds on work, counted in steps over history and text.

use fastrand::Rng;

use super::replica::created;
use super::steps;
use crate::{Document, OwnUndo, RunId, Written};

/// Types words and erases slips, in bursts at random places from `floor` on.
struct Typist {
    run: RunId,
    rng: Rng,
    /// Counted from the end of the text, so that edits before `floor` do not move it.
    from_end: usize,
}

impl Typist {
    fn press(&mut self, document: &mut Document, floor: usize) {
        let len = document.size().chars as usize;
        if self.rng.u8(..40) == 0 || self.from_end > len - floor {
            self.from_end = self.rng.usize(..=(len - floor).min(5_000));
        }
        let at = len - self.from_end;
        match self.rng.u8(..10) {
            0 if at > floor => document.splice(self.run, at - 1, 1, ""),
            1 | 2 => document.splice(self.run, at, 0, " "),
            _ => document.splice(self.run, at, 0, "e"),
        };
    }
}

/// The steps that reverting a 2,000-edit run takes after `history` older operations: writing it, reporting on it and
/// receiving it. The run is interleaved with 80,000 edits of six others.
fn revert_after(history: usize) -> u64 {
    let clause = "The fee is due now. ".repeat(2_000);
    let mut document = created(&format!("{clause}\n\n"));
    let typist = |document: &mut Document, seed| Typist {
        run: document.start("lawyer"),
        rng: Rng::with_seed(seed),
        from_end: 0,
    };
    for seed in 0..history / 1_000 {
        let mut typist = typist(&mut document, seed as u64);
        (0..1_000).for_each(|_| typist.press(&mut document, clause.len() + 2));
    }
    let mut lawyers: Vec<Typist> = (0..6).map(|seed| typist(&mut document, seed)).collect();
    let agent = document.start("agent");
    for edit in 0..2_000 {
        document.splice(agent, edit * 20 + 4, 3, "tax");
        (0..40).for_each(|key| lawyers[key % 6].press(&mut document, clause.len() + 2));
    }
    assert!(document.operations() as usize > history + 82_000);
    let (mut other, rest) = (document.clone(), document.slice(clause.len()..usize::MAX));
    let count = steps(|| {
        let written =
            document.revert(&crate::Selection::Runs(vec![agent]), &super::replica::fresh("reviewer"), None).unwrap();
        assert_eq!(document.report(written.id.run).unwrap(), crate::Report::default());
        other.receive(&written.change.unwrap()).unwrap();
    });
    assert!([document, other].iter().all(|replica| replica.text() == format!("{clause}{rest}")));
    count
}

#[test]
fn a_revert_does_no_work_in_proportion_to_history() {
    let (small, large) = (revert_after(3_000), revert_after(3_000_000));
    assert!(large <= small + small / 10, "{small} steps after 3,000 operations, {large} after 3 million");
    assert!(large < 2_000 * 150, "{large} steps for 2,000 edits");
}

#[test]
fn a_revert_does_not_look_up_each_key_that_was_erased_between_its_words() {
    let steps_among = |slips: usize| {
        let mut document = created("");
        let typist = document.start("lawyer");
        for word in 0..200 {
            (0..4).for_each(|key| _ = document.splice(typist, 5 * word + key, 0, "e"));
            for _ in 0..slips {
                document.splice(typist, 5 * word + 4, 0, "x");
                document.splice(typist, 5 * word + 4, 1, "");
            }
            document.splice(typist, 5 * word + 4, 0, " ");
        }
        let agent = document.start("agent");
        (0..200).step_by(2).for_each(|word| _ = document.splice(agent, 5 * word, 4, "fees"));
        steps(|| _ = document.take_back(agent))
    };
    let (few, many) = (steps_among(0), steps_among(20));
    assert!(many < few + 200 * 20, "{few} steps, then {many}");
}

#[test]
fn the_recent_changes_of_many_writers_are_named_without_hashing_them_again() {
    let mut document = created(&"\n".repeat(8));
    let runs = Vec::from_iter((0..8).map(|_| document.start("lawyer")));
    // Each types two keys at a time in a line of their own, so that no later block names the first.
    let type_on = |key: usize| {
        let at = document.text().match_indices('\n').nth(key / 2 % 8).unwrap().0;
        document.splice(runs[key / 2 % 8], at, 0, "x").id
    };
    let ids = Vec::from_iter((0..96).map(type_on));
    let copy = document.clone();
    for id in &ids[76..] {
        let lv = document.history.find_change(id).unwrap().1;
        let count = steps(|| assert_eq!(copy.history.hash(lv), id.hash));
        assert!(count < 4, "{count} steps");
    }
}

#[test]
fn a_past_level_is_found_without_reading_what_each_restore_wrote_about_all_before_it() {
    let mut document = created("Fees.");
    let (version, mut first) = (document.version(), None);
    for _ in 0..100 {
        let run = document.start("agent");
        document.splice(run, 5, 0, " Taxes.");
        let restore =
            crate::Restore { version: version.clone(), base: document.version(), run: None, leave: Vec::new() };
        document.restore(&restore, &super::replica::fresh("reviewer"), None).unwrap();
        first = first.or(Some(run));
    }
    let history = &document.history;
    let target = history.run(history.find_run(first.unwrap()).unwrap()).targets[0];
    let is_early = |op| history.lv(op) < history.graph.len / 2;
    let count = steps(|| assert_eq!(history.level_among(target, is_early), 1));
    assert!(count < 1_000, "{count} steps");
}

/// Asserts that a job ten times as large takes no more than about ten times the steps.
fn grows_linearly(job: impl Fn(usize)) {
    let (small, large) = (steps(|| job(1_000)), steps(|| job(10_000)));
    assert!(large < small * 12, "{small} steps, then {large}");
}

#[test]
fn overwriting_one_spot_again_and_again_stays_linear_and_covers_the_original() {
    grows_linearly(|count| {
        let mut document = created("Pay within 30 days.");
        let runs = [document.start("first"), document.start("second")];
        (0..count).for_each(|turn| _ = document.splice(runs[turn % 2], 11, 2, &(50 + turn % 49).to_string()));
        let lawyer = document.start("lawyer");
        document.splice(lawyer, 11, 2, "45");
        runs.into_iter().for_each(|run| _ = document.take_back(run));
        assert_eq!(document.text(), "Pay within 45 days.");
        document.take_back(lawyer);
        assert_eq!(document.text(), "Pay within 30 days.");
    });
}

type Round<'a> = &'a dyn Fn(&mut Document, RunId) -> Vec<Written>;

/// The steps of a late round of some edits, after so many rounds of them, on the writer's replica and on another.
fn late_round(rounds: usize, reload: bool, round: Round) -> [u64; 2] {
    let mut document = created("Pay the Supplier now.");
    let agent = document.start("agent");
    document.splice(agent, 8, 8, "Contractor");
    let run = document.start("lawyer");
    (0..rounds).for_each(|_| _ = round(&mut document, run));
    if reload {
        document = Document::load(&document.save()).unwrap();
    }
    let (mut other, mut written) = (document.clone(), Vec::new());
    let writing = steps(|| (0..20).for_each(|_| written.extend(round(&mut document, run))));
    let receiving = steps(|| written.iter().for_each(|one| _ = other.receive(one.change.as_ref().unwrap()).unwrap()));
    assert_eq!(other.text(), "Pay the Contractor now.");
    document.assert_invariants();
    [writing, receiving]
}

#[test]
fn an_edit_does_not_pay_for_the_dead_marks_in_its_word() {
    let undone = |document: &mut Document, run, edit: Written| {
        let undo = OwnUndo { run, base: None, first: edit.id, last: edit.id, redo: false, key: None };
        vec![edit, document.undo_own(&undo).unwrap()]
    };
    let rounds: [Round; 4] = [
        &|document, run| vec![document.splice(run, 18, 0, "s"), document.splice(run, 18, 1, "")],
        &|document, run| vec![document.splice(run, 17, 1, ""), document.splice(run, 17, 0, "r")],
        &|document, run| {
            let edit = document.splice(run, 12, 1, "");
            undone(document, run, edit)
        },
        &|document, run| {
            let edit = document.splice(run, 8, 10, "");
            undone(document, run, edit)
        },
    ];
    for (index, round) in rounds.into_iter().enumerate() {
        for reload in [false, true] {
            let [few, many] = [200, 600].map(|rounds| late_round(rounds, reload, round));
            // The rules still read the dead slots that the first two leave.
            let flat = |side: usize| many[side] <= few[side] + few[side] / 10;
            assert!(flat(1) && (index < 2 || flat(0)), "edits of kind {index}: {few:?} steps, then {many:?}");
        }
    }
}

#[test]
fn typing_backwards_beside_concurrent_typing_stays_linear() {
    // Either run may sort first.
    for is_first in [false, true] {
        grows_linearly(|count| {
            let mut document = created("\n");
            let (mut runs, base) = ([(); 2].map(|()| document.start("agent")), document.version());
            runs.sort_by_key(|run| if is_first { run.0 } else { !run.0 });
            let mut other = document.clone();
            let keys = |insert| vec![crate::Splice { at: 0, delete: 0, insert }; count / 4];
            let changes = [
                document.splices(runs[0], Some(&base), &keys("(")),
                document.splices(runs[1], Some(&base), &keys(")")),
            ];
            changes.into_iter().rev().for_each(|written| _ = other.receive(&written.change.unwrap()).unwrap());
            let [first, second] = ["(", ")"].map(|key| key.repeat(count / 4));
            assert!([format!("{first}{second}\n"), format!("{second}{first}\n")].contains(&document.text()));
            assert_eq!(other.text(), document.text());
        });
    }
}

#[test]
fn backspacing_through_the_words_of_others_stays_linear_although_each_joins_the_next() {
    grows_linearly(|count| {
        let mut document = created("end");
        let [agent, lee, kim] = ["agent", "lee", "kim"].map(|author| document.start(author));
        document.splice(agent, 0, 0, &"fee due ".repeat(count / 8));
        (0..count / 8).for_each(|index| _ = document.splice(lee, 8 * index, 3, "tax"));
        (0..count / 8 * 8).rev().for_each(|at| _ = document.splice(kim, at, 1, ""));
        assert_eq!(document.text(), "end");
    });
}

#[test]
fn typing_beside_a_long_deletion_stays_linear() {
    grows_linearly(|count| {
        let mut document = created("a  b");
        let (writer, mut rng) = (document.start("writer"), Rng::with_seed(1));
        (0..count).for_each(|len| _ = document.splice(writer, 2 + rng.usize(..=len), 0, "x"));
        document.splice(writer, 2, count, "");
        for _ in 0..count / 10 {
            let run = document.start("lawyer");
            document.splice(run, 2, 0, "y");
            document.splice(run, 2, 1, "");
        }
        assert_eq!(document.text(), "a  b");
    });
}

#[test]
fn an_edit_at_an_old_base_costs_only_the_changes_since() {
    let cost = |history: usize| {
        let mut document = created("Fees.");
        let (early, late) = (document.start("early"), document.start("late"));
        let mut rng = Rng::with_seed(1);
        (0..history).for_each(|len| _ = document.splice([early, late][len % 2], rng.usize(..=len), 0, "x"));
        let base = document.version();
        (0..3).for_each(|index| _ = document.splice(late, index, 0, "y"));
        steps(|| _ = document.splices(early, Some(&base), &[crate::Splice { at: history + 5, delete: 0, insert: "!" }]))
    };
    assert!(cost(100_000) < 2 * cost(100));
}

#[test]
fn several_splices_that_are_sent_again_are_recognised() {
    let mut document = created("Pay 30 in 10 days.");
    let (agent, lawyer, base) = (document.start("agent"), document.start("lawyer"), document.version());
    let splices = |last| {
        [(4, 2, "60"), (10, 2, "25"), (11, 1, last)].map(|(at, delete, insert)| crate::Splice { at, delete, insert })
    };
    let sent = ["0", "1"].map(|last| document.splices(agent, Some(&base), &splices(last)).id);
    document.splice(lawyer, 0, 3, "Remit");
    let text = document.text();
    let again = ["0", "1"].map(|last| document.splices(agent, Some(&base), &splices(last)));
    assert_eq!((again.map(|written| (written.id, written.change)), document.text()), (sent.map(|id| (id, None)), text));
    assert!(document.splices(agent, Some(&base), &splices("2")).change.is_some());
}

#[test]
fn sending_the_end_of_a_burst_again_reads_none_of_the_rest() {
    for keys in [1, 2] {
        let [short, long] = [100, 2_000].map(|changes| {
            let mut document = created("Fees.");
            let (run, mut bases) = (document.start("lawyer"), vec![document.version()]);
            let send = |document: &mut Document, index: usize, base: &crate::Version| {
                let offsets = index * keys..(index + 1) * keys;
                let splices: Vec<_> = offsets.map(|at| crate::Splice { at, delete: 0, insert: "x" }).collect();
                document.splices(run, Some(base), &splices)
            };
            (0..changes).for_each(|index| bases.push(send(&mut document, index, &bases[index]).id.into()));
            let is_held = |index: usize| send(&mut document, index, &bases[index]).change.is_none();
            steps(|| assert!((changes - 20..changes).all(is_held)))
        });
        assert!(long <= short + short / 10, "{short} steps for the last twenty of 100 changes, and {long} of 2,000");
    }
}

#[test]
fn a_replica_takes_a_revert_with_many_repairs_in_linear_time() {
    let [small, large] = [50, 400].map(|edits| {
        let (mut document, mut rng) = (created(&"Supplier indemnifies Customer. ".repeat(edits)), Rng::with_seed(1));
        let runs = ["ada", "ben", "kim"].map(|author| document.start(author));
        (0..9 * edits).for_each(|turn| _ = document.splice(runs[turn % 3], rng.usize(..31 * edits), 1, " a "));
        assert!(document.reconcile().is_none());
        let (mut other, before) = (document.clone(), document.operations());
        document.take_back(runs[1]);
        assert!(document.operations() - before > edits as u64 / 5, "it has many repairs");
        steps(|| {
            other.pull(&document);
            assert!(other.reconcile().is_none());
        })
    });
    assert!(large < small * 10, "{small} steps, then {large}");
}

#[test]
fn a_key_does_not_read_each_piece_of_a_long_deletion_beside_it() {
    let [short, long] = [1_000, 4_000].map(|pieces| {
        let mut document = created("<>");
        let [writer, agent, lawyer] = ["writer", "agent", "lawyer"].map(|author| document.start(author));
        (0..pieces).for_each(|_| _ = document.splice(writer, 1, 0, "fee due "));
        document.splice(agent, 1, 8 * pieces, "");
        steps(|| _ = document.splice(lawyer, 1, 0, "ab "))
    });
    assert!(long < short + 3_000, "{short} steps, then {long}");
}

#[test]
fn an_edit_in_a_pasted_draft_does_not_pass_all_the_edits_before_it() {
    let mut document = created("");
    let [agent, lawyer] = ["agent", "lawyer"].map(|author| document.start(author));
    document.splice(agent, 0, 0, &("The fee is due. ".repeat(24) + "The fee is due.\n").repeat(40));
    let mut edit = |sentences: std::ops::Range<usize>| {
        steps(|| sentences.for_each(|index| _ = document.splice(lawyer, 16 * index + 4, 3, "tax")))
    };
    let [early, _, late] = [0..50, 50..950, 950..1_000].map(&mut edit);
    assert!(late < 2 * early, "{early} steps, then {late}");
}

#[test]
fn an_edit_reads_each_run_that_has_overwritten_its_word_only_a_few_times() {
    let [few, many] = [100, 400].map(|rivals| {
        let mut document = created("Pay within 30 days.");
        let base = document.version();
        let mut overwrite = |nonce| {
            let run = document.open_run(&super::replica::signed("agent", nonce), None).unwrap().id.run;
            document.splices(run, Some(&base), &[crate::Splice { at: 11, delete: 2, insert: "45" }]);
        };
        (0..rivals).for_each(&mut overwrite);
        steps(|| (rivals..rivals + 10).for_each(overwrite))
    });
    assert!(many < 5 * few, "{few} steps, then {many}");
}

#[test]
fn keys_that_had_not_seen_a_large_revert_or_ctrl_z_do_not_step_over_it() {
    for (is_own, reload) in [(false, false), (true, false), (false, true)] {
        let mut document = created(&"The fee is due.\n".repeat(1_000));
        let [agent, lawyer] = ["agent", "lawyer"].map(|author| document.start(author));
        let edits = Vec::from_iter((1..1_000).map(|line| document.splice(agent, 16 * line + 4, 3, "tax").id));
        let base = document.version();
        let turn = match is_own {
            true => document.undo_own(&OwnUndo {
                run: agent,
                base: None,
                first: edits[0],
                last: edits[998],
                redo: false,
                key: None,
            }),
            false => document.revert(&crate::Selection::Runs(vec![agent]), &super::replica::fresh("reviewer"), None),
        };
        if reload {
            document = Document::load(&document.save()).unwrap();
        }
        assert!(document.turns_many(&turn.unwrap().id) && document.is_far_back(&base));
        assert!(document.is_far_to_edit(&base));
        let spare = document.errand(&base).unwrap().run();
        document.keep(spare);
        let key = [crate::Splice { at: 0, delete: 0, insert: "x" }];
        let count = steps(|| _ = document.splices(lawyer, Some(&base), &key));
        assert!(count < 1_000 && document.text().starts_with("xThe fee is due.\nThe fee"), "{count} steps");
    }
}

#[test]
fn a_report_does_not_pass_all_of_a_reverts_repairs_for_each_of_them() {
    let [small, large] = [50, 800].map(|edits| {
        let (mut document, mut rng) = (created(&"Supplier indemnifies Customer.\n".repeat(edits)), Rng::with_seed(1));
        let runs = ["ada", "ben", "kim"].map(|author| document.start(author));
        let made = (0..3 * edits).map(|turn| document.splice(runs[turn % 3], rng.usize(..31 * edits), 1, " a ").id);
        let made = Vec::from_iter(made);
        let span = crate::Selection::Span { first: made[1], last: made[made.len() - 2] };
        let revert = document.revert(&span, &super::replica::fresh("reviewer"), None).unwrap().id.run;
        steps(|| _ = document.report(revert))
    });
    assert!(large < small * 24, "{small} steps, then {large}");
}

#[test]
#[should_panic = "edits-grow-with-their-neighbours"]
fn an_edit_does_not_judge_each_reverted_run_that_had_overwritten_its_word() {
    let [few, many] = [10, 40].map(|runs| {
        let mut document = created("Pay within 30 days.");
        for _ in 0..runs {
            let run = document.start("agent");
            document.splice(run, 11, 2, "45");
            document.take_back(run);
        }
        let lawyer = document.start("lawyer");
        steps(|| _ = document.splice(lawyer, 11, 2, "60"))
    });
    assert!(many < 2 * few, "edits-grow-with-their-neighbours: {few} steps, then {many}");
}
