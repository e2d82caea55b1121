//! What the answers of the peers that a request is passed on to come to, and when to try the next.

use http::{Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use retract_api::{Code, ErrorReply};

use crate::message::{Response, payload};

/// Far more than any refusal for unavailability takes.
const REFUSAL_BYTES: usize = 256 << 10;

/// An extension on a request that another peer passed on. It must not be passed on again.
#[derive(Clone, Copy, Debug)]
pub struct Forwarded;

/// Whether a request may go to a second peer when the first one dies without answering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// A read, or a write that takes effect once wherever it is repeated.
    Safe,
    Never,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForwardError {
    #[error("no peer that holds this document can be reached")]
    Unreachable,
    #[error(
        "the peer that holds this document failed or stopped answering, and the write may or may not have taken effect"
    )]
    OutcomeUnknown,
}

/// What came of sending a request to one peer.
pub enum Attempt {
    Answered(Response),
    /// The peer died or went silent, and may have got the request.
    Unanswered,
    Unsent,
}

/// One request on its way round the candidates.
///
/// If all decline, the most telling refusal is the reply. But a refusal promises that nothing took effect, so none is
/// passed on once a write may have reached a peer that did not say what became of it.
pub struct Forwarding {
    is_write: bool,
    repeat: Repeat,
    in_doubt: bool,
    reply: Option<Response>,
}

impl Forwarding {
    pub fn new(method: &Method, repeat: Repeat) -> Self {
        Self { is_write: method != Method::GET, repeat, in_doubt: false, reply: None }
    }

    /// Says whether another peer should be tried.
    pub async fn goes_on_after(&mut self, attempt: Attempt) -> bool {
        let (refusal, maybe_done) = match attempt {
            Attempt::Unanswered => (None, true),
            Attempt::Unsent => (None, false),
            Attempt::Answered(reply) if reply.status() == StatusCode::MISDIRECTED_REQUEST => (Some(reply), false),
            Attempt::Answered(reply) if reply.status() == StatusCode::SERVICE_UNAVAILABLE => {
                let (refusal, code) = unavailable(reply).await;
                // The others may be out of this peer's reach too, and trying them would put the write in doubt.
                if code == Some(Code::CutOff) && !self.in_doubt {
                    self.reply = None;
                    return false;
                }
                // A peer whose disk fails or stalls may already have sent the change to the others.
                (refusal, !matches!(code, Some(Code::CatchingUp | Code::CutOff)))
            }
            Attempt::Answered(reply) => {
                self.in_doubt &= !reply.status().is_success();
                self.reply = Some(reply);
                return false;
            }
        };
        self.in_doubt |= maybe_done && self.is_write;
        // "Catching up" tells the client more than "not here".
        if let Some(refusal) = refusal.filter(|refusal| self.reply.is_none() || refusal.status().is_server_error()) {
            self.reply = Some(refusal);
        }
        !self.in_doubt || self.repeat == Repeat::Safe
    }

    pub fn end(self) -> Result<Response, ForwardError> {
        if self.in_doubt { Err(ForwardError::OutcomeUnknown) } else { self.reply.ok_or(ForwardError::Unreachable) }
    }
}

/// The refusal, and its code.
async fn unavailable(reply: Response) -> (Option<Response>, Option<Code>) {
    let (parts, body) = reply.into_parts();
    let Ok(body) = Limited::new(body, REFUSAL_BYTES).boxed_unsync().collect().await else { return (None, None) };
    let body = body.to_bytes();
    let code = serde_json::from_slice(&body).ok().map(|reply: ErrorReply| reply.error.code);
    (Some(Response::from_parts(parts, payload(body))), code)
}
