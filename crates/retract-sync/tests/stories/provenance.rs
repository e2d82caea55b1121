//! What servers take from a laptop. Writing straight to its node does what an altered program could.

use retract_store::MemoryDisk;
use retract_sync::*;
use retract_text::AuthorKind;

use crate::cluster::{Cluster, creation, writer};
use crate::laptops::office;

const SERVERS: [&str; 3] = ["ada", "ben", "cyd"];

#[track_caller]
fn assert_servers_have(cluster: &mut Cluster, doc: DocId, text: &str) {
    cluster.pass(8_000);
    for name in SERVERS {
        assert_eq!(cluster.read(name, doc).unwrap(), text, "on {name}");
    }
}

#[test]
fn a_laptop_writes_under_no_other_name_and_in_nobody_elses_run() {
    for in_her_run in [false, true] {
        let (mut cluster, doc) = office();
        let run = cluster.open_run("ada", doc, "kim");
        cluster.append("ada", doc, "kim", Some(run), " Hers.");
        cluster.pass(100);
        cluster.append("laptop", doc, "lou", None, " Mine.");
        cluster.node("laptop").keep_proof("kim".into(), "a guess at kim's".into());
        let forged = cluster.append("laptop", doc, "kim", in_her_run.then_some(run), " Forged.");
        assert!(!cluster.is_saved("laptop", doc, forged));
        assert_servers_have(&mut cluster, doc, "Pay. Hers. Mine.");
        // A restarted server asks the laptop too, and is not kept waiting by it.
        cluster.power_off("ben");
        cluster.start("ben");
        assert_servers_have(&mut cluster, doc, "Pay. Hers. Mine.");
    }
}

#[test]
fn a_laptop_cannot_revert_or_share_as_someone_else_or_as_an_admin() {
    let admin = Writer { kind: AuthorKind::Admin, ..writer("lou") };
    for (signer, claimed) in [(writer("kim"), writer("kim")), (admin.clone(), admin), (writer("lou"), writer("kim"))] {
        let (mut cluster, doc) = office();
        let now = cluster.now();
        let [signature, claimed] = [signer, claimed].map(|by| cluster.node("laptop").sign(now, &by, ""));
        let written = cluster.node("laptop").write(now, doc, |document| {
            let change = Access::of(document).change_to(Some(&["lou".to_owned()]), &claimed);
            Access::write(document, change.as_ref(), &signature, None)
        });
        assert!(!cluster.is_saved("laptop", doc, written.unwrap()));
        assert!(cluster.node("ada").summary(doc).unwrap().access.is_empty());
    }
    let (mut cluster, doc) = office();
    let run = cluster.append("ada", doc, "kim", None, " Hers.").run;
    cluster.revert("laptop", doc, RevertScope::Run(run), 1_000).unwrap();
    assert_servers_have(&mut cluster, doc, "Pay. Hers.");
}

#[test]
fn a_laptop_hands_over_no_document_made_under_another_name_however_long() {
    let mut cluster = Cluster::tuned(&SERVERS, Tuning { transfer_operations: 5, ..Tuning::default() });
    cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
    cluster.pass(1_000);
    cluster.isolate("laptop");
    let doc = cluster.node("laptop").new_doc_id();
    cluster.written("laptop", creation(doc, "Draft.", None), 0).unwrap();
    (0..20).for_each(|_| _ = cluster.append("laptop", doc, "lou", None, "!"));
    cluster.heal();
    cluster.pass(8_000);
    assert_eq!(cluster.holders(doc), ["laptop"]);
    cluster.node("laptop").keep_proof("clerk".into(), "token of clerk".into());
    assert_servers_have(&mut cluster, doc, &format!("Draft.{}", "!".repeat(20)));
}

#[test]
fn a_tokens_work_on_a_laptop_is_taken_after_a_restart_offline() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    cluster.node("laptop").keep_proof("agent".into(), "token of agent".into());
    cluster.append("laptop", doc, "agent", None, " Drafted.");
    cluster.append("laptop", doc, "lou", None, " Checked.");
    cluster.pass(10);
    cluster.power_off("laptop");
    cluster.start("laptop");
    cluster.heal();
    assert_servers_have(&mut cluster, doc, "Pay. Drafted. Checked.");
}

#[test]
fn a_tokens_work_on_a_laptop_is_not_called_durable_before_its_proof_is() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    cluster.peer("laptop").files_stalled = true;
    cluster.node("laptop").keep_proof("agent".into(), "token of agent".into());
    let change = cluster.append("laptop", doc, "agent", None, " Drafted.");
    let ticket = cluster.begin("laptop", Need::Saved { doc, change }, 0);
    cluster.pass(500);
    assert_eq!(cluster.result("laptop", ticket), None);
    cluster.peer("laptop").files_stalled = false;
    cluster.pass(500);
    assert_eq!(cluster.result("laptop", ticket), Some(Ok(Outcome::Saved(false))));
    cluster.power_off("laptop");
    cluster.start("laptop");
    cluster.heal();
    assert_servers_have(&mut cluster, doc, "Pay. Drafted.");
}

#[test]
fn the_owners_work_is_taken_when_it_builds_on_changes_that_every_server_lost() {
    for lost in [1, 40] {
        let (mut cluster, doc) = office();
        cluster.cut("ada", "ben");
        cluster.cut("ada", "cyd");
        cluster.cut("laptop", "ben");
        cluster.cut("laptop", "cyd");
        for _ in 0..lost {
            cluster.append("ada", doc, "kim", None, "+");
            cluster.pass(5);
        }
        cluster.isolate("laptop");
        cluster.restart_with("ada", MemoryDisk::default());
        cluster.append("laptop", doc, "lou", None, " Train.");
        cluster.pass(10);
        cluster.power_off("laptop");
        cluster.start("laptop");
        cluster.heal();
        assert_servers_have(&mut cluster, doc, &format!("Pay.{} Train.", "+".repeat(lost)));
    }
}

#[test]
fn a_long_backlog_is_taken_after_a_change_that_needs_a_proof_or_a_seal() {
    for needs_seal in [false, true] {
        let tuning = Tuning { slice_bytes: 500, unsynced_bytes: 4_000, ..Tuning::default() };
        let mut cluster = Cluster::tuned(&SERVERS, tuning);
        cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
        cluster.pass(1_000);
        let doc = cluster.create("ada", "Pay.");
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        cluster.pass(1_000);
        for other in ["ben", "cyd"] {
            cluster.cut("ada", other);
            cluster.cut("laptop", other);
        }
        if needs_seal {
            cluster.append("ada", doc, "kim", None, " Drafted.");
            cluster.pass(50);
            cluster.isolate("laptop");
            cluster.restart_with("ada", MemoryDisk::default());
        } else {
            cluster.isolate("laptop");
            cluster.node("laptop").keep_proof("agent".into(), "token of agent".into());
            cluster.append("laptop", doc, "agent", None, " Drafted.");
        }
        let words = " Checked.".repeat(20);
        for _ in 0..100 {
            cluster.append("laptop", doc, "lou", None, &words);
            cluster.pass(10);
        }
        cluster.heal();
        assert_servers_have(&mut cluster, doc, &format!("Pay. Drafted.{}", words.repeat(100)));
    }
}

#[test]
fn a_backlog_that_one_server_refused_midway_is_no_worry_once_another_has_taken_it() {
    for apart_ms in (100..200).step_by(10) {
        let mut cluster =
            Cluster::tuned(&SERVERS, Tuning { slice_bytes: 500, unsynced_bytes: 4_000, ..Tuning::default() });
        cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
        cluster.pass(1_000);
        let doc = cluster.create("ada", "Pay.");
        cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap();
        cluster.pass(1_000);
        cluster.isolate("laptop");
        for _ in 0..30 {
            cluster.append("laptop", doc, "agent", None, &" Drafted.".repeat(20));
            cluster.pass(10);
        }
        // So that they do not pull again all at once.
        for server in SERVERS {
            cluster.mend("laptop", server);
            cluster.pass(apart_ms);
        }
        cluster.pass(8_000);
        assert!(!cluster.survey("ada", Query::Status).is_safe());
        cluster.node("laptop").keep_proof("agent".into(), "token of agent".into());
        let taker = (0..5_000).find_map(|_| {
            cluster.pass(1);
            SERVERS.into_iter().find(|server| cluster.own_text(server, doc) == cluster.own_text("laptop", doc))
        });
        // The others then fetch the backlog from it.
        cluster.append_saved(taker.unwrap(), doc, " Read.");
        cluster.pass(8_000);
        assert!(cluster.survey("ada", Query::Status).is_safe(), "{apart_ms}");
    }
}

#[test]
fn changes_that_wait_for_their_seals_do_not_compete_with_orphans_for_room() {
    let mut cluster = Cluster::tuned(&SERVERS, Tuning { orphan_bytes: 0, ..Tuning::default() });
    cluster.add("laptop", |profile| profile.owner = Some("lou".into()));
    cluster.pass(1_000);
    let docs = [(); 2].map(|()| cluster.create("ada", "Pay."));
    docs.iter().for_each(|&doc| _ = cluster.written("laptop", Need::Pin { doc, pinned: true }, 1_000).unwrap());
    cluster.pass(1_000);
    docs.iter().for_each(|&doc| _ = cluster.append("ada", doc, "kim", None, " Now."));
    cluster.pass(10);
    assert_eq!(docs.map(|doc| cluster.own_text("laptop", doc)), ["Pay. Now."; 2]);
}

#[test]
fn proofs_that_keep_changing_hold_up_no_edit() {
    let (mut cluster, doc) = office();
    cluster.isolate("laptop");
    cluster.node("laptop").keep_proof("agent".into(), "token of agent".into());
    let change = cluster.append("laptop", doc, "agent", None, " Drafted.");
    let ticket = cluster.begin("laptop", Need::Saved { doc, change }, 0);
    for turn in 0..100 {
        cluster.node("laptop").keep_proof("other".into(), format!("token {}", turn % 2));
        cluster.pass(1);
    }
    assert_eq!(cluster.result("laptop", ticket), Some(Ok(Outcome::Saved(false))));
}
