//! A paste that names the change that was its cut. It brings what that change deleted, whatever its own text says.

use retract_prose::is_line_end;

use super::cuts::{can_move, paste_turned};
use super::halves::{Half, flows_on};
use super::{splice, turns};
use crate::checkout::View;
use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Op, Operation, Ops, RunIx};
use crate::{Head, Splice};

/// Writes nothing, and says so, if there is no such cut.
pub(super) fn write(draft: &mut Draft, pasted: &Splice, cut: &Head) -> bool {
    let Some(cut) = standing_cut(draft.view(), draft.run(), cut) else { return false };
    let (Splice { at, delete, insert }, text) = (*pasted, cut.text(draft.view()));
    // An object of a Word file cannot be typed anew, so the fewest words move with it.
    let moves = can_move(&text) || text.contains('\u{FFFC}') || cut.empties_line(draft.view());
    // A few words are typed anew. Some of those on the clipboard may have left before the cut reached them.
    if !moves && text.len() >= insert.len() {
        let start = draft.progress();
        super::write_splice(draft, pasted, true, true);
        if !insert.is_empty() && draft.progress() != start {
            // Only by this can a comment tell its words from equal ones.
            draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Op(Link::Judges, cut.first())]));
        }
        return true;
    }
    if delete > 0 {
        splice::write(draft, &Splice { at, delete, insert: "" });
    }
    // The cut may have taken the line ends after its text for those that the clipboard has before it.
    let [lead, its_lead] = [insert, &text].map(|it| it.len() - it.trim_start_matches(is_line_end).len());
    let ends = insert.get(..lead.saturating_sub(its_lead)).filter(|&ends| text.ends_with(ends)).unwrap_or_default();
    let text = [ends, &text[..text.len() - ends.len()]].concat();
    let has_moved = moves && paste_turned(draft, cut, at, ends, true);
    // The size of the document was checked with the request's text.
    let arrives = if has_moved || text.len() < insert.len() { &text } else { insert };
    if !has_moved {
        turns::write(draft, &Splice { at, delete: 0, insert: arrives }, splice::write);
    }
    draft.is_adjusted |= arrives != insert;
    true
}

/// A change of this author's that did nothing but delete, and that has been neither undone nor pasted.
fn standing_cut(view: View, run: RunIx, cut: &Head) -> Option<Half> {
    let history = view.history;
    let (last, _) = history.find_head(cut).ok().filter(|(last, _)| last.seq < view.cut(last.chain))?;
    let [own, its] = [history.run(run), history.run_of(last.chain)].map(|run| &run.opening.signature);
    let is_own = history.chain(last.chain).run == run || (own.author == its.author && flows_on(own) && flows_on(its));
    let (chain, end) = (last.chain, last.seq + 1);
    let start = (end - history.change_of(last).len() as u32..end).find(|&seq| !history.is_aside(Op { chain, seq }))?;
    let cut = Half { ops: Ops { chain, start, end }, len: 0, goes_on: false };
    let only_deletes =
        |op: Op| history.written(op.into()).is_empty() && !Half { ops: op.into(), ..cut }.slots(view).is_empty();
    let stands = || cut.each_line(view).all(|line| line.stands(view) || line.has_yielded(view));
    (is_own && history.chain(chain).format > 1 && cut.edits(view).all(only_deletes) && stands())
        .then(|| Half { len: cut.each_line(view).map(|line| line.len).sum(), ..cut })
}
