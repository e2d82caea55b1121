//! The committed OpenAPI spec is the one that peers serve.

use serde_json::Value;

use crate::support::Cluster;

const COMMITTED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

#[test]
fn the_committed_spec_is_current() {
    let served = Cluster::start(1).person(0, "ada").get("/v1/openapi.json").ok();
    if std::env::var_os("UPDATE_SPEC").is_some() {
        std::fs::write(COMMITTED, format!("{served:#}\n")).unwrap();
    }
    let committed: Value = std::fs::read_to_string(COMMITTED).unwrap().parse().unwrap();
    assert!(committed == served, "run `UPDATE_SPEC=1 cargo test -p retract-peer spec`");
}
