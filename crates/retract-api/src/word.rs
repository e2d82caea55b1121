//! Word files: reading a document as its file shows it, sending it, and taking in the reply.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::common::is_default;
use crate::{Extent, Hunk, Run};

/// What a document was made from. The text of a Word document holds only words, one paragraph a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DocFormat {
    #[default]
    Text,
    Docx,
}

/// A Word document's text with more in it, for reading only. Any other document's is as it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum View {
    /// With the automatic numbers and what objects show, line for line.
    Numbered,
    /// Also with headings, emphasis and tables.
    Markdown,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadClause {
    /// A past version. The default is the present.
    #[serde(skip_serializing_if = "is_default")]
    pub at: Option<String>,
    #[serde(skip_serializing_if = "is_default")]
    pub view: Option<View>,
}

/// The parameters of [`crate::Read`] apply too.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadParagraphs {
    /// A past version. The default is the present.
    #[serde(skip_serializing_if = "is_default")]
    pub at: Option<String>,
    /// Only the lines from the one that holds this offset on.
    #[serde(skip_serializing_if = "is_default")]
    pub start: Option<u32>,
    /// Only those that begin before this offset.
    #[serde(skip_serializing_if = "is_default")]
    pub end: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Paragraphs {
    pub version: String,
    pub paragraphs: Vec<Paragraph>,
}

/// One line of the text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Paragraph {
    pub at: u32,
    /// Without its line end.
    pub len: u32,
    /// Its automatic number or bullet, as Word prints it.
    #[schema(required = true)]
    pub number: Option<String>,
    /// Its style's name.
    #[schema(required = true)]
    pub style: Option<String>,
    /// Its level in its list, from 1.
    #[schema(required = true)]
    pub level: Option<u8>,
    /// Its level as a heading, from 1.
    #[schema(required = true)]
    pub heading: Option<u8>,
    pub part: Part,
    #[schema(required = true)]
    pub cell: Option<Cell>,
    /// Equal for the lines of one cell, note, header or footer, and for the rest of the body. Only such lines can be joined.
    pub flow: u32,
    /// In twentieths of a point.
    pub indent: i32,
    /// What its first line adds to that.
    pub first_line: i32,
    pub align: Align,
    /// The stretches that are not plain.
    pub formats: Vec<Format>,
    pub objects: Vec<Embedded>,
    /// The content controls that cannot be edited. One that locks the whole line takes in its end.
    pub locked: Vec<Extent>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    #[default]
    Body,
    Footnote,
    Endnote,
    Header,
    Footer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Align {
    #[default]
    Left,
    Center,
    Right,
    Justify,
}

/// The innermost cell around a line. All count from 0, and tables in the order in which they begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cell {
    pub table: u32,
    pub row: u32,
    pub column: u32,
    /// How many columns of the table's grid it takes.
    pub span: u32,
    /// How many of those its row leaves out before its first cell.
    #[serde(default)]
    pub skipped: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Format {
    pub at: u32,
    pub len: u32,
    pub bold: bool,
    pub italic: bool,
    pub underline: bool,
    pub hidden: bool,
    pub struck: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub raised: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lowered: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub highlighted: bool,
}

/// An object: what one U+FFFC in the text stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Embedded {
    pub at: u32,
    pub kind: Element,
    pub shown: String,
}

/// Something in a Word file that is more than words. The kinds up to `other` are objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Element {
    Field,
    /// A table of contents.
    Contents,
    Image,
    TextBox,
    Equation,
    PageBreak,
    /// A reference to a footnote.
    Footnote,
    Endnote,
    /// A note's own number, at its start.
    NoteNumber,
    Symbol,
    Other,
    Row,
    Table,
    Cell,
    Note,
    Header,
    Footer,
    HiddenText,
    Format,
}

impl Element {
    /// What to call it in a sentence.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Field => "field",
            Self::Contents => "table of contents",
            Self::Image => "image",
            Self::TextBox => "text box",
            Self::Equation => "equation",
            Self::PageBreak => "page break",
            Self::Footnote | Self::Endnote | Self::NoteNumber | Self::Note => "note",
            Self::Symbol => "symbol",
            Self::Other => "object",
            Self::Row => "row",
            Self::Table => "table",
            Self::Cell => "cell",
            Self::Header => "header",
            Self::Footer => "footer",
            Self::HiddenText => "hidden text",
            Self::Format => "format",
        }
    }
}

/// Something to know before relying on a file. It stops nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileWarning {
    pub kind: WarningKind,
    pub message: String,
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub at: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub run: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    UnreviewedRun,
    UnsettledPlace,
    OutOfTouch,
    UnsentBase,
    HiddenText,
    StaleReference,
    BrokenReference,
    TypedReference,
    StaleContents,
    AcceptedChanges,
    NotApplied,
    UnreadContent,
    CommentLeftOut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExportedComments {
    #[default]
    Shared,
    None,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportRequest {
    /// A past version. The default is the present.
    pub at: Option<String>,
    /// Makes a redline against this past version.
    pub since: Option<String>,
    /// Whom it goes to. The version is then named `sent`, and the file is known when it comes back. Only for people.
    #[schema(min_length = 1, max_length = 1000)]
    pub to: Option<String>,
    #[serde(default)]
    pub comments: ExportedComments,
    /// Sends it although it holds your hidden text, words of a base that the party never had, or numbers that may not be meant.
    #[serde(default, skip_serializing_if = "is_default")]
    pub confirm: bool,
    /// Gives the warnings without the file, and writes nothing.
    #[serde(default)]
    pub dry_run: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NameSender {
    /// The party that sent the document's first file. It gets that file back whole, with its comments.
    #[schema(min_length = 1, max_length = 1000)]
    pub from: String,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exported {
    /// The file, in base64.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub docx: Option<String>,
    /// The version that is in it.
    pub version: String,
    #[schema(required = true)]
    pub since: Option<String>,
    pub warnings: Vec<FileWarning>,
    /// The first file did not come from `to`, so this one lacks what no view shows, such as the names of styles.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stripped: bool,
    /// If anything was written, a version that holds it, for a later call's `after`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub after: Option<String>,
    /// False only if `to` has named the version, and that is on one machine so far.
    pub saved: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    /// The returned file, in base64.
    pub docx: String,
    /// Who sent it.
    #[schema(min_length = 1, max_length = 1000)]
    pub from: String,
    /// The past version that it was made from. The default is the one that its stamp names.
    pub base: Option<String>,
    /// Gives `hunks`, and writes nothing.
    #[serde(default)]
    pub dry_run: bool,
    pub key: Option<String>,
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Imported {
    /// The version that the offsets of `hunks` and `not_applied` refer to.
    pub base: String,
    /// The base with these runs, which is now named `received`. In a dry run, the base.
    pub version: String,
    /// One for each author of tracked changes, and one for all that was not tracked.
    pub runs: Vec<Run>,
    /// How many of the file's comments are new.
    pub comments: u32,
    pub not_applied: Vec<NotApplied>,
    /// This file had come back on this base before, and nothing was written.
    pub repeated: bool,
    pub warnings: Vec<FileWarning>,
    /// In a dry run, what the runs would do to the base.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub hunks: Option<Vec<Hunk>>,
    /// If anything was written, a version that holds it, for a later call's `after`.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(nullable = false)]
    pub after: Option<String>,
    pub saved: bool,
}

/// A change of theirs that no edit of the text can say. An internal comment marks its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NotApplied {
    pub kind: Element,
    pub text: String,
    pub at: u32,
}
