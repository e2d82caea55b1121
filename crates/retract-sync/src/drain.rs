//! Taking a machine out of the cluster, and whether a peer should be given work.

use std::collections::BTreeSet;

use crate::fitness::Phase;
use crate::knowledge::Condition;
use crate::replica::Replica;
use crate::{Error, Marks, Member, MemberState, Node, PeerId, Status, Time};

/// An operator's order must outrank whatever the peer says about itself meanwhile.
const ORDER_STEP: u64 = 1_000;
/// A peer that is away for less may only be restarting, which is no reason to call a drain off.
const RESTART_MS: u64 = 10_000;

/// Why clients should go to another peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// An earlier process runs under its identity.
    Twin,
    /// The cluster's level is above those that it lists.
    Outdated,
    Stopping,
    Joining,
    DiskFailed,
    Left,
    Draining,
    /// It reaches no server on another machine, so it saves nothing and hears of no revocation.
    CutOff,
}

impl Node {
    /// `None` if it is ready for work.
    pub fn hindrance(&self) -> Option<Hindrance> {
        let state = self.own_entry().state;
        let hindrances = [
            (self.is_twin(), Hindrance::Twin),
            (self.outdated_by().is_some(), Hindrance::Outdated),
            (self.phase == Phase::Stopping, Hindrance::Stopping),
            (!self.gossip.joined || !self.is_known(self.me), Hindrance::Joining),
            (self.disk.failure.is_some(), Hindrance::DiskFailed),
            (state == MemberState::Left, Hindrance::Left),
            (state == MemberState::Draining, Hindrance::Draining),
            (self.is_cut_off(), Hindrance::CutOff),
            (self.waits_to_be_dialled(), Hindrance::Joining),
        ];
        hindrances.into_iter().find_map(|(holds, hindrance)| holds.then_some(hindrance))
    }

    /// See [`Hindrance::CutOff`]. The only machine of a cluster is not.
    pub fn is_cut_off(&self) -> bool {
        let is_elsewhere = |member: &Member| member.profile.machine != self.profile().machine;
        (!self.gossip.joined || self.expects_company() || self.has_company())
            && !self.working_servers().any(|member| is_elsewhere(member) && !self.hears_only_old_news(member.id()))
    }

    /// The linked servers that have been understood and are in touch, can store, and have not left.
    fn working_servers(&self) -> impl Iterator<Item = &Member> {
        let heard = self.links.open.iter().filter(|(_, link)| link.is_server() && link.expected != 0);
        let linked = heard.map(|(peer, _)| peer).filter(|peer| self.is_healthy(**peer));
        linked.filter_map(|peer| self.member(*peer)).filter(|member| member.state != MemberState::Left)
    }

    /// Where a server that is on its way out, or a peer that cannot write, sends the calls that would leave it a new document. Empty
    /// for any other.
    pub fn stand_ins(&self) -> Vec<PeerId> {
        let own = self.own_entry();
        if (own.state == MemberState::Active || own.is_laptop()) && self.disk.failure.is_none() {
            return Vec::new();
        }
        self.servers_of_other_processes()
    }

    /// Of those in reach. This one's other lanes share its disk and its fate.
    pub(crate) fn servers_of_other_processes(&self) -> Vec<PeerId> {
        let mut servers = self.servers_in_reach();
        servers.retain(|peer| self.member(*peer).is_some_and(|it| it.profile.process() != self.profile().process()));
        servers
    }

    /// The working servers that this peer has links to.
    pub fn servers_in_reach(&self) -> Vec<PeerId> {
        self.working_servers().filter(|member| member.can_be_home()).map(Member::id).collect()
    }

    /// Has the members that go by this name hand their documents on and leave: all of them, or on an error none.
    /// `statuses` are from a survey made just now. Laptops, and servers that nobody reaches, are given up at once.
    /// One that may hold the only copy of a saved change is given up only with `accept_loss`.
    ///
    /// Gives their entries as they are now.
    pub fn drain(
        &mut self,
        now: Time,
        name: &str,
        statuses: &[Status],
        accept_loss: bool,
    ) -> Result<Vec<Member>, Error> {
        self.enter(now);
        self.check_may_give_orders()?;
        let leaving = named(self.members(), name);
        let answered: BTreeSet<PeerId> = statuses.iter().map(|status| status.peer).collect();
        let missed: BTreeSet<PeerId> = statuses.iter().flat_map(|status| status.unreachable.clone()).collect();
        let is_gone = |member: &Member| {
            member.is_laptop() || member.down || (!answered.contains(&member.id()) && missed.contains(&member.id()))
        };
        let working = statuses.iter().filter(|status| status.disk_failure.is_none());
        let staying = (working.filter_map(|status| self.member(status.peer)))
            .filter(|member| member.can_be_home() && leaving.iter().all(|other| other.id() != member.id()));
        let machines: BTreeSet<&str> = staying.map(|member| member.profile.machine.as_str()).collect();
        if machines.len() < 2 && leaving.iter().any(Member::can_be_home) {
            return Err(Error::Refused("fewer than two working machines would remain, so nothing could be saved"));
        }
        if !accept_loss && leaving.iter().any(|it| is_gone(it) && it.backups().has_restored) {
            return Err(Error::Refused(
                "it fell silent before it had handed on the backups that it restored, so documents may be on its disk \
                 alone; bring it back, or restore those backups on another server and pass `--accept-loss`",
            ));
        }
        if !accept_loss && leaving.iter().any(|it| self.is_gathering_founder(it.id())) {
            return Err(Error::Refused(
                "it founded the cluster, and a server in its `--join` has yet to come; start that one first, or give up \
                 any backups that it has, with their edits and restrictions, by `--accept-loss`",
            ));
        }
        let is_awaited = |member: &Member| statuses.iter().any(|it| it.awaited.contains(&member.id()));
        let is_needed = |it: &Member| if it.is_laptop() { is_awaited(it) } else { self.may_hold_only_copies(it) };
        if !accept_loss && leaving.iter().any(|it| is_gone(it) && is_needed(it)) {
            return Err(Error::Refused(
                "it has been out of reach since another machine was given up or may have lost data, so saved edits may \
                 be on its disk alone; bring it back, or give those edits up with `--accept-loss`",
            ));
        }
        let is_unmet = |member: &Member| statuses.iter().any(|it| it.unmet.contains(&member.id()));
        if !accept_loss && leaving.iter().any(|it| is_gone(it) && is_unmet(it)) {
            return Err(Error::Refused(
                "another machine or a laptop has restarted since it fell silent, so if that one's disk was put back to a copy, saved \
                 edits may be on this one alone; bring it back, or pass `--accept-loss`, which loses nothing if no disk was",
            ));
        }
        let lost = self.next_loss();
        let ordered = |member: Member| match member.state {
            _ if is_gone(&member) => {
                let is_provisional = !accept_loss && !self.may_hold_only_copies(&member);
                let marks = Marks { lost, is_provisional, ..member.marks };
                Member { state: MemberState::Left, down: true, marks, ..member }.raised(ORDER_STEP)
            }
            MemberState::Active => Member { state: MemberState::Draining, ..member }.raised(ORDER_STEP),
            _ => member,
        };
        Ok(self.order(leaving.into_iter().map(ordered).collect()))
    }

    /// Members go by this name, and this peer knows of no order for any of them to leave.
    pub fn is_staying(&self, name: &str) -> bool {
        let named = named(self.members(), name);
        !named.is_empty() && named.iter().all(|member| member.state == MemberState::Active)
    }

    /// Those that went by this name and have left.
    pub fn former_members(&self, name: &str) -> Vec<Member> {
        let all = self.roster.iter().map(|member| &**member);
        named(all.filter(|it| it.twin_of.is_none() && it.state == MemberState::Left), name)
    }

    /// An order that this peer has not heard of cannot be called off here. `silent` is from a survey made just now.
    pub fn check_no_order_is_unheard(&self, name: &str, silent: &[PeerId]) -> Result<(), Error> {
        let is_unsure = |it: &Member| if it.is_laptop() { !silent.is_empty() } else { silent.contains(&it.id()) };
        if self.is_staying(name) && named(self.members(), name).iter().any(is_unsure) {
            return Err(Error::Refused(
                "this server knows of no drain of it, but is out of touch with servers that may; ask one of those",
            ));
        }
        Ok(())
    }

    /// Has the members that go by this name stay, and gives those that were on their way out. A server that has left may
    /// have been switched off for good, so only a laptop comes back from there.
    pub fn call_off_drain(&mut self, now: Time, name: &str) -> Result<Vec<Member>, Error> {
        self.enter(now);
        self.check_may_give_orders()?;
        let mut staying = named(self.members(), name);
        if staying.is_empty() {
            let left = self.former_members(name);
            if left.iter().any(|member| !member.is_laptop()) {
                return Err(Error::Refused("it has already left; to add it again, start it with an empty folder"));
            }
            // An ID that a laptop has given up has the same life as the one that it kept, but no order was given for it.
            staying.extend(left.into_iter().max_by_key(|member| (member.life, member.incarnation)));
        }
        let ordered = |member: Member| match member.state {
            MemberState::Active => member,
            _ => reinstated(member).raised(ORDER_STEP),
        };
        Ok(self.order(staying.into_iter().map(ordered).collect()))
    }

    /// Takes back each member that was given up by a peer which had yet to hear of an earlier loss, as when two are given up
    /// at once, or which counted on this server while it was off. It is then waited for, just as if the order had been
    /// refused. Every server comes to the same entry.
    pub(crate) fn void_rash_orders(&mut self) {
        let is_rash = |it: &Member| self.losses_unshown_by(it).any(|loss| loss < (it.marks.lost, it.id()));
        let has_copies = |it: &Member| !it.is_laptop() || self.has_pins_of(it.id());
        let is_void = |it: &&Member| (is_rash(it) && has_copies(it)) || self.may_have_failed(it);
        self.void_orders(self.provisionally_given_up().filter(is_void).cloned().collect());
    }

    pub(crate) fn has_pins_of(&self, laptop: PeerId) -> bool {
        self.pinned_summaries().any(|(_, doc)| doc.pins.contains(&laptop))
    }

    /// Only a server voids an order, and never its own.
    pub(crate) fn provisionally_given_up(&self) -> impl Iterator<Item = &Member> {
        let ordered = self.roster.iter().map(|it| &**it).filter(|it| it.is_provisionally_given_up());
        ordered.filter(|it| !self.own_entry().is_laptop() && it.id() != self.me)
    }

    pub(crate) fn void_orders(&mut self, members: Vec<Member>) {
        for member in members.into_iter().map(|it| reinstated(it).raised(1)) {
            self.roster.unmet.extend((!member.is_laptop()).then_some(member.id()));
            self.adopt(member);
        }
    }

    fn order(&mut self, entries: Vec<Member>) -> Vec<Member> {
        entries.iter().for_each(|entry| self.adopt(entry.clone()));
        self.gossip.ordered_by = self.gossip.next_store();
        self.gossip.hasten_store();
        self.follow_roster();
        entries
    }

    /// The orders that were given here would survive a power cut.
    pub fn has_stored_orders(&self) -> bool {
        self.gossip.stores >= self.gossip.ordered_by
    }

    pub(crate) fn check_may_give_orders(&self) -> Result<(), Error> {
        if self.own_entry().is_laptop() {
            return Err(Error::Refused("ask a server, not a laptop"));
        }
        if self.gossip.joined { Ok(()) } else { Err(Error::CatchingUp) }
    }

    /// Leaves once it holds nothing, and goes back to draining if it turns out to hold something after all.
    pub(crate) fn review_own_drain(&mut self) {
        let own = self.own_entry();
        if own.state == MemberState::Draining && own.profile.lane() == 0 && self.is_needed_for_saving() {
            return self.adopt(Member { state: MemberState::Active, ..own.clone() }.raised(1));
        }
        // Any question about a document leaves an empty copy for a while.
        let is_empty =
            |it: &Replica| it.state.condition() == Condition::Arriving && !it.is_created() && it.loaded().is_some();
        let is_done =
            own.state != MemberState::Active && self.docs.values().all(is_empty) && !self.awaits_fellow_lanes();
        let state = if is_done { MemberState::Left } else { MemberState::Draining };
        let holds_any = self.docs.keys().any(|doc| self.summary(*doc).is_some() || self.loaded(*doc).is_none());
        if own.state != MemberState::Active && own.state != state && (holds_any || state == MemberState::Left) {
            // Nobody else knows that a silent server may hold what this disk has forgotten.
            let is_doubtful = state == MemberState::Left && self.roster.unmet.iter().any(|it| !self.is_healthy(*it));
            let marks = Marks { lost: if is_doubtful { self.next_loss() } else { own.marks.lost }, ..own.marks };
            self.adopt(Member { state, marks, ..own.clone() }.raised(1));
        }
    }

    /// Since its drain was accepted, a machine has died or been drained through another peer, and one home cannot save.
    /// If it reaches none at all, it is itself the one that is cut off.
    fn is_needed_for_saving(&self) -> bool {
        let homes = || self.members().filter(|member| member.can_be_home()).map(Member::id);
        let is_working = |peer: &PeerId| self.contacts.absent_ms(*peer, self.now.steady_ms) < RESTART_MS;
        self.count_machines(&Vec::from_iter(homes())) < 2
            || self.count_machines(&Vec::from_iter(homes().filter(is_working))) == 1
    }
}

fn reinstated(member: Member) -> Member {
    let marks = Marks { is_provisional: false, ..member.marks };
    Member { state: MemberState::Active, down: member.down && !member.is_laptop(), marks, ..member }
}

/// Those on the machine of that name, or else the peer of that name.
fn named<'a>(members: impl Iterator<Item = &'a Member>, name: &str) -> Vec<Member> {
    let matching = members.filter(|member| member.profile.machine == name || member.profile.name == name);
    let (on_machine, others): (Vec<_>, _) = matching.cloned().partition(|member| member.profile.machine == name);
    if on_machine.is_empty() { others } else { on_machine }
}
