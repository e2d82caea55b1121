//! Standard input and output, with an answer to every line. The MCP library drops a line that it cannot parse, and its
//! sender would wait for good.

use std::io::Result;

use rmcp::ErrorData;
use rmcp::model::ClientJsonRpcMessage;
use serde::Deserializer as _;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream, Stdout};
use tokio::sync::Mutex;

use super::batches::{self, Batches};

const PIPE_BYTES: usize = 64 << 10;
/// The most that the library reads in one line.
const LINE_BYTES: usize = rmcp::transport::async_rw::DEFAULT_MAX_LINE_LENGTH;

/// The library's end of a pipe, and the work of carrying lines through it, which ends when that end is dropped.
pub fn pipe() -> (DuplexStream, impl Future<Output = Result<()>>) {
    let (theirs, ours) = tokio::io::duplex(PIPE_BYTES);
    let carry = async {
        let ((replies, mut calls), output) = (tokio::io::split(ours), Mutex::new(tokio::io::stdout()));
        let batches = Mutex::new(Batches::default());
        let answer_batches = async || {
            for answer in batches.lock().await.take_answers() {
                write_line(&output, answer).await?;
            }
            Result::Ok(())
        };
        let inward = async {
            let mut input = BufReader::new(tokio::io::stdin());
            while let Some(line) = next_line(&mut input).await? {
                let lines = match batches::parts(json_of(&line)) {
                    Some(mut messages) => {
                        let (mut refusals, line_of) = (Vec::new(), |it: &Value| format!("{it}\n").into_bytes());
                        messages.retain(|it| refusal(&line_of(it)).map(|reply| refusals.push(reply)).is_none());
                        batches.lock().await.begin(&messages, refusals);
                        messages.iter().map(line_of).collect()
                    }
                    None => match refusal(&line) {
                        Some(reply) => write_line(&output, reply.to_string().into()).await.map(|()| Vec::new())?,
                        None => vec![line],
                    },
                };
                for line in lines {
                    batches.lock().await.note(&line);
                    calls.write_all(&line).await?;
                }
                answer_batches().await?;
            }
            calls.shutdown().await?;
            std::future::pending().await
        };
        let outward = async {
            let mut replies = BufReader::new(replies).split(b'\n');
            while let Some(reply) = replies.next_segment().await? {
                let is_kept = batches.lock().await.keep(&reply);
                if is_kept { answer_batches().await? } else { write_line(&output, reply).await? }
            }
            Ok(())
        };
        tokio::select! { ended = inward => ended, ended = outward => ended }
    };
    (theirs, carry)
}

/// With its line end. Of a line that is too long, only the start is kept.
async fn next_line(input: &mut (impl AsyncBufReadExt + Unpin)) -> Result<Option<Vec<u8>>> {
    let (mut line, most) = (Vec::new(), LINE_BYTES + 1);
    let mut read = input.take(most as u64).read_until(b'\n', &mut line).await?;
    let mut has_ended = line.ends_with(b"\n");
    while read == most && !has_ended {
        let mut rest = Vec::new();
        read = input.take(most as u64).read_until(b'\n', &mut rest).await?;
        has_ended = rest.ends_with(b"\n");
    }
    Ok(Some(line).filter(|line| !line.is_empty()))
}

async fn write_line(output: &Mutex<Stdout>, mut line: Vec<u8>) -> Result<()> {
    line.push(b'\n');
    let mut output = output.lock().await;
    output.write_all(&line).await?;
    output.flush().await
}

fn json_of(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii()
}

/// The answer to a line that the library would drop, or answer without its ID.
fn refusal(line: &[u8]) -> Option<Value> {
    let json = json_of(line);
    let error = match (line.len() <= LINE_BYTES).then(|| serde_json::from_slice::<Value>(json)) {
        _ if json.is_empty() => return None,
        None => ErrorData::invalid_request(format!("a message may be {} MiB", LINE_BYTES >> 20), None),
        Some(Err(error)) => {
            ErrorData::parse_error(format!("nothing was done, as this is not valid JSON: {error}"), None)
        }
        Some(Ok(message)) => {
            if message.is_object() {
                message.get("id")?;
            }
            match serde_json::from_value(message) {
                Ok(ClientJsonRpcMessage::Notification(_)) | Err(_) => {
                    ErrorData::invalid_request("this is not a JSON-RPC request", None)
                }
                Ok(_) => return None,
            }
        }
    };
    let mut id = Value::Null;
    // The ID is kept although what follows it is broken.
    _ = serde_json::Deserializer::from_str(&String::from_utf8_lossy(json)).deserialize_map(Id(&mut id));
    Some(json!({ "jsonrpc": "2.0", "id": id, "error": error }))
}

/// Reads a message as far as its ID, without decoding its other fields.
struct Id<'a>(&'a mut Value);

impl<'de> Visitor<'de> for Id<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a JSON-RPC message")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> std::result::Result<(), A::Error> {
        while let Some(name) = fields.next_key::<String>()? {
            if name == "id" {
                *self.0 = fields.next_value()?;
                break;
            }
            fields.next_value::<IgnoredAny>()?;
        }
        Ok(())
    }
}

#[test]
fn a_line_that_cannot_be_read_is_answered_with_its_id() {
    let answer = |line: &[u8]| refusal(line).map(|reply| (reply["id"].clone(), reply["error"]["code"].clone()));
    let half_an_emoji = br#"{"jsonrpc":"2.0","method":"tools/call","params":{"name":"\ud83d"},"id":7}"#;
    assert_eq!(answer(half_an_emoji), Some((json!(7), json!(-32700))));
    assert_eq!(answer(b"{\"method\":\"\xff\",\"id\":\"a\",\"par"), Some((json!("a"), json!(-32700))));
    assert_eq!(answer(b"hello\n"), Some((Value::Null, json!(-32700))));
    assert_eq!(answer(br#"{"jsonrpc":"2.0","id":8}"#), Some((json!(8), json!(-32600))));
    assert_eq!(answer(b"{\"jsonrpc\":\"2.0\",\"id\":9,\"method\":\"ping\"}\r\n"), None);
    assert_eq!(answer(b"\r\n"), None);
}
