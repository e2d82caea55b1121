//! Running footers and headers, which a text from a PDF has in the middle of a clause. They can say anything, so only
//! their place shows them: a few words alone, where a sentence or a list goes on around them.

use super::line::Line;

/// In characters.
const LONGEST_FOOTER: usize = 80;
const FIRST_LABELS: [&str; 5] = ["a", "A", "i", "I", "1"];

pub(super) fn without_footers(lines: Vec<Line<'_>>) -> Vec<Line<'_>> {
    let mut kept: Vec<Line> = Vec::with_capacity(lines.len());
    for mut below in lines {
        if let [.., above, line] = &kept[..]
            && is_footer(above, line, &below)
        {
            kept.pop();
            below.apart = below.marker.is_some();
        }
        kept.push(below);
    }
    kept
}

fn is_footer(above: &Line, line: &Line, below: &Line) -> bool {
    let is_alone = line.apart && below.apart && line.marker.is_none() && line.heading.is_none() && !line.fenced;
    let is_phrase = || line.text.chars().nth(LONGEST_FOOTER).is_none() && !line.is_stopped();
    let goes_on = || match &below.marker {
        Some(marker) => above.text.ends_with(':') && marker.is_bracketed() && FIRST_LABELS.contains(&marker.label),
        None => above.runs_on() && below.text.starts_with(char::is_lowercase),
    };
    // The line below `ARTICLE III` is its title.
    let may_title = above.marker.as_ref().is_some_and(|marker| marker.has_word());
    is_alone && !may_title && below.heading.is_none() && !below.fenced && goes_on() && is_phrase()
}
