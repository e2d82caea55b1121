//! The operator's commands.

mod admin;
mod archive;
mod keys;
mod local;
mod logging;
mod loss;
mod oidc;
mod peer;
mod settings;
mod signals;

use std::path::PathBuf;
use std::process::ExitCode;

pub use keys::{login_name, mint, name};
pub use local::{ClusterFile, LocalCluster, default_dir};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this computer, and print a link to the editor
    Up(local::Up),
    /// Make a new cluster's secret
    Init {
        /// The file to create. Every server needs a copy, and whoever has one can do anything
        #[arg(value_name = "KEYFILE")]
        key: PathBuf,
    },
    /// Found a new cluster, once, in the folder of one of its servers
    Found {
        /// That server's folder, before its first start. A new disk in a cluster that exists needs only --join
        #[arg(long)]
        dir: PathBuf,
    },
    /// Print a bearer token that every peer of the cluster accepts
    Token(keys::Token),
    /// Make the credential with which a laptop joins, and print its owner's token
    Laptop(keys::Laptop),
    /// Run one peer
    Peer(Box<peer::Args>),
    /// Move every document off a machine, and wait until it can be switched off
    Drain(admin::Drain),
    /// End the alarm over changes of a document that are damaged in every copy
    AcceptLoss(loss::AcceptLoss),
    /// Stop a token or a laptop from working, on every peer
    Revoke(admin::Revoke),
    /// Keep a copy of a document on the laptop at --url
    Pin(admin::Pin),
    /// Stop keeping a document on the laptop at --url
    Unpin(admin::Pin),
    /// Copy the whole history of a peer's documents to a file, also while the peer runs
    Backup(archive::Backup),
    /// Add the documents of backups to a stopped peer's folder
    Restore(archive::Restore),
    /// Check every checksum in a peer's folder, and rehash and replay its history
    Verify(archive::Verify),
}

/// Runs outside any async runtime, since a peer builds its own.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    let done = match command {
        Command::Up(up) => up.run(),
        Command::Init { key } => keys::init(&key),
        Command::Found { dir } => keys::found(&dir),
        Command::Token(token) => token.run(),
        Command::Laptop(laptop) => laptop.run(),
        Command::Peer(args) => args.run(),
        Command::Drain(drain) => crate::block_on(drain.run()),
        Command::AcceptLoss(loss) => crate::block_on(loss.run()),
        Command::Revoke(revoke) => return crate::block_on(revoke.run()),
        Command::Pin(pin) => crate::block_on(pin.run(true)),
        Command::Unpin(pin) => crate::block_on(pin.run(false)),
        Command::Backup(backup) => backup.run(),
        Command::Restore(restore) => restore.run(),
        Command::Verify(verify) => verify.run(),
    };
    done.map(|()| ExitCode::SUCCESS)
}
