//! Which list of a document's authors this peer last showed to whom. It stands in for the `seen` that a share lacks.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use blake3::Hash;
use retract_sync::DocId;

use crate::handle::Handle;

/// It remembers at least so many, and at most twice that.
const REMEMBERED: usize = 32_768;

/// The newer ones first, each by its document and its reader's name.
type Generations = [HashMap<(DocId, Hash), Hash>; 2];

#[derive(Default)]
pub struct ShownLists(Mutex<Generations>);

fn generations(handle: &Handle) -> MutexGuard<'_, Generations> {
    handle.api.shown_lists.0.lock().expect("no holder of the lock panics")
}

fn entry(handle: &Handle, authors: &[String]) -> ((DocId, Hash), Hash) {
    ((handle.doc, blake3::hash(handle.caller.author().as_bytes())), blake3::hash(authors.join("\n").as_bytes()))
}

/// For a reply that has the list.
pub fn note(handle: &Handle, authors: Option<&[String]>) {
    let Some((reader, list)) = authors.map(|authors| entry(handle, authors)) else { return };
    let [newer, older] = &mut *generations(handle);
    if newer.len() >= REMEMBERED {
        *older = std::mem::take(newer);
    }
    newer.insert(reader, list);
}

pub fn was_last(handle: &Handle, authors: &[String]) -> bool {
    let (reader, list) = entry(handle, authors);
    generations(handle).iter().find_map(|shown| shown.get(&reader)) == Some(&list)
}
