//! How long a thread may grow, and how much of a longer one is read. Merges and earlier releases pass no limit on writing.

use retract_api::{Code, limits};
use retract_text::{AttributeWrite, Document, RunId};
use rustc_hash::FxHashMap;

use super::{REPLY, THREADS, writes_about};
use crate::failure::{Failure, Result};

/// What a comment counts besides its stored words.
const COMMENT_BYTES: usize = 1 << 10;
/// Reading more holds up typing.
const FEW_BYTES: usize = 512 << 10;
/// Three sides of a partition can each fill a thread, and all of it is read.
const READ_BYTES: usize = 3 * limits::THREAD_BYTES;

fn bytes(write: &AttributeWrite) -> usize {
    COMMENT_BYTES + write.value.len()
}

fn author<'a>(document: &'a Document, write: &AttributeWrite) -> &'a str {
    document.signature(write.run).map_or("", |by| &by.author)
}

/// For each thread, the bytes that are read of it.
pub fn of_threads(document: &Document) -> impl Iterator<Item = usize> {
    document.writes_of(THREADS).into_iter().map(|thread| {
        bytes(&thread) + READ_BYTES.min(writes_about(document, thread.run, REPLY).iter().map(bytes).sum())
    })
}

pub fn are_few(document: &Document) -> bool {
    of_threads(document).try_fold(FEW_BYTES, usize::checked_sub).is_some()
}

/// One author may take a quarter of the room that the others have left, so nobody can fill a thread alone.
pub fn check_room(document: &Document, thread: RunId, writer: &str) -> Result<()> {
    let replies = writes_about(document, thread, REPLY);
    let weighed = replies.iter().map(|it| bytes(it) * if author(document, it) == writer { 4 } else { 1 });
    if weighed.sum::<usize>() >= limits::THREAD_BYTES {
        return Err(Failure::new(Code::TooLarge, "this thread has no room for more of your replies; begin a new one"));
    }
    Ok(())
}

/// Cuts an overlong thread down to the latest replies of each author, and says how many it has left out.
pub fn shortened<'a>(
    document: &Document,
    mut replies: Vec<AttributeWrite<'a>>,
) -> (Vec<AttributeWrite<'a>>, Option<u32>) {
    let all = replies.len();
    if replies.iter().map(bytes).sum::<usize>() > READ_BYTES {
        let mut left = FxHashMap::<_, usize>::default();
        replies.iter().for_each(|reply| *left.entry(author(document, reply)).or_default() += bytes(reply));
        let share = limits::THREAD_BYTES / left.len();
        replies.retain(|reply| {
            let own = left.entry(author(document, reply)).or_default();
            std::mem::replace(own, *own - bytes(reply)) <= share
        });
    }
    let unlisted = (all - replies.len()) as u32;
    (replies, (unlisted > 0).then_some(unlisted))
}
