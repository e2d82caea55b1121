//! Whether typing in the big document slows while a peer reverts, opens another such document, or compacts.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use retract_client::live::{ClientMessage, Hello, LiveEdit, Open, PeerMessage};
use retract_client::{Client, Doc, api};
use tokio::time::{Instant, sleep, sleep_until};

use super::launch::runtime_beside;
use super::percentile;
use super::trio::{self, PEERS, Trio};
use crate::cells::{Samples, print_header, print_row};
use crate::engines::Engine;
use crate::engines::retract::Retract;
use crate::workload::{Recordings, tangle};

/// Copies of the big document that stay on disk until each is opened once on each peer.
const COLD: u8 = 6;
const REVERTS: usize = 60;
const TYPING: Duration = Duration::from_secs(50);
const KEY_EVERY: Duration = Duration::from_micros(1_500);
/// A keystroke that is due this close to an event counts as typed during it.
const MARGIN: Duration = Duration::from_millis(5);

const CASES: [&str; 4] = ["Usual", "Revert or undo", "Cold open", "Compaction"];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trio: trio::Options,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

struct Big {
    saved: Vec<u8>,
    run: String,
    text: String,
}

type Spans = Vec<Range<Instant>>;

pub fn run(options: &Options) -> Result<()> {
    let recordings = Recordings::read(&options.trio.recordings)?;
    let (mut first, text) = recordings.history::<Retract>(3_000_000)?;
    let mut tangle = tangle::<Retract>(&recordings, &first.save(), &text)?;
    let run = tangle.run.expect("the agent wrote").to_string();
    let big = Big { saved: tangle.replicas[0].save(), run, text: tangle.text };
    let runtime = runtime_beside(options.trio.core..options.trio.core + PEERS)?;
    let mut rows = CASES.map(|_| Samples::default());
    for _ in 0..options.repeats {
        runtime.block_on(measure(options, &big, &mut rows))?;
    }
    let columns = ["Keystrokes", "p99, ms", "Times the usual", "Worst, ms", "The event itself, median ms"];
    print_header(&["During"].iter().chain(&columns).map(|name| name.to_string()).collect::<Vec<_>>());
    for (case, samples) in CASES.iter().zip(&rows) {
        let cell = |figure| samples.median(figure).map_or(String::new(), |_| samples.cell(figure));
        print_row([case.to_string()].into_iter().chain(["keys", "p99", "ratio", "worst", "event"].map(cell)));
    }
    Ok(())
}

fn doc(client: &Client, copy: u8) -> Doc {
    client.doc(format!("{copy:02x}").repeat(16))
}

/// Three peers that hold the copies, with none in memory.
async fn cold_trio<'a>(options: &'a Options, big: &Big) -> Result<Trio<'a>> {
    let mut trio = Trio::new(&options.trio)?;
    for peer in 0..PEERS {
        trio.store(peer, (0..=COLD).map(|copy| ([copy; 16], big.saved.clone())))?;
    }
    // The first start loads each copy to learn what it holds.
    trio.start_all().await?;
    for peer in 0..PEERS {
        let reader = trio.client(peer, "reader")?;
        try_join_all((0..=COLD).map(async |copy| doc(&reader, copy).brief().await)).await?;
    }
    (0..PEERS).for_each(|peer| trio.stop(peer, false));
    trio.start_all().await?;
    Ok(trio)
}

async fn measure(options: &Options, big: &Big, rows: &mut [Samples; 4]) -> Result<()> {
    let trio = cold_trio(options, big).await?;
    let reviewers: Vec<Client> = (0..PEERS).map(|peer| trio.client(peer, "reviewer")).collect::<Result<_>>()?;
    try_join_all(reviewers.iter().map(async |client| doc(client, 0).brief().await)).await?;
    let start = Instant::now() + Duration::from_secs(1);
    let keys = TYPING.div_duration_f64(KEY_EVERY) as usize;
    let typist =
        |peer| anyhow::Ok(tokio::spawn(type_keys(doc(&trio.client(peer, &format!("{peer}"))?, 0), peer, start, keys)));
    let typists: Vec<_> = (0..PEERS).map(typist).collect::<Result<_>>()?;
    let processes: Vec<_> = (0..PEERS).map(|peer| trio.process(peer)).collect();
    let working = std::thread::spawn(move || background_work(&processes, start + TYPING));

    sleep_until(start + Duration::from_secs(1)).await;
    let (reverts, opens) = (revert_and_undo(&reviewers, &big.run).await?, open_cold(&reviewers).await?);
    let arrivals = try_join_all(typists).await?.into_iter().collect::<Result<Vec<_>>>()?;
    let mut compactions = working.join().expect("it does not panic");
    compactions
        .retain(|span| span.start > start && !opens.iter().any(|open| open.start < span.end && span.start < open.end));
    for client in &reviewers {
        ensure!(doc(client, 0).read().await?.text == " ".repeat(PEERS * keys) + big.text.as_str(), "the text is wrong");
    }

    let events = [Vec::new(), reverts, opens, compactions];
    let mut waits = CASES.map(|_| Vec::new());
    for (typist, key) in (0..PEERS).flat_map(|typist| (0..keys).map(move |key| (typist, key))) {
        let due = due(start, typist, key);
        let during = |spans: &Spans| spans.iter().any(|span| (span.start - MARGIN..span.end + MARGIN).contains(&due));
        let everywhere = arrivals.iter().map(|seen| seen[typist][key]).max().expect("there are peers");
        waits[events.iter().rposition(during).unwrap_or(0)].push(everywhere - due);
    }
    tabulate(waits, &events, rows);
    Ok(())
}

fn tabulate(waits: [Vec<Duration>; 4], events: &[Spans; 4], rows: &mut [Samples; 4]) {
    let usual = percentile(&waits[0], 99).unwrap_or(f64::NAN);
    for ((waits, spans), row) in waits.iter().zip(events).zip(rows) {
        let (p99, lengths) =
            (percentile(waits, 99), spans.iter().map(|span| span.end - span.start).collect::<Vec<_>>());
        let figures = [
            ("keys", Some(waits.len() as f64)),
            ("p99", p99),
            ("ratio", p99.map(|p99| p99 / usual)),
            ("worst", percentile(waits, 100)),
            ("event", percentile(&lengths, 50)),
        ];
        figures
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?)))
            .for_each(|(name, value)| row.add(name, value));
    }
}

async fn revert_and_undo(reviewers: &[Client], run: &str) -> Result<Spans> {
    let (mut spans, mut standing) = (Vec::new(), None::<String>);
    for client in reviewers.iter().cycle().take(2 * REVERTS) {
        let (doc, began) = (doc(client, 0), Instant::now());
        match standing.take() {
            Some(revert) => drop(doc.undo(&revert, Default::default()).await?),
            None => {
                standing = doc.revert(api::RevertRequest { run: Some(run.into()), ..Default::default() }).await?.revert
            }
        }
        spans.push(began..Instant::now());
        sleep(Duration::from_millis(80)).await;
    }
    Ok(spans)
}

async fn open_cold(reviewers: &[Client]) -> Result<Spans> {
    let mut spans = Vec::new();
    for (copy, client) in (1..=COLD).flat_map(|copy| reviewers.iter().map(move |client| (copy, client))) {
        let began = Instant::now();
        doc(client, copy).brief().await?;
        spans.push(began..Instant::now());
        sleep(Duration::from_millis(200)).await;
    }
    Ok(spans)
}

/// When any peer had a worker thread running. Asking the kernel, not the peers, leaves them undisturbed.
fn background_work(processes: &[PathBuf], until: Instant) -> Spans {
    let mut spans = Spans::new();
    while Instant::now() < until {
        let mut threads = processes.iter().flat_map(|process| process.join("task").read_dir()).flatten().flatten();
        let state = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        if threads.any(|thread| state(thread).contains("(worker) R")) {
            let now = Instant::now();
            match spans.last_mut() {
                Some(span) if now < span.end + 2 * MARGIN => span.end = now,
                _ => spans.push(now..now),
            }
        }
        std::thread::sleep(MARGIN / 2);
    }
    spans
}

fn due(start: Instant, typist: usize, key: usize) -> Instant {
    start + KEY_EVERY * (key * PEERS + typist) as u32 / PEERS as u32
}

/// Types spaces at the start of the text. Returns when each typist's keys showed here, or for its own, were saved.
async fn type_keys(doc: Doc, me: usize, start: Instant, keys: usize) -> Result<[Vec<Instant>; PEERS]> {
    let (welcome, mut sender, mut receiver) = doc.live(Hello::default()).await?;
    sender.send([&ClientMessage::Open(Open { n: 0, ..Default::default() })]).await?;
    let (mut version, mut pressed, mut arrivals) = (welcome.version, 0, <[Vec<Instant>; PEERS]>::default());
    while arrivals.iter().any(|times| times.len() < keys) {
        tokio::select! {
            () = sleep_until(due(start, me, pressed)), if pressed < keys => {
                let (base, splices) = (Some(version.clone()), vec![api::Splice { at: 0, delete: 0, insert: " ".into() }.into()]);
                let edit = LiveEdit { n: pressed as u64 + 1, run: None, base, merge: pressed > 0, splices, ..LiveEdit::default() };
                sender.send([&ClientMessage::Edit(edit)]).await?;
                pressed += 1;
            }
            message = receiver.next() => match message? {
                PeerMessage::Change(change) => {
                    let typist = change.author.parse().ok().filter(|&typist: &usize| typist != me);
                    if let Some(typist) = typist.filter(|_| !change.patches.is_empty()) {
                        arrivals[typist].push(Instant::now());
                    }
                    version = change.version;
                }
                PeerMessage::Saved(saved) => arrivals[me].resize(saved.n as usize, Instant::now()),
                PeerMessage::Error(failure) => bail!(failure.error),
                _ => {}
            },
        }
    }
    Ok(arrivals)
}
