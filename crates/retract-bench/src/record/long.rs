//! The revert at scale: 3 million operations of history, and a run of 2,000 edits among 80,000 by six others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use retract_api::{EditReply, RunOpened, Splice};
use serde_json::json;

use super::desk::Desk;
use super::review::{Request, Review};
use super::write::Writer;
use super::{Client, Recorder};
use crate::clock::sleep_ms;

const FIRST_MARKS: u32 = 12_000;
const HISTORY: usize = 3_000_000;
const KEYSTROKES_PER_REQUEST: usize = 20_000;
const RUN_EDITS: usize = 2_000;
const OTHER_EDITS: usize = 80_000;
const SPLICES_PER_REQUEST: usize = 20;

pub(super) async fn play(recorder: Arc<Recorder>) {
    let patient =
        |client: &Client| Client { http: client.http.with_timeout(Duration::from_secs(10)), ..client.clone() };
    let (agent, people) = (patient(&recorder.agents[0]), recorder.people[..6].iter().map(patient).collect::<Vec<_>>());
    let Some(desk) = Desk::create(&recorder, FIRST_MARKS, u32::MAX).await else { return };
    // A peer rations an agent's large requests while people type.
    let Some(text) = write_history(&desk, &people[0]).await else { return };
    desk.enter(text, HISTORY as u64);

    let (others, finished) = (AtomicUsize::new(0), AtomicBool::new(false));
    let lawyers = people.iter().map(|person| type_on(&desk, person, &others, &finished));
    let story = async {
        while !desk.is_over() && rewrite_and_revert(&desk, &agent, &others).await.is_none() {
            sleep_ms(500).await;
        }
        finished.store(true, Relaxed);
    };
    tokio::join!(story, join_all(lawyers));
}

/// Types and corrects padding after the marks, key by key, and returns the whole text. The checker takes it as given.
async fn write_history(desk: &Desk, client: &Client) -> Option<String> {
    let run = loop {
        match client.http.post(&desk.replica(), &desk.path("/runs"), &json!({"label": "history"})).await {
            Ok(RunOpened { run, saved: true, .. }) => break run,
            _ if desk.is_over() => return None,
            _ => sleep_ms(200).await,
        }
    };
    let (mut padding, mut base) = (String::new(), desk.first_version.clone());
    for _ in 0..HISTORY / KEYSTROKES_PER_REQUEST {
        let edits: Vec<_> = (0..KEYSTROKES_PER_REQUEST).map(|stroke| keystroke(&mut padding, stroke)).collect();
        let request = json!({"run": run, "base": base, "edits": edits, "key": desk.new_key()});
        base = loop {
            match client.http.post(&desk.replica(), &desk.path("/edits"), &request).await {
                Ok(EditReply { version, saved: true, .. }) => break version,
                _ if desk.is_over() => return None,
                _ => sleep_ms(200).await,
            }
        };
    }
    Some(desk.first_text.clone() + &padding)
}

/// Eleven keys and then nine backspaces, so that the text ends at 300,000 characters.
fn keystroke(padding: &mut String, stroke: usize) -> Splice {
    let end = FIRST_MARKS + padding.len() as u32;
    if stroke % 20 >= 11 {
        padding.pop();
        return Splice { at: end - 1, delete: 1, insert: String::new() };
    }
    // With an `x`, the padding could spell a word that stands for a mark.
    let key = if fastrand::u8(..6) == 0 { ' ' } else { fastrand::char('a'..='w') };
    padding.push(key);
    Splice { at: end, delete: 0, insert: key.into() }
}

async fn type_on(desk: &Arc<Desk>, person: &Client, others: &AtomicUsize, finished: &AtomicBool) {
    // The marks would run out if the lawyers went on while the agent is held up.
    let may_type = || others.load(Relaxed) < 3 * OTHER_EDITS && !finished.load(Relaxed) && !desk.is_over();
    while may_type() {
        if let Some(mut writer) = Writer::begin(desk, person, u32::MAX).await {
            while may_type() && writer.edit(SPLICES_PER_REQUEST, true).await {
                others.fetch_add(SPLICES_PER_REQUEST, Relaxed);
                if writer.written.len().is_multiple_of(10) {
                    writer.refresh(false).await;
                }
                sleep_ms(50).await;
            }
        }
        sleep_ms(200).await;
    }
}

/// The lawyers go on typing while two reviewers revert, one undoes, and two revert again.
async fn rewrite_and_revert(desk: &Arc<Desk>, agent: &Client, others: &AtomicUsize) -> Option<()> {
    let mut writer = Writer::begin(desk, agent, u32::MAX).await?;
    writer.edit(1, true).await.then_some(())?;
    // Edits that were on their way when the run began do not count as interleaved, hence the margin.
    let began = others.load(Relaxed) + 20 * SPLICES_PER_REQUEST;
    for edit in 2..=RUN_EDITS {
        while others.load(Relaxed) < began + edit * OTHER_EDITS / RUN_EDITS && !desk.is_over() {
            sleep_ms(5).await;
        }
        if edit.is_multiple_of(25) {
            writer.refresh(false).await;
        }
        (!desk.is_over() && writer.edit(1, true).await).then_some(())?;
    }
    writer.close().await;
    let (review, revert) = (Review { desk, run: &writer.run }, Request::through(&writer.run, writer.written.last()?));
    let mut undo = None;
    while !desk.is_over() {
        match review.race(revert.clone(), revert.clone(), undo.as_ref()).await.filter(|receipt| receipt.saved) {
            Some(_) if undo.is_some() => break,
            Some(first) => undo = review.ask(Request::undo(&first), Some(&first)).await,
            None => sleep_ms(500).await,
        }
    }
    Some(())
}
