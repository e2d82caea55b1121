//! Paragraphs stay under their heading or clause through a revert, or are marked.

use super::lines::{Splices, keys};
use super::replica::created;
use crate::{Document, Edit, RunId, Step, Unit, Why};

impl Document {
    /// A run that moves the first `lines` of the text to the start of `before`.
    pub(super) fn move_lines(&mut self, lines: &str, before: &str) -> RunId {
        let (run, text) = (self.start("mover"), self.text());
        let steps = &[Step::Move { at: text.find(lines).unwrap(), len: lines.len(), to: text.find(before).unwrap() }];
        self.edit(&Edit { run, base: None, steps, unit: Unit::Scalar, key: None }).unwrap();
        run
    }

    pub(super) fn run_of_splices(&mut self, author: &str, splices: &Splices) -> RunId {
        let run = self.start(author);
        splices.iter().for_each(|(at, delete, insert)| _ = self.splice(run, *at, *delete, insert));
        run
    }

    fn marked(&self, step: RunId) -> Vec<String> {
        let check = self.report(step).unwrap().check.into_iter();
        check.filter(|it| it.why == Why::Beside).map(|it| it.text).collect()
    }
}

/// The ways to add a line before the one that starts at an offset.
fn additions(at: usize, line: &str) -> [Splices; 4] {
    let [led, closed] = [format!("\n{line}"), format!("{line}\n")];
    [keys(at - 1, &led), keys(at, &closed), vec![(at - 1, 0, led)], vec![(at, 0, closed)]]
}

#[test]
fn a_new_last_line_of_a_moved_section_or_clause_goes_back_with_it() {
    let sections =
        ["# Scope\n1.1 Goods are new.\n", "# Fees\n2.1 Pay now.\n", "# Help\n3.1 Help is free.\n", "3.2 It is kind."];
    let clauses = ["1. Scope is wide.\n", "2. Fees are due.\n", "3. Help must be:\n(a) free; and\n", "(b) kind."];
    for [first, second, moved, new] in [sections, clauses] {
        for way in additions(first.len() + moved.len(), new) {
            let mut document = created(&[first, second, moved].concat());
            let mover = document.move_lines(moved, second);
            document.run_of_splices("lee", &way);
            let revert = document.take_back(mover);
            assert_eq!(document.text(), [first, second, moved, new, "\n"].concat(), "{way:?}");
            assert_eq!(document.marked(revert), [""; 0]);
        }
    }
}

#[test]
fn a_new_clause_after_a_moved_one_stays() {
    let [first, second, moved] = ["1. Scope is wide.\n", "2. Fees are due.\n", "3. Help is free.\n"];
    for way in additions(first.len() + moved.len(), "4. Staff are kind.") {
        let mut document = created(&[first, second, moved].concat());
        let mover = document.move_lines(moved, second);
        document.run_of_splices("lee", &way);
        let revert = document.take_back(mover);
        assert_eq!(document.text(), [first, "4. Staff are kind.\n", second, moved].concat(), "{way:?}");
        assert_eq!(document.marked(revert), [""; 0]);
    }
}

#[test]
fn a_paragraph_that_loses_the_clause_above_it_is_marked() {
    let mut document = created("1. Scope is wide.\n2. Fees are due.\n3. Help is free.\n");
    let mover = document.move_lines("3. Help is free.\n", "2. Fees");
    document.run_of_splices("lee", &vec![(34, 0, "\nThat is so at night too.".into())]);
    let revert = document.take_back(mover);
    assert_eq!(document.marked(revert), ["That is so at night too."]);
    let undo = document.bring_back(revert);
    assert_eq!(document.marked(undo), [""; 0]);
}

#[test]
fn clauses_that_lose_their_heading_are_marked() {
    let mut document = created("# Fees\n1.1 Pay now.\n");
    let agent = document.run_of_splices("agent", &vec![(20, 0, "# Help\n2.1 Help is free.\n".into())]);
    document.run_of_splices(
        "lee",
        &vec![(45, 0, "2.2 It is kind.\n2.3 It is prompt.\n# Law\n3.1 Ohio law applies.\n".into())],
    );
    let revert = document.take_back(agent);
    assert_eq!(document.marked(revert), ["2.2 It is kind.", "2.3 It is prompt."]);
}

#[test]
fn a_clause_that_returns_inside_lines_that_have_moved_is_marked() {
    let mut document = created("# Fees\n1.1 Pay now.\n# Help\n2.1 Help is free.\n2.2 It is kind.\n2.3 It is prompt.\n");
    let agent = document.run_of_splices("agent", &vec![(45, 16, String::new())]);
    document.move_lines("2.1 Help is free.\n2.3 It is prompt.\n", "# Help");
    let revert = document.take_back(agent);
    assert_eq!(document.marked(revert), ["2.2 It is kind."]);
}
