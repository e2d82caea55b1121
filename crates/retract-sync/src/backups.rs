//! What a backup holds besides changes, which the store cannot read: the revocations, the register, and each copy's [`Growth`].
//!
//! So a restored copy marks a revoked token's edits just as its server would have, had that ever looked at it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};

use retract_store::{Copied, Disk, Error, Store, Summaries};

use crate::catalog::{noted_growth, with_noted_growth};
use crate::endings::{Ending, Endings, deed_ms_in};
use crate::growth::Growth;
use crate::roster::{self, Roster};
use crate::summary::standing_losses;
use crate::{Node, firm};

/// With the register's entries.
fn stored_revocations(disk: &impl Disk) -> Result<BTreeSet<String>, Error> {
    let blobs = retract_store::read_blobs(disk)?;
    let roster = blobs.get(roster::BLOB).and_then(|bytes| Roster::decode(bytes)).unwrap_or_default();
    let mut all = retract_store::restored_revocations(&blobs);
    all.extend(roster.revoked().iter().map(String::as_str).chain(firm::stored_lines(&blobs)).map(str::to_owned));
    // No restored server could replace a deed's stand-in date. Without it, the time that the deed bears counts.
    all.retain(|line| deed_ms_in(line) != Some(0));
    Ok(all)
}

impl Node {
    /// A backup without documents. Gives how many entries of the register it holds.
    pub fn back_up_register(disk: &impl Disk, out: impl Write) -> Result<usize, Error> {
        let all = stored_revocations(disk)?;
        retract_store::backup_only_revocations(&all, out)?;
        Ok(all.iter().filter(|line| firm::is_entry(line)).count())
    }

    /// Works on the folder of a running peer.
    pub fn back_up(disk: &impl Disk, out: impl Write) -> Result<Copied, Error> {
        let revoked = stored_revocations(disk)?;
        let unheard_ms = Endings::latest_among(&revoked).map_or(0, |ms| ms.saturating_add(1));
        let growth_in = |summary: &[u8]| {
            let mut growth = noted_growth(summary).unwrap_or_default();
            // As its server would on hearing of any other revocation.
            growth.disown_from(unheard_ms);
            postcard::to_stdvec(&growth).expect("a vector takes any length")
        };
        retract_store::backup_with_revocations(disk, &revoked, Self::is_lacking, growth_in, out)
    }

    /// A backup allows for the revocations after the last that its server knew. Another backup may bring an earlier one.
    pub(crate) fn compare_backups(&mut self, blobs: &BTreeMap<String, Vec<u8>>) {
        let sets = retract_store::revocations_by_backup(blobs);
        self.gossip.revocations.backed_up_ms = sets.iter().filter_map(Endings::latest_among).max();
        for heard in &sets {
            let mut endings = Endings::default();
            heard.iter().for_each(|entry| _ = endings.hear(entry, None));
            let unheard = self.roster.revoked().iter().filter_map(|entry| endings.hear(entry, None)).min();
            if let Some(at_ms) = unheard.filter(|&at_ms| Some(at_ms) <= Endings::latest_among(heard)) {
                self.note_unheard_by_backups(at_ms);
            }
        }
    }

    /// Has the restored copies take a revocation as news, as their server would have.
    pub(crate) fn note_unheard_by_backups(&mut self, at_ms: u64) {
        if Some(at_ms) <= self.gossip.revocations.backed_up_ms && !self.own_entry().is_laptop() {
            for doc in Vec::from_iter(self.agenda.census.grown_after(at_ms)) {
                self.with(doc, |replica, cx| replica.note_revocation(cx, Ending { at_ms, heard_ms: None }));
            }
        }
    }

    /// Into the folder of a stopped peer.
    pub fn restore<D: Disk>(from: impl Read, store: &mut Store<D>) -> Result<Copied, Error> {
        Self::restore_to_lanes(from, std::slice::from_mut(store))
    }

    /// The first lane's store comes first.
    pub fn restore_to_lanes<D: Disk>(from: impl Read, stores: &mut [Store<D>]) -> Result<Copied, Error> {
        let summaries = Summaries {
            version: Self::stored_version,
            with_growth: |summary, growth| {
                with_noted_growth(summary, growth.and_then(|bytes| postcard::from_bytes::<Growth>(bytes).ok()))
            },
            has_alarm: |document| standing_losses(document).next().is_some(),
        };
        retract_store::restore_with_summaries(from, stores, summaries)
    }
}
