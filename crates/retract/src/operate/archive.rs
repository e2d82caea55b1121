//! `retract backup`, `restore` and `verify`. They work on a peer's folder, and need no token or key.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::BufWriter;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use retract_peer::{DocId, Level, Membership, Node, StoredLanes};
use retract_store::{Copied, DocKey, Folder, Options, PastErrors, Store, Verified, Whereabouts};

use crate::draft::write_whole;
use crate::terminal::{count, say, tell};

/// How many documents a restore's warning names.
const NAMED: usize = 10;

#[derive(clap::Args)]
pub struct Backup {
    /// The peer's folder
    #[arg(long)]
    dir: PathBuf,
    /// Write only the matters, walls, users and revocations. That is small enough to do every few minutes
    #[arg(long)]
    records_only: bool,
    /// The file to create. It holds every document's text and history unencrypted
    file: PathBuf,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let path = self.file.display();
        ensure!(!self.file.exists(), "{path} already exists");
        let folder = Folder::read_only(&self.dir)?;
        super::peer::allow_many_open_files();
        let blobs = retract_store::read_blobs(&folder)?;
        retract_peer::check_readable(&self.dir, &blobs, Level::NEWEST)?;
        if self.records_only {
            let fill = |file: &File| Ok(Node::back_up_register(&folder, BufWriter::new(file))?);
            let records = write_whole(&self.file, Permissions::from_mode(0o600), false, fill)
                .with_context(|| format!("cannot back up to {path}"))?;
            say!("Wrote {} and the revocations to {path}.", count(records, "record"));
            return Ok(());
        }
        let fill = |file: &File| back_up_lanes(&self.dir, file);
        let mut copied = write_whole(&self.file, Permissions::from_mode(0o600), false, fill)
            .with_context(|| format!("cannot back up to {path}"))?;
        say!("Wrote {} to {path}.", amount(copied.documents, copied.operations));
        report_moved(copied.moved);
        report_unneeded(&copied.mended);
        copied.problems.extend(missing_lanes(&self.dir)?);
        report(&copied.problems, "the backup holds only what could be read")
    }
}

/// One lane's backup follows another's. A document that changes lanes meanwhile is among its old lane's moved copies.
fn back_up_lanes(dir: &Path, file: &File) -> Result<Copied> {
    let mut all = Copied::default();
    for (lane, dir) in retract_peer::lane_dirs(dir) {
        let folder = Folder::read_only(&dir)?;
        check_readable(&dir, &folder)?;
        let mut copied = Node::back_up(&folder, BufWriter::new(file))?;
        copied.problems.extend(missing_roster(&folder, copied.documents)?);
        all.documents += copied.documents;
        all.operations += copied.operations;
        all.moved += copied.moved;
        all.mended.extend(in_lane(lane, copied.mended));
        all.problems.extend(in_lane(lane, copied.problems));
    }
    Ok(all)
}

fn in_lane(lane: usize, findings: Vec<String>) -> impl Iterator<Item = String> {
    findings.into_iter().map(move |finding| if lane == 0 { finding } else { format!("lanes/{lane}: {finding}") })
}

/// Those that the cluster counts on, and that have no folder.
fn missing_lanes(dir: &Path) -> Result<Vec<String>> {
    let mut lanes = StoredLanes::of(&retract_store::read_blobs(&Folder::read_only(dir)?)?).listed;
    retract_peer::lane_dirs(dir).for_each(|(lane, _)| _ = lanes.remove(&lane));
    let describe =
        |lane| format!("lanes/{lane} is missing, and with it a share of the documents; the peer fetches them again");
    Ok(lanes.into_iter().map(describe).collect())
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
        for path in &self.files {
            path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
        }
        let stores = retract_peer::lane_dirs(&self.dir).map(|(_, dir)| open_store(&dir));
        let mut stores = stores.collect::<Result<Vec<_>>>()?;
        let mut failed = 0;
        for (done, path) in self.files.iter().enumerate() {
            if let Err(error) = restore_file(path, &mut stores) {
                tell!("{}: {error:#}", path.display());
                failed += 1;
            }
            let left = || count((self.files.len() - done) as u64, "backup");
            let stopped = || format!("{}, from {} on, could not be restored", left(), path.display());
            stores
                .iter()
                .try_for_each(Store::check_unfailed)
                .with_context(|| cannot_use(&self.dir))
                .with_context(stopped)?;
        }
        warn_of_gaps(&stores).with_context(|| cannot_use(&self.dir))?;
        ensure!(failed == 0, "{} could not be restored in full", count(failed, "backup"));
        say!("Start a peer on {}; it hands each document to its homes.", self.dir.display());
        say!("If this rebuilds a cluster, first run `retract found --dir` on one of its folders.");
        Ok(())
    }
}

fn open_store(dir: &Path) -> Result<Store<Folder>> {
    let folder = Folder::lock(dir)?;
    check_readable(dir, &folder)?;
    let (store, found) = Store::open(folder, Options::default()).with_context(|| cannot_use(dir))?;
    found.damage.iter().for_each(|damage| tell!("{}: {damage}", dir.display()));
    Ok(store)
}

fn check_readable(dir: &Path, folder: &Folder) -> Result<()> {
    let blobs = retract_store::read_blobs(folder).with_context(|| cannot_use(dir))?;
    Ok(retract_peer::check_readable(dir, &blobs, Level::NEWEST)?)
}

/// A peer stores a roster before any document, so only a restore leaves documents without one.
fn missing_roster(folder: &Folder, documents: u64) -> Result<Option<String>> {
    let blobs = retract_store::read_blobs(folder)?;
    let is_restored = blobs.get(retract_store::RESTORED).is_some_and(|mark| !mark.is_empty());
    let is_missing = documents > 0 && !is_restored && Membership::of(&blobs, Level::NEWEST) == Membership::None;
    Ok(is_missing
        .then(|| "the roster is missing, and with it the revoked tokens; a peer that joins fetches it again".into()))
}

fn cannot_use(dir: &Path) -> String {
    format!("cannot use {}", dir.display())
}

/// No failure, since the other peers' backups may go into other folders.
fn warn_of_gaps(stores: &[Store<Folder>]) -> Result<()> {
    let Whereabouts { mut elsewhere, as_moved, alarmed, .. } = retract_store::whereabouts(stores)?;
    elsewhere.retain(|doc| !stores.iter().any(|store| store.holds(doc)));
    if !elsewhere.is_empty() {
        let (amount, named) = (count(elsewhere.len(), "document"), name_some(&elsewhere));
        tell!("warning: this folder lacks {amount} that had moved to other peers: {named}");
        tell!("If it now has every peer's backup, those were made too far apart. Restore an earlier or later set too.");
    }
    if !as_moved.is_empty() {
        let (amount, named) = (count(as_moved.len(), "document"), name_some(&as_moved));
        tell!("warning: this folder has {amount} only as of a move to other peers: {named}");
        tell!("Later edits and changes of access are in those peers' backups. Restore any that you have left out.");
    }
    if !alarmed.is_empty() {
        let (amount, named) = (count(alarmed.len(), "document"), name_some(&alarmed));
        tell!("warning: {amount} had lost edits to damage before the backup was made: {named}");
        tell!("An earlier backup may have them. Until then, or until the loss is accepted, `status` is not Safe.");
    }
    Ok(())
}

fn name_some(docs: &BTreeSet<DocKey>) -> String {
    let named: Vec<String> = docs.iter().take(NAMED).map(|doc| DocId(*doc).to_string()).collect();
    named.join(", ") + if docs.len() > NAMED { ", ..." } else { "" }
}

fn restore_file(path: &Path, stores: &mut [Store<Folder>]) -> Result<()> {
    let file = File::open(path)?;
    let mut from = PastErrors::new(&file, file.metadata()?.len());
    let restored = Node::restore_to_lanes(&mut from, stores);
    if let Some(cause) = from.unread {
        tell!("{}: a part of it cannot be read: {cause}", path.display());
    }
    let Copied { documents, operations, moved, problems, mended } = restored?;
    for damage in mended {
        tell!("{damage}; the backup has replaced it, and its old files are kept as damaged-*");
    }
    report(&problems, "the backup was added, but does not make up for the damage in the folder")?;
    say!("Restored {} from {}.", amount(documents, operations), path.display());
    report_moved(moved);
    Ok(())
}

#[derive(clap::Args)]
pub struct Verify {
    /// The peer's folder. The peer may be running
    #[arg(long)]
    dir: PathBuf,
    /// Give up whatever was in damaged bytes that cannot be traced to a document. The peer must be stopped
    #[arg(long)]
    accept_loss: bool,
}

impl Verify {
    pub fn run(self) -> Result<()> {
        let mut verified = Verified::default();
        for (lane, dir) in retract_peer::lane_dirs(&self.dir) {
            let Verified { documents, operations, problems, mended } = self.verify_lane(&dir)?;
            verified.documents += documents;
            verified.operations += operations;
            verified.mended.extend(in_lane(lane, mended));
            verified.problems.extend(in_lane(lane, problems));
        }
        say!("Checked {}.", amount(verified.documents, verified.operations));
        report_unneeded(&verified.mended);
        verified.problems.extend(missing_lanes(&self.dir)?);
        report(&verified.problems, "the folder is damaged")?;
        say!("Every {}checksum and hash is right.", if verified.mended.is_empty() { "" } else { "other " });
        Ok(())
    }

    fn verify_lane(&self, dir: &Path) -> Result<Verified> {
        check_readable(dir, &Folder::read_only(dir)?)?;
        let verify = || retract_store::verify_with_summaries(&Folder::read_only(dir)?, Node::is_lacking);
        let mut verified = verify()?;
        if self.accept_loss && !verified.problems.is_empty() {
            open_store(dir)?.accept_untraced_damage().with_context(|| cannot_use(dir))?;
            verified = verify()?;
        }
        verified.problems.extend(missing_roster(&Folder::read_only(dir)?, verified.documents)?);
        Ok(verified)
    }
}

fn amount(documents: u64, operations: u64) -> String {
    format!("{} with {}", count(documents, "document"), count(operations, "operation"))
}

fn report_moved(moved: u64) {
    if moved > 0 {
        say!("It also holds {} that the peer had lately handed on to others.", count(moved, "document"));
    }
}

fn report_unneeded(damage: &[String]) {
    damage.iter().for_each(|damage| say!("No document needs these bytes any more: {damage}."));
}

fn report(problems: &[String], verdict: &str) -> Result<()> {
    problems.iter().for_each(|problem| tell!("{problem}"));
    ensure!(problems.is_empty(), "{verdict}");
    Ok(())
}
