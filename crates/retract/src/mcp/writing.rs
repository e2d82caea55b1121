//! The tools that write: a run, and the edits in it.

use anyhow::Result;
use retract_client::{Doc, api};
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::{Value, json};

use super::{BUDGET, Tools, arguments, hunk, naming, page, repeats, reply, reviewing, shown, with_advice};
use crate::commands::find_matter_if;
use crate::connect::{find_doc, find_run};

#[tool_router(router = writing, vis = "pub(super)")]
impl Tools {
    /// Make a new document, from text or as a copy of another.
    #[tool(annotations(destructive_hint = false, idempotent_hint = true))]
    async fn create_document(&self, Parameters(call): Parameters<arguments::CreateDocument>) -> CallToolResult {
        let create = async {
            let key = Some(repeats::key_of(&call));
            let copy = match &call.copy {
                Some(name) => Some(find_doc(&self.client, &self.memory, name, api::Read::default()).await?.1.id),
                None => None,
            };
            let matter = find_matter_if(&self.client, call.matter.as_deref()).await?;
            let (title, text) = (call.title, call.text.unwrap_or_default());
            let request = api::CreateDoc { title, text, copy, matter, key, ..Default::default() };
            let (_, api::DocCreated { id, title, version, saved, repeated, .. }) = self.client.create(request).await?;
            let link = crate::editor::link(&self.client.url(), &[("doc", &id)]);
            Ok(json!({
                "doc": id,
                "title": title,
                "version": version,
                "saved": saved,
                "link": link,
                "repeated": repeated,
                "note": repeated.then_some(repeats::REPEATED_CREATE),
            }))
        };
        reply(create.await, [])
    }

    /// Begin a task in a document. Your edits go into this run, which a reviewer reads and can take back as one.
    #[tool(annotations(destructive_hint = false))]
    async fn start_run(&self, Parameters(call): Parameters<arguments::StartRun>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let opened = doc
                .open_run(api::OpenRun { label: call.label, task: call.task, key: call.key, ..Default::default() })
                .await?;
            Ok(json!({ "run": opened.run, "version": opened.version }))
        })
        .await
    }

    /// Change the text by quoting it. Quotation marks and spaces match in any style; words and digits must be exact.
    /// Others' edits elsewhere do not matter. If a quote fails, the reply has the passages to quote instead.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn edit(&self, Parameters(call): Parameters<arguments::Edit>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, about| {
            let doc = repeats::vouched(doc, call.alone);
            let quote = |arguments::Replacement { find, replace, clause, all, note }| {
                api::Edit::Quote(api::Quote { clause, all: all || call.all, ..api::Quote::new(find, replace) })
                    .with_note(note)
            };
            let edits = call.edits.into_iter().map(quote).collect();
            self.write((&doc, &about), call.writing, (edits, call.renumber), call.version, call.key).await
        })
        .await
    }

    /// Replace a whole clause. Only the words that differ are changed, so the others keep their authors.
    /// It is refused if someone has edited the clause since you read it, and the reply has the clause as it is now.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn rewrite_clause(&self, Parameters(call): Parameters<arguments::RewriteClause>) -> CallToolResult {
        let result = self.on_doc(&call.doc, async |doc, about| {
            let read = Some(shown::split(&call.version).1);
            let edits = vec![api::Edit::Rewrite(api::Rewrite { text: call.text, clause: Some(call.clause), read })];
            self.write((&doc, &about), call.writing, (edits, call.renumber), Some(call.version), call.key)
                .await
                .map_err(showing_clause)
        });
        with_advice(result.await, rewrite_advice)
    }

    /// Move a clause, or quoted words, keeping their authors and whatever others are typing in them.
    /// No typed number changes without `renumber`.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn move_clause(&self, Parameters(call): Parameters<arguments::MoveClause>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, about| {
            let doc = repeats::vouched(doc, call.alone);
            let place = |clause, find| Some(api::Named { clause, find }).filter(|it| *it != api::Named::default());
            let edit = api::Relocate {
                moved: api::Named { clause: call.clause, find: call.find },
                before: place(call.before, call.before_text),
                after: place(call.after, call.after_text),
            };
            self.write(
                (&doc, &about),
                call.writing,
                (vec![api::Edit::Relocate(edit)], call.renumber),
                call.version,
                call.key,
            )
            .await
        })
        .await
    }

    /// Add a clause beside another. It gets the right number, later clauses are renumbered, and citations follow.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true))]
    async fn add_clause(&self, Parameters(call): Parameters<arguments::AddClause>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, about| {
            let doc = repeats::vouched(doc, call.alone);
            let add_clause = api::NewClause { text: call.text, before: call.before, after: call.after };
            let edits = vec![api::Edit::AddClause(api::AddClause { add_clause })];
            self.write((&doc, &about), call.writing, (edits, true), call.version, call.key).await
        })
        .await
    }

    /// End your run. The reply has what the run changed, and the link to give to the reviewer.
    #[tool(annotations(destructive_hint = false, idempotent_hint = true))]
    async fn finish_run(&self, Parameters(call): Parameters<arguments::FinishRun>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let closed = doc.close_run(&find_run(&doc, &call.run).await?, &api::Write::default()).await?;
            let passages = doc.redline(&closed.run).await?.passages;
            Ok(json!({
                "review_link": self.review_link(&doc, &closed.run),
                "saved": closed.saved,
                "changes": page(passages.iter().map(reviewing::passage), None),
                "note": passages.is_empty().then_some("This run changed nothing."),
                "taken_back": self.taken_back(&closed.run, &closed.reverted_by),
            }))
        })
        .await
    }

    fn review_link(&self, doc: &Doc, run: &str) -> String {
        crate::editor::link(&self.client.url(), &[("doc", doc.id()), ("run", run)])
    }

    /// No version is read in place of a missing `base`: a repeat of the call would read another, and make another change.
    async fn write(
        &self,
        (doc, about): (&Doc, &api::Doc),
        arguments::Writing { run, label, task, note, again, dry_run }: arguments::Writing,
        (edits, renumber): (Vec<api::Edit>, bool),
        base: Option<String>,
        key: Option<String>,
    ) -> Result<Value> {
        if base.is_none() && edits.iter().any(naming::names_a_clause) {
            self.last_read.require(doc, about).await?;
        }
        let (is_own_run, base) = (run.is_none(), base.map(shown::plain));
        let run = match run {
            Some(run) => Some(find_run(doc, &run).await?),
            None if label.is_some() || task.is_some() || dry_run => None,
            None => {
                let message = "give a `label` for this change, or the `run` from start_run";
                return Err(retract_client::Error::from(api::Error::new(api::Code::BadRequest, message)).into());
            }
        };
        let request = api::EditRequest {
            edits,
            run,
            label,
            task,
            note,
            again,
            dry_run,
            base,
            renumber,
            key,
            ..Default::default()
        };
        let reply = if request.key.is_some() || dry_run {
            doc.edit(request).await?
        } else {
            repeats::edit(doc, request).await?
        };
        let own_run = Some(&reply.run).filter(|run| is_own_run && !run.is_empty());
        let note = match reply {
            _ if dry_run => Some("This was a dry run. Nothing was written."),
            api::EditReply { repeated: true, .. } => Some(repeats::REPEATED),
            _ if !reply.skipped.is_empty() => {
                Some("A person has taken this change back at the `skipped` places. Leave those.")
            }
            api::EditReply { changed: false, .. } => Some("Nothing changed: the text already says that."),
            api::EditReply { saved: false, .. } => {
                Some("The edit is on one machine so far, and will spread. Do not redo it.")
            }
            _ => None,
        };
        Ok(json!({
            "changed": reply.changed,
            "repeated": reply.repeated,
            "saved": (!dry_run).then_some(reply.saved),
            "version": reply.version,
            "matches": reply.matches,
            "skipped": Some(&reply.skipped).filter(|all| !all.is_empty()).map(|all| page(all.iter().map(skipped), None)),
            "changes": reply.hunks.as_ref().map(|hunks| page(hunks.iter().map(hunk), None)),
            "run": own_run,
            "review_link": own_run.map(|run| self.review_link(doc, run)),
            "adjusted": reply.adjusted.then_some(
                "Others have changed the text that you quoted or moved, and this `version` has their changes in it. \
                 Text that you had deleted and now wrote again counts as moved. Read it again before you go on.",
            ),
            "note": note,
            "warnings": Some(Vec::from_iter(reply.warnings.iter().map(|it| &it.message))).filter(|all| !all.is_empty()),
            "taken_back": self.taken_back(&reply.run, &reply.reverted_by),
        }))
    }
}

fn skipped(api::Skipped { text, reverted_by, .. }: &api::Skipped) -> Value {
    json!({ "text": text, "by": reverted_by.author, "reason": reverted_by.reason })
}

/// A stale rewrite gets the clause as it is now, which counts as a read. One that does not fit a reply has to be read.
fn showing_clause(failure: anyhow::Error) -> anyhow::Error {
    let mut error = crate::as_api_error(&failure);
    let Some(clause) = error.passages.first().filter(|_| error.code == api::Code::NoMatch) else { return failure };
    let shown = api::Extent { at: clause.at, len: clause.text.chars().count() as u32 };
    if shown.len as usize <= BUDGET {
        error.version = error.version.map(|version| shown::version_showing(&version, shown));
    } else {
        (error.passages, error.version) = (Vec::new(), None);
        error.message = "this clause has changed since you read it, and is too long to show here".into();
    }
    retract_client::Error::Peer(Box::new(error)).into()
}

/// The usual advice for these errors is about quotes, and a rewrite has none.
fn rewrite_advice(error: &str) -> Option<&'static str> {
    match error {
        "no_match" => Some(
            "Nothing was changed. This is the clause as it is now. Keep what has changed in it, and send it again with this reply's `version`.",
        ),
        "ambiguous" => Some("Nothing was changed. Do as the message says, and send it again."),
        _ => None,
    }
}
