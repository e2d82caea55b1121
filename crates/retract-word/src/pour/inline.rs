//! The words of one line of Markdown, without its marks.

use std::ops::Range;

use pulldown_cmark::{Event, LinkType, Options, Parser, Tag, TagEnd};

use super::blocks::{Glyph, Marks, Poured};
use super::{literal, tags};
use crate::map::{BOLD, ITALIC, STRUCK, UNDERLINE};
use crate::{Dialect, LINE_BREAK};

pub const RAISED: u8 = 32;
pub const LOWERED: u8 = 64;
pub const CODE: u8 = 128;

/// Put before a line, this keeps the parser from reading a typed number as a list.
const LEAD: &str = ". ";

impl Poured<'_> {
    pub fn inline(&mut self, bytes: Range<usize>, base_format: u8) {
        let mut line = literal::masked(&self.text[bytes.clone()], |by| self.dialect_at(bytes.start + by));
        for note in self.notes_in(&bytes) {
            line[note.start.max(bytes.start) - bytes.start..note.end.min(bytes.end) - bytes.start].fill(literal::MASK);
        }
        let (line, mut tagged) = (LEAD.to_owned() + str::from_utf8(&line).expect("whole characters are masked"), 0);
        // For each pair of marks that is open: its bytes, its first glyph, and how what is inside looks.
        let mut open = vec![(0..0, 0, base_format, None)];
        let mut done = bytes.start;
        for (event, range) in Parser::new_ext(&line, Options::ENABLE_STRIKETHROUGH).into_offset_iter() {
            let own = bytes.start + range.start.saturating_sub(LEAD.len())
                ..bytes.start + range.end.saturating_sub(LEAD.len());
            let (.., format, link) = open[open.len() - 1];
            let (first, is_latest) = (self.glyphs.len(), self.dialect_at(own.start) == Dialect::Markdown);
            // As in `Ada <ada@example.com>` and `<date:dd.mm>`. Only around a web address are they marks.
            let keeps_brackets = is_latest
                && matches!(event, Event::Start(Tag::Link { .. }) | Event::End(TagEnd::Link))
                && self.text[own.clone()].strip_prefix('<').is_some_and(|rest| !rest.starts_with("http"));
            match event {
                Event::Start(Tag::Paragraph) | Event::End(TagEnd::Paragraph) => {}
                // One tilde means "about".
                Event::Start(Tag::Strikethrough) if !self.text[own.clone()].starts_with("~~") => {
                    self.verbatim(own.start..own.start + 1, format | tagged, link)
                }
                Event::End(TagEnd::Strikethrough) if !self.text[own.clone()].starts_with("~~") => {
                    self.verbatim(own.end - 1..own.end, format | tagged, link)
                }
                Event::End(_) if keeps_brackets => {
                    open.pop();
                    self.verbatim(own.end - 1..own.end, format | tagged, open[open.len() - 1].3)
                }
                Event::Start(tag) => {
                    if keeps_brackets {
                        self.verbatim(own.start..own.start + 1, format | tagged, link);
                    }
                    let (more, address) = match tag {
                        Tag::Emphasis => (ITALIC, None),
                        Tag::Strong => (BOLD, None),
                        Tag::Strikethrough => (STRUCK, None),
                        Tag::Link { link_type: LinkType::Email, dest_url, .. } => {
                            (0, Some(format!("mailto:{dest_url}")))
                        }
                        Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. } => {
                            let at = line[range].rfind(&*dest_url).map(|by| own.start + by);
                            (0, Some(at.map_or(&*dest_url, |at| &self.text[at..at + dest_url.len()]).to_owned()))
                        }
                        _ => (0, None),
                    };
                    let link = address.filter(|address| is_safe(address)).map(|it| self.link(it)).or(link);
                    open.push((own.clone(), first, format | more, link));
                    continue;
                }
                Event::End(tag) => {
                    let (all, first, ..) = open.pop().expect("the parser closes what it has opened");
                    let len = if matches!(tag, TagEnd::Strong | TagEnd::Strikethrough | TagEnd::Image) { 2 } else { 1 };
                    let bytes = [all.start..all.start + len, done.max(all.start + len)..all.end];
                    self.marks.push(Marks { glyphs: first..self.glyphs.len(), bytes });
                }
                Event::Text(words) if *words == line[range] => self.verbatim(own.clone(), format | tagged, link),
                Event::Text(words) => {
                    self.glyphs.extend(words.chars().map(|ch| Glyph::new(ch, own.clone(), format | tagged, link)))
                }
                Event::Code(_) => {
                    let ticks = self.text[own.clone()].bytes().take_while(|&byte| byte == b'`').count();
                    self.verbatim(own.start + ticks..own.end - ticks, format | CODE, link);
                    let bytes = [own.start..own.start + ticks, own.end - ticks..own.end];
                    self.marks.push(Marks { glyphs: first..self.glyphs.len(), bytes });
                }
                Event::InlineHtml(tag) => {
                    match tags::known(&tag).filter(|_| !(is_latest && self.lone_tags.contains(&own.start))) {
                        None => self.verbatim(own.clone(), format | tagged, link),
                        Some("br") => self.glyphs.push(Glyph::new(LINE_BREAK, own.clone(), format, link)),
                        Some("td" | "th" | "li" | "p" | "div")
                            if self.glyphs.last().is_some_and(|it| !it.ch.is_whitespace()) =>
                        {
                            self.glyphs.push(Glyph::new(' ', own.clone(), format, link))
                        }
                        Some("sup" | "sub") if self.dialect_at(own.start) == Dialect::Former => {}
                        Some(name) if tag.starts_with("</") => tagged &= !format_of(name),
                        Some(name) => tagged |= format_of(name),
                    }
                }
                _ => {}
            }
            done = own.end;
        }
    }

    pub fn verbatim(&mut self, bytes: Range<usize>, format: u8, link: Option<usize>) {
        let (first, text) = (self.glyphs.len(), self.text);
        let glyph =
            |(at, ch): (usize, char)| Glyph::new(ch, bytes.start + at..bytes.start + at + ch.len_utf8(), format, link);
        let is_escaped =
            text[..bytes.start].ends_with('\\') && self.glyphs.last().is_none_or(|it| it.bytes.end < bytes.start);
        let shown = text[bytes.clone()].char_indices().map(glyph).filter(|it| self.notes_in(&it.bytes).is_empty());
        self.glyphs.extend(Vec::from_iter(shown));
        if let Some(glyph) = self.glyphs.get_mut(first).filter(|it| is_escaped && it.bytes.start == bytes.start) {
            glyph.bytes.start -= 1;
        }
    }

    fn link(&mut self, address: String) -> usize {
        self.links.push(address);
        self.links.len() - 1
    }
}

/// Word refuses a file with a link that it cannot parse, and would run or fetch some that it can.
fn is_safe(address: &str) -> bool {
    let rest = ["https://", "http://", "mailto:"].iter().find_map(|scheme| address.strip_prefix(scheme));
    let host = rest.and_then(|rest| rest.split(['/', '?', '#']).next()).unwrap_or_default();
    !host.is_empty() && host.chars().all(|c| c.is_alphanumeric() || "-._:@+".contains(c))
}

fn format_of(tag: &str) -> u8 {
    match tag {
        "b" | "strong" => BOLD,
        "i" | "em" => ITALIC,
        "u" | "ins" => UNDERLINE,
        "s" | "del" | "strike" => STRUCK,
        "sup" => RAISED,
        "sub" => LOWERED,
        _ => 0,
    }
}
