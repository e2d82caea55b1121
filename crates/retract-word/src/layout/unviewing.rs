//! Leads a view that a writer has changed back to the document's own lines, with their numbers and what their objects show.
//!
//! Both texts are cut into *pieces*: paragraphs, and the lines of cells. A piece that is still there gets its own characters
//! back, and the empty paragraphs that the view leaves out stay where they were, unless their cell goes.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::views::{MERGED_WITH_ABOVE, MERGED_WITH_LEFT, spell};
use super::{Cell, Layout, Paragraph, View};
use crate::reply::pairing::{Bag, Candidate, pair};
use crate::{LINE_BREAK, OBJECT, ObjectKind, Track};

const BREAK: &str = "<br>";

/// Lines that the view leaves out, each with its outermost cell.
type Unseen = Vec<(Option<Cell>, String)>;

/// A piece of the document.
#[derive(Default)]
struct Piece<'a> {
    /// What stands between it and the piece before, and what ends it.
    before: Unseen,
    end: &'static str,
    /// As the page spells it, and as a view does, which shows letters in a font of symbols as those.
    own: String,
    shown: String,
    paragraph: Option<&'a Paragraph>,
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
    /// `new` is to replace some characters of the text. `None` if it needs no change, since it has no marks of a view.
    pub fn without_view(&self, range: Range<u32>, new: &str) -> Option<String> {
        let chars = Vec::from_iter(self.state.text().chars());
        let range = range.start..range.end.min(chars.len() as u32);
        if new.contains(OBJECT) || new.trim().is_empty() {
            return None;
        }
        let plain = String::from_iter(&chars[range.start as usize..range.end as usize]);
        let [numbered, markdown] = [View::Numbered, View::Markdown].map(|view| self.view(view, range.clone()));
        let is_markdown = is_made_from(&markdown, [&numbered, &plain], new);
        let paragraphs = self.paragraphs_with_symbols(range.clone());
        let lacks = |it: &Paragraph| {
            // Only a text that was made from no view has its line more often than the view has.
            let line = String::from_iter(&chars[it.at as usize..(it.at + it.len) as usize]);
            let count = |text: &str| text.lines().filter(|&other| other == line).count();
            line.is_empty() || count(new) <= count(&numbered)
        };
        if !is_markdown
            && self.map.more.symbols.is_empty()
            && !paragraphs.iter().filter(|it| self.is_left_out(it)).any(lacks)
        {
            return None;
        }
        let (old, rest) = self.pieces(&paragraphs, &chars, &range, is_markdown);
        let written =
            if is_markdown { pieces_of(new, &markdown, &numbered) } else { new.lines().map(str::to_owned).collect() };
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
        let (mut out, mut bullet) = (String::new(), old.iter().find_map(Piece::bullet));
        let new_line = Piece { end: "\n", ..Piece::default() };
        let (outer, place) = (self.outer_cells(), |cell: Cell| (cell.table, cell.row, cell.column));
        let staying = pairs.iter().filter_map(|&[was, now]| outer(old[now.and(was)?].paragraph?).map(place));
        let staying = FxHashSet::from_iter(staying);
        let unseen = |lines: &Unseen| {
            let kept = lines.iter().filter(|(cell, _)| cell.is_none_or(|cell| staying.contains(&place(cell))));
            String::from_iter(kept.map(|(_, line)| &line[..]))
        };
        for [was, now] in pairs {
            let piece = was.map_or(&new_line, |index| &old[index]);
            bullet = piece.bullet().or(bullet);
            out += &unseen(&piece.before);
            let Some(words) = now.map(|index| &written[index]) else {
                // Its paragraph may have other pieces, which still need its end.
                if piece.end == "\n" && out.ends_with(LINE_BREAK) {
                    out.pop();
                    out.push('\n');
                }
                continue;
            };
            let (own, bare) = (&piece.own, piece.own.trim());
            if !is_markdown {
                out += &if *words == piece.shown { own.clone() } else { piece.with_letters(words, &chars) };
            } else if was.is_some() && words.trim() == seen(piece).replace(BREAK, "\u{2028}").trim() {
                out += own;
            } else if was.is_none() && words.is_empty() {
                continue;
            } else {
                let item = bullet.zip(words.strip_prefix("- ")).filter(|_| !bare.starts_with("- "));
                let words = item.map_or(words.clone(), |(bullet, rest)| format!("{bullet} {rest}"));
                let (lead, rest) = own.split_at(own.len() - own.trim_start().len());
                out.extend([lead, &piece.with_letters(words.trim(), &chars), &rest[bare.len()..]]);
            }
            out += if piece.end.is_empty() && !words.is_empty() { "\n" } else { piece.end };
        }
        out += &unseen(&rest);
        if !plain.ends_with('\n') {
            out.pop();
        }
        Some(out)
    }

    /// With the empty paragraphs after the last.
    fn pieces<'a>(
        &self,
        paragraphs: &'a [Paragraph],
        chars: &[char],
        range: &Range<u32>,
        is_markdown: bool,
    ) -> (Vec<Piece<'a>>, Unseen) {
        let (outer, mut plain) = (self.outer_cells(), self.paragraphs(range.clone()));
        let (mut pieces, mut before) = (Vec::new(), Vec::new());
        for cell in paragraphs.chunk_by(|a, b| outer(a).is_some() && outer(a) == outer(b)) {
            let spelt = |paragraph: &Paragraph| spell(paragraph, chars, range, View::Numbered);
            let is_cell = is_markdown && outer(&cell[0]).is_some();
            let mut needs_piece = is_cell && cell.iter().all(|it| spelt(it).trim().is_empty());
            for (paragraph, own) in cell.iter().zip(plain.by_ref()) {
                let (own, shown) = (spelt(&own), spelt(paragraph));
                if self.is_left_out(paragraph)
                    || is_markdown && shown.trim().is_empty() && !std::mem::take(&mut needs_piece)
                {
                    before.push((outer(paragraph).filter(|_| !self.is_left_out(paragraph)), own + "\n"));
                    // The numbered view has an empty line for it.
                    pieces.extend(
                        (!is_markdown).then(|| Piece { before: std::mem::take(&mut before), ..Piece::default() }),
                    );
                    continue;
                }
                let cut = |line| if is_cell { lines_of_cell(line) } else { vec![(line, "\n")] };
                for ((own, end), (shown, _)) in cut(&own).into_iter().zip(cut(&shown)) {
                    let (before, own, shown) = (std::mem::take(&mut before), own.to_owned(), shown.to_owned());
                    pieces.push(Piece { before, end, own, shown, paragraph: Some(paragraph) });
                }
            }
        }
        (pieces, before)
    }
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

/// Each with what ends it. A blank one is a part of its neighbour.
fn lines_of_cell(cell: &str) -> Vec<(&str, &'static str)> {
    let (mut lines, mut start, last) = (Vec::new(), 0, cell.trim_end().len());
    let mut has_words = false;
    for (at, c) in cell.char_indices() {
        match ["\u{2028}", BREAK, " | "].into_iter().find(|end| cell[at..].starts_with(end) && at + end.len() < last) {
            _ if at < start => {}
            Some(end) if has_words => {
                lines.push((&cell[start..at], end));
                (start, has_words) = (at + end.len(), false);
            }
            _ => has_words |= !c.is_whitespace(),
        }
    }
    lines.push((&cell[start..], "\n"));
    lines
}

/// Those of a changed Markdown `view`, without its marks.
fn pieces_of(new: &str, view: &str, numbered: &str) -> Vec<String> {
    let start = |line: &str| String::from_iter(line.trim_start().chars().take(4));
    let (mut row, typed_starts) = (0, FxHashSet::from_iter(numbered.lines().map(start)));
    let (unchanged, mut pieces) = (FxHashSet::from_iter(view.split_whitespace()), Vec::new());
    for line in new.lines() {
        let is_heading = line.starts_with('#') && !typed_starts.contains(&start(line));
        let Some(cells) = line.trim().strip_prefix('|') else {
            let words = line.trim_start_matches('#').strip_prefix(' ').filter(|_| is_heading).unwrap_or(line);
            pieces.extend(Some(unmarked(words, &unchanged)).filter(|it| !it.trim().is_empty()));
            row = 0;
            continue;
        };
        row += 1;
        if row == 2 && cells.contains('-') && cells.chars().all(|c| "|-: ".contains(c)) {
            continue;
        }
        let mut is_escaped = false;
        let is_bar = |c: char| {
            let is_plain = !std::mem::take(&mut is_escaped);
            is_escaped = is_plain && c == '\\';
            is_plain && c == '|'
        };
        for cell in cells.split_terminator(is_bar).map(str::trim).filter(|&it| it != MERGED_WITH_LEFT) {
            let words = if cell == MERGED_WITH_ABOVE { String::new() } else { unmarked(cell, &unchanged) };
            pieces.extend(lines_of_cell(&words).into_iter().map(|(line, _)| line.to_owned()));
        }
    }
    pieces
}

/// A row of stars, by where it would stand among the other characters.
struct Stars {
    at: usize,
    len: usize,
    can_open: bool,
    can_close: bool,
    is_mark: bool,
}

/// A line without emphasis and escapes. Outside the view's `unchanged` words only stars that pair are emphasis, since the writer
/// may mean a product, a note or a redaction.
fn unmarked(line: &str, unchanged: &FxHashSet<&str>) -> String {
    let (mut bare, mut rows) = (String::new(), Vec::new());
    for word in line.split_inclusive(char::is_whitespace) {
        let (mut chars, is_mark) = (word.chars().peekable(), unchanged.contains(word.trim_end()));
        while let Some(c) = chars.next() {
            if c != '*' {
                bare.push(chars.next_if(|&next| c == '\\' && "\\*|".contains(next)).unwrap_or(c));
                continue;
            }
            let len = 1 + std::iter::from_fn(|| chars.next_if_eq(&'*')).count();
            let [before, after] = [bare.chars().next_back(), chars.peek().copied()].map(|it| it.unwrap_or(' '));
            let can_open =
                !(after.is_whitespace() || after == ']' || len == 1 && (before.is_alphanumeric() || before == ')'));
            let can_close =
                !(before.is_whitespace() || before == '[' || len == 1 && (after.is_alphanumeric() || after == '('));
            rows.push(Stars { at: bare.len(), len, can_open, can_close, is_mark });
        }
    }
    // The row that has begun italics, and the one that has begun bold.
    let mut open = [None; 2];
    for index in 0..rows.len() {
        let Stars { len, can_open, can_close, .. } = rows[index];
        for kind in std::iter::repeat_n(0, len % 2).chain(std::iter::repeat_n(1, len.min(6) / 2)) {
            match open[kind].take_if(|first| can_close && *first < index) {
                Some(first) => [first, index].into_iter().for_each(|it| rows[it].is_mark = true),
                None if can_open => open[kind] = Some(index),
                None => {}
            }
        }
    }
    let (mut out, mut done) = (String::new(), 0);
    for Stars { at, len, .. } in rows.into_iter().filter(|it| !it.is_mark) {
        out.extend([&bare[std::mem::replace(&mut done, at)..at], &"*".repeat(len)]);
    }
    (out + &bare[done..]).replace(BREAK, "\u{2028}")
}
