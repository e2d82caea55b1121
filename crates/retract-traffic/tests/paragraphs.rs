//! Stories of whole paragraphs. `retract-traffic paragraphs --seed N --stories 1 --cases 1` prints one.

use retract_traffic::paragraphs::Flaw::{self, *};
use retract_traffic::paragraphs::Stories;
use retract_traffic::{NewEngine, Product};

/// Stories that the engine is known to get wrong. A seed that passes must be taken out.
type Open = [(Flaw, &'static [u64])];

const OPEN_IN_MARKDOWN: &Open = &[];
const OPEN_IN_WORD: &Open = &[(Misplaced, &[393, 399])];

fn has_only(open: &Open, engine: NewEngine, word: bool) {
    let flaws = Stories { stories: 600, seed: 0, word }.flaws(engine);
    let found = Vec::from_iter(flaws.iter().map(|(&flaw, all)| (flaw, Vec::from_iter(all.iter().map(|it| it.0)))));
    assert_eq!(found, Vec::from_iter(open.iter().map(|&(flaw, seeds)| (flaw, seeds.to_vec()))));
}

#[test]
fn paragraphs_of_markdown_stay_whole_and_under_their_headings() {
    has_only(OPEN_IN_MARKDOWN, &Product::boxed, false);
}

#[test]
fn so_do_those_of_a_word_document() {
    has_only(OPEN_IN_WORD, &Product::with_file, true);
}
