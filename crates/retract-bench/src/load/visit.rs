//! One stretch of work in one document: its authors, and a watcher on each replica that has no author.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use anyhow::Result;
use retract_api::AuthorKind;
use retract_api::live::{PeerMessage, Welcome};
use tokio::task::JoinSet;

use super::Bench;
use super::author::Author;
use super::corpus::{CLAUSES_PER_PART, Document, clauses};
use super::results::{Count, Wait};
use super::role::{Desk, Role};
use super::script::{Pen, Script};
use super::socket::{Notice, Socket};
use super::waits::{MOST_REPLICAS, MOST_WITNESSES, Waits};
use crate::clock::{SECOND_US, now_us, sleep_ms, sleep_until};

/// A document is opened this long before the first edit is due.
pub(super) const LEAD_US: u64 = 2 * SECOND_US;
/// What is not saved and shown this long after the last request was due has failed.
const GRACE_US: u64 = 15 * SECOND_US;

pub(super) struct Seat {
    pub token: Arc<str>,
    /// The token of an agent's lawyer.
    pub lawyer: Option<Arc<str>>,
    pub script: Script,
}

pub(super) struct Visit {
    pub bench: Arc<Bench>,
    pub id: String,
    pub replicas: Vec<String>,
    /// The text before the visit: what the last one left, or else what the first replica to answer holds.
    pub before: OnceLock<String>,
    pub deadline_us: u64,
    /// The first so many seats are witnesses.
    witnesses: usize,
    waits: Mutex<Waits>,
    /// Each says whether it came to its end.
    pub reviews: Mutex<JoinSet<bool>>,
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

    fn witness_at(&self, seat: usize) -> Option<usize> {
        (seat < self.witnesses).then_some(seat)
    }

    async fn connect(&self, replica: usize, token: &str) -> Result<(Socket, String)> {
        let (socket, Welcome { text, .. }) =
            Socket::open(&self.bench.tls, &self.replicas[replica], &self.id, token, None).await?;
        let text = text.unwrap_or_default();
        self.before.get_or_init(|| text.clone());
        Ok((socket, text))
    }

    pub fn lose(&self, replica: usize, witness: Option<usize>, why: &anyhow::Error) {
        let why = format!("{} on {} at {}: {why:#}", self.id, self.replicas[replica], now_us() / SECOND_US);
        self.waits().lose(witness, why);
    }

    pub fn witness(&self, witness: usize, notice: &Notice, at_us: u64) {
        match notice {
            Notice::Change(change) if !change.patches.is_empty() => self.waits().edit_shown(change.run, witness, at_us),
            Notice::Other(PeerMessage::Revert(revert)) => {
                revert.runs.iter().for_each(|run| self.waits().revert_heard(run, Some(witness), at_us));
            }
            _ => {}
        }
    }

    /// Reads a connection that has nothing more to send, until the task is stopped.
    async fn watch(self: Arc<Self>, replica: usize, mut socket: Socket, witness: Option<usize>) {
        let read = async {
            while let Some((frame, at_us)) = socket.receive(u64::MAX).await? {
                let Some(witness) = witness else { continue };
                for line in frame.lines() {
                    self.witness(witness, &Notice::parse(line)?, at_us);
                }
            }
            anyhow::Ok(())
        };
        if let Err(why) = read.await {
            self.lose(replica, witness, &why);
        }
    }

    /// Connects to each replica in turn, as often as it takes to seat everyone.
    async fn open(self: &Arc<Self>, tokens: &[Arc<str>], opens_us: u64) -> Vec<Option<(Socket, String)>> {
        let mut connections = JoinSet::new();
        for seat in 0..tokens.len().max(self.replicas.len()) {
            let (this, token) = (self.clone(), tokens[seat % tokens.len()].clone());
            connections.spawn(async move {
                let replica = seat % this.replicas.len();
                let connection = this.connect(replica, &token).await;
                let connection = connection.inspect_err(|why| this.lose(replica, this.witness_at(seat), why)).ok();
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
pub(super) async fn visit(bench: Arc<Bench>, mut document: Document, seats: Vec<Seat>, opens_us: u64) -> Document {
    sleep_until(opens_us).await;
    fastrand::shuffle(&mut document.replicas);
    document.replicas.truncate(MOST_REPLICAS);
    let lawyers = seats.iter().filter_map(|seat| seat.lawyer.clone());
    let tokens: Vec<_> = seats.iter().map(|seat| seat.token.clone()).chain(lawyers).collect();
    let witnesses = document.replicas.len().max(if bench.prose.is_real() { tokens.len() } else { 0 });
    assert!(witnesses <= MOST_WITNESSES, "a document has at most 100 authors, and a lawyer for each agent among them");
    let visit = Arc::new(Visit {
        id: document.id.clone(),
        replicas: document.replicas.clone(),
        before: document.text.take().map_or_else(OnceLock::new, OnceLock::from),
        deadline_us: seats.iter().map(|seat| seat.script.until_us()).max().unwrap_or(0) + GRACE_US,
        waits: Mutex::new(Waits::new(bench.clone(), document.rank, document.replicas.clone(), witnesses)),
        witnesses,
        reviews: Mutex::default(),
        bench,
    });
    let connections = visit.open(&tokens, opens_us).await;
    let Some(before) = visit.before.get() else {
        let mut results = visit.bench.results();
        results.count(Count::VisitFailed);
        seats.into_iter().for_each(|seat| results.fail_all(seat.script));
        return document;
    };
    let (mut authors, mut watchers) = (JoinSet::new(), JoinSet::new());
    let mut seated = cast(&visit, before, seats).into_iter();
    for (seat, connection) in connections.into_iter().enumerate() {
        let (replica, witness) = (seat % visit.replicas.len(), visit.witness_at(seat));
        match (seated.next(), connection) {
            (Some(mut author), connection) => {
                author.seat(replica, witness, connection);
                authors.spawn(author.work());
            }
            (None, Some((socket, _))) => drop(watchers.spawn(visit.clone().watch(replica, socket, witness))),
            (None, None) => {}
        }
    }
    let mut written = Vec::new();
    while let Some(done) = authors.join_next().await {
        let done = done.expect("no task panics");
        watchers.extend(done.socket.map(|socket| visit.clone().watch(done.replica, socket, done.witness)));
        written.push(done.role.map(|role| (done.clause, role)));
    }
    let reviews = std::mem::take(&mut *visit.reviews.lock().expect("no task panics"));
    let are_reviewed = reviews.join_all().await.into_iter().all(|is_over| is_over);
    while !visit.waits().is_idle() && now_us() < visit.deadline_us {
        sleep_ms(20).await;
    }
    watchers.abort_all();
    let written: Option<Vec<_>> = written.into_iter().collect();
    document.in_doubt |= written.is_none() || !are_reviewed || !visit.waits().all_saved();
    document.text = written.filter(|_| !document.in_doubt).map(|written| rewrite(before, written));
    visit.waits().finish_all(true);
    if document.text.is_none() {
        visit.bench.results().count(Count::TextUnknown);
    }
    document
}

/// The authors in the order of their seats: the agents' lawyers come last.
fn cast(visit: &Arc<Visit>, text: &str, seats: Vec<Seat>) -> Vec<Author> {
    let (bodies, mut authors, mut lawyers) = (clauses(text), Vec::new(), Vec::new());
    for (clause, Seat { token, lawyer, script }) in choose_clauses(bodies.len(), &seats).into_iter().zip(seats) {
        let body = &text[bodies[clause].clone()];
        let role = match lawyer.zip(script.lawyer()) {
            None => Role::Alone(Pen::new(body, visit.bench.prose.clone()), Vec::new()),
            Some((token, script)) => {
                let desk = Desk::new(clause, body);
                lawyers.push(Author::new(visit.clone(), token, script, clause, Role::Lawyer(desk.clone(), Vec::new())));
                Role::Agent(desk, Vec::new())
            }
        };
        authors.push(Author::new(visit.clone(), token, script, clause, role));
    }
    authors.into_iter().chain(lawyers).collect()
}

/// A long clause for each agent, and a short one for each person.
fn choose_clauses(count: usize, seats: &[Seat]) -> Vec<usize> {
    let mut all: Vec<usize> = (0..count).collect();
    fastrand::shuffle(&mut all);
    let (mut long, mut short): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.is_multiple_of(CLAUSES_PER_PART));
    let choose = |seat: &Seat| if seat.script.kind == AuthorKind::Agent { long.pop() } else { short.pop() };
    seats.iter().map(choose).map(|clause| clause.expect("a document has a clause for each of its authors")).collect()
}

fn rewrite(before: &str, written: Vec<(usize, Role)>) -> String {
    let written: BTreeMap<_, _> = written.into_iter().map(|(clause, role)| (clause, role.text())).collect();
    let (mut text, bodies) = (before.to_owned(), clauses(before));
    written.iter().rev().for_each(|(clause, body)| text.replace_range(bodies[*clause].clone(), body));
    text
}
