//! Remembers the dearest answers from one reading to the next: each key's words, what a version holds, and where it
//! derives a space.
//!
//! An answer is named by a hash of all that it can depend on: the given text, the markers, and the marks of each key that the
//! version has. So it stays good while other keys arrive, and is never wrong.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use blake3::Hasher;
use rustc_hash::FxHashMap;

use super::holds::Held;
use super::keys::Reading;
use super::region::{CellIx, KeyIx, Mark, Sight, Standing};
use super::spelling::Words;
use crate::Hash;
use crate::history::Memo;

/// A region with fewer keys is read faster than its words are remembered.
const FEWEST_KEYS: usize = if cfg!(test) { 6 } else { 32 };

#[derive(Debug, Default)]
pub(crate) struct Answers {
    versions: Memo<Hash, Answer, 3_500>,
    /// For the last few regions, by the hash of their given text.
    words: Memo<Hash, Arc<WordsByKey>, 7>,
}

/// The words that a key ended, those that it began, and the cells that it found doubtful. Each cell is given by
/// its name, and each word ends with [`END`].
type KeptWords = Arc<[Box<[u64]>; 3]>;
type WordsByKey = Memo<Hash, KeptWords, 28_000>;
const END: u64 = u64::MAX;

#[derive(Clone, Debug)]
enum Answer {
    Parted(bool),
    /// The marks, the holders, and the first and last cell of each revived atom, by their names.
    Held(Arc<[Vec<[u64; 2]>; 3]>),
}

/// A document's answers, and names for a region's keys and cells that are the same in all its regions.
pub(crate) struct Memory {
    pub answers: Arc<Answers>,
    pub keys: Vec<u64>,
    pub cells: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Recall {
    /// The hash of the given text and the markers, and by lane each key with the hash of the lane up to it.
    hashes: OnceCell<(Hash, Lanes)>,
    /// The keys and the cells by name.
    places: OnceCell<[FxHashMap<u64, u32>; 2]>,
    words: OnceCell<Arc<WordsByKey>>,
}

type Lanes = BTreeMap<u32, Vec<(KeyIx, Hash)>>;

fn hash(start: &[u8], numbers: impl Iterator<Item = u64>) -> Hash {
    let mut bytes = smallvec::SmallVec::<[u8; 256]>::from_slice(start);
    numbers.for_each(|number| bytes.extend_from_slice(&number.to_le_bytes()));
    blake3::hash(&bytes).into()
}

impl Reading<'_> {
    fn hashes(&self) -> (Hash, Lanes) {
        let (region, names, mut lanes) = (self.region, &self.region.memory, Lanes::new());
        for (key, own) in region.keys.iter().enumerate() {
            let (lane, marked) = (lanes.entry(own.lane).or_default(), &self.marked[key]);
            let cells = marked.iter().chain(&own.supplies).map(|&cell| names.cells[cell as usize]);
            let numbers = [names.keys[key], marked.len() as u64].into_iter().chain(cells);
            lane.push((key as KeyIx, hash(&lane.last().map_or_else(Hash::default, |it| it.1), numbers)));
        }
        let is_moved = |key: KeyIx| region.now.standings[key as usize].0 == Standing::InEffect;
        let given = region.cells.iter().zip(&names.cells).filter(|it| it.0.writer.is_none() || it.0.is_marker);
        (hash(&[], given.flat_map(|(cell, &name)| [name, cell.writer.is_some_and(is_moved).into()])), lanes)
    }

    fn hashed(&self) -> &(Hash, Lanes) {
        self.recall.hashes.get_or_init(|| self.hashes())
    }

    fn places(&self) -> &[FxHashMap<u64, u32>; 2] {
        let Memory { keys, cells, .. } = &self.region.memory;
        self.recall.places.get_or_init(|| [keys, cells].map(|it| it.iter().copied().zip(0..).collect()))
    }

    /// Claims are no keys, so a version with some has no name.
    fn hash_of_keys(&self, sight: &Sight) -> Option<Hasher> {
        let mut hasher = sight.legacy.is_none().then(Hasher::new)?;
        for lane in self.hashed().1.values() {
            let known = &lane[..lane.partition_point(|it| self.region.knows(sight, it.0))];
            known.last().into_iter().for_each(|it| _ = hasher.update(&it.1));
        }
        Some(hasher)
    }

    pub(super) fn recall_words(&self, key: KeyIx, work_out: impl FnOnce() -> [Words; 2]) -> [Words; 2] {
        let (region, Memory { answers, keys, cells }) = (self.region, &self.region.memory);
        let hasher = (region.keys.len() >= FEWEST_KEYS).then(|| self.hash_of_keys(&region.key(key).saw));
        let Some(mut hasher) = hasher.flatten() else { return work_out() };
        let own = self.marked[key as usize].iter().map(|&cell| cells[cell as usize]).chain([keys[key as usize]]);
        own.for_each(|number| _ = hasher.update(&number.to_le_bytes()));
        let (name, given) = (hasher.finalize().into(), self.hashed().0);
        let kept = self
            .recall
            .words
            .get_or_init(|| answers.words.get(&given).unwrap_or_else(|| answers.words.put(given, Arc::default())));
        if let Some([old, new, doubtful]) = kept.get(&name).as_deref() {
            let cell = |name: &u64| self.places()[1][name];
            self.doubtful.borrow_mut().extend(doubtful.iter().map(cell));
            let word = |names: &[u64]| region.word(names[..names.len() - 1].iter().map(cell).collect());
            return [old, new].map(|names| names.split_inclusive(|&it| it == END).map(word).collect());
        }
        let (doubts, named) = (self.doubtful.borrow().len(), |&cell: &CellIx| cells[cell as usize]);
        let words = work_out();
        let [old, new] =
            words.each_ref().map(|all| all.iter().flat_map(|word| word.cells.iter().map(named).chain([END])).collect());
        kept.put(name, Arc::new([old, new, self.doubtful.borrow()[doubts..].iter().map(named).collect()]));
        words
    }

    fn name(&self, sight: &Sight, cells: &[CellIx]) -> Option<Hash> {
        let mut hasher = self.hash_of_keys(sight)?;
        hasher.update(&hash(&self.hashed().0, cells.iter().map(|&cell| self.region.memory.cells[cell as usize])));
        // A checkout may only suppose these.
        let known = (0..).zip(sight.standings.iter()).filter(|it| self.region.knows(sight, it.0));
        hasher.update(&Vec::from_iter(
            known.map(|(_, &(standing, is_singled_out))| 2 * standing as u8 + u8::from(is_singled_out)),
        ));
        Some(hasher.finalize().into())
    }

    /// The error is the name under which to remember it.
    fn recalled(&self, sight: &Sight, cells: &[CellIx]) -> Result<Answer, Option<Hash>> {
        let name = self.name(sight, cells);
        name.and_then(|name| self.region.memory.answers.versions.get(&name)).ok_or(name)
    }

    pub(super) fn recall_parted(&self, sight: &Sight, cells: [CellIx; 2], work_out: impl FnOnce() -> bool) -> bool {
        let name = match self.recalled(sight, &cells) {
            Ok(Answer::Parted(answer)) => return answer,
            other => other.err().flatten(),
        };
        let answer = work_out();
        name.into_iter().for_each(|name| _ = self.region.memory.answers.versions.put(name, Answer::Parted(answer)));
        answer
    }

    pub(super) fn recall_held(&self, sight: &Sight, work_out: impl FnOnce() -> Held) -> Held {
        let Memory { answers, keys, cells } = &self.region.memory;
        let name = match self.recalled(sight, &[]) {
            Ok(Answer::Held(lists)) => return self.held_from(&lists),
            other => other.err().flatten(),
        };
        let (held, named) = (work_out(), |&(key, cell): &Mark| [keys[key as usize], cells[cell as usize]]);
        if let Some(name) = name {
            let [marks, holders] = [&held.marks, &held.holders].map(|all| all.iter().map(named).collect());
            let ends = held.revived.iter().flat_map(|it| [it.1.start, it.1.end - 1].map(|cell| named(&(it.0, cell))));
            answers.versions.put(name, Answer::Held(Arc::new([marks, holders, ends.collect()])));
        }
        held
    }

    fn held_from(&self, [marks, holders, revived]: &[Vec<[u64; 2]>; 3]) -> Held {
        let [keys, cells] = self.places();
        let mark = |[key, cell]: &[u64; 2]| (keys[key], cells[cell]);
        let revived = revived.chunks(2).map(|ends| (mark(&ends[0]).0, mark(&ends[0]).1..mark(&ends[1]).1 + 1));
        let [marks, holders] = [marks, holders].map(|all| all.iter().map(mark).collect());
        Held { marks, holders, revived: revived.collect() }
    }
}
