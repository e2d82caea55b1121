//! The authors that a peer knows of. A token needs no entry in any list, so a name is known once it has written or signed in.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use retract_store::Request;
use retract_text::{AuthorKind, Signature};
use serde::{Deserialize, Serialize};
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

/// The hash of a [folded](fold_name) name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FoldedName(u128);

impl FoldedName {
    pub fn of(name: &str) -> Self {
        let hash = blake3::hash(fold_name(name).as_bytes());
        Self(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// The ID for the token of an agent that works for this name. A run says no more of its token than that ID, so its
    /// first half stands for the name.
    pub fn token_id(self, random: u32) -> u64 {
        ((self.0 >> 96) as u64) << 32 | u64::from(random)
    }

    /// Whom the writer may work for. That decides only whose edits are marked, never who gets in.
    pub(crate) fn behind(by: &Signature) -> Option<RangeInclusive<Self>> {
        let first = u128::from(by.token.filter(|_| by.kind == AuthorKind::Agent)?.id >> 32) << 96;
        Some(Self(first)..=Self(first | u128::MAX >> 32))
    }

    /// The writer's own name, and those.
    pub(crate) fn answering_for(by: &Signature) -> impl Iterator<Item = RangeInclusive<Self>> + use<> {
        let own = Self::of(&by.author);
        [own..=own].into_iter().chain(Self::behind(by))
    }

    pub(crate) fn parse(digest: &str) -> Option<Self> {
        u128::from_str_radix(digest, 16).ok().map(Self)
    }
}

impl fmt::Display for FoldedName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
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
        let users = asked.iter().filter_map(|name| self.register().user(name));
        let users = users.filter(|user| user.first_signed_in_ms().is_some()).map(|user| &user.name);
        for name in writers.chain(users).chain(self.members().filter_map(|member| member.profile.owner.as_ref())) {
            known.entry(name).or_default();
        }
        let matching = known.into_iter().filter(|(name, _)| asked.contains(&fold_name(name)));
        matching.map(|(name, ms)| (name.to_owned(), ms)).collect()
    }
}
