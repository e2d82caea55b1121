//! Plays `tests/requests.toml`, whose head explains the format.

use retract_api::{Edit, Rewrite};
use retract_text::{AuthorKind, Selection};
use serde::Deserialize;
use toml::{Table, Value};

use super::tests::by;
use super::*;
use crate::resolve::Resolver;

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    name: String,
    text: String,
    requests: Option<Vec<Vec<Edit>>>,
    renumber: bool,
    warnings: usize,
    revert: Option<String>,
    leaves: Option<String>,
    previewed: bool,
    asks: Option<Asks>,
    refused: Option<Code>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Asks {
    Rightly,
    Needlessly,
}

/// Each try, as a case of its own.
fn cases() -> Vec<Case> {
    let file: Table = include_str!("../../../../tests/requests.toml").parse().unwrap();
    let mut cases = Vec::new();
    for mut shared in file["case"].clone().try_into::<Vec<Table>>().unwrap() {
        let tries: Vec<Table> = shared.remove("tries").map_or(vec![Table::new()], |it| it.try_into().unwrap());
        for own in tries {
            let text = [&shared, &own].into_iter().filter_map(|it| it.get("text").and_then(Value::as_str)).collect();
            let fields = Table::from_iter(shared.clone().into_iter().chain(own));
            cases.push(Case { text, ..fields.try_into().unwrap() });
        }
    }
    cases
}

/// The text before and after the run.
fn sides(marked: &str) -> [String; 2] {
    let [old, new] = [["[-", "-]"], ["{+", "+}"]];
    [[old, new], [new, old]].map(|[kept, [open, close]]| {
        let rest: String = marked.split(open).map(|it| it.split_once(close).map_or(it, |(_, after)| after)).collect();
        rest.replace(kept[0], "").replace(kept[1], "")
    })
}

impl Case {
    /// Makes the run's requests, and counts the warnings of the last.
    fn write(&self, document: &mut Document, run: RunId, result: &str) -> Result<usize> {
        let whole = vec![vec![Edit::Rewrite(Rewrite { text: result.into(), ..Default::default() })]];
        let (unit, mut warnings) = (Unit::Scalar, 0);
        for edits in self.requests.as_ref().unwrap_or(&whole) {
            let resolver = Resolver::new(document.text(), unit).renumbering(self.renumber, edits);
            let resolved = resolver.go_on(edits, usize::MAX)?.resolved;
            document.edit(&retract_text::Edit { run, base: None, steps: &resolved.steps(), unit, key: None })?;
            warnings = resolved.warnings.len();
        }
        Ok(warnings)
    }

    /// The selections that the reviewer can make: one, or after a question any of the passages that it lists.
    fn selections(&self, document: &mut Document, run: RunId, clause: &str) -> Result<Vec<Vec<String>>> {
        let present = Outlined::new(String::new(), document.text());
        let found = InClause::find(&present, document.passages(run)?, clause, Unit::Scalar)?;
        if self.previewed {
            return Ok(vec![found.ids()]);
        }
        let listed = match found.unseen(String::new()) {
            Err(Failure(error)) if self.asks.is_some() => [error.selected, error.related].concat(),
            selected => return Ok(vec![selected?]),
        };
        let some =
            |bits: usize| (0..listed.len()).filter(|at| bits >> at & 1 == 1).map(|at| listed[at].clone()).collect();
        Ok((1..1 << listed.len()).map(some).collect())
    }

    fn play(&self) -> Result<()> {
        let ([first, result], mut document) = (sides(&self.text), Document::new());
        document.create(&by(AuthorKind::Person, 1), &first, &[], None)?;
        let run = document.open_run(&by(AuthorKind::Agent, 2), None)?.id.run;
        let warnings = self.write(&mut document, run, &result)?;
        assert_eq!((document.text(), warnings), (result, self.warnings), "{}", self.name);

        let Some(clause) = &self.revert else { return Ok(()) };
        let selections = self.selections(&mut document, run, clause)?;
        let without = |ids| {
            let mut copy = document.clone();
            copy.revert(&Selection::Passages { run, ids }, &by(AuthorKind::Person, 3), None).unwrap();
            copy
        };
        let wanted = self.leaves.as_ref().unwrap_or(&first);
        let right = selections.into_iter().map(without).find(|it| it.text() == *wanted);
        let mut right = right.unwrap_or_else(|| panic!("{}: no selection gives {wanted:?}", self.name));
        right.revert(&Selection::Runs(vec![run]), &by(AuthorKind::Person, 4), None)?;
        assert_eq!(right.text(), first, "{}", self.name);
        Ok(())
    }
}

#[test]
fn every_case_holds() {
    let cases = cases();
    assert!(cases.len() > 150);
    for case in cases {
        assert_eq!(case.play().err().map(|failure| failure.code()), case.refused, "{case:?}");
    }
}

#[test]
#[should_panic(expected = "it asks needlessly")]
fn no_revert_by_clause_asks_needlessly() {
    for case in cases().into_iter().filter(|it| it.asks == Some(Asks::Needlessly)) {
        assert!(Case { asks: None, ..case }.play().is_ok(), "it asks needlessly");
    }
}
