//! The tools that read. Each reply is bounded, and says how to go on.

use retract_client::api;
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::json;

use super::{BUDGET, Tools, arguments, excerpt, hunk, page, page_of, reply};

#[tool_router(router = reading, vis = "pub(super)")]
impl Tools {
    /// List the documents that you may read, the latest changed first.
    #[tool(annotations(read_only_hint = true))]
    async fn list_documents(&self, Parameters(call): Parameters<arguments::ListDocuments>) -> CallToolResult {
        let query = api::ListDocs { q: call.title, cursor: call.cursor, limit: Some(50), prefix: None };
        let listed = self.client.docs(&query).await.map(|list| {
            let docs: Vec<_> = list.docs.iter().map(|doc| json!({ "doc": doc.id, "title": doc.title })).collect();
            let warning =
                (!list.unreachable.is_empty()).then_some("Some peers did not answer, so the list may be short.");
            json!({ "documents": docs, "cursor": list.next, "warning": warning })
        });
        reply(listed.map_err(Into::into), None)
    }

    /// List a document's headings and numbered clauses, with the length of each. Start here.
    #[tool(annotations(read_only_hint = true))]
    async fn outline(&self, Parameters(call): Parameters<arguments::Outline>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let api::Outline { version, title, len, mut clauses } = doc.outline().await?;
            clauses.retain(|clause| call.depth.is_none_or(|depth| clause.level <= depth));
            let entry = |clause: &api::Clause| {
                let title = (clause.title != clause.name).then_some(&clause.title);
                json!({ "clause": clause.name, "title": title, "level": clause.level, "length": clause.len })
            };
            let clauses = page(clauses.iter().map(entry), call.from);
            Ok(json!({ "doc": doc.id(), "title": title, "version": version, "length": len, "clauses": clauses }))
        })
        .await
    }

    /// Read one clause with its sub-clauses, or the whole document, up to 12,000 characters at a time.
    #[tool(annotations(read_only_hint = true))]
    async fn read(&self, Parameters(call): Parameters<arguments::Read>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let (clause, version, text) = match &call.clause {
                Some(name) => doc.clause(name).await.map(|read| (Some(read.clause.name), read.version, read.text))?,
                None => doc.read().await.map(|read| (None, read.version, read.text))?,
            };
            let (from, length) = (call.from.unwrap_or(0) as usize, text.chars().count());
            let part: String = text.chars().skip(from).take(BUDGET).collect();
            let next = Some(from + BUDGET).filter(|&next| next < length);
            Ok(json!({ "clause": clause, "version": version, "length": length, "text": part, "next_from": next }))
        })
        .await
    }

    /// Find a phrase in a document. Each match comes with its clause and the words around it.
    #[tool(annotations(read_only_hint = true))]
    async fn search(&self, Parameters(call): Parameters<arguments::Search>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let limit = call.from.unwrap_or(0).saturating_add(200).min(api::limits::PAGE);
            let found = doc.search(&api::Search { q: call.phrase, limit: Some(limit) }).await?;
            let mut matches = page(found.matches.iter().map(excerpt), call.from);
            matches["total"] = found.total.into();
            Ok(json!({ "version": found.version, "matches": matches }))
        })
        .await
    }

    /// See what anyone has changed in a document since a version, instead of reading it again.
    #[tool(annotations(read_only_hint = true))]
    async fn changes_since(&self, Parameters(call): Parameters<arguments::ChangesSince>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let query = api::ReadChanges { since: call.version, skip: call.from, limit: Some(api::limits::PAGE) };
            let api::Changes { version, hunks, total } = doc.changes_with(&query).await?;
            let changes = page_of(BUDGET, total as usize, call.from.unwrap_or(0) as usize, hunks.iter().map(hunk));
            Ok(json!({ "version": version, "changes": changes }))
        })
        .await
    }
}
