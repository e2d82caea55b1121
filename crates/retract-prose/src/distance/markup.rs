//! Markdown marks that a revert leaves unpaired or inside out.

use std::ops::Range;

use super::{Hunk, Scene, shifted, without};
use crate::words::{is_letter, is_line_end};

const MARKS: [char; 6] = ['*', '_', '~', '`', '[', ']'];
/// A line is read this many characters at a time, and at most [`MOST_STEPS`] times in each direction.
const STEP: usize = 256;
const MOST_STEPS: usize = 16;

/// Marks are the revert's fault only if their line had fewer flaws before it, and has fewer without others' edits.
pub(super) fn find(scene: &Scene) -> Vec<Range<usize>> {
    let empties = |at: usize| scene.read(at.saturating_sub(1)..at + 1).iter().any(|c| MARKS.contains(c));
    let may_break = |hunk: &Hunk| {
        hunk.now.contains(MARKS) || hunk.before.contains(MARKS) || hunk.now.is_empty() && empties(hunk.range.start)
    };
    let (mut marks, mut done) = (Vec::new(), 0);
    for hunk in scene.revert {
        if hunk.range.end < done || !may_break(hunk) {
            continue;
        }
        let lines = lines_around(scene, &hunk.range);
        let text = scene.read(lines.clone());
        done = lines.end + 1;
        let found = flaws(&text);
        if found.is_empty() {
            continue;
        }
        let others = scene.aftermath.others(lines.clone());
        let unaware = others.iter().filter(|edit| !edit.saw_revert).map(|edit| &edit.hunk);
        let first = scene.revert.partition_point(|each| each.range.start < lines.start);
        let revert = scene.revert[first..].iter().take_while(|each| each.range.start <= lines.end);
        let earlier = [without(&text, lines.start, revert), without(&text, lines.start, unaware)];
        if earlier.iter().all(|text| flaws(text).len() < found.len()) {
            marks.extend(found.iter().map(|flaw| shifted(flaw, lines.start)));
        }
    }
    marks
}

fn lines_around(scene: &Scene, range: &Range<usize>) -> Range<usize> {
    let Range { mut start, mut end } = *range;
    for _ in 0..MOST_STEPS {
        let more =
            scene.read(start.saturating_sub(STEP)..start).into_iter().rev().take_while(|&c| !is_line_end(c)).count();
        start -= more;
        if more < STEP {
            break;
        }
    }
    for _ in 0..MOST_STEPS {
        let more = scene.read(end..end + STEP).into_iter().take_while(|&c| !is_line_end(c)).count();
        end += more;
        if more < STEP {
            break;
        }
    }
    start..end
}

/// The rows of marks that pair with none on their line. Emphasis opens before a word and closes after one.
fn flaws(text: &[char]) -> Vec<Range<usize>> {
    let (mut flaws, mut open, mut end) = (Vec::new(), Vec::<(char, Range<usize>)>::new(), 0);
    for row in text.chunk_by(|a, b| a == b) {
        let (mark, mut at) = (row[0], end..end + row.len());
        end = at.end;
        if is_line_end(mark) {
            flaws.extend(open.drain(..).map(|(_, at)| at));
        }
        let beside = |at: usize| text.get(at).copied().unwrap_or(' ');
        let (left, right) = (beside(at.start.wrapping_sub(1)), beside(at.end));
        let (opens, closes) = match mark {
            _ if left == '\\' || !MARKS.contains(&mark) => continue,
            '[' | ']' => (mark == '[', mark == ']'),
            '`' => (true, true),
            // A blank to fill in, a name_like_this, a lone tilde, a bullet or a times sign.
            '_' if row.len() > 2 || is_letter(left) && is_letter(right) => continue,
            '~' if row.len() == 1 => continue,
            _ if row.len() == 1 && left.is_whitespace() && right.is_whitespace() => continue,
            _ => (!right.is_whitespace(), !left.is_whitespace()),
        };
        let opener = if mark == ']' { '[' } else { mark };
        while let Some((_, last)) = open.last_mut().filter(|last| closes && last.0 == opener && !at.is_empty()) {
            let paired = last.len().min(at.len());
            (last.end, at.start) = (last.end - paired, at.start + paired);
            open.pop_if(|(_, last)| last.start == last.end);
        }
        match at {
            _ if at.is_empty() => {}
            _ if opens => open.push((mark, at)),
            _ => flaws.push(at),
        }
    }
    flaws.extend(open.into_iter().map(|(_, at)| at));
    flaws
}
