//! When two names are one. A Mac writes the `ü` of a file's name as two characters, and a keyboard types it as one.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, is_nfc};

/// Equal for names that Unicode calls canonically equivalent. Those that only look alike, as `Weiß` and `Weiss`, stay apart.
pub fn name_key(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc(name) { name.into() } else { name.nfc().collect::<String>().into() }
}

/// The same in any case.
pub fn caseless_key(name: &str) -> String {
    let lower = name_key(name).to_lowercase();
    if lower.is_ascii() { lower } else { lower.nfc().collect() }
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    one == other || name_key(one) == name_key(other)
}

/// A name composed and decomposed, for a search of a text's bytes.
pub(crate) fn forms(name: &str) -> Vec<String> {
    let mut all = vec![name.to_owned(), name.nfc().collect(), name.nfd().collect()];
    all.sort();
    all.dedup();
    all
}
