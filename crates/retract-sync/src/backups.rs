//! What a backup holds besides changes, which the store cannot read: the revocations, and each copy's [`Growth`].
//!
//! So a restored copy marks a revoked token's edits just as its server would have, had that ever looked at it.

use std::io::{Read, Write};

use retract_store::{Copied, Disk, Error, Store, Summaries};

use crate::Node;
use crate::catalog::{noted_growth, with_noted_growth};
use crate::endings::Endings;
use crate::growth::Growth;
use crate::roster::{self, Roster};
use crate::summary::standing_losses;

impl Node {
    /// Works on the folder of a running peer.
    pub fn back_up(disk: &impl Disk, out: impl Write) -> Result<Copied, Error> {
        let blobs = retract_store::read_blobs(disk)?;
        let roster = blobs.get(roster::BLOB).and_then(|bytes| Roster::decode(bytes)).unwrap_or_default();
        let revoked = roster.revoked() | &retract_store::restored_revocations(&blobs);
        let unheard_ms = Endings::latest_among(&revoked).map_or(0, |ms| ms.saturating_add(1));
        let growth_in = |summary: &[u8]| {
            let mut growth = noted_growth(summary).unwrap_or_default();
            // As its server would on hearing of any other revocation.
            growth.disown_from(unheard_ms);
            postcard::to_stdvec(&growth).expect("a vector takes any length")
        };
        retract_store::backup_with_revocations(disk, &revoked, Self::is_lacking, growth_in, out)
    }

    /// Into the folder of a stopped peer.
    pub fn restore<D: Disk>(from: impl Read, store: &mut Store<D>) -> Result<Copied, Error> {
        let summaries = Summaries {
            version: Self::stored_version,
            with_growth: |summary, growth| {
                with_noted_growth(summary, growth.and_then(|bytes| postcard::from_bytes::<Growth>(bytes).ok()))
            },
            has_alarm: |document| standing_losses(document).next().is_some(),
        };
        retract_store::restore_with_summaries(from, store, summaries)
    }
}
