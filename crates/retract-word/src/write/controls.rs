//! A content control whose content is all deleted or all inserted is tracked too. Otherwise it would be left empty, and show
//! its placeholder.

use super::blocks::Writer;
use super::redline::Tracked;
use crate::map::FrameIx;

pub struct OpenControl {
    /// Where its opening starts and ends in the sheet.
    opening: [usize; 2],
    /// What holds for all of its content so far.
    tracked: Option<Tracked>,
}

impl Writer<'_, '_> {
    pub fn open_control(&mut self, frame: FrameIx) {
        let start = self.sheet.out.len();
        self.open(frame);
        self.controls.push(OpenControl { opening: [start, self.sheet.out.len()], tracked: None });
    }

    /// Tells the controls that are open of a piece of their content.
    pub fn fill_controls(&mut self, own: Tracked) {
        for OpenControl { tracked, .. } in &mut self.controls {
            *tracked = Some(tracked.map_or(own, |all| [0, 1].map(|side| own[side].and(all[side]))));
        }
    }

    /// Word puts one range around a control's opening, and another around its end.
    pub fn close_control(&mut self, frame: FrameIx) {
        let (OpenControl { opening, tracked }, start) =
            (self.controls.pop().expect("it is open"), self.sheet.out.len());
        self.close(frame);
        let changes = tracked.into_iter().flatten().zip(["Del", "Ins"]).filter_map(|(by, kind)| Some((by?, kind)));
        for [start, end] in [[start, self.sheet.out.len()], opening] {
            let mut len = end - start;
            for (by, kind) in changes.clone() {
                let rest = self.sheet.out.split_off(start);
                self.signed(&format!("<w:customXml{kind}RangeStart"), by, "/>");
                self.sheet.out.push_str(&rest[..len]);
                self.sheet.put(&format!("<w:customXml{kind}RangeEnd w:id=\"{}\"/>", self.job.last_id));
                let after = &rest[std::mem::replace(&mut len, self.sheet.out.len() - start)..];
                self.sheet.out.push_str(after);
            }
        }
    }
}
