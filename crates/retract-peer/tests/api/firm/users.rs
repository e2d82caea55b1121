//! People's own agents, and disabling someone.

use retract_peer::access::{Claims, Kind, new_claims};
use serde_json::{Value, json};

use super::{Case, in_groups, titles};
use crate::support::{Client, Cluster, HOUR_MS, column, string};

fn agent(cluster: &Cluster, maker: &Client, request: Value) -> Client {
    cluster.bearing(2, &string(&maker.post("/v1/tokens", request).status(201)["token"]))
}

#[test]
fn an_agent_has_its_makers_groups_and_limits_and_makes_documents_for_them_alone() {
    let cluster = Cluster::start(3);
    let [case, other] = [(); 2].map(|()| Case::open(&cluster, json!({"group:tax": "own"})));
    let (ben, request) = (cluster.claiming(0, &in_groups("ben", &["tax"])), json!({"name": "Claude", "key": "k"}));
    let claude = agent(&cluster, &ben, request.clone());
    assert_eq!(agent(&cluster, &cluster.bearing(1, &ben.token), request).token, claude.token);
    let me = claude.get("/v1/me").ok();
    assert_eq!(
        (&me["author"], &me["for"], &me["groups"]),
        (&json!("Claude (for ben)"), &json!("ben"), &json!(["tax"]))
    );
    let left_ms = me["expires_ms"].as_i64().unwrap() - retract_peer::now_ms() as i64;
    assert!((23 * HOUR_MS..=24 * HOUR_MS).contains(&left_ms));
    assert_eq!(claude.get(&case.doc).ok()["role"], "edit");
    claude.post("/v1/tokens", json!({"name": "Heir"})).refused(403, "forbidden");

    let draft = format!("/v1/docs/{}", string(&claude.post("/v1/docs", json!({"title": "Draft"})).status(201)["id"]));
    assert_eq!(ben.get(&draft).ok()["authors"], json!(["ben"]));
    cluster.person(1, "ada").get(&draft).refused(403, "forbidden");
    ben.post(&format!("{draft}/file"), json!({"matter": other.id})).ok();

    let narrow = agent(&cluster, &ben, json!({"name": "Narrow", "matter": case.id, "hours": 720}));
    narrow.post("/v1/docs", json!({"title": "Memo"})).status(201);
    cluster.document("Open to all.");
    assert_eq!(titles(&narrow, ""), json!(["Memo", "Secret"]));
    narrow.get(&other.doc).refused(403, "forbidden");
    narrow.post("/v1/docs", json!({"title": "Memo", "matter": other.id})).refused(403, "forbidden");
    let reader = cluster.claiming(0, &Claims { read_only: true, ..in_groups("cy", &["tax"]) });
    reader.post("/v1/tokens", json!({"name": "Reader"})).refused(403, "forbidden");
    for bad in [json!({"name": "A", "hours": 721}), json!({"name": "A", "hours": 0}), json!({"name": "A (for ada)"})] {
        ben.post("/v1/tokens", bad).refused(400, "bad_request");
    }
}

#[test]
fn a_maker_lists_and_revokes_their_own_agents_and_revoking_the_maker_ends_the_rest() {
    let cluster = Cluster::start(3);
    let (ben, eve) = (cluster.person(0, "ben"), cluster.person(0, "eve"));
    let [first, second] = ["First", "Second"].map(|name| agent(&cluster, &ben, json!({"name": name})));
    let listed = ben.get("/v1/tokens").ok()["tokens"].take();
    assert_eq!(column(&listed, "author"), json!(["Second (for ben)", "First (for ben)"]));
    assert_eq!(eve.get("/v1/tokens").ok()["tokens"], json!([]));
    let revoke = json!({"token": listed[1]["token_id"]});
    for (other, request) in [(&eve, &revoke), (&second, &revoke), (&ben, &json!({"token": eve.token}))] {
        other.post("/v1/tokens/revoke", request.clone()).refused(403, "forbidden");
    }
    ben.post("/v1/tokens/revoke", revoke).ok();
    assert_eq!((first.get("/v1/me").code, second.get("/v1/me").code), (401, 200));
    assert_eq!(column(&ben.get("/v1/tokens").ok()["tokens"], "author"), json!(["Second (for ben)"]));
    cluster.admin(0).post("/v1/tokens/revoke", json!({"author": "Ben"})).ok();
    second.get("/v1/me").refused(401, "unauthorized");
}

#[test]
fn disabling_stops_every_token_of_a_name_and_for_it_whatever_its_date() {
    let cluster = Cluster::start(3);
    let (doc, admin, ben) = (cluster.document("Terms."), cluster.admin(0), cluster.person(1, "Ben Li"));
    let (own, mut socket) = (agent(&cluster, &ben, json!({"name": "Claude"})), ben.live(&doc));
    let path = "/v1/users/ben%20%20LI/disable";
    cluster.person(0, "ada").post(path, json!({"disabled": true})).refused(403, "forbidden");
    admin.post("/v1/users/operator/disable", json!({"disabled": true})).refused(403, "forbidden");
    assert_eq!(admin.post(path, json!({"disabled": true})).ok()["authors"], json!(["Ben Li"]));
    assert_eq!(std::iter::from_fn(|| socket.next()).last().unwrap().1["code"], "unauthorized");
    let all = [
        ben,
        own,
        cluster.person(2, "Ben Li"),
        cluster.claiming(0, &new_claims("bot", Kind::Agent).working_for("Ben Li")),
    ];
    all.iter().for_each(|client| drop(client.get(&doc).refused(401, "unauthorized")));
    assert_eq!(column(&admin.get("/v1/users").ok()["users"], "disabled"), json!([true]));
    admin.post(path, json!({"disabled": false})).ok();
    all.iter().for_each(|client| drop(client.get(&doc).ok()));
}
