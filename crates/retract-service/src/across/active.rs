//! The documents in which anything has happened since some time.

use std::time::Duration;

use http::HeaderMap;
use retract_api::{DocList, DocSummary};
use retract_prose::title_key;
use retract_sync::{DocId, Summary};
use serde::{Deserialize, Serialize};

use super::confirming::Confirmed;
use super::held::{Scope, Topic};
use super::{Cursor, Inquiry, Place, Proposed, parse_matter};
use crate::extract::{Caller, page_size, wait_ms};
use crate::failure::{Failure, Result};
use crate::{Api, rights};

/// How often a call that waits asks the servers again.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    pub since_ms: u64,
    /// As [`title_key`] gives them.
    words: String,
    prefix: String,
}

impl Wanted {
    pub(super) fn takes(&self, doc: DocId, summary: &Summary) -> bool {
        self.words.split_whitespace().all(|word| title_key(&summary.title).contains(word))
            && (self.prefix.is_empty() || doc.to_string().starts_with(&self.prefix))
    }
}

pub async fn list(
    api: &Api,
    caller: &Caller,
    headers: &HeaderMap,
    query: &retract_api::ListDocs,
    since_ms: u64,
) -> Result<DocList> {
    let [words, prefix] = [&query.q, &query.prefix].map(|it| title_key(it.as_deref().unwrap_or_default()));
    let (limit, matter) = (page_size(query.limit)?, parse_matter(query.matter.as_deref())?);
    if query.trashed {
        return Err(Failure::bad("`active_since` does not list the trash"));
    }
    let topic = Topic::Active(Wanted { since_ms, words, prefix });
    let patience = query.wait_ms.filter(|_| query.cursor.is_none()).map_or(0, |it| wait_ms(Some(it)));
    let deadline = api.core.clock().elapsed() + Duration::from_millis(patience);
    let mut may_ask_again = patience > 0;
    loop {
        // Copies date their changes by the cluster's time, whatever a server's own clock says.
        let cursor @ Cursor { as_of_ms, before, .. } = match query.cursor.as_deref() {
            None => Cursor::first(api.core.with(|node, now| node.cluster_ms(now))),
            cursor => Cursor::parse(api, cursor)?,
        };
        let mut inquiry = Inquiry::new(api, caller, headers, Scope { matter, as_of_ms, topic: topic.clone() });
        let Proposed { places, has_more, .. } = inquiry.propose(before, limit).await?;
        // What changes once the first page is begun may not be proposed, so no entry may lead the caller past that time.
        let covered_ms = as_of_ms.saturating_sub(1).max(since_ms);
        let entry = |((_, doc, _), Confirmed { shown, spread_ms, .. }): (Place, Confirmed)| DocSummary {
            id: doc.to_string(),
            title: shown.title,
            restricted: shown.is_restricted,
            updated_ms: shown.changed_ms,
            active_ms: Some(spread_ms.min(covered_ms)),
        };
        let mut shown = inquiry.confirm_documents(&places, &cursor).await;
        shown.retain(|(_, it)| it.shown.active_ms > since_ms);
        // News that came during the call would be listed twice. One more round covers it.
        let is_all_later = !shown.is_empty() && shown.iter().all(|(_, it)| it.shown.active_ms > covered_ms);
        if is_all_later && std::mem::take(&mut may_ask_again) {
            continue;
        }
        let docs = Vec::from_iter(shown.into_iter().map(entry));
        let left = deadline.saturating_sub(api.core.clock().elapsed());
        if !docs.is_empty() || has_more || left.is_zero() {
            let (next, (unreachable, whole)) =
                (Cursor { before: places.last().copied(), ..cursor }.next(has_more, &inquiry), inquiry.end());
            return Ok(DocList { docs, next, unreachable, whole });
        }
        api.core.clock().sleep(PAUSE.min(left)).await;
        rights::require_good_token(api, caller)?;
    }
}
