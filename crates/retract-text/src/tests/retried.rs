//! A request that a peer took while it was cut off must not change what its retry on another peer did.

use fastrand::Rng;

use super::replica::{created, signed, typed};
use super::steps;
use crate::{Choice, Choices, Document, Edit, Key, OwnUndo, RunId, Selection, Signature, Splice, Unit};

fn key() -> Option<Key> {
    Some(Key::new("sam", "k", b""))
}

impl Document {
    /// Replaces some characters from the start of the first match.
    fn quote(&mut self, run: RunId, find: &str, delete: usize, insert: &str, key: Option<Key>) {
        let steps = typed(&[Splice { at: self.text().find(find).unwrap(), delete, insert }]);
        self.edit(&Edit { run, base: None, steps: &steps, unit: Unit::Scalar, key }).unwrap();
    }
}

/// Each side decides for itself on hearing of the other, until neither has more to write.
fn healed(mut sides: [Document; 2]) -> Document {
    for _ in 0..10 {
        let before = sides.clone();
        for side in &mut sides {
            before.iter().for_each(|other| side.pull(other));
            assert!(std::iter::from_fn(|| side.reconcile()).take(100).count() < 100, "it never ends");
        }
        if sides.iter().zip(&before).all(|(side, earlier)| side.version() == earlier.version()) {
            let [one, other] = sides;
            assert_eq!((one.text(), one.places()), (other.text(), other.places()));
            assert_eq!(Document::load(&one.save()).unwrap().text(), one.text());
            one.assert_invariants();
            one.verify().unwrap();
            return other;
        }
    }
    panic!("the replicas go on writing");
}

#[test]
fn a_retry_that_found_its_quote_elsewhere_stands() {
    for way in 0..48 {
        let [in_one_run, is_busy, is_corrected, inserts] = [1, 2, 4, 8].map(|bit| way & bit != 0);
        let mut healthy = created("Fees are due monthly. Notices go by post.");
        let [agent, kim, lee] = ["agent", "kim", "lee"].map(|author| healthy.start(author));
        let sentence = healthy.change(kim, "monthly.[| Pay within thirty days.]").id;
        let mut stranded = healthy.clone();
        let send = |side: &mut Document| {
            let run = if in_one_run { agent } else { side.start("agent") };
            if inserts {
                side.quote(run, " days", 0, " sixty", key())
            } else {
                side.quote(run, "thirty", 6, "sixty", key())
            }
        };
        let typing = if is_busy { "!!!!!!!!!" } else { "" };
        typing.chars().for_each(|_| _ = stranded.change(lee, "Fees[|!]"));
        send(&mut stranded);
        let ctrl_z = OwnUndo { run: kim, base: None, first: sentence, last: sentence, redo: false, key: None };
        match way / 16 {
            0 => _ = healthy.change(kim, "[ Pay within thirty days.|]"),
            1 => _ = healthy.take_back(kim),
            _ => _ = healthy.undo_own(&ctrl_z).unwrap(),
        }
        let ada = healthy.start("ada");
        healthy.change(ada, "post.[| Bills fall due after thirty days.]");
        send(&mut healthy);
        let mut wanted = healthy.text().replace("Fees", &format!("Fees{typing}"));
        if is_corrected {
            stranded.change(lee, "six[|-and-six]ty");
            wanted = wanted.replace("sixty", "six-and-sixty");
        }
        assert_eq!(healed([stranded, healthy]).text(), wanted, "way {way}");
    }
}

#[test]
fn of_copies_in_one_run_the_one_that_had_seen_more_stands() {
    let mut healthy = created("Pay within thirty days.");
    let [agent, kim] = ["agent", "kim"].map(|author| healthy.start(author));
    let mut stranded = healthy.clone();
    stranded.quote(agent, "thirty", 6, "sixty", key());
    healthy.change(kim, "[|Object within thirty days. ]Pay");
    healthy.quote(agent, "thirty", 6, "sixty", key());
    assert_eq!(healed([stranded, healthy]).text(), "Object within sixty days. Pay within thirty days.");
}

#[test]
fn a_retry_stands_whose_first_place_went_by_an_undo_or_a_redo() {
    for by_redo in [false, true] {
        let mut healthy = created("Pay within thirty days. Notices go by post.");
        let [agent, kim, lee] = ["agent", "kim", "lee"].map(|author| healthy.start(author));
        let cut = healthy.change(kim, "[Pay within thirty days. |]Notices").id;
        let last = healthy.change(kim, "post.[| Bills fall due after thirty days.]").id;
        let ctrl_z = OwnUndo { run: kim, base: None, first: cut, last, redo: false, key: None };
        let revert = (!by_redo).then(|| healthy.take_back(kim));
        by_redo.then(|| healthy.undo_own(&ctrl_z).unwrap());
        let mut stranded = healthy.clone();
        (0..9).for_each(|_| _ = stranded.change(lee, "Notices[|!]"));
        stranded.quote(agent, "thirty", 6, "sixty", key());
        match revert {
            Some(revert) => _ = healthy.bring_back(revert),
            None => _ = healthy.undo_own(&OwnUndo { redo: true, ..ctrl_z }).unwrap(),
        }
        healthy.quote(agent, "thirty", 6, "sixty", key());
        let wanted = "Notices!!!!!!!!! go by post. Bills fall due after sixty days.";
        assert_eq!(healed([stranded, healthy]).text(), wanted, "{by_redo}");
    }
}

#[test]
fn a_redo_stands_although_its_first_copy_had_nothing_to_redo() {
    let mut healthy = created("Pay within thirty days.");
    let lee = healthy.start("lee");
    let edit = healthy.change(lee, "[thirty|sixty]").id;
    let mut stranded = healthy.clone();
    let later = stranded.open_run(&Signature { time_ms: u32::MAX.into(), ..signed("lee", 7) }, None).unwrap().id.run;
    let redo = OwnUndo { run: lee, base: None, first: edit, last: edit, redo: true, key: key() };
    healthy.undo_own(&OwnUndo { redo: false, key: None, ..redo }).unwrap();
    stranded.undo_own(&OwnUndo { run: later, ..redo }).unwrap();
    healthy.undo_own(&redo).unwrap();
    assert_eq!(healed([stranded, healthy]).text(), "Pay within sixty days.");
}

#[test]
fn a_retry_stands_although_its_first_copy_joined_a_run_that_had_been_taken_back() {
    for is_corrected in [false, true] {
        let mut healthy = created("Pay within thirty days. Notices go by post.");
        let [old, kim] = ["lee", "kim"].map(|author| healthy.start(author));
        healthy.change(old, "[thirty|sixty]");
        let mut stranded = healthy.clone();
        let revert = healthy.take_back(old);
        let new = healthy.open_run(&signed("lee", 7), None).unwrap().id.run;
        stranded.quote(old, " Notices", 0, " Tax is extra.", key());
        healthy.quote(new, " Notices", 0, " Tax is extra.", key());
        is_corrected.then(|| stranded.change(kim, "[extra|due]"));
        let tax = if is_corrected { "due" } else { "extra" };
        let mut both = healed([stranded, healthy]);
        assert_eq!(both.text(), format!("Pay within thirty days. Tax is {tax}. Notices go by post."));
        both.bring_back(revert);
        let both = healed([both.clone(), both]);
        assert_eq!(both.text(), format!("Pay within sixty days. Tax is {tax}. Notices go by post."));
    }
}

/// Two runs of an agent, a correction in three of their passages, and what has been decided since.
#[derive(Clone)]
struct Review {
    document: Document,
    runs: [RunId; 3],
    /// Each step is later than the last.
    time_ms: u64,
}

impl Review {
    fn new() -> Self {
        let mut document =
            created("Pay on the invoice date. Notice is 30 days. Ohio law applies. The cap is $500 a year.");
        let runs = [("agent", 1), ("agent", 2), ("lee", 3)];
        let runs = runs.map(|(author, nonce)| document.open_run(&signed(author, nonce), None).unwrap().id.run);
        let edits = [
            &["[the invoice date|receipt of a correct invoice]", "[30 days|2 months]", "[Ohio|Utah]"][..],
            &["[$500|$9,000]"],
            &["[correct|valid]", "[2|3] months", "9,000[|,000]"],
        ];
        for (run, edits) in runs.into_iter().zip(edits) {
            edits.iter().for_each(|edit| _ = document.change(run, edit));
        }
        Self { document, runs, time_ms: 0 }
    }

    fn sign(&mut self, author: &str) -> Signature {
        self.time_ms += 1;
        Signature { time_ms: self.time_ms, ..signed(author, self.time_ms) }
    }

    fn any_revert(&self, rng: &mut Rng) -> (Selection, Choices) {
        let (run, contested) =
            (self.runs[rng.usize(..2)], [Choice::Exact, Choice::Keep, Choice::Original][rng.usize(..3)]);
        let ids = Vec::from_iter(rng.choice(self.document.redline(run).unwrap()).map(|passage| passage.id));
        let selection = match rng.u8(..5) {
            0 => Selection::Author(self.runs[..2].to_vec()),
            1 if !ids.is_empty() => Selection::Passages { run, ids },
            _ => Selection::Runs(vec![run]),
        };
        (selection, Choices { contested, ..Choices::default() })
    }

    fn decide_anything(&mut self, rng: &mut Rng) {
        let (signature, (selection, choices)) = (self.sign("rae"), self.any_revert(rng));
        let (document, way) = (&mut self.document, rng.u8(..8));
        if let Some(step) = rng.choice(Vec::from_iter(document.reverts())).filter(|_| way < 2) {
            document.undo(step, &signature, None).unwrap();
        } else if let Some(spot) =
            rng.choice(document.places().spots).filter(|spot| way < 5 && !spot.actions.is_empty())
        {
            let plan = document.plan(&spot.ids[0], *rng.choice(&spot.actions).unwrap(), true).unwrap();
            document.settle(plan, &signature, None).unwrap();
        } else if way == 7 {
            document.revert(&Selection::Runs(vec![self.runs[2]]), &signature, None).unwrap();
        } else {
            self.revert(&selection, &choices, "rae", None);
        }
    }

    /// As a peer does it, which stores only the key if an author has nothing left.
    fn revert(&mut self, selection: &Selection, choices: &Choices, author: &str, key: Option<Key>) -> Option<RunId> {
        let (signature, document) = (self.sign(author), &mut self.document);
        if matches!(selection, Selection::Author(runs) if runs.iter().all(|&run| document.is_taken_back(run))) {
            document.set_attributes(&[], &signature, key).unwrap();
            return None;
        }
        Some(document.revert_with(selection, choices, &signature, key).unwrap().id.run)
    }
}

/// The text after the heal, after further decisions, and after an undo of all copies is what it is without the first copy.
fn judge_abandoned_revert(seed: u64) -> Result<(), String> {
    let (mut healthy, rng) = (Review::new(), &mut Rng::with_seed(seed));
    (0..rng.u8(..4)).for_each(|_| healthy.decide_anything(rng));
    let mut stranded = healthy.clone();
    (0..rng.u8(1..5)).for_each(|_| healthy.decide_anything(rng));
    let (selection, choices) = stranded.any_revert(rng);
    stranded.time_ms = healthy.time_ms;
    let first = stranded.revert(&selection, &choices, "sam", key());
    healthy.time_ms += 1;
    let retry = healthy.revert(&selection, &choices, "sam", key());
    let mut both = Review { document: healed([stranded.document, healthy.document.clone()]), ..healthy.clone() };
    let compare = |when: &str, both: &Review, alone: &Review| {
        let [text, wanted] = [both, alone].map(|it| it.document.text());
        if text == wanted { Ok(()) } else { Err(format!("seed {seed}, {when}:\n{text}\n{wanted}")) }
    };
    compare("healed", &both, &healthy)?;
    let [mut later, mut alone] = [&both, &healthy].map(Review::clone);
    for _ in 0..3 {
        let is_raes = |step: &RunId| alone.document.signature(*step).unwrap().author == "rae";
        let (step, (selection, choices)) =
            (rng.choice(Vec::from_iter(alone.document.reverts().filter(is_raes))), alone.any_revert(rng));
        let step = step.filter(|_| rng.bool());
        for side in [&mut later, &mut alone] {
            let signature = side.sign("kim");
            match step {
                Some(step) => _ = side.document.undo(step, &signature, None).unwrap(),
                None => _ = side.revert(&selection, &choices, "kim", None),
            }
        }
        compare("decided on", &later, &alone)?;
    }
    later.document.verify().unwrap();
    let Some(retry) = retry else { return Ok(()) };
    let signature = both.sign("sam");
    for copy in first.into_iter().chain([retry]) {
        both.document.undo(copy, &signature, None).unwrap();
    }
    healthy.document.undo(retry, &signature, None).unwrap();
    both.document.verify().unwrap();
    compare("undone", &both, &healthy)
}

#[test]
fn an_abandoned_copy_of_a_revert_changes_nothing() {
    let wrong = Vec::from_iter((0..1200).filter_map(|seed| judge_abandoned_revert(seed).err()));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn replicas_agree_whatever_each_side_decides_around_its_copy() {
    for seed in 0..300 {
        let (mut start, rng) = (Review::new(), &mut Rng::with_seed(seed));
        (0..rng.u8(..3)).for_each(|_| start.decide_anything(rng));
        let (selection, choices) = start.any_revert(rng);
        let [one, other, third] = [100, 200, 300].map(|time_ms| {
            let mut side = Review { time_ms, ..start.clone() };
            (0..rng.u8(..3)).for_each(|_| side.decide_anything(rng));
            side.revert(&selection, &choices, "sam", key());
            (0..rng.u8(..3)).for_each(|_| side.decide_anything(rng));
            side.document
        });
        healed([healed([one, other.clone()]), healed([other, third])]);
    }
}

/// The steps of the longest turn in which a replica merges a job of keyed edits with its stranded, reverted first try.
fn longest_turn(edits: usize) -> u64 {
    let text = String::from_iter((0..edits).map(|n| format!("Clause a{n} says b{n} here.\n")));
    let [(mut stranded, first), (mut healthy, _)] = [1, 2].map(|time_ms| {
        let mut side = created(&text);
        let run = side.open_run(&Signature { time_ms, ..signed("agent", 0) }, None).unwrap().id.run;
        for old in (0..edits).map(|n| format!("b{n}")) {
            side.quote(run, &old, old.len(), "new words", Some(Key::new("agent", &old, b"")));
        }
        (side, run)
    });
    stranded.revert(&Selection::Runs(vec![first]), &signed("ada", 0), None).unwrap();
    let changes = stranded.changes_for(&healthy);
    let turn = |change| {
        healthy.receive(change).unwrap();
        steps(|| while healthy.reconcile().is_some() {})
    };
    let longest = changes.iter().map(turn).max().unwrap();
    assert_eq!(healthy.text(), text);
    longest
}

#[test]
fn a_revert_among_many_copies_costs_in_proportion_to_them() {
    let (few, many) = (longest_turn(100), longest_turn(800));
    assert!(many <= 12 * few, "{few} steps for 100 edits, and {many} for 800");
}

/// Each shows a bug that docs/known-issues.md lists.
mod open {
    use super::*;

    #[test]
    #[should_panic(expected = "the stranded copy stands")]
    fn a_retry_stands_that_found_an_earlier_match_although_the_cut_off_side_was_busier() {
        let mut healthy = created("Pay within thirty days.");
        let [agent, kim, lee] = ["agent", "kim", "lee"].map(|author| healthy.start(author));
        let mut stranded = healthy.clone();
        (0..9).for_each(|_| _ = stranded.change(lee, ".[|!]"));
        stranded.quote(agent, "thirty", 6, "sixty", key());
        healthy.change(kim, "[|Object within thirty days. ]Pay");
        healthy.quote(agent, "thirty", 6, "sixty", key());
        assert!(healed([stranded, healthy]).text().starts_with("Object within sixty"), "the stranded copy stands");
    }

    #[test]
    #[should_panic(expected = "the stranded copy stands")]
    fn a_retry_stands_although_the_cut_off_side_had_retyped_another_of_its_places() {
        let mut healthy = created("Pay within thirty days. The cap is low. Notices go by post.");
        let [agent, kim, lee] = ["agent", "kim", "lee"].map(|author| healthy.start(author));
        let mut stranded = healthy.clone();
        ["[low|high]", "[high|low]"].repeat(4).into_iter().for_each(|it| _ = stranded.change(lee, it));
        healthy.change(kim, "[Pay within thirty days. |]The");
        healthy.change(kim, "[|Bills fall due after thirty days. ]Notices");
        for side in [&mut stranded, &mut healthy] {
            let mut splices = [("thirty", "sixty"), ("low", "fair")].map(|(old, insert)| Splice {
                at: side.text().find(old).unwrap(),
                delete: old.len(),
                insert,
            });
            splices.sort_by_key(|splice| std::cmp::Reverse(splice.at));
            side.edit(&Edit { run: agent, base: None, steps: &typed(&splices), unit: Unit::Scalar, key: key() })
                .unwrap();
        }
        assert!(healed([stranded, healthy]).text().contains("after sixty days"), "the stranded copy stands");
    }

    #[test]
    #[should_panic(expected = "marks appear at the heal")]
    fn an_abandoned_copy_marks_no_correction_that_was_gone_before_its_retry() {
        let mut healthy = Review::new();
        let (mut stranded, [agent, _, lee]) = (healthy.clone(), healthy.runs.map(|run| Selection::Runs(vec![run])));
        stranded.revert(&agent, &Choices::default(), "sam", key());
        healthy.revert(&lee, &Choices::default(), "rae", None);
        healthy.revert(&agent, &Choices::default(), "sam", key());
        let wanted = healthy.document.places().spots;
        assert_eq!(healed([stranded.document, healthy.document]).places().spots, wanted, "marks appear at the heal");
    }
}
