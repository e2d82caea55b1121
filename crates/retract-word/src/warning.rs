//! What someone should know before they rely on a file.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WarningKind {
    HiddenText,
    StaleReference,
    BrokenReference,
    TypedReference,
    /// A list begins with a number that almost, but not quite, goes on from the list above.
    BrokenCount,
    StaleContents,
    AcceptedChanges,
    UnreadContent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Warning {
    pub kind: WarningKind,
    pub message: String,
    /// An offset into the text, in characters.
    pub at: Option<u32>,
}

/// Words as a message quotes them.
pub(crate) fn quoted(words: &str) -> String {
    let words = words.trim();
    format!("“{words:.80}{}”", if words.chars().nth(80).is_some() { "…" } else { "" })
}
