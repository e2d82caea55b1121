//! The text of large documents, kept between reads.
//!
//! Spelling out a text visits every fragment, and years of typing leave hundreds of thousands. Bringing a kept copy up
//! to date costs one pass over its bytes and the changes since, however busy the document is.

use std::collections::VecDeque;
use std::sync::Mutex;

use retract_sync::DocId;
use retract_text::{Document, Hunk, Version};

/// A shorter history has too few fragments to matter.
const MIN_OPERATIONS: u64 = 50_000;
/// Past this many operations, catching a text up costs more than spelling it out.
const MAX_BEHIND: u64 = 20_000;
const BUDGET_BYTES: usize = 64 << 20;

/// The least recently read first.
#[derive(Default)]
pub struct Texts(Mutex<VecDeque<Kept>>);

struct Kept {
    doc: DocId,
    version: Version,
    text: String,
}

impl Texts {
    pub fn present(&self, doc: DocId, document: &mut Document) -> String {
        if document.operations() < MIN_OPERATIONS {
            return document.text();
        }
        let lock = || self.0.lock().expect("no holder of the lock panics");
        let mut all = lock();
        let kept = all.iter().position(|kept| kept.doc == doc).and_then(|index| all.remove(index));
        // The work on a document may panic without ending the peer.
        drop(all);
        let caught_up = kept.and_then(|kept| {
            let hunks = recent_hunks(document, &kept.version)?;
            Some(if hunks.is_empty() { kept.text } else { rework(&kept.text, &hunks, Towards::Newer) })
        });
        let text = caught_up.unwrap_or_else(|| document.text());
        let (kept, mut all) = (Kept { doc, version: document.version(), text: text.clone() }, lock());
        all.push_back(kept);
        while all.iter().map(|kept| kept.text.len()).sum::<usize>() > BUDGET_BYTES {
            all.pop_front();
        }
        text
    }

    pub fn at(&self, doc: DocId, document: &mut Document, version: &Version) -> Result<String, retract_text::Error> {
        if document.operations() >= MIN_OPERATIONS
            && let Some(hunks) = recent_hunks(document, version)
        {
            return Ok(rework(&self.present(doc, document), &hunks, Towards::Older));
        }
        document.text_at(version)
    }
}

fn recent_hunks(document: &mut Document, since: &Version) -> Option<Vec<Hunk>> {
    document.operations_since(since).ok().filter(|&count| count <= MAX_BEHIND && !document.is_far_back(since))?;
    document.hunks_since(since).ok()
}

enum Towards {
    Newer,
    Older,
}

/// Turns the text on one side of some hunks into the text on the other.
fn rework(mut rest: &str, hunks: &[Hunk], towards: Towards) -> String {
    let (mut text, mut chars_done) = (String::with_capacity(rest.len()), 0);
    for Hunk { at, removed, inserted } in hunks {
        let (going, coming) = match towards {
            Towards::Newer => (removed, inserted),
            Towards::Older => (inserted, removed),
        };
        let (same, after) = rest.split_at(bytes_of(rest, at.chars as usize - chars_done));
        text.extend([same, coming]);
        rest = after.strip_prefix(going.as_str()).expect("hunks fit the texts that they lie between");
        chars_done = at.chars as usize + removed.chars().count();
    }
    text + rest
}

/// The bytes in the first `chars` characters. Counting a slice is many times faster than stepping through it.
fn bytes_of(text: &str, mut chars: usize) -> usize {
    let mut bytes = 0;
    while chars > 0 && bytes < text.len() {
        let end = text.ceil_char_boundary(bytes + chars);
        chars -= text[bytes..end].chars().count();
        bytes = end;
    }
    bytes
}

#[cfg(test)]
mod tests {
    use retract_text::{AuthorKind, Edit, Signature, Splice, Unit};

    use super::*;

    #[test]
    fn a_kept_text_is_the_documents_own_now_and_at_earlier_versions() {
        let (author, label, origin) = ("ada".to_owned(), String::new(), String::new());
        let signature = Signature {
            author,
            kind: AuthorKind::Person,
            label,
            origin,
            time_ms: 1,
            nonce: 1,
            automatic: false,
            token: None,
        };
        let (mut document, texts, doc) = (Document::new(), Texts::default(), DocId([0; 16]));
        let run = document.create(&signature, "start \u{1f600} end", &[], None).unwrap().id.run;
        let mut earlier = document.version();
        for step in 0..MIN_OPERATIONS as usize + 3_000 {
            let len = document.size().chars as usize;
            let at = step * 7_919 % len;
            let insert = ["a", "\u{e9} ", "\u{1f600}", "\u{6f22}\u{5b57}"][step % 4];
            let splices = [Splice { at, delete: (step % 3).min(len - at), insert }];
            document
                .edit(&Edit {
                    run,
                    base: None,
                    steps: &splices.map(retract_text::Step::Typed),
                    unit: Unit::Scalar,
                    key: None,
                })
                .unwrap();
            if document.operations() > MIN_OPERATIONS && step % 97 == 0 {
                assert!(texts.present(doc, &mut document) == document.text());
                assert!(texts.at(doc, &mut document, &earlier) == document.text_at(&earlier));
                earlier = document.version();
            }
        }
        assert_eq!(texts.0.lock().unwrap().len(), 1);
    }
}
