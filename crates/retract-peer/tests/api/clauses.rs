//! New clauses and renumbering. The rules are tested in `retract-prose`.

use serde_json::json;

use crate::support::{Cluster, column};

const TERMS: &str = "1. Fees. See Section 3.\n\n2. Term. One year.\n\n3. Law. Section 2 of the Act applies.\n";

#[test]
fn a_new_clause_is_one_change_with_its_numbers_and_citations() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(TERMS), cluster.person(0, "ada"));
    let edits = [("Tax. Add it.", "1"), ("Audit. Yearly.", "2")]
        .map(|(text, after)| json!({"add_clause": {"text": text, "after": after}}));
    let request = json!({"edits": edits, "run": ada.open_run(&doc), "base": ada.version(&doc)});
    let [first, again] =
        [0, 1].map(|peer| cluster.person(peer, "ada").post(&format!("{doc}/edits"), request.clone()).ok());
    let text = "1. Fees. See Section 5.\n\n2. Tax. Add it.\n\n3. Audit. Yearly.\n\n4. Term. One year.\n\n5. Law. Section 2 of the Act applies.\n";
    assert_eq!((cluster.settled_text(&doc).as_str(), &again["warnings"]), (text, &first["warnings"]));
    assert_eq!(
        ["kind", "at"].map(|it| column(&first["warnings"], it)),
        [json!(["typed_reference"]), json!([text.find("Section 2")])]
    );
    ada.revert(&doc, json!({"run": first["run"]})).ok();
    assert_eq!(cluster.settled_text(&doc), TERMS);
}

#[test]
fn a_clause_from_an_old_base_is_numbered_in_the_present_and_a_gap_is_refused() {
    let cluster = Cluster::start(3);
    let (doc, ada, ben) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.person(0, "ben"));
    let (edits, base) = (format!("{doc}/edits"), ada.version(&doc));
    let add =
        |text: &str, after: &str| json!({"base": base, "edits": [{"add_clause": {"text": text, "after": after}}]});
    ada.post(&edits, add("Tax. Add it.", "Fees")).ok();
    ben.post(&edits, add("Audit. Yearly.", "2")).refused(409, "conflict");
    assert_eq!(ben.post(&edits, add("Audit. Yearly.", "Law")).ok()["adjusted"], true);
    assert!(cluster.settled_text(&doc).ends_with("4. Law. Section 2 of the Act applies.\n\n5. Audit. Yearly.\n"));

    let deletion = json!({"base": ada.version(&doc), "renumber": true, "edits": [{"clause": "Tax", "text": ""}]});
    ada.post(&edits, deletion).ok();
    assert!(cluster.settled_text(&doc).starts_with("1. Fees. See Section 3."));
    ada.replace(&doc, None, "4. Audit", "5. Audit").ok();
    ada.post(&edits, json!({"edits": [{"add_clause": {"text": "Tax.", "after": "1"}}]})).refused(409, "ambiguous");
}
