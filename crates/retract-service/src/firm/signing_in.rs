//! Turns the word of the firm's provider into a token. The first sign-in ties a name to the provider's subject.

use std::time::Duration;

use http::HeaderMap;
use retract_api::Code;
use retract_sync::{Fact, GROUP, Node, fold_name};

use super::{STRAGGLERS, Writing, agents};
use crate::access::{Claims, Denied, Kind, Source};
use crate::access_log::Visit;
use crate::extract::Caller;
use crate::failure::{Failure, Result};
use crate::{Api, tokens};

/// Groups of more bytes would make a token that proxies refuse. It then gets only those that some matter has.
const GROUP_BYTES: usize = 3 << 10;
/// Past this, not even a peer could take the code that carries it.
const MOST_GROUP_BYTES: usize = 16 << 10;

/// What the provider has said of someone.
pub struct Identity {
    /// Names the provider too, and never changes.
    pub subject: String,
    pub name: String,
    pub groups: Vec<String>,
    pub is_admin: bool,
    /// How long their token lasts.
    pub life: Duration,
}

fn refusal(message: String) -> Failure {
    Failure::new(Code::Forbidden, message)
}

/// The name that the subject signs in under, and whether it is tied to them already. They keep it if the provider renames them.
fn name_of(node: &Node, Identity { subject, name, .. }: &Identity) -> Result<(String, bool)> {
    let (register, name) = (node.register(), name.trim());
    let user = match register.users_of(subject)[..] {
        [] if !agents::is_plain_name(name) || fold_name(name).starts_with(GROUP) => {
            return Err(refusal(format!("your provider calls you {name:.100?}, which cannot be an author's name")));
        }
        [] => register.user(name),
        [user] => Some(user),
        [one, other, ..] => {
            let (one, other) = (&one.name, &other.name);
            return Err(refusal(format!("you have signed in as both {one} and {other}; ask an admin to release one")));
        }
    };
    let Some(user) = user else { return Ok((name.to_owned(), false)) };
    if user.is_disabled() {
        return Err(refusal(Denied::Disabled.to_string()));
    }
    match Vec::from_iter(user.subjects())[..] {
        [] => Ok((name.to_owned(), false)),
        [tied] if tied == subject => Ok((user.name.clone(), true)),
        _ => Err(refusal(format!("another account has signed in as {}; ask an admin to release the name", user.name))),
    }
}

fn groups_that_fit(node: &Node, mut groups: Vec<String>) -> Result<Vec<String>> {
    let bytes = |groups: &[String]| groups.iter().map(String::len).sum::<usize>() + 3 * groups.len();
    if bytes(&groups) > GROUP_BYTES {
        groups.retain(|group| node.register().has_listed(&format!("{GROUP}{group}")));
    }
    if bytes(&groups) > MOST_GROUP_BYTES {
        return Err(refusal("you are in too many groups for one token; have the provider send fewer".into()));
    }
    Ok(groups)
}

async fn admit(api: &Api, identity: &Identity, claims: &mut Claims) -> Result<()> {
    api.core.await_briefing().await?;
    let facts = api.core.peek(|node| {
        node.check_has_register()?;
        let (name, is_tied) = name_of(node, identity)?;
        (claims.author, claims.groups) = (name, groups_that_fit(node, identity.groups.clone())?);
        let (name, groups) = (claims.author.clone(), claims.groups.clone());
        let tie = (!is_tied).then(|| Fact::Tie { name: name.clone(), subject: Some(identity.subject.clone()) });
        let is_news = !node.register().has_signed_in_with(&name, &groups);
        let groups = is_news.then_some(Fact::Groups { name, groups, at_sign_in: true });
        Ok::<_, Failure>(Vec::from_iter(tie.into_iter().chain(groups)))
    })?;
    let caller = Caller::new(claims.clone().into());
    if !facts.is_empty() {
        Writing::new(api, &caller, None, &())?.write(None, |node| name_of(node, identity).map(|_| facts)).await?;
    }
    // After the tie, so that an account which this disables cannot go on to a third name.
    for bar in api.core.with(|node, now| node.carry_bars(now, &identity.subject, &claims.author))? {
        tokens::await_stored(api, &caller, bar.receipt(), (tokens::STORE_WITHIN, STRAGGLERS)).await?;
    }
    // Another server may have given the name away meanwhile.
    api.core.peek(|node| name_of(node, identity))?;
    api.core.recheck(claims)
}

pub async fn sign_in(api: &Api, identity: Result<Identity>, headers: &HeaderMap) -> Result<Claims> {
    let visit = Visit::new("signIn", headers);
    let identity = identity.inspect_err(|failure| visit.log(&api.core, failure.code().status(), None))?;
    let (kind, now_ms) = (if identity.is_admin { Kind::Admin } else { Kind::Person }, api.core.now().unix_ms);
    let name = String::from_iter(identity.name.chars().take(retract_api::limits::NAME_CHARS));
    let mut claims = Claims::issue(&name, kind, now_ms, u128::from_le_bytes(api.core.random()) as u64);
    (claims.expires_ms, claims.source) = (now_ms + identity.life.as_millis() as u64, Some(Source::SignIn));
    let admitted = admit(api, &identity, &mut claims).await;
    let status = admitted.as_ref().map_or_else(|failure| failure.code().status(), |()| 200);
    visit.log(&api.core, status, Some(&claims));
    admitted.map(|()| claims)
}
