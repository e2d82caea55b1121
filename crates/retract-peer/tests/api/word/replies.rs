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
    let sent = ada.export(json!({"to": "Acme", "since": "original", "confirm": true}));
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
fn taking_back_a_counter_offer_leaves_the_offer_that_it_replaced() {
    let cluster = Cluster::start(3);
    let file = |offer: &str| File::new(&p(&(run("Pay within ") + offer + &run(" days."))));
    let offer = |days: &str| file(&(del("Kim", "30") + &ins("Kim", days)));
    // They reject our 45, or retype their own 90.
    for (sent, earlier) in [(file(&run("45")), &[("Acme", 45), ("Kim", 30)][..]), (offer("90"), &[("Kim", 90)])] {
        let (ada, _) = Desk::open(&cluster, &sent, None);
        ada.export(json!({"to": "Acme"}));
        let taken = ada.receive(&offer("20"), json!({"base": "sent"})).status(201);
        assert_eq!((ada.numbered().as_str(), list(&taken["runs"]).len()), ("Pay within 20 days.\n", earlier.len()));
        for (run, (name, days)) in list(&taken["runs"]).iter().zip(earlier).rev() {
            ada.revert(&string(&run["run"]));
            assert_eq!((&run["outside"], ada.numbered()), (&json!(name), format!("Pay within {days} days.\n")));
        }
    }
}

#[test]
fn taking_back_an_offer_that_they_have_replaced_leaves_theirs_alone() {
    let cluster = Cluster::start(3);
    let file = |offer: String| File::new(&p(&(run("Pay within ") + &del("Lee", "30") + &offer + &run(" days."))));
    let (ada, made) = Desk::open(&cluster, &file(ins("Lee", "45")), None);
    ada.export(json!({"to": "Acme"}));
    let theirs = file(ins("Lee", &del("Kim", "45")) + &ins("Kim", "40"));
    let taken = ada.receive(&theirs, json!({"base": "sent"})).status(201);
    for (import, days) in [(made, 40), (taken, 30)] {
        ada.revert(&string(&import["runs"][0]["run"]));
        assert_eq!(ada.numbered(), format!("Pay within {days} days.\n"));
    }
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
    for base in [json!(null), json!("sent"), json!("original")] {
        let refusal =
            ada.receive(&other.export(json!({"to": "Acme"})), json!({"base": base})).refused(409, "unknown_base");
        assert!(refusal["candidates"].is_null(), "{refusal}");
    }
    for file in [&contract(), &second] {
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

    let gets_it = |to: &str| ada.export(json!({"to": to})).text("word/comments.xml").contains("Ours.");
    assert_eq!(["ACME", "Client"].map(gets_it), [true, false]);
    assert_eq!(
        ada.post("exports", json!({"to": "Client", "dry_run": true})).ok()["warnings"][1]["kind"],
        "comment_left_out"
    );
    ada.post(&format!("comments/{}/share", string(&threads[1]["comment"])), json!({"shared": true})).ok();
    assert!(gets_it("Client"));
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

#[test]
fn a_counter_offer_on_a_rejected_change_of_ours_goes_back_to_their_old_words() {
    let cluster = Cluster::start(3);
    let file = |middle: &str| File::new(&p(&(run("Pay within ") + middle + &run(" days."))));
    let (ada, _) = Desk::open(&cluster, &file(&run("45")), None);
    let taken = ada.receive(&file(&(del("Kim", "30") + &ins("Kim", "20"))), json!({"base": "original"})).status(201);
    assert_eq!((ada.numbered().as_str(), &taken["warnings"]), ("Pay within 20 days.\n", &json!([])));
    assert_eq!(ada.post("reverts", json!({"run": taken["runs"][0]["run"], "dry_run": true})).ok()["hunks"], json!([]));
    for (run, text) in [(1, "Pay within 30 days.\n"), (0, "Pay within 45 days.\n")] {
        ada.revert(&string(&taken["runs"][run]["run"]));
        assert_eq!(ada.numbered(), text);
    }
}

#[test]
fn what_they_move_into_a_new_row_stays_where_it_is() {
    let cluster = Cluster::start(3);
    let rows = |order: [usize; 3]| table(&order.map(|it| row(&[["Setup", "Support", "Hosting"][it], "Ten pounds"])));
    let file = |middle: String| File::new(&(p("Fees") + &middle + &p("End.")));
    let (ada, _) = Desk::open(&cluster, &file(rows([0, 1, 2]) + &p("So:") + &p("Pay now.")), None);
    let ours = ada.numbered();
    for theirs in
        [rows([1, 0, 2]) + &p("So:") + &p("Pay now."), rows([0, 1, 2]) + &p("So:") + &table(&[row(&["Pay now."])])]
    {
        let taken = ada.receive(&file(theirs), json!({"base": "original"})).status(201);
        assert_eq!((list(&taken["not_applied"]).len(), &ada.numbered()), (1, &ours));
    }
}

#[test]
fn our_later_edit_in_a_paragraph_that_they_deleted_is_warned_of() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let theirs =
        ada.export(json!({"to": "Acme"})).replace(MAIN, &item(1, 1, &marked(1, "Late sums bear *no* interest.")), "");
    ada.replace("bear", "earn");
    assert_eq!(
        column(&ada.receive(&theirs, json!({})).status(201)["warnings"], "kind"),
        json!(["broken_reference", "unsettled_place"])
    );
    assert!(string(&ada.get("/comments")["comments"][0]["quote"]).trim().starts_with("earn"));
    assert!(list(&ada.warnings(None)).contains(&json!("not_applied")));
}

#[test]
fn words_that_both_sides_added_are_warned_of() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let mut theirs = ada.export(json!({"to": "Acme"}));
    for (old, new) in [("may end", "may not end"), ("one year.", "one year. It renews.")] {
        ada.replace(old, new);
        theirs = theirs.replace(MAIN, old, new);
    }
    let warnings = ada.receive(&theirs, json!({})).status(201)["warnings"].take();
    assert_eq!(
        column(&warnings, "kind"),
        json!(["unsettled_place", "unsettled_place"]),
        "{warnings} {}",
        ada.numbered()
    );
}

#[test]
fn a_redline_is_against_what_its_own_recipient_sent() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), Some("Acme"));
    let clients = ada.export(json!({"to": "Client"})).replace(MAIN, "Ten", "SECRET");
    let taken = ada.post("imports", json!({"docx": encoded(&clients), "from": "Client"})).status(201);
    ada.revert(&string(&taken["runs"][0]["run"]));
    let shows_it = |to: &str| ada.export(json!({"since": "received", "to": to})).text(MAIN).contains("SECRET");
    assert_eq!(["Acme", "Client"].map(shows_it), [false, true]);
    ada.post("exports", json!({"since": "received", "to": "Bank"})).refused(404, "not_found");
    let warned = ada.post("exports", json!({"since": taken["version"], "to": "Acme", "dry_run": true})).ok();
    assert_eq!(column(&warned["warnings"], "kind"), json!(["unsent_base"]));
}

#[test]
fn their_rewording_of_our_comment_is_their_answer() {
    let cluster = Cluster::start(3);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let ours = "We cannot go above 45.";
    ada.post("comments", json!({"find": "30 days", "text": ours, "shared": true})).status(201);
    let theirs = ada.export(json!({"to": "Acme"})).replace("word/comments.xml", "above 45", "above 90");
    let taken = ada.receive(&theirs, json!({})).status(201);
    assert_eq!(column(&taken["warnings"], "kind"), json!(["not_applied"]));
    // Neither a second answer with that wording nor our next file brings it again.
    ada.receive(&theirs.replace(MAIN, "one year", "two years"), json!({"base": "sent"})).status(201);
    let next = ada.export(json!({"to": "Acme"}));
    assert_eq!(ada.receive(&next, json!({})).status(201)["comments"], 0);
    let threads = ada.get("/comments")["comments"].take();
    assert_eq!((column(&threads, "text"), column(&threads[0]["replies"], "outside")), (json!([ours]), json!(["Acme"])));
    assert_eq!(next.text("word/comments.xml").matches(r#"w:author="Ada""#).count(), 1);
}

#[test]
fn an_offer_that_our_take_back_brings_again_goes_out_in_our_name() {
    let cluster = Cluster::start(3);
    let file = |old: &str, new: &str| {
        File::new(&p(&[run("Pay in "), del("Kim", old), ins("Kim", new), run(" days.")].concat()))
    };
    let (ada, _) = Desk::open(&cluster, &file("30", "60"), Some("Acme"));
    ada.export(json!({"to": "Acme"}));
    let taken = ada.receive(&file("60", "90"), json!({"base": "sent"})).status(201);
    ada.revert(&string(&taken["runs"][0]["run"]));
    let main = ada.export(json!({"to": "Acme", "since": "received"})).text(MAIN);
    let inserted = main.split_once(">60<").unwrap().0.rsplit_once("<w:ins ").unwrap().1;
    assert!(inserted.contains(r#"w:author="Ada""#), "{main}");
}

#[test]
fn a_comparison_names_whoever_kept_a_passage_and_whoever_undid_that() {
    let cluster = Cluster::start(3);
    let ada = Desk { client: cluster.person(0, "Ada"), doc: cluster.document("Pay on the invoice date.\n") };
    let [ben, cy] = ["Ben", "Cy"].map(|name| ada.of(cluster.person(0, name)));
    let run = ada.replace("the invoice date", "receipt of a correct invoice");
    ben.replace("correct", "valid");
    let revert = ada.post("reverts", json!({"run": run})).ok();
    let names = |since: &Value| {
        let hunks = ada.get(&format!("/changes?since={}", string(since)))["hunks"].take();
        let mut all = Vec::from_iter(list(&hunks).iter().map(|it| column(&it["by"], "author")));
        all.dedup();
        all
    };
    let place = format!("places/{}/settle", string(&revert["spots"][0]["ids"][0]));
    let kept = cy.post(&place, json!({"action": "keep", "whole_spot": true})).ok();
    assert_eq!(names(&revert["version"]), [json!(["Cy"])]);
    assert!(ben.post(&format!("reverts/{}/undo", string(&kept["revert"])), json!({})).code < 300);
    assert_eq!(names(&kept["version"]), [json!(["Ben"])]);
}
