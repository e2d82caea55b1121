//! Search across documents.

use serde_json::{Value, json};

use crate::playbooks::TERMS;
use crate::queue::paged;
use crate::support::{Client, Cluster, column, eventually, list};

/// Until the phrase is found in these documents, in this order, and by every server's index.
fn await_found(client: &Client, phrase: &str, docs: &[&String]) -> Value {
    let ids = Value::from_iter(docs.iter().map(|doc| &doc[9..]));
    eventually(&format!("{phrase:?} is found in {ids}"), || {
        let found = client.get(&format!("/v1/search?q={phrase}")).ok();
        (column(&found["docs"], "id") == ids && found["unreachable"] == json!([])).then_some(found)
    })
}

/// More than a server proposes without its index.
fn many(cluster: &Cluster) -> Vec<String> {
    (0..30).map(|number| cluster.document(&format!("{TERMS}\nLot {} is {number}.\n", number % 3))).collect()
}

#[test]
fn a_phrase_is_found_as_in_a_document_and_never_in_deleted_words_or_for_another() {
    let cluster = Cluster::start(4);
    let (doc, ada, ben) = (cluster.document(TERMS), cluster.person(0, "ada"), cluster.person(3, "ben"));
    let other = cluster.document("Pay in 130 days, or in 1.30 days.");
    let found = await_found(&ben, "30%20DAYS&unit=utf16", &[&doc]);
    let own = ben.get(&format!("{doc}/search?q=30%20DAYS&unit=utf16")).ok();
    assert_eq!(json!([found["docs"][0]["matches"], found["docs"][0]["total"]]), json!([own["matches"], 3]));
    await_found(&ben, "days'%20notice", &[&doc]);
    ada.replace(&doc, None, "in writing", "by pigeon").ok();
    cluster.settled_text(&doc);
    assert_eq!(ben.get("/v1/search?q=writing").ok()["docs"], json!([]));
    await_found(&ben, "by%20pigeon", &[&doc]);
    ada.post(&format!("{doc}/share"), json!({"authors": ["ada", "clerk"]})).ok();
    assert_eq!(column(&ben.get("/v1/search?q=pay%20in").ok()["docs"], "id"), json!([other[9..]]));
    await_found(&ada, "pay%20in", &[&doc, &other]);
    for bad in ["", "q=", "q=%20--", "q=a&cursor=x", "q=a&limit=0", "q=a&matter=%20"] {
        ben.get(&format!("/v1/search?{bad}")).refused(400, "bad_request");
    }
}

#[test]
fn pages_have_each_document_once_while_they_are_edited_and_a_machine_is_dead() {
    let mut cluster = Cluster::start(4);
    let (mut docs, ada) = (many(&cluster), cluster.person(0, "ada"));
    docs.reverse();
    await_found(&ada, "reminder", &Vec::from_iter(&docs));
    assert_eq!(paged(&ada, "/v1/search?q=lot%201&limit=3", "docs").len(), 10);
    let first = ada.get("/v1/search?q=reminder&limit=7").ok();
    ada.replace(&docs[20], None, "Fees", "Price").ok();
    cluster.stop(3);
    let rest = ada.get(&format!("/v1/search?q=reminder&cursor={}", first["next"].as_str().unwrap())).ok();
    assert_eq!(json!([rest["whole"], list(&rest["unreachable"]).len()]), json!([true, 1]));
    let both = json!([list(&first["docs"]), list(&rest["docs"])].concat());
    assert_eq!(column(&both, "id"), Value::from_iter(docs.iter().map(|doc| &doc[9..])));
}

#[test]
fn a_text_that_is_too_long_to_index_is_still_searched() {
    let mut cluster = Cluster::start(1);
    let text = format!("{}Lot 7 is sold.", "The fee is due.\n".repeat(130_000));
    cluster.person(0, "ada").post("/v1/docs", json!({"text": text, "wait_ms": 0})).status(202);
    // After a start, an answer is whole only once the index has every document.
    cluster.restart(0, || ());
    for (phrase, count) in [("is%20sold", 1), ("is%20let", 0)] {
        let search = || cluster.person(0, "ada").get(&format!("/v1/search?q={phrase}")).body;
        let found = eventually("the answer is whole", || Some(search()).filter(|it| it["whole"] == true));
        assert_eq!(found["docs"].as_array().unwrap().len(), count, "{phrase}");
    }
}

#[test]
fn a_damaged_or_missing_index_is_made_anew() {
    let mut cluster = Cluster::start(1);
    let ada = cluster.person(0, "ada");
    let create = |number| ada.post("/v1/docs", json!({"text": format!("Lot {number} is sold."), "wait_ms": 0}));
    (0..30).for_each(|number| _ = create(number).status(202));
    let folder = cluster.folder(0).join("search");
    let files = || std::fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    let flip = || {
        for file in files().filter(|it| it.extension().is_some_and(|it| it == "pos" || it == "term")) {
            let mut bytes = std::fs::read(&file).unwrap();
            // A segment that was being written at the stop is still empty.
            bytes.get_mut(3).into_iter().for_each(|byte| *byte ^= 1);
            std::fs::write(file, bytes).unwrap();
        }
    };
    let cut = || files().for_each(|file| _ = std::fs::write(file, "x"));
    let remove = || std::fs::remove_dir_all(&folder).unwrap();
    let await_all = |cluster: &Cluster| {
        let found = || cluster.person(0, "ada").get("/v1/search?q=is%20sold").body;
        eventually("all are found", || found()["docs"].as_array().filter(|all| all.len() == 30).map(drop));
    };
    // A search also finds what is not yet indexed, so that does not show that there is an index to damage.
    let await_stored = || {
        eventually("all are in the index", || {
            let meta: Value = serde_json::from_slice(&std::fs::read(folder.join("meta.json")).ok()?).ok()?;
            let stored: u64 = list(&meta["segments"]).iter().filter_map(|it| it["max_doc"].as_u64()).sum();
            (stored >= 30).then_some(())
        })
    };
    for damage in [&flip as &dyn Fn(), &cut, &remove] {
        await_all(&cluster);
        await_stored();
        cluster.restart(0, damage);
    }
    await_all(&cluster);
    await_stored();
    cut();
    await_all(&cluster);
}
