//! Running a firm: matters, filing, users and their agents. `retract_sync::Register` has the rules by which these merge.

pub(super) mod agents;
pub(super) mod filing;
pub(super) mod matters;
mod signing_in;
pub(super) mod users;

use std::time::Duration;

use retract_api::{Code, Recorded};
use retract_sync::{EntryId, Fact, MatterId, Node, Query};
use serde::Serialize;

pub use self::signing_in::Identity;
pub(super) use self::signing_in::sign_in;
use crate::cluster::survey;
use crate::extract::{Caller, Reply, check_name, parse_matter, to_json, wait_ms};
use crate::failure::{Failure, Result};
use crate::{Api, relay, tokens};

/// Once an entry is saved, servers that answer but have yet to store it get this long. So does this one, for a matter that another has.
const STRAGGLERS: Duration = Duration::from_secs(2);

/// One request's write to the register.
struct Writing<'a> {
    api: &'a Api,
    caller: &'a Caller,
    id: EntryId,
    request: u64,
}

impl<'a> Writing<'a> {
    /// `content` is all that a retry must keep the same.
    fn new(api: &'a Api, caller: &'a Caller, key: Option<String>, content: &impl Serialize) -> Result<Self> {
        let key = key.unwrap_or_else(|| relay::new_key(api));
        check_name("key", &key)?;
        let request = u64::from_le_bytes(*blake3::hash(&to_json(content)).as_bytes().first_chunk().expect("32 bytes"));
        Ok(Self { api, caller, id: EntryId::for_key(caller.author(), &key), request })
    }

    fn is_repeat(&self, node: &Node) -> Result<bool> {
        match node.register().entry(self.id) {
            Some(first) if first.request != self.request => Err(retract_text::Error::KeyReused.into()),
            first => Ok(first.is_some()),
        }
    }

    /// Gives whether two machines have it, and those that have not confirmed. `facts` may refuse, and is not run for a retry.
    async fn write(
        &self,
        wait: Option<u64>,
        facts: impl FnOnce(&Node) -> Result<Vec<Fact>>,
    ) -> Result<(bool, Vec<String>)> {
        let Self { api, caller, id, request } = *self;
        api.core.with(|node, now| {
            api.core.recheck_on(node, now, &caller.0)?;
            if !self.is_repeat(node)? {
                let facts = facts(node)?;
                let token = caller.0.token_id().map(|token| (caller.0.kind.into(), token));
                node.record(now, (id, request), (caller.author(), token), facts)?;
            }
            Ok::<_, Failure>(())
        })?;
        tokens::await_stored(api, caller, id.receipt(), (Duration::from_millis(wait_ms(wait)), STRAGGLERS)).await
    }

    /// The same for a fact about one author. That is in force before the cluster is asked how they spell their name.
    async fn write_about(
        &self,
        author: &str,
        wait: Option<u64>,
        fact: impl FnOnce(&Node) -> Result<Fact>,
    ) -> Result<Reply<Recorded>> {
        let (saved, unconfirmed) = self.write(wait, |node| Ok(vec![fact(node)?])).await?;
        let known = survey(self.api, self.caller, Query::Authors(vec![author.to_owned()])).await?;
        Reply::written(saved, Recorded { authors: known.authors.into_keys().collect(), saved, unconfirmed })
    }
}

/// The matter that a request names, once this server has heard of it. It does not exist only if every server says so.
pub(super) async fn find_matter(api: &Api, caller: &Caller, name: &str) -> Result<MatterId> {
    let matter = parse_matter(name)?;
    let is_known = |node: &Node| node.register().matter(matter).is_some();
    if api.core.profile().owner.is_some() || api.core.peek(is_known) {
        return Ok(matter);
    }
    api.core.peek(Node::check_has_register)?;
    let answers = survey(api, caller, Query::Revocation(matter.receipt())).await?;
    let patience = if answers.holders.is_empty() { Duration::ZERO } else { STRAGGLERS };
    let is_nowhere = answers.silent.is_empty() && answers.holders.is_empty() && !api.core.peek(Node::is_gathering);
    match api.core.until(patience, |node, _| is_known(node)).await {
        Some(()) => Ok(matter),
        None if is_nowhere => Err(Failure::new(Code::NotFound, "no such matter")),
        None => Err(retract_sync::Denial::UnknownMatter.into()),
    }
}
