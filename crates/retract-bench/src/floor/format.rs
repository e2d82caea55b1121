//! What is sent: edits, notices and `saved` as JSON of about the product's size, and the record that is replicated.

use std::io::Write;

use serde::Deserialize;

/// About what a real change takes with its document, parents and checksum.
pub const RECORD_BYTES: usize = 96;
const NAME: &str = "9c1f04b7d2e8a6530b7e41c9";

#[derive(Clone, Copy)]
pub struct Edit {
    pub n: u32,
    pub at: u32,
    pub key: u8,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Request<'a> {
    Edit { n: u32, run: &'a str, base: &'a str, splices: [Splice; 1] },
}

#[derive(Deserialize)]
struct Splice {
    at: u32,
    insert: char,
}

pub fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*bytes[at..].first_chunk().unwrap())
}

impl Edit {
    pub fn to_binary(self) -> [u8; 16] {
        (self.key as u128 | (self.n as u128) << 32 | (self.at as u128) << 64).to_le_bytes()
    }

    pub fn from_binary(bytes: &[u8]) -> Self {
        Self { key: bytes[0], n: u32_at(bytes, 4), at: u32_at(bytes, 8) }
    }

    pub fn write_request(self, out: &mut Vec<u8>) {
        let Self { n, at, key } = self;
        let splice = format_args!(r#"{{"at":{at},"insert":"{}"}}"#, key as char);
        write!(out, r#"{{"edit":{{"n":{n},"run":"{NAME}","base":"{NAME}","splices":[{splice}]}}}}"#).unwrap()
    }

    pub fn from_request(bytes: &[u8]) -> Self {
        let Request::Edit { n, run, base, splices: [splice] } = serde_json::from_slice(bytes).unwrap();
        assert!(run == NAME && base == NAME);
        Self { n, at: splice.at, key: splice.insert as u8 }
    }

    /// About 130 bytes.
    pub fn write_notice(self, out: &mut Vec<u8>) {
        let Self { n, at, key } = self;
        let patch = format_args!(r#"{{"at":{at},"insert":"{}"}}"#, key as char);
        let by = format_args!(r#""run":"{NAME}","author":"person-0-1234""#);
        writeln!(out, r#"{{"change":{{"id":"{n:08x}",{by},"patches":[{patch}]}}}}"#).unwrap()
    }
}

pub fn write_saved(n: u32, out: &mut Vec<u8>) {
    writeln!(out, r#"{{"stored":{{"id":"{n:08x}","version":"{NAME}"}}}}"#).unwrap()
}

pub fn is_saved(frame: &[u8]) -> bool {
    frame[2] == b's'
}

/// The edits that a frame of notices, or a `saved`, names.
pub fn names(frame: &[u8]) -> impl Iterator<Item = u32> {
    str::from_utf8(frame).unwrap().lines().map(|line| u32::from_str_radix(&line[17..25], 16).unwrap())
}
