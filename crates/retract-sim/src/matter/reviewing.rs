//! A reviewer who takes back runs, passages, clauses and authors, undoes that, and settles the places that are left.

use std::rc::Rc;

use retract_api::{Places, Receipt, Redline, RevertReply, RunList};
use serde_json::json;

use super::Matter;
use crate::calls::Client;
use crate::world::SECOND;

impl Matter {
    pub(super) async fn review(self: Rc<Self>, client: Client) {
        while self.goes_on_after(4).await {
            // Two reviewers who act at once often pick the same thing.
            let is_settling = self.sim.chance(0.4);
            for _ in 0..if self.sim.chance(0.25) { 2 } else { 1 } {
                let (matter, client) = (self.clone(), client.clone());
                self.sim.spawn(async move {
                    if is_settling {
                        matter.settle(&client).await
                    } else {
                        matter.revert(&client).await
                    };
                });
            }
        }
    }

    /// The rogue's runs are left to the sweep, which taking back the reviewer's own work would lift.
    async fn revert(&self, client: &Client) -> Option<()> {
        let mut entry = client.any_server();
        let RunList { runs, .. } = self.get(client, entry, "/runs?limit=6").await?;
        let run = self
            .sim
            .pick(runs.iter().filter(|run| run.edits > 0 && !["rogue", "owner", "reviewer"].contains(&&*run.author)))?;
        let Redline { passages, .. } = self.get(client, entry, &format!("/runs/{}/passages", run.run)).await?;
        let (what, mut body) = match (self.sim.draw(0..6), self.sim.pick(&passages)) {
            (0 | 1, Some(passage)) => ("reverts of a passage", json!({"run": run.run, "passages": [passage.id]})),
            (2, Some(passage)) if passage.clause.is_some() => {
                ("reverts of a clause", json!({"run": run.run, "clause": passage.clause}))
            }
            (3, _) => ("reverts of an author", json!({"author": run.author})),
            _ => ("reverts of a run of words", json!({"run": run.run, "include_unseen": self.sim.chance(0.5)})),
        };
        if self.sim.chance(0.2) {
            body["contested"] = self.sim.pick(["keep", "original"]).into();
        }
        if body["contested"] == "original" || self.sim.chance(0.3) {
            let mut preview = self.post("/reverts", body.clone());
            preview.body["dry_run"] = true.into();
            body["previewed"] =
                client.ask::<RevertReply>(entry, &preview, Some(2 * SECOND)).await.result.ok()?.version.into();
        }
        let mut last = client.send::<RevertReply>(&self.post("/reverts", body), &mut entry, None).await?.revert?;
        self.sim.world().count(what, 1);
        while self.sim.chance(0.3) && self.goes_on_after(4).await {
            let undo = self.post(&format!("/reverts/{last}/undo"), json!({}));
            last = client.send::<RevertReply>(&undo, &mut client.any_server(), None).await?.revert?;
        }
        Some(())
    }

    async fn settle(&self, client: &Client) -> Option<()> {
        let Places { places, version, .. } = self.get(client, client.any_server(), "/places").await?;
        let place = &self.sim.pick(places.iter().take(3))?.kept.id;
        let action = self.sim.pick(["leave", "remove", "restore", "keep"]);
        let settle = self.post(&format!("/places/{place}/settle"), json!({"action": action, "previewed": version}));
        client.send::<Receipt>(&settle, &mut client.any_server(), None).await?;
        self.sim.world().count("places settled", 1);
        Some(())
    }
}
