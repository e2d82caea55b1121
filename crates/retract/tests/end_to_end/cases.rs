//! Plays the cases in `tests/` on three real peers. The head of `semantics/cases.toml` explains their steps.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use retract_client::Doc;
use retract_client::api::{self, Code, KeptKind};
use serde::Deserialize;

use crate::cluster::{CONVERGENCE, Cluster, splice};

const REPLICAS: usize = 3;

#[derive(Deserialize)]
struct File {
    case: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    name: String,
    text: String,
    steps: Vec<Step>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Step {
    peer: usize,
    split: bool,
    heal: bool,
    edit: Option<String>,
    by: String,
    keys: bool,
    revert: Option<String>,
    edits: Option<[usize; 2]>,
    through: bool,
    unseen: bool,
    refused: bool,
    undo: Option<String>,
    r#as: String,
    expect: Option<Expected>,
    lacks: Vec<String>,
    of: Option<String>,
    kept: Vec<(KeptKind, String)>,
    stranded: Option<Vec<String>>,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Expected {
    Text(String),
    Passages(Vec<String>),
}

struct Player<'a> {
    cluster: &'a Cluster,
    doc: String,
    apart: bool,
    /// Each author's run, and the changes in it.
    runs: HashMap<String, (String, Vec<String>)>,
    reverts: HashMap<String, String>,
}

#[tokio::test(flavor = "multi_thread")]
async fn every_case_holds_on_real_peers() {
    let files =
        [include_str!("../../../../tests/semantics/cases.toml"), include_str!("../../../../tests/more-cases.toml")];
    let cases: Vec<_> = files.iter().flat_map(|file| toml::from_str::<File>(file).unwrap().case).collect();
    assert!(cases.len() > 51);
    let cluster = Cluster::start(REPLICAS).await;
    let mut failures = Vec::new();
    for case in cases {
        let doc = cluster.import(&case.name, &case.text).await.id().to_owned();
        let mut player = Player { cluster: &cluster, doc, apart: false, runs: [].into(), reverts: [].into() };
        player.settle().await;
        for step in &case.steps {
            if let Err(error) = player.play(step).await {
                failures.push(format!("{}: {error:#}\n  at {step:?}", case.name));
                break;
            }
        }
        player.settle().await;
    }
    assert!(failures.is_empty(), "{} cases failed:\n{}", failures.len(), failures.join("\n"));
}

impl Player<'_> {
    fn at(&self, peer: usize, author: &str) -> Doc {
        self.cluster.only(peer, author).doc(&self.doc)
    }

    /// During a split nothing can be saved, so a long wait would only be sat out.
    fn wait_ms(&self) -> Option<u64> {
        self.apart.then_some(50)
    }

    fn check_saved(&self, saved: bool) -> Result<()> {
        ensure!(saved != self.apart, "the reply says saved: {saved}");
        Ok(())
    }

    async fn settle(&mut self) {
        self.cluster.cut(false);
        self.apart = false;
        self.cluster.agreed(&self.doc, 0..REPLICAS, CONVERGENCE).await;
    }

    async fn play(&mut self, step: &Step) -> Result<()> {
        match step {
            Step { edit: Some(edit), .. } => self.edit(step, edit).await?,
            Step { revert: Some(author), .. } => self.revert(step, author).await?,
            Step { undo: Some(name), .. } => {
                let request = api::UndoRevert { wait_ms: self.wait_ms(), ..Default::default() };
                let reply = self.at(step.peer, "reviewer").undo(&self.reverts[name], request).await?;
                self.record(step, reply)?;
            }
            Step { expect: Some(expected), .. } => self.expect(step, expected).await?,
            Step { split: true, .. } => {
                self.cluster.cut(true);
                self.apart = true;
            }
            _ => ensure!(step.heal, "the step says nothing"),
        }
        if step.heal || !self.apart {
            self.settle().await;
        }
        Ok(())
    }

    async fn edit(&mut self, step: &Step, edit: &str) -> Result<()> {
        let [before, old, new, after] = edit.split(['[', '|', ']']).collect::<Vec<_>>()[..] else { bail!("bad edit") };
        let (doc, wait_ms) = (self.at(step.peer, &step.by), self.wait_ms());
        let api::Doc { text, mut version, .. } = doc.read().await?;
        let places: Vec<_> = text.match_indices(&[before, old, after].concat()).map(|(at, _)| at).collect();
        let [start] = places[..] else { bail!("the passage is not once in {text:?}") };
        let (at, length) = (text[..start + before.len()].chars().count(), old.chars().count());
        let splices: Vec<_> = if step.keys {
            let backspaces = (at..at + length).rev().map(|at| splice(at, 1, ""));
            backspaces.chain((at..).zip(new.chars()).map(|(at, key)| splice(at, 0, &key.to_string()))).collect()
        } else {
            vec![splice(at, length, new)]
        };
        if !self.runs.contains_key(&step.by) {
            let opened = doc.open_run(api::OpenRun { wait_ms, ..Default::default() }).await?;
            self.runs.insert(step.by.clone(), (opened.run, Vec::new()));
        }
        for splice in splices {
            let (edits, run) = (vec![api::Edit::Splice(splice)], Some(self.runs[&step.by].0.clone()));
            let request = api::EditRequest { edits, run, base: Some(version), wait_ms, ..Default::default() };
            let reply = doc.edit(request).await?;
            self.check_saved(reply.saved)?;
            version = reply.version;
            self.runs.entry(step.by.clone()).or_default().1.push(reply.change);
        }
        Ok(())
    }

    async fn revert(&mut self, step: &Step, author: &str) -> Result<()> {
        let (run, changes) = &self.runs[author];
        let mut request =
            api::RevertRequest { include_unseen: step.unseen, wait_ms: self.wait_ms(), ..Default::default() };
        match step.edits {
            Some([first, last]) => {
                (request.first, request.last) = (Some(changes[first].clone()), Some(changes[last].clone()))
            }
            None => {
                (request.run, request.through) = (Some(run.clone()), changes.last().filter(|_| step.through).cloned())
            }
        }
        match self.at(step.peer, &format!("reviewer {}", step.peer)).revert(request).await {
            Err(error) if step.refused && error.code() == Some(Code::MissingChanges) => Ok(()),
            Ok(_) if step.refused => bail!("the revert was not refused"),
            reply => self.record(step, reply?),
        }
    }

    fn record(&mut self, step: &Step, reply: api::RevertReply) -> Result<()> {
        self.reverts.insert(step.r#as.clone(), reply.revert.context("the reply names no revert")?);
        self.check_saved(reply.saved)
    }

    async fn expect(&self, step: &Step, expected: &Expected) -> Result<()> {
        let mut reports = Vec::new();
        for peer in (0..REPLICAS).filter(|&peer| !self.apart || peer == step.peer) {
            let doc = self.at(peer, "reader");
            let text = doc.read().await?.text;
            let right = match expected {
                Expected::Text(whole) => text == *whole,
                Expected::Passages(parts) => parts.iter().all(|part| text.matches(part).count() == 1),
            };
            ensure!(right && !step.lacks.iter().any(|part| text.contains(part)), "peer {peer} shows {text:?}");
            if let Some(name) = &step.of {
                reports.push(doc.report(&self.reverts[name]).await?.kept);
            }
        }
        let Some(report) = reports.first() else { return Ok(()) };
        ensure!(reports.iter().all(|other| other == report), "the reports differ: {reports:?}");
        let entries = report.iter().map(|place| (place.kind, place.text.clone()));
        let (stranded, kept): (Vec<_>, Vec<_>) = entries.partition(|(kind, _)| *kind == KeptKind::Stranded);
        let marked = match &step.stranded {
            Some(texts) => texts.iter().all(|text| stranded.iter().any(|(_, entry)| entry == text)),
            None => !kept.is_empty() || stranded.is_empty(),
        };
        ensure!(kept == step.kept && marked, "the report has {kept:?} and {stranded:?}");
        Ok(())
    }
}
