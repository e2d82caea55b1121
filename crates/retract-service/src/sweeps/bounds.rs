//! A sweep that began with peers silent needs a sighting from as soon as they are back, since all work after that is later.
//!
//! Its record is *open* until it has one. Each server that holds it watches, so none of them has to stay up.

use std::time::Duration;

use retract_sync::{DocId, Need, Summary};
use retract_text::Document;

use super::plan::Plan;
use super::sighting::Purpose;
use super::surveys::survey;
use crate::Api;
use crate::extract::wait_ms;
use crate::failure::Result;

/// How often a server looks whether the peers that a sweep missed are back.
const WATCHING: Duration = Duration::from_millis(500);
/// Between surveys that others leave unanswered, and tries that fail.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// For as long as the peer runs.
pub(crate) fn watch_records(api: &Api) {
    let own = api.clone();
    let watch = async move {
        while let Some(record) = own.core.next_open_record().await {
            drop(own.core.spawn(watch(own.clone(), record)));
        }
    };
    if api.core.profile().owner.is_none() {
        drop(api.core.spawn(watch));
    }
}

fn is_open(api: &Api, record: DocId) -> bool {
    api.core.peek(|node| node.summary(record).is_some_and(Summary::is_open_record))
}

async fn watch(api: Api, record: DocId) {
    let mut pause = WATCHING;
    while is_open(&api, record) && bound_on_return(&api, record).await.is_err() {
        api.core.clock().sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

async fn bound_on_return(api: &Api, record: DocId) -> Result<()> {
    let open = |stale| api.core.request(Need::Open { doc: record, stale }, wait_ms(None));
    open(true).await?;
    let read = |record: &mut Document| Plan::in_record(record);
    let Some((plan, caller)) = api.core.with(|node, now| node.read(now, record, read))? else { return Ok(()) };
    let silent = Vec::from_iter(plan.sightings(api).await?.into_iter().flat_map(|sighting| sighting.silent));
    let mut pause = WATCHING;
    loop {
        api.core.watch(api.core.clock().sleep(pause)).await;
        if !is_open(api, record) {
            return Ok(());
        }
        if api.core.with(|node, now| silent.iter().any(|&peer| node.is_still_away(now, peer))) {
            pause = WATCHING;
            continue;
        }
        pause = LONGEST_PAUSE.min(pause * 2);
        let sighting = survey(api, &caller, &plan).await?.sighting(Purpose::Bound);
        if sighting.is_whole() {
            // Another holder may have been quicker.
            open(false).await?;
            if is_open(api, record) {
                plan.add(api, &caller, &sighting, wait_ms(None)).await?;
            }
            return Ok(());
        }
    }
}
