//! One request of a client to one peer, in the steps that the HTTP layer takes.

use std::collections::BTreeSet;
use std::rc::Rc;

use retract_check as check;
use retract_sync::{DocId, EditRequest, Error, Filter, Need, NewDocument, Node, Outcome, Query, Target, Time, Writer};
use retract_text::{ChangeId, Document, KeptKind, Key, RunId, Signature, Splice, Unit, Version};

use crate::tasks::Sim;
use crate::world::{MS, trace};

/// Why a call has no result.
#[derive(Debug)]
pub(crate) enum Failed {
    /// The process is gone. What it was asked to do may have happened.
    Died,
    Refused(Error),
}

#[derive(Clone, Debug)]
pub(crate) enum Write {
    Create {
        content: NewDocument,
    },
    /// An automatic run is closed by its peer after a pause.
    OpenRun {
        automatic: bool,
    },
    CloseRun(RunId),
    Edit(Edit),
    /// The peer first waits until it holds `after`.
    Revert {
        target: Target,
        after: Option<Version>,
    },
    Undo(RunId),
    Pin(bool),
}

#[derive(Clone, Debug)]
pub(crate) struct Edit {
    pub run: RunId,
    pub base: Version,
    /// Each an offset, a length to delete and a text to insert.
    pub splices: Vec<(usize, usize, String)>,
    /// The writer's text afterwards.
    pub expected: String,
}

impl Write {
    /// For a trace, where the characters would be noise.
    fn name(&self) -> String {
        match self {
            Write::Create { content } => format!("Create with {} replicas", content.replicas),
            Write::Edit(Edit { run, base, splices, .. }) => format!(
                "Edit in {run} at {base} {:?}",
                splices.iter().map(|(at, delete, insert)| (at, delete, insert.chars().count())).collect::<Vec<_>>()
            ),
            other => format!("{other:?}"),
        }
    }
}

/// A write with all that its retries repeat.
#[derive(Clone, Debug)]
pub(crate) struct Intent {
    pub writer: Writer,
    pub key: Option<Key>,
    pub write: Write,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Accepted {
    pub change: ChangeId,
    pub saved: bool,
}

/// A connection to one process, for one document.
#[derive(Clone)]
pub(crate) struct Call {
    sim: Sim,
    pub peer: usize,
    start: u32,
    doc: DocId,
    wait_ms: u64,
    sent_us: u64,
    /// The caller accepts the peer's own copy, as a laptop's editor does.
    stale: bool,
}

impl Call {
    /// To exactly this peer.
    pub fn to(sim: &Sim, peer: usize, doc: DocId, wait_ms: u64) -> Call {
        let start = sim.world().peers[peer].starts;
        Call { sim: sim.clone(), peer, start, doc, wait_ms, sent_us: sim.now(), stale: false }
    }

    /// To the peer that `entry` passes the request on to. Now and then it takes its last resort, and serves it itself.
    pub fn through(sim: &Sim, entry: usize, doc: DocId, wait_ms: u64) -> Call {
        let last_resort = sim.chance(0.05);
        let world = sim.world();
        let route = world.peers[entry].node().map(|node| node.route(doc)).filter(|route| !route.local && !last_resort);
        let mut others = route.into_iter().flat_map(|route| route.peers).map(|id| world.network.by_id[&id]);
        let peer = others.find(|&other| world.can_connect(entry, other)).unwrap_or(entry);
        let stale = world.peers[peer].is_laptop();
        drop(world);
        Call { stale, ..Call::to(sim, peer, doc, wait_ms) }
    }

    /// The call as the checker's record has it, ending now.
    pub fn ended(&self) -> check::Call {
        let (doc, peer) = (self.doc.to_string(), format!("p{}", self.peer));
        check::Call { doc, peer, sent_us: self.sent_us, ended_us: self.sim.now() }
    }

    async fn on_node<T>(&self, call: impl FnOnce(&mut Node, Time) -> Result<T, Error>) -> Result<T, Failed> {
        let (peer, start) = (self.peer, self.start);
        let is_gone = |it: &crate::peer::Peer| it.starts != start || it.process.is_none();
        let is_ready = |it: &crate::peer::Peer| is_gone(it) || it.is_responsive();
        self.sim.wait_for(u64::MAX, 20 * MS, |world| is_ready(&world.peers[peer])).await;
        let mut world = self.sim.world();
        if is_gone(&world.peers[peer]) {
            return Err(Failed::Died);
        }
        world.with_node(peer, call).map_err(Failed::Refused)
    }

    async fn need(&self, need: Need) -> Result<Outcome, Failed> {
        let ticket = self.on_node(|node, now| Ok(node.request(now, need, self.wait_ms))).await?;
        let (reply, answer) = self.sim.reply(None);
        self.sim.world().peers[self.peer].process_mut().waiting.insert(ticket, reply);
        answer.await.flatten().ok_or(Failed::Died)?.map_err(Failed::Refused)
    }

    async fn written(&self, need: Need) -> Result<ChangeId, Failed> {
        match self.need(need).await? {
            Outcome::Written(change) => Ok(change),
            other => panic!("a write ended in {other:?}"),
        }
    }

    async fn open(&self) -> Result<Outcome, Failed> {
        self.need(Need::Open { doc: self.doc, stale: self.stale }).await
    }

    /// Only a refusal before the change is made counts as one.
    pub async fn write(&self, intent: Rc<Intent>) -> Result<Accepted, Failed> {
        let result = match self.make_change(&intent).await {
            Ok(change) => match self.need(Need::Saved { doc: self.doc, change }).await {
                Ok(outcome) => Ok(Accepted { change, saved: outcome == Outcome::Saved(true) }),
                Err(_) => Err(Failed::Died),
            },
            Err(Failed::Refused(Error::DiskFailed(_))) => Err(Failed::Died),
            Err(failed) => Err(failed),
        };
        let world = self.sim.world();
        trace!(world, "p{} {} {} since {} ms: {result:?}", self.peer, self.doc, intent.write.name(), self.sent_us / MS);
        result
    }

    async fn make_change(&self, intent: &Intent) -> Result<ChangeId, Failed> {
        let (doc, writer, key) = (self.doc, intent.writer.clone(), intent.key);
        match intent.write.clone() {
            Write::Create { content } => self.written(Need::Create { doc, content, writer, key }).await,
            Write::Pin(pinned) => self.written(Need::Pin { doc, pinned }).await,
            Write::OpenRun { automatic } => {
                self.open().await?;
                self.on_node(|node, now| {
                    let signature = Signature { automatic, ..node.sign(now, &writer, "work") };
                    node.write(now, doc, |document| document.open_run(&signature, key))
                })
                .await
            }
            Write::CloseRun(run) => {
                self.need(Need::Run { doc, run }).await?;
                self.on_node(|node, now| node.close_run(now, doc, &writer, run)).await
            }
            Write::Edit(edit) => self.edit(&writer, key, &edit).await,
            Write::Revert { target, after } => {
                if let Some(version) = after {
                    self.need(Need::Version { doc, version }).await?;
                }
                let named = match target {
                    Target::Through(_, last) | Target::Span { last, .. } => Some(Version::from(last)),
                    _ => None,
                };
                let revert = self.written(Need::Revert { doc, target, writer, reason: String::new(), key }).await?;
                // By the time that a client could look, the missing change has usually arrived.
                let follows =
                    |document: &mut Document| named.is_none_or(|it| document.includes(&revert.into(), &it) == Ok(true));
                if let Ok(false) = self.on_node(|node, now| node.read(now, doc, follows)).await {
                    self.sim
                        .world()
                        .fail(format!("p{} wrote revert {revert} without the change that it names", self.peer));
                }
                Ok(revert)
            }
            Write::Undo(revert) => {
                self.need(Need::Run { doc, run: revert }).await?;
                self.on_node(|node, now| {
                    let signature = node.sign(now, &writer, "");
                    node.write(now, doc, |document| document.undo(revert, &signature, key))
                })
                .await
            }
        }
    }

    async fn edit(&self, writer: &Writer, key: Option<Key>, edit: &Edit) -> Result<ChangeId, Failed> {
        use retract_text::Error::{Missing, UnknownRun};
        let (doc, Edit { run, base, splices, expected }) = (self.doc, edit);
        let splices: Vec<_> = splices
            .iter()
            .map(|&(at, delete, ref insert)| retract_text::Step::Typed(Splice { at, delete, insert }))
            .collect();
        let request = EditRequest { run: Some(*run), base: Some(base), steps: &splices, unit: Unit::Scalar, key };
        let apply = |node: &mut Node, now| {
            let change = node.edit(now, doc, writer, &request)?;
            let text = node.read(now, doc, |document| document.text_at(&change.into()))??;
            assert!(text == *expected, "{change} of {doc} does not name its base with its splices applied");
            Ok(change)
        };
        self.open().await?;
        match self.on_node(apply).await {
            Err(Failed::Refused(Error::Text(Missing(_) | UnknownRun(_)))) => {}
            result => return result,
        }
        self.need(Need::Run { doc, run: *run }).await?;
        self.need(Need::Version { doc, version: base.clone() }).await?;
        self.on_node(apply).await
    }

    /// Reads the text, and lists the runs at the same moment. `after` is a write's key and its change.
    pub async fn read(&self, after: Option<(String, ChangeId)>) -> Result<(Vec<char>, Version), Failed> {
        let opened = match &after {
            Some((_, change)) => self.need(Need::Version { doc: self.doc, version: (*change).into() }).await,
            None => self.open().await,
        };
        if let Err(Failed::Refused(Error::NoSuchDocument)) = opened {
            let denied = check::Event::Denied(self.ended());
            self.sim.world().record.push(denied);
        }
        trace!(self.sim.world(), "p{} {} read since {} ms: {opened:?}", self.peer, self.doc, self.sent_us / MS);
        opened?;
        let look = |document: &mut Document| (document.text(), document.version(), list_runs(document));
        let (text, version, runs) = self.on_node(|node, now| node.read(now, self.doc, look)).await?;
        let (call, characters) = (self.ended(), text.chars().collect());
        let read = check::Read { call: call.clone(), after: after.map(|it| it.0), version: version.to_string(), text };
        if !self.stale {
            self.sim
                .world()
                .record
                .extend([check::Event::Read(read), check::Event::Listing(check::Listing { call, runs })]);
        }
        Ok((characters, version))
    }

    /// Follows the document for a while as an editor does. The patches must lead to the peer's own text.
    pub async fn watch(&self) -> Result<(), Failed> {
        let doc = self.doc;
        self.open().await?;
        let mut shown: Vec<char> = self
            .on_node(|node, now| {
                node.watch(doc)?;
                node.read(now, doc, |document| document.text().chars().collect())
            })
            .await?;
        self.sim.world().peers[self.peer].process_mut().watched.insert(doc, Vec::new());
        self.sim.sleep(0..4_000 * MS).await;
        self.on_node(|node, _| {
            node.unwatch(doc);
            Ok(())
        })
        .await?;
        let told = self.sim.world().peers[self.peer].process_mut().watched.remove(&doc).unwrap_or_default();
        for patch in told.iter().flat_map(|changed| &changed.patches) {
            let at = patch.at.chars as usize;
            shown.splice(at..at + patch.delete.chars as usize, patch.insert.chars());
        }
        let Some(last) = told.last() else { return Ok(()) };
        let text =
            self.on_node(|node, now| Ok(node.read(now, doc, |document| document.text_at(&last.version))??)).await?;
        if !text.chars().eq(shown) {
            self.sim.world().fail(format!("the patches that p{} gave for {doc} do not lead to its text", self.peer));
        }
        self.sim.world().count("changes shown to watchers", told.len() as u64);
        Ok(())
    }

    pub async fn close_automatic_runs(&self) -> Result<(), Failed> {
        let automatic = |document: &mut Document| -> Vec<RunId> {
            document.runs().filter(|(_, signature)| signature.automatic).map(|(run, _)| run).collect()
        };
        self.open().await?;
        self.on_node(|node, now| {
            let runs = node.read(now, self.doc, automatic)?;
            runs.into_iter()
                .try_for_each(|run| node.write(now, self.doc, |it| it.close_run(run, now.unix_ms)).map(drop))
        })
        .await
    }

    pub async fn list_documents(&self) -> Result<BTreeSet<DocId>, Failed> {
        match self.need(Need::Survey(Query::Documents(Filter { limit: 100, ..Filter::default() }))).await? {
            Outcome::Surveyed(survey) => Ok(survey.documents.iter().map(|(doc, _)| *doc).collect()),
            other => panic!("a survey ended in {other:?}"),
        }
    }

    /// Records every report of an open document, and rehashes its history.
    pub async fn read_reports(&self) -> Result<(), Failed> {
        let call = self.ended();
        let look = |document: &mut Document| {
            document.verify()?;
            document.reverts().map(|revert| report(document, revert, &call)).collect::<Result<Vec<_>, _>>()
        };
        let reports = self.on_node(|node, now| Ok(node.read(now, self.doc, look)??)).await?;
        self.sim.world().record.extend(reports.into_iter().map(check::Event::Report));
        Ok(())
    }
}

fn list_runs(document: &Document) -> Vec<check::ListedRun> {
    let runs = document.runs().filter_map(|(run, _)| document.run(run));
    runs.map(|it| check::ListedRun { run: it.run.to_string(), edits: it.edits.into(), reverted: it.reverted }).collect()
}

fn report(document: &Document, revert: RunId, call: &check::Call) -> Result<check::Report, retract_text::Error> {
    let kept = document.report(revert)?.into_iter().map(|kept| check::Kept {
        kind: match kept.kind {
            KeptKind::NotRestored => check::KeptKind::NotRestored,
            KeptKind::AlreadyRemoved => check::KeptKind::AlreadyRemoved,
            KeptKind::NotRemoved => check::KeptKind::NotRemoved,
            KeptKind::Stranded => check::KeptKind::Stranded,
        },
        text: kept.text,
        at: kept.at.chars as usize,
        by: kept.by.into_iter().map(|(author, change)| (author, change.to_string())).collect(),
    });
    let reverted = document.revert_info(revert).is_some_and(|info| info.reverted);
    Ok(check::Report { call: call.clone(), revert: revert.to_string(), reverted, kept: kept.collect() })
}
