//! How high a line stands in the outline. In a Word document that is the level of its paragraph, which its text does not show.

use std::cell::{OnceCell, RefCell};

use retract_prose::{Rank, is_line_end};

use crate::change::Role;
use crate::checkout::{Form, Likeness, OpSet, Point, Standing, View};
use crate::local::Slot;

/// How far a line is read.
const LONGEST_LINE: usize = 20_000;

pub(crate) struct Ranks<'a> {
    view: View<'a>,
    likeness: OnceCell<RefCell<Likeness<'a>>>,
}

impl<'a> Ranks<'a> {
    pub fn new(view: View<'a>) -> Self {
        Self { view, likeness: OnceCell::new() }
    }

    /// That of the paragraph in the file which a line end looks like, if that is a heading or in a list.
    pub fn in_file(&self, end: Slot) -> Option<Rank> {
        let (view, history) = (self.view, self.view.history);
        let ranks = &history.edges.as_deref().filter(|it| !it.ranks.is_empty())?.ranks;
        let is_imported = |slot: &Slot| history.run_of(slot.chain).opening.role == Role::Import;
        let like = || self.likeness.get_or_init(|| view.likeness().into()).borrow_mut().paragraph_of(end);
        let source = Some(end).filter(is_imported).or_else(like).filter(is_imported)?;
        Some(ranks[ranks.binary_search_by_key(&source.n, |&(at, _)| at).ok()?].1)
    }

    pub fn of(&self, line: &str, end: Option<Slot>) -> Rank {
        end.and_then(|end| self.in_file(end)).unwrap_or_else(|| Rank::of(line))
    }

    /// Those of the lines with words among some slots.
    pub fn each(&self, mut slots: impl Iterator<Item = Slot>) -> impl Iterator<Item = Rank> {
        std::iter::from_fn(move || {
            let chars = slots.by_ref().take(LONGEST_LINE).map(|slot| (self.view.history.char(slot), slot));
            let (mut line, mut chars) = (String::new(), chars.skip_while(|(c, _)| c.is_whitespace()));
            let end = chars.find(|&(c, _)| is_line_end(c) || (line.push(c), false).1);
            (!line.is_empty()).then(|| self.of(&line, end.map(|(_, slot)| slot)))
        })
    }

    /// That of the first line from a point on, whether it shows or is deleted. What stands taken back is no part of it.
    pub fn first_from(&self, point: Point) -> Rank {
        let none = OpSet::EMPTY;
        let text = self.view.stretches(point, true, &none).filter(|it| it.form == Form::Text);
        let text = text.filter(|it| it.visible || it.writer == Standing::InEffect);
        self.each(text.flat_map(|it| it.slots.each())).next().unwrap_or(Rank::Text)
    }
}
