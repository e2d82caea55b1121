//! What is taken from a document to read one version of it. The work on that is done off the event loop.

use std::sync::LazyLock;

use retract_api::Code;
use retract_text::{Attached, Document, Kinship, RunId, Trace, Traced, Version};
use retract_word::{Bulk, Dialect, Map, Opened, State};
use rustc_hash::FxHashMap;

use super::outside::{SOURCES, Sources};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::schedule::room::reserve;

/// Tracing a longer history, or more lines, may hold up typing.
const FEW_OPERATIONS: u64 = 20_000;
const FEW_LINES: usize = 20_000;
/// A line costs as much as so many bytes of plain text, and laying a text out so many times more.
const LINE_WORK: usize = 40;
const LAYOUT_WORK: usize = 5;
/// A small file may unpack to any size, so none is opened on the event loop.
const FILE_WORK: usize = 64 << 10;

pub enum Source {
    Text(String),
    Word(Stored, String, LazyLock<Tracing, Box<dyn FnOnce() -> Tracing + Send>>),
}

type Tracing = Result<Traced, retract_text::Error>;

fn lines(text: &str) -> usize {
    text.bytes().filter(|&byte| byte == b'\n').count()
}

fn decoded(map: &[u8]) -> Result<Map> {
    Map::decode(map).map_err(|error| Failure::new(Code::Unavailable, error.to_string()))
}

/// Reserves the memory for tracing a version, in which each new line of a Word document stands apart.
pub fn reserve_tracing(document: &mut Document, version: &Version) -> Result<()> {
    if document.attachment().is_none() {
        return Ok(());
    }
    reserve(Bulk::of_lines(lines(&document.text_at(version)?)).to_read())
}

/// A document's file and source map, and the sources of what its outside runs wrote, as they are stored.
#[derive(Default)]
pub struct Stored {
    attached: Option<Attached>,
    outside: Vec<(RunId, String)>,
    is_plain: bool,
}

impl Source {
    /// The text now or at a version. A large Word document is copied, and traced only once it is opened.
    pub fn of(document: &mut Document, version: Option<&Version>) -> Result<Self> {
        let text = if let Some(version) = version { document.text_at(version)? } else { document.text() };
        if document.attachment().is_none() {
            return Ok(Self::Text(text));
        }
        let stored = Stored::of(document);
        let (runs, version) = (stored.runs(), version.cloned());
        let trace: Box<dyn FnOnce() -> Tracing + Send> =
            if document.operations() > FEW_OPERATIONS || lines(&text) > FEW_LINES {
                let mut copy = document.clone();
                Box::new(move || copy.traced(version.as_ref(), &runs))
            } else {
                let traced = document.traced(version.as_ref(), &runs);
                Box::new(|| traced)
            };
        Ok(Self::Word(stored, text, LazyLock::new(trace)))
    }

    pub fn text(&self) -> &str {
        let (Self::Text(text) | Self::Word(_, text, _)) = self;
        text
    }

    /// About how many bytes reading it passes over.
    pub fn work(&self) -> usize {
        let plain = self.text().len() + LINE_WORK * lines(self.text());
        if let Self::Word(stored, ..) = self { LAYOUT_WORK * plain + stored.work() } else { plain }
    }

    /// `None` unless it is a Word document.
    pub fn open(&self) -> Result<Option<(Map, State)>> {
        self.open_with(Stored::latest_map)
    }

    /// The same without opening the file. That serves for lines, cells and locks, but not for what anything shows.
    pub fn open_as_stored(&self) -> Result<Option<(Map, State)>> {
        self.open_with(|attached| decoded(attached.parts()[1]))
    }

    fn open_with(&self, map: impl Fn(&Attached) -> Result<Map>) -> Result<Option<(Map, State)>> {
        let Self::Word(stored, text, traced) = self else { return Ok(None) };
        reserve(Bulk::of_lines(lines(text)).to_read())?;
        let traced = traced.as_ref().map_err(Clone::clone)?;
        let map = map(stored.attached.as_ref().expect("a Word document has a file"))?;
        let state = stored.state(&map, traced, |_| None);
        reserve(Bulk::of_version(&map, &state).to_read())?;
        Ok(Some((map, state)))
    }
}

impl Stored {
    pub fn of(document: &Document) -> Self {
        let outside = document.writes_of(SOURCES).into_iter().map(|write| (write.run, write.value.to_owned()));
        Self { attached: document.attached(), outside: outside.collect(), is_plain: crate::files::is_plain(document) }
    }

    pub fn runs(&self) -> Vec<RunId> {
        self.outside.iter().map(|(run, _)| *run).collect()
    }

    fn work(&self) -> usize {
        self.attached.as_ref().map_or(0, |it| it.reading.get().map_or(FILE_WORK + it.parts()[1].len(), Vec::len))
    }

    /// What this release reads in the file. The stored map serves for one that only an earlier release could open.
    fn latest_map(attached: &Attached) -> Result<Map> {
        if let Some(known) = attached.reading.get() {
            return decoded(known);
        }
        let [file, stored] = attached.parts();
        let map = match super::open(file) {
            Err(busy) if busy.code() == Code::RateLimited => return Err(busy),
            opened => opened.map_or_else(|_| stored.to_vec(), |it| it.map.encode()),
        };
        decoded(attached.reading.get_or_init(|| map))
    }

    /// A document's file. Unlike the stored map, its own has all that an export or a comparison needs.
    pub fn reread(document: &Document) -> Result<Option<Opened>> {
        document.attachment().map(|[file, _]| super::open(file)).transpose()
    }

    /// `author` numbers the runs and reverts that a redline names.
    pub fn state(&self, map: &Map, traced: &Traced, mut author: impl FnMut(RunId) -> Option<u32>) -> State {
        use retract_word::Source::{Like, Own, Replacing};
        let outside = FxHashMap::from_iter(self.outside.iter().map(|(run, stored)| (*run, Sources::read(stored))));
        let mut state = State::default();
        state.dialect = if self.is_plain { Dialect::Plain } else { Dialect::Markdown };
        (state.moved, state.relisting) = (traced.moved.clone(), traced.relisting.clone());
        state.open = traced.open.iter().filter_map(|&run| author(run)).collect();
        for Trace { bytes, slot, source, by, inserter } in &traced.traces {
            let (mut text, mut slot, by) = (&traced.text[bytes.clone()], *slot, by.and_then(&mut author));
            if let Some(inserter) = inserter.and_then(&mut author) {
                state.inserted.push((state.chars()..state.chars() + text.chars().count() as u32, inserter));
            }
            let Some((kinship, run, mut n)) = *source else {
                state.push(text, slot, Like(0), by);
                continue;
            };
            while !text.is_empty() {
                // With for how many characters it holds.
                let (source, len) = match outside.get(&run) {
                    Some(sources) => sources.at(n),
                    None => map
                        .atoms_of(n..u32::MAX / 2)
                        .next()
                        .map_or((Like(0), u32::MAX), |it| (Own(it.start), it.len() as u32)),
                };
                let (source, len) = match (kinship, source) {
                    (Kinship::Own, _) => (source, len),
                    (Kinship::Replacing, Own(atom) | Replacing(atom)) => (Replacing(atom), u32::MAX),
                    _ => (Like(source.atom()), u32::MAX),
                };
                let end = ((len as usize) < text.len()).then(|| text.char_indices().nth(len as usize)).flatten();
                let own;
                (own, text) = text.split_at(end.map_or(text.len(), |(at, _)| at));
                state.push(own, slot, source, by);
                (n, slot) = (n.saturating_add(len), slot.map(|slot| slot.saturating_add(len)));
            }
        }
        state
    }
}

impl Handle {
    /// The present text. `document` must be this handle's.
    pub fn source(&self, document: &mut Document) -> Result<Source> {
        if document.attachment().is_none() {
            return self.text(document).map(Source::Text);
        }
        self.hold_text(document).and_then(|()| Source::of(document, None))
    }

    pub async fn source_at(&self, version: &Version) -> Result<Source> {
        if self.read(|it| Ok(it.attachment().is_none())).await? {
            return self.text_at(version).await.map(Source::Text);
        }
        self.read(|document| self.hold_text(document)).await?;
        let at = version.clone();
        let take = move |document: &mut Document| Source::of(document, Some(&at));
        self.look_back(version, take).await
    }

    /// The past version that a request names, or else the present one.
    pub async fn version_at(&self, at: Option<&str>) -> Result<Version> {
        match at {
            Some(at) => crate::versions::resolve(self, "at", at).await,
            None => self.read(|document| Ok(document.version())).await,
        }
    }
}
