//! A document as its file shows it.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use retract_api::{
    Align, Cell, Code, Edit, Embedded, Extent, Format, Paragraph, Paragraphs, Part, Quote, ReadParagraphs, Rewrite,
    View,
};
use retract_prose::{Clause, Mark, Note, Page, Span, Table};
use retract_text::{Unit, Version};
use retract_word::{Layout, NoSuchRow};

use super::{Source, element};
use crate::extract::{Params, Reply};
use crate::failure::{Failure, Result};
use crate::handle::Handle;
use crate::message::{IntoResponse, Response};
use crate::reading::find_clause;
use crate::resolve::{Tables, find_quote};
use crate::schedule::room::reserve;
use crate::views::Text;

/// What a line of a text document takes as a [`Paragraph`] and as JSON.
const LINE_BYTES: usize = 640;

pub async fn paragraphs(handle: Handle, Params(query): Params<ReadParagraphs>) -> Result<Response> {
    let (unit, start, end) = (handle.unit, query.start.unwrap_or(0), query.end.unwrap_or(u32::MAX));
    if start > end {
        return Err(Failure::bad("`start` is after `end`"));
    }
    let version = handle.version_at(query.at.as_deref()).await?;
    let source = handle.source_at(&version).await?;
    let work = source.work();
    let describe = move || {
        let text = Text::new(source.text().to_owned());
        let [start, end] = [start, end].map(|offset| text.scalar(offset, unit));
        let paragraphs = source.paragraphs(start..end, |chars| text.offset(chars as usize, unit))?;
        Ok(Reply::ok(Paragraphs { version: version.to_string(), paragraphs }).into_response())
    };
    handle.compute(work, describe).await?
}

impl Handle {
    /// The whole text at a version, as a view shows it.
    pub async fn view_at(&self, version: &Version, view: Option<View>) -> Result<String> {
        if view.is_none() {
            return self.text_at(version).await;
        }
        let source = self.source_at(version).await?;
        let (work, all) = (source.work(), 0..source.text().len());
        self.compute(work, move || Ok(source.view(view, all)?.unwrap_or_else(|| source.text().to_owned()))).await?
    }
}

impl Source {
    /// `offset` turns characters into the unit that was asked for.
    fn paragraphs(&self, chars: Range<u32>, offset: impl Fn(u32) -> u32) -> Result<Vec<Paragraph>> {
        let extent = |at: u32, len: u32| (offset(at), offset(at + len) - offset(at));
        if let Some((map, state)) = self.open()? {
            return Ok(Layout::new(&map, &state).paragraphs(chars).map(|one| describe(one, extent)).collect());
        }
        let mut next = 0;
        let lines = self.text().split_terminator('\n').map(move |line| {
            let at = next;
            next += line.chars().count() as u32 + 1;
            (at, next - 1 - at)
        });
        let wanted = lines.filter(|&(at, len)| at + len >= chars.start && (at < chars.end || at <= chars.start));
        reserve(LINE_BYTES * wanted.clone().count())
            .map_err(|failure| failure.with(|error| error.message += "; `start` and `end` ask for a part"))?;
        Ok(wanted
            .map(|(at, len)| extent(at, len))
            .map(|(at, len)| Paragraph { at, len, ..Paragraph::default() })
            .collect())
    }

    pub fn page(&self) -> Result<Page> {
        self.page_for_moves([true; 2])
    }

    /// One that predicts the numbers after the moves of a run, which `relists` or not, and `at_seams` or not.
    pub fn page_for_moves(&self, [relists, at_seams]: [bool; 2]) -> Result<Page> {
        let Some((map, state)) = self.open()? else { return Ok(self.text().into()) };
        let layout = Layout::new(&map, &state);
        let paragraphs = layout.paragraphs(0..u32::MAX).map(|one| describe(one, |at, len| (at, len)));
        let signed =
            layout.signed_stretches().into_iter().map(|(own, signs)| (own.start as usize..own.end as usize, signs));
        let count = layout.counter(at_seams);
        Ok(page_of(self.text().to_owned(), paragraphs.collect())
            .without_models(|at| layout.is_wrapped(at as u32))
            .with_signs(signed)
            .with_counter(move |likes, moved| count(likes, if relists { moved } else { Vec::new() })))
    }

    /// The same edits, in which whole texts that were made from a view have lost its marks. `page` is this one's.
    pub fn without_views(&self, page: &Page, mut edits: Arc<Vec<Edit>>) -> Result<(Arc<Vec<Edit>>, Tables)> {
        let has_lines = |quote: &Quote| quote.find.trim().contains('\n');
        let has_any =
            edits.iter().any(|it| matches!(it, Edit::Rewrite(_)) || matches!(it, Edit::Quote(it) if has_lines(it)));
        let Some((map, state)) = has_any.then(|| self.open()).transpose()?.flatten() else {
            return Ok((edits, Tables::new()));
        };
        let (layout, outline) = (Layout::new(&map, &state), std::cell::LazyCell::new(|| page.outline()));
        let mut tables = Tables::new();
        for (index, edit) in Arc::make_mut(&mut edits).iter_mut().enumerate() {
            let refusal =
                |why: NoSuchRow| Failure::new(Code::ReadOnly, why.to_string()).with(|it| it.edit = Some(index as u32));
            let of_prose = |all: Vec<_>| Vec::from_iter(all.into_iter().map(|(lines, cells)| Table { lines, cells }));
            if let Edit::Quote(quote) = edit
                && has_lines(quote)
                && let Ok(span) = find_quote(page, &quote.find, quote.clause.as_deref(), Unit::Scalar)
            {
                let (Span { chars, .. }, [_, new]) = page.in_whole_rows(&span, [&quote.find, &quote.replace]);
                let own = layout.cells_in(chars.start as u32..chars.end as u32, &new, Vec::new());
                tables.insert(index, of_prose(own.map_err(refusal)?));
            }
            let Edit::Rewrite(Rewrite { clause, text, .. }) = edit else { continue };
            let chars = match clause.as_ref().map(|name| find_clause(&page.text, &outline, name, Unit::Scalar)) {
                None => 0..u32::MAX,
                Some(Ok(Clause { span: Span { bytes, chars }, .. })) => {
                    let first = page.text[bytes.clone()].chars().take_while(|&c| c != '\n').count();
                    let first = chars.start as u32..(chars.start + first) as u32;
                    keep_heading_above(text, || layout.view(retract_word::View::Markdown, first));
                    chars.start as u32..chars.end as u32
                }
                Some(Err(_)) => continue,
            };
            let own = layout.without_view(chars, text).map_err(refusal)?;
            tables.insert(index, of_prose(own.tables));
            *text = own.text;
        }
        Ok((edits, tables))
    }

    /// Some characters as a view shows them. `None` if that is as they stand.
    pub fn view(&self, view: Option<View>, chars: Range<usize>) -> Result<Option<String>> {
        let view = match view {
            Some(View::Numbered) => retract_word::View::Numbered,
            Some(View::Markdown) => retract_word::View::Markdown,
            None => return Ok(None),
        };
        Ok(self.open()?.map(|(map, state)| Layout::new(&map, &state).view(view, chars.start as u32..chars.end as u32)))
    }
}

/// A text that begins with a lower heading than its clause's `own` is the body. Once its marks are gone, that could be a new title.
fn keep_heading_above(text: &mut String, own: impl FnOnce() -> String) {
    fn heading(text: &str) -> Option<(usize, &str)> {
        let (marks, title) = text.trim_start().lines().next()?.split_once(' ')?;
        marks.bytes().all(|it| it == b'#').then_some((marks.len(), title.trim()))
    }
    let Some((level, title)) = heading(text) else { return };
    let own = own();
    if heading(&own).is_some_and(|own| own.0 < level && own.1 != title) {
        *text = format!("{own}\n{text}");
    }
}

/// A Word document's page, from its text and all its paragraphs with offsets in characters.
fn page_of(text: String, paragraphs: Vec<Paragraph>) -> Page {
    let formats = paragraphs.iter().flat_map(|it| &it.formats);
    let formats = Vec::from_iter(formats.map(|it| retract_prose::Format {
        chars: it.at as usize..(it.at + it.len) as usize,
        look: [it.struck, it.raised, it.lowered],
        emphasis: [it.bold, it.italic, it.underline],
        is_hidden: it.hidden,
    }));
    let notes = paragraphs.into_iter().enumerate().flat_map(|(line, own)| {
        let Paragraph { at, len, number, style, level, heading, part, flow, indent, align, objects, .. } = own;
        let row = own.cell.map(|cell| [cell.table, cell.row]);
        let look = rustc_hash::FxBuildHasher.hash_one((style, level, indent, align));
        let mark = Note::Mark(Mark { number, heading, is_aside: part != Part::Body, flow, look, row, level, line });
        objects.into_iter().map(|it| (it.at as usize, Note::Object(it.shown))).chain([((at + len) as usize, mark)])
    });
    Page::of_word(text, notes.collect()).with_looks(&formats)
}

fn describe(line: retract_word::Paragraph, extent: impl Fn(u32, u32) -> (u32, u32)) -> Paragraph {
    let retract_word::Paragraph { number, style, level, heading, flow, indent, first_line, .. } = line;
    let part = match line.part {
        retract_word::Part::Body => Part::Body,
        retract_word::Part::Footnote => Part::Footnote,
        retract_word::Part::Endnote => Part::Endnote,
        retract_word::Part::Header => Part::Header,
        retract_word::Part::Footer => Part::Footer,
    };
    let align = match line.align {
        retract_word::Align::Left => Align::Left,
        retract_word::Align::Center => Align::Center,
        retract_word::Align::Right => Align::Right,
        retract_word::Align::Justify => Align::Justify,
    };
    let format =
        |retract_word::Format { at, len, bold, italic, underline, hidden, struck, raised, lowered, highlighted }| {
            let (at, len) = extent(at, len);
            Format { at, len, bold, italic, underline, hidden, struck, raised, lowered, highlighted }
        };
    let object =
        |retract_word::Object { at, kind, shown }| Embedded { at: extent(at, 0).0, kind: element(kind), shown };
    let (formats, objects) =
        (line.formats.into_iter().map(format).collect(), line.objects.into_iter().map(object).collect());
    let cell = line.cell.map(|retract_word::Cell { table, row, column, span, skipped, .. }| Cell {
        table,
        row,
        column,
        span,
        skipped,
    });
    let locked =
        line.locked.iter().map(|it| extent(it.start, it.len() as u32)).map(|(at, len)| Extent { at, len }).collect();
    let (at, len) = extent(line.at, line.len);
    Paragraph {
        at,
        len,
        number,
        style,
        level,
        heading,
        part,
        cell,
        flow,
        indent,
        first_line,
        align,
        formats,
        objects,
        locked,
    }
}
