//! Gives a region the choices that bear on it.

use rustc_hash::FxHashMap;

use super::Gathered;
use crate::choosing::Drops;
use crate::history::History;

impl Gathered {
    /// Each is among its keys already, as a switch of the edits that it names.
    pub(super) fn add_choices(&mut self, history: &History) {
        let Self { region, slots, ops, .. } = self;
        let cells = std::cell::LazyCell::new(|| FxHashMap::from_iter(slots.iter().copied().zip(0_u32..)));
        for (choice, &op) in (0..).zip(&*ops).filter(|(_, op)| !history.chain(op.chain).edits_text) {
            let Some(drops) = Drops::read(history, op) else { continue };
            for (&slot, &cell) in drops.slots().flat_map(|slots| slots.each()).filter_map(|it| cells.get_key_value(&it))
            {
                let own = &region.cells[cell as usize];
                let marks =
                    own.writer.map(|key| (key, true)).into_iter().chain(own.cutters.iter().map(|&key| (key, false)));
                for (key, _) in marks.filter(|&(key, wrote)| drops.has_mark(ops[key as usize], slot, wrote)) {
                    region.choices.droppers.entry((key, cell)).or_default().push(choice);
                }
            }
            let older = (0..choice).filter(|&key| !drops.was_previewed(history, ops[key as usize]));
            region.choices.unseen.extend(older.map(|key| [choice, key]));
        }
    }
}
