//! Turns every kind of refusal into the API's one form of error.

use http::{HeaderValue, StatusCode, header};
use retract_api::{Code, Error, ErrorReply};
use retract_sync::Denial;

use super::extract::Reply;
use super::message::{IntoResponse, Response};
use crate::ForwardError;
use crate::access::Denied;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// Boxed, so that results stay small on the paths that succeed.
#[derive(Clone, Debug)]
pub struct Failure(pub Box<Error>);

impl Failure {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self(Box::new(Error::new(code, message)))
    }

    pub fn bad(message: impl Into<String>) -> Self {
        Self::new(Code::BadRequest, message)
    }

    pub fn with(mut self, add_details: impl FnOnce(&mut Error)) -> Self {
        add_details(&mut self.0);
        self
    }

    pub fn code(&self) -> Code {
        self.0.code
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.code().status()).expect("every code has a valid status");
        let retry_after_s = self.0.retry_after_ms.map(|ms| ms.div_ceil(1_000));
        let mut response = Reply(status, ErrorReply { error: *self.0 }).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some(seconds) = retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        response
    }
}

impl From<retract_text::Error> for Failure {
    fn from(error: retract_text::Error) -> Self {
        use retract_text::Error as Text;
        let (code, edit) = match error {
            // The request is sound, and a replica that has been upgraded can serve it.
            Text::NeedsUpgrade => (Code::Unavailable, None),
            Text::Lengthy => (Code::Unavailable, None),
            Text::Malformed(_) | Text::BadSelection(_) => (Code::BadRequest, None),
            Text::OutOfRange { edit, .. } | Text::SplitsCharacter { edit } | Text::MovedIntoItself { edit } => {
                (Code::BadRequest, Some(edit as u32))
            }
            Text::Missing(_) | Text::OtherRules(_) => (Code::MissingChanges, None),
            Text::UnknownRun(_) => (Code::NotFound, None),
            Text::RunClosed(_) => (Code::RunClosed, None),
            Text::RunReverted(_) => (Code::RunReverted, None),
            Text::KeyReused => (Code::KeyReused, None),
            Text::TooLarge(_) => (Code::TooLarge, None),
        };
        Self::new(code, error.to_string()).with(|details| details.edit = edit)
    }
}

impl From<retract_sync::Error> for Failure {
    fn from(error: retract_sync::Error) -> Self {
        use retract_sync::Error as Sync;
        let code = match error {
            Sync::Text(error) => return error.into(),
            Sync::CutOff { has_plan } => {
                let advice =
                    "send it to another peer with `?resent=true`, or here with `?alone=true` if no other has taken it";
                return Self::new(Code::CutOff, format!("{error}; {advice}"))
                    .with(|it| it.pending = has_plan.then_some(true));
            }
            Sync::TooManyQuestions => {
                return Self::new(Code::RateLimited, error.to_string()).with(|it| it.retry_after_ms = Some(500));
            }
            Sync::NoSuchDocument | Sync::NothingSelected => Code::NotFound,
            Sync::CatchingUp => Code::CatchingUp,
            Sync::MissingChanges(_) => Code::MissingChanges,
            Sync::NotYourRun(_) => Code::Forbidden,
            Sync::NotOpen | Sync::Undecided | Sync::DiskFailed(_) | Sync::Busy(_) => Code::Unavailable,
            Sync::Panicked => Code::Internal,
            Sync::Refused(_) => Code::Conflict,
        };
        Self::new(code, error.to_string())
    }
}

impl From<Denial> for Failure {
    fn from(denial: Denial) -> Self {
        let code = match denial {
            Denial::Limited | Denial::ShutOut | Denial::ReadOnly | Denial::Agent | Denial::Role => Code::Forbidden,
            Denial::Trashed => Code::Trashed,
            Denial::UnknownMatter | Denial::Behind => Code::CatchingUp,
            Denial::NoCopy => Code::Unavailable,
        };
        Self::new(code, denial.to_string())
    }
}

impl From<Denied> for Failure {
    fn from(denied: Denied) -> Self {
        Self::new(Code::Unauthorized, denied.to_string())
    }
}

impl From<ForwardError> for Failure {
    fn from(error: ForwardError) -> Self {
        Self::new(Code::Unavailable, error.to_string())
    }
}
