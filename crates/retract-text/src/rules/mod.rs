//! From a request and the text as its author saw it, the operations to write.
//!
//! The result goes into the change, so these rules can improve without replicas disagreeing about stored history. It
//! must depend only on that text and its history, never on how this replica happens to store them: a retry on another
//! replica has to build the same bytes. Raise `RULES` in `change/opening.rs` with any change to the result.
//!
//! # Terms
//!
//! The head of `checkout/mod.rs` has the others.
//!
//! | Term | Meaning |
//! | --- | --- |
//! | Draft | A change while it is being written. Each operation takes effect at once, and the next is planned on the result. In the text, a draft is work that stands taken back (`rules/drafts.rs`). |
//! | Aside | An operation that the policy adds to an edit, such as a claim or a soft space. A revert or Ctrl-Z of the edit takes it along. |
//! | Claim | An aside that says what must stay, and what must stay away, whichever other runs are taken back |
//! | Mend | Gives back the old letters when part of a word is erased and typed again as it was (`rules/value.rs`, `retyping.rs`) |
//! | Row | A run's keys at one caret, judged as one edit. Its claims on a half-typed word, and a colleague's, are *passing*: the key that parts the words ends them (`rules/rows.rs`). |
//! | Pin | A claim that stops a soft space from coming or going with an edit, which must change the text by its splice alone. Another kind keeps the end of a new or restored line for a word that was put into it (`rules/line_ends.rs`). Neither has anything to do with a laptop's pins. |
//! | Twin | Another run's word that a cut has left in the place of an equal, older one. The cut holds it (`rules/twins.rs`). |
//! | Site | What another run did at one place: the words that it wrote in a row, and the text that they replaced. In `resend.rs` it is the slot at which an operation edits. |
//! | Cut | Text that a run deleted in one go: by one splice, or by keys in a row. A replacement stands for the cuts that its writing went on from, and any other is a site of its own. |
//! | Repair | What a revert, an undo or a Ctrl-Z adds so that its result has only words that someone wrote |
//! | Value | A word or a number, as reverts.md defines it. The policy holds a changed one whole. |
//! | Hop | Takes what was just typed to the other side of hidden text, when a further key shows that it belongs there. Several words or a line are moved, and one word is written again. A server that finds a racing deletion of that word deletes the new letters too (`rules/races.rs`), and a paste fetches those. |
//!
//! # A paragraph is a unit
//!
//! A paragraph owns the line ends after it. Edits that give the same text take the same line ends, however they were
//! typed.
//!
//! | An edit that | Is written so | In `rules/` |
//! | --- | --- | --- |
//! | Adds, deletes or moves `\nP` at the end of a line | As `P\n` at the start of the next. In Word the new `\n` names the one before it as its model, and an edit at the end of a cell or a section is left as it is. | `turns.rs` |
//! | Moves lines to or from the end of a text whose last line has fewer ends | It writes the missing ends, moves the lines with their own, and deletes as many at the new end | `text_end.rs` |
//! | Adds text beside lines that have their ends before them, as the last of a text may | It passes neither those ends nor the markers of their move | `turns.rs`, `leans.rs` |
//! | Erases one of several line ends | It takes that of an emptied line, or else the newest | `turns.rs` |
//! | Joins the next line by Delete, and erases it | The last key gives the first line end back, and takes the erased line's | `late_turns.rs` |
//! | Types a line at the start of the next, and presses Enter | That moves it out from under hidden headings, and out of that line's move | `late_turns.rs` |
//! | Pastes a paragraph's cut words into a new line, after its old one was erased | As one move of the line. In Word, only if both lines look alike. | `by_hand.rs` |
//! | Leaves a paragraph deleted with its end | It covers what others had hidden there | `struck.rs` |
//! | Moves or adds lines beside hidden or moved ones | Each stays under its heading, so a new last sub-clause is part of its clause's move. Ranks come from `#`, titles, numbers and brackets, or in Word from a paragraph's level. | `sections.rs` |
//!
//! Where a revert, an undo or a Ctrl-Z would still put two texts on one line that were never on one, a repair shows the
//! line end between them (`review/repairs/lines.rs`). A server writes the same repair when racing edits have done that
//! (`raced_lines.rs`). So words that are typed into a paragraph while it is deleted keep its line, until they are
//! erased. A revert or an undo also hides a line that it would leave empty, unless someone has had it so or it ends a
//! cell or a section (`empty_lines.rs`). If it makes another line the last, it shows or hides the line ends by which
//! the two differ (`last_line.rs`). A paragraph that it leaves under another heading is marked (`review/headings.rs`).
//! A server hides such an empty line after a race too, and evens out the gaps at a text's end (`raced_gaps.rs`).
//!
//! # An edit changes the text by its splice alone
//!
//! The draft keeps a trail of all that its operations show and hide, and `rules/attempt.rs` compares that with the
//! request after each plan.
//!
//! | The plan has | Then |
//! | --- | --- |
//! | Made just the splice | It stands |
//! | Also shown or hidden a space | The space is deleted or written |
//! | Done anything else | It is withdrawn within the same change, and the next plainer one is tried: a move or a comparison, then the splice with its claims, then the splice with its pins alone |
//!
//! A mend or a hop must change nothing. A key skips the draft only if no soft space could come or go with it
//! (`keystroke.rs`). The one exception is a paste that brings along what others did to its text, which says `adjusted`.
//! It is checked against that.
//!
//! So an edit releases no claim that the page relies on. If a revert, an undo or a Ctrl-Z has left a word only because
//! letters were being typed in front of it, the key that sets them apart notes the claim as *outgrown*, and its peer
//! releases that in a change of its own (`steady.rs`). So it does the pin of a soft space that a colleague's edit has
//! put at a caret, once the typist's own blank stands beside that.
//!
//! # Cuts, copies and pastes
//!
//! The two halves of a move are in one run, or in one person's automatic runs.
//!
//! | Meanwhile, someone else | The move | In `rules/` |
//! | --- | --- | --- |
//! | Changes the cut text without having seen the cut, or while that stands taken back | Brings that along, with whatever they go on typing there | `pasting.rs` |
//! | Writes in the hole that the cut left | Leaves that in place, and moves the text on its two sides | `pasting.rs` |
//! | Deletes what is around the hole | Shows the text. Covers of a cut yield to vetoes of it, and each paste writes one. | `open_cuts.rs` |
//! | Cuts the same text | Releases their cut, if the paster has seen it, and brings along their corrections. *Scraps*, which only they cut, are deleted again until they paste. A revert or a Ctrl-Z of their cut withdraws that deletion, and redlines read it as the cut (`rules/races.rs`). Their own paste then moves the text on. | `rivals.rs` |
//! | Moves a part of the cut text away | Fetches each piece from where it is | `holes.rs` |
//! | Edits or cuts a line beside it, so that a repair or a claim there rests on the cut | Says that again. What it cannot repeat ends, as it would in a race, and the paste says `adjusted`. | `lapses.rs` |
//! | Changes a pasted copy, or deletes a sentence of its original | Is none. Their edit vetoes the copy, so the copy stays and the original is plainly deleted. | `copies.rs` |
//!
//! A move has a part for each stretch that earlier moves have brought together. One that no request spelt out may have
//! 100 parts, and all such in one change 500 besides their first. Past that, a paste stays a paste.
//!
//! # How much one edit reads
//!
//! Text that stands taken back counts towards no bound, unless it is of the latest eight runs that were (`drafts.rs`).
//!
//! The policy looks only near an edit, so that its cost does not follow the document's size. Walks are bounded in
//! characters or in *breaks*, which are equal on all replicas: a break is where the numbering of slots jumps or their
//! marks change. A row of backspaces has none. What lies past a bound gets no claim, so there an original comes back,
//! and a paste stays a paste.
//!
//! | To find | It reads at most | In `rules/` |
//! | --- | --- | --- |
//! | That a key needs no rule | 13 characters on each side, 32 breaks of hidden text, and the start of the typing until that is 224 characters away, for a key of up to 16 bytes | `keystroke.rs` |
//! | The values around an edit | 3 blanks or 80 characters on each side. Of a long hidden gap, 64 slots from each end and around the ends of the cut, and 22 for a backspace. A value has up to 64 characters. | `window.rs`, `value.rs` |
//! | The hidden text inside a changed value | From each end, 12 breaks past the last that needs a cover, and 1,024 in all | `value.rs` |
//! | The sites that it bears on | What it deletes, and on each side 80 breaks, 600 of the run's own characters, or 24 that were overwritten more than once. A key within a sentence stops after two words that its run has deleted. | `bearing.rs` |
//! | The whole of a site | 256 breaks on each side, or 8,192 if this run has changed its words. It ends 40 breaks or 400 characters past the run's last edit there, but never inside one of its cuts. | `bearing.rs`, `site.rs` |
//! | The rest of a sentence, and a paste's surroundings | 1,000 characters on each side | `replacement.rs`, `paste.rs` |
//! | The start of what was just typed, for a hop | 400 characters | `place.rs` |
//! | A parent among hidden slots | 32 left children, and 2,000 characters | `gaps.rs` |
//! | The cut that a paste completes, unless it names that | The author's last 50 edits, among the newest 256 runs. For an agent's lines, the last 10,000 edits of its run, and 2 million in one change. | `halves.rs`, `cuts.rs` |
//! | The copies of what it deletes | The last 50 edits of each other run that may go on, and 50,000 characters of them | `copies.rs` |
//! | The cut around older hidden text | 64 breaks on each side | `open_cuts.rs` |
//! | Hidden text that travels with a move | The rest of its paragraph and 4,000 slots before that, and 100,000 after it | `parts.rs`, `sections.rs` |
//! | The rest of a deleted paragraph | 100,000 hidden slots on each side | `struck.rs` |
//!
//! A splice that only inserts or only deletes up to 2,000 lines is written line by line, so that one clause of it can
//! be taken back alone. Pins go wherever the edit has stirred a soft space, however far away, and one that hides a
//! space lasts until its run has erased back to the sentence's start (`steady.rs`). Writing a move also costs a pass
//! over the document's markers.

mod attempt;
mod bearing;
mod blanks;
mod by_hand;
mod claim;
mod copies;
mod crossings;
mod cuts;
mod drafts;
mod earlier;
pub(crate) mod gaps;
mod halves;
mod holes;
mod judging;
mod keystroke;
mod lapses;
mod late_turns;
mod leans;
mod line_ends;
mod moves;
mod named_cut;
mod open_cuts;
mod original;
mod parts;
mod paste;
mod pasting;
mod place;
mod raced_marks;
mod races;
mod replacement;
mod retyping;
mod rivals;
mod rows;
mod sections;
mod sight;
mod site;
mod spaces;
mod splice;
mod steady;
mod struck;
mod text_end;
mod turns;
mod twins;
mod value;
mod walk;
mod window;

pub(crate) use blanks::softening;
pub(crate) use crossings::Crossings;
pub(crate) use drafts::Watched;
pub(crate) use halves::deleted;
pub(crate) use judging::write_with_claims_alone;
pub(crate) use keystroke::plain_keystroke;
pub(crate) use leans::{line_markers, moves_lines};
pub(crate) use races::Reconciling;
pub(crate) use rivals::{possible_scraps_of, scraps_of};
pub(crate) use rows::key_before;
pub(crate) use site::SHORT;
pub(crate) use steady::pin_gaps;
pub(crate) use text_end::write_padded_move;
pub(crate) use turns::is_spare_end;

use attempt::Wanted;

use crate::draft::Draft;
use crate::local::{Aside, Effect, Link, Operation};
use crate::{Splice, Step};

/// Writes one step, whose offsets count characters. Only the last step of a request may leave another text than it
/// spells out, since the offsets of any after it would be wrong.
pub(crate) fn write(draft: &mut Draft, step: Step, is_last: bool) {
    match step {
        Step::Move { at, len, to } => moves::write(draft, at as u32..(at + len) as u32, to as u32, true),
        Step::Pasted(splice, cut) if is_last && named_cut::write(draft, &splice, &cut) => {}
        Step::Typed(splice) | Step::Pasted(splice, _) => write_splice(draft, &splice, true, is_last),
        Step::Compared(splice) => write_splice(draft, &splice, false, is_last),
    }
    if draft.is_adjusted {
        draft.write(&Operation::with([Aside::Upkeep.effect(), Effect::Number(Link::Adjusted, 0)]));
    }
}

fn write_splice(draft: &mut Draft, splice: &Splice, is_typed: bool, may_adjust: bool) {
    let is_alone = is_typed || (may_adjust && draft.is_empty());
    if !is_alone && turns::may_share_ends(draft.sight(), splice) {
        write_as_it_is(draft, splice, is_typed, may_adjust);
    } else if !cuts::complete_with_other_ends(draft, splice, may_adjust) {
        turns::write(draft, splice, |draft, splice| write_as_it_is(draft, splice, is_typed, may_adjust));
    }
}

/// Writes a splice plainly if a key, a move or a comparison would change the text by anything else.
fn write_as_it_is(draft: &mut Draft, splice: &Splice, is_typed: bool, may_adjust: bool) {
    let (start, removed) = (draft.progress(), draft.view().slice(splice.at..splice.at + splice.delete));
    let wanted = [Wanted { at: splice.at as u32, removed: &removed, inserted: splice.insert }];
    if draft.write_if_plain(splice) && draft.confirm(start, &wanted) {
        return;
    }
    let (start, veto) = (draft.progress(), copies::veto(draft.sight(), splice, &removed));
    let is_written = cuts::complete(draft, splice, &removed, may_adjust) || (is_typed && paste::write(draft, splice));
    // A paste that brings others' changes along has checked itself.
    if !(is_written && (draft.is_adjusted || draft.confirm(start, &wanted))) {
        splice::write(draft, splice);
    }
    if let Some(veto) = veto.filter(|_| !draft.ops_since(start).is_empty()) {
        draft.write(&veto);
    }
}
