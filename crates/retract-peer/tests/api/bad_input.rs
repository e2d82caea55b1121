//! Input that is malformed or past a limit gets an error in JSON, and changes nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use retract_api::limits;
use retract_peer::access::{ClusterKey, Credential};
use retract_store::{Folder, Options, Request, Store};
use serde_json::json;
use tungstenite::Message;

use crate::support::{CONTRACT, Cluster, eventually};

#[test]
fn malformed_requests_are_told_what_is_wrong() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let ada = cluster.person(0, "ada");
    let (run, base) = (ada.open_run(&doc), ada.version(&doc));
    for body in [
        &b"{"[..],
        b"[]",
        b"null",
        b"{\"edits\": \"\xff\"}",
        b"\xff\xfe{\0}\0",
        b"{\"edits\":[{\"text\":\"\\ud800\"}]}",
    ] {
        ada.send("POST", &format!("{doc}/edits"), &[], body).refused(400, "bad_request");
    }
    let bodies = [
        ("edits", json!({"edits": []})),
        ("edits", json!({"edits": [{"at": 0, "insert": "x"}]})),
        ("edits", json!({"edits": [{"text": ""}]})),
        ("edits", json!({"edits": [{"find": "", "replace": "x"}]})),
        ("edits", json!({"edits": [{"find": "30"}]})),
        ("edits", json!({"base": base, "edits": [{"at": -1}]})),
        ("edits", json!({"base": base, "edits": [{"at": u32::MAX, "delete": u32::MAX}]})),
        ("edits", json!({"base": "now", "edits": [{"at": 0}]})),
        ("reverts", json!({})),
        ("reverts", json!({"run": run, "dryrun": true})),
        ("reverts", json!({"run": run, "author": "ada"})),
        ("reverts", json!({"run": run, "since": 0})),
        ("reverts", json!({"run": run, "passages": []})),
        ("reverts", json!({"run": run, "passages": ["none"]})),
        ("reverts", json!({"author": "ada", "since": "yesterday"})),
        ("reverts", json!({"author": "ada", "since": 1_800_000_000})),
        ("share", json!({"authors": ["ben\neve"]})),
    ];
    for (call, body) in bodies {
        ada.post(&format!("{doc}/{call}"), body).refused(400, "bad_request");
    }
    for query in ["?after=x", "?stale=maybe", "/runs?limit=0", "/runs?cursor=x", "/search", "/changes", "/live"] {
        ada.get(&format!("{doc}{query}")).refused(400, "bad_request");
    }
    ada.post("/v1/docs", json!({"title": "T", "replicas": 8})).refused(400, "bad_request");
    assert_eq!(ada.version(&doc), base);
    ada.send("POST", &format!("{doc}/rename"), &[], "\u{feff}{\"title\": \"Saved by Notepad\"}\r\n".as_bytes()).ok();
}

#[test]
fn unknown_names_and_routes_are_not_found() {
    let cluster = Cluster::start(4);
    let doc = cluster.document(CONTRACT);
    let (unknown_doc, unknown_run) = ("0".repeat(32), "0".repeat(16));
    let paths =
        ["/v1/none".to_owned(), "/v1/docs/x".to_owned(), format!("/v1/docs/{unknown_doc}"), "/v1/sweeps/x".to_owned()];
    let parts = [
        format!("runs/{unknown_run}"),
        format!("reverts/{unknown_run}"),
        "runs/x".to_owned(),
        "clauses/%ff".to_owned(),
    ];
    for ada in (0..4).map(|peer| cluster.person(peer, "ada")) {
        for path in paths.iter().cloned().chain(parts.iter().map(|part| format!("{doc}/{part}"))) {
            ada.get(&path).refused(404, "not_found");
        }
        ada.revert(&doc, json!({"run": unknown_run})).refused(404, "not_found");
        ada.send("DELETE", &doc, &[], b"").refused(405, "method_not_allowed");
    }
}

#[test]
fn an_oversized_body_is_refused_before_it_is_sent() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "ada");
    let mut socket = TcpStream::connect(ada.url.trim_start_matches("http://")).unwrap();
    let (token, length) = (&ada.token, limits::REQUEST_BYTES + 1);
    write!(
        socket,
        "POST /v1/docs HTTP/1.1\r\nhost: peer\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n"
    )
    .unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 413");
}

#[test]
fn a_client_that_sends_its_whole_body_before_it_reads_still_hears_why() {
    let cluster = Cluster::start(1);
    let body = vec![b' '; limits::REQUEST_BYTES + 1];
    cluster.person(0, "ada").send("POST", "/v1/docs", &[], &body).refused(413, "too_large");
    cluster.bearing(0, "nonsense").send("POST", "/v1/docs", &[], &body).refused(401, "unauthorized");
    cluster.person(0, "ada").send("POST", "/v1/documents", &[], &body).refused(404, "not_found");
    cluster.person(0, "ada").send("PUT", "/v1/docs", &[], &body).refused(405, "method_not_allowed");
}

#[test]
fn a_refusal_that_leaves_much_of_a_body_unread_says_that_the_connection_ends() {
    let cluster = Cluster::start(1);
    let stranger = cluster.bearing(0, "nonsense");
    let ends = |bytes: usize| {
        let reply = stranger.send("POST", "/v1/docs", &[], &vec![b' '; bytes]);
        assert_eq!(reply.code, 401);
        reply.headers.get("connection").is_some_and(|value| value == "close")
    };
    assert_eq!([ends(100), ends(1 << 20), ends(100)], [false, true, false]);
}

#[test]
fn a_text_of_too_many_lines_has_no_outline_but_takes_quotes() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(&format!("1. Fees\n{}", "a\n".repeat(250_000))), cluster.person(0, "ada"));
    ada.get(&format!("{doc}/outline")).refused(413, "too_large");
    ada.get(&format!("{doc}/clauses/1")).refused(413, "too_large");
    let rewrite = json!({"base": ada.version(&doc), "edits": [{"clause": "1", "text": "None."}]});
    ada.post(&format!("{doc}/edits"), rewrite).refused(413, "too_large");
    ada.replace(&doc, None, "Fees\na", "Costs").ok();
    assert_eq!(ada.get(&format!("{doc}/outline")).ok()["clauses"][0]["title"], "Costs");
}

#[test]
fn a_document_may_reach_its_limit_but_not_pass_it() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "ada");
    let full = "word ".repeat(limits::DOCUMENT_CHARS / 5);
    ada.post("/v1/docs", json!({"title": "T", "text": format!("{full}x")})).refused(413, "too_large");
    ada.post("/v1/docs", json!({"title": "T".repeat(limits::NAME_CHARS + 1)})).refused(400, "bad_request");
    let made = ada
        .post("/v1/docs", json!({"title": "\u{6f22}".repeat(limits::NAME_CHARS), "text": full, "wait_ms": 25_000}))
        .status(201);
    let edits = format!("/v1/docs/{}/edits", made["id"].as_str().unwrap());
    let edit =
        |edits_given| ada.post(&edits, json!({"base": made["version"], "edits": edits_given, "wait_ms": 25_000}));
    edit(json!([{"at": 0, "insert": "x"}])).refused(413, "too_large");
    edit(json!(vec![json!({"find": "x", "replace": "y"}); 200])).refused(413, "too_large");
    edit(json!(vec![json!({"at": 0}); limits::EDITS_PER_REQUEST + 1])).refused(413, "too_large");
    edit(json!([{"at": 0, "delete": 4, "insert": "\u{6f22}\u{5b57}\u{6f22}\u{5b57}"}])).ok();
}

#[test]
fn a_socket_that_talks_nonsense_is_told_and_closed() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let ada = cluster.person(0, "ada");
    for frame in [
        Message::text("{"),
        Message::text(r#"{"edit": {"n": 1}}"#),
        Message::binary(vec![1]),
        Message::text(r#"{"hello": {}}"#),
    ] {
        let mut live = ada.live(&doc);
        live.socket.send(frame).unwrap();
        assert_eq!((&live.expect("error")["code"], live.next()), (&json!("bad_request"), None));
    }
    let mut live = ada.socket(&doc);
    live.send(&[json!({"ping": {}})]);
    assert_eq!((&live.expect("error")["code"], live.next()), (&json!("unauthorized"), None));
    let mut live = ada.socket(&doc[..doc.len() - 1]);
    live.send(&[json!({"hello": {"token": ada.token}})]);
    assert_eq!((&live.expect("error")["code"], live.next()), (&json!("not_found"), None));
}

#[test]
fn a_socket_takes_large_frames_only_after_its_hello() {
    let cluster = Cluster::start(4);
    let doc = cluster.document("");
    let (holders, others) = cluster.holders(&doc);
    let paste = "x".repeat(2 * limits::HELLO_BYTES);
    for ada in [holders[0], others[0]].map(|peer| cluster.person(peer, "ada")) {
        let mut early = ada.socket(&doc);
        // The peer may hang up before the frame's end.
        early.socket.send(Message::text(paste.as_str())).ok();
        assert!(early.next().is_none_or(|(_, error)| error["code"] == "too_large"));
        let mut live = ada.live(&doc);
        live.open_run(0);
        live.send(&[json!({"edit": {"n": 1, "base": live.version, "splices": [{"at": 0, "insert": paste}]}})]);
        live.await_saved(1);
    }
    assert!(cluster.settled_text(&doc) == paste.repeat(2));
}

#[test]
fn replies_that_nobody_reads_use_up_their_readers_share_and_no_other() {
    let cluster = Cluster::start(3);
    // A control character takes six bytes of JSON, so each reply is 24 MB.
    let doc = cluster.document(&"\u{1}".repeat(4_000_000));
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(0, "ben"));
    let unread_reply = || {
        let mut socket = TcpStream::connect(ada.url.trim_start_matches("http://")).unwrap();
        write!(socket, "GET {doc} HTTP/1.1\r\nhost: peer\r\nauthorization: Bearer {}\r\n\r\n", ada.token).unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        (&status == b"HTTP/1.1 200").then_some(socket)
    };
    let stalled: Vec<_> = std::iter::from_fn(unread_reply).take(20).collect();
    assert_eq!(stalled.len(), limits::BYTES_IN_FLIGHT / 24_000_000);
    assert!(ada.get(&doc).refused(429, "rate_limited")["retry_after_ms"].is_u64());
    ben.get(&doc).ok();
    drop(stalled);
    eventually("the share comes back", || (ada.get(&doc).code == 200).then_some(()));
}

#[test]
fn a_long_head_gets_the_same_answer_from_a_replica_and_from_a_peer_that_passes_it_on() {
    let cluster = Cluster::start(4);
    let doc = cluster.document(CONTRACT);
    let (holders, others) = cluster.holders(&doc);
    let mut live = cluster.person(others[0], "ben").live(&doc);
    for ada in [holders[0], others[0]].map(|peer| cluster.person(peer, "ada")) {
        ada.send("GET", &doc, &[("cookie", &"~".repeat(limits::HEAD_BYTES - 2_000))], b"").ok();
        let with_url_of = |bytes: usize| ada.get(&format!("{doc}/search?q={}", "a".repeat(bytes - doc.len() - 10)));
        with_url_of(limits::URL_BYTES).refused(400, "bad_request");
        with_url_of(limits::URL_BYTES + 1).refused(413, "too_large");
    }
    live.open_run(0);
}

/// A client's frame, with a mask of zeros, that claims to have `length` bytes.
fn raw_frame(first: u8, length: usize, bytes: &[u8]) -> Vec<u8> {
    [&[first, 0xff][..], &(length as u64).to_be_bytes(), &[0; 4], bytes].concat()
}

#[test]
fn neither_pings_nor_a_bare_header_get_a_first_message_past_its_limit() {
    let cluster = Cluster::start(3);
    let doc = cluster.document(CONTRACT);
    let (part, ping) = (vec![b' '; limits::HELLO_BYTES * 2 / 3], [0x89, 0x80, 0, 0, 0, 0]);
    let fragments = [&raw_frame(0x01, part.len(), &part)[..], &ping, &raw_frame(0x00, part.len(), b" ")].concat();
    for bytes in [fragments, raw_frame(0x81, limits::REQUEST_BYTES, b"{")] {
        let mut live = cluster.person(0, "ada").socket(&doc);
        live.socket.get_mut().write_all(&bytes).unwrap();
        assert_eq!(live.expect("error")["code"], "too_large");
    }
}

#[test]
fn the_room_that_frame_headers_claim_counts_against_their_author() {
    let cluster = Cluster::start(3);
    let (doc, ada) = (cluster.document(CONTRACT), cluster.person(0, "ada"));
    let claim = |_| {
        let mut live = ada.live(&doc);
        live.socket.get_mut().write_all(&raw_frame(0x81, limits::REQUEST_BYTES, b"{")).unwrap();
        // The answer to a later request shows that the peer has had its turn at the header.
        ada.get(&doc).ok();
        live
    };
    let mut sockets: Vec<_> = (0..limits::BYTES_IN_FLIGHT / limits::REQUEST_BYTES).map(claim).collect();
    assert_eq!(sockets.last_mut().unwrap().expect("error")["code"], "rate_limited");
}

#[test]
fn a_roster_that_cannot_be_read_stops_the_start_and_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, key_file, bytes) = (folder.path().join("peer"), folder.path().join("key"), b"\xff\x01later".to_vec());
    let open = || Store::open(Folder::lock(&dir).unwrap(), Options::default()).unwrap();
    let disk = Folder::lock(&dir).unwrap();
    let (mut store, _) = Store::open(disk.clone(), Options::default()).unwrap();
    store.submit(Request::PutBlob { name: "roster".into(), bytes: bytes.clone() });
    store.commit();
    while let Some(job) = store.poll_job() {
        store.finish(job.run(&disk));
    }
    drop((store, disk));
    ClusterKey::create(&key_file).unwrap();
    let config = retract_peer::Config::local(dir.clone(), Credential::load(&key_file).unwrap(), "m");
    assert!(matches!(retract_peer::Peer::start(config, |_, api| api), Err(retract_peer::StartError::Roster(_))));
    assert_eq!(open().1.blobs["roster"], bytes);
}
