//! The edits of drafts and stories, and one replica to make them on. All text is ASCII, so bytes count characters.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use retract_text::{self as text, AuthorKind, ChangeId, Document, RunId, Selection, Signature, Splice, Step, Unit};

use crate::signature;

const CLAUSES: [&str; 10] = [
    "The Supplier is not liable for delay. The Customer bears that risk, unless it has given notice within 30 days.",
    "The Customer shall pay each correct invoice within thirty days of its receipt, without any deduction or set-off.",
    "Either party may terminate on ninety days' written notice. It must then pay all fees for the rest of the term.",
    "Liability under this agreement is capped at $125,000 a year. That cap does not apply to fraud or personal injury.",
    "The Licensee may audit the records of the Vendor twice a year, on ten days' notice and at its own expense.",
    "Neither party may assign its rights without consent, which shall not be withheld or delayed without good reason.",
    "English law applies to any dispute about these terms. The courts of London decide, after mediation has failed.",
    "Interest accrues on late sums at 1.5% per month. It is compounded quarterly, until payment is made in full.",
    "Each side keeps confidential whatever it learns of the other's business. That duty lasts for five further years.",
    "The Contractor shall insure the premises against fire, flood and theft, and shall show the policy on request.",
];

/// A longer edit is never typed key by key.
const LONGEST_TYPING: usize = 40;

/// The paragraphs of plain prose in some contracts, or else the built-in ones.
pub(super) fn clauses(contracts: &[PathBuf]) -> Result<Vec<String>> {
    let fits = |line: &&str| {
        (100..400).contains(&line.len())
            && line.ends_with('.')
            && line.split(' ').count() > 12
            && line.chars().all(|c| c == ' ' || (c.is_ascii_graphic() && !"*<[_|".contains(c)))
            && !line.contains("  ")
    };
    let mut all = Vec::from_iter(CLAUSES.iter().filter(|_| contracts.is_empty()).map(ToString::to_string));
    for path in contracts {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        all.extend(text.lines().map(str::trim).filter(fits).map(String::from));
    }
    ensure!(!all.is_empty(), "these files have no paragraph of plain prose");
    Ok(all)
}

pub(super) struct Edit {
    at: usize,
    removed: String,
    pub insert: String,
    /// The removed text is pasted there, in the text without it.
    pub moved_to: Option<usize>,
    by_keys: bool,
    /// The words that are replaced afterwards, from the end backwards.
    rewordings: Vec<Self>,
}

impl fmt::Debug for Edit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at {} {:?} to {:?}", self.at, self.removed, self.insert)?;
        self.moved_to.map_or(Ok(()), |to| write!(f, " moved to {to}"))?;
        self.rewordings.iter().try_for_each(|it| write!(f, ", {it:?}"))?;
        f.write_str(if self.by_keys { " by keys" } else { "" })
    }
}

impl Edit {
    fn splices(&self) -> Vec<Splice<'_>> {
        let (at, delete, insert) = (self.at, self.removed.len(), &self.insert[..]);
        if let Some(to) = self.moved_to {
            return vec![Splice { at, delete, insert: "" }, Splice { at: to, delete: 0, insert: &self.removed }];
        } else if !self.by_keys {
            let rest = self.rewordings.iter().flat_map(Self::splices);
            return [Splice { at, delete, insert }].into_iter().chain(rest).collect();
        }
        let erasures = (0..delete).rev().map(|n| Splice { at: at + n, delete: 1, insert: "" });
        erasures.chain((0..insert.len()).map(|n| Splice { at: at + n, delete: 0, insert: &insert[n..=n] })).collect()
    }

    pub fn apply(&self, text: &mut String) {
        self.splices().into_iter().for_each(|it| text.replace_range(it.at..it.at + it.delete, it.insert));
    }
}

/// An edit near an offset, or if it follows an `earlier` one, near that. Only such an edit can be typed key by key.
pub(super) fn draw(text: &str, near: usize, earlier: Option<&Edit>, pool: &[String], rng: &mut Rng) -> Edit {
    let is_start = |&at: &usize| text.as_bytes()[at - 1].is_ascii_whitespace() && !text[at..].starts_with([' ', '\n']);
    let starts = Vec::from_iter((1..text.len()).filter(is_start));
    let near = earlier.map_or(near, |edit| edit.moved_to.unwrap_or(edit.at));
    let index = (starts.partition_point(|&at| at < near) + rng.usize(..5)).saturating_sub(2);
    let at = starts[index.min(starts.len() - 1)];
    let word_end = at + text[at..].find([' ', '\n']).unwrap_or(0);
    let (line, end) = (text[..at].rfind('\n').map_or(0, |it| it + 1), at + text[at..].find('\n').unwrap_or(0));
    let next = end + text[end..].bytes().take_while(|&c| c == b'\n').count();
    let (other, ends) = (&pool[rng.usize(..pool.len())], &text[end..next]);
    let words = Vec::from_iter(other.split(' ').skip(rng.usize(1..9)).take(rng.usize(1..4))).join(" ");
    let cut = earlier.filter(|it| it.insert.is_empty() && it.moved_to.is_none() && rng.u8(..3) == 0);
    let mut moved_to = None;
    let (range, insert) = match (cut, rng.usize(..17)) {
        (Some(cut), _) => (cut.at..cut.at, cut.removed.clone()),
        (_, 0..=4) if text[at..word_end] != words => (at..word_end, words),
        (_, 5 | 6) if word_end < end => (at..word_end + 1, String::new()),
        (_, 7 | 8) => (at..at, words + " "),
        (_, 9) if text[line..end] != *other => (line..end, other.clone()),
        (_, 10 | 11) if next < text.len() => (line..next, String::new()),
        (_, 12) => (next..next, format!("{other}{ends}")),
        (_, 13) if at > line => (at - 1..at, ends.into()),
        (_, 14) if line > 0 && next < text.len() => {
            moved_to = Some(0);
            (line..next, String::new())
        }
        (_, 15) if at > line => (at - 1..end, String::new()),
        _ => (end..end, format!(" {}", other.split_inclusive(". ").next().unwrap_or(other).trim())),
    };
    let by_keys = earlier.is_some() && rng.bool() && range.len().max(insert.len()) <= LONGEST_TYPING;
    Edit { at: range.start, removed: text[range].into(), insert, moved_to, by_keys, rewordings: Vec::new() }
}

/// An edit that replaces about half the words of the line at an offset, each by itself.
pub(super) fn reword(text: &str, near: usize, pool: &[String], rng: &mut Rng) -> Edit {
    let mut end = text[..near + text[near..].find('\n').unwrap_or(0)].trim_end().len();
    let line = text[..end].rsplit('\n').next().unwrap_or_default();
    let mut edits = line.rsplit(' ').enumerate().filter_map(|(index, old)| {
        let (at, words) = (end - old.len(), pool[rng.usize(..pool.len())].split(' '));
        end = at.saturating_sub(1);
        let insert = Vec::from_iter(words.skip(rng.usize(1..9)).take(rng.usize(1..3))).join(" ");
        let edit = Edit { at, removed: old.into(), insert, moved_to: None, by_keys: false, rewordings: Vec::new() };
        (index == 0 || rng.bool()).then_some(edit)
    });
    let first = edits.next().expect("the last word is always replaced");
    Edit { rewordings: edits.collect(), ..first }
}

/// One replica, on which each edit is a run of its own. Authors whose names begin with `agent` are agents.
#[derive(Clone)]
pub struct Desk {
    pub document: Document,
    /// The first and the last edit of each run.
    spans: Vec<[ChangeId; 2]>,
    nonce: u64,
}

impl Desk {
    pub fn new(text: &str) -> Self {
        let mut desk = Self { document: Document::new(), spans: Vec::new(), nonce: 0 };
        let by = desk.signature("import");
        desk.document.create(&by, text, &[], None).expect("the text is short");
        desk
    }

    pub fn signature(&mut self, author: &str) -> Signature {
        self.nonce += 1;
        signature(author, if author.starts_with("agent") { AuthorKind::Agent } else { AuthorKind::Person }, self.nonce)
    }

    pub fn text(&self) -> String {
        self.document.text()
    }

    fn open(&mut self, author: &str) -> RunId {
        let by = self.signature(author);
        self.document.open_run(&by, None).expect("the document exists").id.run
    }

    /// Makes each splice a change of one run, and closes that.
    pub fn run(&mut self, author: &str, splices: &[Splice]) -> RunId {
        let run = self.open(author);
        let edit = |&splice: &Splice| {
            let edit = text::Edit { run, base: None, steps: &[Step::Typed(splice)], unit: Unit::Scalar, key: None };
            self.document.edit(&edit).expect("the splice is within the text").id
        };
        let changes = Vec::from_iter(splices.iter().map(edit));
        self.spans.push([changes[0], changes[changes.len() - 1]]);
        self.document.close_run(run, 0).expect("the run is open");
        run
    }

    pub(super) fn write(&mut self, author: &str, edit: &Edit) -> RunId {
        self.run(author, &edit.splices())
    }

    pub fn revert(&mut self, run: RunId) -> RunId {
        let by = self.signature("reviewer");
        self.document.revert(&Selection::Runs(vec![run]), &by, None).expect("the run is here").id.run
    }

    pub fn undo(&mut self, revert: RunId) {
        let by = self.signature("reviewer");
        self.document.undo(revert, &by, None).expect("the revert is here");
    }

    /// Its author withdraws all of a run.
    pub fn ctrl_z(&mut self, author: &str, run: RunId) {
        let [first, last] = *self.spans.iter().find(|span| span[0].run == run).expect("the run is here");
        let undo = text::OwnUndo { run: self.open(author), base: None, first, last, redo: false, key: None };
        self.document.undo_own(&undo).expect("the run is theirs");
    }

    /// All that a reviewer is told, without the names that differ between documents.
    pub fn report(&mut self, revert: RunId) -> String {
        let report = self.document.report(revert).expect("the revert is here");
        let kept = report.kept.iter().map(|it| format!("kept {:?} [{}] ", it.kind, it.text));
        kept.chain(report.check.iter().map(|it| format!("check {:?} [{}] ", it.why, it.text))).collect()
    }
}
