//! An old copy never passes for current, and never decides who is let in.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use retract_client::api::live::{Hello, PeerMessage};
use retract_client::{Client, api};
use tokio::time::{sleep, timeout};

use crate::claims::*;
use crate::cluster::{CONVERGENCE, Cluster, SOON, eventually};
use crate::complete::sweep_until_complete;
use crate::line::Line;
use crate::slow_links::prose;

const NEW: &str = "Do not Pay within 30 days.";

/// Whether the peer refuses Eve. If it shows her anything, it has to say that it may be behind.
async fn refuses(eve: &Client, doc: &str) -> bool {
    let reply = glance(eve, doc).await;
    let is_refused = reply.as_ref().is_err_and(|error| error.code() == Some(api::Code::Forbidden));
    assert!(is_refused || answer(reply).is_none_or(|doc| !out_of_touch(&doc).is_empty()), "Eve read it, all in touch");
    is_refused
}

/// While `absent` is down, each document gets new words and Eve loses her access.
async fn move_on_without(cluster: &mut Cluster, absent: usize, at: usize, docs: &[String]) {
    cluster.kill([absent]);
    prepend(&cluster.client(at, "importer"), docs, "Do not ").await;
    restrict(&cluster.client(at, "importer"), docs).await;
    sleep(TRAIL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_returns_among_newcomers_gives_no_old_text_as_current() {
    let mut cluster = Cluster::start(3).await;
    let docs = fill(&cluster, 48, OLD).await;
    move_on_without(&mut cluster, 2, 0, &docs).await;
    cluster.cut(true);
    cluster.spawn(2);
    add_six_machines(&mut cluster).await;
    cluster.split(&[0, 1]);
    let (eve, admin) = (cluster.only(2, "Eve"), cluster.only(2, "admin"));
    until("nine machines", async || admin.health().await.is_ok_and(|health| health.peers == 9)).await;
    for_each(&docs, async |doc| {
        assert_eq!(tokio::join!(refuses(&eve, doc), gives_as_current(&admin, doc, NEW)), (false, false));
    })
    .await;
    cluster.cut(false);
    for_each(&docs, async |doc| until("a refusal", async || refuses(&eve, doc).await).await).await;
    every_claim_turns_positive(&cluster, [2, 8], &docs, NEW).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_on_a_home_that_returns_while_machines_join_finds_all_the_work() {
    let mut cluster = Cluster::start(3).await;
    let docs = fill(&cluster, 600, OLD).await;
    cluster.kill([2]);
    prepend(&cluster.only(0, "agent"), &docs, &prose(10_000)).await;
    cluster.spawn(2);
    add_six_machines(&mut cluster).await;
    sweep_until_complete(&cluster, 2, &docs, OLD).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_copy_and_those_made_from_it_do_not_vouch_for_each_other() {
    let mut cluster = Cluster::plan(5, &["--grace", "2s"]).await;
    cluster.start_all().await;
    let docs = fill(&cluster, 1, OLD).await;
    let replicas = cluster.client(0, "admin").doc(&docs[0]).read().await.unwrap().replicas;
    let homes: Vec<usize> = replicas.iter().map(|replica| replica.machine[1..].parse().unwrap()).collect();
    let (old, knowing) = (homes[0], &homes[1..]);
    // Before the grace period can give the new text to anyone else.
    cluster.kill([old]);
    prepend(&cluster.client(knowing[0], "importer"), &docs, "Do not ").await;
    restrict(&cluster.client(knowing[0], "importer"), &docs).await;
    cluster.split(knowing);
    sleep(TRAIL).await;
    cluster.spawn(old);
    cluster.split(knowing);

    let eves: Vec<_> = (0..5).filter(|peer| !knowing.contains(peer)).map(|peer| cluster.only(peer, "Eve")).collect();
    let ask_all = async || for_each(&eves, async |eve| refuses(eve, &docs[0]).await).await;
    let has_three_copies =
        |status: &api::ClusterStatus| status.peers.iter().map(|peer| peer.documents).sum::<u64>() == 3;
    tokio::select! {
        () = async { loop { ask_all().await; } } => {}
        _ = async { (cluster.status_where(old, has_three_copies).await, sleep(Duration::from_secs(1)).await) } => {}
    }
    cluster.cut(false);
    until("refusals", async || ask_all().await == [true; 3]).await;
    every_claim_turns_positive(&cluster, 0..5, &docs, NEW).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_returning_home_takes_no_edit_from_the_laptop_of_a_user_who_was_removed_meanwhile() {
    let mut cluster = Cluster::start(3).await;
    let docs = fill(&cluster, 1, OLD).await;
    let (laptop, _, token) = cluster.start_laptop().await;
    let lee = cluster.only(laptop, "nobody").with_token(&token);
    lee.pin(&docs[0], true).await.unwrap();
    cluster.status_where(0, |status| status.safe).await;
    cluster.split(&[laptop]);
    move_on_without(&mut cluster, 2, 0, &docs).await;
    let edit = |key: &str, wait_ms| api::EditRequest {
        edits: vec![api::Edit::Quote(api::Quote::new("30", "900"))],
        key: Some(key.into()),
        wait_ms: Some(wait_ms),
        ..Default::default()
    };
    let own_copy = lee.doc(&docs[0]).reading(api::Read { stale: true, ..Default::default() });
    assert!(!own_copy.edit(edit("late", 0)).await.unwrap().saved);

    // The laptop is the first to reach it.
    cluster.spawn(2);
    cluster.split(&[2, laptop]);
    cluster.status_where(laptop, |status| status.peers.iter().any(|peer| peer.machine == "m2" && peer.up)).await;
    assert!(!own_copy.edit(edit("late", 2_000)).await.unwrap().saved);
    cluster.cut(false);
    every_claim_turns_positive(&cluster, 0..3, &docs, NEW).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_behind_a_capped_line_says_that_it_lags() {
    let (cluster, line, page) = (Cluster::start(3).await, Line::new(0.2, Duration::ZERO), prose(1_000));
    let docs = fill(&cluster, 1, OLD).await;
    let (writer, reader) = (cluster.only(0, "Lee"), cluster.only(2, "Kim"));
    cluster.put_behind(2, &line);
    let saved = RefCell::new(Vec::new());
    // Six times what the line carries, in pieces so small that it is never silent.
    let write = async {
        while saved.borrow().len() < 300 {
            prepend(&writer, &docs, &page).await;
            saved.borrow_mut().push(Instant::now());
            sleep(Duration::from_millis(5)).await;
        }
        sleep(TRAIL + Duration::from_secs(1)).await;
        line.lift_cap();
        sleep(Duration::from_millis(200)).await;
    };
    let read = async {
        loop {
            let due = saved.borrow().iter().filter(|at| at.elapsed() > TRAIL).count();
            if let Some(doc) = answer(glance(&reader, &docs[0]).await).filter(|doc| out_of_touch(doc).is_empty()) {
                let held = doc.text.len() / page.len();
                assert!(held >= due, "it has {held} of {due} edits, with every replica in touch");
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
    every_claim_turns_positive(&cluster, [2], &docs, &(page.repeat(300) + OLD)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_in_use_do_not_wait_behind_a_backlog_and_the_rest_follow_in_time() {
    let (mut cluster, line, page) = (Cluster::start(3).await, Line::new(2.0, Duration::ZERO), prose(10_000));
    let docs = fill(&cluster, 208, OLD).await;
    let (in_use, idle) = docs.split_at(8);
    // A start leaves every document out of memory.
    cluster.kill([2]);
    cluster.spawn(2);
    cluster.status_where(2, |status| status.safe).await;
    let (writer, reader) = (cluster.only(0, "Lee"), cluster.only(2, "Kim"));
    let watch = async |doc: &String| reader.doc(doc).live(Hello::default()).await.unwrap();
    let editors = for_each(in_use, watch).await;
    cluster.split(&[2]);
    sleep(LINKS_ARE_GIVEN_UP).await;
    prepend(&writer, idle, &page).await;
    prepend(&writer, in_use, "Do not ").await;

    cluster.put_behind(2, &line);
    cluster.cut(false);
    for (_, _sender, mut receiver) in editors {
        while !matches!(timeout(SOON, receiver.next()).await.unwrap().unwrap(), PeerMessage::Change(_)) {}
    }
    let (carried, backlog) = (line.back.carried_bytes(), idle.len() * page.len());
    assert!(carried < backlog / 2, "they came after {carried} of {backlog} bytes");
    line.lift_cap();
    eventually(CONVERGENCE, async || says_safe(&reader).await.then_some(()).ok_or("it is behind")).await;
}
