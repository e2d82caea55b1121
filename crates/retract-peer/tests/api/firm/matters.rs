//! Members, roles and filing.

use retract_peer::access::{Kind, new_claims};
use serde_json::{Value, json};

use super::{Case, in_groups, titles};
use crate::support::{CONTRACT, Client, Cluster, column, eventually, list, string};

fn role(client: &Client, path: &str) -> Value {
    let reply = client.get(path);
    if reply.code == 403 { Value::Null } else { reply.ok()["role"].take() }
}

#[test]
fn the_best_entry_counts_and_a_documents_list_only_narrows() {
    let cluster = Cluster::start(3);
    let case =
        Case::open(&cluster, json!({"ben": "view", "group:tax": "edit", "drafter": "own", "group:board": "own"}));
    let roles = || {
        let agent_for = |person| new_claims("bot", Kind::Agent).working_for(person);
        let all = [
            in_groups("ben", &[]),
            in_groups("ben", &["tax"]),
            in_groups("cy", &["board"]),
            in_groups("group:board", &[]),
            new_claims("drafter", Kind::Agent),
            agent_for("ben"),
            agent_for("di"),
            new_claims("bot", Kind::Agent),
            new_claims("root", Kind::Admin),
        ];
        Value::from_iter(all.iter().map(|claims| role(&cluster.claiming(2, claims), &case.doc)))
    };
    assert_eq!(roles(), json!(["view", "edit", "own", null, "edit", "view", null, null, "own"]));
    let (ada, members) = (cluster.person(1, "ada"), format!("{}/members", case.matter));
    ada.post(&members, json!({"members": {"group:*": "view", "Drafter": null}})).ok();
    assert_eq!(roles(), json!(["view", "edit", "own", "view", null, "view", "view", null, "own"]));
    ada.post(&format!("{}/share", case.doc), json!({"authors": ["ben", "drafter"]})).ok();
    cluster.settled_text(&case.doc);
    assert_eq!(roles(), json!(["view", "edit", null, null, null, "view", null, null, "own"]));
}

#[test]
fn only_owners_change_members_and_one_can_hand_over_and_leave() {
    let cluster = Cluster::start(3);
    let (case, ada, ben) =
        (Case::open(&cluster, json!({"ben": "edit"})), cluster.person(1, "ada"), cluster.person(2, "ben"));
    let members = format!("{}/members", case.matter);
    ben.post(&members, json!({"members": {"ben": "own"}})).refused(403, "forbidden");
    ben.post(&format!("{}/share", case.doc), json!({"authors": []})).refused(403, "forbidden");
    cluster.agent(0).post("/v1/matters", json!({"name": "Mine"})).refused(403, "forbidden");
    ada.post(&members, json!({"members": {"ada": null}})).refused(409, "conflict");
    for bad in [json!({"BEN": "own"}), json!({"group:": "own"}), json!({"": "own"}), json!({"cy": "boss"})] {
        ada.post(&members, json!({"members": bad})).refused(400, "bad_request");
    }
    let leave = json!({"members": {"ada": null, "ben": "own", "newcomer": "view"}, "key": "k"});
    assert_eq!(ada.post(&members, leave.clone()).ok()["unknown"], json!(["newcomer"]));
    assert_eq!((role(&ada, &case.doc), role(&ben, &case.matter)), (json!(null), json!("own")));
    assert_eq!((titles(&ada, ""), &ada.get("/v1/matters").ok()["matters"]), (json!([]), &json!([])));

    ben.post(&members, json!({"members": {"newcomer": null}})).ok();
    assert_eq!(cluster.person(0, "ada").post(&members, leave).ok()["members"], json!({}), "a retry shows nothing");
    ada.post(&members, json!({"members": {"ada": "own"}, "key": "k"})).refused(409, "key_reused");
    let read = ben.get(&case.matter).ok();
    assert_eq!(
        (&read["members"], column(&read["history"], "by")),
        (&json!({"ben": "own"}), json!(["ben", "ada", "ada"]))
    );
    ben.get(&format!("/v1/matters/{}", "0".repeat(32))).refused(404, "not_found");
}

#[test]
fn matters_are_made_once_for_a_key_and_listed_by_pages_and_words() {
    let cluster = Cluster::start(3);
    let ada = cluster.person(0, "ada");
    let make = |peer, name: &str| {
        let request = json!({"name": name, "client": "Acme", "key": name});
        cluster.person(peer, "ada").post("/v1/matters", request).status(201)["matter"].take()
    };
    let made = ["Lease", "Merger", "Loan"].map(|name| make(0, name));
    assert_eq!(make(1, "Merger"), made[1]);
    let first = ada.get("/v1/matters?limit=2").ok();
    let second = ada.get(&format!("/v1/matters?limit=2&cursor={}", string(&first["next"]))).ok();
    assert_eq!(
        (column(&first["matters"], "name"), column(&second["matters"], "name")),
        (json!(["Loan", "Merger"]), json!(["Lease"]))
    );
    assert_eq!(column(&cluster.admin(2).get("/v1/matters?q=acme+MERG").ok()["matters"], "name"), json!(["Merger"]));
    ada.post("/v1/matters", json!({"name": " "})).refused(400, "bad_request");
}

#[test]
fn only_admins_wall_and_only_owners_see_that() {
    let cluster = Cluster::start(3);
    let (case, ada) = (Case::open(&cluster, json!({"ben": "edit"})), cluster.person(1, "ada"));
    let walls = format!("{}/walls", case.matter);
    ada.post(&walls, json!({"author": "ben", "walled": true})).refused(403, "forbidden");
    cluster.person(2, "Zoë").get("/v1/me").ok();
    let set = cluster
        .admin(0)
        .post(&walls, json!({"author": "ZOE\u{308}", "walled": true, "reason": "Acted for the seller"}));
    assert_eq!(set.ok()["authors"], json!(["Zoë"]));
    ada.post(&format!("{}/members", case.matter), json!({"members": {"Zoë": "own"}})).ok();
    assert_eq!(role(&cluster.person(2, "Zoë"), &case.doc), json!(null));
    assert_eq!(column(&ada.get(&case.matter).ok()["walls"], "reason"), json!(["Acted for the seller"]));
    let read = cluster.person(0, "ben").get(&case.matter).ok();
    assert_eq!((&read["walls"], &read["history"]), (&json!([]), &json!([])));
    case.wall(&cluster, "zoë", false);
    assert_eq!(
        (role(&cluster.person(2, "Zoë"), &case.doc), &ada.get(&case.matter).ok()["walls"]),
        (json!("own"), &json!([]))
    );
}

#[test]
fn a_creator_files_first_and_only_an_admin_moves_from_behind_a_wall() {
    let cluster = Cluster::start(3);
    let [first, second] = [(); 2].map(|()| Case::open(&cluster, json!({"clerk": "edit"})));
    let (doc, clerk, ada) = (cluster.document(CONTRACT), cluster.person(1, "clerk"), cluster.person(1, "ada"));
    let file =
        |client: &Client, case: &Case, key| client.post(&format!("{doc}/file"), json!({"matter": case.id, "key": key}));
    let mut stranger = cluster.person(1, "eve").live(&doc);
    file(&ada, &first, "a").refused(403, "forbidden");
    let filed = file(&clerk, &first, "b").ok();
    assert_eq!(file(&clerk, &first, "b").ok(), filed, "a retry needs no more than the role that is left");
    assert_eq!(std::iter::from_fn(|| stranger.next()).last().unwrap().1["code"], "forbidden");
    file(&clerk, &second, "c").refused(403, "forbidden");
    assert_eq!(titles(&clerk, &format!("?matter={}", first.id)), json!(["Services", "Secret"]));

    file(&ada, &second, "d").ok();
    second.wall(&cluster, "eve", true);
    file(&ada, &first, "e").refused(403, "forbidden");
    file(&cluster.admin(1), &first, "f").ok();
    assert_eq!(clerk.get(&doc).ok()["matters"], json!([first.id]));
}

#[test]
fn a_sweep_touches_only_what_its_sender_may_edit_in_the_matter_that_it_names() {
    let cluster = Cluster::start(3);
    let cases = ["edit", "edit", "view"].map(|role| Case::open(&cluster, json!({"drafter": "edit", "ben": role})));
    cases.iter().for_each(|case| drop(cluster.agent(0).replace(&case.doc, None, "30", "60").ok()));
    let (ben, swept) =
        (cluster.person(1, "ben"), || cases.each_ref().map(|case| cluster.settled_text(&case.doc) == CONTRACT));
    assert_eq!(list(&ben.post("/v1/sweeps", json!({"author": "drafter", "dry_run": true})).ok()["docs"]).len(), 2);
    let sweep = ben.post("/v1/sweeps", json!({"author": "drafter", "matter": cases[0].id})).ok();
    ben.post(&format!("/v1/sweeps/{}/resume", string(&sweep["sweep"])), json!({})).ok();
    assert_eq!(swept(), [true, false, false]);
    assert_eq!(ben.post("/v1/sweeps", json!({"author": "drafter"})).status(202)["complete"], false);
    assert_eq!(swept(), [true, true, false]);
}

#[test]
fn a_laptop_gets_in_by_its_groups_passes_records_on_and_stores_none() {
    let mut cluster = Cluster::start(3);
    let (case, claims) = (Case::open(&cluster, json!({"group:tax": "edit"})), in_groups("ben", &["tax"]));
    cluster
        .admin(0)
        .post(&format!("{}/walls", case.matter), json!({"author": "mallory", "walled": true, "reason": "Conflict"}))
        .ok();
    let laptop = cluster.add_laptop(&claims);
    let ben = cluster.claiming(laptop, &claims);
    eventually("it pins", || (ben.send("PUT", &case.doc.replace("docs", "pins"), &[], b"").code == 200).then_some(()));
    ben.replace(&case.doc, None, "30", "60").ok();
    ben.post("/v1/docs", json!({"title": "Notes", "matter": case.id})).status(201);
    ben.post("/v1/matters", json!({"name": "Lease"})).status(201);
    assert_eq!(column(&ben.get("/v1/matters").ok()["matters"], "name"), json!(["Lease", "Merger"]));
    assert_eq!(titles(&ben, &format!("?matter={}", case.id)), json!(["Notes", "Secret"]));
    assert_eq!(role(&cluster.person(laptop, "ada"), &case.doc), json!("own"), "a server decides for a guest");
    assert_eq!(role(&cluster.person(laptop, "eve"), &case.doc), json!(null));
    cluster.stop(laptop);
    for file in
        std::fs::read_dir(cluster.folder(laptop)).unwrap().filter_map(|it| std::fs::read(it.unwrap().path()).ok())
    {
        let text = String::from_utf8_lossy(&file);
        assert!(["Merger", "mallory", "Conflict"].iter().all(|it| !text.contains(it)));
    }
}
