//! What a revert breaks at a distance: copies of the run's words, numbering, citations, names and Markdown marks.
//!
//! Call [`breaks`] with the revert's hunks and an [`Aftermath`], through which it reads no more than it needs. All
//! offsets are in characters of the text after the revert. For an undo, swap the roles: its hunks are the revert's.
//!
//! ```
//! use retract_prose::distance::{Edit, Held, Hunk, Why, breaks};
//!
//! // The run wrote `Vendor` for `Provider`. A lawyer then added the second sentence, and the run was taken back.
//! let text = "Pay Provider. Write to Vendor.";
//! let revert = [Hunk::new(4, "Provider", "Vendor")];
//! let others = [Edit { hunk: Hunk::new(13, " Write to Vendor.", ""), saw_revert: false }];
//! let marks = breaks(&revert, &Held::new(text, &others));
//! assert_eq!((marks[0].why, marks[0].range.clone()), (Why::Term, 23..29));
//! ```
//!
//! # Cost
//!
//! The hunks alone decide which checks can fire. Hunks of fewer than five plain lower-case words cause no call at all,
//! except for one of two characters where words were only removed.
//!
//! | Call | Is made |
//! | --- | --- |
//! | `text`, about 100 characters | For a hunk with a numeral or line end, and for one with a name that others used |
//! | `text`, a line | For a hunk with or between Markdown marks |
//! | `others`, a line | If that line has unpaired marks |
//! | `others`, all | Once, if a clause number, citation, capitalised word, sentence or five words in a row changed |
//! | `text`, all | Once, if the hunks and others' edits together give a candidate for a mark |

mod copies;
mod markup;
mod numbering;
pub(crate) mod references;
mod terms;

use std::cell::{LazyCell, OnceCell};
use std::ops::Range;

use crate::numbers::NUMBER_REACH;

/// A stretch of the text after the revert, and what stood in its place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hunk {
    /// Where `now` stands. It is empty where text was only removed.
    pub range: Range<usize>,
    /// Of a revert, the text that it restored. Of an [`Edit`], the text that was written.
    pub now: String,
    /// Of a revert, the run's text that it removed. Of an [`Edit`], the deleted text that had stood before the run.
    pub before: String,
}

impl Hunk {
    pub fn new(at: usize, now: impl Into<String>, before: impl Into<String>) -> Self {
        let now = now.into();
        Self { range: at..at + now.chars().count(), now, before: before.into() }
    }
}

/// A standing difference that was made since the run began, and that this revert does not take back. So after a revert
/// of part of a run, the rest of that run is among them.
///
/// Text that stands in a row is one edit however it was typed, together with what was deleted in or against it. Moved
/// text is none, unless its clause number changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    pub hunk: Hunk,
    /// Whether it was made with the revert in view. Such an edit is marked only for bringing the run's words back.
    pub saw_revert: bool,
}

/// The document after a revert, read on demand.
pub trait Aftermath {
    /// How many characters the text has.
    fn length(&self) -> usize;
    /// Some of the text. The range lies within it.
    fn text(&self, range: Range<usize>) -> String;
    /// The edits in or against a range, in document order and without overlaps.
    fn others(&self, range: Range<usize>) -> Vec<Edit>;
}

/// An [`Aftermath`] for a caller that has everything at hand.
pub struct Held<'a> {
    text: Vec<char>,
    others: &'a [Edit],
}

impl<'a> Held<'a> {
    pub fn new(text: &str, others: &'a [Edit]) -> Self {
        Self { text: text.chars().collect(), others }
    }
}

impl Aftermath for Held<'_> {
    fn length(&self) -> usize {
        self.text.len()
    }

    fn text(&self, range: Range<usize>) -> String {
        self.text[range].iter().collect()
    }

    fn others(&self, range: Range<usize>) -> Vec<Edit> {
        let from = self.others.partition_point(|edit| edit.hunk.range.end < range.start);
        self.others[from..].iter().take_while(|edit| edit.hunk.range.start <= range.end).cloned().collect()
    }
}

/// Why some text needs a look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Why {
    /// It repeats five or more of the run's words in a row. Or it is empty, where someone deleted a sentence that the
    /// run had repeated, so that neither is left.
    Copied,
    /// It is a clause or list number that the revert leaves doubled or out of sequence.
    Numbering,
    /// It cites a clause whose number the revert changed or removed, or is restored and cites one that others did.
    Reference,
    /// It is a name that only the run had, or is restored and is a name that others have replaced everywhere.
    Term,
    /// It is a Markdown mark that the revert left unpaired or turned inside out.
    Markup,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub why: Why,
    pub range: Range<usize>,
}

/// The marks that a revert calls for, in document order. Without others' edits there are none.
///
/// `revert` is what it did to the text, in document order and without overlaps. Lines that it moved back are one hunk
/// that removes them and one that restores them.
pub fn breaks(revert: &[Hunk], aftermath: &dyn Aftermath) -> Vec<Mark> {
    let scene = Scene { revert, aftermath, others: OnceCell::new(), whole: OnceCell::new() };
    let own = Numerals::among(&scene, revert.iter());
    let theirs = LazyCell::new(|| Numerals::among(&scene, scene.unaware()));
    let found = [
        (Why::Copied, copies::find(&scene)),
        (Why::Numbering, numbering::find(&scene, &own, &theirs)),
        (Why::Reference, references::find(&scene, &own, &theirs)),
        (Why::Term, terms::find(&scene)),
        (Why::Markup, markup::find(&scene)),
    ];
    let marks = found.into_iter().flat_map(|(why, ranges)| ranges.into_iter().map(move |range| Mark { why, range }));
    let mut marks: Vec<Mark> = marks.collect();
    marks.sort_by_key(|mark| (mark.range.start, mark.range.end, mark.why));
    marks.dedup();
    marks
}

/// What the checks share. The two costly reads are made at most once.
struct Scene<'a> {
    revert: &'a [Hunk],
    aftermath: &'a dyn Aftermath,
    others: OnceCell<Vec<Edit>>,
    whole: OnceCell<(String, Vec<char>)>,
}

impl Scene<'_> {
    fn edits(&self) -> &[Edit] {
        self.others.get_or_init(|| self.aftermath.others(0..self.aftermath.length()))
    }

    fn others(&self) -> impl Iterator<Item = &Hunk> + Clone {
        self.edits().iter().map(|edit| &edit.hunk)
    }

    /// The edits that were made without the revert in view.
    fn unaware(&self) -> impl Iterator<Item = &Hunk> + Clone {
        self.edits().iter().filter(|edit| !edit.saw_revert).map(|edit| &edit.hunk)
    }

    /// All the text, as a string and as characters.
    fn whole(&self) -> &(String, Vec<char>) {
        self.whole.get_or_init(|| {
            let text = self.aftermath.text(0..self.aftermath.length());
            let chars = chars_of(&text);
            (text, chars)
        })
    }

    /// As much of a range as lies within the text.
    fn read(&self, range: Range<usize>) -> Vec<char> {
        let end = range.end.min(self.aftermath.length());
        chars_of(&self.aftermath.text(range.start.min(end)..end))
    }

    fn window<'h>(&self, hunk: &'h Hunk) -> Window<'h> {
        let start = hunk.range.start.saturating_sub(NUMBER_REACH);
        let now = self.read(start..hunk.range.end + NUMBER_REACH);
        Window { hunk, start, before: without(&now, start, [hunk]), now }
    }
}

/// The surroundings of those of some hunks that could change a clause number or a citation, and what they did to numbers.
struct Numerals<'h> {
    windows: Vec<Window<'h>>,
    changes: numbering::Changes,
}

impl<'h> Numerals<'h> {
    fn among(scene: &Scene, hunks: impl Iterator<Item = &'h Hunk>) -> Self {
        let may_number = |hunk: &&Hunk| numbering::may_number(&hunk.now) || numbering::may_number(&hunk.before);
        let windows = Vec::from_iter(hunks.filter(may_number).map(|hunk| scene.window(hunk)));
        Self { changes: numbering::changes(&windows), windows }
    }
}

/// A hunk with a little text on each side, as it reads now and as it would without that hunk. Both start at `start`.
struct Window<'a> {
    hunk: &'a Hunk,
    start: usize,
    now: Vec<char>,
    before: Vec<char>,
}

/// `text`, which starts at `start`, with the earlier text of those hunks that lie within it.
fn without<'h>(text: &[char], start: usize, hunks: impl IntoIterator<Item = &'h Hunk>) -> Vec<char> {
    let (mut result, mut done) = (Vec::with_capacity(text.len()), start);
    for hunk in hunks {
        if done <= hunk.range.start && hunk.range.end <= start + text.len() {
            result.extend(&text[done - start..hunk.range.start - start]);
            result.extend(hunk.before.chars());
            done = hunk.range.end;
        }
    }
    result.extend(&text[done - start..]);
    result
}

/// Prose is nearly all ASCII, which needs no decoding.
fn chars_of(mut text: &str) -> Vec<char> {
    const BLOCK: usize = 64;
    let mut chars = Vec::with_capacity(text.len());
    while !text.is_empty() {
        let block;
        (block, text) = text.split_at(text.ceil_char_boundary(BLOCK));
        if block.is_ascii() { chars.extend(block.bytes().map(char::from)) } else { chars.extend(block.chars()) }
    }
    chars
}

fn overlap(a: &Range<usize>, b: &Range<usize>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}

fn shifted(range: &Range<usize>, by: usize) -> Range<usize> {
    range.start + by..range.end + by
}
