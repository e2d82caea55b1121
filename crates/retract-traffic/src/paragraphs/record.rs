//! Who did what to each paragraph and sentence, and whether a text fits that.

use std::ops::Range;

use clap::ValueEnum;

/// A set of runs, as bits. The import is none.
pub(super) type Runs = u32;

/// What a run may put before a sentence's own `not`.
pub(super) const REPEAT: &str = "not sell and ";

/// The graver kinds come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Flaw {
    /// The engine panicked or refused a sound request, or its replicas differ.
    Crashed,
    /// A sentence is gone that no run in effect has deleted, and no report says so.
    Lost,
    /// A sentence has lost a word, or has one that nobody wrote there.
    Garbled,
    /// A sentence shows twice, or although it was taken back, or it or its paragraph was deleted.
    Stays,
    /// Two paragraphs share a line, and no run in effect has joined them.
    Joined,
    /// A paragraph is on two lines.
    Split,
    /// A paragraph stands under another heading than it was last put under, and is not marked or needed no guess.
    Misplaced,
    /// A paragraph is marked although nobody has touched it, and it is where it was.
    Overmarked,
    /// An undo straight after its revert gives another text than that found.
    NotExact,
    /// A line has more or fewer line ends after it than the others.
    Blank,
    /// The text ends with more or fewer than it did.
    Tail,
    /// A paragraph stands under another heading, where its writer could not know of that, and is marked. The story goes on.
    Guessed,
}

pub(super) type Verdict<T = ()> = Result<T, (Flaw, String)>;

/// A sentence or a heading. It holds its own index, as in `q7`.
pub(super) struct Sentence {
    pub paragraph: usize,
    pub writer: Runs,
    /// Also those that deleted its paragraph while it was hidden.
    pub deleters: Runs,
}

/// Where a paragraph was put.
pub(super) struct Place {
    /// The run that moved it there. Its first place has none, since that outlasts its writer.
    pub mover: Runs,
    /// `None` if that is open to doubt.
    pub heading: Option<usize>,
    /// The runs that were in effect then.
    pub seen: Runs,
}

#[derive(Default)]
pub(super) struct Paragraph {
    /// Oldest first.
    pub places: Vec<Place>,
    /// Someone has joined it to another, so that later edits took the two for one.
    pub was_joined: bool,
}

#[derive(Default)]
pub(super) struct Record {
    pub sentences: Vec<Sentence>,
    pub paragraphs: Vec<Paragraph>,
    /// The runs that deleted all the words of a line and left its end. Each means one line to be blank.
    pub emptiers: Runs,
    /// The runs that moved lines or deleted a heading. Only these can leave a paragraph's place to a guess.
    pub rearrangers: Runs,
}

/// A line that has words.
pub(super) struct Line {
    pub range: Range<usize>,
    pub sentences: Vec<usize>,
    pub is_heading: bool,
}

pub(super) fn sentences_in(text: &str) -> Vec<usize> {
    text.split([' ', '.', '\n']).filter_map(|word| word.strip_prefix('q')?.parse().ok()).collect()
}

pub(super) fn lines(text: &str) -> Vec<Line> {
    let mut start = 0;
    let all = text.split('\n').map(|line| {
        let range = start..start + line.len();
        start = range.end + 1;
        Line { range, sentences: sentences_in(line), is_heading: line.contains("Terms") }
    });
    all.filter(|line| !line.sentences.is_empty()).collect()
}

impl Record {
    /// Judges a text while the runs `away` stand taken back. Reports list the sentences `kept`, and have `marked` some for their place.
    pub fn judge(&self, text: &str, gap: &str, away: Runs, [kept, marked]: [&[usize]; 2]) -> Verdict {
        let lines = lines(text);
        self.judge_sentences(text, away, kept)?;
        self.judge_lines(&lines)?;
        let guess = self.judge_places(&lines, away, [kept, marked])?;
        let is_even = |text: &str| {
            let blank = text.split_terminator(gap).filter(|line| line.trim().is_empty() || line.contains('\n'));
            blank.count() <= (self.emptiers & !away).count_ones() as usize
        };
        if self.paragraphs.iter().any(|it| it.was_joined) || (is_even(text) && text.ends_with(gap)) {
            return guess.map_or(Ok(()), |it| Err((Flaw::Guessed, format!("q{it}"))));
        }
        Err((if is_even(text.trim_end_matches('\n')) { Flaw::Tail } else { Flaw::Blank }, String::new()))
    }

    fn judge_sentences(&self, text: &str, away: Runs, reported: &[usize]) -> Verdict {
        let shown = sentences_in(text);
        for (index, sentence) in self.sentences.iter().enumerate() {
            let count = shown.iter().filter(|&&it| it == index).count();
            let is_due = sentence.writer & away == 0 && sentence.deleters & !away == 0;
            let forms = [
                format!("shall not pay q{index}."),
                format!("shall {REPEAT}not pay q{index}."),
                format!("The q{index} Terms"),
            ];
            match count {
                0 if is_due && !reported.contains(&index) => return Err((Flaw::Lost, format!("q{index}"))),
                0 => {}
                1 if is_due && forms.iter().any(|form| text.contains(form)) => {}
                1 if is_due => return Err((Flaw::Garbled, format!("q{index}"))),
                _ => return Err((Flaw::Stays, format!("q{index}"))),
            }
        }
        Ok(())
    }

    fn judge_lines(&self, lines: &[Line]) -> Verdict {
        let mut seen = Vec::new();
        for line in lines {
            let mut own = Vec::from_iter(line.sentences.iter().map(|&it| self.sentences[it].paragraph));
            own.dedup();
            let mut single = own.iter().filter(|&&it| !self.paragraphs[it].was_joined);
            if own.len() > 1 && single.clone().next().is_some() {
                return Err((Flaw::Joined, format!("{:?}", line.sentences)));
            } else if single.any(|it| seen.contains(it)) {
                return Err((Flaw::Split, format!("{:?}", line.sentences)));
            }
            seen.extend(own);
        }
        Ok(())
    }

    /// Gives a paragraph that only its mark excuses.
    fn judge_places(&self, lines: &[Line], away: Runs, [kept, marked]: [&[usize]; 2]) -> Verdict<Option<usize>> {
        let paragraph = |line: &Line| self.sentences[line.sentences[0]].paragraph;
        let (mut heading, mut guess) = (None, None);
        for line in lines {
            let (own, first) = (&self.paragraphs[paragraph(line)], line.sentences[0]);
            let place = own.places.iter().rfind(|it| it.mover & away == 0);
            let due = place.and_then(|it| it.heading);
            let is_sure = !own.was_joined && lines.iter().any(|it| Some(paragraph(it)) == due);
            let is_untouched = || {
                let mut all = self.sentences.iter().filter(|it| it.paragraph == paragraph(line));
                !own.was_joined && own.places.len() == 1 && all.all(|it| it.writer | it.deleters == 0)
            };
            if line.is_heading {
                heading = Some(paragraph(line));
            } else if is_sure && heading != due && !kept.contains(&first) {
                let unforeseen = place.map_or(0, |it| (it.seen ^ !away) & self.rearrangers);
                if !marked.contains(&first) || unforeseen == 0 {
                    return Err((Flaw::Misplaced, format!("q{first}")));
                }
                guess = Some(first);
            } else if heading == due && marked.contains(&first) && is_untouched() {
                return Err((Flaw::Overmarked, format!("q{first}")));
            }
        }
        Ok(guess)
    }
}
