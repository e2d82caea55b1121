//! Edits by quote and by whole text: which text they are placed in, and when they are too stale to go ahead.

use std::sync::Arc;

use retract_api::{Code, Edit, Rewrite, Signed, limits};
use retract_prose::Page;
use retract_text::{AuthorKind, ChangeId, Document, Key, RunId, TASK, Unit, Version};

use super::edits::{Done, Outcome, Placement, only_quotes, write};
use super::extras::Extras;
use super::failure::{Failure, Result};
use super::handle::Handle;
use super::refused::{Refusal, Refusals};
use super::resolve::{Resolved, Resolver, Tables, named_by, new_bytes, own_bytes};
use super::since::Since;
use super::word::Source;
use super::{one_call, taken_back, views};

/// How many bytes a request searches before the next in line gets a turn.
const TURN_BYTES: usize = 4 << 20;

const USUAL_MATCHES: usize = 8;

/// A page, and the edits without the marks of any view of it, with the tables that those marks stood for.
type Placing = (Page, (Arc<Vec<Edit>>, Tables));

/// A request with quotes or whole texts in it.
pub struct Wording<'a> {
    pub handle: &'a Handle,
    pub edits: Arc<Vec<Edit>>,
    pub extras: &'a Extras,
    pub run: Option<RunId>,
    pub renumber: bool,
    pub unit: Unit,
    pub key: Option<Key>,
    pub wait: u64,
}

impl Wording<'_> {
    pub async fn write(&self, base: Option<Version>) -> Result<(Done, Placement)> {
        self.handle.await_named((self.run, base.as_ref()), self.wait).await?;
        if let Some(earlier) = self.earlier_copy(base.as_ref()).await? {
            return Ok(earlier);
        }
        if let Some(run) = self.handle.await_old_run(self.run, self.wait).await? {
            let earlier = self.earlier_copy(base.as_ref()).await?;
            return earlier.map_or(self.check_run().await.and(Err(retract_text::Error::RunClosed(run).into())), Ok);
        }
        self.check_run().await?;
        let placed = match base.clone() {
            Some(base) => self.place_at_base(base).await,
            None => self.place_now().await,
        };
        let placed = match placed {
            Ok(placed) => self.heed_refusals(placed, None).await,
            failure => failure,
        };
        let (version, resolved) = match placed {
            Ok(placed) => placed,
            Err(failure) => return self.refuse(failure, base.as_ref()).await,
        };
        let (run, key, steps) = (self.run, self.key, resolved.steps());
        let edit = retract_sync::EditRequest { run, base: Some(&version), steps: &steps, unit: Unit::Scalar, key };
        // What `all` skips depends on the reverts that this peer has seen.
        let is_fixed = run.is_some() && base.as_ref() == Some(&version) && resolved.matches.is_none();
        let annex = self.extras.annex(resolved.modelled.clone(), |edit| resolved.first_step(edit));
        let done = write(self.handle, (&edit, &annex), (self.extras, self.unit), is_fixed, self.wait).await?;
        Ok((done, resolved.into()))
    }

    /// Places an agent's edits a second time, if a person has taken something back near them. A repeat heeds only
    /// the reverts that its `first` copy had seen.
    async fn heed_refusals(
        &self,
        (version, resolved): (Version, Resolved),
        first: Option<ChangeId>,
    ) -> Result<(Version, Resolved)> {
        let is_free = self.extras.again || self.handle.caller.writer().kind != AuthorKind::Agent;
        if is_free || resolved.relied_on.is_empty() || self.handle.read(|it| Ok(it.reverts().next().is_none())).await? {
            return Ok((version, resolved));
        }
        let places = Vec::from_iter(resolved.relied_on.iter().map(|it| it.passage.clone()));
        let (base, run) = (version.clone(), self.run);
        let look = move |document: &mut Document| {
            let was_seen = |document: &Document, revert| {
                let both = first.zip(document.revert_info(revert));
                both.is_none_or(|(first, revert)| document.includes(&first.into(), &revert.change.into()) == Ok(true))
            };
            let found = document.refusals_near(&base, &places)?.into_iter().filter(|it| was_seen(document, it.revert));
            let signed = Vec::from_iter(found.filter_map(|it| Some((views::signed(document, it.revert)?, it))));
            Ok((signed, run.is_some_and(|run| document.attribute_of(run, TASK).is_some())))
        };
        let (found, has_task) = self.handle.look_back(&version, look).await?;
        if found.is_empty() {
            return Ok((version, resolved));
        }
        let is_binding = has_task || self.extras.own_run.as_ref().is_some_and(|run| run.task.is_some());
        let placing = self.page_at(&version).await?;
        let mut all = Vec::new();
        for (by, refused) in found {
            if refused.is_written_over {
                all.push(self.as_taken(by.clone(), refused.revert, &version).await?);
            }
            all.push(Refusal::by_undo(by, refused));
        }
        let refusals = Refusals::new(&placing.0.text, all, self.extras.insisting.clone(), is_binding);
        self.place_heeding(placing, version, refusals).await
    }

    async fn as_taken(&self, by: Signed, revert: RunId, base: &Version) -> Result<Refusal> {
        let then = self.handle.read(|it| Ok(it.version_of(revert))).await?.unwrap_or_else(|| base.clone());
        let base = base.clone();
        let taken = self.handle.look_back(&then, move |document| Ok(document.taken_by(revert, &base)?)).await?;
        self.handle.compute(taken.text.len(), move || Refusal::as_taken(by, taken)).await
    }

    async fn earlier_copy(&self, base: Option<&Version>) -> Result<Option<(Done, Placement)>> {
        let Some(first) = self.handle.first_copy(self.key).await? else { return Ok(None) };
        Ok(Some(self.repeat(first, base).await))
    }

    /// History does not say whether the `first` copy was restyled, so the edits are placed again. If they have no place
    /// at `base`, that copy was placed in the text that it was made on.
    pub async fn repeat(&self, first: ChangeId, base: Option<&Version>) -> (Done, Placement) {
        let done = Done::Written(Outcome::repeat(first));
        if !is_worded(&self.edits) {
            return (done, Placement::default());
        }
        let place_at = async |version: Version| self.place(self.page_at(&version).await?, version).await;
        let placed = async {
            if let Some(base) = base {
                match place_at(base.clone()).await {
                    Err(failure) if may_be_new(&failure) => {}
                    placed => return placed,
                }
            }
            let made_on = |it: &mut Document| one_call::idle_at(it, first).map_or_else(|| it.base_of(&first), Ok);
            place_at(self.handle.read(|document| Ok(made_on(document)?)).await?).await
        };
        let is_unknown = |failure: Failure| Placement { restyled: !may_be_new(&failure), ..Placement::default() };
        let heeding = async { self.heed_refusals(placed.await?, Some(first)).await };
        (done, heeding.await.map_or_else(is_unknown, |(_, resolved)| resolved.into()))
    }

    /// The words may be missing because the first copy has arrived meanwhile, or because they were taken back.
    async fn refuse(&self, failure: Failure, base: Option<&Version>) -> Result<(Done, Placement)> {
        if let Some(earlier) = self.earlier_copy(base).await? {
            return Ok(earlier);
        }
        let is_stream = self.run.is_none() && self.extras.own_run.is_none() && !self.extras.is_dry;
        if is_stream && matches!(failure.code(), Code::NoMatch | Code::NotFound) {
            let (doc, writer) = (self.handle.doc, self.handle.caller.writer());
            self.handle.with(|node, now| taken_back::check(node, now, doc, &writer, base, None)).await?;
        }
        Err(failure)
    }

    /// A revert removes the words that the writer is likely to quote next. It must hear of the revert, not of those.
    async fn check_run(&self) -> Result<()> {
        let Some(run) = self.run else { return Ok(()) };
        self.handle
            .read(|document| document.check_open(run).map_err(|error| taken_back::explain(document, error)))
            .await
    }

    async fn place_now(&self) -> Result<(Version, Resolved)> {
        let (source, version) =
            self.handle.read(|document| Ok((self.handle.source(document)?, document.version()))).await?;
        self.place(self.page(source).await?, version).await
    }

    async fn page_at(&self, version: &Version) -> Result<Placing> {
        self.page(self.handle.source_at(version).await?).await
    }

    async fn page(&self, source: Source) -> Result<Placing> {
        let edits = self.edits.clone();
        match source {
            Source::Text(text) => Ok((text.into(), (edits, Tables::new()))),
            word => {
                let (work, relists) = (word.work(), self.relists().await?);
                let read = move || {
                    let page = word.page_for_moves(relists)?;
                    word.without_views(&page, edits).map(|edits| (page, edits))
                };
                self.handle.compute(work, read).await?
            }
        }
    }

    async fn relists(&self) -> Result<[bool; 2]> {
        let (doc, writer) = (self.handle.doc, self.handle.caller.writer());
        let run = self.handle.with(|node, now| Ok(self.run.or_else(|| node.automatic_run(now, doc, &writer)))).await?;
        self.handle.read(|document| Ok(document.relists(run))).await
    }

    /// Resolves the edits in `text`, which is that at `version`.
    async fn place(&self, placing: Placing, version: Version) -> Result<(Version, Resolved)> {
        self.place_heeding(placing, version, Refusals::default()).await
    }

    async fn place_heeding(
        &self,
        (text, (edits, tables)): Placing,
        version: Version,
        refusals: Refusals,
    ) -> Result<(Version, Resolved)> {
        let searched =
            (text.text.len() + self.edits.iter().map(new_bytes).sum::<usize>()).saturating_mul(self.edits.len());
        if searched > limits::QUOTE_WORK {
            return Err(too_many_quotes());
        }
        // Each match of such a quote takes a pass too.
        let passes =
            if self.edits.iter().any(|edit| matches!(edit, Edit::Quote(it) if it.all)) { USUAL_MATCHES } else { 1 };
        let work = passes * searched + self.edits.iter().map(own_bytes).sum::<usize>();
        let mut resolver = Resolver::new(text, self.unit)
            .with_tables(tables)
            .heeding(refusals)
            .renumbering(self.renumber, &self.edits);
        while resolver.done < self.edits.len() {
            let edits = edits.clone();
            let turn = self.handle.compute(work, move || resolver.go_on(&edits, TURN_BYTES)).await?;
            resolver = turn.map_err(|failure| failure.with(|error| error.version = Some(version.to_string())))?;
        }
        Ok((version, resolver.resolved))
    }

    /// Places the edits at `base` if all that they name means the same text now. Failing that, quotes get a second
    /// chance in the present text, which also makes an error show passages as they are now. A clause's name gets none.
    async fn place_at_base(&self, base: Version) -> Result<(Version, Resolved)> {
        self.check_whole_text(&base).await?;
        let only_quotes = only_quotes(&self.edits);
        let (text, edits) = self.page_at(&base).await?;
        let resolved = match self.place((text.clone(), edits), base.clone()).await {
            Ok((_, resolved)) if resolved.relied_on.is_empty() => return Ok((base, resolved)),
            Ok((_, resolved)) => Some(resolved),
            Err(failure) if only_quotes && may_be_new(&failure) => None,
            Err(failure) => return Err(failure),
        };
        let since = base.clone();
        let look = move |document: &mut retract_text::Document| {
            let hunks = document.rewrites_since(&since)?;
            let is_renumbered = !hunks.is_empty() && document.attachment().is_some();
            Ok((hunks, is_renumbered.then(|| Source::of(document, None)).transpose()?, document.version()))
        };
        let (hunks, present, version) = self.handle.look_back(&base, look).await?;
        let (edits, unit, now) = (self.edits.clone(), self.unit, version.to_string());
        let work = if hunks.is_empty() {
            0
        } else {
            text.text.len()
                + present.as_ref().map_or(0, Source::work)
                + hunks.iter().map(|it| it.inserted.len()).sum::<usize>()
        };
        let is_fixed = resolved.is_some() && self.run.is_some();
        let judge = move || {
            let since = Since::new(text, &hunks, present.map(|it| it.page()).transpose()?);
            let stale = resolved.as_ref().and_then(|resolved| since.first_stale(&resolved.relied_on));
            let refusal = since
                .renamed(&edits, unit)
                .or_else(|| Some(since.changed(&edits, stale.filter(|_| !only_quotes)?, unit)));
            match refusal {
                Some(refusal) => Err(refusal.with(|error| error.version = Some(now))),
                None => Ok(resolved.filter(|_| stale.is_none()).ok_or_else(|| since.into_present())),
            }
        };
        match self.handle.compute(work, judge).await?? {
            Ok(resolved) => Ok((base, resolved)),
            Err(present) => self.place_in_present(present, version, is_fixed).await,
        }
    }

    /// A whole text that was made from a version without its run's own edits would write those a second time if it has
    /// them, and would not take them out if it has not.
    async fn check_whole_text(&self, base: &Version) -> Result<()> {
        let is_whole = |edit: &Edit| matches!(edit, Edit::Rewrite(Rewrite { clause: None, .. }));
        let Some((run, edit)) = self.run.zip(self.edits.iter().position(is_whole)) else { return Ok(()) };
        let base_lacks = {
            let base = base.clone();
            move |document: &mut retract_text::Document| {
                Ok(document.lacks_edits_of(&base, run)?.then(|| document.version()))
            }
        };
        let Some(version) = self.handle.look_back(base, base_lacks).await? else { return Ok(()) };
        let message = "this run has edited the document since the version that was sent; \
                       read it again, and make the whole text from that";
        Err(Failure::new(Code::Conflict, message)
            .with(|error| (error.edit, error.version) = (Some(edit as u32), Some(version.to_string()))))
    }

    /// A request that `is_fixed` is never placed there: a peer that has not seen what made it stale takes it at its base.
    async fn place_in_present(&self, text: Page, version: Version, is_fixed: bool) -> Result<(Version, Resolved)> {
        let (version, resolved) = self.place((text, (self.edits.clone(), Tables::new())), version).await?;
        if !is_fixed {
            return Ok((version, resolved));
        }
        let message = "the quote is in the present text, but not as it was at `base`; send it with this `version`";
        Err(Failure::new(Code::NoMatch, message).with(|error| error.version = Some(version.to_string())))
    }
}

/// Whether a quote that failed at its base may fit a later text.
fn may_be_new(failure: &Failure) -> bool {
    matches!(failure.code(), Code::NoMatch | Code::Ambiguous | Code::NotFound)
}

/// Whether any edit is by quote, by name or by whole text.
pub fn is_worded(edits: &[Edit]) -> bool {
    !edits.iter().all(|edit| matches!(edit, Edit::Splice(_) | Edit::Move(_)))
}

/// The limits that need no look at the document.
pub fn check_quotes(edits: &[Edit]) -> Result<()> {
    if !is_worded(edits) {
        return Ok(());
    } else if edits.len() > limits::QUOTES_PER_REQUEST {
        return Err(too_many_quotes());
    }
    let is_long =
        |(_, quote): &(_, Option<&str>)| quote.is_some_and(|it| it.chars().nth(limits::QUOTE_CHARS).is_some());
    let Some(edit) = edits.iter().position(|edit| named_by(edit).iter().any(is_long)) else { return Ok(()) };
    let message =
        format!("a quote may have {} characters; name its clause, or send the whole text", limits::QUOTE_CHARS);
    Err(Failure::new(Code::TooLarge, message).with(|error| error.edit = Some(edit as u32)))
}

fn too_many_quotes() -> Failure {
    Failure::new(Code::TooLarge, "too many quotes at once for this document; send them in parts")
}

/// Whether later edits of its own run, or its author's reverts, have put back all that a change altered. What others did to it does not count.
/// If its `edits` replace no words, any number that it changed was renumbered, and may have stayed so.
pub async fn is_undone(handle: &Handle, change: ChangeId, edits: &[Edit], renumber: bool) -> Result<bool> {
    let replaces_nothing = |edit: &Edit| match edit {
        Edit::AddClause(_) | Edit::Relocate(_) => true,
        Edit::Quote(quote) => quote.replace.is_empty(),
        Edit::Rewrite(rewrite) => rewrite.text.is_empty(),
        Edit::Splice(_) | Edit::Move(_) | Edit::Restore(_) | Edit::Noted(_) | Edit::Insisted(_) => false,
    };
    let adds_clause = edits.iter().any(|edit| matches!(edit, Edit::AddClause(_)));
    let renumbers = (renumber || adds_clause) && edits.iter().all(replaces_nothing);
    let [is_some_reverted, is_all_reverted] = handle.read(|it| Ok(it.reverted_by_its_author(&change)?)).await?;
    if is_all_reverted {
        return Ok(true);
    } else if !is_some_reverted && !handle.read(|document| Ok(document.has_later_edits(&change)?)).await? {
        return Ok(false);
    }
    let moves = edits.iter().all(|edit| matches!(edit, Edit::Relocate(_))).then(|| edits.to_vec());
    handle
        .on_copy(move |copy| {
            if let Some(moves) = moves
                && super::relocate::is_reversed(copy, &change, &moves)?
            {
                return Ok(true);
            }
            let (present, lacking) = (copy.text(), copy.text_lacking(&change)?);
            let [before, after, now] = copy.texts_around(&change)?;
            // A sentence that is deleted and written back is a move too.
            let mut ways = vec![[before, after, now, present.clone(), present.clone(), lacking.clone()]];
            if is_some_reverted {
                let left = copy.text_left_by_its_author(&change)?;
                ways.push([
                    copy.text_before(&change)?,
                    copy.text_at(&change.into())?,
                    left.clone(),
                    left,
                    present,
                    lacking,
                ]);
            }
            let has_gone_back = |[before, after, ends @ .., present, lacking]: &[String; 6]| {
                let seen = |text: &str| text.chars().filter(|c| !c.is_whitespace()).count();
                ends.iter().any(|end| retract_prose::is_undone(before, after, end)) && seen(present) <= seen(lacking)
            };
            Ok(ways.into_iter().any(|texts| {
                has_gone_back(&texts)
                    || renumbers && has_gone_back(&texts.map(|it| retract_prose::without_numbers(&it)))
            }))
        })
        .await
}
