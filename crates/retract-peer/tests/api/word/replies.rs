use super::*;
use crate::support::CONTRACT;

impl Desk {
    fn receive(&self, file: &File, mut request: Value) -> Reply {
        (request["docx"], request["from"]) = (json!(encoded(file)), json!("Acme"));
        self.post("imports", request)
    }
}

#[test]
fn their_tracked_and_silent_changes_are_taken_back_and_our_later_work_stays() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    ada.replace("30", "45");
    let sent = ada.export(json!({"to": "Acme", "since": "original"}));
    ada.replace("end it", "end it at once");
    let ours = ada.numbered();
    let tracked = [del("Kim", "Either party"), ins("Kim", "Acme"), run(" may end it.")].concat();
    let theirs = sent
        .replace(MAIN, &run("Either party may end it."), &tracked)
        .replace(MAIN, "one year", "ten years")
        .replace(MAIN, "</w:tbl>", &(row(&["Travel", "At cost"]) + "</w:tbl>"));

    let seen = ada.receive(&theirs, json!({"dry_run": true})).ok();
    assert_eq!((list(&seen["hunks"]).is_empty(), ada.numbered()), (false, ours.clone()));
    let taken = ada.receive(&theirs, json!({})).status(201);
    assert_eq!(column(&taken["runs"], "outside"), json!(["Acme", "Kim"]));
    assert_eq!((&taken["runs"][0]["untracked"], column(&taken["not_applied"], "kind")), (&json!(true), json!(["row"])));
    assert_eq!(ada.numbered(), ours.replace("one year", "ten years").replace("Either party", "Acme"));
    assert!(!string(&ada.get("?at=received")["text"]).contains("at once"));
    assert!(list(&ada.warnings(None)).contains(&json!("not_applied")));

    cluster.settled_text(&ada.doc);
    let again = ada.of(cluster.person(2, "Ben")).receive(&theirs, json!({})).status(201);
    assert_eq!((&again["repeated"], column(&again["runs"], "run")), (&json!(true), column(&taken["runs"], "run")));
    list(&taken["runs"]).iter().for_each(|run| ada.revert(&string(&run["run"])));
    assert_eq!(ada.numbered(), ours);
}

#[test]
fn a_base_is_never_guessed() {
    let cluster = Cluster::start(3);
    let [ada, other] = [(); 2].map(|()| Desk::open(&cluster, &contract(), None).0);
    let sent = ada.export(json!({"to": "Acme"}));
    assert_eq!(ada.receive(&sent, json!({})).status(201)["runs"], json!([]));
    let first = sent.replace(MAIN, "one year", "two years");
    ada.receive(&first, json!({})).status(201);
    let second = first.replace(MAIN, "Ten", "Six");
    for file in [&contract(), &other.export(json!({"to": "Acme"})), &second] {
        let refusal = ada.receive(file, json!({})).refused(409, "unknown_base");
        assert_eq!(list(&refusal["candidates"]).len(), 4, "{refusal}");
    }
    ada.receive(&second, json!({"base": "received"})).status(201);
    assert_eq!(ada.numbered(), NUMBERED.replace("one year", "two years").replace("Ten", "Six"));
}

#[test]
fn their_new_paragraph_keeps_its_level_and_their_comments_come_once() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    ada.post("comments", json!({"find": "30", "text": "As agreed.", "shared": true})).status(201);
    let commented = format!(
        r#"<w:commentRangeStart w:id="900"/>{}<w:commentRangeEnd w:id="900"/><w:r><w:commentReference w:id="900"/></w:r>"#,
        run("Law")
    );
    let theirs =
        ada.export(json!({"to": "Acme"})).replace(MAIN, "<w:tbl>", &(item(1, 0, &commented) + "<w:tbl>")).replace(
            "word/comments.xml",
            "</w:comments>",
            &format!("<w:comment {}>{}</w:comment></w:comments>", by("Kim"), p("Ours.")),
        );
    assert_eq!(ada.receive(&theirs, json!({})).status(201)["comments"], 1);
    assert_eq!(ada.numbered(), NUMBERED.replace("Item", "3. Law\nItem"));
    let threads = ada.get("/comments")["comments"].take();
    assert_eq!(["outside", "shared"].map(|it| column(&threads, it)), [json!([null, "Kim"]), json!([true, true])]);
}

#[test]
fn markdown_goes_out_and_comes_back_with_its_marks() {
    let cluster = Cluster::start(3);
    let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document(CONTRACT) };
    let sent = ada.export(json!({"to": "Acme"}));
    assert!(!sent.text(MAIN).contains('#'));
    ada.receive(&sent.replace(MAIN, "England", "France"), json!({})).status(201);
    assert_eq!(cluster.settled_text(&ada.doc), CONTRACT.replace("England", "France"));
}
