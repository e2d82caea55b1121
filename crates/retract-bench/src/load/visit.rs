//! One stretch of work in one document: its authors, and a watcher on each replica that has no author.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use futures_util::future::join_all;
use retract_api::live::PeerMessage;
use retract_api::{AuthorKind, Run};
use retract_client::{Client, Doc};
use tokio::task::JoinSet;

use super::Bench;
use super::author::{Author, Part};
use super::corpus::{CLAUSES_PER_PART, Document, clauses};
use super::results::{Count, Wait};
use super::role::{Desk, Role};
use super::script::{Pen, Script};
use super::socket::Socket;
use super::waits::{MOST_REPLICAS, MOST_WITNESSES, Unshown, Waits};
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

    pub fn witness_at(&self, seat: usize) -> Option<usize> {
        (seat < self.witnesses).then_some(seat)
    }

    /// The document, for a client that begins with this replica.
    pub fn doc(&self, client: &Client, replica: usize) -> Doc {
        client.doc(&self.id).starting_at(&[&self.replicas[replica..], &self.replicas[..replica]].concat())
    }

    pub fn note(&self, count: Count, replica: usize, why: &dyn Display) {
        let mut results = self.bench.results();
        results.count(count);
        results.note(count, format!("{} on {} at {}: {why}", self.id, self.replicas[replica], now_us() / SECOND_US));
    }

    pub fn lose(&self, replica: usize, witness: Option<usize>, why: &dyn Display) {
        self.note(Count::ConnectionsLost, replica, why);
        self.waits().lose(witness);
    }

    /// No notice comes for a revert that is in a welcome, so the witness's new peer is asked for those that it lacked.
    pub fn welcomed(self: &Arc<Self>, witness: usize, url: &str, version: &str) {
        for unshown in self.waits().unshown(witness) {
            let path = format!("docs/{}/runs/{}?after={version}", self.id, unshown.run);
            tokio::spawn(self.clone().ask_after(unshown, witness, url.to_owned(), path));
        }
    }

    async fn ask_after(self: Arc<Self>, unshown: Unshown, witness: usize, url: String, path: String) {
        while now_us() < self.deadline_us {
            let run = self.bench.http.get::<Run>(&url, &path).await;
            {
                let mut waits = self.waits();
                match run {
                    _ if !waits.unshown(witness).contains(&unshown) => return,
                    Ok(run) if run.reverted != unshown.is_reverted => return,
                    Ok(_) => return waits.revert_heard(&unshown.run, Some(witness), now_us()),
                    Err(_) => {}
                }
            }
            sleep_ms(20).await;
        }
    }

    pub fn witness(&self, witness: usize, message: &PeerMessage, at_us: u64) {
        match message {
            PeerMessage::Change(change) if !change.patches.is_empty() => {
                self.waits().edit_shown(&change.run, witness, at_us)
            }
            PeerMessage::Revert(revert) => {
                revert.runs.iter().for_each(|run| self.waits().revert_heard(run, Some(witness), at_us));
            }
            _ => {}
        }
    }

    /// Gives the text too, and when it came.
    async fn connect(self: Arc<Self>, seat: usize, token: Arc<str>, kind: AuthorKind) -> Option<(Socket, String, u64)> {
        let exact = self.bench.prose.is_real() && kind == AuthorKind::Person && !self.bench.options.inexact;
        while now_us() < self.deadline_us {
            match Socket::open(&self, seat, &token, exact).await {
                Ok((socket, text)) => {
                    self.before.get_or_init(|| text.clone());
                    return Some((socket, text, now_us()));
                }
                Err(error) => self.note(Count::ClientErrors, seat % self.replicas.len(), &error),
            }
            sleep_ms(100).await;
        }
        None
    }

    /// Connects to each replica in turn, as often as it takes to seat everyone.
    async fn open(self: &Arc<Self>, tokens: &[(Arc<str>, AuthorKind)], opens_us: u64) -> Option<Vec<(Socket, String)>> {
        let seats = tokens.iter().cycle().take(tokens.len().max(self.replicas.len())).enumerate();
        let tasks = seats.map(|(seat, (token, kind))| tokio::spawn(self.clone().connect(seat, token.clone(), *kind)));
        let connections = join_all(Vec::from_iter(tasks)).await.into_iter().map(|it| it.expect("no task panics"));
        let connections: Option<Vec<_>> = connections.collect();
        self.bench.results().record(Wait::Open, opens_us, connections.iter().flatten().map(|(.., at_us)| *at_us).min());
        Some(connections?.into_iter().map(|(socket, text, _)| (socket, text)).collect())
    }
}

/// Plays the scripts, and returns the document with the text that it must now have.
pub(super) async fn visit(bench: Arc<Bench>, mut document: Document, seats: Vec<Seat>, opens_us: u64) -> Document {
    sleep_until(opens_us).await;
    fastrand::shuffle(&mut document.replicas);
    document.replicas.truncate(MOST_REPLICAS);
    let lawyers = seats.iter().filter_map(|seat| Some((seat.lawyer.clone()?, AuthorKind::Person)));
    let tokens: Vec<_> = seats.iter().map(|seat| (seat.token.clone(), seat.script.kind)).chain(lawyers).collect();
    let witnesses = document.replicas.len().max(if bench.prose.is_real() { tokens.len() } else { 0 });
    assert!(witnesses <= MOST_WITNESSES, "a document has at most 100 authors, and a lawyer for each agent among them");
    let visit = Arc::new(Visit {
        id: document.id.clone(),
        replicas: document.replicas.clone(),
        before: document.text.take().map_or_else(OnceLock::new, OnceLock::from),
        deadline_us: seats.iter().map(|seat| seat.script.until_us()).max().unwrap_or(0) + GRACE_US,
        waits: Mutex::new(Waits::new(bench.clone(), &document, witnesses)),
        witnesses,
        reviews: Mutex::default(),
        bench,
    });
    let connections = visit.open(&tokens, opens_us).await;
    let Some((connections, before)) = connections.zip(visit.before.get()) else {
        let mut results = visit.bench.results();
        results.count(Count::VisitFailed);
        seats.into_iter().for_each(|seat| results.fail_all(seat.script));
        return document;
    };
    let (mut authors, mut watchers) = (JoinSet::new(), JoinSet::new());
    let mut seated = cast(&visit, before, seats).into_iter();
    for (socket, text) in connections {
        match seated.next() {
            Some(part) => drop(authors.spawn(Author::new(visit.clone(), part, socket, &text).work())),
            None => drop(watchers.spawn(socket.watch())),
        }
    }
    let mut written = Vec::new();
    while let Some(done) = authors.join_next().await {
        let done = done.expect("no task panics");
        watchers.spawn(done.socket.watch());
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
fn cast(visit: &Visit, text: &str, seats: Vec<Seat>) -> Vec<Part> {
    let (bodies, mut authors, mut lawyers) = (clauses(text), Vec::new(), Vec::new());
    for (clause, Seat { token, lawyer, script }) in choose_clauses(bodies.len(), &seats).into_iter().zip(seats) {
        let body = &text[bodies[clause].clone()];
        let role = match lawyer.zip(script.lawyer()) {
            None => Role::Alone(Pen::new(body, visit.bench.prose.clone()), Vec::new()),
            Some((token, script)) => {
                let desk = Desk::new(clause, body);
                lawyers.push(Part { token, script, clause, role: Role::Lawyer(desk.clone(), Vec::new()) });
                Role::Agent(desk, Vec::new())
            }
        };
        authors.push(Part { token, script, clause, role });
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
