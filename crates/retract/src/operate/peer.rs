//! `retract peer`.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Result;
use retract_peer::Peer;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::logging::Log;
use super::settings::Settings;
use super::signals::Signals;
use crate::terminal::say;

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file with any of the settings below. Flags override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    /// For `retract up`: print the peer's profile as a line of JSON, and stop when standard input closes
    #[arg(long, hide = true)]
    supervised: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let settings = match &self.config {
            Some(path) => self.settings.or_file(path)?,
            None => self.settings,
        };
        let _log = Log::start(settings.log_level()?)?;
        allow_many_open_files();
        let config = settings.into_config()?;
        let owner = config.credential.laptop_token().map(str::to_owned);
        let mut signals = Signals::catch()?;
        let mut hangups = signals.catch_hangups()?;
        let peer = Peer::start(config, crate::extra_routes)?;
        let reloading = async {
            while hangups.recv().await.is_some() {
                peer.reload();
            }
        };
        if self.supervised {
            say!("{}", serde_json::to_string(peer.profile())?);
            signals.interrupt(async {
                tokio::select! {
                    () = stdin_closed() => {}
                    () = reloading => {}
                }
            });
        } else {
            // Only to a terminal: a service's output ends up in a log, where a token does not belong.
            if let Some(token) = owner.filter(|_| std::io::stdout().is_terminal()) {
                say!("Open the editor: {}", crate::editor::link(&peer.profile().url, &[("token", &token)]));
            }
            signals.interrupt(reloading);
        }
        Ok(())
    }
}

/// The usual soft limit of 1,024 open files is fewer than a busy peer's clients, or its documents.
pub(super) fn allow_many_open_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum }).ok();
}

/// Happens however the parent ends, SIGKILL included.
async fn stdin_closed() {
    let (closed, wait) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
        drop(closed);
    });
    wait.await.ok();
}
