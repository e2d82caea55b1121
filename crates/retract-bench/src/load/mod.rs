//! The load generator. It is open loop: every request has a due time that no answer moves, and is timed from then.
//!
//! Each document belongs to one generator, so all its waits are read off one clock. Each author writes in a clause of
//! their own, so the generator knows the final text without merging anything. With real contracts a lawyer shares each
//! agent's clause, by a plan that needs no merging either.

mod agree;
mod author;
mod corpus;
mod engine;
mod firm;
mod plan;
mod prose;
mod results;
mod reviewer;
mod role;
mod script;
mod socket;
mod sweep;
mod visit;
mod waits;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use retract_api::{AuthorKind, ClusterStatus, Doc};
use retract_client::Client;

pub use agree::{AgreeOptions, agree};
pub use corpus::{CreateOptions, create};
pub use engine::{EngineOptions, engine};
pub use results::Results;
pub use sweep::{SweepOptions, sweep};
#[cfg(target_os = "linux")]
pub(crate) use {corpus::usual_replicas, firm::seating};

use crate::clock::{SECOND_US, micros, now_us, sleep_ms};
use crate::cluster::{Http, Target};
use corpus::{Corpus, Document};
use prose::Prose;
use results::Count;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    /// The file that `create` wrote on this machine.
    #[arg(long)]
    pub docs: PathBuf,
    /// Edits a second, over all generators.
    #[arg(long, default_value_t = 10_000.0)]
    pub rate: f64,
    /// Authors connected, over all generators. Seven in a hundred are agents.
    #[arg(long, default_value_t = 4_300)]
    pub authors: usize,
    /// The agents' share of the edits.
    #[arg(long, default_value_t = 0.3)]
    pub agent_share: f64,
    /// The edits in each run that an agent writes and a reviewer takes back.
    #[arg(long, default_value_t = 2_000)]
    pub run_edits: u32,
    /// With real contracts, how fast an agent streams a run. It rests between runs, to keep its share of the rate.
    #[arg(long, default_value_t = 340.0)]
    pub tokens_per_second: f64,
    /// With real contracts, the words of each run that a lawyer overwrites, as far as its clause has room.
    #[arg(long, default_value_t = 20)]
    pub corrections: u32,
    /// With real contracts, the share of reverts that are undone, and then done again.
    #[arg(long, default_value_t = 0.1)]
    pub undo_share: f64,
    /// Seconds that a person spends in one of the less busy documents before opening another.
    #[arg(long, default_value_t = 60.0)]
    pub stay: f64,
    /// Seconds to measure.
    #[arg(long, default_value_t = 60.0)]
    pub seconds: f64,
    /// Seconds over which the authors connect. They then type for as long again before measuring starts.
    #[arg(long, default_value_t = 5.0)]
    pub ramp: f64,
    /// When to begin, in seconds since 1970, so that several generators keep step.
    #[arg(long)]
    pub start_at: Option<f64>,
    // Tests a storm of reconnections: at 200 ms a full peer saw 6,719 against 194 (single runs). Off because real
    // clients back off. Set it to see how a peer copes with ones that do not. See journal/reconnect-storms.md.
    /// Makes authors rash: they move to another replica when an answer takes this long, and never back off. By default
    /// they move only from a silent peer, as `retract-client` decides.
    #[arg(long)]
    pub patience_ms: Option<u64>,
    // Tests edits on old bases. It gains no speed, and did no harm at 50,000 edits a second. Off so that agents wait
    // for answers, as they do over HTTP. Turn it on after a change to checkouts. See journal/pipelining.md.
    /// Agents send each token without waiting for the last one's answer, so their base grows old under load.
    #[arg(long)]
    pub pipeline: bool,
    // Shows what a second replica nearby gains: a median save of 18 ms against 94 (journal/figures/scale.md). Off because it says
    // nothing with one office. Turn it on with several. See journal/placement.md.
    /// Asks the cluster for its offices, and reports apart the saves at a replica whose office has another.
    #[arg(long)]
    pub offices: bool,
    // Spares a peer the step over what crossed each key. Off because the editor asks for that. Turn it on to run the
    // realistic load on a release that has no exact answers. See journal/honest-load.md.
    /// With real contracts, people do not ask for exact answers.
    #[arg(long)]
    pub inexact: bool,
    // Times a revert as releases without `skip_report` were timed. Off because that hides when it was saved. Turn it on to
    // compare with those. See journal/quick-reverts.md.
    /// Reviewers get each revert's report with its receipt, so both of its waits include that.
    #[arg(long)]
    pub one_call: bool,
    /// Where to write the histograms, for `merge`.
    #[arg(long)]
    pub out: Option<PathBuf>,
}

/// What all tasks of one generator share.
struct Bench {
    options: Options,
    /// For reading one replica and no other.
    http: Http,
    reviewer: Client,
    /// Apart from that, since a live socket would use up its kept connections.
    live: Client,
    prose: Arc<Prose>,
    /// By peer's URL. Empty without `--offices`.
    offices: HashMap<String, String>,
    typing_from_us: u64,
    until_us: u64,
    results: Mutex<Results>,
}

impl Bench {
    fn results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().expect("no task panics")
    }
}

pub async fn run(options: Options) -> Result<Results> {
    ensure!(
        options.rate > 0.0 && options.stay > 0.0 && options.run_edits > 0 && options.tokens_per_second > 0.0,
        "the rates must be above 0"
    );
    ensure!(0.0 < options.agent_share && options.agent_share < 1.0, "--agent-share must be between 0 and 1");
    let corpus = Corpus::read(&options.docs)?;
    let token = options.target.token_for(&format!("reviewer-{}", corpus.shard), AuthorKind::Person)?;
    let (reviewer, live) = (Client::new(&options.target.url, &token)?, Client::new(&options.target.url, "")?);
    let (http, prose) =
        (Http::new(options.target.tls()?, token, Duration::from_secs(10))?, Arc::new(corpus.prose.clone()));
    let mut offices = HashMap::new();
    if options.offices {
        let status: ClusterStatus = http.get(options.target.any_url(), "cluster").await?;
        offices.extend(status.peers.into_iter().map(|peer| (peer.url, peer.office)));
    }
    let firm = firm::Firm::new(&options, corpus)?;
    let begin_us = options.start_at.map_or_else(now_us, micros);
    ensure!(begin_us + SECOND_US > now_us(), "--start-at passed while the tokens were being made");
    let typing_from_us = begin_us + micros(options.ramp) + visit::LEAD_US;
    let from_us = typing_from_us + micros(options.ramp);
    let until_us = from_us + micros(options.seconds);
    let results = Mutex::new(Results::measuring(from_us, until_us));
    let bench = Arc::new(Bench { options, http, reviewer, live, prose, offices, typing_from_us, until_us, results });

    let documents = firm.work(&bench).await;
    stream::iter(documents).for_each_concurrent(16, |document| check_text(&bench, document)).await;
    let results = std::mem::take(&mut *bench.results());
    if let Some(path) = &bench.options.out {
        std::fs::write(path, serde_json::to_vec(&results)?)?;
    }
    Ok(results)
}

/// Compares every replica with what the authors wrote. Replicas that only agree with each other might all be wrong.
async fn check_text(bench: &Bench, document: Document) {
    let Some(expected) = &document.text else { return };
    let path = format!("docs/{}", document.id);
    let mut replicas = document.replicas.clone();
    for url in &document.replicas {
        if let Ok(doc) = bench.http.get::<Doc>(url, &format!("{path}?brief=true")).await {
            replicas = doc.replicas.into_iter().map(|replica| replica.url).collect();
            break;
        }
    }
    let deadline_us = now_us() + 5 * SECOND_US;
    let copies = loop {
        let copies = join_all(replicas.iter().map(|url| bench.http.get::<Doc>(url, &path))).await;
        if now_us() > deadline_us || copies.iter().all(|copy| copy.as_ref().is_ok_and(|doc| doc.text == *expected)) {
            break copies;
        }
        sleep_ms(500).await;
    };
    let agreed = |doc: &Doc| copies.iter().all(|copy| copy.as_ref().is_ok_and(|other| other.version == doc.version));
    let mut results = bench.results();
    for (url, copy) in replicas.iter().zip(&copies) {
        let (count, why) = match copy {
            Ok(doc) if doc.text == *expected => (Count::TextRight, None),
            Ok(doc) if agreed(doc) => (Count::TextWrong, Some(corpus::first_difference(expected, &doc.text))),
            Ok(doc) => (Count::TextBehind, Some(corpus::first_difference(expected, &doc.text))),
            Err(failure) => (Count::TextUnread, Some(failure.to_string())),
        };
        results.count(count);
        why.into_iter().for_each(|why| results.note(count, format!("{} on {url}: {why}", document.id)));
    }
}
