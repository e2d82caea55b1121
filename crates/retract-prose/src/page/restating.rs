//! The steps that give a stretch of a Word document a new text, and keep its numbers, objects and paragraphs' formats.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::objects::{named, with_names};
use super::{Note, OBJECT, Page};
use crate::compare::compare_paragraphs_in;
use crate::outline::lines;
use crate::{Difference, Span, Splice, apply, diff};

/// More lines with one number are not told apart.
const MOST_NAMESAKES: usize = 200;

/// What could be a number at the start of a line.
fn number_of(line: &str) -> Option<&str> {
    let marker = lines(line).next()?.marker?;
    let is_number = crate::around_number(line).1.is_some() || !marker.has_word() && marker.label.contains('.');
    is_number.then(|| line.split_whitespace().next()).flatten()
}

impl Page {
    /// The automatic numbers of the lines that begin in a stretch, each with how many have it.
    fn numbers(&self, span: &Span) -> FxHashMap<&str, usize> {
        let (before, own) = (&self.text[..span.bytes.start], &self.text[span.bytes.clone()]);
        let rest = if own.ends_with('\n') {
            0
        } else {
            1 + self.text[span.bytes.end..].chars().take_while(|&c| c != '\n').count()
        };
        let first = if before.is_empty() || before.ends_with('\n') {
            0
        } else {
            own.chars().position(|c| c == '\n').map_or(usize::MAX, |at| at + 1)
        };
        let (end, mut numbers) = (span.chars.end + rest, FxHashMap::default());
        for (_, note) in self.notes_in(span.chars.start.saturating_add(first).min(end)..end) {
            if let Note::Mark(super::Mark { number: Some(number), .. }) = note {
                *numbers.entry(&number[..]).or_default() += 1;
            }
        }
        numbers
    }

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

    /// Whether a whole text was made from the numbered view.
    pub(super) fn is_numbered(&self, new: &str) -> bool {
        let whole = crate::span::Ruler::new(&self.text).span(0..self.text.len());
        let (mut numbers, seen) = (self.numbers(&whole), self.seen(&whole));
        let all: usize = numbers.values().sum();
        let ends = self.text.chars().enumerate().filter(|(_, c)| *c == '\n');
        let are_numbered = ends.map(|(at, _)| self.mark_at(at).is_some_and(|mark| mark.number.is_some()));
        let clauses = seen.lines().zip(are_numbered).filter(|&(line, is)| is && !line.trim().is_empty());
        let (clauses, kept) = (FxHashSet::from_iter(clauses.map(|it| it.0)), FxHashSet::from_iter(seen.lines()));
        let typed = FxHashSet::from_iter(kept.iter().filter_map(|line| line.split_whitespace().next()));
        // If it has few of the numbers, the clauses that it does have show whether they were read with theirs.
        let (mut found, mut with, mut without) = (0, 0, 0);
        for line in new.lines() {
            without += usize::from(clauses.contains(line));
            let Some((number, rest)) = unnumbered(line, &mut numbers) else { continue };
            let is_printed = line.starts_with(number) && !typed.contains(number);
            (found, with) =
                (found + 1, with + usize::from(!kept.contains(line) && (is_printed || clauses.contains(rest))));
        }
        2 * found > all || with > without
    }

    /// A stretch's new lines without the numbers that its lines have now, and those numbers. The error is any other number.
    pub(super) fn without_numbers(
        &self,
        span: &Span,
        new: &str,
        quote: Option<&str>,
    ) -> Result<(String, Vec<Option<&str>>), String> {
        let (mut numbers, old) = (self.numbers(span), &self.text[span.bytes.clone()]);
        let is_automatic =
            !numbers.is_empty() || self.mark_at(span.chars.end).is_some_and(|mark| mark.number.is_some());
        let seen = self.seen(span);
        let kept = FxHashSet::from_iter(old.lines().chain(seen.lines()));
        let typed = FxHashSet::from_iter(kept.iter().copied().filter_map(number_of));
        let starts_line = span.bytes.start == 0 || self.text[..span.bytes.start].ends_with('\n');
        // Whoever quotes `6 routers` without its number means no number by the `2` of `2 routers`.
        let has_number = |line: &str| !seen.contains(line) && number_at(line, &numbers).is_some();
        let saw_numbers = quote.is_none_or(|quote| quote.lines().any(has_number));
        let may_be_word = |line: &str, (number, rest): (&str, &str)| {
            let first = line[..line.len() - rest.len()].trim();
            first.chars().all(char::is_alphanumeric) && (first != number || !rest.starts_with(char::is_uppercase))
        };
        // A contract may have both a typed `(b)` and an automatic one. A line is the kind whose words it shares.
        let (mut namesakes, mut end) = (FxHashMap::<_, Vec<_>>::default(), span.chars.start);
        for line in old.split('\n').take_while(|_| !typed.is_empty()) {
            end += line.chars().count() + 1;
            let automatic = self.mark_at(end - 1).and_then(|mark| mark.number.as_deref());
            let number = automatic.or_else(|| number_of(line)).filter(|it| typed.contains(it));
            number.into_iter().for_each(|it| namesakes.entry(it).or_default().push((line, automatic.is_none())));
        }
        let is_typed = |line: &str| {
            let Some(all) = line.split_whitespace().next().and_then(|it| namesakes.get(it)) else { return false };
            let words = FxHashSet::from_iter(line.split_whitespace().skip(1));
            let likeness = |&(other, is_typed): &(&str, bool)| {
                let other = FxHashSet::from_iter(other.split_whitespace().skip(is_typed.into()));
                (1000 * words.intersection(&other).count() / (words.len() + other.len()).max(1), !is_typed)
            };
            all.len() <= MOST_NAMESAKES && all.iter().map(likeness).max().is_some_and(|(_, is_automatic)| !is_automatic)
        };
        let line = |(index, line): (usize, &str)| match line.strip_suffix('\r').unwrap_or(line) {
            line if index == 0 && !starts_line || kept.contains(line) || is_typed(line) => Ok((line.to_owned(), None)),
            line if (saw_numbers || !number_at(line, &numbers).is_some_and(|it| may_be_word(line, it)))
                && let Some((number, rest)) = unnumbered(line, &mut numbers) =>
            {
                Ok((rest.to_owned(), Some(number)))
            }
            line => match number_of(line).filter(|number| is_automatic && !typed.contains(number)) {
                Some(number) => Err(number.to_owned()),
                None => Ok((line.to_owned(), None)),
            },
        };
        // Among paragraphs with no blank line between them, one that parts new ones would be an empty clause.
        // In a table it is an emptied cell.
        let flow = self.mark_at(span.chars.end).map(|mark| mark.flow);
        let is_elsewhere = |(_, note): &(usize, Note)| matches!(note, Note::Mark(mark) if Some(mark.flow) != flow);
        let is_dense =
            is_automatic && !kept.contains("") && !self.notes_in(span.chars.clone()).iter().any(is_elsewhere);
        let inner = if is_dense { 1..new.matches('\n').count() } else { 0..0 };
        let is_meant = |(index, line): &(usize, &str)| !inner.contains(index) || !matches!(*line, "" | "\r");
        let (lines, numbers): (Vec<_>, Vec<_>) =
            new.split('\n').enumerate().filter(is_meant).map(line).collect::<Result<_, _>>()?;
        Ok((lines.join("\n"), numbers))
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
        while let Some(splice) = splices.next_if(|it| it.at.wrapping_sub(growth) <= at) {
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
        at += line.chars().filter(|&c| !is_unseen(c)).count();
    }
    out + &String::from_iter(&chars[done..])
}

/// The one of the numbers that a line begins with, and the rest of the line.
fn number_at<'a, 'b>(line: &'a str, numbers: &FxHashMap<&'b str, usize>) -> Option<(&'b str, &'a str)> {
    let line = line.trim_start_matches(' ');
    let ends = line.match_indices(char::is_whitespace).map(|(at, _)| at).chain([line.len()]).take(4);
    Vec::from_iter(ends).into_iter().rev().find_map(|end| {
        let (bare, mut rest) = (line[..end].trim_end_matches('.'), line[end..].chars());
        let unused = |form: String| numbers.get_key_value(&form[..]).filter(|(_, count)| **count > 0);
        let (known, _) = [bare.to_owned(), format!("{bare}.")].into_iter().find_map(unused)?;
        rest.next();
        Some((*known, rest.as_str()))
    })
}

/// The same, and that number is then used up.
fn unnumbered<'a, 'b>(line: &'a str, numbers: &mut FxHashMap<&'b str, usize>) -> Option<(&'b str, &'a str)> {
    let (known, rest) = number_at(line, numbers)?;
    // A bullet stands before any number of lines.
    *numbers.get_mut(known)? -= usize::from(known.chars().count() > 1 || known.contains(char::is_numeric));
    Some((known, rest))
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
