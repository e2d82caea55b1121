//! In a text or Markdown document, the changes of ours that a reply has rejected are written first, as a typist would put
//! our earlier text back. So that has its marks again, and does not return a second time when our change is taken back.

use retract_prose::{Difference, Styles};
use retract_text::{Document, Edit, RunId, Splice, Step, Unit, Version};
use retract_word::Change;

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
        let changes = retract_word::rejections(&scribe.document.text_at(&since)?, state, &found.changes);
        if changes.is_empty() {
            return Ok(None);
        }
        let wanted = retract_word::changed_text(state.text(), &changes);
        let differences = retract_prose::compare(state.text(), &wanted, Styles::Take);
        let steps = Vec::from_iter(differences.iter().map(|difference| match difference {
            Difference::Splice(it) | Difference::Restyle(it) => {
                Step::Compared(Splice { at: it.at, delete: it.delete, insert: &it.insert })
            }
            &Difference::Move { at, len, to } => Step::Move { at, len, to },
        }));
        let run = scribe.open(&Outside::untracked(&self.from), &Sources::default())?;
        let edit = Edit { run, base: Some(base), steps: &steps, unit: Unit::Scalar, key: None };
        let written = scribe.document.edit(&edit)?;
        let version = written.id.into();
        scribe.keep(written);
        Ok(Some(Rejected { run, version, changes }))
    }
}
