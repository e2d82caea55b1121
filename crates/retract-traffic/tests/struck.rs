//! Sentences that stay away because someone has deleted the paragraph of their replacement.

use retract_traffic::Product;
use retract_traffic::engine::{Choice, Edit, Request, Revert};

const ORIGINAL: &str = "Expense cease file 80 update negotiate. Wilful survive arise fault";
const NEXT: &str = "Describe public offset qualify.\n";

#[test]
fn they_are_reported_and_original_returns_them() {
    let text = format!("{ORIGINAL}.\n{NEXT}");
    let strike = retract_prose::Splice { at: 0, delete: "Comply.\n".len(), insert: String::new() };
    for (choice, wanted) in [(Choice::Exact, NEXT), (Choice::Original, &text)] {
        let mut engine = Product::boxed();
        for request in [
            Request::Create(text.clone()),
            Request::Open { author: "agent".into(), agent: true },
            Request::Edit { run: 1, edit: Edit::Compared(format!("Comply.\n{NEXT}")) },
            Request::Open { author: "lee".into(), agent: false },
            Request::Edit { run: 3, edit: Edit::Typed(vec![strike.clone()]) },
            Request::Revert(Revert { run: 1, passage: None, choice }),
        ] {
            engine.make(0, &request).unwrap();
        }
        assert_eq!(engine.text(0), wanted);
        for kept in [engine.kept(0, 5).unwrap(), engine.places(0).unwrap()] {
            assert_eq!(kept.iter().any(|it| it.text.contains(ORIGINAL)), choice == Choice::Exact, "{kept:?}");
        }
    }
}
