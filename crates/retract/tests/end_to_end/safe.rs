//! `status` says Safe only when an operator may act on it, and does say so then.

use std::iter::repeat;
use std::time::Duration;

use retract_client::api;

use crate::claims::*;
use crate::cluster::{Cluster, SOON, fail, replace, succeed};
use crate::line::Line;
use crate::slow_links::prose;

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_has_everything_by_the_first_safe() {
    for asked in [2, 0] {
        let (mut cluster, text) = (Cluster::start(3).await, prose(10_000));
        let docs = fill(&cluster, 10, &text).await;
        cluster.wipe([2]);
        cluster.cut(true);
        cluster.spawn(2);
        // The refill takes a second, so an early claim cannot be right by luck.
        cluster.put_behind(2, &Line::new(1.0, Duration::ZERO));
        cluster.cut(false);
        let operator = cluster.only(asked, "admin");
        until("safe", async || says_safe(&operator).await).await;
        assert_holds_alone(&mut cluster, 2, docs.iter().zip(repeat(&text))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_paused_has_everything_by_the_first_safe() {
    let (mut cluster, page) = (Cluster::start(3).await, prose(2_000));
    let (docs, operator) = (fill(&cluster, 400, OLD).await, cluster.only(0, "admin"));
    cluster.put_behind(2, &Line::new(8.0, Duration::ZERO));
    // By now every peer has seen the others' copies.
    tokio::time::sleep(TRAIL).await;
    cluster.freeze(2);
    tokio::time::sleep(LINKS_ARE_GIVEN_UP).await;
    prepend(&cluster.only(0, "Lee"), &docs, &page).await;
    cluster.thaw(2);
    until("safe", async || says_safe(&operator).await).await;
    assert_holds_alone(&mut cluster, 2, docs.iter().zip(repeat(&(page + OLD)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_that_are_made_on_two_peers_at_once_leave_none_short_of_copies() {
    let cluster = Cluster::start(5).await;
    let create = async |peer| {
        let client = cluster.only(peer, "Lee");
        let request = api::CreateDoc { title: "Terms".into(), text: OLD.into(), ..Default::default() };
        for_each(0..1_000, async |_| assert!(client.create(request.clone()).await.unwrap().1.saved)).await
    };
    tokio::join!(create(0), create(3));
    // A document that has only just been made may get the benefit of the doubt.
    tokio::time::sleep(TRAIL).await;
    for peer in 0..5 {
        cluster.status_where(peer, |status| status.safe && status.documents == 2_000).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_has_just_died_is_drained_without_its_grace_period() {
    let mut cluster = Cluster::start(4).await;
    let docs = fill(&cluster, 12, OLD).await;
    cluster.kill([3]);
    let mut drain = cluster.command(0, "admin", &["drain", "m3"]).stdout(std::process::Stdio::null()).spawn().unwrap();
    let ended = tokio::time::timeout(SOON, async {
        while drain.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    if ended.await.is_err() {
        drain.kill().unwrap();
    }
    assert!(drain.wait().unwrap().success());
    every_claim_turns_positive(&cluster, 0..3, &docs, OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_is_damaged_on_every_disk_is_an_alarm() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", OLD).await;
    replace(&doc, "30", "ninety").await;
    replace(&doc, "Pay", "Do pay").await;
    cluster.status_where(0, |status| status.safe).await;
    for file in cluster.peers.iter().flat_map(|peer| std::fs::read_dir(&peer.dir).unwrap()) {
        let path = file.unwrap().path();
        let bytes = std::fs::read(&path).unwrap_or_default();
        if let Some(at) = bytes.windows(6).position(|window| window == b"ninety") {
            let file = std::fs::File::options().write(true).open(path).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, b"twenty", at as u64).unwrap();
        }
    }
    cluster.kill(0..3);
    cluster.start_all().await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, OLD);
    for peer in 0..3 {
        let printed = fail(&mut cluster.command(peer, "admin", &["status"]), 3);
        assert!(printed.contains("damaged"), "{printed}");
    }

    cluster.kill(0..3);
    cluster.start_all().await;
    assert!(cluster.agreed(doc.id(), 0..3, SOON).await.lost_changes);
    assert!(fail(&mut cluster.command(0, "admin", &["status"]), 3).contains("accept-loss"));
    let params = serde_json::json!({"name": "outline", "arguments": {"doc": doc.id()}});
    let call = serde_json::json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params});
    let mcp = crate::settings::http().tls_certs_only([]).build().unwrap().post(format!("{}/mcp", cluster.peers[0].url));
    let mcp = mcp.bearer_auth(cluster.token("agent")).body(call.to_string()).header("content-type", "application/json");
    let reply = mcp.header("accept", "application/json, text/event-stream").send().await.unwrap().text().await.unwrap();
    assert!(reply.contains("lost_changes"), "{reply}");
    let refusal = cluster.client(0, "Rosa").accept_loss(doc.id()).await.unwrap_err();
    assert_eq!(refusal.code(), Some(retract_client::api::Code::Forbidden));
    let accepted = crate::cluster::succeed(&mut cluster.command(1, "admin", &["accept-loss", &doc.id()[..8]]));
    assert!(accepted.contains("3 peers"), "{accepted}");
    cluster.status_where(0, |status| status.safe).await;
    assert!(!cluster.agreed(doc.id(), 0..3, SOON).await.lost_changes);
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_whose_folders_were_emptied_under_them_save_nothing_and_say_so() {
    let cluster = Cluster::start(3).await;
    let docs = fill(&cluster, 1, OLD).await;
    assert!(succeed(&mut cluster.command(0, "admin", &["status"])).starts_with("Safe."));
    for file in cluster.peers.iter().flat_map(|peer| std::fs::read_dir(&peer.dir).unwrap()) {
        let path = file.unwrap().path();
        if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) }.unwrap();
    }
    let quote = api::Quote::new("30", "60");
    let edits = vec![api::Edit::Quote(quote)];
    let edit = api::EditRequest { edits, wait_ms: Some(500), ..Default::default() };
    let reply = answer(cluster.only(0, "Lee").doc(&docs[0]).edit(edit).await);
    assert!(!reply.is_some_and(|reply| reply.saved));
    assert!(fail(&mut cluster.command(0, "admin", &["status"]), 3).contains("unable to write"));
}
