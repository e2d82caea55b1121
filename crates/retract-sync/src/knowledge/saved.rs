//! Whether a copy has all that was saved, for a request whose meaning depends on that.
//!
//! A saved change was on two machines. The copy has it if one of the two has answered, and has not forgotten it. So silent
//! peers can hide saved work in just these ways:
//!
//! | Silent | The second machine | Known from |
//! | --- | --- | --- |
//! | A server | Is a silent server too | The document's list |
//! | A server | Has lost data, and the silent one has not shown its copies since | The roster |
//! | A server | Has restarted, perhaps on an old disk, and has not met the silent one since | Each holder's [`Unmet`] |
//! | A server | Is a silent laptop that was visiting it | A survey of all who may have stored that visit |
//! | Two servers off the list | Is a holder that has restarted, and met neither | Each holder's [`Unmet`] |
//! | A laptop | Has lost data or restarted, and the laptop has not shown its copies since | The roster |
//!
//! What a holder may have forgotten is no doubt about a run whose close this peer had checked before.
//!
//! A doubt ends when the work has reached some holder, perhaps after that has answered. So all are then asked again.
//! journal/all-saved-work.md has the argument.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Moment;
use crate::catalog::pins_of;
use crate::exchanges::Consulted;
use crate::member::Backups;
use crate::wire::{Beat, Message, Quality, Stamp};
use crate::{DocId, Level, Member, Node, PeerId};

/// The servers that may hold what a server's disk has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unmet {
    /// Its roster may be from that disk, so it cannot name them yet.
    is_anyone: bool,
    servers: Vec<PeerId>,
}

impl Unmet {
    fn includes(&self, server: PeerId) -> bool {
        self.is_anyone || self.servers.contains(&server)
    }
}

/// One request's asking of the holders.
pub(crate) struct Round {
    asked: Stamp,
    /// The silent peers that may have hidden something since then.
    doubted: BTreeSet<PeerId>,
    /// Pairs of a server and a laptop that had nothing saved between them alone.
    apart: BTreeSet<(PeerId, PeerId)>,
    /// It is about a run whose close [has been checked](super::ends).
    pub has_ended: bool,
    /// The laptops that can hide its work only together with a silent server, and not because a holder has forgotten it.
    pub unawaited: Vec<PeerId>,
}

impl Round {
    pub fn new(asked: Stamp) -> Self {
        Self { asked, doubted: BTreeSet::new(), apart: BTreeSet::new(), has_ended: false, unawaited: Vec::new() }
    }
}

impl Node {
    /// The peers that may hide a change which was saved before the round began, on a server or on one of `laptops`. Call it
    /// until there are none. Those in reach are waited for while it `is_patient`.
    pub(crate) fn seek_all_saved(
        &mut self,
        doc: DocId,
        round: &mut Round,
        mut laptops: Vec<PeerId>,
        is_patient: bool,
    ) -> Vec<PeerId> {
        let (mut servers, mut awaited) = (self.possible_holders(doc), Vec::new());
        let mut is_silent = |node: &mut Self, peer| match node.consult(doc, peer, round.asked) {
            Consulted::Answered(_) => false,
            Consulted::Unreachable => true,
            Consulted::Waiting => {
                awaited.extend((node.links.open.contains_key(&peer) || !node.is_down(peer)).then_some(peer));
                true
            }
        };
        servers.retain(|&peer| is_silent(self, peer));
        laptops
            .retain(|&peer| !(self.links.is_laptop(peer) && self.link_may_write(peer, doc)) || is_silent(self, peer));

        // What others have forgotten of such a run is here. A laptop can have gone on with it, though.
        let writers = || laptops.iter().filter(|laptop| !round.unawaited.contains(laptop));
        let has_ended = round.has_ended && writers().all(|laptop| is_patient && awaited.contains(laptop));
        let is_here = |server: PeerId| has_ended && !self.may_hold_own_loss(server);
        let hiders = servers.iter().copied().filter(|it| !is_here(*it) && self.may_have_only_copy(doc, *it));
        let mut hiders = BTreeSet::from_iter(hiders);
        hiders.extend(writers().filter(|laptop| self.is_awaited_for(doc, **laptop)));
        hiders.extend(self.forgotten_strangers(doc));
        round.doubted.extend(&hiders);
        if is_patient && !awaited.is_empty() {
            return awaited;
        }
        if self.count_machines(&servers) > 1 {
            return servers;
        }
        for pair in servers.iter().flat_map(|server| laptops.iter().map(|laptop| (*server, *laptop))) {
            if hiders.is_empty() && !round.apart.contains(&pair) {
                round.doubted.insert(pair.0);
                if self.may_have_visited(pair, round.asked) {
                    hiders.extend([pair.0, pair.1]);
                } else {
                    round.apart.insert(pair);
                }
            }
        }
        let is_unheard = |peer: &PeerId| self.answer_of(doc, *peer).is_none_or(|it| it.stamp <= round.asked);
        let was_doubted = round.doubted.iter().any(is_unheard);
        if hiders.is_empty() && was_doubted {
            (round.asked, round.doubted) = (self.stamp(), BTreeSet::new());
            return self.seek_all_saved(doc, round, laptops, is_patient);
        }
        hiders.into_iter().collect()
    }

    /// The laptops other than this peer that may have saved a change of the document.
    pub(crate) fn laptops_holding(&self, doc: DocId) -> Vec<PeerId> {
        let pins = pins_of(&self.roster, &self.docs[&doc].summary).chain(self.unreleased_pins(doc));
        pins.filter(|laptop| *laptop != self.me).collect()
    }

    /// Whether a saved change of a document may be on these servers alone.
    pub fn may_hide_saved_work(&self, doc: DocId, silent: &[PeerId]) -> bool {
        self.count_machines(silent) > 1 || silent.iter().any(|server| self.may_have_only_copy(doc, *server))
    }

    /// The same with some laptops, for a caller who cannot wait to learn whom those have visited.
    pub(crate) fn may_hide_saved_work_with(&self, doc: DocId, servers: &[PeerId], laptops: &[PeerId]) -> bool {
        self.may_hide_saved_work(doc, servers)
            || laptops.iter().any(|laptop| !servers.is_empty() || self.is_awaited_for(doc, *laptop))
    }

    /// Whether the [`Self::unheard`] servers may have saved a change, or the laptops that are silent too.
    pub fn may_have_saved_apart(&self, doc: DocId, silent: &[PeerId], since: Moment) -> bool {
        let mut laptops = self.laptops_holding(doc);
        laptops.retain(|laptop| self.answer_of(doc, *laptop).is_none_or(|it| it.stamp <= since.0));
        self.may_hide_saved_work_with(doc, silent, &laptops)
    }

    /// Whether a machine that this server has saved a change with may have forgotten it.
    fn may_have_only_copy(&self, doc: DocId, server: PeerId) -> bool {
        let may_have_forgotten = |holder: &PeerId| {
            // Its roster entry may not tell of the damage yet.
            let is_damaged = self.answer_of(doc, *holder).is_some_and(|it| it.quality == Some(Quality::Partial))
                && self.docs[&doc].seats(&self.roster, *holder);
            let link = self.links.open.get(holder);
            is_damaged || link.is_some_and(|it| it.last_beat == Beat::default() || it.unmet.includes(server))
        };
        let is_alone = |member: &Member| self.may_hold_only_copies(member) || member.backups() != Backups::default();
        self.member(server).is_some_and(is_alone)
            || self.own_unmet().includes(server)
            || self.possible_holders(doc).iter().filter(|holder| **holder != server).any(may_have_forgotten)
    }

    /// This peer has lost data, and the server has not shown its copies since.
    fn may_hold_own_loss(&self, server: PeerId) -> bool {
        let has_yet_to_show = |member: &Member| self.losses_unshown_by(member).any(|(_, loser)| loser == self.me);
        self.knowledge.losses.is_unannounced || self.member(server).is_some_and(has_yet_to_show)
    }

    /// Why the peers that [`Self::seek_all_saved`] gave may hide a change, and how to end that.
    pub(crate) fn explain_hiders(&self, hiders: &[PeerId]) -> String {
        let has_laptop = hiders.iter().any(|peer| self.member(*peer).is_some_and(Member::is_laptop));
        let is_on_laptop = self.own_entry().is_laptop();
        let cause = match self.count_machines(hiders) {
            _ if is_on_laptop && self.links.open.is_empty() => "this laptop is offline",
            1 => "another holder has restarted or lost data since, and may lack what the two had saved",
            _ => "a change can be saved on two of them alone",
        };
        let remedy = match (is_on_laptop, has_laptop) {
            (true, _) => "connect this laptop to them, or send the request to a server",
            (false, true) => "repeat the request once they are back online",
            (false, false) => "bring the machine back, or have an administrator give it up with `retract drain`",
        };
        format!("{cause}; {remedy}")
    }

    /// A holder that was the last one up can have seated two others, saved with them, and forgotten it. A large cluster
    /// always has two machines out, so there only those count that are near the document on the ring.
    fn forgotten_strangers(&mut self, doc: DocId) -> Vec<PeerId> {
        let mut doubted = match self.ring.machines() <= self.tuning.small_cluster {
            true => self.ring.servers().map(|(peer, _)| peer).collect(),
            false => self.ring.stand_ins(doc),
        };
        doubted.retain(|&peer| peer != self.me && !self.links.is_server(peer) && self.may_have_only_copy(doc, peer));
        // Above a dozen machines, a healthy one may have no link to this peer yet.
        doubted.iter().for_each(|peer| self.want(*peer));
        if self.count_machines(&doubted) > 1 { doubted } else { Vec::new() }
    }

    /// As [`Self::is_awaited`], but for the losses of servers that never held the document.
    fn is_awaited_for(&self, doc: DocId, laptop: PeerId) -> bool {
        let Some(member) = self.member(laptop).filter(|_| self.is_awaited(laptop)) else { return false };
        let holders = self.servers_holding(doc);
        self.knowledge.losses.is_unannounced
            || member.marks.shown < self.roster.latest_doubt_of(laptop)
            || self.losses_unshown_by(member).any(|(_, server)| holders.contains(&server))
    }

    /// A laptop saves with one server only while another machine has stored their visit. That can be any, so all are asked.
    fn may_have_visited(&mut self, (server, laptop): (PeerId, PeerId), after: Stamp) -> bool {
        let Some(found) = self.surveys.visitors(server, after) else {
            // An earlier release would not answer.
            if self.level() >= Level::SECOND {
                self.search_visitors(server);
            }
            return true;
        };
        found.laptops.contains(&laptop)
            || found.unmet.contains(&server)
            || self.count_machines(&Vec::from_iter(found.silent.iter().copied().chain([server]))) > 1
    }

    fn own_unmet(&self) -> Unmet {
        let is_anyone = self.knowledge.losses.is_roster_old && !self.own_entry().is_laptop();
        Unmet { is_anyone, servers: self.unmet_partners() }
    }

    /// Comes before each heartbeat.
    pub(crate) fn tell_unmet(&mut self, peer: PeerId) {
        let unmet = self.own_unmet();
        if unmet != Unmet::default() {
            self.links.send(peer, &Message::Unmet(unmet));
        }
    }
}
