//! What becomes of a choice or a settlement when other edits at its place are taken back or brought back.

use retract_text::{
    Action, AuthorKind, ChangeId, Choice, Choices, Document, Edit, OwnUndo, RunId, Selection, Signature, Splice, Step,
    Unit,
};

struct Desk {
    document: Document,
    nonce: u64,
}

impl Desk {
    /// The nonce decides the order of run IDs.
    fn new(text: &str, nonce: u64) -> Self {
        let mut desk = Self { document: Document::new(), nonce };
        let signature = desk.by("clerk");
        desk.document.create(&signature, text, &[], None).unwrap();
        desk
    }

    fn by(&mut self, author: &str) -> Signature {
        self.nonce += 1;
        let (author, label, origin, nonce) = (author.to_owned(), String::new(), String::new(), self.nonce);
        Signature { author, kind: AuthorKind::Person, label, origin, time_ms: 1, nonce, automatic: false, token: None }
    }

    /// In a run of its own, replaces the text `old` that follows `before`.
    fn edit(&mut self, author: &str, before: &str, old: &str, insert: &str) -> ChangeId {
        let run = self.open(author);
        self.edit_in(run, before, old, insert)
    }

    fn open(&mut self, author: &str) -> RunId {
        let signature = self.by(author);
        self.document.open_run(&signature, None).unwrap().id.run
    }

    fn edit_in(&mut self, run: RunId, before: &str, old: &str, insert: &str) -> ChangeId {
        let at = self.document.text().find(&format!("{before}{old}")).unwrap() + before.len();
        let steps = &[Step::Typed(Splice { at, delete: old.len(), insert })];
        self.document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap().id
    }

    /// The same by backspacing and typing.
    fn type_in(&mut self, run: RunId, before: &str, old: &str, keys: &str) {
        (0..old.len()).rev().for_each(|at| _ = self.edit_in(run, &[before, &old[..at]].concat(), &old[at..=at], ""));
        (0..keys.len()).for_each(|at| _ = self.edit_in(run, &[before, &keys[..at]].concat(), "", &keys[at..=at]));
    }

    fn revert(&mut self, runs: &[RunId], contested: Choice) -> RunId {
        let (signature, choices) = (self.by("reviewer"), Choices { contested, ..Choices::default() });
        self.document.revert_with(&Selection::Runs(runs.to_vec()), &choices, &signature, None).unwrap().id.run
    }

    fn undo(&mut self, revert: RunId) {
        let signature = self.by("reviewer");
        self.document.undo(revert, &signature, None).unwrap();
    }

    /// Settles the first spot, if it offers that.
    fn settle(&mut self, action: Action) {
        let (signature, spots) = (self.by("reviewer"), self.document.places().spots);
        if let Some(spot) = spots.first().filter(|spot| spot.actions.contains(&action)) {
            let plan = self.document.plan_settlement(&spot.ids[0], action, true).unwrap();
            self.document.enact(plan, &signature, None).unwrap();
        }
    }

    /// As it is, and as it is loaded.
    fn text(&self) -> String {
        let (loaded, text) = (Document::load(&self.document.save()).unwrap(), self.document.text());
        loaded.verify().unwrap();
        assert_eq!(loaded.text(), text);
        text
    }
}

#[test]
fn another_run_in_a_sentence_that_original_brought_back_can_still_be_reverted() {
    const LINE: &str = "The buyer shall pay the whole price to the seller within thirty days.\n";
    let first = format!("Alpha comes first.\n{LINE}Omega comes last.\n");
    let edits = [
        ("shall", "", " never ever promptly gladly"),
        ("the ", "whole price", "agreed fee"),
        ("The ", "buyer", "firm"),
        ("the ", "whole ", ""),
        ("shall", "", &" never".repeat(90)),
    ];
    for (before, old, new) in edits {
        for (is_settled, is_typed) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut desk = Desk::new(&first, 0);
            let one = desk.open("one");
            if is_typed {
                desk.type_in(one, before, old, new)
            } else {
                _ = desk.edit_in(one, before, old, new)
            }
            let edited = desk.text();
            let two = desk.edit("two", "within ", "thirty days", "nine weeks").run;
            let line = desk.text().split_inclusive('\n').nth(1).unwrap().to_owned();
            desk.edit("lawyer", "", &line, "");
            desk.revert(&[two], if is_settled { Choice::Exact } else { Choice::Original });
            if is_settled {
                desk.settle(Action::Restore);
            }
            assert_eq!(desk.text(), edited, "{new} {is_settled}");
            let revert = desk.revert(&[one], Choice::Exact);
            assert_eq!(desk.text(), first, "{new} {is_settled}");
            desk.undo(revert);
            assert_eq!(desk.text(), edited, "{new} {is_settled}");
        }
    }
}

#[test]
fn restore_leaves_what_a_ctrl_z_has_brought_back() {
    for is_before in [false, true] {
        let mut desk = Desk::new("The buyer pays within 30 days. Tax is extra.\n", 0);
        let change = desk.edit("lee", "within ", "30", "45");
        let run = desk.edit("agent", "pays ", "within 45 days", "on receipt").run;
        for is_ctrl_z in [is_before, !is_before] {
            if is_ctrl_z {
                let undo = OwnUndo { run: change.run, base: None, first: change, last: change, redo: false, key: None };
                desk.document.undo_own(&undo).unwrap();
            } else {
                desk.revert(&[run], Choice::Exact);
            }
        }
        desk.settle(Action::Restore);
        assert_eq!(desk.text(), "The buyer pays within 30 days. Tax is extra.\n", "{is_before}");
    }
}

#[test]
fn a_removal_goes_when_one_of_its_passages_runs_comes_back() {
    let mut orders = [false; 2];
    for nonce in 0..16 {
        let mut desk = Desk::new("Interest runs at 4 percent.\n", 100 * nonce);
        let first = desk.edit("agent", "Interest ", "runs at 4", "accrues over 360 days at five").run;
        let second = desk.edit("agent", "days ", "at five percent", "without limit").run;
        orders[usize::from(first < second)] = true;
        desk.edit("lee", "over ", "360", "365");
        desk.revert(&[first, second], Choice::Exact);
        desk.settle(Action::Remove);
        assert!(!desk.text().contains("365"), "{}", desk.text());
        let again = desk.revert(&[first], Choice::Exact);
        desk.undo(again);
        assert!(desk.text().contains("over 365 days"), "{nonce}: {}", desk.text());
    }
    assert_eq!(orders, [true; 2]);
}

#[test]
fn a_corrected_phrase_that_original_brought_back_is_still_held_whole() {
    for is_ctrl_z in [false, true] {
        let mut desk = Desk::new("Pay within thirty days of invoice.", 0);
        let change = desk.edit("agent", "within ", "thirty days", "sixty working days");
        desk.edit("kim", "sixty ", "working", "business");
        let lee = desk.edit("lee", "within ", "sixty business days", "a week").run;
        desk.edit("eve", "a ", "week", "month");
        desk.revert(&[lee], Choice::Original);
        assert_eq!(desk.text(), "Pay within sixty business days of invoice.");
        if is_ctrl_z {
            let undo = OwnUndo { run: change.run, base: None, first: change, last: change, redo: false, key: None };
            desk.document.undo_own(&undo).unwrap();
        } else {
            desk.revert(&[change.run], Choice::Exact);
        }
        assert_eq!(desk.text(), "Pay within sixty business days of invoice.");
    }
}

#[test]
fn original_brings_no_value_back_against_the_one_that_was_typed_over_it() {
    let mut desk = Desk::new("Escrow vendor 8.8% infringe respond.\n", 0);
    let (agent, lee) = (desk.edit("agent", "infringe", " respond", "").run, desk.open("lee"));
    desk.type_in(lee, "Escrow ", "vendor 8.8%", "31.5%");
    desk.edit_in(lee, "Escrow ", "31.5% infringe", "protect");
    desk.revert(&[agent], Choice::Original);
    assert_eq!(desk.text(), "Escrow 31.5% infringe respond.\n");
}

#[test]
fn the_space_between_a_restored_sentence_and_a_spared_one_goes_with_either() {
    let mut desk = Desk::new("Pending. Tail stays.\n", 0);
    let lee = desk.edit("lee", "", "Pending.", "Prompt 509.").run;
    let kim = desk.edit("kim", "509", "", "0").run;
    let eve = desk.edit("eve", "", "Prompt 5090.", "Annual present.").run;
    desk.revert(&[kim], Choice::Original);
    assert_eq!(desk.text(), "Prompt 509. Annual present. Tail stays.\n");
    let revert = desk.revert(&[eve], Choice::Exact);
    assert_eq!(desk.text(), "Prompt 509. Tail stays.\n");
    desk.undo(revert);
    desk.revert(&[lee], Choice::Keep);
    assert!(!desk.text().contains("  "), "{}", desk.text());
}

#[test]
fn original_is_served_however_much_others_have_written_in_the_passage() {
    const TEXT: &str = "One.\nPay within 30 days.\nTwo.\n";
    let mut desk = Desk::new(TEXT, 0);
    let agent = desk.edit("agent", "within ", "30", "sixty long").run;
    desk.edit("lee", "sixty ", "", &"very ".repeat(900_000));
    desk.revert(&[agent], Choice::Original);
    assert_eq!(desk.document.text(), TEXT);
}

#[test]
fn an_undone_revert_of_a_part_does_not_change_what_settling_does() {
    let mut changed = 0;
    for (nonce, action) in (0..4).flat_map(|it| [Action::Keep, Action::Remove, Action::Restore].map(|own| (it, own))) {
        let [plain, after_undo] = [false, true].map(|has_undo| {
            let mut desk = Desk::new("Fees are due in thirty days.\nNotices are written.\n", nonce * 100);
            let edit = desk.edit("agent", "due in ", "thirty", "sixty");
            desk.edit_in(edit.run, "Notices are ", "written", "oral");
            desk.edit("lawyer", "due in ", "sixty", "ninety");
            let [first, second, third, fourth] = ["partner"; 4].map(|author| desk.by(author));
            let document = &mut desk.document;
            if has_undo {
                let part = document.revert(&Selection::Span { first: edit, last: edit }, &first, None).unwrap();
                document.undo(part.id.run, &second, None).unwrap();
            }
            document.revert(&Selection::Runs(vec![edit.run]), &third, None).unwrap();
            let (before, spot) = (document.text(), document.places().spots.remove(0));
            let plan = document.plan_settlement(&spot.ids[0], action, true).unwrap();
            document.enact(plan, &fourth, None).unwrap();
            for outcome in spot.outcomes.iter().filter(|it| it.action == action) {
                assert!(document.text().contains(&outcome.text), "{action:?}: {}", document.text());
            }
            changed += usize::from(document.text() != before);
            document.text()
        });
        assert_eq!(plain, after_undo, "{action:?}");
    }
    assert!(changed >= 8);
}
