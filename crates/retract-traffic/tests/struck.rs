//! Sentences that stay away because someone has deleted the paragraph of their replacement.

use retract_traffic::engine::{Choice, Edit, Request, Revert};
use retract_traffic::{Engine, Product};

const ORIGINAL: &str = "Expense cease file 80 update negotiate. Wilful survive arise fault";
const NEXT: &str = "Describe public offset qualify.\n";

/// The revert is change 5.
fn reverted(choice: Choice) -> Box<dyn Engine> {
    let (mut engine, strike) = (Product::boxed(), retract_prose::Splice { at: 0, delete: 8, insert: String::new() });
    for request in [
        Request::Create(format!("{ORIGINAL}.\n{NEXT}")),
        Request::Open { author: "agent".into(), agent: true },
        Request::Edit { run: 1, edit: Edit::Compared(format!("Comply.\n{NEXT}")) },
        Request::Open { author: "lee".into(), agent: false },
        Request::Edit { run: 3, edit: Edit::Typed(vec![strike]) },
        Request::Revert(Revert { run: 1, passage: None, choice }),
    ] {
        engine.make(0, &request).unwrap();
    }
    engine
}

#[test]
fn they_are_reported_and_original_returns_them() {
    let engine = reverted(Choice::Exact);
    assert_eq!(engine.text(0), NEXT);
    for kept in [engine.kept(0, 5).unwrap(), engine.places(0).unwrap()] {
        assert!(kept.iter().any(|it| it.text.contains(ORIGINAL)), "{kept:?}");
    }
    assert!(reverted(Choice::Original).text(0).starts_with(ORIGINAL));
}

#[test]
fn original_returns_them_as_a_paragraph() {
    assert_eq!(reverted(Choice::Original).text(0), format!("{ORIGINAL}.\n{NEXT}"));
}
