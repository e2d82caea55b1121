//! `retract demo`: the main job on a real cluster, with the result checked on every replica.

mod playbook;
mod script;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use retract_client::api;
use retract_client::live::Session;
use retract_client::{Client, Doc};
use retract_peer::access::Kind;
use retract_service::files::{text_of, title_of};

use crate::commands::{marks, read_file, render};
use crate::connect::short;
use crate::operate::{self, ClusterFile, LocalCluster};
use crate::terminal::{self, FAINT, GOOD, STRONG, brief, count, line, paint, say};
use script::{AGENT_EDITS, CONTESTED, LAWYERS, Script};

const SAMPLE: &str = include_str!("sample.md");
const PEERS: usize = 5;
const AGENT: &str = "drafting-agent";
/// The pauses between the agent's edits and between a lawyer's.
const TOKEN: Duration = Duration::from_micros(500);
const KEYSTROKE: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Demo {
    /// A contract as text or Markdown [default: a built-in sample]
    file: Option<PathBuf>,
    /// Stop the cluster at the end, and keep nothing
    #[arg(long)]
    exit: bool,
    /// Where the cluster keeps its data [default: where `retract up` does, or with --exit a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The first peer's HTTP port [default: any free ones]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(demo: Demo) -> Result<()> {
    let read = |path: &std::path::Path| {
        text_of(&read_file(path, None)?).map_err(|why| anyhow::anyhow!("cannot read {}: {why}", path.display()))
    };
    let text = demo.file.as_deref().map_or_else(|| Ok(SAMPLE.into()), read)?;
    let title = title_of(&text, &demo.file.unwrap_or_default().to_string_lossy());
    let script = Script::new(&text)?;
    let temporary = (demo.exit && demo.dir.is_none()).then(tempfile::tempdir).transpose()?;
    let dir = demo.dir.or(temporary.as_ref().map(|dir| dir.path().into())).unwrap_or_else(operate::default_dir);

    step(1, format!("Starting {PEERS} peers. Each is a process with its own folder, but they share this one disk."));
    let cluster = LocalCluster::start(&dir, PEERS, demo.port)
        .context("cannot start the demo (--dir gives it a folder of its own)")?;
    let (doc, run) = crate::block_on(play(cluster.file(), &script, title, text))?;
    if demo.exit {
        return Ok(());
    }
    let token = operate::mint(&cluster.file().key_file, &operate::login_name(), Kind::Person)?;
    say!("\nThe cluster is still up. Open the editor to read the redline or undo the revert:\n");
    say!(
        "  {}\n",
        crate::editor::link(&cluster.file().peers[0].url, &[("token", &token), ("doc", &doc), ("run", &run)])
    );
    say!("The playbook's changes wait under Review, where equal ones are decided together.");
    let flag = if dir == operate::default_dir() { String::new() } else { format!(" --dir {}", dir.display()) };
    say!("Or, in another terminal: retract show {} {}{flag}", short(&doc), short(&run));
    say!("Ctrl-C stops the cluster.");
    cluster.wait_for_signal()
}

fn step(number: u8, what: String) {
    say!("{} {what}", paint(STRONG, format_args!("{number}.")));
}

/// Returns the document and the agent's run.
async fn play(cluster: &ClusterFile, script: &Script, title: String, text: String) -> Result<(String, String)> {
    let client = |peer: usize, author: &str, kind| -> Result<Client> {
        Ok(Client::new([&cluster.peers[peer].url], &operate::mint(&cluster.key_file, author, kind)?)?.fixed())
    };
    step(2, format!("Importing “{}” ({}) onto all of them.", line(&title), count(text.chars().count(), "character")));
    let request = api::CreateDoc { title, text, replicas: Some(PEERS as u8), ..Default::default() };
    let (_, created) = client(0, &operate::login_name(), Kind::Person)?.create(request).await?;
    let open = |peer, author: &str, kind| -> Result<Doc> { Ok(client(peer, author, kind)?.doc(&created.id)) };
    let replicas = (0..PEERS).map(|peer| open(peer, "Observer", Kind::Person)).collect::<Result<Vec<_>>>()?;
    let reviewers = [open(1, "Rosa", Kind::Person)?, open(3, "Ravi", Kind::Person)?];

    let (_, word) = script.contested();
    step(
        3,
        format!(
            "An agent rewrites one clause with {} while six lawyers type on other peers.",
            count(AGENT_EDITS, "edit")
        ),
    );
    say!("   {}", paint(FAINT, brief(&script.clause(), 150)));
    say!(
        "   It changes “{}” to “{}”, and {} types “{}” over that.",
        line(&word),
        CONTESTED.0,
        LAWYERS[0].0,
        CONTESTED.1
    );
    let mut agent = Writer::start(open(0, AGENT, Kind::Agent)?, "Tighten this clause", &created.version).await?;
    let run = agent.run.clone();
    let mut steps = script.agent();
    agent.write(steps.drain(..1), TOKEN).await?;
    let contested = agent.session.flush().await?;

    let done = AtomicBool::new(false);
    let lawyers = try_join_all(LAWYERS.iter().enumerate().map(async |(index, (name, _))| {
        let doc = open(1 + index % (PEERS - 1), name, Kind::Person)?;
        let writer = Writer::start(doc, "", if index == 0 { &contested } else { &created.version }).await?;
        lawyer(writer, script, index, &done).await
    }));
    let review = async {
        agent.write(steps, TOKEN).await?;
        let written = agent.finish().await?;
        let revert = take_back(&reviewers, &replicas, &run, &written).await?;
        done.store(true, Ordering::Relaxed);
        Ok(revert)
    };
    let (lawyers, revert) = tokio::try_join!(lawyers, review)?;

    let (typed, versions): (Vec<_>, Vec<_>) = lawyers.into_iter().unzip();
    let kept = check(&replicas, &versions, &script.expected(&typed), &revert).await?;
    step(
        5,
        format!(
            "{} All {PEERS} replicas hold exactly the expected text, and give one report.",
            paint(GOOD, "Checked.")
        ),
    );
    let typed = count(typed.concat().chars().count(), "character");
    say!("   The agent's words are gone, the clause is back, and the lawyers' {typed} are untouched.\n");
    kept.iter().for_each(|place| say!("  {}", marks::kept(place)));
    say!();
    step(6, "The agent applies a playbook of two rules to four more contracts, with one call for each.".into());
    playbook::apply(&client(0, &operate::login_name(), Kind::Person)?, &client(0, AGENT, Kind::Agent)?).await?;
    Ok((created.id, run))
}

/// One author's run, written over a live connection.
struct Writer {
    doc: Doc,
    run: String,
    session: Session,
}

impl Writer {
    async fn start(doc: Doc, label: &str, base: &str) -> Result<Self> {
        doc.after(base).brief().await?;
        let run = doc.start_run(label).await?.id;
        Ok(Self { session: Session::start(&doc, &run, base).await?, doc, run })
    }

    async fn write(&mut self, steps: impl IntoIterator<Item = script::Step>, pause: Duration) -> Result<()> {
        for script::Step { at, delete, insert } in steps {
            self.session.edit(vec![api::Splice { at: at as u32, delete: delete as u32, insert }]).await?;
            tokio::time::sleep(pause).await;
        }
        Ok(())
    }

    /// Returns the version that the run's edits, all saved, add up to.
    async fn finish(mut self) -> Result<String> {
        let version = self.session.flush().await?;
        self.doc.close_run(&self.run, &api::Write::default()).await?;
        Ok(version)
    }
}

/// Types sentences until the revert is done. Returns what was typed, and the version that holds it.
async fn lawyer(mut writer: Writer, script: &Script, index: usize, done: &AtomicBool) -> Result<(String, String)> {
    let mut seat = script.seats[index];
    if index == 0 {
        let (at, word) = script.contested();
        writer.write(script::overwrite(at), KEYSTROKE).await?;
        if seat > at {
            seat = seat + CONTESTED.1.len() - word.chars().count();
        }
    }
    let mut typed = String::new();
    for sentence in LAWYERS[index].1.iter().cycle() {
        writer.write(script::keystrokes(seat + typed.chars().count(), sentence), KEYSTROKE).await?;
        typed += sentence;
        if done.load(Ordering::Relaxed) {
            break;
        }
    }
    Ok((typed, writer.finish().await?))
}

/// Both reviewers revert the run at the same moment. Returns the first one's revert.
async fn take_back(reviewers: &[Doc; 2], replicas: &[Doc], run: &str, written: &str) -> Result<String> {
    let redline = reviewers[0].after(written).redline(run).await?;
    ensure!(redline.run.edits as usize == AGENT_EDITS, "the agent's run holds {} edits", redline.run.edits);
    say!("   Its run reads as {}, ending with:", count(redline.passages.len(), "change"));
    for passage in &redline.passages[redline.passages.len().saturating_sub(3)..] {
        let marked = terminal::redline(&passage.original, &brief(&passage.written, 100));
        say!("     {}", render::in_context(&passage.before, &marked, &passage.after));
    }
    step(4, "Two reviewers on different peers take the run back at the same moment. The lawyers type on.".into());
    // Opens the connections, so that the time below is the revert's alone.
    try_join_all(reviewers.iter().chain(replicas).map(Doc::brief)).await?;
    let began = Instant::now();
    let replies = try_join_all(reviewers.iter().map(async |reviewer| {
        let reason = "It gives away the customer's protection".into();
        let reply = reviewer.revert(api::RevertRequest { run: Some(run.into()), reason, ..Default::default() }).await?;
        ensure!(reply.saved, "a revert was not saved on a second machine");
        try_join_all(replicas.iter().map(async |replica| replica.after(&reply.version).brief().await)).await?;
        Ok(reply.revert)
    }));
    let revert = replies.await?.swap_remove(0).context("the revert has no name")?;
    let waited = format!("{:.1} ms", began.elapsed().as_secs_f64() * 1e3);
    say!("   Both reverts were saved, and shown on all {PEERS} replicas, in {}.", paint(STRONG, waited));
    Ok(revert)
}

/// Compares each replica's text with `expected`, once it holds all the `versions`. Returns the report that they share.
async fn check(replicas: &[Doc], versions: &[String], expected: &str, revert: &str) -> Result<Vec<api::Kept>> {
    let mut reports = Vec::new();
    for (peer, replica) in replicas.iter().enumerate() {
        try_join_all(versions.iter().map(async |version| replica.after(version).brief().await)).await?;
        let text = replica.read().await?.text;
        let same = text.chars().zip(expected.chars()).take_while(|(one, other)| one == other).count();
        let around = |text: &str| text.chars().skip(same.saturating_sub(30)).take(90).collect::<String>();
        ensure!(text == expected, "peer {peer} shows {:?} where {:?} was expected", around(&text), around(expected));
        reports.push(replica.report(revert).await?.kept);
    }
    ensure!(reports.iter().all(|report| *report == reports[0]), "the replicas' reports differ: {reports:?}");
    ensure!(!reports[0].is_empty(), "the report does not name the word that {} typed over", LAWYERS[0].0);
    Ok(reports.swap_remove(0))
}
