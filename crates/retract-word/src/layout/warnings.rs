//! What a reader of the file would not expect.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::references::Value;
use super::{Kind, Layout, Showing, Token};
use crate::map::{HIDDEN, Mark, ObjectKind, Spans};
use crate::warning::quoted;
use crate::{OBJECT, Warning, WarningKind};

/// Of one kind. More would not be read.
const MOST: usize = 100;

/// In characters: enough for `2, 3 and 4 (Fees) of Schedule`.
const CITATION_REACH: usize = 80;

const CITING_WORDS: [&str; 8] = ["section", "clause", "paragraph", "article", "subsection", "subclause", "item", "§"];

/// A clause that came in with some number. Help pages, recitals and schedules count from 1 too.
struct Namesake {
    list: Option<u32>,
    has_changed: bool,
    /// `None` if it is gone.
    now: Option<String>,
}

fn list_of(paragraph: &Mark) -> Option<u32> {
    paragraph.look.list.map(|(list, _)| list)
}

impl Layout<'_> {
    /// In the order of the text.
    pub fn warnings(&self) -> Vec<Warning> {
        let kinds: [&mut dyn Iterator<Item = _>; 5] = [
            &mut self.of_fields(),
            &mut self.of_hidden_text(),
            &mut self.of_citations(),
            &mut self.of_unread_content(),
            &mut self.of_broken_counts(),
        ];
        let all = kinds.into_iter().flat_map(|found| found.take(MOST));
        let mut all = Vec::from_iter(all.map(|(kind, at, message)| Warning { kind, message, at: Some(at) }));
        all.sort_by_key(|warning| warning.at);
        all
    }

    fn of_fields(&self) -> impl Iterator<Item = (WarningKind, u32, String)> {
        let has_stale_contents = self.has_stale_contents();
        self.objects.iter().filter_map(move |showing| {
            let (object, at) = (showing.object, self.tokens[showing.token].at);
            if object.kind == ObjectKind::Contents && has_stale_contents {
                let message = "The headings have changed. Word will offer to update the table of contents.";
                return Some((WarningKind::StaleContents, at, message.to_owned()));
            }
            let (reference, stored) = (object.reference.as_ref()?, quoted(&object.shown));
            match self.value(showing, reference) {
                Value::Broken => {
                    Some((WarningKind::BrokenReference, at, format!("The reference {stored} has lost its target.")))
                }
                Value::Is(now) if reference.stale_for.contains(&now) && bare(&now) != bare(&object.shown) => {
                    let message =
                        format!("The reference {stored} was out of date in the file. It leads to {}.", quoted(&now));
                    Some((WarningKind::StaleReference, at, message))
                }
                _ => None,
            }
        })
    }

    fn of_broken_counts(&self) -> impl Iterator<Item = (WarningKind, u32, String)> {
        self.broken_counts().map(|(line, [last, own])| {
            let message = format!(
                "The number {} follows {}, since the file begins a new list there. In Word, choose Continue Numbering on it.",
                quoted(&own),
                quoted(&last)
            );
            (WarningKind::BrokenCount, self.tokens[line.tokens.start].at, message)
        })
    }

    fn of_hidden_text(&self) -> impl Iterator<Item = (WarningKind, u32, String)> {
        let (map, mut spans, mut found) = (self.map, Spans::of(self.map), Vec::new());
        for line in self.flows.iter().flat_map(|flow| &self.lines[flow.lines.clone()]) {
            let base = line.look.format;
            let shows = |token: &Token| token.props(map, spans.at(token.atom)).1.over(base) & HIDDEN == 0;
            for hidden in self.tokens[line.tokens.clone()].split(shows).filter(|hidden| !hidden.is_empty()) {
                let spelt = |it: &Token| match map.object(it.atom).filter(|_| it.ch == OBJECT) {
                    Some(object) if object.kind == ObjectKind::Image => "[image]".to_owned(),
                    Some(object) => {
                        if object.atoms.len() == 1 {
                            object.shown.clone()
                        } else {
                            String::new()
                        }
                    }
                    None => it.ch.into(),
                };
                found.push((hidden[0].at, String::from_iter(hidden.iter().map(spelt))));
            }
            let inside = |it: &Showing| {
                Some((self.tokens[it.token].at, map.details.hidden.range(it.object.atoms.clone()).next()?.1.clone()))
            };
            found.extend(self.objects_in(&line.tokens).iter().filter_map(inside));
        }
        found.retain(|(_, words)| !words.trim().is_empty());
        found
            .into_iter()
            .map(|(at, words)| (WarningKind::HiddenText, at, format!("The file has hidden text: {}.", quoted(&words))))
    }

    fn of_unread_content(&self) -> impl Iterator<Item = (WarningKind, u32, String)> {
        self.map.bookmarks.iter().filter(|it| it.stays).filter_map(|bookmark| {
            let message = "The file has content here that cannot be read or edited. It goes out as it came.";
            Some((WarningKind::UnreadContent, self.tokens[self.locate(bookmark)?[0].token].at, message.to_owned()))
        })
    }

    /// By each number that a clause came in with and has lost: all clauses that had it.
    fn renumbered(&self) -> FxHashMap<&str, Vec<Namesake>> {
        let mut all = FxHashMap::<_, Vec<_>>::default();
        for paragraph in self.map.paragraphs.iter().filter(|it| !it.cited_as.is_empty()) {
            let now = self.start_of(paragraph.atoms.clone()).and_then(|token| self.line_of(token).number);
            let now = now.map(|number| number.cited(self.map, 0));
            let (list, has_changed) = (list_of(paragraph), now.as_ref() != Some(&paragraph.cited_as));
            let number = paragraph.cited_as.rsplit(char::is_whitespace).next().unwrap_or_default();
            all.entry(number).or_default().push(Namesake { list, has_changed, now });
        }
        all.retain(|_, namesakes| namesakes.iter().any(|it| it.has_changed));
        for namesakes in all.values_mut() {
            let mut seen = FxHashSet::default();
            namesakes.retain(|it| seen.insert((it.list, it.has_changed)));
        }
        all
    }

    /// The list that has the most text, and for each paragraph the last list that has come by then.
    fn lists(&self) -> (Option<u32>, Vec<Option<u32>>) {
        let (mut sizes, mut last) = (BTreeMap::<_, usize>::new(), None);
        let own = Vec::from_iter(self.map.paragraphs.iter().map(|paragraph| {
            if !paragraph.cited_as.is_empty() {
                last = list_of(paragraph);
                *sizes.entry(last).or_default() += paragraph.atoms.len();
            }
            last
        }));
        (sizes.into_iter().max_by_key(|(_, size)| *size).and_then(|(list, _)| list), own)
    }

    /// Typed references that came with the file. Those written since may well mean the new numbers.
    fn of_citations(&self) -> impl Iterator<Item = (WarningKind, u32, String)> {
        let (renumbered, mut citing) = (self.renumbered(), None::<String>);
        let tokens = if renumbered.is_empty() { &[] } else { &self.tokens[..] };
        let (main, lists) = if tokens.is_empty() { Default::default() } else { self.lists() };
        let (words, mut spelt) = (tokens.split(|token| token.ch.is_whitespace()), String::new());
        words.filter(|word| !word.is_empty()).filter_map(move |word| {
            spelt.clear();
            spelt.extend(word.iter().map(|token| token.ch));
            let stem = spelt.trim_start_matches(['(', '[']).trim_end_matches(['s', 'S']);
            if CITING_WORDS.iter().any(|known| known.eq_ignore_ascii_case(stem)) {
                citing = Some(stem.to_owned());
                return None;
            }
            let name = citing.take()?;
            let mut number = spelt.trim_end_matches(|c: char| !c.is_alphanumeric() && c != ')');
            if number.matches(')').count() > number.matches('(').count() {
                number = number[..number.rfind(')')?].trim_end_matches('.');
            }
            let goes_on = matches!(&*spelt, "and" | "or" | "to" | "through") || number.starts_with(char::is_numeric);
            citing = Some(name.clone()).filter(|_| goes_on && !spelt.ends_with('.'));
            let namesakes = renumbered.get(number).or_else(|| renumbered.get(number.split('(').next()?))?;
            // It means the main list or its own, unless it says otherwise or neither has the number.
            let own = lists[self.map.paragraph_index(word[0].atom)];
            let is_near = |it: &Namesake| it.list == main || it.list == own;
            let rest = tokens[self.token_at(word[0].at)..].iter().take(CITATION_REACH).map(|token| token.ch);
            let is_open = names_another_part(&String::from_iter(rest)) || !namesakes.iter().any(is_near);
            let now = &namesakes.iter().find(|it| it.has_changed && (is_open || is_near(it)))?.now;
            let fate = now.as_ref().map_or("is gone".to_owned(), |now| format!("is now {now}"));
            let message = format!("“{name} {number}” is typed, and the clause that had this number {fate}.");
            (word[0].kind == Kind::Own).then_some((WarningKind::TypedReference, word[0].at, message))
        })
    }
}

/// Whether the sentence that some words go on with names a schedule, a part or the like.
fn names_another_part(words: &str) -> bool {
    let sentence = words.split('\n').next().unwrap_or_default().split(". ").next().unwrap_or_default();
    sentence.split(|c: char| !c.is_alphabetic()).any(retract_prose::is_division_word)
}

fn bare(words: &str) -> String {
    words.chars().filter(|c| c.is_alphanumeric() || *c == '.').collect::<String>().trim_matches('.').to_owned()
}
