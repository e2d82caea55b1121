//! The firm's documents: their text, their creation, and the file that lists them.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_api::{AuthorKind, Doc, DocCreated, EditReply, RevertReply, RunClosed, RunOpened};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::prose::Prose;
use super::script::Pen;
use crate::clock::{now_us, sleep_ms};
use crate::cluster::{Http, Target};

/// Starts each clause's heading. Nobody types it or edits a heading, so clauses can always be found again.
const HEADING: &str = "\n## ";
/// One clause in this many is long, and is for an agent.
pub(super) const CLAUSES_PER_PART: usize = 8;
const LONG_CLAUSE: usize = 4_000;
const SHORT_CLAUSE: usize = 250;
const PART_CHARS: f64 = (LONG_CLAUSE + (CLAUSES_PER_PART - 1) * SHORT_CLAUSE) as f64;
const LONGEST_CHARS: f64 = 1e6;
/// Room for the 100 authors of the busiest document.
const BUSY_PARTS: usize = 15;
const HISTORY_RUN: u32 = 5_000;

/// A busy document's past is this many times as long as another's.
const BUSY_AGE: u32 = 40;
const PAST_RUN: u32 = 1_000;
const PAST_AUTHORS: usize = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct CreateOptions {
    #[command(flatten)]
    pub target: Target,
    /// Contracts in Markdown or plain text. The documents are made of these, and `load` is then the realistic one. With
    /// none, both are made of a few words at random.
    pub contracts: Vec<PathBuf>,
    /// With contracts, the edits in each document's past. Half are an agent's, and are reverted. Busy ones get 40 times
    /// as many.
    #[arg(long, default_value_t = 500, requires = "contracts")]
    pub age: u32,
    /// The file in which to list this generator's documents.
    #[arg(long)]
    pub docs: PathBuf,
    /// Documents over all generators.
    #[arg(long, default_value_t = 60_000)]
    pub count: usize,
    /// Their mean length in characters.
    #[arg(long, default_value_t = 50_000.0)]
    pub mean_chars: f64,
    /// Replicas of each. By default 80% have 3, 15% have 5 and 5% have 7.
    #[arg(long)]
    pub replicas: Option<u8>,
    /// Keystrokes to type into the busiest document beforehand.
    #[arg(long, default_value_t = 0)]
    pub history: u32,
    /// This generator's number, from 0.
    #[arg(long, default_value_t = 0)]
    pub shard: usize,
    /// How many generators there are.
    #[arg(long, default_value_t = 1)]
    pub shards: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Corpus {
    /// Over all generators.
    pub count: usize,
    pub shard: usize,
    pub shards: usize,
    pub documents: Vec<Document>,
    #[serde(default)]
    pub prose: Prose,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Document {
    /// 0 for the busiest.
    pub rank: usize,
    pub id: String,
    pub replicas: Vec<String>,
    /// What the text must be, from the first visit until an edit fails.
    #[serde(skip)]
    pub text: Option<String>,
    /// An edit has failed, and may turn up at any time. The text then cannot be foretold by a later visit either.
    #[serde(skip)]
    pub in_doubt: bool,
}

impl Corpus {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}; run `create`", path.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }
}

/// The busiest 1% of the documents.
pub(super) fn busy_count(count: usize) -> usize {
    count.div_ceil(100)
}

pub(crate) fn usual_replicas(rng: &mut Rng) -> u8 {
    match rng.u8(..100) {
        0..80 => 3,
        80..95 => 5,
        _ => 7,
    }
}

pub async fn create(options: CreateOptions) -> Result<()> {
    let CreateOptions { count, shard, shards, .. } = options;
    ensure!(shard < shards, "--shard counts from 0 and must be below --shards");
    let prose = Arc::new(Prose::read(&options.contracts)?);
    let http = options.target.http(&format!("import-{shard}"), AuthorKind::Person, Duration::from_secs(20))?;
    let began_us = now_us();
    let creations =
        stream::iter((shard..count).step_by(shards)).map(|rank| create_one(&options, &http, &prose, rank, began_us));
    let documents: Vec<Document> = creations.buffer_unordered(32).try_collect().await?;
    if prose.is_real() {
        grow_old(&options, &http, &prose, &documents).await?;
    }
    if let Some(busiest) = documents.iter().find(|document| document.rank == 0) {
        for _ in 0..options.history.div_ceil(HISTORY_RUN) {
            write_run(&http, &prose, busiest, AuthorKind::Person, HISTORY_RUN).await?;
        }
    }
    println!("created {} documents in {} ms", documents.len(), (now_us() - began_us) / 1000);
    Ok(std::fs::write(
        &options.docs,
        serde_json::to_vec(&Corpus { count, shard, shards, documents, prose: Prose::clone(&prose) })?,
    )?)
}

async fn create_one(options: &CreateOptions, http: &Http, prose: &Prose, rank: usize, batch: u64) -> Result<Document> {
    let mut rng = Rng::with_seed(rank as u64);
    // Log-normal with a spread of 1, by Box and Muller's method.
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    let chars = (options.mean_chars * (normal - 0.5).exp()).min(LONGEST_CHARS);
    let parts = if rank < busy_count(options.count) { BUSY_PARTS } else { (chars / PART_CHARS).round() as usize };
    let replicas = options.replicas.unwrap_or(usual_replicas(&mut rng));
    let (text, key) = (contract(parts.max(1), prose, &mut rng), format!("{batch}-{rank}"));
    let request = json!({"title": format!("Contract {rank}"), "text": text, "replicas": replicas, "key": key});
    let mut why = String::new();
    for _ in 0..20 {
        match http.post::<DocCreated>(options.target.any_url(), "docs", &request).await {
            Ok(DocCreated { id, saved: true, replicas, .. }) => {
                let replicas = replicas.into_iter().map(|replica| replica.url).collect();
                return Ok(Document { rank, id, replicas, text: None, in_doubt: false });
            }
            Ok(_) => why = "it was not saved".into(),
            Err(failure) => why = failure.to_string(),
        }
        sleep_ms(500).await;
    }
    bail!("cannot create document {rank}: {why}")
}

/// Gives each document a past of people's typing, and of agents' runs that were taken back.
async fn grow_old(options: &CreateOptions, http: &Http, prose: &Arc<Prose>, documents: &[Document]) -> Result<()> {
    // Authors of their own, since a peer limits the rate of each.
    let hire = |kind: AuthorKind, index: usize| {
        let token = options.target.token_for(&format!("past-{kind:?}-{}-{index}", options.shard), kind)?;
        anyhow::Ok(http.with_token(token).obeying_rate_limits())
    };
    let staff = (0..PAST_AUTHORS).map(|index| Ok([hire(AuthorKind::Person, index)?, hire(AuthorKind::Agent, index)?]));
    let staff: &Vec<[Http; 2]> = &staff.collect::<Result<_>>()?;
    let age = async |document: &Document| {
        let [person, agent] = &staff[document.rank / options.shards % PAST_AUTHORS];
        let edits = options.age * if document.rank < busy_count(options.count) { BUSY_AGE } else { 1 };
        let runs = edits.div_ceil(2 * PAST_RUN);
        for _ in 0..runs {
            let edits = edits.div_ceil(2 * runs);
            let (_, run) = write_run(agent, prose, document, AuthorKind::Agent, edits).await?;
            let (url, path) = (&document.replicas[0], format!("docs/{}/reverts", document.id));
            ensure!(
                person.post::<RevertReply>(url, &path, &json!({"run": run})).await?.saved,
                "a revert was not saved"
            );
            write_run(person, prose, document, AuthorKind::Person, edits).await?;
        }
        Ok(())
    };
    stream::iter(documents.iter().map(age).collect::<Vec<_>>()).buffer_unordered(PAST_AUTHORS).try_collect().await
}

/// Writes a whole run into some clause with one request. Returns the text from before, and the run.
pub(super) async fn write_run(
    http: &Http,
    prose: &Arc<Prose>,
    document: &Document,
    kind: AuthorKind,
    edits: u32,
) -> Result<(String, String)> {
    let (url, path) = (&document.replicas[0], format!("docs/{}", document.id));
    let Doc { text, version, .. } = http.get(url, &path).await?;
    let clause = fastrand::choice(clauses(&text)).context("the document has no clauses")?;
    let splices =
        Pen::new(&text[clause.clone()], prose.clone()).edits(kind, edits as usize, offsets(&text, clause).start);
    let RunOpened { run, .. } = http.post(url, &format!("{path}/runs"), &json!({"label": "load"})).await?;
    let request = json!({"run": run, "base": version, "edits": splices});
    ensure!(http.post::<EditReply>(url, &format!("{path}/edits"), &request).await?.saved, "a run was not saved");
    http.post::<RunClosed>(url, &format!("{path}/runs/{run}/close"), &json!({})).await?;
    Ok((text, run))
}

pub(super) fn contract(parts: usize, prose: &Prose, rng: &mut Rng) -> String {
    let (mut text, mut place) = (String::from("# Agreement\n"), prose.anywhere(rng));
    for clause in 0..parts * CLAUSES_PER_PART {
        text += &format!("{HEADING}{}\n", clause + 1);
        let end = text.len() + if clause.is_multiple_of(CLAUSES_PER_PART) { LONG_CLAUSE } else { SHORT_CLAUSE };
        while text.len() < end {
            text += prose.piece(&mut place, rng);
        }
    }
    text
}

/// The bytes of each clause's body.
pub(super) fn clauses(text: &str) -> Vec<Range<usize>> {
    let headings: Vec<usize> = text.match_indices('#').map(|(at, _)| at.saturating_sub(1)).collect();
    let headings: Vec<usize> =
        headings.into_iter().filter(|&at| text.as_bytes()[at..].starts_with(HEADING.as_bytes())).collect();
    let ends = headings.iter().skip(1).copied().chain([text.len()]);
    let body = |(&at, end): (&usize, usize)| text[at + 1..end].find('\n').map_or(end, |line| at + line + 2)..end;
    headings.iter().zip(ends).map(body).collect()
}

/// Some bytes of a text, as the API counts.
pub(super) fn offsets(text: &str, bytes: Range<usize>) -> Range<usize> {
    let start = text[..bytes.start].chars().count();
    start..start + text[bytes].chars().count()
}

pub(super) fn first_difference(expected: &str, found: &str) -> String {
    let at = expected.chars().zip(found.chars()).take_while(|(a, b)| a == b).count();
    let near = |text: &str| text.chars().skip(at.saturating_sub(20)).take(60).collect::<String>();
    format!("at {at}, expected {:?} and found {:?}", near(expected), near(found))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clauses_are_found_without_their_headings_even_when_empty() {
        let text = "# Agreement\n\n## 1\none two \n## 2\n\n## 3\nthree";
        assert_eq!(clauses(text).into_iter().map(|body| &text[body]).collect::<Vec<_>>(), ["one two ", "", "three"]);
        assert_eq!(clauses(&contract(3, &Prose::default(), &mut Rng::with_seed(1))).len(), 3 * CLAUSES_PER_PART);
    }
}
