//! Does the judge bite? Each story passes on the engine, and must fail once a fault is planted in what the engine says.

use std::ops::Range;

use retract_traffic::FaultKind::{self, *};
use retract_traffic::engine::{ChangeNo, Choice, Engine, Kept, Passage, Peer, Refusal, Request, Revert, Settlement};
use retract_traffic::{Product, failures, trial};

#[derive(Clone, Copy, Debug)]
enum Plant {
    /// After a revert, the text has the second piece for the first.
    Shows(&'static str, &'static str),
    /// A choice is taken for another, in its preview too.
    Chooses(Choice, Choice),
    PreviewIgnoresChoices,
    SettlementMisleads,
    /// The second reviewer always takes back the first run of peer 1.
    SecondReviewerStrays,
    ReportsNothing,
    ListsNoPlaces,
    /// Reports and places are both empty.
    TellsNothing,
    /// Reports and places have all that stays away at the end of the text.
    TellsAtTheEnd,
    /// The text has the second piece for the first, once the requests pass a test.
    After(fn(&[(Peer, Request)]) -> bool, &'static str, &'static str),
    MarksNothing,
}

struct Planted {
    engine: Box<dyn Engine>,
    plant: Plant,
    /// Each change so far, with its peer.
    made: Vec<(Peer, Request)>,
}

impl Planted {
    fn placed(&self, peer: Peer, mut entries: Vec<Kept>) -> Vec<Kept> {
        if matches!(self.plant, Plant::TellsAtTheEnd) {
            let end = self.engine.text(peer).chars().count();
            entries.iter_mut().filter(|it| it.range.is_empty()).for_each(|it| it.range = end..end);
        }
        entries
    }

    fn chosen(&self, revert: &Revert) -> Revert {
        match self.plant {
            Plant::Chooses(asked, taken) if revert.choice == asked => Revert { choice: taken, ..revert.clone() },
            _ => revert.clone(),
        }
    }

    fn twisted(&self, peer: Peer, request: &Request) -> Request {
        match (self.plant, request.clone()) {
            (Plant::SecondReviewerStrays, Request::Revert(revert)) if peer == 3 => {
                Request::Revert(Revert { run: self.made.iter().position(|it| it.0 == 1).unwrap(), ..revert })
            }
            (_, Request::Revert(revert)) => Request::Revert(self.chosen(&revert)),
            (_, request) => request,
        }
    }
}

impl Engine for Planted {
    fn copy(&self) -> Box<dyn Engine> {
        Box::new(Self { engine: self.engine.copy(), made: self.made.clone(), plant: self.plant })
    }

    fn make(&mut self, peer: Peer, request: &Request) -> Result<(), Refusal> {
        let request = self.twisted(peer, request);
        self.made.push((peer, request.clone()));
        self.engine.make(peer, &request)
    }

    fn receive(&mut self, peer: Peer, change: ChangeNo) -> Result<(), Refusal> {
        self.engine.receive(peer, change)
    }

    fn mirror(&mut self, from: Peer, to: Peer) {
        self.engine.mirror(from, to);
    }

    fn is_adjusted(&self, peer: Peer, change: ChangeNo) -> Option<bool> {
        self.engine.is_adjusted(peer, change)
    }

    fn text(&self, peer: Peer) -> String {
        let is_reviewed = self.made.iter().any(|(_, it)| matches!(it, Request::Revert(_)));
        match self.plant {
            Plant::Shows(right, wrong) if is_reviewed => self.engine.text(peer).replace(right, wrong),
            Plant::After(test, right, wrong) if test(&self.made) => self.engine.text(peer).replace(right, wrong),
            _ => self.engine.text(peer),
        }
    }

    fn passages(&self, peer: Peer, run: ChangeNo) -> Result<Vec<Passage>, Refusal> {
        self.engine.passages(peer, run)
    }

    fn kept(&self, peer: Peer, review: ChangeNo) -> Result<Vec<Kept>, Refusal> {
        if matches!(self.plant, Plant::ReportsNothing | Plant::TellsNothing) {
            Ok(Vec::new())
        } else {
            self.engine.kept(peer, review).map(|all| self.placed(peer, all))
        }
    }

    fn places(&self, peer: Peer) -> Option<Vec<Kept>> {
        if matches!(self.plant, Plant::ListsNoPlaces | Plant::TellsNothing) {
            Some(Vec::new())
        } else {
            self.engine.places(peer).map(|all| self.placed(peer, all))
        }
    }

    fn merged(&self, peer: Peer) -> Vec<Range<usize>> {
        if matches!(self.plant, Plant::MarksNothing) { Vec::new() } else { self.engine.merged(peer) }
    }

    fn preview(&self, peer: Peer, revert: &Revert) -> Result<Option<String>, Refusal> {
        let plain = Revert { choice: Choice::Exact, ..revert.clone() };
        self.engine.preview(
            peer,
            &if matches!(self.plant, Plant::PreviewIgnoresChoices) { plain } else { self.chosen(revert) },
        )
    }

    fn settlements(&self, peer: Peer) -> Vec<Settlement> {
        let misread = |it: Settlement| Settlement { reads: format!("{} at once", it.reads), ..it };
        let all = self.engine.settlements(peer);
        if matches!(self.plant, Plant::SettlementMisleads) { all.into_iter().map(misread).collect() } else { all }
    }
}

fn bites(steps: &str, plant: Plant, kind: FaultKind) {
    let story = format!("text \"Buyer pays within 30 days after the invoice date. Tax is extra.\\n\"\n{steps}");
    let story = story.replace(" / ", "\n").parse().unwrap();
    trial(&Product::boxed, &story).unwrap_or_else(|failure| panic!("with nothing planted:\n{failure}"));
    let planted = || Box::new(Planted { engine: Product::boxed(), plant, made: Vec::new() }) as Box<dyn Engine>;
    let all = failures(&planted, &story);
    let failure = all.iter().find(|it| !kind.is_breach() || it.fault.kind == kind);
    let failure = failure.unwrap_or_else(|| panic!("{plant:?} goes unnoticed"));
    assert_eq!(failure.fault.kind, kind, "{plant:?}:\n{failure}");
}

const STRANDS: &str =
    r#"agent1 quote "[the invoice date|receipt of one correct bill]" / lee1 select "[correct|valid]" / revert agent1"#;
const HOLDS: &str = r#"agent1 quote "[30 days|two months]" / lee1 select "[two|six]" / revert agent1"#;

#[test]
fn wrong_words_and_spaces_are_noticed() {
    bites(HOLDS, Plant::Shows("six months", "30 days six"), NotHeld);
    bites(HOLDS, Plant::Shows("six months", "six  months"), Spacing);
    bites(HOLDS, Plant::Shows("six months", "sixmonths"), WordFormed);
}

#[test]
fn a_silent_report_or_list_of_places_is_noticed() {
    bites(HOLDS, Plant::ReportsNothing, Unreported);
    bites(HOLDS, Plant::ListsNoPlaces, Unlisted);
}

#[test]
fn a_choice_or_a_settlement_that_does_something_else_is_noticed() {
    let story = format!("try choices / try settling / {STRANDS}");
    bites(&story, Plant::Chooses(Choice::Keep, Choice::Exact), ChoiceWrong);
    bites(&story, Plant::Chooses(Choice::Original, Choice::Exact), ChoiceWrong);
    bites(&story, Plant::Chooses(Choice::Original, Choice::Keep), ChoiceWrong);
    bites(&story, Plant::PreviewIgnoresChoices, NotExact);
    bites(&story, Plant::SettlementMisleads, NotExact);
}

#[test]
fn a_second_reviewer_who_does_something_else_is_noticed() {
    bites(
        &format!(r#"try reviewers / kim1 select "[extra|included]" / {HOLDS}"#),
        Plant::SecondReviewerStrays,
        RaceMatters,
    );
}

#[test]
fn a_half_typed_word_that_comes_back_is_noticed() {
    let story = r#"lee1 select "30[| working]" / meanwhile ab kim1 select "[days|weeks]" / revert lee1"#;
    bites(story, Plant::Shows("30 weeks", "30 wor weeks"), WordFormed);
}

#[test]
fn a_revert_that_goes_wrong_only_in_the_middle_of_a_word_is_noticed() {
    let story = r#"agent1 quote "[30|60]" / lee1 select "[extra|included]" / meanwhile 3 revert agent1"#;
    bites(story, Plant::Shows("is includ.", "is  includ."), EditDiffers);
    bites(story, Plant::Shows("is inclu.", "is inclux."), WordFormed);
}

#[test]
fn a_hidden_letter_an_untold_departure_and_an_unmarked_word_break_the_first_rule() {
    bites(STRANDS, Plant::Shows(" valid", ""), LetterHidden);
    let ending = r#"agent1 quote "[30|60]" / lee1 select "extra[|s]" / revert agent1"#;
    bites(ending, Plant::Shows("extras", "extra"), LetterHidden);
    let twin = r#"agent1 quote "[30|60]" / lee1 select "extra[| after]" / revert agent1"#;
    bites(twin, Plant::Shows("extra after", "extra"), LetterHidden);
    bites(twin, Plant::Shows("days after", "days"), LetterHidden);
    bites(HOLDS, Plant::TellsNothing, Silent);
    bites(HOLDS, Plant::TellsAtTheEnd, Silent);
    bites(r#"agent1 quote "[30|60]" / lee1 select "[60|45]" / revert agent1"#, Plant::TellsNothing, Silent);
    bites(r#"agent1 quote "[| 60] days" / lee1 select "60[|5]" / revert agent1"#, Plant::TellsNothing, Silent);
    bites(r#"split / lee1 select "extra[|s]" / kim1 select "[|non]extra" / heal"#, Plant::MarksNothing, Unmarked);
}

fn count(made: &[(Peer, Request)], test: fn(&Request) -> bool) -> usize {
    made.iter().filter(|(_, it)| test(it)).count()
}

#[test]
fn an_inexact_undo_or_redo_and_a_revert_that_counts_twice_break_the_second_rule() {
    let undone = |made: &[_]| count(made, |it| matches!(it, Request::Undo(_) | Request::CtrlZ { redo: true, .. })) > 0;
    bites(HOLDS, Plant::After(undone, "extra.", "extra"), UndoInexact);
    bites(r#"lee1 select "[30|60]" / lee1 ctrl-z / lee1 redo"#, Plant::After(undone, "extra.", "extra"), UndoInexact);
    let twice = |made: &[_]| count(made, |it| matches!(it, Request::Revert(_))) > 1;
    bites(HOLDS, Plant::After(twice, "extra.", "extra"), TwiceDiffers);
}

#[test]
fn a_choice_or_a_settlement_that_forms_a_word_breaks_the_third_rule() {
    let decided = |made: &[(Peer, Request)]| {
        matches!(made.last(), Some((_, Request::Settle(_) | Request::Revert(Revert { choice: Choice::Original, .. }))))
    };
    for tried in ["choices", "settling"] {
        bites(&format!("try {tried} / {STRANDS}"), Plant::After(decided, "after", "aft"), ChoiceForms);
    }
}

#[test]
fn what_stays_or_stays_away_where_nobody_else_has_worked_breaks_the_fourth_rule() {
    let story = r#"agent1 quote "[30|60]" "[invoice |]" / lee1 select "[after|from]" / revert agent1"#;
    bites(story, Plant::Shows("30", "30 60"), Uncontested);
    bites(story, Plant::Shows("30 ", ""), Uncontested);
    bites(story, Plant::Shows("invoice ", ""), Uncontested);
    bites(story, Plant::Shows("Tax is", "Tax"), Uncontested);
    let withdrawn = r#"agent1 quote "[30|60]" / lee1 select "[60|45]" / lee1 ctrl-z / revert agent1"#;
    bites(withdrawn, Plant::Shows("30", "60"), Uncontested);
}

#[test]
fn the_four_rules_are_still_judged_after_another_fault() {
    // The first revert is unreported, and only the second lets a letter stay in silence.
    let strands = r#"agent1 quote "days[| or two full weeks]" / lee1 select "two[| more]" / revert agent1"#;
    let story = format!(r#"{strands} / bot1 quote "[extra|due]" / lee1 select "[|over]due" / revert bot1"#);
    bites(&story, Plant::TellsNothing, Unreported);
    bites(&story, Plant::TellsNothing, Silent);
}

/// The engine gets these wrong without any help, and the judge must say so.
#[test]
fn the_engines_own_faults_in_live_work_are_noticed() {
    let fails = |steps: &str, kind| {
        let story = format!("text \"Tax is due. Fees are paid in 30 days.\\n\"\n{steps}").replace(" / ", "\n");
        let failure = trial(&Product::boxed, &story.parse().unwrap()).expect_err(steps);
        assert_eq!(failure.fault.kind, kind, "{failure}");
    };
    fails(
        r#"lee1 select slip-space "[|oldest ]days" / meanwhile aaaabbb-ab- kim1 select slip-space "[|5000 ]days""#,
        Garbled,
    );
}
