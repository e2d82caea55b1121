//! Finding a phrase in all documents. The servers' indexes propose some, and a home of each runs the matcher on its present text.

use std::collections::BTreeSet;

use futures_util::StreamExt;
use http::{HeaderMap, Request, header};
use retract_api::{Code, Findings, FoundDoc, Matches, Read, Search, SearchAll};
use retract_sync::DocId;

use super::confirming::{Confirmed, joined};
use super::held::{MERGING_MS, Scope, Topic};
use super::{Cursor, Inquiry, Proposed, parse_matter};
use crate::extract::{Caller, Params, Reply, check_name, page_size};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::{Api, reading, relay};

const MATCHES: u32 = 3;
const AT_ONCE: usize = 24;
/// Where most proposals turn out wrong, a page ends short after so many lots of them.
const MOST_LOTS: usize = 8;
const LEAST_LOT: usize = 20;

pub(crate) async fn search(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    Params(query): Params<SearchAll>,
) -> Result<Reply<Findings>> {
    check_name("q", &query.q)?;
    let readings = retract_prose::readings_of(&query.q);
    if readings.is_empty() {
        return Err(Failure::bad("`q` needs a letter or a digit"));
    }
    let (limit, mut cursor) = (page_size(query.limit)?, Cursor::parse(&api, query.cursor.as_deref())?);
    let (matter, as_of_ms) = (parse_matter(query.matter.as_deref())?, cursor.as_of_ms);
    let mut inquiry = Inquiry::new(&api, &caller, &headers, Scope { matter, as_of_ms, topic: Topic::Phrase(readings) });
    let (mut docs, mut unread, mut goes_on) = (Vec::new(), BTreeSet::new(), true);
    for _ in 0..MOST_LOTS {
        let lot = LEAST_LOT.max(limit - docs.len());
        let mut proposed = inquiry.propose(cursor.before, lot).await?;
        if cursor.before.is_none() {
            // No server may date a later change before this, or its document would jump to a page that has been read.
            cursor.as_of_ms = as_of_ms.min(inquiry.survey.slowest_clock_ms);
            inquiry.scope.as_of_ms = cursor.as_of_ms;
            if proposed.places.first().is_some_and(|(rank_ms, ..)| *rank_ms > cursor.as_of_ms) {
                proposed = inquiry.propose(None, lot).await?;
            }
        }
        let Proposed { places, has_more, .. } = proposed;
        let confirmed = inquiry.confirm_documents(&places, &cursor).await;
        cursor.missed |= inquiry.missed();
        let (api, caller, headers, query) = (&api, &caller, &headers, &query);
        let check = |(place, Confirmed { shown, versions, .. }): (super::Place, Confirmed)| async move {
            let look = |after| matches_in(api, caller, headers, place.1, query, after);
            let found = match look(None).await {
                // That home may lack the words which another has proposed.
                Ok(Matches { total: 0, version, .. }) if versions.iter().any(|it| *it != version) => {
                    look(Some(joined(&versions))).await
                }
                found => found,
            };
            (place, shown.title, found)
        };
        let mut checked = futures_util::stream::iter(confirmed).map(check).buffered(AT_ONCE);
        (cursor.before, goes_on) = (places.last().copied(), has_more);
        while let Some((place @ (_, doc, _), title, found)) = checked.next().await {
            match found {
                Ok(Matches { total: 0, .. }) => {}
                Ok(Matches { version, matches, total }) => {
                    inquiry.log_shown("searchAll", doc);
                    docs.push(FoundDoc { id: doc.to_string(), title, version, total, matches })
                }
                Err(failure) if matches!(failure.code(), Code::Forbidden | Code::NotFound) => {}
                Err(failure) if matches!(failure.code(), Code::Unauthorized | Code::RateLimited) => {
                    return Err(failure);
                }
                Err(_) => unread.extend(api.core.peek(|node| node.placement(doc)).iter().map(|it| it.peer)),
            }
            if docs.len() == limit {
                (goes_on, cursor.before) = (has_more || cursor.before != Some(place), Some(place));
                break;
            }
        }
        if !goes_on || docs.len() == limit {
            break;
        }
    }
    inquiry.failed.extend(&unread);
    let (next, (unreachable, whole)) = (cursor.next(goes_on, &inquiry), inquiry.end());
    Reply::ok(Findings { docs, next, unreachable, whole: whole && unread.is_empty() })
}

/// What the document's own search gives this caller.
async fn matches_in(
    api: &Api,
    caller: &Caller,
    headers: &HeaderMap,
    doc: DocId,
    all: &SearchAll,
    after: Option<String>,
) -> Result<Matches> {
    let wait_ms = after.is_some().then_some(MERGING_MS);
    let (search, read) =
        (Search { q: all.q.clone(), limit: Some(MATCHES) }, Read { unit: all.unit, after, wait_ms, ..Read::default() });
    let query =
        [serde_urlencoded::to_string(&search), serde_urlencoded::to_string(&read)].map(|it| it.expect("it is flat"));
    let request = Request::get(format!("/v1/docs/{doc}/search?{}", query.join("&").trim_end_matches('&')));
    let request = request.header(header::AUTHORIZATION, &headers[header::AUTHORIZATION]).body(());
    let (parts, ()) = request.expect("the query is encoded").into_parts();
    match relay::pass_on(api, &parts, &Default::default()).await? {
        Some(response) => relay::read_reply(response).await,
        None => {
            Ok(reading::search(Handle::open(api.clone(), caller.clone(), doc, &read).await?, Params(search)).await?.1)
        }
    }
}
