//! The engine's and the node's answers in the API's types.

use retract_api as api;
use retract_prose::{Clause, Span};
use retract_sync::{Access, DocId, Node, attribute};
use retract_text::{
    Action, AuthorKind, ChangeId, Check, Choice, Clauses, Document, Hunk, Kept, KeptKind, Outvoted, Passage, Readings,
    RunId, Size, Spot, Stake, Unit, Why,
};

use super::failure::Result;
use super::word::Outside;

/// How much text is given on each side of a hunk or a passage, before it is cut to whole words.
const CONTEXT_CHARS: usize = 48;

/// A run's `reverted_by` looks this far back, so that a run reverted a thousand times costs no more to describe.
const LATEST_REVERTS: usize = 32;

pub fn unit(unit: api::Unit) -> Unit {
    match unit {
        api::Unit::Scalar => Unit::Scalar,
        api::Unit::Utf16 => Unit::Utf16,
    }
}

pub fn author_kind(kind: AuthorKind) -> api::AuthorKind {
    match kind {
        AuthorKind::Person => api::AuthorKind::Person,
        AuthorKind::Agent => api::AuthorKind::Agent,
        AuthorKind::Admin => api::AuthorKind::Admin,
    }
}

pub fn replicas(node: &mut Node, now: retract_sync::Time, doc: DocId) -> Vec<api::Replica> {
    let replicas = node.replicas_for_readers(now, doc);
    holders(node, replicas)
}

pub fn holders(node: &Node, replicas: Vec<retract_sync::Holder>) -> Vec<api::Replica> {
    let view = |replica: retract_sync::Holder| {
        let profile = &node.member(replica.peer)?.profile;
        let (peer, machine, url) = (
            profile.name.clone(),
            profile.machine.clone(),
            node.url_for_clients(replica.peer).unwrap_or_default().to_owned(),
        );
        Some(api::Replica { peer, machine, url, in_touch: replica.in_touch, laptop: profile.owner.is_some() })
    };
    // The lanes of a process are one peer to its clients.
    let (mut all, mut places) = (Vec::<api::Replica>::new(), std::collections::BTreeMap::new());
    for replica in replicas.into_iter().filter_map(view) {
        let at = *places.entry((replica.machine.clone(), replica.peer.clone())).or_insert(all.len());
        match all.get_mut(at) {
            Some(first) => first.in_touch &= replica.in_touch,
            None => all.push(replica),
        }
    }
    all
}

pub fn title(document: &Document) -> String {
    document.attribute(attribute::TITLE).unwrap_or_default().to_owned()
}

pub fn format(document: &Document) -> api::DocFormat {
    if document.attachment().is_some() { api::DocFormat::Docx } else { api::DocFormat::Text }
}

pub fn authors(document: &Document) -> Option<Vec<String>> {
    Access::of(document).authors()
}

/// The same without going through the history of access.
pub fn readers(node: &Node, doc: DocId) -> Option<Vec<String>> {
    let listed = Some(&node.summary(doc)?.access).filter(|listed| !listed.is_empty())?;
    Some(listed.iter().filter(|name| !name.is_empty()).cloned().collect())
}

pub fn matters(node: &Node, doc: DocId) -> Vec<String> {
    node.summary(doc).into_iter().flat_map(|summary| &summary.filing.matters).map(ToString::to_string).collect()
}

pub fn is_trashed(document: &Document) -> bool {
    retract_sync::Filing::of(document).is_trashed
}

/// The runs that reverts have been found to hold. Finding that out costs in proportion to the runs that a revert names.
type Standing = rustc_hash::FxHashMap<RunId, rustc_hash::FxHashSet<RunId>>;

pub fn run(document: &Document, run: RunId) -> Result<api::Run> {
    describe_run(document, run, &mut Standing::default())
}

pub fn runs(document: &Document, runs: impl IntoIterator<Item = RunId>) -> Result<Vec<api::Run>> {
    let mut known = Standing::default();
    runs.into_iter().map(|run| describe_run(document, run, &mut known)).collect()
}

fn describe_run(document: &Document, run: RunId, known: &mut Standing) -> Result<api::Run> {
    let info = document.run(run).ok_or(retract_text::Error::UnknownRun(run))?;
    let (outside, first) = (Outside::of(document, run), document.listed_first(&info));
    Ok(api::Run {
        run: run.to_string(),
        author: info.signature.author,
        kind: outside.as_ref().map_or(author_kind(info.signature.kind), |_| api::AuthorKind::Outside),
        untracked: outside.as_ref().is_some_and(|outside| outside.untracked),
        outside: outside.map(|outside| outside.name),
        label: info.signature.label,
        task: document.attribute_of(run, retract_text::TASK).map(str::to_owned),
        first: first.map(|change| change.to_string()),
        last: info.last.map(|change| change.to_string()),
        edits: info.edits,
        inserted: info.inserted,
        deleted: info.deleted,
        open: info.closed_ms.is_none(),
        reverted: info.reverted,
        reverted_by: standing(document, run, &info.reverts, known),
        review: review(document, run),
        automatic: info.signature.automatic,
        started_ms: started_ms(document, run),
        closed_ms: info.closed_ms,
    })
}

/// The run that creates a document has the time 0, so that a retry builds the same change, and what comes in with it this.
pub const WITH_IMPORT_MS: u64 = 1;

/// When a run began, or what its file claims.
pub fn started_ms(document: &Document, run: RunId) -> u64 {
    let own = document.signature(run).map(|by| by.time_ms).filter(|&time_ms| time_ms > WITH_IMPORT_MS);
    Outside::of(document, run).and_then(|it| it.time_ms).or(own).or_else(|| document.created_ms()).unwrap_or(0)
}

pub fn review(document: &Document, run: RunId) -> api::Review {
    match document.review_of(run) {
        retract_text::Review::Open => api::Review::Open,
        retract_text::Review::Accepted => api::Review::Accepted,
        retract_text::Review::TakenBack => api::Review::TakenBack,
    }
}

/// The reverts that hold some or all of a run now.
pub fn reverted_by(document: &Document, run: RunId) -> Vec<api::Signed> {
    standing(document, run, &document.reverts_of(run), &mut Standing::default())
}

fn standing(document: &Document, run: RunId, reverts: &[RunId], known: &mut Standing) -> Vec<api::Signed> {
    let stands = |&&revert: &&RunId| {
        let held = || document.revert_info(revert).into_iter().flat_map(|info| info.holds).collect();
        known.entry(revert).or_insert_with(held).contains(&run)
    };
    let standing = reverts[reverts.len().saturating_sub(LATEST_REVERTS)..].iter().filter(stands);
    listed_once(document, standing.copied()).filter_map(|revert| signed(document, revert)).collect()
}

/// Steps by the names that history lists them under.
fn listed_once(document: &Document, steps: impl IntoIterator<Item = RunId>) -> impl Iterator<Item = RunId> {
    let mut seen = rustc_hash::FxHashSet::default();
    steps.into_iter().map(|step| document.listed_as(step)).filter(move |&step| seen.insert(step))
}

pub fn signed(document: &Document, revert: RunId) -> Option<api::Signed> {
    let signature = document.signature(revert)?;
    Some(api::Signed {
        revert: revert.to_string(),
        author: signature.author.clone(),
        kind: author_kind(signature.kind),
        reason: signature.label.clone(),
        time_ms: signature.time_ms,
    })
}

pub fn revert(document: &Document, revert: RunId) -> Result<api::Revert> {
    let info = document.revert_info(revert).ok_or(retract_text::Error::UnknownRun(revert))?;
    let mut writers = Vec::from_iter(info.runs.iter().map(|&run| super::reading::writer(document, run)));
    writers.sort_by(|a, b| (&a.author, &a.outside, &a.run).cmp(&(&b.author, &b.outside, &b.run)));
    writers.dedup_by(|a, b| (&a.author, &a.outside) == (&b.author, &b.outside));
    let authors = writers.iter().map(|it| it.author.clone());
    Ok(api::Revert {
        revert: revert.to_string(),
        change: info.change.to_string(),
        author: info.signature.author,
        kind: author_kind(info.signature.kind),
        reason: info.signature.label,
        time_ms: info.signature.time_ms,
        state: if info.reverted { api::State::Reverted } else { api::State::Restored },
        runs: info.runs.iter().map(RunId::to_string).collect(),
        lifts: listed_once(document, info.lifts).map(|step| step.to_string()).collect(),
        whole: info.whole,
        run_authors: std::collections::BTreeSet::from_iter(authors).into_iter().collect(),
        run_writers: writers,
        restores: document.is_restore(revert),
        takes_back: info.takes_back,
        redundant: info.redundant,
        undoes: info.undoes.map(|undone| document.listed_as(undone).to_string()),
        undone_by: info.undone_by.and_then(|undo| signed(document, document.listed_as(undo))),
        once_undone_by: (info.undone_by.is_none() && info.settlement.is_none())
            .then(|| signed(document, document.listed_as(document.first_undo_of(revert)?)))
            .flatten(),
        settlement: info.settlement.map(settlement),
    })
}

pub fn kept(kept: Kept, unit: Unit) -> api::Kept {
    let (kind, shows) = match kept.kind {
        KeptKind::NotRestored => (api::KeptKind::NotRestored, false),
        KeptKind::AlreadyRemoved => (api::KeptKind::AlreadyRemoved, false),
        KeptKind::NotRemoved => (api::KeptKind::NotRemoved, true),
        KeptKind::Stranded => (api::KeptKind::Stranded, true),
    };
    let Kept { id, text, at, by, settled_by, .. } = kept;
    let len = if shows { Size::of(&text).get(unit) } else { 0 };
    api::Kept { id, kind, at: at.get(unit), len, text, by: responsible(by), settled_by }
}

fn responsible(by: Vec<(String, ChangeId)>) -> Vec<api::Responsible> {
    by.into_iter().map(|(author, change)| api::Responsible { author, change: change.to_string() }).collect()
}

pub fn check(Check { id, why, at, len, text, by, settled_by }: Check, unit: Unit) -> api::Check {
    let repeated = why == Why::Repeated;
    let why = match why {
        Why::Unread => api::Why::Unread,
        Why::Beside => api::Why::Beside,
        Why::Copied => api::Why::Copied,
        Why::Numbering => api::Why::Numbering,
        Why::Reference => api::Why::Reference,
        Why::Term => api::Why::Term,
        Why::Markup => api::Why::Markup,
        Why::Merged | Why::Repeated => api::Why::Merged,
        Why::Unauthorized => api::Why::Unauthorized,
        Why::Renamed => api::Why::Renamed,
        Why::Shared => api::Why::Shared,
        Why::Created => api::Why::Created,
    };
    api::Check { id, why, repeated, at: at.get(unit), len: len.get(unit), text, by: responsible(by), settled_by }
}

/// With an empty outline, they name no clause.
pub fn spots(spots: Vec<Spot>, outline: &[Clause], unit: Unit) -> Vec<api::Spot> {
    let view = |Spot { ids, stake, at, len, by, passage, text, revert, actions, outcomes }| {
        let stake = match stake {
            Stake::Number => api::Stake::Number,
            Stake::Negation => api::Stake::Negation,
            Stake::Sentence => api::Stake::Sentence,
            Stake::Words => api::Stake::Words,
            Stake::Form => api::Stake::Form,
        };
        let outcome = |it: retract_text::Outcome| api::Outcome {
            action: settlement(it.action),
            text: it.text,
            removes: removals(it.removes),
            spaces_before: it.spaces[0],
            spaces_after: it.spaces[1],
        };
        let (passage, original, written) =
            Option::map_or_else(passage, Default::default, |it: Passage| (Some(it.id), it.original, it.written));
        api::Spot {
            ids,
            stake,
            at: at.get(unit),
            len: len.get(unit),
            original,
            written,
            present: text,
            by,
            passage,
            revert: revert.as_ref().map(RunId::to_string),
            actions: actions.into_iter().map(settlement).collect(),
            outcomes: outcomes.into_iter().map(outcome).collect(),
            clause: clause_name_at(outline, at.chars as usize),
        }
    };
    spots.into_iter().map(view).collect()
}

fn removals(removes: Vec<(String, String)>) -> Vec<api::Removal> {
    removes.into_iter().map(|(author, text)| api::Removal { author, text }).collect()
}

pub fn overruled_by(document: &Document, settlement: RunId) -> Option<api::Revert> {
    revert(document, document.overruled_by(settlement)?).ok()
}

pub fn outvoted(document: &Document, all: Vec<Outvoted>) -> Vec<api::Outvoted> {
    let view = |choice| match choice {
        Choice::Exact => api::Choice::Exact,
        Choice::Keep => api::Choice::Keep,
        Choice::Original => api::Choice::Original,
    };
    let one = |it: Outvoted| {
        Some(api::Outvoted {
            passage: it.passage,
            chosen: view(it.chosen),
            stands: view(it.stands),
            by: signed(document, it.by)?,
        })
    };
    all.into_iter().filter_map(one).collect()
}

pub fn choice(choice: api::Choice) -> Choice {
    match choice {
        api::Choice::Exact => Choice::Exact,
        api::Choice::Keep => Choice::Keep,
        api::Choice::Original => Choice::Original,
    }
}

pub fn action(action: api::Settlement) -> Action {
    match action {
        api::Settlement::Leave => Action::Leave,
        api::Settlement::Remove => Action::Remove,
        api::Settlement::Restore => Action::Restore,
        api::Settlement::Keep => Action::Keep,
    }
}

fn settlement(action: Action) -> api::Settlement {
    match action {
        Action::Leave => api::Settlement::Leave,
        Action::Remove => api::Settlement::Remove,
        Action::Restore => api::Settlement::Restore,
        Action::Keep => api::Settlement::Keep,
    }
}

/// A whole text, with what it takes to turn scalar offsets into bytes and UTF-16 units without passing over it.
pub struct Text {
    pub string: String,
    /// For each character outside ASCII: its scalar offset, and the bytes and UTF-16 units up to its end.
    wide: Vec<[u32; 3]>,
}

impl Text {
    pub fn new(string: String) -> Self {
        let mut wide = Vec::new();
        if !string.is_ascii() {
            let mut utf16 = 0;
            for (chars, (byte, c)) in string.char_indices().enumerate() {
                utf16 += c.len_utf16();
                if !c.is_ascii() {
                    wide.push([chars as u32, (byte + c.len_utf8()) as u32, utf16 as u32]);
                }
            }
        }
        Self { string, wide }
    }

    fn convert(&self, chars: usize, column: usize) -> usize {
        match self.wide[..self.wide.partition_point(|entry| (entry[0] as usize) < chars)].last() {
            Some(entry) => entry[column] as usize + (chars - entry[0] as usize - 1),
            None => chars,
        }
    }

    pub fn offset(&self, chars: usize, unit: Unit) -> u32 {
        match unit {
            Unit::Scalar => chars as u32,
            Unit::Utf16 => self.convert(chars, 2) as u32,
        }
    }

    /// The characters before an offset in some unit.
    pub fn scalar(&self, offset: u32, unit: Unit) -> u32 {
        let passed = self.wide[..self.wide.partition_point(|entry| entry[2] <= offset)].last();
        passed.filter(|_| unit == Unit::Utf16).map_or(offset, |entry| entry[0] + 1 + (offset - entry[2]))
    }

    /// Clamped to the text's end.
    pub fn slice(&self, chars: std::ops::Range<usize>) -> String {
        let byte = |chars| self.convert(chars, 1).min(self.string.len());
        self.string[byte(chars.start)..byte(chars.end)].to_owned()
    }

    pub fn excerpt(&self, excerpt: retract_prose::Excerpt, outline: &[Clause], unit: Unit) -> api::Excerpt {
        let at = excerpt.span.chars.start;
        let retract_prose::Excerpt { text, before, after, .. } = excerpt;
        api::Excerpt { at: self.offset(at, unit), text, before, after, clause: clause_name_at(outline, at) }
    }

    pub fn clause(&self, clause: &Clause, unit: Unit) -> api::Clause {
        let Span { chars, .. } = &clause.span;
        let at = self.offset(chars.start, unit);
        let (title, level) = (clause.title.clone(), clause.depth as u32 + 1);
        let (name, number, gathers) = (clause.name.clone(), clause.number.clone(), clause.gathers);
        api::Clause { name, number, title, gathers, level, at, len: self.offset(chars.end, unit) - at }
    }

    /// Passages of one run, in document order.
    pub fn passages(&self, passages: Vec<Passage>, outline: &[Clause], unit: Unit) -> Vec<api::Passage> {
        let clauses = Clauses::new(&self.string, outline, &passages);
        passages
            .into_iter()
            .enumerate()
            .map(|(index, passage)| self.passage(passage, clauses.names(index), unit))
            .collect()
    }

    /// `clauses` are the innermost and the outermost.
    pub fn passage(&self, passage: Passage, clauses: Option<[String; 2]>, unit: Unit) -> api::Passage {
        let Passage {
            id,
            at,
            len,
            original,
            written,
            present,
            reverted,
            own,
            contested,
            readings,
            moved_from,
            accepted_by,
            accepted_part,
        } = passage;
        let (before, after) = context(at.chars as usize..(at + len).chars as usize, &|range| self.slice(range));
        let (clause, section) = clauses.map(|[inner, outer]| (inner, outer)).unzip();
        let own = own.into_iter().map(|(at, len)| api::Extent { at: at.get(unit), len: len.get(unit) }).collect();
        let readings = readings.map(|Readings { exact, keep, original, kept, by, removes }| api::Readings {
            kept,
            exact,
            keep,
            original,
            by,
            removes: removals(removes),
        });
        let (at, len) = (at.get(unit), len.get(unit));
        api::Passage {
            id,
            at,
            len,
            original,
            written,
            present,
            before,
            after,
            clause,
            section,
            reverted,
            review: match accepted_by {
                _ if reverted => api::Review::TakenBack,
                Some(_) => api::Review::Accepted,
                None => api::Review::Open,
            },
            notes: Vec::new(),
            accepted_by,
            accepted_part: accepted_part.map(|it| api::AcceptedPart {
                by: it.by,
                original: it.original,
                written: it.written,
            }),
            own,
            contested,
            readings,
            moved_from: moved_from.map(|at| at.get(unit)),
        }
    }
}

pub fn clauses_at(outline: &[Clause], at: usize) -> Option<[String; 2]> {
    Clauses::holding(outline, at).map(|both| both.map(|clause| clause.name.clone()))
}

fn clause_name_at(outline: &[Clause], at: usize) -> Option<String> {
    retract_prose::clause_at(outline, at).map(|clause| clause.name.clone())
}

/// Which of the two texts that hunks lie between is at hand.
#[derive(Clone, Copy)]
pub enum Side {
    Older,
    Newer,
}

pub type Slice<'a> = &'a dyn Fn(std::ops::Range<usize>) -> String;

pub fn hunks(hunks: Vec<Hunk>, unit: Unit, side: Side, slice: Slice) -> Vec<api::Hunk> {
    hunks_from(0, hunks, unit, side, slice)
}

/// The same without the first `skip`.
pub fn hunks_from(skip: usize, mut hunks: Vec<Hunk>, unit: Unit, side: Side, slice: Slice) -> Vec<api::Hunk> {
    let skipped = hunks.drain(..skip.min(hunks.len()));
    let mut growth: isize =
        skipped.map(|hunk| hunk.inserted.chars().count() as isize - hunk.removed.chars().count() as isize).sum();
    let view = |Hunk { at, removed, inserted }| {
        let (old_len, new_len) = (removed.chars().count(), inserted.chars().count());
        let (start, len) = match side {
            Side::Older => (at.chars as usize, old_len),
            Side::Newer => ((at.chars as usize).wrapping_add_signed(growth), new_len),
        };
        growth += new_len as isize - old_len as isize;
        let (before, after) = context(start..start + len, slice);
        api::Hunk { at: at.get(unit), removed, inserted, before, after, by: Vec::new() }
    };
    hunks.into_iter().map(view).collect()
}

/// A few words on each side of a stretch.
fn context(stretch: std::ops::Range<usize>, slice: Slice) -> (String, String) {
    let mut before = slice(stretch.start.saturating_sub(CONTEXT_CHARS)..stretch.start);
    let mut after = slice(stretch.end..stretch.end + CONTEXT_CHARS);
    if stretch.start > CONTEXT_CHARS {
        before.drain(..before.find([' ', '\n']).map_or(0, |space| space + 1));
    }
    if after.chars().count() == CONTEXT_CHARS {
        after.truncate(after.rfind([' ', '\n']).unwrap_or(after.len()));
    }
    (before, after)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_convert_as_a_pass_over_the_text_would() {
        let string = "a\u{e9}b\u{1f600}\u{1f600}c\u{6f22}\u{5b57} end";
        let text = Text::new(string.to_owned());
        for chars in 0..=string.chars().count() {
            let prefix: String = string.chars().take(chars).collect();
            assert_eq!(text.slice(0..chars), prefix);
            assert_eq!(text.offset(chars, Unit::Utf16) as usize, prefix.encode_utf16().count());
        }
        assert_eq!(text.slice(9..99), "end");
    }
}
