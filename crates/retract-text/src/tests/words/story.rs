//! Seeded stories as data. Any number is good in any place, so any part of a story is a story too.

use fastrand::Rng;

const WORDS: [&str; 20] = [
    "fee", "fees", "30", "days", "$1,000", "not", "is", "due.", "a", "non-", "(b)", "2", "Pay", "it.", "now.\n", "on",
    "the", "million", "契約", "it's",
];

#[derive(Clone, Debug)]
pub struct Story {
    pub text: String,
    pub replicas: usize,
    /// Each with the replica that does it.
    pub acts: Vec<(usize, Act)>,
}

#[derive(Clone, Debug)]
pub enum Act {
    NewRun,
    /// Erases before a place, or before the caret, and types there.
    Type {
        at: Option<usize>,
        erase: usize,
        text: String,
        way: Way,
    },
    /// Takes so many of another replica's changes.
    Pull {
        from: usize,
        count: usize,
    },
    /// Takes back a run, or some of its edits.
    Revert {
        run: usize,
        edits: Option<[usize; 2]>,
        choice: usize,
    },
    Undo {
        review: usize,
    },
    CtrlZ {
        skip: usize,
        more: usize,
        redo: bool,
    },
    /// Moves a sentence, or any range. It may do so by cutting and pasting.
    Move {
        at: usize,
        len: Option<usize>,
        to: usize,
        by_keys: bool,
    },
    Settle {
        place: usize,
        action: usize,
    },
    Reload,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Keys,
    /// Three characters at a time, as an agent streams.
    Tokens,
    Splice,
    /// It pastes over the whole text.
    Paste,
    Compared,
}

impl Story {
    /// Half the stories are in a text that is long enough to have several regions.
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let word = |rng: &mut Rng| WORDS[rng.usize(..WORDS.len())];
        let count = if rng.bool() { rng.usize(2..7) } else { rng.usize(7..24) };
        let text = Vec::from_iter((0..count).map(|_| word(&mut rng))).join(" ");
        let (replicas, spot, [moves, choices, pastes]) =
            (rng.usize(1..=3), rng.usize(..text.len()), [(); 3].map(|()| rng.u8(..3) == 0));
        let act = |rng: &mut Rng| match rng.u8(..40) {
            0..8 if replicas > 1 => {
                Act::Pull { from: rng.usize(..replicas), count: [99, rng.usize(1..6)][rng.usize(..2)] }
            }
            8..12 => {
                let edits = (rng.u8(..4) == 0).then(|| [rng.usize(..20), rng.usize(..6)]);
                Act::Revert { run: rng.usize(..12), edits, choice: if choices { rng.usize(..3) } else { 0 } }
            }
            12 | 13 => Act::Undo { review: rng.usize(..12) },
            14 | 15 => Act::CtrlZ { skip: rng.usize(..2), more: rng.usize(..4), redo: rng.u8(..3) == 0 },
            16..19 => Act::NewRun,
            19..22 if moves => {
                let len = (rng.u8(..4) == 0).then(|| rng.usize(1..20));
                Act::Move { at: rng.usize(..200), len, to: rng.usize(..200), by_keys: rng.bool() }
            }
            22 | 23 if choices => Act::Settle { place: rng.usize(..6), action: rng.usize(..3) },
            24 => Act::Reload,
            _ => {
                let at = [None, None, Some(rng.usize(..200)), Some(spot + rng.usize(..12))][rng.usize(..4)];
                let text =
                    [" ", word(rng), " ", word(rng)].into_iter().zip([2, 3, 2, 1]).filter(|it| rng.u8(..4) < it.1);
                let mut text = String::from_iter(text.map(|it| it.0));
                // This could be taken for a fence.
                text += ["", "", "", "", " to be so "][rng.usize(..5)];
                let way = [Way::Keys, Way::Tokens, Way::Splice, Way::Paste, Way::Compared]
                    [rng.usize(..if pastes { 5 } else { 3 })];
                let most = if way == Way::Keys { 4 } else { usize::MAX };
                Act::Type {
                    at,
                    erase: most.min([0, 0, 0, 1, 2, 3, 5, 12][rng.usize(..8)]),
                    text: text.chars().take(most).collect(),
                    way,
                }
            }
        };
        Self { acts: (0..rng.usize(4..20)).map(|_| (rng.usize(..replicas), act(&mut rng))).collect(), text, replicas }
    }

    /// Leaves out acts and keys for as long as it still `fails`.
    pub fn shrink(mut self, fails: impl Fn(&Self) -> bool) -> Self {
        while let Some(smaller) = (0..self.acts.len()).rev().flat_map(|at| self.without(at)).find(&fails) {
            self = smaller;
        }
        self
    }

    /// The stories that lack an act, or a part of it.
    fn without(&self, index: usize) -> Vec<Self> {
        let (who, act) = self.acts[index].clone();
        let mut simpler = vec![None];
        if let Act::Type { at, erase, text, way } = act {
            let mut add = |erase, text: &str, way| simpler.push(Some(Act::Type { at, erase, text: text.into(), way }));
            (way != Way::Splice).then(|| add(erase, &text, Way::Splice));
            (erase > 0).then(|| add(erase - 1, &text, way));
            text.char_indices().next_back().into_iter().for_each(|(end, _)| add(erase, &text[..end], way));
        }
        let with = |act: Option<Act>| {
            let mut story = self.clone();
            story.acts.splice(index..=index, act.map(|act| (who, act)));
            story
        };
        simpler.into_iter().map(with).collect()
    }
}
