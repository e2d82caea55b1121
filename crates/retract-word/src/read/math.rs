//! An equation on one line, much as it is typed in Word. Its brackets and operators are attributes (ISO 29500-1, 22.1).

use roxmltree::Node;

use super::cuts::is_deleted;
use super::showing::Showing;
use crate::xml;

const M: &str = "http://schemas.openxmlformats.org/officeDocument/2006/math";

pub fn is_math(node: Node) -> bool {
    node.tag_name().namespace() == Some(M)
}

fn parts<'a, 'x>(node: Node<'a, 'x>, name: &str) -> impl Iterator<Item = Node<'a, 'x>> {
    xml::elements(node).filter(move |it| it.tag_name().name() == name)
}

/// One of an element's properties. It is empty if it has no value.
fn said<'a>(node: Node<'a, '_>, name: &str) -> Option<&'a str> {
    let props = xml::elements(node).find(|it| it.tag_name().name().ends_with("Pr"))?;
    parts(props, name).next().map(|it| it.attribute("val").unwrap_or_default())
}

fn switch(node: Node, name: &str) -> Option<bool> {
    said(node, name).map(|value| !matches!(value, "0" | "false" | "off"))
}

/// In brackets unless it is one number or name.
pub fn grouped(inner: String) -> String {
    if inner.chars().all(char::is_alphanumeric) { inner } else { format!("({inner})") }
}

impl Showing<'_> {
    pub(super) fn math(&self, node: Node) -> String {
        let each = |name| parts(node, name).map(|it| self.math(it));
        let part = |name| each(name).collect::<String>();
        let script = |sign: &str, name: &'static str| match part(name) {
            own if own.is_empty() || switch(node, &format!("{name}Hide")) == Some(true) => String::new(),
            own => format!("{sign}{}", grouped(own)),
        };
        let scripts = || script("_", "sub") + &script("^", "sup");
        let base = || {
            let is_built = |it: Node| matches!(it.tag_name().name(), "f" | "rad" | "nary" | "sSup" | "m" | "eqArr");
            if parts(node, "e").flat_map(xml::elements).any(is_built) { grouped(part("e")) } else { part("e") }
        };
        let applied = |name: String, to: String| if to.starts_with('(') { name + &to } else { name + " " + &to };
        let sign = |name, usual| said(node, name).unwrap_or(usual);
        match node.tag_name().name() {
            "r" => self.inside(node),
            "oMathPara" => Vec::from_iter(each("oMath")).join("\n"),
            "d" => [sign("begChr", "("), &Vec::from_iter(each("e")).join(sign("sepChr", "|")), sign("endChr", ")")]
                .concat(),
            "f" => grouped(part("num")) + if sign("type", "") == "noBar" { "¦" } else { "/" } + &grouped(part("den")),
            "rad" => match part("deg") {
                degree if degree.is_empty() || switch(node, "degHide") == Some(true) => {
                    format!("√{}", grouped(part("e")))
                }
                degree => format!("√[{degree}]{}", grouped(part("e"))),
            },
            "sSub" | "sSup" | "sSubSup" => base() + &scripts(),
            "sPre" => scripts() + " " + &base(),
            "limLow" => base() + &script("_", "lim"),
            "limUpp" => base() + &script("^", "lim"),
            "nary" => [sign("chr", "∫"), &scripts(), " ", &part("e")].concat(),
            "func" => applied(part("fName"), part("e")),
            "acc" => match part("e") {
                letter if letter.chars().count() == 1 => letter + sign("chr", "\u{302}"),
                inner => format!("({inner}){}", sign("chr", "\u{302}")),
            },
            "bar" => format!("{}({})", if sign("pos", "bot") == "top" { "‾" } else { "▁" }, part("e")),
            "groupChr" => format!("{}({})", sign("chr", "⏟"), part("e")),
            "borderBox" => {
                let strikes = ["strikeH", "strikeV", "strikeBLTR", "strikeTLBR"].map(|it| switch(node, it));
                if strikes.contains(&Some(true)) { format!("[struck: {}]", part("e")) } else { part("e") }
            }
            "phant" if switch(node, "show") == Some(false) => String::new(),
            "m" => Vec::from_iter(each("mr")).join("; "),
            "mr" => Vec::from_iter(each("e")).join(" & "),
            "eqArr" => Vec::from_iter(each("e")).join("; "),
            _ => self.row(node),
        }
    }

    /// A space parts what is built from its neighbours, so that 2 and a half do not read 21/2.
    fn row(&self, node: Node) -> String {
        let (mut out, mut follows_built) = (String::new(), false);
        let is_inserted = |it: Node| matches!(xml::name(it), "ins" | "moveTo");
        let items = xml::elements(node)
            .flat_map(|it| if is_inserted(it) { Vec::from_iter(xml::elements(it)) } else { vec![it] });
        for item in items.filter(|&it| !is_deleted(it) && !it.tag_name().name().ends_with("Pr")) {
            let (own, is_built) = (self.of(item), is_math(item) && !matches!(item.tag_name().name(), "r" | "d"));
            if own.is_empty() {
                continue;
            }
            // On one line, P ÷ a/b would divide by b too.
            let is_divisor = item.tag_name().name() == "f" && out.trim_end().ends_with(['÷', '/', '∕', '^']);
            let own = if is_divisor { grouped(own) } else { own };
            let is_term = |c: char| c.is_alphanumeric() || "_^.".contains(c);
            if (is_built || follows_built) && out.ends_with(is_term) && own.starts_with(|c| c != '.' && is_term(c)) {
                out.push(' ');
            }
            out += &own;
            follows_built = is_built;
        }
        out
    }
}
