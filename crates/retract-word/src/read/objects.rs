//! What an element that is not words is, and what it shows.

use std::borrow::Cow;

use roxmltree::Node;

use super::blocks::Reader;
use super::cuts::is_deleted;
use super::showing::Showing;
use super::{Edition, symbols};
use crate::map::{Atom, ObjectKind};
use crate::xml::{self, child};

/// The characters of a `w:t`. Word drops the spaces at its ends unless it is told to keep them.
pub fn text_of<'a>(node: Node<'a, '_>) -> Cow<'a, str> {
    let is_space = |c: char| matches!(c, ' ' | '\t' | '\n' | '\r');
    let mut pieces = node.children().filter(Node::is_text).filter_map(|piece| piece.text());
    let first = Cow::from(pieces.next().unwrap_or_default());
    let text = pieces.fold(first, |text, piece| text + piece);
    let keeps = || node.ancestors().find_map(|it| it.attribute((roxmltree::NS_XML_URI, "space"))) == Some("preserve");
    let trimmed = text.trim_matches(is_space);
    if trimmed.len() == text.len() || keeps() { text } else { trimmed.to_owned().into() }
}

/// The words inside an element as [stored maps](Edition::Stored) have them.
fn stored_words(node: Node) -> String {
    fn gather(node: Node, out: &mut String) {
        match node.tag_name().name() {
            "t" => out.push_str(&text_of(node)),
            "tab" if !node.has_attribute("pos") => out.push('\t'),
            "br" | "cr" => out.push('\n'),
            "noBreakHyphen" => out.push('\u{2011}'),
            "textpath" => out.push_str(node.attribute("string").unwrap_or_default()),
            "AlternateContent" => node.first_element_child().into_iter().for_each(|branch| gather(branch, out)),
            _ if is_deleted(node) => {}
            name => {
                xml::elements(node).for_each(|inner| gather(inner, out));
                out.extend((name == "p").then_some('\n'));
            }
        }
    }
    let mut out = String::new();
    gather(node, &mut out);
    out.truncate(out.trim_end_matches('\n').len());
    out
}

impl Reader {
    /// The words inside an element with its changes accepted, one paragraph a line.
    pub fn words(&self, node: Node) -> String {
        match self.edition {
            Edition::Latest => Showing { properties: &self.properties }.of(node),
            Edition::Stored => stored_words(node),
        }
    }

    pub fn describe(&self, node: Node) -> (ObjectKind, String) {
        let has = |names: &[&str]| node.descendants().any(|inner| names.contains(&inner.tag_name().name()));
        let kind = match node.tag_name().name() {
            "footnoteRef" | "endnoteRef" => ObjectKind::NoteNumber,
            "sym" if self.edition == Edition::Stored => {
                let shown = code_of(node).and_then(char::from_u32).map(symbols::bullet);
                return (ObjectKind::Symbol, shown.into_iter().collect());
            }
            "sym" => ObjectKind::Symbol,
            _ if has(&["txbxContent", "textpath"]) => ObjectKind::TextBox,
            _ if has(&["oMath"]) => ObjectKind::Equation,
            _ if has(&["drawing", "pict", "object"]) => ObjectKind::Image,
            _ if self.edition == Edition::Latest && has(&["symEx"]) => ObjectKind::Symbol,
            _ => ObjectKind::Other,
        };
        let shown = self.words(node);
        (kind, if kind == ObjectKind::Equation { self.apart(shown, self.next_atom()) } else { shown })
    }

    /// The 2 before a built half must not read 21/2.
    pub fn apart(&self, shown: String, at: Atom) -> String {
        let joins =
            shown.starts_with(char::is_numeric) && self.chars[..at as usize].last().is_some_and(|c| c.is_numeric());
        if joins && self.edition == Edition::Latest { format!(" {shown}") } else { shown }
    }
}

fn code_of(symbol: Node) -> Option<u32> {
    u32::from_str_radix(symbol.attribute("char")?, 16).ok()
}

pub fn symbol(node: Node) -> String {
    code_of(node).map(|code| symbols::shown(node.attribute("font").unwrap_or_default(), code)).unwrap_or_default()
}

/// What a form's check box or list shows. Such a field has no stored result.
pub fn form_value(data: Node, edition: Edition) -> Option<String> {
    if let Some(check) = child(data, "checkBox") {
        let is_checked = child(check, "checked").or(child(check, "default")).is_some_and(xml::is_on);
        return Some(if is_checked { "☒" } else { "☐" }.to_owned());
    }
    chosen_entry(child(data, "ddList")?, edition)?.attribute("val").map(str::to_owned)
}

pub fn chosen_entry<'a, 'x>(list: Node<'a, 'x>, edition: Edition) -> Option<Node<'a, 'x>> {
    let entry = |name| xml::children(list, "listEntry").nth(xml::number(list, name)?);
    match edition {
        Edition::Latest => entry("result").or(entry("default")).or(child(list, "listEntry")),
        Edition::Stored if xml::number::<usize>(list, "result").is_some() => entry("result"),
        Edition::Stored => child(list, "listEntry"),
    }
}
