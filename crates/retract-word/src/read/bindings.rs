//! A content control can be bound to data in another part, from which Word fills it when it opens the file. Whoever changes
//! only that data changes what Word shows, and not what the text says.

use roxmltree::Node;
use rustc_hash::FxHashMap;

use crate::package::{Package, Relationship};
use crate::xml;

/// The stores of the file's own properties, by the kind of their relationship.
const PROPERTIES: [(&str, &str); 2] = [
    ("core-properties", "{6C3C8BC8-F283-45AE-878A-BAB7291924A1}"),
    ("extended-properties", "{6668398D-A668-4E3E-A5EB-62B293D839F1}"),
];
/// More different ones would not be read.
const MOST_BINDINGS: usize = 1_000;

/// A control for which Word shows another value than the text has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BoundValue {
    pub in_text: String,
    pub in_word: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Binding {
    store: String,
    path: String,
    words: String,
    /// The other spellings of its value in a store.
    stored_as: Vec<String>,
    /// For a list, each item's value and words.
    items: Vec<[String; 2]>,
}

#[derive(Default)]
pub struct Bindings(std::collections::BTreeSet<Binding>);

fn named<'a, 'x>(node: Node<'a, 'x>, name: &str) -> Option<Node<'a, 'x>> {
    xml::elements(node).find(|it| it.tag_name().name() == name)
}

fn attribute<'a>(node: Node<'a, '_>, name: &str) -> Option<&'a str> {
    node.attributes().find(|it| it.name() == name).map(|it| it.value())
}

/// The value at a path of the form that Word writes: `/ns0:deal[1]/ns0:fee[1]`, or with `/@currency` behind that.
fn value_at(root: Node, path: &str) -> Option<String> {
    let mut node = root.parent()?;
    for step in path.strip_prefix('/')?.split('/') {
        let (name, index) = step.strip_suffix(']').and_then(|it| it.split_once('[')).unwrap_or((step, "1"));
        let own = name.rsplit([':', '@']).next()?;
        if name.starts_with('@') {
            return attribute(node, own).map(str::to_owned);
        }
        let index = index.parse::<usize>().ok()?.checked_sub(1)?;
        node = xml::elements(node).filter(|it| it.tag_name().name() == own).nth(index)?;
    }
    Some(node.descendants().filter(Node::is_text).filter_map(|it| it.text()).collect())
}

impl Binding {
    /// Those of pictures and of repeated sections have no words in their store.
    fn of(binding: Node) -> Option<Self> {
        let props = binding.parent()?;
        if ["picture", "repeatingSection"].iter().any(|kind| named(props, kind).is_some()) {
            return None;
        }
        let words = named(props.parent()?, "sdtContent")?.descendants().filter(|it| xml::name(*it) == "t");
        let words = words.filter(|it| it.ancestors().all(|it| xml::name(it) != "moveFrom")).filter_map(|it| it.text());
        let mut stored_as = Vec::from_iter(named(props, "showingPlcHdr").filter(|&it| xml::is_on(it)).map(|_| ""));
        stored_as.extend(named(props, "date").and_then(|it| attribute(it, "fullDate")?.get(..10)));
        if let Some(tick) = named(props, "checkbox") {
            let is_ticked = matches!(named(tick, "checked").and_then(|it| attribute(it, "val")), Some("1" | "true"));
            stored_as.extend(if is_ticked { ["1", "true"] } else { ["0", "false"] });
        }
        let items = props.descendants().filter(|it| xml::name(*it) == "listItem");
        let item = |it| Some([attribute(it, "value")?.to_owned(), attribute(it, "displayText")?.to_owned()]);
        Some(Self {
            store: attribute(binding, "storeItemID").unwrap_or_default().to_ascii_uppercase(),
            path: attribute(binding, "xpath")?.to_owned(),
            words: words.collect(),
            stored_as: stored_as.into_iter().map(str::to_owned).collect(),
            items: items.filter_map(item).collect(),
        })
    }

    fn differing(&self, store: Node) -> Option<BoundValue> {
        let mut stored = value_at(store, &self.path)?;
        // Formatted text is stored as a whole package.
        if let Some(rich) = stored.contains("pkg:package").then(|| xml::parse("", &stored).ok()).flatten() {
            let body = rich.descendants().find(|it| xml::name(*it) == "body")?;
            stored = body.descendants().filter(|it| xml::name(*it) == "t").filter_map(|it| it.text()).collect();
        }
        let day = stored.split_once('T').map(|it| it.0).filter(|day| day.len() == 10);
        let shown = self.items.iter().find(|it| it[0] == stored).map_or(&stored, |it| &it[1]);
        let bare =
            |words: &str| words.replace(|c: char| c.is_whitespace() || c == '\u{ad}', "").replace('\u{2011}', "-");
        let is_same =
            bare(shown) == bare(&self.words) || self.stored_as.iter().any(|it| it == day.unwrap_or(stored.trim()));
        (!is_same).then(|| BoundValue { in_text: format!("{:.200}", self.words), in_word: format!("{shown:.200}") })
    }
}

impl Bindings {
    pub fn note(&mut self, story: Node) {
        let all = story.descendants().filter(|it| it.tag_name().name() == "dataBinding");
        let shown = all.filter(|it| !it.ancestors().any(super::cuts::is_deleted));
        for binding in shown.take(MOST_BINDINGS * 10).filter_map(Binding::of) {
            self.0.extend((self.0.len() < MOST_BINDINGS).then_some(binding));
        }
    }

    /// `links` are those of the package and of its main part. Word leaves a control alone if its store cannot be read.
    pub fn differing<'a>(&self, package: &Package, links: impl Iterator<Item = &'a Relationship>) -> Vec<BoundValue> {
        let text = |name: &str| package.text(name).ok().flatten();
        let id = |link: &Relationship| match PROPERTIES.iter().find(|(kind, _)| *kind == link.kind) {
            Some((_, id)) => Some((*id).to_owned()),
            None if link.kind == "customXml" => {
                let own = package.relationships(&link.target).ok()?.into_iter().find(|it| it.kind == "customXmlProps");
                let id = |props: String| {
                    Some(attribute(xml::parse("", &props).ok()?.root_element(), "itemID")?.to_ascii_uppercase())
                };
                Some(own.and_then(|it| id(text(&it.target)?)).unwrap_or_default())
            }
            None => None,
        };
        let links = FxHashMap::from_iter(links.filter(|_| !self.0.is_empty()).map(|it| (package.find(&it.target), it)));
        let stores = Vec::from_iter(links.into_values().filter_map(|link| Some((id(link)?, &link.target))));
        // Word tries every store for a control that names none of them.
        let is_loose = Vec::from_iter(self.0.iter().map(|own| stores.iter().all(|it| it.0 != own.store)));
        let mut found = Vec::new();
        for (id, name) in &stores {
            let mut own =
                self.0.iter().zip(&is_loose).filter(|(it, is_loose)| **is_loose || it.store == *id).peekable();
            let Some(text) = own.peek().and_then(|_| text(name)) else { continue };
            let Ok(store) = xml::parse(name, &text) else { continue };
            found.extend(own.filter_map(|(it, _)| it.differing(store.root_element())));
        }
        found.sort();
        found.dedup();
        found
    }
}
