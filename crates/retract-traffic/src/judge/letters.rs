//! Holds a text against the *plain inverse*: a letter stands just if whoever typed it is in effect, and nobody in effect has
//! deleted it. Any other outcome is a *departure*. This asks of each only that it is told, and that someone else caused it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::holds::{Scene, Side};
use super::{Fault, FaultKind};
use crate::engine::Kept;
use crate::ledger::{Act, Ledger, LetterId, Set, Shown, View, Word, WordId, has, meet, members, set_of};
use crate::words::Gap;

/// A piece that races have scattered may be in this many formed words and entries.
const MOST_SCRAPS: usize = 3;

/// Some letters of one word that depart in the same way.
struct Departure {
    letters: Vec<LetterId>,
    /// The words that it may be part of. Several if the ledger cannot tell writings of one spelling apart.
    words: Vec<WordId>,
    /// Where it may be, if it stays. Nowhere if it stays away.
    places: Vec<Range<usize>>,
    /// The sentences of the text that have a word from around it. None if all of its own sentence is gone too.
    homes: BTreeSet<usize>,
    /// The letters that show of other writings of its word.
    twins: Vec<LetterId>,
}

pub(crate) struct Audit<'a> {
    scene: Scene<'a>,
    /// Where each word of the text ends, and its sentence.
    sentences: Vec<(usize, usize)>,
    /// The words that nobody wrote.
    formed: Vec<Shown>,
    /// The signs that are in no word, with their offsets.
    signs: Vec<(usize, char)>,
    departures: Vec<Departure>,
    /// The letters that stand and show. Of several writings of a spelling, the likeliest are taken to show.
    pub(crate) standing: BTreeSet<LetterId>,
}

/// What is compared of a text, to find a `piece` in it: its letters and digits, or if the piece has none, its signs.
fn solid(text: &str, piece: &str) -> String {
    let has_letters = piece.contains(char::is_alphanumeric);
    text.chars().filter(|c| !c.is_whitespace() && c.is_alphanumeric() == has_letters).collect()
}

/// Whether a piece is made of a few parts, each of which is in one of the sources.
fn is_made_of(piece: &str, sources: &[String], parts: usize) -> bool {
    let heads = piece.char_indices().map(|(at, c)| at + c.len_utf8());
    let head = heads.rev().find(|&end| sources.iter().any(|source| source.contains(&piece[..end])));
    piece.is_empty() || parts > 0 && head.is_some_and(|end| is_made_of(&piece[end..], sources, parts - 1))
}

/// The words of the sentences in which some have stood, also before a cut joined two, and those that have taken the place of any.
fn around(scene: Scene, words: &[WordId]) -> Vec<WordId> {
    let acts = || members(scene.known).map(|act| scene.act(act));
    let met = acts().filter(|act| act.touches(words));
    let beside = Vec::from_iter(met.flat_map(|act| [&act.gone, &act.new, &act.flanks]).flatten().copied());
    let mut all = Vec::from_iter(acts().filter(|act| act.touches(&beside)).flat_map(Act::surroundings));
    for act in acts() {
        let leads_on = meet(&act.gone, &all) || (act.crosses && act.touches(&all));
        all.extend(leads_on.then(|| act.surroundings()).into_iter().flatten());
    }
    all
}

/// The words that have been in one sentence with some, on a page or once an edit had put them into that.
fn mates(scene: Scene, words: &[WordId]) -> Vec<WordId> {
    let in_act = |act: &Act, word: WordId| {
        let mut mates = act.sentence_of(word);
        let is_mate = |at: usize| act.page.get(at).and_then(|it| it.word).is_some_and(|it| mates.contains(&it));
        let mut sides = [act.at.start.wrapping_sub(1), act.at.end].into_iter().zip(act.edges);
        if !act.breaks && sides.any(|(at, edge)| edge == Gap::Space && is_mate(at)) {
            mates.extend(&act.new);
        }
        mates
    };
    members(scene.known).flat_map(|act| words.iter().flat_map(move |&word| in_act(scene.act(act), word))).collect()
}

fn touches(one: &Range<usize>, other: &Range<usize>) -> bool {
    one.start <= other.end && other.start <= one.end
}

impl<'a> Audit<'a> {
    pub(crate) fn new(ledger: &'a Ledger, view: View, text: &[char]) -> Self {
        let scene = Scene::new(ledger, view);
        let page = ledger.read(text, view);
        let sentences = page.iter().map(|shown| (shown.range.end, shown.sentence)).collect();
        let is_sign = |&(at, c): &(usize, char)| !c.is_whitespace() && !page.iter().any(|it| it.range.contains(&at));
        let signs = text.iter().copied().enumerate().filter(is_sign).collect();
        let (written, formed): (Vec<_>, _) =
            page.into_iter().partition(|it| ledger.writings(&it.spelling, view).next().is_some());
        let stands = |letter: LetterId| ledger.letters[letter].stands(scene.live);
        let counts = |&it: &LetterId| !ledger.letters[it].char.is_whitespace() && !ledger.letters[it].is_unsure;
        let mut places: BTreeMap<&str, Vec<Range<usize>>> = BTreeMap::new();
        written.iter().for_each(|shown| places.entry(&shown.spelling).or_default().push(shown.range.clone()));

        let (mut shown, mut standing, mut departures) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (&spelling, places) in &places {
            let letters = |word: WordId| ledger.words[word].letters.iter().copied().filter(counts);
            let mut words: Vec<WordId> = ledger.writings(spelling, view).collect();
            let is_choice = words.iter().filter(|&&word| scene.plainly_shows(word)).count() > places.len();
            words.sort_by_cached_key(|&word| {
                let fallen = letters(word).filter(|&it| !stands(it)).count();
                (fallen, !scene.plainly_shows(word), is_choice && scene.has_lost_its_place(word))
            });
            // Two writings that share letters are one word at two times.
            let mut left = places.len();
            for &word in &words {
                if left == 0 || letters(word).any(|it| shown.contains(&it)) && words.len() > 1 && left < places.len() {
                    continue;
                }
                left -= 1;
                shown.extend(letters(word));
                let (plain, stays): (Vec<_>, Vec<_>) = letters(word).partition(|&it| stands(it));
                standing.extend(plain);
                if !stays.is_empty() {
                    let (words, places) = (words.clone(), places.clone());
                    departures.push(Departure {
                        letters: stays,
                        words,
                        places,
                        homes: BTreeSet::new(),
                        twins: Vec::new(),
                    });
                }
            }
        }
        let away: Vec<LetterId> =
            (0..ledger.letters.len()).filter(|it| counts(it) && stands(*it) && !shown.contains(it)).collect();
        let is_one_piece = |&a: &LetterId, &b: &LetterId| {
            let [one, other] = [a, b].map(|it| (ledger.letters[it].word, ledger.letters[it].removers));
            let is_parted = |word: &Word| {
                let mut rest = word.letters.iter().filter(|it| counts(it)).skip_while(|&&it| it != a).skip(1);
                rest.next().is_some_and(|&next| next != b) && rest.any(|&it| it == b)
            };
            one == other && !ledger.words.iter().any(is_parted) && !(a + 1..b).any(|between| counts(&between))
        };
        for letters in away.chunk_by(is_one_piece) {
            let holders = ledger.words.iter().filter(|word| word.letters.contains(&letters[0]));
            let words: Vec<_> = holders.flat_map(|word| ledger.writings(&word.spelling, view)).collect();
            let twins = words.iter().flat_map(|&it| &ledger.words[it].letters).filter(|it| shown.contains(*it));
            let twins = twins.copied().collect();
            let mates = mates(scene, &words);
            let has_sentence = mates.iter().any(|&mate| places.contains_key(&*ledger.words[mate].spelling));
            let around = around(scene, &words).into_iter().chain(mates);
            let around = BTreeSet::from_iter(around.map(|it| &ledger.words[it].spelling));
            let homes = written.iter().filter(|it| has_sentence && around.contains(&it.spelling));
            let homes = homes.map(|it| it.sentence).collect();
            departures.push(Departure { letters: letters.to_vec(), words, places: Vec::new(), homes, twins });
        }
        let mut audit = Self { scene, sentences, formed, signs, departures: Vec::new(), standing };
        // A letter that may be in a formed word is not away, and that word has a mark of its own.
        departures.retain(|it| !it.places.is_empty() || !is_made_of(&audit.spell(it), &audit.scraps(it), 2));
        audit.departures = departures;
        audit
    }

    /// Whether an offset lies in or against a sentence from which a piece may be missing.
    fn is_at_home(&self, departure: &Departure, at: usize) -> bool {
        let next = self.sentences.partition_point(|&(end, _)| end <= at);
        let mut sides = [next.wrapping_sub(1), next].into_iter().filter_map(|word| self.sentences.get(word));
        departure.homes.is_empty() || sides.any(|(_, sentence)| departure.homes.contains(sentence))
    }

    /// The formed words and the lone signs, which may be a piece that seems to be missing.
    fn scraps(&self, departure: &Departure) -> Vec<String> {
        let near = self.formed.iter().filter(|shown| self.is_at_home(departure, shown.range.start));
        let signs = self.signs.iter().filter(|&&(at, _)| self.is_at_home(departure, at)).map(|(_, c)| c.to_string());
        let piece = self.spell(departure);
        near.map(|shown| shown.spelling.clone()).chain(signs).map(|it| solid(&it, &piece)).collect()
    }

    fn spell(&self, departure: &Departure) -> String {
        let all = String::from_iter(departure.letters.iter().map(|&letter| self.scene.ledger.letters[letter].char));
        solid(&all, &all)
    }

    fn fault(&self, kind: FaultKind, departure: &Departure) -> Fault {
        let verb = if departure.places.is_empty() { "stays away" } else { "stays" };
        Fault::new(kind, format!("{} {verb}", self.spell(departure)))
    }

    /// Whether some report or mark is due.
    pub(crate) fn has_departures(&self) -> bool {
        !self.departures.is_empty()
    }

    pub(crate) fn has_formed_words(&self) -> bool {
        !self.formed.is_empty()
    }

    /// Rule 1: a letter that stood and `showed` is gone only where another's edit has taken its place.
    pub(crate) fn hidden(&self, showed: impl Fn(LetterId) -> bool) -> Option<Fault> {
        let (scene, ledger) = (&self.scene, self.scene.ledger);
        let has_no_place = |&word: &WordId| scene.has_lost_its_place(word);
        // Only someone who had heard of it, and did not have it on their page, can have written in its place.
        let was_absent = |letter: LetterId| {
            let has_it = |shown: &Shown| shown.word.is_some_and(|word| ledger.words[word].letters.contains(&letter));
            members(scene.counting).map(|act| scene.act(act)).any(|act| {
                ledger.letters[letter].writer.is_none_or(|writer| has(act.saw, writer))
                    && !act.is_move()
                    && !act.page.iter().any(has_it)
            })
        };
        let is_lost = |it: &&Departure| {
            let mut lost = it.letters.iter().copied().filter(|&letter| it.places.is_empty() && showed(letter));
            // Unless both showed, the ledger may only have taken one writing for the other.
            (it.twins.is_empty() || it.twins.iter().any(|&twin| showed(twin)))
                && lost.any(|letter| !was_absent(letter) || !it.words.iter().any(has_no_place))
        };
        self.departures.iter().find(is_lost).map(|it| Fault::new(FaultKind::LetterHidden, self.spell(it)))
    }

    /// Rule 1: each departure is in an entry, or in a word that is marked `merged`.
    pub(crate) fn untold(&self, kept: &[Kept], merged: &[Range<usize>]) -> Option<Fault> {
        let parts = if self.formed.is_empty() { 1 } else { MOST_SCRAPS };
        let sources = |departure: &Departure| {
            let there = kept.iter().filter(|it| it.range.is_empty() && self.is_at_home(departure, it.range.start));
            [self.scraps(departure), vec![there.map(|it| solid(&it.text, &self.spell(departure))).collect()]].concat()
        };
        let marks: Vec<_> = kept.iter().map(|it| &it.range).filter(|it| !it.is_empty()).chain(merged).collect();
        let is_told = |it: &Departure| match &it.places[..] {
            [] => is_made_of(&self.spell(it), &sources(it), parts),
            places => {
                places.iter().any(|place| marks.iter().any(|mark| mark.start < place.end && place.start < mark.end))
            }
        };
        self.departures.iter().find(|it| !is_told(it)).map(|it| self.fault(FaultKind::Silent, it))
    }

    /// Rule 1: each word that nobody wrote is marked.
    pub(crate) fn unmarked(&self, merged: &[Range<usize>]) -> Option<Fault> {
        let is_marked = |word: &Shown| merged.iter().any(|it| it.start < word.range.end && word.range.start < it.end);
        self.formed.iter().find(|word| !is_marked(word)).map(|word| Fault::new(FaultKind::Unmarked, &word.spelling))
    }

    /// Rule 4: each departure lies in a passage that someone else has changed.
    pub(crate) fn uncontested(&self) -> Option<Fault> {
        let (scene, ledger) = (&self.scene, self.scene.ledger);
        let is_contested = |it: &Departure| {
            let words = it.words.iter().map(|&word| (ledger.words[word].writer, ledger.words[word].removers));
            let letters = it.letters.iter().map(|&at| (ledger.letters[at].writer, ledger.letters[at].removers));
            let acts = words
                .chain(letters)
                .fold(0, |all: Set, (writer, removers)| all | removers | set_of(writer.into_iter()));
            // A paste that alters some of a run's words in a sentence has supplied all its passages there.
            let is_pasted = |act: usize| {
                let mut words = it.words.iter().chain(&scene.act(act).new).chain(&scene.act(act).gone);
                words.any(|&word| [Side::Old, Side::New].iter().any(|&side| scene.suppliers(act, side, word) != 0))
            };
            // An edit that is taken back alone is still in the passage that its run streamed.
            let is_streamed = |a: &Act, b: &Act| b.streams_on(a);
            let passage = |act: usize| scene.row(act) | ledger.linked(act, scene.unparted().own(act), is_streamed);
            let mut turned = members(acts & scene.known).filter(|&act| self.was_turned(act));
            turned.any(|act| members(passage(act)).any(|part| self.is_changed(part)) || is_pasted(act))
        };
        self.departures.iter().find(|it| !is_contested(it)).map(|it| self.fault(FaultKind::Uncontested, it))
    }

    fn was_turned(&self, act: usize) -> bool {
        let ledger = self.scene.ledger;
        ledger.targets.iter().any(|target| target.flips != 0 && has(ledger.held_by(target), act))
    }

    /// Whether an edit that still counts, and that the author of `act` did not have before them, is in it or against its edge.
    fn is_changed(&self, index: usize) -> bool {
        let (scene, act) = (&self.scene, self.scene.act(index));
        let mut others = members(scene.counting & !scene.own(index) & !(act.saw & !act.saw_out & !act.alongside));
        others.any(|other| {
            let other = scene.act(other);
            act.adjoins(other) || meets(act, other)
        })
    }
}

/// Whether `other` worked between the nearest words on each side of `act` that both had on their pages, or on one of those.
fn meets(act: &Act, other: &Act) -> bool {
    let position = |shown: &Shown| shown.word.and_then(|word| other.page.iter().position(|it| it.word == Some(word)));
    let left = act.page[..act.at.start].iter().rev().find_map(position).map_or(0, |left| left + 1);
    let right = act.page[act.at.end..].iter().find_map(position).unwrap_or(other.page.len());
    !act.is_move() && !other.is_move() && touches(&(left.min(right)..right.max(left)), &other.at)
}
