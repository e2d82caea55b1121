//! A peer's settings, and what it tells its operator.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use retract_client::api;

use crate::cluster::{Cluster, SOON, eventually, fail, free_address, replace, retract, succeed};

#[tokio::test]
async fn unsafe_or_unusable_settings_are_refused_with_the_remedy() {
    let cluster = Cluster::plan(0, &[]).await;
    std::fs::write(cluster.dir.path().join("typo.toml"), "plain_http = true").unwrap();
    let oidc =
        "oidc-issuer='https://id.invalid'\noidc-client-id='r'\noidc-secret-file='secret'\noidc-author-claim='email'";
    std::fs::write(cluster.dir.path().join("oidc.toml"), format!("{oidc}\noidc-hours=8")).unwrap();
    for (flags, remedy) in [
        ("--listen 127.0.0.1:0 --http 0.0.0.0:0", "--plain-http"),
        ("--listen 0.0.0.0:0 --http 127.0.0.1:0", "--advertise"),
        ("--http 127.0.0.1:0", "--listen"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --join 127.0.0.1", "HOST:PORT"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --tls-cert key", "--tls-key"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --tls-cert key --tls-key key", "for HTTPS"),
        ("--config typo.toml", "plain-http"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --oidc-issuer https://id.invalid", "--oidc-client-id"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --config oidc.toml", "cannot read secret"),
        ("--listen 127.0.0.1:0 --http 127.0.0.1:0 --config oidc.toml --oidc-issuer http://id.invalid", "https://"),
    ] {
        let arguments = format!("peer --supervised --dir peer --key key --machine m {flags}");
        let printed = fail(retract().current_dir(cluster.dir.path()).args(arguments.split(' ')), 1);
        assert!(printed.contains(remedy), "{flags}: {printed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sample_config_file_serves_https() {
    let cluster = Cluster::plan(0, &[]).await;
    let dir = cluster.dir.path();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(dir.join("fullchain.pem"), certified.cert.pem()).unwrap();
    std::fs::write(dir.join("privkey.pem"), certified.signing_key.serialize_pem()).unwrap();
    std::fs::copy(cluster.key(), dir.join("cluster.key")).unwrap();
    let sample = format!("\u{feff}{}", include_str!("../../../../deploy/peer.toml").replace('\n', "\r\n"));
    std::fs::write(dir.join("peer.toml"), sample).unwrap();

    succeed(retract().args(["found", "--dir"]).arg(dir.join("peer")));
    let own = free_address();
    let local = format!("peer --supervised --listen {own} --http 127.0.0.1:0 --advertise {own} --join {own}");
    let mut command = retract();
    command.args(local.split(' ')).arg("--config").arg(dir.join("peer.toml")).arg("--dir").arg(dir.join("peer"));
    let mut peer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let profile = BufReader::new(peer.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let profile: retract_peer::Profile = serde_json::from_str(&profile).unwrap();
    assert_eq!((&*profile.machine, &*profile.office), ("london-1", "london"));
    assert!(profile.url.starts_with("https://"));

    let trusted = reqwest::Certificate::from_der(certified.cert.der()).unwrap();
    let client = http().tls_certs_only([trusted]).build().unwrap();
    assert_eq!(client.get(format!("{}/v1/health", profile.url)).send().await.unwrap().status(), 200);
    // The peer does not trust its own certificate, and MCP must work all the same.
    let call = r#"{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"list_documents","arguments":{}}}"#;
    let mcp = client.post(format!("{}/mcp", profile.url)).bearer_auth(cluster.token("agent")).body(call);
    let mcp = mcp.header("content-type", "application/json").header("accept", "application/json, text/event-stream");
    let reply = mcp.send().await.unwrap().text().await.unwrap();
    assert!(reply.contains(r#""documents":[]"#), "{reply}");
    drop(peer.stdin.take());
    assert!(peer.wait().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_and_the_status_tell_of_an_expired_certificate() {
    let cluster = Cluster::plan(0, &[]).await;
    let file = |name: &str, ending: &str| cluster.dir.path().join(name).with_extension(ending);
    let addresses = [free_address(), free_address(), free_address()].map(|it| it.to_string());
    for (name, year) in [("good", 4000), ("old", 2001)] {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let key = rcgen::KeyPair::generate().unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        std::fs::write(file(name, "pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        std::fs::write(file(name, "key"), key.serialize_pem()).unwrap();
    }
    succeed(retract().args(["found", "--dir"]).arg(file("m0", "")));
    let peers = [(0, "good"), (1, "good"), (2, "old")].map(|(index, name)| {
        let (machine, mut command) = (format!("m{index}"), retract());
        command.args(["peer", "--supervised", "--http", "127.0.0.1:0", "--machine", &machine]);
        command.args(["--listen", &addresses[index], "--join", &addresses.join(",")]);
        command.arg("--key").arg(cluster.key()).arg("--dir").arg(file(&machine, ""));
        command.arg("--tls-cert").arg(file(name, "pem")).arg("--tls-key").arg(file(name, "key"));
        let log = std::fs::File::create(file(&machine, "log")).unwrap();
        let mut peer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let profile = BufReader::new(peer.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        (peer, serde_json::from_str::<retract_peer::Profile>(&profile).unwrap().url)
    });

    let mut status = retract();
    status.arg("status").env("RETRACT_URL", &peers[0].1).env("RETRACT_TOKEN", cluster.token("Rosa"));
    status.env("SSL_CERT_FILE", file("good", "pem"));
    let mut answers = (0..600).map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        status.output().unwrap()
    });
    let verdict = b"Needs attention: 1 peer with an expired certificate. Every copy is in place.";
    let answer = answers.find(|answer| answer.stdout.starts_with(verdict)).expect("`status` does not tell");
    assert_eq!(answer.status.code(), Some(3));
    assert!(String::from_utf8(answer.stderr).unwrap().contains(&peers[2].1));
    let tells = |machine| std::fs::read_to_string(file(machine, "log")).unwrap().contains("certificate has expired");
    assert_eq!(["m0", "m2"].map(tells), [false, true]);
    for (mut peer, _) in peers {
        peer.kill().and_then(|()| peer.wait()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_need_a_token_and_neither_they_nor_the_logs_hold_text() {
    let mut cluster = Cluster::plan(3, &["--log", "debug"]).await;
    cluster.start_all().await;
    let doc = cluster.import("Zanzibar merger", "Pay Zanzibar within 30 days.").await;
    replace(&doc, "30 days", "60 Zanzibar days").await;
    doc.search(&api::Search { q: "Zanzibar".into(), limit: None }).await.unwrap();
    doc.clause("Zanzibar").await.unwrap_err();

    let client = http().tls_certs_only([]).build().unwrap();
    let scrape = || client.get(format!("{}/metrics", cluster.peers[0].url));
    assert_eq!(scrape().send().await.unwrap().status(), 401);
    let token =
        succeed(retract().args("token --author metrics --kind agent --read-only --key".split(' ')).arg(cluster.key()));
    let metrics = scrape().bearer_auth(token.trim()).send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains("\nretract_documents 1\n") && metrics.contains("\nretract_members 3\n"), "{metrics}");
    assert!(!metrics.contains("Zanzibar") && !metrics.contains(doc.id()));

    let log = eventually(SOON, async || {
        let log = std::fs::read_to_string(cluster.peers[0].dir.with_extension("log")).unwrap();
        if log.matches("/metrics").count() == 2 && log.ends_with('\n') { Ok(log) } else { Err(log) }
    })
    .await;
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["route"] == "/v1/docs/{doc}/search"), "{log}");
    assert!(!log.contains("Zanzibar") && !log.contains("rt1."), "{log}");
}

pub fn http() -> reqwest::ClientBuilder {
    // Making the project's own client installs the TLS provider that this one needs too.
    retract_client::Client::new(["http://127.0.0.1"], "").unwrap();
    reqwest::Client::builder().no_proxy()
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_nobody_has_founded_say_how_to() {
    let mut cluster = Cluster::plan(3, &[]).await;
    [1, 2].into_iter().for_each(|peer| cluster.spawn(peer));
    let admin = cluster.only(1, "admin");
    eventually(SOON, async || match admin.health().await {
        Ok(health) if health.peers == 2 && !health.ready => Ok(()),
        other => Err(other),
    })
    .await;
    let refusal = admin.me().await.unwrap_err().to_string();
    assert!(refusal.contains("retract found"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_connection_is_closed_after_the_time_that_is_set() {
    let mut cluster = Cluster::plan(1, &["--idle-timeout", "1s"]).await;
    cluster.start_all().await;
    let idle = std::net::TcpStream::connect(cluster.peers[0].url.trim_start_matches("http://")).unwrap();
    idle.set_read_timeout(Some(retract_peer::Config::IDLE_TIMEOUT / 2)).unwrap();
    std::io::read_to_string(idle).expect("the peer hangs up");
}
