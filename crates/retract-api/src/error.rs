//! How a call fails.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::common::is_default;
use crate::{Excerpt, Signed};

/// The body of every reply with a 4xx or 5xx status.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorReply {
    pub error: Error,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Error {
    pub code: Code,
    /// What went wrong and what to do about it, for a person or an agent to read.
    pub message: String,
    /// Which of the request's edits failed, from 0.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub edit: Option<u32>,
    /// For `ambiguous`, the candidates. For `no_match`, the nearest passages as they are now.
    #[serde(default, skip_serializing_if = "is_default")]
    pub passages: Vec<Excerpt>,
    /// For an `ambiguous` revert by clause, the IDs of the run's passages in that clause.
    #[serde(default, skip_serializing_if = "is_default")]
    pub selected: Vec<String>,
    /// For the same, the IDs of its passages elsewhere that may be the other half of a moved line.
    #[serde(default, skip_serializing_if = "is_default")]
    pub related: Vec<String>,
    /// The version that `passages` are from, to use as the next `base`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub version: Option<String>,
    /// For `run_reverted` and `taken_back`, who took the work back and why.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub reverted_by: Option<Box<Signed>>,
    /// For `rate_limited`, when to try again.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub retry_after_ms: Option<u32>,
    /// For `cut_off`: this peer has stored the write, and makes it at the heal unless another peer has made it by then.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub pending: Option<bool>,
    /// The ID of the peer that answers: for `cut_off`, or for an `unavailable` that turns away another peer's `alone`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub peer: Option<String>,
    /// For a keyed write's 404 or 409: the holders that this peer has not heard, which may have that key.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unreachable: Vec<String>,
    /// The write was `resent`, and some are `unreachable`. This try wrote nothing, but an earlier one may take effect.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub uncertain: Option<bool>,
    /// For `unsupported_file`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<Unsupported>,
    /// For `unknown_base`: the original, and each version that was sent or received.
    #[serde(default, skip_serializing_if = "is_default")]
    pub candidates: Vec<crate::NamedVersion>,
}

/// What is wrong with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unsupported {
    Doc,
    Encrypted,
    Macros,
    Strict,
    NotWord,
    Damaged,
}

/// Why a call failed. After a 4xx nothing was written. After a 5xx a write may have taken effect: retry by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// 400: the request is malformed.
    BadRequest,
    /// 401: the token is missing, forged, expired or revoked.
    Unauthorized,
    /// 403: this author or token may not do that.
    Forbidden,
    /// 404: no such route, document, run, revert, clause or place.
    NotFound,
    /// 405.
    MethodNotAllowed,
    /// 409: the quote is not in the text, or someone has changed that passage since `base`.
    NoMatch,
    /// 409: the quote or the clause's name matches more than once.
    Ambiguous,
    /// 409.
    RunClosed,
    /// 409.
    RunReverted,
    /// 409: a person has taken back this very change at this place.
    TakenBack,
    /// 409: this peer could not get a change that the request names, or learn where a run ends, in time.
    MissingChanges,
    /// 409: this key was used for a different request.
    KeyReused,
    /// 409: the request is well formed, but cannot be done as things stand.
    Conflict,
    /// 409: a Word document has no way to say this edit, or forbids it.
    ReadOnly,
    /// 409: it is not clear which version a returned file was made from.
    UnknownBase,
    /// 409: the document is in the trash.
    Trashed,
    /// 413: past one of the stated limits.
    TooLarge,
    /// 415: the file is no Word document that can be read.
    UnsupportedFile,
    /// 429.
    RateLimited,
    /// 503: this peer has just started and may hold an old copy.
    CatchingUp,
    /// 503: too few holders are in reach to agree on a keyed write. Try another peer with `resent`, or this one with `alone`.
    CutOff,
    /// 503: no replica could be reached, or this peer cannot write to its disk.
    Unavailable,
    /// 500, and any code that is newer than this client.
    #[serde(other)]
    Internal,
}

impl Code {
    /// The HTTP status that goes with this code.
    pub fn status(self) -> u16 {
        match self {
            Self::BadRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::NoMatch
            | Self::Ambiguous
            | Self::RunClosed
            | Self::RunReverted
            | Self::TakenBack
            | Self::MissingChanges
            | Self::KeyReused
            | Self::ReadOnly
            | Self::UnknownBase
            | Self::Trashed
            | Self::Conflict => 409,
            Self::UnsupportedFile => 415,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::Internal => 500,
            Self::CatchingUp | Self::CutOff | Self::Unavailable => 503,
        }
    }
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            edit: None,
            passages: Vec::new(),
            selected: Vec::new(),
            related: Vec::new(),
            version: None,
            reverted_by: None,
            retry_after_ms: None,
            pending: None,
            peer: None,
            unreachable: Vec::new(),
            uncertain: None,
            reason: None,
            candidates: Vec::new(),
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Error {}
