//! Figures pass from the process that measures them to the one that lays out the table.
//!
//! Each engine runs in a process of its own, so that one that hangs or runs out of memory costs only its own cells.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// Hands one sample to the parent process. NaN says that the engine cannot do this.
pub fn report(figure: &str, value: f64) {
    println!("{figure}\t{value}");
}

/// The result of some work, and the milliseconds that it took.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

#[derive(Default)]
pub struct Samples {
    figures: BTreeMap<String, Vec<f64>>,
    /// Why a process ended early.
    pub failure: Option<String>,
}

impl Samples {
    pub fn add(&mut self, figure: &str, value: f64) {
        self.figures.entry(figure.to_owned()).or_default().push(value);
    }

    /// Runs this program with other arguments, and takes what it reports until it ends or is silent for `limit`.
    pub fn gather(&mut self, arguments: &[&str], limit: Duration) -> Result<()> {
        let mut child = Command::new(std::env::current_exe()?).args(arguments).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().context("the child has no output")?);
        let (sender, lines) = channel();
        std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        loop {
            match lines.recv_timeout(limit) {
                Ok(line) => match line.split_once('\t').and_then(|(figure, value)| Some((figure, value.parse().ok()?)))
                {
                    Some((figure, value)) => self.add(figure, value),
                    None => self.failure = Some(line),
                },
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {
                    self.failure = Some(format!("over {} s", limit.as_secs()));
                    child.kill()?;
                    break;
                }
            }
        }
        if !child.wait()?.success() {
            self.failure.get_or_insert("crashed".to_owned());
        }
        Ok(())
    }

    fn sorted(&self, figure: &str) -> Option<Vec<f64>> {
        let mut values = self.figures.get(figure)?.clone();
        values.sort_by(f64::total_cmp);
        Some(values)
    }

    pub fn median(&self, figure: &str) -> Option<f64> {
        self.sorted(figure).map(|values| values[values.len() / 2]).filter(|value| !value.is_nan())
    }

    /// The median, with the range if the samples differ.
    pub fn cell(&self, figure: &str) -> String {
        let Some(values) = self.sorted(figure) else {
            return self.failure.clone().unwrap_or("cannot".to_owned());
        };
        if values[0].is_nan() {
            return "cannot".to_owned();
        }
        let [low, median, high] = [0, values.len() / 2, values.len() - 1].map(|index| round(values[index]));
        if low == high { median } else { format!("{median} ({low}–{high})") }
    }
}

/// To three figures, or to a whole number.
pub fn round(value: f64) -> String {
    let decimals = (2.0 - value.abs().log10().floor()).clamp(0.0, 3.0);
    format!("{value:.*}", decimals as usize)
}

pub fn print_row(cells: impl IntoIterator<Item = impl AsRef<str>>) {
    println!("|{}", cells.into_iter().map(|cell| format!(" {} |", cell.as_ref())).collect::<String>());
}

pub fn print_header(cells: &[String]) {
    println!();
    print_row(cells);
    print_row(cells.iter().map(|_| "---"));
}

pub fn name_of(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
