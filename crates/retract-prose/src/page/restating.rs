//! The steps that give a stretch of a Word document a new text, and keep its objects and paragraphs' formats.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::objects::{named, with_names};
use super::{Note, OBJECT, Page};
use crate::compare::{compare_paragraphs_in, first_in_order};
use crate::{Difference, Span, Splice, apply, diff};

impl Page {
    /// What each object in a stretch shows.
    fn shown_in(&self, span: &Span) -> Vec<&str> {
        let shown = |(_, at): (char, usize)| {
            if let [(_, Note::Object(shown))] = self.notes_in(at..at + 1) { &shown[..] } else { "" }
        };
        self.text[span.bytes.clone()].chars().zip(span.chars.start..).filter(|(c, _)| *c == OBJECT).map(shown).collect()
    }

    /// A stretch with what its objects show.
    pub(super) fn seen(&self, span: &Span) -> String {
        let shown = self.text[span.bytes.clone()].split(OBJECT).zip(self.shown_in(span).into_iter().chain([""]));
        shown.flat_map(|(words, shown)| [words, shown]).collect()
    }

    /// Whether a deletion a little earlier or later in a stretch would leave the same text, with an object that shows other words.
    pub(super) fn could_drop_another_object(&self, span: &Span, steps: &[Difference]) -> bool {
        let (first, mut growth) = (first_in_order(steps), 0usize);
        let arranged = (first > 0).then(|| self.after(&steps[..first]));
        let page = arranged.as_ref().unwrap_or(self);
        let rest = self.text.chars().count() - span.chars.end;
        let mut chars = Vec::from_iter(page.text.chars());
        chars.truncate(chars.len().saturating_sub(rest));
        let shown = |at: usize| page.notes_in(at..at + 1).first().map(|it| &it.1);
        steps[first..].iter().any(|step| {
            let Difference::Splice(Splice { at, delete, insert }) = step else { return false };
            let start = at.wrapping_sub(growth);
            growth = growth.wrapping_add(insert.chars().count()).wrapping_sub(*delete);
            let repeats = |&at: &usize| chars.get(at + delete).is_some_and(|&c| c == chars[at]);
            let mut passed = (span.chars.start..start).rev().take_while(repeats).chain((start..).take_while(repeats));
            *delete > 0 && insert.is_empty() && passed.any(|at| chars[at] == OBJECT && shown(at) != shown(at + delete))
        })
    }

    /// A writer who has not `seen_objects` as U+FFFC knows nothing of those that show nothing, so they stay.
    pub(super) fn compare_words(&self, span: &Span, new: &str, seen_objects: bool) -> Vec<Difference> {
        let old = &self.text[span.bytes.clone()];
        let shown = self.shown_in(span);
        let ([old, new], count) = (with_names(old, &shown, new), shown.len());
        let is_unseen = |c: char| !seen_objects && named(c, count).is_some_and(|index| shown[index].trim().is_empty());
        let new = with_leading(&old, new, is_unseen);
        let text = [&self.text[..span.bytes.start], &old, &self.text[span.bytes.end..]].concat();
        let own = Span { bytes: span.bytes.start..span.bytes.start + old.len(), chars: span.chars.clone() };
        let mut steps = compare_paragraphs_in(&text, &own, &new);
        // The splices are those after the last move.
        let first = steps.iter().rposition(|step| matches!(step, Difference::Move { .. })).map_or(0, |last| last + 1);
        let splice = |step| {
            if let Difference::Splice(splice) | Difference::Restyle(splice) = step { Some(splice) } else { None }
        };
        let mut splices = Vec::from_iter(steps.drain(first..).filter_map(splice));
        let mut chars = Vec::from_iter(apply(&text, &steps).chars());
        if splices.iter().any(|splice| splice.insert.contains(|c| named(c, count).is_some())) {
            let wanted = apply(&String::from_iter(&chars), &splices);
            splices = around_objects(&mut chars, &wanted, count, &mut steps);
        }
        let arranged = (!steps.is_empty()).then(|| self.after(&steps));
        let tidy = Tidy { page: arranged.as_ref().unwrap_or(self), chars: &chars, start: span.chars.start };
        steps.extend(tidy.splices(splices, is_unseen).into_iter().map(Difference::Splice));
        steps
    }
}

/// Gives each line that is still there the unseen objects that it began with, so that no new line takes a page break's place.
fn with_leading(old: &str, new: String, is_unseen: impl Fn(char) -> bool) -> String {
    let lead = |line: &str| Vec::from_iter(line.chars().take_while(|&c| is_unseen(c) || matches!(c, ' ' | '\t')));
    if !old.lines().flat_map(lead).any(&is_unseen) {
        return new;
    }
    let (chars, splices) = (Vec::from_iter(new.chars()), diff(&old.replace(&is_unseen, ""), &new));
    let (mut splices, mut out, [mut at, mut done]) = (splices.iter().peekable(), String::new(), [0; 2]);
    let (mut growth, mut gone_to) = (0usize, 0);
    for line in old.split_inclusive('\n') {
        let len = line.chars().filter(|&c| !is_unseen(c)).count();
        let rewords = |it: &Splice| (1..len).contains(&it.delete) && !it.insert.contains('\n');
        while let Some(splice) = splices.next_if(|it| it.at.wrapping_sub(growth) + usize::from(rewords(it)) <= at) {
            gone_to = splice.at.wrapping_sub(growth) + splice.delete;
            growth = growth.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
        }
        let now = at.wrapping_add(growth);
        if at >= gone_to && now >= done && chars[..now].last().is_none_or(|&c| c == '\n') {
            out.extend(&chars[std::mem::replace(&mut done, now)..now]);
            for c in lead(line) {
                if is_unseen(c) || chars.get(done) == Some(&c) {
                    out.push(c);
                    done += usize::from(!is_unseen(c));
                }
            }
        }
        at += len;
    }
    out + &String::from_iter(&chars[done..])
}

/// Splices that lead to `wanted` and insert no object. Those that stand in another order there are first moved.
fn around_objects(chars: &mut Vec<char>, wanted: &str, count: usize, steps: &mut Vec<Difference>) -> Vec<Splice> {
    let order = Vec::from_iter(wanted.chars().filter(|&c| named(c, count).is_some()));
    let rank = FxHashMap::from_iter(order.iter().copied().zip(0usize..));
    let mut now = Vec::from_iter(chars.iter().copied().filter(|c| rank.contains_key(c)));
    while let Some(index) =
        (0..now.len()).find(|&index| now[index] != order[index]).filter(|_| steps.len() < 2 * count + 1_000)
    {
        let place = |c: char| chars.iter().position(|&other| other == c).unwrap_or(0);
        // If it alone is in the way it goes forward, and otherwise the one that belongs here comes back.
        let (at, to) = match now.get(index + 1) == Some(&order[index]) {
            true => (place(now[index]), place(order[rank[&now[index]] - 1]) + 1),
            false => (place(order[index]), place(now[index])),
        };
        let moved = chars.remove(at);
        chars.insert(to - usize::from(to > at), moved);
        steps.push(Difference::Move { at, len: 1, to });
        now = chars.iter().copied().filter(|c| named(*c, count).is_some() && rank.contains_key(c)).collect();
    }
    let (old, is_kept, mut at, mut splices) =
        (String::from_iter(&*chars), |c: char| rank.contains_key(&c), 0, Vec::new());
    for (old, new) in old.split(is_kept).zip(wanted.split(is_kept)) {
        splices.extend(diff(old, new).into_iter().map(|splice| Splice { at: at + splice.at, ..splice }));
        at += new.chars().count() + 1;
    }
    splices
}

struct Tidy<'a> {
    page: &'a Page,
    chars: &'a [char],
    /// Where the stretch that was named begins.
    start: usize,
}

impl Tidy<'_> {
    /// The same splices in the form that leaves each paragraph its own mark, and without deleting what `stays` in a line that does.
    fn splices(&self, splices: Vec<Splice>, stays: impl Fn(char) -> bool) -> Vec<Splice> {
        let (mut growth, chars) = (0usize, self.chars);
        let hunks = Vec::from_iter(splices.into_iter().flat_map(|Splice { at, delete, insert }| {
            let start = at.wrapping_sub(growth);
            growth = growth.wrapping_add(insert.chars().count()).wrapping_sub(delete);
            self.by_line(start..start + delete, insert)
        }));
        let (mut tidied, mut growth, mut done) = (Vec::new(), 0usize, 0);
        for (index, (mut gone, mut insert)) in hunks.iter().cloned().enumerate() {
            let starts_line = |at: usize| at == 0 || chars[at - 1] == '\n';
            let has_room = hunks.get(index + 1).is_none_or(|(next, _)| next.start > gone.end);
            if insert.is_empty() && has_room && chars[gone.start] == '\n' && chars.get(gone.end) == Some(&'\n') {
                gone = gone.start + 1..gone.end + 1;
            } else if gone.is_empty()
                && gone.start > done
                && starts_line(gone.start)
                && self.goes_with_line_above(gone.start)
                && let Some(lines) = insert.strip_suffix('\n')
            {
                (gone, insert) = (gone.start - 1..gone.start - 1, format!("\n{lines}"));
            }
            let marks = || gone.clone().filter(|&at| chars[at] == '\n');
            let first = if starts_line(gone.start) { Some(gone.start) } else { marks().next() };
            let whole_lines = first.zip(marks().next_back()).map_or(0..0, |(start, end)| start..end);
            let mut start = gone.start;
            for end in gone.clone().filter(|at| stays(chars[*at]) && !whole_lines.contains(at)).chain([gone.end]) {
                let splice =
                    Splice { at: start.wrapping_add(growth), delete: end - start, insert: std::mem::take(&mut insert) };
                (start, growth) =
                    (end + 1, growth.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete));
                tidied.extend(Some(splice).filter(|it| it.delete > 0 || !it.insert.is_empty()));
            }
            done = gone.end;
        }
        tidied
    }

    /// A replacement of unlike paragraphs, in parts that leave each new line the mark of the old one in its place.
    fn by_line(&self, mut gone: Range<usize>, insert: String) -> Vec<(Range<usize>, String)> {
        let (chars, mut rest, mut parts) = (self.chars, &insert[..], Vec::new());
        let look = |at: usize| self.page.mark_at(at).map(|mark| (mark.look, mark.number.is_some()));
        let mut ends = gone.clone().filter(|&at| chars[at] == '\n');
        if insert.is_empty() || ends.clone().all(|end| look(end) == look(gone.end)) {
            return vec![(gone, insert)];
        }
        while let Some((line, below)) = rest.split_once('\n')
            && let Some(end) = ends.next()
        {
            // Further lines are like the last that is replaced.
            let more = below.strip_suffix('\n').filter(|_| end + 1 == gone.end);
            parts.push((gone.start..end, more.map_or(line.to_owned(), |more| format!("{line}\n{more}"))));
            (gone.start, rest) = (end + 1, if more.is_some() { "" } else { below });
        }
        let stop = String::from_iter(chars[gone.end..].iter().take_while(|c| c.is_ascii_punctuation()));
        match ends.next().filter(|_| !rest.is_empty() && chars.get(gone.end + stop.len()) == Some(&'\n')) {
            Some(end) => parts.extend([
                (gone.start..end, [rest, &stop].concat()),
                (end + 1..gone.end + stop.len() + 1, String::new()),
            ]),
            None => parts.push((gone, rest.to_owned())),
        }
        parts.retain(|(gone, insert)| !gone.is_empty() || !insert.is_empty());
        parts
    }

    /// Whether new lines between two others are to be like the one above. They are like the one below if that was named, or
    /// is the first under a heading or of a list.
    fn goes_with_line_above(&self, at: usize) -> bool {
        let Some(above) = self.page.mark_at(at - 1).filter(|_| at != self.start) else { return false };
        self.page.mark_at(at).is_some_and(|below| match below.flow == above.flow {
            true => {
                below.look != above.look
                    && below.level <= above.level
                    && (above.heading.is_none() || above.number.is_some())
            }
            // After a table, they stand below it.
            false => below.flow > above.flow,
        })
    }
}
