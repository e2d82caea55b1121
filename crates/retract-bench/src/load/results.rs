//! What a generator measured, in a form that adds up across generators.

use std::collections::BTreeMap;
use std::fmt;

use hdrhistogram::Histogram;
use retract_api::AuthorKind;
use serde::{Deserialize, Serialize};

use super::script::{Script, Step};
use crate::clock::SECOND_US;

/// A failure is recorded as this wait, an hour, so that it counts in every percentile.
pub(super) const NEVER_US: u64 = 3_600 * SECOND_US;
const NOTES: usize = 4;
/// The slowest reverts whose course is stored, and those that are printed.
const KEPT_COURSES: usize = 1_000;
const SHOWN_COURSES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Wait {
    /// This and the waits of edits and undos leave out those near a lost connection.
    Revert,
    /// Any revert, and its reviewer has the report.
    RevertReported,
    Keystroke,
    AgentEdit,
    Preview,
    Undo,
    Open,
    /// In a document that had just lost a connection to a replica.
    RevertAfterLoss,
    UndoAfterLoss,
    EditAfterLoss,
    /// Near a lost connection or not.
    EveryRevert,
    EveryKeystroke,
    KeystrokeDuringRevert,
    /// From when its reviewer asked, which is late if the run's edits were.
    SinceAsked,
    RevertSaved,
    /// A revert is shown on so many of its document's live connections.
    ShownOnHalf,
    ShownOnNineTenths,
    ShownOnAll,
    EditSent,
    EditAnswered,
    EditSaved,
    /// At a replica whose office has another.
    EditSavedNearby,
    /// Keystrokes again, by how busy their document is.
    InBusiest,
    InNextNine,
    InNextNinety,
    InOthers,
}

impl Wait {
    pub fn of_edit(kind: AuthorKind) -> Self {
        if kind == AuthorKind::Agent { Self::AgentEdit } else { Self::Keystroke }
    }

    /// Of a revert or an undo.
    pub fn after_loss(self) -> Self {
        if self == Self::Undo { Self::UndoAfterLoss } else { Self::RevertAfterLoss }
    }

    pub fn of_rank(rank: usize) -> Self {
        match rank {
            0 => Self::InBusiest,
            1..10 => Self::InNextNine,
            10..100 => Self::InNextNinety,
            _ => Self::InOthers,
        }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Revert => "revert, saved and shown",
            Self::RevertReported => "revert, with its report too",
            Self::Keystroke => "keystroke, saved and shown",
            Self::AgentEdit => "agent's edit, saved and shown",
            Self::Preview => "preview",
            Self::Undo => "undo, saved and shown",
            Self::Open => "open a document",
            Self::RevertAfterLoss => "revert near a lost replica",
            Self::UndoAfterLoss => "undo near a lost replica",
            Self::EditAfterLoss => "edit near a lost replica",
            Self::EveryRevert => "every revert",
            Self::EveryKeystroke => "every keystroke",
            Self::SinceAsked => "  part: revert since asked",
            Self::KeystrokeDuringRevert => "  part: keystroke in a revert",
            Self::RevertSaved => "  part: revert saved",
            Self::ShownOnHalf => "  part: revert shown to half",
            Self::ShownOnNineTenths => "  part: revert shown to 90%",
            Self::ShownOnAll => "  part: revert shown to all",
            Self::EditSent => "  part: edit sent",
            Self::EditAnswered => "  part: edit answered",
            Self::EditSaved => "  part: edit saved",
            Self::EditSavedNearby => "  part: saved in one office",
            Self::InBusiest => "  keys in the busiest document",
            Self::InNextNine => "  keys in the next 9",
            Self::InNextNinety => "  keys in the next 90",
            Self::InOthers => "  keys in the others",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Count {
    ConnectionsLost,
    /// What the client gave its caller in place of a result, after its own retries. The caller then tried again.
    ClientErrors,
    VisitFailed,
    /// The documents whose text cannot be foretold, because an edit or a revert in them failed.
    TextUnknown,
    TextRight,
    /// The reverts and undos in shared clauses whose text was read at once, and was right.
    ReviewRight,
    /// What the reverts' reports listed as kept or to be checked.
    ReportEntries,
    TextWrong,
    /// Not the expected text, on replicas that do not hold the same changes.
    TextBehind,
    TextUnread,
}

/// Microseconds, to two significant digits. Stored as pairs of a value and a count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new_with_max(2 * NEVER_US, 2).expect("these bounds are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Waits {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut waits = Self::default();
        pairs.into_iter().for_each(|(value, count)| waits.0.saturating_record_n(value, count));
        waits
    }
}

impl From<Waits> for Vec<(u64, u64)> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl Waits {
    fn failures(&self) -> u64 {
        self.0.count_at(NEVER_US)
    }

    fn quantile(&self, quantile: f64) -> String {
        match self.0.value_at_quantile(quantile) {
            NEVER_US.. => "never".into(),
            us => format!("{:.1}", us as f64 / 1000.0),
        }
    }
}

/// The course of one revert that succeeded. Its times count from when it was due.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Course {
    pub due_us: u64,
    pub doc: String,
    pub rank: usize,
    /// The replica that was asked, and when. A slow preview makes that late.
    pub asked: (String, u64),
    pub saved_us: u64,
    /// When the last client of each replica showed it.
    pub shown_us: BTreeMap<String, u64>,
}

impl Course {
    fn wait_us(&self) -> u64 {
        self.shown_us.values().copied().fold(self.saved_us, u64::max)
    }
}

impl fmt::Display for Course {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { due_us, doc, rank, asked: (url, asked_us), .. }, ms) = (self, |us: u64| us as f64 / 1e3);
        write!(f, "due at {:.3} in {doc} (rank {rank}): asked of {url} after {:.1}", ms(*due_us) / 1e3, ms(*asked_us))?;
        let shown: Vec<_> = self.shown_us.values().map(|&us| format!("{:.1}", ms(us))).collect();
        write!(f, ", saved {:.1}, shown {}", ms(self.saved_us), shown.join(" "))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Results {
    from_us: u64,
    until_us: u64,
    waits: BTreeMap<Wait, Waits>,
    /// All edits, by the second in which they were due.
    seconds: BTreeMap<u64, Waits>,
    counts: BTreeMap<Count, u64>,
    /// For edits that missed the target: the peer whose word came last, and the document.
    slow_peers: BTreeMap<String, u64>,
    slow_documents: BTreeMap<usize, u64>,
    /// When the last edit that took over five seconds was saved and shown. After a heal, the replicas agreed then.
    caught_up_us: u64,
    /// The slowest first.
    reverts: Vec<Course>,
    /// A few examples of what was counted.
    notes: BTreeMap<Count, Vec<String>>,
}

impl Results {
    pub(super) fn measuring(from_us: u64, until_us: u64) -> Self {
        Self { from_us, until_us, ..Self::default() }
    }

    fn measures(&self, due_us: u64) -> bool {
        (self.from_us..self.until_us).contains(&due_us)
    }

    /// `done_us` is `None` for a request that failed.
    pub(super) fn record(&mut self, wait: Wait, due_us: u64, done_us: Option<u64>) {
        // The first opens find the peers coldest, so they count although they precede the measured time.
        if !self.measures(due_us) && wait != Wait::Open {
            return;
        }
        let us = done_us.map_or(NEVER_US, |done_us| done_us.saturating_sub(due_us));
        self.waits.entry(wait).or_default().0.saturating_record(us);
        if matches!(wait, Wait::Keystroke | Wait::AgentEdit | Wait::EditAfterLoss) {
            self.seconds.entry(due_us / SECOND_US).or_default().0.saturating_record(us);
            if us > 5 * SECOND_US {
                self.caught_up_us = self.caught_up_us.max(done_us.unwrap_or(0));
            }
        }
    }

    pub(super) fn blame(&mut self, due_us: u64, peer: &str, rank: usize) {
        if self.measures(due_us) {
            *self.slow_peers.entry(peer.to_owned()).or_default() += 1;
            *self.slow_documents.entry(rank).or_default() += 1;
        }
    }

    pub(super) fn keep(&mut self, course: Course) {
        if self.measures(course.due_us) {
            self.keep_slowest([course]);
        }
    }

    fn keep_slowest(&mut self, courses: impl IntoIterator<Item = Course>) {
        self.reverts.extend(courses);
        self.reverts.sort_by_key(|course| std::cmp::Reverse(course.wait_us()));
        self.reverts.truncate(KEPT_COURSES);
    }

    /// Counts what was due and never sent.
    pub(super) fn fail_all(&mut self, script: Script) {
        let kind = script.kind;
        script.for_each(|(due_us, step)| self.fail(kind, due_us, step));
    }

    pub(super) fn fail(&mut self, kind: AuthorKind, due_us: u64, step: Step) {
        let waits: &[Wait] = match step {
            Step::Edit(_) if kind == AuthorKind::Agent => &[Wait::AgentEdit],
            Step::Edit(_) => &[Wait::Keystroke, Wait::EveryKeystroke],
            Step::Revert => &[Wait::Revert, Wait::EveryRevert],
            Step::NewRun => &[],
        };
        waits.iter().for_each(|&wait| self.record(wait, due_us, None));
    }

    pub(super) fn count(&mut self, count: Count) {
        self.count_by(count, 1);
    }

    pub(super) fn count_by(&mut self, count: Count, more: u64) {
        if more > 0 {
            *self.counts.entry(count).or_default() += more;
        }
    }

    pub(super) fn note(&mut self, count: Count, note: String) {
        let notes = self.notes.entry(count).or_default();
        if notes.len() < NOTES {
            notes.push(note);
        }
    }

    pub fn add(&mut self, other: Self) {
        fn merge<K: Ord, V: Default>(into: &mut BTreeMap<K, V>, from: BTreeMap<K, V>, add: impl Fn(&mut V, V)) {
            from.into_iter().for_each(|(key, value)| add(into.entry(key).or_default(), value));
        }
        (self.from_us, self.until_us) = (other.from_us, other.until_us);
        self.caught_up_us = self.caught_up_us.max(other.caught_up_us);
        merge(&mut self.waits, other.waits, |into, from| into.0 += from.0);
        merge(&mut self.seconds, other.seconds, |into, from| into.0 += from.0);
        merge(&mut self.counts, other.counts, |into, from| *into += from);
        merge(&mut self.slow_peers, other.slow_peers, |into, from| *into += from);
        merge(&mut self.slow_documents, other.slow_documents, |into, from| *into += from);
        self.keep_slowest(other.reverts);
        for (count, notes) in other.notes {
            notes.into_iter().for_each(|note| self.note(count, note));
        }
    }

    /// Some replicas were checked, and none had the wrong text.
    pub fn text_is_right(&self) -> bool {
        let any = |count| self.counts.contains_key(&count);
        any(Count::TextRight) && !any(Count::TextWrong) && !any(Count::TextBehind)
    }

    pub fn failures(&self) -> u64 {
        self.waits.values().map(Waits::failures).sum()
    }

    fn reviews(&self, kind: Wait) -> u64 {
        [kind, kind.after_loss()].iter().filter_map(|wait| self.waits.get(wait)).map(|waits| waits.0.len()).sum()
    }

    pub fn undos(&self) -> u64 {
        self.reviews(Wait::Undo)
    }

    pub fn report_entries(&self) -> u64 {
        self.counts.get(&Count::ReportEntries).copied().unwrap_or(0)
    }

    pub fn reverts(&self) -> u64 {
        self.reviews(Wait::Revert)
    }
}

fn most<K>(counts: &BTreeMap<K, u64>) -> Vec<(&K, u64)> {
    let mut all: Vec<_> = counts.iter().map(|(key, &count)| (key, count)).collect();
    all.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    all.truncate(6);
    all
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = (self.until_us - self.from_us) as f64 / SECOND_US as f64;
        let done: u64 = self.seconds.values().map(|waits| waits.0.len() - waits.failures()).sum();
        writeln!(f, "{:.0} edits/s for {seconds:.0} s from {}", done as f64 / seconds, self.from_us / SECOND_US)?;
        writeln!(f, "{:<30}     count  failed     p50     p90     p99   p99.9     max", "ms from when it was due")?;
        for (wait, waits) in &self.waits {
            write!(f, "{:<30}{:>10}{:>8}", wait.label(), waits.0.len(), waits.failures())?;
            [0.5, 0.9, 0.99, 0.999, 1.0].iter().try_for_each(|&it| write!(f, " {:>7}", waits.quantile(it)))?;
            writeln!(f)?;
        }
        let all: Vec<_> = self.seconds.values().collect();
        let step = all.len().div_ceil(30).max(1);
        let sum = |some: &[&Waits]| Waits(some.iter().fold(Waits::default().0, |sum, waits| sum + &waits.0));
        let course: Vec<_> = all.chunks(step).map(|some| sum(some).quantile(0.99)).collect();
        writeln!(f, "p99 of edits, each {step} s: {}", course.join(" "))?;
        if !self.slow_peers.is_empty() {
            writeln!(f, "slow edits by the last peer to answer: {:?}", most(&self.slow_peers))?;
            writeln!(f, "slow edits by the document's rank: {:?}", most(&self.slow_documents))?;
        }
        self.reverts.iter().take(SHOWN_COURSES).try_for_each(|course| writeln!(f, "a slow revert, {course}"))?;
        if self.caught_up_us > 0 {
            writeln!(f, "the last edit that took over 5 s was done at {:.2}", self.caught_up_us as f64 / 1e6)?;
        }
        writeln!(f, "{:?}", self.counts)?;
        self.notes
            .iter()
            .try_for_each(|(count, notes)| notes.iter().try_for_each(|it| writeln!(f, "{count:?}: {it}")))?;
        let sum = |counts: &[Count]| counts.iter().filter_map(|count| self.counts.get(count)).sum::<u64>();
        let failed: u64 = self.waits.range(..=Wait::EditAfterLoss).map(|(_, waits)| waits.failures()).sum();
        writeln!(
            f,
            "Verdict: {} requests failed, {} clients moved; {} texts right, {} wrong, {} unchecked",
            failed + sum(&[Count::ClientErrors]),
            sum(&[Count::ConnectionsLost]),
            sum(&[Count::TextRight, Count::ReviewRight]),
            sum(&[Count::TextWrong, Count::TextBehind]),
            sum(&[Count::TextUnknown, Count::TextUnread]),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_on_one_generator_reach_the_merged_percentile() {
        let mut total = Results::default();
        for failures in [0, 3] {
            let mut results = Results::measuring(SECOND_US, 2 * SECOND_US);
            results.record(Wait::Revert, 0, None);
            (0..100)
                .for_each(|i| results.record(Wait::Revert, SECOND_US, (i >= failures).then_some(SECOND_US + 2_000)));
            total.add(serde_json::from_slice(&serde_json::to_vec(&results).unwrap()).unwrap());
        }
        assert_eq!((total.reverts(), total.failures()), (200, 3));
        assert_eq!([0.5, 0.99].map(|it| total.waits[&Wait::Revert].quantile(it)), ["2.0", "never"]);
    }

    #[test]
    fn an_undo_near_a_lost_replica_counts_as_an_undo() {
        let mut results = Results::measuring(0, SECOND_US);
        results.record(Wait::Undo.after_loss(), 0, Some(2_000));
        assert_eq!((results.reverts(), results.undos()), (0, 1));
    }
}
