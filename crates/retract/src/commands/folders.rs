//! Importing many files at once. Each has a key made of its name and bytes, so a second run adds only what is missing.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result, ensure};
use futures_util::StreamExt;
use retract_client::api;
use retract_service::files::{names_plain, names_word, title_of};
use serde_json::json;

use super::{Context, read_file, render};
use crate::connect::short;
use crate::terminal::{count, line, say};

const AT_ONCE: usize = 4;

/// `common` has what the requests share.
pub async fn import(
    context: &Context,
    paths: &[PathBuf],
    encoding: Option<String>,
    common: api::CreateDoc,
) -> Result<ExitCode> {
    let mut files = Vec::new();
    for path in paths {
        ensure!(path != "-", "standard input cannot be one of several files");
        if path.is_dir() { gather(path, &mut files)? } else { files.push(path.clone()) }
    }
    ensure!(!files.is_empty(), "found no Word, Markdown or text file there");
    let create = async |path: &PathBuf| {
        let file = read_file(path, encoding.clone())?;
        let request = api::CreateDoc { title: title_of("", &file.name), file: Some(file), ..common.clone() };
        let key = Some(format!("import {}", blake3::hash(&serde_json::to_vec(&request)?)));
        anyhow::Ok(context.client.create(api::CreateDoc { key, ..request }).await?.1)
    };
    let mut replies = futures_util::stream::iter(&files).map(create).buffered(AT_ONCE);
    let (mut imported, mut failed, mut saved) = (Vec::new(), Vec::new(), true);
    for (done, path) in (1..).zip(&files) {
        let name = path.display().to_string();
        match replies.next().await.context("a file got no reply")? {
            Ok(created) => {
                created.warnings.iter().for_each(|it| render::warn(&format!("{name}: {}", it.message)));
                if !context.json {
                    say!("[{done}/{}] {}  {}", files.len(), short(&created.id), line(&created.title));
                }
                saved &= created.saved;
                imported.push(json!({ "file": name, "doc": created }));
            }
            Err(error) => {
                let error = crate::as_api_error(&error);
                render::warn(&format!("{name} was not imported: {}", error.message));
                failed.push(json!({ "file": name, "error": error }));
            }
        }
    }
    let all = json!({ "imported": imported, "failed": failed });
    let code =
        context.receipt(&all, saved, |_| say!("Imported {} of {}.", imported.len(), count(files.len(), "file")))?;
    Ok(if failed.is_empty() { code } else { ExitCode::FAILURE })
}

/// Leaves out what is hidden, Word's lock files, and links to folders, which could go in a circle.
fn gather(folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    let listed = std::fs::read_dir(folder).and_then(|entries| entries.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<PathBuf> = listed.with_context(|| format!("cannot read {}", folder.display()))?;
    paths.sort();
    for path in paths {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let is_contract =
            names_word(&path) || names_plain(&name) || name.ends_with(".md") || name.ends_with(".markdown");
        match () {
            _ if name.starts_with('.') || name.starts_with("~$") => {}
            _ if path.is_dir() && !path.is_symlink() => gather(&path, files)?,
            _ if is_contract && path.is_file() => files.push(path),
            _ => render::warn(&format!("{} is left out: it is no Word, Markdown or text file", path.display())),
        }
    }
    Ok(())
}
