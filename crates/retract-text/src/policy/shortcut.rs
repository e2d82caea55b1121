//! Recognises the commonest deletion, without reading all that the burst has deleted so far.

use super::window::{Piece, State, Window};

/// Whether the one character that the edit deletes lies amid its own run's text, some of which still stands, and
/// closes no gap that another run cut. Then deleting it changes nothing about what the burst covers.
#[inline]
pub(super) fn is_amid_its_run(window: &mut Window) -> bool {
    let Some(deleted) = window.get(-1).copied().filter(|piece| piece.state == State::Taken) else { return false };
    let run = window.run_of(deleted.slots().chain);
    let mut neighbour = |mut index: isize, step: isize| -> Option<Piece> {
        let mut cut_by_others = false;
        loop {
            let piece = *window.get(index)?;
            if piece.found() {
                let encloses = cut_by_others && piece.state == State::Taken;
                return (window.run_of(piece.slots().chain) == run && !encloses).then_some(piece);
            }
            cut_by_others |= window.hidden_by(&piece, |hider| hider != run);
            index += step;
        }
    };
    let Some(left) = neighbour(-2, -1) else { return false };
    let Some(right) = neighbour(0, 1) else { return false };
    let stands = |piece: &Piece| {
        let mut lifted = window.lifted_hiders(deleted.stretch.marks, deleted.slots().start);
        piece.state == State::Shown && lifted.all(|op| window.stands_for(piece, window.run_of(op.chain)))
    };
    stands(&left) || stands(&right)
}
