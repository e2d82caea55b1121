//! What a revocation says, when it was made, and when this peer heard of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use retract_text::Signature;

use crate::{EntryId, FoldedName, PeerId};

/// Followed by a [`Date`] and a revocation, it dates that. It spreads and is stored as one itself.
const DATE: &str = "at:";

/// Followed by a time. The revocations of tokens that expired before it are dropped, with their dates. The latest counts.
pub(crate) const HORIZON: &str = "horizon:";
const EXPIRING: &str = "expiring:";
pub(crate) const DEED: &str = "deed:";

/// Withdraws tokens and laptop credentials for good. Peers spread and store it in its printed form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Revocation {
    /// The one with this ID in its claims.
    Id(String),
    /// The same for a token whose end is known, as at each sign-out. It is dropped some days after that.
    Expiring { id: String, expires_ms: u64 },
    /// All of an author's that were issued up to a time, for when nobody knows their IDs. The digest is of the name
    /// in any case and spacing, and is as short for a long name.
    Name { digest: String, until_ms: u64 },
    /// The same by the exact name, as earlier releases stored it.
    Author { author: String, until_ms: u64 },
    /// Withdraws nothing itself. It gives a date to an entry of the register that ends someone's access.
    Entry(EntryId),
    /// Nor does this. It gives one to an entry or a move that was made where the cluster's time was not known.
    Deed(EntryId),
}

impl Revocation {
    pub fn of_name(author: &str, until_ms: u64) -> Self {
        Self::Name { digest: name_digest(author), until_ms }
    }
}

pub fn name_digest(author: &str) -> String {
    FoldedName::of(author).to_string()
}

impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => write!(f, "id:{id}"),
            Self::Expiring { id, expires_ms } => write!(f, "{EXPIRING}{expires_ms}:{id}"),
            Self::Name { digest, until_ms } => write!(f, "name:{until_ms}:{digest}"),
            Self::Author { author, until_ms } => write!(f, "author:{until_ms}:{author}"),
            Self::Entry(id) => write!(f, "entry:{id}"),
            Self::Deed(id) => write!(f, "{DEED}{id}"),
        }
    }
}

impl FromStr for Revocation {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || match text.split_once(':')? {
            ("id", id) => Some(Self::Id(id.to_owned())),
            ("entry", id) => id.parse().ok().map(Self::Entry),
            ("deed", id) => id.parse().ok().map(Self::Deed),
            ("expiring", rest) => {
                let (expires_ms, id) = rest.split_once(':')?;
                Some(Self::Expiring { id: id.to_owned(), expires_ms: expires_ms.parse().ok()? })
            }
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

pub(crate) fn is_date(entry: &str) -> bool {
    entry.starts_with(DATE)
}

/// The time in a deed's date.
pub(crate) fn deed_ms_in(entry: &str) -> Option<u64> {
    parse_date(entry).filter(|(_, dated)| matches!(dated, Revocation::Deed(_))).map(|(date, _)| date.ms)
}

/// When the token expires that a revocation, or its date, is about.
pub(crate) fn expiry_in(entry: &str) -> Option<u64> {
    let revocation = if is_date(entry) { entry.splitn(3, ':').nth(2)? } else { entry };
    revocation.strip_prefix(EXPIRING)?.split_once(':')?.0.parse().ok()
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
    by_name: BTreeMap<FoldedName, BTreeMap<u64, Dates>>,
    /// The same by the exact name.
    by_author: BTreeMap<String, BTreeMap<u64, Dates>>,
    by_entry: BTreeMap<EntryId, Dates>,
    /// The latest date of each. These end nothing.
    by_deed: BTreeMap<EntryId, u64>,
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
            Revocation::Id(id) | Revocation::Expiring { id, .. } => {
                self.by_id.entry(u64::from_str_radix(&id, 16).ok()?).or_default()
            }
            Revocation::Name { digest, until_ms } => {
                self.by_name.entry(FoldedName::parse(&digest)?).or_default().entry(until_ms).or_default()
            }
            Revocation::Author { author, until_ms } => {
                self.by_author.entry(author).or_default().entry(until_ms).or_default()
            }
            Revocation::Entry(id) => self.by_entry.entry(id).or_default(),
            Revocation::Deed(id) => {
                let ms = self.by_deed.entry(id).or_default();
                (*ms, self.count) = (at.ms.max(*ms), self.count + 1);
                return None;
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
        let folded = if self.by_name.is_empty() { None } else { self.by_name.get(&FoldedName::of(author)) };
        let reading = |(until_ms, dates): (&u64, &Dates)| {
            Some(until_ms.saturating_add(now_ms.checked_sub(dates.values().max()?.at_ms)?))
        };
        folded.into_iter().chain(self.by_author.get(author)).flatten().filter_map(reading).max()
    }

    pub fn of_deed(&self, deed: EntryId) -> Option<u64> {
        self.by_deed.get(&deed).copied()
    }

    pub fn deeds_since(&self, from_ms: u64) -> impl Iterator<Item = EntryId> {
        self.by_deed.iter().filter(move |(_, ms)| **ms >= from_ms).map(|(deed, _)| *deed)
    }

    /// The first date of any of these entries.
    pub fn of_entries(&self, entries: impl Iterator<Item = EntryId>) -> Option<Ending> {
        entries.filter_map(|id| self.by_entry.get(&id)).flat_map(Dates::values).copied().min()
    }

    /// The first revocation of the token that something was signed with.
    pub fn of(&self, by: &Signature) -> Option<Ending> {
        let by_name = by.token.map(|token| {
            let names = (!self.by_name.is_empty()).then(|| FoldedName::answering_for(by)).into_iter().flatten();
            let all = names
                .flat_map(|names| self.by_name.range(names).map(|(_, dated)| dated))
                .chain(self.by_author.get(&by.author));
            all.flat_map(move |dated| dated.range(token.issued_ms..).map(|(_, endings)| endings))
        });
        let all = by_name.into_iter().flatten().chain(by.token.and_then(|token| self.by_id.get(&token.id)));
        all.flat_map(Dates::values).copied().min()
    }
}
