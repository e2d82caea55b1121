use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
use retract_traffic::trace::Trace;
use retract_traffic::{Command, Product};

/// Plays generated and recorded editing on the text engine.
#[derive(Parser)]
enum Arguments {
    #[command(flatten)]
    Judge(Command),
    /// Replays recordings of typing (.json.gz), and checks their final text.
    Replay {
        #[arg(required = true)]
        recordings: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    match Arguments::parse() {
        Arguments::Judge(command) => command.run(&Product::boxed),
        Arguments::Replay { recordings } => {
            for path in recordings {
                let edits = Trace::read(&path)?.replay().with_context(|| format!("replaying {}", path.display()))?;
                println!("{}: {edits} edits give the recorded text", path.display());
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}
