//! Why a call failed.

use std::time::Duration;

use retract_api as api;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A peer's answer. After a code with a 4xx status, that attempt changed nothing.
    #[error(transparent)]
    Peer(Box<api::Error>),
    /// No answer came. If `sent`, a write may have taken effect all the same: send it again with the same key.
    #[error("no answer from {url}: {cause}{}", if *.sent { "; it may have taken the request" } else { "" })]
    Unreachable { url: String, cause: String, sent: bool },
    /// The URL or the token cannot be used, or what answers there is not a peer.
    #[error("{0}")]
    Invalid(String),
    /// How the last attempt at a write ended, where the answer to an earlier one was lost.
    #[error("{0}; an earlier attempt may have taken effect")]
    Uncertain(Box<Self>),
}

impl Error {
    /// The code of a peer's answer.
    pub fn code(&self) -> Option<api::Code> {
        match self {
            Self::Peer(error) => Some(error.code),
            Self::Uncertain(last) => last.code(),
            _ => None,
        }
    }

    /// Whether the same request may succeed a moment later or on another peer.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Peer(error) => error.code == api::Code::RateLimited || error.code.status() >= 500,
            Self::Unreachable { .. } => true,
            Self::Uncertain(last) => last.is_transient(),
            Self::Invalid(_) => false,
        }
    }

    /// Whether a peer has answered that it lacks a version, a run or the whole document.
    pub(crate) fn is_lacking(&self) -> bool {
        matches!(self.code(), Some(api::Code::MissingChanges | api::Code::NotFound))
    }

    /// How long a peer has asked the client to wait.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Peer(error) => error.retry_after_ms.map(|ms| Duration::from_millis(ms.into())),
            Self::Uncertain(last) => last.retry_after(),
            _ => None,
        }
    }

    /// Whether the request may have taken effect in spite of this error.
    pub fn is_uncertain(&self) -> bool {
        match self {
            Self::Peer(error) => matches!(error.code, api::Code::Unavailable | api::Code::CutOff | api::Code::Internal),
            Self::Unreachable { sent, .. } => *sent,
            Self::Invalid(_) => false,
            Self::Uncertain(_) => true,
        }
    }

    /// Whether a peer has refused a write after hearing from all that may have its key. It checks the caller before that.
    pub(crate) fn rules_out_earlier_tries(&self) -> bool {
        !self.is_transient()
            && !matches!(self.code(), Some(api::Code::Unauthorized | api::Code::Forbidden | api::Code::NotFound))
            && matches!(self, Self::Peer(error) if error.uncertain.is_none())
    }

    /// Whether it is a refusal by a peer that may lack saved work.
    pub(crate) fn is_from_cut_off_peer(&self) -> bool {
        matches!(self, Self::Peer(error) if error.unreachable.len() > 1)
    }

    /// This error after an attempt that may have taken effect.
    pub(crate) fn in_doubt(self) -> Self {
        match self {
            Self::Unreachable { url, cause, .. } => Self::Unreachable { url, cause, sent: true },
            Self::Uncertain(_) => self,
            last => Self::Uncertain(Box::new(last)),
        }
    }

    /// Names the innermost cause, since the outer ones only say that a request failed.
    pub(crate) fn lost(url: &str, error: &(dyn std::error::Error + 'static)) -> Self {
        let sent = !error.downcast_ref().is_some_and(reqwest::Error::is_connect);
        let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
        Self::Unreachable { url: url.into(), cause: cause.to_string(), sent }
    }

    /// As a peer refuses a live edit that builds on an adjusted one.
    pub(crate) fn adjusted() -> Self {
        let message =
            "this writer's text has others' changes in it; read the text again before you send offsets into it";
        api::Error::new(api::Code::Conflict, message).into()
    }

    pub(crate) fn restyled() -> Self {
        let message =
            "this writer's words took the document's style; read the text again before you send offsets into it";
        api::Error::new(api::Code::Conflict, message).into()
    }

    pub(crate) fn silent(url: &str) -> Self {
        Self::Unreachable { url: url.into(), cause: "it has gone silent".into(), sent: true }
    }
}

impl From<api::Error> for Error {
    fn from(error: api::Error) -> Self {
        Self::Peer(Box::new(error))
    }
}
