//! Text and Markdown documents. They are poured into a built-in package, and then go out and come back as any file does.

mod back;
mod blocks;
mod inline;
mod literal;
mod mending;
mod package;
mod rejections;
mod tags;

use std::hash::BuildHasher;
use std::ops::Range;

pub(crate) use blocks::Poured;
use blocks::Shape;
pub use rejections::{changed_text, rejections};

use crate::map::FrameKind;
use crate::warning::quoted;
use crate::{
    Dialect, Error, Export, Exported, Map, NotApplied, Opened, Reply, Source, State, Thread, Unapplied, Warning,
    WarningKind,
};

/// More would not be read.
const MOST_WARNINGS: usize = 20;

/// One version of the text, as it goes out.
struct Version<'a> {
    source: &'a State,
    /// The byte at which each of its characters starts.
    starts: Vec<u32>,
    poured: &'a Poured<'a>,
}

impl<'a> Version<'a> {
    fn new((source, poured): (&'a State, &'a Poured<'a>)) -> Self {
        Self { source, starts: source.text().char_indices().map(|(at, _)| at as u32).collect(), poured }
    }

    fn chars_before(&self, byte: usize) -> u32 {
        self.starts.partition_point(|&start| (start as usize) < byte) as u32
    }

    /// Its words as the atoms from `first` on, each with the slot and the author that it has in the source.
    fn state(&self, first: u32) -> State {
        let (mut state, mut words) = (State::default(), String::new());
        state.newcomers.clone_from(&self.source.newcomers);
        state.open.clone_from(&self.source.open);
        let follows = |a: &blocks::Glyph, b: &blocks::Glyph| {
            a.bytes.end == b.bytes.start && [a, b].iter().all(|it| it.ch != '\n' && it.bytes.len() == it.ch.len_utf8())
        };
        for mut row in self.poured.glyphs.chunk_by(follows) {
            while let Some(glyph) = row.first() {
                // A mark is known by its line's end or its cell's bar, and an escaped sign by itself.
                let own = self.poured.text[glyph.bytes.clone()].find(|c| c == glyph.ch || glyph.ch == '\n' && c == '|');
                let at = self.chars_before(glyph.bytes.start + own.unwrap_or(0));
                let found = self.source.at(at).filter(|_| own.is_some() || glyph.ch != '\n');
                let stretches = &self.source.stretches;
                let end = stretches.get(stretches.partition_point(|it| it.end <= at)).map_or(at + 1, |it| it.end);
                let taken;
                (taken, row) = row.split_at(row.len().min((end - at) as usize));
                words.clear();
                words.extend(taken.iter().map(|glyph| glyph.ch));
                let (slot, by) = found.map_or((None, None), |(slot, _, by)| (slot, by));
                let start = state.chars();
                state.push(&words, slot, Source::Own(first + start), by);
                state.inserted.extend(self.source.inserter(at).map(|by| (start..state.chars(), by)));
            }
        }
        state
    }

    /// Those of its tables and rows in order: the slot that each begins with, and its width.
    fn keys(&self) -> impl Iterator<Item = u64> {
        self.poured.blocks.iter().flat_map(|block| match block.shape {
            Shape::Cell { row, column: 0, columns } => {
                let slot = self.source.at(self.chars_before(block.prefix.start)).and_then(|(slot, ..)| slot);
                std::iter::repeat_n(rustc_hash::FxBuildHasher.hash_one((slot, columns)), if row == 0 { 2 } else { 1 })
            }
            _ => std::iter::repeat_n(0, 0),
        })
    }

    fn glyphs_of(&self, chars: &Range<u32>) -> Range<u32> {
        let byte = |at: u32| self.starts.get(at as usize).map_or(usize::MAX, |&start| start as usize);
        let before = |at: u32| self.poured.glyphs.partition_point(|glyph| glyph.bytes.start < byte(at)) as u32;
        before(chars.start)..before(chars.end)
    }

    fn chars_of(&self, glyphs: Range<u32>) -> Range<u32> {
        let bytes = |at: u32| self.poured.glyphs.get(at as usize).map_or(usize::MAX..usize::MAX, |it| it.bytes.clone());
        self.chars_before(bytes(glyphs.start).start)..self.chars_before(bytes(glyphs.end.max(glyphs.start + 1) - 1).end)
    }
}

/// Pours texts into one file, and lets `then` have that, its map, and each text as it stands there.
fn pour<T>(sources: &[&State], then: impl FnOnce(&[u8], &Map, &[(Version, State)]) -> T) -> Result<T, Error> {
    let poured =
        Vec::from_iter(sources.iter().map(|source| Poured::new(source.text(), source.dialect, &source.unsent)));
    let (file, mut first) = (package::build(&poured), 0);
    let with_state = |version| {
        let state = Version::state(&version, first);
        first += state.chars();
        (version, state)
    };
    let versions = Vec::from_iter(sources.iter().copied().zip(&poured).map(Version::new).map(with_state));
    let mut map = crate::open(&file)?.map;
    let keyed = map.frames.iter_mut().filter(|frame| matches!(frame.kind, FrameKind::Table | FrameKind::Row { .. }));
    keyed.zip(versions.iter().flat_map(|(version, _)| version.keys())).for_each(|(frame, key)| frame.key = key);
    Ok(then(&file, &map, &versions))
}

/// [`crate::export`] for a document that did not come from a file. The sources of its states do not matter.
pub fn export_text(export: &Export) -> Result<Exported, Error> {
    pour(&Vec::from_iter([export.now].into_iter().chain(export.base)), |file, map, versions| {
        let (version, now) = &versions[0];
        let moved = |thread: &Thread| Thread { range: version.glyphs_of(&thread.range), ..thread.clone() };
        let (threads, base) = (Vec::from_iter(export.threads.iter().map(moved)), versions.get(1).map(|(_, base)| base));
        crate::export(file, map, &Export { now, base, threads: &threads, ..*export })
    })?
}

/// Where such a document's lists go out with other numbers than are typed, which only its reader can tell from ordinals.
pub fn text_warnings(state: &State) -> Vec<Warning> {
    recounted_lists(state, |_| true)
}

/// Names each by its second item, if it `is_wanted` by the byte at which that begins.
fn recounted_lists(state: &State, is_wanted: impl Fn(usize) -> bool) -> Vec<Warning> {
    let (text, mut chars, mut done) = (state.text(), 0, 0);
    let mut firsts = Vec::from_iter(blocks::shown_numbers(text, state.dialect));
    firsts.retain(|&(start, (end, shown))| text[start..end].parse() == Ok(shown.wrapping_sub(1)) && is_wanted(start));
    firsts.sort_unstable();
    let warning = |(start, (end, shown))| {
        chars += text[std::mem::replace(&mut done, start)..start].chars().count() as u32;
        let (line, typed) = (quoted(text[start..].lines().next().unwrap_or_default()), &text[start..end]);
        let message = format!(
            "{line} goes out with the number {shown}, since its list has {typed} on every item. To keep that, write `{typed}\\{}`.",
            &text[end..=end]
        );
        Warning { kind: WarningKind::TypedReference, message, at: Some(chars) }
    };
    firsts.into_iter().take(MOST_WARNINGS).map(warning).collect()
}

/// Those of the [`text_warnings`] whose lists look like ordinals, as in `1. Ebene Nord` above `1. Ebene Süd`.
pub fn doubtful_lists(state: &State) -> Vec<Warning> {
    let doubtful = retract_prose::outline(state.text()).into_iter().filter(|it| it.may_be_ordinal);
    let starts = rustc_hash::FxHashSet::from_iter(doubtful.map(|it| it.span.bytes.start));
    let line_start = |byte: usize| state.text()[..byte].trim_end_matches([' ', '\t', '\u{feff}']).len();
    recounted_lists(state, |byte| (line_start(byte)..=byte).any(|at| starts.contains(&at)))
}

/// [`crate::compare`] for such a document.
pub fn compare_text(base: &State, returned: &Opened) -> Result<Reply, Error> {
    let mut reply = compare_words_and_formats(base, returned)?;
    if base.dialect.is_outdated() {
        reply.not_applied.extend(missent_lines(base));
        reply.not_applied.sort_by_key(|entry| entry.at);
    }
    Ok(reply)
}

/// The first line that release 492499d6 would expect with other words, and so take for changed when the file comes back.
pub fn line_misread_earlier(state: &State) -> Option<String> {
    let mut earlier = (state.dialect == Dialect::Markdown).then(|| state.clone())?;
    earlier.dialect = Dialect::Second;
    missent_lines(&earlier).first().map(|line| quoted(&line.text))
}

/// The lines that went out with other words than the text has, as they were sent.
fn missent_lines(base: &State) -> Vec<NotApplied> {
    let [sent, meant] =
        [base.dialect, Dialect::Markdown].map(|dialect| Poured::new(base.text(), dialect, &base.unsent));
    let words = |poured: &Poured, block: &blocks::Block| {
        String::from_iter(poured.glyphs[block.glyphs.clone()].iter().map(|it| it.ch)).trim().to_owned()
    };
    let (right, version) = (
        rustc_hash::FxHashSet::from_iter(meant.blocks.iter().map(|it| words(&meant, it))),
        Version::new((base, &sent)),
    );
    let entry = |block: &blocks::Block| NotApplied {
        kind: Unapplied::Format,
        text: words(&sent, block),
        at: version.chars_before(block.prefix.end),
    };
    let was_sent = |block: &&blocks::Block| {
        sent.glyphs[block.glyphs.clone()].iter().all(|it| sent.dialect_at(it.bytes.start).is_outdated())
    };
    sent.blocks.iter().filter(was_sent).map(entry).filter(|entry| !right.contains(&entry.text)).collect()
}

fn compare_words_and_formats(base: &State, returned: &Opened) -> Result<Reply, Error> {
    let mut reply = compare_poured(base, returned)?;
    if reply.changes.is_empty() {
        return Ok(reply);
    }
    // Their words come in without marks, so only the new text tells which of their formats it has.
    let result = back::changed(base, &reply.changes);
    let mut growth = 0u32;
    let ends = Vec::from_iter(reply.changes.iter().map(|change| {
        growth = growth.wrapping_add(change.insert.chars().count() as u32).wrapping_sub(change.delete);
        [change.at + change.delete, (change.at + change.delete).wrapping_add(growth)]
    }));
    let in_base = |entry: NotApplied| {
        let passed = ends.partition_point(|[_, new]| *new <= entry.at);
        let at = ends[..passed].last().map_or(entry.at, |[old, new]| old + entry.at - new);
        NotApplied { at: reply.changes.get(passed).map_or(at, |next| at.min(next.at)), ..entry }
    };
    let is_of_format = |it: &NotApplied| matches!(it.kind, Unapplied::Format | Unapplied::HiddenText);
    reply.not_applied.retain(|it| !is_of_format(it));
    reply
        .not_applied
        .extend(compare_poured(&result, returned)?.not_applied.into_iter().filter(is_of_format).map(in_base));
    reply.not_applied.sort_by_key(|entry| entry.at);
    Ok(reply)
}

fn compare_poured(base: &State, returned: &Opened) -> Result<Reply, Error> {
    pour(&[base], |_, map, versions| {
        let (version, state) = &versions[0];
        let mut reply = crate::compare(map, state, returned);
        reply.changes.retain(|change| !version.poured.was_sent_as(change));
        let missed;
        (reply.changes, missed) = version.poured.changes(base, &reply.changes, |byte| version.chars_before(byte));
        reply.not_applied.extend(missed);
        reply.not_applied.iter_mut().for_each(|it| it.at = version.chars_of(it.at..it.at).start);
        reply.threads.iter_mut().for_each(|thread| thread.range = version.chars_of(thread.range.clone()));
        reply
    })
}
