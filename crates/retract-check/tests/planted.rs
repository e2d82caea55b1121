//! A right record passes, and each wrong answer planted in it fails the promise that it breaks.

use retract_check::*;

const SECOND: u64 = 1_000_000;
const END: u64 = 100 * SECOND;

/// Letters stand for marks.
fn marks(letters: &str) -> String {
    letters.chars().map(|letter| mark(letter as u32)).collect()
}

fn call(peer: &str, second: u64) -> Call {
    Call { doc: "doc".into(), peer: peer.into(), sent_us: second * SECOND, ended_us: second * SECOND + 1000 }
}

/// `place` is the left neighbour and the right one. The key's first letter names the run and its author.
fn edit(key: &str, second: u64, place: &str, deleted: &str, inserted: &str) -> Edit {
    let place: Vec<char> = marks(place).chars().collect();
    let (run, number) = key.split_at(1);
    Edit {
        call: call("p0", second),
        key: key.into(),
        author: run.into(),
        run: run.into(),
        follows: number.parse::<u32>().unwrap().checked_sub(1).map(|previous| format!("{run}{previous}")),
        splices: vec![Splice {
            left: Some(place[0]),
            right: Some(place[1]),
            deleted: marks(deleted),
            inserted: marks(inserted),
        }],
        outcome: Outcome::Saved(key.into()),
    }
}

fn revert(key: &str, peer: &str, second: u64, action: Action) -> Revert {
    let outcome = Outcome::Saved(key.into());
    Revert { call: call(peer, second), key: key.into(), run: "a".into(), action, after: Vec::new(), outcome }
}

fn read(peer: &str, second: u64, text: &str) -> Read {
    Read { call: call(peer, second), after: None, version: text.into(), text: marks(text) }
}

fn listing(peer: &str, second: u64, edits: u64, reverted: bool) -> Event {
    Event::Listing(Listing { call: call(peer, second), runs: vec![ListedRun { run: "a".into(), edits, reverted }] })
}

fn fault(kind: FaultKind, machine: &str, from: u64, until: u64) -> Event {
    Event::Fault(Fault { kind, machines: vec![machine.into()], from_us: from * SECOND, until_us: until * SECOND })
}

/// The text starts as `ABCDEFG`. An agent turns B into `x`, and writes `y` after D and `z` after E. A lawyer writes `l`
/// after F on two peers, and deletes the `y`. One revert is refused, and two are taken at once.
struct Story {
    edits: Vec<Edit>,
    reverts: Vec<Revert>,
    others: Vec<Event>,
    texts: [&'static str; 2],
    reverted: bool,
    kept: [Vec<Kept>; 2],
}

fn kept(kind: KeptKind, text: &str, at: usize) -> Kept {
    Kept { kind, text: marks(text), at, by: vec![("l".into(), "l1".into())] }
}

fn story() -> Story {
    let lost = Edit { call: call("p1", 4), outcome: Outcome::Unknown, ..edit("l0", 4, "FG", "", "l") };
    let refusal = Outcome::Refused("missing_changes".into());
    Story {
        edits: vec![
            edit("a0", 1, "AC", "B", "x"),
            edit("a1", 2, "DE", "", "y"),
            edit("a2", 3, "EF", "", "z"),
            lost,
            edit("l0", 5, "FG", "", "l"),
            edit("l1", 6, "DE", "y", ""),
        ],
        reverts: vec![
            Revert { outcome: refusal, ..revert("r0", "p1", 7, Action::Through("a2".into())) },
            revert("r1", "p0", 20, Action::Through("a2".into())),
            revert("r2", "p1", 20, Action::Through("a2".into())),
        ],
        others: vec![fault(FaultKind::Partition, "m1", 2, 8), fault(FaultKind::PowerLoss, "m0", 30, 31)],
        texts: ["ABCDEFlG"; 2],
        reverted: true,
        kept: [(); 2].map(|()| vec![kept(KeptKind::AlreadyRemoved, "y", 4)]),
    }
}

fn undone() -> Story {
    let mut story = story();
    story.reverts.push(revert("u", "p0", 21, Action::Undo("r1".into())));
    let kept = [(); 2].map(|()| vec![kept(KeptKind::NotRestored, "y", 4)]);
    Story { texts: ["AxCDEzFlG"; 2], reverted: false, kept, ..story }
}

impl Story {
    fn with(mut self, event: Event) -> Self {
        self.others.push(event);
        self
    }

    fn verdict(self) -> Verdict {
        let mut events = self.others;
        events.push(Event::Created { doc: "doc".into(), text: marks("ABCDEFG"), history: 0 });
        events.push(Event::Settled { at_us: END });
        events.extend(self.edits.into_iter().map(Event::Edit));
        events.extend(self.reverts.into_iter().map(Event::Revert));
        for (index, (text, kept)) in self.texts.into_iter().zip(self.kept).enumerate() {
            let peer = format!("p{index}");
            events.push(Event::Peer { peer: peer.clone(), machine: format!("m{index}") });
            events.push(Event::Read(read(&peer, 100, text)));
            let report =
                Report { call: call(&peer, 100), revert: "r1".into(), reverted: self.reverted, settles: false, kept };
            events.push(Event::Report(report));
        }
        check(&events)
    }

    #[track_caller]
    fn breaks(self, promise: Promise) {
        let verdict = self.verdict();
        assert_eq!(verdict.status(promise), Status::Failed, "{verdict}");
        assert!(!verdict.passed());
    }

    #[track_caller]
    fn passes(self) {
        let verdict = self.verdict();
        assert!(verdict.passed(), "{verdict}");
    }
}

#[test]
fn a_right_record_passes_and_exercises_every_promise() {
    let verdict = story().verdict();
    assert_eq!(Promise::ALL.map(|promise| verdict.status(promise)), [Status::Passed; 6], "{verdict}");
    assert_eq!(Hazard::ALL.map(|hazard| verdict.occurred(hazard)), [1, 0, 1]);
    undone().passes();
}

#[test]
fn a_record_without_faults_or_reverts_does_not_claim_a_pass() {
    let mut story = Story { reverts: Vec::new(), others: Vec::new(), texts: ["AxCDEzFlG"; 2], ..story() };
    story.edits.remove(3);
    let verdict = story.verdict();
    assert_eq!(Promise::ALL.map(|promise| verdict.status(promise)), [Status::NotExercised; 6], "{verdict}");
}

#[test]
fn a_record_without_a_final_read_is_unfit() {
    assert!(!check(&[Event::Created { doc: "doc".into(), text: marks("AB"), history: 0 }]).passed());
}

#[test]
fn a_lost_saved_edit_is_caught_though_all_replicas_agree() {
    Story { texts: ["ABCDEFG"; 2], ..story() }.breaks(Promise::Saved);
}

#[test]
fn an_unsaved_edit_may_be_lost_unless_a_saved_one_follows_it() {
    let unsaved = || Edit { outcome: Outcome::Durable("m0".into()), ..edit("m0", 40, "CD", "", "m") };
    story().with(Event::Edit(unsaved())).passes();
    let orphan = Story { texts: ["AnBCDEFlG"; 2], ..story() }.with(Event::Edit(edit("m1", 41, "AB", "", "n")));
    orphan.with(Event::Edit(unsaved())).breaks(Promise::Saved);
}

#[test]
fn a_machine_that_is_alone_cannot_save() {
    story().with(fault(FaultKind::Partition, "m0", 0, 2)).breaks(Promise::Saved);
}

#[test]
fn denying_a_saved_document_is_caught() {
    story().with(Event::Denied(call("p1", 32))).breaks(Promise::Saved);
}

#[test]
fn a_read_after_an_edit_must_show_it() {
    story().with(Event::Read(Read { after: Some("l0".into()), ..read("p1", 6, "ABCDEFG") })).breaks(Promise::Saved);
}

#[test]
fn replicas_that_end_apart_are_caught() {
    Story { texts: ["ABCDEFlG", "ABCDEFG"], ..story() }.breaks(Promise::Convergence);
    let impostor = Read { version: "ABCDEFlG".into(), ..read("p1", 6, "ABCDEFG") };
    story().with(Event::Read(impostor)).breaks(Promise::Convergence);
}

#[test]
fn a_replica_may_lag_for_five_seconds_after_a_heal_and_no_longer() {
    story().with(Event::Read(read("p1", 12, "AxCDEFG"))).passes();
    story().with(Event::Read(read("p1", 13, "AxCDEFG"))).breaks(Promise::Convergence);
}

#[test]
fn a_machine_that_returns_to_a_sound_cluster_may_not_lag_at_all() {
    let returned = |text| story().with(fault(FaultKind::OldDisk, "m1", 50, 52)).with(Event::Read(read("p1", 52, text)));
    returned("ABCDEFlG").passes();
    returned("ABCDEFG").breaks(Promise::Saved);
    returned("ABCDEFG").with(fault(FaultKind::Pause, "m0", 49, 53)).passes();
}

#[test]
fn a_mirror_must_equal_the_text_of_its_version() {
    let recalled = |text| Event::Recalled(Read { version: "ABCDEFlG".into(), ..read("p1", 60, text) });
    story().with(recalled("ABCDEFlG")).passes();
    story().with(recalled("ABCDEFG")).breaks(Promise::Convergence);
    story().with(Event::Recalled(read("p1", 60, "ABCDEFG"))).passes();
    story()
        .with(Event::Misled { call: call("p1", 60), why: "patched past the end".into() })
        .breaks(Promise::Convergence);
}

#[test]
fn a_revert_that_leaves_or_loses_or_moves_text_is_caught() {
    for text in ["ABCDEzFlG", "ACDEFlG", "ABCDEFl", "BACDEFlG", "ABCDElFG"] {
        let mut story = Story { texts: [text; 2], ..story() };
        story.reverts.pop();
        story.breaks(Promise::Revert);
    }
}

#[test]
fn overwritten_text_may_stay_away_only_if_the_report_says_so() {
    let overwritten = || Story { texts: ["AoCDEFlG"; 2], ..story() }.with(Event::Edit(edit("l2", 9, "AC", "x", "o")));
    overwritten().breaks(Promise::Revert);
    let honest = || {
        let removed = |text, at| kept(KeptKind::AlreadyRemoved, text, at);
        vec![kept(KeptKind::NotRestored, "B", 1), removed("x", 1), removed("y", 4)]
    };
    Story { kept: [honest(), honest()], ..overwritten() }.passes();
}

#[test]
fn a_report_cannot_excuse_text_that_nobody_overwrote() {
    let excuse = || vec![kept(KeptKind::NotRestored, "B", 1), kept(KeptKind::AlreadyRemoved, "y", 3)];
    Story { texts: ["ACDEFlG"; 2], kept: [excuse(), excuse()], ..story() }.breaks(Promise::Undo);
}

#[test]
fn wrong_or_unequal_reports_are_caught() {
    let right = || kept(KeptKind::AlreadyRemoved, "y", 4);
    Story { kept: [vec![right()], vec![]], ..story() }.breaks(Promise::Revert);
    let misplaced = vec![right(), kept(KeptKind::Stranded, "l", 5)];
    let misnamed = vec![Kept { by: vec![("a".into(), "l1".into())], ..right() }];
    for kept in [vec![], vec![kept(KeptKind::NotRestored, "y", 4)], misplaced, misnamed] {
        Story { kept: [kept.clone(), kept], ..story() }.breaks(Promise::Revert);
    }
}

#[test]
fn two_reverts_that_cancel_out_are_caught() {
    Story { reverts: story().reverts, ..undone() }.breaks(Promise::Undo);
}

#[test]
fn only_a_revert_that_was_written_as_a_settlement_may_be_lifted_alone() {
    let lifted = |settles| {
        let kept = vec![kept(KeptKind::NotRestored, "y", 4)];
        story().with(Event::Report(Report {
            call: call("p0", 100),
            revert: "r2".into(),
            reverted: false,
            settles,
            kept,
        }))
    };
    let choice = || Event::Note(Note { call: call("p0", 20), deed: Deed::Choice { run: "a".into() } });
    assert_eq!(lifted(true).with(choice()).verdict().status(Promise::Undo), Status::Passed);
    lifted(false).with(choice()).breaks(Promise::Undo);
    lifted(true).breaks(Promise::Undo);
}

#[test]
fn an_undo_must_lift_both_reverts_and_restore_everything() {
    Story { reverts: undone().reverts, ..story() }.breaks(Promise::Undo);
    Story { texts: ["AxCDEFlG"; 2], ..undone() }.breaks(Promise::Undo);
}

#[test]
fn a_revert_that_races_an_undo_may_go_either_way_but_one_that_follows_it_wins() {
    let racing = || revert("r3", "p1", 21, Action::Unseen);
    undone().with(Event::Revert(racing())).passes();
    Story { reverts: undone().reverts, ..story() }.with(Event::Revert(racing())).passes();
    let later = Revert { after: vec!["u".into()], ..revert("r3", "p1", 22, Action::Unseen) };
    undone().with(Event::Revert(later)).breaks(Promise::Undo);
}

#[test]
fn a_refused_revert_must_have_no_effect() {
    let mut story = story();
    story.reverts.truncate(1);
    story.breaks(Promise::Whole);
}

#[test]
fn half_a_revert_is_caught_though_it_heals() {
    story().with(Event::Read(read("p1", 22, "ABCDEzFlG"))).breaks(Promise::Whole);
    story().with(Event::Read(Read { after: Some("r1".into()), ..read("p1", 22, "AxCDEzFlG") })).breaks(Promise::Whole);
}

#[test]
fn a_revert_taken_without_the_change_that_it_names_is_caught() {
    story().with(listing("p1", 21, 3, true)).passes();
    story().with(listing("p1", 21, 2, true)).breaks(Promise::Whole);
}

#[test]
fn a_retry_that_shows_twice_or_gets_a_second_name_is_caught() {
    Story { texts: ["ABCDEFllG"; 2], ..story() }.breaks(Promise::Retry);
    let mut story = story();
    story.edits[3].outcome = Outcome::Durable("another".into());
    story.breaks(Promise::Retry);
}

#[test]
fn a_refused_edit_must_not_show() {
    let refused = Edit { outcome: Outcome::Refused("run_closed".into()), ..edit("m0", 40, "CD", "", "m") };
    Story { texts: ["ABCmDEFlG"; 2], ..story() }.with(Event::Edit(refused)).breaks(Promise::Retry);
}
