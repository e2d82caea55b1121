//! A revocation stops what it names, whatever the spelling and the clocks.

use retract_peer::access::{Claims, ClusterKey, Kind, new_claims};
use retract_peer::now_ms;
use serde_json::json;

use crate::support::{CONTRACT, Client, Cluster, HOUR_MS, eventually, list, string};

fn assert_refused_everywhere(cluster: &Cluster, client: &Client) {
    let refuses = |peer| cluster.bearing(peer, &client.token).get("/v1/me").code == 401;
    eventually("every peer refuses", || (0..3).all(refuses).then_some(()));
}

#[test]
fn an_author_is_revoked_in_any_spelling_and_at_any_length() {
    let cluster = Cluster::start(3);
    let (admin, long) = (cluster.admin(0), "律".repeat(100));
    for (name, typed) in [("Ada Byron", " ada  BYRON"), ("Zoë Strauß", "ZOE\u{308} STRAUSS"), (&long, &long)] {
        let bearer = cluster.person(2, name);
        bearer.get("/v1/me").ok();
        assert_eq!(admin.post("/v1/tokens/revoke", json!({"author": typed})).ok()["authors"], json!([name]));
        assert_refused_everywhere(&cluster, &bearer);
    }
    cluster.person(1, "Ada").get("/v1/me").ok();
    assert_eq!(admin.post("/v1/tokens/revoke", json!({"author": "Adda"})).ok()["authors"], json!([]));
    admin.post("/v1/tokens/revoke", json!({"author": " "})).refused(400, "bad_request");
    let foreign = ClusterKey::generate().sign(&new_claims("Ada", Kind::Person));
    admin.post("/v1/tokens/revoke", json!({"token": foreign})).refused(400, "bad_request");
}

#[test]
fn a_peer_with_a_wrong_clock_revokes_all_tokens_so_far_and_no_later_one() {
    let cluster = Cluster::with_clock_errors(&[-HOUR_MS, 0, HOUR_MS]);
    let old_admin = Claims { issued_ms: 1, ..new_claims("operator", Kind::Admin) };
    for (peer, author) in [(0, "ada"), (2, "ben")] {
        let unused = cluster.person(1, author);
        cluster.claiming(peer, &old_admin).post("/v1/tokens/revoke", json!({"author": author})).ok();
        assert_refused_everywhere(&cluster, &unused);
        cluster
            .claiming(peer, &Claims { issued_ms: now_ms() + 60_000, ..new_claims(author, Kind::Person) })
            .get("/v1/me")
            .ok();
    }
}

#[test]
fn tokens_from_a_clock_that_is_ahead_of_every_peer_are_revoked() {
    let cluster = Cluster::with_clock_errors(&[-HOUR_MS; 3]);
    let admin = cluster.claiming(0, &Claims { issued_ms: 1, ..new_claims("operator", Kind::Admin) });
    let (used, unused) = (cluster.person(2, "ada"), cluster.person(2, "ben"));
    used.get("/v1/me").ok();
    admin.post("/v1/tokens/revoke", json!({"author": "ada"})).ok();
    admin.post("/v1/tokens/revoke", json!({"author": "ben", "now_ms": now_ms()})).ok();
    [used, unused].iter().for_each(|bearer| assert_refused_everywhere(&cluster, bearer));
}

#[test]
fn a_sweep_stops_when_its_token_is_revoked() {
    let mut cluster = Cluster::start(3);
    let (agent, ada, admin) = (cluster.agent(0), cluster.person(0, "ada"), cluster.admin(0));
    let docs: Vec<String> = (0..60).map(|_| cluster.document(CONTRACT)).collect();
    docs.iter().for_each(|doc| drop(agent.replace(doc, None, "30", "60").ok()));
    // Alone, the peer holds its first 48 documents for seconds, waiting to save them.
    [1, 2].into_iter().for_each(|peer| cluster.stop(peer));
    let sweep = string(&ada.post("/v1/sweeps", json!({"author": "drafter", "wait_ms": 0})).body["sweep"]);
    let is_reverted = |doc: &&String| admin.get(doc).ok()["text"] == CONTRACT;
    let reverted = || docs.iter().filter(is_reverted).count();
    // On a busy machine, reading all of them can take longer than those seconds.
    eventually("the sweep is under way", || docs.iter().find(is_reverted).map(drop));
    admin.post("/v1/tokens/revoke", json!({"token": ada.token, "wait_ms": 0})).status(202);
    let at_revocation = reverted();
    assert!(at_revocation < docs.len());
    // The report waits to save the same documents, so it comes after the sweep's own waits have ended.
    assert_eq!(list(&admin.get(&format!("/v1/sweeps/{sweep}")).ok()["docs"]).len(), docs.len());
    assert_eq!(reverted(), at_revocation);
}

#[test]
fn a_revocation_says_whose_token_it_was_so_that_a_mistyped_id_shows() {
    let cluster = Cluster::start(3);
    let (admin, ada, unused) = (cluster.admin(0), cluster.person(2, "ada"), cluster.person(2, "ben"));
    let id = string(&ada.get("/v1/me").ok()["token_id"]);
    let mistyped = format!("{}{}", &id[..15], if id.ends_with('0') { '1' } else { '0' });
    let revoked = |token: &str| admin.post("/v1/tokens/revoke", json!({"token": token})).ok()["authors"].take();
    assert_eq!(revoked(&mistyped), json!([]));
    assert_eq!((revoked(&id.to_uppercase()), revoked(&unused.token)), (json!(["ada"]), json!(["ben"])));
    [ada, unused].iter().for_each(|bearer| assert_refused_everywhere(&cluster, bearer));
}

#[test]
fn a_time_in_the_wrong_unit_does_not_lock_an_author_out_for_good() {
    let cluster = Cluster::start(3);
    let request = json!({"author": "ada", "now_ms": now_ms() * 1_000});
    cluster.admin(0).post("/v1/tokens/revoke", request).refused(400, "bad_request");
    cluster.person(0, "ada").get("/v1/me").ok();
}

#[test]
fn anyone_can_ask_whether_a_token_is_revoked_by_a_part_that_lets_nobody_in() {
    let cluster = Cluster::start(1);
    let (ada, ben) = (cluster.person(0, "ada"), cluster.person(0, "ben"));
    let cut = |kept: usize| format!("/v1/tokens/check?stub={}", &ada.token[..ada.token.rfind('.').unwrap() + 1 + kept]);
    let check = cut(22);
    assert_eq!(ben.get(&check).ok()["revoked"], false);
    cluster.admin(0).post("/v1/tokens/revoke", json!({"token": ada.token, "wait_ms": 0})).status(202);
    assert_eq!(ben.get(&check).ok()["revoked"], true);
    ada.get(&check).refused(401, "unauthorized");
    for wrong in ["/v1/tokens/check?stub=ada".into(), cut(0), cut(21), cut(23), cut(0) + &"A".repeat(22)] {
        ben.get(&wrong).refused(400, "bad_request");
    }
    let stub = &ben.token[..ben.token.rfind('.').unwrap() + 23];
    cluster.bearing(0, stub).get("/v1/me").refused(401, "unauthorized");
}
