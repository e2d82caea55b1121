//! Some names say only where a clause stands: the `2` of a list that has `1.` on every item, and `1.1 #2`. Like typed numbers,
//! they must stay with their clauses while one request's edits are made.

use rustc_hash::FxHashSet;

use super::Page;
use crate::{Clause, Difference, is_line_end};

#[derive(Clone, Debug)]
pub struct Kept {
    /// The first character of its words, and that of its number. An edit may leave a number standing before other words.
    anchors: [Option<usize>; 2],
    name: String,
    number: Option<String>,
}

impl Kept {
    pub fn after(&self, steps: &[Difference]) -> Self {
        let follow = |at: Option<usize>| steps.iter().try_fold(at?, |at, step| step.follow(at));
        Self { anchors: self.anchors.map(follow), ..self.clone() }
    }
}

fn first_line<'a>(text: &'a str, clause: &Clause) -> impl Iterator<Item = char> + Clone + 'a {
    text[clause.span.bytes.clone()].chars().take_while(|&c| !is_line_end(c))
}

impl Page {
    /// From here on, steps pass no name to another clause, other than by changing a typed number.
    pub fn keep_names(&mut self) {
        self.kept.clear();
        let outline = if self.is_word() { Vec::new() } else { self.outline() };
        if !outline.iter().any(|clause| clause.is_counted || clause.name.contains(" #")) {
            return;
        }
        let mut counted_depth = usize::MAX;
        for clause in outline {
            if clause.depth <= counted_depth {
                counted_depth = if clause.is_counted { clause.depth } else { usize::MAX };
            }
            if counted_depth != usize::MAX || clause.name.contains(" #") {
                let (start, line) = (clause.span.chars.start, first_line(&self.text, &clause).enumerate());
                let rest = line.skip_while(|it| it.1.is_whitespace()).skip_while(|it| !it.1.is_whitespace());
                let words = rest.filter(|it| !it.1.is_whitespace()).map(|(by, _)| start + by).next();
                self.kept.push(Kept { anchors: [words, Some(start)], name: clause.name, number: clause.number });
            }
        }
    }

    pub(super) fn with_kept_names(&self, mut outline: Vec<Clause>) -> Vec<Clause> {
        let (mut named, mut found) = (FxHashSet::default(), FxHashSet::default());
        for (anchor, (which, kept)) in
            [0, 1].into_iter().flat_map(|it| self.kept.iter().enumerate().map(move |kept| (it, kept)))
        {
            let Some(at) = kept.anchors[anchor].filter(|_| !found.contains(&which)) else { continue };
            let Some(index) = outline.partition_point(|it| it.span.chars.start < at + anchor).checked_sub(1) else {
                continue;
            };
            let clause = &mut outline[index];
            if first_line(&self.text, clause).nth(at - clause.span.chars.start).is_some() && named.insert(index) {
                found.insert(which);
                (clause.name, clause.number) = (kept.name.clone(), kept.number.clone());
            }
        }
        // A new item has no number until the list is read anew.
        let taken = FxHashSet::from_iter(found.iter().map(|&which| &self.kept[which].name));
        for (index, clause) in outline.iter_mut().enumerate().take_while(|_| !taken.is_empty()) {
            if !named.contains(&index) && taken.contains(&clause.name) {
                (clause.name, clause.number) = (clause.title.clone(), None);
            }
        }
        outline
    }
}
