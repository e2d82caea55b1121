//! A machine and a laptop keep one identity, and of two processes with the same one the later stops.

use std::path::Path;
use std::process::Command;

use retract_client::Client;
use retract_client::api::{self, NotReady};

use crate::cluster::{Cluster, SOON, eventually, fail, replace, succeed};

fn on_laptop(cluster: &Cluster, laptop: usize, token: &str) -> Client {
    cluster.only(laptop, "nobody").with_token(token)
}

fn copy_folder(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-R").arg(from).arg(to));
}

fn names(status: &api::ClusterStatus) -> Vec<(String, String)> {
    status.peers.iter().map(|peer| (peer.machine.clone(), peer.peer.clone())).collect()
}

/// Three servers and a document, once the third has been renamed and moved to the place of a fourth.
async fn after_a_move() -> (Cluster, String, api::ClusterStatus) {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    // A read comes from memory, and a folder that nothing has reached yet is nobody's.
    cluster.status_where(0, |status| status.safe).await;
    cluster.kill([2]);
    let moved = cluster.plan_server().await;
    cluster.swap_folders(2, moved);
    cluster.spawn(moved);
    let status = cluster.status_where(0, |status| status.safe && status.peers[2].machine == "m3").await;
    (cluster, doc.id().to_owned(), status)
}

async fn pins_become(client: &Client, docs: &[&str]) {
    eventually(SOON, async || match client.pins().await {
        Ok(pins) if pins.docs == docs => Ok(()),
        other => Err(other),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptop_keeps_its_pins_through_new_credentials_and_a_new_disk() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let (laptop, _, mut token) = cluster.start_laptop().await;
    on_laptop(&cluster, laptop, &token).pin(doc.id(), true).await.unwrap();
    for empty_disk in [false, false, true] {
        cluster.kill([laptop]);
        succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
        let credential;
        (credential, token) = cluster.enrol("Lee");
        cluster.set_flag(laptop, "--key", credential.to_str().unwrap());
        if empty_disk {
            std::fs::remove_dir_all(&cluster.peers[laptop].dir).unwrap();
        }
        cluster.spawn(laptop);
        cluster.ready(laptop).await;
        pins_become(&on_laptop(&cluster, laptop, &token), &[doc.id()]).await;
        replace(&on_laptop(&cluster, laptop, &token).doc(doc.id()), "Pay", "Then Pay").await;
        cluster.status_where(0, |status| status.peers.len() == 4).await;
        assert_eq!(doc.read().await.unwrap().replicas.len(), 4);
    }
    cluster.kill(0..3);
    let own_copy = on_laptop(&cluster, laptop, &token).doc(doc.id());
    let own_copy = own_copy.reading(api::Read { stale: true, ..Default::default() });
    assert_eq!(own_copy.read().await.unwrap().text, "Then Then Then Pay within 30 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_laptop_refuses_to_pin_until_the_drain_is_called_off() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let (laptop, _, token) = cluster.start_laptop().await;
    cluster.status_where(0, |status| status.peers.len() == 4).await;
    succeed(&mut cluster.command(0, "admin", &["drain", "m3"]));
    cluster.hindered(laptop, Some(NotReady::Left)).await;
    let lee = on_laptop(&cluster, laptop, &token);
    assert_eq!(lee.pin(doc.id(), true).await.unwrap_err().code(), Some(api::Code::Conflict));

    succeed(&mut cluster.command(0, "admin", &["drain", "m3", "--cancel"]));
    cluster.hindered(laptop, None).await;
    assert_eq!(lee.pin(doc.id(), true).await.unwrap().docs, [doc.id()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_after_a_move_takes_the_old_place() {
    let (mut cluster, doc, before) = after_a_move().await;
    cluster.kill([3]);
    std::fs::remove_dir_all(&cluster.peers[3].dir).unwrap();
    cluster.spawn(3);
    cluster.ready(3).await;
    cluster.status_where(0, |status| status.safe && names(status) == names(&before)).await;
    assert_eq!(cluster.agreed(&doc, [0, 1, 3], SOON).await.text, "Pay within 30 days.");

    cluster.kill([3]);
    cluster.spawn(3);
    cluster.status_where(3, |status| status.safe && names(status) == names(&before)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_peer_where_another_used_to_be_is_a_new_member() {
    let (mut cluster, _, before) = after_a_move().await;
    cluster.spawn(2);
    let status = cluster.status_where(0, |status| status.safe && status.peers.len() == 4).await;
    assert!(names(&before).iter().all(|name| names(&status).contains(name)), "{status:?}");
    for peer in 0..4 {
        cluster.hindered(peer, None).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_folder_stops_serving_and_status_names_it() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let before = cluster.status_where(0, |status| status.safe).await;
    cluster.kill([2]);
    let copy = cluster.plan_server().await;
    copy_folder(&cluster.peers[2].dir, &cluster.peers[copy].dir);
    cluster.spawn(2);
    cluster.hindered(2, None).await;
    cluster.spawn(copy);

    cluster.hindered(copy, Some(NotReady::Twin)).await;
    let refusal = cluster.only(copy, "Lee").doc(doc.id()).read().await.unwrap_err();
    assert!(refusal.to_string().contains("stopped serving"), "{refusal}");
    cluster.status_where(0, |status| status.twins.len() == 1 && names(status) == names(&before)).await;
    let printed = fail(&mut cluster.command(2, "admin", &["status"]), 3);
    assert!(printed.contains(&format!("m3 at {} is a twin of m2-", cluster.peers[copy].url)), "{printed}");
    replace(&cluster.client(2, "Lee").fixed().doc(doc.id()), "30", "60").await;

    // It is no second machine for the original.
    cluster.kill([0, 1]);
    let edits = vec![api::Edit::Quote(api::Quote::new("60", "90"))];
    let edit = api::EditRequest { edits, wait_ms: Some(500), ..Default::default() };
    assert!(!cluster.only(2, "Lee").doc(doc.id()).edit(edit).await.unwrap().saved);

    cluster.kill([copy]);
    (0..2).for_each(|peer| cluster.spawn(peer));
    cluster.status_where(0, |status| status.safe && names(status) == names(&before)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_later_of_two_laptops_with_one_credential_stops_serving() {
    for is_exact_copy in [false, true] {
        let mut cluster = Cluster::start(3).await;
        let doc = cluster.import("Terms", "Pay within 30 days.").await;
        let (first, credential, token) = cluster.start_laptop().await;
        on_laptop(&cluster, first, &token).pin(doc.id(), true).await.unwrap();
        let second = cluster.plan_laptop(&credential);
        if is_exact_copy {
            cluster.freeze(first);
            copy_folder(&cluster.peers[first].dir, &cluster.peers[second].dir);
            cluster.thaw(first);
            cluster.set_flag(second, "--machine", "m3");
        }
        cluster.spawn(second);
        cluster.hindered(second, Some(NotReady::Twin)).await;
        let url = &cluster.peers[second].url;
        cluster.status_where(0, |status| status.twins.iter().map(|twin| &twin.url).eq([url])).await;
        cluster.hindered(first, None).await;
        replace(&on_laptop(&cluster, first, &token).doc(doc.id()), "30", "60").await;
        pins_become(&on_laptop(&cluster, first, &token), &[doc.id()]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_only_server_stops_serving_and_status_names_it() {
    let mut cluster = Cluster::start(1).await;
    // Its folder has an identity once the roster is stored, which this waits for.
    let revoke = api::Revoke { token: cluster.token("Lee"), wait_ms: Some(0), ..Default::default() };
    cluster.only(0, "admin").revoke(&revoke).await.unwrap();
    let copy = cluster.plan_server().await;
    copy_folder(&cluster.peers[0].dir, &cluster.peers[copy].dir);
    cluster.spawn(copy);
    cluster.hindered(copy, Some(NotReady::Twin)).await;
    cluster.status_where(0, |status| status.twins.iter().map(|twin| &*twin.machine).eq(["m1"])).await;
    cluster.hindered(0, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_peer_that_joins_through_the_one_that_moved_from_its_place_is_a_new_member() {
    let (mut cluster, _, before) = after_a_move().await;
    cluster.spawn_joining(2, &[cluster.address(3)]);
    let status = cluster.status_where(0, |status| status.safe && status.peers.len() == 4).await;
    assert!(names(&before).iter().all(|name| names(&status).contains(name)), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_at_a_new_address_takes_the_place_of_its_name() {
    let mut cluster = Cluster::start(3).await;
    cluster.import("Terms", "Pay within 30 days.").await;
    let before = cluster.status_where(0, |status| status.safe).await;
    cluster.kill([2]);
    let moved = cluster.plan_server().await;
    cluster.set_flag(moved, "--machine", "m2");
    cluster.set_flag(moved, "--name", &before.peers[2].peer);
    cluster.spawn(moved);
    cluster.status_where(0, |status| status.safe && names(status) == names(&before)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_that_are_replaced_with_an_outdated_address_to_join_are_safe_again() {
    let (mut cluster, doc, _) = after_a_move().await;
    for peer in [0, 1, 3, 0, 1, 3] {
        cluster.kill([peer]);
        std::fs::remove_dir_all(&cluster.peers[peer].dir).unwrap();
        cluster.spawn(peer);
        cluster.status_where(peer, |status| status.safe).await;
    }
    assert_eq!(cluster.agreed(&doc, [0, 1, 3], SOON).await.text, "Pay within 30 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_how_to_give_up_a_peer_that_one_of_another_name_and_address_has_replaced() {
    let mut cluster = Cluster::start(3).await;
    let old = cluster.status_where(0, |status| status.safe).await.peers.remove(2).peer;
    cluster.kill([2]);
    let new = cluster.plan_server().await;
    cluster.set_flag(new, "--machine", "m2");
    cluster.spawn(new);
    cluster.status_where(0, |status| status.peers.iter().filter(|peer| peer.up).count() == 3).await;
    let printed = fail(&mut cluster.command(0, "admin", &["status"]), 3);
    assert!(printed.ends_with(&format!("retract drain {old}\n")) && !printed.contains("drain MACHINE"), "{printed}");
    succeed(&mut cluster.command(0, "admin", &["drain", &old]));
    cluster.status_where(new, |status| status.safe && status.peers.len() == 3).await;
}
