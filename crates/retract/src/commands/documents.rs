//! The commands that make, find, read and rename documents.

use std::fs::File;
use std::io::{IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result, bail, ensure};
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use retract_client::api;
use retract_service::files::{names_word, other_format};

use super::{Action, Context, DocName, find_matter_if, render, word};
use crate::connect::{all_docs, short};
use crate::draft::write_file;
use crate::terminal::{self, brief, count, line, say};

/// Base64 makes a file a third larger, and the request has other fields.
const FILE_BYTES: usize = api::limits::REQUEST_BYTES / 4 * 3 - (1 << 20);

/// A file as the peer takes it. `-` is standard input.
pub fn read_file(path: &Path, encoding: Option<String>) -> Result<api::File> {
    let read = || {
        let file: Box<dyn Read> = if path == "-" { Box::new(std::io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        file.take(FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= FILE_BYTES, "it is over {} MiB", FILE_BYTES >> 20);
        Ok(BASE64_STANDARD.encode(bytes))
    };
    let data = read().with_context(|| format!("cannot read {}", path.display()))?;
    let name = path.file_name().filter(|_| path != "-").unwrap_or_default().to_string_lossy().into();
    Ok(api::File { name, data, encoding })
}

#[derive(clap::Args)]
pub struct Import {
    /// A Word, Markdown or plain text file, or - for standard input. Several files or a folder are titled by their
    /// names, and importing them again makes no second copies.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The file's encoding, such as windows-1252, unless it starts with a byte-order mark [default: utf-8]
    #[arg(long)]
    encoding: Option<String>,
    /// [default: the heading that the file starts with, or else its name]
    #[arg(long)]
    title: Option<String>,
    /// How many peers hold it, from 3 to 7 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
    /// Restrict it to you and these authors
    #[arg(long, value_name = "AUTHORS", value_delimiter = ',')]
    only: Option<Vec<String>>,
    /// Put it in this matter
    #[arg(long, conflicts_with = "into")]
    matter: Option<String>,
    /// Who sent this Word file
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Take it in as their reply to this document, instead of making a new one
    #[arg(long, value_name = "DOC", requires = "from", conflicts_with_all = ["encoding", "title", "replicas", "only"])]
    into: Option<String>,
    /// The version that their reply was made from [default: the one that was sent in this file]
    #[arg(long, value_name = "VERSION", requires = "into")]
    base: Option<String>,
    /// Show what their reply changes, and write nothing
    #[arg(long, requires = "into")]
    dry_run: bool,
}

impl Action for Import {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let matter = find_matter_if(&context.client, self.matter.as_deref()).await?;
        let (from, replicas, authors) = (self.from.clone(), self.replicas, self.only);
        let common = api::CreateDoc { from, replicas, authors, matter, ..Default::default() };
        let path = &self.files[0];
        if self.files.len() > 1 || path.is_dir() {
            ensure!(self.title.is_none() && self.into.is_none(), "--title and --into are for a single file");
            return super::folders::import(context, &self.files, self.encoding, common).await;
        }
        let (file, title, from) = (read_file(path, self.encoding)?, self.title.unwrap_or_default(), self.from);
        if let Some(doc) = self.into {
            let (doc, _) = context.find(&DocName { doc, stale: false }).await?;
            let (docx, from, base, dry_run) = (file.data, from.unwrap_or_default(), self.base, self.dry_run);
            return word::receive(
                context,
                &doc,
                api::ImportRequest { docx, from, base, dry_run, ..Default::default() },
            )
            .await;
        }
        let request = api::CreateDoc { title, file: Some(file), ..common };
        let created = context.client.create(request).await;
        let (_, created) = created.with_context(|| format!("cannot import {}", path.display()))?;
        word::warn(&created.warnings);
        context.receipt(&created, created.saved, |api::DocCreated { id, title, chars, runs, .. }| {
            for run in runs {
                say!(
                    "The changes tracked by {} are run {}",
                    line(run.outside.as_deref().unwrap_or_default()),
                    short(&run.run)
                );
            }
            say!("Imported “{}” ({}) as {}", line(title), count(*chars, "character"), short(id))
        })
    }
}

#[derive(clap::Args)]
pub struct List {
    /// Only documents with all these words in their title
    words: Vec<String>,
    #[arg(long, default_value_t = 50)]
    limit: u32,
    /// Only those in this matter
    #[arg(long)]
    matter: Option<String>,
    /// List the trash
    #[arg(long)]
    trashed: bool,
}

impl Action for List {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let q = (!self.words.is_empty()).then(|| self.words.join(" "));
        let matter = find_matter_if(&context.client, self.matter.as_deref()).await?;
        let query = api::ListDocs { q, matter, trashed: self.trashed, ..Default::default() };
        let list = all_docs(&context.client, query, self.limit as usize).await?;
        render::warn_if_short(list.whole, &list.unreachable);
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
    /// The text as it was at a version, name:NAME, time:2027-01-04T09:30:00Z or original
    #[arg(long, value_name = "VERSION")]
    at: Option<String>,
}

impl Source {
    async fn read(self, context: &Context, view: Option<api::View>) -> Result<api::Doc> {
        let (doc, _) = context.find(&self.doc).await?;
        let read = doc.read_with(&api::ReadDoc { at: self.at, view, ..Default::default() }).await?;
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
    #[arg(long)]
    clause: Option<String>,
    /// For a Word document, put in its automatic numbers, or also its headings, emphasis and tables
    #[arg(long, value_parser = ["numbered", "markdown"])]
    view: Option<String>,
}

impl Action for Print {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let view = self.view.map(|view| if view == "markdown" { api::View::Markdown } else { api::View::Numbered });
        if let Some(clause) = &self.clause {
            let (doc, _) = context.find(&self.source.doc).await?;
            let clause = doc.clause_with(clause, &api::ReadClause { at: self.source.at, view }).await?;
            return context.print(&clause, |clause| say!("{}", terminal::block(&clause.text)));
        }
        context.print(&self.source.read(context, view).await?, |doc| {
            let unfinished = std::io::stdout().is_terminal() && !doc.text.ends_with('\n');
            terminal::write(format_args!("{}{}", terminal::block(&doc.text), if unfinished { "\n" } else { "" }));
        })
    }
}

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    source: Source,
    /// Where to write it, or - for standard output. A name that ends in .docx gets a Word file
    file: PathBuf,
    /// Overwrite the file if it exists
    #[arg(long)]
    force: bool,
    /// Make the Word file a redline against a version, name:NAME, original, sent or received
    #[arg(long, value_name = "VERSION")]
    since: Option<String>,
    /// Whom the Word file goes to. This version is then named `sent`, and the file is known when it comes back
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
    /// Send it although it holds your hidden text, or deleted words of a version that they never had
    #[arg(long, requires = "to")]
    confirm: bool,
    /// Leave the shared comments out of the Word file too
    #[arg(long)]
    no_comments: bool,
}

impl Action for Export {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let name = self.file.display().to_string();
        if names_word(&self.file) {
            ensure!(self.force || !self.file.exists(), "{name} exists; pass --force to overwrite it");
            let comments = if self.no_comments { api::ExportedComments::None } else { api::ExportedComments::Shared };
            let request = api::ExportRequest {
                at: self.source.at,
                since: self.since,
                to: self.to,
                confirm: self.confirm,
                comments,
                ..Default::default()
            };
            return word::send(context, &context.find(&self.source.doc).await?.0, request, (&self.file, self.force))
                .await;
        }
        let is_for_word = self.since.is_some() || self.to.is_some() || self.no_comments;
        ensure!(!is_for_word, "--since, --to and --no-comments need a file whose name ends in .docx");
        if let Some(ending) = other_format(&self.file) {
            bail!("cannot write a .{ending} file: give it a name that ends in .txt, .md or .docx");
        }
        // Only a view has a Word document's numbers and references. That of any other is its text.
        let is_markdown = self.file.extension().is_some_and(|it| it.eq_ignore_ascii_case("md"));
        let view = if is_markdown { api::View::Markdown } else { api::View::Numbered };
        let mut doc = self.source.read(context, Some(view)).await?;
        let text = std::mem::take(&mut doc.text);
        if self.file == Path::new("-") {
            ensure!(!std::io::stdout().is_terminal(), "exact bytes could upset the terminal; use `retract print`");
            std::io::stdout().write_all(text.as_bytes())?;
            std::io::stdout().flush()?;
            return Ok(ExitCode::SUCCESS);
        }
        ensure!(self.force || !self.file.exists(), "{name} exists; pass --force to overwrite it");
        write_file(&self.file, text.as_bytes(), self.force).with_context(|| format!("cannot write {name}"))?;
        context.print(&doc, |_| say!("Wrote {} to {}", count(text.len(), "byte"), line(&name)))
    }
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
