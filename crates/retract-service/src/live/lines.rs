//! Messages as lines of JSON.

use std::fmt::Write;
use std::sync::Arc;

use retract_api::live::{self, PeerMessage};
use retract_text::{ChangeId, Hunk, Patch, RunId, Size, Unit, Version};
use serde::Serialize;

/// Starts a change. Its writer's own fields, its version or its digest may follow, and then [`change_fields`].
pub const CHANGE: &str = r#"{"change":{"#;
const VERSION_OPENS: &str = r#""version":""#;
const VERSION_ENDS: &str = r#"","#;

/// What only its writer is told of a change.
#[derive(Clone)]
pub struct Own {
    pub n: u64,
    pub id: ChangeId,
    pub adjusted: bool,
    pub kept: Vec<String>,
    pub exact: Option<Exact>,
}

/// What a client that asked for `exact` is told besides.
#[derive(Clone)]
pub struct Exact {
    /// `own` and `rest`, as [`exact_fields`] gives them.
    pub fields: String,
    /// They are true of a mirror at this version, so the answer must come just there.
    pub version: Version,
}

/// How a client wants its patches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Dialect {
    pub unit: Unit,
    pub moves: bool,
}

impl Dialect {
    pub fn of(hello: &live::Hello) -> Self {
        Self { unit: crate::views::unit(hello.unit), moves: hello.moves }
    }
}

pub fn line(message: &PeerMessage) -> String {
    serde_json::to_string(message).expect("the API's types are plain data")
}

/// Replaces what `out` held.
pub fn own_fields(out: &mut String, Own { n, id, adjusted, kept, exact }: Own, repeated: bool) {
    out.clear();
    write!(out, r#""n":{n},"id":"{id}","#).expect("a string takes any length");
    if repeated {
        out.push_str(r#""repeated":true,"#);
    }
    if adjusted {
        out.push_str(r#""adjusted":true,"#);
    }
    if !kept.is_empty() {
        write!(out, r#""kept":{},"#, serde_json::Value::from(kept)).expect("a string takes any length");
    }
    out.extend(exact.map(|exact| exact.fields));
}

/// `rest` is `None` if it is omitted.
pub fn exact_fields(run: RunId, own: Option<&[Patch]>, rest: Option<&[Patch]>, dialect: Dialect) -> String {
    let mut out = Vec::new();
    for (name, patches) in [(r#""own":"#, own), (r#""rest":"#, rest.filter(|rest| !rest.is_empty()))] {
        if let Some(patches) = patches {
            out.extend_from_slice(name.as_bytes());
            write_patches(&mut out, run, patches, dialect);
            out.push(b',');
        }
    }
    if rest.is_none() {
        out.extend_from_slice(br#""rest_omitted":true,"#);
    }
    String::from_utf8(out).expect("JSON is UTF-8")
}

pub fn version_field(scratch: &mut String, version: &Version) -> Arc<str> {
    scratch.clear();
    write!(scratch, r#"{VERSION_OPENS}{version}{VERSION_ENDS}"#).expect("a string takes any length");
    scratch.as_str().into()
}

/// Replaces what `out` held with the digest of a [`version_field`]'s version.
pub fn digest_field<'o>(out: &'o mut String, field: &str) -> &'o str {
    let version = &field[VERSION_OPENS.len()..field.len() - VERSION_ENDS.len()];
    let digest = version.bytes().fold(0x811c_9dc5_u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    out.clear();
    write!(out, r#""digest":{digest},"#).expect("a string takes any length");
    out
}

/// The rest of a [`live::Change`], which is the same for every client of one dialect.
pub fn change_fields<'o>(
    out: &'o mut Vec<u8>,
    run: RunId,
    author: &str,
    patches: &[Patch],
    dialect: Dialect,
) -> &'o str {
    out.clear();
    out.extend_from_slice(br#""run":""#);
    out.extend((0..16).rev().map(|digit| b"0123456789abcdef"[(run.0 >> (4 * digit)) as usize & 15]));
    out.extend_from_slice(br#"","author":"#);
    serde_json::to_writer(&mut *out, author).expect("a vector takes any length");
    out.extend_from_slice(br#","patches":"#);
    write_patches(out, run, patches, dialect);
    out.extend_from_slice(b"}}");
    str::from_utf8(out).expect("JSON is UTF-8")
}

fn write_patches(out: &mut Vec<u8>, run: RunId, patches: &[Patch], dialect: Dialect) {
    #[derive(Default, Serialize)]
    struct Borrowed<'a> {
        at: u32,
        #[serde(skip_serializing_if = "is_zero")]
        delete: u32,
        #[serde(skip_serializing_if = "str::is_empty")]
        insert: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        writer: Option<String>,
        #[serde(skip_serializing_if = "is_zero")]
        len: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        to: Option<u32>,
    }
    fn is_zero(count: &u32) -> bool {
        *count == 0
    }
    let Dialect { unit, moves } = dialect;
    let patches = patches.chunk_by(|_, next| moves && next.moved && next.writer.is_some()).map(|patches| {
        let (patch, at, delete) = (&patches[0], patches[0].at.get(unit), patches[0].delete.get(unit));
        match patches.get(1).map(|inserted| inserted.at.get(unit)) {
            Some(to) => {
                Borrowed { at, len: delete, to: Some(if to > at { to + delete } else { to }), ..Borrowed::default() }
            }
            None => {
                let writer = patch.writer.filter(|&writer| writer != run).map(|writer| writer.to_string());
                Borrowed { at, delete, insert: &patch.insert, writer, ..Borrowed::default() }
            }
        }
    });
    serde::Serializer::collect_seq(&mut serde_json::Serializer::new(&mut *out), patches)
        .expect("a vector takes any length");
}

/// Hunks all count in the older text, while each patch sees the text as those before it left it.
pub fn patches(hunks: Vec<Hunk>, unit: Unit) -> Vec<live::Patch> {
    let mut growth = Size::default();
    let patch = |hunk: Hunk| {
        let (at, removed) = (hunk.at + growth, Size::of(&hunk.removed));
        growth = growth + Size::of(&hunk.inserted) - removed;
        live::Patch { at: at.get(unit), delete: removed.get(unit), insert: hunk.inserted, ..live::Patch::default() }
    };
    hunks.into_iter().map(patch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_put_together_from_pieces_is_what_the_types_would_write() {
        let id = ChangeId { run: RunId(0xa7), seq: 3, hash: [9; 32] };
        let (at, none) = (Size { chars: 1, utf16: 2 }, Size::default());
        let patches = [
            Patch { at, delete: none, insert: "\"a\"\n".into(), writer: Some(RunId(8)), moved: false },
            Patch { at, delete: at, ..Patch::default() },
            Patch { at: none, delete: at, moved: true, ..Patch::default() },
            Patch { at, delete: none, insert: "👩".into(), writer: Some(RunId(8)), moved: true },
        ];
        let (mut buffer, mut own, mut digest) = (Vec::new(), String::new(), String::new());
        let fields =
            change_fields(&mut buffer, id.run, "o\"neil", &patches, Dialect { unit: Unit::Utf16, moves: true });
        let exact = exact_fields(id.run, Some(&[]), Some(&patches[1..2]), Dialect { unit: Unit::Utf16, moves: true });
        let exact = Some(Exact { fields: exact, version: id.into() });
        own_fields(&mut own, Own { n: 5, id, adjusted: true, kept: vec!["\"a".into()], exact }, true);
        digest_field(&mut digest, r#""version":"foobar","#);
        let version = version_field(&mut String::new(), &id.into());
        let expected = PeerMessage::Change(live::Change {
            n: Some(5),
            id: Some(id.to_string()),
            repeated: true,
            adjusted: true,
            kept: vec!["\"a".into()],
            own: Some(Vec::new()),
            rest: vec![live::Patch { at: 2, delete: 2, ..Default::default() }],
            rest_omitted: false,
            version: Version::from(id).to_string(),
            digest: Some(0xbf9c_f968),
            run: id.run.to_string(),
            author: "o\"neil".into(),
            patches: vec![
                live::Patch {
                    at: 2,
                    insert: "\"a\"\n".into(),
                    writer: Some(RunId(8).to_string()),
                    ..Default::default()
                },
                live::Patch { at: 2, delete: 2, ..Default::default() },
                live::Patch { at: 0, len: 2, to: Some(4), ..Default::default() },
            ],
        });
        assert_eq!([CHANGE, &own, &version, &digest, fields].concat(), line(&expected));
    }
}
