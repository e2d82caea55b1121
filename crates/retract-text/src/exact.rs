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
        if let [head] = version.heads() {
            self.pool.askers.extend(self.history.find_run(head.run));
        }
        match self.knows_way_from(version).then(|| self.pool.crossed.take()).flatten() {
            Some((.., patches)) => Ok(patches),
            None => Ok(self.patches_beyond(self.cuts_at(version)?)),
        }
    }

    /// Keeps the patches from the newest change to the present. Whoever left the last ones unasked for is behind with
    /// their keys, and is better served by a spare.
    pub(crate) fn keep_way_from(&mut self, change: ChangeId, patches: Patches) {
        let unasked = self.pool.crossed.replace((change, self.history.graph.len, patches));
        unasked.and_then(|(id, ..)| self.history.find_run(id.run).ok()).inspect(|run| _ = self.pool.askers.remove(run));
    }

    /// Whether a version is that of the newest change, whose writing has left the patches since.
    pub(crate) fn knows_way_from(&self, version: &Version) -> bool {
        let crossed = self.pool.crossed.as_ref();
        crossed.is_some_and(|(id, len, _)| *len == self.history.graph.len && version.heads() == [id.head()])
    }

    pub(crate) fn patches_beyond(&mut self, cuts: Cuts) -> Patches {
        let mut patches = Patches::new();
        self.present.look_at(&self.history, cuts, &mut Watch::Nothing);
        self.present.look_at(&self.history, Cuts::new(), &mut Watch::patches(&mut patches));
        patches
    }
}
