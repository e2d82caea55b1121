//! The commands for matters, walls and users, a rebuild that keeps a wall, and SIGHUP.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::{Cluster, SOON, eventually, fail, retract, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn commands_run_a_matter_and_a_backup_of_the_records_keeps_its_wall() {
    let mut cluster = Cluster::start(3).await;
    let doc = cluster.import("Terms", "Pay.").await;
    let run = |author, line: &str| succeed(&mut cluster.command(0, author, &Vec::from_iter(line.split(' '))));
    let bearing = |token: &str, arguments: &[&str]| {
        let mut command = cluster.command(1, "nobody", arguments);
        command.env("RETRACT_TOKEN", token.trim());
        command
    };
    let mint = |flags: &str| succeed(retract().args(["token", "--key"]).arg(cluster.key()).args(flags.split(' ')));
    run("importer", "matter create Merger --client Acme --edit group:tax --view eve");
    assert!(run("importer", "file merger Terms").contains("is in the matter"));
    assert!(
        run("importer", "matter members Merger --own lee --remove group:tax --edit group:law").contains("group:law")
    );
    assert!(run("eve", "matter list acme").contains("view") && run("eve", "list --matter Merger").contains("Terms"));
    fail(&mut bearing(&mint("--author cy --kind person --group tax"), &["print", doc.id()]), 1);
    for token in [
        mint("--author cy --kind person --group law"),
        mint("--author bot --kind agent --for eve"),
        run("eve", "agent token Claude"),
    ] {
        assert_eq!(succeed(&mut bearing(&token, &["print", "Terms"])), "Pay.");
    }
    assert!(run("eve", "agent list").contains("Claude (for eve)"));
    run("lee", "trash Terms");
    assert!(run("lee", "list").contains("No documents") && run("lee", "list --trashed").contains("Terms"));
    run("lee", "trash --undo terms");
    cluster.agreed(doc.id(), 0..3, SOON).await;

    let backup = |name: &str, flags: &[&str]| {
        let file = cluster.dir.path().join(name);
        succeed(retract().args(["backup", "--dir"]).arg(&cluster.peers[0].dir).args(flags).arg(&file));
        file
    };
    let whole = backup("whole", &[]);
    run("admin", "matter wall Merger Eve --reason Conflict");
    run("admin", "user disable lee");
    assert!(
        run("importer", "matter wall Merger").contains("Conflict")
            && run("admin", "user list").contains("lee (disabled)")
    );
    let records = backup("records", &["--records-only"]);
    cluster.wipe(0..3);
    succeed(retract().args(["restore", "--dir"]).arg(&cluster.peers[0].dir).args([whole, records]));
    cluster.found(0);
    cluster.start_all().await;
    assert_eq!(cluster.agreed(doc.id(), 0..3, SOON).await.text, "Pay.");
    for peer in 0..3 {
        assert!(fail(&mut cluster.command(peer, "eve", &["print", doc.id()]), 1).contains("restricted"));
        assert!(fail(&mut cluster.command(peer, "lee", &["print", doc.id()]), 1).contains("disabled"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wall_holds_on_every_lane_and_a_server_keeps_one_access_log() {
    let cluster = Cluster::with_cores(&[3, 2, 3]).await;
    let run = |author, line: &str| succeed(&mut cluster.command(0, author, &Vec::from_iter(line.split(' '))));
    run("importer", "matter create Merger --edit eve");
    let mut docs = Vec::new();
    for number in 0..8 {
        let doc = cluster.import(&format!("Terms {number}"), "Pay.").await.id().to_owned();
        run("importer", &format!("file Merger {doc}"));
        cluster.agreed(&doc, 0..3, SOON).await;
        assert_eq!(run("eve", &format!("print {doc}")), "Pay.");
        docs.push(doc);
    }
    run("admin", "matter wall Merger eve");
    for (peer, doc) in (0..3).flat_map(|peer| docs.iter().map(move |doc| (peer, doc))) {
        let refusal = cluster.only(peer, "eve").doc(doc).read().await.unwrap_err();
        assert_eq!(refusal.code(), Some(retract_client::api::Code::Forbidden));
    }
    eventually(SOON, async || {
        let files = std::fs::read_dir(&cluster.peers[1].dir).unwrap().map(|it| it.unwrap().path());
        let logs = files.filter(|path| path.extension().is_some_and(|it| it == "jsonl"));
        let log = String::from_iter(logs.map(|path| std::fs::read_to_string(path).unwrap()));
        let has_refusal = |doc: &String| log.lines().any(|line| line.contains(doc) && line.contains(":403,"));
        docs.iter().all(has_refusal).then_some(()).ok_or(log.clone())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sighup_brings_a_new_certificate_keeps_a_good_one_and_closes_no_connection() {
    let cluster = Cluster::plan(0, &[]).await;
    let file = |name| cluster.dir.path().join(name);
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let install = |certified: &rcgen::CertifiedKey<_>, key: &rcgen::KeyPair| {
        std::fs::write(file("cert"), certified.cert.pem())
            .and(std::fs::write(file("tls-key"), key.serialize_pem()))
            .unwrap();
    };
    install(&old, &old.signing_key);
    let flags = "peer --supervised --dir peer --key key --machine m --listen 127.0.0.1:0 --http 127.0.0.1:0 --tls-cert cert --tls-key tls-key";
    let mut command = retract();
    command.current_dir(cluster.dir.path()).args(flags.split(' ')).stderr(std::fs::File::create(file("log")).unwrap());
    let mut peer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let profile = BufReader::new(peer.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let health = serde_json::from_str::<retract_peer::Profile>(&profile).unwrap().url + "/v1/health";
    let trusting = |it: &rcgen::CertifiedKey<_>| {
        crate::settings::http()
            .tls_certs_only([reqwest::Certificate::from_der(it.cert.der()).unwrap()])
            .build()
            .unwrap()
    };
    let works =
        async |client: &reqwest::Client| async { client.get(&health).send().await?.bytes().await }.await.is_ok();
    let reload = async |words| {
        kill_process(Pid::from_child(&peer), Signal::HUP).unwrap();
        eventually(SOON, async || {
            std::fs::read_to_string(file("log")).unwrap().contains(words).then_some(()).ok_or(words)
        })
        .await;
    };
    let connected = trusting(&old);
    assert!(works(&connected).await);

    install(&new, &old.signing_key);
    reload("keeps the old one").await;
    assert!(works(&trusting(&old)).await);
    install(&new, &new.signing_key);
    reload("reloaded the certificate").await;
    assert_eq!(
        [works(&trusting(&new)).await, works(&trusting(&old)).await, works(&connected).await],
        [true, false, true]
    );
    drop(peer.stdin.take());
    assert!(peer.wait().unwrap().success());
}
