//! Word documents. `retract-word` reads and writes the files, and this joins them to a document's history.
//!
//! | Module | Job |
//! | --- | --- |
//! | `source` | A version's text with what each character is to the file |
//! | `reading` | Paragraphs, views, and the page that quotes and clauses are found in |
//! | `guard` | The edits that a Word document refuses |
//! | `outside` | The runs of those who wrote in a file |
//! | `remarks` | Their comments |
//! | `creating`, `exports`, `imports` | A file that comes in, goes out and comes back |
//! | `agreed` | Words that a reply adds where we have added some too |
//! | `bases` | What a returned file is compared with |
//! | `parties` | What a party has had, and what it has written |
//! | `sender` | Who sent the first file, if that is said after its import |

mod agreed;
mod bases;
mod creating;
mod edges;
pub mod exports;
mod guard;
pub mod imports;
mod outside;
mod parties;
mod reading;
mod rejections;
mod remarks;
pub mod sender;
mod source;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use retract_api::{Code, Element, FileWarning, Unsupported, WarningKind};
use retract_word::{Bulk, Error, ObjectKind, Opened};

pub use creating::Incoming;
pub use edges::learn_edges;
pub use guard::{Destined, check_steps, is_slow_to_check};
pub use outside::{Outside, kind_of};
pub use reading::paragraphs;
pub use source::Source;

use super::extract::check_name;
use super::failure::{Failure, Result};
use super::schedule::room::reserve;

fn decode(docx: &str) -> Result<Vec<u8>> {
    BASE64_STANDARD.decode(docx.trim()).map_err(|_| Failure::bad("`docx` is not base64"))
}

fn open(file: &[u8]) -> Result<Opened> {
    reserve(Bulk::of_file(file)?.to_open())?;
    Ok(retract_word::open(file)?)
}

/// `to` or `from`.
fn check_party(field: &str, name: &str) -> Result<()> {
    if name.trim().is_empty() { Err(Failure::bad(format!("`{field}` is empty"))) } else { check_name(field, name) }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let reason = match error {
            Error::TooLarge(_) => return Self::new(Code::TooLarge, error.to_string()),
            Error::Doc => Unsupported::Doc,
            Error::Encrypted => Unsupported::Encrypted,
            Error::Macros => Unsupported::Macros,
            Error::Strict => Unsupported::Strict,
            Error::NotWord => Unsupported::NotWord,
            Error::Damaged(_) => Unsupported::Damaged,
        };
        Self::new(Code::UnsupportedFile, error.to_string()).with(|error| error.reason = Some(reason))
    }
}

/// `offset` turns characters into the unit that was asked for.
fn warnings(all: Vec<retract_word::Warning>, offset: impl Fn(u32) -> Option<u32>) -> Vec<FileWarning> {
    use retract_word::WarningKind as Own;
    let view = |retract_word::Warning { kind, message, at }| {
        let kind = match kind {
            Own::HiddenText => WarningKind::HiddenText,
            Own::StaleReference => WarningKind::StaleReference,
            Own::BrokenReference => WarningKind::BrokenReference,
            Own::TypedReference | Own::BrokenCount => WarningKind::TypedReference,
            Own::StaleContents => WarningKind::StaleContents,
            Own::AcceptedChanges => WarningKind::AcceptedChanges,
            Own::UnreadContent => WarningKind::UnreadContent,
        };
        FileWarning { kind, message, at: at.and_then(&offset), run: None }
    };
    all.into_iter().map(view).collect()
}

fn element(kind: ObjectKind) -> Element {
    match kind {
        ObjectKind::Field => Element::Field,
        ObjectKind::Contents => Element::Contents,
        ObjectKind::Image => Element::Image,
        ObjectKind::TextBox => Element::TextBox,
        ObjectKind::Equation => Element::Equation,
        ObjectKind::PageBreak => Element::PageBreak,
        ObjectKind::Footnote => Element::Footnote,
        ObjectKind::Endnote => Element::Endnote,
        ObjectKind::NoteNumber => Element::NoteNumber,
        ObjectKind::Symbol => Element::Symbol,
        ObjectKind::Other => Element::Other,
    }
}
