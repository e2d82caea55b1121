//! Plays one writer's step: changes at some spots, or a move.

use retract_prose::Splice;

use super::{Played, Player, Run, Stretch, is_agent, peer_of, require};
use crate::engine::{ChangeNo, Edit, Request};
use crate::ledger::{Set, Target, View};
use crate::pen::{Move, Way, apply, splice};
use crate::story::{How, Pattern, quoted};
use crate::words::{Gap, chars, clear_sentences, find_once, spell, words};
use crate::{Fault, FaultKind};

impl Player {
    pub(super) fn open(&mut self, name: &str) -> Result<usize, Fault> {
        if let Some(run) = self.find_run(name) {
            return Ok(run);
        }
        let author = name.trim_end_matches(char::is_numeric);
        let id = self.peers.make(peer_of(name), &Request::Open { author: author.to_owned(), agent: is_agent(name) })?;
        self.runs.push(Run {
            name: name.to_owned(),
            id,
            ended: 0,
            stretches: Vec::new(),
            undoable: Vec::new(),
            redoable: Vec::new(),
        });
        Ok(self.runs.len() - 1)
    }

    pub(super) fn edit(&mut self, name: &str, how: How, slip: Option<char>, patterns: &[Pattern]) -> Played {
        let (peer, before) = (peer_of(name), self.text(peer_of(name)));
        let Some(changes) = self.locate(&before, patterns, how, self.views[peer]) else { return Ok(false) };
        let mut after = before.clone();
        changes.iter().for_each(|change| apply(&mut after, change));
        let requests = match how {
            How::Typed(way) => {
                let keys = changes.iter().flat_map(|change| self.way_for(way, &before, change).keys(change, slip));
                keys.map(|key| Edit::Typed(vec![key])).collect()
            }
            How::Stream => vec![Edit::Typed(changes.clone())],
            How::Quote => vec![Edit::Compared(spell(&after))],
            How::Paste | How::PasteAll => match paste(&before, &after, changes.iter().filter(|_| how == How::Paste)) {
                Some(request) => vec![request],
                None => return Ok(false),
            },
        };
        let (run, earlier, mut page) = (self.open(name)?, self.views[peer].acts, before);
        changes.iter().for_each(|change| self.ledger.record(&mut page, change, run, how, &mut self.views[peer]));
        self.send(run, requests, &after, earlier)
    }

    /// The changes, last first, if the ledger can follow them all and a word stands between any two.
    pub(super) fn locate(&self, text: &[char], patterns: &[Pattern], how: How, view: View) -> Option<Vec<Splice>> {
        let mut changes = patterns.iter().map(|pattern| pattern.locate(text)).collect::<Option<Vec<_>>>()?;
        changes.sort_by_key(|change| std::cmp::Reverse(change.at));
        let parted = |pair: &[Splice]| {
            words(text).iter().any(|word| pair[1].at + pair[1].delete < word.start && word.end < pair[0].at)
        };
        let sound =
            changes.windows(2).all(parted) && changes.iter().all(|change| self.ledger.can_follow(text, change, view));
        (sound && (!changes.is_empty() || how == How::PasteAll)).then_some(changes)
    }

    /// Section 3 lets one splice mean something else than its keys, in two cases. Those are always sent in the same way.
    pub(super) fn way_for(&self, way: Way, text: &[char], change: &Splice) -> Way {
        let spans = |text: &[char]| Gap::widest(text) > Gap::Space;
        let new = chars(&change.insert);
        let is_compared =
            !new.is_empty() && change.delete > 0 && (spans(&text[change.at..change.at + change.delete]) || spans(&new));
        if is_compared && way == Way::Splice {
            Way::Select
        } else if !is_compared && spans(&new) && self.ledger.acts.iter().any(|act| act.is_move()) {
            [Way::Select, Way::Splice][new.len() % 2]
        } else {
            way
        }
    }

    pub(super) fn move_text(&mut self, name: &str, how: How, piece: &str, to: &Pattern) -> Played {
        let (peer, before, piece) = (peer_of(name), self.text(peer_of(name)), chars(piece));
        let Some((at, to)) = find_once(&before, &piece).zip(to.locate(&before)) else { return Ok(false) };
        let asked = Move { range: at..at + piece.len(), to: to.at };
        let by_lines = piece.ends_with(&['\n']);
        if words(&piece).is_empty()
            || !asked.is_whole(&before)
            || !(by_lines || self.keeps_sentences_whole(&before, &asked, peer))
        {
            return Ok(false);
        }
        let mut after = before.clone();
        asked.splices(&before, Way::Select).iter().for_each(|half| apply(&mut after, half));
        let requests = match how {
            How::Typed(Way::Splice) => vec![Edit::Typed(asked.splices(&before, Way::Splice).into())],
            How::Typed(way) => asked.splices(&before, way).map(|half| Edit::Typed(vec![half])).into(),
            How::Stream => vec![Edit::Move(asked)],
            _ if !by_lines || after == before => return Ok(false),
            How::Quote => vec![Edit::Compared(spell(&after))],
            How::Paste | How::PasteAll => vec![Edit::Typed(vec![splice(0..before.len(), spell(&after))])],
        };
        let (run, earlier) = (self.open(name)?, self.views[peer].acts);
        self.ledger.record_move(run, how, &mut self.views[peer]);
        self.send(run, requests, &after, earlier)
    }

    /// Whether each sentence that moves was written as one. If not, no rule says where its hidden text belongs.
    fn keeps_sentences_whole(&self, text: &[char], asked: &Move, peer: usize) -> bool {
        let mut page = self.ledger.read(text, self.views[peer]);
        page.retain(|shown| asked.range.contains(&shown.range.start));
        let homes: Vec<_> = page
            .iter()
            .map(|shown| (shown.sentence, shown.word.and_then(|word| self.ledger.words[word].home)))
            .collect();
        homes.iter().all(|(_, home)| home.is_some())
            && homes.windows(2).all(|pair| pair[0].0 != pair[1].0 || pair[0] == pair[1])
    }

    /// Sends the requests for the acts that the ledger has recorded since `earlier`.
    fn send(&mut self, run: usize, requests: Vec<Edit>, wanted: &[char], earlier: Set) -> Played {
        let peer = peer_of(&self.runs[run].name);
        let made = requests.into_iter().map(|edit| self.write(run, edit)).collect::<Result<Vec<_>, _>>()?;
        self.close_step(run, &made, self.views[peer].acts & !earlier);
        self.expect(peer, wanted)?;
        self.memory.note(&self.ledger, self.views[peer], &spell(wanted));
        self.spread().map(|()| true)
    }

    pub(super) fn write(&mut self, run: usize, edit: Edit) -> Result<ChangeNo, Fault> {
        let Run { name, id, .. } = &self.runs[run];
        self.counts.edits += 1;
        Ok(self.peers.make(peer_of(name), &Request::Edit { run: *id, edit })?)
    }

    pub(super) fn expect(&self, peer: usize, wanted: &[char]) -> Result<(), Fault> {
        require(self.text(peer) == wanted, FaultKind::EditDiffers, || format!("wanted {}", quoted(&spell(wanted))))
    }

    /// Notes that some changes of a run made these acts, as one step that Ctrl-Z or a reviewer can take back.
    pub(super) fn close_step(&mut self, run: usize, made: &[ChangeNo], acts: Set) {
        let entry = &mut self.runs[run];
        entry.ended = self.peers.made();
        entry.redoable.clear();
        match made.first().zip(made.last()) {
            Some((&first, &last)) if acts != 0 => {
                let stretch = Stretch { target: self.ledger.targets.len(), first, last };
                entry.undoable.push(stretch);
                entry.stretches.push(stretch);
                self.ledger.targets.push(Target { run, acts: Some(acts), flips: 0, by_reviewer: false });
            }
            _ => entry.undoable.clear(),
        }
    }
}

/// One splice over the sentences around some changes, or with none over everything. `None` if that is not plainly more
/// than one sentence.
fn paste<'a>(
    before: &[char],
    after: &[char],
    mut changes: impl DoubleEndedIterator<Item = &'a Splice> + Clone,
) -> Option<Edit> {
    let sentences = clear_sentences(before);
    let (first, last) =
        (changes.clone().next_back().map(|first| first.at), changes.next().map(|last| last.at + last.delete));
    let start = sentences.iter().rfind(|each| first.is_some_and(|at| each.end <= at)).map_or(0, |each| each.start);
    let end =
        sentences.iter().find(|each| last.is_some_and(|at| at <= each.start)).map_or(before.len(), |each| each.end);
    let pasted = &after[start..after.len() - (before.len() - end)];
    let long = |text: &[char]| clear_sentences(text).len() > 1;
    (long(&before[start..end]) && long(pasted)).then(|| Edit::Typed(vec![splice(start..end, spell(pasted))]))
}
