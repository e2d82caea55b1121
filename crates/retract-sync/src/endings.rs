//! What a revocation says, when it was made, and when this peer heard of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use retract_text::Signature;

use crate::{PeerId, fold_name};

/// Followed by a [`Date`] and a revocation, it dates that. It spreads and is stored as one itself.
const DATE: &str = "at:";

/// Withdraws tokens and laptop credentials for good. Peers spread and store it in its printed form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Revocation {
    /// The one with this ID in its claims.
    Id(String),
    /// All of an author's that were issued up to a time, for when nobody knows their IDs. The digest is of the name
    /// in any case and spacing, and is as short for a long name.
    Name { digest: String, until_ms: u64 },
    /// The same by the exact name, as earlier releases stored it.
    Author { author: String, until_ms: u64 },
}

impl Revocation {
    pub fn of_name(author: &str, until_ms: u64) -> Self {
        Self::Name { digest: name_digest(author), until_ms }
    }
}

pub fn name_digest(author: &str) -> String {
    blake3::hash(fold_name(author).as_bytes()).to_hex()[..32].to_owned()
}

impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => write!(f, "id:{id}"),
            Self::Name { digest, until_ms } => write!(f, "name:{until_ms}:{digest}"),
            Self::Author { author, until_ms } => write!(f, "author:{until_ms}:{author}"),
        }
    }
}

impl FromStr for Revocation {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || match text.split_once(':')? {
            ("id", id) => Some(Self::Id(id.to_owned())),
            ("name", rest) => {
                let (until_ms, digest) = rest.split_once(':')?;
                Some(Self::Name { digest: digest.to_owned(), until_ms: until_ms.parse().ok()? })
            }
            ("author", rest) => {
                let (until_ms, author) = rest.split_once(':')?;
                Some(Self::Author { author: author.to_owned(), until_ms: until_ms.parse().ok()? })
            }
            _ => None,
        };
        parse().ok_or("not a revocation")
    }
}

/// The earliest that a peer can have taken a revocation, by the cluster's time. One that did not know that time gives a later
/// date under the same `mark` once it does.
#[derive(Clone, Copy)]
pub(crate) struct Date {
    pub peer: PeerId,
    pub mark: u32,
    pub ms: u64,
}

fn parse_date(entry: &str) -> Option<(Date, Revocation)> {
    let (date, revocation) = entry.strip_prefix(DATE)?.split_once(':')?;
    let mut parts = date.split('/');
    let ms = parts.next()?.parse().ok()?;
    let peer = parts.next().and_then(|peer| peer.parse().ok()).unwrap_or(PeerId(0));
    let mark = parts.next().and_then(|mark| mark.parse().ok()).unwrap_or(0);
    Some((Date { peer, mark, ms }, revocation.parse().ok()?))
}

/// When a token was revoked, and when this process heard of that if it knew the time then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ending {
    pub at_ms: u64,
    pub heard_ms: Option<u64>,
}

/// One revocation's endings, by the peer and the mark that dated each.
type Dates = BTreeMap<(PeerId, u32), Ending>;

/// The dated revocations. Peers that take the same one apart each give it a date.
#[derive(Default)]
pub(crate) struct Endings {
    count: usize,
    by_id: BTreeMap<u64, Dates>,
    /// By the digest of a name, and then by the date of the last token that is covered.
    by_name: BTreeMap<String, BTreeMap<u64, Dates>>,
    /// The same by the exact name.
    by_author: BTreeMap<String, BTreeMap<u64, Dates>>,
}

impl Endings {
    /// The roster's entry that dates a revocation.
    pub fn date(credential: &str, Date { peer, mark, ms }: Date) -> Option<String> {
        credential.parse::<Revocation>().ok().map(|_| format!("{DATE}{ms}/{peer}/{mark}:{credential}"))
    }

    /// The latest date among a roster's entries.
    pub fn latest_among(entries: &BTreeSet<String>) -> Option<u64> {
        entries.iter().filter_map(|entry| Some(parse_date(entry)?.0.ms)).max()
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Takes in a new entry of the roster's, if it is a date, and gives that if it is the revocation's first.
    pub fn hear(&mut self, entry: &str, heard_ms: Option<u64>) -> Option<u64> {
        let (at, revocation) = parse_date(entry)?;
        let known = match revocation {
            Revocation::Id(id) => self.by_id.entry(u64::from_str_radix(&id, 16).ok()?).or_default(),
            Revocation::Name { digest, until_ms } => {
                self.by_name.entry(digest).or_default().entry(until_ms).or_default()
            }
            Revocation::Author { author, until_ms } => {
                self.by_author.entry(author).or_default().entry(until_ms).or_default()
            }
        };
        let is_first = known.is_empty();
        let heard_ms = known.values().next().map_or(heard_ms, |first| first.heard_ms);
        let ending = known.entry((at.peer, at.mark)).or_insert(Ending { at_ms: at.ms, heard_ms });
        ending.at_ms = ending.at_ms.max(at.ms);
        self.count += 1;
        is_first.then_some(at.ms)
    }

    /// What the fastest of the clocks that the author's revocations went by reads at a later time of the cluster's.
    pub fn revokers_clock_ms(&self, author: &str, now_ms: u64) -> Option<u64> {
        let folded = if self.by_name.is_empty() { None } else { self.by_name.get(&name_digest(author)) };
        let reading = |(until_ms, dates): (&u64, &Dates)| {
            Some(until_ms.saturating_add(now_ms.checked_sub(dates.values().max()?.at_ms)?))
        };
        folded.into_iter().chain(self.by_author.get(author)).flatten().filter_map(reading).max()
    }

    /// The first revocation of the token that something was signed with.
    pub fn of(&self, by: &Signature) -> Option<Ending> {
        let by_name = by.token.map(|token| {
            let folded = if self.by_name.is_empty() { None } else { self.by_name.get(&name_digest(&by.author)) };
            let all = folded.into_iter().chain(self.by_author.get(&by.author));
            all.flat_map(move |dated| dated.range(token.issued_ms..).map(|(_, endings)| endings))
        });
        let all = by_name.into_iter().flatten().chain(by.token.and_then(|token| self.by_id.get(&token.id)));
        all.flat_map(Dates::values).copied().min()
    }
}
