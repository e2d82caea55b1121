//! How busy each core was, which shows whether the server or the typists were a trial's limit.

use std::ops::Range;

use anyhow::Result;
use tokio::time::{Instant, sleep_until};

/// The unit of `/proc/stat`.
const TICKS_A_SECOND: f64 = 100.0;

/// Each core's busy share of some stretch of time, with the kernel's work and any other program's.
pub struct Usage(Vec<f64>);

impl Usage {
    pub async fn until(end: Instant) -> Result<Self> {
        let (start, before) = (Instant::now(), idle_ticks()?);
        sleep_until(end).await;
        let ticks = start.elapsed().as_secs_f64() * TICKS_A_SECOND;
        Ok(Self(idle_ticks()?.iter().zip(before).map(|(after, before)| 1.0 - (after - before) / ticks).collect()))
    }

    pub fn percent(&self, cores: Range<usize>) -> f64 {
        100.0 * self.0[cores.clone()].iter().sum::<f64>().max(0.0) / cores.len() as f64
    }
}

/// Counts waiting for a disk as idle. The kernel measures idle time exactly, but only samples the rest.
fn idle_ticks() -> Result<Vec<f64>> {
    let stat = std::fs::read_to_string("/proc/stat")?;
    let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    cores.map(|line| line.split_whitespace().skip(4).take(2).map(|ticks| Ok(ticks.parse::<f64>()?)).sum()).collect()
}
