//! How soon replicas agree after the hottest document was written on both sides of a partition, and how typing fares.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use retract_client::live::{ClientMessage, Hello, LiveEdit, PeerMessage};
use retract_client::{Client, Doc, api};
use retract_text::{AuthorKind, Document, Edit, Splice, Unit};
use retract_traffic::signature;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::launch::runtime_beside;
use super::percentile;
use super::trio::{self, PEERS, Trio};
use crate::cells::{Samples, print_header, print_row};
use crate::workload::{Recordings, splices, text_of};

const AUTHORS: usize = 100;
/// The first so many authors are with the peer that is cut off.
const CUT_OFF: usize = AUTHORS / 3;
/// So many people on each peer type on through the heal, 2,000 keys a second in all.
const TYPISTS: usize = 33;
const KEY_EVERY: Duration = Duration::from_millis(50);
const FIGURES: [&str; 5] =
    ["All replicas agree, s", "Echo p50, ms", "Echo p99, ms", "Worst, ms", "Typists who had to reconnect"];

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    trio: trio::Options,
    /// Written during the partition, on both sides together.
    #[arg(long, default_value_t = 1_200_000)]
    changes: usize,
    /// How many of its side's latest changes a writer has not seen. A change has about as many parents.
    #[arg(long, default_value_t = 6)]
    lag: usize,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

/// What the peers on one side of the partition hold.
struct Side {
    saved: Vec<u8>,
    version: String,
}

pub fn run(options: &Options) -> Result<()> {
    let recordings = Recordings::read(&options.trio.recordings)?;
    let keys = splices(&recordings.recent()?[..options.changes / AUTHORS], 0);
    let mut start = Document::new();
    start.create(&signature("clerk", AuthorKind::Person, 0), &"\n".repeat(AUTHORS), &[], None)?;
    let sides =
        [write(start.clone(), CUT_OFF..AUTHORS, &keys, options.lag)?, write(start, 0..CUT_OFF, &keys, options.lag)?];
    let text = format!("\n{}", text_of(&keys)).repeat(AUTHORS);
    let runtime = runtime_beside(options.trio.core..options.trio.core + PEERS)?;
    let mut samples = Samples::default();
    for _ in 0..options.repeats {
        runtime.block_on(measure(options, &sides, &text, &mut samples))?;
    }
    print_header(&[&["Changes"][..], &FIGURES].concat().into_iter().map(String::from).collect::<Vec<_>>());
    print_row([options.changes.to_string()].into_iter().chain(FIGURES.map(|figure| samples.cell(figure))));
    Ok(())
}

/// The authors take turns to type the keys, each on a line of their own.
fn write(mut document: Document, authors: std::ops::Range<usize>, keys: &[Splice], lag: usize) -> Result<Side> {
    let sign = |author| signature(&format!("author {author}"), AuthorKind::Person, author as u64 + 1);
    let open = |author| Ok(document.open_run(&sign(author), None)?.id.run);
    let runs = authors.clone().map(open).collect::<Result<Vec<_>>>()?;
    let mut lines = [1; AUTHORS];
    let mut views = VecDeque::from([(document.version(), lines)]);
    for key in keys {
        for (author, &run) in authors.clone().zip(&runs) {
            let (base, seen) = &views[0];
            let splices = [Splice { at: seen[..author].iter().sum::<usize>() + 1 + key.at, ..*key }];
            document.edit(&Edit {
                run,
                base: Some(base),
                steps: &splices.map(retract_text::Step::Typed),
                unit: Unit::Scalar,
                key: None,
            })?;
            lines[author] = lines[author] + key.insert.len() - key.delete;
            views.push_back((document.version(), lines));
            views.drain(..views.len().saturating_sub(lag + 1));
        }
    }
    Ok(Side { saved: document.save(), version: document.version().to_string() })
}

fn doc(client: &Client, after: Option<&str>) -> Doc {
    let read = api::Read { stale: true, after: after.map(Into::into), wait_ms: Some(60_000), ..Default::default() };
    client.doc("00".repeat(16)).reading(read)
}

async fn measure(options: &Options, [many, few]: &[Side; 2], text: &str, samples: &mut Samples) -> Result<()> {
    let mut trio = Trio::new(&options.trio)?;
    trio.start_all().await?;
    let (healed, done, mut typists) = (CancellationToken::new(), CancellationToken::new(), Vec::new());
    (0..PEERS).for_each(|peer| trio.stop(peer, false));
    // The last peer starts alone, and is frozen while the others start.
    for (peer, side) in [(2, few), (0, many), (1, many)] {
        trio.store(peer, [([0; 16], side.saved.clone())])?;
        trio.spawn(peer)?;
        for number in 0..TYPISTS {
            let typist = Typist::join(doc(&trio.client(peer, &format!("typist {peer}.{number}"))?, None)).await?;
            let delay = KEY_EVERY * number as u32 / TYPISTS as u32;
            typists.push(tokio::spawn(typist.type_keys(healed.clone(), delay, done.clone())));
        }
        if peer == 2 {
            trio.signal(peer, "STOP")?;
        }
    }
    let readers: Vec<Client> = (0..PEERS).map(|peer| trio.client(peer, "reader")).collect::<Result<_>>()?;
    sleep(Duration::from_secs(1)).await;

    let began = Instant::now();
    trio.signal(2, "CONT")?;
    healed.cancel();
    let holds = async |(reader, side): (&Client, &Side)| doc(reader, Some(&side.version)).brief().await;
    try_join_all(readers.iter().zip([few, few, many]).map(holds)).await?;
    samples.add(FIGURES[0], began.elapsed().as_secs_f64());
    // The keys in flight at that moment are the hard ones.
    sleep(Duration::from_secs(1)).await;
    done.cancel();

    let typists = try_join_all(typists).await?.into_iter().collect::<Result<Vec<_>>>()?;
    let echoes: Vec<Duration> = typists.iter().flat_map(|typist| typist.echoes.clone()).collect();
    for (figure, percent) in [(FIGURES[1], 50), (FIGURES[2], 99), (FIGURES[3], 100)] {
        samples.add(figure, percentile(&echoes, percent).unwrap_or(f64::NAN));
    }
    samples.add(FIGURES[4], typists.iter().filter(|typist| typist.reconnected).count() as f64);
    for reader in &readers {
        try_join_all(typists.iter().map(async |typist| doc(reader, Some(&typist.version)).brief().await)).await?;
        ensure!(doc(reader, None).read().await?.text == " ".repeat(echoes.len()) + text, "the text is wrong");
    }
    Ok(())
}

/// Types spaces at the start of the text, each once the one before has come back from its peer.
struct Typist {
    doc: Doc,
    run: String,
    version: String,
    socket: (retract_client::live::Sender, retract_client::live::Receiver),
    echoes: Vec<Duration>,
    reconnected: bool,
}

impl Typist {
    async fn join(doc: Doc) -> Result<Self> {
        let run = doc.open_run(api::OpenRun { wait_ms: Some(0), ..Default::default() }).await?.run;
        let (welcome, sender, receiver) = doc.live(Hello { stale: true, sparse: true, ..Default::default() }).await?;
        Ok(Self {
            doc,
            run,
            version: welcome.version,
            socket: (sender, receiver),
            echoes: Vec::new(),
            reconnected: false,
        })
    }

    async fn type_keys(mut self, start: CancellationToken, delay: Duration, stop: CancellationToken) -> Result<Self> {
        start.cancelled().await;
        sleep(delay).await;
        while !stop.is_cancelled() {
            let (pressed, n) = (Instant::now(), self.echoes.len() as u64);
            let splices = vec![api::Splice { at: 0, delete: 0, insert: " ".into() }.into()];
            let (run, base) = (Some(self.run.clone()), Some(self.version.clone()));
            let edit = ClientMessage::Edit(LiveEdit { n, run, base, splices, ..LiveEdit::default() });
            while let Err(error) = self.echo(&edit).await {
                ensure!(pressed.elapsed() < Duration::from_secs(60), error);
                let (_, sender, receiver) =
                    self.doc.live(Hello { stale: true, sparse: true, ..Default::default() }).await?;
                (self.socket, self.reconnected) = ((sender, receiver), true);
            }
            self.echoes.push(pressed.elapsed());
            // A version is followed by its changes on the same socket, so reading on keeps the base fresh.
            while let Some(Ok(message)) = tokio::select! {
                biased;
                () = sleep_until(pressed + KEY_EVERY) => None,
                message = self.socket.1.next() => Some(message),
            } {
                self.follow(message);
            }
        }
        Ok(self)
    }

    async fn echo(&mut self, edit: &ClientMessage) -> Result<()> {
        self.socket.0.send([edit]).await?;
        loop {
            match self.socket.1.next().await? {
                PeerMessage::Error(failure) => return Err(failure.error.into()),
                message => {
                    if self.follow(message) {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Returns whether the message answers this typist's own edit.
    fn follow(&mut self, message: PeerMessage) -> bool {
        let PeerMessage::Change(change) = message else { return false };
        if !change.version.is_empty() {
            self.version = change.version;
        }
        change.n.is_some()
    }
}
