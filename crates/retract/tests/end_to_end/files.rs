//! Files in other formats, and files that cannot be written or read whole.

use std::fs;
use std::process::Command;

use retract_store::{Appends, Folder, Options, Request, Store};

use crate::cluster::{Cluster, SOON, eventually, fail, retract, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn markup_is_not_imported_as_a_contract_and_any_heading_is_its_title() {
    let cluster = Cluster::start(3).await;
    let import = |name: &str, text: &str| {
        let file = cluster.dir.path().join(name);
        fs::write(&file, text).unwrap();
        cluster.command(0, "Rosa", &["import", file.to_str().unwrap()])
    };
    for (name, text) in [("a.rtf", r"{\rtf1 Pay.}"), ("a.txt", r"{\rtf1 Pay.}"), ("a.HTM", "<p>Pay.</p>")] {
        assert!(fail(&mut import(name, text), 1).contains("save it as plain text"), "{name}");
    }
    for text in ["# Lease #\n", "\u{feff}\r\n**Lease**\r\n=====\r\n"] {
        assert!(succeed(&mut import("a.md", text)).contains("“Lease”"), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_fails_leaves_the_old_file_and_no_part_of_a_new_one() {
    let cluster = Cluster::start(3).await;
    let text = "Pay. ".repeat(1_000);
    let doc = cluster.import("Terms", &text).await;
    let [old, new, link] = ["old.md", "new.md", "link.md"].map(|name| cluster.dir.path().join(name));
    fs::write(&old, "Signed.").unwrap();
    for file in [&old, &new] {
        let export = cluster.command(0, "Rosa", &["export", doc.id(), file.to_str().unwrap(), "--force"]);
        let mut limited = Command::new("sh");
        limited.args(["-c", "trap '' XFSZ; ulimit -f 1; exec \"$@\"", "sh"]).arg(export.get_program());
        limited.args(export.get_args()).envs(export.get_envs().filter_map(|(name, value)| Some((name, value?))));
        assert!(fail(&mut limited, 1).contains("cannot write"));
    }
    assert_eq!((fs::read_to_string(&old).unwrap(), new.exists()), ("Signed.".into(), false));

    std::os::unix::fs::symlink(&old, &link).unwrap();
    succeed(&mut cluster.command(0, "Rosa", &["export", doc.id(), link.to_str().unwrap(), "--force"]));
    assert_eq!((fs::read_to_string(&old).unwrap(), link.is_symlink()), (text, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_backup_costs_only_what_is_damaged() {
    let cluster = Cluster::start(3).await;
    for title in ["One", "Two", "Three"] {
        cluster.agreed(cluster.import(title, "Pay.").await.id(), 0..3, SOON).await;
    }
    let run = |arguments: &[&str]| {
        let mut command = retract();
        command.current_dir(cluster.dir.path()).args(arguments);
        command
    };
    succeed(&mut run(&["backup", "--dir", "peer0", "whole"]));
    let whole = fs::read(cluster.dir.path().join("whole")).unwrap();
    let mut flipped = whole.clone();
    flipped[60] ^= 1;
    fs::write(cluster.dir.path().join("flipped"), flipped).unwrap();
    fs::write(cluster.dir.path().join("cut"), &whole[..60]).unwrap();
    for (dir, files, left) in [("a", &["flipped"][..], "2 documents"), ("b", &["cut", "whole"], "3 documents")] {
        assert!(fail(run(&["restore", "--dir", dir]).args(files), 1).contains("damaged"));
        assert!(succeed(&mut run(&["verify", "--dir", dir])).contains(left));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_document_that_a_later_release_has_written_to() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay.").await;
    cluster.agreed(doc.id(), 0..3, SOON).await;
    cluster.kill([2]);
    let (mut store, _) = Store::open(Folder::lock(&cluster.peers[2].dir).unwrap(), Options::default()).unwrap();
    let key = u128::from_str_radix(doc.id(), 16).unwrap().to_be_bytes();
    // A change's first four bits are its format.
    store.submit(Request::Append(Appends::of(key, [[0xf0, 1, 2, 3]], 1)));
    store.settle();
    drop(store);
    cluster.spawn(2);
    cluster.ready(2).await;
    let client = cluster.client(0, "admin");
    eventually(SOON, async || {
        let status = client.status().await.unwrap();
        let named = status.at_risk.iter().any(|it| it.id == doc.id() && it.copies == 2);
        if named && status.peers.iter().all(|peer| peer.up) { Ok(()) } else { Err(status) }
    })
    .await;
    let shown = cluster.command(0, "admin", &["status"]).output().unwrap();
    assert_eq!(shown.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&shown.stdout).contains("1 peer in need of an upgrade"));
}
