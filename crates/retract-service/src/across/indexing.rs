//! Keeps a server's index up with the present text of its copies, in the background.
//!
//! The index only proposes documents, so it may trail a little, and it is thrown away and made anew at any fault.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use retract_api::Code;
use retract_sync::{DocId, Node};
use retract_text::Document;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::failure::{Failure, Result};
use crate::word::Source;
use crate::{Api, Party, Rank, Share};

/// A document is indexed again once it has been left alone for so long, or has been changing for so long.
const PAUSE: Duration = Duration::from_millis(2_500);
const LONGEST_WAIT: Duration = Duration::from_secs(55);
/// The index stores what it has in memory after so long without more, or after so long in all, or once that is so much.
/// Until then, further typing in the same places costs it nothing.
const QUIET: Duration = Duration::from_secs(1);
const LONGEST_UNSTORED: Duration = Duration::from_secs(30);
const UNSTORED_BYTES: usize = 4 << 20;
/// An index that lacks what was due so long ago cannot vouch for its answers.
const OVERDUE: Duration = Duration::from_secs(3);
/// The writer's memory and threads are given back after so long without work.
const REST: Duration = Duration::from_secs(20);
const IDLE_GAP: Duration = Duration::from_millis(200);
const BUSY_GAP: Duration = Duration::from_millis(10);
const FAILED_GAP: Duration = Duration::from_secs(5);
/// For one job.
const BATCH_DOCUMENTS: usize = 128;
const BATCH_BYTES: usize = 2 << 20;
/// A job takes so many times the bytes of its largest text.
const TEXT_COPIES: usize = 12;
/// An index that cannot vouch for its answers still proposes the documents in which it trails, if they are no more than this.
const FEW_BEHIND: usize = 8;

/// The words of a longer text would take the index's writer hundreds of megabytes. It is stored as the one word below, and
/// proposed for every phrase.
const LONGEST_INDEXED: u32 = 2_000_000;
const TOO_LONG: &str = "textistoolongtoindex";

pub type IndexResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// What a document was when it was last looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    pub version: u64,
    pub text: u64,
}

/// A store of words that a [`crate::Host`] lends. Every call may block, and comes off the event loop.
pub trait Index: Send + Sync {
    /// Checks what is stored, and gives its documents. With `anew`, or if there is none, it begins an empty one.
    fn open(&self, anew: bool) -> IndexResult<Vec<(DocId, Marks)>>;

    /// Searches see it at once. `words` each have a space after them. Without any, the document keeps those that it has.
    fn put(&self, doc: DocId, marks: Marks, words: Option<String>);

    fn remove(&self, doc: DocId);

    /// The memory that [`Self::store`] would free.
    fn unstored_bytes(&self) -> usize;

    /// Writes all that was put or removed. It gets only the time that nothing else wants, and other calls go on meanwhile.
    fn store(&self) -> IndexResult<()>;

    /// Frees what storing takes.
    fn rest(&self) -> IndexResult<()>;

    /// The documents that have one of these rows of words.
    fn find(&self, readings: &[String]) -> IndexResult<Vec<DocId>>;
}

/// What searches need to know of the index. Times are the clock's `elapsed`.
#[derive(Default)]
pub struct Indexing(Mutex<State>);

#[derive(Default)]
struct State {
    is_open: bool,
    has_failed: bool,
    waiting: BTreeMap<DocId, Wait>,
    /// Each with when it was due.
    in_job: BTreeMap<DocId, Duration>,
}

#[derive(Clone, Copy)]
struct Wait {
    /// Zero for what the index lacked when it was opened.
    due: Duration,
    at_the_latest: Duration,
}

impl Indexing {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn is_current(&self, now: Duration) -> bool {
        let state = self.state();
        let mut dues = state.waiting.values().map(|it| &it.due).chain(state.in_job.values());
        state.is_open && !state.has_failed && dues.all(|&due| !due.is_zero() && now < due + OVERDUE)
    }
}

/// The copies that may have a phrase, and whether there can be no others. A peer without an index proposes all.
pub(super) async fn propose(api: &Api, party: Party, mut readings: Vec<String>) -> (Vec<DocId>, bool) {
    let Some(index) = api.core.host().index() else {
        return (api.core.peek(|node| node.summaries().map(|(doc, _)| doc).collect()), true);
    };
    let (now, altered) = (api.core.clock().elapsed(), api.core.with(|node, now| node.altered(now)));
    let is_current = api.indexing.is_current(now);
    let (is_open, behind) = {
        let state = api.indexing.state();
        let behind = state.waiting.keys().chain(state.in_job.keys()).copied().chain(altered);
        (state.is_open, BTreeSet::from_iter(behind))
    };
    readings.push(retract_prose::Page::from(TOO_LONG).words());
    let worker = api.core.schedule().worker(party, 0).await;
    let found = api.off_loop(worker, move || if is_open { index.find(&readings).ok() } else { Some(Vec::new()) }).await;
    let Ok(Some(found)) = found else {
        api.indexing.state().has_failed = true;
        return (Vec::new(), false);
    };
    let mut all = if is_current || behind.len() <= FEW_BEHIND { behind } else { BTreeSet::new() };
    all.extend(found);
    (all.into_iter().collect(), is_current)
}

/// For as long as the peer runs.
pub(crate) fn keep_index(api: &Api) {
    let (Some(index), own) = (api.core.host().index(), api.clone()) else { return };
    let keep = async move {
        for anew in [false].into_iter().chain(std::iter::repeat(true)) {
            let (index, known) = (index.clone(), FxHashMap::default());
            let mut keeper = Keeper { api: &own, index, known, unstored: None, storing: None, stored: None };
            let Err(failure) = keeper.keep(anew).await;
            *own.indexing.state() = State::default();
            OptionFuture::from(keeper.storing).await;
            own.core.host().warn(&format!("making the search index anew: {}", failure.0.message));
            own.core.clock().sleep(if anew { FAILED_GAP } else { Duration::ZERO }).await;
        }
    };
    drop(api.core.spawn(keep));
}

const BACKGROUND: Party = Party { rank: Rank::Background, author: Party::PEER };

fn internal(error: impl ToString) -> Failure {
    Failure::new(Code::Internal, error.to_string())
}

/// What the index has only in memory, and when it was put there.
#[derive(Clone, Copy)]
struct Unstored {
    first: Duration,
    last: Duration,
    bytes: usize,
}

struct Keeper<'a> {
    api: &'a Api,
    index: Arc<dyn Index>,
    known: FxHashMap<DocId, Marks>,
    unstored: Option<Unstored>,
    storing: Option<oneshot::Receiver<Result<()>>>,
    /// When it last began to store, unless it has rested since.
    stored: Option<Duration>,
}

impl Keeper<'_> {
    async fn job<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&dyn Index) -> IndexResult<T> + Send + 'static,
    ) -> Result<T> {
        let (worker, index) = (self.api.core.schedule().worker(BACKGROUND, bytes).await, self.index.clone());
        let done = self.api.off_loop(worker, move || work(&*index)).await?;
        done.map_err(internal)
    }

    async fn keep(&mut self, anew: bool) -> Result<std::convert::Infallible> {
        let (core, indexing) = (&self.api.core, &self.api.indexing);
        self.known = self.job(0, move |index| index.open(anew)).await?.into_iter().collect();
        let mut all = core.with(|node, _| node.take_altered(true));
        all.extend(self.known.keys());
        self.note(all, true).await;
        indexing.state().is_open = true;
        while !indexing.state().has_failed {
            self.note(core.with(|node, _| node.take_altered(false)), false).await;
            let now = core.clock().elapsed();
            let is_due = |(doc, wait): (&DocId, &Wait)| (wait.due <= now).then_some(*doc);
            let due = Vec::from_iter(indexing.state().waiting.iter().filter_map(is_due).take(BATCH_DOCUMENTS));
            let has_all = self.write(&due).await? && due.len() < BATCH_DOCUMENTS;
            self.store_if_due().await?;
            core.clock().sleep(if has_all { IDLE_GAP } else { BUSY_GAP }).await;
        }
        Err(Failure::new(Code::Internal, "a search in it has failed"))
    }

    /// Waits for the storing that is under way only if memory is full again.
    async fn store_if_due(&mut self) -> Result<()> {
        let is_full = self.unstored.is_some_and(|it| it.bytes >= UNSTORED_BYTES);
        if let Some(storing) = &mut self.storing {
            let Some(ended) = (if is_full { Some(storing.await) } else { storing.now_or_never() }) else {
                return Ok(());
            };
            self.storing = None;
            ended.map_err(internal)??;
        }
        let now = self.api.core.clock().elapsed();
        let is_due = |it: &mut Unstored| is_full || now >= it.last + QUIET || now >= it.first + LONGEST_UNSTORED;
        let work: fn(&dyn Index) -> IndexResult<()> = if self.unstored.take_if(is_due).is_some() {
            self.stored = Some(now);
            |index| index.store()
        } else if self.unstored.is_none() && self.stored.take_if(|at| now >= *at + REST).is_some() {
            |index| index.rest()
        } else {
            return Ok(());
        };
        // It only waits for the index's own threads, so it takes no worker's turn.
        let (index, (done, result)) = (self.index.clone(), oneshot::channel());
        let work = move || retract_sync::contain(|| work(&*index))?.map_err(internal);
        let job = self.api.core.host().off_loop(Share::Tenth, Box::new(move || drop(done.send(work()))));
        drop(self.api.core.spawn(job));
        self.storing = Some(result);
        Ok(())
    }

    /// Gives each of these copies its time, if the index does not have it as it is.
    async fn note(&self, docs: BTreeSet<DocId>, is_at_start: bool) {
        let core = &self.api.core;
        for (count, docs) in Vec::from_iter(docs).chunks(1_000).enumerate() {
            if count > 0 {
                core.host().yield_now().await;
            }
            let differs =
                |node: &Node, doc: &DocId| node.version_mark(*doc) != self.known.get(doc).map(|it| it.version);
            let docs = core.peek(|node| Vec::from_iter(docs.iter().filter(|doc| differs(node, doc))));
            let (now, mut state) = (core.clock().elapsed(), self.api.indexing.state());
            for doc in docs {
                let at_the_latest = match self.known.contains_key(doc) {
                    _ if is_at_start => Duration::ZERO,
                    true => now + LONGEST_WAIT,
                    false => now,
                };
                let wait = state.waiting.entry(*doc).or_insert(Wait { due: at_the_latest, at_the_latest });
                wait.due = wait.at_the_latest.min(now + PAUSE);
            }
        }
    }

    /// Indexes those of some copies that are in memory, and has the others loaded. Says whether it got to all.
    async fn write(&mut self, due: &[DocId]) -> Result<bool> {
        let (api, mut batch, mut bytes) = (self.api, Vec::new(), 0);
        for &doc in due {
            let source_of = |document: &mut Document| match document.attachment() {
                _ if document.size().chars > LONGEST_INDEXED => Ok(Source::Text(TOO_LONG.into())),
                Some(_) => Source::of(document, None),
                None => Ok(Source::Text(api.texts.present(doc, document))),
            };
            let take = |node: &mut Node, now| match node.version_mark(doc) {
                Some(_) => node.glimpse(now, doc, source_of).map(Some),
                None => Some(None),
            };
            let Some(taken) = api.core.schedule().run(BACKGROUND, pin!(async { api.core.with(take) })).await else {
                continue;
            };
            // What cannot be read here cannot be searched here either.
            let taken = taken
                .map(|(version, it)| (version, it.ok().and_then(Result::ok).unwrap_or(Source::Text(String::new()))));
            bytes += taken.as_ref().map_or(0, |(_, source)| source.text().len());
            batch.push((doc, self.known.get(&doc).copied(), taken));
            let state = &mut *api.indexing.state();
            let due = state.waiting.remove(&doc).map_or(Duration::ZERO, |wait| wait.due);
            state.in_job.insert(doc, due);
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let has_all = batch.len() == due.len();
        if batch.is_empty() {
            return Ok(has_all);
        }
        let put_all = move |index: &dyn Index| {
            Ok((Vec::from_iter(batch.into_iter().map(|it| (it.0, put(index, it)))), index.unstored_bytes()))
        };
        let ((all, bytes), last) = (self.job(TEXT_COPIES * bytes, put_all).await?, api.core.clock().elapsed());
        self.unstored = Some(Unstored { first: self.unstored.map_or(last, |it| it.first), last, bytes });
        api.indexing.state().in_job.clear();
        for (doc, put) in all {
            match put {
                Put::Marked(marks) => _ = self.known.insert(doc, marks),
                Put::Removed => _ = self.known.remove(&doc),
                Put::Later => {
                    let due = api.core.clock().elapsed() + IDLE_GAP;
                    api.indexing.state().waiting.insert(doc, Wait { due, at_the_latest: due });
                }
            }
        }
        Ok(has_all)
    }
}

enum Put {
    Marked(Marks),
    Removed,
    /// Other jobs have the memory that laying it out takes.
    Later,
}

fn put(index: &dyn Index, (doc, known, taken): (DocId, Option<Marks>, Option<(u64, Source)>)) -> Put {
    let Some((version, source)) = taken else {
        index.remove(doc);
        return Put::Removed;
    };
    let read = || retract_sync::contain(|| source.page()).map_err(Failure::from).flatten();
    // The text of a Word document says neither what a reference shows, nor a clause's number.
    let plain = matches!(source, Source::Text(_)).then(|| FxBuildHasher.hash_one(source.text()));
    let is_new = |text: u64| known.is_none_or(|known| known.text != text);
    let words = match plain.is_none_or(is_new).then(read) {
        Some(Err(busy)) if busy.code() == Code::RateLimited => return Put::Later,
        page => page.map(|page| page.unwrap_or_else(|_| source.text().into()).words()),
    };
    let marks = Marks { version, text: plain.unwrap_or_else(|| FxBuildHasher.hash_one(&words)) };
    let words = words.filter(|_| is_new(marks.text));
    index.put(doc, marks, words);
    Put::Marked(marks)
}
