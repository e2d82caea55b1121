//! Parsing a part, and finding the bytes of its elements.

use std::ops::Range;

use roxmltree::{Document, Node, ParsingOptions};
use serde::{Deserialize, Serialize};

use crate::Error;

pub const W: &str = "http://schemas.openxmlformats.org/wordprocessingml/2006/main";
pub const R: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
pub const DECLARATION: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n";

const MOST_NODES: u32 = 3_000_000;
/// A table takes three levels and a text box eight.
const DEEPEST: usize = 200;

/// A stretch of a part's XML.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bytes {
    pub start: u32,
    pub len: u32,
}

impl Bytes {
    pub fn of(node: Node) -> Self {
        node.range().into()
    }

    pub fn between(start: u32, end: u32) -> Self {
        Self { start, len: end.saturating_sub(start) }
    }

    pub fn end(self) -> u32 {
        self.start + self.len
    }

    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    pub fn within(self, xml: &str) -> &str {
        &xml[self.start as usize..self.end() as usize]
    }
}

impl From<Range<usize>> for Bytes {
    fn from(range: Range<usize>) -> Self {
        Self::between(range.start as u32, range.end as u32)
    }
}

pub fn parse<'a>(name: &str, xml: &'a str) -> Result<Document<'a>, Error> {
    let too_many = Error::TooLarge("3 million XML nodes in one part");
    // An attribute takes as much memory as a node, and the parser sets room aside for each equals sign.
    if memchr::memchr_iter(b'=', xml.as_bytes()).count() > MOST_NODES as usize {
        return Err(too_many);
    }
    let limits = ParsingOptions {
        nodes_limit: MOST_NODES,
        attributes_limit: 256,
        namespaces_limit: 10 * MOST_NODES,
        ..ParsingOptions::default()
    };
    let document = Document::parse_with_options(xml, limits).map_err(|error| match error {
        // The parser says the same of 65,536 levels.
        roxmltree::Error::NodesLimitReached if opened_tags(xml) > DEEPEST => too_deep(name),
        roxmltree::Error::NodesLimitReached => too_many,
        other => Error::in_part(name, other),
    })?;
    let mut ends = Vec::new();
    for Range { start, end } in document.descendants().filter(Node::is_element).map(|node| node.range()) {
        while ends.pop_if(|open| *open <= start).is_some() {}
        ends.push(end);
        if ends.len() > DEEPEST {
            return Err(too_deep(name));
        }
    }
    Ok(document)
}

fn too_deep(name: &str) -> Error {
    Error::in_part(name, "its XML is nested too deeply")
}

/// About how many tags are ever open at once.
fn opened_tags(xml: &str) -> usize {
    let depths = xml.split('<').skip(1).scan(0usize, |depth, tag| {
        let is_leaf = tag.starts_with(['?', '!']) || tag.contains("/>");
        *depth = if tag.starts_with('/') { depth.saturating_sub(1) } else { *depth + usize::from(!is_leaf) };
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

/// Whether a namespace is of Word's own markup, and not another program's.
pub fn is_words_own(uri: &str) -> bool {
    const STARTS: [&str; 5] = [
        "http://schemas.openxmlformats.org/",
        "http://schemas.microsoft.com/",
        "urn:schemas-microsoft-com:",
        "http://www.w3.org/",
        "http://purl.org/dc/",
    ];
    STARTS.iter().any(|start| uri.starts_with(start))
}

/// The name of an element of Word's main namespace. Any other node has an empty one.
pub fn name<'a>(node: Node<'_, 'a>) -> &'a str {
    let tag = node.tag_name();
    if tag.namespace() == Some(W) { tag.name() } else { "" }
}

fn is(node: Node, wanted: &str) -> bool {
    node.tag_name().name() == wanted && node.tag_name().namespace() == Some(W)
}

pub fn elements<'a, 'x>(node: Node<'a, 'x>) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(Node::is_element)
}

pub fn children<'a, 'x>(node: Node<'a, 'x>, wanted: &'static str) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(move |&child| is(child, wanted))
}

pub fn child<'a, 'x>(node: Node<'a, 'x>, wanted: &'static str) -> Option<Node<'a, 'x>> {
    children(node, wanted).next()
}

/// The `w:val` of a child.
pub fn value<'a>(node: Node<'a, '_>, wanted: &'static str) -> Option<&'a str> {
    child(node, wanted)?.attribute("val")
}

pub fn number<T: std::str::FromStr>(node: Node, wanted: &'static str) -> Option<T> {
    value(node, wanted)?.trim().parse().ok()
}

/// Whether a switch such as `w:b` is on.
pub fn is_on(node: Node) -> bool {
    !matches!(node.attribute("val"), Some("0" | "false" | "off" | "none"))
}

/// An element's attributes with the space before them, and what stands between its tags.
pub fn tag_and_inside(node: Node) -> (Bytes, Bytes) {
    let (start, text) = (node.range().start, &node.document().input_text()[node.range()]);
    let mut quote = None;
    let closes = |byte: u8| {
        match quote {
            None if matches!(byte, b'"' | b'\'') => quote = Some(byte),
            Some(open) if open == byte => quote = None,
            _ => {}
        }
        quote.is_none() && byte == b'>'
    };
    let close = text.bytes().position(closes).expect("a parsed tag has an end");
    let named = text.find([' ', '\t', '\r', '\n', '/', '>']).unwrap_or(close);
    if close + 1 == text.len() {
        return ((start + named..start + close - 1).into(), (start + text.len()..start + text.len()).into());
    }
    ((start + named..start + close).into(), (start + close + 1..start + text.rfind('<').unwrap_or(0)).into())
}

pub fn inside(node: Node) -> Bytes {
    tag_and_inside(node).1
}

/// Whether XML can hold a character.
pub fn can_hold(c: char) -> bool {
    !matches!(c, '\0'..='\u{8}' | '\u{b}' | '\u{c}' | '\u{e}'..='\u{1f}' | '\u{fffe}' | '\u{ffff}')
}

/// Writes a character as text, or as part of an attribute's value.
pub fn push_escaped(out: &mut String, c: char) {
    match c {
        '&' => out.push_str("&amp;"),
        '<' => out.push_str("&lt;"),
        '>' => out.push_str("&gt;"),
        '"' => out.push_str("&quot;"),
        '\r' => out.push_str("&#13;"),
        _ => out.push(if can_hold(c) { c } else { char::REPLACEMENT_CHARACTER }),
    }
}

pub fn escaped(text: &str) -> String {
    let mut out = String::with_capacity(text.len());
    text.chars().for_each(|c| push_escaped(&mut out, c));
    out
}
