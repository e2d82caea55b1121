//! When a revert, or anything else that names changes, has to wait or be refused.

use retract_prose::is_same_name;
use retract_text::{
    AuthorKind, ChangeId, Choices, Document, Key, Patch, RunId, Selection, Signature, Version, Written,
};

use crate::catch_up::Poll;
use crate::exchanges::Consulted;
use crate::requests::{Request, Step};
use crate::{DocId, Error, MemberState, Node, Outcome, PeerId, RevertScope, Time};

/// Leaves the calling step unless this one has ended well.
macro_rules! require {
    ($step:expr) => {
        if let Err(error) = $step? {
            return Some(Err(error));
        }
    };
}

const ANSWERING_MS: u64 = 200;
const READY: Step = Some(Ok(Outcome::Ready));

impl Node {
    /// Asks the servers that may hold more, and the pins that are online, for all that they have.
    pub(crate) fn poll_replicas(&mut self, doc: DocId, request: &Request) -> Poll {
        let (mut peers, replica) = (self.possible_holders(doc), &self.docs[&doc]);
        let pins = replica.pins().to_vec();
        peers.extend(pins.into_iter().filter(|pin| self.links.is_laptop(*pin) && self.link_may_write(*pin, doc)));
        self.poll_peers(doc, &peers, request.asked)
    }

    /// How long a healthy holder takes to say what it has.
    pub fn time_to_answer_ms(&self) -> u64 {
        (ANSWERING_MS + 2 * self.slowest_round_trip_ms()).min(self.tuning.patience_ms)
    }

    fn missing(&self, request: &Request, what: impl FnOnce() -> String) -> Step {
        self.is_overdue(request).then(|| Err(Error::MissingChanges(what())))
    }

    pub(crate) fn step_version(&mut self, doc: DocId, request: &Request, version: &Version) -> Step {
        if self.holds(doc, version) {
            return READY;
        }
        self.poll_replicas(doc, request);
        self.missing(request, || {
            let lacking = version.heads().iter().find(|head| !self.holds(doc, &Version::from(vec![**head])));
            let run = lacking.map_or(String::new(), |head| format!(" of run {}", head.run));
            format!("a named change{run} has not reached this peer, and no replica within reach has it")
        })
    }

    pub(crate) fn step_run(&mut self, doc: DocId, request: &Request, run: RunId) -> Step {
        if self.docs[&doc].in_memory().document.signature(run).is_some() {
            return READY;
        }
        let poll = self.poll_replicas(doc, request);
        let offline_pin = self.docs[&doc].others.iter().any(|peer| !self.links.open.contains_key(peer));
        let may_be_elsewhere =
            self.may_have_more(&poll.unreachable) || self.may_hide_saved_work(doc, &poll.unreachable);
        if !poll.waiting && !may_be_elsewhere && !offline_pin {
            return Some(Err(retract_text::Error::UnknownRun(run).into()));
        }
        self.missing(request, || format!("run {run} has not reached this peer, and a replica is out of reach"))
    }

    /// Others' laptops are not waited for, since they can be away for weeks and the run's writer did not use them.
    pub(crate) fn step_whole_run(&mut self, doc: DocId, request: &Request, run: RunId) -> Step {
        let entry = &self.docs[&doc];
        let counts = |peer: &PeerId| {
            entry.servers().contains(peer) || self.links.open.contains_key(peer) || self.is_at_home_on(doc, run, *peer)
        };
        let mut silent: Vec<PeerId> = entry.others.iter().copied().filter(counts).collect();
        silent.retain(|&peer| !matches!(self.consult(doc, peer, request.asked), Consulted::Answered(_)));
        if silent.is_empty() {
            return READY;
        }
        self.missing(request, || format!("{} has not answered", self.name_peers(&silent)))
    }

    /// Whether a run is that of a laptop's owner, or began there. Anyone else writes on it as a guest.
    fn is_at_home_on(&self, doc: DocId, run: RunId, laptop: PeerId) -> bool {
        let owner = self.member(laptop).and_then(|member| member.profile.owner.as_ref());
        let begun = self.docs[&doc].in_memory().document.signature(run);
        begun.is_some_and(|begun| {
            owner.is_some_and(|it| is_same_name(it, &begun.author)) || begun.origin.parse().ok() == Some(laptop)
        })
    }

    /// The peer that took the run's latest edit, or else where it began.
    fn writer_of(&self, doc: DocId, run: RunId) -> Option<PeerId> {
        let loaded = self.docs[&doc].in_memory();
        loaded.activity.writer(run).or_else(|| loaded.document.signature(run)?.origin.parse().ok())
    }

    fn name_peers(&self, peers: &[PeerId]) -> String {
        let name = |&peer: &PeerId| self.member(peer).map_or(peer.to_string(), |member| member.profile.name.clone());
        format!("peer {}", peers.iter().map(name).collect::<Vec<_>>().join(" and peer "))
    }

    fn step_change(&mut self, doc: DocId, request: &Request, change: ChangeId) -> Step {
        self.step_version(doc, request, &change.into())
    }

    /// The other server on which an agent's open run is being written, if that is in reach.
    pub fn streaming_at(&self, doc: DocId, run: RunId) -> Option<PeerId> {
        let loaded = self.loaded(doc)?;
        let is_open =
            loaded.document.signature(run)?.kind == AuthorKind::Agent && loaded.document.check_open(run).is_ok();
        let is_near = |peer: &PeerId| self.links.open.contains_key(peer) && !self.links.is_laptop(*peer);
        loaded.activity.writer(run).filter(|peer| is_open && is_near(peer))
    }

    /// Ends once this peer holds the run's end, or all that its writer had when the request came.
    fn step_run_end(&mut self, doc: DocId, request: &Request, run: RunId) -> Step {
        // That includes a run already taken back: doing so again changes nothing, whatever is still to come.
        let closed = !self.docs[&doc].in_memory().document.may_go_on(run);
        let writer = self.writer_of(doc, run);
        if closed || writer == Some(self.me) {
            return READY;
        }
        let writer = writer.and_then(|peer| self.member(peer)).filter(|member| member.state != MemberState::Left);
        let name = writer.map_or("a replica".to_owned(), |member| format!("peer {}", member.profile.name));
        let ended = match writer.map(|member| member.id()).map(|peer| self.consult(doc, peer, request.asked)) {
            Some(Consulted::Answered(answer)) if answer.quality.is_some() => true,
            Some(Consulted::Waiting | Consulted::Unreachable) => false,
            // The writer's peer has handed the document on, so the run went on at a replica, if anywhere.
            Some(Consulted::Answered(_)) | None => {
                let poll = self.poll_replicas(doc, request);
                !poll.waiting && !self.may_have_more(&poll.unreachable)
            }
        };
        if ended {
            return READY;
        }
        self.missing(request, || {
            format!(
                "run {run} is still open on {name}, which cannot be reached, so this peer cannot tell where it ends; \
                 include_unseen takes it back with whatever arrives later"
            )
        })
    }

    /// A close proves nothing here, since a peer that lacks the run's last edits can have written it. A laptop must
    /// work offline, so it needs no answers for a run whose close it has checked, nor for one that has never left it.
    pub(crate) fn step_redline(&mut self, doc: DocId, request: &mut Request, run: RunId) -> Step {
        require!(self.step_run(doc, request, run));
        require!(self.step_run_end(doc, request, run));
        if self.has_kept_to_itself(doc, run) {
            return READY;
        }
        if self.own_entry().is_laptop() {
            if self.poll_replicas(doc, request).waiting && !self.is_overdue(request) {
                return None;
            }
            if self.has_checked_close(doc, run) {
                return READY;
            }
        } else if self.possible_holders(doc).iter().any(|peer| !self.links.is_server(*peer)) {
            request.round.has_ended = self.docs[&doc].state.is_whole() && self.has_checked_close(doc, run);
        }
        let laptops = self.laptops_holding(doc);
        let is_open = self.may_have_been_open_at_a_start(doc, run);
        request.round.unawaited =
            laptops.iter().copied().filter(|laptop| !is_open && !self.is_at_home_on(doc, run, *laptop)).collect();
        let instead = "take back the whole run, or name its passages";
        self.step_all_saved(doc, request, laptops, (&format!("more of run {run}"), instead))
    }

    /// Only then can a holder have forgotten what a guest wrote in it. Otherwise each restart would stop reverts by clause
    /// until all laptops that pin the document had been opened.
    fn may_have_been_open_at_a_start(&self, doc: DocId, run: RunId) -> bool {
        let begun_ms = self.docs[&doc].in_memory().document.signature(run).map_or(0, |begun| begun.time_ms);
        let mut holders = self.servers_holding(doc).into_iter().filter_map(|peer| self.member(peer));
        !self.has_checked_close(doc, run) && holders.any(|holder| holder.life.started_ms >= begun_ms)
    }

    /// Whether a laptop that cannot be asked may have taken anyone's edits.
    pub fn has_unlinked_laptop(&self, doc: DocId) -> bool {
        self.docs.contains_key(&doc) && self.laptops_holding(doc).iter().any(|it| !self.links.open.contains_key(it))
    }

    /// For a revert that spares what has been accepted, which anyone can have done anywhere.
    pub(crate) fn step_acceptances(&mut self, doc: DocId, request: &mut Request) -> Step {
        let instead = "take back the open passages by their names, or leave out spare_accepted";
        self.step_all_saved(doc, request, self.laptops_holding(doc), ("an acceptance", instead))
    }

    fn step_all_saved(
        &mut self,
        doc: DocId,
        request: &mut Request,
        laptops: Vec<PeerId>,
        (hidden, instead): (&str, &str),
    ) -> Step {
        let is_patient = !self.is_overdue(request);
        let silent = self.seek_all_saved(doc, &mut request.round, laptops, is_patient);
        if silent.is_empty() {
            return READY;
        }
        self.missing(request, || {
            let (names, why) = (self.name_peers(&silent), self.explain_hiders(&silent));
            format!("{names} may hold {hidden}, and cannot be reached: {why}; meanwhile you can {instead}")
        })
    }

    fn step_select(&mut self, doc: DocId, request: &Request, target: &RevertScope) -> Step {
        let selection = match target {
            RevertScope::Run(run) => {
                require!(self.step_run(doc, request, *run));
                require!(self.step_run_end(doc, request, *run));
                Selection::Runs(vec![*run])
            }
            RevertScope::Through(run, change) if change.run != *run => {
                return Some(Err(retract_text::Error::BadSelection("that change is not in that run").into()));
            }
            RevertScope::Through(run, change) => {
                require!(self.step_change(doc, request, *change));
                Selection::Runs(vec![*run])
            }
            RevertScope::IncludeUnseen(run) => {
                require!(self.step_run(doc, request, *run));
                Selection::Runs(vec![*run])
            }
            RevertScope::Span { first, last } => {
                require!(self.step_version(doc, request, &[first.head(), last.head()].into_iter().collect()));
                if let Err(retract_text::Error::Missing(_)) = self.loaded(doc)?.document.check_span(first) {
                    self.poll_replicas(doc, request);
                    let what =
                        "this peer lacks edits that the run had when it was listed, or got them after later ones";
                    return self.missing(request, || format!("{what}; read the run here, or take back all of it"));
                }
                Selection::Span { first: *first, last: *last }
            }
            RevertScope::Passages { run, ids } => {
                require!(self.step_run(doc, request, *run));
                require!(self.step_passages(doc, request, ids));
                Selection::Passages { run: *run, ids: ids.clone() }
            }
            RevertScope::Author(work) => {
                if self.poll_replicas(doc, request).waiting {
                    return self.missing(request, || "this peer is still catching up with a replica".to_owned());
                }
                return Some(
                    work.select(&self.docs[&doc].in_memory().document)
                        .map(Outcome::Selected)
                        .ok_or(Error::NothingSelected),
                );
            }
        };
        Some(Ok(Outcome::Selected(selection)))
    }

    /// Only the engine can tell which changes a passage's name stands for.
    fn step_passages<'a>(&mut self, doc: DocId, request: &Request, ids: impl IntoIterator<Item = &'a String>) -> Step {
        match self.loaded_mut(doc)?.document.check_passages(ids) {
            Err(retract_text::Error::Missing(_)) => {
                self.poll_replicas(doc, request);
                self.missing(request, || "a named passage has not reached this peer".to_owned())
            }
            _ => READY,
        }
    }

    pub(crate) fn step_revert(
        &mut self,
        doc: DocId,
        request: &Request,
        target: &RevertScope,
        choices: &Choices,
    ) -> Step {
        let selected = self.step_select(doc, request, target)?;
        if selected.is_ok() {
            require!(self.step_passages(doc, request, choices.named.iter().map(|(id, _)| id)));
            if let Some(seen) = &choices.seen {
                require!(self.step_version(doc, request, seen));
            }
        }
        Some(selected)
    }

    /// Writes the revert of what [`crate::Need::Select`] gave. On an error nothing was written.
    pub fn revert(
        &mut self,
        now: Time,
        doc: DocId,
        selection: &Selection,
        choices: &Choices,
        (signature, key): (&Signature, Option<Key>),
    ) -> Result<ChangeId, Error> {
        self.write_revert(now, doc, |document| document.revert_with(selection, choices, signature, key))
    }

    /// As [`Node::write`], for a revert or an undo.
    pub fn write_revert(
        &mut self,
        now: Time,
        doc: DocId,
        make: impl FnOnce(&mut Document) -> Result<Written, retract_text::Error>,
    ) -> Result<ChangeId, Error> {
        let mut resized = false;
        let change =
            self.write(now, doc, |document| make(document).inspect(|made| resized = resizes(&made.patches)))?;
        if resized {
            self.loaded_mut(doc).ok_or(Error::NotOpen)?.resizing_revert = Some(change);
        }
        Ok(change)
    }

    /// Whether a revert or an undo is known to have changed the text, which saves working out its effect.
    pub fn surely_changed_text(&self, doc: DocId, revert: ChangeId) -> bool {
        self.loaded(doc).is_some_and(|loaded| loaded.resizing_revert == Some(revert))
    }
}

/// Whether patches leave the text longer or shorter. If not, they may put back the same words, or only trade a space.
pub(crate) fn resizes(patches: &[Patch]) -> bool {
    let written = patches.iter().map(|patch| patch.insert.chars().count() as u32).sum::<u32>();
    written != patches.iter().map(|patch| patch.delete.chars).sum::<u32>()
}
