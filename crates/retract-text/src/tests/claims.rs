//! A claim speaks of what a revert may do. It must not hide text that nobody deleted.

use super::replica::{created, signed, typed};
use super::splices::exactly;
use crate::{AuthorKind, Choice, Choices, Document, Edit, RunId, Selection, Signature, Splice, Step, Unit, Version};

type Plain = (usize, usize, &'static str);

fn splice((at, delete, insert): Plain) -> Splice<'static> {
    Splice { at, delete, insert }
}

impl Document {
    fn send(&mut self, run: RunId, base: Option<&Version>, steps: &[Step]) -> Version {
        self.edit(&Edit { run, base, steps, unit: Unit::Scalar, key: None }).unwrap().id.into()
    }

    /// One edit for each splice, on the newest text. Gives the last.
    fn send_each(&mut self, run: RunId, splices: &[Plain]) -> Version {
        splices.iter().map(|&one| self.send(run, None, &[Step::Typed(splice(one))])).reduce(|_, last| last).unwrap()
    }

    fn send_on(&mut self, run: RunId, base: &Version, one: Plain) -> Version {
        self.send(run, Some(base), &[Step::Typed(splice(one))])
    }
}

/// Shrunk from a random history. Its runs fork, and overwrite each other's words many times.
#[test]
fn an_insertion_hides_nothing_that_a_choice_has_brought_back() {
    insert_after_original(";the pay 1,500,", "The non- 1,500 $2. Term.\n\n30 \nshfeeal 5% non- $2");
}

/// Open bug: `original` takes scraps of a correction for a line of its own, and spares them.
#[test]
#[should_panic(expected = "what `original` leaves")]
fn original_leaves_no_scrap_of_a_correction_with_a_line_end() {
    insert_after_original("\nThe pay 1,500.", "The non- 1,500 $2. Term.\n\n30 \nshfeeal 5% non- $2");
}

fn insert_after_original(correction: &'static str, wanted: &str) {
    let sign = |author, kind, nonce| Signature { kind, time_ms: nonce * 10, ..signed(author, nonce) };
    let open = |document: &mut Document, author, kind, nonce| {
        document.open_run(&sign(author, kind, nonce), None).unwrap().id.run
    };
    let reviewer = |nonce| sign("reviewer", AuthorKind::Person, nonce);
    let document = &mut created("The non- 1,500 $2. Term.\n\n");
    let agent = open(document, "agent", AuthorKind::Agent, 1);
    let ann = open(document, "ann", AuthorKind::Person, 2);
    let early = document.send_each(ann, &[(6, 2, "")]);
    document.send_each(ann, &[(6, 0, "n"), (7, 0, "-")]);
    document.send_each(agent, &[(0, 26, "")]);
    document.send_on(ann, &early, (6, 0, "n"));
    document.send_each(agent, &[(0, 0, "Buyet"), (4, 1, ""), (4, 0, "r")]);
    document.send_each(ann, &[(0, 5, "Fees are 30 days.\n\n"), (17, 0, "\n\n")]);
    document.send(agent, None, &typed(&[(12, 0, " million"), (26, 2, "pay x"), (4, 7, "x $2")].map(splice)));
    document.send_each(agent, &[(27, 2, ""), (27, 0, "x\n")]);

    let solo = open(document, "solo17", AuthorKind::Agent, 18);
    let fork = document.send_each(solo, &[(26, 1, " "), (0, 29, ""), (0, 0, "n"), (1, 0, "on- ")]);
    document.send_on(solo, &fork, (0, 0, "5% "));
    document.send_on(solo, &fork, (5, 0, "$2"));
    let revert = document.revert(&Selection::Runs(vec![solo]), &reviewer(30), None).unwrap().id.run;

    let fork = document.send_each(ann, &[(0, 22, "Buyer shall not. "), (22, 2, ""), (22, 0, "sha")]);
    document.send_on(ann, &fork, (0, 0, "$2 "));
    let fork = document.send_on(ann, &fork, (25, 0, "l"));
    let fork = document.send_on(ann, &fork, (24, 0, "f"));
    let fork = document.send_on(ann, &fork, (25, 0, "e"));
    document.send_on(ann, &fork, (0, 0, "1,500 "));
    document.send_on(ann, &fork, (26, 0, "e"));
    document.send(agent, None, &[(25, 0, "2."), (27, 0, " shall eeal"), (38, 13, "")].map(splice).map(Step::Compared));
    document.send_each(ann, &[(0, 37, correction)]);
    document.send_each(agent, &[(12, 1, "600")]);
    document.send_each(ann, &[(13, 5, " 1. 600")]);
    document.undo(revert, &reviewer(69), None).unwrap();
    let choices = Choices { contested: Choice::Original, seen: Some(document.version()), ..Choices::default() };
    document.send_each(agent, &[(20, 0, " The 2. **.")]);
    document.send_each(ann, &[(16, 0, "30")]);
    document.revert_with(&Selection::Runs(vec![agent]), &choices, &reviewer(78), None).unwrap();
    assert_eq!(document.text(), wanted, "what `original` leaves");

    let last = open(document, "agent", AuthorKind::Agent, 111);
    document.send_each(last, &[(26, 0, "3")]);
    let rewritten = [(17, 1, "**.not 600 Term.not  1,500330"), (46, 6, ""), (46, 5, "")];
    document.send(last, None, &rewritten.map(splice).map(Step::Compared));
    let insert = "Pay the fee. The shall. The shall x.\nThe 2.. The a 600. The 1,500 million.\n";
    exactly(document, last, Splice { at: 35, delete: 0, insert });
    let withdrawn = document.history.withdrawals(document.history.find_run(last).unwrap());
    assert!(withdrawn.is_empty(), "its claims hid text, and were withdrawn");
    document.assert_invariants();
    document.revert(&Selection::Runs(vec![last]), &reviewer(116), None).unwrap();
    assert_eq!(document.text(), wanted, "what `original` leaves");
}
