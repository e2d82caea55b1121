//! A document's text with what it takes to read it: nothing more for Markdown, and for a Word document its automatic
//! numbers, its headings and what its objects show.
//!
//! There is one reader. A Word document is [spelt out](spelling) as the Markdown that says the same, and what is found there
//! is led back to its own offsets.

mod adding;
mod cells;
mod counting;
mod first_line;
mod looks;
mod naming;
mod nearby;
mod numbering;
mod objects;
mod pairing;
mod restating;
mod signs;
mod spelling;

use std::ops::Range;

pub use adding::{AddError, Modelled};
pub use cells::Table;
pub use looks::{Format, LookError, Restated};
use numbering::Sample;
use rustc_hash::FxHashMap;
pub(crate) use spelling::disguised;
use spelling::{Spelling, With, undisguised};

use crate::outline::Next;
use crate::quote::{Wanted, find_places};
use crate::span::Ruler;
use crate::{Clause, Difference, Excerpt, Matches, QuoteError, RelocateError, RewriteError, Side, Span, Styles};

/// Stands in a Word document's text for anything that is not words.
pub(crate) const OBJECT: char = '\u{fffc}';

/// What a character of a Word document stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    /// It is an object that shows these words.
    Object(String),
    /// It ends a paragraph.
    Mark(Mark),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    pub number: Option<String>,
    pub heading: Option<u8>,
    /// It is in a note, a header or a footer, and so in no clause.
    pub is_aside: bool,
    /// Equal for the paragraphs of one cell or part, and for those that look alike.
    pub flow: u32,
    pub look: u64,
    /// Its innermost table, and its row there.
    pub row: Option<[u32; 2]>,
    /// How deep it is in its list, from 1.
    pub level: Option<u8>,
    /// Its index among the lines before any step.
    pub line: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Page {
    pub text: String,
    /// For a Word document, by their offsets in characters. Lines that steps have added have none.
    notes: Option<Vec<(usize, Note)>>,
    /// The ends of new lines that have a model, each with the [`Mark::line`] of that.
    models: Vec<(usize, usize)>,
    /// The characters that steps have moved. Numbered paragraphs among them may count in another list.
    moved: Vec<Range<usize>>,
    signs: Vec<signs::Sign>,
    looks: looks::Looks,
    counter: Option<counting::Counter>,
    kept: Vec<naming::Kept>,
}

impl<T: Into<String>> From<T> for Page {
    fn from(text: T) -> Self {
        Self { text: text.into(), ..Self::default() }
    }
}

impl Page {
    pub fn of_word(text: String, notes: Vec<(usize, Note)>) -> Self {
        Self { text, notes: Some(notes), ..Self::default() }
    }

    pub fn is_word(&self) -> bool {
        self.notes.is_some()
    }

    fn notes_in(&self, chars: Range<usize>) -> &[(usize, Note)] {
        let notes = self.notes.as_deref().unwrap_or_default();
        &notes[notes.partition_point(|it| it.0 < chars.start)..notes.partition_point(|it| it.0 < chars.end)]
    }

    /// That of the line which holds an offset. A new line is like the one that it was split from.
    fn mark_at(&self, at: usize) -> Option<&Mark> {
        self.notes_in(at..usize::MAX)
            .iter()
            .find_map(|(_, note)| if let Note::Mark(mark) = note { Some(mark) } else { None })
    }

    /// The page after some steps. Its paragraphs keep their numbers, so a name means one clause throughout a request.
    pub fn after(&self, steps: &[Difference]) -> Self {
        self.clone().into_after(steps)
    }

    pub fn into_after(self, steps: &[Difference]) -> Self {
        let follow =
            |at: &mut usize| steps.iter().try_fold(*at, |at, step| step.follow(at)).map(|now| *at = now).is_some();
        let Self { text, mut notes, mut models, moved, mut signs, looks, counter, kept } = self;
        if let Some(notes) = &mut notes {
            notes.retain_mut(|(at, _)| follow(at));
            notes.sort_by_key(|(at, _)| *at);
        }
        models.retain_mut(|(at, _)| follow(at));
        signs.retain_mut(|sign| follow(&mut sign.at));
        signs.sort_by_key(|it| (it.at, it.is_after));
        let (text, looks) = (crate::apply(&text, steps), looks.after(steps));
        let kept = kept.iter().map(|it| it.after(steps)).collect();
        let moved = if counter.is_some() { counting::moved_after(&moved, steps) } else { Vec::new() };
        Self { text, notes, models, moved, signs, looks, counter, kept }
    }

    pub fn outline(&self) -> Vec<Clause> {
        if !self.is_word() {
            return self.with_kept_names(crate::outline(&self.text));
        }
        let (spelling, mut ruler) = (Spelling::new(self, With::HEADINGS), Ruler::new(&self.text));
        let spelt = crate::outline(spelling.body());
        let starts = Vec::from_iter(spelt.iter().map(|clause| spelling.own(&clause.span.bytes).start));
        let own = |clause: Clause| {
            let [name, title] = [clause.name, clause.title].map(|words| undisguised(&words));
            let span = ruler.span(spelling.own(&clause.span.bytes));
            let next = starts.get(starts.partition_point(|&start| start < span.bytes.end)).copied();
            Clause {
                name,
                title,
                span: self.with_its_table(span, next.unwrap_or(self.text.len())),
                is_word: true,
                ..clause
            }
        };
        spelt.into_iter().map(own).collect()
    }

    /// A clause with the rest of a table that ends before the byte `next`, if that is cells without words. In a text those
    /// would be blank lines and the numbers of pages.
    fn with_its_table(&self, span: Span, next: usize) -> Span {
        let is_in_table = |at: usize| self.mark_at(at).is_some_and(|mark| mark.flow != 0 && !mark.is_aside);
        let (mut whole, mut bytes, mut chars) = (span.clone(), span.bytes.end, span.chars.end);
        for (index, line) in self.text[bytes..next].split_terminator('\n').enumerate() {
            if !is_in_table(chars) && !line.trim().is_empty() {
                return whole;
            } else if line.contains(char::is_alphabetic) {
                return span;
            }
            (bytes, chars) = (bytes + line.len() + 1, chars + line.chars().count() + 1);
            if index > 0 && is_in_table(chars - 1) {
                (whole.bytes.end, whole.chars.end) = (bytes - 1, chars - 1);
            }
        }
        if is_in_table(chars) { span } else { whole }
    }

    /// The spellings to try for some words: a number is no part of the text, unless the words are found only with it.
    fn spellings(&self, words: &str) -> impl Iterator<Item = Spelling> {
        let objects = !words.contains(OBJECT);
        [false, true].into_iter().map(move |numbers| Spelling::new(self, With { objects, numbers, headings: false }))
    }

    /// As [`crate::find_quote`].
    pub fn find_quote(&self, quote: &str, within: Option<&Span>) -> Result<Span, QuoteError> {
        Ok(self.find_places(quote, within, Wanted::One)?.remove(0))
    }

    /// The same for at least one place, in the text's order.
    pub fn find_places(&self, quote: &str, within: Option<&Span>, wanted: Wanted) -> Result<Vec<Span>, QuoteError> {
        if !self.is_word() {
            return find_places(&self.text, quote, within, wanted);
        }
        // A part of an automatic number or of a field is no match.
        let own_spans = |own: Vec<Range<usize>>| {
            let mut ruler = Ruler::new(&self.text);
            (!own.is_empty()).then(|| own.into_iter().map(|it| ruler.span(it)).collect()).ok_or(QuoteError::Computed)
        };
        if let Some(twin) = self.twin_for(quote) {
            return match twin.page.find_places(quote, within.map(|it| twin.span(it)).as_ref(), wanted) {
                Ok(found) => own_spans(
                    found.into_iter().map(|it| twin.own_bytes(it.bytes)).filter(|it| !it.is_empty()).collect(),
                ),
                Err(QuoteError::NoMatch { nearest }) => {
                    Err(QuoteError::NoMatch { nearest: twin.own_excerpts(nearest) })
                }
                Err(QuoteError::Ambiguous { count, candidates }) => {
                    Err(QuoteError::Ambiguous { count, candidates: twin.own_excerpts(candidates) })
                }
                Err(other) => Err(other),
            };
        }
        let mut first_miss = None;
        for spelling in self.spellings(quote) {
            let within = within.map(|clause| Ruler::new(&spelling.text).span(spelling.spelt(&clause.bytes)));
            let own = |excerpts| spelling.excerpts(&self.text, excerpts);
            match find_places(&spelling.text, &disguised(quote), within.as_ref(), wanted) {
                Ok(found) => {
                    let whole = found.iter().filter(|it| spelling.is_whole(&it.bytes));
                    return own_spans(whole.map(|it| spelling.own(&it.bytes)).collect());
                }
                Err(QuoteError::NoMatch { nearest }) => _ = first_miss.get_or_insert_with(|| own(nearest)),
                Err(QuoteError::Ambiguous { count, candidates }) => {
                    return Err(QuoteError::Ambiguous { count, candidates: own(candidates) });
                }
                Err(other) => return Err(other),
            }
        }
        Err(QuoteError::NoMatch { nearest: first_miss.unwrap_or_default() })
    }

    /// As [`crate::search()`].
    pub fn search(&self, phrase: &str, limit: usize) -> Matches {
        if !self.is_word() {
            return crate::search(&self.text, phrase, limit);
        }
        if let Some(twin) = self.twin_for(phrase) {
            let Matches { total, first } = twin.page.search(phrase, limit);
            return Matches { total, first: twin.own_excerpts(first) };
        }
        let mut found = self.spellings(phrase).map(|spelling| {
            let Matches { total, first } = crate::search(&spelling.text, &disguised(phrase), limit);
            Matches { total, first: spelling.excerpts(&self.text, first) }
        });
        found.find(|found| found.total > 0).unwrap_or(Matches { total: 0, first: Vec::new() })
    }

    /// What an index needs in order to propose this page for every phrase that [`Self::search`] finds, with spaces between.
    pub fn words(&self) -> String {
        if !self.is_word() {
            return crate::indexing::words_of([&self.text[..]]);
        }
        let mut spellings = Vec::from_iter(self.spellings("").map(|it| it.text));
        spellings.dedup();
        crate::indexing::words_of(spellings.iter().map(String::as_str))
    }

    /// As [`crate::replace_match`].
    pub fn replace_match(&self, span: &Span, quote: &str, replacement: &str) -> Result<Restated, QuoteError> {
        if !self.is_word() {
            return crate::replace_match(&self.text, span, quote, replacement).map(Restated::from);
        }
        self.nearby(span, [quote, replacement], |page, span| page.replace_in_word(span, quote, replacement))
    }

    fn replace_in_word(&self, span: &Span, quote: &str, replacement: &str) -> Result<Restated, QuoteError> {
        let quoted = self.with_tokens(quote, quote);
        self.among_signs((span, Some(quote), replacement), |page, span, new| {
            let (new, numbers) =
                page.without_numbers(span, new, Sample::Quote(&quoted)).map_err(QuoteError::Numbered)?;
            Ok(page.restate(span, &new, &numbers, quote.contains(OBJECT)))
        })
    }

    /// The steps to a whole new text, which takes the style of this one. `tables` are all of them, if it was written with any.
    pub fn rewrite(&self, new: &str, tables: &[Table]) -> Result<Restated, RewriteError> {
        if !self.is_word() {
            return Ok(crate::compare(&self.text, new, Styles::Keep).into());
        }
        let all = Ruler::new(&self.text).span(0..self.text.len());
        self.among_signs((&all, None, new), |page, all, new| {
            let (new, numbers) = page.without_numbers(all, new, Sample::WholeText).map_err(RewriteError::Numbered)?;
            match tables {
                [] => Ok(page.restate(all, &new, &numbers, new.contains(OBJECT))),
                _ => page.restate_tables(all, (&new, &numbers), tables),
            }
        })
    }

    /// Lets `look` have the page as Markdown, its outline, and in that the clause that is `clause` in `clauses`.
    fn as_markdown<T>(
        &self,
        clauses: &[Clause],
        clause: &Clause,
        look: impl FnOnce(&Spelling, &[Clause], &Clause) -> T,
    ) -> T {
        let spelling = Spelling::new(self, With::HEADINGS);
        let (spelt, index) = (crate::outline(spelling.body()), clauses.iter().position(|other| other == clause));
        look(&spelling, &spelt, &spelt[index.expect("the clause is one of this page's")])
    }

    /// As [`crate::rewrite_clause`].
    pub fn rewrite_clause(
        &self,
        clauses: &[Clause],
        clause: &Clause,
        new: &str,
        read: Range<usize>,
        tables: &[Table],
    ) -> Result<Restated, RewriteError> {
        if !self.is_word() {
            return crate::rewrite_clause(&self.text, clauses, clause, new, read).map(Restated::from);
        }
        let (number, has_heading) = (self.number_of(clause), self.restates_first_line(clause, new));
        let mut whole = self.as_markdown(clauses, clause, |spelling, clauses, spelt| {
            let (body, written) = (spelling.body(), spelling.with_headings(&spelt.span.bytes, &disguised(new)));
            let own = |error: RewriteError| error.map(|passages| spelling.excerpts(&self.text, passages));
            let whole = match has_heading {
                true => spelling.with_lead(spelt.span.bytes.start, written.trim()),
                false => crate::clause::whole_clause(body, clauses, spelt, &written).map_err(own)?,
            };
            let numbered = self.with_known_numbers(&clause.span, &whole);
            crate::clause::replace_clause(body, clauses, spelt, &numbered, spelling.spelt(&read)).map_err(own)?;
            Ok::<_, RewriteError>(match has_heading {
                true => {
                    let old = &self.text[clause.span.bytes.clone()];
                    let (lead, new) = (&old[..old.len() - old.trim_start().len()], new.replace("\r\n", "\n"));
                    let new = new.trim_start_matches('\n').trim_end();
                    let is_led = new.starts_with(char::is_whitespace) || number.is_some_and(|it| new.starts_with(it));
                    [if is_led { "" } else { lead }, new].concat()
                }
                false => self.with_heading_as_written(clause, &undisguised(&whole), new),
            })
        })?;
        let Range { start, end } = clause.span.bytes;
        let line_end = self.text[end..].find('\n').map_or(self.text.len(), |by| end + by + 1);
        let is_lines = (whole.is_empty() || !tables.is_empty()) && (start == 0 || self.text[..start].ends_with('\n'));
        let span = Ruler::new(&self.text)
            .span(start..if is_lines { line_end } else { self.text[..end].trim_end_matches('\n').len() });
        let mut tables = tables.to_vec();
        if !tables.is_empty() {
            // It may have gained its heading, and has lost its last cells if those are empty.
            let [now, was] = [&whole, new.trim_end()].map(|it| it.matches('\n').count());
            for [_, lines] in tables.iter_mut().flat_map(|it| &mut it.cells) {
                let start = (lines.start + now).checked_sub(was).ok_or(RewriteError::OutsideCells)?;
                *lines = start..start + lines.len();
            }
            whole += &new[new.trim_end().len()..];
        }
        self.among_signs((&span, None, &whole), |page, span, whole| {
            let (whole, mut numbers) =
                page.without_numbers(span, whole, Sample::Clause).map_err(RewriteError::Numbered)?;
            numbers[0] = numbers[0].or(number.filter(|_| !whole.is_empty()));
            match &tables[..] {
                [] => Ok(page.restate(span, &whole, &numbers, new.contains(OBJECT))),
                tables => page.restate_tables(span, (&whole, &numbers), tables),
            }
        })
    }

    /// As [`crate::doubtful_parts`].
    pub fn doubtful_parts(&self, clauses: &[Clause], clause: &Clause) -> Vec<Excerpt> {
        if !self.is_word() {
            return crate::doubtful_parts(&self.text, clauses, clause);
        }
        self.as_markdown(clauses, clause, |spelling, clauses, clause| {
            spelling.excerpts(&self.text, crate::doubtful_parts(spelling.body(), clauses, clause))
        })
    }

    /// As [`crate::relocate()`]. In a Word document each line takes its own end along, since that holds its format.
    pub fn relocate(
        &self,
        clauses: &[Clause],
        passage: &Span,
        (side, target): (Side, &Span),
    ) -> Result<Vec<Difference>, RelocateError> {
        let text = &self.text;
        if !self.is_word() {
            return crate::relocate(text, clauses, passage, (side, target));
        }
        let lines_of = |Span { bytes, .. }: &Span| {
            // A quote may take in its line's end, but a clause ends so only in an empty cell.
            let has_its_end = text[bytes.clone()].ends_with('\n') && clauses.iter().all(|it| it.span.bytes != *bytes);
            let end = bytes.end - usize::from(has_its_end);
            text[..bytes.start].rfind('\n').map_or(0, |at| at + 1)
                ..text[end..].find('\n').map_or(text.len(), |by| end + by + 1)
        };
        let (lines, beside, mut ruler) = (lines_of(passage), lines_of(target), Ruler::new(text));
        if text[lines.clone()].trim() != text[passage.bytes.clone()].trim() {
            // Each of these signs is one byte, so the offsets stay.
            let unmarked = text.replace(spelling::SIGNS, "\u{1}");
            return crate::relocate(&unmarked, &[], passage, (side, target));
        }
        let (Range { start: at, mut end }, mut to) =
            (ruler.span(lines).chars, ruler.chars_before(if side == Side::Before { beside.start } else { beside.end }));
        if (at..=end).contains(&to) {
            return if to == at || to == end { Ok(Vec::new()) } else { Err(RelocateError::IntoItself) };
        }
        let (last, mut steps) = (ruler.chars_before(text.len()), Vec::new());
        if !text.ends_with('\n') && end.max(to) == last {
            steps.push(Difference::Restyle(crate::Splice { at: last, delete: 0, insert: "\n".to_owned() }));
            *(if end == last { &mut end } else { &mut to }) += 1;
        }
        steps.push(Difference::Move { at, len: end - at, to });
        Ok(steps)
    }
}

/// Whether hidden text can be put back for [`outline_with`]. In a Word document only whole lines can.
pub fn can_put_back(present: &[Clause], hidden: &str) -> bool {
    hidden.ends_with('\n') || present.first().is_none_or(|clause| !clause.is_word)
}

/// The outline of `full`, which is the text that has the outline `present` with hidden text put back. `added` has the
/// present offset of each such text, and how many characters have been added up to its end. Hidden lines of a Word document
/// have no numbers, so those that stood between clauses are named by their first words.
pub fn outline_with(present: &[Clause], full: &str, added: &[(usize, usize)]) -> Vec<Clause> {
    if present.first().is_none_or(|clause| !clause.is_word) {
        return crate::outline(full);
    }
    let bytes = Vec::from_iter(full.char_indices().map(|(at, _)| at).chain([full.len()]));
    let before = |at: usize| added[..added.partition_point(|it| it.0 < at)].last().map_or(0, |last| last.1);
    let shifted = |clause: &Clause| {
        let Range { start, end } = clause.span.chars;
        let chars = start + before(start + 1)..end + before(end.max(start + 1));
        Clause { span: Span { bytes: bytes[chars.start]..bytes[chars.end], chars }, ..clause.clone() }
    };
    let mut names = FxHashMap::from_iter(present.iter().map(|clause| (clause.name.clone(), 1)));
    let (mut all, mut rest, mut open) = (Vec::<Clause>::new(), present.iter().map(shifted).peekable(), Vec::new());
    for (&(at, upto), from) in added.iter().zip([0].into_iter().chain(added.iter().map(|it| it.1))) {
        while let Some(clause) = rest.next_if(|it| it.span.chars.start < at + from) {
            open.push(clause.span.chars.end);
            all.push(clause);
        }
        open.retain(|&end| end > at + from);
        if open.is_empty() || rest.peek().is_some_and(|next| next.span.chars.start == at + before(at + 1)) {
            let chars = at + from..at + upto - 1;
            let span = Span { bytes: bytes[chars.start]..bytes[chars.end], chars };
            let title = first_words(&full[span.bytes.clone()]);
            let count = *names.entry(title.clone()).and_modify(|count| *count += 1).or_insert(1);
            let name = if count == 1 { title.clone() } else { format!("{title} #{count}") };
            let (number, count, next, depth) = (None, None, Next::None, open.len());
            all.push(Clause {
                name,
                number,
                title,
                depth,
                gathers: false,
                span,
                next,
                count,
                is_word: true,
                is_counted: false,
                may_be_ordinal: false,
            });
        }
    }
    all.into_iter().chain(rest).collect()
}

fn first_words(lines: &str) -> String {
    const WORDS: usize = 6;
    const LONGEST: usize = 60;
    let line = String::from_iter(lines.trim_start().chars().take(LONGEST).take_while(|&c| c != '\n'));
    Vec::from_iter(line.split_whitespace().take(WORDS)).join(" ").trim_end_matches(['.', ',', ';', ':']).to_owned()
}
