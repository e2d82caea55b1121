//! Who gets in: peers with the key, tokens until they are revoked, and laptops as their owners.

use std::collections::BTreeMap;

use retract_client::{Client, api};

use crate::cluster::{Cluster, SOON, eventually, fail, replace, retract, succeed};

fn with_token(cluster: &Cluster, peer: usize, token: &str) -> Client {
    cluster.only(peer, "nobody").with_token(token.trim())
}

async fn refused_by(cluster: &Cluster, peer: usize, token: &str) {
    eventually(SOON, async || match with_token(cluster, peer, token).me().await {
        Err(error) if error.code() == Some(api::Code::Unauthorized) => Ok(()),
        other => Err(other),
    })
    .await;
}

async fn logged(cluster: &Cluster, peer: usize, words: &str) {
    eventually(SOON, async || {
        let log = std::fs::read_to_string(cluster.peers[peer].dir.with_extension("log")).unwrap();
        if log.contains(words) { Ok(()) } else { Err(log) }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_with_another_key_cannot_join() {
    let mut cluster = Cluster::start(3).await;
    cluster.import("Terms", "Pay within 30 days.").await;
    let (other_key, credential) = (cluster.dir.path().join("other.key"), cluster.dir.path().join("other.laptop"));
    succeed(retract().arg("init").arg(&other_key));
    succeed(retract().args(["laptop", "--author", "Lee", "--key"]).arg(&other_key).arg(&credential));
    let strangers = [
        cluster.plan_peer(&other_key, &["--listen".into(), "127.0.0.1:0".into()], None),
        cluster.plan_laptop(&credential),
    ];
    for stranger in strangers {
        cluster.spawn(stranger);
        logged(&cluster, stranger, "a link was refused").await;
        let health = cluster.only(stranger, "admin").health().await.unwrap();
        assert_eq!((health.ready, health.peers), (false, 1));
        assert!(
            succeed(retract().args(["verify", "--dir"]).arg(&cluster.peers[stranger].dir)).contains(" 0 documents")
        );
    }
    for peer in 0..3 {
        assert_eq!(cluster.only(peer, "admin").health().await.unwrap().peers, 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_a_peer_that_was_down_and_outlives_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let (lost, spare, leaver) = (cluster.token("Lee"), cluster.token("Lee"), cluster.token("Kim"));
    with_token(&cluster, 1, &lost).me().await.unwrap();
    cluster.kill([2]);
    fail(&mut cluster.command(0, "Kim", &["revoke", &lost]), 1);
    succeed(&mut cluster.command(0, "admin", &["revoke", &lost]));
    succeed(&mut cluster.command(0, "admin", &["revoke", "--author", "Kim"]));

    // The command has returned, so the revocations must not depend on this process.
    cluster.kill(0..2);
    cluster.start_all().await;
    for peer in 0..3 {
        refused_by(&cluster, peer, &lost).await;
        refused_by(&cluster, peer, &leaver).await;
        with_token(&cluster, peer, &spare).me().await.unwrap();
        cluster.only(peer, "Kim").me().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_expires() {
    let cluster = Cluster::start(1).await;
    let token =
        succeed(retract().args("token --author Lee --kind agent --expires 1s --key".split(' ')).arg(cluster.key()));
    refused_by(&cluster, 0, &token).await;
    assert!(with_token(&cluster, 0, &token).me().await.unwrap_err().to_string().contains("expired"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_laptop_mints_nothing_and_gets_only_what_its_owner_may_read() {
    let mut cluster = Cluster::start(3).await;
    let secret = api::CreateDoc { title: "Merger".into(), authors: Some(vec!["Kim".into()]), ..Default::default() };
    let (secret, _) = cluster.client(0, "Kim").create(secret).await.unwrap();
    let (laptop, credential, token) = cluster.start_laptop().await;
    let refusal = fail(retract().args("token --author Kim --kind admin --key".split(' ')).arg(&credential), 1);
    assert!(refusal.contains("a laptop's credential"), "{refusal}");

    assert!(with_token(&cluster, laptop, &token).pin(secret.id(), true).await.is_err());
    // Not even an admin's token makes the servers send it there, since the link is still Lee's.
    assert!(cluster.only(laptop, "admin").pin(secret.id(), true).await.is_err());
    assert!(succeed(retract().args(["verify", "--dir"]).arg(&cluster.peers[laptop].dir)).contains(" 0 documents"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_laptop_gets_no_more_edits() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let (laptop, _, token) = cluster.start_laptop().await;
    with_token(&cluster, laptop, &token).pin(doc.id(), true).await.unwrap();

    succeed(&mut cluster.command(0, "admin", &["revoke", &token]));
    for peer in 0..3 {
        refused_by(&cluster, peer, &token).await;
    }
    replace(&doc, "30", "60").await;
    cluster.kill([laptop]);
    cluster.spawn(laptop);
    logged(&cluster, 0, "this token has been revoked").await;
    let own_copy = api::Read { stale: true, ..Default::default() };
    let kept = cluster.client(laptop, "admin").fixed().doc(doc.id()).reading(own_copy).read().await.unwrap();
    assert_eq!(kept.text, "Pay within 30 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_keeps_the_documents_and_voids_the_tokens() {
    let mut cluster = Cluster::start(3).await;
    let (doc, old_token) = (cluster.import("Terms", "Pay within 30 days.").await, cluster.token("Lee"));
    cluster.kill(0..3);
    std::fs::remove_file(cluster.key()).unwrap();
    succeed(retract().arg("init").arg(cluster.key()));
    cluster.start_all().await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay within 30 days.");
    refused_by(&cluster, 0, &old_token).await;
}

/// The URL that this peer gives for each machine that holds the document.
async fn urls_given(cluster: &Cluster, peer: usize, doc: &str) -> BTreeMap<String, String> {
    let about = eventually(SOON, async || cluster.only(peer, "admin").doc(doc).brief().await).await;
    about.replicas.into_iter().map(|replica| (replica.machine, replica.url)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_laptop_itself_tells_clients_where_it_is() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let (laptop, _, token) = cluster.start_laptop().await;
    with_token(&cluster, laptop, &token).pin(doc.id(), true).await.unwrap();
    let mut urls: BTreeMap<_, _> = (0..4).map(|peer| (format!("m{peer}"), cluster.peers[peer].url.clone())).collect();
    assert_eq!(urls_given(&cluster, laptop, doc.id()).await, urls);
    urls.insert(format!("m{laptop}"), String::new());
    cluster.agreed(doc.id(), 0..4, SOON).await;
    assert_eq!(urls_given(&cluster, 0, doc.id()).await, urls);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_key_sends_no_client_to_a_server_until_that_has_it_too() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.status_where(0, |status| status.safe).await;
    cluster.kill(0..3);
    std::fs::remove_file(cluster.key()).unwrap();
    succeed(retract().arg("init").arg(cluster.key()));
    (0..2).for_each(|peer| cluster.spawn(peer));
    let gives = async |cluster: &Cluster, last: &str| {
        let urls = urls_given(cluster, 0, doc.id()).await;
        urls.values().eq([&cluster.peers[0].url, &cluster.peers[1].url, last]).then_some(()).ok_or(urls)
    };
    eventually(SOON, async || gives(&cluster, "").await).await;
    cluster.spawn(2);
    eventually(SOON, async || gives(&cluster, &cluster.peers[2].url).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_take_the_record_of_a_sweep_that_began_on_a_laptop() {
    let mut cluster = Cluster::start(3).await;
    let (laptop, _, token) = cluster.start_laptop().await;
    succeed(cluster.command(laptop, "Lee", &["sweep", "start", "drafter"]).env("RETRACT_TOKEN", &token));
    let office = cluster.only(0, "Rosa");
    eventually(SOON, async || match office.status().await {
        Ok(status) if status.peers.iter().filter(|peer| peer.documents == 1).count() >= 3 => Ok(()),
        other => Err(other),
    })
    .await;
    let own = with_token(&cluster, laptop, &token);
    eventually(SOON, async || match own.status().await {
        Ok(status) if status.unsaved == 0 => Ok(()),
        other => Err(other),
    })
    .await;
    assert!(own.docs(&Default::default()).await.unwrap().docs.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_a_name_that_nobody_bears_is_no_success() {
    let cluster = Cluster::start(3).await;
    let token = cluster.token("Rosa");
    with_token(&cluster, 2, &token).me().await.unwrap();
    assert!(fail(&mut cluster.command(0, "admin", &["revoke", "--author", "Rossa"]), 1).contains("check the name"));
    assert!(fail(&mut cluster.command(0, "admin", &["revoke", "0123456789abcdef"]), 1).contains("check the ID"));
    assert!(succeed(&mut cluster.command(0, "admin", &["revoke", "--author", "rosa"])).contains("made for Rosa"));
    refused_by(&cluster, 2, &token).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_servers_take_what_another_token_wrote_on_a_laptop_that_has_since_restarted() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    let (laptop, _, token) = cluster.start_laptop().await;
    with_token(&cluster, laptop, &token).pin(doc.id(), true).await.unwrap();
    cluster.cut(true);
    let quote = api::Quote::new("30", "60");
    let edit = api::EditRequest { edits: vec![api::Edit::Quote(quote)], wait_ms: Some(200), ..Default::default() };
    assert!(!cluster.only(laptop, "agent").doc(doc.id()).edit(edit).await.unwrap().saved);
    cluster.kill([laptop]);
    cluster.cut(false);
    cluster.spawn(laptop);
    eventually(SOON, async || match cluster.only(0, "Rosa").doc(doc.id()).read().await {
        Ok(read) if read.text == "Pay within 60 days." => Ok(()),
        other => Err(other),
    })
    .await;
}
