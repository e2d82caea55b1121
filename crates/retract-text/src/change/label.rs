//! What a change says of itself, for a peer that must decide whether to take it before applying it.

use super::{Change, Header, Place, WireEffect, WireOp};
use crate::codec::Reader;
use crate::{Error, Head, Key, Signature};

#[derive(Debug)]
pub struct Label<'a> {
    /// If it opens a run. Otherwise it is by whoever opened its run.
    pub signature: Option<Signature>,
    /// With the change before it in its run.
    pub parents: Vec<Head>,
    pub attributes: Vec<(&'a str, &'a str)>,
    pub key: Option<Key>,
    /// It ends its run, and does nothing else.
    pub only_closes: bool,
    /// It begins no run or revert, and does nothing but write its `attributes`.
    pub only_attributes: bool,
}

impl Signature {
    /// What the companions of a change with this signature bear.
    pub fn for_companions(&self) -> Self {
        Self { nonce: self.nonce.wrapping_add(1), ..self.clone() }
    }
}

impl Change {
    pub fn label(&self) -> Result<Label<'_>, Error> {
        let (mut reader, mut parents) = (Reader::new(self.bytes()), Vec::new());
        let header = Header::read(&mut reader)?;
        let fields = header.read_rest(&mut reader, |parent| {
            parents.push(parent.head());
            Ok(())
        })?;
        let run = header.place.first().map(|(run, _)| run);
        let (mut attributes, mut only_closes, mut only_attributes) = (Vec::new(), run.is_some(), true);
        while !reader.is_empty() {
            let operation = WireOp::read(&mut reader, header.format(), run)?;
            only_closes &= operation.text.is_empty() && matches!(operation.effects[..], [WireEffect::Close(_)]);
            only_attributes &= operation.text.is_empty();
            for effect in operation.effects {
                match effect {
                    WireEffect::Attribute(name, value) => attributes.push((name, value)),
                    _ => only_attributes = false,
                }
            }
        }
        let signature = match header.place {
            Place::Opens(opening) => {
                only_attributes &= opening.role == super::Role::Attributes;
                Some(opening.signature)
            }
            Place::Follows { prev, .. } => {
                only_attributes = false;
                parents.push(prev.head());
                None
            }
        };
        Ok(Label { signature, parents, attributes, key: fields.key, only_closes, only_attributes })
    }
}
