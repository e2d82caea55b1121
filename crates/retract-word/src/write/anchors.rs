//! Where bookmarks and the ends of comments go.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::redline::{NEW, OLD, Versions};
use crate::Thread;
use crate::layout::{Layout, Place};
use crate::map::{Part, Site};
use crate::xml::Bytes;

#[derive(Clone, Debug)]
pub enum Anchor {
    /// A bookmark's start or end, or an element that is only preserved.
    Pin {
        story: u32,
        xml: Bytes,
        site: Site,
        is_end: bool,
    },
    /// The start or the end of the second copy of a bookmark.
    Alias {
        bookmark: u32,
        is_end: bool,
    },
    /// For the comments with these IDs.
    CommentStart(Range<usize>),
    CommentEnd(Range<usize>),
}

#[derive(Default)]
pub struct Anchors<'a> {
    /// For each side, by the token that they stand before.
    pub before: [BTreeMap<usize, Vec<Anchor>>; 2],
    /// By the file's paragraph, those inside it that stand elsewhere now or nowhere.
    pub left: FxHashMap<usize, Vec<Bytes>>,
    /// Those that have a place. Their comments are numbered from 0 on.
    pub threads: Vec<&'a Thread>,
    /// In order, the bookmarks that have a second copy in the base.
    pub doubled: Vec<u32>,
}

impl<'a> Anchors<'a> {
    pub fn new(versions: Versions, threads: &'a [Thread], doubled: Vec<u32>) -> Self {
        let (now, mut anchors, mut pins) = (versions.0[NEW], Self::default(), Vec::new());
        for bookmark in &now.map.bookmarks {
            let found = [NEW, OLD].into_iter().find_map(|side| Some((side, versions.0[side].locate(bookmark)?)));
            for (which, pin) in [Some(bookmark.start), bookmark.end].into_iter().flatten().enumerate() {
                let home = now.map.paragraph_index(pin.atom);
                let found = found.map(|(side, places)| (side, places[which]));
                let is_at_home = found.is_some_and(|(side, Place { token, site })| {
                    let line = versions.0[side].line_of(token);
                    line.is_intact && line.paragraph == home && site == pin.site
                });
                if pin.site == Site::Inside && !is_at_home {
                    anchors.left.entry(home).or_default().push(pin.xml);
                }
                pins.extend(found.map(|(side, place)| ((bookmark.story, pin.xml), side, place, which == 1)));
            }
        }
        pins.sort_by_key(|(source, ..)| *source);
        for ((story, xml), side, Place { token, site }, is_end) in pins {
            anchors.before[side].entry(token).or_default().push(Anchor::Pin { story, xml, site, is_end });
        }
        for &bookmark in &doubled {
            for (place, is_end) in
                versions.0[OLD].locate(&now.map.bookmarks[bookmark as usize]).into_iter().flatten().zip([false, true])
            {
                anchors.before[OLD].entry(place.token).or_default().push(Anchor::Alias { bookmark, is_end });
            }
        }
        anchors.doubled = doubled;
        let mut ids = 0..0;
        for (thread, tokens) in threads.iter().filter_map(|thread| Some((thread, commented(now, &thread.range)?))) {
            ids = ids.end..ids.end + thread.comments.len();
            anchors.before[NEW].entry(tokens.start).or_default().push(Anchor::CommentStart(ids.clone()));
            anchors.before[NEW].entry(tokens.end).or_default().push(Anchor::CommentEnd(ids.clone()));
            anchors.threads.push(thread);
        }
        anchors
    }

    pub fn among(&self, side: usize, tokens: Range<usize>) -> impl Iterator<Item = &Anchor> + Clone {
        self.before[side].range(tokens).flat_map(|(_, anchors)| anchors)
    }
}

/// The tokens before which a comment starts and ends. Word allows none in a header or a footer, so those go to the start
/// of the body.
fn commented(layout: &Layout, chars: &Range<u32>) -> Option<Range<usize>> {
    let start = layout.token_at(chars.start).min(layout.tokens.len().checked_sub(1)?);
    let flow = &layout.flows[layout.flow_index(layout.line_index(start))?];
    if matches!(layout.map.stories[layout.map.frame(flow.frame).story as usize].part, Part::Header | Part::Footer) {
        return (!layout.flows[0].lines.is_empty()).then_some(0..0);
    }
    let end = layout.token_at(chars.end).clamp(start, layout.tokens_of(&flow.lines).end);
    Some(start..end - usize::from(end > start && layout.tokens[end - 1].is_mark()))
}
