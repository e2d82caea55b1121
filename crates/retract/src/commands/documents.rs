//! The commands that make, find, read and rename documents.

use std::fs::{File, Permissions};
use std::io::{IsTerminal, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result, bail, ensure};
use encoding_rs::Encoding;
use retract_client::api;

use super::{Action, Context, DocName, render};
use crate::connect::{all_docs, short};
use crate::draft::write_whole;
use crate::terminal::{self, brief, count, line, say};

/// Endings that promise a format which is neither read nor written.
const OTHER_FORMATS: [&str; 12] =
    ["doc", "docm", "docx", "dotm", "dotx", "htm", "html", "odt", "pages", "pdf", "rtf", "wpd"];

fn other_format(path: &Path) -> Option<String> {
    Some(path.extension()?.to_string_lossy().to_lowercase()).filter(|ending| OTHER_FORMATS.contains(&&**ending))
}

/// A file's text, with its line ends unchanged. `-` is standard input.
pub fn read_text(path: &Path, encoding: &'static Encoding) -> Result<String> {
    let read = || {
        let file: Box<dyn Read> = if path == "-" { Box::new(std::io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        file.take(api::limits::REQUEST_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= api::limits::REQUEST_BYTES, "it is over {} MiB", api::limits::REQUEST_BYTES >> 20);
        if let Some(format) = other_format(path).or(bytes.starts_with(br"{\rtf").then(|| "rtf".into())) {
            bail!("it is a .{format} file; save it as plain text or Markdown, in a file that ends in .txt or .md");
        }
        decode(&bytes, encoding)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// A byte-order mark outranks `encoding`. That of UTF-8 is kept, so that an export gives the same bytes.
fn decode(bytes: &[u8], encoding: &'static Encoding) -> Result<String> {
    let (text, encoding, malformed) = encoding.decode(bytes);
    ensure!(
        !text.contains('\0'),
        "it holds NUL bytes. If it is a Word file or a PDF, save it as plain text or Markdown in UTF-8. \
         If it is UTF-16 without a byte-order mark, import it with `--encoding utf-16le`"
    );
    ensure!(
        !malformed,
        "line {} is not {}. Word saves plain text in the code page of Windows, which for western languages is \
         Windows-1252: import that with `--encoding windows-1252`, or save it again as UTF-8",
        text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count(),
        encoding.name()
    );
    Ok(if bytes.starts_with("\u{feff}".as_bytes()) { format!("\u{feff}{text}") } else { text.into() })
}

fn parse_encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or("use a name such as windows-1252, utf-16le or shift_jis")
}

/// The heading that the text starts with, or else the file's name.
pub fn title_of(text: &str, path: &Path) -> String {
    let text = text.trim_start_matches('\u{feff}').trim_start();
    let mut lines = text.split(['\n', '\r']).filter(|line| !line.is_empty());
    let first = lines.next().unwrap_or_default().trim_end();
    let is_underlined =
        lines.next().is_some_and(|below| below.starts_with("==") && below.trim_end().trim_matches('=').is_empty());
    let heading = first.strip_prefix('#').filter(|rest| rest.starts_with(char::is_whitespace));
    let heading = heading.map(|open| open.trim_end_matches('#').strip_suffix(' ').unwrap_or(open));
    let heading =
        heading.or(is_underlined.then_some(first)).map(|it| it.trim_matches(|c: char| c == '*' || c.is_whitespace()));
    match heading.filter(|heading| !heading.is_empty() && heading.chars().count() <= api::limits::NAME_CHARS) {
        Some(heading) => heading.into(),
        None if path == "-" => "Untitled".into(),
        None => path.file_stem().unwrap_or_default().to_string_lossy().into(),
    }
}

#[derive(clap::Args)]
pub struct Import {
    /// A plain text or Markdown file, or - for standard input
    file: PathBuf,
    /// The file's encoding, such as windows-1252, unless it starts with a byte-order mark
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    /// [default: the heading that the file starts with, or else its name]
    #[arg(long)]
    title: Option<String>,
    /// How many peers hold it, from 3 to 7 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
    /// Restrict it to you and these authors
    #[arg(long, value_name = "AUTHORS", value_delimiter = ',')]
    only: Option<Vec<String>>,
}

impl Action for Import {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let text = read_text(&self.file, self.encoding)?;
        let title = self.title.unwrap_or_else(|| title_of(&text, &self.file));
        let summary = format!("“{}” ({})", line(&title), count(text.chars().count(), "character"));
        let request = api::CreateDoc { title, text, replicas: self.replicas, authors: self.only, ..Default::default() };
        let (_, created) = context.client.create(request).await?;
        context.receipt(&created, created.saved, |created| say!("Imported {summary} as {}", short(&created.id)))
    }
}

#[derive(clap::Args)]
pub struct List {
    /// Only documents with all these words in their title
    words: Vec<String>,
    #[arg(long, default_value_t = 50)]
    limit: u32,
}

impl Action for List {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let q = (!self.words.is_empty()).then(|| self.words.join(" "));
        let query = api::ListDocs { q, ..Default::default() };
        let list = all_docs(&context.client, query, self.limit as usize).await?;
        if !list.whole && !list.unreachable.is_empty() {
            render::warn(&format!("no full answer from {}, so the list may be short", list.unreachable.join(", ")));
        }
        context.print(&list, |list| {
            if list.docs.is_empty() {
                return say!("No documents. Make one with `retract import FILE`.");
            }
            let row = |doc: &api::DocSummary| {
                let title = brief(&doc.title, 80) + if doc.restricted { " (restricted)" } else { "" };
                [short(&doc.id), terminal::time(doc.updated_ms), title]
            };
            terminal::table(["ID", "CHANGED", "TITLE"], list.docs.iter().map(row));
            render::more(&list.next);
        })
    }
}

/// Which state of a document to read.
#[derive(clap::Args)]
struct Source {
    #[command(flatten)]
    doc: DocName,
    /// The text as it was at this version or change
    #[arg(long, value_name = "VERSION")]
    at: Option<String>,
}

impl Source {
    async fn read(self, context: &Context) -> Result<api::Doc> {
        let (doc, _) = context.find(&self.doc).await?;
        let read = doc.read_with(&api::ReadDoc { at: self.at, ..Default::default() }).await?;
        if read.lost_changes {
            super::render::warn("some of this document's edits were lost to a damaged disk; see `retract status`");
        }
        Ok(read)
    }
}

#[derive(clap::Args)]
pub struct Print {
    #[command(flatten)]
    source: Source,
    /// Only this clause, by its number or heading
    #[arg(long, conflicts_with = "at")]
    clause: Option<String>,
}

impl Action for Print {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        if let Some(clause) = &self.clause {
            let (doc, _) = context.find(&self.source.doc).await?;
            return context.print(&doc.clause(clause).await?, |clause| say!("{}", terminal::block(&clause.text)));
        }
        context.print(&self.source.read(context).await?, |doc| {
            let unfinished = std::io::stdout().is_terminal() && !doc.text.ends_with('\n');
            anstream::print!("{}{}", terminal::block(&doc.text), if unfinished { "\n" } else { "" });
        })
    }
}

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    source: Source,
    /// Where to write it, or - for standard output
    file: PathBuf,
    /// Overwrite the file if it exists
    #[arg(long)]
    force: bool,
}

impl Action for Export {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        if let Some(ending) = other_format(&self.file) {
            bail!(
                "cannot write a .{ending} file: an export is plain text or Markdown, so give it a name that ends in .txt or .md"
            );
        }
        let mut doc = self.source.read(context).await?;
        let text = std::mem::take(&mut doc.text);
        if self.file == Path::new("-") {
            ensure!(!std::io::stdout().is_terminal(), "exact bytes could upset the terminal; use `retract print`");
            std::io::stdout().write_all(text.as_bytes())?;
            return Ok(ExitCode::SUCCESS);
        }
        let name = self.file.display().to_string();
        ensure!(self.force || !self.file.exists(), "{name} exists; pass --force to overwrite it");
        write_text(&self.file, &text, self.force).with_context(|| format!("cannot write {name}"))?;
        context.print(&doc, |_| say!("Wrote {} to {}", count(text.len(), "byte"), line(&name)))
    }
}

/// A part of a contract must not pass for the whole, nor cost the file that it was to replace.
fn write_text(path: &Path, text: &str, replace: bool) -> Result<()> {
    let fill = |mut file: &File| Ok(file.write_all(text.as_bytes())?);
    let Ok(old) = path.metadata() else { return write_whole(path, Permissions::from_mode(0o666), replace, fill) };
    // This also refuses a file that is read-only, which a rename would not.
    let opened = File::options().write(true).open(path)?;
    if !old.is_file() {
        return fill(&opened);
    }
    write_whole(&path.canonicalize()?, old.permissions(), replace, |file| {
        file.set_permissions(old.permissions())?;
        fill(file)
    })
}

#[derive(clap::Args)]
pub struct Outline {
    #[command(flatten)]
    doc: DocName,
}

impl Action for Outline {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(&doc.outline().await?, |outline| {
            if outline.clauses.is_empty() {
                say!("This document has no headings or numbered clauses.");
            }
            for clause in &outline.clauses {
                let number = if clause.name == clause.title { String::new() } else { line(&clause.name) + " " };
                say!("{}{number}{}", "  ".repeat(clause.level.saturating_sub(1) as usize), brief(&clause.title, 80));
            }
        })
    }
}

#[derive(clap::Args)]
pub struct Search {
    #[command(flatten)]
    doc: DocName,
    /// Found in any case, and with any style of quotation marks and spaces
    phrase: String,
    #[arg(long, default_value_t = 50)]
    limit: u32,
}

impl Action for Search {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let found = doc.search(&api::Search { q: self.phrase, limit: Some(self.limit) }).await?;
        context.print(&found, |found| {
            found.matches.iter().for_each(|each| say!("{}", render::excerpt(each)));
            say!("Showing {} of {}.", found.matches.len(), count(found.total, "place"));
        })
    }
}

#[derive(clap::Args)]
pub struct Rename {
    #[command(flatten)]
    doc: DocName,
    title: String,
}

impl Action for Rename {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, about) = context.find(&self.doc).await?;
        let receipt = doc.rename(api::Rename { title: self.title.clone(), ..Default::default() }).await?;
        context
            .receipt(&receipt, receipt.saved, |_| say!("Renamed “{}” to “{}”.", line(&about.title), line(&self.title)))
    }
}
