//! Where a clause's heading ends, and how much of it a new text has.

use unicode_segmentation::UnicodeSegmentation;

use crate::fold::Folded;
use crate::markup::{is_escaped, pairs_near, past_marks};
use crate::outline::{LONGEST_PLAIN_CAPTION, Line, Marker, after_separator, is_caption, lines};
use crate::{Clause, sentences};

/// A first sentence of up to this many words may be a caption, whatever its case.
pub(crate) const LONGEST_RUN_IN: usize = 4;
/// So may one of up to this many that is in bold or underlined.
const LONGEST_SET_OFF: usize = 12;
/// A first sentence of up to this many words, or characters where words have no spaces, cannot be told from a caption.
const LONGEST_DOUBTFUL: usize = 8;
/// No caption in lower case has one of these words, and most short sentences of a contract do.
const VERBS: [&str; 19] = [
    "shall", "will", "must", "may", "can", "cannot", "should", "is", "are", "was", "were", "has", "have", "does", "do",
    "means", "agrees", "applies", "apply",
];
/// Verbs that are too short for their small letter to tell against a caption.
const SHORT_VERBS: [&str; 6] = ["pay", "own", "owe", "buy", "use", "get"];
/// A caption that begins with one of these is a sentence.
const SUBJECTS: [&str; 5] = ["I", "We", "You", "They", "It"];
/// Words that follow a noun in a caption.
const JOINERS: [&str; 10] = ["and", "by", "for", "from", "in", "of", "on", "or", "to", "with"];
/// Other words in lower case that leave no doubt about a caption: articles and nouns. A plural counts too.
const CAPTION_WORDS: &str = "a an the law fee term date price period notice data tax taxes \
    interest delivery property remedies parties warranties warranty right party service good expense majeure insurance \
    compliance acceptance performance maintenance title licence";
/// So do words with these endings.
const NOUN_ENDINGS: [&str; 6] = ["tion", "sion", "ment", "ity", "itie", "ship"];
/// In characters. A caption's stop is looked for only so far into a line.
const CAPTION_REACH: usize = 250;

/// Where a part of a line's text begins in `text`, which holds the line.
fn offset_in(text: &str, part: &str) -> usize {
    part.as_ptr().addr() - text.as_ptr().addr()
}

pub(crate) fn words(text: &str) -> Vec<String> {
    Folded::caseless(text).text.unicode_words().map(str::to_owned).collect()
}

fn after_number<'a>(line: &Line<'a>) -> &'a str {
    line.marker.as_deref().map_or(line.text, |marker| after_separator(marker.rest))
}

/// Whether the words that a line's text begins with are in an emphasis or a tag of their own.
fn is_set_off(line: &Line, caption: &str) -> bool {
    let (lead, rest) = line.text.split_at(offset_in(line.text, caption));
    let closes = |marks: &str| marks.starts_with(['*', '_']) || marks.starts_with("</");
    let opens = lead.contains(['*', '_']) || caption.starts_with(['*', '_', '<']);
    opens && (caption.ends_with(['*', '_', '>']) || closes(rest[caption.len()..].trim_start_matches(['.', ':'])))
}

/// The caption that a line's text begins with, as in "Fees. Buyer pays", and what follows it.
pub(crate) fn split_caption<'a>(line: &Line<'a>) -> (&'a str, &'a str) {
    let rest = after_number(line);
    // Korean drafting puts the title in brackets.
    let bracketed = rest.split_once(") ").filter(|(title, _)| title.starts_with('(') && is_caseless(title));
    if let Some((title, body)) = bracketed {
        return (&rest[..=title.len()], body.trim_start());
    }
    if line.is_caption() || !line.continued && is_title_alone(rest) {
        return rest.split_at(rest.len());
    }
    let titles = |end: &usize| {
        let (caption, after) = rest.split_at(*end);
        let set_off = is_set_off(line, caption) && caption.split_whitespace().count() <= LONGEST_SET_OFF;
        let short =
            caption.split_whitespace().count() <= LONGEST_RUN_IN && after.starts_with(". ") && !has_verb(caption);
        let introduces = after.starts_with(':') && caption.contains(" this ");
        let titled = is_caption(&untagged(caption)) && !has_verb(caption) && !introduces;
        !after_separator(after).is_empty() && (set_off || short) || titled
    };
    let end = first_stop(rest).filter(titles);
    end.map_or(rest.split_at(0), |end| (&rest[..end], after_separator(rest[end..].trim_start_matches('】'))))
}

/// The first stop or colon that is not inside a number or an address, and is not an abbreviation's.
fn first_stop(text: &str) -> Option<usize> {
    let chars: Vec<char> = text.chars().take(CAPTION_REACH).collect();
    let sentence: usize = chars[..sentences(&chars).next()?.end].iter().map(|c| c.len_utf8()).sum();
    let stops = |&(at, mark): &(usize, &str)| match (mark, &text[at + mark.len()..]) {
        (".", after) => at + 1 >= sentence || after.starts_with(['*', '_', '<', '-', '–', '—']),
        (":", after) => !after.starts_with(|c: char| c.is_numeric() || c == '/'),
        _ => true,
    };
    text[..sentence].match_indices(['.', ':', '）', '】']).find(stops).map(|(at, _)| at)
}

/// Whether these words are a title and nothing more, whatever tags and abbreviations are in it.
fn is_title_alone(words: &str) -> bool {
    let plain = untagged(words);
    let plain = plain.trim_end_matches(['*', '_', '.', ':', ' ']);
    first_stop(plain).is_none() && is_caption(&plain.replace(". ", " ")) && !has_verb(plain)
}

/// Without HTML's tags, which converters leave in Markdown.
fn untagged(words: &str) -> String {
    let mut parts = words.split('<');
    parts.next().into_iter().chain(parts.map(|part| part.split_once('>').map_or(part, |(_, after)| after))).collect()
}

fn has_verb(words: &str) -> bool {
    words.split_whitespace().any(|word| VERBS.contains(&word))
}

/// In a script without capitals, where no look tells a title from a sentence.
fn is_caseless(words: &str) -> bool {
    words.contains(char::is_alphabetic) && !words.contains(|c: char| c.is_lowercase() || c.is_uppercase())
}

/// A caption that is neither in title case nor set off, and so looks like a short sentence.
fn is_plain(caption: &str, line: &Line) -> bool {
    !is_caption(&untagged(caption)) && !is_set_off(line, caption)
}

/// Whether a caption that is not set off has a word that may be a verb, as "Buyer pays" has and "Governing law" has not.
fn may_be_sentence(caption: &str, line: &Line) -> bool {
    let is_known = |word: &str| CAPTION_WORDS.split_whitespace().chain(JOINERS).any(|known| known == word);
    let is_no_verb = |word: &str| {
        let stem = word.strip_suffix('s').unwrap_or(word);
        let is_noun = NOUN_ENDINGS.iter().any(|end| stem.strip_suffix(end).is_some_and(|start| start.len() > 2));
        !word.starts_with(char::is_lowercase) || is_known(word) || is_known(stem) || is_noun
    };
    let words: Vec<&str> = caption.unicode_words().collect();
    let has_short_verb = words.iter().rev().skip(1).any(|word| SHORT_VERBS.contains(word));
    // Many nouns are verbs too, as in "Supplier services the property".
    let takes_object =
        |two: &[&str]| two[0].starts_with(char::is_lowercase) && two[0].ends_with('s') && !JOINERS.contains(&two[1]);
    let reads_as_one =
        words.first().is_some_and(|first| SUBJECTS.contains(first)) || words.windows(2).any(takes_object);
    has_short_verb && !is_set_off(line, caption)
        || is_plain(caption, line) && (reads_as_one || !words.into_iter().all(is_no_verb))
}

/// The first words of a line that has no caption for certain, if they may be one.
fn doubtful_caption<'a>(line: &Line<'a>) -> Option<&'a str> {
    let rest = after_number(line);
    // A converter may have lost the space after a caption's stop.
    let is_tight =
        |&at: &usize| rest[..at].ends_with(char::is_lowercase) && rest[at + 1..].starts_with(char::is_uppercase);
    let stop =
        rest.find(['。', '：']).into_iter().chain(first_stop(rest)).chain(rest.find('.').filter(is_tight)).min()?;
    let (start, mut after) = (&rest[..stop], rest[stop..].chars());
    let is_short = match is_caseless(start) {
        true => start.chars().count() <= LONGEST_DOUBTFUL,
        false => start.split_whitespace().count() <= LONGEST_DOUBTFUL,
    };
    let has_more = after.next().is_some() && after.any(char::is_alphanumeric);
    (is_short && has_more && !has_verb(start) && !start.contains(char::is_numeric)).then_some(start)
}

/// Whether a clause's first words may be misjudged: a title taken for a sentence, or a sentence for a title. Such words
/// are a title only if none may be a verb and the clauses beside it have titles, and a sentence only if those have none.
fn is_unclear(own: &Line, new: &str, siblings: &[Line]) -> bool {
    let (caption, body) = split_caption(own);
    let is_titled = |line: &Line| !split_caption(line).0.is_empty();
    let most = |are: &dyn Fn(&Line) -> bool| 2 * siblings.iter().filter(|line| are(line)).count() >= siblings.len();
    if caption.is_empty() {
        let is_dropped = doubtful_caption(own).is_some_and(|start| !words(new).starts_with(&words(start)));
        is_dropped && !siblings.is_empty() && most(&|line| is_titled(line) || doubtful_caption(line).is_some())
    } else if is_caseless(caption) {
        let is_stopped =
            caption.ends_with('.') || own.text[offset_in(own.text, caption) + caption.len()..].starts_with('.');
        own.heading.is_none() && is_stopped && caption.contains(' ') && !is_set_off(own, caption)
    } else {
        !body.is_empty() && (may_be_sentence(caption, own) || is_plain(caption, own) && !most(&is_titled))
    }
}

/// The first lines of the clauses beside this one.
fn siblings<'a>(text: &'a str, clauses: &[Clause], clause: &Clause) -> Vec<Line<'a>> {
    let (earlier, later) =
        clauses.split_at(clauses.partition_point(|it| it.span.bytes.start < clause.span.bytes.start));
    let within = |other: &&Clause| other.depth >= clause.depth;
    let siblings = earlier.iter().rev().take_while(within).chain(later.iter().skip(1).take_while(within));
    let first_line = |other: &Clause| lines(&text[other.span.bytes.clone()]).next();
    siblings.filter(|other| other.depth == clause.depth).filter_map(first_line).collect()
}

/// The start of a clause up to its `body`, without the marks that open that. `None` if an emphasis spans both.
fn head_before<'a>(old: &'a str, body: &str) -> Option<&'a str> {
    let start = offset_in(old, body);
    let mut end = start - usize::from(is_escaped(old, start));
    for pair in pairs_near(old, &(end..end)).into_iter().rev() {
        if pair.opening.end == end {
            // Bold words before a capital may be a title that has no stop.
            let is_run_in = old[pair.closing.end..].trim_start_matches([' ', '\t']).starts_with(char::is_uppercase);
            (!is_run_in).then_some(())?;
            end = pair.opening.start;
        } else if pair.opening.start < end && end <= pair.closing.start {
            return None;
        }
    }
    Some(&old[..end])
}

/// A text from its `body` on, with the marks that open that.
fn with_opening<'a>(text: &'a str, body: &str) -> &'a str {
    &text[past_marks(text, offset_in(text, body), true)..]
}

/// Whether another number than the clause's `own` is only a sentence's first word: "Section 4 applies", "1.5 times".
fn begins_sentence(marker: &Marker, own: &Line) -> bool {
    let runs_on = |marker: &Marker| marker.rest.trim_start_matches([' ', ',']).starts_with(char::is_lowercase);
    let is_like_own = |own: &Marker| own.cited == marker.cited || runs_on(own) && own.is_sibling_of(marker);
    runs_on(marker) && !marker.is_bracketed() && !own.marker.as_deref().is_some_and(is_like_own)
}

/// Whether the `first` line of a new text takes the place of the clause's `own`, rather than beginning its body.
fn begins_with_heading(own: &Line, first: &Line, same_title: bool) -> bool {
    let headed = first.heading.is_some_and(|level| same_title || own.heading.is_none_or(|own| level <= own));
    let Some((own_marker, marker)) = own.marker.as_deref().zip(first.marker.as_deref()) else {
        return headed || same_title && first.marker.is_some();
    };
    let same_number = own_marker.cites_same(marker) && (own_marker.has_word() || own_marker.is_sibling_of(marker));
    let alike = match (own.heading.is_some() || own_marker.has_word() && !marker.has_word(), own.is_caption()) {
        (true, _) => same_number && first.is_caption() && (!first.is_stopped() || own.is_stopped()),
        (false, true) => {
            same_number
                || own_marker.is_sibling_of(marker) && first.is_caption() && first.is_stopped() == own.is_stopped()
        }
        (false, false) => same_number || own_marker.is_sibling_of(marker),
    };
    !marker.extends(own_marker) && (headed || same_title || alike)
}

/// Whether the `first` line of a new text begins with the caption of the clause's `own` in other words, which need not look like
/// a caption: it has a part of the old one before its first stop, and goes on as the old body does.
pub(crate) fn is_retitled(own: &Line, first: &Line) -> bool {
    let ((caption, body), rest) = (split_caption(own), after_number(first));
    let (title, after) = rest.split_at(first_stop(rest).unwrap_or(rest.len()));
    let [old_title, new_title, old_body, new_body] = [caption, title, body, after].map(words);
    let shared = |old: &[String], new: &[String]| {
        let new = rustc_hash::FxHashSet::from_iter(new);
        !old.is_empty() && 2 * old.iter().filter(|word| new.contains(word)).count() >= old.len()
    };
    new_title.len() <= LONGEST_SET_OFF.max(old_title.len() + LONGEST_RUN_IN)
        && !has_verb(title)
        && shared(&old_title, &new_title)
        && match old_body.is_empty() {
            true => new_body.is_empty() && (new_title.len() == old_title.len() || is_set_off(first, title)),
            false => shared(&old_body, &new_body),
        }
}

/// The rest of a new text that has the clause's number but no title, where the clause has one.
fn after_repeated_number<'a>(own: &Line, first: &Line<'a>, new: &'a str) -> Option<&'a str> {
    let (own_marker, marker) = own.marker.as_deref().zip(first.marker.as_deref())?;
    let titled = own.heading.is_some() || is_caption(split_caption(own).0);
    let untitled = first.heading.is_none() && split_caption(first).0.is_empty() && !is_retitled(own, first);
    let listed = || lines(new).skip(1).any(|line| line.marker.is_some_and(|next| next.is_sibling_of(marker)));
    let body = after_separator(marker.rest);
    let repeats = titled && untitled && own_marker.cited == marker.cited && Marker::parse(body, false).is_none();
    (repeats && !body.is_empty() && !listed()).then(|| with_opening(new, body))
}

/// `new` as the whole clause: with as much of the old heading as it lacks, and without blank space around it.
/// `None` if it is not clear where either heading ends.
pub(crate) fn with_heading(text: &str, clauses: &[Clause], clause: &Clause, new: &str) -> Option<String> {
    let old = &text[clause.span.bytes.clone()];
    let new = new[lines(new).next().map_or(0, |first| first.bytes.start)..].trim_end();
    let mut old_lines = lines(old);
    let (Some(mut own), Some(mut first)) = (old_lines.next(), lines(new).next()) else { return Some(new.to_owned()) };
    // Word's heading styles are often used to number whole paragraphs.
    let is_sentence = own.is_stopped() && !own.text.ends_with('?') && !is_title_alone(after_number(&own));
    if own.is_long() || is_sentence && own.bytes.end == old.len() {
        own.heading = None;
    }
    first.marker.take_if(|marker| begins_sentence(marker, &own));
    let ((caption, body), (new_caption, new_body)) = (split_caption(&own), split_caption(&first));
    // Without its number, a title in lower case does not look like one.
    let is_title = |text| [&clause.title, caption].iter().any(|title| !title.is_empty() && words(text) == words(title));
    let bare_title = body.is_empty() && first.marker.is_none() && is_title(first.text);
    let (new_caption, same_title) = if bare_title { (first.text, true) } else { (new_caption, is_title(new_caption)) };
    let title_line = bare_title || first.is_caption();
    // A clause of one plain line may look like a title, as a party's name does, and yet be all its words.
    let is_one_line = own.bytes.end == old.len() && own.heading.is_none() && body.is_empty();
    if let Some(body) = after_repeated_number(&own, &first, new).filter(|_| !same_title && !is_one_line) {
        return with_heading(text, clauses, clause, body);
    }
    if begins_with_heading(&own, &first, same_title) {
        let marked = first.heading.is_none() && own.heading.is_some();
        let lead = &old[..if marked { offset_in(old, own.text) } else { old.len() - old.trim_start().len() }];
        let is_indented = new.starts_with([' ', '\t']) && !marked;
        return Some(if is_indented { new.to_owned() } else { format!("{lead}{}", new.trim_start()) });
    }
    if same_title && !caption.is_empty() {
        let after_title = &new[offset_in(new, new_caption) + new_caption.len()..];
        let head = if body.is_empty() { &old[..own.bytes.end] } else { head_before(old, body)? };
        let is_whole_line = body.is_empty() && title_line;
        let rest = if is_whole_line { after_title } else { with_opening(new, after_separator(after_title)) };
        let gap = if body.is_empty() && !title_line { "\n\n" } else { "" };
        return Some(format!("{head}{gap}{rest}"));
    }
    // A first line in capitals, or one that cites a clause, can look like a title although its sentence goes on.
    let goes_on = |next: &Line| !next.apart && next.marker.is_none() && own.heading.is_none() && !own.is_stopped();
    if body.is_empty() && own.text.len() > LONGEST_PLAIN_CAPTION && lines(old).nth(1).is_some_and(|next| goes_on(&next))
    {
        return None;
    }
    // An item that is only a caption has no other words to rewrite.
    let only_words = is_one_line
        && !caption.is_empty()
        && first.bytes.end == new.len()
        && (first.is_caption() && !first.is_stopped()
            || clause.number.as_ref().is_some_and(|number| number.ends_with(')')));
    let is_emphasised = old[..offset_in(old, caption)].contains(['*', '_']);
    if first.marker.is_none() && only_words && !is_emphasised {
        return Some(format!("{}{}", &old[..offset_in(old, caption)], new.trim_start()));
    }
    if !body.is_empty() && !caption.is_empty() {
        // Either text may begin with a title or with a short sentence. They are of one kind only if they look alike.
        let (old_is_plain, new_is_plain) = (is_plain(caption, &own), is_plain(new_caption, &first));
        let may_be_titled = first.marker.is_none() && !new_caption.is_empty() && !new_body.is_empty();
        if may_be_titled && (old_is_plain || !new_is_plain) {
            let only_start_differs = words(with_opening(new, new_body)) == words(with_opening(old, body));
            let replaces = only_start_differs && !is_emphasised;
            return replaces.then(|| format!("{}{}", &old[..offset_in(old, caption)], new.trim_start()));
        }
    }
    if is_unclear(&own, new, &siblings(text, clauses, clause)) {
        return None;
    }
    if first.marker.is_none() && !body.is_empty() {
        return Some(format!("{}{}", head_before(old, body)?, new.trim_start()));
    }
    // A title on the line below its number is part of the heading.
    let mut end = if body.is_empty() { own.bytes.end } else { head_before(old, body)?.trim_end().len() };
    let mut next = old_lines.next();
    if let Some(title) = next.take_if(|line| {
        caption.is_empty() && body.is_empty() && !same_title && words(line.text) == words(&clause.title)
    }) {
        (end, next) = (title.bytes.end, old_lines.next());
    }
    Some(match next.filter(|_| body.is_empty()) {
        Some(line) if new.starts_with([' ', '\t']) => format!("{}{new}", &old[..line.bytes.start]),
        Some(line) => format!("{}{new}", &old[..old.len() - old[line.bytes.start..].trim_start().len()]),
        None => format!("{}\n\n{new}", &old[..end]),
    })
}
