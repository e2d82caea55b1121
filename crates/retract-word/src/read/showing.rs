//! What Word shows for an element that is kept whole: a box, an equation, a guide to pronunciation, one of several alternatives.

use roxmltree::Node;

use super::cuts::is_deleted;
use super::objects::{form_value, symbol, text_of};
use super::properties::Properties;
use super::{Edition, math, resultless, symbols};
use crate::xml::{self, child};

pub struct Showing<'a> {
    pub properties: &'a Properties,
}

#[derive(Default)]
struct Gathered {
    text: String,
    fields: Vec<Field>,
}

struct Field {
    start: usize,
    code: String,
    has_result: bool,
    form_value: Option<String>,
}

/// The branch of an `mc:AlternateContent` that Word takes: the first that needs only what it knows.
pub fn branch<'a, 'x>(node: Node<'a, 'x>) -> Option<Node<'a, 'x>> {
    xml::elements(node).find(|branch| {
        let mut needs = branch.attribute("Requires").unwrap_or_default().split_whitespace();
        needs.all(|prefix| branch.lookup_namespace_uri(Some(prefix)).is_some_and(xml::is_words_own))
    })
}

impl Showing<'_> {
    /// With its changes accepted, one paragraph a line.
    pub fn of(&self, node: Node) -> String {
        let mut all = Gathered::default();
        self.gather(node, &mut all);
        all.text.truncate(all.text.trim_end_matches('\n').len());
        all.text
    }

    pub(super) fn inside(&self, node: Node) -> String {
        let mut all = Gathered::default();
        xml::elements(node).for_each(|inner| self.gather(inner, &mut all));
        all.text
    }

    fn gather(&self, node: Node, all: &mut Gathered) {
        let out = &mut all.text;
        match node.tag_name().name() {
            _ if is_deleted(node) => {}
            // In a diagram it is also the name of what holds paragraphs.
            "t" if node.first_element_child().is_none() => {
                match node.parent().and_then(|run| self.properties.symbol_font(run)) {
                    Some(font) => out.extend(text_of(node).chars().map(|c| symbols::shown(font, c.into()))),
                    None => out.push_str(&text_of(node)),
                }
            }
            _ if math::is_math(node) => out.push_str(&self.math(node)),
            "tab" | "ptab" if !node.has_attribute("pos") => out.push('\t'),
            "br" | "cr" => out.push('\n'),
            "noBreakHyphen" => out.push('\u{2011}'),
            "sym" | "symEx" => out.push_str(&symbol(node)),
            "pgNum" => out.push_str("[page]"),
            "dayShort" | "dayLong" => out.push_str("[day]"),
            "monthShort" | "monthLong" => out.push_str("[month]"),
            "yearShort" | "yearLong" => out.push_str("[year]"),
            "contentPart" if !xml::name(node).is_empty() => out.push_str("[ink]"),
            "textpath" => out.push_str(node.attribute("string").unwrap_or_default()),
            "ruby" => {
                let [base, guide] =
                    ["rubyBase", "rt"].map(|it| child(node, it).map(|it| self.of(it)).unwrap_or_default());
                out.push_str(&resultless::guided(&base, &guide));
            }
            "AlternateContent" => branch(node).into_iter().for_each(|branch| self.gather(branch, all)),
            "fldSimple" => {
                let (code, stored) = (node.attribute("instr").unwrap_or_default(), self.inside(node));
                out.push_str(&resultless::shown(code, &stored).unwrap_or(stored));
            }
            "instrText" => all.fields.last_mut().into_iter().for_each(|field| field.code.extend(node.text())),
            "fldChar" => all.field_sign(node),
            name => {
                xml::elements(node).for_each(|inner| self.gather(inner, all));
                all.text.extend((name == "p").then_some('\n'));
            }
        }
    }
}

impl Gathered {
    fn field_sign(&mut self, node: Node) {
        let kind = node.attribute("fldCharType");
        if kind == Some("begin") {
            let form_value = child(node, "ffData").and_then(|data| form_value(data, Edition::Latest));
            return self.fields.push(Field {
                start: self.text.len(),
                code: String::new(),
                has_result: false,
                form_value,
            });
        }
        let Some(mut field) = self.fields.pop() else { return };
        // What the fields within its code show is a part of that.
        if !std::mem::replace(&mut field.has_result, true) {
            field.code.extend(self.text.drain(field.start..));
        }
        if kind == Some("separate") {
            self.fields.push(field);
        } else if let Some(own) = field.form_value.or_else(|| resultless::shown(&field.code, &self.text[field.start..]))
        {
            self.text.replace_range(field.start.., &own);
        }
    }
}
