//! What becomes of a choice or a settlement when other edits at its place are taken back or brought back.

use retract_text::{
    Action, AuthorKind, ChangeId, Choice, Choices, Document, Edit, KeptKind, OwnUndo, RunId, Selection, Signature,
    Splice, Step, Unit,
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
        let at = self.text().find(&format!("{before}{old}")).unwrap() + before.len();
        let (signature, steps) = (self.by(author), &[Step::Typed(Splice { at, delete: old.len(), insert })]);
        let run = self.document.open_run(&signature, None).unwrap().id.run;
        self.document.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap().id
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
            let plan = self.document.plan(&spot.ids[0], action, true).unwrap();
            self.document.settle(plan, &signature, None).unwrap();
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
    ];
    for (before, old, new) in edits {
        for is_settled in [false, true] {
            let mut desk = Desk::new(&first, 0);
            let one = desk.edit("one", before, old, new).run;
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
fn a_correction_that_does_not_return_with_the_undo_of_original_is_listed() {
    for (old, new) in [("30", "90"), ("0", "9")] {
        let mut desk = Desk::new("Pay in 30 days.\n", 0);
        let run = desk.edit("agent", "in ", "30", "45").run;
        desk.edit("lee", "in ", "45", "67");
        let revert = desk.revert(&[run], Choice::Original);
        desk.edit("bob", if old == "0" { "in 3" } else { "in " }, old, new);
        let text = desk.text();
        desk.undo(revert);
        assert_eq!(desk.text(), text);
        for report in [desk.document.report(revert).unwrap(), desk.document.places()] {
            let lost = report.kept.iter().find(|it| it.text == "67").expect("Lee's number is listed");
            assert_eq!((lost.kind, &lost.by[0].0[..]), (KeptKind::NotRestored, "bob"));
            assert!(report.spots.is_empty() || report.spots.iter().any(|spot| spot.ids.contains(&lost.id)));
        }
    }
}
