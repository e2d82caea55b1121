//! The judge's stories on the model.

#[path = "../examples/judge/adapter.rs"]
mod adapter;

use retract_traffic::{Ingredient, Vocabulary, try_seed};

/// The seeds that still fail. In this one, the choice `keep` loses a word in a pile of four runs.
const OPEN: [u64; 1] = [34];

#[test]
fn generated_drafting_has_no_fault_but_the_open_ones() {
    let vocabulary = Vocabulary::built_in();
    for (ingredients, seeds) in [(&[][..], 0..12), (&Ingredient::IN_TURN, 12..24), (Ingredient::all(), 24..36)] {
        for seed in seeds {
            let (_, failure) = try_seed(&adapter::Model::boxed, &vocabulary, ingredients, seed);
            assert_eq!(failure.is_some(), OPEN.contains(&seed), "seed {seed} with {ingredients:?}: {failure:?}");
        }
    }
}
