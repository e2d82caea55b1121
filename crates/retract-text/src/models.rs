//! New text that is to look like other text than its neighbours, such as a heading after a sub-clause.
//!
//! Its change has a field that names, for some of the characters that it writes, an older one as their model.

use retract_prose::Modelled;

use crate::change::models_in;
use crate::checkout::View;
use crate::history::History;
use crate::local::{Op, Slot, Slots};
use crate::{Document, Edit, Error, Side, Written};

impl Document {
    /// [`Self::edit`] with models. Any at all cost a copy of the document.
    pub fn edit_modelled(&mut self, edit: &Edit, all: &[Modelled]) -> Result<Written, Error> {
        if all.is_empty() {
            return self.edit(edit);
        }
        let (mut trial, first_new) = (self.clone(), self.history.graph.len);
        let written = trial.edit(edit)?;
        let Some(plain) = &written.change else { return Ok(written) };
        let slot_in = |view: View, at: usize| (at < view.size().chars as usize).then(|| view.slot_at(at as u32).0);
        let base = edit.base.cloned().unwrap_or_else(|| self.version());
        let in_base = trial.at(&base, |view| Vec::from_iter(all.iter().map(|it| slot_in(view, it.model))))?;
        let field = trial.at(&written.id.into(), |view| {
            let (history, mut field, slot) = (view.history, String::new(), |at| slot_in(view, at));
            let models = all.iter().zip(in_base).map(|(it, old)| if it.is_in_base { old } else { slot(it.model) });
            for (new, model) in all.iter().zip(models).filter_map(|(it, model)| Some((it.new.clone(), model?))) {
                let own =
                    Vec::from_iter(new.filter_map(slot).filter(|&it| history.lv(history.writer(it)) >= first_new));
                for row in own.chunk_by(|one, next| one.n + 1 == next.n) {
                    field += &history.model_line(Slots { end: row[0].n + row.len() as u32, ..row[0].into() }, model);
                }
            }
            field
        })?;
        let field = [models_in(plain.bytes()).unwrap_or_default(), field.as_bytes()].concat();
        self.take_over(plain.with_models(edit.key, &field), edit.key)
    }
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
