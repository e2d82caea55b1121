//! Lists all in which their file still differs from our copy, once that has their changes.

use std::ops::Range;

use super::changes::kind;
use super::side::Side;
use super::{Comparer, NotApplied, Unapplied};
use crate::codes::Namer;
use crate::details::essence;
use crate::layout::{Line, Showing, Value};
use crate::map::{FrameKind, HIDDEN, ILLEGIBLE, ObjectKind, STRUCK};
use crate::{Layout, Map};

/// To Word a link is a field.
const LINK: Unapplied = Unapplied::Object(ObjectKind::Field);
/// The fields that show what an editor works out whenever it lays the pages out.
const COMPUTED: &str = "PAGE NUMPAGES SECTIONPAGES PAGEREF DATE TIME SAVEDATE PRINTDATE";
/// In twentieths of a point. Editors round indents.
const SAME_INDENT: u32 = 2;

/// The base with their changes, and their file with all accepted.
pub struct Outcome<'a> {
    pub ours: &'a Side<'a>,
    pub theirs: &'a Layout<'a>,
    /// By offset of the whole file: the same character of `ours`.
    pub landed: Vec<Option<u32>>,
}

/// The number of a line, as it is printed and as it is cited.
fn number(map: &Map, line: &Line) -> [String; 2] {
    let number = line.number.filter(|number| !number.is_bullet(map) && !number.printed(map).is_empty());
    number.map(|number| [number.printed(map), number.cited(map, 0)]).unwrap_or_default()
}

/// The words of a field's code, without the switches that each editor spells in its own way.
/// Bookmarks have the names under which they may have gone out.
fn code(map: &Map, showing: &Showing, namer: &Namer) -> Vec<String> {
    let code = namer.code(&map.code(showing.object)).to_uppercase();
    let pieces = code.split('\\').enumerate().filter(|(index, it)| {
        *index == 0 || showing.object.kind == ObjectKind::Field && it.starts_with(['#', 'B', 'F'])
    });
    pieces.flat_map(|(_, it)| it.split([' ', '"'])).filter(|word| !word.is_empty()).map(str::to_owned).collect()
}

fn is_computed(code: &[String]) -> bool {
    code.first().is_some_and(|name| COMPUTED.split(' ').any(|it| it == name))
}

/// Whether an object is words with a format of their own. Editors choose that of the others.
fn is_worded(map: &Map, showing: &Showing) -> bool {
    showing.object.kind == ObjectKind::Field
        && showing.object.reference.is_none()
        && !is_computed(&code(map, showing, &map.details.namer))
}

/// Without spaces, except between numbers.
fn letters(words: &str) -> String {
    words.split_whitespace().fold(String::new(), |all, word| {
        let parts = all.ends_with(char::is_numeric) && word.starts_with(char::is_numeric);
        all + if parts { " " } else { "" } + word
    })
}

impl Outcome<'_> {
    /// Whether two objects at one place differ in more than what an editor works out for itself. `sent` is ours in the base.
    fn differ(&self, ours: &Showing, theirs: &Showing, sent: Option<(&Layout, &Showing)>) -> bool {
        let (layouts, [old, new]) = ([&self.ours.layout, self.theirs], [ours.object, theirs.object]);
        let namer = &layouts[0].map.details.namer;
        let [old_code, new_code] = [code(layouts[0].map, ours, namer), code(layouts[1].map, theirs, namer)];
        if let Some((own, other)) = old.reference.as_ref().zip(new.reference.as_ref()) {
            let values = [layouts[0].value(ours, own), layouts[1].value(theirs, other)];
            let [own_value, value] = values.map(|it| if let Value::Is(value) = it { Some(value) } else { None });
            let was_broken = sent.is_some_and(|(base, it)| !matches!(base.value(it, own), Value::Is(_)));
            let bare = |words: &str| letters(words).trim_end_matches('.').to_owned();
            let is_explained = [sent.map(|(_, it)| it.shown()), Some(ours.shown()), own_value.as_deref()]
                .into_iter()
                .flatten()
                .any(|it| bare(it) == bare(&new.shown));
            let is_redirected = !namer.name(&own.target).eq_ignore_ascii_case(&namer.name(&other.target));
            return !is_explained || own_value != value && (is_redirected || own_value.is_none() && !was_broken);
        }
        let [old_words, new_words] = [ours, theirs].map(|showing @ &Showing { object, .. }| match object.kind {
            ObjectKind::Contents => essence(object.shown.chars().filter(|c| !c.is_numeric())),
            _ if is_computed(&old_code) => {
                // Such a result is a number or a date, and never a sentence.
                String::from(if object.shown.split_whitespace().count() > 5 { &object.shown[..] } else { "" })
            }
            _ if object.shown.is_empty() && object.kind == ObjectKind::Field => showing.shown().to_owned(),
            _ => letters(&object.shown),
        });
        let inside = layouts[0]
            .map
            .details
            .objects
            .get(&old.atoms.start)
            .zip(layouts[1].map.details.objects.get(&new.atoms.start));
        // A box grows with its words and its page, but one that shrinks may cut them off.
        let is_resized = |(a, b): ([f32; 2], [f32; 2])| {
            (0..2).any(|it| {
                if old.kind == ObjectKind::TextBox {
                    b[it] < a[it] / 3.0
                } else {
                    (a[it] - b[it]).abs() > 2.0 + a[it] / 10.0
                }
            })
        };
        (old.kind, old_words, old.pictures, old_code) != (new.kind, new_words, new.pictures, new_code)
            || inside.is_some_and(|(a, b)| a.digest != b.digest || a.size.zip(b.size).is_some_and(is_resized))
    }
}

impl Comparer<'_> {
    pub(super) fn list(&mut self, kind: Unapplied, at: usize, text: String) {
        self.not_applied.push(NotApplied { kind, text, at: at.min(self.file.chars.len() - 1) as u32 });
    }

    pub(super) fn list_remainder(&mut self, outcome: &Outcome) {
        let (ours, file) = (outcome.ours, self.file);
        let mut changed = Vec::<((Unapplied, Option<bool>), Range<usize>)>::new();
        // LibreOffice gives the paragraph after a deleted mark the properties of the one before.
        let (mut is_joined, mut follows_deleted_mark, mut is_renumbered, mut shown) = (false, false, false, 0);
        for theirs in 0..file.chars.len() {
            let (c, is_deleted) = (file.chars[theirs], file.track(theirs).deleted.is_some());
            let is_like_last =
                || file.layout.mark(file.line_at(theirs - 1)).look == file.layout.mark(file.line_at(theirs)).look;
            is_joined = follows_deleted_mark && is_like_last() || is_joined && file.chars[theirs - 1] != '\n';
            follows_deleted_mark = c == '\n' && is_deleted;
            shown += u32::from(!is_deleted);
            let Some(own) = outcome.landed[theirs].filter(|_| !is_deleted).map(|it| it as usize) else { continue };
            let accepted = || outcome.theirs.token_at(shown - 1);
            if let Some(old) = ours.object(own)
                && let [new] = outcome.theirs.objects_in(&(accepted()..accepted() + 1))
                && outcome.differ(
                    old,
                    new,
                    self.origin(theirs).and_then(|at| self.base.object(at)).map(|it| (&self.base.layout, it)),
                )
            {
                let text = if new.object.reference.is_some() { &new.object.shown } else { new.shown() };
                self.list(Unapplied::Object(new.object.kind), theirs, text.trim().to_owned());
                continue;
            }
            let is_joined =
                is_joined && (c == '\n' || kind(ours, ours.line_at(own)).0 != kind(file, file.line_at(theirs)).0);
            let has_other_look = !file.looks[theirs].contains(&ours.looks[own][0]) && !is_joined;
            if c == '\n' {
                let (line, own_line) = (file.line_at(theirs), ours.line_at(own));
                let has_words = file.layout.tokens[line.tokens.clone()].iter().any(|it| it.ch.is_alphanumeric());
                let (start, [old, new]) =
                    (file.layout.tokens[line.tokens.start].at as usize, [own_line.look, line.look]);
                let is_shifted =
                    old.indent.abs_diff(new.indent).max(old.first_line.abs_diff(new.first_line)) > SAME_INDENT;
                let [old, new] =
                    [number(ours.layout.map, own_line), number(outcome.theirs.map, outcome.theirs.line_of(accepted()))];
                // Of several numbers in a row only the first is listed, which the others follow.
                let is_first = old[0] != new[0] && !is_renumbered;
                is_renumbered = if old[0].is_empty() && new[0].is_empty() { is_renumbered } else { old != new };
                if !is_joined
                    && (is_first
                        || has_words && (has_other_look || is_shifted || kind(ours, own_line) != kind(file, line)))
                {
                    while changed
                        .pop_if(|(it, chars)| *it == (Unapplied::Format, None) && chars.start >= start)
                        .is_some()
                    {}
                    let text = format!("{} {}", if is_first { &new[0] } else { "" }, file.shown(start..theirs));
                    self.list(Unapplied::Format, start, text.trim().to_owned());
                }
            } else if !c.is_whitespace() && ours.chars[own] == c {
                // The base may or may not have joined the paragraphs that the file tracks as joined.
                let switched =
                    (ours.formats[own] ^ file.formats[theirs]) & (ours.formats[own] ^ file.joined_formats[theirs]);
                // New words get the language of the keyboard, and a file that has none that of its editor.
                let language = Some(ours.languages[own]).filter(|&it| it != 0).unwrap_or(file.language);
                let is_translated =
                    ![language, 0].contains(&file.languages[theirs]) && self.origin(theirs).is_some() && !is_joined;
                let kind = if switched & (HIDDEN | ILLEGIBLE) != 0 && (!file.floats(theirs) || switched & HIDDEN != 0) {
                    Unapplied::HiddenText
                } else if c == crate::OBJECT && !ours.object(own).is_some_and(|it| is_worded(ours.layout.map, it)) {
                    if switched & STRUCK == 0 { continue } else { Unapplied::Format }
                } else if ours.link(own) != file.link(theirs) {
                    LINK
                } else if switched != 0 && !is_joined || has_other_look || is_translated {
                    Unapplied::Format
                } else {
                    continue;
                };
                // That changes what the words say, so it is told apart from other formats.
                let is_striking = kind == Unapplied::Format && switched & STRUCK != 0;
                let kind = (kind, is_striking.then(|| file.formats[theirs] & STRUCK != 0));
                let is_next = |chars: &Range<usize>| {
                    file.chars[chars.end..theirs].iter().all(|&c| c != '\n' && c.is_whitespace())
                };
                match changed.last_mut().filter(|(last, chars)| *last == kind && is_next(chars)) {
                    Some((_, chars)) => chars.end = theirs + 1,
                    None => changed.push((kind, theirs..theirs + 1)),
                }
            }
        }
        for ((kind, is_struck), chars) in changed {
            let address = Some(file.link(chars.start).0).filter(|it| kind == LINK && !it.is_empty());
            let striking = is_struck.map(|it| if it { "struck through" } else { "no longer struck through" });
            let remark = address.map(|it| format!(" <{it}>")).or(striking.map(|it| format!(" <{it}>")));
            self.list(kind, chars.start, file.shown(chars) + &remark.unwrap_or_default());
        }
        self.list_pages(ours);
        self.list_unseen();
    }

    fn list_pages(&mut self, ours: &Side) {
        let [old, new] = [ours, self.file].map(|side| {
            let details = &side.layout.map.details;
            Vec::from_iter(side.sections().into_iter().map(|(end, it)| (end, details.resolved([it.layer]))))
        });
        let says = "The size, margins or numbering of the pages up to here";
        if old.len().max(1) != new.len().max(1) {
            let at = old.iter().zip(&new).find(|(a, b)| a != b).map_or(0, |(a, b)| a.0.min(b.0));
            return self.list(
                Unapplied::Format,
                at.saturating_sub(1),
                format!("{} sections in place of {}", new.len(), old.len()),
            );
        }
        for ((_, old), (end, mut new)) in old.into_iter().zip(new) {
            // A file that says nothing of its pages gets those of its editor.
            new.retain(|path, _| {
                old.contains_key("pgSz.w")
                    || !path.starts_with("pgSz") && !path.starts_with("pgMar")
                    || old.contains_key(path)
            });
            if old != new {
                self.list(Unapplied::Format, end.saturating_sub(1), says.to_owned());
            }
        }
    }

    /// Lists what has no character: new settings, bindings and content that is not read.
    fn list_unseen(&mut self) {
        let [old, new] = [self.base, self.file].map(|side| side.layout.map);
        for setting in new.details.settings.difference(&old.details.settings) {
            self.list(Unapplied::Format, 0, setting.clone());
        }
        let [known, bound] = [old, new].map(|map| {
            let controls = (0..).zip(&map.frames).filter(|(_, it)| matches!(it.kind, FrameKind::Control(_)));
            controls.filter_map(|(index, it)| Some((&map.details.layers[map.layer_of(index)? as usize], &it.atoms)))
        });
        let (known, layout) = (rustc_hash::FxHashSet::from_iter(known.map(|it| it.0)), &self.file.layout);
        let offset = |atom| layout.own_token(atom).map_or(0, |token| layout.tokens[token].at as usize);
        for (_, atoms) in bound.filter(|it| !known.contains(it.0)) {
            self.list(
                LINK,
                offset(atoms.start),
                "A control that Word fills from data elsewhere in the file".to_owned(),
            );
        }
        let [had, unread] = [old, new].map(|map| map.bookmarks.iter().filter(|it| it.stays));
        for content in unread.skip(had.count()) {
            self.list(
                Unapplied::Object(ObjectKind::Other),
                offset(content.start.atom),
                "Content that cannot be read".to_owned(),
            );
        }
    }
}
