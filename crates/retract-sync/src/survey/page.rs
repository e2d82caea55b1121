//! One page of a list: which documents match, and which of the copies that tell of one to believe.
//!
//! Every copy is listed, since a guest's or a partial one may be the only one. But such a copy may be old, and show a
//! document to a reader who has since been removed. So the cluster is asked again about what no current copy listed.
//!
//! On later pages, a copy ranks a document by what it knew at the first, so a change that arrives late moves none to a
//! page that has been read. The cluster is asked again about those too, since another copy may have known in time.

use std::collections::{BTreeMap, BTreeSet};

use retract_prose::{is_same_name, title_key};
use retract_text::Version;
use serde::{Deserialize, Serialize};

use crate::summary::EARLIER_MS;
use crate::{Deed, DocId, Filter, Listing, PeerId, Register, Summary, Time};

/// The most documents that one survey gives.
pub const SURVEY_PAGE: usize = 2_000;

/// A process that has answered more first pages than this takes every list for one of them.
const MOST_LISTS: usize = 100_000;

/// The lists whose first page this process has answered. It has learnt nothing in time for any other, whatever its
/// clock says: that may have been set back with the restart.
#[derive(Default)]
pub(super) struct FirstPages(BTreeSet<u64>);

impl FirstPages {
    /// Notes a page. If its list began before this process, gives what the clock read at the start of that.
    pub fn note(&mut self, filter: &Filter, started: Time, now: Time) -> Option<u64> {
        if now.steady_ms - started.steady_ms >= EARLIER_MS || self.0.len() >= MOST_LISTS {
            return None;
        }
        self.0.extend(filter.as_of_ms.is_none().then_some(filter.list));
        (!self.0.contains(&filter.list)).then_some(started.unix_ms)
    }
}

/// The question for a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub filter: Filter,
    /// Only old copies have listed these. Whoever has one that does not match is to object.
    pub(super) doubted: BTreeSet<DocId>,
    /// A newer copy has objected.
    barred: BTreeSet<DocId>,
    /// The peers that have overruled a replica which lags. Either may lack the other's share or title, so a page may be short.
    #[serde(skip)]
    pub disputed_by: BTreeSet<PeerId>,
    #[serde(skip)]
    previous: Option<Box<Round>>,
}

/// What one round of a page's questions has found.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Round {
    answers: Answers,
    docs: BTreeSet<DocId>,
    /// The last place, if they filled the page.
    end: Option<Place>,
}

/// Who did not vouch for an answer in a round, and the time as of which later pages are to be ordered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Answers {
    pub silent: BTreeSet<PeerId>,
    pub as_of_ms: u64,
}

/// How far a copy can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// A guest's, a partial one, or one that has been dropped.
    Stray,
    /// A replica's, that has yet to catch up or is known to lag.
    Behind,
    Current,
}

/// A copy's `changed_ms`, and its standing.
type Recency = (u64, Standing);

/// However old a copy is, this is its objection to a document that it has put on an earlier page.
const LISTED_EARLIER: Recency = (u64::MAX, Standing::Current);

/// Clocks can be wrong, so times decide only between copies that may each have the latest change.
fn overrules(objection: Recency, listed: Recency) -> bool {
    objection > listed || (objection.1, listed.1) == (Standing::Current, Standing::Stray)
}

/// One peer's answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    listed: Vec<(DocId, Listing, Standing)>,
    objections: Vec<(DocId, Recency, PeerId)>,
}

/// A document's place in a list. The greatest come first.
pub(super) type Place = (u64, DocId);

impl Offer {
    /// Whether it would be the same with any number of documents that come after this place.
    pub(super) fn ends_before(&self, floor: Place, filter: &Filter) -> bool {
        self.listed.len() == filter.page_size()
            && self.listed.last().is_none_or(|(doc, it, _)| (it.rank_ms, *doc) >= floor)
    }
}

fn union(one: &Version, other: &Version) -> Version {
    one.heads().iter().chain(other.heads()).copied().collect()
}

/// Keeps those that make the page, in order.
fn cut<T>(documents: &mut Vec<(DocId, T)>, limit: usize, rank_ms: impl Fn(&T) -> u64) {
    let order = |(doc, it): &(DocId, T)| std::cmp::Reverse((rank_ms(it), *doc));
    if limit < documents.len() {
        documents.select_nth_unstable_by_key(limit, order);
        documents.truncate(limit);
    }
    documents.sort_unstable_by_key(order);
}

/// The place just ahead of this one.
fn ahead_of((rank_ms, doc): Place) -> Place {
    let (next, has_wrapped) = u128::from_be_bytes(doc.0).overflowing_add(1);
    (rank_ms.saturating_add(has_wrapped.into()), DocId(next.to_be_bytes()))
}

impl Filter {
    /// The peer's bit in [`Filter::missed`]. Peers may share one, which at worst repeats a document.
    pub fn bit_of(peer: PeerId) -> u64 {
        1 << (peer.0 % 64)
    }

    pub(super) fn page_size(&self) -> usize {
        (self.limit as usize).min(SURVEY_PAGE)
    }

    /// A change that is dated after `as_of_ms`, or arrives after that or `learnt_by_ms`, never raises it. So no document
    /// moves to a page that has been read.
    fn rank_ms(&self, summary: &Summary, learnt_by_ms: u64) -> u64 {
        match self.as_of_ms {
            _ if self.by_id => 0,
            Some(as_of_ms) => summary.changed_as_of(as_of_ms.min(summary.known_as_of(as_of_ms.min(learnt_by_ms)))),
            None => summary.changed_ms,
        }
    }

    /// Whether the rank leaves out a change that other copies may have had at the first page.
    fn came_late(&self, summary: &Summary, rank_ms: u64) -> bool {
        self.as_of_ms.is_some_and(|as_of_ms| rank_ms < summary.changed_as_of(as_of_ms))
    }

    fn is_past(&self, place: Place) -> bool {
        self.before.is_some_and(|before| place >= before)
    }

    /// Whether the asker may be told of the document.
    fn covers(&self, register: &Register, doc: DocId, summary: &Summary) -> bool {
        let (scope, filing) = (&self.scope, &summary.filing);
        let may_read = || match (&scope.caller, &self.reader) {
            (Some(who), _) => register.allows(who, doc, summary, Deed::Read).is_ok(),
            (None, reader) => reader.as_ref().is_none_or(|reader| summary.lists(reader) && filing.matters.is_empty()),
        };
        self.only.as_ref().is_none_or(|only| only.contains(&doc))
            && filing.is_in(scope.matter)
            && scope.trashed.is_none_or(|trashed| trashed == filing.is_trashed)
            && !filing.matters.iter().any(|matter| scope.closed.contains(matter))
            && may_read()
            && !summary.is_record()
    }

    /// Whether changes that this copy lacks could bring the document into the list, or an author's runs into a sweep.
    pub(super) fn may_miss(&self, register: &Register, doc: DocId, summary: &Summary) -> bool {
        self.takes_id(doc)
            && !summary.is_record()
            && if self.author.is_some() {
                self.covers(register, doc, summary)
            } else {
                !self.lists(register, doc, summary)
            }
    }

    pub(super) fn takes_id(&self, doc: DocId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&doc)) && prints_with(doc, &self.id_prefix)
    }

    pub(super) fn lists(&self, register: &Register, doc: DocId, summary: &Summary) -> bool {
        self.matches(register, &Vec::from_iter(title_key(&self.title).split_whitespace()), doc, summary)
    }

    fn author_ms(&self, summary: &Summary) -> Option<u64> {
        let (author, _) = self.author.as_ref()?;
        summary.authors.iter().filter(|(name, _)| is_same_name(name, author)).map(|(_, time_ms)| *time_ms).max()
    }

    fn listing(&self, summary: &Summary, rank_ms: u64) -> Listing {
        let (title, changed_ms, restricted) = (summary.title.clone(), summary.changed_ms, summary.is_restricted());
        Listing {
            title,
            changed_ms,
            rank_ms,
            learnt_ms: summary.learnt_ms(),
            restricted,
            author_ms: self.author_ms(summary).unwrap_or(0),
            seen: if self.author.is_some() { summary.version.clone() } else { Version::default() },
        }
    }

    fn matches(&self, register: &Register, words: &[&str], doc: DocId, summary: &Summary) -> bool {
        let wrote = |(_, since_ms): &(String, u64)| self.author_ms(summary) >= Some(*since_ms);
        let has_words = |title: String| words.iter().all(|word| title.contains(word));
        self.covers(register, doc, summary)
            && self.author.as_ref().is_none_or(wrote)
            && prints_with(doc, &self.id_prefix)
            && (words.is_empty() || has_words(title_key(&summary.title)))
    }
}

/// Compares digit by digit, since printing every ID would hold up the peer's typists.
fn prints_with(doc: DocId, prefix: &str) -> bool {
    let mut digits = doc.0.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    prefix.chars().all(|wanted| digits.next().is_some_and(|digit| wanted.to_digit(16) == Some(digit.into())))
}

impl Wanted {
    pub fn new(filter: Filter) -> Self {
        Self { filter, doubted: BTreeSet::new(), barred: BTreeSet::new(), disputed_by: BTreeSet::new(), previous: None }
    }

    /// Whether one lacks this peer's answer, and so may lack what that would have put there, and what it had learnt by the first.
    fn earlier_pages(&self, me: PeerId, restarted_ms: Option<u64>) -> (bool, u64) {
        let was_missed = self.filter.missed & Filter::bit_of(me) != 0;
        (was_missed, restarted_ms.filter(|_| !was_missed).map_or(u64::MAX, |it| it.saturating_sub(1)))
    }

    /// Of the copies that [`Self::offer`] would list if none lagged and a page had no end.
    pub(super) fn places<'a>(
        &self,
        (me, register): (PeerId, &Register),
        restarted_ms: Option<u64>,
        copies: impl Iterator<Item = (DocId, &'a Summary)>,
    ) -> Vec<Place> {
        let (title, (_, learnt_by_ms)) = (title_key(&self.filter.title), self.earlier_pages(me, restarted_ms));
        let words: Vec<&str> = title.split_whitespace().collect();
        let found =
            copies.filter(|(doc, it)| self.filter.matches(register, &words, *doc, it) && !self.barred.contains(doc));
        found
            .map(|(doc, it)| (self.filter.rank_ms(it, learnt_by_ms), doc))
            .filter(|it| !self.filter.is_past(*it))
            .collect()
    }

    /// `restarted_ms` is from [`FirstPages::note`].
    pub fn offer<'a>(
        &self,
        (me, register): (PeerId, &Register),
        restarted_ms: Option<u64>,
        copies: impl Iterator<Item = (DocId, &'a Summary)>,
        standing: impl Fn(DocId) -> Standing,
        lags: impl Fn(DocId) -> bool,
    ) -> Offer {
        let title = title_key(&self.filter.title);
        let words: Vec<&str> = title.split_whitespace().collect();
        let (mut found, mut objections) = (Vec::new(), Vec::new());
        let (was_missed, learnt_by_ms) = self.earlier_pages(me, restarted_ms);
        for (doc, summary) in copies.filter(|(doc, _)| !self.barred.contains(doc)) {
            // The copies that have the author's work may be those that lack the reader's share.
            let may_lack_work =
                || self.filter.author.is_some() && lags(doc) && self.filter.may_miss(register, doc, summary);
            let matches = || self.filter.matches(register, &words, doc, summary) || may_lack_work();
            let rank_ms = self.filter.rank_ms(summary, learnt_by_ms);
            if !self.filter.is_past((rank_ms, doc)) && matches() {
                found.push((doc, (summary, rank_ms)));
            } else if self.doubted.contains(&doc) && !matches() {
                objections.push((doc, (summary.changed_ms, standing(doc)), me));
            } else if self.doubted.contains(&doc) && !was_missed {
                objections.push((doc, LISTED_EARLIER, me));
            }
        }
        cut(&mut found, self.filter.page_size(), |(_, rank_ms)| *rank_ms);
        let listed = found.into_iter().map(|(doc, (summary, rank_ms))| {
            let at_best = if self.filter.came_late(summary, rank_ms) { Standing::Behind } else { Standing::Current };
            (doc, self.filter.listing(summary, rank_ms), standing(doc).min(at_best))
        });
        Offer { listed: listed.collect(), objections }
    }
}

/// What a peer on the way back has passed on, so that it passes on only what can still make the page.
pub(super) struct Sieve {
    limit: usize,
    /// The latest of each document's three times, of which its rank is the first, the best standing, and all heads.
    best: BTreeMap<DocId, ([u64; 4], Version)>,
    places: BTreeSet<Place>,
    sifted: u32,
}

impl Sieve {
    pub fn new(wanted: &Wanted) -> Self {
        Self { limit: wanted.filter.page_size(), best: BTreeMap::new(), places: BTreeSet::new(), sifted: 0 }
    }

    /// Gives the number of offers that it has sifted before.
    pub fn sift(&mut self, offer: &mut Offer) -> u32 {
        offer.listed.retain(|(doc, listing, standing)| {
            let news = [listing.rank_ms, listing.changed_ms, listing.author_ms, *standing as u64];
            let passed = self.best.remove(doc);
            let latest = passed.as_ref().map_or((news, listing.seen.clone()), |(passed, seen)| {
                (std::array::from_fn(|which| news[which].max(passed[which])), union(seen, &listing.seen))
            });
            passed.as_ref().inspect(|(passed, _)| _ = self.places.remove(&(passed[0], *doc)));
            self.places.insert((latest.0[0], *doc));
            self.best.insert(*doc, latest.clone());
            if self.places.len() > self.limit {
                self.places.pop_first().inspect(|(_, last)| _ = self.best.remove(last));
            }
            passed != Some(latest) && self.best.contains_key(doc)
        });
        self.sifted += 1;
        self.sifted - 1
    }
}

/// The answers so far, at the peer that asked.
#[derive(Default)]
pub(super) struct Gathered {
    listed: BTreeMap<DocId, (Listing, Standing)>,
    objections: BTreeMap<DocId, Vec<(Recency, PeerId)>>,
}

impl Gathered {
    pub fn add(&mut self, offer: Offer) {
        for (doc, listing, standing) in offer.listed {
            // Where clocks disagree, the replica with the latest change need not be the one with the author's latest.
            let (known, best) = self.listed.entry(doc).or_insert_with(|| (listing.clone(), standing));
            let (author_ms, rank_ms) = (known.author_ms.max(listing.author_ms), known.rank_ms.max(listing.rank_ms));
            let seen = union(&known.seen, &listing.seen);
            if (known.changed_ms, *best) < (listing.changed_ms, standing) {
                *known = listing;
            }
            (known.author_ms, known.rank_ms, known.seen, *best) = (author_ms, rank_ms, seen, standing.max(*best));
        }
        for (doc, recency, peer) in offer.objections {
            self.objections.entry(doc).or_default().push((recency, peer));
        }
    }

    /// Gives as much of the page as stands. If that is not all, it gives the place after which the list goes on, and
    /// `wanted` has become the question that gets further.
    pub fn into_page(
        self,
        wanted: &mut Wanted,
        answers: &mut Answers,
        is_last_round: bool,
    ) -> (Vec<(DocId, Listing)>, Option<Place>) {
        let (mut listed, limit) = (Vec::from_iter(self.listed), wanted.filter.page_size());
        cut(&mut listed, limit, |(listing, _)| listing.rank_ms);
        let end = listed.last().filter(|_| listed.len() == limit).map(|(doc, (listing, _))| (listing.rank_ms, *doc));
        let (mut page, mut first_doubted) = (Vec::new(), None);
        let docs = BTreeSet::from_iter(listed.iter().map(|(doc, _)| *doc));
        let previous = wanted.previous.replace(Round { answers: answers.clone(), docs: docs.clone(), end }.into());
        // While documents are being created, each round finds a new one to doubt, at the very top. So the last goes without those
        // that have come or risen since the one before, and takes its time.
        if let Some(previous) = previous.filter(|it| is_last_round && it.answers.silent.is_subset(&answers.silent)) {
            listed.retain(|(doc, (it, _))| previous.docs.contains(doc) || Some((it.rank_ms, *doc)) < previous.end);
            answers.as_of_ms = previous.answers.as_of_ms;
        }
        let had_doubts = !wanted.doubted.is_empty();
        for (doc, (listing, standing)) in listed {
            // A search by author must miss nothing, and its caller opens each result.
            let is_sure = standing == Standing::Current || wanted.filter.author.is_some();
            let objections = self.objections.get(&doc).into_iter().flatten();
            let strongest = objections.filter(|(it, _)| overrules(*it, (listing.changed_ms, standing))).max();
            if let Some(&(objection, peer)) = strongest.filter(|_| !is_sure) {
                wanted.barred.insert(doc);
                wanted
                    .disputed_by
                    .extend((standing == Standing::Behind && objection != LISTED_EARLIER).then_some(peer));
            } else if !is_sure && wanted.doubted.insert(doc) {
                first_doubted.get_or_insert((listing.rank_ms, doc));
            } else if first_doubted.is_none() {
                page.push((doc, listing));
            }
        }
        // Where copies fall behind in turn, each round would find another to doubt. So a second doubt is about them all.
        wanted.doubted.extend(docs.into_iter().filter(|_| had_doubts));
        let resume = first_doubted.map(ahead_of).or(end.filter(|_| page.len() < limit));
        (page, resume)
    }
}
