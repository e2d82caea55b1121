//! What a revocation says, when it was made, and when this peer heard of it.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use retract_text::Signature;

use crate::{CLOCK_SLACK_MS, PeerId, Time, fold_name};

/// Followed by a time, the peer whose clock gave it, and a revocation, it dates that. It spreads and is stored as one itself.
const DATE: &str = "at:";
/// Followed by a duration and such a date, it says how old that is at least, by steady clocks. It travels with the date,
/// and is never stored.
const AGE: &str = "age:";
/// Before the duration: it was read off a wall clock after a restart, and so shows no other clock to be slow.
const GUESSED: &str = "~";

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

fn parse_date(date: &str) -> Option<(u64, Option<PeerId>, &str)> {
    let (when, revocation) = date.strip_prefix(DATE)?.split_once(':')?;
    let (at_ms, by) = when.split_once('/').unwrap_or((when, ""));
    Some((at_ms.parse().ok()?, by.parse().ok(), revocation))
}

/// What this peer knows of when a token was revoked.
#[derive(Clone, Copy)]
pub(crate) struct Ending {
    /// By the clock of the peer that took the revocation.
    pub at_ms: u64,
    /// By this peer's clock.
    pub heard_ms: u64,
    /// How far this peer's clock was behind the other, at least.
    pub behind_ms: u64,
    /// The latest that it can have been by this peer's steady clock, if its age has been told.
    pub steady_ms: Option<i64>,
}

/// The dated revocations.
#[derive(Default)]
pub(crate) struct Endings {
    count: usize,
    by_id: BTreeMap<u64, Ending>,
    /// By the digest of a name, and then by the date of the last token that is covered.
    by_name: BTreeMap<String, BTreeMap<u64, Ending>>,
    /// For each date in the roster whose age is known: whether that is guessed, and its `steady_ms`.
    timed: BTreeMap<String, (bool, i64)>,
}

impl Endings {
    /// The roster's entry that dates a revocation made now, and its age.
    pub fn date(credential: &str, at_ms: u64, me: PeerId) -> Option<[String; 2]> {
        let date = credential.parse::<Revocation>().ok().map(|_| format!("{DATE}{at_ms}/{me}:{credential}"))?;
        Some([format!("{AGE}0:{date}"), date])
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Grows with all that is learnt.
    pub fn revision(&self) -> usize {
        self.count + self.timed.len()
    }

    /// Of two dates for one revocation, the earlier counts.
    fn entry(&mut self, date: &str, heard_ms: u64) -> Option<&mut Ending> {
        let (at_ms, _, revocation) = parse_date(date)?;
        let new = Ending { at_ms, heard_ms, behind_ms: 0, steady_ms: None };
        let known = match revocation.parse().ok()? {
            Revocation::Id(id) => self.by_id.entry(u64::from_str_radix(&id, 16).ok()?).or_insert(new),
            Revocation::Name { digest, until_ms } => {
                self.by_name.entry(digest).or_default().entry(until_ms).or_insert(new)
            }
            Revocation::Author { .. } => return None,
        };
        known.at_ms = known.at_ms.min(new.at_ms);
        Some(known)
    }

    /// Takes in a new entry of the roster's, if it is a date.
    pub fn hear(&mut self, credential: &str, heard_ms: u64) {
        self.count += usize::from(self.entry(credential, heard_ms).is_some());
    }

    /// The same for a stored one. The clock that gave a date can still tell its age.
    pub fn recover(&mut self, credential: &str, me: PeerId, now: Time) {
        self.hear(credential, now.unix_ms);
        if let Some((at_ms, ..)) = parse_date(credential).filter(|(_, by, _)| *by == Some(me)) {
            self.note_age(credential, now.unix_ms.saturating_sub(at_ms), true, now);
        }
    }

    /// Takes the ages out of what came as the roster's entries.
    pub fn hear_ages(&mut self, told: &mut Vec<String>, now: Time) {
        told.retain(|entry| entry.strip_prefix(AGE).map(|age| self.hear_age(age, now)).is_none());
    }

    fn hear_age(&mut self, age: &str, now: Time) -> Option<()> {
        let (age_ms, date) = age.split_once(':')?;
        let guessed_ms = age_ms.strip_prefix(GUESSED);
        self.note_age(date, guessed_ms.unwrap_or(age_ms).parse().ok()?, guessed_ms.is_some(), now)
    }

    fn note_age(&mut self, date: &str, age_ms: u64, is_guessed: bool, now: Time) -> Option<()> {
        let known = self.entry(date, now.unix_ms)?;
        let steady_ms = now.steady_ms.cast_signed().saturating_sub_unsigned(age_ms);
        let behind_ms = known.at_ms.saturating_sub(now.unix_ms.saturating_sub(age_ms));
        known.behind_ms = known.behind_ms.max(if behind_ms > CLOCK_SLACK_MS && !is_guessed { behind_ms } else { 0 });
        known.steady_ms = Some(known.steady_ms.map_or(steady_ms, |it| it.min(steady_ms)));
        let told = (is_guessed, steady_ms);
        self.timed.entry(date.to_owned()).and_modify(|it| *it = told.min(*it)).or_insert(told);
        Some(())
    }

    /// Adds the ages of those of the roster's entries that have one.
    pub fn with_ages(&self, mut entries: Vec<String>, now: Time) -> Vec<String> {
        let age = |date| {
            let (is_guessed, steady_ms) = *self.timed.get(date)?;
            let (sign, age_ms) =
                (if is_guessed { GUESSED } else { "" }, now.steady_ms.cast_signed().abs_diff(steady_ms));
            Some(format!("{AGE}{sign}{age_ms}:{date}"))
        };
        entries.extend(Vec::from_iter(entries.iter().filter_map(age)));
        entries
    }

    /// The first revocation of the token that something was signed with.
    pub fn of(&self, by: &Signature) -> Option<Ending> {
        let token = by.token?;
        let by_name = (!self.by_name.is_empty()).then(|| self.by_name.get(&name_digest(&by.author))).flatten();
        let covering = by_name.into_iter().flat_map(|all| all.range(token.issued_ms..).map(|(_, ending)| ending));
        covering.chain(self.by_id.get(&token.id)).min_by_key(|ending| ending.at_ms).copied()
    }
}
