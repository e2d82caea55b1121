//! Reads that give a part of a document, so that a caller need not fetch it all.

use retract_api::{
    Authorship, Changes, ClauseText, Code, Excerpt, Matches, Outline, ReadChanges, ReadClause, Search, Stretch, Writer,
};
use retract_prose::{Clause, ClauseError, Page};
use retract_text::{Document, Hunk, Restore, Unit};
use rustc_hash::FxHashMap;

use super::extract::{Name, Params, Reply, check_name, page_size};
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::message::{IntoResponse, Response};
use super::views::{self, Side, Text};
use super::word::{Source, kind_of};
use super::{restoring, versions};

/// The present text with its outline.
pub struct Outlined {
    pub version: String,
    pub text: Text,
    pub outline: Vec<Clause>,
}

impl Outlined {
    pub fn new(version: String, page: impl Into<Page>) -> Self {
        let page = page.into();
        Self { version, outline: page.outline(), text: Text::new(page.text) }
    }

    /// For a copy of the document, off the event loop.
    pub fn of(copy: &mut Document) -> Result<Self> {
        Ok(Self::new(copy.version().to_string(), Source::of(copy, None)?.page()?))
    }

    /// Takes `more` from the document in the same moment as its text, and has `work` use both off the event loop.
    pub async fn read<M: Send + 'static, T: Send + 'static>(
        handle: &Handle,
        more: impl FnOnce(&mut Document) -> Result<M>,
        work: impl FnOnce(Self, M) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (more, version, text) =
            handle.read(|doc| Ok((more(doc)?, doc.version().to_string(), handle.source(doc)?))).await?;
        handle.compute(text.work(), move || work(Self::new(version, text.page()?), more)).await?
    }

    /// The same where `more` reads a run's passages, which for a large run is done on a copy.
    pub async fn review<M: Send + 'static, T: Send + 'static>(
        handle: &Handle,
        run: retract_text::RunId,
        more: impl Fn(&mut Document) -> Result<M> + Send + Sync + 'static,
        work: impl FnOnce(Self, M) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let look = |doc: &mut Document| Ok((more(doc)?, doc.version().to_string(), handle.source(doc)?));
        if let Some((more, version, text)) = handle.glance(|document| document.is_heavy(run), look).await? {
            return handle.compute(text.work(), move || work(Self::new(version, text.page()?), more)).await?;
        }
        handle.study(move |copy| more(copy).and_then(|more| work(Self::of(copy)?, more))).await
    }
}

/// Tells a text that is too long to have an outline from one that has no clauses.
fn check_outline(text: &str, outline: &[Clause]) -> Result<()> {
    if !outline.is_empty() || retract_prose::can_outline(text) {
        return Ok(());
    }
    let most = retract_prose::MOST_OUTLINED_LINES;
    Err(Failure::new(Code::TooLarge, format!("a text of over {most} lines has no outline; use quotes or offsets")))
}

/// The clause with this name, or an error that lists the likely ones.
pub fn find_clause<'a>(text: &str, outline: &'a [Clause], name: &str, unit: Unit) -> Result<&'a Clause> {
    check_name("clause", name)?;
    check_outline(text, outline)?;
    retract_prose::find_clause(outline, name).map_err(|error| clause_failure(text, error, unit))
}

/// The same for a write, which takes no guess from a part of a title.
pub fn find_clause_to_write<'a>(text: &str, outline: &'a [Clause], name: &str, unit: Unit) -> Result<&'a Clause> {
    check_name("clause", name)?;
    check_outline(text, outline)?;
    retract_prose::find_clause_to_write(outline, name).map_err(|error| clause_failure(text, error, unit))
}

fn clause_failure(text: &str, error: ClauseError, unit: Unit) -> Failure {
    let message = error.to_string();
    let (code, clauses) = match error {
        ClauseError::NotFound { nearest } => (Code::NotFound, nearest),
        ClauseError::Ambiguous { candidates } => (Code::Ambiguous, candidates),
    };
    let text = Text::new(text.to_owned());
    let heading = |clause: &Clause| Excerpt {
        at: text.offset(clause.span.chars.start, unit),
        text: clause.title.clone(),
        before: String::new(),
        after: String::new(),
        clause: Some(clause.name.clone()),
    };
    Failure::new(code, message).with(|error| error.passages = clauses.iter().map(heading).collect())
}

pub async fn outline(handle: Handle) -> Result<Reply<Outline>> {
    let unit = handle.unit;
    let more = |document: &mut Document| Ok((views::title(document), document.size().get(unit)));
    Outlined::read(&handle, more, move |Outlined { version, text, outline }, (title, len)| {
        check_outline(&text.string, &outline)?;
        Reply::ok(Outline {
            version,
            title,
            len,
            clauses: outline.iter().map(|each| text.clause(each, unit)).collect(),
        })
    })
    .await
}

pub async fn clause(handle: Handle, Name(name): Name, Params(query): Params<ReadClause>) -> Result<Reply<ClauseText>> {
    let (unit, version) = (handle.unit, handle.version_at(query.at.as_deref()).await?);
    let source = handle.source_at(&version).await?;
    let bytes = source.work();
    let work = move || {
        let Outlined { version, text, outline } = Outlined::new(version.to_string(), source.page()?);
        let clause = find_clause(&text.string, &outline, &name, unit)?;
        let shown = source.view(query.view, clause.span.chars.clone())?;
        let words = shown.unwrap_or_else(|| text.string[clause.span.bytes.clone()].to_owned());
        Reply::ok(ClauseText { version, clause: text.clause(clause, unit), text: words, view: query.view })
    };
    handle.compute(bytes, work).await?
}

pub async fn search(handle: Handle, Params(query): Params<Search>) -> Result<Reply<Matches>> {
    check_name("q", &query.q)?;
    if query.q.is_empty() {
        return Err(Failure::bad("`q` is empty"));
    }
    let (limit, unit) = (page_size(query.limit)?, handle.unit);
    let (version, source) = handle.read(|it| Ok((it.version().to_string(), handle.source(it)?))).await?;
    let bytes = source.work();
    let work = move || {
        let page = source.page()?;
        let (found, Outlined { version, text, outline }) = (page.search(&query.q, limit), Outlined::new(version, page));
        let matches = found.first.into_iter().map(|each| text.excerpt(each, &outline, unit)).collect();
        Reply::ok(Matches { version, matches, total: found.total as u32 })
    };
    handle.compute(bytes, work).await?
}

pub async fn changes(handle: Handle, Params(query): Params<ReadChanges>) -> Result<Response> {
    let since = versions::resolve(&handle, "since", &query.since).await?;
    let until = match &query.until {
        Some(until) => Some(versions::resolve(&handle, "until", until).await?),
        None => None,
    };
    let is_far = until.is_some() || handle.is_far(&since).await?;
    let (unit, skip, limit) = (handle.unit, query.skip.unwrap_or(0) as usize, query.limit);
    let caller = handle.caller.author().to_owned();
    let compare = move |document: &mut Document| {
        let (version, base) = (since.clone(), document.version());
        let restore = Restore { version, base, run: None, leave: Vec::new() };
        let under_way = if until.is_none() { restoring::under_way(document, &restore, &caller)? } else { Vec::new() };
        let under_way = Vec::from_iter(under_way.into_iter().map(|it| writer(document, it.run)));
        let until = until.unwrap_or_else(|| document.version());
        let mut all = document.differences(&since, &until)?;
        let (total, newer) = (all.len() as u32, is_far.then(|| document.text_at(&until)).transpose()?.map(Text::new));
        all.truncate(limit.map_or(usize::MAX, |limit| skip + limit as usize));
        let (hunks, by): (Vec<Hunk>, Vec<_>) = all.into_iter().map(|it| (it.hunk, it.by)).unzip();
        let slice = |range: std::ops::Range<usize>| match &newer {
            Some(text) => text.slice(range),
            None => document.slice(range),
        };
        let mut hunks = views::hunks_from(skip, hunks, unit, Side::Newer, &slice);
        for (hunk, by) in hunks.iter_mut().zip(by.into_iter().skip(skip)) {
            hunk.by = by.into_iter().map(|run| writer(document, run)).collect();
        }
        Ok(Reply::ok(Changes { since: since.to_string(), version: until.to_string(), hunks, total, under_way })
            .into_response())
    };
    if is_far { handle.on_copy(compare).await } else { handle.read(compare).await }
}

pub fn writer(document: &Document, run: retract_text::RunId) -> Writer {
    let signature = document.signature(run).expect("a run that changed the text has begun");
    let (kind, outside) = kind_of(document, run, signature);
    Writer { run: run.to_string(), author: signature.author.clone(), kind, outside }
}

pub async fn authorship(handle: Handle) -> Result<Response> {
    let unit = handle.unit;
    let describe = move |document: &mut Document| {
        let (mut writers, mut indexes) = (Vec::new(), FxHashMap::default());
        let stretch = |(size, run): (retract_text::Size, _)| {
            let writer = *indexes.entry(run).or_insert_with(|| {
                writers.push(writer(document, run));
                writers.len() as u32 - 1
            });
            Stretch { len: size.get(unit), writer }
        };
        let stretches = document.authorship().into_iter().map(stretch).collect();
        Ok(Authorship { version: document.version().to_string(), stretches, writers })
    };
    let authorship = handle.read(describe).await?;
    handle.compute(authorship.stretches.len() * 4, || Reply::ok(authorship).into_response()).await
}
