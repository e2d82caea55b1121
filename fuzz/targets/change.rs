//! A change is refused and changes nothing, or leaves a document that verifies, saves and loads.
#![no_main]

use std::sync::LazyLock;

use retract_fuzz::history;
use retract_text::{Change, ChangeId, Document, Version};

static SAMPLE: LazyLock<Document> = LazyLock::new(history::sample);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(text) = str::from_utf8(input) {
        let _ = (text.parse::<Version>(), text.parse::<ChangeId>());
    }
    let mut document = SAMPLE.clone();
    for change in retract_fuzz::split(input).filter_map(|bytes| Change::decode(bytes).ok()) {
        let before = (document.version(), document.text());
        if document.receive(&change).is_err() {
            assert_eq!((document.version(), document.text()), before);
        }
    }
    if document.version() != SAMPLE.version() {
        document.verify().unwrap();
        assert_eq!(Document::load(&document.save()).unwrap().text(), document.text());
        history::exercise(&mut document);
    }
});
