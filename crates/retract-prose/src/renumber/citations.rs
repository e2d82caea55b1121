//! Finds the clause that each citation meant, and the number that it has now.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Doubt;
use super::entries::{Entries, Label};
use super::lists::Number;
use crate::distance::references::{LINKS, cited};
use crate::outline::{level_word, names_division};
use crate::words::is_letter;

/// In characters, of the title in `Section 3 (Fees)`.
const LONGEST_TITLE: usize = 80;
/// Words beside which a number is that of another text.
const FOREIGN: [&str; 9] =
    ["act", "code", "regulation", "regulations", "directive", "rule", "rules", "thereof", "thereto"];
/// More clauses with one number are not told apart.
const MOST_NAMESAKES: usize = 64;

/// One number of a citation.
struct Citation {
    /// From the word that names its level.
    start: usize,
    word: &'static str,
    /// `3.1` and `b`. The first is empty in `paragraph (b)`.
    parts: Vec<Range<usize>>,
    is_in_doubt: bool,
}

struct Reader<'a>(&'a [char]);

impl Reader<'_> {
    /// The word or the one sign that comes next.
    fn token(&self, at: usize) -> Range<usize> {
        let start = at + self.0[at..].iter().take_while(|c| c.is_whitespace() || "*_\"“”".contains(**c)).count();
        start..(start + self.0[start..].iter().take_while(|&&c| is_letter(c)).count().max(1)).min(self.0.len())
    }

    fn is_one_of(&self, token: &Range<usize>, words: &[&str]) -> bool {
        words.iter().any(|word| word.chars().eq(self.0[token.clone()].iter().map(char::to_ascii_lowercase)))
    }

    /// The level that a word names, and whether it is a plural.
    fn level(&self, token: &Range<usize>) -> Option<(&'static str, bool)> {
        let (['s' | 'S', 'u' | 'U', 'b' | 'B', word @ ..] | word) = &self.0[token.clone()];
        match word {
            ['§'] => Some(("section", self.0[..token.start].ends_with(word))),
            [singular @ .., 's' | 'S'] if let Some(level) = level_word(singular) => Some((level, true)),
            [_, _, _, ..] => level_word(word).map(|level| (level, false)),
            _ => None,
        }
    }

    /// Past a title in brackets, if one comes next.
    fn after_title(&self, at: usize) -> usize {
        let open = self.token(at);
        let close = self.0[open.start..].iter().take(LONGEST_TITLE).position(|&c| c == ')');
        close.filter(|_| self.is_one_of(&open, &["("])).map_or(at, |close| open.start + close + 1)
    }

    /// Whether the words around a citation name another text, as in `Section 3 of the Act` and `Article 28 GDPR`.
    fn is_foreign(&self, before: &Range<usize>, word: &Range<usize>, end: usize) -> bool {
        let is_capitals =
            |token: &Range<usize>| token.len() > 1 && self.0[token.clone()].iter().all(|c| c.is_uppercase());
        let names_text = |token| self.is_one_of(token, &FOREIGN) || is_capitals(token) && !is_capitals(word);
        let is_in_line = |gap: Range<usize>| !self.0[gap].contains(&'\n');
        let (next, is_abbreviated) = (self.token(end), matches!(self.0[..before.end], [.., '.', 'A'..='Z', '.']));
        is_in_line(before.end..word.start) && (names_text(before) || is_abbreviated)
            || is_in_line(end..next.start) && names_text(&next)
            || self.is_one_of(&next, &["of"]) && !self.is_one_of(&self.token(next.end), &["this", "these"])
    }

    /// The numbers after a level's word, as in `Sections 3 (Fees), 4(a) and (b)`.
    fn list(&self, before: &Range<usize>, token: &Range<usize>) -> Vec<Citation> {
        let Some((word, is_plural)) = self.level(token) else { return Vec::new() };
        let (mut list, mut next, mut end) = (Vec::new(), self.token(token.end), token.end);
        while let Some((clause, items, len)) = cited(&self.0[next.start..]) {
            let mut at = next.start + clause.chars().count();
            let mut parts = Vec::from_iter(Some(next.start..at));
            for item in items {
                parts.push(at + 1..at + item.chars().count() - 1);
                at += item.chars().count();
            }
            // In `Section 3 and 30 days` only the first number is cited.
            let is_in_doubt = !is_plural && !list.is_empty() && parts.len() == 1 && !clause.contains('.');
            list.push(Citation { start: token.start, word, parts, is_in_doubt });
            end = self.after_title(next.start + len);
            next = self.token(end);
            if !self.is_one_of(&next, &LINKS) {
                break;
            }
            while self.is_one_of(&next, &LINKS) || self.is_one_of(&next, &["/"]) {
                next = self.token(next.end);
            }
        }
        let is_foreign = !list.is_empty() && self.is_foreign(before, token, end);
        list.iter_mut().for_each(|citation| citation.is_in_doubt |= is_foreign);
        list
    }
}

struct Index<'a> {
    then: &'a Entries<'a>,
    now: &'a Entries<'a>,
    numbers: &'a [Number],
    /// For each entry before the steps, the one that it is now.
    is_now: Vec<Option<usize>>,
    /// The entries before the steps, by what may cite them.
    by_number: FxHashMap<String, Vec<usize>>,
    by_parent: FxHashMap<(usize, String), usize>,
}

/// The parts of a citation, each with the entry that it names.
type Path = Vec<(Range<usize>, usize)>;

impl<'a> Index<'a> {
    fn new(then: &'a Entries, now: &'a Entries, numbers: &'a [Number]) -> Self {
        let (by_number, by_parent) = Default::default();
        let mut index = Self { then, now, numbers, is_now: vec![None; then.0.len()], by_number, by_parent };
        for (own, entry) in now.0.iter().enumerate() {
            entry.was.into_iter().for_each(|was| index.is_now[was] = Some(own));
        }
        for (own, entry) in then.0.iter().enumerate() {
            let Some(label) = &entry.label else { continue };
            index.by_parent.extend(entry.parent.map(|parent| ((parent, label.cited()), own)));
            let in_digits = Some(label.place.to_string()).filter(|_| label.marker.has_word() && label.kind.is_roman());
            if index.is_item(own, label) {
                continue;
            }
            for name in [label.cited()].into_iter().chain(in_digits) {
                index.by_number.entry(name).or_default().push(own);
            }
        }
        index
    }

    /// Whether it is cited only behind the number of its clause.
    fn is_item(&self, entry: usize, label: &Label) -> bool {
        let above = self.then.0[entry].parent.and_then(|parent| self.then.label(parent));
        let is_inside = above.is_some_and(|above| !above.marker.is_division() && !above.kind.is_roman());
        label.marker.is_bracketed() || is_inside && label.kind.levels == 0 && !label.marker.has_word()
    }

    /// Takes a path on through as many of the parts as name entries.
    fn descend(&self, text: &[char], mut parent: usize, parts: &[Range<usize>]) -> Path {
        let child = |part: &Range<usize>| {
            parent = *self.by_parent.get(&(parent, String::from_iter(&text[part.clone()])))?;
            Some((part.clone(), parent))
        };
        parts.iter().map_while(child).collect()
    }

    /// What a citation could mean. One without a clause's number means an item near the entry `near`.
    fn meanings(&self, text: &[char], Citation { word, parts, .. }: &Citation, near: Option<usize>) -> Vec<Path> {
        let (clause, items) = (&parts[0], &parts[1..]);
        if clause.is_empty() {
            return Vec::from_iter(
                self.then.ancestry(near).map(|it| self.descend(text, it, items)).find(|it| !it.is_empty()),
            );
        }
        let fits = |entry: &&usize| {
            self.then
                .label(**entry)
                .is_some_and(|it| it.kind.form == *word || !it.marker.is_division() && !names_division(word))
        };
        // In a list inside a list, `3.1` is item 1 of item 3.
        let dots = clause.clone().filter(|&at| text[at] == '.');
        let split = [clause.start].into_iter().chain(dots.clone().map(|dot| dot + 1)).zip(dots.chain([clause.end]));
        for levels in [vec![clause.clone()], split.map(|(start, end)| start..end).collect()] {
            let heads = self.by_number.get(&String::from_iter(&text[levels[0].clone()]));
            let rest = [&levels[1..], items].concat();
            let path = |&head: &usize| [vec![(levels[0].clone(), head)], self.descend(text, head, &rest)].concat();
            let paths = heads.into_iter().flatten().take(MOST_NAMESAKES).filter(fits).map(path);
            let mut paths = Vec::from_iter(paths.filter(|path| path.len() >= levels.len()));
            let has_word = |path: &Path, word: &str| self.then.label(path[0].1).is_some_and(|it| it.kind.form == word);
            if paths.iter().any(|path| has_word(path, word)) {
                paths.retain(|path| has_word(path, "article") == (*word == "article"));
            }
            if !paths.is_empty() {
                return paths;
            }
        }
        Vec::new()
    }

    /// The schedule or exhibit that held an entry.
    fn attachment(&self, entry: Option<usize>) -> Option<usize> {
        self.then.ancestry(entry).find(|&it| self.then.label(it).is_some_and(|label| label.marker.is_attachment()))
    }

    /// The parts that must change, or `None` if the clause is gone or cannot be cited in this form any more.
    fn renumbered(&self, text: &[char], path: &Path) -> Option<Vec<(Range<usize>, String)>> {
        let (mut ancestry, mut changes) = (self.now.ancestry(self.is_now[path.last()?.1]), Vec::new());
        for (part, was) in path.iter().rev() {
            let (entry, old, written) =
                (ancestry.next()?, self.then.label(*was)?, String::from_iter(&text[part.clone()]));
            let Number { cited, place, .. } = &self.numbers[entry];
            self.now.label(entry).filter(|label| label.marker.is_bracketed() == old.marker.is_bracketed())?;
            let new = if written == old.cited() { cited.clone() } else { place.to_string() };
            changes.extend((new != written).then(|| (part.clone(), new)));
        }
        let (head, above) = (path[0].1, ancestry.next().and_then(|above| self.now.0[above].was));
        (!self.is_item(head, self.then.label(head)?) || above == self.then.0[head].parent).then_some(changes)
    }
}

/// The new numbers for the citations in a text, and those that must be left.
pub fn follow(
    text: &str,
    then: &Entries,
    now: &Entries,
    numbers: &[Number],
) -> (Vec<(Range<usize>, String)>, Vec<Doubt>) {
    let (text, index) = (Vec::from_iter(text.chars()), Index::new(then, now, numbers));
    let (reader, mut before, mut changes, mut doubts) = (Reader(&text), 0..0, Vec::new(), Vec::new());
    while before.end < text.len() {
        let (token, mut last) = (reader.token(before.end), None);
        for citation in reader.list(&before, &token) {
            let Range { start, end } = citation.parts[citation.parts.len() - 1];
            let holder = now.0.partition_point(|entry| entry.head.start < end).checked_sub(1);
            if holder.and_then(|it| now.label(it)).is_some_and(|it| it.span.chars.end > citation.parts[0].start) {
                break;
            }
            let near = now.ancestry(holder).find_map(|entry| now.0[entry].was);
            let mut paths = index.meanings(&text, &citation, last.or(near));
            let (home, part_of) = (index.attachment(near), |path: &Path| index.attachment(then.0[path[0].1].parent));
            if home.is_none() && paths.iter().any(|path| part_of(path).is_none()) && !citation.is_in_doubt {
                paths.retain(|path| part_of(path).is_none());
            }
            let is_clear =
                matches!(&paths[..], [path] if !citation.is_in_doubt && [None, home].contains(&part_of(path)));
            last = paths.first().and_then(|path| then.0[path.last()?.1].parent);
            let mut outcomes = Vec::from_iter(paths.iter().map(|path| index.renumbered(&text, path)));
            match &mut outcomes[..] {
                [Some(own)] if is_clear => changes.append(own),
                all if all.iter().all(|own| own.as_ref().is_some_and(Vec::is_empty)) => {}
                _ => doubts.push(Doubt {
                    at: citation.start,
                    words: String::from_iter(
                        &text[citation.start.max(start.saturating_sub(LONGEST_TITLE))
                            ..end + usize::from(citation.parts.len() > 1)],
                    ),
                    is_gone: is_clear && paths[0].iter().any(|(_, was)| index.is_now[*was].is_none()),
                }),
            }
        }
        before = token;
    }
    (changes, doubts)
}
