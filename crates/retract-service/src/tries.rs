//! What a peer does about a keyed write's other tries, which it may not have heard of.

use bytes::Bytes;
use http::request::Parts;
use http::{Method, Request};
use retract_api::{Code, Read, Tries, headers};
use retract_sync::{DocId, Need, Node, PeerId};
use retract_text::{Key, KeyName};
use serde::Deserialize;

use super::cluster::peer_names;
use super::extract::Caller;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::message::Response;
use super::{Api, Repeat, relay};

/// How long the holders get to say whether they have a key.
const ASKING_MS: u64 = 2_000;

pub(super) fn key_in(caller: &Caller, body: &[u8]) -> Option<KeyName> {
    #[derive(Deserialize)]
    struct Keyed {
        key: String,
    }
    Some(Key::new(caller.author(), &serde_json::from_slice::<Keyed>(body).ok()?.key, &[]).name())
}

/// One try of a write to a document.
pub(super) struct Try {
    doc: DocId,
    tries: Tries,
    /// The only peer that may take it.
    vouched: Option<PeerId>,
    /// It is a revert, an undo or a settlement.
    is_step: bool,
    body: Bytes,
}

impl Try {
    pub fn of(parts: &Parts, body: &Bytes) -> Option<Self> {
        let (doc, call) = relay::split_path(parts.uri.path()).filter(|_| parts.method == Method::POST)?;
        let tries: Tries = serde_urlencoded::from_str(parts.uri.query().unwrap_or_default()).ok()?;
        let vouched = parts.headers.get(headers::ALONE_ON).filter(|_| tries.alone);
        Some(Self {
            doc: doc.ok()?,
            tries,
            vouched: vouched.and_then(|peer| peer.to_str().ok()?.parse().ok()),
            is_step: call.starts_with("reverts") || call.starts_with("places"),
            body: body.clone(),
        })
    }

    /// Behind one address for all peers, an `alone` can reach another than it was meant for.
    pub async fn pass_to_vouched(&self, api: &Api, parts: &Parts) -> Result<Option<Response>> {
        let me = api.core.profile().id;
        let Some(vouched) = self.vouched.filter(|peer| *peer != me) else { return Ok(None) };
        let request = Request::from_parts(parts.clone(), self.body.clone());
        let message = "this write was for another peer alone, which is out of reach; nothing was written here";
        let elsewhere = || Failure::new(Code::Unavailable, message).with(|it| it.peer = Some(me.to_string()));
        Box::pin(relay::forward(api, &[vouched], request, Repeat::Never)).await?.map(Some).ok_or_else(elsewhere)
    }

    /// Adds to a failure what its caller needs to know before it tries again.
    pub async fn qualify(&self, api: &Api, caller: &Caller, failure: Failure) -> Failure {
        match failure.code() {
            Code::CutOff => failure.with(|it| it.peer = Some(api.core.profile().id.to_string())),
            Code::KeyReused => failure,
            // The caller's rights are checked before its key.
            Code::Forbidden if self.tries.resent => failure.with(|it| it.uncertain = Some(true)),
            // Without a key, the trash refuses it before it can be told for a repeat.
            Code::Trashed if self.tries.resent && key_in(caller, &self.body).is_none() => {
                failure.with(|it| it.uncertain = Some(true))
            }
            code if matches!(code.status(), 404 | 409 | 413) => {
                self.doubt(api, caller, &failure).await.unwrap_or(failure)
            }
            _ => failure,
        }
    }

    /// A refusal that depends on the document speaks only for the holders that this peer has heard.
    async fn doubt(&self, api: &Api, caller: &Caller, refusal: &Failure) -> Option<Failure> {
        let (doc, Tries { resent, .. }) = (self.doc, self.tries);
        let key = key_in(caller, &self.body)?;
        // A laptop's callers go on while it is offline, and say so if they have tried elsewhere.
        (api.core.peek(|node| node.summary(doc).is_some()) && (resent || api.core.profile().owner.is_none()))
            .then_some(())?;
        let handle =
            Handle::open(api.clone(), caller.clone(), doc, &Read { stale: true, ..Read::default() }).await.ok()?;
        // The request was refused before its key was looked up, so that key is another request's.
        handle.read(|document| Ok(document.carrier_of(key).is_none())).await.ok()?.then_some(())?;
        let since = api.core.with(|node, _| node.moment());
        if resent {
            handle.request(Need::CaughtUp { doc }, ASKING_MS).await.ok();
        }
        let look = |node: &mut Node, now| {
            let away = node.replicas(now, doc).into_iter().filter(|it| !it.in_touch && !it.pinned);
            let silent = if resent { node.unheard(doc, since) } else { away.map(|it| it.peer).collect() };
            Ok((silent, node.read(now, doc, |document| document.carrier_of(key).is_some())?))
        };
        let (silent, is_written) = handle.with(look).await.ok()?;
        if is_written && resent {
            return Some(Failure::new(
                Code::Unavailable,
                "an earlier try has just arrived; send this again for its receipt",
            ));
        }
        let Failure(mut error) = refusal.clone();
        error.unreachable = peer_names(api, &silent);
        if resent && !silent.is_empty() {
            error.uncertain = Some(true);
            error.message +=
                &format!("; an earlier try may stand on {}, so its outcome is unknown", error.unreachable.join(" or "));
            // That code promises that a revert does nothing, then or later.
            if self.is_step && error.code == Code::MissingChanges {
                error.code = Code::Unavailable;
            }
        }
        Some(Failure(error))
    }
}
