//! The client commands, as people and scripts use them.

use futures_util::StreamExt;
use retract_client::api;
use serde_json::Value;

use crate::cluster::{Cluster, SOON, fail, replace, succeed};

const TERMS: &str = "# Terms\n\n1. Fees. Pay within 30 days.\n\n2. Notices. Reply within 30 days, by post.\n";

pub fn json(printed: &str) -> Value {
    serde_json::from_str(printed).unwrap()
}

#[track_caller]
pub fn assert_has(printed: &str, parts: &[&str]) {
    for part in parts {
        assert!(printed.contains(part), "{part:?} is not in:\n{printed}");
    }
}

/// The first word of the line that holds `part`: in a table, that row's short ID.
pub fn id_beside(printed: &str, part: &str) -> String {
    let line = printed.lines().find(|line| line.contains(part)).unwrap_or_else(|| panic!("{part:?} in:\n{printed}"));
    line.split_whitespace().next().unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reviewer_takes_back_a_run_by_short_ids_and_undoes_that() {
    let cluster = Cluster::start(3).await;
    cluster.import("Terms", TERMS).await;
    let run = |author, arguments: &[&str]| succeed(&mut cluster.command(0, author, arguments));
    let doc = id_beside(&run("Rosa", &["list"]), "Terms");
    assert_has(&run("Rosa", &["outline", &doc]), &["1 Fees", "2 Notices"]);
    assert_has(&run("Rosa", &["search", &doc, "BY POST"]), &["[2]", "by post"]);

    let ambiguous = fail(&mut cluster.command(0, "agent", &["edit", &doc, "30 days", "60 days"]), 1);
    assert_has(&ambiguous, &["Pay within 30 days", "Reply within 30 days"]);
    let edit = ["edit", &doc, "30 days, by post", "60 days, by fax", "--clause", "2", "--label", "Slower replies"];
    assert_has(&run("agent", &edit), &["[-30", "fax+}"]);
    assert_has(&run("agent", &["edit", &doc, "Pay", "Pay"]), &["Nothing changed"]);
    run("Lee", &["edit", &doc, "60", "45"]);
    let tangled = TERMS.replace("30 days, by post", "45 days, by fax");

    let agent = id_beside(&run("Rosa", &["runs", &doc]), "Slower replies");
    assert_has(&run("Rosa", &["show", &doc, &agent]), &["agent (agent)", "{+60", "now: 45"]);
    assert_has(&run("Rosa", &["revert", &doc, &agent, "--dry-run"]), &["[-fax-]{+post+}", "Nothing was changed"]);
    assert_eq!(run("Rosa", &["print", &doc]), tangled);

    let receipt = run("Rosa", &["revert", &doc, &agent, "--reason", "No faxes"]);
    assert_has(&receipt, &["Took back", "not restored", "“30”", "Lee"]);
    assert_eq!(run("Rosa", &["print", &doc]), tangled.replace("fax", "post"));
    assert_has(&run("Rosa", &["runs", &doc]), &["taken back"]);
    let revert = id_beside(&run("Rosa", &["history", &doc]), "No faxes");
    assert_has(&run("Rosa", &["history", &doc, &revert]), &["Rosa", "[-fax-]{+post+}"]);

    let suggested: Vec<_> = receipt.split_once("To undo this: retract").unwrap().1.split_whitespace().collect();
    run("Ravi", &suggested);
    assert_eq!(run("Rosa", &["print", &doc]), tangled);
    let history = json(&run("Rosa", &["history", &doc, &revert, "--json"]));
    assert_eq!((&history["state"], &history["undone_by"]["author"]), (&"restored".into(), &"Ravi".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_change_or_one_clause_can_be_taken_back_alone() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", TERMS).await.id().to_owned();
    let rewritten = TERMS.replace("Pay", "Settle").replace("post", "fax");
    let agent = replace(&cluster.client(0, "agent").doc(&id), TERMS, &rewritten).await;
    let run = |arguments: &[&str]| succeed(&mut cluster.command(0, "Rosa", arguments));

    run(&["revert", &id, &agent, "--change", &id_beside(&run(&["show", &id, &agent]), "{+Settle+}")]);
    assert_eq!(run(&["print", &id]), TERMS.replace("post", "fax"));
    run(&["revert", &id, &agent, "--clause", "2"]);
    assert_eq!(run(&["print", &id]), TERMS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_edit_or_move_leaves_no_run() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    let before = doc.read().await.unwrap().version;
    let edit = |find| vec!["edit", "Terms", find, "x", "--label", "Mine"];
    for arguments in [edit("nowhere"), edit(""), vec!["move", "Terms", "1", "--after", "77"]] {
        assert_eq!(cluster.command(0, "Rosa", &arguments).output().unwrap().status.code(), Some(1));
    }
    assert_eq!(doc.read().await.unwrap().version, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_place_is_listed_until_it_is_settled() {
    let cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", TERMS).await;
    let agent = replace(&cluster.client(0, "agent").doc(doc.id()), "post", "fax").await;
    replace(&cluster.client(0, "Lee").doc(doc.id()), "fax", "telex").await;
    let run = |arguments: &[&str]| succeed(&mut cluster.command(0, "Rosa", arguments));
    run(&["revert", "Terms", &agent]);
    let places = run(&["places", "Terms"]);
    assert_has(&places, &["by telex", "It said “post”, and the run wrote “fax”"]);
    assert!(places.lines().any(|line| line.contains("remove ") && line.ends_with(" by.")), "{places}");

    run(&["settle", "Terms", &id_beside(&places, "by telex"), "restore"]);
    assert_eq!(run(&["print", "Terms"]), TERMS);
    assert!(!run(&["places", "Terms"]).contains("not restored"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_could_mean_two_documents_is_refused() {
    let cluster = Cluster::start(3).await;
    let first = cluster.import("Cloud Terms", "first").await;
    let prefix = &first.id()[..4];
    let second = cluster.import(prefix, "second").await;
    let print = |name| cluster.command(0, "Rosa", &["print", name]);
    assert_has(&fail(&mut print(prefix), 1), &[first.id(), second.id()]);
    assert_has(&fail(&mut print("cloud"), 1), &["come close", "Cloud Terms"]);
    assert_eq!(succeed(&mut print(&first.id()[..8])), "first");
    assert_has(&fail(&mut cluster.command(0, "Rosa", &["revert", first.id(), ""]), 1), &["empty"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_come_back_byte_for_byte_or_are_refused_with_the_cause() {
    let cluster = Cluster::start(3).await;
    let (input, output) = (cluster.dir.path().join("in.md"), cluster.dir.path().join("out.md"));
    let (input, output) = (input.to_str().unwrap(), output.to_str().unwrap());
    let sample = include_str!("../../src/demo/sample.md");
    let windows = format!("\u{feff}{}", sample.replace('\n', "\r\n"));
    for text in [sample, &windows, &sample.replace('\n', "\r"), "", "no line end 🙂 契約\u{a0}e\u{301} \x1b[2J"] {
        std::fs::write(input, text).unwrap();
        let created = json(&succeed(&mut cluster.command(0, "Rosa", &["import", input, "--json"])));
        succeed(&mut cluster.command(1, "Rosa", &["export", created["id"].as_str().unwrap(), output, "--force"]));
        assert_eq!(std::fs::read_to_string(output).unwrap(), text);
    }
    let listed = succeed(&mut cluster.command(0, "Rosa", &["list", "storage"]));
    assert_eq!(listed.matches("  Records Storage Agreement\n").count(), 3, "{listed}");
    let kept = fail(&mut cluster.command(0, "Rosa", &["export", &id_beside(&listed, "Records"), output]), 1);
    assert_has(&kept, &["exists", "--force"]);

    for name in ["out.docm", "OUT.DOC", "out.pdf", "out.rtf"] {
        let file = cluster.dir.path().join(name);
        let mut export = cluster.command(0, "Rosa", &["export", &id_beside(&listed, "Records"), "--force"]);
        assert_has(&fail(export.arg(&file), 1), &["cannot write a .", ".md"]);
        assert!(!file.exists());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn text_from_windows_is_read_as_a_clean_file_or_refused_with_its_encoding() {
    let cluster = Cluster::start(3).await;
    let file = cluster.dir.path().join("in.txt");
    let import = |bytes: &[u8], flags: &[&str]| {
        std::fs::write(&file, bytes).unwrap();
        cluster.command(0, "Rosa", &[&["import", file.to_str().unwrap(), "--json"], flags].concat())
    };
    let text = "# Fees\r\nThe “Café” pays €5.";
    let utf16 = |mark: &str, order: fn(u16) -> [u8; 2]| -> Vec<u8> {
        mark.encode_utf16().chain(text.encode_utf16()).flat_map(order).collect()
    };
    let (notepad, unmarked) = (utf16("\u{feff}", u16::to_le_bytes), utf16("", u16::to_le_bytes));
    let word = b"# Fees\r\nThe \x93Caf\xe9\x94 pays \x805.";
    let readable: [(&[u8], &[&str]); 5] = [
        (&notepad, &[]),
        (&utf16("\u{feff}", u16::to_be_bytes), &[]),
        (&notepad, &["--encoding", "windows-1252"]),
        (&unmarked, &["--encoding", "utf-16le"]),
        (word, &["--encoding", "windows-1252"]),
    ];
    for (bytes, flags) in readable {
        let created = json(&succeed(&mut import(bytes, flags)));
        let doc = cluster.agreed(created["id"].as_str().unwrap(), [0], SOON).await;
        assert_eq!((&*doc.title, &*doc.text), ("Fees", text));
    }
    assert_has(&fail(&mut import(word, &[]), 1), &["in.txt", "line 2 is not UTF-8", "--encoding windows-1252"]);
    assert_has(&fail(&mut import(&unmarked, &[]), 1), &["in.txt", "--encoding utf-16le"]);
    assert_has(&fail(&mut import(&notepad[..notepad.len() - 1], &[]), 1), &["line 2 is not UTF-16LE"]);
    assert_has(&fail(&mut import(b"PK\x03\x04\x14\0\x06\0\xdf\xa4", &[]), 1), &["Word file"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_user_wrote_reaches_the_terminal_as_an_escape() {
    const ESCAPE: &str = "\x1b]0;x\x07\u{9b}2J";
    let cluster = Cluster::start(3).await;
    let id =
        cluster.import(&format!("Title{ESCAPE}"), &format!("# H{ESCAPE}\n\nPay {ESCAPE} a b a.")).await.id().to_owned();
    let mut printed = String::new();
    let mut run = |arguments: &[&str]| {
        let output =
            cluster.command(0, "Rosa", arguments).env_remove("NO_COLOR").env("CLICOLOR_FORCE", "1").output().unwrap();
        printed += &String::from_utf8([&output.stdout[..], &output.stderr].concat()).unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let edited = json(&run(&["edit", &id, "Pay", ESCAPE, "--label", ESCAPE, "--json"]));
    let edited = edited["run"].as_str().unwrap();
    let revert = json(&run(&["revert", &id, edited, "--reason", ESCAPE, "--json"]));
    for arguments in [
        &["list"][..],
        &["print", &id],
        &["print", &id, "--json"],
        &["outline", &id],
        &["search", &id, "Pay"],
        &["edit", &id, " a", "x"],
        &["runs", &id],
        &["show", &id, edited],
        &["history", &id],
        &["history", &id, revert["revert"].as_str().unwrap()],
        &["share", &id],
        &["places", &id],
    ] {
        run(arguments);
    }
    assert!(!printed.contains("\x1b]") && !printed.contains(['\x07', '\u{9b}']), "{printed:?}");
    assert!(printed.matches("]0;x").count() >= 11, "the text was dropped, not spelled out: {printed}");
    assert!(printed.contains("\x1b[31m"), "the redline has no colour");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_document_can_be_renamed_and_restricted() {
    let cluster = Cluster::start(3).await;
    let id = cluster.import("Terms", TERMS).await.id().to_owned();
    let command = |author, arguments: &[&str]| cluster.command(0, author, arguments);
    succeed(&mut command("Rosa", &["rename", &id, "Merger"]));
    assert_has(&succeed(&mut command("Rosa", &["share", "merger", "--only", "Lee,importer"])), &["Lee", "Rosa"]);
    cluster.agreed(&id, 0..3, SOON).await;
    assert_eq!(succeed(&mut command("Lee", &["print", "Merger"])), TERMS);
    assert!(!succeed(&mut command("Eve", &["list"])).contains("Merger"));
    assert!(json(&fail(&mut command("Eve", &["print", &id, "--json"]), 1))["error"]["code"].is_string());
    succeed(&mut command("Lee", &["share", &id, "--everyone"]));
    assert_eq!(succeed(&mut command("Eve", &["print", &id])), TERMS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_takes_back_one_author_everywhere_and_can_be_undone() {
    let cluster = Cluster::start(5).await;
    let mut docs = Vec::new();
    for index in 0..8 {
        let id = cluster.import(&format!("Contract {index}"), TERMS).await.id().to_owned();
        replace(&cluster.client(index % 5, "agent").doc(&id), "post", "fax").await;
        replace(&cluster.client(index % 5, "Lee").doc(&id), "Pay", "Settle").await;
        docs.push(id);
    }
    let all_say = async |text: String| {
        for id in &docs {
            assert_eq!(cluster.agreed(id, 0..5, SOON).await.text, text);
        }
    };
    let run = |peer, arguments: &[&str]| succeed(&mut cluster.command(peer, "Rosa", arguments));
    all_say(TERMS.replace("Pay", "Settle").replace("post", "fax")).await;
    assert_has(&run(0, &["sweep", "start", "agent", "--until", "1h"]), &["no runs"]);
    let preview = run(0, &["sweep", "start", "agent", "--since", "1h", "--dry-run"]);
    assert_has(&preview, &["8 edits in 8 documents", "--previewed"]);
    all_say(TERMS.replace("Pay", "Settle").replace("post", "fax")).await;

    let report = run(1, &["sweep", "start", "agent", "--since", "1h", "--reason", "Wrong template"]);
    assert_has(&report, &["Took back 8 edits in 8 documents", "Contract 7"]);
    all_say(TERMS.replace("Pay", "Settle")).await;
    let sweep = report.split_whitespace().last().unwrap();
    assert_has(&run(2, &["sweep", "show", sweep]), &["Took back 8 edits"]);
    assert_has(&run(3, &["sweep", "undo", sweep]), &["Restored 8 edits in 8 documents"]);
    all_say(TERMS.replace("Pay", "Settle").replace("post", "fax")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_previewed_sweep_spares_later_runs() {
    let cluster = Cluster::start(3).await;
    let agents = cluster.client(0, "agent").doc(cluster.import("Terms", TERMS).await.id());
    let run = |arguments: &[&str]| succeed(&mut cluster.command(0, "Rosa", arguments));
    replace(&agents, "post", "fax").await;
    let preview = run(&["sweep", "start", "agent", "--since", "1h", "--dry-run"]);
    replace(&agents, "Pay", "Settle").await;
    run(&["sweep", "start", "agent", "--since", "1h", "--previewed", preview.split_whitespace().last().unwrap()]);
    assert_eq!(run(&["print", "Terms"]), TERMS.replace("Pay", "Settle"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_resumes_where_it_began_although_all_homes_of_its_record_are_down() {
    let mut cluster = Cluster::start(5).await;
    let id = cluster.import("Contract", TERMS).await.id().to_owned();
    replace(&cluster.client(0, "agent").doc(&id), "post", "fax").await;
    let homes = cluster.agreed(&id, 0..5, SOON).await.replicas;
    let is_home = |peer: &usize| homes.iter().any(|home| home.url == cluster.peers[*peer].url);
    let left: Vec<_> = (0..5).filter(is_home).take(2).collect();
    cluster.kill((0..5).filter(|peer| !left.contains(peer)));
    // One record in ten has those three for its homes.
    let sweeps = (0..50).map(async |number| {
        let rosa = cluster.client(left[0], &format!("Rosa{number}")).fixed().patience(SOON);
        let request = api::SweepRequest { author: "agent".into(), wait_ms: Some(1_000), ..Default::default() };
        let name = rosa.start_sweep(request).await.unwrap().sweep.unwrap();
        assert!(!rosa.resume_sweep(&name, &api::Wait { wait_ms: Some(0) }).await.unwrap().complete);
    });
    futures_util::stream::iter(sweeps).buffer_unordered(25).count().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_that_could_not_reach_every_document_says_so_and_resumes() {
    let mut cluster = Cluster::start(5).await;
    let mut docs = Vec::new();
    for index in 0..8 {
        let id = cluster.import(&format!("Contract {index}"), TERMS).await.id().to_owned();
        replace(&cluster.client(0, "agent").doc(&id), "post", "fax").await;
        docs.push(cluster.agreed(&id, 0..5, SOON).await);
    }
    let holds_first = |peer: &usize| docs[0].replicas.iter().any(|replica| replica.url == cluster.peers[*peer].url);
    let (lost, left): (Vec<_>, Vec<_>) = (0..5).partition(holds_first);
    cluster.kill(lost.clone());
    let output = cluster.command(left[0], "Rosa", &["sweep", "start", "agent"]).output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(3), "{report}{}", String::from_utf8_lossy(&output.stderr));
    let suggested: Vec<_> = report.split_once("To go on: retract").expect(&report).1.split_whitespace().collect();

    for &peer in &lost {
        cluster.spawn(peer);
    }
    for doc in &docs {
        cluster.agreed(&doc.id, 0..5, SOON).await;
    }
    succeed(&mut cluster.command(lost[0], "Rosa", &["status", "--wait", "60"]));
    let asked = String::from_utf8(cluster.command(lost[0], "Ravi", &suggested).output().unwrap().stdout).unwrap();
    assert_has(&asked, &["Contract 0", "unsure: run of 1 edit", "--unsure leave"]);
    let take = asked.split_once("To take it back: retract").expect(&asked).1.lines().next().unwrap();
    let take = Vec::from_iter(take.split_whitespace());
    assert_has(&succeed(&mut cluster.command(lost[0], "Ravi", &take)), &["Took back 8 edits in 8 documents"]);
    for doc in &docs {
        assert_eq!(cluster.agreed(&doc.id, 0..5, SOON).await.text, TERMS);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reviewer_comments_accepts_compares_and_rolls_back() {
    let cluster = Cluster::start(3).await;
    cluster.import("Terms", TERMS).await;
    let run = |author, arguments: &[&str]| succeed(&mut cluster.command(0, author, arguments));
    run("Rosa", &["versions", "Terms", "--add", "First draft"]);
    run("agent", &["edit", "Terms", "by post", "by fax", "--label", "Faster"]);
    run("Rosa", &["comment", "Terms", "fax", "Who has one?", "--shared"]);
    let thread = id_beside(&run("Rosa", &["comments", "Terms"]), "(shared)");
    run("agent", &["reply", "Terms", &thread, "The bank."]);
    run("Rosa", &["resolve", "Terms", &thread]);
    assert_has(&run("Lee", &["comments", "Terms"]), &["“fax” (resolved)", "Who has one?", "The bank.", "0 open"]);
    let agent = id_beside(&run("Rosa", &["runs", "Terms"]), "Faster");
    assert_has(&run("Rosa", &["accept", "Terms", &agent]), &["(accepted by Rosa)", "nothing left"]);
    assert_has(&run("Lee", &["revert", "Terms", &agent, "--dry-run"]), &["although they were accepted"]);
    assert_has(&run("Lee", &["diff", "Terms", "--since", "name:First draft"]), &["agent (agent)", "[-post-]{+fax+}"]);
    run("Lee", &["rollback", "Terms", "name:First draft"]);
    assert_eq!(run("Lee", &["print", "Terms"]), TERMS);
}
