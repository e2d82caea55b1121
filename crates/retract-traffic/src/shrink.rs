//! Cuts a failing story down to what its failure needs, and writes it as a case.

use crate::story::{Action, Manner, Step, Stroke};
use crate::words::{chars, spell};
use crate::{FaultKind, Player, Story};

/// A short story with the same kind of fault, in the notation of the cases file. A person must still say what is right.
pub fn shrink(mut story: Story, kind: FaultKind, name: &str) -> String {
    let fails = |story: &Story| Player::play(story, false).faults.iter().any(|fault| fault.kind == kind);
    let mut tried = 0;
    let mut since_progress = 0;
    let mut simpler = simplifications(&story);
    while since_progress < simpler.len() {
        let candidate = &simpler[tried % simpler.len()];
        if fails(candidate) {
            story = candidate.clone();
            (tried, since_progress) = (tried % simpler.len(), 0);
            simpler = simplifications(&story);
        } else {
            (tried, since_progress) = (tried + 1, since_progress + 1);
        }
    }
    let player = Player::play(&story, true);
    let words: Vec<_> = player.faults.iter().filter(|fault| fault.kind == kind).map(|fault| &fault.word).collect();
    let steps: String = player.transcript.iter().flatten().map(|line| format!("  {line}\n")).collect();
    format!(
        "[[case]]\nname = {}\ntext = {}\nsteps = [\n{steps}  # {kind:?}: {words:?}\n]\n",
        quoted(name),
        quoted(&story.text)
    )
}

fn simplifications(story: &Story) -> Vec<Story> {
    let mut simpler = Vec::new();
    for (index, step) in story.steps.iter().enumerate() {
        let mut with = |steps: Option<Step>| {
            let mut story = story.clone();
            story.steps.splice(index..=index, steps);
            simpler.push(story);
        };
        with(None);
        if let Step::Edit(action) = step {
            let plainer = match action.manner {
                Manner::Paste | Manner::Quote | Manner::Stream => vec![],
                Manner::Backspace(0) => vec![Manner::Paste],
                _ => vec![Manner::Paste, Manner::Backspace(0)],
            };
            plainer.into_iter().for_each(|manner| with(Some(Step::Edit(Action { manner, ..action.clone() }))));
            if action.typo.is_some() {
                with(Some(Step::Edit(Action { typo: None, ..action.clone() })));
            }
        }
    }
    let written =
        story.steps.iter().filter_map(|step| if let Step::Edit(action) = step { Some(&action.new) } else { None });
    for text in written.chain([&story.text]) {
        let pieces: Vec<&str> = text.split_inclusive([' ', '\n']).collect();
        for size in [32, 8, 3, 1] {
            simpler.extend(pieces.chunks(size).map(|chunk| without(story, &chunk.concat())).filter(|cut| cut != story));
        }
    }
    simpler
}

/// The story with some whole words struck from its text and from every edit.
fn without(story: &Story, words: &str) -> Story {
    let strike = |text: &mut String| {
        let starts_word = |(at, _): &(usize, &str)| text[..*at].chars().next_back().is_none_or(char::is_whitespace);
        if let Some((at, _)) = text.match_indices(words).find(starts_word) {
            text.replace_range(at..at + words.len(), "");
        }
    };
    let mut story = story.clone();
    strike(&mut story.text);
    for step in &mut story.steps {
        if let Step::Edit(action) = step {
            [&mut action.before, &mut action.old, &mut action.new, &mut action.after].into_iter().for_each(strike);
        }
    }
    story
}

/// A JSON string is also a TOML string.
fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// An action's strokes as steps. Backspaces and the keys that follow them fold into one step with `keys = true`.
pub(crate) fn edit_lines(action: &Action, mut text: Vec<char>, strokes: &[&Stroke]) -> Vec<String> {
    let keyed = !matches!(action.manner, Manner::Paste | Manner::Quote | Manner::Stream);
    let mut steps: Vec<(Stroke, bool)> = Vec::new();
    for &stroke in strokes {
        let key = keyed && stroke.delete + stroke.insert.chars().count() == 1;
        match steps.last_mut() {
            Some((last, true)) if key && stroke.delete == 1 && last.insert.is_empty() && stroke.at + 1 == last.at => {
                (last.at, last.delete) = (stroke.at, last.delete + 1);
            }
            Some((last, true)) if key && stroke.delete == 0 && stroke.at == last.at + last.insert.chars().count() => {
                last.insert += &stroke.insert;
            }
            _ => steps.push((stroke.clone(), key)),
        }
    }
    let line = |(stroke, keys): (Stroke, bool)| {
        let (at, end) = (stroke.at, stroke.at + stroke.delete);
        let around = |reach: usize| at.saturating_sub(reach)..text.len().min(end + reach);
        let unique = |reach: &usize| {
            text.windows(around(*reach).len().max(1)).filter(|w| **w == text[around(*reach)]).count() == 1
        };
        let shown = around((3..text.len()).find(unique).unwrap_or(text.len()));
        let (before, old, after) = (spell(&text[shown.start..at]), spell(&text[at..end]), spell(&text[end..shown.end]));
        let edit = quoted(&format!("{before}[{old}|{}]{after}", stroke.insert));
        text.splice(at..end, chars(&stroke.insert));
        let keys = if keys { ", keys = true" } else { "" };
        format!("{{ by = \"{}\", edit = {edit}, peer = {}{keys} }},", action.by.name(), action.by.peer())
    };
    steps.into_iter().map(line).collect()
}
