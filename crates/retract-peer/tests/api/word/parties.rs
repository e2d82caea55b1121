//! A sender that is named after the import, and what both sides add at one place.

use retract_peer::Level;

use super::*;

fn theirs() -> File {
    let remarked = r#"<w:commentRangeStart w:id="900"/>@<w:commentRangeEnd w:id="900"/><w:r><w:commentReference w:id="900"/></w:r>"#;
    let body = p(&[run("Pay in "), del("Kim", "30"), ins("Kim", "45"), remarked.replace('@', &run(" days."))].concat());
    File::new(&body).part("comments", &format!("<w:comment {}>{}</w:comment>", by("Kim"), p("Agreed?")))
}

/// All that depends on who sent the first file.
fn dealings(ada: &Desk) -> Value {
    let to = |party: &str, since: Option<&str>| {
        let request = json!({"to": party, "since": since, "dry_run": true});
        let trial = ada.post("exports", request).ok();
        json!([trial["stripped"], column(&trial["warnings"], "kind")])
    };
    let versions = ada.get("/versions")["versions"].take();
    json!({
        "exports": [to("ACME", Some("original")), to("Acme", Some("received")), to("Bolt", None)],
        "received": ada.get("?at=received")["text"],
        "versions": [column(&versions, "name"), column(&versions, "from")],
        "shared": column(&ada.get("/comments")["comments"], "shared"),
    })
}

#[test]
fn a_sender_that_is_named_later_counts_as_one_named_at_the_import() {
    let cluster = Cluster::start(3);
    let [(early, _), (late, _)] = [Some("Acme"), None].map(|from| Desk::open(&cluster, &theirs(), from));
    for ada in [&early, &late] {
        ada.replace("Pay", "Remit");
        ada.post("versions", json!({"name": "Ours"})).status(201);
    }
    assert_eq!(late.post("exports", json!({"to": "Acme", "dry_run": true})).ok()["stripped"], true);
    late.of(cluster.agent(0)).post("sender", json!({"from": "Acme"})).refused(403, "forbidden");
    early.post("sender", json!({"from": "Bolt"})).refused(409, "conflict");
    for from in ["Bolt", "Acme"] {
        late.post("sender", json!({"from": from})).ok();
    }
    assert_eq!(dealings(&late), dealings(&early));
    assert!(late.export(json!({"to": "Acme"})).text("word/comments.xml").contains("Agreed?"));
}

#[test]
fn naming_the_sender_leaves_their_reply_the_last_that_was_received() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let reply = ada.export(json!({"to": "Acme"})).replace(MAIN, "one year", "ten years");
    ada.post("imports", json!({"docx": encoded(&reply), "from": "Acme"})).status(201);
    ada.post("sender", json!({"from": "Acme"})).ok();
    assert!(string(&ada.get("?at=received")["text"]).contains("ten years"));

    let text = Desk { client: cluster.person(0, "Ada"), doc: cluster.document("Pay.") };
    text.post("sender", json!({"from": "Acme"})).refused(400, "bad_request");
    let mixed = Cluster::at_level(3, Level::SECOND);
    Desk::open(&mixed, &contract(), None).0.post("sender", json!({"from": "Acme"})).refused(409, "conflict");
}

/// The text once both have written `new` for `old`, and the import's warnings. Either run can be taken back alone.
fn merged(cluster: &Cluster, ours: [&str; 2], theirs: [&str; 2], first: usize) -> (String, String) {
    const FIRST: &str = "Give notice in 30 days.\nPay.\n";
    let (ada, _) = Desk::open(cluster, &File::new(&String::from_iter(FIRST.lines().map(p))), None);
    let paragraphs = theirs[1].replace('\n', r#"</w:t></w:r></w:p><w:p><w:r><w:t xml:space="preserve">"#);
    let reply = ada.export(json!({"to": "Acme"})).replace(MAIN, theirs[0], &paragraphs);
    let own = ada.replace(ours[0], ours[1]);
    let taken = ada.post("imports", json!({"docx": encoded(&reply), "from": "Acme"})).status(201);
    let (text, runs) = (string(&ada.get("")["text"]), [own, string(&taken["runs"][0]["run"])]);
    ada.revert(&runs[first]);
    let [old, new] = [theirs, ours][first];
    assert_eq!(ada.get("")["text"], FIRST.replace(old, new), "{text}");
    ada.revert(&runs[1 - first]);
    assert_eq!(ada.get("")["text"], FIRST, "{text}");
    (text, taken["warnings"].to_string())
}

/// Which of two additions comes first is left to chance, so each case is played several times.
#[test]
fn additions_that_overlap_are_joined_and_others_that_share_words_are_marked() {
    let cluster = Cluster::start(3);
    let joined = "Give prior written and signed notice in 30 days.\nPay.\n";
    for (one, other, wanted) in [
        (["notice", "prior written notice"], ["notice", "written and signed notice"], Some(joined)),
        (["Give", "Give prior written"], ["notice", "written and signed notice"], Some(joined)),
        (["notice", "prior written notice"], ["Give", "Give written and signed"], Some(joined)),
        (
            ["days.", "days of the first invoice."],
            ["days.", "days the first invoice allows."],
            Some("Give notice in 30 days of the first invoice allows.\nPay.\n"),
        ),
        (
            ["days.", "days.\nSign.\nDate."],
            ["days.", "days.\nDate.\nSeal."],
            Some("Give notice in 30 days.\nSign.\nDate.\nSeal.\nPay.\n"),
        ),
        (["notice", "a short written notice"], ["notice", "a long written notice"], None),
        (["notice", "prior written notice"], ["notice", "prior oral notice"], None),
        (["days.", "days.\nSign each page."], ["days.", "days.\nSign the last page."], None),
    ] {
        for (ours, theirs, first) in (0..8).map(|n| if n < 4 { (one, other, n % 2) } else { (other, one, n % 2) }) {
            let (text, warnings) = merged(&cluster, ours, theirs, first);
            assert!(wanted.is_none_or(|it| it == text), "{ours:?} and {theirs:?} give {text:?}");
            assert!(warnings.contains("Both you and Acme"), "{ours:?} and {theirs:?} give {text:?} and {warnings}");
        }
    }
}

#[test]
fn a_redline_for_nobody_has_crossed_out_words_only_of_the_party_whose_version_it_is_against() {
    let cluster = Cluster::start(3);
    let theirs = File::new(&p(&[run("Pay in 30 days"), ins("Kim", &del("Lou", " or never")), run(".")].concat()));
    let (ada, _) = Desk::open(&cluster, &theirs, Some("Acme"));
    let first = ada.client.version(&ada.doc);
    let has_them = |to: Option<&str>| ada.export(json!({"since": first, "to": to})).text(MAIN).contains("never");
    assert!(has_them(None));
    ada.export(json!({"to": "Bank"}));
    assert_eq!([None, Some("Bank"), Some("Acme")].map(has_them), [false, false, true]);
}
