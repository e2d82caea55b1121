//! One stretch of work in one document: its authors, and a watcher on each replica that has no author.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use anyhow::Result;
use retract_api::AuthorKind;
use retract_api::live::{PeerMessage, Welcome};
use tokio::task::JoinSet;

use super::Bench;
use super::author::Author;
use super::corpus::{CLAUSES_PER_PART, Document, clauses};
use super::results::{Count, Wait};
use super::script::Script;
use super::socket::{Notice, Socket};
use super::waits::{MOST_REPLICAS, Waits};
use crate::clock::{SECOND_US, now_us, sleep_ms, sleep_until};

/// A document is opened this long before the first edit is due.
pub(super) const LEAD_US: u64 = 2 * SECOND_US;
/// What is not saved and shown this long after the last request was due has failed.
const GRACE_US: u64 = 15 * SECOND_US;

pub(super) struct Visit {
    pub bench: Arc<Bench>,
    pub id: String,
    pub replicas: Vec<String>,
    /// The text before the visit: what the last one left, or else what the first replica to answer holds.
    pub before: OnceLock<String>,
    pub deadline_us: u64,
    waits: Mutex<Waits>,
}

impl Visit {
    pub fn waits(&self) -> MutexGuard<'_, Waits> {
        self.waits.lock().expect("no task panics")
    }

    pub fn shares_office(&self, replica: usize) -> bool {
        let office = |url: &String| self.bench.offices.get(url);
        let own = office(&self.replicas[replica]);
        own.is_some() && self.replicas.iter().filter(|url| office(url) == own).count() > 1
    }

    async fn connect(&self, replica: usize, token: &str) -> Result<(Socket, String)> {
        let (socket, Welcome { text, .. }) = Socket::open(&self.replicas[replica], &self.id, token, None).await?;
        let text = text.unwrap_or_default();
        self.before.get_or_init(|| text.clone());
        Ok((socket, text))
    }

    pub fn lose(&self, replica: usize, witness: bool, why: &anyhow::Error) {
        let why = format!("{} on {} at {}: {why:#}", self.id, self.replicas[replica], now_us() / SECOND_US);
        self.waits().lose(witness.then_some(replica), why);
    }

    pub fn witness(&self, replica: usize, notice: &Notice, at_us: u64) {
        match notice {
            Notice::Change(change) if !change.patches.is_empty() => self.waits().edit_shown(change.run, replica, at_us),
            Notice::Other(PeerMessage::Revert(revert)) => {
                revert.runs.iter().for_each(|run| self.waits().revert_heard(run, Some(replica), at_us));
            }
            _ => {}
        }
    }

    /// Reads a connection that has nothing more to send, until the task is stopped.
    async fn watch(self: Arc<Self>, replica: usize, mut socket: Socket, witness: bool) {
        let read = async {
            while let Some((frame, at_us)) = socket.receive(u64::MAX).await? {
                for line in frame.lines().filter(|_| witness) {
                    self.witness(replica, &Notice::parse(line)?, at_us);
                }
            }
            anyhow::Ok(())
        };
        if let Err(why) = read.await {
            self.lose(replica, witness, &why);
        }
    }

    /// Connects to each replica in turn, as often as it takes to seat everyone. The first round are the witnesses.
    async fn open(self: &Arc<Self>, tokens: &[Arc<str>], opens_us: u64) -> Vec<Option<(Socket, String)>> {
        let mut connections = JoinSet::new();
        for seat in 0..tokens.len().max(self.replicas.len()) {
            let (this, token) = (self.clone(), tokens[seat % tokens.len()].clone());
            connections.spawn(async move {
                let replica = seat % this.replicas.len();
                let connection = this.connect(replica, &token).await;
                let connection = connection.inspect_err(|why| this.lose(replica, seat == replica, why)).ok();
                (seat, now_us(), connection)
            });
        }
        let mut connections = connections.join_all().await;
        connections.sort_by_key(|(seat, ..)| *seat);
        let mut opened_us = connections.iter().find(|(.., it)| it.is_some()).map(|(_, at_us, _)| *at_us);
        while opened_us.is_none() && now_us() < self.deadline_us {
            sleep_ms(100).await;
            opened_us = self.connect(fastrand::usize(..self.replicas.len()), &tokens[0]).await.ok().map(|_| now_us());
        }
        self.bench.results().record(Wait::Open, opens_us, opened_us);
        connections.into_iter().map(|(.., connection)| connection).collect()
    }
}

/// Plays the scripts, and returns the document with the text that it must now have.
pub(super) async fn visit(
    bench: Arc<Bench>,
    mut document: Document,
    seats: Vec<(Arc<str>, Script)>,
    opens_us: u64,
) -> Document {
    sleep_until(opens_us).await;
    fastrand::shuffle(&mut document.replicas);
    document.replicas.truncate(MOST_REPLICAS);
    let visit = Arc::new(Visit {
        id: document.id.clone(),
        replicas: document.replicas.clone(),
        before: document.text.take().map_or_else(OnceLock::new, OnceLock::from),
        deadline_us: seats.iter().map(|(_, script)| script.until_us()).max().unwrap_or(0) + GRACE_US,
        waits: Mutex::new(Waits::new(bench.clone(), document.rank, document.replicas.clone())),
        bench,
    });
    let (tokens, scripts): (Vec<_>, Vec<_>) = seats.into_iter().unzip();
    let connections = visit.open(&tokens, opens_us).await;
    let Some(before) = visit.before.get() else {
        let mut results = visit.bench.results();
        results.count(Count::VisitFailed);
        scripts.into_iter().for_each(|script| results.fail_all(script));
        return document;
    };
    let bodies = clauses(before);
    let (mut authors, mut watchers) = (JoinSet::new(), JoinSet::new());
    let mut seats = choose_clauses(bodies.len(), &scripts).into_iter().zip(tokens.into_iter().zip(scripts));
    for (seat, connection) in connections.into_iter().enumerate() {
        let replica = seat % visit.replicas.len();
        match (seats.next(), connection) {
            (Some((clause, (token, script))), connection) => {
                let mut author = Author::new(visit.clone(), token, script, clause, &before[bodies[clause].clone()]);
                author.seat(replica, seat == replica, connection);
                authors.spawn(author.work());
            }
            (None, Some((socket, _))) => drop(watchers.spawn(visit.clone().watch(replica, socket, true))),
            (None, None) => {}
        }
    }
    let mut written = Vec::new();
    while let Some(done) = authors.join_next().await {
        let done = done.expect("no task panics");
        watchers.extend(done.socket.map(|socket| visit.clone().watch(done.replica, socket, done.witness)));
        written.push(done.text.map(|text| (done.clause, text)));
    }
    while !visit.waits().is_idle() && now_us() < visit.deadline_us {
        sleep_ms(20).await;
    }
    watchers.abort_all();
    let written: Option<Vec<_>> = written.into_iter().collect();
    document.in_doubt |= written.is_none() || !visit.waits().all_saved();
    document.text = written.filter(|_| !document.in_doubt).map(|written| rewrite(before, written));
    visit.waits().finish_all(true);
    if document.text.is_none() {
        visit.bench.results().count(Count::TextUnknown);
    }
    document
}

/// A long clause for each agent, and a short one for each person.
fn choose_clauses(count: usize, scripts: &[Script]) -> Vec<usize> {
    let mut all: Vec<usize> = (0..count).collect();
    fastrand::shuffle(&mut all);
    let (mut long, mut short): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_multiple_of(CLAUSES_PER_PART));
    let choose = |script: &Script| if script.kind == AuthorKind::Agent { long.pop() } else { short.pop() };
    scripts.iter().map(choose).map(|clause| clause.expect("a document has a clause for each of its authors")).collect()
}

fn rewrite(before: &str, mut written: Vec<(usize, String)>) -> String {
    let (mut text, bodies) = (before.to_owned(), clauses(before));
    written.sort();
    written.iter().rev().for_each(|(clause, body)| text.replace_range(bodies[*clause].clone(), body));
    text
}
