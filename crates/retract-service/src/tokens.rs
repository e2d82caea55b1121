//! Revoking tokens.

use retract_api::{Revoke, Revoked};
use retract_sync::Query;

use crate::Api;
use crate::access::Revocation;
use crate::cluster::survey;
use crate::extract::{Body, Caller, Reply};
use crate::failure::{Failure, Result};
use crate::sharing::check_author;

/// A revocation cannot be withdrawn, and shuts out the author's new tokens until its date.
const LONGEST_LEAD_MS: u64 = 7 * 24 * 3_600_000;

pub(super) async fn revoke(api: Api, caller: Caller, Body(request): Body<Revoke>) -> Result<Reply<Revoked>> {
    caller.require_admin()?;
    let (token_id, author) = match (request.token.trim(), request.author) {
        ("", Some(author)) => return Reply::ok(revoke_author(&api, &caller, author, request.now_ms).await?),
        (_, Some(_)) => return Err(Failure::bad("give `token` or `author`, not both")),
        (id, None) if id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
            (id.to_ascii_lowercase(), None)
        }
        (token, None) => {
            let wrong = |_| Failure::bad("`token` must be a token of this cluster, or its ID of 16 hex digits");
            let claims = api.core.gate().check_signature(token).map_err(wrong)?;
            (claims.id, Some(claims.author))
        }
    };
    api.core.revoke(Revocation::Id(token_id.clone())).await?;
    let authors = match author {
        Some(author) => vec![author],
        None => survey(&api, &caller, Query::Bearer(token_id.clone())).await?.authors.into_keys().collect(),
    };
    Reply::ok(Revoked { token_id, authors, until_ms: None })
}

/// Tokens are made without a peer and dated by their maker's clock, so this peer's own says nothing of which exist.
/// Every token that a peer has seen is covered by its own date. For the rest, the latest plausible present is taken.
async fn revoke_author(api: &Api, caller: &Caller, author: String, senders_ms: Option<u64>) -> Result<Revoked> {
    check_author(&author)?;
    let at_least_ms = caller.0.issued_ms.max(senders_ms.unwrap_or(0));
    let known = survey(api, caller, Query::Authors(vec![author.clone()])).await?;
    if at_least_ms > known.clock_ms.max(caller.0.issued_ms).saturating_add(LONGEST_LEAD_MS) {
        return Err(Failure::bad(
            "nothing was revoked: the sender's clock, `now_ms`, is over a week ahead of the peers'",
        ));
    }
    let until_ms = known.authors.values().copied().fold(known.clock_ms.max(at_least_ms), u64::max);
    api.core.revoke(Revocation::of_name(&author, until_ms)).await?;
    Ok(Revoked { token_id: String::new(), authors: known.authors.into_keys().collect(), until_ms: Some(until_ms) })
}
