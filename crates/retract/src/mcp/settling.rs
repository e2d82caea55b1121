//! The tools for the places that someone should read after a revert.

use std::collections::HashMap;

use retract_client::api;
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::{Value, json};

use super::paging::{Start, page_in};
use super::repeats::Decision;
use super::{BUDGET, Tools, arguments, clipped};

#[tool_router(router = settling, vis = "pub(super)")]
impl Tools {
    /// List the places that someone should read after a revert, a race or an edit without access, the weightiest first, with how each could read.
    #[tool(annotations(read_only_hint = true))]
    async fn list_places(&self, Parameters(call): Parameters<arguments::ListInDocument>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let api::Places { version, places: kept, check, spots } = doc.places().await?;
            let places = places(BUDGET, &spots, kept.iter().map(|place| &place.kept), &check, call.from.as_ref());
            Ok(json!({ "version": version, "places": places }))
        })
        .await
    }

    /// Decide one such place, which takes its mark off for everyone. Do so only when your user asks.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn settle(&self, Parameters(call): Parameters<arguments::Settle>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let doc = super::repeats::vouched(doc, call.alone);
            let request = api::Settle { action: call.action.into(), whole_spot: true, ..Default::default() };
            let mut decision = Decision::new(&doc, &self.author, call.key, &(&call.place, &request)).await?;
            loop {
                let (key, previewed) = (Some(decision.key.clone()), call.previewed.clone().map(super::shown::plain));
                let keyed = api::Settle { key, previewed, ..request.clone() };
                let api::Settled { version, saved, revert, overruled_by, .. } = doc.settle(&call.place, keyed).await?;
                if !decision.is_meant_again(Some(&revert), false) {
                    let note = decision.note(Some(&revert));
                    let overruled = overruled_by.map(|it| json!({ "by": it.author, "stands": it.settlement }));
                    return Ok(json!({ "revert": revert, "saved": saved, "version": version, "note": note, "overruled_by": overruled }));
                }
            }
        })
        .await
    }
}

/// Each spot with its own entries, so that an agent need not join three lists.
pub(super) fn places<'a>(
    room: usize,
    spots: &[api::Spot],
    left_alone: impl IntoIterator<Item = &'a api::Kept>,
    to_check: &[api::Check],
    from: Option<&Start>,
) -> Value {
    let left_alone: HashMap<_, _> = left_alone.into_iter().map(|entry| (&entry.id, entry)).collect();
    let to_check: HashMap<_, _> = to_check.iter().map(|entry| (&entry.id, entry)).collect();
    let listed = |entries: Vec<Value>| (!entries.is_empty()).then_some(entries);
    let action = |spot: &api::Spot, action: api::Settlement| {
        let outcome = spot.outcomes.iter().find(|outcome| outcome.action == action);
        json!({ "action": action, "gives": outcome.map(|outcome| clipped(&outcome.text)) })
    };
    let place = |spot: &api::Spot| {
        json!({
            "place": spot.ids.first(),
            "clause": spot.clause,
            "stake": spot.stake,
            "original": clipped(&spot.original),
            "written": clipped(&spot.written),
            "now": clipped(&spot.present),
            "by": spot.by,
            "kept": listed(spot.ids.iter().filter_map(|id| left_alone.get(id)).map(|it| kept(it)).collect()),
            "check": listed(spot.ids.iter().filter_map(|id| to_check.get(id)).map(|it| check(it)).collect()),
            "actions": listed(spot.actions.iter().map(|&it| action(spot, it)).collect()),
        })
    };
    page_in(room, spots.iter().map(place), from)
}

pub(super) fn kept(place: &api::Kept) -> Value {
    let by: Vec<_> = place.by.iter().map(|by| &by.author).collect();
    json!({ "kind": place.kind, "text": clipped(&place.text), "by": by })
}

fn check(entry: &api::Check) -> Value {
    let why = if entry.repeated { json!("made_twice") } else { json!(entry.why) };
    json!({ "why": why, "text": clipped(&entry.text) })
}
