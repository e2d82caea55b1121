//! Steps in UTF-16 units among surrogate pairs, against a plain list of those units.

use fastrand::Rng;

use super::replica::created;
use crate::{Error, Splice, Step, Unit};

fn plain(text: &str, steps: &[Step]) -> Result<(), Error> {
    let mut units: Vec<u16> = text.encode_utf16().collect();
    for (edit, step) in steps.iter().enumerate() {
        let offsets = match *step {
            Step::Typed(Splice { at, delete, .. })
            | Step::Compared(Splice { at, delete, .. })
            | Step::Pasted(Splice { at, delete, .. }, _) => [at, at + delete, at],
            Step::Move { at, len, to } => [at, at + len, to],
        };
        if offsets.iter().any(|&offset| units.get(offset).is_some_and(|unit| (0xdc00..0xe000).contains(unit))) {
            return Err(Error::SplitsCharacter { edit });
        }
        match *step {
            Step::Typed(splice) | Step::Compared(splice) | Step::Pasted(splice, _) => {
                units.splice(offsets[0]..offsets[1], splice.insert.encode_utf16());
            }
            Step::Move { at, len, to } if to <= at => units[to..at + len].rotate_right(len),
            Step::Move { at, len, to } => units[at..to].rotate_left(len),
        }
    }
    Ok(())
}

fn random_step(rng: &mut Rng, len: &mut usize) -> Step<'static> {
    let at = rng.usize(..=*len);
    let count = rng.usize(..=(*len - at).min(4));
    if rng.u8(..3) == 0 {
        let to = rng.usize(..=*len - count);
        return Step::Move { at, len: count, to: if to <= at { to } else { to + count } };
    }
    let insert = ["", "a", "😀", "b😀c", "😀🙂"][rng.usize(..5)];
    *len = *len - count + insert.encode_utf16().count();
    Step::Typed(Splice { at, delete: count, insert })
}

#[test]
fn steps_are_refused_just_where_they_would_split_a_pair() {
    let (mut refused, mut passed) = (0, 0);
    for seed in 0..20_000 {
        let mut rng = Rng::with_seed(seed);
        let text: String = (0..rng.usize(..12)).map(|_| ['a', 'b', 'é', ' ', '😀'][rng.usize(..5)]).collect();
        let mut len = text.encode_utf16().count();
        let steps: Vec<Step> = (0..rng.usize(1..6)).map(|_| random_step(&mut rng, &mut len)).collect();
        let wanted = plain(&text, &steps);
        assert_eq!(created(&text).view().check_steps(&steps, Unit::Utf16), wanted, "seed {seed}: {text:?}, {steps:?}");
        *if wanted.is_ok() { &mut passed } else { &mut refused } += 1;
    }
    assert!(refused > 5_000 && passed > 5_000, "{refused} were refused, and {passed} passed");
}
