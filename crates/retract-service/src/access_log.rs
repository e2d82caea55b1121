//! The access log: who was shown what on this peer, who was refused, and who changed rights. No line holds a document's text.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use http::HeaderMap;
use retract_api::headers;
use retract_sync::{DocId, MatterId, Node};
use serde::Serialize;

use crate::Core;
use crate::access::Claims;
use crate::extract::to_json;

/// Equal calls get one line in this time.
const REPEAT_MS: u64 = 60_000;
/// With more different calls than this in that time, some get a second line.
const MOST_REMEMBERED: usize = 100_000;

/// The status of a call whose caller did not wait for it, as nginx has it.
const HUNG_UP: u16 = 499;

/// One call, or one document that a call has shown words of.
#[derive(Clone)]
pub struct Visit {
    /// The call's name in the OpenAPI spec.
    pub action: &'static str,
    pub doc: Option<DocId>,
    /// If it is not the document's.
    pub matter: Option<MatterId>,
    pub address: Option<String>,
    /// Then it gets a line even if it is a repeat.
    pub changes_rights: bool,
}

impl Visit {
    pub fn new(action: &'static str, headers: &HeaderMap) -> Self {
        let address = headers.get(headers::ADDRESS).and_then(|value| value.to_str().ok()).map(str::to_owned);
        Self { action, doc: None, matter: None, address, changes_rights: false }
    }

    /// `claims` are those of the token that was shown, if it is one of this cluster's.
    pub fn log(&self, core: &Core, status: u16, claims: Option<&Claims>) {
        core.access_log().note(core, &core.peek(|node| self.filed(node)), status, claims.map(bearer));
    }

    /// With its document's matter.
    pub fn filed(&self, node: &Node) -> Self {
        let filed = || self.doc.and_then(|doc| node.summary(doc)?.filing.matters.first().copied());
        Self { matter: self.matter.or_else(filed), ..self.clone() }
    }
}

/// A write that is under way. Its task is dropped if the caller hangs up, and it may have taken effect by then.
pub struct Unanswered<'a> {
    core: &'a Core,
    call: Option<(Visit, Arc<Claims>)>,
}

impl<'a> Unanswered<'a> {
    pub fn new(core: &'a Core, visit: &Visit, claims: &Arc<Claims>) -> Self {
        Self { core, call: Some((core.peek(|node| visit.filed(node)), claims.clone())) }
    }

    pub fn answered(mut self) {
        self.call = None;
    }
}

impl Drop for Unanswered<'_> {
    /// Whoever drops it may hold the node.
    fn drop(&mut self) {
        if let Some((visit, claims)) = self.call.take().filter(|_| !std::thread::panicking()) {
            self.core.access_log().note(self.core, &visit, HUNG_UP, Some(bearer(&claims)));
        }
    }
}

fn bearer(claims: &Claims) -> (&str, Option<&str>, &str) {
    (&claims.author, claims.works_for.as_deref(), &claims.id)
}

#[derive(Serialize)]
struct Line<'a> {
    time_ms: u64,
    action: &'a str,
    status: u16,
    author: Option<&'a str>,
    #[serde(rename = "for")]
    works_for: Option<&'a str>,
    token_id: Option<&'a str>,
    doc: Option<String>,
    matter: Option<MatterId>,
    address: Option<&'a str>,
}

/// When each call last got a line, by the steady clock, and when those of before the last minute were last forgotten.
#[derive(Default)]
pub struct AccessLog(Mutex<(HashMap<[u8; 16], u64>, u64)>);

impl AccessLog {
    /// `bearer` is the author, whom they work for, and the token's ID.
    pub fn note(&self, core: &Core, visit: &Visit, status: u16, bearer: Option<(&str, Option<&str>, &str)>) {
        let mut line = Line {
            time_ms: 0,
            action: visit.action,
            status,
            author: bearer.map(|(author, ..)| author),
            works_for: bearer.and_then(|(_, works_for, _)| works_for),
            token_id: bearer.map(|(.., id)| id),
            // A stranger could otherwise fill the disk, by naming another each time.
            doc: bearer.and(visit.doc).map(|doc| doc.to_string()),
            matter: bearer.and(visit.matter),
            address: visit.address.as_deref(),
        };
        let now = core.now();
        if (visit.changes_rights && !(400..HUNG_UP).contains(&status)) || self.is_due(&to_json(&line), now.steady_ms) {
            line.time_ms = now.unix_ms;
            core.host().log_access(now.unix_ms, to_json(&line));
        }
    }

    fn is_due(&self, call: &[u8], now_ms: u64) -> bool {
        let (last, tidied_ms) = &mut *self.0.lock().expect("no holder of the lock panics");
        if now_ms >= *tidied_ms + REPEAT_MS || last.len() >= MOST_REMEMBERED {
            let is_full = last.len() >= MOST_REMEMBERED;
            last.retain(|_, logged_ms| !is_full && now_ms < *logged_ms + REPEAT_MS);
            *tidied_ms = now_ms;
        }
        let key = *blake3::hash(call).as_bytes().first_chunk().expect("a hash has 32 bytes");
        let is_due = last.get(&key).is_none_or(|logged_ms| now_ms >= logged_ms + REPEAT_MS);
        last.extend(is_due.then_some((key, now_ms)));
        is_due
    }
}
