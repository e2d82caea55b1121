//! A restore in the redline of its run. It can be accepted or taken back only as a whole, so it is one passage.

use crate::local::{Op, Slot};
use crate::{Document, Error, Passage, RunId, Size};

impl Document {
    /// [`Self::redline`] with the run's restores. Each of those costs two passes over the text.
    pub fn redline_with_restores(&mut self, run: RunId) -> Result<Vec<Passage>, Error> {
        let mut passages = self.with_accepted_parts(run, self.redline(run)?)?;
        for restore in self.restores_of(run) {
            if let Some(passage) = self.restored_by(restore)? {
                passages.insert(passages.partition_point(|it| it.at < passage.at), passage);
            }
        }
        Ok(passages)
    }

    /// From the first word that it changed to the last. `None` for any but the latest copy.
    fn restored_by(&mut self, restore: Op) -> Result<Option<Passage>, Error> {
        let change = self.history.id(self.history.lv(restore));
        let (base, version) = (self.base_of(&change)?, change.into());
        let [old, new] = [self.text_at(&base)?, self.text_at(&version)?].map(|text| Vec::from_iter(text.chars()));
        if old == new || self.names_of(change.run).last() != Some(&change.run) {
            return Ok(None);
        }
        let head = same_words(old.iter(), new.iter());
        let tail = same_words(old[head..].iter().rev(), new[head..].iter().rev());
        let [left, right] = self.at(&version, |view| {
            let slot = |at: usize| view.slot_at(at as u32).0;
            [head.checked_sub(1).map(slot), (tail > 0).then(|| slot(new.len() - tail))]
        })?;
        let view = self.view();
        let start = left.map_or(Size::default(), |slot: Slot| view.offset_of(view.point_after(slot)));
        let end = right.map_or(view.size(), |slot| view.offset_of(view.point_before(slot))).max(start);
        let [original, written] = [old, new].map(|text| String::from_iter(&text[head..text.len() - tail]));
        Ok(Some(Passage {
            id: self.history.passage_id(&[restore.into()]),
            at: start,
            len: end - start,
            original,
            written,
            present: view.slice(start.chars as usize..end.chars as usize),
            reverted: self.is_taken_back(change.run),
            own: Vec::new(),
            contested: false,
            readings: None,
            moved_from: None,
            accepted_by: self.acceptor_of_restore(change.run),
            accepted_part: None,
        }))
    }
}

/// How many characters two texts begin with alike, up to the last blank among those.
fn same_words<'a>(one: impl Iterator<Item = &'a char>, other: impl Iterator<Item = &'a char>) -> usize {
    let same = one.zip(other).take_while(|(a, b)| a == b).zip(1..);
    same.filter(|((c, _), _)| c.is_whitespace()).last().map_or(0, |(_, count)| count)
}
