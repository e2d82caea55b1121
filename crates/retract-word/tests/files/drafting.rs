//! A text that is edited by hand or at random, in place of the engine.

use std::ops::Range;
use std::rc::Rc;

use retract_word::{Author, Export, Layout, Opened, Paragraph, Source, State, View, WarningKind, export, open};

use super::build::File;

#[derive(Clone)]
pub struct Draft {
    pub file: Rc<[u8]>,
    pub opened: Rc<Opened>,
    /// Each with its slot.
    pub chars: Vec<(char, u32, Source)>,
    next_slot: u32,
}

impl Draft {
    pub fn of(file: &File) -> Self {
        Self::read(&file.pack())
    }

    /// With every tracked change accepted.
    pub fn read(file: &[u8]) -> Self {
        let opened = open(file).unwrap();
        let shown = opened.pieces.iter().filter(|piece| piece.track.deleted.is_none());
        let chars =
            shown.flat_map(|it| it.text.chars().zip(it.atoms.clone())).map(|(c, atom)| (c, atom, Source::Own(atom)));
        Self { file: file.into(), chars: chars.collect(), opened: opened.into(), next_slot: 1 << 24 }
    }

    pub fn text(&self) -> String {
        self.chars.iter().map(|(c, ..)| c).collect()
    }

    pub fn state(&self) -> State {
        let mut state = State::default();
        for row in self.chars.chunk_by(|a, b| (a.1 + 1, a.2.after(1)) == (b.1, b.2)) {
            state.push(&String::from_iter(row.iter().map(|(c, ..)| c)), Some(row[0].1), row[0].2, None);
        }
        state
    }

    pub fn find(&self, words: &str) -> Range<usize> {
        let text = self.text();
        let at = text[..text.find(words).unwrap_or_else(|| panic!("{words:?} is not in {text:?}"))].chars().count();
        at..at + words.chars().count()
    }

    pub fn splice(&mut self, range: Range<usize>, insert: &str) {
        let words = |at: usize| self.chars.get(at).filter(|(c, ..)| *c != '\n').map(|it| it.2.atom());
        let last = self.chars.last().map_or(0, |it| it.2.atom());
        let mark = self.chars[range.start..].iter().find(|(c, ..)| *c == '\n').map_or(last, |it| it.2.atom());
        let beside = words(range.start.wrapping_sub(1)).or(words(range.end)).unwrap_or(mark);
        let source = range.clone().find_map(words).map_or(Source::Like(beside), Source::Replacing);
        let new = insert.chars().zip(self.next_slot..);
        self.chars.splice(range, new.map(|(c, slot)| (c, slot, if c == '\n' { Source::Like(mark) } else { source })));
        self.next_slot += insert.len() as u32;
    }

    pub fn replace(mut self, old: &str, new: &str) -> Self {
        self.splice(self.find(old), new);
        self
    }

    pub fn after(mut self, words: &str, new: &str) -> Self {
        self.splice(self.find(words).end..self.find(words).end, new);
        self
    }

    pub fn before(mut self, words: &str, new: &str) -> Self {
        self.splice(self.find(words).start..self.find(words).start, new);
        self
    }

    fn relocate(&mut self, range: Range<usize>, to: usize) {
        if to < range.start {
            self.chars[to..range.end].rotate_right(range.len())
        } else {
            self.chars[range.start..to].rotate_left(range.len())
        }
    }

    pub fn move_before(mut self, words: &str, place: &str) -> Self {
        self.relocate(self.find(words), self.find(place).start);
        self
    }

    /// Makes random edits. `wild` ones also do what the guard refuses, as merges and reverts can.
    pub fn edit(mut self, rng: &mut fastrand::Rng, count: usize, wild: bool) -> Self {
        for _ in 0..count {
            let (len, state) = (self.chars.len(), self.state());
            let mut guard = Layout::new(&self.opened.map, &state).guard(false);
            let line_start =
                |at: usize| self.chars[..at].iter().rposition(|(c, ..)| *c == '\n').map_or(0, |end| end + 1);
            let (at, most) = (rng.usize(..=len), [0, 0, 3, 12, 40, 400][rng.usize(..6)]);
            let (mut range, mut to) = (at..len.min(at + rng.usize(..=most)), rng.usize(..=len));
            let word = format!("new{}", self.next_slot - (1 << 24));
            let mut insert =
                ["", "", "#", " # ", "# & <#>\t#", "\n", "#\n#", "\u{2028}é𝒳"][rng.usize(..8)].replace('#', &word);
            if rng.u8(..3) == 0 {
                (range, to) = (line_start(at)..line_start(len.min(at + rng.usize(..=3 * most))), line_start(to));
                insert = if rng.bool() { String::new() } else { word + "\n" };
            }
            if rng.u8(..4) > 0 {
                if guard.splice(range.start, range.len(), &insert).is_ok() || wild {
                    self.splice(range, &insert);
                }
            } else if !range.contains(&to) && (guard.relocate(range.start, range.len(), to).is_ok() || wild) {
                self.relocate(range, to);
            }
        }
        self
    }

    pub fn clean(&self) -> Vec<u8> {
        export(&self.file, &self.opened.map, &Export::clean(&self.state())).unwrap().file
    }

    pub fn redline(&self, base: &Self, author: &str) -> Vec<u8> {
        let (now, base) = (self.state(), base.state());
        let authors = [Author { name: author.to_owned(), time_ms: Some(1_800_000_000_000) }];
        export(&self.file, &self.opened.map, &Export { base: Some(&base), authors: &authors, ..Export::clean(&now) })
            .unwrap()
            .file
    }

    pub fn paragraphs(&self) -> Vec<Paragraph> {
        Layout::new(&self.opened.map, &self.state()).paragraphs(0..u32::MAX).collect()
    }

    pub fn view(&self, view: View) -> String {
        Layout::new(&self.opened.map, &self.state()).view(view, 0..u32::MAX)
    }

    pub fn numbered(&self) -> String {
        self.view(View::Numbered)
    }

    pub fn warnings(&self) -> Vec<WarningKind> {
        Layout::new(&self.opened.map, &self.state()).warnings().iter().map(|warning| warning.kind).collect()
    }
}
