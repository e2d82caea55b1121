//! What links, controls and objects hold that no view shows.

use roxmltree::Node;

use super::blocks::Reader;
use super::{cuts, objects};
use crate::codes;
use crate::details::{Inside, digest, essence};
use crate::map::{Atom, FrameIx, FrameKind, HIDDEN, ILLEGIBLE, STRUCK};
use crate::package::Relationship;
use crate::xml::{self, R, child};

/// Fewer letters are in many an address by chance, and more are in none.
const ECHO_CHARS: std::ops::RangeInclusive<usize> = 3..=2_000;
const EMU_PER_POINT: f32 = 12_700.0;

fn size(node: Node) -> Option<[f32; 2]> {
    let emu = |name| Some(node.attribute(name)?.parse::<f32>().ok()? / EMU_PER_POINT);
    let points = |name: &str| {
        let rules = node.attribute("style")?.split(';');
        rules.filter_map(|rule| rule.trim().strip_prefix(name)?.strip_suffix("pt")).next()?.parse().ok()
    };
    let (width, height) = emu("cx").zip(emu("cy")).or_else(|| points("width:").zip(points("height:")))?;
    Some([width, height])
}

/// What goes out unseen with an object that has this relationship.
pub fn carried(link: &Relationship) -> Option<String> {
    match &link.kind[..] {
        "hyperlink" => None,
        _ if link.is_external => Some(format!("{:.200}", link.target)),
        "oleObject" | "package" => Some("[all of an embedded file]".to_owned()),
        _ => None,
    }
}

impl Reader {
    /// Notes which words of a wrapper that has just been read are in its `address` too, or in the properties of its `node`.
    pub fn note_echoes(&mut self, frame: FrameIx, address: &str, node: Option<Node>) {
        let own = self.map.frame(frame);
        if own.atoms.len() > *ECHO_CHARS.end() || matches!(&own.kind, FrameKind::Control(it) if it.filled.is_some()) {
            return;
        }
        let props = node.into_iter().flat_map(|node| child(node, "sdtPr")).flat_map(|props| props.descendants());
        let is_label = |name: &str| matches!(name, "tooltip" | "val" | "lastValue" | "displayText" | "value");
        let labels = node.into_iter().chain(props).flat_map(|it| it.attributes()).filter(|it| is_label(it.name()));
        let address = percent_encoding::percent_decode_str(address).take(*ECHO_CHARS.end());
        let address = String::from_utf8_lossy(&Vec::from_iter(address)).into_owned();
        let all = essence(labels.flat_map(|it| it.value().chars()).chain(address.chars()));
        // A path is often made of common words, so only the host and the mailbox are searched for single ones.
        let host = address.split_once(':').and_then(|(_, rest)| rest.trim_start_matches('/').split('/').next());
        let host = essence(host.unwrap_or_default().chars());
        let is_tag = node.is_some_and(|node| matches!(xml::name(node), "smartTag" | "customXml"));
        let text = |is_first: bool| {
            let shows = |&atom: &Atom| {
                let track = self.tracks[self.map.span_index(atom)];
                if is_first { track.inserted } else { track.deleted }.is_none()
            };
            String::from_iter(own.atoms.clone().filter(shows).map(|atom| self.chars[atom as usize]))
        };
        let echoes = |text: String| {
            let whole = Some(essence(text.chars())).filter(|it| is_tag || all.contains(it));
            let words = text.split(|c: char| !c.is_alphanumeric()).map(|word| essence(word.chars()));
            let words = words.filter(|word| word.len() > *ECHO_CHARS.start() && host.contains(word));
            Vec::from_iter(whole.into_iter().chain(words).filter(|it| ECHO_CHARS.contains(&it.len())))
        };
        let found = [false, true].into_iter().map(|is_first| echoes(text(is_first))).find(|found| !found.is_empty());
        self.properties.details.echoes.extend(found.map(|found| (frame, found)));
    }

    /// That of a paragraph's or a run's properties, with all that they inherit.
    fn digest_of(&self, owner: Node, name: &'static str, style: Option<u32>) -> u64 {
        let (details, story) = (&self.properties.details, self.map.stories.len() as u32 - 1);
        let own = child(owner, name).and_then(|props| details.of_props(story, xml::inside(props)));
        let styles = style.and_then(|it| details.styles.get(it as usize)).into_iter().chain(details.styles.last());
        digest(details.resolved(own.into_iter().chain(styles.map(|layers| layers[usize::from(name == "rPr")]))))
    }

    /// Notes what the object that is about to be added is made of.
    pub fn note_inside(&mut self, object: Node) {
        let (mut links, mut shape, mut unseen, mut hidden) =
            (Vec::<u64>::new(), Vec::new(), String::new(), String::new());
        let (mut looks, mut skipped_to) = (Vec::new(), 0);
        for node in object.descendants().filter(Node::is_element) {
            let name = node.tag_name().name();
            if name == "Fallback" || cuts::is_deleted(node) {
                skipped_to = skipped_to.max(node.range().end);
            }
            if node.range().start < skipped_to {
                continue;
            }
            for link in node.attributes().filter(|it| it.namespace() == Some(R)) {
                links.extend(self.linked.get(link.value()));
                hidden.extend(self.carried.get(link.value()).filter(|_| hidden.is_empty()).cloned());
            }
            hidden.extend(node.attribute("instr").filter(|code| codes::says_more(code)));
            match name {
                "r" if !xml::name(node).is_empty() => {
                    let paragraph = node.ancestors().find(|&it| xml::name(it) == "p").unwrap_or(node);
                    let look = self.styles.paragraph(paragraph);
                    let format = self.styles.run(child(node, "rPr")).over(look.format);
                    if child(node, "t").is_some_and(|words| !objects::text_of(words).trim().is_empty()) {
                        looks.push((
                            format,
                            look.indent,
                            [(paragraph, "pPr"), (node, "rPr")]
                                .map(|(owner, name)| self.digest_of(owner, name, look.style)),
                        ));
                    }
                    let words = || xml::children(node, "t").map(objects::text_of);
                    unseen.extend(words().filter(|_| format & (HIDDEN | ILLEGIBLE | STRUCK) != 0));
                    hidden.extend(words().filter(|_| format & HIDDEN != 0));
                }
                "r" if self.styles.run(child(node, "rPr")).on & (HIDDEN | ILLEGIBLE | STRUCK) != 0 => {
                    unseen += &self.words(node)
                }
                "srcRect" => {
                    let is_cut = |it: &roxmltree::Attribute| it.value().parse::<i32>().is_ok_and(|parts| parts > 1_000);
                    shape.extend(node.attributes().filter(is_cut).map(|side| side.name().to_owned()));
                }
                _ => {}
            }
        }
        looks.dedup();
        hidden.extend(codes::within(object).into_iter().map(|(code, _)| code).filter(|code| codes::says_more(code)));
        let (atom, digest) = (self.next_atom(), digest((links, shape, looks, essence(unseen.chars()))));
        let details = &mut self.properties.details;
        details.objects.insert(atom, Inside { digest, size: object.descendants().find_map(size) });
        details.hidden.extend((!hidden.trim().is_empty()).then_some((atom, hidden)));
    }
}
