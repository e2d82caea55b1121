//! Spells a text out as the leaves that it is written with.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::{Line, Showing};
use crate::map::{Atom, Embedded, FrameKind, Leaf, Span, Switches};
use crate::xml::Bytes;
use crate::{Map, OBJECT, Source, State};

pub const NO_ID: u32 = u32::MAX;
/// Above every slot. The pieces of a field are named by their atoms.
const INNER: u32 = 1 << 31;
/// How many spans away new text looks for plain words to be like.
const REACH: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Own,
    Replacing,
    Like,
    /// It has its atom's format, but stands outside any link or control.
    Beside,
}

/// A character of the text, or a piece of a field.
#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub ch: char,
    /// The same in every version that has it.
    pub id: u32,
    pub atom: Atom,
    /// Its offset in the text.
    pub at: u32,
    pub kind: Kind,
}

impl Token {
    pub fn is_mark(&self) -> bool {
        self.ch == '\n'
    }

    /// The properties of its run, given its atom's span. Text that fills a placeholder does not look like that.
    #[inline]
    pub fn props(&self, map: &Map, span: &Span) -> (Bytes, Switches) {
        match (self.kind != Kind::Own).then(|| &map.frame(span.frame).kind) {
            Some(FrameKind::Control(control)) if let Some(filled) = control.filled => filled,
            _ => (span.props, span.switches),
        }
    }
}

/// `results` has the fields that show something else than they store, and `left_out` the offsets of objects that do not go
/// out. The last token is a mark, as in every file.
pub fn of<'a>(
    map: &'a Map,
    state: &State,
    results: &FxHashMap<Atom, String>,
    left_out: &[u32],
) -> (Vec<Token>, Vec<Showing<'a>>) {
    let (mut tokens, mut objects) = (Vec::with_capacity(state.chars().max(map.atoms()) as usize + 64), Vec::new());
    let (mut chars, mut start, last_atom) = (state.text().chars(), 0, map.atoms() - 1);
    let (mut at_edges, mut seen) = (Vec::new(), vec![false; map.atoms() as usize]);
    for stretch in &state.stretches {
        let (first, atom) = (tokens.len(), stretch.source.atom().min(last_atom));
        let (kind, step, atom) = match stretch.source {
            Source::Own(_) => (Kind::Own, 1, atom),
            Source::Like(_) => (Kind::Like, 0, words_near(map, atom, &(0..0))),
            Source::Replacing(_) => (Kind::Replacing, 0, words_near(map, atom, &(0..0))),
        };
        for (by, ch) in (0..stretch.end - start).zip(&mut chars) {
            let id = stretch.slot.map_or(NO_ID, |slot| slot + by);
            let token = Token { ch, id, atom: (atom + by * step).min(last_atom), at: start + by, kind };
            // Half of a move in a returned file can be taken back, and a note or a paragraph must still go out only once.
            let is_copy = kind == Kind::Own && std::mem::replace(&mut seen[token.atom as usize], true);
            if ch != OBJECT {
                tokens.push(if is_copy { Token { kind: Kind::Like, ..token } } else { token });
            } else if let Some(object) =
                map.object(token.atom).filter(|_| kind == Kind::Own && left_out.binary_search(&token.at).is_err())
                && !(is_copy && (object.kind.is_note() || object.chars.contains('\n')))
            {
                let first = tokens.len();
                objects.push(Showing { object, token: first, changed: None });
                spell(object, token, results.get(&token.atom), &mut tokens);
                tokens[first..].iter_mut().skip(1).filter(|_| is_copy).for_each(|piece| piece.id = NO_ID);
            }
        }
        if kind == Kind::Like && map.inline_frames(atom).next().is_some() {
            at_edges.push(first..tokens.len());
        }
        start = stretch.end;
    }
    leave_wrappers(map, &mut tokens, at_edges);
    if !state.text().is_empty() && !state.text().ends_with('\n') {
        let atom = tokens.last().map_or(0, |last| last.atom);
        tokens.push(Token { ch: '\n', id: NO_ID, atom, at: start, kind: Kind::Like });
    }
    (tokens, objects)
}

fn spell(object: &Embedded, first: Token, result: Option<&String>, tokens: &mut Vec<Token>) {
    let replaced = result.zip(object.reference.as_ref()).map(|(words, reference)| (words, &reference.result));
    for (atom, ch) in object.atoms.clone().zip(object.chars.chars()) {
        if let Some((words, stored)) = replaced {
            let new = |ch| Token { ch, id: NO_ID, atom, kind: Kind::Like, ..first };
            tokens.extend(words.chars().filter(|_| atom == stored.start).map(new));
            if stored.contains(&atom) {
                continue;
            }
        }
        if ch != '\0' {
            tokens.push(Token { ch, id: if atom == first.atom { first.id } else { INNER | atom }, atom, ..first });
        }
    }
}

/// The nearest atom of a paragraph that is words and not among `avoided`, or else its mark. Text that is typed after a
/// note's reference must not be raised like that.
fn words_near(map: &Map, atom: Atom, avoided: &Range<Atom>) -> Atom {
    let (paragraph, own) = (&map.paragraph(atom).atoms, map.span_index(atom));
    let within = |&index: &usize| paragraph.contains(&map.spans[index].start);
    let before = (0..=own).rev().take(REACH).take_while(within);
    let is_words = |&index: &usize| {
        let span = &map.spans[index];
        span.leaf == Leaf::Text && !avoided.contains(&span.start) && map.object(span.start).is_none()
    };
    match before.chain((own..map.spans.len()).take(REACH).take_while(within)).find(is_words) {
        Some(index) => atom.clamp(map.spans[index].start, map.span_atoms(index).end - 1),
        None => paragraph.end - 1,
    }
}

/// New text at the edge of a link or a locked control, or on another line, stays outside it.
fn leave_wrappers(map: &Map, tokens: &mut [Token], mut stretches: Vec<Range<usize>>) {
    stretches.retain(|stretch| !stretch.is_empty());
    for row in stretches.chunk_by(|last, next| last.end == next.start) {
        let all = row[0].start..row[row.len() - 1].end;
        let [before, after] = [all.start.wrapping_sub(1), all.end].map(|index| tokens.get(index).copied());
        let marks = all.clone().filter(|&index| tokens[index].is_mark());
        let (first_mark, last_mark) = (marks.clone().next().unwrap_or(all.end), marks.clone().next_back());
        for stretch in row {
            let atom = tokens[stretch.start].atom;
            let frame = map.frame(map.inline_frames(atom).next().expect("only such stretches are listed"));
            let holds = |token: Option<Token>| token.is_some_and(|it| !it.is_mark() && frame.atoms.contains(&it.atom));
            let grows = matches!(&frame.kind, FrameKind::Control(control) if control.grows);
            let outside =
                if matches!(frame.kind, FrameKind::Other) { atom } else { words_near(map, atom, &frame.atoms) };
            for index in stretch.clone().filter(|_| !(holds(before) && holds(after))) {
                let touches = holds(before) && index < first_mark || holds(after) && Some(index) > last_mark;
                if !(grows && touches) {
                    (tokens[index].kind, tokens[index].atom) = (Kind::Beside, outside);
                }
            }
        }
    }
}

pub fn lines(map: &Map, tokens: &[Token]) -> Vec<Line> {
    let (mut start, unplaced) = (0, Rc::from([]));
    let line = |own: &[Token]| {
        let (paragraph, tokens) = (map.paragraph_index(own[own.len() - 1].atom), start..start + own.len());
        let atoms = &map.paragraphs[paragraph].atoms;
        let is_intact = own.len() == map.count_written(atoms)
            && own[0].atom >= atoms.start
            && own.iter().all(|token| token.kind == Kind::Own)
            && own.is_sorted_by(|a, b| a.atom < b.atom);
        start = tokens.end;
        Line {
            tokens,
            paragraph,
            look: map.paragraphs[paragraph].look,
            is_intact,
            path: Rc::clone(&unplaced),
            cell: None,
            number: None,
        }
    };
    tokens.split_inclusive(Token::is_mark).map(line).collect()
}
