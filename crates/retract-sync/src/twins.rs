//! Documents that were made with one key, and so share their homes, but with different content.
//!
//! Two peers cannot always agree on who used a key first, so a keyed document's ID includes its content, and different
//! texts never meet in one history. A reused key is still refused wherever a home of the first document can be asked.
//!
//! Tries of one copy are such twins if their peers cannot hear each other and hold the original in different states. Either
//! receipt may be the one that its caller keeps, so both IDs go on working. They are listed as one while that hides no work.

use std::collections::BTreeSet;

use retract_text::AuthorKind;

use crate::ids::mix;
use crate::{DocId, NewDocument, Node, Summary};

const REQUEST_BYTES: usize = 3;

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
        self.with_high_half(high)
    }

    /// The same for a copy. Its first bytes stand for its request, and so are those of every other try's.
    pub fn for_request(self, request: &[u8]) -> Self {
        let mut high = *self.0.first_chunk().expect("an ID has 16 bytes");
        high[..REQUEST_BYTES].copy_from_slice(&blake3::hash(request).as_bytes()[..REQUEST_BYTES]);
        self.with_high_half(u64::from_be_bytes(high))
    }

    /// The low half makes up for it, so that `scrambled`, which places a document, stays the same.
    fn with_high_half(self, high: u64) -> Self {
        Self((u128::from(high) << 64 | u128::from(mix(high) ^ self.folded())).to_be_bytes())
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
        self.family_of(doc).min_by_key(|twin| self.is_spare_try(*twin))
    }

    fn family_of(&self, doc: DocId) -> impl Iterator<Item = DocId> {
        let family = self.twins.0.range((doc.folded(), DocId([0; 16]))..=(doc.folded(), DocId([u8::MAX; 16])));
        family.map(|(_, twin)| *twin).filter(move |twin| *twin != doc && self.docs[twin].is_created())
    }

    /// Whether lists and searches show another try of the same copy in this one's place. Nobody has edited this one, and the
    /// other has its title and its readers. Of two such the later is shown, since its caller was not content with the first.
    pub fn is_spare_try(&self, doc: DocId) -> bool {
        let is_edited = |it: &Summary| it.changed_ms != it.created_ms;
        let Some(own) = self.summary(doc).filter(|it| !is_edited(it)) else { return false };
        self.family_of(doc).filter(|twin| twin.0[..REQUEST_BYTES] == doc.0[..REQUEST_BYTES]).any(|twin| {
            let other = &self.docs[&twin].summary;
            (&other.title, &other.access, &other.filing) == (&own.title, &own.access, &own.filing)
                && (is_edited(other) || (other.created_ms, twin) > (own.created_ms, doc))
        })
    }

    /// The same, here or on a peer that has said that it lacks `doc`.
    pub fn known_twin_of(&self, doc: DocId) -> Option<DocId> {
        self.twin_of(doc).or_else(|| self.loaded(doc)?.answers.values().find_map(|answer| answer.twin))
    }
}
