//! The review queue: the runs of agents and outsiders that nobody has decided about.

use http::HeaderMap;
use retract_api::{AuthorKind, Queue, QueuedRun, ReadQueue, Review, Run, Signed, Time};
use retract_prose::is_same_name;
use retract_sync::{DocId, Waiting, WaitingRun};
use retract_text::RunId;
use serde::{Deserialize, Serialize};

use super::held::{Scope, Topic};
use super::{Cursor, Inquiry, Place, Proposed, parse_matter};
use crate::extract::{Caller, Params, Reply, check_name, page_size, parse_period};
use crate::failure::Result;
use crate::word::Outside;
use crate::{Api, views};

#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    author: Option<String>,
    kind: Option<AuthorKind>,
    task: Option<String>,
    since_ms: u64,
}

fn outside(run: &WaitingRun) -> Option<Outside> {
    serde_json::from_str(run.outside.as_ref()?).ok()
}

fn kind(run: &WaitingRun) -> AuthorKind {
    if run.outside.is_some() { AuthorKind::Outside } else { AuthorKind::Agent }
}

impl Wanted {
    fn takes(&self, run: &WaitingRun) -> bool {
        let is_by =
            |name: &str| is_same_name(name, &run.author) || outside(run).is_some_and(|it| is_same_name(name, &it.name));
        run.began_ms >= self.since_ms
            && self.kind.is_none_or(|wanted| wanted == kind(run))
            && (self.task.is_none() || self.task == run.task)
            && self.author.as_deref().is_none_or(is_by)
    }

    pub(super) fn places(&self, doc: DocId, waiting: Option<&Waiting>) -> Vec<Place> {
        let runs = waiting.into_iter().flat_map(|it| &it.runs);
        runs.filter(|it| self.takes(it)).map(|it| (it.began_ms, doc, it.run.0)).collect()
    }
}

pub(super) fn view(run: &WaitingRun) -> Run {
    let (outside, [first, last]) = (outside(run), [0, 1].map(|end| run.ends.map(|ends| ends[end].to_string())));
    let reverted_by = run.held_by.iter().map(|by| Signed {
        revert: by.revert.to_string(),
        author: by.author.clone(),
        kind: views::author_kind(by.kind()),
        reason: by.reason.clone(),
        time_ms: by.time_ms,
    });
    Run {
        run: run.run.to_string(),
        author: run.author.clone(),
        kind: kind(run),
        untracked: outside.as_ref().is_some_and(|it| it.untracked),
        started_ms: outside.as_ref().and_then(|it| it.time_ms).unwrap_or(run.began_ms),
        outside: outside.map(|it| it.name),
        label: run.label.clone(),
        task: run.task.clone(),
        first,
        last,
        edits: run.edits,
        inserted: run.inserted,
        deleted: run.deleted,
        open: run.closed_ms.is_none(),
        reverted: false,
        reverted_by: reverted_by.collect(),
        review: Review::Open,
        automatic: run.automatic,
        closed_ms: run.closed_ms,
    }
}

pub(crate) async fn read(
    api: Api,
    caller: Caller,
    headers: HeaderMap,
    Params(query): Params<ReadQueue>,
) -> Result<Reply<Queue>> {
    let ReadQueue { author, kind, task, matter, since, limit, cursor } = query;
    author.iter().try_for_each(|author| check_name("author", author))?;
    task.iter().try_for_each(|task| check_name("task", task))?;
    let since = since.map(|since| since.parse().map_or(Time::Text(since), Time::Millis));
    let (since_ms, _) = parse_period(since.as_ref(), None)?;
    let (limit, cursor) = (page_size(limit)?, Cursor::parse(&api, cursor.as_deref())?);
    let Cursor { as_of_ms, before, .. } = cursor;
    let topic = Topic::Waiting(Wanted { author, kind, task, since_ms });
    let mut inquiry =
        Inquiry::new(&api, &caller, &headers, Scope { matter: parse_matter(matter.as_deref())?, as_of_ms, topic });
    let Proposed { places, has_more, total } = inquiry.propose(before, limit).await?;
    let mut copies = inquiry.confirm(&places).await;
    let entry = |&(_, doc, run): &Place| {
        let (shown, name) = (&mut copies.get_mut(&doc)?.shown, RunId(run).to_string());
        let run = shown.runs.swap_remove(shown.runs.iter().position(|it| it.run == name)?);
        inquiry.log_shown("readQueue", doc);
        Some(QueuedRun { doc: doc.to_string(), title: shown.title.clone(), run })
    };
    let runs = Vec::from_iter(places.iter().filter_map(entry));
    let total = if has_more || before.is_some() { total.max(runs.len() as u64) } else { runs.len() as u64 };
    let (next, (unreachable, whole)) =
        (Cursor { before: places.last().copied(), ..cursor }.next(has_more, &inquiry), inquiry.end());
    Reply::ok(Queue { runs, next, total, unreachable, whole })
}
