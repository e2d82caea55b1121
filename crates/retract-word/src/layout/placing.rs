//! Decides in which cell, control or part each line stands, in whatever order moves have left the lines.
//!
//! Those that keep the file's order stay where their marks are. The others go where they land, and take along each row
//! or control that has no line left elsewhere.

use std::ops::Range;
use std::rc::Rc;

use super::{Kind, Line, Token};
use crate::map::{FrameIx, FrameKind};
use crate::{Map, rising};

/// Lines that were moved within so many other moves take nothing along.
const DEEPEST: u32 = 4;

type Path = Rc<[FrameIx]>;

struct Placer<'a> {
    map: &'a Map,
    tokens: &'a [Token],
    lines: &'a mut [Line],
    /// Where moved stretches start, and where they end.
    moves: [Vec<u32>; 2],
    /// By line, the paragraph that decides its place. The lines inside a field all go with the one that it ends in.
    ranks: Vec<usize>,
    /// By frame: the way to it in the file, and the stretch of lines that has it.
    homes: Vec<Option<Path>>,
    owners: Vec<Option<Range<usize>>>,
}

/// The place between two lines.
struct Landing {
    beside: [Option<Path>; 2],
    path: Path,
}

pub fn place(map: &Map, tokens: &[Token], moved: &[Range<u32>], lines: &mut [Line]) {
    let (all, frames) = (0..lines.len(), map.frames.len());
    let mut ranks = Vec::from_iter(lines.iter().map(|line| line.paragraph));
    all.clone()
        .rev()
        .filter(|&index| lines[index].is_in_field(tokens))
        .for_each(|index| ranks[index] = ranks[index + 1]);
    let mut moves = [Vec::from_iter(moved.iter().map(|it| it.start)), Vec::from_iter(moved.iter().map(|it| it.end))];
    moves.iter_mut().for_each(|edges| edges.sort_unstable());
    Placer { map, tokens, lines, moves, ranks, homes: vec![None; frames], owners: vec![None; frames] }
        .place(all, None, 0);
}

impl Placer<'_> {
    fn place(&mut self, stretch: Range<usize>, landing: Option<&Landing>, depth: u32) {
        if let Some(landing) = landing.filter(|_| depth > DEEPEST) {
            return self.lines[stretch].iter_mut().for_each(|line| line.path = landing.path.clone());
        }
        let weighed = Vec::from_iter(stretch.clone().map(|index| (self.ranks[index], self.weight(&self.lines[index]))));
        let kept = Vec::from_iter(rising::heaviest(&weighed).into_iter().map(|index| stretch.start + index));
        for &index in &kept {
            let (own, ranked) = (self.lines[index].paragraph, self.ranks[index]);
            let field = self.map.object(self.map.paragraphs[own].atoms.end - 1);
            let ends_there = field.is_some_and(|field| self.map.paragraph_index(field.atoms.end) == ranked);
            let home = self.home(if ends_there { own } else { ranked });
            let path = landing.map_or_else(|| home.clone(), |landing| self.moved(&home, landing, &stretch));
            path.iter().for_each(|&frame| _ = self.owners[frame as usize].get_or_insert(stretch.clone()));
            self.lines[index].path = path;
        }
        let mut start = stretch.start;
        for end in kept.into_iter().chain([stretch.end]) {
            if start < end {
                let beside =
                    [(start.wrapping_sub(1), 0), (end, 1)].map(|(index, side)| match stretch.contains(&index) {
                        true => Some(self.lines[index].path.clone()),
                        false => landing.and_then(|outer| outer.beside[side].clone()),
                    });
                self.place(start..end, Some(&Landing { path: self.between(&beside), beside }), depth + 1);
            }
            start = end + 1;
        }
    }

    /// Of those that were moved equally often, the mark that ends a cell or a part is the last to be taken for moved, and a new one the first.
    fn weight(&self, line: &Line) -> u64 {
        let own = &self.map.paragraphs[line.paragraph];
        let mut flows = self.map.around(own.frame).map(|frame| self.map.frame(frame)).filter(|it| it.kind.is_flow());
        let mark = self.tokens[line.tokens.end - 1];
        let [started, ended] = self.moves.each_ref().map(|edges| edges.partition_point(|&edge| edge <= mark.at));
        let scale = 1 << (12 * 3usize.saturating_sub(started - ended));
        match mark.kind {
            Kind::Own if flows.next().is_some_and(|flow| flow.atoms.end == own.atoms.end) => 64 * scale,
            Kind::Own => 4 * scale,
            _ => 1,
        }
    }

    fn home(&mut self, paragraph: usize) -> Path {
        let frame = self.map.paragraphs[paragraph].frame;
        let inward = || Vec::from_iter(self.map.around(frame)).into_iter().rev().collect();
        self.homes[frame as usize].get_or_insert_with(inward).clone()
    }

    fn kind(&self, frame: FrameIx) -> &FrameKind {
        &self.map.frame(frame).kind
    }

    /// Whether a paragraph can stand at the end of a path.
    fn takes_lines(&self, path: &[FrameIx]) -> bool {
        path.iter().map(|&frame| self.kind(frame)).rfind(|kind| !kind.is_wrapper()).is_some_and(FrameKind::is_flow)
    }

    fn between(&self, beside: &[Option<Path>; 2]) -> Path {
        let outermost = |path: &Path| {
            let flow = path.iter().position(|&frame| self.kind(frame).is_flow());
            Path::from(&path[..=flow.expect("every line is in a flow")])
        };
        let [Some(before), Some(after)] = beside else {
            return outermost(beside.iter().flatten().next().expect("some line has kept its place"));
        };
        let shared = &before[..before.iter().zip(after.iter()).take_while(|(a, b)| a == b).count()];
        if self.takes_lines(shared) {
            shared.into()
        } else if shared.iter().any(|&frame| self.kind(frame).is_flow()) {
            after.clone()
        } else {
            outermost(before)
        }
    }

    fn moved(&self, home: &[FrameIx], landing: &Landing, stretch: &Range<usize>) -> Path {
        let is_row = |frame| matches!(self.kind(frame), FrameKind::Row { .. });
        let comes_along = |&depth: &usize| {
            let frame = home[depth];
            (is_row(frame) || self.kind(frame).is_wrapper() && self.takes_lines(&home[..depth]))
                && self.owners[frame as usize].as_ref().is_none_or(|owner| owner == stretch)
        };
        let Some(depth) = (0..home.len()).find(comes_along) else { return landing.path.clone() };
        if !is_row(home[depth]) {
            return [&landing.path, &home[depth..]].concat().into();
        }
        let table = home[..depth].iter().rposition(|&frame| !self.kind(frame).is_wrapper()).expect("a row has a table");
        // Between two rows of its own table, or at either end of that, it joins the table.
        let [before, after] = landing.beside.each_ref().map(|path| {
            let (outside, inside) = path.as_ref()?.split_at(path.as_ref()?.iter().rposition(|&it| it == home[table])?);
            Some((outside, inside.iter().find(|&&frame| is_row(frame))))
        });
        let outside = before.or(after).filter(|_| before != after).map_or(&*landing.path, |(outside, _)| outside);
        [outside, &home[table..]].concat().into()
    }
}
