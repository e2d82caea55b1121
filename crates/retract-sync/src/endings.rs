//! What a revocation says, when it was made, and when this peer heard of it.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use retract_text::{Revoked, Signature};

use crate::fold_name;

/// Followed by a time and a revocation, it dates that. It spreads and is stored as one itself.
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

/// The dated revocations.
#[derive(Default)]
pub(crate) struct Endings {
    count: usize,
    by_id: BTreeMap<u64, Revoked>,
    /// By the digest of a name, and then by the date of the last token that is covered.
    by_name: BTreeMap<String, BTreeMap<u64, Revoked>>,
}

impl Endings {
    pub fn date(credential: &str, at_ms: u64) -> Option<String> {
        credential.parse::<Revocation>().ok().map(|_| format!("{DATE}{at_ms}:{credential}"))
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Takes in a new entry of the roster's, if it is a date. Of two for one revocation, the earlier counts.
    pub fn hear(&mut self, credential: &str, heard_ms: u64) -> Option<()> {
        let (at_ms, revocation) = credential.strip_prefix(DATE)?.split_once(':')?;
        let new = Revoked { at_ms: at_ms.parse().ok()?, heard_ms };
        let known = match revocation.parse().ok()? {
            Revocation::Id(id) => self.by_id.entry(u64::from_str_radix(&id, 16).ok()?).or_insert(new),
            Revocation::Name { digest, until_ms } => {
                self.by_name.entry(digest).or_default().entry(until_ms).or_insert(new)
            }
            Revocation::Author { .. } => return None,
        };
        known.at_ms = known.at_ms.min(new.at_ms);
        self.count += 1;
        Some(())
    }

    /// The first revocation of the token that something was signed with.
    pub fn of(&self, by: &Signature) -> Option<Revoked> {
        let token = by.token?;
        let by_name = (!self.by_name.is_empty()).then(|| self.by_name.get(&name_digest(&by.author))).flatten();
        let covering = by_name.into_iter().flat_map(|all| all.range(token.issued_ms..).map(|(_, revoked)| revoked));
        covering.chain(self.by_id.get(&token.id)).min_by_key(|revoked| revoked.at_ms).copied()
    }
}
