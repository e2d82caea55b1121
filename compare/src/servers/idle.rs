//! What a peer costs when it holds many documents and nobody uses them, and how soon it is back after a stop.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use retract_client::{Client, api};

use super::launch::runtime_beside;
use super::trio::{self, PEERS, Trio};
use crate::cells::{Samples, print_header, print_row};
use crate::workload::{Recordings, splices, text_of};

const WATCH: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trio: trio::Options,
    /// A row for each of these numbers of documents, all of which every peer holds.
    #[arg(long, value_delimiter = ',', default_value = "0,20000")]
    documents: Vec<usize>,
    /// The size of each.
    #[arg(long, default_value_t = 50_000)]
    chars: usize,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

const FIGURES: [&str; 6] = [
    "Ready after a kill, ms",
    "Ready after a stop, ms",
    "Memory, MB",
    "Idle CPU, % of a core",
    "Idle bytes sent a second",
    "Memory after the import, never restarted, MB",
];

pub fn run(options: &Options) -> Result<()> {
    let prose = text_of(&splices(Recordings::read(&options.trio.recordings)?.recent()?, 0));
    let text: String = prose.chars().cycle().take(options.chars).collect();
    let runtime = runtime_beside(options.trio.core..options.trio.core + PEERS)?;
    print_header(&[&["Documents"][..], &FIGURES].concat().into_iter().map(String::from).collect::<Vec<_>>());
    for &documents in &options.documents {
        let samples = runtime.block_on(measure(options, documents, &text))?;
        print_row([documents.to_string()].into_iter().chain(FIGURES.map(|figure| samples.cell(figure))));
    }
    Ok(())
}

async fn measure(options: &Options, documents: usize, text: &str) -> Result<Samples> {
    let mut trio = Trio::new(&options.trio)?;
    trio.start_all().await?;
    let ids = create(&trio, documents, text).await?;
    let mut samples = Samples::default();
    // The import is over once its log has been compacted and its documents have left memory.
    let written = || (0..PEERS).map(|peer| bytes_written(&trio.process(peer))).sum::<Result<f64>>();
    let mut before = 0.0;
    while written()? - before > 1e5 {
        before = written()?;
        tokio::time::sleep(WATCH / 2).await;
    }
    tokio::time::sleep(3 * WATCH).await;
    (0..PEERS).try_for_each(|peer| resident_mb(&trio.process(peer)).map(|mb| samples.add(FIGURES[5], mb)))?;
    for peer in (0..PEERS).cycle().take(options.repeats) {
        for (figure, kill) in [(FIGURES[0], true), (FIGURES[1], false)] {
            trio.stop(peer, kill);
            samples.add(figure, trio.start(peer).await?.as_secs_f64() * 1e3);
            tokio::time::sleep(WATCH / 2).await;
        }
        let process = trio.process(peer);
        let before = (cpu_seconds(&process)?, bytes_written(&process)?);
        tokio::time::sleep(WATCH).await;
        samples.add(FIGURES[2], resident_mb(&process)?);
        samples.add(FIGURES[3], (cpu_seconds(&process)? - before.0) / WATCH.as_secs_f64() * 100.0);
        samples.add(FIGURES[4], (bytes_written(&process)? - before.1) / WATCH.as_secs_f64());
    }
    for peer in 0..PEERS {
        let reader = trio.client(peer, "reader")?;
        for (number, id) in ids.iter().enumerate().step_by(97) {
            ensure!(reader.doc(id).read().await?.text == format!("{number}\n{text}"), "{id} has the wrong text");
        }
    }
    Ok(samples)
}

async fn create(trio: &Trio<'_>, documents: usize, text: &str) -> Result<Vec<String>> {
    let clerks = (0..4 * PEERS).map(|clerk| trio.client(clerk % PEERS, &format!("clerk {clerk}")));
    let clerks: Vec<Client> = clerks.collect::<Result<_>>()?;
    let create = async |number: usize| {
        let (title, text) = (format!("Contract {number}"), format!("{number}\n{text}"));
        let (_, created) =
            clerks[number % clerks.len()].create(api::CreateDoc { title, text, ..Default::default() }).await?;
        ensure!(created.saved, "document {number} was not saved");
        Ok(created.id)
    };
    stream::iter(0..documents).map(create).buffered(clerks.len()).try_collect().await
}

/// The number after `label` in one of a process's files.
fn field(file: &Path, label: &str) -> Result<f64> {
    let text = std::fs::read_to_string(file)?;
    let value = text.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(value.with_context(|| format!("{} has no {label}", file.display()))?.parse()?)
}

fn resident_mb(process: &Path) -> Result<f64> {
    Ok(field(&process.join("status"), "VmRSS:")? * 1024.0 / 1e6)
}

/// To sockets and to files.
fn bytes_written(process: &Path) -> Result<f64> {
    field(&process.join("io"), "wchar:")
}

fn cpu_seconds(process: &Path) -> Result<f64> {
    process.join("task").read_dir()?.map(|thread| Ok(field(&thread?.path().join("schedstat"), "")? / 1e9)).sum()
}
