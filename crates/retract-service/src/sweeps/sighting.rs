//! What a sweep selects, which no date decides: the work that it saw when it began, and what it was told to take since.
//!
//! A *sighting* is what one survey found in every document, and who did not answer. Work that one lacks came later, unless
//! it could have been on the silent peers alone. Then it is *unsure* until a resume says what to do with it.

use std::collections::{BTreeMap, BTreeSet};

use retract_api::{SweptDoc, UnsureChoice};
use retract_sync::{AuthorWork, DocId, PeerId, lifted_by};
use retract_text::{ChangeId, Document, RunId, Seen, Version};
use serde::{Deserialize, Serialize};

use crate::extract::{parse_doc, parse_run};

/// What a sighting found in one document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Held {
    /// All that its copies had.
    Version(Version),
    /// The runs and steps that a dry run listed, and those that it found taken back.
    Listed(BTreeSet<RunId>, BTreeSet<RunId>),
}

/// What becomes of the work in a sighting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The sweep began with it, and takes it all.
    Start,
    /// It only shows what is later.
    Bound,
    /// A resume has said this of all in it that was unsure.
    Answer(UnsureChoice),
}

/// Where a sighting may lack any work, whoever answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blind {
    Nowhere,
    /// A laptop hears only of the documents that its owner may read.
    IfRestricted,
    /// It stands in for a record that cannot be read, or that an earlier release wrote.
    Everywhere,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting<Found = Documents> {
    pub purpose: Purpose,
    pub found: Found,
    /// Also those that answered, but may have forgotten what they had saved with one that did not.
    pub silent: BTreeSet<PeerId>,
    pub blind: Blind,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Documents {
    pub open: BTreeMap<DocId, Held>,
    /// Those that the caller may not read, each under its [`disguise`], since their laptop may get the record.
    pub hidden: BTreeMap<DocId, Held>,
}

pub fn disguise(doc: DocId) -> DocId {
    DocId::for_key("", &format!("swept {doc}"))
}

/// All of a sweep's sightings of one document, oldest first.
pub type Scope = Vec<Sighting<Option<Held>>>;

impl Sighting {
    pub fn blind() -> Self {
        Self { purpose: Purpose::Start, found: Documents::default(), silent: BTreeSet::new(), blind: Blind::Everywhere }
    }

    /// Of what a dry run listed.
    pub fn narrowed_to(&self, docs: &[SweptDoc]) -> Self {
        let names =
            |lists: &[&Vec<String>]| lists.iter().flat_map(|it| *it).filter_map(|it| parse_run(it).ok()).collect();
        let listed = |it: &SweptDoc| {
            Some((parse_doc(&it.doc).ok()?, Held::Listed(names(&[&it.runs, &it.lifts]), names(&[&it.relies_on]))))
        };
        let found = Documents { open: docs.iter().filter_map(listed).collect(), hidden: BTreeMap::new() };
        Self { purpose: Purpose::Start, found, silent: self.silent.clone(), blind: Blind::Nowhere }
    }

    /// Of some of the documents that the caller may read. It says nothing of when other work was done.
    pub fn of_only(mut self, is_meant: impl Fn(DocId) -> bool) -> Self {
        self.found.open.retain(|&doc, _| is_meant(doc));
        Self {
            found: Documents { open: self.found.open, hidden: BTreeMap::new() },
            purpose: self.purpose,
            ..Self::blind()
        }
    }

    /// Whether all work that it lacks is later.
    pub fn is_whole(&self) -> bool {
        self.silent.is_empty() && self.blind == Blind::Nowhere
    }

    pub fn of(&self, doc: DocId) -> Sighting<Option<Held>> {
        let Self { purpose, found: Documents { open, hidden }, silent, blind } = self;
        let found = open.get(&doc).or_else(|| hidden.get(&disguise(doc))).cloned();
        Sighting { purpose: *purpose, found, silent: silent.clone(), blind: *blind }
    }
}

/// Whether a sweep can have anything to do, or to ask, in a document.
pub fn may_select(scope: &Scope) -> bool {
    let is_open =
        |it: &Sighting<Option<Held>>| it.found.is_some() || !it.silent.is_empty() || it.blind != Blind::Nowhere;
    scope.iter().any(|it| it.purpose == Purpose::Start && is_open(it))
}

/// What a replica knows of a document besides its changes.
#[derive(Default)]
pub struct Site {
    /// The servers that hold it, or once did.
    pub holders: Vec<PeerId>,
    /// Those of them that have never lost data.
    pub unharmed: Vec<PeerId>,
    /// The laptops that the sweep found silent. One may have had the document, although no pin says so any more.
    pub laptops: Vec<PeerId>,
    pub is_restricted: bool,
}

/// The author's runs and steps that a sweep has yet to deal with.
#[derive(Clone, Debug, Default)]
pub struct Left {
    /// With those that others have taken back, which it is to hold.
    pub take: Vec<RunId>,
    pub unsure: Vec<RunId>,
    /// This copy lacks changes that a sighting had.
    pub is_behind: bool,
}

/// From the least that can be done to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Leave,
    /// Only if it stands taken back.
    Hold,
    Unsure,
    Take,
}

/// A run or a step. Of a run with accepted edits, each stretch of the others is judged by itself.
#[derive(Clone, Copy)]
struct Work {
    name: RunId,
    /// The first change of such a stretch.
    from: Option<ChangeId>,
}

impl From<RunId> for Work {
    fn from(name: RunId) -> Self {
        Self { name, from: None }
    }
}

/// One sighting, as a copy reads it.
struct Reading<'a> {
    sighting: &'a Sighting<Option<Held>>,
    seen: Option<Seen>,
    is_behind: bool,
    silent_holders: usize,
}

struct Judge<'a> {
    document: &'a Document,
    site: &'a Site,
    parts: &'a [ChangeId],
    readings: Vec<Reading<'a>>,
}

impl<'a> Reading<'a> {
    fn new(document: &Document, site: &Site, sighting: &'a Sighting<Option<Held>>) -> Self {
        let heads = if let Some(Held::Version(version)) = &sighting.found { version.heads() } else { &[] };
        let held = Version::from_iter(heads.iter().copied().filter(|&head| document.holds(&vec![head].into())));
        Self {
            sighting,
            seen: (!held.heads().is_empty()).then(|| document.seen_in(&held).ok()).flatten(),
            is_behind: held.heads().len() < heads.len(),
            silent_holders: site.holders.iter().filter(|holder| sighting.silent.contains(holder)).count(),
        }
    }
}

impl Judge<'_> {
    fn has(&self, reading: &Reading, Work { name, from }: Work) -> bool {
        match (&reading.sighting.found, &reading.seen, from) {
            (Some(Held::Listed(listed, _)), ..) => listed.contains(&name),
            (_, None, _) => false,
            (_, Some(seen), None) => self.document.has_begun(seen, name),
            (_, Some(seen), Some(change)) => self.document.has_made(seen, change),
        }
    }

    /// Work is on the peer where it began, unless that has lost it. Once that has passed it on, it is on two holders, or on a laptop and one.
    /// A laptop counts as silent only while a server may have lost what it saved, so it can have any work alone.
    fn may_lack(&self, Reading { sighting, is_behind, silent_holders, .. }: &Reading, work: Work) -> bool {
        let origin = self.document.signature(work.name).and_then(|begun| begun.origin.parse::<PeerId>().ok());
        // A run can go on at any peer, and only its opening says where it was written.
        let may_be_origin = |peer: &PeerId| work.from.is_some() || origin == Some(*peer);
        let is_holders = origin.is_some_and(|origin| self.site.unharmed.contains(&origin));
        *is_behind
            || sighting.blind == Blind::Everywhere
            || (sighting.blind == Blind::IfRestricted && self.site.is_restricted)
            || sighting.silent.iter().any(|peer| may_be_origin(peer) || self.site.laptops.contains(peer))
            || *silent_holders > usize::from(is_holders)
    }

    fn verdict(&self, work: impl Into<Work>) -> Verdict {
        let work @ Work { name, .. } = work.into();
        let starts = || self.readings.iter().filter(|it| it.sighting.purpose == Purpose::Start);
        let was_gone = |it: &Reading| matches!(&it.sighting.found, Some(Held::Listed(_, gone)) if gone.contains(&name));
        // A run without edits is in no list, so no answer is about it.
        let listed = || match self.document.run(name) {
            Some(run) => work.from.or(run.first).map(|first| Work { name, from: Some(first) }),
            None => Some(work),
        };
        let had = |it: &Reading| listed().is_some_and(|work| self.has(it, work));
        let answer = |it: &Reading| match it.sighting.purpose {
            Purpose::Answer(UnsureChoice::Take) if had(it) => Some(Verdict::Take),
            Purpose::Answer(UnsureChoice::Leave) if had(it) => Some(Verdict::Leave),
            _ => None,
        };
        let verdict = if starts().any(|it| self.has(it, work)) {
            Verdict::Take
        } else if starts().any(was_gone) {
            Verdict::Hold
        } else if self.readings.iter().any(|it| !self.has(it, work) && !self.may_lack(it, work)) {
            return Verdict::Leave;
        } else {
            self.readings.iter().find_map(answer).unwrap_or(Verdict::Unsure)
        };
        if follows(self.document, work, self.parts) { Verdict::Leave } else { verdict }
    }

    /// An undo that came after the sweep began is someone's decision, which stands. But an author does not escape by
    /// reverting a run and undoing that. `None` for another step, or an undo that the sweep's reverts have seen.
    fn verdict_of_undo(&self, step: RunId, author: &str) -> Option<Verdict> {
        let document = self.document;
        let is_listed = self.readings.iter().any(|it| matches!(it.sighting.found, Some(Held::Listed(..))));
        let undo = document.revert_info(step).filter(|it| it.whole && !it.takes_back)?;
        if document.is_taken_back(step) || self.parts.iter().any(|&part| has_seen(document, part, undo.change)) {
            return None;
        }
        Some(match retract_prose::is_same_name(&undo.signature.author, author) {
            true if !follows(document, step, self.parts) => Verdict::Take,
            // The dry run listed the run as it stood then.
            _ if is_listed && self.parts.is_empty() => Verdict::Take,
            _ => self.verdict(step),
        })
    }
}

impl Left {
    /// `parts` are the sweep's reverts in the document.
    pub fn find(document: &Document, work: &AuthorWork, parts: &[ChangeId], scope: &Scope, site: &Site) -> Self {
        let readings = Vec::from_iter(scope.iter().map(|sighting| Reading::new(document, site, sighting)));
        let mut left = Self { is_behind: readings.iter().any(|it| it.is_behind), ..Self::default() };
        let (judge, named) = (Judge { document, site, parts, readings }, named_by(document, parts));
        let reverts = Vec::from_iter(parts.iter().map(|part| part.run));
        // Judging a step takes time for each of its runs, so each is judged once.
        let mut judged = BTreeMap::new();
        let mut of_step = |step| *judged.entry(step).or_insert_with(|| judge.verdict_of_undo(step, &work.author));
        for name in work.all_beyond(document, &named) {
            let stretches = || work.spares_accepted.then(|| document.unaccepted_beyond(name, &reverts))?;
            let mut undos = || document.reverts_of(name).into_iter().filter_map(&mut of_step).min();
            let verdict = match (document.is_taken_back(name), named.contains(&name)) {
                (true, true) => continue,
                (true, false) if matches!(judge.verdict(name), Verdict::Hold | Verdict::Take) => Verdict::Take,
                (true, false) => continue,
                (false, _) if let Some(stretches) = stretches() => {
                    let verdicts = stretches.into_iter().map(|first| judge.verdict(Work { name, from: Some(first) }));
                    verdicts.max().unwrap_or(Verdict::Leave)
                }
                // It has lost a race to an undo, or has been undone.
                (false, true) => undos().unwrap_or(Verdict::Leave),
                (false, false) => match judge.verdict(name) {
                    Verdict::Leave | Verdict::Hold => continue,
                    verdict => undos().map_or(verdict, |undos| undos.min(verdict)),
                },
            };
            let run = || document.run(name);
            match verdict {
                Verdict::Take if run().is_none_or(|it| it.edits > 0 || it.closed_ms.is_none()) => left.take.push(name),
                Verdict::Unsure if run().is_none_or(|it| it.edits > 0) => left.unsure.push(name),
                _ => {}
            }
        }
        left
    }
}

pub fn has_seen(document: &Document, one: ChangeId, other: ChangeId) -> bool {
    document.includes(&one.into(), &other.into()) == Ok(true)
}

/// Whether some work began with one of some reverts in view.
fn follows(document: &Document, work: impl Into<Work>, reverts: &[ChangeId]) -> bool {
    let Work { name, from } = work.into();
    let first = || document.run(name).map_or_else(|| Some(document.revert_info(name)?.change), |it| it.first);
    let first = from.or_else(|| (!reverts.is_empty()).then(first)?);
    first.is_some_and(|first| reverts.iter().any(|&revert| has_seen(document, first, revert)))
}

/// The runs and steps that some take-backs turned or found.
fn named_by(document: &Document, reverts: &[ChangeId]) -> BTreeSet<RunId> {
    let infos = reverts.iter().filter_map(|revert| document.revert_info(revert.run));
    infos.flat_map(|it| [it.runs, it.found, lifted_by(document, it.revert)]).flatten().collect()
}

/// The work that stands, and that neither the copies of a take-back had seen nor has seen them.
pub fn missed_by(document: &Document, copies: &[ChangeId], work: &AuthorWork) -> Vec<RunId> {
    let named = named_by(document, copies);
    let mut all = work.all_beyond(document, &named);
    all.retain(|&name| {
        !named.contains(&name)
            && !document.is_taken_back(name)
            && copies.iter().all(|copy| copy.run != name)
            && document.run(name).is_none_or(|it| it.edits > 0)
            && !follows(document, name, copies)
    });
    all
}
