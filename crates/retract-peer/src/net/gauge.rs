//! Follows the frames in a WebSocket's incoming bytes, to tell how much its messages will take.

use std::io::Cursor;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::OpCode;

const LONGEST_HEADER: usize = 14;

#[derive(Default)]
pub struct Gauge {
    /// The start of a header that a read has cut.
    header: Vec<u8>,
    /// What is still to come of the present frame.
    left: usize,
    is_data: bool,
    /// The last data frame did not end its message.
    is_continued: bool,
    announced: usize,
}

impl Gauge {
    /// Takes the next bytes of the stream, and says how many of them are a message's own.
    pub fn measure(&mut self, mut bytes: &[u8]) -> usize {
        let mut data = 0;
        while !bytes.is_empty() {
            let taken = if self.left == 0 {
                self.read_header(bytes)
            } else {
                let taken = self.left.min(bytes.len());
                self.left -= taken;
                data += if self.is_data { taken } else { 0 };
                taken
            };
            bytes = &bytes[taken..];
        }
        data
    }

    /// Says how many bytes it took.
    fn read_header(&mut self, bytes: &[u8]) -> usize {
        let before = self.header.len();
        self.header.extend(bytes.iter().take(LONGEST_HEADER - before));
        let mut cursor = Cursor::new(&self.header);
        let (is_data, is_final, length) = match FrameHeader::parse(&mut cursor) {
            Ok(None) => return self.header.len() - before,
            Ok(Some((header, length))) => (matches!(header.opcode, OpCode::Data(_)), header.is_final, length),
            // The library will end the connection there.
            Err(_) => {
                self.left = usize::MAX;
                return 0;
            }
        };
        let taken = cursor.position() as usize - before;
        (self.left, self.is_data) = (length.try_into().unwrap_or(usize::MAX), is_data);
        self.header.clear();
        if is_data {
            (self.announced, self.is_continued) = (self.announced.saturating_add(self.left), !is_final);
        }
        taken
    }

    /// A message of this length has been taken off the stream.
    pub fn deliver(&mut self, bytes: usize) {
        self.announced -= bytes;
    }

    /// What the headers so far say of the frames that have not been delivered.
    pub fn announced(&self) -> usize {
        self.announced.saturating_add(if self.is_data { 0 } else { self.left })
    }

    pub fn is_between_messages(&self) -> bool {
        self.announced() == 0 && self.header.is_empty() && !self.is_continued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(first: u8, length: u16) -> Vec<u8> {
        [&[first, 0xfe][..], &length.to_be_bytes(), &[0; 4], &vec![b' '; length.into()]].concat()
    }

    #[test]
    fn pings_between_fragments_neither_count_nor_end_the_message_however_the_stream_is_cut() {
        let unfinished = [frame(0x01, 3_000), frame(0x89, 100), frame(0x00, 0), frame(0x89, 0)].concat();
        for piece in [1, 3, 7, 2_048, 10_000] {
            let mut gauge = Gauge::default();
            assert_eq!(unfinished.chunks(piece).map(|bytes| gauge.measure(bytes)).sum::<usize>(), 3_000);
            assert_eq!((gauge.announced(), gauge.is_between_messages()), (3_000, false));
            let last = frame(0x80, 500);
            assert_eq!((gauge.measure(&last[..9]), gauge.announced()), (1, 3_500));
            gauge.measure(&last[9..]);
            gauge.deliver(3_500);
            assert!(gauge.is_between_messages());
        }
    }

    #[test]
    fn a_control_frame_that_claims_to_be_long_counts_too() {
        let mut gauge = Gauge::default();
        gauge.measure(&frame(0x89, 60_000)[..8]);
        assert_eq!(gauge.announced(), 60_000);
    }
}
