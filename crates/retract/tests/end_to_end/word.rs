//! Word files from the command line, and through the loss of machines.

use crate::cluster::{Cluster, SOON, fail, retract, succeed};
use crate::commands::{assert_has, json};

fn command(cluster: &Cluster, peer: usize, line: &str) -> std::process::Command {
    let mut command = cluster.command(peer, "Rosa", &Vec::from_iter(line.split(' ')));
    command.current_dir(cluster.dir.path());
    command
}

/// Writes the file as Retract pours this Markdown.
async fn pour(cluster: &Cluster, file: &str, text: &str) {
    let draft = cluster.import("Draft", text).await;
    succeed(&mut command(cluster, 0, &format!("export {} {file}", draft.id())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_contract_comes_in_goes_out_and_comes_back() {
    let cluster = Cluster::start(3).await;
    let run = |line: &str| succeed(&mut command(&cluster, 0, line));
    pour(&cluster, "Lease.docx", "# Rent\n\n- Pay **monthly**.\n").await;
    pour(&cluster, "theirs.docx", "# Rent\n\n- Pay **weekly**.\n").await;
    run("import Lease.docx --from Acme");
    assert_has(&fail(&mut command(&cluster, 0, "sender Lease Bolt"), 1), &["sent by Acme"]);
    run("import theirs.docx");
    assert_has(&run("sender theirs Bolt"), &["came from Bolt"]);
    assert_eq!(run("print Lease"), "Rent\nPay monthly.\n");
    assert_has(&run("print Lease --view markdown"), &["# Rent", "Pay **monthly**."]);
    assert_has(&fail(&mut command(&cluster, 0, "export Lease none/ours.docx --to Acme"), 1), &["cannot write"]);
    assert_has(&run("export Lease ours.docx --since received --to Acme"), &["redline", "`sent`, to Acme"]);
    assert_has(&run("import ours.docx --into Lease --from Acme"), &["They changed nothing."]);

    let theirs = "import theirs.docx --into Lease --from Acme";
    assert_has(&fail(&mut command(&cluster, 0, theirs), 1), &["which version"]);
    assert_has(&run(&format!("{theirs} --base sent --dry-run")), &["weekly", "nothing was written"]);
    assert_has(&run(&format!("{theirs} --base sent")), &["1 change that Acme did not track"]);
    assert_has(&run("print Lease --view markdown"), &["Pay **weekly**."]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_file_outlives_its_origin_a_wiped_disk_and_the_whole_cluster() {
    let mut old = Cluster::start(3).await;
    pour(&old, "Lease.docx", "# Rent\n\nPay **monthly**.\n").await;
    let created = json(&succeed(&mut command(&old, 0, "import Lease.docx --json")));
    old.kill([0]);
    let id = created["id"].as_str().unwrap();
    let export = |cluster: &Cluster, peer| {
        succeed(&mut command(cluster, peer, &format!("export {id} out.docx --force")));
        std::fs::read(cluster.dir.path().join("out.docx")).unwrap()
    };
    let file = export(&old, 1);

    old.wipe([0]);
    old.spawn(0);
    old.status_where(0, |status| status.safe && status.peers.iter().filter(|peer| peer.up).count() == 3).await;
    old.agreed(id, 0..3, SOON).await;
    assert_eq!(export(&old, 0), file);

    let (backup, mut new) = (old.dir.path().join("backup"), Cluster::plan(3, &[]).await);
    succeed(retract().args(["backup", "--dir"]).arg(&old.peers[1].dir).arg(&backup));
    succeed(retract().args(["restore", "--dir"]).arg(&new.peers[0].dir).arg(&backup));
    drop(old);
    new.start_all().await;
    new.agreed(id, 0..3, SOON).await;
    assert_eq!(export(&new, 2), file);
    succeed(retract().args(["verify", "--dir"]).arg(&new.peers[0].dir));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_cannot_be_written_is_not_sent() {
    let cluster = Cluster::start(3).await;
    // As a Mac spells a file's name.
    pour(&cluster, "Gebu\u{308}hr.docx", "Pay.\n").await;
    succeed(&mut command(&cluster, 0, "import Gebu\u{308}hr.docx"));
    for (target, link) in [("gone/out.docx", "broken.docx"), ("/dev/full", "full.docx"), ("loop.docx", "loop.docx")] {
        std::os::unix::fs::symlink(target, cluster.dir.path().join(link)).unwrap();
    }
    for file in ["broken.docx", "loop.docx", "full.docx --force", "out.docx/", &format!("{}.docx", "x".repeat(300))] {
        assert_has(&fail(&mut command(&cluster, 0, &format!("export Gebühr {file} --to Acme")), 1), &["cannot write"]);
        assert_has(&fail(&mut command(&cluster, 0, "print Gebühr --at sent"), 1), &["no version"]);
    }
    let said = succeed(&mut command(&cluster, 0, "export Gebühr broken.docx --force --to Acme"));
    assert_has(&said, &["`sent`, to Acme", "names of its styles"]);
}
