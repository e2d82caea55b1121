//! What a peer knows about a document without loading it.

use retract_prose::is_same_name;
use retract_text::{Document, Version};
use serde::{Deserialize, Serialize};

use crate::growth::Growth;
use crate::holders::read_tenures;
use crate::{Access, Filing, PeerId, Tenure};

/// The document attributes that this crate reads.
pub mod attribute {
    pub const TITLE: &str = "title";
    /// How many homes the document has, in decimal.
    pub const REPLICAS: &str = "replicas";
    /// The authors who could open the document at first, one to a line. Empty or absent: the whole firm.
    pub const ACCESS: &str = "access";
    /// Followed by the name of a later change to that. See [`crate::Access`].
    pub const ACCESS_CHANGE: &str = "access/";
    /// In the `ACCESS` of a [record](super::Summary::is_record). No caller can set this name.
    pub const RECORD: &str = " ";
    /// A number and the matter that the document is in. See [`crate::Filing`].
    pub const MATTER: &str = "matter";
    /// Not empty while the document is in the trash.
    pub const TRASHED: &str = "trashed";
    /// Empty. Its signature names the token that made the document, which the import cannot. Earlier releases wrote none.
    pub const CREATED: &str = "created";
    /// Followed by a sweep's name. See [`crate::SweepKeys::order_to_undo`].
    pub const CALLED_OFF: &str = "called-off/";
    /// Followed by a [stage of a tenure](crate::Tenure). Empty.
    pub const HOLDER: &str = "holder/";
    /// Followed by a version that damage has taken from every copy. Not empty until an admin accepts that.
    pub const LOST: &str = "lost/";
    /// Followed by a laptop's ID. Not empty while that laptop keeps a copy.
    pub const PIN: &str = "pin/";
    /// Of a run that came in a Word file: whose the file says it is.
    pub const OUTSIDE: &str = retract_text::OUTSIDE;
}

pub const MIN_REPLICAS: usize = 3;
/// Of homes and pins together.
pub const MAX_REPLICAS: usize = 7;

/// How far back, and over how many runs, a list's later pages can tell where its first had the document.
pub(crate) const EARLIER_MS: u64 = 3_600_000;
const MOST_EARLIER: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub title: String,
    /// How many homes the document should have.
    pub replicas: u8,
    /// Who may open it. Empty: everyone. Where merged removals have left nobody, it holds the empty name.
    pub access: Vec<String>,
    pub pins: Box<[PeerId]>,
    pub version: Version,
    pub chars: u32,
    pub creator: Box<str>,
    pub created_ms: u64,
    /// When the newest run or revert began. The same on every replica, so that lists page consistently.
    pub changed_ms: u64,
    /// Everyone who began a run or a revert, in name order, with when they last did.
    pub authors: Vec<(String, u64)>,
    /// Stored apart from the rest.
    #[serde(skip)]
    pub(crate) earlier: Option<Box<Earlier>>,
    /// The document has [standing losses](standing_losses). Likewise.
    #[serde(skip)]
    pub(crate) has_loss: bool,
    /// The list of its holders. Likewise.
    #[serde(skip)]
    pub(crate) tenures: Box<[Tenure]>,
    /// Likewise. It may be of an earlier version, so read it with [`crate::Node::waiting`].
    #[serde(skip)]
    pub(crate) waiting: Option<Box<crate::Waiting>>,
    /// Likewise.
    #[serde(skip)]
    pub filing: Filing,
}

/// The versions that servers have lost, which nobody has given up and the document still lacks.
pub(crate) fn standing_losses(document: &Document) -> impl Iterator<Item = Version> {
    let unaccepted = document.attributes(attribute::LOST).filter(|(_, value)| !value.is_empty());
    unaccepted.filter_map(|(name, _)| name[attribute::LOST.len()..].parse().ok()).filter(|lost| !document.holds(lost))
}

/// The past of this copy: for a list's later pages, to tell where its first had the document, and for marking lapses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Earlier {
    /// The latest times that later ones have replaced in [`Summary::authors`], in order.
    times: Vec<u64>,
    /// When by this peer's clock its copy got each of its latest values of `changed_ms`, and that value.
    learnt: Vec<(u64, u64)>,
    pub growth: Growth,
}

impl Earlier {
    pub fn of(growth: Growth) -> Self {
        Self { growth, ..Self::default() }
    }
}

/// Keeps the entries of the latest period. The last one before it is the answer for its start.
fn keep_latest<T>(entries: &mut Vec<T>, time_ms: impl Fn(&T) -> u64) {
    let last_ms = entries.last().map_or(0, &time_ms);
    let too_old = entries.partition_point(|it| last_ms.saturating_sub(time_ms(it)) > EARLIER_MS).saturating_sub(1);
    entries.drain(..too_old.max(entries.len().saturating_sub(MOST_EARLIER)));
}

impl Summary {
    /// Whether the document's own list lets an author in. Rights are for [`crate::Register::allows`] to decide.
    pub(crate) fn lists(&self, author: &str) -> bool {
        self.access.is_empty() || self.access.iter().any(|name| is_same_name(name, author))
    }

    /// By its own list, or by a matter.
    pub fn is_restricted(&self) -> bool {
        !self.access.is_empty() || !self.filing.matters.is_empty()
    }

    /// The document is the cluster's own record of something, and is in no list.
    pub fn is_record(&self) -> bool {
        self.access.iter().any(|name| name == attribute::RECORD)
    }

    /// A record has a title for as long as its holders have something to add to it.
    pub fn is_open_record(&self) -> bool {
        self.is_record() && !self.title.is_empty()
    }

    /// Looks at every run, so it belongs off the event loop.
    pub(crate) fn of(document: &Document) -> Self {
        let mut summary = Self::default();
        let reverts = document.reverts().filter_map(|revert| document.signature(revert));
        for signature in document.runs().map(|(_, signature)| signature).chain(reverts) {
            summary.note_author(&signature.author, signature.time_ms);
        }
        summary.read_attributes(document);
        summary.read_state(document);
        summary
    }

    pub(crate) fn read_state(&mut self, document: &Document) {
        (self.version, self.chars) = (document.version(), document.size().chars);
        self.has_loss = standing_losses(document).next().is_some();
        // The import has no time of its own, so it sorts first, and its end says when it was made.
        if self.created_ms == 0
            && let Some((import, signature)) = document.runs().next().filter(|(_, first)| first.time_ms == 0)
        {
            if *self.creator != *signature.author {
                self.creator = signature.author[..].into();
            }
            self.created_ms = document.run(import).and_then(|run| run.closed_ms).unwrap_or(0);
        }
        let last_run = document.runs().next_back().map(|(_, signature)| signature);
        let last_revert = document.reverts().next_back().and_then(|revert| document.signature(revert));
        let times = last_run.into_iter().chain(last_revert).map(|signature| signature.time_ms);
        self.changed_ms = times.fold(self.created_ms, u64::max);
    }

    /// Copies the attributes, and says whether any that decide who holds the document changed.
    pub(crate) fn read_attributes(&mut self, document: &Document) -> bool {
        if !document.is_created() {
            return false;
        }
        let title = document.attribute(attribute::TITLE).unwrap_or_default();
        if self.title != title {
            self.title = title.to_owned();
        }
        let replicas = document.attribute(attribute::REPLICAS).and_then(|count| count.parse().ok());
        let replicas = replicas.unwrap_or(MIN_REPLICAS).clamp(MIN_REPLICAS, MAX_REPLICAS) as u8;
        let or_nobody = |names: Vec<String>| if names.is_empty() { vec![String::new()] } else { names };
        let access = Access::of(document).authors().map(or_nobody).unwrap_or_default();
        let pins: Box<[PeerId]> = (document.attributes(attribute::PIN))
            .filter(|(_, value)| !value.is_empty())
            .filter_map(|(name, _)| name.strip_prefix(attribute::PIN)?.parse().ok())
            .collect();
        let tenures = read_tenures(document);
        let mut filing = Filing::of(document);
        filing.heed(&self.filing);
        let moved = (self.replicas, &self.access, &self.pins, &self.tenures) != (replicas, &access, &pins, &tenures)
            || self.filing != filing;
        self.filing = filing;
        (self.replicas, self.access, self.pins, self.tenures) = (replicas, access, pins, tenures);
        moved
    }

    pub(crate) fn note_author(&mut self, author: &str, time_ms: u64) {
        match self.authors.binary_search_by(|(name, _)| name.as_str().cmp(author)) {
            Ok(at) if self.authors[at].1 == time_ms => {}
            Ok(at) => {
                let known_ms = self.authors[at].1;
                self.authors[at].1 = known_ms.max(time_ms);
                self.note_earlier(known_ms.min(time_ms));
            }
            Err(at) => self.authors.insert(at, (author.to_owned(), time_ms)),
        }
    }

    pub(crate) fn note_authors_of(&mut self, other: &Self) {
        other.authors.iter().for_each(|(author, time_ms)| self.note_author(author, *time_ms));
        other.earlier_ms().for_each(|time_ms| self.note_earlier(*time_ms));
    }

    fn earlier_ms(&self) -> impl Iterator<Item = &u64> {
        self.earlier.iter().flat_map(|earlier| &earlier.times)
    }

    fn note_earlier(&mut self, time_ms: u64) {
        let times = &mut self.earlier.get_or_insert_default().times;
        if let Err(at) = times.binary_search(&time_ms) {
            times.insert(at, time_ms);
        }
        keep_latest(times, |time_ms| *time_ms);
    }

    /// For when `changed_ms` has been read again, and was `old_ms` until now.
    pub(crate) fn note_learnt(&mut self, old_ms: u64, now_ms: u64) {
        if self.changed_ms == old_ms {
            return;
        }
        let learnt = &mut self.earlier.get_or_insert_default().learnt;
        if learnt.is_empty() && old_ms > 0 {
            learnt.push((0, old_ms));
        }
        // An older change may have come just after a first page that was read in this millisecond.
        let now_ms = now_ms.saturating_add((self.changed_ms < now_ms).into());
        learnt.push((now_ms, self.changed_ms));
        keep_latest(learnt, |(at_ms, _)| *at_ms);
    }

    /// For a summary that has been made anew, to replace `old`.
    pub(crate) fn succeed(&mut self, old: &Self, now_ms: u64) {
        self.filing.heed(&old.filing);
        if !old.learnt().is_empty() {
            self.earlier.get_or_insert_default().learnt = old.learnt().to_vec();
        }
        if let Some(growth) = old.growth() {
            *self.growth_mut() = growth.clone();
        }
        self.note_learnt(old.changed_ms, now_ms);
    }

    pub(crate) fn growth(&self) -> Option<&Growth> {
        self.earlier.as_ref().map(|earlier| &earlier.growth).filter(|growth| !growth.is_empty())
    }

    pub(crate) fn growth_mut(&mut self) -> &mut Growth {
        &mut self.earlier.get_or_insert_default().growth
    }

    /// For a copy whose operations after so many are not the same as before, or not in the same order.
    pub(crate) fn forget_growth_after(&mut self, operations: u64) {
        self.earlier.iter_mut().for_each(|it| it.growth.forget_after(operations));
    }

    fn learnt(&self) -> &[(u64, u64)] {
        self.earlier.as_ref().map_or(&[], |earlier| &earlier.learnt)
    }

    /// When this copy got its `changed_ms`.
    pub(crate) fn learnt_ms(&self) -> u64 {
        self.learnt().last().map_or(0, |(at_ms, _)| *at_ms)
    }

    /// What `changed_ms` was in this copy when this peer's clock read so.
    pub(crate) fn known_as_of(&self, as_of_ms: u64) -> u64 {
        if self.learnt_ms() <= as_of_ms {
            return self.changed_ms;
        }
        self.learnt().iter().rfind(|(at_ms, _)| *at_ms <= as_of_ms).map_or(0, |(_, changed_ms)| *changed_ms)
    }

    /// The document's place in pages of which the first was read then. No later change or arrival raises it.
    pub fn rank_as_of(&self, as_of_ms: u64) -> u64 {
        self.changed_as_of(as_of_ms.min(self.known_as_of(as_of_ms)))
    }

    /// What `changed_ms` was without the runs and reverts that are dated after this time.
    pub(crate) fn changed_as_of(&self, as_of_ms: u64) -> u64 {
        if self.changed_ms <= as_of_ms {
            return self.changed_ms;
        }
        let times = self.authors.iter().map(|(_, time_ms)| time_ms).chain(self.earlier_ms()).chain([&self.created_ms]);
        times.copied().filter(|time_ms| *time_ms <= as_of_ms).max().unwrap_or(0)
    }
}
