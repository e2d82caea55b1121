//! A file is refused, or can be edited and written, and then read and compared again. So can any text.
#![no_main]

use retract_fuzz::word::{Draft, packed};
use retract_word::{Export, Source, State, View, compare, compare_text, export_text, open};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for file in [input.to_vec(), packed(input)].into_iter().filter(|file| open(file).is_ok()) {
        let base = Draft::read(&file);
        let now = base.clone().edit(&mut fastrand::Rng::with_seed(input.len() as u64), 5, true);
        now.view(View::Markdown);
        compare(&base.opened.map, &base.state(), &open(&now.redline(&base, "Ann")).unwrap());
    }
    if let Some(text) = str::from_utf8(input).ok().filter(|text| text.len() < 500) {
        let mut state = State::default();
        state.push(text, Some(0), Source::Like(0), None);
        compare_text(&state, &open(&export_text(&Export::clean(&state)).unwrap().file).unwrap()).unwrap();
    }
});
