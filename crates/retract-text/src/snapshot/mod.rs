//! A whole document as compressed columns: its history, the order of its slots and which of them show, so that loading
//! replays nothing.
//!
//! `RTXT`, a format byte, and 8 columns. Each is its name, its length and zstd frames with checksums. A reader passes
//! over a name that it does not know, so a new column may hold only what follows from the others. Format 1 has its
//! columns in a fixed order without names, three more that hold marks, and neither soft spaces nor markers.
//! `crates/retract-text/tests` has a stored file of each format.
//!
//! The columns hold the whole history (runs, text, strokes, effects, parents, keys) and the state (fragments in slot
//! order, and which of them show), so loading replays nothing. Marks are worked out from the effects. Numbers are
//! stored as differences from a near neighbour; `snapshot/` and `history/strokes.rs` in `crates/retract-text/src` are
//! the reference for their order.
//!
//! History is cut into blocks of 1,024 operations. A snapshot keeps only the hashes that later blocks name, those of
//! each run's first and last edit, and the heads. Any other is recomputed from its block on demand.

mod load;
mod save;
mod text;

use std::io::Read;

use zstd::stream::read::Decoder;

use self::text::LongText;
use crate::codec::{Reader, Sink, delta, undo_delta};
use crate::local::{ChainIx, Slots};
use crate::{Document, Error};

const MAGIC: [u8; 4] = *b"RTXT";
const FORMAT: u8 = 2;
/// Every snapshot compresses the whole history again. The quick level takes a quarter of the time for 6% more bytes, and
/// for the segments only 1% more.
const QUICK_LEVEL: i32 = 3;
const THOROUGH_LEVEL: i32 = 6;
const THOROUGH_FROM_OPERATIONS: u64 = 100_000;
/// A column that claims to be larger than so many times its frame gets its memory only as the bytes really come.
const LIKELY_RATIO: usize = 64;
const MOST_COLUMN_BYTES: u64 = 1 << 30;

/// Format 1 also stores marks, which follow from the strokes, in the columns at these places.
const MARK_COLUMNS: [usize; 3] = [5, 6, 10];

const DAMAGED: Error = Error::Malformed("a snapshot is damaged");

/// Values of one kind compress better side by side.
#[derive(Default)]
struct Columns<T> {
    /// Runs, chains, targets, attributes and whatever else is rare.
    tables: T,
    /// Hashes and keys, which do not compress.
    hashes: T,
    text: T,
    strokes: T,
    segments: T,
    /// A byte for each: its flags, and which of the [`Ends`] it goes on from. After those come that it starts elsewhere
    /// in the same chain, and in another. Format 1 has the chain's difference above the flags.
    fragment_kinds: T,
    /// Where those others start.
    fragment_starts: T,
    fragment_lengths: T,
}

impl<T> Columns<T> {
    /// With their names, in the order of format 1, which has none.
    fn each(&mut self) -> [(&'static str, &mut T); 8] {
        [
            ("tables", &mut self.tables),
            ("hashes", &mut self.hashes),
            ("text", &mut self.text),
            ("strokes", &mut self.strokes),
            ("segments", &mut self.segments),
            ("fragment kinds", &mut self.fragment_kinds),
            ("fragment starts", &mut self.fragment_starts),
            ("fragment lengths", &mut self.fragment_lengths),
        ]
    }
}

impl Columns<Vec<u8>> {
    fn readers(&mut self) -> Columns<Reader<'_>> {
        let mut readers = Columns::<Reader>::default();
        readers
            .each()
            .into_iter()
            .zip(self.each())
            .for_each(|((_, reader), (_, column))| *reader = Reader::new(column));
        readers
    }
}

/// Where the latest fragments ended, newest first. Most fragments go on from one of these places.
#[derive(Default)]
struct Ends([(ChainIx, u32); Ends::KEPT]);

impl Ends {
    const KEPT: usize = 6;

    /// Notes a fragment, which went on from the end at some place, or else from none.
    #[inline(always)]
    fn note(&mut self, from: usize, slots: Slots) {
        for place in (1..Self::KEPT).rev() {
            self.0[place] = self.0[place - usize::from(place <= from)];
        }
        self.0[0] = (slots.chain, slots.end);
    }
}

impl Document {
    /// The whole history and state, compressed and versioned.
    pub fn save(&self) -> Vec<u8> {
        let mut out = [&MAGIC[..], &[FORMAT]].concat();
        let level = if self.operations() < THOROUGH_FROM_OPERATIONS { QUICK_LEVEL } else { THOROUGH_LEVEL };
        let mut compressor = zstd::bulk::Compressor::new(level).expect("the level is valid");
        compressor.include_checksum(true).expect("zstd has checksums");
        let mut compress = |name: &str, column: &[u8]| {
            let level = if matches!(name, "hashes" | "segments") { QUICK_LEVEL } else { level };
            compressor.set_compression_level(level).expect("the level is valid");
            compressor.compress(column).expect("compressing in memory cannot fail")
        };
        let (mut spilt_bytes, mut spilt) = (0, Vec::new());
        let mut columns = save::columns(self, |text| {
            spilt_bytes += text.len();
            spilt.push(compress("text", text).into_boxed_slice());
            text.clear();
        });
        for (name, column) in columns.each() {
            let (before, mut frames) =
                if name == "text" { (spilt_bytes, std::mem::take(&mut spilt)) } else { (0, Vec::new()) };
            frames.push(compress(name, column).into());
            let stored_bytes = frames.iter().map(|frame| frame.len()).sum::<usize>();
            out.bytes(name.as_bytes());
            out.varint((before + column.len()) as u64);
            out.varint(stored_bytes as u64);
            // With room for the other columns, so that a long text is not moved to twice its size.
            out.reserve_exact(stored_bytes + stored_bytes / 8);
            frames.into_iter().for_each(|frame| out.raw(&frame));
        }
        out
    }

    pub fn load(bytes: &[u8]) -> Result<Self, Error> {
        let mut reader = Reader::new(bytes);
        let format = match (reader.array(), reader.byte()) {
            (Ok(MAGIC), Ok(format @ 1..=FORMAT)) => format,
            (Ok(MAGIC), Ok(1..)) => return Err(Error::NeedsUpgrade),
            _ => return Err(DAMAGED),
        };
        let (mut columns, mut context) = (Columns::<Vec<u8>>::default(), zstd::zstd_safe::DCtx::create());
        let (mut unread, mut long_text) = (Vec::from(columns.each()), None);
        for place in 0.. {
            let name = match format {
                1 if MARK_COLUMNS.contains(&place) => "marks",
                _ if reader.is_empty() => break,
                1 => unread.first().ok_or(DAMAGED)?.0,
                _ => reader.text()?,
            };
            let (len, frame) = (reader.varint()?.min(MOST_COLUMN_BYTES), reader.bytes()?);
            // A column that is unknown here holds only what follows from the others. Anything else needs a new format.
            let Some(index) = unread.iter().position(|(known, _)| *known == name) else { continue };
            let (_, column) = unread.remove(index);
            if name == "text" && len > text::FRAME_BYTES as u64 {
                long_text = Some(LongText::new(frame, len)?);
                continue;
            }
            column.reserve_exact((len as usize).min(LIKELY_RATIO * frame.len()));
            let read = match column.capacity() >= len as usize {
                true => context.decompress(column, frame).ok(),
                false => Decoder::with_context(frame, &mut context).take(len + 1).read_to_end(column).ok(),
            };
            if read != Some(len as usize) {
                return Err(DAMAGED);
            }
        }
        if !unread.is_empty() {
            return Err(DAMAGED);
        }
        load::document(columns.readers(), long_text, format)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::sample_history;

    #[test]
    fn a_long_text_is_saved_and_loaded_in_pieces_that_earlier_releases_read_as_one() {
        let signature = sample_history(0).history.runs[0].opening.signature.clone();
        let (mut document, prose) = (Document::default(), "付款 in 30 días. ".repeat(1_000_000));
        document.create(&signature, &prose, &[], None).unwrap();
        let mut longest = 0;
        save::columns(&document, |text| longest = std::mem::take(text).len().max(longest));
        assert!((1..prose.len()).contains(&longest));

        let mut bytes = document.save();
        assert_eq!(Document::load(&bytes).unwrap().text(), prose);
        let mut reader = Reader::new(&bytes[MAGIC.len() + 1..]);
        let mut column = || (reader.text().unwrap(), reader.varint().unwrap(), reader.bytes().unwrap());
        let (_, len, frames) = std::iter::repeat_with(&mut column).find(|(name, ..)| *name == "text").unwrap();
        let whole = save::columns(&document, |_| ()).text;
        assert!(
            zstd::bulk::decompress(frames, len as usize).unwrap() == whole
                && zstd::decode_all(frames).unwrap() == whole
        );

        let last = frames.as_ptr_range().end.addr() - bytes.as_ptr().addr() - 1;
        bytes[last] ^= 1;
        assert!(Document::load(&bytes).is_err());
    }

    /// The checksums would stop nearly all of these, so the columns are changed before they are compressed.
    #[test]
    fn columns_with_wrong_numbers_are_refused_or_load_without_a_panic() {
        let (mut rng, mut refused) = (fastrand::Rng::with_seed(1), 0);
        for seed in 0..8 {
            let document = sample_history(seed);
            for _ in 0..1_000 {
                let mut columns = save::columns(&document, |_| ());
                let (_, column) = rng.choice(columns.each()).expect("there are columns");
                let at = rng.usize(..column.len());
                column[at] = if rng.bool() { column[at] ^ 1 << rng.u8(..8) } else { rng.u8(..8) };
                refused +=
                    usize::from(load::document(columns.readers(), None, FORMAT).and_then(|it| it.verify()).is_err());
            }
        }
        assert!(refused > 6_000, "only {refused} were refused");
    }
}
