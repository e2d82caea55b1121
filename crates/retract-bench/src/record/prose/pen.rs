//! What a writer of prose does next. Every edit is of whole words or whole lines, and no word is written twice.

use std::ops::Range;
use std::sync::Arc;

use retract_api::{self as api, AuthorKind};
use retract_check::{Gesture, Splice, find_marks, mark};

use super::{LINES, WORDS_PER_LINE, sentence};
use crate::record::desk::Desk;
use crate::record::write::Draft;

/// Only the first lines are cut and pasted in two edits. The rest are never away, so every read can be held to them.
const LINES_TO_CUT: u32 = LINES / 3;

pub(in crate::record) struct Pen {
    desk: Arc<Desk>,
    dice: fastrand::Rng,
    is_agent: bool,
    typing: Option<Typing>,
    clipboard: Option<String>,
}

/// A word that is being typed key by key.
struct Typing {
    /// Where it starts, and what its first key replaces.
    place: Range<usize>,
    keys: Vec<char>,
    typed: usize,
}

impl Pen {
    pub fn new(desk: &Arc<Desk>, kind: AuthorKind) -> Self {
        let dice = desk.recorder.dice.lock().expect("no task panics").fork();
        Self { desk: desk.clone(), dice, is_agent: kind == AuthorKind::Agent, typing: None, clipboard: None }
    }

    pub fn is_typing(&self) -> bool {
        self.typing.is_some()
    }

    pub fn holds_a_line(&self) -> bool {
        self.clipboard.is_some()
    }

    /// Makes the next edit in `text`. The live socket takes only offsets.
    pub fn draft(&mut self, text: &mut Vec<char>, is_live: bool) -> Draft {
        if let Some(typing) = self.typing.take() {
            return self.press(text, typing);
        }
        if let Some(line) = self.clipboard.take() {
            let at = self.line_start(text);
            return Draft {
                edits: vec![splice(text, at..at, &line)],
                gesture: Some(Gesture::Paste),
                ..Draft::default()
            };
        }
        let is_free = self.is_agent && !is_live;
        let draft = match self.dice.u8(..20) {
            0..=2 => self.move_line(text, is_free),
            3 => self.cut_line(text),
            4 => self.paste_sentence(text),
            5 => self.paste_over(text),
            6..=8 => self.words(text).map(|place| recorded(text, place.start - 1..place.end, "")),
            9..=13 => self.words(text).map(|place| self.write(text, place, "", is_free)),
            _ => self.word_end(text).map(|at| self.write(text, at..at, " ", false)),
        };
        draft.unwrap_or_else(|| self.add_word(text))
    }

    pub fn add_word(&mut self, text: &mut Vec<char>) -> Draft {
        let at = self.word_end(text).unwrap_or_default();
        recorded(text, at..at, &format!(" {}", self.desk.new_word()))
    }

    /// A person mostly types one word. An agent writes several, and if it `is_free`, also by quote or as a whole text.
    fn write(&mut self, text: &mut Vec<char>, place: Range<usize>, lead: &str, is_free: bool) -> Draft {
        if !self.is_agent && self.dice.u8(..4) > 0 {
            let keys = lead.chars().chain(self.desk.new_word().chars()).collect();
            return self.press(text, Typing { place, keys, typed: 0 });
        }
        let words: Vec<_> = (0..self.dice.usize(1..=4)).map(|_| self.desk.new_word()).collect();
        let mut draft = recorded(text, place, &(lead.to_owned() + &words.join(" ")));
        let Splice { deleted: find, inserted: replace, .. } = draft.splices[0].clone();
        match self.dice.u8(..3) {
            0 if is_free => draft.edits = vec![api::Edit::Quote(api::Quote { find, replace, ..Default::default() })],
            1 if is_free => draft.edits = vec![whole(text)],
            _ => {}
        }
        draft
    }

    /// The record has all that is typed of the word so far, so the last key is the one that writes it.
    fn press(&mut self, text: &mut Vec<char>, Typing { place, keys, typed }: Typing) -> Draft {
        let caret = place.start + typed;
        let mut draft = recorded(text, if typed == 0 { place.clone() } else { caret..caret }, &keys[typed].to_string());
        draft.splices[0].inserted = keys[..=typed].iter().collect();
        self.typing = (typed + 1 < keys.len()).then(|| Typing { place, keys, typed: typed + 1 });
        draft
    }

    /// As a drag, as a cut and a paste in one edit, or if the writer `is_free`, as a whole text.
    fn move_line(&mut self, text: &mut Vec<char>, is_free: bool) -> Option<Draft> {
        let (line, to) = (self.line(text, LINES)?, self.line_start(text));
        if to == line.start || to == line.end {
            return None;
        }
        let (moved, at) = (String::from_iter(&text[line.clone()]), if to > line.start { to - line.len() } else { to });
        let drag = api::Move { at: line.start as u32, len: line.len() as u32, to: to as u32 };
        let splices = vec![splice(text, line, ""), splice(text, at..at, &moved)];
        let edits = match self.dice.u8(..4) {
            0 => splices,
            1 if is_free => vec![whole(text)],
            _ => vec![api::Edit::Move(api::MoveEdit { moved: drag })],
        };
        Some(Draft { edits, gesture: Some(Gesture::Move), ..Draft::default() })
    }

    fn cut_line(&mut self, text: &mut Vec<char>) -> Option<Draft> {
        let line = self.line(text, LINES_TO_CUT)?;
        let cut = self.clipboard.insert(text[line.clone()].iter().collect()).clone();
        Some(Draft {
            edits: vec![splice(text, line, "")],
            gesture: Some(Gesture::Cut { text: cut }),
            ..Draft::default()
        })
    }

    fn paste_sentence(&mut self, text: &mut Vec<char>) -> Option<Draft> {
        let at = self.line(text, LINES)?.end - 1;
        Some(recorded(text, at..at, &format!(" {}", sentence((0..4).map(|_| self.desk.new_word())))))
    }

    /// Pastes two lines over themselves, with a few words of the first changed.
    fn paste_over(&mut self, text: &mut Vec<char>) -> Option<Draft> {
        let place = self.words(text)?;
        let lines = lines(text);
        let pair = lines.windows(2).find(|pair| pair[0].contains(&place.start))?;
        let (start, len, word) = (pair[0].start, pair[1].end - pair[0].start, self.desk.new_word());
        let gesture = Some(Gesture::PasteOver { text: text[pair[0].clone()].iter().collect() });
        let end = start + len + word.chars().count() - place.len();
        let Draft { splices, .. } = recorded(text, place, &word);
        let paste = api::Splice { at: start as u32, delete: len as u32, insert: text[start..end].iter().collect() };
        Some(Draft { edits: vec![api::Edit::Splice(paste)], splices, gesture })
    }

    /// One to three words in a row, each after a space, and none an anchor or the first of a sentence.
    fn words(&mut self, text: &[char]) -> Option<Range<usize>> {
        let may_go = |(place, mark): &(Range<usize>, char)| {
            stands_alone(text, place) && text[place.start].is_lowercase() && !self.desk.is_anchor(*mark)
        };
        let words: Vec<_> = find_marks(text).filter(may_go).map(|(place, _)| place).collect();
        let words: Vec<_> = words.into_iter().filter(|place| text[..place.start].ends_with(&[' '])).collect();
        let first = self.dice.choice(0..words.len())?;
        let mut place = words[first].clone();
        for next in words[first + 1..].iter().take(self.dice.usize(..3)) {
            if next.start == place.end + 1 {
                place.end = next.end;
            }
        }
        Some(place)
    }

    fn word_end(&mut self, text: &[char]) -> Option<usize> {
        let ends = find_marks(text).filter(|(place, _)| stands_alone(text, place)).map(|(place, _)| place.end);
        self.dice.choice(ends.collect::<Vec<_>>())
    }

    /// One of the first text's first `count` lines, wherever it is now.
    fn line(&mut self, text: &[char], count: u32) -> Option<Range<usize>> {
        let head = mark(self.dice.u32(..count) * WORDS_PER_LINE);
        let opens = |line: &Range<usize>| {
            find_marks(&text[line.clone()]).next().is_some_and(|it| it.0.start == 0 && it.1 == head)
        };
        lines(text).into_iter().find(opens)
    }

    fn line_start(&mut self, text: &[char]) -> usize {
        self.dice.choice(lines(text)).map_or(0, |line| line.start)
    }
}

/// Each with its line end.
fn lines(text: &[char]) -> Vec<Range<usize>> {
    let ends = (1..=text.len()).filter(|&end| text[end - 1] == '\n');
    ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end)).collect()
}

fn stands_alone(text: &[char], place: &Range<usize>) -> bool {
    !text[..place.start].last().into_iter().chain(text.get(place.end)).any(|character| character.is_alphabetic())
}

fn splice(text: &mut Vec<char>, place: Range<usize>, insert: &str) -> api::Edit {
    text.splice(place.clone(), insert.chars());
    api::Edit::Splice(api::Splice { at: place.start as u32, delete: place.len() as u32, insert: insert.into() })
}

fn whole(text: &[char]) -> api::Edit {
    api::Edit::Rewrite(api::Rewrite { text: text.iter().collect(), ..Default::default() })
}

/// A splice within a line, for the API and for the record.
fn recorded(text: &mut Vec<char>, place: Range<usize>, insert: &str) -> Draft {
    let left = find_marks(&text[..place.start]).last().map(|(_, mark)| mark);
    let right = find_marks(&text[place.end..]).next().map(|(_, mark)| mark);
    let described = Splice { left, right, deleted: text[place.clone()].iter().collect(), inserted: insert.into() };
    Draft { edits: vec![splice(text, place, insert)], splices: vec![described], gesture: None }
}
