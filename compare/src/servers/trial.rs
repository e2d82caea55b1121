//! Open-loop typing. Each keystroke is timed from when it was due until every other typist of its document has it
//! and, where the server tells, it is saved.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};

use super::usage::Usage;

const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Load {
    pub documents: usize,
    /// In each document.
    pub typists: usize,
    /// Keystrokes a second in all, shared among documents by Zipf's law.
    pub rate: f64,
    /// Typed but not measured, so that a JIT compiler and the allocators can settle.
    pub warm_up: Duration,
    pub time: Duration,
}

/// A server, as its clients see it.
pub trait Service: Send + Sync + 'static {
    type Link: Link;

    /// Makes a document of `typists` empty lines, and returns its name.
    fn create(&self, number: usize, typists: usize) -> impl Future<Output = Result<String>> + Send;
    /// Connects the typist who appends to this line.
    fn join(&self, document: &str, typist: usize, typists: usize) -> impl Future<Output = Result<Self::Link>> + Send;
    /// The text on every copy that the server has.
    fn texts(&self, document: &str) -> impl Future<Output = Result<Vec<String>>> + Send;
}

pub trait Link: Send + 'static {
    fn press(&mut self, key: char) -> impl Future<Output = Result<()>> + Send;
    /// Waits for a message, and raises each typist's count of keys that have arrived. For this link's own typist
    /// that is the keys which the server has confirmed or echoed. Safe to cancel.
    fn listen(&mut self, arrived: &mut [usize]) -> impl Future<Output = Result<()>> + Send;
}

fn key(typist: usize, index: usize) -> char {
    b"the buyer shall pay all fees "[(typist + index) % 29].into()
}

/// For each typist of a document, when each of their keys is due.
type Schedule = Vec<Vec<Duration>>;

fn schedules(load: Load) -> Vec<Arc<Schedule>> {
    let mut rng = fastrand::Rng::with_seed(1);
    let weights: f64 = (1..=load.documents).map(|rank| 1.0 / rank as f64).sum();
    let mut poisson = |rate: f64| {
        let times = std::iter::successors(Some(0.0), |time| Some(time - (1.0 - rng.f64()).ln() / rate));
        times.skip(1).map(Duration::from_secs_f64).take_while(|time| *time < load.warm_up + load.time).collect()
    };
    let each = |rank: usize| load.rate / weights / (rank * load.typists) as f64;
    (1..=load.documents).map(|rank| Arc::new((0..load.typists).map(|_| poisson(each(rank))).collect())).collect()
}

/// Types one typist's keys. Returns when each key of each typist arrived here, and the link, which stays open.
async fn type_keys<L: Link>(
    mut link: L,
    typist: usize,
    schedule: Arc<Schedule>,
    start: Instant,
    end: Instant,
) -> (Schedule, L) {
    let mut times: Schedule = schedule.iter().map(|keys| Vec::with_capacity(keys.len())).collect();
    let mut arrived = vec![0; schedule.len()];
    let (mut pressed, mut awaited) = (0, schedule.iter().map(Vec::len).sum::<usize>());
    let due = |pressed: usize| schedule[typist].get(pressed).map_or(end, |time| start + *time);
    let mut alarm = std::pin::pin!(sleep_until(due(0)));
    while awaited > 0 {
        let result = tokio::select! {
            () = &mut alarm => {
                if pressed == schedule[typist].len() || Instant::now() >= end {
                    break;
                }
                pressed += 1;
                alarm.as_mut().reset(due(pressed));
                tokio::time::timeout_at(end, link.press(key(typist, pressed - 1))).await.unwrap_or(Ok(()))
            }
            result = link.listen(&mut arrived) => result,
        };
        if let Err(error) = result {
            eprintln!("a typist gave up: {error:#}");
            break;
        }
        let now = start.elapsed();
        for (times, &count) in times.iter_mut().zip(&arrived).filter(|(times, count)| times.len() < **count) {
            awaited = awaited.saturating_sub(count - times.len());
            times.resize(count, now);
        }
    }
    (times, link)
}

/// The waits are in milliseconds, and infinite if any keystroke never arrived.
pub struct Outcome {
    pub median: f64,
    pub p99: f64,
    pub usage: Usage,
}

pub async fn trial(service: impl Service, load: Load) -> Result<Outcome> {
    let schedules = schedules(load);
    let mut documents = Vec::new();
    for number in 0..load.documents {
        let (name, mut links) = (service.create(number, load.typists).await?, Vec::new());
        for typist in 0..load.typists {
            links.push(service.join(&name, typist, load.typists).await?);
        }
        documents.push((name, links));
    }
    let start = Instant::now() + Duration::from_millis(200);
    let end = start + load.warm_up + load.time + GRACE;
    let mut tasks = Vec::new();
    for ((_, links), schedule) in documents.iter_mut().zip(&schedules) {
        let spawn = |(typist, link)| tokio::spawn(type_keys(link, typist, schedule.clone(), start, end));
        tasks.extend(links.drain(..).enumerate().map(spawn));
    }
    sleep_until(start + load.warm_up).await;
    let usage = Usage::until(start + load.warm_up + load.time).await?;
    let finished = futures_util::future::try_join_all(tasks).await?;

    let mut waits = Vec::new();
    for (schedule, seen) in schedules.iter().zip(finished.chunks(load.typists)) {
        for (typist, keys) in schedule.iter().enumerate() {
            if seen.iter().any(|(times, _)| times[typist].len() < keys.len()) {
                return Ok(Outcome { median: f64::INFINITY, p99: f64::INFINITY, usage });
            }
            let measured = keys.iter().enumerate().filter(|(_, due)| **due >= load.warm_up);
            waits.extend(measured.filter_map(|(index, due)| {
                seen.iter().map(|(times, _)| times[typist][index].saturating_sub(*due)).max()
            }));
        }
    }
    for ((name, _), schedule) in documents.iter().zip(&schedules) {
        let line = |(typist, keys): (usize, &Vec<Duration>)| {
            (0..keys.len()).map(move |index| key(typist, index)).chain(['\n'])
        };
        let wanted: String = schedule.iter().enumerate().flat_map(line).collect();
        ensure!(service.texts(name).await?.iter().all(|text| *text == wanted), "document {name} has the wrong text");
    }
    ensure!(!waits.is_empty(), "no keystroke was measured");
    waits.sort_unstable();
    let percentile = |percent: usize| waits[waits.len() * percent / 100].as_secs_f64() * 1e3;
    Ok(Outcome { median: percentile(50), p99: percentile(99), usage })
}
