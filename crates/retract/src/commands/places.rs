//! The commands for the places that reverts left alone.

use std::process::ExitCode;

use anyhow::Result;
use retract_client::api;

use super::{Action, Context, DocName, render};
use crate::connect::{by_handle, handle, short};
use crate::terminal::{FAINT, STRONG, line, paint, say};

#[derive(clap::Args)]
pub struct Places {
    #[command(flatten)]
    doc: DocName,
}

impl Action for Places {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        context.print(&doc.places().await?, |api::Places { places, .. }| {
            for together in places.chunk_by(|one, next| one.passage == next.passage) {
                if let Some(passage) = &together[0].passage {
                    say!(
                        "{}",
                        render::in_context(&passage.before, &paint(STRONG, line(&passage.present)), &passage.after)
                    );
                    say!("  It said “{}”, and the run wrote “{}”.", line(&passage.original), line(&passage.written));
                }
                for place in together {
                    say!("  {}  {}", paint(FAINT, handle(&place.kept.id)), render::place(&place.kept));
                }
                say!();
            }
            match places[..] {
                [] => say!("No place is waiting to be settled."),
                _ => say!("To settle one: retract settle {} PLACE leave|remove|restore", short(doc.id())),
            }
        })
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Choice {
    /// Leave the text as it is
    Leave,
    /// Delete the text that shows there
    Remove,
    /// Put the passage's original back
    Restore,
}

#[derive(clap::Args)]
pub struct Settle {
    #[command(flatten)]
    doc: DocName,
    /// As `retract places` names it
    place: String,
    choice: Choice,
}

impl Action for Settle {
    async fn run(self, context: &Context) -> Result<ExitCode> {
        let (doc, _) = context.find(&self.doc).await?;
        let before = doc.places().await?;
        let place = by_handle("unsettled place", &self.place, before.places.iter().map(|place| &place.kept.id))?;
        let action = match self.choice {
            Choice::Leave => api::Settlement::Leave,
            Choice::Remove => api::Settlement::Remove,
            Choice::Restore => api::Settlement::Restore,
        };
        let receipt = doc.settle(&place, api::Settle { action, ..Default::default() }).await?;
        context.receipt(&receipt, receipt.saved, |_| say!("Settled."))
    }
}
