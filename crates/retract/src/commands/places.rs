//! The commands for the places that someone should read after a revert.

use std::collections::HashMap;
use std::process::ExitCode;

use anyhow::{Context as _, Result};
use retract_client::api;

use super::marks::{self, Marks};
use super::{Action, Context, DocName, render};
use crate::choice::Settlement;
use crate::connect::{found_anywhere, only, short};
use crate::terminal::{count, line, say};

#[derive(clap::Args)]
pub struct Places {
    #[command(flatten)]
    doc: DocName,
}

impl Action for Places {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(&doc.places().await?, |api::Places { places, check, spots, .. }| {
            if spots.is_empty() {
                return say!("No place is waiting to be settled.");
            }
            say!("{} to settle, the weightiest first:", count(spots.len(), "place"));
            let marks = Marks::new(places.iter().map(|place| &place.kept), check);
            let passages: HashMap<_, _> =
                places.iter().filter_map(|place| Some((&place.kept.id, place.passage.as_ref()?))).collect();
            for spot in spots {
                marks.card(spot, spot.ids.iter().find_map(|id| passages.get(id).copied()));
            }
            say!("\nTo settle one: retract settle {} PLACE leave, or another choice that it lists", short(doc.id()));
        })
    }
}

#[derive(clap::Args)]
pub struct Settle {
    #[command(flatten)]
    doc: DocName,
    /// As `retract places` names it, or the whole `id` of one entry to settle only that
    place: String,
    choice: Settlement,
    /// With a whole `id`: the `version` that listed it. Nothing is settled if the place has been edited since
    #[arg(long, value_name = "VERSION")]
    previewed: Option<String>,
}

impl Action for Settle {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let look_up = || async {
            let before = doc.places().await?;
            let named = before.spots.iter().filter(|spot| marks::short_name(spot) == self.place);
            let entry = before.spots.iter().flat_map(|spot| &spot.ids).filter(|id| **id == self.place);
            let found = named.filter_map(|spot| spot.ids.first()).chain(entry).map(|id| (id.clone(), String::new()));
            let place = only("unsettled place", &self.place, found.collect())
                .context("a place gets a new name when it is edited, so read `retract places` again")?;
            Ok((place, before.version))
        };
        let (place, version) = found_anywhere(&doc, look_up).await?;
        let action = self.choice.into();
        // A short name stands for the text of its spot, and an `id` does not.
        let whole_spot = place != self.place;
        let previewed = self.previewed.or(whole_spot.then_some(version));
        let request = api::Settle { action, whole_spot, previewed, ..Default::default() };
        let receipt = doc.settle(&place, request).await?;
        // The settlement stands whatever happens from here on, so a later failure must not hide its receipt.
        let effect = match action {
            api::Settlement::Leave => None,
            _ => doc.after(&receipt.version).effect(&receipt.revert).await.ok(),
        };
        context.receipt(&receipt, receipt.saved, |receipt| {
            render::hunks(&effect.map(|effect| effect.hunks).unwrap_or_default());
            match &receipt.overruled_by {
                Some(api::Revert { author, settlement: Some(stands), .. }) => {
                    let (author, how) = (line(author), marks::settled_how(*stands));
                    say!("This did not stand. {author} settled the place too, and that stands: {how}.");
                }
                _ => say!("Settled: {}.", marks::settled_how(action)),
            }
            say!("To undo this: retract undo {} {}", short(doc.id()), short(&receipt.revert));
        })
    }
}
