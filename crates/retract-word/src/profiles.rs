//! Colour profiles without their words, such as who made them and for which device.

use std::io::{Read, Write};

use crate::pictures::{checksum, number};

/// The tags that say what the colours are.
const TAGS: &str = "rXYZ gXYZ bXYZ rTRC gTRC bTRC kTRC wtpt bkpt lumi chad chrm cicp A2B0 A2B1 A2B2 B2A0 B2A1 B2A2 \
    D2B0 D2B1 D2B2 D2B3 B2D0 B2D1 B2D2 B2D3 gamt";
/// Of the header: its size; its version, class and spaces; its signature; its intent and light.
const HEADER: [std::ops::Range<usize>; 4] = [0..4, 8..24, 36..40, 64..80];
const TABLE: usize = 132;
const MOST_TAGS: usize = 100;
/// Of a PNG's, which is packed. A screen's profile is far smaller.
const MOST_UNPACKED: u64 = 256 << 10;

/// As long as it was, with the rest zeroed. `None` if it is damaged.
pub fn bare(profile: &[u8]) -> Option<Vec<u8>> {
    let (mut out, mut table) = (vec![0; profile.len()], Vec::new());
    let count = number(profile, TABLE - 4, 4, true).filter(|&it| it <= MOST_TAGS && &profile[36..40] == b"acsp")?;
    let mut kept = HEADER.to_vec();
    for entry in profile.get(TABLE..TABLE + 12 * count)?.chunks(12) {
        if TAGS.split(' ').any(|tag| tag.as_bytes() == &entry[..4]) {
            let (at, len) = (number(entry, 4, 4, true)?, number(entry, 8, 4, true)?);
            kept.push((at >= TABLE + 12 * count).then_some(at..at + len)?);
            table.extend(entry);
        }
    }
    for bytes in kept {
        out.get_mut(bytes.clone())?.copy_from_slice(&profile[bytes]);
    }
    out[TABLE - 1] = (table.len() / 12) as u8;
    out[TABLE..][..table.len()].copy_from_slice(&table);
    Some(out)
}

/// The whole chunk, for the data of an `iCCP`.
pub fn of_png(data: &[u8]) -> Option<Vec<u8>> {
    let (packed, mut profile) = (data.get(memchr::memchr(0, data)? + 2..)?, Vec::new());
    let size = flate2::read::ZlibDecoder::new(packed).take(MOST_UNPACKED).read_to_end(&mut profile).ok()?;
    let mut packer = flate2::write::ZlibEncoder::new(b"iCCPICC\0\0".to_vec(), flate2::Compression::default());
    packer.write_all(&bare(&profile).filter(|_| (size as u64) < MOST_UNPACKED)?).ok()?;
    let chunk = packer.finish().ok()?;
    Some([&(chunk.len() as u32 - 4).to_be_bytes()[..], &chunk, &checksum(&chunk).to_be_bytes()].concat())
}

/// For one that lies in some pieces of a picture, which are zeroed if it is damaged.
pub fn clean_in_place(picture: &mut [u8], pieces: &[std::ops::Range<usize>]) {
    let profile = Vec::from_iter(pieces.iter().flat_map(|piece| &picture[piece.clone()]).copied());
    let mut bytes = bare(&profile).unwrap_or_default().into_iter();
    pieces.iter().cloned().flatten().for_each(|at| picture[at] = bytes.next().unwrap_or(0));
}
