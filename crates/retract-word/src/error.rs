//! Why a file is refused.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the file is too large: it has more than {0}")]
    TooLarge(&'static str),
    #[error("this is an old .doc file. Save it as .docx in Word first")]
    Doc,
    #[error("the file has a password. Remove it in Word first")]
    Encrypted,
    #[error("the file may hold macros. Save it as .docx in Word first")]
    Macros,
    #[error("the file is Strict Open XML. Save it as an ordinary Word document (.docx) first")]
    Strict,
    #[error("this is not a Word document (.docx)")]
    NotWord,
    #[error("the Word file is damaged: {0}")]
    Damaged(String),
}

impl Error {
    pub(crate) fn in_part(name: &str, fault: impl std::fmt::Display) -> Self {
        Self::Damaged(format!("{name:.100}: {:.200}", fault.to_string()))
    }
}
