//! Names that differ only in how their letters are encoded, and the names of clauses within one request.

use retract_peer::access::{Kind, new_claims};

use super::*;

const COMPOSED: &str = "Müller";
const DECOMPOSED: &str = "Mu\u{308}ller";

#[test]
fn a_party_and_a_version_are_found_in_either_encoding() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), Some(DECOMPOSED));
    ada.replace("30 days", "45 days");
    let trial = |to: &str| ada.post("exports", json!({"to": to, "since": "original", "dry_run": true})).ok();
    assert_eq!((&trial("MÜLLER")["stripped"], &trial(COMPOSED)["warnings"]), (&json!(null), &json!([])));
    assert_eq!(trial("Muller")["stripped"], true);

    ada.post("versions", json!({"name": DECOMPOSED})).status(201);
    assert_eq!(ada.get("?at=name:M%C3%BCller")["text"], ada.get("")["text"]);
    ada.post("versions", json!({"name": COMPOSED})).refused(409, "conflict");
}

#[test]
fn a_files_author_has_one_run_in_either_encoding() {
    let file = File::new(&[p(&ins(COMPOSED, "One.")), p(&ins(DECOMPOSED, "Two."))].concat());
    assert_eq!(list(&Desk::open(&Cluster::start(3), &file, None).1["runs"]).len(), 1);
}

#[test]
fn an_author_is_taken_back_and_shut_out_in_either_encoding_and_a_look_alike_gains_nothing() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let [writer, twin, other] = [DECOMPOSED, COMPOSED, "Muller"].map(|name| ada.of(cluster.person(0, name)));
    writer.replace("30 days", "45 days");
    assert_eq!(list(&ada.get("/runs?author=M%C3%BCller")["runs"]).len(), 1);
    let sweep = ada.client.post("/v1/sweeps", json!({"author": COMPOSED, "dry_run": true})).ok();
    assert_eq!(list(&sweep["docs"]).len(), 1);
    ada.of(cluster.claiming(0, &new_claims("Muller", Kind::Agent)))
        .post("reverts", json!({"author": COMPOSED}))
        .refused(403, "forbidden");
    assert!(ada.post("reverts", json!({"author": COMPOSED})).code < 300);
    assert_eq!(ada.numbered(), NUMBERED);

    ada.post("share", json!({"authors": [DECOMPOSED]})).ok();
    twin.client.get(&ada.doc).ok();
    other.client.get(&ada.doc).refused(403, "forbidden");
    assert_eq!(ada.post("share", json!({"remove": [COMPOSED]})).ok()["authors"], json!(["Ada"]));
    for gone in [writer, twin] {
        gone.client.get(&ada.doc).refused(403, "forbidden");
    }
}

#[test]
fn an_item_of_a_list_of_ones_keeps_its_name_throughout_a_request() {
    let cluster = Cluster::start(3);
    let text =
        "1. Offers lapse.\n1. Pay in 30 days.\n   1. Or in 30 weeks.\n1. Quit in 30 days.\n1. Mend in 30 days.\n";
    let attempt = |first: Value, second: Value| {
        let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(text) };
        let request = json!({"base": ada.client.version(&ada.doc), "edits": [first, second]});
        (ada.post("edits", request).code, string(&ada.get("")["text"]))
    };
    let change = |clause: &str| json!({"clause": clause, "find": "30 days", "replace": "45 days"});
    let deletion = json!({"find": "1. Offers lapse.\n", "replace": ""});
    for first in [
        deletion.clone(),
        json!({"clause": "1", "text": "", "read": {"at": 0, "len": 16}}),
        json!({"find": "Offers lapse.\n1. Pay", "replace": "Pay"}),
        json!({"find": "Pay in", "replace": "Talk for 30 days.\n1. Pay in"}),
        json!({"move": {"clause": "4"}, "before": {"clause": "1"}}),
    ] {
        let (code, now) = attempt(first.clone(), change("2"));
        assert!(code == 200 && now.contains("Pay in 45 days"), "{first} gave {code} {now}");
    }
    assert!(attempt(deletion.clone(), json!({"clause": "2(1)", "find": "30", "replace": "9"})).1.contains("9 weeks"));
    assert_eq!(attempt(deletion, change("1")), (404, text.to_owned()));
    // As where the numbers are typed, a new clause renumbers at once.
    assert!(attempt(json!({"add_clause": {"text": "New.", "after": "1"}}), change("3")).1.contains("Pay in 45 days"));
}
