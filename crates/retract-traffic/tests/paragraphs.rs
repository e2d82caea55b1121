//! Stories of whole paragraphs. `retract-traffic paragraphs --seed N --stories 1 --cases 1` prints one.

use retract_traffic::paragraphs::Flaw::{self, *};
use retract_traffic::paragraphs::Stories;
use retract_traffic::{NewEngine, Product};

/// Stories that have a flaw, or a paragraph whose place is a marked guess. A seed that has neither must be taken out.
type Open = [(Flaw, &'static [u64])];

const PLAIN: Stories = Stories { stories: 600, seed: 0, word: false, short_end: false };

fn has_only(open: &Open, engine: NewEngine, stories: Stories) {
    let flaws = stories.flaws(engine);
    let found = Vec::from_iter(flaws.iter().map(|(&flaw, all)| (flaw, Vec::from_iter(all.iter().map(|it| it.0)))));
    assert_eq!(found, Vec::from_iter(open.iter().map(|&(flaw, seeds)| (flaw, seeds.to_vec()))));
}

#[test]
fn paragraphs_of_markdown_stay_whole_and_under_their_headings() {
    has_only(&[], &Product::boxed, PLAIN);
}

#[test]
fn so_does_one_that_is_moved_after_a_line_which_was_typed_before_the_next() {
    has_only(&[], &Product::boxed, Stories { stories: 1, seed: 5_002_855, ..PLAIN });
}

#[test]
fn so_do_those_of_a_word_document() {
    has_only(&[], &Product::with_file, Stories { word: true, ..PLAIN });
}

#[test]
fn so_do_those_of_a_text_whose_last_line_has_fewer_ends() {
    has_only(&[(Guessed, &[21, 192, 582])], &Product::boxed, Stories { short_end: true, ..PLAIN });
}

/// One story for each way in which two paragraphs were joined, one was misplaced in silence, a deleted one's words came
/// back, or a gap was left uneven.
#[test]
fn so_do_those_that_once_went_wrong_there() {
    let joined = [
        5_001_274, 5_000_334, 5_002_636, 7_010_187, 7_014_492, 7_014_555, 7_009_533, 7_007_368, 7_010_666, 9_001_356,
        9_001_251,
    ];
    let uneven = [5_001_263, 5_000_231, 5_001_223, 5_000_661, 5_002_817, 5_002_185, 7_004_828, 7_004_439];
    let stayed = [9_000_493, 9_001_809];
    let misplaced = [7_008_881, 7_005_479, 7_006_480];
    let story = |seed| Stories { stories: 1, seed, short_end: true, ..PLAIN };
    joined.into_iter().chain(uneven).chain(stayed).for_each(|seed| has_only(&[], &Product::boxed, story(seed)));
    for seed in misplaced {
        assert_eq!(Vec::from_iter(story(seed).flaws(&Product::boxed).into_keys()), [Guessed], "seed {seed}");
    }
}
