//! Writes a version of a document into its file, clean or as a redline.

mod anchors;
mod blocks;
mod cited;
mod comments;
mod controls;
mod fonts;
mod labels;
mod paragraph;
mod parcel;
mod paths;
mod redline;
mod sheet;

use anchors::Anchors;
use blocks::{Job, Writer};
use parcel::Parcel;
pub(crate) use parcel::pack;
use redline::Versions;
use sheet::{Sheet, borrowed_id};

use crate::map::FrameKind;
use crate::package::{Package, Relationship, resolve};
use crate::read::STAMP;
use crate::{Author, Error, Layout, Map, State, Thread, Warning, xml};

/// The IDs of tracked changes must differ from those of bookmarks, which Word counts from 0.
const FIRST_CHANGE_ID: u32 = 1_000_000;

/// The types of a part's relationship and of its content.
const COMMENTS: [&str; 2] = [
    "http://schemas.openxmlformats.org/officeDocument/2006/relationships/comments",
    "application/vnd.openxmlformats-officedocument.wordprocessingml.comments+xml",
];
const COMMENTS_EXTENDED: [&str; 2] = [
    "http://schemas.microsoft.com/office/2011/relationships/commentsExtended",
    "application/vnd.openxmlformats-officedocument.wordprocessingml.commentsExtended+xml",
];
const CUSTOM_PROPERTIES: [&str; 2] = [
    "http://schemas.openxmlformats.org/officeDocument/2006/relationships/custom-properties",
    "application/vnd.openxmlformats-officedocument.custom-properties+xml",
];

/// All that goes into an export besides the document's file.
#[derive(Clone, Copy, Debug)]
pub struct Export<'a> {
    pub now: &'a State,
    /// What a redline is against.
    pub base: Option<&'a State>,
    /// Those whom the states name. The first also bears the changes for which they name nobody.
    pub authors: &'a [Author],
    /// With offsets into `now`.
    pub threads: &'a [Thread],
    pub stamp: Option<&'a str>,
    /// It goes to someone who did not write the document's file, and so without what no view shows of that.
    pub is_for_stranger: bool,
}

impl<'a> Export<'a> {
    pub fn clean(now: &'a State) -> Self {
        Self { now, base: None, authors: &[], threads: &[], stamp: None, is_for_stranger: false }
    }
}

#[derive(Clone, Debug)]
pub struct Exported {
    pub file: Vec<u8>,
    pub warnings: Vec<Warning>,
}

/// `file` is the one that `map` was read from. The same arguments give the same bytes.
pub fn export(file: &[u8], map: &Map, export: &Export) -> Result<Exported, Error> {
    let mut parcel = Parcel::new(Package::open(file)?);
    let source = |name: &String| parcel.package.text(name)?.ok_or_else(|| Error::in_part(name, "the part is missing"));
    let sources = map.stories.iter().map(|story| source(&story.name)).collect::<Result<Vec<_>, _>>()?;
    let (now, mut base) = (Layout::to_write(map, export.now), export.base.map(|base| Layout::to_write(map, base)));
    let doubled = base.as_mut().map(|base| cited::part_moved(base, &now)).unwrap_or_default();
    let versions = Versions([base.as_ref().unwrap_or(&now), &now]);
    let anchors = Anchors::new(versions, export.threads, doubled);
    let mut job = Job {
        map,
        versions,
        authors: export.authors,
        anchors: &anchors,
        has_stale_contents: now.has_stale_contents(),
        last_id: FIRST_CHANGE_ID,
        written: Default::default(),
        references: Vec::new(),
        edited: blocks::edited_controls(versions),
    };
    for (index, root) in (0..).zip(&map.frames).filter(|(_, it)| it.parent.is_none() && !it.atoms.is_empty()) {
        let mut writer = Writer { job: &mut job, sheet: Sheet::new(map, &sources, root.story), controls: Vec::new() };
        if is_untouched(&writer, index) {
            writer.sheet.copy(root.story, (0..sources[root.story as usize].len()).into());
        } else {
            writer.story(index);
            writer.sheet.bind_prefixes();
        }
        if writer.sheet.is_overfull() {
            return Err(Error::TooLarge("64 MiB in one part"));
        }
        if !writer.sheet.is_unchanged() {
            replace_story(&mut parcel, map, root.story, writer.sheet)?;
        }
    }
    parcel.shown_properties = shown_properties(&job);
    parcel.namer = export.is_for_stranger.then(|| map.details.namer.clone());
    let main = &map.stories[0].name;
    if !anchors.threads.is_empty() {
        let [comments, extended] = comments::parts(&anchors.threads);
        parcel.add(main, COMMENTS, resolve(main, "comments.xml"), comments);
        parcel.add(main, COMMENTS_EXTENDED, resolve(main, "commentsExtended.xml"), extended);
    }
    if let Some(stamp) = export.stamp {
        parcel.add("", CUSTOM_PROPERTIES, "docProps/custom.xml".to_owned(), stamped(stamp));
    }
    Ok(Exported { file: parcel.finish()?, warnings: now.warnings() })
}

/// The words in the codes of the fields that go out, and in the bindings of the controls that keep theirs.
fn shown_properties(Job { map, versions, edited, .. }: &Job) -> rustc_hash::FxHashSet<String> {
    let codes = versions.0[redline::NEW].objects.iter().map(|it| map.code(it.object));
    let controls = (0..)
        .zip(&map.frames)
        .filter(|(index, it)| matches!(it.kind, FrameKind::Control(_)) && !edited.contains(index));
    let layers = controls.filter_map(|(index, _)| map.layer_of(index));
    let bindings = layers.flat_map(|layer| &map.details.layers[layer as usize].values).map(|(_, path)| path.clone());
    let words = |text: String| Vec::from_iter(text.split(|c: char| !c.is_alphabetic()).map(str::to_lowercase));
    codes.chain(bindings).flat_map(words).collect()
}

/// Whether both versions have all the paragraphs and notes of a story as the file had them, with no comment.
fn is_untouched(Writer { job, .. }: &Writer, root: u32) -> bool {
    let (map, frame) = (job.map, job.map.frame(root));
    let paragraphs = map.paragraph_index(frame.atoms.start)..map.paragraph_index(frame.atoms.end);
    let has_notes = matches!(frame.kind, FrameKind::Notes(_));
    (!has_notes || job.references.is_sorted_by(|a, b| a.0 < b.0))
        && job.versions.0.iter().enumerate().all(|(side, layout)| {
            let flows = layout.flows[layout.flows.partition_point(|flow| flow.frame < root)..].iter();
            let flows = flows.take_while(|flow| map.frame(flow.frame).story == frame.story);
            let lines = flows.flat_map(|flow| &layout.lines[flow.lines.clone()]);
            let is_plain = |line: &&crate::layout::Line| {
                let is_pin = |anchor: &anchors::Anchor| matches!(anchor, anchors::Anchor::Pin { .. });
                line.is_intact
                    && layout.tokens[line.tokens.clone()].iter().all(|it| layout.state.inserter(it.at).is_none())
                    && !layout.mark(line).xml.is_empty()
                    && job.anchors.among(side, line.tokens.clone()).all(is_pin)
            };
            lines.map(|line| Some(line).filter(is_plain).map(|line| line.paragraph)).eq(paragraphs.clone().map(Some))
        })
}

/// Puts a story's new XML in, with the relationships that it names now.
fn replace_story(parcel: &mut Parcel, map: &Map, story: u32, sheet: Sheet) -> Result<(), Error> {
    let own = &map.stories[story as usize];
    let part = parcel.package.find(&own.name);
    let mut unused =
        rustc_hash::FxHashSet::from_iter(own.links.iter().map(|&link| sheet.source(story, link).to_owned()));
    unused.retain(|id| !sheet.links.contains(&(story, id)));
    // A header's lines are in the text, also when its section has gone.
    for link in parcel.package.relationships(&own.name)?.iter().filter(|it| matches!(&it.kind[..], "header" | "footer"))
    {
        unused.remove(&link.id);
    }
    parcel.unused.insert(part, unused);
    let mut lenders = Vec::from_iter(sheet.links.iter().map(|&(lender, _)| lender).filter(|&lender| lender != story));
    lenders.dedup();
    for lender in lenders {
        let links = parcel.package.relationships(&map.stories[lender as usize].name)?.into_iter();
        let borrowed = links.filter(|link| sheet.links.contains(&(lender, &link.id)));
        let renamed = borrowed.map(|link| Relationship { id: borrowed_id(lender, &link.id), ..link });
        parcel.gained.entry(part).or_default().extend(renamed);
    }
    parcel.set(&own.name, sheet.out, "");
    Ok(())
}

fn stamped(stamp: &str) -> String {
    const SCHEMAS: &str = "http://schemas.openxmlformats.org/officeDocument/2006";
    format!(
        "{}<Properties xmlns=\"{SCHEMAS}/custom-properties\" xmlns:vt=\"{SCHEMAS}/docPropsVTypes\"><property \
         fmtid=\"{{D5CDD505-2E9C-101B-9397-08002B2CF9AE}}\" pid=\"2\" name=\"{STAMP}\"><vt:lpwstr>{}</vt:lpwstr>\
         </property></Properties>",
        xml::DECLARATION,
        xml::escaped(stamp),
    )
}
