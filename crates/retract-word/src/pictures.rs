//! Pictures without their metadata, such as who took them, where, and what their files were called.
//!
//! Each format has a list of what it keeps. No pixel is decoded.

use crate::package::Package;
use crate::{profiles, xml};

const SVG: &str = "http://www.w3.org/2000/svg";
const PNG_CHUNKS: &str = "IHDR PLTE IDAT IEND tRNS cHRM gAMA sBIT sRGB cICP bKGD pHYs acTL fcTL fdAT";
const ORIENTATION: usize = 274;
const PROFILE: usize = 34675;

pub enum Picture {
    /// It has no metadata, or is one of the file's XML parts.
    Bare,
    Cleaned(Vec<u8>),
    /// It is damaged, or of another format.
    Unread,
}

impl Picture {
    pub fn of(package: &Package, part: usize) -> Self {
        let (name, mut bytes) = (package.names[part].to_ascii_lowercase(), Vec::new());
        if name.ends_with(".xml") || name.ends_with(".rels") {
            return Self::Bare;
        }
        match package.unpack(part, &mut bytes).ok().and_then(|_| bare(&bytes)) {
            Some(bare) if bare == bytes => Self::Bare,
            bare => bare.map_or(Self::Unread, Self::Cleaned),
        }
    }
}

/// As a zip has it.
pub fn checksum(bytes: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(bytes);
    crc.sum()
}

fn bare(file: &[u8]) -> Option<Vec<u8>> {
    match file {
        [0x89, b'P', b'N', b'G', ..] => png(file),
        [0xff, 0xd8, ..] => jpeg(file),
        [b'G', b'I', b'F', ..] => gif(file),
        [b'I', b'I', 42, 0, ..] | [b'M', b'M', 0, 42, ..] => tiff(file),
        [1, 0, 0, 0, ..] if file.get(40..44)? == b" EMF" => emf(file),
        // Its latest header can lead to a colour profile, or name the file of one.
        [b'B', b'M', ..] if file.get(14) == Some(&124) && matches!(file.get(70..74)?, b"DEBM" | b"KNIL") => None,
        // Other bitmaps and old metafiles have no place for any.
        [] | [b'B', b'M', ..] | [0xd7, 0xcd, 0xc6, 0x9a, ..] | [1 | 2, 0, 9, 0, ..] => Some(file.to_vec()),
        _ => svg(str::from_utf8(file).ok()?),
    }
}

pub fn number(file: &[u8], at: usize, len: usize, is_big_endian: bool) -> Option<usize> {
    let (bytes, push) = (file.get(at..at + len)?.iter(), |all: usize, &byte: &u8| all << 8 | usize::from(byte));
    Some(if is_big_endian { bytes.fold(0, push) } else { bytes.rfold(0, push) })
}

fn png(file: &[u8]) -> Option<Vec<u8>> {
    let (mut out, mut rest) = (file.get(..8)?.to_vec(), &file[8..]);
    let mut has_profile = false;
    loop {
        let chunk = rest.split_off(..number(rest, 0, 4, true)? + 12)?;
        if PNG_CHUNKS.split(' ').any(|kind| kind.as_bytes() == &chunk[4..8]) {
            out.extend(chunk);
        } else if &chunk[4..8] == b"iCCP" && !std::mem::replace(&mut has_profile, true) {
            out.extend(profiles::of_png(&chunk[8..chunk.len() - 4]).unwrap_or_default());
        }
        if &chunk[4..8] == b"IEND" {
            return Some(out);
        }
    }
}

fn jpeg(file: &[u8]) -> Option<Vec<u8>> {
    let (mut out, mut rest) = (file[..2].to_vec(), &file[2..]);
    let mut profile = Vec::new();
    loop {
        let is_marker = |two: &[u8]| two[0] == 0xff && !matches!(two[1], 0 | 1 | 0xd0..=0xd7 | 0xff);
        out.extend(rest.split_off(..rest.windows(2).position(is_marker)?)?);
        if rest[1] == 0xd9 {
            out.extend(&rest[..2]);
            profiles::clean_in_place(&mut out, &profile);
            return Some(out);
        }
        let segment = rest.split_off(..number(rest, 2, 2, true)? + 2)?;
        match (segment[1], segment.get(4..)?) {
            // Without its thumbnail.
            (0xe0, data) if data.starts_with(b"JFIF\0") => {
                out.extend([b"\xff\xe0\0\x10", data.get(..12)?, b"\0\0"].concat())
            }
            (0xe1, data) if let Some(turn @ 2..=8) = data.strip_prefix(b"Exif\0\0").and_then(orientation) => {
                out.extend(b"\xff\xe1\0\x22Exif\0\0MM\0\x2a\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0");
                out.extend([turn as u8, 0, 0, 0, 0, 0, 0]);
            }
            (0xe2, data) if let Some([_, _, piece @ ..]) = data.strip_prefix(b"ICC_PROFILE\0") => {
                out.extend(segment);
                profile.push(out.len() - piece.len()..out.len());
            }
            (0xee, data) if data.starts_with(b"Adobe") => out.extend(segment),
            (0xe0..=0xef | 0xfe, _) => {}
            _ => out.extend(segment),
        }
    }
}

fn gif(file: &[u8]) -> Option<Vec<u8>> {
    let colours = |flags: u8| if flags & 0x80 == 0 { 0 } else { 6 << (flags & 7) };
    let mut rest = file;
    let mut out = rest.split_off(..13 + colours(*file.get(10)?))?.to_vec();
    loop {
        let (mut end, is_kept) = match rest {
            [b',', ..] => (11 + colours(*rest.get(9)?), true),
            [b'!', kind, data @ ..] => (2, *kind == 0xf9 || data.starts_with(b"\x0bNETSCAPE2.0")),
            [b';', ..] => return Some([&out, &rest[..1]].concat()),
            _ => return None,
        };
        while let len @ 1.. = *rest.get(end)? {
            end += 1 + usize::from(len);
        }
        out.extend(rest.split_off(..end + 1)?.iter().filter(|_| is_kept));
    }
}

/// Where the entries of a TIFF's first directory are.
fn entries(file: &[u8]) -> Option<std::iter::StepBy<std::ops::Range<usize>>> {
    let start = number(file, 4, 4, file.starts_with(b"M"))?;
    Some((start + 2..start + 2 + 12 * number(file, start, 2, file.starts_with(b"M"))?).step_by(12))
}

fn orientation(exif: &[u8]) -> Option<usize> {
    let short = |at| number(exif, at, 2, exif.starts_with(b"M"));
    short(entries(exif)?.find(|&at| short(at) == Some(ORIENTATION))? + 8)
}

/// All that its first page needs stays in its place, and the rest is zeroed.
fn tiff(file: &[u8]) -> Option<Vec<u8>> {
    let is_big_endian = file[0] == b'M';
    let read = |at, len| number(file, at, len, is_big_endian);
    let (mut out, mut room, mut directory) = (vec![0; file.len()], 2 * file.len(), vec![0; 2]);
    let mut keep = |at: usize, len: usize| {
        room = room.checked_sub(len)?;
        out.get_mut(at..at + len).map(|own| own.copy_from_slice(&file[at..at + len]))
    };
    // The lists of where its strips or tiles are, and of how long they are.
    let (mut lists, mut profile) = ([(0, 0, 0); 2], None);
    for entry in entries(file)? {
        let (tag, count) = (read(entry, 2)?, read(entry + 4, 4)?);
        if (512..=521).contains(&tag) {
            // The old kind of JPEG has further offsets.
            return None;
        } else if matches!(tag, 254..=266 | 273..=284 | 290..=301 | 317..=325 | 332 | 338..=341 | 347 | 529..=532 | PROFILE)
        {
            let size = *[0, 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8].get(read(entry + 2, 2)?)?;
            let at = if size * count <= 4 { entry + 8 } else { read(entry + 8, 4)? };
            keep(at, size * count)?;
            profile = profile.or((tag == PROFILE).then_some(at..at + size * count));
            directory.extend(file.get(entry..entry + 12)?);
            if let Some(which) = [[273, 324], [279, 325]].iter().position(|it| it.contains(&tag)) {
                lists[which] = (at, Some(size).filter(|it| matches!(it, 2 | 4))?, count);
            }
        }
    }
    for index in 0..(lists[0].2 == lists[1].2).then_some(lists[0].2)? {
        let [at, len] = lists.map(|(at, size, _)| read(at + index * size, size));
        keep(at?, len?)?;
    }
    keep(0, 8)?;
    profiles::clean_in_place(&mut out, profile.as_slice());
    let count = (directory.len() / 12) as u16;
    directory[..2].copy_from_slice(&if is_big_endian { count.to_be_bytes() } else { count.to_le_bytes() });
    directory.extend([0; 4]);
    out.get_mut(read(4, 4)?..)?.get_mut(..directory.len())?.copy_from_slice(&directory);
    Some(out)
}

/// Its description names the picture and the program that drew it.
fn emf(file: &[u8]) -> Option<Vec<u8>> {
    let (mut out, [len, at]) = (file.to_vec(), [60, 64].map(|at| number(file, at, 4, false)));
    // A Mac puts a whole PDF in.
    memchr::memmem::find(file, b"%PDF-").is_none().then_some(())?;
    out.get_mut(at?..at? + 2 * len?)?.fill(0);
    Some(out)
}

fn svg(text: &str) -> Option<Vec<u8>> {
    let document = xml::parse("", text).ok().filter(|it| it.root_element().has_tag_name((SVG, "svg")))?;
    let (mut out, mut done) = (String::new(), 0);
    let mut cut = |bytes: std::ops::Range<usize>| {
        if bytes.start >= done {
            out += &text[std::mem::replace(&mut done, bytes.end)..bytes.start];
        }
    };
    for node in document.descendants().skip(1).filter(|it| !it.is_text()) {
        let tag = node.tag_name();
        if tag.namespace() != Some(SVG) || matches!(tag.name(), "metadata" | "title" | "desc") {
            cut(node.range());
        } else if tag.name() == "image" {
            return None;
        }
        let is_foreign = |it: &roxmltree::Attribute| {
            it.namespace().is_some_and(|uri| !uri.starts_with("http://www.w3.org/"))
                || ["data-", "aria-"].iter().any(|start| it.name().starts_with(start))
        };
        node.attributes().filter(is_foreign).for_each(|it| cut(it.range()));
    }
    Some((out + &text[done..]).into_bytes())
}
