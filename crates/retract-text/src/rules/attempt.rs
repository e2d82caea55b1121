//! An edit changes the text by its splice alone. So each plan is checked once it is written, and one that has done
//! anything else is withdrawn within the same change.

use super::splice;
use crate::checkout::Rewrites;
use crate::draft::{Draft, Progress};
use crate::local::{Aside, Effect, Link, Operation, Target};
use crate::{Hunk, Size, Splice};

/// A change that a plan is to make to the text, at an offset in what the one before it has left.
pub(super) struct Wanted<'a> {
    pub at: u32,
    pub removed: &'a str,
    pub inserted: &'a str,
}

/// The stretch of the text that is not as wanted.
struct Slip {
    at: usize,
    shown: String,
    wanted: String,
}

pub(super) fn differ_in_spaces_at_most(a: &str, b: &str) -> bool {
    a.bytes().filter(|&byte| byte != b' ').eq(b.bytes().filter(|&byte| byte != b' '))
}

impl Draft<'_> {
    /// Whether what was written since `start` has made just the wanted changes. Stray and missing spaces are put right,
    /// and after any other slip it is all withdrawn.
    pub(super) fn confirm(&mut self, start: Progress, wanted: &[Wanted]) -> bool {
        if self.reaches(start, wanted) {
            return true;
        }
        self.give_up(start);
        false
    }

    /// The same for what must change nothing, while soft spaces are held.
    pub(super) fn confirm_unseen(&mut self, start: Progress) -> bool {
        let is_unseen = self.slip(start, &[]).is_none();
        if !is_unseen {
            self.withdraw_since(start);
        }
        is_unseen
    }

    /// Goes back to the text at `start`. A veto cannot be withdrawn, so whatever one has uncovered is deleted.
    pub(super) fn give_up(&mut self, start: Progress) {
        self.rests_on = None;
        self.withdraw_since(start);
        if let Some(Slip { at, shown, wanted }) = self.slip(start, &[]) {
            for one in retract_prose::diff(&shown, &wanted) {
                let splice = Splice { at: at + one.at, delete: one.delete, insert: &one.insert };
                splice::write_bare(self, &splice, Some(Aside::Upkeep));
            }
        }
    }

    /// It lasts when this edit is taken back.
    fn withdraw_since(&mut self, start: Progress) {
        let ops = self.ops_since(start);
        if !ops.is_empty() {
            let target = self.intern(Target { run: self.run(), edits: [ops].into(), own: true });
            self.write(&Operation::with([Aside::Upkeep.effect(), Effect::Target(Link::Restates, target)]));
        }
    }

    /// Like [`Self::confirm`], but what has slipped stays written.
    pub(super) fn reaches(&mut self, start: Progress, wanted: &[Wanted]) -> bool {
        let Some(slip) = self.slip(start, wanted) else { return true };
        differ_in_spaces_at_most(&slip.shown, &slip.wanted) && {
            self.respace(&slip);
            self.slip(start, wanted).is_none()
        }
    }

    fn respace(&mut self, slip: &Slip) {
        let (mut at, mut shown, mut wanted) = (slip.at, slip.shown.chars().peekable(), slip.wanted.chars().peekable());
        while shown.peek().or(wanted.peek()).is_some() {
            if shown.peek() == wanted.peek() {
                (_, _, at) = (shown.next(), wanted.next(), at + 1);
            } else if shown.next_if_eq(&' ').is_some() {
                splice::write_bare(self, &Splice { at, delete: 1, insert: "" }, Some(Aside::Upkeep));
            } else {
                splice::write_bare(self, &Splice { at, delete: 0, insert: " " }, Some(Aside::Upkeep));
                (_, at) = (wanted.next(), at + 1);
            }
        }
    }

    /// Goes from the wanted text back to that at `start`, and on to the one that shows. So it reads only what has changed.
    fn slip(&self, start: Progress, wanted: &[Wanted]) -> Option<Slip> {
        let mut rewrites = Rewrites::default();
        for change in wanted.iter().rev() {
            let at = Size { chars: change.at, utf16: change.at };
            rewrites.delete(at, change.inserted);
            rewrites.insert_in_pieces(at, change.removed);
        }
        self.replay(start, &mut rewrites);
        let mut hunks = rewrites.way_back();
        hunks.retain(|hunk| hunk.removed != hunk.inserted);
        // Equal text may have been matched in another way, as when one of two blank lines goes.
        let (view, at) = (self.view(), hunks.first()?.at.chars as usize);
        let (mut slip, mut end) = (Slip { at, shown: String::new(), wanted: String::new() }, at);
        for Hunk { at, removed, inserted } in &hunks {
            let same = view.slice(end..at.chars as usize);
            slip.shown.extend([&same[..], removed]);
            slip.wanted.extend([&same[..], inserted]);
            end = at.chars as usize + removed.chars().count();
        }
        (slip.shown != slip.wanted).then_some(slip)
    }
}
