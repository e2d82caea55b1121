//! Cuts a long reply into pages. A page's `next_from` also says what was read so far, since that can change meanwhile.

use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use serde_json::{Value, json};

use super::BUDGET;

/// The fields of an entry that edits elsewhere change.
const SURROUNDINGS: [&str; 4] = ["at", "length", "before", "after"];
const SHIFTED: &str = "This list has changed since the page before, so entries may be missing or stand twice. \
    Call again without `from`.";

#[derive(Deserialize, JsonSchema)]
#[serde(untagged)]
#[schemars(inline)]
enum Given {
    Next(String),
    Count(u32),
}

/// Where a page starts.
#[derive(Clone, Default, Deserialize, JsonSchema)]
#[serde(try_from = "Given")]
#[schemars(inline, with = "Given")]
pub struct Start {
    pub skip: usize,
    /// For a text, its version. For a list, a digest of the entries before this page.
    pub seen: Option<String>,
}

impl TryFrom<Given> for Start {
    type Error = &'static str;

    fn try_from(given: Given) -> Result<Self, Self::Error> {
        let next = match given {
            Given::Count(skip) => return Ok(Self { skip: skip as usize, seen: None }),
            Given::Next(next) => next,
        };
        let (skip, seen) = next.split_once(':').map_or((&next[..], None), |(skip, seen)| (skip, Some(seen.into())));
        let skip: u32 = skip.parse().map_err(|_| "`from` must be the `next_from` of the reply before")?;
        Ok(Self { skip: skip as usize, seen })
    }
}

pub fn next_from(skip: usize, seen: &str) -> String {
    format!("{skip}:{seen}")
}

/// The entries from `from` on that fit the budget, with the total and where the next page starts.
pub fn page(entries: impl ExactSizeIterator<Item = Value>, from: Option<&Start>) -> Value {
    page_in(BUDGET, entries, from)
}

/// The same in `room` characters, for a list that shares a reply with others.
pub fn page_in(room: usize, entries: impl ExactSizeIterator<Item = Value>, from: Option<&Start>) -> Value {
    page_of(room, entries.len(), entries, from)
}

/// The same, given only the first entries of `total`.
pub fn page_of(room: usize, total: usize, mut entries: impl Iterator<Item = Value>, from: Option<&Start>) -> Value {
    let (Start { skip, seen }, mut digest) = (from.cloned().unwrap_or_default(), Digest::default());
    entries.by_ref().take(skip).for_each(|entry| digest.add(&entry));
    let has_shifted = seen.is_some_and(|seen| seen != digest.short());
    let mut spent = 0;
    let fits = |entry: &Value| {
        let has_room = spent < room;
        spent += entry.to_string().chars().count();
        has_room
    };
    let items: Vec<_> = entries.take_while(fits).inspect(|entry| digest.add(entry)).collect();
    let next = Some(skip + items.len()).filter(|&next| next < total).map(|next| next_from(next, &digest.short()));
    json!({ "total": total, "next_from": next, "items": items, "warning": has_shifted.then_some(SHIFTED) })
}

/// One `from` goes to all the lists of a reply, but came from only one. If any is unchanged, it was that one.
pub fn share_warning(reply: &mut Value, lists: &[&str]) {
    let is_unchanged = lists.iter().any(|list| reply[list].is_object() && reply[list]["warning"].is_null());
    for list in lists.iter().filter(|_| is_unchanged) {
        reply[list].as_object_mut().and_then(|page| page.remove("warning"));
    }
}

#[derive(Default)]
struct Digest(blake3::Hasher);

impl Digest {
    fn add(&mut self, entry: &Value) {
        let own = entry.as_object().into_iter().flatten().filter(|(name, _)| !SURROUNDINGS.contains(&name.as_str()));
        own.for_each(|(_, value)| _ = self.0.update(value.to_string().as_bytes()));
    }

    fn short(&self) -> String {
        self.0.finalize().to_hex()[..8].into()
    }
}
