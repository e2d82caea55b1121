//! The tools for comments.

use retract_client::api;
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::{Value, json};

use super::{BUDGET, Tools, arguments, clipped, page, repeats};
use crate::connect::find_comment;

#[tool_router(router = commenting, vis = "pub(super)")]
impl Tools {
    /// List the threads of comments, in the text's order.
    #[tool(annotations(read_only_hint = true))]
    async fn list_comments(&self, Parameters(call): Parameters<arguments::ListInDocument>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let entries = Vec::from_iter(doc.threads().await?.comments.iter().flat_map(entries));
            Ok(json!({ "threads": page(entries.into_iter(), call.from.as_ref()) }))
        })
        .await
    }

    /// Leave a question or a warning on some words without changing them, or reply in a thread. Only the firm sees it.
    #[tool(annotations(destructive_hint = false, idempotent_hint = true))]
    async fn comment(&self, Parameters(call): Parameters<arguments::Comment>) -> CallToolResult {
        let arguments::Comment { doc, text, find, clause, reply_to, key, alone } = call;
        self.on_doc(&doc, async |doc, about| {
            let doc = repeats::vouched(doc, alone);
            if clause.is_some() && self.last_read.is_kept() {
                self.last_read.require(&doc, &about).await?;
            }
            let key = key.or_else(|| Some(repeats::key_of(&("comment", &text, &find, &clause, &reply_to))));
            let made = match (reply_to, &find) {
                (None, Some(_)) => {
                    doc.comment(api::AddComment { text, find, clause, key, ..Default::default() }).await?
                }
                (Some(thread), None) => {
                    let thread = find_comment(&doc, &thread).await?;
                    doc.reply(&thread, api::AddReply { text, key, ..Default::default() }).await?
                }
                _ => {
                    let error = api::Error::new(api::Code::BadRequest, "give either `find` or `reply_to`");
                    return Err(retract_client::Error::from(error).into());
                }
            };
            let (repeated, note) = made.repeated.then_some((true, repeats::REPEATED)).unzip();
            Ok(json!({ "comment": made.comment, "saved": made.saved, "repeated": repeated, "note": note }))
        })
        .await
    }
}

/// A thread that is longer than a page goes on in further entries, which are `continued`.
fn entries(thread: &api::Thread) -> Vec<Value> {
    let (mut parts, mut spent) = (vec![Vec::new()], 0);
    for it in [thread.first()].iter().chain(&thread.replies) {
        if spent >= BUDGET {
            parts.push(Vec::new());
            spent = 0;
        }
        let said = json!({ "by": it.author, "outside": it.outside, "text": it.text });
        spent += said.to_string().chars().count();
        parts.last_mut().expect("it starts with one").push(said);
    }
    let entry = |(index, said): (usize, Vec<Value>)| {
        json!({
            "comment": thread.comment,
            "quote": clipped(&thread.quote),
            "resolved": thread.resolved.then_some(true),
            "first_quote": thread.first_quote,
            "detached": thread.detached.then_some(true),
            "continued": (index > 0).then_some(true),
            "said": said,
        })
    };
    parts.into_iter().enumerate().map(entry).collect()
}
