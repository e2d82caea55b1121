//! Offers a cluster more than it can carry, and counts what it still does for agents, people and reviewers.
//!
//! Requests come at the given rates, unless their agent has too many open. Each writes a word of its own, so the texts show
//! afterwards whether every saved one is there once and no refused one is.

mod people;
mod tally;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{try_join, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_api::{AuthorKind, Doc, DocCreated, Edit, EditReply, EditRequest, Quote, RunOpened};
use retract_client::Client;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use self::tally::{Fate, Tally};
use crate::clock::{SECOND_US, micros, now_us, sleep_ms, sleep_until};
use crate::cluster::{Failure, Http, Target};

const CLAUSE: &str =
    "The Supplier shall deliver the goods on time, and the Buyer shall pay for them in thirty days.\n\n";
/// A rude client hangs up on a try after the first, and begins no other once the second has passed.
const TRY_TIMEOUT: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(1);
/// Each needs a connection, and a process has only so many descriptors.
const MOST_OPEN: usize = 24;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    /// The phases, each as agents' requests a second and its seconds: 300x5,4000x10,300x5.
    #[arg(long, required = true, value_delimiter = ',', value_parser = phase)]
    pub phases: Vec<(u32, usize)>,
    #[arg(long, value_enum, default_value_t = Form::Quotes)]
    pub form: Form,
    #[arg(long, value_enum, default_value_t = Manners::Rude)]
    pub manners: Manners,
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    pub agents: u32,
    /// Each types five keys a second on a live socket.
    #[arg(long, default_value_t = 30)]
    pub people: usize,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub documents: u32,
    #[arg(long, default_value_t = 50)]
    pub kilobytes: usize,
}

fn phase(text: &str) -> Result<(u32, usize), &'static str> {
    let parse = |(rate, seconds): (&str, &str)| rate.parse().ok().zip(seconds.parse().ok().filter(|it| *it > 0));
    text.split_once('x').and_then(parse).ok_or("a phase looks like 4000x10")
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Form {
    /// A quote with a key, which needs workers and the holders' agreement.
    Quotes,
    /// A read of the whole text, which needs only the event loop.
    Reads,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Manners {
    /// Tries again at once, on the next peer, after a refusal or a second's silence.
    Rude,
    /// The Rust client, whose calls count as one try each.
    Shipped,
}

struct Agent {
    name: String,
    http: Http,
    client: Client,
    doc: String,
    run: String,
    open: Semaphore,
}

struct Trial {
    options: Options,
    tally: Mutex<Tally>,
    ends_us: u64,
}

pub async fn run(options: Options) -> Result<()> {
    let Options { target, phases, .. } = &options;
    let clerk = target.http("clerk", AuthorKind::Person, Duration::from_secs(30))?.obeying_rate_limits();
    let (docs, agents) = prepare(&options, &clerk).await?;
    let seconds: usize = phases.iter().map(|(_, seconds)| seconds).sum();
    let runs = people::write_runs(target, &clerk, seconds).await?;
    // People have a thread of their own, so that their waits are the peers' and not the flood's.
    let desks = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (desks, reviewer) =
        (&*Box::leak(Box::new(desks)), target.http("clerk", AuthorKind::Person, Duration::from_secs(60))?);
    let seats =
        (0..options.people).map(|it| desks.spawn(people::seat(target.clone(), it, docs[it % docs.len()].clone())));
    let typists: Vec<_> = try_join_all(seats).await?.into_iter().collect::<Result<_>>()?;
    sleep_ms(1_000).await;

    let began_us = now_us();
    let tally = Mutex::new(Tally::new(began_us, seconds));
    let trial = Arc::new(Trial { options: options.clone(), tally, ends_us: began_us + seconds as u64 * SECOND_US });
    let people = try_join(
        try_join_all(typists.into_iter().map(|typist| desks.spawn(people::type_keys(trial.clone(), typist)))),
        desks.spawn(people::revert_runs(trial.clone(), reviewer, runs)),
    );
    let (mut requests, mut phase_us, mut word) = (JoinSet::new(), began_us, 0);
    for &(rate, seconds) in phases {
        let mut due_us = phase_us;
        phase_us += seconds as u64 * SECOND_US;
        while due_us < phase_us {
            if due_us > now_us() {
                sleep_until(due_us).await;
            }
            word += 1;
            requests.spawn(request(trial.clone(), agents[fastrand::usize(..agents.len())].clone(), word));
            while requests.try_join_next().transpose()?.transpose()?.is_some() {}
            due_us = due_us.saturating_add(micros(-(1.0 - fastrand::f64()).ln() / f64::from(rate)));
        }
    }
    requests.join_all().await.into_iter().collect::<Result<()>>()?;
    let (typed, reverted) = people.await?;
    trial.tally().print(phases);
    typed.into_iter().chain([reverted]).collect::<Result<()>>()?;
    check_texts(&trial, &clerk, &docs).await
}

impl Trial {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder of the lock panics")
    }
}

/// Makes the documents, with a clause and a run for each agent. A tenth of the documents get a third of the agents.
async fn prepare(options: &Options, clerk: &Http) -> Result<(Vec<String>, Vec<Arc<Agent>>)> {
    let (target, mut texts) = (&options.target, vec![String::new(); options.documents as usize]);
    let seats = Vec::from_iter((0..options.agents).map(|number| {
        let (name, doc) = (format!("agent{number}x"), (fastrand::f64().powi(2) * texts.len() as f64) as usize);
        texts[doc] += &format!("{CLAUSE}Drafted by {name} alone.\n\n");
        (name, doc)
    }));
    let create = async |text: String| {
        let text = text + &CLAUSE.repeat((options.kilobytes << 10) / CLAUSE.len());
        clerk.post::<DocCreated>(target.any_url(), "docs", &json!({"title": "Overload", "text": text})).await
    };
    let docs: Vec<DocCreated> = stream::iter(texts).map(create).buffered(4).try_collect().await?;
    let docs = Vec::from_iter(docs.into_iter().map(|it| it.id));
    let mut agents = Vec::new();
    for (name, doc) in seats {
        let token = target.token_for(&name, AuthorKind::Agent)?;
        let (http, doc) = (clerk.with_token(token.clone()), docs[doc].clone());
        let opened: RunOpened =
            http.post(target.any_url(), &format!("docs/{doc}/runs"), &json!({"label": name})).await?;
        let urls = target.url.iter().cycle().skip(agents.len()).take(target.url.len());
        let client = Client::new(urls, &token)?.patience(PATIENCE);
        let http = Http::new(target.tls()?, token, TRY_TIMEOUT)?;
        agents.push(Arc::new(Agent { name, http, client, doc, run: opened.run, open: Semaphore::new(MOST_OPEN) }));
    }
    Ok((docs, agents))
}

async fn request(trial: Arc<Trial>, agent: Arc<Agent>, word: u32) -> Result<()> {
    let Ok(_open) = agent.open.try_acquire() else { return Ok(()) };
    let Options { target, form, manners, .. } = &trial.options;
    let (due_us, mut fate) = (now_us(), Fate::Refused);
    for url in target.url.iter().cycle().skip(fastrand::usize(..target.url.len())) {
        let answer = match agent.try_once((*form, *manners), url, word, fate == Fate::Unknown).await {
            Ok(true) => Fate::Saved,
            Err(Failure::Refused(error)) => {
                ensure!(error.retry_after_ms.is_some(), "{}: {error}", agent.name);
                Fate::Refused
            }
            Ok(false) | Err(Failure::Unknown(_)) => Fate::Unknown,
        };
        trial.tally().count_try(answer);
        fate = fate.max(answer);
        if fate == Fate::Saved || matches!(manners, Manners::Shipped) || now_us() > due_us + PATIENCE.as_micros() as u64
        {
            break;
        }
    }
    trial.tally().fates.extend(matches!(form, Form::Quotes).then_some((word, fate)));
    Ok(())
}

impl Agent {
    /// False for a write that is not saved.
    async fn try_once(&self, how: (Form, Manners), url: &str, word: u32, is_resent: bool) -> Result<bool, Failure> {
        let Self { name, http, client, doc, run, .. } = self;
        let quote = Edit::Quote(Quote::new(name.clone(), format!("w{word} {name}")));
        let (run, key) = (Some(run.clone()), Some(word.to_string()));
        let edit = EditRequest { edits: vec![quote], run, key, ..EditRequest::default() };
        let failure = |error| match error {
            retract_client::Error::Peer(error) if error.code.status() < 500 => Failure::Refused(error),
            error => Failure::Unknown(error.to_string()),
        };
        match how {
            (Form::Quotes, Manners::Rude) => {
                let path = format!("docs/{doc}/edits?resent={is_resent}");
                http.post(url, &path, &edit).await.map(|reply: EditReply| reply.saved)
            }
            (Form::Quotes, Manners::Shipped) => client.doc(doc).edit(edit).await.map(|it| it.saved).map_err(failure),
            (Form::Reads, Manners::Rude) => http.get::<IgnoredAny>(url, &format!("docs/{doc}")).await.map(|_| true),
            (Form::Reads, Manners::Shipped) => client.doc(doc).read().await.map(|_| true).map_err(failure),
        }
    }
}

async fn check_texts(trial: &Trial, clerk: &Http, docs: &[String]) -> Result<()> {
    sleep_ms(1_000).await;
    for url in &trial.options.target.url {
        let mut shown = HashMap::<u32, usize>::new();
        for doc in docs {
            let text = clerk.get::<Doc>(url, &format!("docs/{doc}")).await?.text;
            let words = text.split_whitespace().filter_map(|word| word.strip_prefix('w')?.parse().ok());
            words.for_each(|word| *shown.entry(word).or_default() += 1);
        }
        for (word, fate) in &trial.tally().fates {
            let times = shown.get(word).copied().unwrap_or(0);
            let is_right =
                matches!((fate, times), (Fate::Refused | Fate::Unknown, 0) | (Fate::Saved | Fate::Unknown, 1));
            ensure!(is_right, "request {word} was {fate:?}, and shows {times} times on {url}");
        }
    }
    println!("every saved request shows once on every peer, and no refused one does");
    Ok(())
}
