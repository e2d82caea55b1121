//! Who works where. The busiest 1% of the documents get half the edits from authors who stay; the other authors roam.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use retract_api::AuthorKind;
use tokio::task::JoinSet;

use super::corpus::{Corpus, Document, busy_count};
use super::results::Count;
use super::script::Script;
use super::visit::{LEAD_US, Seat, visit};
use super::{Bench, Options};
use crate::clock::{micros, sleep_until};

const AGENTS: f64 = 300.0 / 4_300.0;
const MOST_AUTHORS: usize = 100;
/// Zipf's exponent among the busy documents. With 600 of them, it gives the first 4% of all edits.
const SKEW: f64 = 0.82;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    pub kind: AuthorKind,
    /// Edits a second.
    pub rate: f64,
}

#[derive(Clone)]
struct Author {
    pace: Pace,
    token: Arc<str>,
    /// For an agent on real contracts, the token of the lawyer who corrects it.
    lawyer: Option<Arc<str>>,
}

impl Author {
    fn script(&self, options: &Options, progress: f64, from_us: u64) -> Script {
        match self.lawyer {
            Some(_) => Script::streaming(self.pace, options, progress, from_us),
            None => Script::new(self.pace, options.run_edits, progress, from_us),
        }
    }

    fn seat(&self, script: Script) -> Seat {
        Seat { token: self.token.clone(), lawyer: self.lawyer.clone(), script }
    }
}

pub(super) struct Firm {
    busy: Vec<(Document, Vec<Author>)>,
    roamers: Vec<Author>,
    idle: VecDeque<Document>,
}

/// The authors of each busy document by rank, and those who roam. Every generator works out the same.
pub(crate) fn seating(rate: f64, authors: usize, agent_share: f64, documents: usize) -> (Vec<Vec<Pace>>, Vec<Pace>) {
    let agents_among = |count: usize| (count as f64 * AGENTS).ceil();
    let agents = agents_among(authors);
    let mut staff = (0..authors).map(|index| match agents_among(index + 1) > agents_among(index) {
        true => Pace { kind: AuthorKind::Agent, rate: rate * agent_share / agents },
        false => Pace { kind: AuthorKind::Person, rate: rate * (1.0 - agent_share) / (authors as f64 - agents) },
    });
    let sum = |paces: &[Pace]| paces.iter().map(|pace| pace.rate).sum::<f64>();
    let scale = |paces: &mut [Pace], total: f64| {
        let factor = total / sum(paces);
        paces.iter_mut().for_each(|pace| pace.rate *= factor);
    };
    let weights: Vec<f64> = (1..=busy_count(documents)).map(|rank| (rank as f64).powf(-SKEW)).collect();
    let unit = rate / 2.0 / weights.iter().sum::<f64>();
    let (mut busy, mut wanted) = (Vec::new(), 0.0);
    for weight in weights {
        // What one document gets too much, the next gets less.
        wanted += weight * unit;
        let mut seats = Vec::new();
        while sum(&seats) < wanted
            && seats.len() < MOST_AUTHORS
            && let Some(pace) = staff.next()
        {
            seats.push(pace);
        }
        if seats.len() == MOST_AUTHORS {
            scale(&mut seats, wanted);
        }
        wanted -= sum(&seats);
        busy.push(seats);
    }
    let mut roamers: Vec<_> = staff.collect();
    scale(&mut roamers, rate / 2.0 + wanted);
    (busy, roamers)
}

impl Firm {
    pub fn new(options: &Options, corpus: Corpus) -> Result<Self> {
        let (seats, roamers) = seating(options.rate, options.authors, options.agent_share, corpus.count);
        let mut hired = 0;
        let mut hire = |&pace: &Pace| {
            hired += 1;
            let name = format!("{:?}-{}-{hired}", pace.kind, corpus.shard).to_lowercase();
            let has_lawyer = corpus.prose.is_real() && pace.kind == AuthorKind::Agent;
            let lawyer = has_lawyer.then(|| options.target.token_for(&format!("lawyer-of-{name}"), AuthorKind::Person));
            let (token, lawyer) = (options.target.token_for(&name, pace.kind)?.into(), lawyer.transpose()?);
            anyhow::Ok(Author { pace, token, lawyer: lawyer.map(Into::into) })
        };
        let roamers = roamers.iter().skip(corpus.shard).step_by(corpus.shards).map(&mut hire).collect::<Result<_>>()?;
        let mut firm = Self { busy: Vec::new(), roamers, idle: VecDeque::new() };
        for document in corpus.documents {
            match seats.get(document.rank).filter(|seats| !seats.is_empty()) {
                Some(seats) => firm.busy.push((document, seats.iter().map(&mut hire).collect::<Result<_>>()?)),
                None => firm.idle.push_back(document),
            }
        }
        fastrand::shuffle(firm.idle.make_contiguous());
        ensure!(firm.idle.len() >= 2 * firm.roamers.len(), "create at least as many documents as there are authors");
        Ok(firm)
    }

    /// Plays the whole load, and hands the documents back.
    pub async fn work(self, bench: &Arc<Bench>) -> Vec<Document> {
        let idle = Arc::new(Mutex::new(self.idle));
        let (mut stayers, mut roamers) = (JoinSet::new(), JoinSet::new());
        for (document, authors) in self.busy {
            let script = |author: &Author| author.script(&bench.options, fastrand::f64(), bench.typing_from_us);
            let seats = authors.iter().map(|it| it.seat(script(it).until(bench.until_us))).collect();
            stayers.spawn(visit(bench.clone(), document, seats, first_opening_us(bench)));
        }
        for author in self.roamers {
            roamers.spawn(roam(bench.clone(), author, idle.clone()));
        }
        roamers.join_all().await;
        let mut documents = stayers.join_all().await;
        documents.extend(idle.lock().expect("no task panics").drain(..));
        documents
    }
}

fn first_opening_us(bench: &Bench) -> u64 {
    bench.typing_from_us - LEAD_US - micros(bench.options.ramp * fastrand::f64())
}

/// A person stays for a while, and an agent for one run. The next document is opened on time however the last fares.
async fn roam(bench: Arc<Bench>, author: Author, idle: Arc<Mutex<VecDeque<Document>>>) {
    let mut visits = JoinSet::new();
    let (mut opens_us, mut from_us, mut progress) = (first_opening_us(&bench), bench.typing_from_us, fastrand::f64());
    while from_us < bench.until_us {
        let script = author.script(&bench.options, progress, from_us);
        let until_us = script.run_ends_us().unwrap_or(from_us + micros(bench.options.stay * (1.0 - progress)));
        let seat = author.seat(script.until(until_us.min(bench.until_us)));
        sleep_until(opens_us).await;
        let (bench, idle) = (bench.clone(), idle.clone());
        visits.spawn(async move {
            let Some(document) = idle.lock().expect("no task panics").pop_front() else {
                let mut results = bench.results();
                results.count(Count::VisitFailed);
                return results.fail_all(seat.script);
            };
            let document = visit(bench, document, vec![seat], opens_us).await;
            idle.lock().expect("no task panics").push_back(document);
        });
        (opens_us, from_us, progress) = (until_us - LEAD_US, until_us, 0.0);
    }
    visits.join_all().await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_whole_firm_is_seated_as_the_targets_describe() {
        let (busy, roamers) = seating(50_000.0, 4_300, 0.3, 60_000);
        let all: Vec<_> = busy.iter().flatten().chain(&roamers).collect();
        assert_eq!((all.len(), all.iter().filter(|pace| pace.kind == AuthorKind::Agent).count()), (4_300, 300));
        assert_eq!(all.iter().map(|pace| pace.rate).sum::<f64>().round(), 50_000.0);
        assert_eq!((busy.len(), busy[0].len()), (600, 100));
        assert!((1_950.0..2_050.0).contains(&busy[0].iter().map(|pace| pace.rate).sum::<f64>()));
        assert!((25_000.0..25_050.0).contains(&busy.iter().flatten().map(|pace| pace.rate).sum::<f64>()));
    }
}
