//! The difference between two texts, as passages of whole words that a lawyer would want to read.

use std::ops::Range;

use rustc_hash::FxHashMap;
use unicode_segmentation::UnicodeSegmentation;

use crate::Span;
use crate::align::{Shared, align};
use crate::span::Ruler;

/// Unchanged text longer than this many bytes always stays its writer's, whatever was rewritten around it.
const LONGEST_SCRAP: usize = 16;

/// One step of a change, in scalar values. Splices are in document order, and each sees the text as those before left it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Splice {
    pub at: usize,
    pub delete: usize,
    pub insert: String,
}

/// A stretch of the old text and the stretch of the new text that takes its place.
#[derive(Clone, Debug)]
pub(crate) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// The splices, in whole words, that turn `old` into `new`.
pub fn diff(old: &str, new: &str) -> Vec<Splice> {
    let mut ruler = Ruler::new(new);
    let splice = |hunk: Hunk| Splice {
        at: ruler.chars_before(hunk.new.start),
        delete: old[hunk.old].chars().count(),
        insert: new[hunk.new].to_owned(),
    };
    hunks(old, new).into_iter().map(splice).collect()
}

/// The splices that turn one stretch of `text`, such as a clause, into `new`. Where the text has Windows line ends,
/// `new` gets them too, since agents write bare line feeds whatever they read.
pub fn rewrite(text: &str, span: &Span, new: &str) -> Vec<Splice> {
    let old = &text[span.bytes.clone()];
    let is_windows = |end: usize| text[..end].ends_with('\r');
    let start = span.bytes.start;
    let nearest = text[start..].find('\n').map(|end| start + end).or_else(|| text.rfind('\n'));
    // A stretch that starts between the two halves of a line end is taken as it is.
    let all_windows = old.match_indices('\n').all(|(end, _)| end > 0 && is_windows(start + end));
    let mut splices = if all_windows && nearest.is_some_and(is_windows) {
        diff(old, &new.replace("\r\n", "\n").replace('\n', "\r\n"))
    } else {
        diff(old, new)
    };
    splices.iter_mut().for_each(|splice| splice.at += span.chars.start);
    splices
}

/// The text after splices that this crate made for it.
pub fn apply(text: &str, splices: &[Splice]) -> String {
    let mut result = String::with_capacity(text.len());
    let (mut rest, mut written) = (text.chars(), 0);
    for splice in splices {
        result.extend(rest.by_ref().take(splice.at - written));
        rest.by_ref().take(splice.delete).for_each(drop);
        result.push_str(&splice.insert);
        written = splice.at + splice.insert.chars().count();
    }
    result + rest.as_str()
}

/// The differences in bytes.
pub(crate) fn hunks(old: &str, new: &str) -> Vec<Hunk> {
    let (skip, trail) = shared_lines(old, new);
    let mut numbers = FxHashMap::default();
    let before = Words::new(old, skip..old.len() - trail, &mut numbers);
    let after = Words::new(new, skip..new.len() - trail, &mut numbers);

    let mut shared = align(&before.numbers, &after.numbers);
    shared.push(Shared { old: before.numbers.len(), new: after.numbers.len(), len: 0 });
    let mut hunks: Vec<Hunk> = Vec::new();
    let (mut from, mut room) = ((0, 0), 0);
    for next in shared {
        let hunk = Hunk { old: from.0..next.old, new: from.1..next.new };
        let back = match (hunk.old.is_empty(), hunk.new.is_empty()) {
            (true, false) => after.best_slide(&hunk.new, room),
            (false, true) => before.best_slide(&hunk.old, room),
            _ => 0,
        };
        let hunk = trim(old, new, Hunk { old: before.bytes(&hunk.old, back), new: after.bytes(&hunk.new, back) });
        if hunk.size() > 0 {
            push_merging(&mut hunks, hunk, old);
        }
        (from, room) = ((next.old + next.len, next.new + next.len), next.len + back);
    }
    // A removal merged with an addition can end in the same space on both sides.
    let mut hunks: Vec<_> = hunks.into_iter().map(|hunk| trim(old, new, hunk)).filter(|hunk| hunk.size() > 0).collect();
    for index in 0..hunks.len() {
        let shared_until = hunks.get(index + 1).map_or(old.len(), |next| next.old.start);
        pass_full_stop(&mut hunks[index], old, new, shared_until);
    }
    hunks
}

/// Adding " B." after "A." can also be told as adding ". B" before its stop, which is how the words line up at the end
/// of a line. This moves such an addition or removal to after the stop.
fn pass_full_stop(hunk: &mut Hunk, old: &str, new: &str, shared_until: usize) {
    let starts = [&old[hunk.old.start..], &new[hunk.new.start..]];
    let at_stop = [". ", "; ", "? ", "! "].iter().any(|stop| {
        starts.iter().all(|start| start.starts_with(&stop[..1])) && starts.iter().any(|start| start.starts_with(stop))
    });
    if at_stop && (hunk.old.is_empty() || hunk.new.is_empty()) && hunk.old.end < shared_until {
        *hunk = Hunk { old: hunk.old.start + 1..hunk.old.end + 1, new: hunk.new.start + 1..hunk.new.end + 1 };
    }
}

/// The bytes of whole lines that both texts start and end with. A small edit of a long text then costs one comparison.
fn shared_lines(old: &str, new: &str) -> (usize, usize) {
    let (old, new) = (old.as_bytes(), new.as_bytes());
    let lead = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let skip = memchr::memrchr(b'\n', &old[..lead]).map_or(0, |at| at + 1);
    let tail = old[skip..].iter().rev().zip(new[skip..].iter().rev()).take_while(|(a, b)| a == b).count();
    (skip, memchr::memchr(b'\n', &old[old.len() - tail..]).map_or(0, |at| tail - at - 1))
}

/// A text as numbered words and marks, each with the spaces after it, so that spaces alone never line texts up.
struct Words<'a> {
    text: &'a str,
    numbers: Vec<u32>,
    /// Where each starts, and where the last ends.
    bounds: Vec<usize>,
}

impl<'a> Words<'a> {
    fn new(text: &'a str, part: Range<usize>, known: &mut FxHashMap<&'a str, u32>) -> Self {
        let pieces = text[part.clone()].split_word_bound_indices();
        let starts = pieces.filter(|(at, piece)| *at == 0 || !piece.starts_with(' ')).map(|(at, _)| part.start + at);
        let bounds: Vec<usize> = starts.chain([part.end]).collect();
        let number = |pair: &[usize]| {
            let fresh = known.len() as u32;
            *known.entry(&text[pair[0]..pair[1]]).or_insert(fresh)
        };
        Self { text, numbers: bounds.windows(2).map(number).collect(), bounds }
    }

    fn bytes(&self, words: &Range<usize>, back: usize) -> Range<usize> {
        self.bounds[words.start - back]..self.bounds[words.end - back]
    }

    /// Adding "The C. " before "The B." can also be told as adding "C. The ". This says how many words earlier, of
    /// `room`, the same change starts a line or a sentence.
    fn best_slide(&self, words: &Range<usize>, room: usize) -> usize {
        let repeats = |back: &usize| self.numbers[words.start - back] == self.numbers[words.end - back];
        let furthest = (1..=room.min(words.len())).take_while(repeats).count();
        let strength = |back: &usize| match self.text[..self.bounds[words.start - back]].trim_end_matches(' ') {
            before if before.is_empty() || before.ends_with('\n') => 2,
            before if before.ends_with(['.', ';', ':', '。']) => 1,
            _ => 0,
        };
        (0..=furthest).rev().max_by_key(strength).unwrap_or(0)
    }
}

impl Hunk {
    fn size(&self) -> usize {
        self.old.len().max(self.new.len())
    }
}

/// Leaves out the whole words and spaces that both sides of a hunk start or end with.
fn trim(old: &str, new: &str, mut hunk: Hunk) -> Hunk {
    fn same<'a>(pairs: impl Iterator<Item = (&'a str, &'a str)>) -> usize {
        pairs.take_while(|(a, b)| a == b).map(|(a, _)| a.len()).sum()
    }
    let pieces = |hunk: &Hunk| (old[hunk.old.clone()].split_word_bounds(), new[hunk.new.clone()].split_word_bounds());
    let (a, b) = pieces(&hunk);
    let lead = same(a.zip(b));
    hunk = Hunk { old: hunk.old.start + lead..hunk.old.end, new: hunk.new.start + lead..hunk.new.end };
    let (a, b) = pieces(&hunk);
    let trail = same(a.rev().zip(b.rev()));
    Hunk { old: hunk.old.start..hunk.old.end - trail, new: hunk.new.start..hunk.new.end - trail }
}

/// Joins a hunk to those before it while only a scrap lies between: a space, or a word or two that a rewrite of the
/// text on both sides happened to reuse. Line ends are never scraps.
fn push_merging(hunks: &mut Vec<Hunk>, mut hunk: Hunk, old: &str) {
    while let Some(last) = hunks.last() {
        let between = &old[last.old.end..hunk.old.start];
        if between.len() > LONGEST_SCRAP || between.contains(['\n', '\r']) {
            break;
        }
        let dwarfed = 2 * between.len() <= last.size().min(hunk.size());
        if !dwarfed && !between.chars().all(char::is_whitespace) {
            break;
        }
        hunk = Hunk { old: last.old.start..hunk.old.end, new: last.new.start..hunk.new.end };
        hunks.pop();
    }
    hunks.push(hunk);
}
