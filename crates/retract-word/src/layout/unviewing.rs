//! Leads a view that a writer has changed back to the document's own lines, with their numbers and what their objects show.
//!
//! Both texts are cut into *pieces*: paragraphs, and the lines of cells. A piece that is still there gets its own characters
//! back, and the empty paragraphs that the view leaves out stay where they were, unless their cell goes. Tables are paired
//! [row by row](super::rows) first, so that a piece is looked for only in its own cell.

use std::borrow::Cow;
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::marks::{BREAK, Block, blocks_of, unmarked, words_of};
use super::rows::{Cells, NoSuchRow, partners};
use super::unlining::{self, OldLine, Place, Table};
use super::views::{MERGED_WITH_ABOVE, MERGED_WITH_LEFT, MOST_COLUMNS, NO_CELL, is_beside, spell};
use super::{Cell, Layout, Paragraph, View};
use crate::details::digest;
use crate::map::FrameKind;
use crate::reply::pairing::{Bag, Candidate, pair};
use crate::{LINE_BREAK, OBJECT, ObjectKind, Track};

/// With a number, it is a piece that stands for a table. No Word document can hold it.
const TABLE: char = '\0';

/// A piece of the document.
#[derive(Clone, Default)]
struct Piece<'a> {
    end: &'static str,
    /// As the page spells it, and as a view does, which shows letters in a font of symbols as those.
    own: String,
    shown: String,
    paragraph: Option<&'a Paragraph>,
    /// Its line's index in the text, and the outermost cell around that.
    line: usize,
    cell: Option<Cell>,
    /// The view leaves it out.
    is_unseen: bool,
}

pub struct Unviewed {
    pub text: String,
    /// The old lines of each table, and the old and new lines of the cells that stay, in their new order. Empty if those can
    /// be compared line by line.
    pub tables: Vec<Table>,
}

/// Takes a view's marks out of what its writer has sent.
struct Reader<'a> {
    chars: &'a [char],
    is_markdown: bool,
    has_inner_tables: bool,
    /// The words of the Markdown view, and how lines begin that are no headings.
    unchanged: FxHashSet<Cow<'a, str>>,
    typed_starts: FxHashSet<String>,
}

/// What tells one view from another: its words and rows of signs, and whether a blank line follows a line, with and without that
/// line's last word.
fn traits(text: &str) -> impl Iterator<Item = (&[u8], Option<bool>)> {
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
    let lines = text.trim_end().lines();
    let gaps = lines.clone().skip(1).map(|next| Some(next.trim().is_empty())).chain([None]);
    let within = lines.zip(gaps).filter(|(line, _)| !line.trim().is_empty()).flat_map(move |(line, gap)| {
        let words = line.as_bytes().chunk_by(move |a, b| a == b || is_word(a) && is_word(b));
        let last = words.clone().rfind(|word| is_word(&word[0])).unwrap_or_default();
        words.map(|word| (word, None)).chain([(last, gap), (&[], gap)])
    });
    within.chain([(&text.as_bytes()[text.trim_end().len()..], None)])
}

fn is_made_from(markdown: &str, others: [&str; 2], new: &str) -> bool {
    let (own, others) =
        (FxHashSet::from_iter(traits(markdown)), FxHashSet::from_iter(others.into_iter().flat_map(traits)));
    traits(new).map(|it| isize::from(own.contains(&it)) - isize::from(others.contains(&it))).sum::<isize>() > 0
}

impl Layout<'_> {
    /// `new` is to replace some characters of the text.
    pub fn without_view(&self, range: Range<u32>, new: &str) -> Result<Unviewed, NoSuchRow> {
        let unviewed = self.without_marks(range.clone(), new)?;
        let Unviewed { text, tables } =
            unviewed.unwrap_or_else(|| Unviewed { text: new.to_owned(), tables: Vec::new() });
        // A clause ends before its last line's end, which is all that an empty line has.
        let is_in_cell = !tables.is_empty() && self.state.text().chars().nth(range.end as usize) == Some('\n');
        Ok(Unviewed { tables: self.cells_in(range.start..range.end + u32::from(is_in_cell), &text, tables)?, text })
    }

    /// Which lines of a `text` without marks are which cell, given the outermost `tables` if its writer has said those.
    pub fn cells_in(&self, range: Range<u32>, text: &str, mut tables: Vec<Table>) -> Result<Vec<Table>, NoSuchRow> {
        let Some((first, old)) = self.old_lines(range).filter(|_| !text.trim().is_empty()) else {
            return Ok(tables);
        };
        let (new, from) =
            (Vec::from_iter(text.split_terminator('\n')), |it: &Range<usize>| it.start - first..it.end - first);
        for (lines, cells) in &mut tables {
            let parts = cells.iter().map(|[was, now]| match new.get(now.clone()) {
                Some(_) => unlining::within(&old, &new, [from(was), now.clone()], 0),
                None => Ok(vec![[from(was), now.clone()]]),
            });
            (*lines, *cells) = (from(lines), parts.collect::<Result<Vec<_>, _>>()?.concat());
        }
        if tables.is_empty() {
            tables = unlining::Reader::new(&old, &new, 0).tables()?;
            if tables.iter().all(keeps_its_lines) {
                tables.clear();
            }
        }
        for (lines, cells) in &mut tables {
            cells.iter_mut().map(|[was, _]| was).chain([lines]).for_each(|it| *it = it.start + first..it.end + first);
        }
        Ok(tables)
    }

    /// Those of a stretch, and the index of the first. `None` unless it is whole lines, of several cells or of one and what is around it.
    fn old_lines(&self, range: Range<u32>) -> Option<(usize, Vec<OldLine>)> {
        let (chars, paragraphs) =
            (Vec::from_iter(self.state.text().chars()), Vec::from_iter(self.paragraphs(range.clone())));
        let (first, last) = (paragraphs.first()?, paragraphs.last()?);
        if first.at != range.start
            || last.at + last.len > range.end
            || paragraphs.iter().all(|it| it.flow == first.flow || it.cell.is_none() && first.cell.is_none())
        {
            return None;
        }
        let line = |own: &Paragraph| {
            let places = self.places(own);
            let shape = |&[_, row, _]: &Place| {
                let FrameKind::Row { cells, .. } = &self.map.frame(row).kind else { return 0 };
                digest((
                    self.map.skipped(row),
                    Vec::from_iter(cells.iter().map(|&it| self.map.frame(it).kind.columns())),
                ))
            };
            let plain = String::from_iter(&chars[own.at as usize..(own.at + own.len) as usize]);
            OldLine {
                spellings: [plain, spell(own, &chars, &(0..u32::MAX), View::Numbered)],
                shapes: places.iter().map(shape).collect(),
                places,
            }
        };
        Some((chars[..first.at as usize].iter().filter(|&&c| c == '\n').count(), paragraphs.iter().map(line).collect()))
    }

    pub(super) fn places(&self, line: &Paragraph) -> Vec<Place> {
        let path = self.line_of(self.token_at(line.at + line.len)).path.iter().copied();
        Vec::from_iter(path.filter(|&it| self.map.frame(it).kind.is_tabular())).as_chunks().0.to_vec()
    }

    /// `None` if it needs no change, since it has no marks of a view.
    fn without_marks(&self, range: Range<u32>, new: &str) -> Result<Option<Unviewed>, NoSuchRow> {
        let chars = Vec::from_iter(self.state.text().chars());
        let mut range = range.start..range.end.min(chars.len() as u32);
        if new.contains([OBJECT, TABLE]) || new.trim().is_empty() {
            return Ok(None);
        }
        let plain = String::from_iter(&chars[range.start as usize..range.end as usize]);
        let [numbered, markdown] = [View::Numbered, View::Markdown].map(|view| self.view(view, range.clone()));
        let is_markdown = is_made_from(&markdown, [&numbered, &plain], new);
        // A clause ends before its last line's end.
        range.end += u32::from(chars.get(range.end as usize) == Some(&'\n'));
        let paragraphs = self.paragraphs_with_symbols(range.clone());
        let lacks = |it: &Paragraph| {
            // Only a text that was made from no view has its line more often than the view has.
            let line = String::from_iter(&chars[it.at as usize..(it.at + it.len) as usize]);
            let count = |text: &str| text.lines().filter(|&other| other == line).count();
            line.is_empty() || count(new) <= count(&numbered)
        };
        let has_symbols = !self.map.more.symbols.is_empty();
        if !is_markdown && !has_symbols && !paragraphs.iter().filter(|it| self.is_left_out(it)).any(lacks) {
            return Ok(None);
        }
        let (unchanged, typed_starts) = (words_of(&markdown), numbered.lines().map(start).collect());
        let has_inner_tables = paragraphs.iter().any(|it| self.places(it).len() > 1);
        let reader = Reader { chars: &chars, is_markdown, has_inner_tables, unchanged, typed_starts };
        let (old, blocks) = (self.pieces(&paragraphs, &range, &reader), blocks_of(new));
        let is_edge = |at: u32| at == 0 || chars[at as usize - 1] == '\n';
        let ends_line =
            is_edge(range.end) || paragraphs.last().is_some_and(|it| it.cell.is_none() && it.at + it.len == range.end);
        let by_rows = is_markdown && is_edge(range.start) && ends_line;
        if let Some(mut unviewed) =
            by_rows.then(|| reader.by_rows(&old, &blocks_of(&markdown), &blocks)).transpose()?.flatten()
        {
            unviewed.text.truncate(unviewed.text.len() - usize::from(!is_edge(range.end)));
            return Ok(Some(unviewed));
        }
        let written = match is_markdown {
            true => blocks.iter().flat_map(|it| reader.pieces_of(it)).collect(),
            false => Vec::from_iter(new.lines().map(str::to_owned)),
        };
        let mut text = reader.restored(&old, &written);
        if !plain.ends_with('\n') {
            text.pop();
        }
        Ok(Some(Unviewed { text, tables: Vec::new() }))
    }

    fn pieces<'a>(
        &self,
        paragraphs: &'a [Paragraph],
        range: &Range<u32>,
        &Reader { chars, is_markdown, has_inner_tables, .. }: &Reader,
    ) -> Vec<Piece<'a>> {
        let first = chars[..range.start as usize].iter().filter(|&&c| c == '\n').count();
        let (outer, mut plain, mut pieces) =
            (self.outer_cells(), self.paragraphs(range.clone()).zip(first..), Vec::new());
        for cell in paragraphs.chunk_by(|a, b| outer(a).is_some() && outer(a) == outer(b)) {
            let spelt = |paragraph: &Paragraph| spell(paragraph, chars, range, View::Numbered);
            let is_cell = is_markdown && outer(&cell[0]).is_some();
            let mut needs_piece = is_cell && cell.iter().all(|it| spelt(it).trim().is_empty());
            let has_bar = cell.chunk_by(is_beside).flat_map(|beside| beside.iter().map(|_| beside.len() > 1));
            for ((paragraph, has_bar), (own, line)) in cell.iter().zip(has_bar).zip(plain.by_ref()) {
                let (own, shown, is_left_out) = (spelt(&own), spelt(paragraph), self.is_left_out(paragraph));
                let piece = Piece { line, cell: outer(paragraph).filter(|_| !is_left_out), ..Piece::default() };
                if is_left_out
                    || is_markdown && shown.trim().is_empty() && !has_bar && !std::mem::take(&mut needs_piece)
                {
                    pieces.push(Piece { own, end: "\n", is_unseen: true, ..piece });
                    // The numbered view has an empty line for it.
                    pieces.extend((!is_markdown).then(Piece::default));
                    continue;
                }
                let cut = |line| if is_cell { lines_of_cell(line, has_inner_tables) } else { vec![(line, "\n")] };
                for ((own, end), (shown, _)) in cut(&own).into_iter().zip(cut(&shown)) {
                    let (own, shown) = (own.to_owned(), shown.to_owned());
                    pieces.push(Piece { end, own, shown, paragraph: Some(paragraph), ..piece });
                }
            }
        }
        pieces
    }
}

/// Whether a table has all its cells in their old order, and each with as many lines as before.
fn keeps_its_lines((lines, cells): &Table) -> bool {
    cells.iter().flat_map(|[was, _]| was.clone()).eq(lines.clone())
        && cells.iter().all(|[was, now]| was.len() == now.len())
}

fn start(line: &str) -> String {
    line.trim_start().chars().take(4).collect()
}

impl Reader<'_> {
    /// `None` unless there are tables, and the writer has not put their cells down as paragraphs.
    fn by_rows(&self, old: &[Piece], view: &[Block], new: &[Block]) -> Result<Option<Unviewed>, NoSuchRow> {
        let table = |it: &Piece| it.cell.map(|cell| cell.table);
        let parts = Vec::from_iter(old.chunk_by(|a, b| table(a).is_some() && table(a) == table(b)));
        let own = Vec::from_iter(parts.iter().filter(|it| it[0].cell.is_some()));
        let [shown, written] = [view, new].map(|all| Vec::from_iter(all.iter().filter_map(Block::rows)));
        if own.len() != shown.len() || own.iter().zip(&shown).any(|(own, shown)| rows_of(own).count() != shown.len()) {
            return Ok(None);
        } else if written.is_empty() {
            let lines = FxHashSet::from_iter(new.iter().flat_map(|it| self.pieces_of(it)));
            let words = own.iter().flat_map(|it| it.iter()).filter(|it| !it.shown.trim().is_empty());
            let kept = words.clone().filter(|it| lines.contains(it.shown.trim())).count();
            if own.is_empty() || old[0].cell.is_some() || 2 * kept > words.count() {
                return Ok(None);
            }
        }
        let [was, now] = [&shown, &written].map(|all| Vec::from_iter(all.iter().map(|rows| rows.concat())));
        let mut paired = partners(&was, &now, |_, _| true).map_err(|at| NoSuchRow::new(&written[at][0]))?.into_iter();
        let (mut pieces, mut rows_of_table) = (Vec::new(), vec![&[][..]; own.len()]);
        for block in new {
            match block.rows().and_then(|rows| Some((paired.next()?, rows))) {
                Some((index, rows)) => {
                    rows_of_table[index] = rows;
                    pieces.push(format!("{TABLE}{index}"));
                }
                None => pieces.extend(self.pieces_of(block)),
            }
        }
        let mut names = (0..).map(|index| format!("{TABLE}{index}"));
        let around = parts.iter().map(|part| match part[0].cell.and_then(|_| names.next()) {
            Some(shown) => Piece { shown, end: "\n", ..Piece::default() },
            None => part[0].clone(),
        });
        let lines = |pieces: &[Piece]| pieces[0].line..pieces[pieces.len() - 1].line + 1;
        let (mut text, mut count) = (String::new(), 0);
        let mut tables = Vec::from_iter(own.iter().map(|it| (lines(it), Vec::new())));
        for line in self.restored(&Vec::from_iter(around), &pieces).split_inclusive('\n') {
            let Some(index) = line.strip_prefix(TABLE).and_then(|it| it.trim().parse::<usize>().ok()) else {
                text += line;
                count += 1;
                continue;
            };
            for (cell, words) in cells_of(own[index], shown[index], rows_of_table[index])? {
                let words = self.restored(cell, &self.pieces_of_cell(words));
                let end = count + words.matches('\n').count();
                tables[index].1.push([lines(cell), std::mem::replace(&mut count, end)..end]);
                text += &words;
            }
        }
        Ok(Some(Unviewed { text, tables }))
    }

    /// The `written` pieces as lines, in which those that are still there have their own characters.
    fn restored(&self, all: &[Piece], written: &[String]) -> String {
        let Self { chars, is_markdown, .. } = *self;
        let mut old = Vec::from_iter(all.split_inclusive(|it| !it.is_unseen));
        let rest = old.pop_if(|last| last[last.len() - 1].is_unseen).unwrap_or_default();
        let (old, before): (Vec<_>, Vec<_>) = old.into_iter().filter_map(<[_]>::split_last).unzip();
        let candidate =
            |words: &str| Candidate::new(words.trim(), Bag::from_iter(words.split_whitespace()), Track::default());
        let seen = |piece: &Piece| match piece.bullet().filter(|_| is_markdown) {
            Some(bullet) => piece.shown.replacen(bullet, "-", 1),
            None => piece.shown.clone(),
        };
        let pairs = pair(
            &Vec::from_iter(old.iter().map(|it| candidate(&seen(it)))),
            &Vec::from_iter(written.iter().map(|it| candidate(it))),
        );
        let (mut out, mut bullet) = (String::new(), old.iter().find_map(|it| it.bullet()));
        let (new_line, place) = (Piece { end: "\n", ..Piece::default() }, |it: Cell| (it.table, it.row, it.column));
        let staying = FxHashSet::from_iter(pairs.iter().filter_map(|&[was, now]| old[now.and(was)?].cell.map(place)));
        let unseen = |lines: &[Piece]| {
            let kept = lines.iter().filter(|it| it.cell.is_none_or(|cell| staying.contains(&place(cell))));
            String::from_iter(kept.flat_map(|it| [&it.own[..], it.end]))
        };
        for [was, now] in pairs {
            let piece = was.map_or(&new_line, |index| old[index]);
            bullet = piece.bullet().or(bullet);
            out += &unseen(was.map_or(&[], |index| before[index]));
            let Some(words) = now.map(|index| &written[index]) else {
                // Its paragraph may have other pieces, which still need its end.
                if piece.end == "\n" && out.ends_with(LINE_BREAK) {
                    out.pop();
                    out.push('\n');
                }
                continue;
            };
            let (own, bare) = (&piece.own, piece.own.trim());
            if words.starts_with(TABLE) {
                out += words;
            } else if !is_markdown {
                out += &if *words == piece.shown { own.clone() } else { piece.with_letters(words, chars) };
            } else if was.is_some() && words.trim() == seen(piece).replace(BREAK, "\u{2028}").trim() {
                out += own;
            } else if was.is_none() && words.is_empty() && !self.has_inner_tables {
                continue;
            } else {
                let item = bullet.zip(words.strip_prefix("- ")).filter(|_| !bare.starts_with("- "));
                let words = item.map_or(words.clone(), |(bullet, rest)| format!("{bullet} {rest}"));
                let (lead, rest) = own.split_at(own.len() - own.trim_start().len());
                out.extend([lead, &piece.with_letters(words.trim(), chars), &rest[bare.len()..]]);
            }
            out += if piece.end.is_empty() && !words.is_empty() { "\n" } else { piece.end };
        }
        out + &unseen(rest)
    }

    /// Without its marks.
    fn pieces_of(&self, block: &Block) -> Vec<String> {
        match block {
            Block::Line(line) => {
                let is_heading = line.starts_with('#') && !self.typed_starts.contains(&start(line));
                let words = line.trim_start_matches('#').strip_prefix(' ').filter(|_| is_heading).unwrap_or(line);
                Vec::from_iter(Some(unmarked(words, &self.unchanged)).filter(|it| !it.trim().is_empty()))
            }
            Block::Table(rows) => {
                let cells = rows.iter().flatten().filter(|&&it| it != MERGED_WITH_LEFT);
                cells.flat_map(|it| self.pieces_of_cell(it)).collect()
            }
        }
    }

    fn pieces_of_cell(&self, cell: &str) -> Vec<String> {
        let is_merged = [MERGED_WITH_ABOVE, MERGED_WITH_LEFT].contains(&cell);
        let words = if is_merged { String::new() } else { unmarked(cell, &self.unchanged) };
        let lines = lines_of_cell(&words, self.has_inner_tables).into_iter().map(|(line, _)| line);
        lines.filter(|line| ![MERGED_WITH_LEFT, NO_CELL].contains(line)).map(str::to_owned).collect()
    }
}

fn rows_of<'a, 'b>(table: &'a [Piece<'b>]) -> impl Iterator<Item = &'a [Piece<'b>]> {
    table.chunk_by(|a, b| a.cell.map(|it| it.row) == b.cell.map(|it| it.row))
}

/// The cells of a table that stay, in their new order and each with its new words.
fn cells_of<'a, 'b, 'c>(
    table: &'a [Piece<'b>],
    shown: &[Cells],
    written: &[Cells<'c>],
) -> Result<Vec<(&'a [Piece<'b>], &'c str)>, NoSuchRow> {
    // Each cell that has lines, with its place in the view's row.
    let rows = Vec::from_iter(rows_of(table).map(|row| {
        let (cells, mut passed) = (row.chunk_by(|a, b| a.cell == b.cell), 0);
        Vec::from_iter(cells.filter_map(|own| Some((own, own[0].cell?))).map(|(own, cell)| {
            let further = MOST_COLUMNS.min(passed + (cell.span as usize).clamp(1, MOST_COLUMNS) - 1);
            ((cell.skipped + cell.column) as usize + std::mem::replace(&mut passed, further), own)
        }))
    }));
    let fits = |old: usize, new: usize| {
        let is_cell = |at: usize| rows[old].binary_search_by_key(&at, |it| it.0).is_ok();
        // The first row is as wide as the table.
        rows[old].iter().all(|it| it.0 < written[new].len())
            && written[new].len() <= shown[0].len()
            && written[new]
                .iter()
                .zip(0..)
                .all(|(words, at)| is_cell(at) || words.is_empty() || shown[old].get(at) == Some(words))
    };
    let partners = partners(shown, written, fits).map_err(|at| NoSuchRow::new(&written[at]))?;
    Ok(partners
        .into_iter()
        .zip(written)
        .flat_map(|(old, new)| rows[old].iter().map(|&(at, own)| (own, new[at])))
        .collect())
}

impl<'a> Piece<'a> {
    fn bullet(&self) -> Option<&'a str> {
        self.paragraph.filter(|it| it.is_bullet)?.number.as_deref().filter(|bullet| self.shown.starts_with(bullet))
    }

    /// New words for it, with the letters that show as its symbols.
    fn with_letters(&self, words: &str, chars: &[char]) -> String {
        let objects = self.paragraph.iter().flat_map(|it| &it.objects).filter(|it| it.kind == ObjectKind::Symbol);
        let letters = objects.filter_map(|it| Some((it.shown.parse::<char>().ok()?, chars[it.at as usize])));
        let letters = rustc_hash::FxHashMap::from_iter(letters.filter(|&(_, letter)| letter != OBJECT));
        words.chars().map(|c| letters.get(&c).copied().unwrap_or(c)).collect()
    }
}

/// Each with what ends it. A blank one is a part of its neighbour, unless it is a cell of a table within this one. Only where there
/// are such tables do bars part lines.
fn lines_of_cell(cell: &str, has_tables: bool) -> Vec<(&str, &'static str)> {
    let (mut lines, mut start, last) = (Vec::new(), 0, cell.trim_end().len());
    let (mut has_words, mut follows_bar) = (false, false);
    let bar = |at: usize| {
        let edges = [(" | ", true), ("| ", at == 0), (" |", at + 2 == cell.len()), ("|", cell.len() == 1)];
        edges.into_iter().find(|&(bar, fits)| has_tables && fits && cell[at..].starts_with(bar)).map(|it| it.0)
    };
    for (at, c) in cell.char_indices() {
        let ends_line = |end: &&str| cell[at..].starts_with(end) && at + end.len() < last && (has_words || follows_bar);
        match bar(at).or(["\u{2028}", BREAK].into_iter().find(ends_line)) {
            _ if at < start => {}
            Some(end) => {
                lines.push((&cell[start..at], end));
                (start, has_words, follows_bar) = (at + end.len(), false, end.contains('|'));
            }
            None => has_words |= !c.is_whitespace(),
        }
    }
    lines.push((&cell[start..], "\n"));
    lines
}
