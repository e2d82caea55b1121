//! A client's own writes, which it names with `after` so that no peer answers it without them.
//!
//! A reply's `version` will not do for that. An edit's has only its base and itself, a repeated call's is an old one, and a
//! revert's may have others' unsaved changes. Versions are opaque to clients, so the peer joins them.

use std::sync::{Arc, Mutex, PoisonError};

use http::HeaderValue;
use retract_api::headers;
use retract_text::{ChangeId, Document, Head, Version};

use super::extract::parse_version;
use super::failure::Result;
use super::message::Response;

/// Edits that name one base do not build on each other, so each adds a head. Past so many, a write joins them.
pub const MOST_HEADS: usize = 32;

pub fn parse_after(text: &str) -> Result<Version> {
    let versions = text.split(',').map(|version| parse_version("after", version)).collect::<Result<Vec<_>>>()?;
    Ok(versions.iter().flat_map(Version::heads).copied().collect())
}

/// A request's `after` with the changes that it has saved, if any.
#[derive(Clone, Default)]
pub struct NextAfter(Arc<Mutex<Option<Version>>>);

impl NextAfter {
    /// It leaves out what the change builds on, if the document is still in memory to tell.
    pub fn note(&self, document: Option<&Document>, after: &Version, saved: ChangeId) {
        let (mut next, own) = (self.0.lock().unwrap_or_else(PoisonError::into_inner), Version::from(saved));
        let is_ancestor = |head: Head| document.is_some_and(|it| it.includes(&own, &vec![head].into()) == Ok(true));
        let others = next.as_ref().unwrap_or(after).heads().iter().copied().filter(|head| !is_ancestor(*head));
        *next = Some(others.chain([saved.head()]).collect());
    }

    pub fn text(&self) -> Option<String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).as_ref().map(Version::to_string)
    }

    pub fn add_to(&self, response: &mut Response) {
        if let Some(next) = self.text() {
            let value = HeaderValue::try_from(next).expect("a version is URL-safe");
            response.headers_mut().insert(headers::AFTER, value);
        }
    }
}
