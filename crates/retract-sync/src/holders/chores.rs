//! What a document's list needs from this peer, and the changes that do it.

use std::collections::BTreeSet;

use retract_text::{Signature, Written};

use super::tenure::{all_stages, anchoring};
use super::{Stage, Tenure};
use crate::catalog::CopyRole;
use crate::placement::Peers;
use crate::replica::{Context, Replica};
use crate::{Member, MemberState, PeerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Chore {
    /// Nobody is seated, as after an upgrade or a restore. The homes are listed as a create lists them.
    Found,
    Enter,
    /// Once two seated machines have its `in`.
    Seat,
    /// It is no home any more. It stops confirming once every home is seated, and has all that it held.
    Leave,
    /// It has stopped, and writes `gone` once that is stored.
    Depart,
    NoteLost(Tenure),
    /// Once every seated holder has the note, and every server that could know more has been heard.
    Strike(Tenure),
}

impl Replica {
    /// It needs only the summary.
    pub(super) fn chore(&self, cx: &Context) -> Option<Chore> {
        if !self.is_created() || cx.is_on_laptop() {
            return None;
        }
        let (own, is_home) = (self.own_tenure(cx), self.role == CopyRole::Home);
        let tenures = || self.tenures(cx.roster).copied();
        if cx.knowledge.departures.is_underway(cx.doc) {
            return Some(Chore::Depart);
        }
        if let Some(forsaken) = tenures().find(|it| it.stage < Stage::Lost && cx.has_forsaken(it)) {
            return Some(Chore::NoteLost(forsaken));
        }
        // All upgraded clusters have one ID, so a backup of one can bring its servers' names into another.
        let is_stranger = |it: &Tenure| it.stage < Stage::Lost && cx.roster.get(it.peer).is_none();
        if let Some(stranger) = tenures().find(is_stranger).filter(|_| is_home) {
            return Some(Chore::NoteLost(stranger));
        }
        if self.seated(cx.roster).next().is_none() && (is_home || self.is_saving()) {
            return Some(Chore::Found);
        }
        match own {
            None if is_home => return Some(Chore::Enter),
            Some(own) if is_home && own.stage == Stage::In => return Some(Chore::Seat),
            Some(_) if !is_home => return Some(Chore::Leave),
            _ => {}
        }
        // Only a server itself knows that its disk is another: any other's roster may be behind.
        let is_first_home = || is_home && cx.ring.homes(cx.doc, 1)[0] == cx.me;
        let is_in_charge = |it: &Tenure| match it.stage {
            Stage::Lost if it.peer == cx.me => is_home,
            Stage::Lost => !self.homes().contains(&it.peer) && is_first_home(),
            _ if it.peer == cx.me => true,
            _ => cx.roster.get(it.peer).is_some_and(|it| it.state == MemberState::Left) && is_first_home(),
        };
        let lost = tenures().filter(|it| it.is_lost(cx.roster) && is_in_charge(it)).min_by_key(|it| it.stage)?;
        Some(if lost.stage == Stage::Lost { Chore::Strike(lost) } else { Chore::NoteLost(lost) })
    }

    /// Seats the homes, and lists the servers that `may_hold` the document too. A newcomer that is not known yet is passed
    /// over, and enters by itself.
    fn first_list(&self, cx: &Context, may_hold: &[PeerId]) -> Vec<Tenure> {
        let is_known = |peer| cx.roster.get(peer).is_some_and(|member| member.marks.is_known);
        let homes = cx.ring.homes_among(cx.doc, self.summary.replicas.into(), is_known);
        let others = Vec::from_iter(may_hold.iter().copied().filter(|peer| !homes.contains(peer)));
        let seated = homes.iter().filter_map(|home| Some(self.next_tenure(cx, *home)?.at(Stage::Seated)));
        seated.chain(self.entries_for(cx, &others)).collect()
    }

    /// On their side of a cut, the servers that are marked down here may have taken the same keyed create.
    fn homes_elsewhere(&self, cx: &Context) -> Peers {
        cx.ring.homes_if_all_were_up(cx.doc, self.summary.replicas.into())
    }

    /// For a document that has just been made here. The caller logs the change. A laptop's word on who holds a document would
    /// count for nothing, so it leaves that to the first home that takes it.
    pub fn draft_first_list(&mut self, cx: &Context, is_keyed: bool) -> Option<Written> {
        let may_hold = if is_keyed { self.homes_elsewhere(cx) } else { Peers::new() };
        let tenures = if cx.is_on_laptop() { Vec::new() } else { self.first_list(cx, &may_hold) };
        self.draft_list(tenures, None)
    }

    pub fn found_list(&mut self, cx: &mut Context, unheard: &[PeerId]) {
        self.write_list(cx, self.first_list(cx, &[&self.homes_elsewhere(cx), unheard].concat()));
    }

    pub(super) fn enter_list(&mut self, cx: &mut Context) {
        self.write_list(cx, self.entries_for(cx, &[cx.me]).collect());
    }

    pub(super) fn take_seat(&mut self, cx: &mut Context, anchors: &[Tenure]) {
        let Some(seat) = self.own_tenure(cx).map(|own| own.at(Stage::Seated)) else { return };
        let drafted = self.draft_list(vec![seat], (!anchors.is_empty()).then(|| anchoring(seat, anchors)));
        self.spread_list(cx, drafted);
    }

    pub(super) fn stop_confirming(&mut self, cx: &mut Context) {
        let own = self.tenures(cx.roster).filter(|it| it.peer == cx.me && !it.is_lost(cx.roster));
        if let Some(number) = own.map(|it| it.number).max() {
            cx.knowledge.departures.begin(cx.doc, number);
            self.review_standing(cx);
        }
    }

    pub(super) fn depart(&mut self, cx: &mut Context) {
        let ended = self.tenures(cx.roster).filter(|it| it.stage < Stage::Lost && cx.has_ended(it));
        self.write_list(cx, ended.map(|it| it.at(Stage::Gone)).collect());
        cx.knowledge.departures.finish(cx.doc);
        self.place(cx);
    }

    pub(super) fn note_lost(&mut self, cx: &mut Context, lost: Tenure) {
        self.write_list(cx, vec![lost.at(Stage::Lost)]);
    }

    /// `unheard` may be holders that only the lost one knew of. They stay listed until they can say so.
    pub(super) fn strike(&mut self, cx: &mut Context, lost: Tenure, unheard: &[PeerId]) {
        self.write_list(cx, self.entries_for(cx, unheard).chain([lost.at(Stage::Gone)]).collect());
    }

    fn entries_for<'a>(&'a self, cx: &'a Context, peers: &'a [PeerId]) -> impl Iterator<Item = Tenure> + 'a {
        peers.iter().filter_map(|peer| self.next_tenure(cx, *peer))
    }

    /// The server's present tenure, or else a new one.
    fn next_tenure(&self, cx: &Context, peer: PeerId) -> Option<Tenure> {
        let Member { disk, .. } = **cx.roster.get(peer).filter(|member| member.marks.is_known)?;
        let first = Tenure { cluster: cx.roster.cluster?, peer, disk, number: 0, stage: Stage::In };
        let over = all_stages(&self.loaded()?.document).filter(|it| it.is_of_same_disk(&first));
        let last = over.map(|it| it.number.saturating_add((it.stage >= Stage::Lost).into())).max().unwrap_or(0);
        let ended = cx.knowledge.departures.last(cx.doc).filter(|_| peer == cx.me);
        Some(Tenure { number: last.max(ended.map_or(0, |it| it.saturating_add(1))), ..first })
    }

    /// In the import's name and with its time, so that no list of documents changes, and so that servers which write the same
    /// on the same version write one change.
    fn draft_list(&mut self, tenures: Vec<Tenure>, note: Option<(String, String)>) -> Option<Written> {
        let document = &mut self.loaded_mut()?.document;
        let (_, import) = document.runs().next()?;
        let (author, (label, origin)) = (import.author.clone(), Default::default());
        let signature = Signature { author, label, origin, nonce: 0, automatic: false, token: None, ..*import };
        let mut names = BTreeSet::from_iter(tenures.iter().map(Tenure::name));
        names.retain(|name| document.attribute(name).is_none());
        let note = note.as_ref().map(|(name, value)| (&name[..], &value[..]));
        let attributes = Vec::from_iter(names.iter().map(|name| (&name[..], "")).chain(note));
        (!attributes.is_empty()).then(|| document.set_attributes(&attributes, &signature, None).ok())?
    }

    fn write_list(&mut self, cx: &mut Context, tenures: Vec<Tenure>) {
        let drafted = self.draft_list(tenures, None);
        self.spread_list(cx, drafted);
    }

    fn spread_list(&mut self, cx: &mut Context, drafted: Option<Written>) {
        match drafted {
            // The next edit builds on it, and must not have to wait for it.
            Some(written) if self.in_memory().used_ms.is_some() => _ = self.publish(cx, written),
            // A push would make every holder load the document at once, whatever its room.
            Some(written) => self.log_for_pulls(cx, written),
            None => {}
        }
    }
}
