//! What a person has taken back in a Word document stays so.

use super::*;
use crate::refusals::{assert_stays_refused, assert_swap_stays_refused, new_and_moved_clauses};

#[test]
fn each_form_of_edit_stays_refused_with_automatic_or_typed_numbers() {
    let clauses = ["Fees. Pay in 30 days by cheque.", "Cap. It is low.", "Law. Ours.", "End. By notice."];
    let automatic = File::new(&clauses.map(|it| item(1, 0, it)).concat()).part("numbering", &build::clauses());
    let typed = File::new(&String::from_iter(('a'..).zip(clauses).map(|(label, it)| p(&format!("({label}) {it}")))));
    let quote = |find: &str, replace: &str| json!({"find": find, "replace": replace});
    let rewrite = |text: &str| json!({"clause": "Cap", "text": text});
    let mut edits = new_and_moved_clauses();
    edits.extend([
        (quote("30 days", "45 days"), quote("30 days", "60 days")),
        (quote(" by cheque", ""), quote("cheque", "wire")),
        (quote("Ours.", "Ours.\nNo appeal."), quote("Ours.", "Ours.\nOne appeal.")),
        (rewrite("Cap. It is high."), rewrite("Cap. It is fair.")),
    ]);
    let cluster = Cluster::start(3);
    for file in [automatic, typed] {
        assert_stays_refused(&cluster, || Desk::open(&cluster, &file, None).0.doc, &edits);
        assert_swap_stays_refused(&cluster, || Desk::open(&cluster, &file, None).0.doc);
    }
}
