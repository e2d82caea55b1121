//! Documents that were made with one key, and so share their homes, but with different content.
//!
//! Two peers cannot always agree on who used a key first, so a keyed document's ID includes its content, and different
//! texts never meet in one history. A reused key is still refused wherever a home of the first document can be asked.

use std::collections::BTreeSet;

use retract_text::AuthorKind;

use crate::ids::mix;
use crate::{DocId, NewDocument, Node};

impl DocId {
    /// The document with this content, among those of the key that `self` [stands for](Self::for_key).
    pub fn with_content(self, content: &NewDocument, kind: AuthorKind) -> Self {
        let NewDocument { title, text, replicas, access, matters, .. } = content;
        let mut hasher = blake3::Hasher::new_derive_key("retract document for content");
        hasher.update(&self.0).update(&[*replicas]);
        // No name of an author has a line end.
        let matters = Vec::from_iter(matters.iter().map(|matter| format!("\n{matter}")));
        for part in [title, text].into_iter().chain(access).chain(&matters) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part.as_bytes());
        }
        // The first change names it. A person's ID is the one that earlier releases gave to all.
        if kind != AuthorKind::Person {
            hasher.update(&[kind as u8]);
        }
        let high = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        // The low half makes up for the high one, so that `scrambled`, which places a document, stays the same.
        let low = mix(high) ^ self.folded();
        Self((u128::from(high) << 64 | u128::from(low)).to_be_bytes())
    }
}

/// Every document here, with twins side by side.
#[derive(Default)]
pub(crate) struct Twins(BTreeSet<(u64, DocId)>);

impl Twins {
    pub fn insert(&mut self, doc: DocId) {
        self.0.insert((doc.folded(), doc));
    }

    pub fn remove(&mut self, doc: DocId) {
        self.0.remove(&(doc.folded(), doc));
    }
}

impl Node {
    /// Another document here that was made with the same key.
    pub(crate) fn twin_of(&self, doc: DocId) -> Option<DocId> {
        let family = self.twins.0.range((doc.folded(), DocId([0; 16]))..=(doc.folded(), DocId([u8::MAX; 16])));
        family.map(|(_, twin)| *twin).find(|twin| *twin != doc && self.docs[twin].is_created())
    }

    /// The same, here or on a peer that has said that it lacks `doc`.
    pub fn known_twin_of(&self, doc: DocId) -> Option<DocId> {
        self.twin_of(doc).or_else(|| self.loaded(doc)?.answers.values().find_map(|answer| answer.twin))
    }
}
