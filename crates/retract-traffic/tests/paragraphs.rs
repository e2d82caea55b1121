//! Stories of whole paragraphs. `retract-traffic paragraphs --seed N --stories 1 --cases 1` prints one.

use retract_traffic::paragraphs::Flaw::{self, *};
use retract_traffic::paragraphs::Stories;
use retract_traffic::{NewEngine, Product};

/// Stories that the engine is known to get wrong. A seed that passes must be taken out.
type Open = [(Flaw, &'static [u64])];

const OPEN_AT_A_SHORT_END: &Open = &[
    (Split, &[113]),
    (Blank, &[95]),
    (Tail, &[4, 67, 69, 99, 180, 226, 230, 315, 321, 416, 431, 466, 496, 498, 503, 540]),
];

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
    has_only(OPEN_AT_A_SHORT_END, &Product::boxed, Stories { short_end: true, ..PLAIN });
}
