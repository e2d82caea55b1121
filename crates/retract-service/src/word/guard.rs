//! The edits that a Word document refuses. That follows from a request and its base, so every peer refuses alike.

use retract_api::Code;
use retract_sync::EditRequest;
use retract_text::{Document, Edit, RunId, Signature, Splice, Step, Unit, Version};
use retract_word::{Layout, Map, OBJECT, ReadOnly, can_be_typed};

use super::Source;
use crate::failure::{Failure, Result};

/// The run that an edit would go in, or the opening of that if it has yet to begin.
pub type Destined = Result<RunId, Signature>;

/// Laying out more characters and bytes of a map holds up typing.
const SMALL_DOCUMENT: usize = 200_000;

/// Whether [`check_steps`] may have to lay out a large document.
pub fn is_slow_to_check(document: &mut Document, edit: &EditRequest) -> bool {
    let Some([_, map]) = document.attachment() else { return false };
    document.size().chars as usize + map.len() > SMALL_DOCUMENT
        && (Map::encodes_locks(map)
            || edit.steps.iter().filter_map(Step::splice).any(|it| it.insert.contains(OBJECT))
            || document.may_join_lines(edit.base, edit.steps, edit.unit) != Ok(false))
}

/// `run` is needed only if a step inserts U+FFFC. A keystroke that joins no lines costs no pass over the text, unless some of
/// that is locked.
pub fn check_steps(document: &mut Document, edit: &EditRequest, run: Option<Destined>) -> Result<()> {
    let Some(has_locks) = document.attachment().map(|[_, map]| Map::encodes_locks(map)) else { return Ok(()) };
    let EditRequest { base, steps, unit, .. } = *edit;
    let refused =
        || steps.iter().filter_map(Step::splice).flat_map(|it| it.insert.chars()).filter(|&c| !can_be_typed(c));
    if let Some(c) = refused().find(|&c| c != OBJECT) {
        return Err(Failure::bad(format!("a Word document cannot hold the character U+{:04X}", c as u32)));
    }
    if has_locks || document.may_join_lines(base, steps, unit)? {
        document.check_edit(base, steps, unit)?;
        let Some((map, state)) = Source::of(document, base)?.open_as_stored()? else { return Ok(()) };
        let mut guard = Layout::new(&map, &state).guard(unit == Unit::Utf16);
        let checked = steps.iter().try_for_each(|step| match *step {
            Step::Move { at, len, to } => guard.relocate(at, len, to),
            Step::Typed(splice) | Step::Compared(splice) | Step::Pasted(splice, _) => {
                let Splice { at, delete, insert } = splice;
                guard.splice(at, delete, insert)
            }
        });
        checked.map_err(|why| Failure::new(Code::ReadOnly, why.to_string()))?;
    }
    if refused().next().is_some() { check_moved_objects(document, edit, run) } else { Ok(()) }
}

/// A paste can complete a move, which only trying it shows.
fn check_moved_objects(document: &Document, edit: &EditRequest, run: Option<Destined>) -> Result<()> {
    let added =
        || Failure::bad("U+FFFC stands for an image, a field or another object, which can be moved but not added");
    let (EditRequest { base, steps, unit, .. }, run) = (*edit, run.ok_or_else(added)?);
    let mut copy = document.clone();
    let strays = stray_references(&mut copy, base)?;
    let run = run.or_else(|opening| copy.open_run(&opening, None).map(|opened| opened.id.run))?;
    let written = copy.edit(&Edit { run, base, steps, unit, key: None })?;
    if written.patches.iter().any(|patch| patch.writer == Some(run) && patch.insert.contains(OBJECT)) {
        return Err(added());
    }
    if stray_references(&mut copy, Some(&written.id.into()))? > strays {
        return Err(Failure::new(Code::ReadOnly, ReadOnly::Note.to_string()));
    }
    Ok(())
}

fn stray_references(document: &mut Document, version: Option<&Version>) -> Result<usize> {
    let opened = Source::of(document, version)?.open_as_stored()?;
    Ok(opened.map_or(0, |(map, state)| Layout::new(&map, &state).stray_references()))
}
