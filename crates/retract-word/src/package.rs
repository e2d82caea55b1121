//! The zip around a document: its limits, its parts, and the relationships that lead to them.

use std::io::{Cursor, Read, Write};

use rustc_hash::FxHashMap;
use zip::ZipArchive;
use zip::result::ZipError;

use crate::Error;
use crate::xml;

/// The bytes of the largest file that is read.
pub const LARGEST_FILE: usize = 20 << 20;
const MOST_PARTS: usize = 2_000;
pub const LARGEST_PART: u64 = 64 << 20;
pub const LARGEST_UNPACKED: u64 = 256 << 20;

const COMPOUND_FILE: &[u8] = b"\xd0\xcf\x11\xe0";
pub const CONTENT_TYPES: &str = "[Content_Types].xml";

/// Whether a file begins as Word's do, of any age, and so is not text.
pub fn is_word(file: &[u8]) -> bool {
    file.starts_with(b"PK\x03\x04") || file.starts_with(COMPOUND_FILE)
}

pub struct Package<'a> {
    pub zip: ZipArchive<Cursor<&'a [u8]>>,
    /// Of each entry, in the zip's order.
    pub names: Vec<String>,
    by_key: FxHashMap<String, usize>,
}

pub struct Relationship {
    pub id: String,
    /// The last word of its type, such as `header`.
    pub kind: String,
    pub full_kind: String,
    /// An address if it is external, or else a part's name from the root.
    pub target: String,
    pub is_external: bool,
}

impl<'a> Package<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Error> {
        if file.len() > LARGEST_FILE {
            return Err(Error::TooLarge("20 MiB"));
        }
        if file.starts_with(COMPOUND_FILE) {
            let has = |stream: &str| {
                memchr::memmem::find(file, &Vec::from_iter(stream.bytes().flat_map(|byte| [byte, 0]))).is_some()
            };
            return Err(if has("EncryptedPackage") || has("EncryptionInfo") { Error::Encrypted } else { Error::Doc });
        }
        let zip = ZipArchive::new(Cursor::new(file))
            .map_err(|error| if is_word(file) { Error::in_part("its zip", error) } else { Error::NotWord })?;
        if zip.len() > MOST_PARTS {
            return Err(Error::TooLarge("2,000 parts"));
        }
        let (mut names, mut by_key) = (Vec::new(), FxHashMap::default());
        for name in zip.file_names_raw() {
            let name = String::from_utf8_lossy(name).replace('\\', "/").trim_start_matches('/').to_owned();
            if name.split('/').any(|step| step == "..") {
                return Err(Error::in_part(&name, "a part's name leads out of the file"));
            }
            if by_key.insert(key(&name), names.len()).is_some() || zip.has_duplicate_names() {
                return Err(Error::in_part("its zip", "two parts have one name"));
            }
            names.push(name);
        }
        Ok(Self { zip, names, by_key })
    }

    /// Unpacks every part, to check its checksum and to count its real size.
    pub fn check(&self) -> Result<(), Error> {
        let mut total = 0;
        for index in 0..self.names.len() {
            total += self.unpack(index, &mut std::io::sink())?;
            if total > LARGEST_UNPACKED {
                return Err(Error::TooLarge("256 MiB when it is unpacked"));
            }
        }
        Ok(())
    }

    pub fn unpack(&self, index: usize, out: &mut impl Write) -> Result<u64, Error> {
        let (mut zip, name) = (self.zip.clone(), &self.names[index]);
        let entry = zip.by_index(index).map_err(|error| match error {
            ZipError::UnsupportedArchive(ZipError::PASSWORD_REQUIRED) => Error::Encrypted,
            other => Error::in_part(name, other),
        })?;
        match std::io::copy(&mut entry.take(LARGEST_PART + 1), out) {
            Ok(size) if size > LARGEST_PART => Err(Error::TooLarge("64 MiB in one part")),
            result => result.map_err(|error| Error::in_part(name, error)),
        }
    }

    pub fn find(&self, name: &str) -> Option<usize> {
        self.by_key.get(&key(name)).copied()
    }

    /// A part's XML as UTF-8, which is what all byte ranges count. `None` if the part is missing or empty.
    pub fn text(&self, name: &str) -> Result<Option<String>, Error> {
        let (Some(index), mut bytes) = (self.find(name), Vec::new()) else { return Ok(None) };
        self.unpack(index, &mut bytes)?;
        let unit = match bytes[..] {
            [] => return Ok(None),
            [0xff, 0xfe, ..] | [b'<', 0, ..] => u16::from_le_bytes,
            [0xfe, 0xff, ..] | [0, b'<', ..] => u16::from_be_bytes,
            _ => return String::from_utf8(bytes).map(Some).map_err(|error| Error::in_part(name, error)),
        };
        let units = Vec::from_iter(bytes.as_chunks().0.iter().map(|&pair| unit(pair)));
        let text = String::from_utf16(&units).map_err(|error| Error::in_part(name, error))?;
        let text = text.trim_start_matches('\u{feff}');
        let declared = text.strip_prefix("<?xml").and_then(|rest| rest.split_once("?>"));
        Ok(Some([xml::DECLARATION, declared.map_or(text, |(_, rest)| rest)].concat()))
    }

    /// Those of a part, or with an empty name those of the package.
    pub fn relationships(&self, part: &str) -> Result<Vec<Relationship>, Error> {
        let name = relationships_of(part);
        let Some(text) = self.text(&name)? else { return Ok(Vec::new()) };
        let read = |node: roxmltree::Node| {
            let (full_kind, target) = (node.attribute("Type")?, node.attribute("Target")?);
            let is_external = node.attribute("TargetMode") == Some("External") || target.starts_with('#');
            Some(Relationship {
                id: node.attribute("Id")?.to_owned(),
                kind: full_kind.rsplit('/').next()?.to_owned(),
                full_kind: full_kind.to_owned(),
                target: if is_external { target.to_owned() } else { resolve(part, target) },
                is_external,
            })
        };
        Ok(xml::elements(xml::parse(&name, &text)?.root_element()).filter_map(read).collect())
    }
}

/// The name of the part that lists a part's relationships.
pub fn relationships_of(part: &str) -> String {
    let (folder, file) = part.split_at(part.rfind('/').map_or(0, |slash| slash + 1));
    format!("{folder}_rels/{file}.rels")
}

/// The name from the root of what a part calls `target`.
pub fn resolve(part: &str, target: &str) -> String {
    let mut steps: Vec<&str> = if target.starts_with(['/', '\\']) { Vec::new() } else { part.split('/').collect() };
    steps.pop();
    for step in target.split(['/', '\\']) {
        match step {
            "" | "." => {}
            ".." => _ = steps.pop(),
            _ => steps.push(step),
        }
    }
    steps.join("/")
}

/// Names that differ only in case, or in what they percent-encode, are one part's.
fn key(name: &str) -> String {
    percent_encoding::percent_decode_str(name.trim_start_matches('/')).decode_utf8_lossy().to_ascii_lowercase()
}
