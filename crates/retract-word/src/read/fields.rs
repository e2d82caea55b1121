//! Gathers the pieces of a field into one object. Each is an object by itself until the field ends, and stays one if it
//! never does.

use std::ops::Range;

use roxmltree::Node;

use super::blocks::{Context, Reader};
use super::{Edition, objects, resultless};
use crate::map::{Atom, Embedded, FrameKind, Leaf, ObjectKind, Reference, Shows};
use crate::numerals::of_switch;
use crate::xml::child;

/// Word's own limit is 20.
const DEEPEST: usize = 24;

pub struct OpenField {
    start: Atom,
    first_span: usize,
    first_object: usize,
    code: String,
    result: Option<Atom>,
    form_value: Option<String>,
    is_locked: bool,
}

impl Reader {
    fn piece(&mut self, leaf: Leaf, context: Context) {
        self.object(ObjectKind::Other, String::new(), leaf, context);
    }

    pub fn begin_field(&mut self, leaf: Leaf, node: Node, context: Context) {
        let form_value = child(node, "ffData").and_then(|data| objects::form_value(data, self.edition));
        let is_locked =
            matches!(node.attribute("fldLock"), Some("1" | "true" | "on")) && self.edition == Edition::Latest;
        self.properties.details.locked_fields.extend(is_locked.then_some(self.chars.len() as Atom));
        let (start, first_span, first_object) = (self.next_atom(), self.map.spans.len(), self.map.objects.len());
        self.fields.push(OpenField {
            start,
            first_span,
            first_object,
            code: String::new(),
            result: None,
            form_value,
            is_locked,
        });
        self.piece(leaf, context);
    }

    pub fn field_code(&mut self, code: &str, context: Context) {
        let is_deleted =
            |field: &OpenField| self.tracks[field.first_span].deleted.is_none() && context.track.deleted.is_some();
        if let Some(field) = self.fields.last_mut().filter(|field| !is_deleted(field)) {
            field.code.push_str(code);
        }
        self.piece(Leaf::Code(code.to_owned()), context);
    }

    pub fn separate_field(&mut self, context: Context) {
        self.piece(Leaf::Separate, context);
        let next = self.next_atom();
        self.fields.last_mut().map(|field| field.result.get_or_insert(next));
    }

    pub fn end_field(&mut self, context: Context) {
        let last = self.next_atom();
        self.piece(Leaf::End, context);
        let Some(field) = self.fields.pop().filter(|_| self.fields.len() < DEEPEST) else { return };
        let (atoms, result) = (field.start..last + 1, field.result.unwrap_or(last)..last);
        let name = field.code.split_whitespace().next().unwrap_or_default().to_ascii_uppercase();
        if name == "HYPERLINK" && self.make_link(&field, &result) {
            return;
        }
        if crate::codes::says_more(&field.code) {
            self.properties.details.hidden.insert(field.start, format!("{:.200}", field.code));
        }
        // Words that outlast a field which is tracked as a whole must not come and go with it.
        let (own, mut inner) = (self.tracks[field.first_span], self.tracks[field.first_span..].iter());
        if inner
            .any(|it| own.deleted.is_some() && it.deleted.is_none() || own.inserted.is_some() && it.inserted.is_none())
        {
            return;
        }
        self.accept_inside(&field);
        let inner = self.map.objects.split_off(field.first_object);
        let is_reference = name == "REF" || matches!(&name[..], "NOTEREF" | "SEQ") && self.edition == Edition::Latest;
        let stored = self.shown(result.clone(), &inner);
        let drawn = resultless::shown(&field.code, &stored).filter(|_| self.edition == Edition::Latest);
        let drawn = drawn.map(|it| if name == "EQ" { self.apart(it, field.start) } else { it });
        if stored.is_empty() && self.edition == Edition::Latest {
            self.map.more.list_fields.extend(self.styles.list_field(&field.code).map(|it| (field.start, it)));
        }
        let follows = is_reference && field.result.is_some() && !field.is_locked;
        self.map.objects.push(Embedded {
            kind: if name == "TOC" { ObjectKind::Contents } else { ObjectKind::Field },
            chars: self.chars[atoms.start as usize..].iter().collect(),
            shown: field.form_value.or(drawn).unwrap_or(stored),
            reference: follows.then(|| reference(&field.code, result)).flatten(),
            pictures: 0,
            atoms,
        });
    }

    fn accept_inside(&mut self, field: &OpenField) {
        let (own, mut end) = (self.tracks[field.first_span], self.chars.len());
        for (span, track) in self.map.spans.iter().zip(&mut self.tracks).skip(field.first_span).rev() {
            self.accepted += usize::from(track.inserted.is_some() && own.inserted.is_none());
            if track.deleted.is_some() && own.deleted.is_none() {
                self.chars[span.start as usize..end].fill('\0');
                self.accepted += 1;
            }
            (*track, end) = (own, span.start as usize);
        }
    }

    fn shown(&self, Range { start: mut atom, end }: Range<Atom>, inner: &[Embedded]) -> String {
        let (mut shown, mut inner) =
            (String::new(), inner.iter().skip_while(move |it| it.atoms.start < atom).peekable());
        while atom < end {
            let c = self.chars[atom as usize];
            match inner.next_if(|object| object.atoms.start == atom) {
                Some(object) => {
                    shown.push_str(if c == '\0' { "" } else { &object.shown });
                    atom = object.atoms.end;
                }
                None => {
                    match self.map.more.symbols.get(&atom).filter(|_| c != '\0' && self.edition == Edition::Latest) {
                        Some(symbol) => shown.push_str(symbol),
                        None => shown.extend((c != '\0').then_some(c)),
                    }
                    atom += 1;
                }
            }
        }
        shown
    }

    /// Makes a frame of a link's field, so that its words can be edited, unless it is more than words in one paragraph.
    fn make_link(&mut self, field: &OpenField, result: &Range<Atom>) -> bool {
        let spans = &self.map.spans[field.first_span..];
        let parent = spans[0].frame;
        let has_inner_field = self.map.objects[field.first_object..].iter().any(|it| it.kind == ObjectKind::Field);
        let is_plain = spans.iter().all(|span| span.frame == parent && span.leaf != Leaf::Mark);
        if result.is_empty() || has_inner_field || !is_plain || !self.fields.is_empty() {
            return false;
        }
        let frame = self.add_frame(FrameKind::LinkField(field.code.clone()), Some(parent), Default::default());
        self.map.frames[frame as usize].atoms = result.clone();
        let address = super::inline::address_in(&field.code);
        self.note_echoes(frame, address.as_deref().unwrap_or_default(), None);
        self.map.addresses.extend(address.map(|address| (frame, address)));
        self.map.spans[field.first_span..].iter_mut().for_each(|span| span.frame = frame);
        let inner = self.map.objects.split_off(field.first_object);
        self.map.objects.extend(inner.into_iter().filter(|object| result.contains(&object.atoms.start)));
        self.chars[field.start as usize..result.start as usize].fill('\0');
        self.chars[result.end as usize..].fill('\0');
        true
    }
}

fn reference(code: &str, result: Range<Atom>) -> Option<Box<Reference>> {
    let code = code.to_lowercase();
    let has = |switch: &str| code.split('\\').skip(1).any(|rest| rest.trim() == switch);
    let numbers = [("w", Shows::FullNumber), ("r", Shows::RelativeNumber), ("n", Shows::OwnNumber)];
    let is_format = |word: &str| {
        matches!(word, "" | "mergeformat" | "caps" | "firstcap" | "upper" | "lower") || of_switch(word).is_some()
    };
    let is_plain_count = || code.split_whitespace().skip(2).all(|word| is_format(word.trim_start_matches("\\*")));
    let plain = match code.split_whitespace().next()? {
        "noteref" => Shows::NoteNumber,
        "seq" => is_plain_count().then_some(Shows::Count)?,
        _ => Shows::Words,
    };
    Some(Box::new(Reference {
        target: code.split([' ', '\\']).filter(|word| !word.is_empty()).nth(1)?.trim_matches('"').to_owned(),
        bookmark: None,
        shows: numbers.iter().find(|(switch, _)| has(switch)).map_or(plain, |&(_, shows)| shows),
        is_bare: has("t"),
        has_side: has("p"),
        result,
        stale_for: Vec::new(),
    }))
}
