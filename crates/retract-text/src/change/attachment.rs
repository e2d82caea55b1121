//! The rare fields: in an import from a file that file and its source map, and in an edit its models and its notes.

use super::{Change, HAS_FIELDS, Header, KEY_FIELD};
use crate::Key;
use crate::codec::{Bytes, Reader, Sink};

/// Fields 1 and 2, each with the bit that a reader has to understand it, and fields 3 and 4 without.
pub(super) const HEADS: [u32; 4] = [3, 5, 6, 8];

impl Change {
    pub(crate) fn with_attachment(&self, key: Option<Key>, [file, map]: [&[u8]; 2]) -> Self {
        self.with_fields(key, &[(HEADS[0], file), (HEADS[1], map)])
    }

    pub(crate) fn with_models(&self, key: Option<Key>, models: &[u8]) -> Self {
        self.with_asides(key, [Some(models), notes_in(&self.bytes)])
    }

    pub(crate) fn with_notes(&self, key: Option<Key>, notes: &[u8]) -> Self {
        self.with_asides(key, [models_in(&self.bytes), Some(notes)])
    }

    fn with_asides(&self, key: Option<Key>, asides: [Option<&[u8]>; 2]) -> Self {
        let fields = HEADS[2..].iter().zip(asides).filter_map(|(&head, body)| Some((head, body?)));
        self.with_fields(key, &Vec::from_iter(fields))
    }

    /// The same change with these fields in place of its own.
    fn with_fields(&self, key: Option<Key>, others: &[(u32, &[u8])]) -> Self {
        let mut reader = Reader::new(&self.bytes);
        let mut header = Header::read(&mut reader).expect("a change is well formed");
        let rest = &self.bytes[self.bytes.len() - reader.len()..];
        let [end, start] = [header.flags, header.flags & !HAS_FIELDS].map(|flags| {
            let mut reader = Reader::new(rest);
            header.flags = flags;
            header.read_rest(&mut reader, |_| Ok(())).expect("a change is well formed");
            self.bytes.len() - reader.len()
        });
        let (mut bytes, key) =
            (Bytes::from_slice(&[self.bytes[0] | HAS_FIELDS]), key.map(|key| [&key.name[..], &key.content].concat()));
        bytes.raw(&self.bytes[1..start]);
        let fields = key.as_deref().map(|key| (KEY_FIELD, key)).into_iter().chain(others.iter().copied());
        bytes.varint(fields.clone().count() as u64);
        for (head, body) in fields {
            bytes.varint(head.into());
            bytes.bytes(body);
        }
        bytes.raw(&self.bytes[end..]);
        Self::seal(bytes, header.place.first(), self.operations() as u32)
    }
}

fn fields_in(change: &[u8]) -> Option<[Option<&[u8]>; 4]> {
    let mut reader = Reader::new(change);
    let fields = Header::read(&mut reader).ok()?.read_rest(&mut reader, |_| Ok(())).ok()?.attachment;
    Some(fields.map(|it| it.map(|[len, after]| &change[change.len() - (len + after) as usize..][..len as usize])))
}

/// The attachment among the bytes of a change.
pub(crate) fn attachment_in(change: &[u8]) -> Option<[&[u8]; 2]> {
    let [file, map, ..] = fields_in(change)?;
    Some([file?, map?])
}

pub(crate) fn models_in(change: &[u8]) -> Option<&[u8]> {
    fields_in(change)?[2]
}

pub(crate) fn notes_in(change: &[u8]) -> Option<&[u8]> {
    fields_in(change)?[3]
}
