//! One file with the whole history of a peer's documents. It names no peer, so it restores to any cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use retract_text::{Change, Document, Version};

use crate::backup_file::{Entry, Kind, Reader, Writer};
use crate::files::Name;
use crate::history::{LacksSome, Salvage};
use crate::record::{self, pack};
use crate::whereabouts::{WHEREABOUTS, Whereabouts};
use crate::{Appends, Completion, Disk, DocKey, Error, Problem, Request, Store, Stored, files, index, moved, view};

/// The blob in which a restore leaves a backup's revocations for the peer.
const REVOKED: &str = "revoked";
/// The blob that has the revocations of each of those backups apart. The peer empties it with [`RESTORED`].
pub const HEARD: &str = "heard";
/// The blob that a restore sets, and that the peer empties once other machines have all that it holds.
pub const RESTORED: &str = "restored";
/// How much of a backup goes into one append, where it cannot go into a snapshot.
const APPEND_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Copied {
    pub documents: u64,
    pub operations: u64,
    /// Copies that the peer had handed on. The two counts above leave them out.
    pub moved: u64,
    /// Damage that was met in the folder, and documents that left it too soon. What could be read was copied.
    pub problems: Vec<String>,
    /// Damage in the folder that a restore has made good, as far as it can tell, or that a backup has lost nothing by.
    pub mended: Vec<String>,
}

/// Writes at least all that was durable when the call began, or names what it lacks. Works on the folder of a running
/// peer: pass [`crate::Folder::read_only`].
pub fn backup(disk: &impl Disk, out: impl Write) -> Result<Copied, Error> {
    backup_with_revocations(disk, &BTreeSet::new(), |_, _| false, |_| Vec::new(), out)
}

/// The store cannot read a roster or a summary, so its caller says what is revoked, which documents have a loss, and
/// what a summary records of its copy's growth. That goes by the order of the operations, so a damaged copy gives no summary.
pub fn backup_with_revocations(
    disk: &impl Disk,
    revoked: &BTreeSet<String>,
    lacks_some: LacksSome,
    growth_in: impl Fn(&[u8]) -> Vec<u8>,
    out: impl Write,
) -> Result<Copied, Error> {
    let (mut copied, mut out) = (Copied::default(), begin(revoked, out)?);
    let mut unseen = view::walk(disk, |doc, stored, summary| {
        let (Salvage { document, loose }, problem) = stored.salvage();
        let growth = growth_in(if problem.is_none() { summary } else { &[] });
        let problem = problem.or_else(|| lacks_some(summary, &document).then_some(Problem::Lost));
        copied.problems.extend(problem.map(|problem| format!("document {}: {problem}", files::hex(&doc))));
        if document.operations() > 0 {
            copied.documents += 1;
            copied.operations += document.operations();
            put_copy(&mut out, Kind::Document, doc, &document, &growth)?;
        }
        if !loose.is_empty() {
            out.put(Kind::Loose, doc, &pack(loose.iter().map(Change::bytes)))?;
        }
        Ok(())
    })?;
    // A copy is kept before it is dropped, so this later list has all that the walk came too late for.
    for name in files::list(disk)? {
        let copies = moved::read(disk, &name).map_err(|cause| copied.problems.push(moved::problem(&name, &cause)));
        for moved::Moved { doc, summary, stored } in copies.unwrap_or_default() {
            let (document, problem) = stored.rebuild();
            if document.operations() > 0 {
                copied.moved += 1;
                unseen.left.remove(&doc);
                let growth = growth_in(if problem.is_none() { &summary } else { &[] });
                put_copy(&mut out, Kind::Moved, doc, &document, &growth)?;
            }
        }
    }
    let missed = |doc| format!("document {}: it moved to other peers before it was read", files::hex(doc));
    copied.problems.extend(unseen.left.iter().map(missed).chain(unseen.damage.open));
    copied.mended = [unseen.damage.unmet, unseen.damage.mended].concat();
    if !unseen.dropped.is_empty() {
        out.put(Kind::Elsewhere, DocKey::default(), Vec::from_iter(unseen.dropped).as_flattened())?;
    }
    out.end()?;
    Ok(copied)
}

/// A backup that holds no documents.
pub fn backup_only_revocations(revoked: &BTreeSet<String>, out: impl Write) -> Result<(), Error> {
    Ok(begin(revoked, out)?.end()?)
}

fn begin<W: Write>(revoked: &BTreeSet<String>, out: W) -> io::Result<Writer<W>> {
    let mut out = Writer::begin(out)?;
    // A reader takes an empty entry for damage.
    if !revoked.is_empty() {
        out.put(Kind::Revocations, DocKey::default(), &pack(revoked))?;
    }
    Ok(out)
}

fn put_copy(
    out: &mut Writer<impl Write>,
    kind: Kind,
    doc: DocKey,
    document: &Document,
    growth: &[u8],
) -> io::Result<()> {
    if !growth.is_empty() {
        out.put(Kind::Growth, doc, growth)?;
    }
    out.put(kind, doc, &document.save())
}

/// The revocations that restores have brought into a folder with these blobs.
pub fn restored_revocations(blobs: &BTreeMap<String, Vec<u8>>) -> BTreeSet<String> {
    blobs.get(REVOKED).and_then(|bytes| unpack_names(bytes)).unwrap_or_default()
}

/// The same for each backup that had any, unless the peer is done with them.
pub fn revocations_by_backup(blobs: &BTreeMap<String, Vec<u8>>) -> Vec<BTreeSet<String>> {
    let sets = blobs.get(HEARD).and_then(|bytes| record::parse_changes(bytes));
    sets.into_iter().flatten().filter_map(|set| unpack_names(&set)).collect()
}

fn unpack_names(bytes: &[u8]) -> Option<BTreeSet<String>> {
    record::parse_changes(bytes)?.into_iter().map(|name| String::from_utf8(name).ok()).collect()
}

/// Adds a backup's documents to the store of a stopped peer. A document that is already there gains the changes
/// that it lacks and loses none, not even one whose parents are still missing. So the backups of several peers can go
/// in one after the other, and a restore that failed halfway can be run again.
///
/// Damage in the backup is an error, but only after all that is whole in it has been restored.
pub fn restore<D: Disk>(from: impl Read, store: &mut Store<D>) -> Result<Copied, Error> {
    let version = |summary: &[u8]| (!summary.is_empty()).then(Version::default);
    restore_with_summaries(
        from,
        std::slice::from_mut(store),
        Summaries { version, with_growth: |summary, _| summary.to_vec(), has_alarm: |_| false },
    )
}

/// The store cannot read a summary, so its caller does that.
#[derive(Clone, Copy)]
pub struct Summaries {
    /// Gives the version that one describes, if it has one.
    pub version: fn(&[u8]) -> Option<Version>,
    /// Gives it the record of growth, or the lack of one, of a copy that got its operations in another order.
    pub with_growth: fn(&[u8], Option<&[u8]>) -> Vec<u8>,
    /// Whether a document says that it has lost edits.
    pub has_alarm: fn(&Document) -> bool,
}

/// `stores` are a server's lanes. A document goes to the last that holds it, so that a damaged copy is mended where it is, or else to the first.
pub fn restore_with_summaries<D: Disk>(
    from: impl Read,
    stores: &mut [Store<D>],
    summaries: Summaries,
) -> Result<Copied, Error> {
    stores.iter().try_for_each(Store::check_unfailed)?;
    let (mut copied, mut reader, mut refusals) = (Copied::default(), Reader::new(from), Vec::new());
    let (mut marked, mut last_growth, mut seen) = (BTreeSet::new(), None::<Entry>, whereabouts(stores)?);
    while let Some(entry) = reader.next()? {
        if marked.is_empty() {
            // What the folder had of its own can be told from the rest only now.
            keep_whereabouts(stores, &seen)?;
        }
        let growth = last_growth.take().filter(|it| it.doc == entry.doc).map(|it| it.body);
        let is_of_document = !matches!(entry.kind, Kind::Revocations | Kind::Elsewhere);
        let lane = stores.iter().rposition(|store| is_of_document && store.holds(&entry.doc)).unwrap_or(0);
        let store = &mut stores[lane];
        if marked.insert(lane) {
            ask(store, Request::PutBlob { name: RESTORED.into(), bytes: vec![1] })?;
        }
        let restored = match entry.kind {
            Kind::Revocations => restore_revocations(store, &entry.body),
            Kind::Elsewhere => {
                seen.elsewhere.extend(entry.body.as_chunks::<{ size_of::<DocKey>() }>().0);
                Ok(())
            }
            Kind::Growth => {
                last_growth = Some(entry);
                Ok(())
            }
            _ => restore_document(store, entry, growth, summaries, (&mut copied, &mut seen)),
        };
        match restored {
            Err(Error::Invalid(cause)) => refusals.push(cause),
            other => other?,
        }
    }
    if !reader.is_backup {
        return Err(Error::Invalid("this is not a Retract backup".into()));
    }
    if !marked.is_empty() {
        keep_whereabouts(stores, &seen)?;
    }
    refusals.extend(reader.is_damaged.then(|| "the backup is damaged or cut short".to_owned()));
    if refusals.is_empty() {
        return Ok(copied);
    }
    let causes = [refusals, copied.problems].concat().join("; ");
    Err(Error::Invalid(format!("{causes}; documents restored from it: {}", copied.documents)))
}

/// By all the backups that a folder has taken since its peer last handed everything on.
pub fn whereabouts<D: Disk>(stores: &[Store<D>]) -> Result<Whereabouts, Error> {
    let mut stored = None;
    for store in stores {
        if read_blob(store, RESTORED)?.is_some_and(|mark| !mark.is_empty()) {
            stored = read_blob(&stores[0], WHEREABOUTS)?.and_then(|bytes| Whereabouts::decode(&bytes));
            break;
        }
    }
    let own = || stores.iter().flat_map(|store| store.index.keys().copied()).collect();
    Ok(stored.unwrap_or_else(|| Whereabouts { current: own(), ..Whereabouts::default() }))
}

fn keep_whereabouts<D: Disk>(stores: &mut [Store<D>], seen: &Whereabouts) -> Result<(), Error> {
    ask(&mut stores[0], Request::PutBlob { name: WHEREABOUTS.into(), bytes: seen.encode() }).map(drop)
}

fn restore_revocations<D: Disk>(store: &mut Store<D>, bytes: &[u8]) -> Result<(), Error> {
    let mut all = unpack_names(bytes).ok_or_else(|| Error::Invalid("the backup's revocations are damaged".into()))?;
    let earlier = read_blob(store, HEARD)?.and_then(|sets| record::parse_changes(&sets));
    let sets = BTreeSet::from_iter(earlier.into_iter().flatten().chain([bytes.to_vec()]));
    ask(store, Request::PutBlob { name: HEARD.into(), bytes: pack(&sets) })?;
    all.extend(read_blob(store, REVOKED)?.and_then(|bytes| unpack_names(&bytes)).unwrap_or_default());
    ask(store, Request::PutBlob { name: REVOKED.into(), bytes: pack(&all) }).map(drop)
}

fn read_blob<D: Disk>(store: &Store<D>, name: &str) -> Result<Option<Vec<u8>>, Error> {
    let name = Name::Blob(name.into());
    let Some(file) = files::open_unless_lost(&store.disk, &name)? else { return Ok(None) };
    Ok(files::read_sealed(&file, &name)?)
}

fn parse(kind: Kind, bytes: &[u8]) -> Result<Salvage, retract_text::Error> {
    if kind != Kind::Loose {
        let document = Document::load(bytes)?;
        return document.verify().map(|()| Salvage { document, loose: Vec::new() });
    }
    let changes = record::parse_changes(bytes).ok_or(retract_text::Error::Malformed("a change is cut short"))?;
    let loose = changes.iter().map(|bytes| Change::decode(bytes)).collect::<Result<_, _>>()?;
    Ok(Salvage { loose, ..Salvage::default() })
}

fn restore_document<D: Disk>(
    store: &mut Store<D>,
    entry: Entry,
    growth: Option<Vec<u8>>,
    summaries: Summaries,
    (copied, seen): (&mut Copied, &mut Whereabouts),
) -> Result<(), Error> {
    let Entry { kind, doc, body } = entry;
    let invalid = |error| Error::Invalid(format!("document {} in the backup: {error}", files::hex(&doc)));
    let mut all = parse(kind, &body).map_err(invalid)?;
    let operations = all.document.operations();
    let stored = load(store, doc)?;
    let (held, problem) = stored.salvage();
    let in_folder = |problem| format!("document {} in the folder: {problem}", files::hex(&doc));
    let damage = match problem {
        Some(later @ Problem::Refused(retract_text::Error::NeedsUpgrade)) => {
            return Err(Error::Invalid(in_folder(later)));
        }
        // Changes that only lack their parents are kept in the log.
        None | Some(Problem::Refused(retract_text::Error::Missing(_))) => None,
        Some(problem) => ask(store, Request::SetAside { doc }).map(|_| Some(in_folder(problem)))?,
    };
    let (known, held_operations) = (held.document.landmarks(), held.operations());
    let is_new = held.document.operations() == 0;
    // A record of growth says how many operations its copy had at which time, so those stay first and in their order. The
    // backup's takes the place of the folder's if it covers more.
    let has_more = operations > held.document.operations() && all.document.holds(&held.document.version());
    let growth = growth.filter(|_| has_more);
    let rest = if is_new || growth.is_some() { held } else { std::mem::replace(&mut all, held) };
    all.absorb(rest).map_err(invalid)?;
    let is_made_good = !stored.damaged || {
        let had = store.index.get(&doc).and_then(|entry| what_it_had(entry, &stored, summaries));
        !stored.unreadable
            && all.operations() >= held_operations + u64::from(stored.unnamed)
            && had.is_some_and(|had| all.document.holds(&had))
    };
    let through = store.last_ticket;
    // Another backup or a replica may have their parents. They are durable again before a snapshot ends the old tail.
    append(store, doc, &all.loose)?;
    if !is_made_good {
        // The disk or a replica may yet give the rest, and until then the peer must find the gap. So nothing is replaced.
        let mut backlog = all.document.backlog(&known);
        while !backlog.is_empty() {
            append(store, doc, &all.document.next_changes(&mut backlog, APPEND_BYTES))?;
        }
        copied.problems.extend(damage);
    } else if all.document.operations() > 0 {
        let mut summary = store.index.get(&doc).map(|entry| entry.note.summary.clone()).unwrap_or_default();
        if damage.is_some() || growth.is_some() {
            summary = (summaries.with_growth)(&summary, growth.as_deref());
        }
        store.start_restored_snapshot(doc, through, &all.document, summary);
        if !settle(store)?.contains(&Completion::SnapshotStored { doc, through }) {
            return Err(io::Error::other("a snapshot was not stored").into());
        }
        copied.mended.extend(damage);
    } else {
        copied.problems.extend(damage);
    }
    seen.note_alarm(doc, (summaries.has_alarm)(&all.document));
    match kind {
        Kind::Document => seen.note_current(doc),
        Kind::Moved => seen.note_moved(doc),
        _ => {}
    }
    copied.documents += u64::from(kind == Kind::Document);
    copied.moved += u64::from(kind == Kind::Moved);
    copied.operations += if kind == Kind::Moved { 0 } else { operations };
    Ok(())
}

/// `None` if a snapshot is lost, and nothing says what it held.
fn what_it_had(entry: &index::Entry, stored: &Stored, summaries: Summaries) -> Option<Version> {
    let summarized = (summaries.version)(&entry.note.summary);
    let has_lost_snapshot = entry.note.generation != 0 && stored.snapshot.is_none();
    if has_lost_snapshot && summarized.is_none() && entry.note.restored.is_none() {
        return None;
    }
    Some(summarized.unwrap_or_default().heads().iter().chain(&stored.lost).copied().collect())
}

fn load<D: Disk>(store: &mut Store<D>, doc: DocKey) -> Result<Stored, Error> {
    let loaded = ask(store, Request::Load { doc })?.into_iter().find_map(|answer| match answer {
        Completion::Loaded { stored, .. } => Some(stored),
        _ => None,
    });
    Ok(loaded.expect("a store that has not failed answers every load"))
}

fn append<D: Disk>(store: &mut Store<D>, doc: DocKey, changes: &[Change]) -> Result<(), Error> {
    let appends = Appends::of(doc, changes.iter().map(Change::bytes), store.last_ticket + 1);
    ask(store, Request::Append(appends)).map(drop)
}

fn ask<D: Disk>(store: &mut Store<D>, request: Request) -> Result<Vec<Completion>, Error> {
    store.submit(request);
    settle(store)
}

fn settle<D: Disk>(store: &mut Store<D>) -> Result<Vec<Completion>, Error> {
    let answers = store.settle();
    store.check_unfailed().map(|()| answers)
}
