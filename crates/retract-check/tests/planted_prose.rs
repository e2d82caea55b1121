//! A right record of prose passes, and each wrong answer planted in it fails the promise that it breaks.

use std::collections::BTreeSet;

use retract_check::*;

const SECOND: u64 = 1_000_000;
const END: u64 = 100;

/// Capitals stand for words, and a tilde for the first three letters of the word `L`.
fn words(letters: &str) -> String {
    let spell = |letter: char| match letter {
        'A'..='Z' => word(letter as u32),
        '~' => word('L' as u32).chars().take(3).collect(),
        _ => letter.to_string(),
    };
    letters.chars().map(spell).collect()
}

fn call(peer: &str, second: u64) -> Call {
    Call { doc: "doc".into(), peer: peer.into(), sent_us: second * SECOND, ended_us: second * SECOND + 1000 }
}

/// The key's first letter names the run and its author. A splice is the word before it, and what it deletes and inserts.
fn edit(key: &str, second: u64, splice: Option<(char, &str, &str)>) -> Event {
    let (run, number) = key.split_at(1);
    let described = |(left, deleted, inserted): (char, &str, &str)| Splice {
        left: Some(mark(left as u32)),
        right: None,
        deleted: words(deleted),
        inserted: words(inserted),
    };
    Event::Edit(Edit {
        call: call("p0", second),
        key: key.into(),
        author: run.into(),
        run: run.into(),
        follows: number.parse::<u32>().unwrap().checked_sub(1).map(|previous| format!("{run}{previous}")),
        splices: splice.map(described).into_iter().collect(),
        outcome: Outcome::Saved(key.into()),
    })
}

fn note(peer: &str, second: u64, deed: Deed) -> Event {
    Event::Note(Note { call: call(peer, second), deed })
}

fn gesture(key: &str, gesture: Gesture) -> Event {
    note("p0", 0, Deed::Gesture { key: key.into(), gesture })
}

fn visit(guest: &str, peer: &str, second: u64, shown: Option<&str>) -> Event {
    note(peer, second, Deed::Visit { guest: guest.into(), shown: shown.map(words) })
}

fn share(guest: &str, second: u64, admits: bool) -> Event {
    note("p0", second, Deed::Share { guest: guest.into(), admits, saved: true })
}

fn again(outcome: Outcome) -> Event {
    note("p1", 9, Deed::Again { first: "a0".into(), outcome })
}

fn credit(run: &str, text: &str) -> Event {
    note("p0", END, Deed::Authorship { stretches: vec![(run.into(), words(text))] })
}

/// The text starts as `A B C D.` and `E F G.` An agent turns B into X and F into Y, and is taken back. A lawyer turns
/// the Y into Z, types L after D in two steps, and moves the second line up. Eve is removed at second 10, and Max stays.
struct Story {
    events: Vec<Event>,
    text: &'static str,
    not_restored: &'static str,
}

fn story() -> Story {
    let (key, run, outcome) = ("r".to_owned(), "a".to_owned(), Outcome::Saved("r".into()));
    let events = vec![
        edit("a0", 1, Some(('A', "B", "X"))),
        edit("a1", 2, Some(('E', "F", "Y"))),
        edit("l0", 3, Some(('E', "Y", "Z"))),
        edit("l1", 4, None),
        gesture("l1", Gesture::Move),
        share("eve", 5, true),
        share("max", 5, true),
        share("eve", 10, false),
        note("p0", 11, Deed::Secret { guest: "eve".into(), word: words("L") }),
        edit("l2", 11, Some(('D', "", " ~"))),
        edit("l3", 12, Some(('D', "", " L"))),
        visit("eve", "p1", 11, Some("A X C D.")),
        visit("eve", "p1", END, None),
        visit("max", "p1", END, Some("")),
        again(Outcome::Saved("a0".into())),
        Event::Revert(Revert { call: call("p0", 20), key, run, action: Action::Run, after: Vec::new(), outcome }),
        note("p0", END, Deed::Reverts { names: vec!["r".into()], copies: Vec::new() }),
        note("p0", END, Deed::View { path: "/places".into(), body: "one".into() }),
        credit("l", "Z"),
        credit("import", "A B"),
    ];
    Story { events, text: "E Z G.\nA B C D L.\n", not_restored: "F" }
}

fn ending(text: &'static str) -> Story {
    Story { text, ..story() }
}

impl Story {
    fn with(mut self, event: Event) -> Self {
        self.events.push(event);
        self
    }

    fn verdict(self) -> Verdict {
        let mut events = self.events;
        events.push(Event::Created { doc: "doc".into(), text: words("A B C D.\nE F G.\n"), history: 0 });
        events.push(Event::Settled { at_us: END * SECOND });
        events.push(Event::Read(Read {
            call: call("p0", END),
            after: None,
            version: "v".into(),
            text: words(self.text),
        }));
        let kept = vec![Kept { kind: KeptKind::NotRestored, text: words(self.not_restored), at: 8, by: Vec::new() }];
        events.push(Event::Report(Report {
            call: call("p0", END),
            revert: "r".into(),
            reverted: true,
            settles: false,
            kept,
        }));
        check(&events)
    }

    #[track_caller]
    fn breaks(self, promise: Promise) {
        let verdict = self.verdict();
        assert_eq!(verdict.status(promise), Status::Failed, "{verdict}");
    }

    #[track_caller]
    fn passes(self) {
        let verdict = self.verdict();
        assert!(verdict.passed(), "{verdict}");
        assert!(Promise::OF_PROSE.iter().all(|&promise| verdict.status(promise) == Status::Passed), "{verdict}");
    }
}

#[test]
fn words_differ_and_are_found_again_also_when_joined_or_capitalised() {
    let numbers = 0..20_000;
    assert_eq!(numbers.clone().map(word).collect::<BTreeSet<_>>().len(), numbers.len());
    let capital =
        |word: String| word.chars().take(1).flat_map(char::to_uppercase).chain(word.chars().skip(1)).collect();
    let text: String =
        numbers.clone().map(|number| if number % 2 == 0 { word(number) } else { capital(word(number)) }).collect();
    assert!(find_marks(&text.chars().collect::<Vec<_>>()).map(|(_, mark)| mark).eq(numbers.map(mark)));
}

#[test]
fn the_right_record_passes() {
    story().passes();
}

#[test]
fn a_lost_or_doubled_word_is_caught() {
    ending("E Z G.\nA B C D.\n").breaks(Promise::Saved);
    ending("E Z G.\nA B C D L L.\n").breaks(Promise::Retry);
    story().with(note("p1", END, Deed::Reverts { names: Vec::new(), copies: Vec::new() })).breaks(Promise::Saved);
}

#[test]
fn an_exception_to_a_revert_needs_both_a_cause_and_a_report() {
    ending("E Z G.\nA X B C D L.\n").breaks(Promise::Revert);
    Story { not_restored: "", ..story() }.breaks(Promise::Revert);
    Story { not_restored: "B F", ..ending("E Z G.\nA C D L.\n") }.breaks(Promise::Revert);
}

#[test]
fn only_a_reviewers_choice_removes_a_lawyers_word_and_only_where_they_met() {
    let choice = || note("p0", 20, Deed::Choice { run: "a".into() });
    ending("E F G.\nA B C D L.\n").breaks(Promise::Saved);
    ending("E F G.\nA B C D L.\n").with(choice()).passes();
    ending("E F G.\nA B C D.\n").with(choice()).breaks(Promise::Saved);
    ending("E F.\nA B C D L.\n").with(choice()).breaks(Promise::Revert);
}

#[test]
fn a_choice_reaches_a_cut_line_but_no_other() {
    let choice = || note("p0", 20, Deed::Choice { run: "a".into() });
    let cut_and_paste = |story: Story, line: &str| {
        let cut = story.with(edit("l4", 13, None)).with(gesture("l4", Gesture::Cut { text: words(line) }));
        cut.with(edit("l5", 14, None)).with(gesture("l5", Gesture::Paste))
    };
    let kept = || ending("E Z G.\nA X C D L.\n");
    cut_and_paste(kept(), "A X C D L.\n").with(choice()).passes();
    cut_and_paste(kept(), "A X C D L.\n").breaks(Promise::Revert);
    cut_and_paste(kept(), "E Z G.\n").with(choice()).breaks(Promise::Revert);
    cut_and_paste(ending("E Z G.\nA X C D.\n"), "A X C D L.\n").with(choice()).breaks(Promise::Saved);
}

#[test]
fn a_choice_reaches_across_one_unedited_word_but_not_two() {
    let chosen = |left: char, text: &'static str| {
        let story = ending(text).with(edit("a2", 13, Some((left, "", " M"))));
        story.with(edit("l4", 14, Some(('M', "", " N")))).with(note("p0", 20, Deed::Choice { run: "a".into() }))
    };
    chosen('C', "E Z G.\nA X C M N D L.\n").passes();
    chosen('G', "E Z G M N.\nA X C D L.\n").breaks(Promise::Revert);
}

#[test]
fn a_settlement_excuses_only_its_own_place_and_only_if_it_changes_text() {
    let settled = |text: &'static str, changes_text: bool| {
        let outcome = Outcome::Unknown;
        ending(text).with(note("p0", 21, Deed::Settlement { around: words("E Z G\nF\nY"), changes_text, outcome }))
    };
    settled("E F G.\nA B C D L.\n", true).passes();
    settled("E F G.\nA B C D L.\n", false).breaks(Promise::Saved);
    settled("E F G.\nA B C D.\n", true).breaks(Promise::Saved);
    settled("E F.\nA B C D L.\n", true).breaks(Promise::Revert);
}

#[test]
fn ctrl_z_must_take_effect() {
    let ctrl_z = Gesture::CtrlZ { keys: vec!["l2".into(), "l3".into()] };
    let withdrawn = |story: Story| story.with(edit("l4", 13, None)).with(gesture("l4", ctrl_z.clone()));
    withdrawn(ending("E Z G.\nA B C D.\n")).passes();
    withdrawn(story()).breaks(Promise::Saved);
}

#[test]
fn a_move_that_leaves_a_word_behind_or_splits_a_line_is_caught() {
    ending("E G.\nA B C D L. Z\n").breaks(Promise::Move);
    ending("E Z G.\nA B\nC D L.\n").breaks(Promise::Move);
    ending("E Z G.\n\nA B C D L.\n").breaks(Promise::Move);
    ending("Z E G.\nA B C D L.\n").breaks(Promise::Revert);
    story().with(credit("l", "E")).breaks(Promise::Wording);
}

#[test]
fn a_replacement_belongs_to_the_line_of_what_it_replaces() {
    // While its line was cut, Z showed after the other line's last word.
    let replaced =
        |text| ending(text).with(edit("l4", 13, Some(('L', "Z", "~")))).with(edit("l5", 14, Some(('L', "", "~M"))));
    replaced("E M G.\nA B C D L.\n").passes();
    replaced("E G.\nA B C D L M.\n").breaks(Promise::Move);
}

#[test]
fn a_cut_line_may_be_away_only_if_its_paste_may_not_have_landed() {
    let cut = || {
        let cut = gesture("l4", Gesture::Cut { text: words("E Z G.\n") });
        ending("A B C D L.\n").with(edit("l4", 13, None)).with(cut)
    };
    cut().passes();
    cut().with(edit("l5", 14, None)).with(gesture("l5", Gesture::Paste)).breaks(Promise::Saved);
}

#[test]
fn a_word_that_nobody_wrote_must_be_marked() {
    ending("E ZG.\nA B C D L.\n").breaks(Promise::Wording);
    ending("E ZG.\nA B C D L.\n").with(note("p0", END, Deed::Marked { places: vec![0..3, 8..22] })).passes();
    ending("E Z G.\nA B C D ~ L.\n").breaks(Promise::Wording);
}

#[test]
fn a_removed_guest_who_gets_in_is_caught() {
    story().with(visit("eve", "p0", 11, Some(""))).breaks(Promise::Access);
    story().with(visit("eve", "p1", 13, Some("A X C D L."))).breaks(Promise::Access);
    story().with(visit("max", "p0", END, None)).breaks(Promise::Access);
    let late = || story().with(visit("eve", "p1", 16, Some("")));
    late().breaks(Promise::Access);
    let partition = Fault { kind: FaultKind::Partition, machines: Vec::new(), from_us: 0, until_us: 12 * SECOND };
    late().with(Event::Fault(partition)).passes();
}

#[test]
fn replies_that_disagree_are_caught() {
    story().with(again(Outcome::Saved("other".into()))).breaks(Promise::Receipt);
    story().with(again(Outcome::Refused("run_closed".into()))).breaks(Promise::Receipt);
    story()
        .with(note("p1", END, Deed::View { path: "/places".into(), body: "two".into() }))
        .breaks(Promise::Convergence);
    let trip = Deed::RoundTrip { run: "l".into(), before: words("A B"), after: words("A  B") };
    story().with(note("p0", END, trip)).breaks(Promise::Undo);
    let told = |peer, text| {
        Event::Recalled(Read { call: call(peer, 1), after: None, version: "a0".into(), text: words(text) })
    };
    story().with(told("writer", "A X")).with(told("p0", "A B X")).breaks(Promise::Convergence);
}

#[test]
fn a_machine_that_returns_lets_no_removed_guest_in() {
    let (from_us, until_us) = (8 * SECOND, 12 * SECOND);
    story()
        .with(Event::Peer { peer: "p2".into(), machine: "m2".into() })
        .with(Event::Fault(Fault { kind: FaultKind::Kill, machines: vec!["m2".into()], from_us, until_us }))
        .with(visit("eve", "p2", 12, Some("")))
        .breaks(Promise::Access);
}

#[test]
fn only_a_revert_that_was_sent_twice_may_be_left_to_a_prefix() {
    let listing = |copies: Vec<String>| note("p1", END, Deed::Reverts { names: Vec::new(), copies });
    let (key, run, outcome) = ("r".to_owned(), "a".to_owned(), Outcome::Unknown);
    let first = Revert { call: call("p1", 19), key, run, action: Action::Run, after: Vec::new(), outcome };
    let retried = || story().with(Event::Revert(first.clone()));
    retried().with(listing(vec!["r".into()])).passes();
    retried().with(listing(Vec::new())).breaks(Promise::Saved);
    story().with(listing(vec!["r".into()])).breaks(Promise::Saved);
}
