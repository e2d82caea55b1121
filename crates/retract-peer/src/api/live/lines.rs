//! Messages as lines of JSON.

use std::sync::Arc;

use retract_api::live::{self, PeerMessage};
use retract_text::{ChangeId, Hunk, Patch, RunId, Size, Unit};
use serde::Serialize;

/// Starts a change. Its writer's own fields, its version or its digest may follow, and then [`change_fields`].
pub const CHANGE: &str = r#"{"change":{"#;

pub fn line(message: &PeerMessage) -> String {
    serde_json::to_string(message).expect("the API's types are plain data")
}

pub fn own_fields(n: u64, id: ChangeId, repeated: bool) -> String {
    format!(r#""n":{n},"id":"{id}",{}"#, if repeated { r#""repeated":true,"# } else { "" })
}

pub fn version_field(version: &str) -> Arc<str> {
    [r#""version":""#, version, r#"","#].concat().into()
}

pub fn digest_field(version: &str) -> String {
    let digest = version.bytes().fold(0x811c_9dc5_u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    format!(r#""digest":{digest},"#)
}

/// The rest of a [`live::Change`], which is the same for every client that counts in `unit`.
pub fn change_fields(run: RunId, author: &str, patches: &[Patch], unit: Unit) -> String {
    #[derive(Serialize)]
    struct Borrowed<'a> {
        at: u32,
        #[serde(skip_serializing_if = "is_zero")]
        delete: u32,
        #[serde(skip_serializing_if = "str::is_empty")]
        insert: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        writer: Option<String>,
    }
    fn is_zero(count: &u32) -> bool {
        *count == 0
    }
    let mut out = Vec::with_capacity(128);
    for piece in [r#""run":""#, &run.to_string(), r#"","author":"#] {
        out.extend_from_slice(piece.as_bytes());
    }
    serde_json::to_writer(&mut out, author).expect("a vector takes any length");
    out.extend_from_slice(br#","patches":"#);
    let patches = patches.iter().map(|patch| Borrowed {
        at: patch.at.get(unit),
        delete: patch.delete.get(unit),
        insert: &patch.insert,
        writer: patch.writer.filter(|&writer| writer != run).map(|writer| writer.to_string()),
    });
    serde::Serializer::collect_seq(&mut serde_json::Serializer::new(&mut out), patches)
        .expect("a vector takes any length");
    out.extend_from_slice(b"}}");
    String::from_utf8(out).expect("JSON is UTF-8")
}

/// Hunks all count in the older text, while each patch sees the text as those before it left it.
pub fn patches(hunks: Vec<Hunk>, unit: Unit) -> Vec<live::Patch> {
    let mut growth = Size::default();
    let patch = |hunk: Hunk| {
        let (at, removed) = (hunk.at + growth, Size::of(&hunk.removed));
        growth = growth + Size::of(&hunk.inserted) - removed;
        live::Patch { at: at.get(unit), delete: removed.get(unit), insert: hunk.inserted, writer: None }
    };
    hunks.into_iter().map(patch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_put_together_from_pieces_is_what_the_types_would_write() {
        let id = ChangeId { run: RunId(7), seq: 3, hash: [9; 32] };
        let (at, none) = (Size { chars: 1, utf16: 2 }, Size::default());
        let patches = [
            Patch { at, delete: none, insert: "\"a\"\n".into(), writer: Some(RunId(8)) },
            Patch { at, delete: at, insert: "".into(), writer: None },
        ];
        let fields = change_fields(id.run, "o\"neil", &patches, Unit::Utf16);
        let expected = PeerMessage::Change(live::Change {
            n: Some(5),
            id: Some(id.to_string()),
            repeated: true,
            version: "foobar".into(),
            digest: Some(0xbf9c_f968),
            run: id.run.to_string(),
            author: "o\"neil".into(),
            patches: vec![
                live::Patch { at: 2, delete: 0, insert: "\"a\"\n".into(), writer: Some(RunId(8).to_string()) },
                live::Patch { at: 2, delete: 2, insert: "".into(), writer: None },
            ],
        });
        assert_eq!(
            [CHANGE, &own_fields(5, id, true), &version_field("foobar"), &digest_field("foobar"), &fields].concat(),
            line(&expected)
        );
    }
}
