//! What `import`, `export` and `sender` do with Word files.

use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result};
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use retract_client::{Doc, api};

use super::{Action, Context, DocName, render};
use crate::connect::short;
use crate::draft::{try_file, write_file};
use crate::terminal::{NOTICE, brief, count, line, paint, say};

pub fn warn(warnings: &[api::FileWarning]) {
    for api::FileWarning { message, run, .. } in warnings {
        render::warn(&format!(
            "{message}{}",
            run.as_deref().map(|run| format!(" (run {})", short(run))).unwrap_or_default()
        ));
    }
}

/// A version must not be named `sent` for a file that has nowhere to go, so this first writes one of its size.
async fn rehearse(doc: &Doc, request: &api::ExportRequest, path: &Path, force: bool) -> Result<()> {
    let since = doc.export(api::ExportRequest { dry_run: true, ..request.clone() }).await?.since;
    let like = doc.export(api::ExportRequest { since, to: None, ..request.clone() }).await?.docx.unwrap_or_default();
    try_file(path, like.as_bytes(), force).with_context(|| format!("cannot write {}", path.display()))
}

/// The version is `sent` by now, and only this file has its stamp.
fn rescue(file: &[u8]) -> Result<PathBuf> {
    let mut spare = tempfile::Builder::new().prefix("retract-").suffix(".docx").tempfile()?;
    spare.write_all(file)?;
    spare.as_file().sync_all()?;
    Ok(spare.keep()?.1)
}

pub async fn send(
    context: &Context,
    doc: &Doc,
    request: api::ExportRequest,
    (path, force): (&Path, bool),
) -> Result<ExitCode> {
    let (name, to) = (path.display().to_string(), request.to.clone());
    if to.is_some() {
        rehearse(doc, &request, path, force).await?;
    }
    let mut exported = doc.export(request).await?;
    let file = BASE64_STANDARD.decode(exported.docx.take().unwrap_or_default())?;
    write_file(path, &file, force).with_context(|| match to.as_ref().map(|_| rescue(&file)) {
        Some(Ok(spare)) => {
            format!("this version is now `sent`, and its file is {}; cannot write {name}", spare.display())
        }
        Some(Err(_)) => {
            let since = exported.since.as_ref().map(|since| format!(" with --since {since}")).unwrap_or_default();
            format!("this version is now `sent`, so repeat the command{since}; cannot write {name}")
        }
        None => format!("cannot write {name}"),
    })?;
    warn(&exported.warnings);
    context.receipt(&exported, exported.saved, |exported| {
        say!("Wrote a {} to {}", if exported.since.is_some() { "redline" } else { "clean copy" }, line(&name));
        to.inspect(|to| say!("This version is now `sent`, to {}.", line(to)));
        if exported.stripped {
            say!(
                "The first file was not imported --from them, so this one lacks what its text does not show: the names of \
                 its styles and bookmarks, the other choices of its lists, descriptions, tips and pictures' metadata. \
                 If they did send it, say so with `retract sender`."
            );
        }
    })
}

#[derive(clap::Args)]
pub struct Sender {
    #[command(flatten)]
    doc: DocName,
    /// They get the file back whole, with their comments
    party: String,
}

impl Action for Sender {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let receipt = doc.name_sender(api::NameSender { from: self.party.clone(), ..Default::default() }).await?;
        context.receipt(&receipt, receipt.saved, |_| say!("The first file came from {}.", line(&self.party)))
    }
}

pub async fn receive(context: &Context, doc: &Doc, request: api::ImportRequest) -> Result<ExitCode> {
    let imported = doc.import(request).await?;
    warn(&imported.warnings);
    context.receipt(
        &imported,
        imported.saved,
        |api::Imported { runs, comments, not_applied, repeated, hunks, .. }| {
            if *repeated {
                say!("This file has come back before, and nothing was written again.");
            }
            hunks.iter().for_each(|hunks| _ = render::hunks(hunks));
            for run in runs {
                let (name, edits) = (brief(run.outside.as_deref().unwrap_or_default(), 60), count(run.edits, "change"));
                let place = if hunks.is_some() { String::new() } else { format!(", in run {}", short(&run.run)) };
                match run.untracked {
                    true => say!("{}", paint(NOTICE, format!("{edits} that {name} did not track{place}"))),
                    false => say!("{edits} tracked by {name}{place}"),
                }
            }
            for api::NotApplied { kind, text, .. } in not_applied {
                say!("{} {}", paint(NOTICE, format!("Not applied ({}):", kind.noun())), brief(text, 200));
            }
            match *comments {
                0 if runs.is_empty() && not_applied.is_empty() => say!("They changed nothing."),
                0 => {}
                comments => say!("{}", count(comments, "new comment")),
            }
            hunks.as_ref().inspect(|_| say!("This was a dry run, and nothing was written."));
        },
    )
}
