//! The operator's commands.

#[derive(clap::Subcommand)]
pub enum Command {}

/// Runs outside any async runtime, since a peer builds its own.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {}
}
