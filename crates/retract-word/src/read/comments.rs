//! Reads a file's comments into threads.

use std::ops::Range;

use roxmltree::Node;
use rustc_hash::FxHashMap;

use crate::Author;
use crate::xml;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comment {
    pub author: Author,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Thread {
    /// The characters of the text that it is about.
    pub range: Range<u32>,
    pub resolved: bool,
    /// The first, and then its replies.
    pub comments: Vec<Comment>,
}

/// `range_of` gives the place of a comment by its ID. One that has none is not shown by Word either.
pub fn threads(
    comments: Node,
    extended: Option<Node>,
    words: impl Fn(Node) -> String,
    range_of: impl Fn(&str) -> Option<Range<u32>>,
) -> Vec<Thread> {
    let extended = extended.into_iter().flat_map(xml::elements);
    let extended: FxHashMap<_, _> = extended.filter_map(|node| Some((node.attribute("paraId")?, node))).collect();
    let more =
        |node: Node| xml::children(node, "p").filter_map(|it| extended.get(it.attribute("paraId")?).copied()).last();
    let mut all = Vec::from_iter(xml::children(comments, "comment").map(|node| (node, more(node))));
    // A reply may be stored before what it answers.
    all.sort_by_key(|(_, more)| more.is_some_and(|more| more.has_attribute("paraIdParent")));
    let (mut threads, mut by_paragraph) = (Vec::<Thread>::new(), FxHashMap::default());
    for (node, more) in all {
        let said = |name| more.and_then(|more| more.attribute(name));
        let index = match said("paraIdParent").and_then(|parent| by_paragraph.get(parent)) {
            Some(&index) => index,
            None => {
                let Some(range) = node.attribute("id").and_then(&range_of) else { continue };
                let resolved = matches!(said("done"), Some("1" | "true"));
                threads.push(Thread { range, resolved, comments: Vec::new() });
                threads.len() - 1
            }
        };
        by_paragraph.extend(said("paraId").map(|id| (id, index)));
        threads[index].comments.push(Comment { author: Author::of(node), text: words(node) });
    }
    threads
}
