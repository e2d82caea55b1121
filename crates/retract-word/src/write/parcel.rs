//! Packs the file that goes out. A part goes only if a relationship that goes leads to it, and is copied still compressed
//! unless it has changed.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{Cursor, Write};

use rustc_hash::{FxHashMap, FxHashSet};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use super::fonts::{self, Fonts};
use super::labels::without_labels;
use super::paths;
use crate::Error;
use crate::codes::{Namer, is_among};
use crate::package::{CONTENT_TYPES, Package, Relationship, relationships_of};
use crate::pictures::Picture;
use crate::read::{PRIVATE_PROPERTIES, private_bytes};
use crate::xml::{self, Bytes, DECLARATION, escaped};

/// The kinds of relationship that go out although their part's XML does not name them. Others name people or machines, repeat
/// the text as it was, or sign it.
const PUBLIC_PARTS: &str = "officeDocument core-properties extended-properties styles stylesWithEffects numbering settings \
    webSettings fontTable theme themeOverride footnotes endnotes header footer glossaryDocument diagramDrawing chartStyle \
    chartColorStyle";
/// The properties of a file that go out. Any other does only if the text shows it, and it is not private.
const PUBLIC_PROPERTIES: &str = "created modified language Application AppVersion DocSecurity";
const PRIVATE_SETTINGS: [&str; 4] = ["docVars", "attachedTemplate", "mailMerge", "saveThroughXslt"];

/// The kinds of part that show nothing, and say how the others look.
const DEFINITIONS: &str = "styles stylesWithEffects numbering theme themeOverride settings webSettings fontTable";

/// These hold no words, so a copy with labels has them although nothing leads to them.
const HARMLESS_PARTS: [&str; 4] = ["/numbering.xml", "/styles.xml", "/fontTable.xml", "/webSettings.xml"];

const NO_RELATIONSHIPS: &str =
    "<Relationships xmlns=\"http://schemas.openxmlformats.org/package/2006/relationships\"/>";

pub struct Parcel<'a> {
    pub package: Package<'a>,
    /// The new XML of parts, by their index.
    changed: FxHashMap<usize, String>,
    /// The XML and the content type of parts that the file lacked, by their name.
    added: BTreeMap<String, (String, &'static str)>,
    /// By part: the IDs of the relationships that it has lost, and those that it gains.
    pub unused: FxHashMap<Option<usize>, FxHashSet<String>>,
    pub gained: FxHashMap<Option<usize>, Vec<Relationship>>,
    /// In lower case, the words by which fields and controls may name a property of the file.
    pub shown_properties: FxHashSet<String>,
    /// Given if labels and building blocks stay behind.
    pub namer: Option<Namer>,
}

pub fn pack<'a>(parts: impl IntoIterator<Item = (&'a str, &'a str)>) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    parts.into_iter().for_each(|(name, text)| put(&mut zip, name, text).expect("the names differ"));
    zip.finish().expect("memory takes any bytes").into_inner()
}

fn put(zip: &mut ZipWriter<Cursor<Vec<u8>>>, name: &str, data: impl AsRef<[u8]>) -> zip::result::ZipResult<()> {
    // The first level makes XML twice as large, and the higher ones take twice as long to save a tenth.
    zip.start_file(name, SimpleFileOptions::DEFAULT.compression_level(Some(2)))?;
    Ok(zip.write_all(data.as_ref())?)
}

/// A part without some of its root's children, and with others at the end. `None` if that changes nothing.
fn amended(
    name: &str,
    text: &str,
    goes: impl Fn(roxmltree::Node) -> bool,
    added: impl IntoIterator<Item = String>,
) -> Result<Option<String>, Error> {
    let document = xml::parse(name, text)?;
    let (root, mut out, mut at) = (document.root_element(), String::new(), 0);
    let (attributes, inside) = xml::tag_and_inside(root);
    for gone in xml::elements(root).filter(|&node| goes(node)) {
        out.push_str(&text[at..gone.range().start]);
        at = gone.range().end;
    }
    let tag = &text[root.range().start + 1..attributes.start as usize];
    let prefix = &tag[..tag.find(':').map_or(0, |colon| colon + 1)];
    let added = String::from_iter(added.into_iter().map(|element| format!("<{prefix}{element}/>")));
    if at == 0 && added.is_empty() {
        return Ok(None);
    }
    let (end, rest) = (attributes.end() as usize, &text[inside.end() as usize..]);
    Ok(Some(match inside.end() == Bytes::of(root).end() {
        true => format!("{}>{added}</{tag}>{rest}", &text[..end]),
        false => out + &text[at..inside.end() as usize] + &added + rest,
    }))
}

impl<'a> Parcel<'a> {
    pub fn new(package: Package<'a>) -> Self {
        let (changed, added, unused, gained, shown_properties) = Default::default();
        Self { package, changed, added, unused, gained, shown_properties, namer: None }
    }

    /// Gives a part new XML. `content_type` is empty if the file's own will do.
    pub fn set(&mut self, name: &str, text: String, content_type: &'static str) {
        match self.package.find(name).filter(|_| content_type.is_empty()) {
            Some(index) => _ = self.changed.insert(index, text),
            None => _ = self.added.insert(name.to_owned(), (text, content_type)),
        }
    }

    /// Adds a part, and the relationship of this type that leads to it from `owner`.
    pub fn add(&mut self, owner: &str, [kind, content_type]: [&'static str; 2], name: String, text: String) {
        self.set(&name, text, content_type);
        let word = kind.rsplit('/').next().unwrap_or_default().to_owned();
        let (id, full_kind) = (format!("retract-{word}"), kind.to_owned());
        let link = Relationship { id, kind: word, full_kind, target: name, is_external: false };
        self.gained.entry(self.package.find(owner)).or_default().push(link);
    }

    fn amend(&mut self, name: &str, goes: impl Fn(roxmltree::Node) -> bool, added: Vec<String>) -> Result<(), Error> {
        let text = self.package.text(name)?.unwrap_or_else(|| [DECLARATION, NO_RELATIONSHIPS].concat());
        amended(name, &text, goes, added)?.into_iter().for_each(|text| self.set(name, text, ""));
        Ok(())
    }

    /// A part as it goes out.
    fn text(&self, name: &str) -> Result<Cow<'_, str>, Error> {
        match self.package.find(name).and_then(|index| self.changed.get(&index)) {
            Some(changed) => Ok(changed.into()),
            None if let Some((added, _)) = self.added.get(name) => Ok(added.into()),
            None => Ok(self.package.text(name)?.unwrap_or_default().into()),
        }
    }

    /// Accepts the tracked changes of a part that is no story, since they name their authors.
    fn accept_changes(&mut self, name: &str) -> Result<(), Error> {
        let text = self.text(name)?;
        if text.contains("author") {
            let (mut out, mut at) = (String::new(), 0);
            for cut in private_bytes(xml::parse(name, &text)?.root_element()) {
                out += Bytes::between(std::mem::replace(&mut at, cut.end()), cut.start).within(&text);
            }
            let rest = text[at as usize..].to_owned();
            self.set(name, out + &rest, "");
        }
        Ok(())
    }

    /// Gives an XML part what `change` makes of it, if labels stay behind.
    fn clean(
        &mut self,
        name: &str,
        change: impl FnOnce(&roxmltree::Document, &Namer) -> Option<String>,
    ) -> Result<(), Error> {
        let is_xml = [".xml", ".rels"].iter().any(|end| name.to_ascii_lowercase().ends_with(end));
        if let Some(namer) = self.namer.as_ref().filter(|_| is_xml)
            && let text = self.text(name)?
            && !text.is_empty()
            && let Some(bare) = change(&xml::parse(name, &text)?, namer)
        {
            self.set(name, bare, "");
        }
        Ok(())
    }

    /// `parts` are all that go, each with whether it is among the [`DEFINITIONS`].
    fn remove_fonts(&mut self, fonts: Fonts, parts: &[(String, bool)]) -> Result<(), Error> {
        let (kept, in_all) = fonts.kept();
        let mut naming = parts.iter().filter(|(_, defines)| *defines || in_all);
        naming.try_for_each(|(name, _)| self.clean(name, |part, _| fonts::without_others(part, &kept)))
    }

    /// Puts a part's relationships right, and returns those that go out.
    fn relink(&mut self, part: &str) -> Result<Vec<Relationship>, Error> {
        let (index, mut links) = (self.package.find(part), self.package.relationships(part)?);
        let (mut lost, gained) =
            (self.unused.remove(&index).unwrap_or_default(), self.gained.remove(&index).unwrap_or_default());
        let doubtful =
            Vec::from_iter(links.iter().filter(|link| !PUBLIC_PARTS.split(' ').any(|kind| kind == link.kind)));
        if !doubtful.is_empty() {
            let (text, mut unnamed) =
                (self.text(part)?, FxHashSet::from_iter(doubtful.iter().map(|link| &link.id[..])));
            text.split(['"', '\'']).for_each(|value| _ = unnamed.remove(value));
            lost.extend(unnamed.into_iter().map(str::to_owned));
        }
        let blocks = links.iter().filter(|link| link.kind == "glossaryDocument" && self.namer.is_some());
        lost.extend(gained.iter().chain(blocks).map(|link| link.id.clone()));
        let folder = &part[..part.rfind('/').map_or(0, |slash| slash + 1)];
        let spell = |Relationship { id, full_kind, target, is_external, .. }: &Relationship| {
            let near = target.strip_prefix(folder).map_or_else(|| format!("/{target}"), str::to_owned);
            let (target, mode) = if *is_external { (target, " TargetMode=\"External\"") } else { (&near, "") };
            let [id, kind, target] = [id, full_kind, target].map(|text| escaped(text));
            format!("Relationship Id=\"{id}\" Type=\"{kind}\" Target=\"{target}\"{mode}")
        };
        if !lost.is_empty() {
            let goes = |node: roxmltree::Node| node.attribute("Id").is_some_and(|id| lost.contains(id));
            self.amend(&relationships_of(part), goes, gained.iter().map(spell).collect())?;
        }
        links.retain(|link| !lost.contains(&link.id));
        links.extend(gained);
        Ok(links)
    }

    /// Which of the file's parts go out. Cleans those on the way.
    fn reach(&mut self) -> Result<Vec<bool>, Error> {
        let is_harmless = |name: &String| self.namer.is_none() && HARMLESS_PARTS.iter().any(|end| name.ends_with(end));
        let mut goes = Vec::from_iter(self.package.names.iter().map(is_harmless));
        let (mut due, mut seen) = (vec![(String::new(), false)], FxHashSet::default());
        let (mut fonts, mut parts, mut font_tables) = (Some(Fonts::default()), Vec::new(), Vec::new());
        let replaced = FxHashSet::from_iter(self.added.keys().filter_map(|name| self.package.find(name)));
        loop {
            // A table of fonts leads only to the embedded ones that it still lists once all text is known.
            if let Some(fonts) = fonts.take_if(|_| due.is_empty()) {
                parts.extend(font_tables.iter().cloned());
                self.remove_fonts(fonts, &parts)?;
                due.append(&mut font_tables);
            }
            let Some((part, defines)) = due.pop() else { return Ok(goes) };
            parts.push((part.clone(), defines));
            for name in [&part, &relationships_of(&part), CONTENT_TYPES] {
                self.package.find(name).into_iter().for_each(|index| goes[index] = true);
            }
            self.clean(&part, |xml, namer| {
                let note = if defines { Fonts::note_definitions } else { Fonts::note_shown };
                fonts.iter_mut().for_each(|fonts| note(fonts, xml));
                without_labels(xml, namer)
            })?;
            let links = self.relink(&part)?;
            self.clean(&relationships_of(&part), without_labels)?;
            for Relationship { kind, target, .. } in links.into_iter().filter(|link| !link.is_external) {
                if !self.package.find(&target).is_some_and(|index| !replaced.contains(&index) && seen.insert(index)) {
                    continue;
                }
                match &kind[..] {
                    "core-properties" | "extended-properties" => {
                        let shown = self.shown_properties.clone();
                        let goes_out = |name: &str| {
                            PUBLIC_PROPERTIES.split(' ').any(|public| public == name)
                                || shown.contains(&name.to_lowercase()) && !PRIVATE_PROPERTIES.contains(&name)
                        };
                        self.amend(&target, |node| !goes_out(node.tag_name().name()), Vec::new())?
                    }
                    "settings" => {
                        self.amend(&target, |node| PRIVATE_SETTINGS.contains(&node.tag_name().name()), Vec::new())?
                    }
                    "styles" | "stylesWithEffects" | "numbering" | "glossaryDocument" => {
                        self.accept_changes(&target)?
                    }
                    _ => {}
                }
                let queue = if kind == "fontTable" { &mut font_tables } else { &mut due };
                queue.push((target, is_among(DEFINITIONS, &kind)));
            }
        }
    }

    pub fn finish(mut self) -> Result<Vec<u8>, Error> {
        let goes = self.reach()?;
        let is_gone = |node: roxmltree::Node| {
            node.attribute("PartName").is_some_and(|name| {
                self.package.find(name).map_or(self.added.contains_key(name.trim_start_matches('/')), |it| !goes[it])
            })
        };
        let declare = |(name, (_, kind)): (&String, &(String, &str))| {
            let kind = if kind.is_empty() { "application/vnd.openxmlformats-package.relationships+xml" } else { kind };
            format!("Override PartName=\"/{}\" ContentType=\"{kind}\"", escaped(name))
        };
        let types = self.package.text(CONTENT_TYPES)?.ok_or(Error::NotWord)?;
        let mut new = amended(CONTENT_TYPES, &types, is_gone, self.added.iter().map(declare))?.unwrap_or(types.clone());
        // Word refuses a .docx that says that it is a template.
        if let Some(at) = new.to_ascii_lowercase().find(".template.main+xml") {
            new.replace_range(at..at + ".template".len(), ".document");
        }
        if new != types {
            self.set(CONTENT_TYPES, new, "");
        }
        let is_list =
            |name: &&String| name.to_ascii_lowercase().ends_with(".rels") || name.eq_ignore_ascii_case(CONTENT_TYPES);
        let names = self.package.names.iter().zip(&goes).filter(|it| *it.1).map(|it| it.0).chain(self.added.keys());
        for name in Vec::from_iter(names.filter(is_list).cloned()) {
            self.clean(&name, paths::with_new_names)?;
        }
        self.pack(&goes).map_err(|error| Error::in_part("its zip", error))
    }

    fn pack(mut self, goes: &[bool]) -> zip::result::ZipResult<Vec<u8>> {
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        let renamed = |name: &String| self.namer.as_ref().map_or_else(|| name.clone(), |it| paths::renamed(name, it));
        for (index, name) in self.package.names.iter().enumerate().filter(|(index, _)| goes[*index]) {
            let name = &renamed(name);
            match self.changed.get(&index) {
                Some(text) => put(&mut zip, name, text)?,
                None if let Some(Picture::Cleaned(bare)) =
                    self.namer.as_ref().map(|_| Picture::of(&self.package, index)) =>
                {
                    put(&mut zip, name, bare)?
                }
                None => zip.raw_copy_file_rename(self.package.zip.by_index_raw(index)?, name)?,
            }
        }
        self.added.iter().try_for_each(|(name, (text, _))| put(&mut zip, &renamed(name), text))?;
        Ok(zip.finish()?.into_inner())
    }
}
