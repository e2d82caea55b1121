//! What an editor is told of its own changes and of those that crossed them, a paste that names its cut, an agent that
//! streams on while it is taken back, and the counts of a receipt.

use retract_text::{
    Action, AuthorKind, ChangeId, Choice, Choices, Document, Edit, Error, OwnUndo, Patch, RunId, Selection, Side,
    Signature, Splice, Step, Tally, Unit, Version,
};

#[derive(Clone)]
struct Desk {
    document: Document,
    seed: u64,
}

fn splice(at: usize, delete: usize, insert: &str) -> Splice<'_> {
    Splice { at, delete, insert }
}

impl Desk {
    fn new(text: &str, seed: u64) -> Self {
        let mut desk = Self { document: Document::new(), seed: seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 };
        let signature = desk.by("clerk");
        desk.document.create(&signature, text, &[], None).unwrap();
        desk
    }

    fn below(&mut self, bound: usize) -> usize {
        self.seed ^= self.seed << 13;
        self.seed ^= self.seed >> 7;
        self.seed ^= self.seed << 17;
        (self.seed >> 16) as usize % bound
    }

    fn by(&mut self, author: &str) -> Signature {
        let (kind, nonce) = (if author == "bot" { AuthorKind::Agent } else { AuthorKind::Person }, self.below(1 << 40));
        let (author, label, origin) = (author.to_owned(), String::new(), String::new());
        Signature { author, kind, label, origin, time_ms: 1, nonce: nonce as u64, automatic: false, token: None }
    }

    fn open(&mut self, author: &str) -> RunId {
        let signature = self.by(author);
        self.document.open_run(&signature, None).unwrap().id.run
    }

    fn try_write(&mut self, run: RunId, base: Option<&Version>, steps: &[Step]) -> Result<ChangeId, Error> {
        Ok(self.document.edit(&Edit { run, base, steps, unit: Unit::Scalar, key: None })?.id)
    }

    fn write(&mut self, run: RunId, base: Option<&Version>, step: Step) -> ChangeId {
        self.try_write(run, base, &[step]).unwrap()
    }

    fn replace(&mut self, run: RunId, old: &str, new: &str) -> ChangeId {
        let at = self.document.text().find(old).unwrap();
        self.write(run, None, Step::Typed(splice(at, old.len(), new)))
    }

    fn revert(&mut self, selection: &Selection, choices: &Choices) -> RunId {
        let signature = self.by("reviewer");
        self.document.revert_with(selection, choices, &signature, None).unwrap().id.run
    }

    fn passages(&mut self, run: RunId) -> Vec<String> {
        self.document.redline(run).unwrap().into_iter().map(|passage| passage.id).collect()
    }
}

/// Each character of the result, with its offset in `text` if it comes from there.
fn patched(text: &str, patches: &[Patch]) -> Vec<(char, Option<usize>)> {
    let mut letters: Vec<_> = text.chars().enumerate().map(|(at, letter)| (letter, Some(at))).collect();
    for Patch { at, delete, insert, .. } in patches {
        letters.splice(at.chars as usize..(*at + *delete).chars as usize, insert.chars().map(|letter| (letter, None)));
    }
    letters
}

fn spelt(letters: &[(char, Option<usize>)]) -> String {
    letters.iter().map(|(letter, _)| letter).collect()
}

#[test]
fn where_everyone_types_the_same_letters_the_patches_keep_each_caret_with_its_slot() {
    for seed in 0..300 {
        let mut desk = Desk::new("a aa a\naa a", seed);
        let runs = ["Ana", "Ben", "Cleo"].map(|author| desk.open(author));
        let (mut bases, mut lasts) = (runs.map(|_| desk.document.version()), [None; 3]);
        for _ in 0..40 {
            let who = desk.below(3);
            let (run, base) = (runs[who], bases[who].clone());
            let (seen, keys) = (desk.document.text_at(&base).unwrap(), ["a", "a", " ", "aa", ""][desk.below(5)]);
            let (at, mut caret) = (desk.below(seen.len() + 1), None);
            let id = match lasts[who].take().filter(|_| desk.below(6) == 0) {
                Some(last) => {
                    let undo = OwnUndo { run, base: Some(&base), first: last, last, redo: false, key: None };
                    desk.document.undo_own(&undo).unwrap().id
                }
                None => {
                    let typed = Step::Typed(splice(at, usize::from(keys.is_empty() && at < seen.len()), keys));
                    let edit = Edit { run, base: Some(&base), steps: &[typed], unit: Unit::Scalar, key: None };
                    let written = desk.document.edit(&edit).unwrap();
                    let end = |patch: &Patch| patch.at.chars as usize + patch.insert.len();
                    let own = written.patches.iter().find(|patch| patch.writer == Some(run) && patch.insert == keys);
                    let own = own.filter(|_| written.patches.len() == 1);
                    caret = own.filter(|_| keys.starts_with('a')).map(|patch| (at + keys.len(), end(patch)));
                    *lasts[who].insert(written.id)
                }
            };
            let own = desk.document.text_at(&id.into()).unwrap();
            let patches = desk.document.patches_at(&base, &id).unwrap();
            assert_eq!(spelt(&patched(&seen, &patches)), own, "seed {seed}");
            // The engine may spell the same text with a key elsewhere in a row of equal letters.
            caret = caret.filter(|_| matches!(&patches[..], [only] if only.at.chars as usize == at));
            let anchor = caret.map(|(at, now)| (at, desk.document.anchor_at(now, Side::After)));
            // As for a resend, whose answer comes after more has happened.
            for _ in 0..desk.below(3) {
                let (other, at) = (desk.open("Dan"), desk.below(desk.document.text().len() + 1));
                desk.write(other, None, Step::Typed(splice(at, 0, "a")));
            }
            let now = patched(&own, &desk.document.patches_since(&id.into()).unwrap());
            assert_eq!(spelt(&now), desk.document.text(), "seed {seed}");
            if let Some((at, anchor)) = anchor {
                let carried = now.iter().position(|&(_, from)| from == Some(at - 1)).map(|at| at as u32 + 1);
                assert_eq!(carried, desk.document.offset_of(&anchor).map(|at| at.chars), "seed {seed}");
            }
            bases[who] = if desk.below(3) == 0 { desk.document.version() } else { id.into() };
        }
        desk.document.assert_invariants();
    }
}

const PAY: &str = "The Hirer will pay each invoice within 30 days.\n";
const REST: &str = "A notice must be in writing.\n";

#[test]
fn a_paste_brings_what_its_cut_deleted_and_what_lay_between_whatever_the_clipboard_says() {
    let word_starts: Vec<usize> = PAY.match_indices(' ').map(|(at, _)| at + 1).collect();
    for (seed, &at) in word_starts.iter().enumerate() {
        let mut desk = Desk::new(&[PAY, REST].concat(), seed as u64);
        let (ana, ben, bot) = (desk.open("Ana"), desk.open("Ben"), desk.open("bot"));
        desk.replace(bot, "30", "60");
        desk.write(ben, None, Step::Typed(splice(at, 0, "not ")));
        // Ana's cut was made before Ben's word came, and so spares it.
        let halves = [splice(0, at, ""), splice(4, PAY.len() - at, "")].map(Step::Typed);
        let cut = desk.try_write(ana, None, &halves).unwrap();
        let (base, clipboard) = (desk.document.version(), PAY.replace("30", "60"));
        let paste = Step::Pasted(splice(4 + REST.len(), 0, &clipboard), cut.head());
        let id = desk.write(ana, Some(&base), paste);
        let moved = |clause: &str| [REST, &clause[..at], "not ", &clause[at..]].concat();
        assert_eq!(desk.document.text(), moved(&clipboard));
        assert!(desk.document.is_adjusted(&id));
        assert_eq!(desk.write(ana, Some(&base), paste), id, "a resend is known");
        let own = desk.document.patches_at(&base, &id).unwrap();
        assert_eq!(spelt(&patched(&["not ", REST].concat(), &own)), moved(&clipboard));
        desk.revert(&Selection::Runs(vec![bot]), &Choices::default());
        assert_eq!(desk.document.text(), moved(PAY), "the words kept their authors");
    }
}

#[test]
fn any_cut_with_an_object_moves_to_any_place() {
    let text: Vec<char> = "Pay 5%.\u{FFFC} See \u{FFFC}(a)\u{FFFC}\nEnd.".chars().collect();
    let cuts = (0..text.len()).flat_map(|start| (start + 1..=text.len()).map(move |end| start..end));
    for taken in cuts.filter(|taken| text[taken.clone()].contains(&'\u{FFFC}')) {
        let mut desk = Desk::new(&String::from_iter(&text), 1);
        let (ana, clipboard) = (desk.open("Ana"), String::from_iter(&text[taken.clone()]));
        let cut = desk.write(ana, None, Step::Typed(splice(taken.start, taken.len(), "")));
        let left = [&text[..taken.start], &text[taken.end..]].concat();
        for to in 0..=left.len() {
            let mut desk = desk.clone();
            let id = desk.write(ana, None, Step::Pasted(splice(to, 0, &clipboard), cut.head()));
            assert_eq!(
                desk.document.text(),
                String::from_iter([&left[..to], &text[taken.clone()], &left[to..]].concat())
            );
            let patches = desk.document.patches_at(&cut.into(), &id).unwrap();
            let is_typed = |patch: &Patch| patch.writer == Some(ana) && patch.insert.contains('\u{FFFC}');
            assert!(!patches.iter().any(is_typed), "{clipboard:?} to {to}");
        }
    }
}

#[test]
fn a_paste_is_typed_if_its_cut_is_undone_spent_anothers_or_no_cut() {
    for case in ["undone", "spent", "another's", "no cut", "unseen"] {
        let mut desk = Desk::new(&[PAY, REST].concat(), 1);
        let (ana, ben) = (desk.open("Ana"), desk.open("Ben"));
        let before = desk.document.version();
        let cut =
            desk.replace(if case == "another's" { ben } else { ana }, PAY, if case == "no cut" { "x" } else { "" });
        let undo = OwnUndo { run: ana, base: None, first: cut, last: cut, redo: false, key: None };
        match case {
            "undone" => drop(desk.document.undo_own(&undo).unwrap()),
            "spent" => drop(desk.write(ana, None, Step::Pasted(splice(REST.len(), 0, PAY), cut.head()))),
            _ => {}
        }
        let base = if case == "unseen" { before } else { desk.document.version() };
        let id = desk.write(ana, Some(&base), Step::Pasted(splice(0, 0, "Other words.\n"), cut.head()));
        let expected = "Other words.\n".to_owned() + &desk.document.text_at(&base).unwrap();
        assert_eq!(desk.document.text_at(&id.into()).unwrap(), expected, "{case}");
        assert!(!desk.document.is_adjusted(&id), "{case}");
    }
}

#[test]
fn a_stretch_follows_a_few_words_only_to_the_paste_that_names_their_cut() {
    for case in ["pasted", "typed", "typed first", "quoted", "another cut", "typed and pasted", "undone"] {
        let mut desk = Desk::new("Ann is not liable. Ben may assign. Cy may sell. Di may not.", 1);
        let named = [(desk.document.anchor_range(7..10), desk.open("Ben"))];
        let run = desk.open(if case == "quoted" { "bot" } else { "Ana" });
        let before = |desk: &Desk, word| splice(desk.document.text().find(word).unwrap(), 0, "not ");
        if case == "typed first" {
            desk.write(run, None, Step::Typed(before(&desk, "assign")));
        }
        let mut cut = desk.replace(run, "not ", "");
        match case {
            "typed" | "typed and pasted" => _ = desk.write(run, None, Step::Typed(before(&desk, "assign"))),
            "quoted" => _ = desk.write(run, None, Step::Compared(before(&desk, "assign"))),
            "another cut" => cut = desk.replace(run, " not", ""),
            _ => {}
        }
        if matches!(case, "pasted" | "another cut" | "typed and pasted" | "undone") {
            let paste = desk.write(run, None, Step::Pasted(before(&desk, "sell"), cut.head()));
            if case == "undone" {
                let undo = OwnUndo { run, base: None, first: paste, last: paste, redo: false, key: None };
                desk.document.undo_own(&undo).unwrap();
            }
        }
        let (text, stretch) = (desk.document.text(), desk.document.stretches_of(&named).remove(0).unwrap());
        let pasted = text.find("not sell").filter(|_| case.ends_with("pasted")).map(|at| at..at + 3);
        let shown = Some(stretch.start.chars as usize..stretch.end.chars as usize).filter(|it| !it.is_empty());
        assert_eq!((pasted.is_some(), shown), (case.ends_with("pasted"), pasted), "{case}: {text}");
    }
}

#[test]
fn a_cut_that_took_less_than_the_clipboard_holds_is_pasted_as_it_was_taken() {
    for (taken, clipboard) in [(PAY, ["not ", PAY].concat()), ("pay each", "pay not each".to_owned())] {
        let mut desk = Desk::new(&[PAY, REST].concat(), 1);
        let ana = desk.open("Ana");
        let cut = desk.replace(ana, taken, "");
        let left = desk.document.text();
        let id = desk.write(ana, None, Step::Pasted(splice(left.len(), 0, &clipboard), cut.head()));
        assert_eq!((desk.document.text(), desk.document.is_adjusted(&id)), (left + taken, true));
    }
}

const CLAUSES: &str = "1. Fees are due in one month from the date of each bill.\n2. Notices go by post.\n";

/// The edits by which an agent rewrites the first clause: token by token, or else word by word.
fn rewriting(by_tokens: bool) -> Vec<Splice<'static>> {
    let (mut at, mut edits) = (3, Vec::new());
    if by_tokens {
        edits.push(splice(at, CLAUSES.find('\n').unwrap() - at, ""));
    }
    let old = CLAUSES[3..].split(' ').take(10);
    for (old, new) in old.zip(["Sums ", "fall ", "owing ", "at ", "two ", "weeks ", "past ", "any ", "day ", "on "]) {
        edits.push(if by_tokens { splice(at, 0, new) } else { splice(at, old.len(), new.trim_end()) });
        at += new.len();
    }
    edits
}

#[test]
fn a_clause_is_taken_back_to_the_end_of_its_stream_and_the_agent_is_stopped_only_there() {
    for seed in 0..200 {
        let mut desk = Desk::new(CLAUSES, seed);
        let (bot, edits) = (desk.open("bot"), rewriting(seed % 2 == 0));
        let seen = 2 + desk.below(4);
        let (written, mut base) = (seen + desk.below(4), desk.document.version());
        let mut preview = None;
        for (index, &edit) in edits[..written].iter().enumerate() {
            base = desk.write(bot, Some(&base), Step::Typed(edit)).into();
            if index + 1 == seen {
                preview = Some((desk.passages(bot), desk.document.version()));
            }
        }
        let (ids, previewed) = preview.unwrap();
        let selection = desk.document.with_rest_of_stream(&Selection::Passages { run: bot, ids }, &previewed).unwrap();
        desk.revert(&selection.unwrap(), &Choices::default());
        assert_eq!(desk.document.text(), CLAUSES, "seed {seed}");
        let next = desk.try_write(bot, Some(&base), &[Step::Typed(edits[written])]);
        assert_eq!(next, Err(Error::RunReverted(bot)), "seed {seed}");
        let at = desk.document.text_at(&base).unwrap().find("post").unwrap();
        desk.write(bot, Some(&base), Step::Typed(splice(at, 4, "fax")));
        assert_eq!(desk.document.text(), CLAUSES.replace("post", "fax"), "seed {seed}");
    }
}

#[test]
fn one_change_of_several_on_a_line_is_taken_back_alone_and_stops_nothing() {
    let mut desk = Desk::new(CLAUSES, 1);
    let bot = desk.open("bot");
    desk.replace(bot, "Fees", "Sums");
    desk.replace(bot, "month", "week");
    let (ids, previewed) = (desk.passages(bot).split_off(1), desk.document.version());
    let base = desk.replace(bot, "date", "day").into();
    let selection = desk.document.with_rest_of_stream(&Selection::Passages { run: bot, ids }, &previewed).unwrap();
    desk.revert(&selection.unwrap(), &Choices::default());
    let at = desk.document.text_at(&base).unwrap().find("bill").unwrap();
    desk.write(bot, Some(&base), Step::Typed(splice(at, 4, "note")));
    assert!(desk.document.text().starts_with("1. Sums are due in one month from the day of each note."));
}

#[test]
fn an_agent_is_stopped_also_after_tokens_that_raced_the_revert_on_another_peer() {
    let mut desk = Desk::new(CLAUSES, 1);
    let (bot, edits) = (desk.open("bot"), rewriting(true));
    edits[..3].iter().for_each(|&edit| _ = desk.write(bot, None, Step::Typed(edit)));
    let (mut far, ids) = (desk.clone(), desk.passages(bot));
    let signature = far.by("reviewer");
    let revert =
        far.document.revert_with(&Selection::Passages { run: bot, ids }, &Choices::default(), &signature, None);
    edits[3..5].iter().for_each(|&edit| _ = desk.write(bot, None, Step::Typed(edit)));
    let base = desk.document.version();
    desk.document.receive(&revert.unwrap().change.unwrap()).unwrap();
    assert_eq!(desk.try_write(bot, Some(&base), &[Step::Typed(edits[5])]), Err(Error::RunReverted(bot)));
}

#[test]
fn a_tally_counts_the_passages_that_changed_and_those_that_stayed() {
    for seed in 0..200 {
        let lines = |days: usize| (0..6).map(move |line| format!("Pay item{line} in {days} days.\n"));
        let mut desk = Desk::new(&lines(30).collect::<String>(), seed);
        let (bot, ben) = (desk.open("bot"), desk.open("Ben"));
        (0..6).for_each(|_| _ = desk.replace(bot, "30", "60"));
        let (mut expected, mut selected, mut named) = (Tally::default(), Vec::new(), Vec::new());
        for (line, id) in desk.passages(bot).into_iter().enumerate() {
            let at = desk.document.text().find(&format!("item{line}")).unwrap() + 9;
            let fate = if line == 0 { 0 } else { desk.below(6) };
            match fate {
                1 => drop(desk.write(ben, None, Step::Typed(splice(at, 2, "45")))),
                2 => drop(desk.write(ben, None, Step::Typed(splice(at + 2, 0, " full")))),
                3 => drop(desk.revert(&Selection::Passages { run: bot, ids: vec![id.clone()] }, &Choices::default())),
                _ => {}
            }
            named.extend((fate == 2).then(|| (id.clone(), Choice::Keep)));
            selected.extend((fate != 4).then_some(id));
            expected.taken_back += u32::from(matches!(fate, 0 | 5));
            expected.kept += u32::from(matches!(fate, 1 | 2));
        }
        let revert =
            desk.revert(&Selection::Passages { run: bot, ids: selected }, &Choices { named, ..Choices::default() });
        desk.write(ben, None, Step::Typed(splice(0, 0, "A long preamble that moves all that follows.\n")));
        assert_eq!(desk.document.tally(revert), Ok(Some(expected)), "seed {seed}");
    }
}

#[test]
fn of_two_settlements_of_one_place_the_one_with_less_say_is_told_on_both_peers() {
    const ACTIONS: [Action; 4] = [Action::Leave, Action::Remove, Action::Restore, Action::Keep];
    let mut desk = Desk::new("Pay from the invoice date.", 1);
    let (bot, ben) = (desk.open("bot"), desk.open("Ben"));
    desk.replace(bot, "the invoice date", "receipt of a correct bill");
    desk.replace(ben, "correct", "valid");
    desk.revert(&Selection::Runs(vec![bot]), &Choices::default());
    let place = desk.document.places().spots[0].ids[0].clone();
    for (index, weak) in ACTIONS.into_iter().enumerate() {
        for strong in ACTIONS.into_iter().skip(index) {
            let [(mut here, first), (mut there, second)] = [("Ana", weak), ("Cleo", strong)].map(|(author, action)| {
                let mut desk = desk.clone();
                let (plan, signature) = (desk.document.plan(&place, action, true).unwrap(), desk.by(author));
                let written = desk.document.settle(plan, &signature, None).unwrap();
                (desk.document, written)
            });
            let winning = there.text();
            here.receive(&second.change.unwrap()).unwrap();
            there.receive(&first.change.unwrap()).unwrap();
            for document in [here, there] {
                assert_eq!(document.text(), winning, "{weak:?} and {strong:?}");
                let told = [first.id.run, second.id.run].map(|settlement| document.overruled_by(settlement));
                assert_eq!(told, [(weak != strong).then_some(second.id.run), None]);
            }
        }
    }
}

#[test]
fn a_cut_and_its_paste_that_nobody_raced_give_just_the_clipboards_text_whatever_the_history() {
    let words = ["a", " ", "not ", "45", "Fees fall due. ", "\n", ""];
    let mut wrong = Vec::new();
    for seed in 0..3000 {
        let mut desk = Desk::new(&[PAY, REST, PAY].concat(), seed);
        let runs = ["Ana", "Ben", "bot"].map(|author| desk.open(author));
        let mut bases = runs.map(|_| desk.document.version());
        for _ in 0..desk.below(20) {
            let who = desk.below(3);
            let len = desk.document.text_at(&bases[who]).unwrap().len();
            let at = desk.below(len.min(50) + 1);
            let step = Step::Typed(splice(at, desk.below(6).min(len - at), words[desk.below(words.len())]));
            let id = desk.write(runs[who], Some(&bases[who].clone()), step);
            bases[who] = if desk.below(2) == 0 { desk.document.version() } else { id.into() };
        }
        if desk.below(2) == 0 {
            desk.revert(&Selection::Runs(vec![runs[2]]), &Choices::default());
        }
        for _ in 0..3 {
            let mut text = desk.document.text();
            let at = desk.below(text.len().min(50));
            let len = (1 + desk.below([8, 90][seed as usize % 2])).min(text.len() - at);
            let clipboard: String = text.drain(at..at + len).collect();
            let cut = desk.write(runs[0], None, Step::Typed(splice(at, len, "")));
            let to = desk.below(text.len() + 1);
            desk.write(runs[0], None, Step::Pasted(splice(to, 0, &clipboard), cut.head()));
            text.insert_str(to, &clipboard);
            if desk.document.text() != text {
                wrong.push((seed, clipboard, text, desk.document.text()));
            }
        }
    }
    assert!(wrong.is_empty(), "{} are wrong, such as {:#?}", wrong.len(), &wrong[..wrong.len().min(4)]);
}
