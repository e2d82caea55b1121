//! The XML of one story while it is written. All that comes from the file passes through here.

use std::collections::BTreeSet;

use crate::Map;
use crate::package::LARGEST_PART;
use crate::xml::{self, Bytes, W};

pub struct Sheet<'a> {
    map: &'a Map,
    /// The file's XML of each story.
    sources: &'a [String],
    story: u32,
    /// The prefix of Word's namespace.
    pub w: &'a str,
    pub out: String,
    /// The relationships that have been named, each with the story that has it.
    pub links: BTreeSet<(u32, &'a str)>,
    /// The stories that something was copied from.
    lenders: BTreeSet<u32>,
}

/// What another story's relationship is called where it is borrowed.
pub fn borrowed_id(story: u32, id: &str) -> String {
    format!("moved{story}{id}")
}

impl<'a> Sheet<'a> {
    pub fn new(map: &'a Map, sources: &'a [String], story: u32) -> Self {
        let bound = &map.stories[story as usize].namespaces;
        let known = bound.iter().find(|(prefix, uri)| uri == W && !prefix.is_empty()).map(|(prefix, _)| &prefix[..]);
        let w = known.unwrap_or(if bound.iter().any(|(prefix, _)| prefix == "w") { "retract-w" } else { "w" });
        let out = String::with_capacity(sources[story as usize].len() * 9 / 8);
        Self { map, sources, story, w, out, links: BTreeSet::new(), lenders: BTreeSet::from([story]) }
    }

    pub fn is_own(&self, story: u32) -> bool {
        story == self.story
    }

    pub fn source(&self, story: u32, bytes: Bytes) -> &'a str {
        bytes.within(&self.sources[story as usize])
    }

    /// Such a part could not be read again, so nothing more is repeated in it.
    pub fn is_overfull(&self) -> bool {
        self.out.len() as u64 > LARGEST_PART
    }

    /// Writes markup of our own, in which `w:` is Word's prefix.
    pub fn put(&mut self, markup: &str) {
        match self.w {
            _ if self.is_overfull() => {}
            "w" => self.out.push_str(markup),
            w => self.out.push_str(&markup.replace("w:", &format!("{w}:"))),
        }
    }

    pub fn copy(&mut self, story: u32, bytes: Bytes) {
        if self.is_overfull() {
            return;
        }
        let (cuts, mut at) = (&self.map.stories[story as usize].cuts, bytes.start);
        let inside =
            cuts[cuts.partition_point(|cut| cut.start < at)..].iter().take_while(|cut| cut.end() <= bytes.end());
        for cut in inside {
            self.copy_whole(story, Bytes::between(at, cut.start));
            at = cut.end();
        }
        self.copy_whole(story, Bytes::between(at, bytes.end()));
    }

    pub fn copy_without(&mut self, story: u32, bytes: Bytes, holes: &mut [Bytes]) {
        holes.sort_unstable();
        let mut at = bytes.start;
        for hole in holes.iter().filter(|hole| !hole.is_empty() && (bytes.start..bytes.end()).contains(&hole.start)) {
            self.copy(story, Bytes::between(at, hole.start));
            at = hole.end();
        }
        self.copy(story, Bytes::between(at, bytes.end()));
    }

    fn copy_whole(&mut self, story: u32, bytes: Bytes) {
        let (links, mut at) = (&self.map.stories[story as usize].links, bytes.start);
        for &link in links[links.partition_point(|it| it.start < at)..].iter().take_while(|it| it.end() < bytes.end()) {
            let id = self.source(story, link);
            self.links.insert((story, id));
            if !self.is_own(story) && !id.is_empty() {
                self.out.push_str(self.source(story, Bytes::between(at, link.start)));
                self.out.push_str(&borrowed_id(story, id));
                at = link.end();
            }
        }
        if !self.is_own(story) {
            self.lenders.insert(story);
        }
        self.out.push_str(self.source(story, Bytes::between(at, bytes.end())));
    }

    /// Whether it has come out as the file had it.
    pub fn is_unchanged(&self) -> bool {
        self.out == self.sources[self.story as usize]
    }

    /// Declares at the root every prefix that may have left the element which declared it.
    pub fn bind_prefixes(&mut self) {
        let own = &self.map.stories[self.story as usize];
        let mut bound = BTreeSet::from_iter(own.namespaces.iter().map(|(prefix, _)| &prefix[..]));
        let lenders = self.lenders.iter().map(|&story| &self.map.stories[story as usize]);
        let wanted = lenders.flat_map(|story| story.namespaces.iter().chain(&story.inner_namespaces));
        let wanted = [(self.w, W)].into_iter().chain(wanted.map(|(prefix, uri)| (&prefix[..], &uri[..])));
        let declare = |(prefix, uri): (&str, &str)| {
            format!(" xmlns{}{prefix}=\"{}\"", if prefix.is_empty() { "" } else { ":" }, xml::escaped(uri))
        };
        let missing = String::from_iter(wanted.filter(|(prefix, _)| bound.insert(prefix)).map(declare));
        self.out.insert_str(own.root_end as usize, &missing);
    }
}
