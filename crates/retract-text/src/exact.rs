//! The patches between versions, made from slots, so that an editor never has to work out where its keys went.

use crate::checkout::Watch;
use crate::history::Cuts;
use crate::{ChangeId, Document, Error, Patches, Version};

impl Document {
    /// What a change did to the text at `base`, the version that it was made on.
    pub fn patches_at(&mut self, base: &Version, change: &ChangeId) -> Result<Patches, Error> {
        let (before, heads) = (self.cuts_at(base)?, self.history.find_version(&(*change).into())?);
        let (seat, mut patches) = (self.show(&heads, None), Patches::new());
        // A spare has to end at the version that it is listed with.
        let checkout = self.pool.checkout(seat, &mut self.present);
        let after = checkout.cuts().clone();
        checkout.look_at(&self.history, before, &mut Watch::Nothing);
        checkout.look_at(&self.history, after, &mut Watch::patches(&mut patches));
        self.look_at_present();
        Ok(patches)
    }

    /// The way from the text at a version to the present one. A character that shows in both is in no splice.
    /// Costs in proportion to the changes since.
    pub fn patches_since(&mut self, version: &Version) -> Result<Patches, Error> {
        Ok(self.patches_beyond(self.cuts_at(version)?))
    }

    pub(crate) fn patches_beyond(&mut self, cuts: Cuts) -> Patches {
        let mut patches = Patches::new();
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        self.present.look_at(&self.history, Cuts::new(), &mut Watch::patches(&mut patches));
        patches
    }
}
