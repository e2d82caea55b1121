//! Puts a clause or a quoted passage beside another, with the blank space that sets it apart.
//!
//! One of the two gaps around the passage travels with it, and the other closes the hole.

use std::ops::Range;

use crate::markup::{past_marks, with_marks};
use crate::outline::{Line, lines};
use crate::span::Ruler;
use crate::{Clause, Difference, Span, Splice, is_line_end};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Before,
    After,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelocateError {
    #[error("that place is inside the text that is to move")]
    IntoItself,
    #[error("a part of a line cannot go before a clause's number or heading; quote the words that it should precede")]
    BeforeHeading,
    #[error("that would part an emphasis or a link; quote all of it, or none")]
    PartsMarks,
    #[error(
        "a whole line goes between paragraphs, and is beside that one already; to put it inside, delete it and write it there"
    )]
    InsideParagraph,
    #[error("that item begins on its clause's own line; first put it on a line of its own")]
    SharedLine,
}

type Bytes = Range<usize>;

/// A line that was wrapped has at least so many words.
const FEWEST_WRAPPED: usize = 4;

/// The moves that put `passage` on one side of `target`. Whole lines go beside the paragraph that holds the target.
/// Empty if it is there already.
pub fn relocate(
    text: &str,
    clauses: &[Clause],
    passage: &Span,
    (side, target): (Side, &Span),
) -> Result<Vec<Difference>, RelocateError> {
    let mut passage = with_marks(text, &trimmed(text, &passage.bytes)).ok_or(RelocateError::PartsMarks)?;
    let is_lines = trimmed(text, &lines_of(text, &passage)) == passage;
    if is_lines {
        passage = lines_of(text, &passage);
    }
    let gap = if is_lines { gap_of_lines(text, clauses, &passage) } else { gap_in_line(text, &passage) };
    let target = trimmed(text, &target.bytes);
    let asked = if side == Side::Before { target.start } else { target.end };
    let shares_line = |at: usize| {
        let clause = clauses.iter().find(|clause| clause.span.bytes.start == at);
        clause.filter(|_| lines_of(text, &(at..at)).start < at)
    };
    if shares_line(passage.start).is_some_and(|clause| clause.span.bytes == passage)
        || side == Side::Before && shares_line(asked).is_some()
    {
        return Err(RelocateError::SharedLine);
    }
    let place = match is_lines {
        true => paragraph_edge(text, clauses, (&passage, gap), side, asked),
        false => past_marks(text, asked, side == Side::Before),
    };
    if passage.start < place && place < passage.end {
        return Err(RelocateError::IntoItself);
    }
    let between = &text[place.min(passage.end)..place.max(passage.end)];
    let between = if place <= passage.start { &text[place..passage.start] } else { between };
    if between.trim().is_empty() && (is_lines || !between.contains(is_line_end)) {
        let is_clause = clauses.iter().any(|clause| lines_of(text, &clause.span.bytes) == passage);
        let is_beside = is_clause || !text[place.min(asked)..place.max(asked)].contains(char::is_alphabetic);
        return if is_beside { Ok(Vec::new()) } else { Err(RelocateError::InsideParagraph) };
    }
    if !is_lines && side == Side::Before && clauses.iter().any(|it| trimmed(text, &it.span.bytes).start == place) {
        return Err(RelocateError::BeforeHeading);
    }
    Ok(moves(text, passage, gap, side, place))
}

/// The start or end of the paragraph that holds `at`, for lines that are to move there with their `gap`. A line that a
/// blank one sets off goes only to a blank line or a clause. Any other goes wherever it cuts no sentence.
fn paragraph_edge(text: &str, clauses: &[Clause], (moved, gap): (&Bytes, &str), side: Side, at: usize) -> usize {
    let is_set_off = gap.replace("\r\n", "\n").matches(is_line_end).count() > 1;
    let goes_on = |above: &Line, line: &Line| {
        let is_edge = clauses.binary_search_by_key(&line.bytes.start, |clause| clause.span.bytes.start).is_ok()
            || moved.contains(&above.bytes.start) != moved.contains(&line.bytes.start);
        let is_wrapped = above.runs_on() && above.text.split_whitespace().count() >= FEWEST_WRAPPED;
        !line.apart
            && !is_edge
            && (is_set_off && !above.is_long() && !above.is_caption() || is_wrapped && !above.text.starts_with('|'))
    };
    let (mut paragraph, mut above) = (at..at, None::<Line>);
    for line in lines(text) {
        if above.is_some_and(|above| goes_on(&above, &line)) {
            paragraph.end = line.bytes.end;
        } else if line.bytes.start < at + usize::from(side == Side::Before) {
            paragraph = line.bytes.clone();
        } else {
            break;
        }
        above = Some(line);
    }
    // A rule or a page's number is in no paragraph.
    let whole = lines_of(text, &if at <= paragraph.end { paragraph.start.min(at)..paragraph.end } else { at..at });
    if side == Side::Before { whole.start } else { whole.end }
}

/// One move wherever the blank space at both places allows it. Otherwise the gap is written on the passage's other side
/// before the move, and deleted after it. Both edits then lie in the moved text, and are taken back with it. Between the
/// first line and the last, it is the last that gets the ends which it lacks, so that no line is parted from its own.
fn moves(text: &str, passage: Bytes, gap: &str, side: Side, place: usize) -> Vec<Difference> {
    let mut ruler = Ruler::new(text);
    let mut step = |range: Bytes, to: usize| {
        let range = ruler.span(range).chars;
        (range.start, range.len(), ruler.chars_before(to))
    };
    let trailing = text[passage.end..].starts_with(gap).then(|| passage.start..passage.end + gap.len());
    let leading = text[..passage.start].ends_with(gap).then(|| passage.start - gap.len()..passage.end);
    let (for_trailing, for_leading) = match side {
        Side::Before => (Some(place), text[..place].ends_with(gap).then(|| place - gap.len())),
        Side::After => (text[place..].starts_with(gap).then(|| place + gap.len()), Some(place)),
    };
    if let Some((range, to)) = trailing.clone().zip(for_trailing).or(leading.clone().zip(for_leading)) {
        let (at, len, to) = step(range, to);
        return vec![Difference::Move { at, len, to }];
    }
    let tail = &text[passage.end.max(place)..];
    if let Some(missing) = gap.strip_prefix(tail).filter(|it| it.starts_with(is_line_end)) {
        let (at, len, to) = step(trailing.clone().unwrap_or(passage.start..text.len()), place);
        let (end, more) = (text.chars().count(), missing.chars().count());
        return vec![
            Difference::Restyle(Splice { at: end, delete: 0, insert: missing.into() }),
            if to > at {
                Difference::Move { at, len, to: end + more }
            } else {
                Difference::Move { at, len: len + more, to }
            },
            Difference::Restyle(Splice { at: end, delete: more, insert: String::new() }),
        ];
    }
    let (at, len, to) = step(trailing.or(leading).expect("the gap is on one side"), place);
    let (blank, gap) = (gap.to_owned(), gap.chars().count());
    let now = if to > at { to - len } else { to };
    let (new_gap, old_gap) = if side == Side::Before { (at + len, now) } else { (at, now + len) };
    vec![
        Difference::Restyle(Splice { at: new_gap, delete: 0, insert: blank }),
        Difference::Move { at, len: len + gap, to: if to > at { to + gap } else { to } },
        Difference::Restyle(Splice { at: old_gap, delete: gap, insert: String::new() }),
    ]
}

fn trimmed(text: &str, range: &Bytes) -> Bytes {
    let start = range.end - text[range.clone()].trim_start().len();
    start..start + text[start..range.end].trim_end().len()
}

/// Without the last line's end. A byte-order mark belongs to no line.
fn lines_of(text: &str, range: &Bytes) -> Bytes {
    let start = text[..range.start].trim_end_matches(|c| !is_line_end(c)).len();
    let start = if start == 0 && text.starts_with('\u{feff}') { '\u{feff}'.len_utf8() } else { start };
    start..text[range.end..].find(is_line_end).map_or(text.len(), |more| range.end + more)
}

/// The gap between these lines and their neighbour in the same list, or else the narrower one.
fn gap_of_lines<'a>(text: &'a str, clauses: &[Clause], lines: &Bytes) -> &'a str {
    let above = text[..lines.start].trim_end().len();
    let below = text.len() - text[lines.end..].trim_start().len();
    let before = &text[lines_of(text, &(above..above)).end.min(lines.start)..lines.start];
    let after = &text[lines.end..lines_of(text, &(below..below)).start.max(lines.end)];
    let depth_at = |start: usize| clauses.iter().find(|it| it.span.bytes.start == start).map(|it| it.depth);
    let prefers_after = match depth_at(lines.start) {
        Some(depth) => depth_at(lines.end + after.len()) == Some(depth),
        None => after.len() <= before.len(),
    };
    let (is_first, is_last) = (above == 0 || before.is_empty(), below == text.len());
    if is_first || prefers_after && !is_last { after } else { before }
}

/// The spaces after it, unless only those before it set it apart from other words of its line.
fn gap_in_line<'a>(text: &'a str, passage: &Bytes) -> &'a str {
    let line = trimmed(text, &lines_of(text, passage));
    let (before, after) = (&text[line.start..passage.start], &text[passage.end..line.end]);
    let spaces = &after[..after.len() - after.trim_start().len()];
    if spaces.is_empty() { &before[before.trim_end().len()..] } else { spaces }
}

#[cfg(test)]
mod tests {
    use super::Side::{After, Before};
    use super::*;
    use crate::{apply, find_clause, find_quote, outline};

    /// A name that starts with `#` is a clause's, and any other is a quote.
    fn steps(text: &str, passage: &str, side: Side, target: &str) -> Result<Vec<Difference>, RelocateError> {
        let clauses = outline(text);
        let span = |name: &str| match name.strip_prefix('#') {
            Some(clause) => find_clause(&clauses, clause).unwrap().span.clone(),
            None => find_quote(text, name, None).unwrap(),
        };
        relocate(text, &clauses, &span(passage), (side, &span(target)))
    }

    fn moved(text: &str, passage: &str, side: Side, target: &str) -> String {
        apply(text, &steps(text, passage, side, target).unwrap())
    }

    #[test]
    fn any_clause_goes_anywhere_and_the_layout_stays() {
        let clauses = ["1. Fées. Pay.", "2. Tax. Add it.  ", "3. Law. Ohio’s.", "4. Term. One year."];
        let layouts = ["", "\u{feff}", "# Terms\n\n"].into_iter().flat_map(|head| {
            ["\n", "\n\n", "\r\n\r\n"].into_iter().flat_map(move |gap| ["", "\n", "\n\n\n"].map(|end| (head, gap, end)))
        });
        for (head, gap, end) in layouts {
            let laid_out = |order: &[&str]| format!("{head}{}{end}", order.join(gap));
            for (from, beside) in (0..4).flat_map(|from| (0..4).map(move |beside| (from, beside))) {
                for side in [Before, After] {
                    let (mut order, to) = (clauses.to_vec(), beside + usize::from(side == After));
                    order.remove(from);
                    order.insert(to - usize::from(to > from), clauses[from]);
                    let [from, beside] = [from, beside].map(|index| format!("#{}", index + 1));
                    assert_eq!(
                        moved(&laid_out(&clauses), &from, side, &beside),
                        laid_out(&order),
                        "{from} {side:?} {beside}"
                    );
                }
            }
        }
    }

    #[test]
    fn an_item_keeps_to_the_spacing_of_its_list() {
        let text = "1. Fees:\n\n  (a) one;\n  (b) two.\n\n2. Tax:\n\n  (a) three.\n\n3. Law.\n";
        let swapped = text.replace("(a) one;\n  (b) two.", "(b) two.\n  (a) one;");
        assert_eq!(moved(text, "#1(b)", Before, "#1(a)"), swapped);
        assert_eq!(moved(text, "#1(a)", After, "#1"), swapped);
        let across = "1. Fees:\n\n  (a) one;\n\n2. Tax:\n\n  (a) three.\n  (b) two.\n\n3. Law.\n";
        assert_eq!(moved(text, "#1(b)", After, "three"), across);
        assert_eq!(steps(text, "#1", After, "#2").unwrap().len(), 1);
    }

    #[test]
    fn a_sentence_takes_one_space_along() {
        let text = "1. Fees. Pay now. Pay in full.\n2. Tax. Add it.\n";
        assert_eq!(
            moved(text, "Pay in full.", Before, "Pay now."),
            "1. Fees. Pay in full. Pay now.\n2. Tax. Add it.\n"
        );
        assert_eq!(moved(text, "Pay now. ", After, "#2"), "1. Fees. Pay in full.\n2. Tax. Add it. Pay now.\n");
        assert_eq!(moved("甲は支払う。乙は納める。", "乙は納める。", Before, "甲は"), "乙は納める。甲は支払う。");
    }

    #[test]
    fn a_paragraph_goes_between_paragraphs() {
        let (wrapped, time) = ("Buyer pays in full. Seller is not\nliable for delay.\nIt may wait.", "Time matters.");
        let text = format!("Terms apply.\n\n{wrapped}\n\nNo set-off.\n\n{time}\n");
        assert_eq!(
            moved(&text, time, After, "in full."),
            format!("Terms apply.\n\n{wrapped}\n\n{time}\n\nNo set-off.\n")
        );
        assert_eq!(
            moved(&text, time, Before, "It may"),
            format!("Terms apply.\n\n{time}\n\n{wrapped}\n\nNo set-off.\n")
        );
        let close = "1. Pay in full. Seller is not\nliable for delay.\n2. Tax.\n3. Law.\n";
        assert_eq!(moved(close, "#3", After, "in full."), close.replace("2. Tax.\n3. Law.", "3. Law.\n2. Tax."));
        assert_eq!(steps("Pay. Ship.\n\nTime matters.\n", time, After, "Pay."), Err(RelocateError::InsideParagraph));
        assert_eq!(steps("Pay. Ship.\n\nTime matters.\n", time, After, "Ship"), Ok(Vec::new()));
    }

    #[test]
    fn marks_move_with_their_words() {
        for sentence in
            ["**Buyer** pays now.", "**Buyer pays now.**", "[_Buyer_](b) pays `now.`", "Buyer **pays now.**"]
        {
            let text = format!("Note. {sentence} **Seller ships.** Done.");
            assert_eq!(
                moved(&text, "Buyer pays now.", After, "ships."),
                format!("Note. **Seller ships.** {sentence} Done.")
            );
            assert_eq!(
                moved(&text, "Done.", Before, "Buyer pays"),
                format!("Note. Done. {sentence} **Seller ships.**")
            );
        }
        assert_eq!(steps("**Note. Buyer** pays. Done.", "Buyer pays.", After, "Done."), Err(RelocateError::PartsMarks));
    }

    #[test]
    fn a_place_that_makes_no_sense_is_refused() {
        let text = "1. Fees. Pay now.\n(a) one;\n(b) two.\n2. Tax.\n";
        let shared = text.replace("Pay now.\n", "");
        assert_eq!(steps(&shared, "#1(a)", After, "#1(b)"), Err(RelocateError::SharedLine));
        assert_eq!(steps(&shared, "#1(b)", Before, "#1(a)"), Err(RelocateError::SharedLine));
        assert_eq!(steps(text, "#1", After, "#1(a)"), Err(RelocateError::IntoItself));
        assert_eq!(steps(text, "Pay now.", Before, "#2"), Err(RelocateError::BeforeHeading));
    }
}
