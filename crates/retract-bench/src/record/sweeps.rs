//! One agent after another writes in a few documents, and is then taken back in all of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use retract_api::{self as api, AuthorKind, SweptState};
use retract_check::{Action, Call, Event, Outcome, Revert, Said};
use serde_json::json;

use super::claims::Auditor;
use super::desk::Desk;
use super::write::Writer;
use super::{Client, FIRST_MARKS};
use crate::clock::{now_us, sleep_ms};

const ATTEMPTS: usize = 4;

pub(super) async fn play(auditor: Arc<Auditor>) {
    let recorder = &auditor.recorder;
    while !recorder.stopped() {
        let name = format!("swept-{}-{}", auditor.tag, fastrand::u32(..));
        let Ok(agent) = recorder.hire(&name, AuthorKind::Agent).await else {
            sleep_ms(200).await;
            continue;
        };
        // A new document may be on two machines only, and the others are busy.
        let Some(new) = Desk::create(recorder, FIRST_MARKS, u32::MAX).await else { break };
        new.enter(new.first_text.clone(), 0);
        let busy = recorder.short_desks().into_iter().filter(|it| !it.is_prose && it.is_busy());
        let mut desks = fastrand::choose_multiple(busy, 2);
        desks.extend([new.clone(), new.clone()]);
        let runs = join_all(desks.iter().map(|desk| write(desk, &agent))).await;
        let written = runs.into_iter().flatten().collect();
        preview(&auditor, &new, &name).await;
        sweep(&auditor, &name, written).await;
    }
}

/// Gives the document's ID and the run.
async fn write(desk: &Arc<Desk>, agent: &Client) -> Option<(String, String)> {
    let mut writer = Writer::begin(desk, agent, 3).await?;
    while writer.written.len() < 3 && writer.edit(1, false).await {}
    if fastrand::bool() {
        writer.close().await;
    }
    Some((desk.id.clone(), writer.run))
}

async fn preview(auditor: &Auditor, desk: &Desk, author: &str) {
    let (peer, sent_us) = (desk.peer(), now_us());
    let request = json!({"author": author, "dry_run": true});
    let reply = auditor.recorder.reviewer.http.post(&peer, &desk.path("/reverts"), &request).await;
    if let Ok(api::RevertReply { runs, unreachable, .. }) = reply {
        let said = Said::Preview { author: author.into(), runs, whole: unreachable.is_empty() };
        auditor.recorder.claim(&desk.id, &peer, sent_us, said);
    }
}

/// Each attempt is also a revert of each run, so the final text is held to it.
async fn sweep(auditor: &Auditor, author: &str, mut written: BTreeSet<(String, String)>) {
    let (recorder, first_us) = (&auditor.recorder, now_us());
    let (mut path, mut request) = ("sweeps".to_owned(), json!({"author": author, "key": author, "wait_ms": 3_000}));
    for _ in (0..ATTEMPTS).take_while(|_| !recorder.stopped()) {
        let (peer, sent_us) = (recorder.target.any_url(), now_us());
        let reply = auditor.admin.post::<api::Sweep>(peer, &path, &request).await;
        // The agent wrote nothing after the first attempt, so all that is unsure is earlier.
        if let Ok(api::Sweep { sweep: Some(name), docs, .. }) = &reply
            && docs.iter().any(|doc| !doc.unsure.is_empty())
        {
            (path, request) = (format!("sweeps/{name}/resume"), json!({"unsure": "take", "wait_ms": 3_000}));
        }
        let (complete, mut docs) = reply.map_or((false, Vec::new()), |sweep| (sweep.complete, sweep.docs));
        // A run can have been opened though its writer got no answer.
        written.extend(docs.iter().flat_map(|doc| doc.runs.iter().map(|run| (doc.doc.clone(), run.clone()))));
        docs.retain(|doc| doc.state == SweptState::Reverted && doc.saved);
        for (doc, run) in &written {
            let name = docs.iter().find(|doc| doc.runs.contains(run)).and_then(|doc| doc.revert.clone());
            recorder.note(Event::Revert(Revert {
                call: Call { doc: doc.clone(), peer: peer.into(), sent_us, ended_us: now_us() },
                key: format!("sweep of {run}"),
                run: run.clone(),
                action: Action::Unseen,
                after: Vec::new(),
                outcome: name.map_or(Outcome::Unknown, Outcome::Saved),
            }));
        }
        let runs = docs.into_iter().flat_map(|doc| doc.runs).collect();
        recorder.claim("", peer, sent_us, Said::Sweep { author: author.into(), first_us, runs, complete });
        if complete {
            break;
        }
    }
    sleep_ms(1_000).await;
}
