//! What a file says. The commands and the editor send its bytes, so that both take and refuse the same files.

use std::path::Path;
use std::sync::Arc;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use encoding_rs::{Encoding, UTF_8};
use retract_api::{File, limits};
use retract_sync::{DocId, NewDocument, Writer};
use retract_text::{Change, Document, Key, Signature};

/// The attribute of a document that was made from a text file.
const PLAIN: &str = "plain";
const BYTE_ORDER_MARK: char = '\u{feff}';
/// Endings that promise a format which is not text.
const OTHER_ENDINGS: [&str; 15] = [
    "doc", "docm", "docx", "dotm", "dotx", "htm", "html", "mht", "mhtml", "odt", "pages", "pdf", "rtf", "wpd", "xhtml",
];
/// How such formats begin that would pass for text under another name.
const OTHER_STARTS: [(&str, &str); 5] =
    [(r"{\rtf", "rtf"), ("%PDF-", "pdf"), ("<!doctype html", "html"), ("<html", "html"), ("<?xml", "xml")];

/// The format that a file's name promises, unless that may be text.
pub fn other_format(name: &Path) -> Option<String> {
    Some(name.extension()?.to_string_lossy().to_lowercase()).filter(|ending| OTHER_ENDINGS.contains(&&**ending))
}

/// Whether a file is for the reader of Word files, by its first bytes or else by its name.
pub fn is_word(file: &File) -> bool {
    let start = file.data.get(..8).and_then(|start| BASE64_STANDARD.decode(start).ok());
    start.is_some_and(|start| retract_word::is_word(&start)) || names_word(Path::new(&file.name))
}

pub fn names_word(name: &Path) -> bool {
    name.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("docx"))
}

/// Whether a file's name says that it is text and no Markdown.
pub fn names_plain(name: &str) -> bool {
    Path::new(name).extension().is_some_and(|ending| ["txt", "text"].iter().any(|it| ending.eq_ignore_ascii_case(it)))
}

pub(crate) fn is_plain(document: &Document) -> bool {
    document.attribute(PLAIN).is_some()
}

/// The first changes of a document that [`is_plain`]. The mark is one of its own, so that every release makes the same import.
pub(crate) fn plain_changes(
    content: &NewDocument,
    doc: DocId,
    writer: &Writer,
    key: Option<Key>,
) -> Result<Arc<[Change]>, retract_text::Error> {
    content.begin(doc, writer, |signature, attributes| {
        let mut document = Document::new();
        let import = document.create(signature, &content.text, attributes, key)?;
        let (time_ms, nonce) = (crate::views::WITH_IMPORT_MS, signature.nonce.wrapping_add(1));
        let marker = Signature { time_ms, nonce, label: String::new(), ..signature.clone() };
        Ok(import.change.into_iter().chain(document.set_attributes(&[(PLAIN, "1")], &marker, None)?.change).collect())
    })
}

/// A file's text, with its line ends unchanged, or why it has none.
///
/// A byte-order mark outranks `encoding`. That of UTF-8 is kept, so that an export gives the same bytes.
pub fn text_of(file: &File) -> Result<String, String> {
    let bytes = BASE64_STANDARD.decode(&file.data).map_err(|_| "`file.data` is not base64")?;
    let named = file.encoding.as_ref().map_or(Some(UTF_8), |name| Encoding::for_label_no_replacement(name.as_bytes()));
    let encoding = named.ok_or("the encoding is unknown; use a name such as windows-1252, utf-16le or shift_jis")?;
    let (text, encoding, malformed) = encoding.decode(&bytes);
    let begins = |start: &str| text.trim_start().get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start));
    let by_content = || OTHER_STARTS.iter().find(|(start, _)| begins(start)).map(|&(_, format)| format.into());
    if let Some(format) = other_format(Path::new(&file.name)).or_else(by_content) {
        return Err(format!(
            "it is a .{format} file; save it as plain text, Markdown or Word, in a file that ends in .txt, .md or .docx"
        ));
    }
    if text.contains('\0') {
        return Err("it holds NUL bytes. If it is a PDF, save it as plain text or Markdown in UTF-8. \
                    If it is UTF-16 without a byte-order mark, use `retract import --encoding utf-16le`"
            .into());
    }
    if malformed {
        return Err(format!(
            "line {} is not {}. Save it again as UTF-8, or name its encoding. Word saves plain text in the code page \
             of Windows: for western languages, use `retract import --encoding windows-1252`",
            text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count(),
            encoding.name()
        ));
    }
    Ok(if bytes.starts_with("\u{feff}".as_bytes()) { format!("{BYTE_ORDER_MARK}{text}") } else { text.into() })
}

/// The heading that the text starts with, or else the file's name.
pub fn title_of(text: &str, name: &str) -> String {
    let text = text.trim_start_matches(BYTE_ORDER_MARK).trim_start();
    let mut lines = text.split(['\n', '\r']).filter(|line| !line.is_empty());
    let first = lines.next().unwrap_or_default().trim_end();
    let is_underlined =
        lines.next().is_some_and(|below| below.starts_with("==") && below.trim_end().trim_matches('=').is_empty());
    let heading = first.strip_prefix('#').filter(|rest| rest.starts_with(char::is_whitespace));
    let heading = heading.map(|open| open.trim_end_matches('#').strip_suffix(' ').unwrap_or(open));
    let heading =
        heading.or(is_underlined.then_some(first)).map(|it| it.trim_matches(|c: char| c == '*' || c.is_whitespace()));
    match heading.filter(|heading| !heading.is_empty() && heading.chars().count() <= limits::NAME_CHARS) {
        Some(heading) => heading.into(),
        None => Path::new(name).file_stem().map_or("Untitled".into(), |stem| stem.to_string_lossy().into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str, bytes: &[u8]) -> Result<String, String> {
        text_of(&File { name: name.into(), data: BASE64_STANDARD.encode(bytes), encoding: None })
    }

    /// The ways in which editors save a text without being asked for an encoding.
    fn saved(text: &str) -> [Vec<u8>; 4] {
        let marked = format!("{BYTE_ORDER_MARK}{text}");
        let wide = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
        [text.into(), marked.clone().into(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)]
    }

    #[test]
    fn a_text_reads_the_same_however_it_was_saved_and_markup_never_passes_for_one() {
        let pieces = ["Pay", " ", "\r\n", "\n", "€900", "契約", "😀", "<span>", "\t", "“fee”", "{", "%"];
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let text: String = (0..random.usize(1..30)).map(|_| random.choice(pieces).unwrap()).collect();
            for bytes in saved(&text) {
                assert_eq!(read("a.txt", &bytes).unwrap().trim_start_matches(BYTE_ORDER_MARK), text, "seed {seed}");
                assert!(read("a.RTF", &bytes).unwrap_err().contains("a .rtf file"), "seed {seed}");
            }
            let start = random.choice([r"{\rtf1", "\r\n<!DOCTYPE HTML>", "<HTML>", "%PDF-1.4", "<?xml "]).unwrap();
            for bytes in saved(&format!("{start}{text}")) {
                assert!(read("a.txt", &bytes).unwrap_err().contains("save it as plain text"), "seed {seed}");
            }
            assert!(read("a.txt", &saved(&format!("1. {text}"))[2][2..]).unwrap_err().contains("NUL"), "seed {seed}");
        }
    }
}
