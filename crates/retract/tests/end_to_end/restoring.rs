//! What a restore does to a folder that has something of its own, and to clients that are ahead of it.

use std::process::Command;

use retract_client::api;

use crate::cluster::{Cluster, SOON, eventually, replace, retract, splice, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_over_a_rotten_snapshot_keeps_the_edits_saved_since_the_backup() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay within 30 days.").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    let (dir, file) = (cluster.peers[0].dir.clone(), cluster.dir.path().join("backup"));
    let restore = || succeed(retract().args(["restore", "--dir"]).arg(&dir).arg(&file));
    cluster.kill([0, 2]);
    succeed(retract().args(["backup", "--dir"]).arg(&dir).arg(&file));
    // This gives the document a snapshot.
    restore();
    cluster.spawn(0);
    eventually(SOON, async || doc.read().await).await;
    replace(&doc, "30", "60").await;

    cluster.kill([0, 1]);
    let files = std::fs::read_dir(&dir).unwrap().map(|file| file.unwrap());
    let snapshot =
        files.into_iter().find(|file| file.file_name().to_string_lossy().starts_with("doc-")).unwrap().path();
    let mut bytes = std::fs::read(&snapshot).unwrap();
    bytes[30] ^= 1;
    std::fs::write(&snapshot, bytes).unwrap();
    restore();
    [0, 2].into_iter().for_each(|peer| cluster.spawn(peer));
    assert_eq!(cluster.agreed(doc.id(), [0, 2], SOON).await.text, "Pay within 60 days.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_ahead_of_a_restored_cluster_is_told_so() {
    let mut cluster = Cluster::start(3).await;
    let (doc, file) = (cluster.import("Terms", "Pay.").await, cluster.dir.path().join("backup"));
    cluster.agreed(doc.id(), 0..3, SOON).await;
    succeed(retract().args(["backup", "--dir"]).arg(&cluster.peers[0].dir).arg(&file));
    let mut run = doc.start_run("Since the backup").await.unwrap();
    let edit = || vec![api::Edit::Splice(splice(0, 0, "Now: "))];
    run.edit(edit()).await.unwrap();

    cluster.kill(0..3);
    cluster.peers.iter().for_each(|peer| std::fs::remove_dir_all(&peer.dir).unwrap());
    succeed(retract().args(["restore", "--dir"]).arg(&cluster.peers[0].dir).arg(&file));
    cluster.found(0);
    cluster.start_all().await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay.");
    let after = doc.after(&run.base);
    let (edited, read) = tokio::join!(run.edit(edit()), after.read());
    for error in [edited.unwrap_err(), read.unwrap_err()] {
        assert!(error.code() == Some(api::Code::MissingChanges) && error.to_string().contains("restored"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_stays_revoked_in_a_cluster_that_is_rebuilt_from_more_backups_than_can_be_open() {
    let mut cluster = Cluster::start(3).await;
    let (doc, file) = (cluster.import("Terms", "Pay.").await, cluster.dir.path().join("backup"));
    cluster.agreed(doc.id(), 0..3, SOON).await;
    let eve = cluster.only(1, "eve");
    eve.me().await.unwrap();
    succeed(&mut cluster.command(0, "admin", &["revoke", "--author", "eve"]));
    succeed(retract().args(["backup", "--dir"]).arg(&cluster.peers[0].dir).arg(&file));

    cluster.kill(0..3);
    cluster.peers.iter().for_each(|peer| std::fs::remove_dir_all(&peer.dir).unwrap());
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 64; exec \"$@\"", "sh"]).arg(retract().get_program());
    succeed(limited.args(["restore", "--dir"]).arg(&cluster.peers[0].dir).args([&file; 100]));
    cluster.found(0);
    cluster.start_all().await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    assert_eq!(eve.me().await.unwrap_err().code(), Some(api::Code::Unauthorized));
}
