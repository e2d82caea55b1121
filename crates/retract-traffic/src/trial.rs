//! Tries a story in all three ways of typing, cuts a failing one down to what its fault needs, and tells it.

use std::fmt::Write;

use crate::pen::Way;
use crate::player::Player;
use crate::story::{How, Step, quoted};
use crate::words::{chars, spell, words};
use crate::{Counts, Fault, FaultKind, Story};

/// A story, typed in the way that shows its fault.
#[derive(Debug)]
pub struct Failure {
    pub story: Story,
    pub fault: Fault,
}

/// Plays a story as it stands, and in the other two ways of typing.
pub fn trial(story: &Story) -> Result<Counts, Failure> {
    let first = Player::play(story);
    retrial(story, &first).map_or(Ok(first.counts), Err)
}

/// The rest of the trial of a story that has been played once.
pub(crate) fn retrial(story: &Story, first: &Player) -> Option<Failure> {
    if let Some(fault) = first.fault.clone() {
        return Some(Failure { story: story.clone(), fault });
    }
    let mut other = story.clone();
    for _ in 1..Way::ALL.len() {
        other = other.retyped();
        let second = Player::play(&other);
        if let Some(fault) = second.fault {
            return Some(Failure { story: other, fault });
        }
        let calm = first.trace.iter().zip(&second.trace).take(first.calm_steps.unwrap_or(usize::MAX));
        if let Some((step, (text, _))) = calm.enumerate().find(|(_, (one, another))| one != another) {
            let ways: Vec<String> = story.steps[..step].iter().filter_map(way_of).collect();
            let detail = format!(
                "with {}, step {} gives {}",
                ways.join(", "),
                step + 1,
                quoted(text.as_deref().unwrap_or("nothing"))
            );
            return Some(Failure { story: other, fault: Fault::new(FaultKind::TypingMatters, detail) });
        }
    }
    None
}

fn way_of(step: &Step) -> Option<String> {
    match step {
        Step::Edit { how: how @ How::Typed(_), .. } | Step::Move { how: how @ How::Typed(_), .. } => {
            Some(how.to_string())
        }
        _ => None,
    }
}

impl Failure {
    /// A story with the same kind of fault, from which no step, line or word can go.
    pub fn shrunk(mut self) -> Self {
        let mut start = 0;
        loop {
            let simpler = simplifications(&self.story);
            let fails = |index: usize| {
                let failure = retrial(&simpler[index], &Player::play(&simpler[index]))?;
                (failure.fault.kind == self.fault.kind).then_some((index, failure))
            };
            match (start..simpler.len()).chain(0..start.min(simpler.len())).find_map(fails) {
                Some(found) => (start, self) = found,
                None => return self,
            }
        }
    }
}

fn simplifications(story: &Story) -> Vec<Story> {
    let mut simpler = Vec::new();
    let mut with = |steps: std::ops::Range<usize>, instead: Option<Step>| {
        let mut story = story.clone();
        story.steps.splice(steps, instead);
        simpler.push(story);
    };
    for (index, step) in story.steps.iter().enumerate().rev() {
        with(index..index + 1, None);
        // A revert and its undo can only go together.
        if index > 0 {
            with(index - 1..index + 1, None);
        }
        if let Step::Edit { run, how, slip, changes } = step {
            let edit = |slip, changes| Some(Step::Edit { run: run.clone(), how: *how, slip, changes });
            if *slip {
                with(index..index + 1, edit(false, changes.clone()));
            }
            for change in changes.iter().filter(|_| changes.len() > 1) {
                with(index..index + 1, edit(*slip, vec![change.clone()]));
            }
        }
    }
    let written = story.steps.iter().flat_map(|step| match step {
        Step::Edit { changes, .. } => changes.iter().map(|change| &change.0[2]).collect(),
        _ => Vec::new(),
    });
    let pieces = [&story.text].into_iter().chain(written).flat_map(|text| pieces(text));
    simpler.extend(pieces.map(|piece| without(story, &piece)).filter(|cut| cut != story));
    simpler
}

/// The lines, sentences and words that a text can lose and still read as prose.
fn pieces(text: &str) -> Vec<String> {
    let whole_lines =
        text.split_inclusive('\n').filter(|line| line.starts_with(char::is_uppercase) && line.ends_with('\n'));
    let sentences = text.split_inclusive('.').filter(|each| each.starts_with(' ') && each.ends_with('.'));
    let text = chars(text);
    let later = words(&text)
        .into_iter()
        .filter(|word| text[..word.start].ends_with(&[' ']) && !text[word.start].is_uppercase());
    let with_gap = later.map(|word| word.start - 1 - usize::from(text[..word.start].ends_with(&[',', ' ']))..word.end);
    whole_lines.chain(sentences).map(String::from).chain(with_gap.map(|piece| spell(&text[piece]))).collect()
}

/// The story with a piece struck from its text and from every step.
fn without(story: &Story, piece: &str) -> Story {
    let strike = |text: &mut String| {
        let is_whole = |(at, _): &(usize, &str)| {
            piece.ends_with('\n') || !text[at + piece.len()..].starts_with(|c: char| c.is_alphanumeric() || c == '-')
        };
        if let Some((at, _)) = text.match_indices(piece).find(is_whole) {
            text.replace_range(at..at + piece.len(), "");
        }
    };
    let mut story = story.clone();
    strike(&mut story.text);
    for step in &mut story.steps {
        match step {
            Step::Edit { changes, .. } => changes.iter_mut().flat_map(|change| &mut change.0).for_each(strike),
            Step::Move { piece, to, .. } => to.0.iter_mut().chain([piece]).for_each(strike),
            _ => {}
        }
    }
    story
}

/// A story in its notation, with the text that each step left on the peer where it was made.
pub fn tell(story: &Story) -> String {
    let player = Player::play(story);
    let mut told = format!("text {}\n", quoted(&story.text));
    for (step, text) in story.steps.iter().zip(&player.trace) {
        let _ = match (step, text) {
            (Step::Split, _) => writeln!(told, "{step}"),
            (_, Some(text)) => writeln!(told, "{step}\n   = {}", quoted(text)),
            (_, None) => writeln!(told, "{step}\n   (gives no text)"),
        };
    }
    told
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "{}   ! {:?}: {}", tell(&self.story), self.fault.kind, self.fault.detail)
    }
}
