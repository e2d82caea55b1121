//! Reads the citations in a text, and how sure each is to mean a clause of that text.

use std::ops::Range;

use crate::distance::references::{LINKS, cited};
use crate::outline::{level_word, names_attachment, names_division};
use crate::words::is_letter;

/// In characters, of the title in `Section 3 (Fees)`, and of a link's address or a tag.
pub const LONGEST_TITLE: usize = 120;
/// In tokens, how far a name, or a number that may belong to a list, is looked for.
const NEARBY: usize = 8;
const ABBREVIATIONS: [(&str, &[&str]); 6] = [
    ("section", &["s", "sec", "sect"]),
    ("article", &["art"]),
    ("clause", &["cl"]),
    ("paragraph", &["par", "para"]),
    ("schedule", &["sch", "sched"]),
    ("exhibit", &["ex", "exh"]),
];
const CONJUNCTIONS: [&str; 4] = ["and", "or", "nor", "&"];
const RANGES: [&str; 7] = ["-", "‑", "–", "—", "to", "through", "thru"];
/// Words after a number that say that it is one of this text.
const HERE: [&str; 5] = ["above", "below", "hereof", "herein", "hereto"];
/// What may stand between a number and the name of its text.
const ASIDES: [&str; 8] = [",", "as", "amended", "respectively", "inclusive", "et", "seq", "ff"];
/// What may stand between the name of a text and a citation of it.
const POINTERS: [&str; 8] =
    ["in", "particular", "particularly", "especially", "notably", "including", "specifically", "namely"];
/// `of` in other languages.
const OF: [&str; 9] = ["du", "de", "des", "der", "del", "della", "da", "do", "van"];
/// In a passage of capitals, any other word before a citation may be a name.
const PLAIN_WORDS: &str = "and as at by except for from if in including notwithstanding of on or per see that these \
                           this to under unless with within";
const THIS: [&str; 2] = ["this", "these"];
/// Words that name another text, also in lower case.
const TEXTS: [&str; 18] = [
    "act",
    "agreement",
    "code",
    "contract",
    "convention",
    "deed",
    "directive",
    "lease",
    "ordinance",
    "policy",
    "regulation",
    "regulations",
    "rule",
    "rules",
    "statute",
    "therein",
    "thereof",
    "thereto",
];
const NUMBERS: &str = "one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen \
                       seventeen eighteen nineteen twenty thirty forty fifty sixty seventy eighty ninety -";
/// Words that make a quantity of the number before them.
const UNITS: [&str; 17] = [
    "%", "business", "calendar", "day", "days", "hour", "hours", "million", "month", "months", "percent", "times",
    "week", "weeks", "working", "year", "years",
];

/// One number of a citation.
pub struct Citation {
    /// From the word that names its level.
    pub start: usize,
    pub word: &'static str,
    /// `3.1` and `b`. The first is empty in `paragraph (b)`.
    pub parts: Vec<Range<usize>>,
    pub end: usize,
    /// It may be of another text, or no citation at all.
    pub is_in_doubt: bool,
    /// The citation before it begins that range.
    pub ends_range: bool,
    /// It may be an item of the clause that is cited before it, as in `Clause 2, paragraph (b)`.
    pub is_in_last: bool,
    says_here: bool,
}

impl Citation {
    /// Whether it has no clause's number, as `paragraph (b)`.
    pub fn is_item(&self) -> bool {
        self.parts[0].is_empty()
    }
}

/// The citations of a text, in chains such as `Sections 3 (Fees), 4(a) and (b), or Section 6`.
pub fn chains(text: &[char]) -> impl Iterator<Item = Vec<Citation>> {
    let (reader, mut at) = (Reader(text), 0);
    let tokens = std::iter::from_fn(move || {
        let token = Some(reader.token(at)).filter(|token| !token.is_empty())?;
        let chain = reader.chain(&token).or_else(|| reader.bare(&token).map(|it| vec![it])).unwrap_or_default();
        at = chain.last().map_or(token.end, |last| last.end);
        Some(chain)
    });
    tokens.filter(|chain| !chain.is_empty())
}

/// The capitalised words of the name of a text before the citation whose number is at an offset, and of one after it.
pub fn texts_named(text: &[char], at: usize) -> [Option<Vec<&[char]>>; 2] {
    let holds = |it: &Citation| (it.parts[0].start..it.end).contains(&at);
    let Some(chain) = chains(text).find(|chain| chain.iter().any(holds)) else { return [None, None] };
    let (reader, own) = (Reader(text), chain.iter().position(holds).unwrap_or(0));
    let (word, last) = (reader.token(chain[0].start), &chain[chain.len() - 1]);
    let is_capitalised = |token: &Range<usize>| text[token.start].is_uppercase();
    let name = |tokens: &mut dyn Iterator<Item = Range<usize>>| {
        tokens.skip_while(|it| !is_capitalised(it)).take_while(is_capitalised).take(3).map(|it| &text[it]).collect()
    };
    let is_within = |others: &[Citation]| chain[own].is_in_doubt && others.iter().any(|it| names_attachment(it.word));
    // Any defined term may stand before a citation, as in `As to the Buyer, Section 2 applies`.
    let is_a_texts = |it: Range<usize>| reader.is_one_of(&it, &TEXTS) || text[it].iter().all(|c| c.is_uppercase());
    let before = reader.follows_name(&word)
        && reader.before(word.start).find(|it| text[it.start].is_alphabetic()).is_some_and(is_a_texts);
    let after = reader.precedes_name(&word, last) || reader.precedes_name(&word, &chain[own]);
    let names = [
        (before || is_within(&chain[..own])).then(|| name(&mut reader.before(chain[own].start))),
        (after || is_within(&chain[own + 1..])).then(|| name(&mut reader.after(reader.end_of(&chain[own])))),
    ];
    names.map(|name| name.filter(|_| !chain[own].says_here))
}

struct Reader<'a>(&'a [char]);

impl Reader<'_> {
    fn is_filler(c: char) -> bool {
        c.is_whitespace() || "*_\"“”[]`".contains(c)
    }

    /// The word or the one sign that comes next, past Markdown's marks.
    fn token(&self, mut start: usize) -> Range<usize> {
        loop {
            let through = |close: char| self.0[start..].iter().take(LONGEST_TITLE).position(|&c| c == close);
            start += match self.0[start..] {
                [']', '(', ..] => through(')').unwrap_or(0) + 1,
                ['<', '/' | 'a'..='z', ..] if let Some(close) = through('>') => close + 1,
                ['&', 'n', 'b', 's', 'p', ';', ..] => "&nbsp;".len(),
                [c, ..] if Self::is_filler(c) => 1,
                _ => break,
            };
        }
        start..(start + self.0[start..].iter().take_while(|&&c| is_letter(c)).count().max(1)).min(self.0.len())
    }

    /// The next few tokens of a paragraph.
    fn after(&self, mut at: usize) -> impl Iterator<Item = Range<usize>> {
        let next = move || {
            let token = self.token(at);
            let gap = &self.0[std::mem::replace(&mut at, token.end)..token.start];
            Some(token).filter(|token| !token.is_empty() && !gap.contains(&'\n'))
        };
        std::iter::from_fn(next).take(2 * NEARBY)
    }

    /// The same backwards.
    fn before(&self, mut at: usize) -> impl Iterator<Item = Range<usize>> {
        let next = move || {
            let end = self.0[..at].iter().rposition(|&c| c == '\n' || !Self::is_filler(c))? + 1;
            at = end - self.0[..end].iter().rev().take_while(|&&c| is_letter(c)).count().max(1);
            Some(at..end).filter(|_| self.0[at] != '\n')
        };
        std::iter::from_fn(next).take(2 * NEARBY)
    }

    fn is_one_of(&self, token: &Range<usize>, words: &[&str]) -> bool {
        words.iter().any(|word| word.chars().eq(self.0[token.clone()].iter().map(char::to_ascii_lowercase)))
    }

    fn is_link(&self, token: &Range<usize>) -> bool {
        [&LINKS[..], &CONJUNCTIONS, &RANGES, &[";", "/"]].iter().any(|links| self.is_one_of(token, links))
    }

    fn is_capitals(&self, token: &Range<usize>) -> bool {
        token.len() > 1 && self.0[token.clone()].iter().all(|c| c.is_uppercase())
    }

    /// The level that a word names, whether it is a plural, and where its numbers begin.
    fn level(&self, token: &Range<usize>) -> Option<(&'static str, bool, usize)> {
        let (['s' | 'S', 'u' | 'U', 'b' | 'B', word @ ..] | word) = &self.0[token.clone()];
        let has_stop = self.0.get(token.end) == Some(&'.');
        let named = |len: usize| {
            let start = token.end - word.len();
            let is_whole = !matches!(self.0[..token.start], [.., '\'' | '’' | '.']) && (has_stop || len > 1);
            let short =
                ABBREVIATIONS.iter().find(|(_, short)| is_whole && self.is_one_of(&(start..start + len), short));
            let long = || level_word(&word[..len]).filter(|_| len > 2).map(|level| (level, token.end));
            short.map(|(level, _)| (*level, token.end + usize::from(has_stop))).or_else(long)
        };
        let ((level, end), is_plural) = match word {
            ['§'] => (("section", token.end), self.0[..token.start].ends_with(word)),
            ['¶'] => (("paragraph", token.end), self.0[..token.start].ends_with(word)),
            [.., 's' | 'S'] if let Some(singular) = named(word.len() - 1) => (singular, true),
            _ => (named(word.len())?, false),
        };
        let next = self.token(end);
        let is_number = self.is_one_of(&next, &["no", "nos", "number", "numbers", "#"]);
        Some((
            level,
            is_plural,
            if is_number { next.end + usize::from(self.0.get(next.end) == Some(&'.')) } else { end },
        ))
    }

    /// The number that begins at a place.
    fn number(&self, from: usize, start: usize, word: &'static str) -> Option<Citation> {
        let (clause, items, len) = cited(&self.0[from..])?;
        let mut at = from + clause.chars().count();
        let mut parts = Vec::from_iter(Some(from..at));
        for item in items {
            parts.push(at + 1..at + item.chars().count() - 1);
            at += item.chars().count();
        }
        let end = from + len;
        let says_here = self.is_one_of(&self.token(self.after_title(end)), &HERE);
        Some(Citation { start, word, parts, end, is_in_doubt: true, ends_range: false, is_in_last: false, says_here })
    }

    fn is_quantity(&self, Citation { parts, end, .. }: &Citation) -> bool {
        let unit = self.after(self.after_words(*end).unwrap_or(*end)).find(|token| !self.is_one_of(token, &[")", "-"]));
        unit.is_some_and(|unit| self.is_one_of(&unit, &UNITS))
            || matches!(self.0[..parts[0].start], [.., '$' | '£' | '€'] | [.., '0'..='9', '.'])
            || matches!(self.0[*end..], [',', '0'..='9', '0'..='9', '0'..='9', ..])
    }

    fn is_spelt(&self, token: &Range<usize>) -> bool {
        NUMBERS.split(' ').any(|it| self.is_one_of(token, &[it]))
    }

    /// The bracket that opens next, if one does.
    fn bracket(&self, at: usize) -> Option<Range<usize>> {
        self.after(at).next().filter(|it| self.is_one_of(it, &["("]))
    }

    /// Past the words of `2 (two)`.
    fn after_words(&self, at: usize) -> Option<usize> {
        let close = self.after(self.bracket(at)?.end).find(|it| !self.is_spelt(it))?;
        self.is_one_of(&close, &[")"]).then_some(close.end)
    }

    /// Whether a capital in brackets comes next, as in `3 (Fees)`.
    fn has_title(&self, citation: &Citation) -> bool {
        self.bracket(citation.end).is_some_and(|open| self.0.get(open.end).is_some_and(|c| c.is_uppercase()))
    }

    /// The item of `Clause 2 (b)`.
    fn item_apart(&self, clause: &Citation) -> Option<Citation> {
        let item = self.number(self.bracket(clause.end)?.start, clause.start, clause.word)?;
        let is_item = clause.parts.len() == 1 && self.0[item.parts.get(1)?.start].is_lowercase();
        is_item.then_some(Citation { is_in_last: true, ..item })
    }

    /// Past a title in brackets, if one comes next.
    fn after_title(&self, at: usize) -> usize {
        let Some(open) = self.bracket(at) else { return at };
        let close = self.0[open.start..].iter().take(LONGEST_TITLE).position(|&c| c == ')');
        close.map_or(at, |close| open.start + close + 1)
    }

    /// Past a number's title and `above`.
    fn end_of(&self, citation: &Citation) -> usize {
        let end = self.after_title(citation.end);
        let word = Some(self.token(end)).filter(|it| citation.says_here || self.is_one_of(it, &["inclusive"]));
        word.map_or(end, |word| self.after_title(word.end))
    }

    /// The links after a citation, and the token after those.
    fn links_after(&self, citation: &Citation) -> (Vec<Range<usize>>, Range<usize>) {
        let (mut links, mut next) = (Vec::new(), self.token(self.end_of(citation)));
        while self.is_link(&next) && links.len() < NEARBY {
            links.push(next.clone());
            next = self.token(next.end);
        }
        (links, next)
    }

    /// The numbers after a level's word, as in `Sections 3 (Fees), 4(a) and (b)`.
    fn list(&self, token: &Range<usize>) -> Option<Vec<Citation>> {
        let (word, mut expects_more, end) = self.level(token)?;
        // In `Section two (2)` and `Section 2 (two)` the digits must not change alone.
        if let Some(open) =
            self.after(end).take_while(|it| self.is_spelt(it)).last().and_then(|it| self.bracket(it.end))
        {
            let number = self.number(open.end, token.start, word)?;
            return Some(vec![Citation { end: (number.end + 1).min(self.0.len()), ..number }]);
        }
        let first = self.number(self.token(end).start, token.start, word)?;
        let mut list = vec![Citation { is_in_doubt: self.after_words(first.end).is_some(), ..first }];
        loop {
            list.extend(self.item_apart(list.last()?));
            let (links, next) = self.links_after(list.last()?);
            let more =
                self.number(next.start, token.start, word).filter(|it| !links.is_empty() && !self.is_quantity(it));
            let Some(more) = more else { return Some(list) };
            let has = |words: &[&str]| links.iter().any(|link| self.is_one_of(link, words));
            // In `Section 3 and 2 copies` and `Section 3, 2.1 tonnes` only the first number is cited.
            let counts = |at: usize| {
                let is_word = |it: Range<usize>| self.0[it.start].is_alphabetic() && !self.is_link(&it);
                let is_compound = matches!(self.0[at..], ['-', c, ..] if c.is_alphabetic());
                more.parts.len() == 1 && (is_compound || self.after(at).next().is_some_and(is_word))
            };
            let is_like_last = !self.is_plain(list.last()?) && !self.0[..more.end].ends_with(&['.', '0']);
            let is_bare = !self.has_title(&more) && !more.says_here;
            let may_count = is_bare && (self.is_plain(&more) || !is_like_last && counts(more.end))
                || !has(&CONJUNCTIONS) && !has(&RANGES) && counts(self.end_of(&more));
            let is_in_doubt = may_count && !expects_more || self.after_words(more.end).is_some();
            expects_more &= !has(&CONJUNCTIONS) || self.is_one_of(&self.token(more.end), &RANGES);
            list.push(Citation { is_in_doubt, ends_range: has(&RANGES), ..more });
        }
    }

    /// Lists with only links between them, which share the name of another text at either end.
    fn chain(&self, token: &Range<usize>) -> Option<Vec<Citation>> {
        let mut chain = self.list(token)?;
        chain[0].says_here |= self.before(token.start).next().is_some_and(|it| self.is_one_of(&it, &THIS));
        loop {
            let (links, next) = self.links_after(chain.last()?);
            let is_joined = !links.is_empty() || self.after(self.end_of(chain.last()?)).next().is_some();
            let Some(mut list) = self.list(&next).filter(|_| is_joined) else { break };
            if links.iter().all(|link| self.is_one_of(link, &[","])) {
                let (last, word) = (chain.last_mut()?, list[0].word);
                last.is_in_doubt |= self.counts_inside(last, word) && names_attachment(word);
                list.iter_mut().for_each(|it| it.is_in_doubt |= self.counts_inside(it, last.word));
                let is_placed = list[0].says_here || self.is_one_of(&self.token(list[0].end), &["of"]);
                list[0].is_in_last = list[0].is_item() && last.parts.len() == 1 && !is_placed;
            }
            chain.extend(list);
        }
        if self.follows_name(token) || self.may_follow_name(token) || self.precedes_name(token, chain.last()?) {
            chain.iter_mut().for_each(|citation| citation.is_in_doubt |= !citation.says_here);
        }
        chain.extend(self.stray(chain.last()?));
        Some(chain)
    }

    /// Whether a number may count inside a part that is cited beside it, as in `Section 3, paragraph 2`.
    fn counts_inside(&self, citation: &Citation, outer: &str) -> bool {
        let rank = |word: &str| {
            let own = ["article", "section", "clause", "paragraph"].iter().position(|it| *it == word);
            (!names_attachment(word), !names_division(word), own)
        };
        rank(outer) < rank(citation.word) && (names_attachment(outer) || self.is_plain(citation))
    }

    /// Whether it has no dot and no item.
    fn is_plain(&self, Citation { parts, .. }: &Citation) -> bool {
        parts.len() == 1 && !self.0[parts[0].clone()].contains(&'.')
    }

    /// A number soon after a list, as in `Sections 2 as well as 4`.
    fn stray(&self, last: &Citation) -> Option<Citation> {
        let goes_on = |token: &Range<usize>| !self.is_one_of(token, &[".", ":"]) && self.level(token).is_none();
        let mut tokens = self.after(self.end_of(last)).take(NEARBY / 2 + 1).take_while(goes_on);
        let digits = tokens.find(|token| self.0[token.start].is_ascii_digit())?;
        self.number(digits.start, last.start, last.word).filter(|it| !self.is_quantity(it))
    }

    /// A number without a level's word, as in `subject to 3.1` and `see (b) above`.
    fn bare(&self, token: &Range<usize>) -> Option<Citation> {
        let is_inside = matches!(self.0[..token.start], [.., '0'..='9', '.'] | [.., ')']);
        let number = (!is_inside).then(|| self.number(token.start, token.start, "clause"))??;
        let is_dotted = self.0[number.parts[0].clone()].contains(&'.');
        Some(number)
            .filter(|it| (is_dotted || it.says_here || !it.is_item() && self.has_title(it)) && !self.is_quantity(it))
    }

    /// Whether a name comes before a level's word, as in `Data Protection Act 2018, section 3` and `the GDPR (Article 9)`.
    fn follows_name(&self, word: &Range<usize>) -> bool {
        let is_between = |token: &Range<usize>| {
            self.0[token.start].is_ascii_digit()
                || self.is_one_of(token, &[",", "(", ")", "/", "§", "'", "’", "s", "at"])
                || matches!(self.0[token.start..], [':' | '-', '0'..='9', ..])
        };
        // A lone `in` is no pointer.
        let has_pointer =
            self.before(word.start).find(|it| !is_between(it)).is_some_and(|it| self.is_one_of(&it, &POINTERS[1..]));
        let is_between = |it: &Range<usize>| is_between(it) || has_pointer && self.is_one_of(it, &POINTERS);
        let tokens = Vec::from_iter(self.before(word.start).skip_while(is_between));
        let Some(last) = tokens.first() else { return false };
        let is_capitalised = |token: &Range<usize>| self.0[token.start].is_uppercase() && !self.is_capitals(word);
        let mut rest = tokens[1..].iter().skip_while(|it| is_capitalised(it) && !self.is_one_of(it, &THIS));
        let opens_sentence =
            tokens.get(1).is_none_or(|it| !self.0[it.start].is_alphabetic() && self.0[it.start] != ',');
        let is_name = self.is_one_of(last, &TEXTS)
            || is_capitalised(last) && last.len() > 1 && (!opens_sentence || self.is_capitals(last))
            || matches!(self.0[..last.end], [.., '.', 'A'..='Z', '.']);
        is_name && !self.is_one_of(last, &THIS) && !rest.next().is_some_and(|it| self.is_one_of(it, &THIS))
    }

    /// The same in a passage of capitals, such as `UCC ARTICLE 2 DOES NOT APPLY`.
    fn may_follow_name(&self, word: &Range<usize>) -> bool {
        let is_plain = |token: &Range<usize>| PLAIN_WORDS.split(' ').any(|it| self.is_one_of(token, &[it]));
        self.is_capitals(word)
            && self.before(word.start).next().is_some_and(|it| self.is_capitals(&it) && !is_plain(&it))
    }

    /// Whether one comes after the numbers, as in `Section 3, as amended, of the Act` and `section 3 Sale of Goods Act`.
    fn precedes_name(&self, word: &Range<usize>, last: &Citation) -> bool {
        let is_capitalised = |token: &Range<usize>| self.0[token.start].is_uppercase() && !self.is_capitals(word);
        let is_acronym = |token: &Range<usize>| {
            is_capitalised(token) && self.0[token.start + 1..token.end].iter().any(|c| c.is_uppercase())
        };
        if let [_, title, close] = &Vec::from_iter(self.after(last.end).take(3))[..]
            && is_acronym(title)
            && self.is_one_of(close, &[")"])
        {
            return true;
        }
        let (mut end, mut is_set_off) = (self.end_of(last), false);
        for aside in self.after(end).take_while(|it| self.is_one_of(it, &ASIDES) || self.abbreviates(it)) {
            (end, is_set_off) = (aside.end, true);
        }
        let next = self.token(end);
        if self.is_one_of(&next, &["of"]) {
            return !self.is_one_of(&self.token(next.end), &THIS);
        } else if self.is_one_of(&next, &OF) {
            return self.after(next.end).take(3).any(|it| is_capitalised(&it));
        }
        // After a comma, `the Agreement` is more likely the subject of the sentence.
        let is_lead =
            |token: &Range<usize>| !is_set_off && self.is_one_of(token, &["in", "under", "from", "to", "the"]);
        let says_where = is_lead(&next) && self.is_one_of(&next, &["in", "under"]);
        let is_in_name = |(index, token): &(usize, Range<usize>)| {
            let joins = self.0[token.start].is_ascii_digit() || self.is_one_of(token, &["of", "and", "(", ")"]);
            is_capitalised(token) || self.is_one_of(token, &TEXTS) || *index > 0 && (joins || self.abbreviates(token))
        };
        let mut name = self.after(end).skip_while(is_lead).enumerate().take_while(is_in_name);
        name.any(|(_, token)| says_where || self.is_one_of(&token, &TEXTS) || is_acronym(&token))
    }

    /// Whether it is the stop of `et seq.` or `Abs.`.
    fn abbreviates(&self, token: &Range<usize>) -> bool {
        self.0[token.start] == '.'
            && self.before(token.start).next().is_some_and(|it| self.is_one_of(&it, &["seq", "ff", "abs"]))
    }
}
