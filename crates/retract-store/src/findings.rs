//! The damage that a replay found, and telling what is over from what is not.
//!
//! Damaged bytes stay in their segment for as long as that does, which can be months after their documents were mended.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::record::{Fields, Place};
use crate::{DocKey, files};

/// Reports past this many are only counted.
const MAX_REPORTS: usize = 100;

const UNTRACED_ADVICE: &str = "nothing says what some of these bytes held. Restart the peer, and the other servers make up for \
    them. If it has none, stop it, restore any backup, and give up the rest with `retract verify --dir DIR --accept-loss`";

/// The damaged places in the log that the peer has met, at its last start or in reading a document since.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Met(pub BTreeSet<Place>);

impl Met {
    pub const BLOB: &str = "damage-met";
    /// Has the ends of the untraced stretches that [`crate::LOST_LOG`] was last set for.
    pub const UNTRACED_BLOB: &str = "damage-untraced";
    /// Has those that an operator has given up.
    pub const ACCEPTED_BLOB: &str = "damage-accepted";

    pub fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|place| [place.segment, place.offset]).flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: Option<Vec<u8>>) -> Self {
        let mut fields = Fields(bytes.as_deref().unwrap_or_default());
        Self(std::iter::from_fn(|| Some(Place { segment: fields.u64()?, offset: fields.u64()? })).collect())
    }
}

/// Each in words, and with its extent.
#[derive(Default)]
pub(crate) struct Findings(Vec<(String, Extent)>);

enum Extent {
    /// Any document that these bytes took something from is marked as damaged.
    Traced(Range<Place>),
    /// Nothing says what lay between these places, so the peer tells the cluster as after a lost disk.
    Untraced([Place; 2]),
    /// Something is missing now.
    Open,
    /// A part of this document is.
    Document(DocKey),
}

/// Findings in words for the operator.
#[derive(Default)]
pub(crate) struct Damage {
    /// Something is missing, or may be.
    pub open: Vec<String>,
    /// No document needs these bytes, but the peer has not come across them.
    pub unmet: Vec<String>,
    /// It has, and has mended all that they held.
    pub mended: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, words: String) {
        self.0.push((words, Extent::Open));
    }

    pub fn add_document(&mut self, doc: DocKey) {
        self.0.push((format!("a part of document {} is missing", files::hex(&doc)), Extent::Document(doc)));
    }

    pub fn retain_documents(&mut self, docs: &BTreeSet<DocKey>) {
        self.0.retain(|(_, extent)| !matches!(extent, Extent::Document(doc) if !docs.contains(doc)));
    }

    pub fn add_traced(&mut self, words: String, segment: u64, bytes: Range<u64>) {
        let place = |offset| Place { segment, offset };
        self.0.push((words, Extent::Traced(place(bytes.start)..place(bytes.end))));
    }

    pub fn add_untraced(&mut self, words: String, bytes: Range<Place>) {
        self.0.push((words, Extent::Untraced([bytes.start, bytes.end])));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn places(&self) -> Met {
        let starts = self.0.iter().filter_map(|(_, extent)| match extent {
            Extent::Traced(Range { start, .. }) | Extent::Untraced([start, _]) => Some(*start),
            Extent::Open | Extent::Document(_) => None,
        });
        Met(starts.collect())
    }

    /// Where each untraced stretch starts and ends.
    pub fn untraced(&self) -> Met {
        let ends = self.0.iter().filter_map(|(_, it)| if let Extent::Untraced(ends) = it { Some(*ends) } else { None });
        Met(ends.flatten().collect())
    }

    pub fn in_words(&self) -> Vec<String> {
        abridge(self.0.iter())
    }

    /// A damaged document is a finding too, so while there is one, all are open. `made_up` has the untraced stretches
    /// that the cluster has made up for, or an operator has given up.
    pub fn sort(&self, met: &Met, made_up: &Met) -> Damage {
        let advice = (!self.untraced().0.is_subset(&made_up.0)).then(|| UNTRACED_ADVICE.to_owned());
        if self.0.iter().any(|(_, extent)| matches!(extent, Extent::Open | Extent::Document(_))) || advice.is_some() {
            return Damage { open: self.in_words().into_iter().chain(advice).collect(), ..Damage::default() };
        }
        let is_unmet = |it: &Extent| matches!(it, Extent::Traced(bytes) if met.0.range(bytes.clone()).next().is_none());
        let those = |wanted| abridge(self.0.iter().filter(|(_, extent)| is_unmet(extent) == wanted));
        Damage { open: Vec::new(), unmet: those(true), mended: those(false) }
    }
}

fn abridge<'a, T: 'a>(mut findings: impl Iterator<Item = &'a (String, T)>) -> Vec<String> {
    let mut words: Vec<String> = findings.by_ref().take(MAX_REPORTS).map(|(words, _)| words.clone()).collect();
    words.extend(Some(findings.count()).filter(|more| *more > 0).map(|more| format!("and {more} more")));
    words
}
