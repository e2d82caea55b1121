//! The file that a document was made from, and its source map, as two fields of the import.

use super::{Change, HAS_FIELDS, Header, KEY_FIELD};
use crate::Key;
use crate::codec::{Bytes, Reader, Sink};

/// Fields 1 and 2, each with the bit that a reader has to understand it.
pub(super) const HEADS: [u32; 2] = [3, 5];

impl Change {
    /// The same import, which must have no fields yet, with a key and an attachment.
    pub(crate) fn with_attachment(&self, key: Option<Key>, attachment: [&[u8]; 2]) -> Self {
        let mut reader = Reader::new(&self.bytes);
        Header::read(&mut reader).expect("a change is well formed");
        let (header, operations) = self.bytes.split_at(self.bytes.len() - reader.len());
        let (mut bytes, key) =
            (Bytes::from_slice(&[header[0] | HAS_FIELDS]), key.map(|key| [&key.name[..], &key.content].concat()));
        bytes.raw(&header[1..]);
        let fields = key.as_deref().map(|key| (KEY_FIELD, key)).into_iter().chain(HEADS.into_iter().zip(attachment));
        bytes.varint(fields.clone().count() as u64);
        for (head, body) in fields {
            bytes.varint(head.into());
            bytes.bytes(body);
        }
        bytes.raw(operations);
        Self::seal(bytes, None, 1)
    }
}

/// The attachment among the bytes of a change.
pub(crate) fn attachment_in(change: &[u8]) -> Option<[&[u8]; 2]> {
    let mut reader = Reader::new(change);
    let [file, map] = Header::read(&mut reader).ok()?.read_rest(&mut reader, |_| Ok(())).ok()?.attachment;
    Some([file?, map?].map(|[len, after]| &change[change.len() - (len + after) as usize..][..len as usize]))
}
