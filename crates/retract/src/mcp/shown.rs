//! What an agent has been shown of a text. A reply that holds text says so in its `version`, as in `v…@120+4000`, and the
//! agent hands that back with its rewrite. So no tool keeps a record, and a rewrite deletes nothing beyond a page's end.

use retract_client::api::Extent;

pub fn version_showing(version: &str, Extent { at, len }: Extent) -> String {
    format!("{version}@{at}+{len}")
}

/// The document's version, and the stretch that was shown with it. That is empty if the reply held no text.
pub fn split(given: &str) -> (String, Extent) {
    let parts = given.split_once('@').and_then(|(version, shown)| {
        let (at, len) = shown.split_once('+')?;
        Some((version, Extent { at: at.parse().ok()?, len: len.parse().ok()? }))
    });
    let (version, shown) = parts.unwrap_or((given, Extent { at: 0, len: 0 }));
    (version.to_owned(), shown)
}

pub fn plain(given: String) -> String {
    split(&given).0
}
