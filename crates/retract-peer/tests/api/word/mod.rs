//! Word files through the API. What is in the files themselves is tested in `retract-word`.

#[allow(dead_code)]
#[path = "../../../../retract-word/tests/files/build.rs"]
mod build;
mod editing;
mod lists;
mod names;
mod parties;
mod refusals;
mod rejections;
mod replies;
mod rewriting;
mod sending;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use build::*;
use serde_json::{Value, json};

use crate::support::{Client, Cluster, Reply, column, list, string};

const NUMBERED: &str = "1. Fees\n1.1 Pay within 30 days.\n1.2 Late sums bear *no* interest.\n2. Term\n\
    2.1 Subject to clause 1.2, it is one year.\n2.2 Either party may end it.\nItem\nPrice\nSupport\nTen pounds\nSigned by Acme\n";

fn contract() -> File {
    let body = [
        item(1, 0, &styled("<w:b/>", "Fees")),
        item(1, 1, &(run("Pay within ") + &styled("<w:i/>", "30") + &run(" days."))),
        item(1, 1, &marked(1, "Late sums bear *no* interest.")),
        item(1, 0, &styled("<w:b/>", "Term")),
        item(1, 1, &(run("Subject to clause ") + &field(r"REF _Ref1 \r", "1.2") + &run(", it is one year."))),
        item(1, 1, "Either party may end it."),
        table(&[row(&["Item", "Price"]), row(&["Support", "Ten pounds"])]),
        p(&(run("Signed by ") + &control(r#"<w:lock w:val="contentLocked"/>"#, "Acme"))),
    ];
    File::new(&body.concat()).part("numbering", &clauses())
}

fn encoded(file: &File) -> String {
    BASE64_STANDARD.encode(file.pack())
}

/// One caller's calls on one document.
struct Desk {
    client: Client,
    doc: String,
}

impl Desk {
    /// Ada's, with the reply to the import.
    fn open(cluster: &Cluster, file: &File, from: Option<&str>) -> (Self, Value) {
        let client = cluster.person(0, "Ada");
        let created =
            client.post("/v1/docs", json!({"title": "Terms", "docx": encoded(file), "from": from})).status(201);
        (Self { client, doc: format!("/v1/docs/{}", string(&created["id"])) }, created)
    }

    fn of(&self, client: Client) -> Self {
        Self { client, doc: self.doc.clone() }
    }

    #[track_caller]
    fn get(&self, call: &str) -> Value {
        self.client.get(&format!("{}{call}", self.doc)).ok()
    }

    fn post(&self, call: &str, body: Value) -> Reply {
        self.client.post(&format!("{}/{call}", self.doc), body)
    }

    fn numbered(&self) -> String {
        string(&self.get("?view=numbered")["text"])
    }

    fn at(&self, words: &str) -> usize {
        string(&self.get("")["text"]).split_once(words).unwrap().0.chars().count()
    }

    /// In a run of its own.
    fn try_edit(&self, edit: Value) -> (Reply, String) {
        let (run, base) = (self.client.open_run(&self.doc), self.client.version(&self.doc));
        let reply = self.post("edits", json!({"run": run, "base": base, "edits": [edit]}));
        self.post(&format!("runs/{run}/close"), json!({})).ok();
        (reply, run)
    }

    #[track_caller]
    fn edit(&self, edit: Value) -> String {
        let (reply, run) = self.try_edit(edit);
        reply.ok();
        run
    }

    #[track_caller]
    fn replace(&self, find: &str, replace: &str) -> String {
        self.edit(json!({"find": find, "replace": replace}))
    }

    #[track_caller]
    fn revert(&self, run: &str) {
        assert!(self.post("reverts", json!({"run": run})).code < 300);
    }

    #[track_caller]
    fn export(&self, request: Value) -> File {
        File::unpack(&BASE64_STANDARD.decode(string(&self.post("exports", request).ok()["docx"])).unwrap())
    }

    fn warnings(&self, since: Option<&str>) -> Value {
        column(&self.post("exports", json!({"dry_run": true, "since": since})).ok()["warnings"], "kind")
    }
}

#[test]
fn a_file_reads_as_words_with_its_numbers_and_objects_beside_them() {
    let cluster = Cluster::start(5);
    let (ada, _) = Desk::open(&cluster, &contract(), None);
    let ben = ada.of(cluster.person(cluster.holders(&ada.doc).1[0], "Ben"));
    assert!(cluster.settled_text(&ada.doc).starts_with("Fees\nPay within 30 days.\n"));
    assert_eq!((ben.numbered().as_str(), &ben.get("")["format"]), (NUMBERED, &json!("docx")));
    assert!(string(&ben.get("?view=markdown")["text"]).contains("| Support | Ten pounds |"));
    assert_eq!(list(&column(&ben.get("/outline")["clauses"], "name"))[..6], ["1", "1.1", "1.2", "2", "2.1", "2.2"]);
    assert_eq!(ben.get("/clauses/2.1?view=numbered")["text"], "2.1 Subject to clause 1.2, it is one year.");
    assert_eq!(ben.get("/search?q=clause%201.2")["total"], 1);

    let paragraphs = ben.get("/paragraphs")["paragraphs"].take();
    assert_eq!(paragraphs[4]["objects"], json!([{"at": ada.at("\u{fffc}"), "kind": "field", "shown": "1.2"}]));
    assert_eq!(paragraphs[9]["cell"], json!({"table": 0, "row": 1, "column": 1, "span": 1, "skipped": 0}));
    assert_eq!(paragraphs[10]["locked"], json!([{"at": ada.at("Acme"), "len": 4}]));
    assert_eq!(ben.get("/paragraphs?start=6&end=7")["paragraphs"], json!([paragraphs[1]]));
    assert_eq!(ben.export(json!({})), contract());
}

#[test]
fn tracked_changes_are_the_importers_runs_under_outside_names() {
    let cluster = Cluster::start(3);
    let file =
        File::new(&p(&[run("Pay in "), del("Kim", "30"), ins("Kim", "60"), run(" days"), ins("Lou", " net")].concat()));
    let request = json!({"title": "Terms", "docx": encoded(&file), "from": "Acme", "key": "once"});
    let [first, again] = [0, 1].map(|peer| cluster.person(peer, "Ada").post("/v1/docs", request.clone()).status(201));
    assert_eq!((&first["id"], column(&first["runs"], "run")), (&again["id"], column(&again["runs"], "run")));
    let ada = Desk { client: cluster.person(0, "Ada"), doc: format!("/v1/docs/{}", string(&first["id"])) };
    assert_eq!(
        ["outside", "kind", "author"].map(|field| column(&first["runs"], field)),
        [json!(["Kim", "Lou"]), json!(["outside", "outside"]), json!(["Ada", "Ada"])]
    );
    assert_eq!(cluster.settled_text(&ada.doc), "Pay in 60 days net\n");
    assert_eq!(ada.get("?at=original")["text"], "Pay in 30 days\n");
    assert_eq!(ada.warnings(Some("received")), json!(["unreviewed_run", "unreviewed_run"]));

    let authors = || {
        let main = ada.export(json!({"since": "received"})).text(MAIN);
        ["Kim", "Lou", "Ada"].map(|name| main.contains(&format!(r#"w:author="{name}""#)))
    };
    assert_eq!(authors(), [true, true, false]);
    ada.post(
        &format!("runs/{}/accept", string(&first["runs"][1]["run"])),
        json!({"previewed": ada.get("")["version"]}),
    )
    .ok();
    assert_eq!(authors(), [true, false, false]);
    ada.revert(&string(&first["runs"][0]["run"]));
    assert_eq!(authors(), [false, false, true]);
}

#[test]
fn a_bad_file_stores_nothing() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "Ada");
    let import = |bytes: &[u8]| ada.post("/v1/docs", json!({"title": "Terms", "docx": BASE64_STANDARD.encode(bytes)}));
    let (whole, old) = (contract().pack(), [0xd0, 0xcf, 0x11, 0xe0, 0xa1, 0xb1, 0x1a, 0xe1]);
    for (bytes, reason) in [(&whole[..whole.len() / 2], "damaged"), (&old, "doc"), (b"Pay.", "not_word")] {
        assert_eq!(import(bytes).refused(415, "unsupported_file")["reason"], reason);
    }
    import(&(0..2_001).fold(contract(), |file, n| file.with(&format!("{n}.png"), "")).pack()).refused(413, "too_large");
    import(&vec![0; (20 << 20) + 1]).refused(413, "too_large");
    for mut request in
        [json!({"docx": "?"}), json!({"docx": encoded(&contract()), "text": "Pay."}), json!({"from": "Acme"})]
    {
        request["title"] = json!("Terms");
        ada.post("/v1/docs", request).refused(400, "bad_request");
    }
    assert_eq!(ada.get("/v1/docs").ok()["docs"], json!([]));
}

#[test]
fn a_file_of_nearly_the_largest_size_is_served_by_every_peer() {
    let (cluster, mut picture) = (Cluster::start(4), vec![0; 18 << 20]);
    fastrand::Rng::with_seed(1).fill(&mut picture);
    picture[..2].copy_from_slice(b"BM");
    let file = File::new(&p(&(run("Plan") + &image("plan"))));
    let (ada, _) = Desk::open(
        &cluster,
        &file.with("word/image1.png", &picture[..]).link("document", "plan", "image", "image1.png"),
        None,
    );
    cluster.settled_text(&ada.doc);
    let ben = ada.of(cluster.person(cluster.holders(&ada.doc).1[0], "Ben"));
    let sent = ben.export(json!({"to": "Acme"}));
    assert!(sent.0["word/image1.png"] == picture);
    assert_eq!(ben.post("imports", json!({"docx": encoded(&sent), "from": "Acme"})).status(201)["runs"], json!([]));
}
