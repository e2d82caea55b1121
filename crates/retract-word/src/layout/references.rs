//! What references and notes' numbers show now.

use rustc_hash::FxHashMap;

use super::{Layout, Showing};
use crate::codes::Code;
use crate::map::{FrameKind, NOTE_FORMATS, ObjectKind, Reference, Shows};
use crate::numerals::{of_switch, spell};
use crate::read::Edition;
use crate::{Map, State};

/// A reference to more words than this keeps its stored result.
pub const LONGEST_TARGET: usize = 2_000;
/// So does one that is longer than its share of these.
pub const MOST_TARGETED: usize = 2_000_000;

pub enum Value {
    Is(String),
    /// Its target is gone.
    Broken,
    /// Only Word can work it out.
    Unknown,
}

impl Layout<'_> {
    pub(crate) fn value(&self, showing: &Showing, reference: &Reference) -> Value {
        let count =
            self.references.get_or_init(|| self.objects.iter().filter(|it| it.object.reference.is_some()).count());
        match self.whole_value(showing, reference) {
            Value::Is(words) if words.chars().count() * count > MOST_TARGETED => Value::Unknown,
            Value::Is(words) if self.map.edition == Edition::Latest => Value::Is(self.formatted(showing, words)),
            value => value,
        }
    }

    /// As the `\*` switches of its field ask.
    fn formatted(&self, showing: &Showing, words: String) -> String {
        let capital = |word: &str| {
            let mut chars = word.chars();
            String::from_iter(chars.next().into_iter().flat_map(char::to_uppercase).chain(chars))
        };
        let code = self.map.code(showing.object);
        Code::of(&code).switches("\\*").fold(words, |words, name| {
            match (&name.to_ascii_lowercase()[..], words.parse()) {
                ("upper", _) => words.to_uppercase(),
                ("lower", _) => words.to_lowercase(),
                ("firstcap", _) => capital(&words),
                ("caps", _) => words.split_inclusive(' ').map(capital).collect(),
                ("cardtext" | "ordtext", Ok(count)) if let Some(it) = of_switch(name) => {
                    spell(count, it, Edition::Latest).to_lowercase()
                }
                (_, Ok(count)) if let Some(format) = of_switch(name) => spell(count, format, Edition::Latest),
                _ => words,
            }
        })
    }

    fn whole_value(&self, showing: &Showing, reference: &Reference) -> Value {
        if reference.shows == Shows::Count {
            // One that was wrong at first follows fields that are not read, or that start the count anew.
            let count = self.counts().get(&showing.token).filter(|_| reference.stale_for.is_empty());
            return count.map_or(Value::Unknown, |count| Value::Is(count.to_string()));
        }
        let Some(bookmark) = reference.bookmark else { return Value::Broken };
        let Some([start, end]) = self.locate(&self.map.bookmarks[bookmark as usize]) else { return Value::Broken };
        let side = if start.token < showing.token { "above" } else { "below" };
        let (line, words) = (self.line_of(start.token), start.token..end.token);
        let from = match reference.shows {
            Shows::Words if reference.has_side => return Value::Is(side.to_owned()),
            Shows::Words if words.is_empty() => return Value::Broken,
            Shows::Words if words.len() > LONGEST_TARGET || end.token > line.tokens.end => return Value::Unknown,
            Shows::Words if words.contains(&showing.token) => return Value::Unknown,
            Shows::Words => {
                let (words, stored) =
                    (self.with_counts(words).trim_end_matches('\n').to_owned(), &showing.object.shown);
                return Value::Is(if words.to_lowercase() == stored.to_lowercase() { stored.clone() } else { words });
            }
            Shows::NoteNumber => {
                let note = self.objects_in(&words).iter().find(|it| it.object.kind.is_note());
                return match note.map(|note| note.shown().trim_matches(['[', ']'])) {
                    None => Value::Broken,
                    Some("") => Value::Unknown,
                    Some(number) => {
                        Value::Is(if reference.has_side { format!("{number} {side}") } else { number.to_owned() })
                    }
                };
            }
            Shows::OwnNumber => usize::MAX,
            Shows::FullNumber | Shows::Count => 0,
            Shows::RelativeNumber => {
                let both = line.number.zip(self.line_of(showing.token).number);
                both.map_or(0, |(target, own)| target.shared_levels(&own, self.map))
            }
        };
        let Some(mut cited) = line.number.map(|number| number.cited(self.map, from)) else { return Value::Broken };
        if reference.is_bare {
            cited = cited.rsplit(char::is_whitespace).next().unwrap_or_default().to_owned();
        }
        Value::Is(if reference.has_side { format!("{cited} {side}") } else { cited })
    }

    /// Those of the body's `SEQ` fields, by their tokens.
    fn counts(&self) -> &FxHashMap<usize, u32> {
        self.counts.get_or_init(|| {
            let mut last = FxHashMap::<_, u32>::default();
            FxHashMap::from_iter(self.objects.iter().filter_map(|it| {
                let reference = it.object.reference.as_ref().filter(|own| own.shows == Shows::Count)?;
                let count =
                    (self.line_of(it.token).path[0] == 0).then(|| last.entry(&reference.target).or_default())?;
                *count += 1;
                Some((it.token, *count))
            }))
        })
    }

    /// The words of some tokens, with what their counts show now.
    fn with_counts(&self, mut tokens: std::ops::Range<usize>) -> String {
        let mut words = String::new();
        for count in
            self.objects_in(&tokens).iter().filter(|it| it.changed.is_some() && self.counts().contains_key(&it.token))
        {
            words += &(self.words(tokens.start..count.token) + count.shown());
            tokens.start = self.token_at(self.tokens[count.token].at + 1).min(tokens.end);
        }
        words + &self.words(tokens)
    }

    pub(super) fn work_out_objects(&mut self) {
        let (mut counts, mut numbers) = ([0, 0], FxHashMap::default());
        // A reference may cite a note or a count that comes later.
        let (references, others): (Vec<_>, Vec<_>) = (0..self.objects.len())
            .partition(|&it| self.objects[it].object.reference.as_ref().is_some_and(|it| it.shows != Shows::Count));
        for index in others.into_iter().chain(references) {
            let showing @ Showing { object, token, .. } = &self.objects[index];
            self.objects[index].changed = match (object.kind, &object.reference) {
                _ if showing.changed.is_some() => continue,
                (_, Some(reference)) => match self.value(showing, reference) {
                    Value::Is(now) if now != object.shown && !reference.stale_for.contains(&now) => Some(now),
                    _ => None,
                },
                // In brackets, since after an amount a bare number would read as another amount.
                (ObjectKind::Footnote | ObjectKind::Endnote, _) if !object.shown.is_empty() => {
                    let which = usize::from(object.kind == ObjectKind::Endnote);
                    let own = self.map.more.notes[which].as_ref();
                    let (format, first) = own.map_or((NOTE_FORMATS[which], 1), |(format, first)| (format, *first));
                    let number = format!("[{}]", spell(first.saturating_add(counts[which]), format, self.map.edition));
                    counts[which] += 1;
                    numbers.insert(object.atoms.start, number.clone());
                    Some(number)
                }
                (ObjectKind::NoteNumber, _) => self.line_of(*token).path.iter().find_map(|&frame| {
                    let FrameKind::Note(references) = &self.map.frame(frame).kind else { return None };
                    references.iter().find_map(|atom| numbers.get(atom).cloned())
                }),
                (ObjectKind::Image, _) if object.shown.is_empty() => Some("[image]".to_owned()),
                _ if object.shown.contains('\n') => Some(object.shown.trim_end().replace('\n', "\u{2028}")),
                _ => None,
            };
        }
    }

    /// A digest of what a table of contents lists.
    pub(super) fn headings(&self) -> u64 {
        let headings = self.lines.iter().filter(|line| line.look.heading.is_some());
        let spelt = |line: &super::Line| {
            line.number.map(|number| number.printed(self.map)).unwrap_or_default() + &self.words(line.tokens.clone())
        };
        let hash = blake3::hash(String::from_iter(headings.map(spelt)).as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn has_stale_contents(&self) -> bool {
        self.objects.iter().any(|it| it.object.kind == ObjectKind::Contents) && self.map.headings != [self.headings()]
    }
}

/// Completes a new map with what later versions are compared to. `original` is given if the file has tracked changes.
pub fn note_first_values(map: &mut Map, accepted: &State, original: Option<&State>) {
    let (mut headings, mut values, mut numbers) = (Vec::new(), FxHashMap::<_, Vec<String>>::default(), Vec::new());
    for state in original.into_iter().chain([accepted]) {
        let layout = Layout::new(map, state);
        headings.push(layout.headings());
        for showing in &layout.objects {
            if let Some(Value::Is(value)) = showing.object.reference.as_ref().map(|it| layout.value(showing, it)) {
                values.entry(showing.object.atoms.start).or_default().push(value);
            }
        }
        let numbered = layout.lines.iter().filter_map(|line| Some((line.paragraph, line.number?)));
        let cited =
            numbered.filter(|(_, number)| !number.is_bullet(map)).map(|(at, number)| (at, number.cited(map, 0)));
        numbers.extend(cited);
    }
    headings.dedup();
    map.headings = headings;
    for (paragraph, cited) in numbers.into_iter().rev() {
        map.paragraphs[paragraph].cited_as = cited;
    }
    for object in &mut map.objects {
        if let Some((reference, values)) = object.reference.as_mut().zip(values.remove(&object.atoms.start)) {
            reference.stale_for = if values.contains(&object.shown) { Vec::new() } else { values };
        }
    }
}
