//! The judge's stories on the model.

#[path = "../examples/judge/adapter.rs"]
mod adapter;

use retract_traffic::{Ingredient, Vocabulary, try_seed};

#[test]
fn generated_drafting_has_no_fault() {
    let vocabulary = Vocabulary::built_in();
    for (ingredients, seeds) in [(&[][..], 0..12), (&Ingredient::IN_TURN, 12..24), (Ingredient::all(), 24..36)] {
        for seed in seeds {
            let (_, failure) = try_seed(&adapter::Model::boxed, &vocabulary, ingredients, seed);
            assert!(failure.is_none(), "seed {seed} with {ingredients:?}: {failure:?}");
        }
    }
}
