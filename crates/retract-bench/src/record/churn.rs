//! Bulk history, so that a partition or a stopped machine leaves a long backlog among the recorded edits.

use std::sync::Arc;

use retract_api::{EditReply, Splice};
use serde_json::json;

use super::Client;
use super::desk::Desk;
use crate::clock::{now_us, sleep_until};

const KEYSTROKES_PER_REQUEST: u32 = 400;
/// Which makes 4,000 operations a second.
const PERIOD_US: u64 = 100_000;

/// Types padding at one replica and deletes it again in the same change, so that no text ever shows it.
pub(super) async fn at_replica(desk: Arc<Desk>, client: Client, place: usize) {
    let half = KEYSTROKES_PER_REQUEST / 2;
    let typing = (0..half).map(|at| Splice { at, delete: 0, insert: fastrand::lowercase().into() });
    let deleting = (0..half).rev().map(|at| Splice { at, delete: 1, insert: String::new() });
    let request = json!({"edits": typing.chain(deleting).collect::<Vec<_>>(), "wait_ms": 0});
    while !desk.is_over() {
        let next_us = now_us() + PERIOD_US;
        // Whether it lands makes no difference to any text.
        let _ = client.http.post::<EditReply>(&desk.nth_replica(place), &desk.path("/edits"), &request).await;
        sleep_until(next_us).await;
    }
}
