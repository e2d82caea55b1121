//! The `retract` command: peers, the client commands, the demo and the MCP server.

#![warn(clippy::print_stdout, clippy::print_stderr, reason = "those macros panic on a full disk; see `terminal`")]

mod choice;
mod commands;
mod connect;
mod demo;
mod draft;
mod editor;
mod mcp;
mod operate;
mod terminal;
mod written;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{Parser, Subcommand};
use retract_client::api;

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (format level {})", env!("CARGO_PKG_VERSION"), retract_peer::Level::NEWEST));

/// A shared editor for people and agents in which any run of edits can be taken back.
#[derive(Parser)]
#[command(name = "retract", version = VERSION.as_str(), after_help = "To see it work, run `retract demo`.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Have an agent rewrite a clause while lawyers type, take it back, and check every replica
    Demo(demo::Demo),
    #[command(flatten)]
    Client(Box<commands::Command>),
    /// Serve the tools for agents over MCP, on standard input and output
    Mcp(mcp::Serve),
    #[command(flatten)]
    Operate(operate::Command),
}

fn main() -> ExitCode {
    retract_peer::abort_on_panic();
    let done = |()| ExitCode::SUCCESS;
    let command = Cli::parse().command;
    let takes_stale = matches!(command, Command::Client(_));
    let result = match command {
        Command::Demo(demo) => demo::run(demo).map(done),
        Command::Client(command) => block_on(commands::run(*command)),
        Command::Mcp(serve) => block_on(serve.run()).map(done),
        Command::Operate(command) => operate::run(command),
    };
    let code = result.unwrap_or_else(|error| {
        commands::render::error(&as_api_error(&error), takes_stale);
        ExitCode::FAILURE
    });
    match terminal::output_failure().filter(|_| code != ExitCode::FAILURE) {
        Some(error) => {
            commands::render::warn(&format!("the command is done, but could not write all its output: {error}"));
            ExitCode::from(commands::NOT_SAFE)
        }
        None => code,
    }
}

fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

/// Any failure in the API's form, so that people, scripts and agents see one kind of error.
fn as_api_error(error: &anyhow::Error) -> api::Error {
    let message = format!("{error:#}");
    match error.downcast_ref() {
        Some(retract_client::Error::Peer(answer)) => api::Error { message, ..(**answer).clone() },
        // Any other code would promise that nothing was written.
        Some(last @ (retract_client::Error::Unreachable { .. } | retract_client::Error::Uncertain(_))) => {
            let retry_after_ms = last.retry_after().map(|wait| wait.as_millis() as u32);
            api::Error { retry_after_ms, ..api::Error::new(api::Code::Unavailable, message) }
        }
        _ => api::Error::new(api::Code::BadRequest, message),
    }
}

/// What a peer serves beside the API: the editor and MCP.
fn extra_routes(own_url: &str, api: axum::Router) -> axum::Router {
    editor::routes().merge(mcp::routes(own_url, api))
}

#[test]
fn the_arguments_of_every_command_fit_together() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}
