//! Word files as documents of plain text. No I/O, clocks or randomness.
//!
//! The file is kept. [`open`] reads its words, one paragraph a line, and a [`Map`] from each character to the XML. A
//! [`State`] is any later text, with what each character is to that map. [`Layout`] works out its numbers, tables and
//! references, and [`export`] writes it back, changing only the paragraphs that differ.
//!
//! ```
//! use retract_word::{Export, Source, State, export, export_text, open};
//!
//! let mut markdown = State::default();
//! markdown.push("Pay within **30** days.\n", Some(0), Source::Like(0), None);
//! let file = export_text(&Export::clean(&markdown))?.file;
//!
//! let opened = open(&file)?;
//! assert_eq!(opened.original().text(), "Pay within 30 days.\n");
//! let mut now = State::default();
//! now.push("Pay within ", Some(0), Source::Own(0), None);
//! now.push("60", Some(100), Source::Replacing(11), None);
//! now.push(" days.\n", Some(13), Source::Own(13), None);
//! let redline = export(&file, &opened.map, &Export { base: Some(&opened.original()), ..Export::clean(&now) })?;
//!
//! let back = open(&redline.file)?;
//! assert_eq!([back.original().text(), back.accepted().text()], ["Pay within 30 days.\n", "Pay within 60 days.\n"]);
//! # Ok::<(), retract_word::Error>(())
//! ```

mod bulk;
mod codes;
mod details;
mod error;
mod layout;
mod map;
mod numerals;
mod package;
mod pictures;
mod pour;
mod profiles;
mod read;
mod reply;
mod rising;
mod state;
mod warning;
mod write;
mod xml;

pub use bulk::Bulk;
pub use error::Error;
pub use layout::{Cell, Format, Guard, Layout, NoSuchRow, Object, Paragraph, ReadOnly, Unviewed, View};
pub use map::{Align, Map, ObjectKind, Part};
pub use package::{LARGEST_FILE, is_word};
pub use pour::{
    changed_text, compare_text, doubtful_lists, export_text, line_misread_earlier, rejections, text_warnings,
};
pub use read::{Author, BoundValue, Comment, Opened, Piece, Thread, Track, open, to_store};
pub use reply::{Change, NotApplied, Reply, Unapplied, compare};
pub use state::{Dialect, LINE_BREAK, OBJECT, Source, State};
pub use warning::{Warning, WarningKind};
pub use write::{Export, Exported, export};

/// The bytes of a style's name or an automatic number, which each paragraph repeats.
const LONGEST_LABEL: usize = 255;

fn label(whole: &str) -> String {
    whole[..whole.floor_char_boundary(LONGEST_LABEL)].to_owned()
}

/// Whether a character can be typed into a Word document. An object can only be moved, and XML cannot hold the others.
pub fn can_be_typed(c: char) -> bool {
    c != OBJECT && xml::can_hold(c)
}
