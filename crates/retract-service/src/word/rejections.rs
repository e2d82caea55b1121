//! In a text or Markdown document, the changes of ours that a reply has rejected are written first, as a typist would put
//! our earlier text back. So that has its marks again, and does not return a second time when our change is taken back.

use retract_prose::{Difference, Styles};
use retract_text::{Document, Edit, RunId, Splice, Step, Unit, Version};
use retract_word::Change;
use rustc_hash::FxHashSet;

use super::bases::Reading;
use super::exports::SINCE;
use super::imports::Returned;
use super::outside::{Outside, Scribe, Sources};
use crate::failure::Result;
use crate::versions::{self, SENT};

/// What has been put back.
pub struct Rejected {
    /// The sender's untracked run.
    pub run: RunId,
    pub version: Version,
    changes: Vec<Change>,
}

impl Rejected {
    /// Where an offset into its version is in the one that was sent.
    pub fn sent_offset(&self, at: u32) -> u32 {
        let mut growth = 0u32;
        for change in &self.changes {
            let (start, len) = (change.at.wrapping_add(growth), change.insert.chars().count() as u32);
            if at < start + len {
                return at.min(start).wrapping_sub(growth);
            }
            growth = growth.wrapping_add(len).wrapping_sub(change.delete);
        }
        at.wrapping_sub(growth)
    }
}

impl Returned {
    /// The version against which the file that they answer was a redline.
    fn redline_base(&self, document: &Document, base: &Version) -> Option<Version> {
        let is_answered = |&run: &RunId| match &self.opened.stamp {
            Some(stamp) => stamp.parse() == Ok(run),
            None => versions::named_by(document, run, SENT).as_ref() == Some(base),
        };
        let sending = document.writes_of(SENT).into_iter().map(|write| write.run).rfind(is_answered)?;
        document.attribute_of(sending, SINCE)?.parse().ok().filter(|since| *since != Version::default())
    }

    pub(super) fn put_back(&self, scribe: &mut Scribe, reading: &Reading) -> Result<Option<Rejected>> {
        let Reading { base, state, found, .. } = reading;
        let since = self.redline_base(scribe.document, base).filter(|_| scribe.document.attachment().is_none());
        let Some(since) = since else { return Ok(None) };
        if found.changes.iter().all(|it| it.by.is_some() && it.struck.0.is_empty()) {
            return Ok(None);
        }
        let ours = scribe.document.differences(base, &since)?.into_iter().map(|it| it.hunk);
        let ours = ours.map(|it| Change::untracked(it.at.chars, it.removed.chars().count() as u32, it.inserted));
        let changes = retract_word::rejections(state, &Vec::from_iter(ours), &found.changes);
        if changes.is_empty() {
            return Ok(None);
        }
        let (run, mut version) = (scribe.open(&Outside::untracked(&self.from), &Sources::default())?, base.clone());
        // Each deleted passage returns just where it was. Only a comparison finds the lines that are to move back.
        let in_place = unmoved(state.text(), &changes);
        let [between, wanted] = [&in_place, &changes].map(|it| retract_word::changed_text(state.text(), it));
        let splice = |Change { at, delete, insert, .. }: Change| {
            Difference::Splice(retract_prose::Splice { at: at as usize, delete: delete as usize, insert })
        };
        let edits =
            [in_place.into_iter().rev().map(splice).collect(), retract_prose::compare(&between, &wanted, Styles::Take)];
        for differences in edits.iter().filter(|it| !it.is_empty()) {
            let steps = Vec::from_iter(differences.iter().map(|difference| match difference {
                Difference::Splice(it) | Difference::Restyle(it) => {
                    Step::Compared(Splice { at: it.at, delete: it.delete, insert: &it.insert })
                }
                &Difference::Move { at, len, to } => Step::Move { at, len, to },
            }));
            let edit = Edit { run, base: Some(&version), steps: &steps, unit: Unit::Scalar, key: None };
            let written = scribe.document.edit(&edit)?;
            version = written.id.into();
            scribe.keep(written);
        }
        Ok(Some(Rejected { run, version, changes }))
    }
}

/// The changes that neither delete a line which another writes, nor write one which another deletes.
fn unmoved(text: &str, changes: &[Change]) -> Vec<Change> {
    let chars = Vec::from_iter(text.chars());
    let lines = |change: &Change| {
        let gone = String::from_iter(&chars[change.at as usize..(change.at + change.delete) as usize]);
        [&gone, &change.insert].map(|own| {
            let letters = own.lines().map(|line| line.replace(|c: char| !c.is_alphabetic(), ""));
            Vec::from_iter(letters.filter(|it| !it.is_empty()))
        })
    };
    let all = Vec::from_iter(changes.iter().map(lines));
    let sides = [0, 1].map(|side| FxHashSet::from_iter(all.iter().flat_map(|it| &it[side])));
    let stays =
        |own: &[Vec<String>; 2]| (0..2).all(|side| own[side].iter().all(|line| !sides[1 - side].contains(line)));
    changes.iter().zip(&all).filter(|(_, own)| stays(own)).map(|(change, _)| change.clone()).collect()
}
