//! A workload that hunts for races, and writes down every request and answer for `retract-check`.
//!
//! Agents and people write marks into the same few places from different peers, and send again elsewhere whatever
//! gets no answer. Reviewers revert and undo in pairs, and revert runs that are still being written. Other
//! agents pipeline their edits on the live socket, and watchers mirror the text from it. In documents of `prose` they write
//! words in place of marks, and also paste, move, settle and share. An auditor asks for `claims`, revokes `tokens` and
//! makes `sweeps`.
//!
//! Each document starts with 120 characters, and has three agents and two people writing all over it from different
//! peers. Every character that they write is a code point that occurs nowhere else in the document, so each character
//! of any text names the edit that wrote it.
//!
//! | Who | Does |
//! | --- | --- |
//! | Writers | Insert, delete and replace, in both offset units, on an old `base`. They build on unsaved edits, move between peers within a run, and send one edit in 20 to two peers at once. A fifth of the requests go to any peer, replica or not. |
//! | One of the agents | Pipelines its edits on the live socket, each on its last one alone. It hangs up with edits on their way, and sends the unsaved ones again on another peer. |
//! | Watchers | Mirror the text from the live socket, in both units, sparse or not, and keep moving between peers with `since`. A document has 2, or one time in twelve 36. Some stay connected to the end. |
//! | Reviewers | Revert by `run`, `through`, `include_unseen` and span, a third of the time while the run is still being written. They revert in pairs, undo in pairs, race an undo against a revert, and undo undos. |
//! | Readers | Read from any replica throughout, also documents that nobody writes in any more, and from a stopped peer the moment that it is back. At the end they fetch the text, the runs and every report from every replica. |
//! | `--claims` | Asks every peer for its status, a list and an unknown ID every 0.4 s, and notes `in_touch` in every read. It keeps creating documents, sweeps agents who wrote in up to three, and revokes tokens. The latest revoked token is always waiting at a paused or starting peer. |
//! | `--heavy N` | Adds 4,000 operations a second that leave no text, at each of three replicas of N documents. A cut of 13 s then leaves backlogs that travel as snapshots. |
//! | `--long` | Types 3 million operations into one document. Then an agent makes 2,000 edits among 80,000 by six people, and two reviewers revert it, undo that and revert again while the people go on. |
//!
//! ## Prose
//!
//! Marks are not letters, so the rules about words never apply to them. `--prose N` adds N documents at a time of 30
//! sentences, one to a line. Their words, such as `bakitox`, are each written once, and stand for marks.
//!
//! | Who | Does |
//! | --- | --- |
//! | Three people, one of them on the live socket | Type and overwrite words key by key, delete words, paste sentences, paste two lines over themselves with a change, drag lines, and cut and paste them. Over HTTP they also press Ctrl-Z, and take in others' edits between a cut and its paste. |
//! | Two agents | The same in whole words, also by quote and as a whole text |
//! | Reviewers | Revert and undo as above, people's runs too, also by author and by passage, and one time in twelve with `keep` or `original`. They settle places with every action. At the end they take four runs back on one replica and undo that on another. |
//! | Two hosts | Admit guests and remove them, at once. After each removal they write a word on top of it. |
//! | Guests | Read, open runs and watch on the live socket, on any peer, until well after their removal, and on a peer the moment that it is back |

mod churn;
mod claims;
mod desk;
mod long;
mod pipeline;
mod prose;
mod review;
mod socket;
mod sweeps;
mod tokens;
mod watch;
mod write;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_api::{AuthorKind, Health, Me};
use retract_check::Event;
use tokio::task::JoinSet;

use crate::clock::{micros, now_us, sleep_ms};
use crate::cluster::{Http, Target};
use claims::Auditor;
use desk::Desk;
use socket::Socket;

/// A document is left after this many writes, which keeps its texts short enough to record.
const WRITES_PER_DOCUMENT: u32 = 2_000;
/// A heavy document has to outlast a long partition.
const WRITES_PER_HEAVY_DOCUMENT: u32 = 5_000;
const READS_AT_A_RETURN: usize = 60;
const WATCHERS: usize = 2;
/// So many that a replica holds back their news.
const WATCHERS_IN_A_CROWD: usize = 36;
const FIRST_MARKS: u32 = 120;
/// The 5 s in which replicas must agree, and time for the requests that clients gave up on to end.
const SETTLE_MS: u64 = 7_000;
/// A client then tries another peer.
const TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    /// Where to write the record, as a line of JSON for each event.
    #[arg(long)]
    pub out: PathBuf,
    /// How many documents are being edited at a time.
    #[arg(long, default_value_t = 8)]
    pub documents: usize,
    /// How many of those also get 12,000 operations a second that leave no text, so that faults leave long backlogs.
    #[arg(long, default_value_t = 0)]
    pub heavy: usize,
    /// How many more documents at a time are of words, with pastes, moves, Ctrl-Z, settlements and guests.
    #[arg(long, default_value_t = 0)]
    pub prose: usize,
    // Adds the promises about status, lists, sweeps and revocations to the check. The gain was not measured. Off
    // because it needs the cluster's key. Turn it on whenever the key is at hand. See journal/judge-of-evidence.md.
    /// Also asks every peer for its status, lists and unknown IDs, sweeps authors and revokes tokens.
    #[arg(long, requires = "key")]
    pub claims: bool,
    /// Fixes what writers of prose choose to do. Timing still differs from run to run.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Seconds to go on for. End all faults before then.
    #[arg(long, default_value_t = 60.0)]
    pub seconds: f64,
    /// Stops sooner, as soon as this file exists.
    #[arg(long)]
    pub stop_file: Option<PathBuf>,
    // Adds the revert in a huge document to the check. Off because writing that history took 154 s. Turn it on after a
    // change to the engine or to reports, with a run of several minutes. See
    // journal/bugs/large-reports-starve-on-a-busy-machine.md.
    /// Also builds a document of 3 million operations, and reverts a long, interleaved run in it.
    #[arg(long)]
    pub long: bool,
}

#[derive(Clone)]
struct Client {
    author: String,
    kind: AuthorKind,
    token: String,
    http: Http,
}

struct Recorder {
    target: Target,
    agents: Vec<Client>,
    people: Vec<Client>,
    reviewer: Client,
    guests: Vec<Client>,
    /// Each writes at most one run in a document of prose, so taking back the author means that run.
    temps: Vec<Client>,
    notes_claims: bool,
    dice: Mutex<fastrand::Rng>,
    stopped: AtomicBool,
    out: Mutex<BufWriter<File>>,
    desks: Mutex<Vec<Arc<Desk>>>,
    peers: Mutex<BTreeSet<String>>,
    /// Watchers' connections, left open to the end.
    sockets: Mutex<Vec<Socket>>,
}

impl Recorder {
    fn note(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("events are plain data");
        writeln!(self.out.lock().expect("no task panics"), "{line}").expect("the record's disk has room");
    }

    /// Puts a peer on the record, also one that joined after the start.
    fn meet(&self, peer: &str, machine: &str) {
        if self.peers.lock().expect("no task panics").insert(peer.to_owned()) {
            self.note(Event::Peer { peer: peer.to_owned(), machine: machine.to_owned() });
        }
    }

    /// A new author, whom some peer has seen.
    async fn hire(&self, name: &str, kind: AuthorKind) -> Result<Client> {
        hire(&self.target, &self.reviewer.http, name, kind).await
    }

    fn stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Those whose text is short enough to record at any time.
    fn short_desks(&self) -> Vec<Arc<Desk>> {
        self.desks().iter().filter(|desk| desk.first_marks == FIRST_MARKS || desk.is_prose).cloned().collect()
    }

    fn desks(&self) -> std::sync::MutexGuard<'_, Vec<Arc<Desk>>> {
        self.desks.lock().expect("no task panics")
    }
}

pub async fn run(options: Options) -> Result<()> {
    let recorder = Arc::new(Recorder::new(&options).await?);
    let auditor = if options.claims { Some(Auditor::new(&recorder).await?) } else { None };
    let mut tasks = JoinSet::new();
    if let Some(auditor) = &auditor {
        tasks.spawn(auditor.clone().keep_storing());
        tasks.spawn(tokens::play(auditor.clone()));
        for peer in &options.target.url {
            tasks.spawn(auditor.clone().keep_asking(peer.clone()));
        }
        for _ in 0..2 {
            tasks.spawn(sweeps::play(auditor.clone()));
        }
    }
    for number in 0..options.documents {
        tasks.spawn(work_through_documents(recorder.clone(), number < options.heavy));
        tasks.spawn(audit(recorder.clone()));
    }
    for _ in 0..options.prose {
        tasks.spawn(prose::work_through_documents(recorder.clone()));
        tasks.spawn(audit(recorder.clone()));
    }
    for peer in &options.target.url {
        tasks.spawn(await_returns(recorder.clone(), peer.clone()));
    }
    if options.long {
        tasks.spawn(long::play(recorder.clone()));
    }
    let until_us = now_us() + micros(options.seconds);
    while now_us() < until_us && !options.stop_file.as_ref().is_some_and(|file| file.exists()) {
        sleep_ms(100).await;
    }
    recorder.stopped.store(true, Ordering::Relaxed);
    tasks.join_all().await;
    sleep_ms(SETTLE_MS).await;
    let sockets = std::mem::take(&mut *recorder.sockets.lock().expect("no task panics"));
    let mut sockets: Vec<_> = join_all(sockets.into_iter().map(watch::catch_up)).await.into_iter().flatten().collect();
    recorder.note(Event::Settled { at_us: now_us() });
    sockets.iter_mut().for_each(Socket::sample);
    if let Some(auditor) = &auditor {
        join_all(options.target.url.iter().map(|peer| auditor.ask(peer))).await;
    }
    let desks = recorder.desks().clone();
    let reads = stream::iter(desks).map(|desk| async move { desk.read_everything().await });
    let read = reads.buffer_unordered(16).try_collect().await;
    recorder.desks().clear();
    recorder.out.lock().expect("no task panics").flush()?;
    read
}

impl Recorder {
    async fn new(options: &Options) -> Result<Self> {
        let target = &options.target;
        let http = Http::new(options.target.tls()?, String::new(), TIMEOUT)?;
        let hire = async |name: &str, kind| hire(target, &http, name, kind).await;
        let (mut agents, mut people) = (Vec::new(), Vec::new());
        for number in 0..4 * (options.documents + options.prose).max(2) {
            agents.push(hire(&format!("agent-{number}"), AuthorKind::Agent).await?);
            people.push(hire(&format!("lawyer-{number}"), AuthorKind::Person).await?);
        }
        let mut guests = Vec::new();
        for number in 0..if options.prose > 0 { prose::GUESTS } else { 0 } {
            guests.push(hire(&format!("guest-{number}"), AuthorKind::Person).await?);
        }
        let mut temps = Vec::new();
        // Authors who share tokens cannot be taken back alone.
        for number in 0..if options.prose > 0 && target.key.is_some() { prose::TEMPS } else { 0 } {
            temps.push(hire(&format!("temp-{number}"), AuthorKind::Agent).await?);
        }
        let recorder = Self {
            target: target.clone(),
            agents,
            people,
            reviewer: hire("reviewer", AuthorKind::Person).await?,
            guests,
            temps,
            notes_claims: options.claims,
            dice: Mutex::new(fastrand::Rng::with_seed(options.seed)),
            stopped: AtomicBool::new(false),
            out: Mutex::new(BufWriter::new(File::create(&options.out)?)),
            desks: Mutex::default(),
            peers: Mutex::default(),
            sockets: Mutex::default(),
        };
        for url in &target.url {
            let Me { machine, .. } = recorder.reviewer.http.get(url, "me").await?;
            recorder.meet(url, &machine);
        }
        Ok(recorder)
    }
}

async fn hire(target: &Target, http: &Http, name: &str, kind: AuthorKind) -> Result<Client> {
    let (maker, name) = (target.clone(), name.to_owned());
    let token = tokio::task::spawn_blocking(move || match kind {
        AuthorKind::Admin => maker.token_of_kind(&name, "admin"),
        _ => maker.token_for(&name, kind),
    });
    let token = token.await??;
    let http = http.with_token(token.clone());
    Ok(Client { author: http.get::<Me>(target.any_url(), "me").await?.author, kind, token, http })
}

async fn work_through_documents(recorder: Arc<Recorder>, heavy: bool) {
    let most_writes = if heavy { WRITES_PER_HEAVY_DOCUMENT } else { WRITES_PER_DOCUMENT };
    let one_of = |clients: &[Client]| fastrand::choice(clients).expect("there are clients").clone();
    while let Some(desk) = Desk::create(&recorder, FIRST_MARKS, most_writes).await {
        desk.enter(desk.first_text.clone(), 0);
        let mut tasks = JoinSet::new();
        for _ in 0..2 {
            tasks.spawn(write::as_agent(desk.clone(), one_of(&recorder.agents)));
            tasks.spawn(write::as_person(desk.clone(), one_of(&recorder.people)));
        }
        tasks.spawn(pipeline::as_agent(desk.clone(), one_of(&recorder.agents)));
        for place in 0..if heavy { 3 } else { 0 } {
            tasks.spawn(churn::at_replica(desk.clone(), one_of(&recorder.people), place));
        }
        let watchers = if fastrand::u8(..12) == 0 { WATCHERS_IN_A_CROWD } else { WATCHERS };
        let watchers: JoinSet<_> = (0..watchers).map(|_| watch::follow(desk.clone())).collect();
        while !desk.is_over() {
            desk.read(&recorder.reviewer, &desk.replica(), None).await;
            sleep_ms(300).await;
        }
        tasks.join_all().await;
        // A watched document stays in memory, and some should leave it.
        let kept = if recorder.stopped() || fastrand::bool() { WATCHERS } else { 0 };
        let open = watchers.join_all().await.into_iter().flatten().take(kept);
        recorder.sockets.lock().expect("no task panics").extend(open);
    }
}

/// Reads documents that nobody writes in any more, which only anti-entropy and repair can bring up to date.
async fn audit(recorder: Arc<Recorder>) {
    while !recorder.stopped() {
        if let Some(desk) = fastrand::choice(recorder.short_desks()) {
            desk.read(&recorder.reviewer, &desk.peer(), None).await;
        }
        sleep_ms(250).await;
    }
}

/// Reads from a peer the moment that it is back. It has caught up a few milliseconds later, whether it waits or not.
async fn await_returns(recorder: Arc<Recorder>, peer: String) {
    let (reviewer, mut was_up) = (&recorder.reviewer, true);
    while !recorder.stopped() {
        let is_up = reviewer.http.get::<Health>(&peer, "health").await.is_ok();
        if is_up && !was_up {
            let mut desks = recorder.short_desks();
            desks.retain(|desk| desk.is_held_by(&peer));
            let desks = fastrand::choose_multiple(desks, READS_AT_A_RETURN);
            let reads = join_all(desks.iter().map(|desk| desk.read(reviewer, &peer, None)));
            tokio::join!(join_all(desks.iter().map(|desk| prose::return_uninvited(desk, &peer))), reads);
        }
        was_up = is_up;
        sleep_ms(if is_up { 200 } else { 2 }).await;
    }
}

/// Reads records, and files of faults in the same form.
pub fn read(paths: &[PathBuf]) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for path in paths {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        for (number, line) in BufReader::new(file).lines().enumerate() {
            let event = serde_json::from_str(&line?);
            events.push(event.with_context(|| format!("{}, line {}", path.display(), number + 1))?);
        }
    }
    Ok(events)
}
