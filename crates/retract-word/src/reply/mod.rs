//! Compares a returned file with the version that it was made from.

mod changes;
mod margins;
mod moved;
pub(crate) mod pairing;
mod remainder;
mod result;
mod runs;
mod side;
mod twins;
mod words;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use pairing::{Bag, Candidate, pair};
use runs::Runs;
use side::Side;
use words::Fate;

use crate::layout::{Flow, Row};
use crate::map::{FrameIx, ObjectKind, Part};
use crate::{Map, Opened, Source, State, Thread};

/// One of their edits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub at: u32,
    pub delete: u32,
    pub insert: String,
    /// What the characters of `insert` look like: so many at a time.
    pub sources: Vec<(u32, Source)>,
    /// The first of the file's authors with that name. `None` if it was not tracked.
    pub by: Option<u32>,
    /// Words that it deletes too, though the base lacks them, and their sources. They were first put at `at` silently, as
    /// by rejecting a change of ours.
    pub struck: (String, Vec<(u32, Source)>),
}

impl Change {
    /// One of a text that has no file.
    pub fn untracked(at: u32, delete: u32, insert: String) -> Self {
        Self { at, delete, insert, sources: Vec::new(), by: None, struck: Default::default() }
    }
}

/// What they changed that no edit of the text can say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unapplied {
    Row,
    Table,
    Cell,
    Note,
    Header,
    Footer,
    Object(ObjectKind),
    HiddenText,
    Format,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NotApplied {
    pub kind: Unapplied,
    pub text: String,
    pub at: u32,
}

/// All offsets are into the base, and each list is in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    pub changes: Vec<Change>,
    pub not_applied: Vec<NotApplied>,
    /// All that the file has, ours too.
    pub threads: Vec<Thread>,
}

/// A character of the file that the base lacks.
#[derive(Clone, Copy)]
struct Insertion {
    from: usize,
    by: Option<u32>,
    flow: FrameIx,
    /// It came silently, and `by` deleted it.
    is_struck: bool,
}

struct Comparer<'a> {
    base: &'a Side<'a>,
    file: &'a Side<'a>,
    /// Leads from each of the file's authors to the first with that name.
    names: &'a [u32],
    /// By offset of the base: who deleted it, and what they put before it.
    deleted: BTreeMap<usize, Option<u32>>,
    inserted: BTreeMap<usize, Vec<Insertion>>,
    /// By offset of the file: the same character in the base, or else where it would stand there.
    places: Vec<Option<Result<usize, usize>>>,
    /// By offset of the file: the deleted character of the base that an insertion only moves, and its source.
    twins: FxHashMap<usize, (usize, Source)>,
    /// The file's images and boxes that have no partner in their stretch.
    strays: Vec<usize>,
    /// The file's tables that have been listed for their widths or borders.
    redrawn: FxHashSet<Option<FrameIx>>,
    /// With offsets into the file, and into the base.
    not_applied: Vec<NotApplied>,
    not_deleted: Vec<NotApplied>,
}

/// What the other side did to `base`. Saving a file, in whatever editor, is no change.
///
/// A character of `base` that is still the tracked insertion of one of the file's authors has the first with that name as its `by`.
pub fn compare(map: &Map, base: &State, returned: &Opened) -> Reply {
    let (mut whole, mut tracks, mut firsts) = (State::default(), Runs::default(), FxHashMap::default());
    for piece in &returned.pieces {
        whole.push(&piece.text, None, Source::Own(piece.atoms.start), None);
    }
    let mut at = returned.pieces.iter().map(|piece| piece.atoms.len()).sum();
    for piece in returned.pieces.iter().rev() {
        for _ in piece.atoms.clone() {
            at -= 1;
            tracks.set(at, piece.track);
        }
    }
    let (ours, file) = (&Side::new(map, base, Runs::default()), &Side::made_from(map, &returned.map, &whole, tracks));
    let (deleted, inserted, twins, strays, redrawn, not_applied, not_deleted) = Default::default();
    let names = &Vec::from_iter(
        returned
            .authors
            .iter()
            .zip(0..)
            .map(|(it, index)| *firsts.entry(retract_prose::name_key(&it.name)).or_insert(index)),
    );
    let places = vec![None; file.chars.len()];
    let mut comparer = Comparer {
        base: ours,
        file,
        names,
        deleted,
        inserted,
        places,
        twins,
        strays,
        redrawn,
        not_applied,
        not_deleted,
    };
    comparer.flows(&ours.layout.flows[0], &file.layout.flows[0]);
    comparer.find_twins();
    comparer.notes();
    comparer.margins(Part::Header, Unapplied::Header);
    comparer.margins(Part::Footer, Unapplied::Footer);
    take(&mut comparer.strays).into_iter().for_each(|at| comparer.refuse_object(at));
    comparer.spare_moved();
    comparer.reply(returned)
}

impl Comparer<'_> {
    fn flows(&mut self, base: &Flow, file: &Flow) {
        let moved = self.moved_tables(base, file);
        let [old_moved, new_moved] =
            [0, 1].map(|side| FxHashSet::from_iter(moved.iter().flat_map(|it| it[side].clone())));
        let ((old_rows, old_bags), (new_rows, new_bags)) =
            (self.base.rows(base, &old_moved), self.file.rows(file, &new_moved));
        let unmoved = |mut words: Vec<usize>, moved: &FxHashSet<usize>| {
            words.retain(|at| !moved.contains(at));
            words
        };
        let (mut old, mut new) = (self.base.chars_of(&base.lines), self.file.chars_of(&file.lines));
        let (mut old_words, mut new_words, mut start) = (Vec::new(), Vec::new(), old.start);
        let pairs = pairing::without_overwriting(&old_bags, &new_bags, pair(&old_bags, &new_bags));
        let table_of = |row: &Row| self.file.layout.lines[row.lines.end - 1].cell.map(|cell| cell.table);
        let known = pairs.iter().filter_map(|&[old, new]| old.and(new)).map(|new| table_of(new_rows[new]));
        let known = FxHashSet::from_iter(known);
        let kinds = Vec::from_iter(
            new_rows.iter().map(|row| if known.contains(&table_of(row)) { Unapplied::Row } else { Unapplied::Table }),
        );
        for [old_row, new_row] in pairs {
            let skip = |rest: &mut Range<usize>, words: &mut Vec<usize>, row: Range<usize>| {
                words.extend(std::mem::replace(&mut rest.start, row.end)..row.start);
                row
            };
            let old_chars = old_row.map(|row| skip(&mut old, &mut old_words, self.base.chars_of(&old_rows[row].lines)));
            let new_chars = new_row.map(|row| skip(&mut new, &mut new_words, self.file.chars_of(&new_rows[row].lines)));
            match (old_row, new_row) {
                (Some(old_row), Some(new_row)) => {
                    let at = std::mem::replace(&mut start, old.start);
                    self.stretches(
                        base.frame,
                        at,
                        unmoved(take(&mut old_words), &old_moved),
                        unmoved(take(&mut new_words), &new_moved),
                    );
                    self.rows(old_rows[old_row], new_rows[new_row]);
                }
                (None, Some(row)) => self.refuse(kinds[row], new_chars.unwrap_or_default()),
                _ => self.deleted.extend(old_chars.unwrap_or_default().map(|at| (at, None))),
            }
        }
        old_words.extend(old);
        new_words.extend(new);
        self.stretches(base.frame, start, unmoved(old_words, &old_moved), unmoved(new_words, &new_moved));
        for [old, new] in moved {
            self.move_to(old, new.clone(), self.spot(new.start, base, file), base.frame);
        }
    }

    fn rows(&mut self, base: &Row, file: &Row) {
        let bags = |side: &Side, row: &Row| Vec::from_iter(row.cells.iter().map(|it| side.candidate(&it.lines, &[])));
        let pairs = match base.cells.len() == file.cells.len() {
            true => (0..base.cells.len()).map(|index| [Some(index); 2]).collect(),
            false => pair(&bags(self.base, base), &bags(self.file, file)),
        };
        let (mut is_reshaped, mut is_redrawn) = (false, false);
        for [old, new] in pairs {
            match (old.map(|index| &base.cells[index]), new.map(|index| &file.cells[index])) {
                (Some(old), Some(new)) => {
                    is_reshaped |= shape(self.base, old) != shape(self.file, new);
                    let boxes = self.base.cell_box(old).zip(self.file.cell_box(new));
                    is_redrawn |= boxes.is_some_and(|(old, new)| old.is_changed_in(new));
                    self.flows(old, new)
                }
                (Some(old), None) => {
                    is_reshaped = true;
                    self.empty(old)
                }
                (None, new) => {
                    new.into_iter().for_each(|new| self.refuse(Unapplied::Cell, self.file.chars_of(&new.lines)))
                }
            }
        }
        if is_reshaped {
            self.refuse(Unapplied::Cell, self.file.chars_of(&file.lines));
        } else if is_redrawn && self.redrawn.insert(self.file.layout.map.frame(file.frame).parent) {
            let chars = self.file.chars_of(&file.lines);
            let words = self.file.shown(chars.clone()).replace('\n', " | ");
            self.list(
                Unapplied::Format,
                chars.start,
                format!("The widths, margins or borders of the table at {words:.200}"),
            );
        }
    }

    /// The character of the base that one of the file is, wherever it stands now.
    fn origin(&self, at: usize) -> Option<usize> {
        self.twins.get(&at).map(|twin| twin.0).or_else(|| self.places[at]?.ok())
    }

    /// Deletes all but the last mark of a cell or a part that the file lacks.
    fn empty(&mut self, flow: &Flow) {
        self.deleted.extend(self.base.chars_of(&flow.lines).rev().skip(1).map(|at| (at, None)));
    }

    /// Lists some characters of the file, unless they are deleted there. The offset is the file's until the end.
    fn refuse(&mut self, kind: Unapplied, chars: Range<usize>) {
        if chars.clone().any(|at| self.file.track(at).deleted.is_none()) {
            self.not_applied.push(NotApplied { kind, at: chars.start as u32, text: self.file.shown(chars) });
        }
    }

    /// Compares the paragraphs between two rows that both files have. They begin at the base's offset `at`.
    fn stretches(&mut self, flow: FrameIx, mut at: usize, mut old: Vec<usize>, mut new: Vec<usize>) {
        let (base, file) = (self.base, self.file);
        let floating = |side: &Side, all: &[usize]| Vec::from_iter(all.iter().copied().filter(|&at| side.floats(at)));
        let new_objects = floating(file, &new);
        self.objects(&floating(base, &old), &new_objects);
        // Those that still stand beside the same words help to place what is new.
        let paired = new_objects.iter().filter_map(|&theirs| Some((self.places[theirs]?.ok()?, theirs)));
        let is_fixed = |&(ours, theirs): &(usize, usize)| {
            [-1, 1].iter().any(|&way| base.beside(ours, way) == file.beside(theirs, way))
        };
        let (old_fixed, new_fixed): (Vec<_>, Vec<_>) = paired.filter(is_fixed).unzip();
        old.retain(|at| !base.floats(*at) || old_fixed.binary_search(at).is_ok());
        new.retain(|at| !file.floats(*at) || new_fixed.binary_search(at).is_ok());
        // A file needs an empty paragraph in some places where the text has no line.
        let mut shown = new.iter().filter(|&&at| file.track(at).deleted.is_none());
        if old.is_empty() && shown.nth(1).is_none() {
            return;
        }
        // LibreOffice puts a tab after a note's number.
        let is_tab = |side: &Side, words: &[usize]| words.first().is_some_and(|&at| side.chars[at] == '\t');
        let is_note = new_objects
            .first()
            .and_then(|&at| file.object(at))
            .is_some_and(|it| it.object.kind == ObjectKind::NoteNumber);
        if is_note && is_tab(file, &new) && !is_tab(base, &old) {
            new.remove(0);
        }
        [&mut old, &mut new].into_iter().for_each(Vec::shrink_to_fit);
        let ours = Vec::from_iter(old.iter().map(|&at| base.chars[at]));
        let author = |&at: &usize| base.layout.state.at(at as u32)?.2.filter(|&by| (by as usize) < self.names.len());
        let theirs = Vec::from_iter(new.iter().map(|&at| (file.chars[at], file.track(at))));
        let open = Vec::from_iter(old.iter().map(author));
        let fates = words::compare(&ours, &open, &theirs, (self.names, &base.layout.state.newcomers));
        drop((ours, open, theirs));
        for fate in fates {
            if let Fate::Kept(ours, _) | Fate::Deleted(ours, _) = fate {
                at = old[ours as usize] + 1;
            }
            match fate {
                Fate::Kept(ours, theirs) => self.places[new[theirs as usize]] = Some(Ok(old[ours as usize])),
                Fate::Deleted(ours, by) => _ = self.deleted.insert(old[ours as usize], by),
                Fate::Inserted(theirs, by) => {
                    self.places[new[theirs as usize]] = Some(Err(at));
                    self.inserted.entry(at).or_default().push(Insertion {
                        from: new[theirs as usize],
                        by,
                        flow,
                        is_struck: false,
                    });
                }
                Fate::Struck(theirs, by) => {
                    let struck = Insertion { from: new[theirs as usize], by: Some(by), flow, is_struck: true };
                    self.inserted.entry(at).or_default().push(struck);
                }
            }
        }
    }

    fn objects(&mut self, old: &[usize], new: &[usize]) {
        let listed = |side: &Side, offsets: &[usize]| -> (Vec<usize>, Vec<Candidate>) {
            let objects = offsets.iter().filter_map(|&at| Some((at, side.object(at)?.object)));
            let counts =
                |kind, shown: &str| !matches!(kind, ObjectKind::NoteNumber | ObjectKind::Other) || !shown.is_empty();
            let bag = |it: &crate::map::Embedded| {
                it.shown
                    .split_whitespace()
                    .chain([&*format!("{:?}", it.kind), &*it.pictures.to_string()])
                    .collect::<Bag>()
            };
            objects
                .filter(|(_, it)| counts(it.kind, &it.shown))
                .map(|(at, object)| (at, Candidate::new(bag(object), bag(object), side.track(at))))
                .unzip()
        };
        let ((old, old_bags), (new, new_bags)) = (listed(self.base, old), listed(self.file, new));
        let is_break = |side: &Side, at| side.object(at).is_some_and(|it| it.object.kind == ObjectKind::PageBreak);
        for [ours, theirs] in pair(&old_bags, &new_bags) {
            match (ours.map(|index| old[index]), theirs.map(|index| new[index])) {
                (Some(ours), Some(theirs)) => match self.file.track(theirs).deleted {
                    None => self.places[theirs] = Some(Ok(ours)),
                    by => _ = self.deleted.insert(ours, by),
                },
                // A page break can also be written as a property of the next paragraph, or as a section.
                (Some(ours), None) if !is_break(self.base, ours) => _ = self.deleted.insert(ours, None),
                (None, Some(theirs)) if !is_break(self.file, theirs) || self.file.track(theirs).inserted.is_some() => {
                    self.strays.push(theirs)
                }
                _ => {}
            }
        }
    }

    fn refuse_object(&mut self, at: usize) {
        // A note is listed with its words.
        let kind =
            self.file.object(at).map(|it| it.object.kind).filter(|it| !it.is_note() && !self.twins.contains_key(&at));
        kind.into_iter().for_each(|kind| self.refuse(Unapplied::Object(kind), at..at + 1));
    }

    /// Two notes are the same if their references are.
    fn notes(&mut self) {
        let mut ours = BTreeMap::from_iter(self.base.notes());
        for (reference, theirs) in self.file.notes() {
            match self.origin(reference).and_then(|own| ours.remove(&own)) {
                Some(ours) => self.flows(ours, theirs),
                None if self.file.track(reference).deleted.is_some() => {}
                None => {
                    let text = self.file.shown(self.file.chars_of(&theirs.lines));
                    self.not_applied.push(NotApplied { kind: Unapplied::Note, text, at: reference as u32 });
                }
            }
        }
        for (reference, note) in ours {
            let by = self.deleted.get(&reference).copied().flatten();
            // The last mark stays, so that words which we have added since do not join the next note.
            self.deleted.extend(self.base.chars_of(&note.lines).rev().skip(1).map(|at| (at, by)));
        }
    }

    /// Lists some characters of the base that stay, although the file lacks them.
    fn list_deleted(&mut self, kind: Unapplied, chars: Range<usize>) {
        let text = format!("[deleted] {}", self.base.shown(chars.clone()));
        self.not_deleted.push(NotApplied { kind, text, at: chars.start as u32 });
    }
}

/// A digest of where a cell stands in its table's grid, how it is merged, and all else that it, its row and its table say.
fn shape(side: &Side, cell: &Flow) -> u64 {
    let map = side.layout.map;
    let span = map.frame(cell.frame).kind.columns();
    let frames = map.around(cell.frame).filter(|&it| !map.frame(it).kind.is_wrapper()).take(3);
    let mut props = map.details.resolved(frames.filter_map(|it| map.layer_of(it)));
    // No export has the tracked deletions and merges of the first file's cells.
    props.retain(|path, _| !(side.tracks.is_empty() && path.starts_with("cell")));
    crate::details::digest((map.details.columns.get(&cell.frame), span, cell.is_covered, props))
}
