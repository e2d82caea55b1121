//! The damage that a replay found, and telling what is over from what is not.
//!
//! Damaged bytes stay in their segment for as long as that does, which can be months after their documents were mended.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::record::{Fields, Place};

/// Reports past this many are only counted.
const MAX_REPORTS: usize = 100;

/// The damaged places in the log that the peer has met, at its last start or in reading a document since.
#[derive(Default, PartialEq, Eq)]
pub(crate) struct Met(pub BTreeSet<Place>);

impl Met {
    pub const BLOB: &str = "damage-met";

    pub fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|place| [place.segment, place.offset]).flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: Option<Vec<u8>>) -> Self {
        let mut fields = Fields(bytes.as_deref().unwrap_or_default());
        Self(std::iter::from_fn(|| Some(Place { segment: fields.u64()?, offset: fields.u64()? })).collect())
    }
}

/// Each in words, and with its bytes if it is *traced*: any document that it took something from is marked as damaged.
#[derive(Default)]
pub(crate) struct Findings(Vec<(String, Option<Range<Place>>)>);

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
        self.0.push((words, None));
    }

    pub fn add_traced(&mut self, words: String, segment: u64, bytes: Range<u64>) {
        self.0.push((words, Some(Place { segment, offset: bytes.start }..Place { segment, offset: bytes.end })));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn places(&self) -> Met {
        Met(self.0.iter().filter_map(|(_, bytes)| Some(bytes.as_ref()?.start)).collect())
    }

    pub fn in_words(&self) -> Vec<String> {
        abridge(self.0.iter())
    }

    /// A damaged document is a finding too, so while there is one, all are open.
    pub fn sort(&self, met: &Met) -> Damage {
        if self.0.iter().any(|(_, bytes)| bytes.is_none()) {
            return Damage { open: self.in_words(), ..Damage::default() };
        }
        let is_met = |bytes: &Range<Place>| met.0.range(bytes.clone()).next().is_some();
        let those = |wanted| abridge(self.0.iter().filter(|(_, bytes)| bytes.as_ref().is_some_and(is_met) == wanted));
        Damage { open: Vec::new(), unmet: those(false), mended: those(true) }
    }
}

fn abridge<'a, T: 'a>(mut findings: impl Iterator<Item = &'a (String, T)>) -> Vec<String> {
    let mut words: Vec<String> = findings.by_ref().take(MAX_REPORTS).map(|(words, _)| words.clone()).collect();
    words.extend(Some(findings.count()).filter(|more| *more > 0).map(|more| format!("and {more} more")));
    words
}
