//! Finds the clause that each citation meant, and the number that it has now.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Doubt;
use super::entries::{Entries, Label};
use super::lists::Number;
use super::reader::{Citation, LONGEST_TITLE, chains};
use crate::distance::references::cited;
use crate::outline::{level_word, names_division};

/// More clauses with one number are not told apart.
const MOST_NAMESAKES: usize = 64;

/// New text for some stretches.
type Changes = Vec<(Range<usize>, String)>;

/// A text in which citations are read.
#[derive(Default)]
pub struct Spelt {
    pub chars: Vec<char>,
    /// Those that a Word document's references show, each with the offset of its object. They follow their clauses by themselves.
    pub references: Vec<(Range<usize>, usize)>,
}

impl Spelt {
    /// The offset in the document's own text.
    fn own(&self, at: usize) -> usize {
        let last = self.references[..self.references.partition_point(|it| it.0.start <= at)].last();
        last.map_or(at, |(chars, own)| own + (at + 1).saturating_sub(chars.end))
    }

    fn is_live(&self, part: &Range<usize>) -> bool {
        let next = self.references.get(self.references.partition_point(|it| it.0.end <= part.start));
        next.is_some_and(|it| it.0.start < part.end)
    }

    /// Whether typed numbers follow its reference, as in `2.1` with a reference for the `2`.
    fn has_typed_end(&self, part: &Range<usize>) -> bool {
        self.is_live(part) && !self.is_live(&(part.end - 1..part.end))
    }
}

struct Index<'a> {
    spelt: &'a Spelt,
    then: &'a Entries<'a>,
    now: &'a Entries<'a>,
    numbers: &'a [Number],
    /// For each entry before the steps, the one that it is now.
    is_now: Vec<Option<usize>>,
    /// The entries before the steps, by what may cite them.
    by_number: FxHashMap<String, Vec<usize>>,
    by_parent: FxHashMap<(usize, String), usize>,
    /// The items that stand in the running text of an entry of before the steps, as in `unless (a) it pays`.
    in_line: FxHashSet<(usize, String)>,
    /// Equal for two entries of one depth before the steps if just the same ones still lie between them.
    stretch: Vec<usize>,
}

/// The parts of a citation, each with the entry that it names.
type Path = Vec<(Range<usize>, usize)>;

impl<'a> Index<'a> {
    fn new(spelt: &'a Spelt, chains: &[Vec<Citation>], [then, now]: [&'a Entries; 2], numbers: &'a [Number]) -> Self {
        let ((by_number, by_parent), is_now) = (Default::default(), vec![None; then.0.len()]);
        let (in_line, stretch) = (items_in_line(spelt, chains, now), stretches(then, now));
        let mut index = Self { spelt, then, now, numbers, is_now, by_number, by_parent, in_line, stretch };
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
    fn meanings(
        &self,
        text: &[char],
        Citation { start, word, parts, .. }: &Citation,
        near: Option<usize>,
    ) -> Vec<Path> {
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
        // `Section 2.0` is clause 2, but a bare `2.0` is mostly a version.
        let has_zero = *start < clause.start && text[clause.clone()].ends_with(&['.', '0']);
        let whole = clause.start..clause.end - if has_zero { 2 } else { 0 };
        for levels in [vec![clause.clone()], vec![whole], split.map(|(start, end)| start..end).collect()] {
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
    fn renumbered(&self, text: &[char], path: &Path) -> Option<Changes> {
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

    /// Whether every item of a citation is in the clause that its path leads to.
    fn exists(&self, text: &[char], citation: &Citation, path: &Path) -> bool {
        let Some((last, entry)) = path.last() else { return false };
        let mut rest = citation.parts.iter().filter(|part| part.start >= last.end);
        rest.all(|item| self.has_in_line(text, *entry, item))
    }

    fn has_in_line(&self, text: &[char], entry: usize, item: &Range<usize>) -> bool {
        self.in_line.contains(&(entry, String::from_iter(&text[item.start - 1..=item.end])))
    }

    /// `last` is the clause of the item that was cited just before it. `part` is its chain's [`own_part`].
    fn judge(&self, text: &[char], citation: &Citation, last: Option<usize>, part: Option<&str>) -> Verdict {
        let (then, now) = (self.then, self.now);
        let holder = now.0.partition_point(|entry| entry.head.start < self.spelt.own(citation.end)).checked_sub(1);
        if holder
            .and_then(|it| now.label(it))
            .is_some_and(|it| it.span.chars.end > self.spelt.own(citation.parts[0].start))
        {
            return Verdict { meant: None, changes: Some(Vec::new()), is_clear: false, is_gone: false };
        }
        let near = now.ancestry(holder).find_map(|entry| now.0[entry].was);
        let mut paths = self.meanings(text, citation, last.or(near));
        let (home, part_of) = (self.attachment(near), |path: &Path| self.attachment(then.0[path[0].1].parent));
        if home.is_none() && paths.iter().any(|path| part_of(path).is_none()) && !citation.is_in_doubt {
            paths.retain(|path| part_of(path).is_none());
        }
        let part = then.ancestry(near).find(|&it| then.label(it).is_some_and(|it| Some(it.kind.form) == part));
        let is_in_part = |path: &Path| part.is_none_or(|part| then.ancestry(Some(path[0].1)).any(|it| it == part));
        let may_be_in_line = matches!(&citation.parts[..], [clause, item, ..] if clause.is_empty()
            && last.or(near).is_some_and(|it| self.has_in_line(text, it, item)));
        let is_clear = !citation.is_in_doubt
            && !may_be_in_line
            && paths.iter().all(is_in_part)
            && matches!(&paths[..], [path] if [None, home].contains(&part_of(path)) && self.exists(text, citation, path));
        let mut outcomes = paths.iter().map(|path| self.renumbered(text, path));
        // `paragraph (a)` means an item of a list that it stands in.
        let has_left = |path: &Path| {
            let list = self.is_now[path[0].1].and_then(|it| now.0[it].parent);
            citation.is_item() && last.is_none() && !now.ancestry(holder).any(|it| Some(it) == list)
        };
        let changes = match is_clear {
            _ if paths.iter().any(has_left) => None,
            true => outcomes.next().flatten(),
            false => outcomes.all(|own| own.is_some_and(|own| own.is_empty())).then(Vec::new),
        };
        let is_gone = is_clear && paths[0].iter().any(|(_, was)| self.is_now[*was].is_none());
        Verdict { meant: paths.first().and_then(|path| Some(path.last()?.1)), changes, is_clear, is_gone }
    }

    /// Whether a range covers the clauses that it did, once its two ends have followed theirs.
    fn keeps_members(&self, ends: [&Verdict; 2]) -> bool {
        let is_level = |[first, last]: [usize; 2]| self.then.0[first].depth == self.then.0[last].depth;
        let stands = ends.iter().all(|end| end.changes.as_ref().is_some_and(Vec::is_empty));
        match ends.map(|end| end.meant) {
            [Some(first), Some(last)] if is_level([first, last]) => {
                let follows = ends.iter().all(|end| end.is_clear && end.changes.is_some());
                self.stretch[first] == self.stretch[last] && (follows || stands)
            }
            _ => stands,
        }
    }
}

/// What becomes of one number of a citation.
struct Verdict {
    /// The entry before the steps that it most likely names.
    meant: Option<usize>,
    /// `None` if it has to be left, and may be wrong.
    changes: Option<Changes>,
    is_clear: bool,
    is_gone: bool,
}

/// The kind of part that the words after a citation confine it to: `annex` for ` of this Annex`.
fn own_part(rest: &[char]) -> Option<&'static str> {
    let mut words = rest[..rest.len().min(LONGEST_TITLE)].split(|c| !c.is_alphabetic()).filter(|it| !it.is_empty());
    let mut is_next = |known: &str| words.next().is_some_and(|it| String::from_iter(it).eq_ignore_ascii_case(known));
    (is_next("of") && is_next("this")).then(|| level_word(words.next()?))?.filter(|word| names_division(word))
}

fn items_in_line(spelt: &Spelt, chains: &[Vec<Citation>], now: &Entries) -> FxHashSet<(usize, String)> {
    let labels = now.0.iter().filter_map(|entry| Some(&entry.label.as_ref()?.span.chars));
    let (text, parts) = (&spelt.chars, chains.iter().flatten().flat_map(|it| &it.parts).map(|it| spelt.own(it.start)));
    let named = FxHashSet::from_iter(parts.chain(labels.map(|it| it.start)));
    let items = |at: usize| {
        let holder = now.0[now.0.partition_point(|entry| entry.head.start <= spelt.own(at)).checked_sub(1)?].was?;
        Some(cited(&text[at..])?.1.into_iter().map(move |item| (holder, item)))
    };
    let opens = |&at: &usize| text[at] == '(' && !text[at - 1].is_alphanumeric() && text[at - 1] != ')';
    (1..text.len()).filter(opens).filter(|at| !named.contains(&spelt.own(at + 1))).filter_map(items).flatten().collect()
}

fn stretches(then: &Entries, now: &Entries) -> Vec<usize> {
    let follows_now = now.predecessors().zip(&now.0).filter_map(|(before, it)| now.0[before?].was.zip(it.was));
    let (follows_now, mut stretch) = (FxHashSet::from_iter(follows_now), Vec::new());
    for (own, before) in then.predecessors().enumerate() {
        stretch
            .push(before.filter(|&before| follows_now.contains(&(before, own))).map_or(own, |before| stretch[before]));
    }
    stretch
}

/// The new numbers for the citations in a text, and those that must be left.
pub fn follow(spelt: &Spelt, then: &Entries, now: &Entries, numbers: &[Number]) -> (Changes, Vec<Doubt>) {
    let text = &spelt.chars;
    let chains = Vec::from_iter(chains(text));
    let (index, mut changes, mut doubts) = (Index::new(spelt, &chains, [then, now], numbers), Vec::new(), Vec::new());
    let mut chains = chains.into_iter().peekable();
    while let Some(mut chain) = chains.next() {
        let (mut verdicts, part) = (Vec::<Verdict>::new(), chain.last().and_then(|it| own_part(&text[it.end..])));
        // The clause of `paragraph (b) of clause 2`.
        let is_outer = |next: &&Citation| {
            let gap = chain.last().and_then(|it| text.get(it.end..next.start)).filter(|gap| gap.len() < LONGEST_TITLE);
            gap.is_some_and(|gap| String::from_iter(gap).trim().eq_ignore_ascii_case("of"))
        };
        let outer = chains.peek().map(|next| &next[0]).filter(is_outer);
        let is_of_live = outer.is_some_and(|it| spelt.is_live(&it.parts[0]));
        let outer = outer.and_then(|it| index.judge(text, it, None, None).meant);
        for citation in &mut chain {
            let before = verdicts.last().and_then(|verdict| verdict.meant);
            let last = before.and_then(|it| then.0[it].parent).or(outer.filter(|_| citation.is_item()));
            // An item is no surer than its clause.
            citation.is_in_doubt |= citation.is_in_last
                || citation.is_item() && verdicts.last().is_some_and(|it| !it.is_clear && it.meant.is_some());
            let mut verdict = index.judge(text, citation, last, part);
            if citation.is_in_last {
                let inside = index.judge(text, citation, before, part);
                verdict = Verdict {
                    changes: inside.changes.and(verdict.changes),
                    meant: inside.meant.or(verdict.meant),
                    ..inside
                };
            }
            verdicts.push(verdict);
            if let [.., first, last] = &mut verdicts[..]
                && citation.ends_range
                && !index.keeps_members([first, last])
            {
                (first.changes, last.changes) = (Some(Vec::new()), None);
            }
        }
        // Whether the number of the clause is a reference, and whether all of the last citation was.
        let (mut is_live, mut was_all_live) = (is_of_live, false);
        let mut outcomes = Vec::new();
        for (citation, mut verdict) in chain.into_iter().zip(verdicts) {
            let (Citation { parts, ends_range, .. }, own) = (&citation, &mut verdict.changes);
            is_live = is_live && parts[0].is_empty() || parts.iter().any(|it| spelt.is_live(it));
            let is_all_live = parts.iter().all(|it| it.is_empty() || spelt.is_live(it) && !spelt.has_typed_end(it));
            if (std::mem::replace(&mut was_all_live, is_all_live) || !ends_range) && is_all_live {
                continue;
            }
            // A reference may have followed an earlier edit of the request, so an item behind it is only warned of.
            own.iter_mut().for_each(|own| own.retain(|(part, _)| !spelt.is_live(part) || spelt.has_typed_end(part)));
            own.take_if(|own| is_live && !own.is_empty());
            outcomes.push((citation, verdict));
        }
        for list in outcomes.chunk_by(|a, b| a.0.start == b.0.start) {
            let (own, left) = settle(spelt, list);
            changes.extend(own.into_iter().map(|(it, new)| (spelt.own(it.start)..spelt.own(it.end), new)));
            doubts.extend(left);
        }
    }
    (changes, doubts)
}

/// What becomes of the numbers behind one word, as in `Sections 2, 3 and 4`.
fn settle(spelt: &Spelt, list: &[(Citation, Verdict)]) -> (Changes, Vec<Doubt>) {
    let doubt = |Range { start, end }: Range<usize>, is_gone| {
        let words = String::from_iter(&spelt.chars[start.max(end.saturating_sub(LONGEST_TITLE))..end]);
        Doubt { at: spelt.own(start), words, is_gone }
    };
    let changes = Vec::from_iter(list.iter().flat_map(|(_, it)| it.changes.iter().flatten().cloned()));
    let left = list.iter().filter(|(_, it)| it.changes.is_none());
    // With old and new numbers side by side, nobody could tell any more which clauses it meant.
    if !changes.is_empty() && left.clone().any(|(own, it)| !it.is_gone && !own.is_in_doubt) {
        return (Vec::new(), vec![doubt(list[0].0.start..list[list.len() - 1].0.end, false)]);
    }
    // What is said to be left takes in no number that has changed.
    let doubts = Vec::from_iter(left.map(|(own, verdict)| {
        let number = if own.is_item() { own.parts.get(1).map(|item| item.start - 1) } else { Some(own.parts[0].start) };
        let start = number.filter(|_| changes.iter().any(|(part, _)| part.start < own.end));
        doubt(start.unwrap_or(own.start)..own.end, verdict.is_gone)
    }));
    (changes, doubts)
}
