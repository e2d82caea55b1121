//! One server's part in a question about all documents. Only peers make this call, so it is not in the spec.

use std::collections::BTreeMap;
use std::time::Duration;

use retract_sync::{DocId, MatterId, Need, Node, PeerId, Standing, Time};
use serde::{Deserialize, Serialize};

use super::{Place, indexing, queue};
use crate::after::parse_after;
use crate::extract::{Body, Caller, Reply};
use crate::failure::Result;
use crate::{Api, Forwarded, no_such_route};

pub const PATH: &str = "/v1/held";

/// For how long a server loads the documents of which it does not know what waits, before it answers without those.
const LOADING: Duration = Duration::from_secs(1);
const LOADING_PAUSE: Duration = Duration::from_millis(50);
/// For how long a copy waits for the changes of another that differs.
pub(super) const MERGING_MS: u64 = 1_000;
/// So many documents are checked in one turn of the event loop.
const AT_ONCE: usize = 500;

#[derive(Serialize, Deserialize)]
pub struct Question {
    pub scope: Scope,
    pub subject: Subject,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Scope {
    pub matter: Option<MatterId>,
    /// Documents go by their changes until then.
    pub as_of_ms: u64,
    pub topic: Topic,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Topic {
    Waiting(queue::Wanted),
    Active(super::active::Wanted),
    /// As [`retract_prose::readings_of`] gives it.
    Phrase(Vec<String>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Subject {
    /// The greatest few below `before`.
    Places { before: Option<Place>, limit: usize },
    /// What its copies have there.
    Copies(Vec<Place>),
    /// The same for one document, if its copy has all of these versions or soon gets them.
    Merged { places: Vec<Place>, after: String },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Answer {
    pub places: Vec<Place>,
    /// How many places there are, by [`Node::homes_mark`]. Replicas count the same ones, so each mark counts once.
    pub counts: BTreeMap<u64, u64>,
    pub copies: Vec<Copy>,
    pub is_partial: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Copy {
    pub doc: DocId,
    pub standing: Standing,
    pub operations: u64,
    /// Empty if it is closed.
    pub version: String,
    /// It shuts the caller out.
    pub is_closed: bool,
    /// Who has answered.
    #[serde(skip)]
    pub server: Option<PeerId>,
    /// `None` if it shuts the caller out, or is out of scope.
    pub shown: Option<Shown>,
}

#[derive(Serialize, Deserialize)]
pub struct Shown {
    pub title: String,
    pub changed_ms: u64,
    /// The same as of the first page.
    pub rank_ms: u64,
    pub active_ms: u64,
    pub is_restricted: bool,
    pub runs: Vec<retract_api::Run>,
}

/// Proves that another peer has sent the request.
pub struct FromPeer;

impl crate::message::FromRequestParts for FromPeer {
    async fn from_request_parts(parts: &mut http::request::Parts, _: &Api) -> Result<Self> {
        parts.extensions.get::<Forwarded>().map(|_| Self).ok_or_else(no_such_route)
    }
}

pub(crate) async fn serve(
    api: Api,
    caller: Caller,
    _: FromPeer,
    Body(question): Body<Question>,
) -> Result<Reply<Answer>> {
    Reply::ok(answer(&api, &caller, question).await?)
}

pub(super) async fn answer(api: &Api, caller: &Caller, Question { scope, subject }: Question) -> Result<Answer> {
    let shows = |node: &Node, doc: DocId| {
        let filing = node.summary(doc).map(|it| &it.filing);
        filing.is_some_and(|it| !it.is_trashed && it.is_in(scope.matter)) && caller.may_read(node, doc)
    };
    let mut answer = Answer { is_partial: api.core.peek(Node::has_any_loss), ..Answer::default() };
    let copies = |places: Vec<Place>| {
        let mut runs = BTreeMap::<DocId, Vec<u64>>::new();
        places.into_iter().for_each(|(_, doc, run)| runs.entry(doc).or_default().push(run));
        let copy = |node: &mut Node, now, (doc, runs): (DocId, Vec<u64>)| {
            copy_of(node, now, (doc, &runs), (shows(node, doc), !caller.may_read(node, doc)), scope.as_of_ms)
        };
        api.core.with(|node, now| runs.into_iter().filter_map(|it| copy(node, now, it)).collect())
    };
    let (before, limit) = match subject {
        Subject::Places { before, limit } => (before, limit),
        Subject::Copies(places) => return Ok(Answer { copies: copies(places), ..answer }),
        Subject::Merged { places, after } => {
            let Some(&(_, doc, _)) = places.first() else { return Ok(answer) };
            let need = Need::Version { doc, version: parse_after(&after)? };
            api.core.request_as(&caller.0, need, MERGING_MS, true).await??;
            return Ok(Answer { copies: copies(places), ..answer });
        }
    };
    let (docs, is_all) = match &scope.topic {
        Topic::Waiting(_) => with_waiting_runs(api).await,
        Topic::Active(wanted) => (api.core.with(|node, now| node.active_after(now, wanted.since_ms)), true),
        Topic::Phrase(readings) => indexing::propose(api, api.pace.account(caller).party(), readings.clone()).await,
    };
    answer.is_partial |= !is_all;
    for docs in docs.chunks(AT_ONCE) {
        api.core.with(|node, now| {
            for &doc in docs {
                let places = match &scope.topic {
                    _ if !shows(node, doc) => continue,
                    Topic::Waiting(wanted) => wanted.places(doc, node.waiting(now, doc)),
                    Topic::Active(wanted) if !node.summary(doc).is_some_and(|it| wanted.takes(doc, it)) => continue,
                    _ => Vec::from_iter(node.summary(doc).map(|it| (it.rank_as_of(scope.as_of_ms), doc, 0))),
                };
                if let Some(homes) = node.homes_mark(doc).filter(|_| !places.is_empty()) {
                    *answer.counts.entry(homes).or_default() += places.len() as u64;
                }
                answer.places.extend(places.into_iter().filter(|&place| before.is_none_or(|before| place < before)));
            }
        });
        if answer.places.len() > limit {
            answer.places.select_nth_unstable_by(limit, |one, other| other.cmp(one));
            answer.places.truncate(limit);
        }
        api.core.host().yield_now().await;
    }
    Ok(answer)
}

/// Also says whether that is known of every copy.
async fn with_waiting_runs(api: &Api) -> (Vec<DocId>, bool) {
    let began = api.core.clock().elapsed();
    loop {
        let (mut docs, mut is_all, mut after) = (Vec::new(), true, None);
        loop {
            let slice = api.core.with(|node, now| node.waiting_after(now, after));
            docs.extend(slice.docs);
            (is_all, after) = (is_all && !slice.has_unknown, slice.last);
            if after.is_none() {
                break;
            }
            api.core.host().yield_now().await;
        }
        if is_all || api.core.clock().elapsed() - began >= LOADING {
            return (docs, is_all);
        }
        api.core.clock().sleep(LOADING_PAUSE).await;
    }
}

fn copy_of(
    node: &mut Node,
    now: Time,
    (doc, runs): (DocId, &[u64]),
    (is_shown, is_closed): (bool, bool),
    as_of_ms: u64,
) -> Option<Copy> {
    let waiting = node.waiting(now, doc);
    let operations = waiting.map_or(0, |it| it.operations);
    let asked = waiting.iter().flat_map(|it| &it.runs).filter(|it| is_shown && runs.contains(&it.run.0));
    let (runs, summary) = (asked.map(queue::view).collect(), node.summary(doc)?);
    let shown = is_shown.then(|| Shown {
        title: summary.title.clone(),
        changed_ms: summary.changed_ms,
        rank_ms: summary.rank_as_of(as_of_ms),
        active_ms: node.active_ms(doc).unwrap_or_default(),
        is_restricted: summary.is_restricted(),
        runs,
    });
    // A laptop hears of changes only while it is linked.
    let standing = if node.profile().owner.is_some() { Standing::Stray } else { node.standing_of(doc) };
    let version = if is_closed { String::new() } else { summary.version.to_string() };
    Some(Copy { doc, standing, operations, version, is_closed, server: None, shown })
}
