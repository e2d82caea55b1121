//! A snapshot's outer layer: five bytes of header, then each column's length and its zstd frame.

const HEADER: &[u8; 5] = b"RTXT\x01";

fn put_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

fn take_varint(bytes: &mut &[u8]) -> usize {
    let digits = bytes.split_off(..=bytes.iter().position(|&byte| byte < 0x80).unwrap()).unwrap();
    digits.iter().rev().fold(0, |value, &byte| value << 7 | usize::from(byte & 0x7f))
}

pub fn from_columns<'a>(columns: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut compressor = zstd::bulk::Compressor::new(-9).unwrap();
    let mut out = HEADER.to_vec();
    for column in columns.take(40) {
        let frame = compressor.compress(column).unwrap();
        put_varint(&mut out, column.len());
        put_varint(&mut out, frame.len());
        out.extend(frame);
    }
    out
}

pub fn to_columns(snapshot: &[u8]) -> Vec<Vec<u8>> {
    let mut rest = snapshot.strip_prefix(HEADER).unwrap();
    let mut columns = Vec::new();
    while !rest.is_empty() {
        let (len, frame_len) = (take_varint(&mut rest), take_varint(&mut rest));
        columns.push(zstd::bulk::decompress(rest.split_off(..frame_len).unwrap(), len).unwrap());
    }
    columns
}
