//! Matters, walls, agents' tokens, the trash and the access log.

mod copies;
mod log;
mod matters;
mod routes;
mod users;

use retract_peer::access::{Claims, Kind, new_claims};
use serde_json::{Value, json};

use crate::support::{CONTRACT, Client, Cluster, column, string};

/// A matter of ada's, with one document.
struct Case {
    id: String,
    /// The paths of the two.
    matter: String,
    doc: String,
}

impl Case {
    fn open(cluster: &Cluster, members: Value) -> Self {
        let ada = cluster.person(0, "ada");
        let id = string(&ada.post("/v1/matters", json!({"name": "Merger", "members": members})).status(201)["matter"]);
        let made = ada.post("/v1/docs", json!({"title": "Secret", "text": CONTRACT, "matter": id})).status(201);
        Self { matter: format!("/v1/matters/{id}"), doc: format!("/v1/docs/{}", string(&made["id"])), id }
    }

    fn wall(&self, cluster: &Cluster, author: &str, walled: bool) {
        let set = cluster.admin(0).post(&format!("{}/walls", self.matter), json!({"author": author, "walled": walled}));
        assert_eq!(set.ok()["unconfirmed"], json!([]));
    }
}

fn in_groups(author: &str, groups: &[&str]) -> Claims {
    Claims { groups: groups.iter().map(|group| group.to_string()).collect(), ..new_claims(author, Kind::Person) }
}

fn titles(client: &Client, query: &str) -> Value {
    column(&client.get(&format!("/v1/docs{query}")).ok()["docs"], "title")
}
