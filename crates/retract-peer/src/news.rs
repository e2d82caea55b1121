//! Writes a line to the log when the peer's format level or health changes.

use std::time::Duration;

use retract_sync::{Ailment, Level, Node};

use crate::Shell;

const EVERY: Duration = Duration::from_secs(1);

struct Standing {
    level: Level,
    outdated_by: Option<Level>,
    ailment: Option<Ailment>,
}

impl Standing {
    fn of(node: &Node) -> Self {
        Self { level: node.level(), outdated_by: node.outdated_by(), ailment: node.ailment() }
    }
}

pub async fn log(shell: Shell) {
    let lane = shell.profile().lane();
    let mut before = Standing { ailment: None, ..shell.peek(Standing::of) };
    loop {
        tokio::time::sleep(EVERY).await;
        let now = shell.peek(Standing::of);
        if now.level != before.level && lane == 0 {
            tracing::info!(
                format_level = now.level.0,
                "the format level has risen; earlier releases can no longer be used"
            );
        }
        if let Some(level) = now.outdated_by.filter(|_| before.outdated_by.is_none() && lane == 0) {
            tracing::error!(
                format_level = level.0,
                "this peer is too old for its cluster; it keeps its edits, and syncs once it is upgraded"
            );
        }
        match now.ailment {
            same if same == before.ailment => {}
            Some(cause) => tracing::warn!(?cause, lane, "this peer keeps its clients waiting"),
            None => tracing::info!(lane, "this peer is well again"),
        }
        before = now;
    }
}
