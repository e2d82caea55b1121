//! What happened in each second of a trial.

use std::collections::HashMap;

use crate::clock::{SECOND_US, now_us};

/// Of a try, or of a request, which has the greatest of its tries'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Refused,
    Unknown,
    Saved,
}

pub struct Tally {
    began_us: u64,
    seconds: Vec<Second>,
    /// By the request's word.
    pub fates: HashMap<u32, Fate>,
}

/// Tries count in the second in which they ended, and waits in the one in which they began.
#[derive(Clone, Default)]
struct Second {
    tries: [usize; 3],
    keys_us: Vec<u64>,
    reverts_us: Vec<u64>,
}

impl Tally {
    pub fn new(began_us: u64, seconds: usize) -> Self {
        Self { began_us, seconds: vec![Second::default(); seconds], fates: HashMap::new() }
    }

    fn second(&mut self, at_us: u64) -> Option<&mut Second> {
        self.seconds.get_mut(((at_us - self.began_us) / SECOND_US) as usize)
    }

    pub fn count_try(&mut self, fate: Fate) {
        self.second(now_us()).into_iter().for_each(|second| second.tries[fate as usize] += 1);
    }

    pub fn count_key(&mut self, due_us: u64) {
        self.second(due_us).into_iter().for_each(|second| second.keys_us.push(now_us() - due_us));
    }

    pub fn count_revert(&mut self, due_us: u64) {
        self.second(due_us).into_iter().for_each(|second| second.reverts_us.push(now_us() - due_us));
    }

    /// A row for each second, and then one for each phase.
    pub fn print(&self, phases: &[(u32, usize)]) {
        println!(" seconds  offered/s  saved/s  refused/s  unanswered/s  key ms: p50     p99  revert ms: p50     p99");
        let single = phases.iter().flat_map(|&(rate, seconds)| std::iter::repeat_n((rate, 1), seconds));
        for spans in [single.collect(), phases.to_vec()] {
            let mut from = 0;
            for (rate, len) in spans {
                let seconds = &self.seconds[from..from + len];
                let [saved, refused, unanswered] = [Fate::Saved, Fate::Refused, Fate::Unknown]
                    .map(|fate| seconds.iter().map(|second| second.tries[fate as usize]).sum::<usize>() / len);
                let [key, slow_key] = percentiles_ms(seconds.iter().flat_map(|second| &second.keys_us));
                let [revert, slow_revert] = percentiles_ms(seconds.iter().flat_map(|second| &second.reverts_us));
                let span = format!("{from}-{}", from + len);
                print!("{span:>8} {rate:>10} {saved:>8} {refused:>10} {unanswered:>13}");
                println!(" {key:>12.1} {slow_key:>7.1} {revert:>15.1} {slow_revert:>7.1}");
                from += len;
            }
            println!();
        }
    }
}

fn percentiles_ms<'a>(waits_us: impl Iterator<Item = &'a u64>) -> [f64; 2] {
    let mut waits_us = Vec::from_iter(waits_us.copied());
    waits_us.sort_unstable();
    [50, 99].map(|percent| waits_us.get(waits_us.len() * percent / 100).map_or(f64::NAN, |us| *us as f64 / 1e3))
}
