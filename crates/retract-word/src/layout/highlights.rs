//! Templates highlight their placeholders. The words that fill one are no longer a placeholder, so they go out without that.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Layout, Token};
use crate::map::{Atom, ILLEGIBLE};
use crate::xml::Bytes;
use crate::{Map, Piece};

const BRACKETS: [[char; 2]; 4] = [['[', ']'], ['{', '}'], ['<', '>'], ['«', '»']];
/// A row of these is a blank.
const BLANKS: [char; 4] = ['_', '●', '•', '…'];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Highlights {
    /// By the story and the start of a run's properties, their element that highlights it.
    pub elements: BTreeMap<(u32, u32), Bytes>,
    /// In order, stretches of atoms, each with the first of the innermost placeholder around it.
    placeholders: Vec<(Range<Atom>, Atom)>,
}

/// Finds the placeholders of the paragraphs that have a highlight.
pub(crate) fn note_placeholders(map: &mut Map, pieces: &[Piece]) {
    let (mut found, mut line) = (Vec::new(), Vec::new());
    let shown = pieces.iter().filter(|it| it.track.deleted.is_none() && !map.more.highlights.elements.is_empty());
    for (c, atom) in shown.flat_map(|it| it.text.chars().zip(it.atoms.clone())) {
        if c != '\n' {
            line.push((c, atom));
            continue;
        }
        let is_lit = |index: usize| {
            let span = &map.spans[index];
            map.more.highlights.elements.contains_key(&(map.frame(span.frame).story, span.props.start))
        };
        if line.first().is_some_and(|first| (map.span_index(first.1)..=map.span_index(atom)).any(is_lit)) {
            found.extend(placeholders(&line));
        }
        line.clear();
    }
    map.more.highlights.placeholders = found;
}

fn placeholders(line: &[(char, Atom)]) -> Vec<(Range<Atom>, Atom)> {
    let (mut open, mut ends) = (Vec::<usize>::new(), vec![None; line.len()]);
    for (index, &(c, _)) in line.iter().enumerate() {
        if let Some(first) = open.pop_if(|first| BRACKETS.contains(&[line[*first].0, c])) {
            ends[first] = Some(index);
        }
        open.extend(BRACKETS.iter().any(|pair| pair[0] == c).then_some(index));
    }
    let (mut around, mut found) = (Vec::new(), Vec::<(Range<Atom>, Atom)>::new());
    for (index, &(c, atom)) in line.iter().enumerate() {
        while around.pop_if(|(_, end)| *end < index).is_some() {}
        let blank = || index + line[index..].iter().take_while(|it| it.0 == c).count() - 1;
        let end = ends[index].or_else(|| (around.is_empty() && BLANKS.contains(&c)).then(blank));
        around.extend(end.map(|end| (atom, end)));
        match (around.last(), found.last_mut()) {
            (None, _) => {}
            (Some(&(first, _)), Some((atoms, last))) if *last == first => atoms.end = atom + 1,
            (Some(&(first, _)), _) => found.push((atom..atom + 1, first)),
        }
    }
    found
}

impl Layout<'_> {
    /// The element of a token's properties that highlights it, and whether that is left out. A placeholder is filled once its
    /// first sign is gone.
    pub(crate) fn highlight(&self, token: &Token, story: u32, props: Bytes) -> Option<(Bytes, bool)> {
        let Highlights { elements, placeholders } = &self.map.more.highlights;
        let element = *elements.get(&(story, props.start)).filter(|_| !props.is_empty())?;
        let around = placeholders.get(placeholders.partition_point(|it| it.0.end <= token.atom));
        let is_filled =
            around.is_some_and(|(atoms, first)| atoms.start <= token.atom && self.own_token(*first).is_none());
        Some((
            element,
            is_filled && !self.state.keeps_highlights && self.map.span(token.atom).switches.on & ILLEGIBLE == 0,
        ))
    }

    /// The part of a token's properties that does not go out, which is mostly empty.
    pub(crate) fn spent_highlight(&self, token: &Token, story: u32, props: Bytes) -> Bytes {
        self.highlight(token, story, props).filter(|it| it.1).map(|it| it.0).unwrap_or_default()
    }
}
