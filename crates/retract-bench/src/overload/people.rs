//! The typists and the reviewer who work beside the flood.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_api::live::{ClientMessage, Hello, LiveEdit, Open, PeerMessage};
use retract_api::{AuthorKind, DocCreated, EditReply, RevertReply, Splice};
use retract_client::Client;
use retract_client::live::{Receiver, Sender};
use serde_json::json;
use tokio::task::JoinSet;

use super::{CLAUSE, Trial};
use crate::clock::{SECOND_US, now_us, sleep_until};
use crate::cluster::{Http, Target};

const KEY_GAP_US: u64 = 200_000;
const REVERTS_A_SECOND: usize = 10;
const RUN_EDITS: usize = 20;

pub struct Typist {
    sender: Sender,
    receiver: Receiver,
    version: String,
}

pub async fn seat(target: Target, number: usize, doc: String) -> Result<Typist> {
    let token = target.token_for(&format!("lawyer{number}"), AuthorKind::Person)?;
    let client = Client::new([&target.url[number % target.url.len()]], &token)?.fixed();
    let (welcome, mut sender, receiver) = client.doc(doc).live(Hello::default()).await?;
    sender.send([&ClientMessage::Open(Open { automatic: true, ..Open::default() })]).await?;
    Ok(Typist { sender, receiver, version: welcome.version })
}

/// Each key is sent when it is due, and timed until it is saved.
pub async fn type_keys(trial: Arc<Trial>, Typist { mut sender, mut receiver, mut version }: Typist) -> Result<()> {
    let (mut due_us, mut n, mut unsaved) = (now_us() + fastrand::u64(..KEY_GAP_US), 0, VecDeque::new());
    while due_us < trial.ends_us || !unsaved.is_empty() {
        tokio::select! {
            () = sleep_until(due_us), if due_us < trial.ends_us => {
                n += 1;
                // Two keys alike at one base would be one change.
                let key = Splice { insert: char::from(b'a' + (n % 20) as u8).into(), ..Splice::default() };
                let edit = LiveEdit { n, base: Some(version.clone()), splices: vec![key.into()], ..LiveEdit::default() };
                sender.send([&ClientMessage::Edit(edit)]).await?;
                unsaved.push_back((n, due_us));
                due_us += KEY_GAP_US;
            }
            heard = receiver.next() => match heard? {
                PeerMessage::Change(change) => version = change.version,
                PeerMessage::Saved(saved) => {
                    while let Some((_, due_us)) = unsaved.pop_front_if(|(n, _)| *n <= saved.n) {
                        trial.tally().count_key(due_us);
                    }
                }
                PeerMessage::Error(failure) => bail!("a typist was refused: {}", failure.error),
                _ => {}
            }
        }
    }
    Ok(())
}

/// Gives the document and the name of each run that the reviewer will need.
pub async fn write_runs(target: &Target, clerk: &Http, seconds: usize) -> Result<Vec<(String, String)>> {
    let write = async |_| {
        let (url, text) = (target.any_url(), CLAUSE.repeat(RUN_EDITS));
        let doc: DocCreated = clerk.post(url, "docs", &json!({"title": "Review", "text": text})).await?;
        let edits =
            Vec::from_iter((0..RUN_EDITS).rev().map(|it| json!({"at": it * CLAUSE.len(), "insert": "Draft: "})));
        let request = json!({"base": doc.version, "edits": edits});
        let written: EditReply = clerk.post(url, &format!("docs/{}/edits", doc.id), &request).await?;
        Ok((doc.id, written.run))
    };
    stream::iter(0..seconds * REVERTS_A_SECOND).map(write).buffered(4).try_collect().await
}

/// Each revert is sent when it is due, and timed until it is saved and reported.
pub async fn revert_runs(trial: Arc<Trial>, reviewer: Http, runs: Vec<(String, String)>) -> Result<()> {
    let (mut due_us, mut reverts) = (now_us(), JoinSet::new());
    for (doc, run) in runs {
        sleep_until(due_us).await;
        let (trial, reviewer) = (trial.clone(), reviewer.clone());
        reverts.spawn(async move {
            let (path, request) = (format!("docs/{doc}/reverts"), json!({"run": run, "key": run, "wait_ms": 50_000}));
            let reply: RevertReply = reviewer.post(trial.options.target.any_url(), &path, &request).await?;
            trial.tally().count_revert(due_us);
            ensure!(reply.saved, "a revert was not saved");
            Ok(())
        });
        due_us += SECOND_US / REVERTS_A_SECOND as u64;
    }
    reverts.join_all().await.into_iter().collect()
}
