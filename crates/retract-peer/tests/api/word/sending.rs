use super::*;
use crate::support::CONTRACT;

#[test]
fn nothing_internal_leaves_with_a_word_or_a_text_document() {
    let cluster = Cluster::start(3);
    let text = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(CONTRACT) };
    for ada in [Desk::open(&cluster, &contract(), None).0, text] {
        let agent = ada.of(cluster.agent(0));
        ada.revert(&agent.replace("one year", "SECRET years"));
        ada.replace("Either", "SECRET");
        ada.post("versions", json!({"name": "SECRET"})).status(201);
        ada.replace("SECRET", "Each");
        agent.replace("30", "45");
        let comment = |text: &str, shared: bool| json!({"find": "45", "text": text, "shared": shared});
        ada.post("comments", comment("SECRET", false)).status(201);
        let thread = string(&ada.post("comments", comment("As agreed.", true)).status(201)["comment"]);
        ada.post(&format!("comments/{thread}/replies"), json!({"text": "SECRET"})).status(201);
        assert_eq!(ada.warnings(Some("original")), json!(["unreviewed_run", "unsent_base"]));

        for (request, has_comment) in [
            (json!({"to": "SECRET"}), true),
            (json!({"since": "original"}), true),
            (json!({"since": "original", "comments": "none"}), false),
        ] {
            let file = ada.export(request.clone());
            let all = String::from_iter(file.0.keys().map(|part| file.text(part)));
            assert!(!["SECRET", "drafter", "Redraft"].iter().any(|word| all.contains(word)), "{request}: {all}");
            assert_eq!(all.contains("As agreed."), has_comment);
        }
        assert!(agent.export(json!({"since": "original"})).text(MAIN).contains(r#"w:author="Author""#));
    }
}

#[test]
fn only_a_person_sends_and_a_retry_gives_the_same_file() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    ada.of(cluster.agent(0)).post("exports", json!({"to": "Acme"})).refused(403, "forbidden");
    assert!(ada.post("exports", json!({"to": "Acme", "dry_run": true})).ok()["docx"].is_null());
    assert_eq!(ada.get("/versions")["versions"], json!([]));

    ada.export(json!({"to": "Acme"}));
    ada.replace("30", "45");
    let request = json!({"to": "Acme", "since": "sent", "key": "once"});
    let sent = ada.export(request.clone());
    ada.replace("45", "60");
    cluster.settled_text(&ada.doc);
    assert_eq!(ada.of(cluster.person(1, "Ada")).export(request), sent);
    assert!(sent.text(MAIN).contains("<w:ins ") && string(&ada.get("?at=sent")["text"]).contains("45"));
}
