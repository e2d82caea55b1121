//! Takes back what someone granted where their own wall, removal, disabling or revocation had not been heard of.
//!
//! Otherwise an owner who is out could let herself in again by a group. Each server that knows of both writes an entry that
//! puts back what was there before.

use retract_prose::is_same_name;
use retract_text::{AuthorKind, Signature, TokenId};

use super::{Entry, EntryId, Fact, MatterId, Register, Role, lines};
use crate::endings::{Date, Ending, Endings};
use crate::replica::RESTATER;
use crate::{Node, PeerId, Revocation};

/// No office is cut off for longer, and a new server does not look through the firm's whole past.
const LOOKED_BACK_MS: u64 = 30 * 86_400_000;

impl Entry {
    /// With the time that its server gave it later, if that did not know the cluster's then.
    pub(super) fn dated(self, endings: &Endings) -> Self {
        Self { time_ms: endings.of_deed(self.id).unwrap_or(self.time_ms), ..self }
    }

    fn signature(&self) -> Option<Signature> {
        let ((is_admin, id, issued_ms), (label, origin)) = (self.token?, Default::default());
        let kind = if is_admin { AuthorKind::Admin } else { AuthorKind::Person };
        let (author, time_ms, token) = (self.author.clone(), self.time_ms, Some(TokenId { id, issued_ms }));
        Some(Signature { author, kind, label, origin, time_ms, nonce: 0, automatic: false, token })
    }
}

/// Of the entry that says that another was late.
fn undoing_id(late: EntryId) -> EntryId {
    EntryId::for_key(RESTATER, &late.to_string())
}

impl Register {
    pub(super) fn is_void(&self, id: EntryId) -> bool {
        self.lines.place_of(undoing_id(id)).is_some()
    }

    /// Each time at which the writer lost the right to manage these matters, if that is still so.
    pub(crate) fn oustings(
        &self,
        by: &Signature,
        matters: &[MatterId],
        deed: Option<&Entry>,
        endings: &Endings,
    ) -> Vec<Ending> {
        let in_matter = |&matter| {
            [endings.of_entries(self.walls_against(matter, by)), self.demotion(matter, by, (Role::Own, deed), endings)]
        };
        let own = [endings.of(by), endings.of_entries(self.disablings_of(by))];
        own.into_iter().chain(matters.iter().flat_map(in_matter)).flatten().collect()
    }

    /// A matter's first entry takes nothing from anyone. An owner who hands over and leaves is not out before that.
    fn is_late(&self, entry: &Entry, endings: &Endings) -> bool {
        let Some(matters) = entry.facts.first().and_then(|(fact, _)| fact.managed()) else { return false };
        let own = endings.of_entries([entry.id].into_iter());
        let oustings = entry.signature().map(|by| self.oustings(&by, matters, Some(entry), endings));
        oustings.into_iter().flatten().any(|ending| ending.at_ms < entry.time_ms && Some(ending) != own)
            && self.has_all(&entry.grounds)
    }

    /// The facts on the same subject that stood before one, going back past those that were late too.
    fn earlier(&self, fact: &Fact, replaces: &[EntryId], endings: &Endings) -> Vec<Fact> {
        let is_alike = |other: &Fact| match (fact, other) {
            (Fact::Member { name, .. }, Fact::Member { name: other, .. }) => is_same_name(name, other),
            _ => std::mem::discriminant(fact) == std::mem::discriminant(other),
        };
        let (mut due, mut seen, mut found) = (replaces.to_vec(), std::collections::BTreeSet::new(), Vec::new());
        while let Some(id) = due.pop() {
            let Some(entry) = self.entry(id).filter(|_| seen.insert(id)).map(|it| it.dated(endings)) else { continue };
            let is_late = self.is_late(&entry, endings);
            for (other, replaces) in entry.facts.into_iter().filter(|(other, _)| is_alike(other)) {
                if is_late { due.extend(replaces) } else { found.push(other) }
            }
        }
        found
    }

    /// What takes back those of a late entry's facts that still stand, and gave more than there was.
    fn undoing(&self, entry: &Entry, id: EntryId, endings: &Endings) -> Vec<(Fact, Vec<EntryId>)> {
        let undo = |(fact, replaces): &(Fact, Vec<EntryId>)| {
            self.replaced_by(id, fact)?.contains(&entry.id).then_some(())?;
            let mut earlier = self.earlier(fact, replaces, endings).into_iter();
            let before = match fact {
                Fact::Member { matter, name, role } => {
                    let role_in = |it| if let Fact::Member { role, .. } = it { role } else { None };
                    let was = earlier.map(role_in).min().flatten();
                    (was < *role).then(|| Fact::Member { matter: *matter, name: name.clone(), role: was })
                }
                _ if self.is_ending(fact) => None,
                _ => earlier.find(|it| self.is_ending(it)),
            };
            Some((before?, vec![entry.id]))
        };
        entry.facts.iter().filter_map(undo).collect()
    }
}

impl Node {
    /// Looks at the entries that may have become late. What is put back counts from the late entry's time, so the edits and
    /// the grants of whom that let in are late too.
    pub(crate) fn take_back_late_grants(&mut self) {
        let now_ms = self.clocks.time_at(self.now.steady_ms).filter(|_| self.register().is_whole);
        let Some((now_ms, from_ms)) = now_ms.and_then(|ms| Some((ms, self.roster.register.unjudged_ms.take()?))) else {
            return;
        };
        let (register, endings) = (self.register(), &self.endings);
        let since_ms = from_ms.max(now_ms.saturating_sub(LOOKED_BACK_MS));
        // A slow clock can have given an entry a time from long before its date.
        let dated = endings.deeds_since(since_ms).filter_map(|deed| register.entry(deed));
        let entries = register.signed_since(since_ms).chain(dated.filter(|it| it.time_ms < since_ms));
        let late =
            entries.map(|it| it.dated(endings)).filter(|it| !register.is_void(it.id) && register.is_late(it, endings));
        let mut late = Vec::from_iter(late);
        // One author at a time, since others may only seem late by a removal that is about to be void.
        let first = late.iter().min_by_key(|entry| entry.time_ms).map(|entry| entry.author.clone());
        late.retain(|entry| Some(&entry.author) == first.as_ref());
        let mut news = Vec::new();
        for late in &late {
            // Every server writes the same.
            let (id, time_ms) = (undoing_id(late.id), late.time_ms);
            let (author, facts) = (RESTATER.into(), register.undoing(late, id, endings));
            // Also with nothing to put back, so that it justifies no later entry.
            let date = Date { peer: PeerId(0), mark: 0, ms: time_ms };
            news.extend(Endings::date(&Revocation::Entry(id).to_string(), date));
            news.push(lines::print(&Entry {
                id,
                request: 0,
                author,
                token: None,
                time_ms,
                grounds: Vec::new(),
                facts,
            }));
        }
        if !late.is_empty() {
            self.roster.register.judge_again_from(from_ms);
        }
        self.merge_revocations(news);
    }
}
