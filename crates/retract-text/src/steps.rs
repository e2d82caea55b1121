//! Checks an edit's steps against the text at their base, before anything is written.

use crate::checkout::View;
use crate::{Error, Size, Splice, Step, Unit};

/// The most characters and operations in a history.
pub(crate) const MOST: usize = 1 << 28;

/// Bounds the search among earlier steps, which only a request in no order with characters of two units needs.
const MOST_PASSED: usize = 1 << 26;

impl View<'_> {
    #[inline]
    pub fn check_steps(&self, steps: &[Step], unit: Unit) -> Result<(), Error> {
        let mut wide = self.size().chars != self.size().utf16;
        let (mut len, mut bytes) = (self.size().get(unit) as usize, 0);
        for (edit, step) in steps.iter().enumerate() {
            let (end, delete, insert) = match *step {
                Step::Typed(Splice { at, delete, insert })
                | Step::Compared(Splice { at, delete, insert })
                | Step::Pasted(Splice { at, delete, insert }, _) => (at.saturating_add(delete), delete, insert),
                Step::Move { at, len, to } if at < to && to - at < len => {
                    return Err(Error::MovedIntoItself { edit });
                }
                Step::Move { at, len, to } => (at.saturating_add(len).max(to), 0, ""),
            };
            if end > len {
                return Err(Error::OutOfRange { edit, end, len });
            }
            let size = Size::of(insert);
            len = len - delete + size.get(unit) as usize;
            (wide, bytes) = (wide || size.chars != size.utf16, bytes + insert.len());
        }
        self.check_room(bytes, steps.len())?;
        if wide && unit == Unit::Utf16 { self.check_pairs(steps) } else { Ok(()) }
    }

    /// Keeps every counter well inside its type, also after merging with replicas that are as full.
    #[inline]
    pub fn check_room(&self, bytes: usize, operations: usize) -> Result<(), Error> {
        let (history, marks) = (self.history, self.marks().all().len());
        if history.chars + bytes > MOST || history.graph.len as usize + operations > MOST || marks > MOST / 4 {
            return Err(Error::TooLarge("a document's history holds at most 268 million edits and characters"));
        }
        Ok(())
    }

    /// Follows each offset back through the steps before it, to an insertion or to the text at the base.
    fn check_pairs(&self, steps: &[Step]) -> Result<(), Error> {
        let inserts: Vec<Vec<u16>> = steps
            .iter()
            .map(|step| step.splice().map_or("", |splice| splice.insert).encode_utf16().collect())
            .collect();
        // So many units at the start and at the end of the text are still those of the base.
        let (base, mut passed) = (self.size().utf16 as usize, 0);
        let (mut len, mut head, mut tail) = (base, base, base);
        for (edit, step) in steps.iter().enumerate() {
            let (offsets, deleted) = match *step {
                Step::Typed(Splice { at, delete, .. })
                | Step::Compared(Splice { at, delete, .. })
                | Step::Pasted(Splice { at, delete, .. }, _) => ([at, at + delete, at], delete),
                Step::Move { at, len, to } => ([at, at + len, to], 0),
            };
            for offset in offsets {
                let origin = match offset {
                    _ if offset <= head => Ok(offset),
                    _ if len - offset <= tail => Ok(base - (len - offset)),
                    _ => steps[..edit].iter().zip(&inserts).rev().try_fold(offset, |offset, (step, insert)| {
                        passed += 1;
                        offset_before(offset, step, insert)
                    }),
                };
                if origin
                    .map_or_else(|splits| splits, |offset| self.scalar_offset(offset as u32, Unit::Utf16).is_none())
                {
                    return Err(Error::SplitsCharacter { edit });
                }
            }
            if passed > MOST_PASSED {
                return Err(Error::TooLarge("send so many UTF-16 edits in the order of the text, or in parts"));
            }
            (head, tail) = (
                offsets.into_iter().fold(head, usize::min),
                offsets.into_iter().fold(tail, |tail, at| tail.min(len - at)),
            );
            len = len - deleted + inserts[edit].len();
        }
        Ok(())
    }
}

/// Where an offset was before a step. If the step made that place, whether it is inside a surrogate pair.
fn offset_before(offset: usize, step: &Step, insert: &[u16]) -> Result<usize, bool> {
    match *step {
        Step::Typed(Splice { at, delete, .. })
        | Step::Compared(Splice { at, delete, .. })
        | Step::Pasted(Splice { at, delete, .. }, _) => match offset.checked_sub(at) {
            None => Ok(offset),
            Some(inside) if inside < insert.len() => Err((0xdc00..0xe000).contains(&insert[inside])),
            Some(_) => Ok(offset - insert.len() + delete),
        },
        Step::Move { at, len, to } => {
            let (start, middle, end) = if to <= at { (to, at, at + len) } else { (at, at + len, to) };
            Ok(if (start..end).contains(&offset) {
                start + (offset - start + middle - start) % (end - start)
            } else {
                offset
            })
        }
    }
}
