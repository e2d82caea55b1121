//! The `retract` command: peers, the client commands, the demo and the MCP server.

mod operate;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A shared editor for people and agents in which any run of edits can be taken back.
#[derive(Parser)]
#[command(name = "retract", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Operate(operate::Command),
}

fn main() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Operate(command) => operate::run(command),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
