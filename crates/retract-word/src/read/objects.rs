//! What an element that is not words is, and what it shows.

use std::borrow::Cow;

use roxmltree::Node;

use super::cuts::is_deleted;
use super::{Edition, symbols};
use crate::map::ObjectKind;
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

/// The words inside an element with its changes accepted, one paragraph a line.
pub fn words(node: Node, edition: Edition) -> String {
    fn gather(node: Node, edition: Edition, out: &mut String) {
        match node.tag_name().name() {
            "t" => out.push_str(&text_of(node)),
            "tab" if !node.has_attribute("pos") => out.push('\t'),
            "br" | "cr" => out.push('\n'),
            "noBreakHyphen" => out.push('\u{2011}'),
            "sym" if edition == Edition::Latest => out.push_str(&symbol(node)),
            // Without these signs, a half and one squared would both read 12.
            name @ ("num" | "den" | "sup" | "sub" | "rad" | "d") if edition == Edition::Latest => {
                let mut inner = String::new();
                xml::elements(node).for_each(|it| gather(it, edition, &mut inner));
                let signs = [("den", "/"), ("sup", "^"), ("sub", "_"), ("rad", "√")];
                out.extend(signs.iter().filter(|it| it.0 == name && !inner.is_empty()).map(|it| it.1));
                let is_simple = name != "d" && inner.chars().all(char::is_alphanumeric);
                out.push_str(&if is_simple { inner } else { format!("({inner})") });
            }
            "textpath" => out.push_str(node.attribute("string").unwrap_or_default()),
            // Each branch holds the same, for another reader.
            "AlternateContent" => {
                node.first_element_child().into_iter().for_each(|branch| gather(branch, edition, out))
            }
            _ if is_deleted(node) => {}
            name => {
                xml::elements(node).for_each(|inner| gather(inner, edition, out));
                out.extend((name == "p").then_some('\n'));
            }
        }
    }
    let mut out = String::new();
    gather(node, edition, &mut out);
    out.truncate(out.trim_end_matches('\n').len());
    out
}

pub fn describe(node: Node, edition: Edition) -> (ObjectKind, String) {
    let has = |names: &[&str]| node.descendants().any(|inner| names.contains(&inner.tag_name().name()));
    match node.tag_name().name() {
        "footnoteRef" | "endnoteRef" => (ObjectKind::NoteNumber, String::new()),
        "sym" if edition == Edition::Stored => {
            (ObjectKind::Symbol, code_of(node).and_then(char::from_u32).map(symbols::bullet).into_iter().collect())
        }
        "sym" => (ObjectKind::Symbol, symbol(node)),
        _ if has(&["txbxContent", "textpath"]) => (ObjectKind::TextBox, words(node, edition)),
        _ if has(&["oMath"]) => (ObjectKind::Equation, words(node, edition)),
        _ if has(&["drawing", "pict", "object"]) => (ObjectKind::Image, words(node, edition)),
        _ => (ObjectKind::Other, words(node, edition)),
    }
}

fn code_of(symbol: Node) -> Option<u32> {
    u32::from_str_radix(symbol.attribute("char")?, 16).ok()
}

fn symbol(node: Node) -> String {
    code_of(node).map(|code| symbols::shown(node.attribute("font").unwrap_or_default(), code)).unwrap_or_default()
}

/// What a form's check box or list shows. Such a field has no stored result.
pub fn form_value(data: Node) -> Option<String> {
    if let Some(check) = child(data, "checkBox") {
        let is_checked = child(check, "checked").or(child(check, "default")).is_some_and(xml::is_on);
        return Some(if is_checked { "☒" } else { "☐" }.to_owned());
    }
    chosen_entry(child(data, "ddList")?)?.attribute("val").map(str::to_owned)
}

pub fn chosen_entry<'a, 'x>(list: Node<'a, 'x>) -> Option<Node<'a, 'x>> {
    xml::children(list, "listEntry").nth(xml::number(list, "result").unwrap_or(0))
}
