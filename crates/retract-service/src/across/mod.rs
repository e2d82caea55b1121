//! Questions about what is in all documents: the review queue, search, and lists by activity.
//!
//! Each takes two rounds. First every server [proposes](held) places in the answer, from what it keeps about its own copies.
//! Any copy may be old, so then [the best one](confirming) says what stands there, and whether the caller may see it. A survey runs beside
//! the first round, and says as for a list who is silent and whether that hides anything.

pub mod active;
mod confirming;
pub mod held;
pub mod indexing;
pub mod queue;
pub mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use http::{HeaderMap, Request, header};
use retract_sync::{DocId, Filter, MatterId, Node, PeerId, Query, Survey};

use self::held::{Answer, Question, Scope, Subject};
use crate::access_log::Visit;
use crate::cluster::{peer_names, survey};
use crate::extract::{Caller, to_json};
use crate::failure::{Failure, Result};
use crate::{Api, Repeat, relay};

/// How long a server that is in reach may take over its answer.
const ANSWERING: Duration = Duration::from_secs(5);

/// An entry's place in an answer: a time, a document and a run. The greatest come first.
pub type Place = (u64, DocId, u64);

/// Where an answer goes on.
struct Cursor {
    /// When its first page was read. Later changes move no document to another page.
    as_of_ms: u64,
    before: Option<Place>,
    /// The servers that had no part in some earlier page, by [`Filter::bit_of`].
    missed: u64,
}

impl Cursor {
    fn first(as_of_ms: u64) -> Self {
        Self { as_of_ms, before: None, missed: 0 }
    }

    fn parse(api: &Api, cursor: Option<&str>) -> Result<Self> {
        let Some(cursor) = cursor else { return Ok(Self::first(api.core.now().unix_ms)) };
        let parse = || {
            let mut parts = cursor.splitn(5, '-');
            let as_of_ms = parts.next()?.parse().ok()?;
            let place = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some(Self { as_of_ms, before: Some(place), missed: parts.next().unwrap_or("0").parse().ok()? })
        };
        parse().ok_or_else(|| Failure::bad("`cursor` must be the `next` of an earlier page"))
    }

    fn next(&self, goes_on: bool, inquiry: &Inquiry) -> Option<String> {
        let (as_of_ms, missed) = (self.as_of_ms, self.missed | inquiry.missed());
        self.before.filter(|_| goes_on).map(|(time_ms, doc, run)| format!("{as_of_ms}-{time_ms}-{doc}-{run}-{missed}"))
    }
}

fn parse_matter(matter: Option<&str>) -> Result<Option<MatterId>> {
    matter.map(|it| it.parse().map_err(|_| Failure::bad("`matter` must be a matter's ID"))).transpose()
}

/// The first round's result.
struct Proposed {
    /// The greatest first. No place above the last is missing.
    places: Vec<Place>,
    has_more: bool,
    total: u64,
}

/// One request's questions to the servers.
struct Inquiry<'a> {
    api: &'a Api,
    caller: &'a Caller,
    /// The caller's token goes with each, so every server decides access for itself.
    headers: &'a HeaderMap,
    scope: Scope,
    /// Those that have answered so far.
    servers: BTreeSet<PeerId>,
    /// Those that have not, or only in part.
    failed: BTreeSet<PeerId>,
    survey: Survey,
    /// Their copies of some document differ in what matters here, and none could get the others' changes.
    at_odds: BTreeSet<PeerId>,
}

impl<'a> Inquiry<'a> {
    fn new(api: &'a Api, caller: &'a Caller, headers: &'a HeaderMap, scope: Scope) -> Self {
        // A laptop's own copies are the last resort.
        let is_asked = |node: &Node| node.profile().owner.is_none() || node.servers_in_reach().is_empty();
        let servers =
            api.core.peek(|node| node.servers().into_iter().chain(is_asked(node).then(|| node.id())).collect());
        Self {
            api,
            caller,
            headers,
            scope,
            servers,
            failed: BTreeSet::new(),
            survey: Survey::default(),
            at_odds: BTreeSet::new(),
        }
    }

    async fn ask(&self, server: PeerId, subject: Subject) -> (PeerId, Option<Answer>) {
        let (api, question) = (self.api, Question { scope: self.scope.clone(), subject });
        let answer = async {
            if server == api.core.peek(|node| node.id()) {
                return held::answer(api, self.caller, question).await.ok();
            }
            let request = Request::post(held::PATH).header(header::AUTHORIZATION, &self.headers[header::AUTHORIZATION]);
            let request = request.body(to_json(&question).into()).expect("the path is valid");
            relay::read_reply(relay::forward(api, &[server], request, Repeat::Safe).await.ok()??).await.ok()
        };
        let mut answer = api.core.within(ANSWERING, answer).await.flatten();
        answer.iter_mut().flat_map(|it| &mut it.copies).for_each(|copy| copy.server = Some(server));
        (server, answer)
    }

    fn take(&mut self, mut answers: BTreeMap<PeerId, Option<Answer>>) -> Vec<Answer> {
        answers.retain(|_, answer| answer.is_some());
        let is_whole = |server: &PeerId| matches!(answers.get(server), Some(Some(Answer { is_partial: false, .. })));
        self.failed.extend(self.servers.iter().filter(|server| !is_whole(server)));
        self.servers = answers.keys().copied().collect();
        answers.into_values().flatten().collect()
    }

    async fn propose(&mut self, before: Option<Place>, limit: usize) -> Result<Proposed> {
        let (mut answers, subject) = (BTreeMap::new(), Subject::Places { before, limit: limit + 1 });
        self.survey = {
            let mut calls = FuturesUnordered::from_iter(self.servers.iter().map(|&it| self.ask(it, subject.clone())));
            let nothing = Filter { only: Some(BTreeSet::new()), limit: 1, ..Filter::default() };
            let mut surveying = pin!(survey(self.api, self.caller, Query::Documents(nothing)));
            let survey = loop {
                match select(surveying.as_mut(), calls.next()).await {
                    Either::Left((survey, _)) => break survey?,
                    Either::Right((Some((server, answer)), _)) => _ = answers.insert(server, answer),
                    Either::Right((None, _)) => break surveying.await?,
                }
            };
            let me = self.api.core.peek(|node| node.id());
            let is_awaited = |it: &PeerId| *it == me || !survey.silent.contains(it) || survey.doubts.contains_key(it);
            while self.servers.iter().any(|it| is_awaited(it) && !answers.contains_key(it)) {
                answers.extend(calls.next().await);
            }
            survey
        };
        let (mut places, mut counts) = (BTreeSet::new(), BTreeMap::<u64, u64>::new());
        for answer in self.take(answers) {
            places.extend(answer.places);
            for (homes, count) in answer.counts {
                counts.entry(homes).and_modify(|most| *most = count.max(*most)).or_insert(count);
            }
        }
        let has_more = places.len() > limit;
        Ok(Proposed { places: places.into_iter().rev().take(limit).collect(), has_more, total: counts.values().sum() })
    }

    /// For each document that the reply has words of.
    fn log_shown(&self, action: &'static str, doc: DocId) {
        Visit { doc: Some(doc), ..Visit::new(action, self.headers) }.log(&self.api.core, 200, Some(&self.caller.0));
    }

    fn missed(&self) -> u64 {
        self.failed.iter().fold(0, |missed, server| missed | Filter::bit_of(*server))
    }

    /// The reply's `unreachable` and `whole`.
    fn end(self) -> (Vec<String>, bool) {
        let is_whole = self.api.core.peek(|node| node.is_covered_without(&self.survey, &self.failed));
        let all = BTreeSet::from_iter(self.survey.silent.iter().chain(&self.failed).chain(&self.at_odds).copied());
        (peer_names(self.api, &Vec::from_iter(all)), is_whole && self.at_odds.is_empty())
    }
}
