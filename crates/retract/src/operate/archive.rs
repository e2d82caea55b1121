//! `retract backup`, `restore` and `verify`. They work on a peer's folder, and need no token or key.

use std::fs::{File, Permissions};
use std::io::{BufReader, BufWriter};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use retract_store::{Folder, Options, Store};

use crate::draft::write_whole;
use crate::terminal::count;

#[derive(clap::Args)]
pub struct Backup {
    /// The peer's folder
    #[arg(long)]
    dir: PathBuf,
    /// The file to create. It holds every document's text and history unencrypted
    file: PathBuf,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let path = self.file.display();
        ensure!(!self.file.exists(), "{path} already exists");
        let folder = Folder::read_only(&self.dir)?;
        let fill = |file: &File| Ok(retract_store::backup(&folder, BufWriter::new(file))?);
        let copied = write_whole(&self.file, Permissions::from_mode(0o600), false, fill)
            .with_context(|| format!("cannot back up to {path}"))?;
        println!("Wrote {} to {path}.", amount(copied.documents, copied.operations));
        report(&copied.problems).context("the backup holds only what could be read")
    }
}

#[derive(clap::Args)]
pub struct Restore {
    /// The folder of a stopped peer, or a new one. Nothing in it is lost
    #[arg(long)]
    dir: PathBuf,
    /// Backups of any peers. Copies of one document are merged
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let open = |path: &PathBuf| File::open(path).with_context(|| format!("cannot read {}", path.display()));
        let files: Vec<File> = self.files.iter().map(open).collect::<Result<_>>()?;
        let (mut store, _) = Store::open(Folder::lock(&self.dir)?, Options::default())
            .with_context(|| format!("cannot use {}", self.dir.display()))?;
        let mut failed = 0;
        for (path, file) in self.files.iter().zip(files) {
            match retract_store::restore(BufReader::new(file), &mut store) {
                Ok(copied) => {
                    println!("Restored {} from {}.", amount(copied.documents, copied.operations), path.display())
                }
                Err(error) => {
                    eprintln!("{}: {error}", path.display());
                    failed += 1;
                }
            }
        }
        ensure!(failed == 0, "{} could not be restored in full", count(failed, "backup"));
        println!("Start a peer on {}; it hands each document to its homes.", self.dir.display());
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Verify {
    /// The peer's folder. The peer may be running
    #[arg(long)]
    dir: PathBuf,
}

impl Verify {
    pub fn run(self) -> Result<()> {
        let verified = retract_store::verify(&Folder::read_only(&self.dir)?)?;
        println!("Checked {}.", amount(verified.documents, verified.operations));
        report(&verified.problems)?;
        println!("Every checksum and hash is right.");
        Ok(())
    }
}

fn amount(documents: u64, operations: u64) -> String {
    format!("{} with {}", count(documents, "document"), count(operations, "operation"))
}

fn report(problems: &[String]) -> Result<()> {
    problems.iter().for_each(|problem| eprintln!("{problem}"));
    ensure!(problems.is_empty(), "the folder is damaged");
    Ok(())
}
