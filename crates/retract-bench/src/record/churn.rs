//! Bulk history, so that a partition or a stopped machine leaves a long backlog among the recorded edits.

use std::sync::Arc;

use retract_api::{Code, EditReply, RunOpened, Splice};
use retract_check::Event;
use serde_json::json;

use super::Client;
use super::desk::Desk;
use crate::clock::{now_us, sleep_until};
use crate::cluster::Failure;

const KEYSTROKES_PER_REQUEST: u32 = 400;
/// Which makes 4,000 operations a second.
const PERIOD_US: u64 = 100_000;

/// Types padding at one replica and deletes it again in the same change, so that no text ever shows it.
pub(super) async fn at_replica(desk: Arc<Desk>, client: Client, place: usize) {
    let half = KEYSTROKES_PER_REQUEST / 2;
    let typing = (0..half).map(|at| Splice { at, delete: 0, insert: fastrand::lowercase().into() });
    let deleting = (0..half).rev().map(|at| Splice { at, delete: 1, insert: String::new() });
    let (edits, mut run): (Vec<_>, _) = (typing.chain(deleting).collect(), None);
    while !desk.is_over() {
        let began_us = now_us();
        let peer = desk.nth_replica(place);
        if let Err(failure) = write(&desk, &client, &peer, &mut run, &edits).await {
            run.take_if(|_| failure.code().is_some());
            // Whether it lands makes no difference to any text, but a record in which none can would prove less.
            if failure.code() == Some(Code::BadRequest) {
                let why = format!("refused a sound edit: {failure}");
                desk.recorder.note(Event::Misled { call: desk.call(&peer, began_us), why });
            }
        }
        sleep_until(began_us + PERIOD_US).await;
    }
}

/// Names its run, since a peer would close an automatic one a minute later, and so move the final version.
async fn write(
    desk: &Desk,
    client: &Client,
    peer: &str,
    run: &mut Option<String>,
    edits: &[Splice],
) -> Result<(), Failure> {
    if run.is_none() {
        let opened: RunOpened =
            client.http.post(peer, &desk.path("/runs"), &json!({"label": "bulk", "wait_ms": 0})).await?;
        *run = Some(opened.run);
    }
    let (_, doc) = desk.look(&client.http, peer, None).await?;
    let request = json!({"edits": edits, "run": run, "base": doc.version, "wait_ms": 0});
    client.http.post::<EditReply>(peer, &desk.path("/edits"), &request).await.map(drop)
}
