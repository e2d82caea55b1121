//! Batches of messages, which MCP 2025-03-26 has and the library lacks. It gets them one by one.

use serde::de::IgnoredAny;
use serde_json::Value;

const MOST_MESSAGES: usize = 1_000;

/// The messages of a batch. An array that is empty or too long is none, and is refused like any other value.
pub fn parts(json: &[u8]) -> Option<Vec<Value>> {
    let count = serde_json::from_slice::<Vec<IgnoredAny>>(json).ok()?.len();
    (1..=MOST_MESSAGES).contains(&count).then(|| serde_json::from_slice(json).ok())?
}

/// The batches on one stream whose replies are being gathered.
#[derive(Default)]
pub struct Batches(Vec<Batch>);

struct Batch {
    /// The IDs of its unanswered requests.
    awaited: Vec<Value>,
    replies: Vec<Value>,
}

impl Batches {
    pub fn begin(&mut self, messages: &[Value], refusals: Vec<Value>) {
        let requests = messages.iter().filter(|it| it.get("method").is_some());
        self.0.push(Batch { awaited: requests.filter_map(|it| it.get("id")).cloned().collect(), replies: refusals });
    }

    /// Notes a message for the library. A request that is cancelled gets no reply.
    pub fn note(&mut self, line: &[u8]) {
        if let Some(message) = self.parse(line).filter(|it| it["method"] == "notifications/cancelled") {
            self.end(&message["params"]["requestId"]);
        }
    }

    /// Keeps a line of the library's if it is a reply within a batch, and says so.
    pub fn keep(&mut self, line: &[u8]) -> bool {
        let reply = self.parse(line).filter(|it| it.get("method").is_none());
        reply.and_then(|reply| self.end(&reply["id"]).map(|batch| batch.replies.push(reply))).is_some()
    }

    /// The answers that are complete.
    pub fn take_answers(&mut self) -> Vec<Vec<u8>> {
        let ended = self.0.extract_if(.., |batch| batch.awaited.is_empty()).filter(|batch| !batch.replies.is_empty());
        ended.map(|batch| Value::from(batch.replies).to_string().into()).collect()
    }

    fn parse(&self, line: &[u8]) -> Option<Value> {
        self.0.first().and_then(|_| serde_json::from_slice(line).ok())
    }

    fn end(&mut self, id: &Value) -> Option<&mut Batch> {
        let batch = self.0.iter_mut().find(|batch| batch.awaited.contains(id))?;
        batch.awaited.retain(|awaited| awaited != id);
        Some(batch)
    }
}
