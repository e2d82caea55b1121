//! Revoking tokens.

use retract_api::{Revoke, Revoked};
use retract_sync::{Query, fold_name};

use crate::Api;
use crate::access::Revocation;
use crate::cluster::survey;
use crate::extract::{Body, Caller, Reply, check_name};
use crate::failure::{Failure, Result};

pub(super) async fn revoke(api: Api, caller: Caller, Body(request): Body<Revoke>) -> Result<Reply<Revoked>> {
    caller.require_admin()?;
    let token_id = match (request.token.trim(), request.author) {
        ("", Some(author)) => return Reply::ok(revoke_author(&api, &caller, author, request.now_ms).await?),
        (_, Some(_)) => return Err(Failure::bad("give `token` or `author`, not both")),
        (id, None) if id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) => id.to_ascii_lowercase(),
        (token, None) => {
            let wrong = |_| Failure::bad("`token` must be a token of this cluster, or its ID of 16 hex digits");
            api.core.gate().check_signature(token).map_err(wrong)?.id
        }
    };
    api.core.revoke(Revocation::Id(token_id.clone())).await?;
    Reply::ok(Revoked { token_id, authors: Vec::new(), until_ms: None })
}

/// Tokens are made without a peer and dated by their maker's clock, so this peer's own says nothing of which exist.
/// Every token that a peer has seen is covered by its own date. For the rest, the latest plausible present is taken.
async fn revoke_author(api: &Api, caller: &Caller, author: String, senders_ms: Option<u64>) -> Result<Revoked> {
    check_name("author", &author)?;
    if fold_name(&author).is_empty() {
        return Err(Failure::bad("`author` is empty"));
    }
    let at_least_ms = caller.0.issued_ms.max(senders_ms.unwrap_or(0));
    let known = survey(api, caller, Query::Authors(vec![author.clone()])).await?;
    let until_ms = known.authors.values().copied().fold(known.clock_ms.max(at_least_ms), u64::max);
    api.core.revoke(Revocation::of_name(&author, until_ms)).await?;
    Ok(Revoked { token_id: String::new(), authors: known.authors.into_keys().collect(), until_ms: Some(until_ms) })
}
