//! What never goes out of a story's XML, and where that names its relationships.

use roxmltree::Node;

use super::Edition;
use crate::map::Story;
use crate::xml::{self, Bytes, R, child};

/// The properties of a file that an export leaves out. A control that is bound to one would be emptied by Word.
pub const PRIVATE_PROPERTIES: [&str; 9] = [
    "creator",
    "lastModifiedBy",
    "Company",
    "Manager",
    "Template",
    "HyperlinkBase",
    "HLinks",
    "HeadingPairs",
    "TitlesOfParts",
];

/// Whether an element starts or ends a tracked move, or a tracked change to a control.
pub fn is_range_of_change(name: &str) -> bool {
    (name.starts_with("move") || name.starts_with("customXml")) && name.contains("Range")
}

fn is_marker(node: Node) -> bool {
    node.parent().is_some_and(|parent| matches!(xml::name(parent), "rPr" | "trPr" | "numPr"))
}

/// Goes through a whole story. Returns how many changes of format it accepts.
pub fn survey(root: Node, edition: Edition, story: &mut Story) -> usize {
    let mut accepted = 0;
    for node in root.descendants().filter(Node::is_element) {
        let links = node.attributes().filter(|it| it.namespace() == Some(R) || it.name() == "relid");
        story.links.extend(links.map(|link| Bytes::from(link.range_value())));
        let name = node.tag_name().name();
        let editor = node.attribute_node("ed").filter(|_| name == "permStart" && edition == Edition::Latest);
        story.cuts.extend(editor.map(|editor| Bytes::from(editor.range())));
        let cut = match name {
            "ins" | "del" | "moveFrom" | "moveTo" if is_marker(node) => node,
            "commentRangeStart" | "commentRangeEnd" => node,
            "commentReference" => {
                let is_alone = |run: &Node| xml::elements(*run).all(|it| it == node || xml::name(it) == "rPr");
                node.parent().filter(|&run| xml::name(run) == "r").filter(is_alone).unwrap_or(node)
            }
            "dataBinding" if is_bound_to_private(node) => node,
            _ if is_range_of_change(name) => node,
            "cellIns" | "cellDel" | "cellMerge" => {
                accepted += 1;
                node
            }
            _ if name.ends_with("Change") && !xml::name(node).is_empty() => {
                // Google Docs writes a change of the grid, by nobody, into every table.
                accepted += usize::from(node.has_attribute("author"));
                node
            }
            _ => continue,
        };
        story.cuts.push(Bytes::of(cut));
    }
    accepted
}

/// The cuts of a part that is only ever copied.
pub fn private_bytes(root: Node) -> Vec<Bytes> {
    let mut story = Story::default();
    survey(root, Edition::Latest, &mut story);
    accept_inside(root, &mut story);
    put_in_order(&mut story.cuts);
    story.cuts
}

fn is_bound_to_private(binding: Node) -> bool {
    let path = binding.attribute("xpath").unwrap_or_default();
    path.contains("roperties") && path.split([':', '[', '/']).any(|step| PRIVATE_PROPERTIES.contains(&step))
}

/// Whether accepting all changes removes an element of an object.
pub fn is_deleted(node: Node) -> bool {
    let has_marker = |props: Node| child(props, "del").or(child(props, "moveFrom")).is_some();
    match xml::name(node) {
        "del" | "moveFrom" => true,
        "tr" => child(node, "trPr").is_some_and(has_marker),
        "tbl" => child(node, "tr").is_some() && xml::children(node, "tr").all(is_deleted),
        "p" => {
            child(node, "pPr").and_then(|props| child(props, "rPr")).is_some_and(has_marker)
                && node.next_sibling_element().is_some_and(|next| xml::name(next) == "p")
                && xml::elements(node).all(|inner| matches!(xml::name(inner), "pPr" | "del" | "moveFrom"))
        }
        _ => false,
    }
}

/// Accepts the tracked changes inside an element that is only ever copied, and returns how many there are.
pub fn accept_inside(object: Node, story: &mut Story) -> usize {
    let before = story.cuts.len();
    let mut unwrapped = 0;
    for node in object.descendants() {
        if is_deleted(node) {
            story.cuts.push(Bytes::of(node));
        } else if matches!(xml::name(node), "ins" | "moveTo") {
            let (all, inside) = (Bytes::of(node), xml::inside(node));
            story.cuts.extend([Bytes::between(all.start, inside.start), Bytes::between(inside.end(), all.end())]);
            unwrapped += 1;
        }
    }
    story.cuts.len() - before - unwrapped
}

/// Sorts cuts, and drops those that lie inside others.
pub fn put_in_order(cuts: &mut Vec<Bytes>) {
    cuts.retain(|cut| !cut.is_empty());
    cuts.sort_by_key(|cut| (cut.start, std::cmp::Reverse(cut.len)));
    cuts.dedup_by(|next, last| next.start < last.end());
}
