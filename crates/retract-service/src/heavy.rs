//! Which edits are planned on a copy of the document, since they would hold up the event loop for longer than copying does.
//!
//! A writer who is late sends many keys or tokens at once. If that cost a copy, one hiccup would keep them late for good.

use retract_sync::EditRequest;
use retract_text::{Document, Step};

/// Planning a step takes about as long as copying so many operations. A copy is never made for few, and always for many.
const COPIED_PER_STEP: usize = 1_000;
const FEW_STEPS: usize = 256;
/// More on a live socket come from a writer who is behind, and who catches up only with a sure share of the core.
const FEW_LATE_STEPS: usize = 32;
const MANY_STEPS: usize = 2_000;
/// A paste is compared with what it replaces, and what is deleted is judged word by word.
const LONG_REPLACEMENT: usize = 64 << 10;
/// A move can add as many markers as the document has, so each may double the cost of the next.
pub const FEW_MOVES: usize = 4;
const FEW_MARKERS: usize = 1_000;
/// A word moves only if it was a line of its own, so as few as one in so many are taken to.
const WORDS_PER_MOVE: usize = 64;
const KEYSTROKE_BYTES: usize = 3;

/// A sentence that is pasted or deleted can complete a move.
fn may_move(step: &Step) -> bool {
    step.splice().is_none_or(|it| it.insert.len().max(it.delete) > KEYSTROKE_BYTES)
}

/// The moves that are asked for by name, and those that cuts and pastes can make together.
fn moves_among(steps: &[Step]) -> usize {
    let splices = || steps.iter().filter_map(Step::splice);
    let cuts = splices().filter(|it| it.insert.is_empty() && it.delete > KEYSTROKE_BYTES).count();
    let pastes = splices().filter(|it| it.insert.len() > KEYSTROKE_BYTES).count();
    steps.len() - splices().count() + cuts.min(pastes)
}

/// One key or token is never heavy, so nobody need ask.
pub fn is_word(edit: &EditRequest) -> bool {
    matches!(edit.steps, [step] if step.is_word())
}

pub fn is_heavy(document: &mut Document, &EditRequest { steps, .. }: &EditRequest) -> bool {
    let replacing = steps.iter().filter_map(Step::splice).filter(|it| it.delete > 0);
    let many_steps = (document.operations() as usize / COPIED_PER_STEP).clamp(FEW_STEPS, MANY_STEPS);
    let movers = |is_word| steps.iter().filter(|step| may_move(step) && step.is_word() == is_word).count();
    replacing.map(|splice| splice.insert.len() + splice.delete).sum::<usize>() > LONG_REPLACEMENT
        || steps.len() > many_steps
        || moves_among(steps) > FEW_MOVES
        || (movers(false) + movers(true) / WORDS_PER_MOVE) * document.markers() > FEW_MARKERS
        || document.is_slow_to_plan(steps)
}

/// Whether planning it on a copy is sure to take long.
pub fn is_long(edit: &EditRequest, is_live: bool) -> bool {
    edit.steps.len() > if is_live { FEW_LATE_STEPS } else { FEW_STEPS }
}

#[cfg(test)]
mod tests {
    use retract_text::{AuthorKind, Edit, Signature, Splice, Unit};

    use super::*;

    const LINE: &str = "The Buyer shall pay the Seller within 30 days of each invoice.\n";

    /// Its first line has had a letter typed at so many places, and some of its other lines have moved.
    fn worn(keys: usize, moves: usize) -> Document {
        let (mut document, mut rng) = (Document::new(), fastrand::Rng::with_seed(1));
        let (author, label, origin) = ("ada".to_owned(), String::new(), String::new());
        let kind = AuthorKind::Person;
        let by = Signature { author, kind, label, origin, time_ms: 1, nonce: 0, automatic: false, token: None };
        let run = document.create(&by, &LINE.repeat(100), &[], None).unwrap().id.run;
        let moves =
            (0..moves).map(|n| Step::Move { at: (10 + 3 * n) * LINE.len(), len: LINE.len(), to: 90 * LINE.len() });
        let typed = (0..keys).map(|_| Step::Typed(Splice { at: rng.usize(1..LINE.len()), delete: 1, insert: "x" }));
        for step in moves.chain(typed) {
            document.edit(&Edit { run, base: None, steps: &[step], unit: Unit::Scalar, key: None }).unwrap();
        }
        document
    }

    fn needs_copy(document: &mut Document, count: usize, insert: &str) -> bool {
        let steps = vec![Step::Typed(Splice { at: 30, delete: 0, insert }); count];
        let edit = EditRequest { run: None, base: None, steps: &steps, unit: Unit::Scalar, key: None };
        !crate::write::needs_no_draft(document, &edit)
    }

    #[test]
    fn a_late_writers_keys_and_tokens_cost_no_copy_until_they_would_stall_the_loop() {
        let document = &mut worn(150, 20);
        for insert in ["x", " notice"] {
            assert!(!needs_copy(document, 60, insert), "{insert}");
            assert!(needs_copy(document, 250, insert), "{insert}");
        }
        assert!(needs_copy(document, 20, LINE));
    }

    #[test]
    fn one_token_costs_no_copy_however_worn_its_clause_is() {
        let document = &mut worn(3_000, 0);
        assert!(!needs_copy(document, 1, " notice"));
        assert!(needs_copy(document, 1, LINE));
    }
}
