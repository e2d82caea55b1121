//! Revoking tokens.

use std::collections::BTreeSet;
use std::time::Duration;

use retract_api::{CheckToken, Code, Revoke, Revoked, TokenChecked};
use retract_sync::{Error, Member, Node, PeerId, Query};

use crate::Api;
use crate::access::{Denied, Kind, Revocation, Source};
use crate::cluster::survey;
use crate::extract::{Body, Caller, Params, Reply, wait_ms};
use crate::failure::{Failure, Result};
use crate::sharing::check_author;

/// A revocation cannot be withdrawn, and shuts out the author's new tokens until its date.
const LONGEST_LEAD_MS: u64 = 7 * 24 * 3_600_000;

pub(super) const STORE_WITHIN: Duration = Duration::from_secs(5);
/// Once a revocation is saved, servers that answer but have yet to store it get this long.
const STRAGGLERS: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub(super) async fn check(api: Api, _: Caller, Params(query): Params<CheckToken>) -> Result<Reply<TokenChecked>> {
    let offline = || Failure::new(Code::Unavailable, "only a server can check a stub, and none is in reach");
    let wrong = |_| Failure::bad("`stub` must be a token of this cluster, up to 22 characters after its last dot");
    let claims = api.core.gate().check_stub(&query.stub).ok_or_else(offline)?.map_err(wrong)?;
    let revoked =
        api.core.gate().recheck(&claims, api.core.now().unix_ms).is_err_and(|denied| denied != Denied::Expired);
    Reply::ok(TokenChecked { revoked })
}

pub(super) async fn revoke(api: Api, caller: Caller, Body(request): Body<Revoke>) -> Result<Reply<Revoked>> {
    let (own, expires_ms) = own_token(&api, &caller, &request).unzip();
    if own.is_none() {
        caller.require_admin()?;
    }
    let wait = Duration::from_millis(wait_ms(request.wait_ms));
    let (token_id, author) = match (request.token.trim(), request.author) {
        ("", Some(author)) => return revoke_author(&api, &caller, author, request.now_ms, wait).await,
        (_, Some(_)) => return Err(Failure::bad("give `token` or `author`, not both")),
        (id, None) if id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
            (id.to_ascii_lowercase(), own)
        }
        (token, None) => {
            let wrong = |_| Failure::bad("`token` must be a token of this cluster, or its ID of 16 hex digits");
            let claims = api.core.gate().check_signature(token).map_err(wrong)?;
            (claims.id, Some(claims.author))
        }
    };
    let revocation = match expires_ms {
        Some(ms) => api.core.drive(|node, now| node.revocation_until(now, token_id.clone(), ms)),
        None => Revocation::Id(token_id.clone()),
    };
    let (saved, unconfirmed) = save(&api, &caller, revocation, wait).await?;
    let authors = match author {
        Some(author) => vec![author],
        None => survey(&api, &caller, Query::Bearer(token_id.clone())).await?.authors.into_keys().collect(),
    };
    Reply::written(saved, Revoked { token_id, authors, until_ms: None, saved, unconfirmed })
}

/// The author and the expiry of the token that a request names, if the caller has made that for an agent, or has signed in with it.
fn own_token(api: &Api, caller: &Caller, request: &Revoke) -> Option<(String, u64)> {
    let named = Some(request.token.trim()).filter(|_| request.author.is_none() && caller.0.kind != Kind::Agent)?;
    let id = api.core.gate().check_signature(named).map_or_else(|_| named.to_ascii_lowercase(), |claims| claims.id);
    if id == caller.0.id && caller.0.source == Some(Source::SignIn) {
        return Some((caller.author().to_owned(), caller.0.expires_ms));
    }
    // The tries of one request can have made it twice.
    let made = |node: &Node| {
        let tokens = node.register().tokens_of(caller.author()).iter().filter(|it| it.id == id);
        tokens.max_by_key(|it| it.expires_ms).map(|it| (it.author.clone(), it.expires_ms))
    };
    api.core.peek(made)
}

async fn revoke_author(
    api: &Api,
    caller: &Caller,
    author: String,
    senders_ms: Option<u64>,
    wait: Duration,
) -> Result<Reply<Revoked>> {
    check_author(&author)?;
    let (until_ms, authors) = latest_issue(api, caller, &author, senders_ms).await?;
    let (saved, unconfirmed) = save(api, caller, Revocation::of_name(&author, until_ms), wait).await?;
    Reply::written(saved, Revoked { token_id: String::new(), authors, until_ms: Some(until_ms), saved, unconfirmed })
}

/// The latest date that a token of this author can bear so far, and the spellings of the name that peers know.
///
/// Tokens are made without a peer and dated by their maker's clock, so this peer's own says nothing of which exist.
/// Every token that a peer has seen is covered by its own date. For the rest, the latest plausible present is taken.
pub(super) async fn latest_issue(
    api: &Api,
    caller: &Caller,
    author: &str,
    senders_ms: Option<u64>,
) -> Result<(u64, Vec<String>)> {
    let at_least_ms = caller.0.issued_ms.max(senders_ms.unwrap_or(0));
    let known = survey(api, caller, Query::Authors(vec![author.to_owned()])).await?;
    if at_least_ms > known.clock_ms.max(caller.0.issued_ms).saturating_add(LONGEST_LEAD_MS) {
        return Err(Failure::bad(
            "nothing was revoked: the sender's clock, `now_ms`, is over a week ahead of the peers'",
        ));
    }
    let until_ms = known.authors.values().copied().fold(known.clock_ms.max(at_least_ms), u64::max);
    api.core.recheck(&caller.0)?;
    Ok((until_ms, known.authors.into_keys().collect()))
}

/// Takes effect here at once, and elsewhere as gossip arrives.
pub(super) async fn save(
    api: &Api,
    caller: &Caller,
    revocation: Revocation,
    wait: Duration,
) -> Result<(bool, Vec<String>)> {
    let credential = revocation.to_string();
    api.core.with(|node, now| node.revoke(now, &credential))?;
    await_stored(api, caller, credential, (wait, STRAGGLERS)).await
}

/// For a revocation or an entry of the register. Gives whether two machines have stored it, and the machines that have not
/// confirmed. As with an edit, one that is not saved is at least on one disk.
pub(super) async fn await_stored(
    api: &Api,
    caller: &Caller,
    credential: String,
    (wait, stragglers): (Duration, Duration),
) -> Result<(bool, Vec<String>)> {
    let core = &api.core;
    let (mut deadline, mut pause) = (core.clock().elapsed() + wait, FIRST_PAUSE);
    core.until(STORE_WITHIN, |node, _| node.has_stored_revocation(&credential) || !node.can_serve()).await;
    let mut holders = BTreeSet::new();
    loop {
        let answers = survey(api, caller, Query::Revocation(credential.clone())).await?;
        holders.extend(answers.holders);
        let lagging = |peer: PeerId| !holders.contains(&peer) && !answers.silent.contains(&peer);
        let (saved, unconfirmed, is_spreading) = core.peek(|node| {
            let (confirmed, unconfirmed) =
                (machines(node, |peer| holders.contains(&peer)), machines(node, |peer| !holders.contains(&peer)));
            (confirmed.len() >= 2, unconfirmed, !machines(node, lagging).is_empty())
        });
        let now = core.clock().elapsed();
        if saved {
            deadline = deadline.min(now + stragglers);
        }
        if (saved && !is_spreading) || now >= deadline {
            if holders.is_empty() && !core.peek(|node| node.has_stored_revocation(&credential)) {
                return Err(Error::Busy("this is in force here, but on no disk, so a restart would undo it").into());
            }
            return Ok((saved, unconfirmed.into_iter().collect()));
        }
        core.clock().sleep(pause.min(deadline - now)).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Of the servers that `counts`.
fn machines(node: &Node, counts: impl Fn(PeerId) -> bool) -> BTreeSet<String> {
    let counted = |member: &&Member| !member.is_laptop() && counts(member.id());
    node.members().filter(counted).map(|member| member.profile.machine.clone()).collect()
}
