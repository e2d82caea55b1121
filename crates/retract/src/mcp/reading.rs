//! The tools that read. Each reply is bounded, and says how to go on.

use anyhow::Result;
use retract_client::{Doc, api};
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::CallToolResult;
use rmcp::{tool, tool_router};
use serde_json::{Value, json};

use super::paging::{Start, next_from, page, page_of};
use super::{BUDGET, Tools, arguments, excerpt, hunk, reply, shown};
use crate::commands::find_matter_if;

/// More entries than fit on a page.
const FETCHED: u32 = 400;
/// A playbook needs one search for each rule, in this many contracts.
const FOUND_DOCUMENTS: u32 = 200;
const SHORT: &str = "Some peers did not answer, so the list may be short.";

#[tool_router(router = reading, vis = "pub(super)")]
impl Tools {
    /// List the documents that you may read, the latest changed first.
    #[tool(annotations(read_only_hint = true))]
    async fn list_documents(&self, Parameters(call): Parameters<arguments::ListDocuments>) -> CallToolResult {
        let list = async {
            let (q, matter) = (call.title, find_matter_if(&self.client, call.matter.as_deref()).await?);
            let query = api::ListDocs { q, matter, cursor: call.cursor, limit: Some(50), ..Default::default() };
            anyhow::Ok(self.client.docs(&query).await?)
        };
        let listed = list.await.map(|list| {
            let docs: Vec<_> = list.docs.iter().map(|doc| json!({ "doc": doc.id, "title": doc.title })).collect();
            let warning = (!list.whole).then_some(SHORT);
            json!({ "documents": docs, "cursor": list.next, "warning": warning })
        });
        reply(listed, [])
    }

    /// Find a phrase in all the documents that you may read, the latest changed first. Each has its first matches.
    #[tool(annotations(read_only_hint = true))]
    async fn search_all(&self, Parameters(call): Parameters<arguments::SearchAll>) -> CallToolResult {
        let (q, limit) = (call.phrase, Some(FOUND_DOCUMENTS));
        let search = async {
            let matter = find_matter_if(&self.client, call.matter.as_deref()).await?;
            let query = api::SearchAll { q, matter, cursor: call.cursor, limit, ..Default::default() };
            anyhow::Ok(self.client.search(&query).await?)
        };
        let found = search.await.map(|found| {
            let mut room = BUDGET;
            let mut entry = |doc: &api::FoundDoc| {
                let matches = Value::from_iter(doc.matches.iter().map(excerpt));
                room = room.saturating_sub(matches.to_string().len());
                let title = super::clipped_to(120, &doc.title);
                json!({ "doc": doc.id, "title": title, "total": doc.total, "matches": (room > 0).then_some(matches) })
            };
            let docs = Vec::from_iter(found.docs.iter().map(&mut entry));
            let note =
                (room == 0).then_some("The last documents are listed without their matches; `search` gives those.");
            json!({ "documents": docs, "cursor": found.next, "note": note, "warning": (!found.whole).then_some(SHORT) })
        });
        reply(found, [])
    }

    /// List a document's headings and numbered clauses, with the length of each. Start here.
    #[tool(annotations(read_only_hint = true))]
    async fn outline(&self, Parameters(call): Parameters<arguments::Outline>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let api::Outline { version, title, len, mut clauses } = doc.outline().await?;
            self.last_read.note(&doc, &version);
            clauses.retain(|clause| call.depth.is_none_or(|depth| clause.level <= depth));
            let entry = |clause: &api::Clause| {
                let title = (clause.title != clause.name).then_some(&clause.title);
                json!({ "clause": clause.name, "title": title, "level": clause.level, "length": clause.len })
            };
            let clauses = page(clauses.iter().map(entry), call.from.as_ref());
            Ok(json!({ "doc": doc.id(), "title": title, "version": version, "length": len, "clauses": clauses }))
        })
        .await
    }

    /// Read one clause with its sub-clauses, or the whole document, up to 12,000 characters at a time.
    /// Its `version` also says how much you have read, so send that of the last page with a rewrite.
    /// In a Word document, numbers at the start of lines may be automatic: keep them or leave them out, but add none.
    #[tool(annotations(read_only_hint = true))]
    async fn read(&self, Parameters(call): Parameters<arguments::Read>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, about| {
            let Start { skip, seen } = call.from.unwrap_or_default();
            let is_continued = seen.is_some();
            let (seen, before) = seen.as_deref().map(shown::split).unzip();
            let reading = shown_at(&doc, about.format, call.clause.as_deref(), seen).await?;
            let (Reading { clause, version, .. }, text) = (&reading, reading.shown());
            self.last_read.note(&doc, version);
            let (part, length) = (text.chars().skip(skip).take(BUDGET).collect::<String>(), text.chars().count());
            let note = (is_continued && *version != about.version).then_some(
                "This page is from the same version as the first. The document has changed since; changes_since says how.",
            );
            let [start, end] = [skip, skip + BUDGET].map(|offset| reading.offset(offset));
            let start = before.filter(|it| it.at.checked_add(it.len) == Some(start)).map_or(start, |it| it.at);
            let version = shown::version_showing(version, api::Extent { at: start, len: end - start });
            let next = (skip + BUDGET < length).then(|| next_from(skip + BUDGET, &version));
            Ok(json!({ "clause": clause, "version": version, "length": length, "text": part, "next_from": next, "note": note }))
        })
        .await
    }

    /// Find a phrase in a document. Each match comes with its clause and the words around it.
    #[tool(annotations(read_only_hint = true))]
    async fn search(&self, Parameters(call): Parameters<arguments::Search>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let limit = fetched(call.from.as_ref()).min(api::limits::PAGE);
            let found = doc.search(&api::Search { q: call.phrase, limit: Some(limit) }).await?;
            self.last_read.note(&doc, &found.version);
            let listed = found.total.min(api::limits::PAGE);
            let mut matches = page_of(BUDGET, listed as usize, found.matches.iter().map(excerpt), call.from.as_ref());
            matches["total"] = found.total.into();
            let note = (listed < found.total)
                .then(|| format!("Only the first {listed} matches are listed. Search for more words."));
            Ok(json!({ "version": found.version, "matches": matches, "note": note }))
        })
        .await
    }

    /// See what anyone has changed in a document since a version, instead of reading it again.
    #[tool(annotations(read_only_hint = true))]
    async fn changes_since(&self, Parameters(call): Parameters<arguments::ChangesSince>) -> CallToolResult {
        self.on_doc(&call.doc, async |doc, _| {
            let query = api::ReadChanges {
                since: shown::plain(call.version),
                until: None,
                skip: None,
                limit: Some(fetched(call.from.as_ref())),
            };
            let api::Changes { version, hunks, total, .. } = doc.changes_with(&query).await?;
            self.last_read.note(&doc, &version);
            let changes = page_of(BUDGET, total as usize, hunks.iter().map(hunk), call.from.as_ref());
            Ok(json!({ "version": version, "changes": changes }))
        })
        .await
    }
}

/// How many entries to ask for, so that they hold the page at `from`.
fn fetched(from: Option<&Start>) -> u32 {
    from.map_or(0, |from| from.skip as u32).saturating_add(FETCHED)
}

pub(super) struct Reading {
    /// Its name in the outline.
    clause: Option<String>,
    version: String,
    /// Where it starts in the document.
    pub at: u32,
    pub text: String,
    /// For a Word document, the same lines with their automatic numbers and what their objects show.
    numbered: Option<String>,
}

impl Reading {
    pub fn shown(&self) -> &str {
        self.numbered.as_deref().unwrap_or(&self.text)
    }

    /// About where in the document an offset into what is shown lies. At the ends of a line that is exact.
    fn offset(&self, mut shown: usize) -> u32 {
        let lines = self.shown().split_inclusive('\n').zip(self.text.split_inclusive('\n'));
        let passed = lines.map(|(seen, own)| {
            let (seen, own) = (seen.chars().count(), own.chars().count());
            let taken = if shown >= seen { own } else { shown.min(own - 1) };
            shown = shown.saturating_sub(seen);
            taken as u32
        });
        self.at + passed.sum::<u32>()
    }
}

/// A clause or the whole text, at a version or now.
pub(super) async fn text_at(doc: &Doc, clause: Option<&str>, at: Option<String>) -> Result<Reading> {
    viewed(doc, clause, at, None).await
}

/// The same as an agent is shown it.
pub(super) async fn shown_at(
    doc: &Doc,
    format: api::DocFormat,
    clause: Option<&str>,
    at: Option<String>,
) -> Result<Reading> {
    let mut plain = text_at(doc, clause, at).await?;
    if format == api::DocFormat::Docx {
        plain.numbered = Some(viewed(doc, clause, Some(plain.version.clone()), Some(api::View::Numbered)).await?.text);
    }
    Ok(plain)
}

async fn viewed(doc: &Doc, clause: Option<&str>, at: Option<String>, view: Option<api::View>) -> Result<Reading> {
    let Some(name) = clause else {
        let api::Doc { version, text, .. } = doc.read_with(&api::ReadDoc { at, view, brief: false }).await?;
        return Ok(Reading { clause: None, version, at: 0, text, numbered: None });
    };
    let api::ClauseText { version, clause, text, .. } = doc.clause_with(name, &api::ReadClause { at, view }).await?;
    Ok(Reading { clause: Some(clause.name), version, at: clause.at, text, numbered: None })
}
