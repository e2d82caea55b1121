//! A story of drafting and review, and the notation in which it is printed and read back.
//!
//! ```text
//! text "Pay within 30 days.\n"
//! agent1 quote "[30|60]"          the run, how it sends the change, and before[old|new]after
//! split                           the three peers are cut off from each other, until `heal`
//! lee1 backspace slip "60[|5]"
//! kim1 move select "Pay within 605 days.\n" "[|]Law"
//! lee1 ctrl-z                     or `redo`
//! revert agent1 "60"              with a word, only the passage that holds it
//! undo agent1 "60"                undoes the latest revert or undo of that
//! ```
//!
//! Indented lines are comments. Steps name text by its words, and one that finds none does nothing, so any part of a story
//! is a story.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use retract_prose::Splice;

use crate::pen::{Way, splice};
use crate::words::{chars, find_once, spell, words};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Story {
    pub(crate) text: String,
    pub(crate) steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Edit { run: String, how: How, slip: bool, changes: Vec<Pattern> },
    Move { run: String, how: How, piece: String, to: Pattern },
    CtrlZ { run: String, redo: bool },
    Revert(Subject),
    Undo(Subject),
    Split,
    Heal,
}

/// A run, or its passage that holds a word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Subject {
    pub(crate) run: String,
    pub(crate) word: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum How {
    Typed(Way),
    /// An agent's splice. For a move, the request that says so.
    Stream,
    /// An agent's quote or whole text, of which it owns what differs.
    Quote,
    /// Pasted over the sentences around the changes.
    Paste,
    PasteAll,
}

const HOWS: [(How, &str); 7] = [
    (How::Typed(Way::Select), "select"),
    (How::Typed(Way::Backspace), "backspace"),
    (How::Typed(Way::Splice), "splice"),
    (How::Stream, "send"),
    (How::Quote, "quote"),
    (How::Paste, "paste"),
    (How::PasteAll, "paste-all"),
];

/// The text before a change, what it deletes, what it inserts, and the text after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pattern(pub(crate) [String; 4]);

impl Pattern {
    /// With as few whole words around the change as tell its place.
    pub(crate) fn of(text: &[char], change: &Splice) -> Self {
        let (at, end, all) = (change.at, change.at + change.delete, words(text));
        let starts = all.iter().rev().map(|word| word.start).filter(|&start| start < at);
        let ends = all.iter().map(|word| word.end).filter(|&stop| stop > end);
        let (left, right) = (starts.clone().next().unwrap_or(0), ends.clone().next().unwrap_or(text.len()));
        let holder = |at: usize| all.iter().find(|word| word.start < at && at < word.end);
        let (from, to) = (holder(at).map_or(at, |word| word.start), holder(end).map_or(end, |word| word.end));
        let leans_left = all.iter().any(|word| word.end == at) || !all.iter().any(|word| word.start == end);
        let one_side = if leans_left { left..to } else { from..right };
        let has_word = all.iter().any(|word| from <= word.start && word.end <= to);
        let choices = [from..to, one_side, left..right].into_iter().skip(usize::from(!has_word));
        let shown = choices.into_iter().find(|each| find_once(text, &text[each.clone()]).is_some());
        let shown = shown.unwrap_or(0..text.len());
        Self([
            spell(&text[shown.start..at]),
            spell(&text[at..end]),
            change.insert.clone(),
            spell(&text[end..shown.end]),
        ])
    }

    pub(crate) fn locate(&self, text: &[char]) -> Option<Splice> {
        let [before, old, new, after] = &self.0;
        let at = find_once(text, &chars(&format!("{before}{old}{after}")))? + before.chars().count();
        Some(splice(at..at + old.chars().count(), new))
    }
}

impl Story {
    /// The same story, with each of the lawyers' changes typed in the next way.
    pub(crate) fn retyped(&self) -> Self {
        let mut story = self.clone();
        for step in &mut story.steps {
            if let Step::Edit { how: How::Typed(way), .. } | Step::Move { how: How::Typed(way), .. } = step {
                *way = Way::ALL[(*way as usize + 1) % 3];
            }
        }
        story
    }
}

pub(crate) fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [before, old, new, after] = &self.0;
        f.write_str(&quoted(&format!("{before}[{old}|{new}]{after}")))
    }
}

impl fmt::Display for How {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(HOWS.iter().find(|(how, _)| how == self).expect("each has a name").1)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.run)?;
        self.word.iter().try_for_each(|word| write!(f, " {}", quoted(word)))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Edit { run, how, slip, changes } => {
                write!(f, "{run} {how}{}", if *slip { " slip" } else { "" })?;
                changes.iter().try_for_each(|change| write!(f, " {change}"))
            }
            Self::Move { run, how, piece, to } => write!(f, "{run} move {how} {} {to}", quoted(piece)),
            Self::CtrlZ { run, redo } => write!(f, "{run} {}", if *redo { "redo" } else { "ctrl-z" }),
            Self::Revert(subject) => write!(f, "revert {subject}"),
            Self::Undo(subject) => write!(f, "undo {subject}"),
            Self::Split => f.write_str("split"),
            Self::Heal => f.write_str("heal"),
        }
    }
}

/// The bare words of a line, and the quoted strings that follow them.
fn fields(line: &str) -> Result<(Vec<&str>, Vec<String>)> {
    let (bare, strings) = line.split_at(line.find('"').unwrap_or(line.len()));
    let strings = serde_json::Deserializer::from_str(strings).into_iter().collect::<Result<_, _>>()?;
    Ok((bare.split_whitespace().collect(), strings))
}

fn pattern(text: &str) -> Result<Pattern> {
    let parts: Vec<String> = text.split(['[', '|', ']']).map(String::from).collect();
    Ok(Pattern(parts.try_into().ok().context("a change is written before[old|new]after")?))
}

fn step(line: &str) -> Result<Step> {
    let (bare, strings) = fields(line)?;
    let how = |name: &str| HOWS.iter().find(|(_, each)| *each == name).map(|(how, _)| *how).context("no such way");
    let subject = |run: &str| Subject { run: run.into(), word: strings.first().cloned() };
    Ok(match (&bare[..], &strings[..]) {
        (["split"], []) => Step::Split,
        (["heal"], []) => Step::Heal,
        (["revert", run], [] | [_]) => Step::Revert(subject(run)),
        (["undo", run], [] | [_]) => Step::Undo(subject(run)),
        (&[run, key @ ("ctrl-z" | "redo")], []) => Step::CtrlZ { run: run.into(), redo: key == "redo" },
        (&[run, "move", name], [piece, to]) => {
            Step::Move { run: run.into(), how: how(name)?, piece: piece.clone(), to: pattern(to)? }
        }
        (&[run, name] | &[run, name, "slip"], changes) => {
            let changes = changes.iter().map(|change| pattern(change)).collect::<Result<_>>()?;
            Step::Edit { run: run.into(), how: how(name)?, slip: bare.len() == 3, changes }
        }
        _ => bail!("no such step"),
    })
}

impl FromStr for Story {
    type Err = anyhow::Error;

    fn from_str(source: &str) -> Result<Self> {
        let mut lines = source.lines().filter(|line| line.starts_with(char::is_alphabetic));
        let (bare, mut strings) = fields(lines.next().unwrap_or_default())?;
        let text = strings.pop().filter(|_| bare == ["text"]).context("a story begins with: text \"…\"")?;
        let steps = lines.map(|line| step(line).with_context(|| format!("cannot read the step {line}")));
        Ok(Self { text, steps: steps.collect::<Result<_>>()? })
    }
}
