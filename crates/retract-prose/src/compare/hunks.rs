//! Turns what lies between matched tokens into hunks that follow the structure of the text.
//!
//! Such a stretch has a head, which finishes the line of the token before it, then whole lines, and a tail, which
//! starts the line of the token after it. Heads are compared with heads and tails with tails, so that a new clause is
//! whole lines. The same is then done for sentences. Whatever is not kept along the way is a hunk.

use std::ops::Range;

use super::align::Point;
use super::matching::matches;
use super::style::{line_ends, plain, with_line_ends};
use super::tokens::{Kind, Token, Tokens};
use crate::Grain;
use crate::words::is_line_end;

/// The bytes of the old text, and those of the new text that take their place.
#[derive(Clone, Debug)]
pub(crate) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
    pub is_restyle: bool,
}

/// What becomes of text that differs only in style.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OnStyle {
    Restyle,
    Ignore,
    Splice,
    SpliceButForLineEnds,
}

/// The last line of a stretch that `goes_on` is not whole.
pub(super) fn between<'a>(old: &'a Tokens, new: &'a Tokens, on_style: OnStyle, goes_on: bool) -> Vec<Hunk> {
    let mut hunks = Hunks { on_style, old: old.text, new: new.text, done: (0, 0), found: Vec::new() };
    let (mut from, (matched, cuts)) = ((0, 0), matches(old, new, goes_on));
    let mut cuts = &cuts[..];
    for (x, y) in matched.into_iter().chain([(old.all().end, new.all().end)]) {
        let passed;
        (passed, cuts) = cuts.split_at(cuts.iter().take_while(|cut| cut.0 <= x && cut.1 <= y).count());
        let keys = |text: &'a Tokens, tokens: Range<usize>| text.tokens[tokens].iter().map(|token| token.key);
        if keys(old, from.0..x).eq(keys(new, from.1..y)) {
            for (x, y) in (from.0..x).zip(from.1..y) {
                hunks.gaps(old.gap(x), new.gap(y));
                hunks.tokens(old.bytes(x), new.bytes(y));
            }
            hunks.gaps(old.gap(x), new.gap(y));
        } else {
            hunks.settle_apart(Part::new(old, from.0..x), Part::new(new, from.1..y), passed);
        }
        hunks.tokens(old.bytes(x), new.bytes(y));
        from = (x + 1, y + 1);
    }
    hunks.found
}

/// Some tokens, with as much of the gaps before and after them as lies within `bytes`.
#[derive(Clone)]
struct Part<'a> {
    text: &'a Tokens<'a>,
    tokens: Range<usize>,
    bytes: Range<usize>,
}

impl<'a> Part<'a> {
    fn new(text: &'a Tokens<'a>, tokens: Range<usize>) -> Self {
        Self { text, bytes: text.gap(tokens.start).start..text.gap(tokens.end).end, tokens }
    }

    fn gap(&self, before: usize) -> Range<usize> {
        let (gap, clamp) = (self.text.gap(before), |at: usize| at.clamp(self.bytes.start, self.bytes.end));
        clamp(gap.start)..clamp(gap.end)
    }

    /// The tokens that open a unit, the one after this part included.
    fn opening(&self, grain: Grain) -> impl DoubleEndedIterator<Item = usize> {
        (self.tokens.start..=self.tokens.end).filter(move |&at| self.text.tokens[at].opens >= grain)
    }

    /// The first and the last of them.
    fn breaks(&self, grain: Grain) -> Option<(usize, usize)> {
        let mut opening = self.opening(grain);
        opening.next().map(|first| (first, opening.next_back().unwrap_or(first)))
    }

    /// What comes before the gap before a token.
    fn until(&self, token: usize) -> Self {
        Self { text: self.text, tokens: self.tokens.start..token, bytes: self.bytes.start..self.gap(token).start }
    }

    fn from(&self, token: usize) -> Self {
        Self { text: self.text, tokens: token..self.tokens.end, bytes: self.gap(token).end..self.bytes.end }
    }

    /// Takes off the lines before a token that opens one. Their last line ends stay if they `lead`.
    fn take_until(&mut self, token: usize, lead: bool) -> Self {
        let gap = self.gap(token);
        let ends = line_ends(&self.text.text[gap.clone()]).next_back().filter(|_| !lead);
        let cut = gap.start + ends.unwrap_or(0);
        let taken = Self { text: self.text, tokens: self.tokens.start..token, bytes: self.bytes.start..cut };
        (self.tokens.start, self.bytes.start) = (token, cut);
        taken
    }

    /// Whether its last `trail` tokens are only the marks that end a sentence, and more than that sentence lies between
    /// them and the first `lead`. Such a full stop has no counterpart: kept, it would end a sentence that it never did.
    fn ends_several_sentences(&self, lead: usize, trail: usize) -> bool {
        let (all, Range { start, end }) = (&self.text.tokens, self.tokens.clone());
        let opens = |pair: &[Token]| pair[1].opens >= Grain::Sentence && pair[0].kind != Kind::Number;
        all[end].opens >= Grain::Sentence
            && self.text.values(end - trail..end).next().is_none()
            && all[(start + lead).min(end - trail)..end - trail].windows(2).any(opens)
    }

    /// The keys of the clause number at the start of this part.
    fn number(&self) -> Vec<u64> {
        let tokens = self.text.tokens[self.tokens.clone()].iter();
        tokens.take_while(|token| token.kind == Kind::Number).map(|token| token.key).collect()
    }
}

struct Hunks<'a> {
    on_style: OnStyle,
    old: &'a str,
    new: &'a str,
    /// Where the text that was last kept ends.
    done: (usize, usize),
    found: Vec<Hunk>,
}

impl Hunks<'_> {
    /// Where lines take the place of others, no hunk spans one of the `cuts`.
    fn settle_apart(&mut self, mut old: Part, mut new: Part, cuts: &[Point]) {
        let has_lines = |part: &Part| part.breaks(Grain::Line).is_some_and(|(first, last)| first < last);
        if has_lines(&old) && has_lines(&new) {
            // Where the text ends with no line end, the last lines that only come or go take the one before them.
            let is_open = |part: &Part| {
                part.tokens.end == part.text.all().end
                    && !part.text.text[part.gap(part.tokens.end)].contains(is_line_end)
            };
            let paired = cuts.windows(2).rposition(|it| it[0].0 < it[1].0 && it[0].1 < it[1].1).map_or(0, |at| at + 1);
            let leading = if is_open(&old) || is_open(&new) { paired } else { cuts.len() };
            for (index, &(x, y)) in cuts.iter().enumerate() {
                self.settle(&old.take_until(x, index >= leading), &new.take_until(y, index >= leading), Grain::Line);
                self.keep(old.bytes.start..old.bytes.start, new.bytes.start..new.bytes.start);
            }
        }
        self.settle(&old, &new, Grain::Line);
    }

    fn settle(&mut self, old: &Part, new: &Part, grain: Grain) {
        let finer = match grain {
            Grain::Line => Grain::Sentence,
            // The same characters may be a number on one side only, where they are no sentence of their own.
            Grain::Sentence if old.number().is_empty() == new.number().is_empty() => Grain::Word,
            Grain::Sentence | Grain::Word => return self.trim(old, new),
        };
        let (Some((mut x, last_x)), Some((mut y, last_y))) = (old.breaks(grain), new.breaks(grain)) else {
            return self.settle(old, new, finer);
        };
        self.settle(&old.until(x), &new.until(y), finer);
        // Clauses that were written anew under their old numbers are compared one by one, and a number with a number.
        while x < last_x && y < last_y {
            let (rest_old, rest_new) = (old.from(x), new.from(y));
            let numbers = (rest_old.number(), rest_new.number());
            if numbers.0.is_empty() || numbers.1.is_empty() || grain == Grain::Line && numbers.0 != numbers.1 {
                break;
            }
            self.gaps(old.gap(x), new.gap(y));
            let next = |part: &Part, at: usize| part.from(at + 1).opening(grain).next().unwrap_or(part.tokens.end);
            (x, y) = (next(old, x), next(new, y));
            self.settle(&rest_old.until(x), &rest_new.until(y), finer);
        }
        match (x == last_x, y == last_y) {
            (true, true) => self.gaps(old.gap(x), new.gap(y)),
            (true, false) => {
                let shares = share_out(self.old, old.gap(x), self.new, [new.gap(y), new.gap(last_y)]);
                shares.into_iter().for_each(|(old, new)| self.gaps(old, new));
            }
            (false, true) => {
                let shares = share_out(self.new, new.gap(y), self.old, [old.gap(x), old.gap(last_x)]);
                shares.into_iter().for_each(|(new, old)| self.gaps(old, new));
            }
            (false, false) => {
                self.gaps(old.gap(x), new.gap(y));
                self.trim(&old.from(x).until(last_x), &new.from(y).until(last_y));
                self.gaps(old.gap(last_x), new.gap(last_y));
            }
        }
        self.settle(&old.from(last_x), &new.from(last_y), finer);
    }

    /// Keeps the gaps and tokens that both parts start and end with. What they share in between is not kept, so that
    /// `two (2) months` for `thirty (30) days` is one hunk.
    fn trim(&mut self, old: &Part, new: &Part) {
        // Even steps from an end are gaps, and odd ones are tokens.
        let item = |part: &Part, step: usize| match part.tokens.start + step / 2 {
            token if step % 2 == 1 => part.text.bytes(token),
            token => part.gap(token),
        };
        let last = (2 * old.tokens.len(), 2 * new.tokens.len());
        let alike = |x: usize, y: usize| {
            let (a, b) = (&self.old[item(old, x)], &self.new[item(new, y)]);
            if x % 2 == 1 { same_but_for_style(a, b) } else { gap_grain(a) == gap_grain(b) }
        };
        let most = last.0.min(last.1) + 1;
        let lead = (0..most).take_while(|&step| alike(step, step)).count();
        let mut trail = (0..most - lead).take_while(|&step| alike(last.0 - step, last.1 - step)).count();
        if [old, new].iter().any(|part| part.ends_several_sentences(lead / 2, trail / 2)) {
            trail = trail.min(1);
        }
        for (x, y) in
            (0..lead).map(|step| (step, step)).chain((0..trail).rev().map(|step| (last.0 - step, last.1 - step)))
        {
            if x % 2 == 1 { self.tokens(item(old, x), item(new, y)) } else { self.gaps(item(old, x), item(new, y)) }
        }
    }

    /// Keeps a pair of tokens, if they are the same.
    fn tokens(&mut self, old: Range<usize>, new: Range<usize>) {
        let (a, b) = (&self.old[old.clone()], &self.new[new.clone()]);
        if a == b || self.on_style == OnStyle::Ignore && same_but_for_style(a, b) {
            self.keep(old, new);
        } else if self.on_style == OnStyle::Restyle && same_but_for_style(a, b) {
            for ((x, a), (y, b)) in a.char_indices().zip(b.char_indices()) {
                let (x, y) = (old.start + x, new.start + y);
                self.restyle(x..x + a.len_utf8(), y..y + b.len_utf8());
            }
        }
    }

    /// Keeps as much of a pair of gaps as is the same.
    fn gaps(&mut self, old: Range<usize>, new: Range<usize>) {
        let (a, b) = (&self.old[old.clone()], &self.new[new.clone()]);
        let stays = a == b
            || match self.on_style {
                OnStyle::Ignore => same_layout(a, b),
                OnStyle::SpliceButForLineEnds => with_line_ends(a, &["\n"]) == with_line_ends(b, &["\n"]),
                OnStyle::Restyle | OnStyle::Splice => false,
            };
        if stays {
            return self.keep(old, new);
        }
        let (lead, trail) = shared_ends(a, b);
        self.keep(old.start..old.start + lead, new.start..new.start + lead);
        if self.on_style == OnStyle::Restyle && gap_grain(a) == gap_grain(b) {
            self.restyle(old.start + lead..old.end - trail, new.start + lead..new.end - trail);
        }
        self.keep(old.end - trail..old.end, new.end - trail..new.end);
    }

    fn restyle(&mut self, old: Range<usize>, new: Range<usize>) {
        self.keep(old.clone(), new.clone());
        if self.old[old.clone()] != self.new[new.clone()] {
            self.found.push(Hunk { old, new, is_restyle: true });
        }
    }

    fn keep(&mut self, old: Range<usize>, new: Range<usize>) {
        if self.done != (old.start, new.start) {
            self.found.push(Hunk { old: self.done.0..old.start, new: self.done.1..new.start, is_restyle: false });
        }
        self.done = (old.end, new.end);
    }
}

/// Where one text has a single gap and the other has whole units between two gaps, this pairs the single one with them.
/// The first takes as many line ends as it has, so that the units go with the blank line or the space after them.
fn share_out(
    text: &str,
    single: Range<usize>,
    other: &str,
    [first, last]: [Range<usize>; 2],
) -> [(Range<usize>, Range<usize>); 2] {
    let ends = |text: &str, gap: &Range<usize>| -> Vec<usize> {
        [gap.start].into_iter().chain(line_ends(&text[gap.clone()]).map(|end| gap.start + end)).collect()
    };
    let (own, firsts, lasts) = (ends(text, &single), ends(other, &first), ends(other, &last));
    let early = own.len().min(firsts.len()) - 1;
    let late = (own.len() - early).min(lasts.len()) - 1;
    let (cut, first, last) = match own.len() {
        _ if single.is_empty() => (single.start, first.start..first.start, last.end..last.end),
        1 if firsts.len() == 1 && !first.is_empty() => (single.end, first, last.end..last.end),
        // Spaces at the end of the text stay with their line.
        1 if last.is_empty() && other[first.clone()].starts_with(&text[single.clone()]) => {
            (single.end, first.start..first.start + single.len(), last)
        }
        _ => (own[early], first.start..firsts[early], lasts[lasts.len() - 1 - late]..last.end),
    };
    [(single.start..cut, first), (cut..single.end, last)]
}

fn same_but_for_style(a: &str, b: &str) -> bool {
    a == b || a.chars().map(plain).eq(b.chars().map(plain))
}

/// Whether a gap parts lines, words or nothing.
fn gap_grain(gap: &str) -> Option<Grain> {
    (!gap.is_empty()).then(|| if gap.contains(is_line_end) { Grain::Line } else { Grain::Word })
}

/// Whether two gaps have as many line ends, and indent alike. Plain spaces say how deep, since that nests a list.
fn same_layout(a: &str, b: &str) -> bool {
    let indent = |gap: &str| line_ends(gap).next_back().unwrap_or(0);
    let (last_a, last_b) = (&a[indent(a)..], &b[indent(b)..]);
    let nests = indent(a) > 0 && last_a != last_b && last_a.bytes().chain(last_b.bytes()).all(|byte| byte == b' ');
    line_ends(a).count() == line_ends(b).count() && last_a.is_empty() == last_b.is_empty() && !nests
}

/// How many bytes two gaps share at their start, and then at their end, in whole characters and line ends.
fn shared_ends(a: &str, b: &str) -> (usize, usize) {
    let splits =
        |gap: &str, at: usize| !gap.is_char_boundary(at) || gap[..at].ends_with('\r') && gap[at..].starts_with('\n');
    let same = |(a, b): &(u8, u8)| a == b;
    let mut lead = a.bytes().zip(b.bytes()).take_while(same).count();
    while splits(a, lead) || splits(b, lead) {
        lead -= 1;
    }
    let mut trail = a[lead..].bytes().rev().zip(b[lead..].bytes().rev()).take_while(same).count();
    while splits(a, a.len() - trail) || splits(b, b.len() - trail) {
        trail -= 1;
    }
    (lead, trail)
}
