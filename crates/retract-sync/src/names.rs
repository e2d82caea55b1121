//! The authors that a peer knows of. There is no list of users, so a name is known once it has written or signed in.

use std::collections::{BTreeMap, BTreeSet};

use retract_store::Request;
use unicode_normalization::UnicodeNormalization;

use crate::{Action, Node, Time};

/// The authors of tokens that were dated ahead when they were shown. No clock would lead a revocation to those.
const BLOB: &str = "bearers";
/// Far above any firm's staff. Only whoever holds the cluster's key can make names.
const MAX_BEARERS: usize = 100_000;
/// How far ahead of the others a clock can be without being wrong.
const USUAL_LEAD_MS: u64 = 300_000;

/// The same for names that differ only in case, spacing or how their letters are encoded. Revocations store its hash.
pub fn fold_name(name: &str) -> String {
    let plain: String = name.nfkc().collect();
    // Going through upper case gives `ß` and `ss`, and the two small sigmas, one form.
    plain.to_uppercase().to_lowercase().split_whitespace().collect::<Vec<_>>().join(" ").nfc().collect()
}

/// Authors, each with the greatest time of issue among their tokens that were seen, or else zero.
pub type Names = BTreeMap<String, u64>;

pub(crate) fn recover(blobs: &BTreeMap<String, Vec<u8>>) -> Names {
    blobs.get(BLOB).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

impl Node {
    /// Remembers that a good token with these claims was shown: until this peer stops, or its date has come if that is later.
    /// Says whether that left something to store.
    pub fn note_bearer(&mut self, now: Time, token_id: &str, author: &str, issued_ms: u64) -> bool {
        if self.tokens.len() < MAX_BEARERS && !self.tokens.contains_key(token_id) {
            self.tokens.insert(token_id.to_owned(), author.to_owned());
        }
        if !self.bearers.get(author).map_or(self.bearers.len() < MAX_BEARERS, |latest| *latest < issued_ms) {
            return false;
        }
        self.bearers.insert(author.to_owned(), issued_ms);
        let now_ms = self.clocks.earliest_now(now).unwrap_or(u64::MAX).min(now.unix_ms);
        if issued_ms > now_ms {
            let ahead = BTreeMap::from_iter(self.bearers.iter().filter(|(_, issued_ms)| **issued_ms > now_ms));
            let bytes = postcard::to_stdvec(&ahead).expect("a vector takes any length");
            self.actions.push_back(Action::Disk(Request::PutBlob { name: BLOB.into(), bytes }));
        }
        issued_ms > now_ms
    }

    /// Only its date says that a revoked author's token is a new one. If that is still ahead of every clock, it says nothing.
    pub fn may_have_escaped_revocation(&self, now: Time, author: &str, issued_ms: u64) -> bool {
        let is_behind = |clock_ms: &u64| clock_ms.saturating_add(USUAL_LEAD_MS) < issued_ms;
        let now_ms = self.clocks.time_at(now.steady_ms).filter(|it| is_behind(it) && is_behind(&now.unix_ms));
        now_ms.and_then(|now_ms| self.endings.revokers_clock_ms(author, now_ms)).as_ref().is_some_and(is_behind)
    }

    /// Whether exactly this name has signed in here.
    pub fn has_seen_bearer(&self, author: &str) -> bool {
        self.bearers.contains_key(author)
    }

    /// The known spellings of these names.
    pub(crate) fn spellings(&self, asked: &[String]) -> Names {
        let asked: BTreeSet<String> = asked.iter().map(|name| fold_name(name)).collect();
        let mut known: BTreeMap<&str, u64> = self.bearers.iter().map(|(name, ms)| (name.as_str(), *ms)).collect();
        let writers =
            self.agenda.census.authors.iter().filter(|(_, folded)| asked.contains(*folded)).map(|(name, _)| name);
        for name in writers.chain(self.members().filter_map(|member| member.profile.owner.as_ref())) {
            known.entry(name).or_default();
        }
        let matching = known.into_iter().filter(|(name, _)| asked.contains(&fold_name(name)));
        matching.map(|(name, ms)| (name.to_owned(), ms)).collect()
    }
}
