//! The tools that show runs, take them back, and undo that.

use retract_client::api;
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::{Value, json};

use super::paging::{Start, page, page_in, share_warning};
use super::repeats::Decision;
use super::{BUDGET, Tools, arguments, clipped, hunk, settling, shown, with_advice};
use crate::connect::{find_revert, find_run};

const RELATED: &str = "The `related` changes are in other clauses and would stay. If one is the other half of a line that the run \
    moved, send its `id` and those in `selected` as `changes`, in place of `clause`. Otherwise send this `version` as `previewed`.";

#[tool_router(router = reviewing, vis = "pub(super)")]
impl Tools {
    /// List who has worked on a document, one run at a time, the newest first.
    #[tool(annotations(read_only_hint = true))]
    async fn list_runs(&self, Parameters(call): Parameters<arguments::ListRuns>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let list = doc
                .runs(&api::Page { limit: Some(30), cursor: call.cursor, author: call.author, ..Default::default() })
                .await?;
            Ok(json!({ "runs": list.runs.iter().map(run).collect::<Vec<_>>(), "cursor": list.next }))
        })
        .await
    }

    /// Show what a run changed, passage by passage.
    #[tool(annotations(read_only_hint = true))]
    async fn show_run(&self, Parameters(call): Parameters<arguments::ShowRun>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let redline = doc.redline(&find_run(&doc, &call.run).await?).await?;
            Ok(json!({ "run": run(&redline.run), "changes": page(redline.passages.iter().map(passage), call.from.as_ref()) }))
        })
        .await
    }

    /// See what `revert` with these arguments would do, and how each `contested` change reads under each choice.
    /// Changes nothing.
    #[tool(annotations(read_only_hint = true))]
    async fn preview_revert(&self, Parameters(call): Parameters<arguments::Revert>) -> CallToolResult {
        with_advice(self.take_back(call, true).await, revert_advice)
    }

    /// Take back a run, or a part of it. Other authors' text stays. `places` lists what someone should read now.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn revert(&self, Parameters(call): Parameters<arguments::Revert>) -> CallToolResult {
        with_advice(self.take_back(call, false).await, revert_advice)
    }

    /// Undo a revert, which brings the run's edits back, or a settlement.
    /// The reply's `revert` names the undo, which can be undone too.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn undo_revert(&self, Parameters(call): Parameters<arguments::UndoRevert>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let doc = super::repeats::vouched(doc, call.alone);
            let revert = find_revert(&doc, &call.revert).await?.revert;
            let mut decision = Decision::new(&doc, &self.author, call.key, &("undo", &revert, &call.reason)).await?;
            loop {
                let (reason, key) = (call.reason.clone(), Some(decision.key.clone()));
                let reply = doc.undo(&revert, api::UndoRevert { reason, key, ..Default::default() }).await?;
                if !decision.is_meant_again(reply.revert.as_ref(), false) {
                    return Ok(receipt(&reply, call.from.as_ref(), decision.note(reply.revert.as_ref())));
                }
            }
        })
        .await
    }

    async fn take_back(&self, call: arguments::Revert, dry_run: bool) -> CallToolResult {
        let arguments::Revert { doc, run, clause, changes: passages, include_unseen, previewed, reason, key, .. } =
            call;
        let contested = call.contested.unwrap_or_default().into();
        let choices = call.choices.into_iter().map(|(id, choice)| (id, choice.into())).collect();
        self.on_doc(&doc, async |doc, _| {
            let doc = super::repeats::vouched(doc, call.alone);
            let run = Some(find_run(&doc, &run).await?);
            let request = api::RevertRequest { run, clause, passages, include_unseen, ..Default::default() };
            let previewed = previewed.map(shown::plain);
            let request = api::RevertRequest { contested, choices, previewed, reason, ..request };
            let preview = api::RevertRequest { dry_run: true, ..request.clone() };
            if dry_run {
                return Ok(receipt(&doc.revert(preview).await?, call.from.as_ref(), None));
            }
            let mut decision = Decision::new(&doc, &self.author, key, &request).await?;
            loop {
                let reply =
                    doc.revert(api::RevertRequest { key: Some(decision.key.clone()), ..request.clone() }).await?;
                let revert = reply.revert.as_ref();
                // The run may have written in that clause again.
                let may_be_outgrown = request.clause.is_some() && decision.repeated(revert).is_some();
                let is_outgrown = may_be_outgrown && doc.revert(preview.clone()).await.is_ok_and(|rest| rest.changed);
                if !decision.is_meant_again(revert, is_outgrown) {
                    return Ok(receipt(&reply, call.from.as_ref(), decision.note(revert)));
                }
            }
        })
        .await
    }
}

/// The usual advice is about quotes, and a revert has none.
fn revert_advice(error: &str) -> Option<&'static str> {
    (error == "ambiguous")
        .then_some("Nothing was changed. Give the `clause` of the one of these passages that you mean.")
}

fn run(run: &api::Run) -> Value {
    let revert = |by: &api::Signed| json!({ "revert": by.revert, "by": by.author, "reason": by.reason });
    json!({
        "run": run.run,
        "author": run.author,
        "kind": run.kind,
        "outside": run.outside,
        "untracked": run.untracked.then_some(true),
        "label": run.label,
        "task": run.task,
        "review": run.review,
        "began": jiff::Timestamp::from_second((run.started_ms / 1000) as i64).ok().map(|time| time.to_string()),
        "edits": run.edits,
        "open": run.open,
        "reverted": run.reverted,
        "reverts": (!run.reverted_by.is_empty()).then(|| run.reverted_by.iter().map(revert).collect::<Vec<_>>()),
    })
}

pub(super) fn passage(passage: &api::Passage) -> Value {
    let is_edit = passage.moved_from.is_none();
    json!({
        "id": passage.id,
        "clause": passage.clause,
        "before": passage.before,
        "moved": (!is_edit).then(|| clipped(&passage.present)),
        "original": (is_edit || passage.original.trim() != passage.written.trim()).then(|| clipped(&passage.original)),
        "written": is_edit.then(|| clipped(&passage.written)),
        "now": (is_edit && passage.present != passage.written).then(|| clipped(&passage.present)),
        "after": passage.after,
        "contested": passage.contested.then_some(true),
        "reverted": passage.reverted.then_some(true),
        "notes": (!passage.notes.is_empty()).then_some(&passage.notes),
        "accepted_by": passage.accepted_by,
        "accepted_part": passage.accepted_part.as_ref().map(|it| json!({ "by": it.by, "written": clipped(&it.written) })),
    })
}

fn contested(passage: &api::Passage) -> Value {
    let readings = passage.readings.as_ref();
    json!({
        "id": passage.id,
        "clause": passage.clause,
        "by": readings.map(|it| &it.by),
        "before": passage.before,
        "exact": readings.map(|it| clipped(&it.exact)),
        "keep": readings.map(|it| clipped(&it.keep)),
        "original": readings.map(|it| clipped(&it.original)),
        "after": passage.after,
    })
}

fn receipt(reply: &api::RevertReply, from: Option<&Start>, repeated: Option<String>) -> Value {
    // The lists share one reply's budget.
    let hunks = reply.hunks.as_ref().map_or(0, Vec::len);
    let api::RevertReply { kept, spots, selected, related, .. } = reply;
    let lengths =
        [hunks, reply.contested.len(), kept.len(), spots.len(), selected.len(), related.len(), reply.outvoted.len()];
    let room = BUDGET / lengths.into_iter().filter(|&length| length > 0).count().max(1);
    let outvoted = |lost: &api::Outvoted| json!({ "id": lost.passage, "stands": lost.stands, "by": lost.by.author });
    let unchanged = (!reply.changed).then(|| "No text changes: those edits already stand that way.".into());
    let mut receipt = json!({
        "repeated": repeated.is_some().then_some(true),
        "revert": reply.revert,
        "state": reply.state,
        "changed": reply.changed,
        "saved": reply.revert.as_ref().map(|_| reply.saved),
        "version": reply.version,
        "changes": reply.hunks.as_ref().map(|hunks| page_in(room, hunks.iter().map(hunk), from)),
        "contested": (!reply.contested.is_empty()).then(|| page_in(room, reply.contested.iter().map(contested), from)),
        "selected": (!reply.selected.is_empty()).then(|| page_in(room, reply.selected.iter().map(|it| json!(it.id)), from)),
        "related": (!reply.related.is_empty()).then(|| page_in(room, reply.related.iter().map(passage), from)),
        "next": (!reply.related.is_empty()).then_some(RELATED),
        "kept": page_in(room, reply.kept.iter().map(settling::kept), from),
        "places": (!reply.spots.is_empty()).then(|| settling::places(room, &reply.spots, &reply.kept, &reply.check, from)),
        "outvoted": (!reply.outvoted.is_empty()).then(|| page_in(room, reply.outvoted.iter().map(outvoted), from)),
        "warning": reply.moved.then_some("The text had changed there since the preview, so the result differs from it."),
        "undone_by": reply.undone_by.as_ref().map(|by| &by.author),
        "note": repeated.or(unchanged),
    });
    share_warning(&mut receipt, &["changes", "contested", "selected", "related", "kept", "places", "outvoted"]);
    receipt
}
