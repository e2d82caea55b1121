//! Listing those who have signed in, disabling one, and releasing a name.

use std::time::Duration;

use futures_util::future::try_join;
use retract_api::{Code, DisableUser, ListUsers, Recorded, User, UserList, Write};
use retract_sync::{Fact, Node, Revocation, fold_name};

use super::Writing;
use crate::extract::{Body, Caller, Name, Params, Reply, check_name, page_size, wait_ms};
use crate::failure::{Failure, Result};
use crate::{Api, rights, sharing, tokens};

pub async fn list(api: Api, caller: Caller, Params(query): Params<ListUsers>) -> Result<Reply<UserList>> {
    rights::require_person(&caller, "list the firm's people")?;
    caller.require_unlimited()?;
    let (limit, part) = (page_size(query.limit)?, query.q.unwrap_or_default());
    check_name("q", &part)?;
    let view = |user: &retract_sync::User| User {
        name: user.name.clone(),
        disabled: user.is_disabled(),
        first_signed_in_ms: user.first_signed_in_ms(),
    };
    let all = api.core.peek(|node| Vec::from_iter(node.register().users().map(view)));
    let (part, last) = (fold_name(&part), query.cursor.as_deref().map(fold_name));
    let known =
        all.into_iter().filter(|user| user.first_signed_in_ms.is_some() || (user.disabled && caller.is_admin()));
    let mut found = Vec::from_iter(known.map(|user| (fold_name(&user.name), user)));
    found.retain(|(name, _)| name.contains(&part) && Some(name) > last.as_ref());
    found.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
    let next = (found.len() > limit).then(|| found[limit - 1].1.name.clone());
    Reply::ok(UserList { users: found.into_iter().take(limit).map(|(_, user)| user).collect(), next })
}

/// For what an admin may do to anyone else.
fn check_other(caller: &Caller, name: &str, deed: &str) -> Result<()> {
    caller.require_admin()?;
    sharing::check_author(name)?;
    if fold_name(name) == fold_name(caller.author()) {
        return Err(Failure::new(Code::Forbidden, format!("you cannot {deed} your own name; ask another admin")));
    }
    Ok(())
}

pub async fn disable(
    api: Api,
    caller: Caller,
    Name(name): Name,
    Body(DisableUser { disabled, key, wait_ms }): Body<DisableUser>,
) -> Result<Reply<Recorded>> {
    check_other(&caller, &name, "disable")?;
    let writing = Writing::new(&api, &caller, key, &("disable", &name, disabled))?;
    writing.write_about(&name, wait_ms, |_| Ok(Fact::Disabled { name: name.trim().to_owned(), disabled })).await
}

/// Whoever next signs in under the name gets it, with all its roles and walls. So its tokens and laptops end here.
pub async fn release(
    api: Api,
    caller: Caller,
    Name(name): Name,
    Body(request): Body<Write>,
) -> Result<Reply<Recorded>> {
    check_other(&caller, &name, "release")?;
    let writing = Writing::new(&api, &caller, request.key, &("release", &name))?;
    let release = |node: &Node| match node.register().user(&name) {
        Some(user) => Ok(Fact::Tie { name: user.name.clone(), subject: None }),
        None => Err(Failure::new(Code::NotFound, format!("nobody has signed in as {name:?}"))),
    };
    api.core.peek(release)?;
    let (until_ms, authors) = tokens::latest_issue(&api, &caller, &name, None).await?;
    // A retry must spare the name's next bearer.
    let until_ms = match api.core.peek(|node| node.register().entry(writing.id)) {
        Some(first) => first.time_ms,
        None => until_ms.max(api.core.now().unix_ms),
    };
    api.core.peek(|node| writing.is_repeat(node))?;
    let wait = Duration::from_millis(wait_ms(request.wait_ms));
    // Both take effect in one turn, so that no sign-in comes between them.
    let ((is_revoked, unaware), (is_released, mut unconfirmed)) = try_join(
        tokens::save(&api, &caller, Revocation::of_name(&name, until_ms), wait),
        writing.write(request.wait_ms, |node| Ok(vec![release(node)?])),
    )
    .await?;
    unconfirmed.extend(unaware);
    unconfirmed.sort();
    unconfirmed.dedup();
    let saved = is_revoked && is_released;
    Reply::written(saved, Recorded { authors, saved, unconfirmed })
}
