//! The tokens that people make for their own agents, so that nobody needs the cluster's key for that.

use std::cmp::Reverse;

use retract_api::{self as api, Code, CreateToken, TokenCreated, TokenList};
use retract_sync::{AgentToken, Deed, Fact, Node};

use super::{Writing, find_matter, matters};
use crate::access::{Claims, Kind, Source};
use crate::extract::{Body, Caller, Reply};
use crate::failure::{Failure, Result};
use crate::{Api, rights};

const HOUR_MS: f64 = 3_600_000.0;
/// An agent has to work overnight.
const USUAL_HOURS: f64 = 24.0;
const MOST_HOURS: f64 = 30.0 * 24.0;
/// That one person has, and that still work.
const MOST_TOKENS: usize = 200;
const NAME_CHARS: usize = 100;
/// Comes between an agent's name and its maker's.
const FOR: &str = " (for ";

/// Whose agent an author says that it is.
pub(super) fn person_in(author: &str) -> Option<&str> {
    author.strip_suffix(')')?.split_once(FOR).map(|(_, person)| person)
}

/// Whether other people's screens and logs can show a name that its bearer chose, and take it for nobody else's agent.
pub(super) fn is_plain_name(name: &str) -> bool {
    (1..=NAME_CHARS).contains(&name.chars().count()) && !name.contains(char::is_control) && !name.contains(FOR)
}

/// The token that an agent's cannot outlast. One from sign-in is only a session, and an agent has to work overnight.
fn parent_of(maker: &Caller) -> Option<&Claims> {
    maker.0.source.is_none().then_some(&*maker.0)
}

fn claims_of(token: &AgentToken, maker: &Caller) -> Claims {
    let AgentToken { id, author, issued_ms, expires_ms, matter } = token.clone();
    let (works_for, source) = (Some(maker.author().to_owned()), Some(Source::Person));
    let (kind, reviewer) = (Kind::Agent, false);
    let (parent, maker) = (parent_of(maker).map(|it| it.id.clone()), Claims::clone(&maker.0));
    Claims { id, author, kind, issued_ms, expires_ms, matter, works_for, source, reviewer, parent, ..maker }
}

/// Newest first.
fn working(api: &Api, node: &Node, maker: &Caller) -> Vec<AgentToken> {
    let now_ms = api.core.now().unix_ms;
    let works = |token: &&AgentToken| api.core.gate().recheck(&claims_of(token, maker), now_ms).is_ok();
    let unexpired = node.register().tokens_of(maker.author()).iter().filter(|token| token.expires_ms > now_ms);
    let mut tokens = Vec::from_iter(unexpired.filter(works).cloned());
    tokens.sort_by(|one, other| one.id.cmp(&other.id));
    tokens.dedup_by(|one, other| one.id == other.id);
    tokens.sort_by_key(|token| Reverse(token.issued_ms));
    tokens
}

pub async fn create(api: Api, caller: Caller, Body(request): Body<CreateToken>) -> Result<Reply<TokenCreated>> {
    rights::require_person(&caller, "make a token")?;
    caller.require_writer()?;
    let (name, hours) = (request.name.trim(), request.hours.unwrap_or(USUAL_HOURS));
    if !is_plain_name(name) {
        return Err(Failure::bad(format!("`name` is one line of 1 to {NAME_CHARS} characters, without `(for`")));
    }
    if !(hours > 0.0 && hours <= MOST_HOURS) {
        return Err(Failure::bad(format!("`hours` must be above 0, and at most {MOST_HOURS}")));
    }
    let matter = match &request.matter {
        Some(name) => Some(find_matter(&api, &caller, name).await?),
        None => caller.0.matter,
    };
    let writing = Writing::new(&api, &caller, request.key, &("token", name, hours, matter))?;
    let facts = |node: &Node| {
        matter.map(|matter| matters::require(node, &caller, matter, Deed::Read)).transpose()?;
        if working(&api, node, &caller).len() >= MOST_TOKENS {
            return Err(Failure::new(Code::Conflict, format!("you have {MOST_TOKENS} tokens for agents; revoke one")));
        }
        // A revocation of the maker's name that spares their token spares this one.
        let (author, issued_ms) =
            (format!("{name}{FOR}{})", caller.author()), api.core.now().unix_ms.max(caller.0.issued_ms));
        let id = Claims::issue(&author, Kind::Agent, issued_ms, writing.id.bits()).working_for(caller.author()).id;
        let latest_ms = parent_of(&caller).map_or(u64::MAX, |it| it.expires_ms);
        let expires_ms = latest_ms.min(issued_ms + (hours * HOUR_MS) as u64);
        Ok(vec![Fact::Token(AgentToken { id, author, issued_ms, expires_ms, matter })])
    };
    let (saved, unconfirmed) = writing.write(request.wait_ms, facts).await?;
    let first = api.core.peek(|node| node.register().entry(writing.id)).and_then(|mut entry| entry.facts.pop());
    let Some((Fact::Token(token), _)) = first else { return Err(retract_text::Error::KeyReused.into()) };
    let signed = api.core.gate().sign(&claims_of(&token, &caller)).expect("only a server writes to the register");
    let AgentToken { id, author, expires_ms, .. } = token;
    Reply::created(saved, TokenCreated { token: signed, token_id: id, author, expires_ms, saved, unconfirmed })
}

pub async fn list(api: Api, caller: Caller) -> Result<Reply<TokenList>> {
    rights::require_person(&caller, "list tokens")?;
    let view = |AgentToken { id, author, issued_ms, expires_ms, matter }| api::AgentToken {
        token_id: id,
        author,
        issued_ms,
        expires_ms,
        matter: matter.map(|matter| matter.to_string()),
    };
    Reply::ok(TokenList { tokens: api.core.peek(|node| working(&api, node, &caller)).into_iter().map(view).collect() })
}
