//! New text that is to look like other text than its neighbours, such as a heading after a sub-clause.
//!
//! Its change has a field that names, for some of the characters that it writes, an older one as their model.

use retract_prose::{Modelled, is_line_end};

use crate::change::models_in;
use crate::checkout::{OpSet, View};
use crate::history::History;
use crate::local::{Op, Slot, Slots};
use crate::{Change, Document, Edit, Error, Side, Written};

/// The words of some new lines, each with the model of its end.
pub(crate) type Ends = Vec<(String, Slot)>;

impl Document {
    /// [`Self::edit`] with models. Any at all cost a copy of the document.
    pub fn edit_modelled(&mut self, edit: &Edit, all: &[Modelled]) -> Result<Written, Error> {
        if all.is_empty() {
            return self.edit(edit);
        }
        let (mut change, ends) = match self.try_modelled(edit, all, Vec::new())? {
            Ok(planned) => planned,
            Err(held) => return Ok(held),
        };
        // Beside a move or hidden lines, the place of a new paragraph depends on its level.
        if !ends.is_empty()
            && let Ok((again, _)) = self.try_modelled(edit, all, ends)?
        {
            change = again;
        }
        self.take_over(change, edit.key)
    }

    /// Plans it on a copy, which knows the models of some `ends`. Gives the change, and those ends if they can matter.
    fn try_modelled(
        &self,
        edit: &Edit,
        all: &[Modelled],
        ends: Ends,
    ) -> Result<Result<(Change, Ends), Written>, Error> {
        let (mut trial, first_new) = (self.clone(), self.history.graph.len);
        trial.history.planned_models = ends;
        let written = trial.edit(edit)?;
        let Some(plain) = &written.change else { return Ok(Err(written)) };
        let slot_in = |view: View, at: usize| (at < view.size().chars as usize).then(|| view.slot_at(at as u32).0);
        let base = edit.base.cloned().unwrap_or_else(|| self.version());
        let in_base = trial.at(&base, |view| Vec::from_iter(all.iter().map(|it| slot_in(view, it.model))))?;
        let (field, ends) = trial.at(&written.id.into(), |view| {
            let (history, mut field, slot) = (view.history, String::new(), |at| slot_in(view, at));
            let mut ends = Ends::new();
            let models = all.iter().zip(in_base).map(|(it, old)| if it.is_in_base { old } else { slot(it.model) });
            for (new, model) in all.iter().zip(models).filter_map(|(it, model)| Some((it.new.clone(), model?))) {
                ends.extend(line_among_absent(view, new.start as u32).map(|words| (words, model)));
                let own =
                    Vec::from_iter(new.filter_map(slot).filter(|&it| history.lv(history.writer(it)) >= first_new));
                for row in own.chunk_by(|one, next| one.n + 1 == next.n) {
                    field += &history.model_line(Slots { end: row[0].n + row.len() as u32, ..row[0].into() }, model);
                }
            }
            ends.retain(|(_, model)| history.lv(history.writer(*model)) < first_new);
            (field, ends)
        })?;
        let field = [models_in(plain.bytes()).unwrap_or_default(), field.as_bytes()].concat();
        Ok(Ok((plain.with_models(edit.key, &field), ends)))
    }
}

/// The words of the line that ends at an offset, if something that does not show is beside that line.
fn line_among_absent(view: View, end: u32) -> Option<String> {
    view.chars_from(end, true).next().filter(|&c| is_line_end(c))?;
    let start = end - view.chars_from(end, false).take_while(|&c| !is_line_end(c)).count() as u32;
    let (first, last, none) = (view.slot_at(start).0, view.slot_at(end).0, OpSet::EMPTY);
    let beside =
        [view.stretch_before(view.point_before(first), &none), view.stretch_after(view.point_after(last), &none)];
    beside.iter().flatten().any(|it| !it.visible).then(|| view.slice(start as usize..end as usize).trim_start().into())
}

impl History {
    /// One line of the field.
    pub(crate) fn model_line(&self, new: Slots, model: Slot) -> String {
        format!("{} {} {}\n", new.start, new.len(), self.anchor(model, Side::Before))
    }

    /// Whether the change that ends with an operation names any.
    pub(crate) fn has_models(&self, last: Op) -> bool {
        self.verbatim.get(&self.lv(last)).is_some_and(|bytes| models_in(bytes).is_some())
    }

    /// All slots that have a model, in order.
    pub(crate) fn models(&self) -> Vec<(Slots, Slot)> {
        let fields =
            self.verbatim.iter().filter_map(|(&lv, bytes)| Some((lv, str::from_utf8(models_in(bytes)?).ok()?)));
        let lines = fields.flat_map(|(lv, field)| field.lines().map(move |line| (self.graph.op(lv), line)));
        let mut models = Vec::from_iter(lines.filter_map(|(last, line)| {
            let mut words = line.split(' ');
            let (start, len) = (words.next()?.parse::<u32>().ok()?, words.next()?.parse().ok()?);
            Some((
                Slots { chain: last.chain, start, end: start.checked_add(len)? },
                self.slot_of(&words.next()?.parse().ok()?)?,
            ))
        }));
        models.sort_by_key(|(slots, model)| (slots.chain, slots.start, slots.end, model.n));
        models
    }
}
