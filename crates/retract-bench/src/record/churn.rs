//! Bulk history, so that a partition or a stopped machine leaves a long backlog among the recorded edits.

use std::sync::Arc;

use retract_api::{Code, EditReply, Splice};
use retract_check::Event;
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
    let edits: Vec<_> = typing.chain(deleting).collect();
    while !desk.is_over() {
        let (peer, began_us) = (desk.nth_replica(place), now_us());
        if let Ok((_, doc)) = desk.look(&client.http, &peer, None).await {
            let request = json!({"edits": edits, "base": doc.version, "wait_ms": 0});
            // Whether it lands makes no difference to any text, but a run in which none can would prove less.
            let reply = client.http.post::<EditReply>(&peer, &desk.path("/edits"), &request).await;
            if let Some(failure) = reply.err().filter(|failure| failure.code() == Some(Code::BadRequest)) {
                let why = format!("refused a sound edit: {failure}");
                desk.recorder.note(Event::Misled { call: desk.call(&peer, began_us), why });
            }
        }
        sleep_until(began_us + PERIOD_US).await;
    }
}
