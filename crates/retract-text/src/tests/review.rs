//! Passages, reports, choices and settlements, story by story.

use super::replica::{created, fresh};
use super::steps;
use crate::{
    Action, Anchor, Choice, Choices, Clauses, Document, Edit, KeptKind, OwnUndo, Refusal, RunId, Selection, Side,
    Splice, Stake, Step, Unit, Why, Written,
};

impl Document {
    /// Applies `before[old|new]after` at its first match.
    pub(super) fn change(&mut self, run: RunId, edit: &str) -> Written {
        let [before, old, new, after] = edit.split(['[', '|', ']']).collect::<Vec<_>>()[..] else { panic!("{edit}") };
        let text = self.text();
        let at = text.find(&[before, old, after].concat()).unwrap_or_else(|| panic!("{edit} in {text}")) + before.len();
        self.splice(run, text[..at].chars().count(), old.chars().count(), new)
    }

    pub(super) fn choose(&mut self, run: RunId, contested: Choice) -> RunId {
        let choices = Choices { contested, ..Choices::default() };
        self.revert_with(&Selection::Runs(vec![run]), &choices, &fresh("reviewer"), None).unwrap().id.run
    }

    /// Settles the first place of a kind.
    pub(super) fn decide(&mut self, kind: KeptKind, action: Action) -> Result<RunId, Refusal> {
        let place = self.places().kept.into_iter().find(|it| it.kind == kind).expect("there is such a place").id;
        let plan = self.plan(&place, action, false)?;
        Ok(self.settle(plan, &fresh("settler"), None).unwrap().id.run)
    }

    fn sides(&self, run: RunId) -> Vec<[String; 2]> {
        self.redline(run).unwrap().into_iter().map(|it| [it.original, it.written]).collect()
    }
}

/// A document after an agent's edits and then a lawyer's, with their runs.
pub(super) fn story(text: &str, by_agent: &[&str], by_lawyer: &[&str]) -> (Document, RunId, RunId) {
    let mut document = created(text);
    let (agent, lawyer) = (document.start("agent"), document.start("lawyer"));
    by_agent.iter().for_each(|edit| _ = document.change(agent, edit));
    by_lawyer.iter().for_each(|edit| _ = document.change(lawyer, edit));
    (document, agent, lawyer)
}

fn polished() -> (Document, RunId, RunId) {
    story("Pay within 30 days.", &["[within 30 days|on receipt of a correct invoice]"], &["[correct|valid]"])
}

#[test]
fn an_anchor_follows_its_character_on_every_replica_and_tells_forks_apart() {
    let mut here = created("a 😀 b");
    let (run, base, mut there) = (here.start("agent"), here.version(), Document::new());
    there.pull(&here);
    here.splices(run, Some(&base), &[Splice { at: 0, delete: 1, insert: "X" }]);
    there.splices(run, Some(&base), &[Splice { at: 4, delete: 1, insert: "Y" }]);
    let anchors = [here.anchor_at(0, Side::Before), there.anchor_at(5, Side::After), here.anchor_at(9, Side::Before)];
    assert_eq!(here.offset_of(&anchors[1]), None);
    here.pull(&there);
    there.pull(&here);
    let revert = here.take_back(run);
    there.pull(&here);
    there.bring_back(revert);
    let offsets =
        |of: &Document| anchors.map(|it| of.offset_of(&it.to_string().parse::<Anchor>().unwrap()).unwrap().utf16);
    assert_eq!([offsets(&here), offsets(&there)], [[1, 6, 6], [0, 6, 6]]);
    let range = there.anchor_range(2..3);
    let lawyer = there.start("lawyer");
    [(3, "!"), (2, "¡")].into_iter().for_each(|(at, key)| _ = there.splice(lawyer, at, 0, key));
    assert_eq!(there.range_of(&range).map(|it| it.start.chars..it.end.chars), Some(3..4));
}

#[test]
fn names_of_passages_and_places_are_equal_on_all_replicas_and_last() {
    let (mut here, agent, lawyer) = story("Pay in 30 days.\nInterest is 5 percent.\nLaw: Ohio.", &[], &[]);
    let (base, mut there) = (here.version(), here.clone());
    here.splices(agent, Some(&base), &[Splice { at: 7, delete: 2, insert: "60" }]);
    there.splices(agent, Some(&base), &[Splice { at: 28, delete: 1, insert: "9" }]);
    let ids = |of: &Document| of.redline(agent).unwrap().into_iter().map(|it| it.id).collect::<Vec<_>>();
    let first = [ids(&here), ids(&there)].concat();
    assert!(here.check_passages(&first).is_err());
    here.pull(&there);
    there.pull(&here);
    assert_eq!([ids(&here), ids(&there)], [first.clone(), first.clone()]);
    here.change(agent, "[Ohio|Utah]");
    assert_eq!(ids(&here)[..2], first);
    ["[60|45]", "[9|7]"].into_iter().for_each(|edit| _ = here.change(lawyer, edit));
    here.take_back(agent);
    assert_eq!(here.places().kept.len(), 4);
    here.decide(KeptKind::AlreadyRemoved, Action::Leave).unwrap();
    assert_eq!(here.places().kept.iter().map(|it| &it.text[..]).collect::<Vec<_>>(), ["30", "5", "9"]);
}

#[test]
fn a_place_that_the_first_release_settled_stays_settled() {
    let (mut document, agent, _) = story("Pay within 30 days.", &["[30|60]"], &["[60|45]"]);
    let revert = document.take_back(agent);
    document.set_attributes(&[(&format!("settled/{agent}-0"), "sam")], &fresh("sam"), None).unwrap();
    let settlers: Vec<_> = document.report(revert).unwrap().kept.into_iter().map(|it| it.settled_by).collect();
    assert_eq!((settlers, document.places().kept.len()), (vec![None, Some("sam".into())], 1));
}

#[test]
fn what_a_run_did_by_ctrl_z_or_redo_is_among_its_passages() {
    let mut document = created("Fees are due.");
    let runs = [(); 3].map(|()| document.start("lee"));
    let edit = document.change(runs[0], "due.[| Liability is capped.]").id;
    for (run, redo) in [(runs[1], false), (runs[2], true)] {
        let before = document.text();
        document.undo_own(&OwnUndo { run, base: None, first: edit, last: edit, redo, key: None }).unwrap();
        let mut sides = [" Liability is capped.", ""];
        sides.rotate_left(usize::from(redo));
        assert_eq!(document.sides(run), [sides]);
        let (mut copy, ids) = (document.clone(), vec![document.redline(run).unwrap().remove(0).id]);
        let revert = copy.revert(&Selection::Passages { run, ids }, &fresh("reviewer"), None).unwrap().id.run;
        assert_eq!((copy.text(), copy.report(revert).unwrap().kept), (before, vec![]));
    }
}

#[test]
fn both_sides_of_a_passage_are_text_that_once_stood() {
    let (mut document, agent, lawyer) = story("Pay within 30 days.", &["[30|60]"], &["[60|45]"]);
    let mut reverted = document.clone();
    reverted.take_back(agent);
    assert_eq!(reverted.sides(lawyer), [["60", "45"]]);
    document.change(agent, "[45|90]");
    assert_eq!(document.sides(agent), [["30", "90"]]);
    document.choose(agent, Choice::Original);
    assert_eq!(document.text(), "Pay within 30 days.");
}

#[test]
fn clauses_written_or_deleted_in_one_splice_are_a_passage_each() {
    let clauses = |text: &str, edit: &str| {
        let (document, agent, _) = story(text, &[edit], &[]);
        let (text, passages) = (document.text(), document.redline(agent).unwrap());
        let outline = retract_prose::outline(&text);
        let homes = Clauses::new(&text, &outline, &passages);
        let home = |(index, it): (usize, &crate::Passage)| {
            format!("{}: {}{}", homes.names(index).unwrap()[0], it.original, it.written)
        };
        passages.iter().enumerate().map(home).collect::<Vec<_>>()
    };
    let added = clauses("1. Fees.\n\n4. End.\n", "[|2. Term.\nOne year.\n\n3. Law.\n\n]4.");
    assert_eq!(added, ["2: 2. Term.\nOne year.\n\n", "3: 3. Law.\n\n"]);
    assert_eq!(clauses("1. Two years.", "years.[|\n\n2. Law.\n\n3. End.]"), ["2: \n\n2. Law.", "3: \n\n3. End."]);
    let outline = retract_prose::outline("# Hire\n\n## 1. Fees\n\n1.1 Pay.\n\n## Notes\n\n### More\n");
    let names = |at| Clauses::holding(&outline, at).unwrap().map(|clause| &clause.name[..]);
    assert_eq!([names(0), names(22), names(42)], [["Hire", "Hire"], ["1.1", "1"], ["More", "Notes"]]);
    let deleted = clauses("1. Fees.\n2. Term.\n3. Law.\n4. End.\n", "[2. Term.\n3. Law.\n|]");
    assert_eq!(deleted, ["2: 2. Term.\n", "3: 3. Law.\n"]);
    // Blank lines may fall on either side of the clauses.
    assert_eq!(clauses("1. Fees.\n", "Fees.\n[|\n2. Law.\n\n3. End.\n]"), ["2: \n2. Law.\n\n", "3: 3. End.\n"]);
    assert_eq!(
        clauses("1. Fees.\n\n2. Law.\n\n3. End.\n", "[\n2. Law.\n\n3. End.\n|]"),
        ["2: \n2. Law.\n\n", "3: 3. End.\n"]
    );
}

#[test]
fn two_names_for_the_same_edits_are_one_revert() {
    for (closed, span_first, undone) in (0..8).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits >> 2)) {
        let (mut document, agent, _) = story("a b", &["[a|X]", "[b|Y]"], &[]);
        closed.then(|| document.close_run(agent, 1).unwrap());
        let info = document.run(agent).unwrap();
        let mut names =
            [Selection::Runs(vec![agent]), Selection::Span { first: info.first.unwrap(), last: info.last.unwrap() }];
        names.rotate_left(usize::from(span_first));
        let reverts = names.map(|name| document.revert(&name, &fresh("reviewer"), None).unwrap().id.run);
        document.bring_back(reverts[undone]);
        // A later revert of a run that is still open holds more than the span did.
        assert_eq!(document.text(), if !closed && span_first && undone == 0 { "a b" } else { "X Y" });
        document.take_back(agent);
        assert_eq!(document.places(), Default::default());
    }
}

#[test]
fn an_undo_that_changes_nothing_and_an_edit_with_the_revert_in_view_raise_no_place() {
    let (mut document, agent, lawyer) = story("Pay within 30 days.\nLaw: Ohio.", &["[30|60]"], &[]);
    document.close_run(agent, 1).unwrap();
    let ids = vec![document.redline(agent).unwrap().remove(0).id];
    let part = document.revert(&Selection::Passages { run: agent, ids }, &fresh("reviewer"), None).unwrap().id.run;
    let whole = document.take_back(agent);
    let undo = document.bring_back(part);
    assert_eq!(document.report(undo).unwrap(), Default::default());
    assert!(document.revert_info(undo).unwrap().reverted);
    ["[30|45]", "Ohio[|an]"].into_iter().for_each(|edit| _ = document.change(lawyer, edit));
    assert_eq!((document.places(), document.report(whole).unwrap().spots), Default::default());
}

#[test]
fn a_sentence_pasted_over_the_passages_own_is_a_correction_or_else_is_marked() {
    let text = "Ask first. Any assignment of it is null and void. Heirs are bound.";
    let other = "No transfer has effect.";
    for pasted in ["Any assignment of it is voidable.", "Any purported assignment of it is voidable.", other] {
        let paste = format!("[Any assignment of it is voidable.|{pasted}]");
        let (mut chosen, agent, _) = story(text, &["[null and void|voidable]"], &[&paste]);
        let preview = chosen.preview(&Selection::Runs(vec![agent])).unwrap();
        let removes = preview.contested[0].readings.clone().unwrap().removes;
        let mut settled = chosen.clone();
        chosen.choose(agent, Choice::Original);
        settled.take_back(agent);
        settled.decide(KeptKind::NotRestored, Action::Restore).unwrap();
        for document in [chosen, settled] {
            let marks: Vec<_> = document.places().check.into_iter().map(|it| (it.why, it.text)).collect();
            if pasted == other {
                assert_eq!((marks, removes.len()), (vec![(Why::Beside, other.into())], 0));
            } else {
                assert_eq!((document.text(), marks), (text.into(), vec![]));
                assert_eq!(removes, [("lawyer".into(), pasted.into())]);
            }
        }
    }
}

#[test]
fn restoring_a_cut_line_keeps_what_others_did_away_from_the_passage() {
    for edit in ["fees[ monthly|]", "[monthly|yearly]", "all [|undisputed ]late"] {
        let (mut document, agent, _) =
            story("One.\nThe Buyer pays all late fees monthly in cash.\nTwo.\n", &["[Buyer|Seller]"], &[edit]);
        let (text, cy) = (document.text(), document.start("cy"));
        document.splice(cy, 5, text.len() - 11, "");
        document.take_back(agent);
        document.decide(KeptKind::AlreadyRemoved, Action::Restore).unwrap();
        assert_eq!(document.text(), text.replace("Seller", "Buyer"));
    }
}

#[test]
fn a_copy_of_an_altered_a_cut_or_a_restored_sentence_is_marked() {
    let text = "Pay now. Late sums bear 1.5% a month.\nHeirs are bound.\n";
    let (fee, changed) = (" The buyer shall pay a fee of 500.", " The buyer must pay a fee of 500.");
    let stories = [
        ("[1.5|3]%", None, " Late sums bear 3% a month.", "Late sums bear 3% a month."),
        (&format!("month.[|{fee}]"), Some(format!("[{fee}|]")), changed, "pay a fee of 500"),
        ("[ Late sums bear 1.5% a month.|]", None, " Late sums bear 1.5% a month.", "Late sums bear 1.5% a month."),
    ];
    for ((by_agent, cut, pasted, wanted), keys) in stories.iter().flat_map(|it| [(it, 0), (it, 60)]) {
        let (mut document, agent, lawyer) = story(text, &[by_agent], cut.as_deref().as_slice());
        document.change(lawyer, &format!("bound.[|{pasted}]"));
        (0..keys).for_each(|_| _ = document.splice(lawyer, document.text().len(), 0, "x"));
        let revert = document.take_back(agent);
        let marks: Vec<_> = document.report(revert).unwrap().check.into_iter().map(|it| (it.why, it.text)).collect();
        assert_eq!(marks, [(Why::Copied, wanted.to_string())]);
    }
}

#[test]
fn a_contested_passage_says_how_each_choice_reads_and_each_then_does() {
    let (mut document, agent, _) = polished();
    let [passage] = &document.preview(&Selection::Runs(vec![agent])).unwrap().contested[..] else { panic!() };
    let readings = passage.readings.clone().unwrap();
    assert_eq!((readings.by, readings.removes), (vec!["lawyer".into()], vec![("lawyer".into(), "valid".into())]));
    assert_eq!([&readings.exact, &readings.original], ["within 30 days valid", "within 30 days"]);
    for (choice, text) in
        [(Choice::Exact, readings.exact), (Choice::Keep, readings.keep), (Choice::Original, readings.original)]
    {
        let mut copy = document.clone();
        let revert = copy.choose(agent, choice);
        assert_eq!((copy.text(), copy.places().kept.is_empty()), (format!("Pay {text}."), choice != Choice::Exact));
        let undo = copy.bring_back(revert);
        assert_eq!(copy.text(), document.text());
        let mut again = copy.clone();
        again.bring_back(undo);
        copy.take_back(agent);
        assert_eq!([again.text(), copy.text()], [format!("Pay {text}."), "Pay within 30 days valid.".into()]);
    }
}

#[test]
fn original_spares_what_was_typed_after_the_preview() {
    let (mut document, agent, lawyer) = polished();
    let choices =
        Choices { contested: Choice::Original, named: Vec::new(), seen: Some(document.version()), clause: None };
    document.change(lawyer, "valid[|ated]");
    document.revert_with(&Selection::Runs(vec![agent]), &choices, &fresh("reviewer"), None).unwrap();
    assert_eq!(document.text(), "Pay within 30 days ated.");
    assert!(document.places().kept.iter().any(|it| (it.kind, &it.text[..]) == (KeptKind::Stranded, "ated")));
}

#[test]
fn of_concurrent_choices_the_stronger_stands_and_the_loser_is_told() {
    let order = [Choice::Original, Choice::Exact, Choice::Keep];
    for (weak, strong) in [(0, 1), (0, 2), (1, 2)].map(|(weak, strong)| (order[weak], order[strong])) {
        let (mut here, agent, _) = polished();
        let mut there = here.clone();
        let (loser, winner) = (here.choose(agent, weak), there.choose(agent, strong));
        here.pull(&there);
        let told: Vec<_> =
            here.report(loser).unwrap().outvoted.into_iter().map(|it| (it.chosen, it.stands, it.by)).collect();
        assert_eq!((here.text(), told), (there.text(), vec![(weak, strong, winner)]));
        assert_eq!(here.report(winner).unwrap().outvoted, []);
    }
}

#[test]
fn settling_keeps_to_its_place_and_spares_the_original() {
    let settled = |text, by_agent, by_lawyer, kind, action| {
        let (mut document, agent, _) = story(text, &[by_agent], &[by_lawyer]);
        document.take_back(agent);
        document.decide(kind, action).map(|_| document.text())
    };
    let (three, gone) = ("One. Pay within 30 days of the invoice. Three.", KeptKind::AlreadyRemoved);
    let sentence = "[Pay within 60 days of the invoice. |]";
    assert_eq!(settled(three, "[30|60]", sentence, gone, Action::Remove).unwrap(), "One. Three.");
    assert_eq!(settled(three, "[30|60]", sentence, gone, Action::Restore).unwrap(), three);
    let (sum, rewrite) =
        ("It may withhold a disputed sum.", "[may withhold a disputed sum|shall never retain any amount]");
    assert_eq!(settled(sum, rewrite, "[never|not]", gone, Action::Remove).unwrap(), sum);
    let (rate, points) = ("Add two percent a year.", "[two percent|eight points]");
    assert_eq!(settled(rate, points, "[eight points|five percent]", gone, Action::Restore).unwrap(), rate);
    assert_eq!(settled("It is 30.", "[30|60]", "[6|9]0", KeptKind::NotRemoved, Action::Remove).unwrap(), "It is.");
}

#[test]
fn a_word_that_was_left_outlives_the_settling_of_another_place() {
    let (mut document, agent, _) =
        story("Fees are due.", &["due.[| We owe no duty of any kind.]"], &["no [|legal ]duty", "[ of any kind|]"]);
    document.take_back(agent);
    let left = document.text();
    document.decide(KeptKind::Stranded, Action::Leave).unwrap();
    for action in [Action::Remove, Action::Restore] {
        let mut copy = document.clone();
        copy.decide(KeptKind::AlreadyRemoved, action).unwrap();
        assert_eq!(copy.text(), left);
    }
}

#[test]
fn a_settlement_is_one_change_that_is_listed_and_undone_and_goes_with_its_revert() {
    for action in [Action::Remove, Action::Restore, Action::Keep] {
        let (mut document, agent, _) = polished();
        let (written, revert) = (document.text(), document.take_back(agent));
        let (open, version) = (document.places(), document.version());
        let outcome = open.spots[0].outcomes.iter().find(|it| it.action == action).unwrap();
        let settlement = document.decide(KeptKind::Stranded, action).unwrap();
        assert_eq!(document.text(), format!("Pay {}.", outcome.text));
        assert_eq!(document.next_changes(&mut document.backlog(version.heads()), usize::MAX).len(), 1);
        let info = document.revert_info(settlement).unwrap();
        assert_eq!(
            (info.settlement, info.takes_back, info.reverted, info.runs),
            (Some(action), true, true, vec![agent])
        );
        let mut undone = document.clone();
        let undo = undone.bring_back(settlement);
        assert_eq!((undone.places(), undone.revert_info(settlement).unwrap().undone_by), (open.clone(), Some(undo)));
        undone.bring_back(undo);
        assert_eq!(undone.text(), document.text());
        document.bring_back(revert);
        assert_eq!(document.text(), written);
        document.take_back(agent);
        assert_eq!(document.places().kept, open.kept);
    }
}

#[test]
fn spots_are_one_a_passage_with_numbers_and_negations_first() {
    let text = "We use our tools.\nIt is not liable.\nPay in 30 days.\n";
    let (mut document, agent, _) =
        story(text, &["[our|the]", "[not |]", "[30|60]"], &["[the|these]", "is [|not ]", "[60|45]"]);
    document.take_back(agent);
    let spots: Vec<_> = document.places().spots.into_iter().map(|it| (it.stake, it.text)).collect();
    assert_eq!(spots, [(Stake::Number, "45".into()), (Stake::Negation, "not ".into()), (Stake::Words, "these".into())]);
}

#[test]
fn a_word_that_concurrent_edits_formed_is_marked_until_someone_leaves_it() {
    let (mut here, agent, lawyer) = story("Pay 1,000 now. Or not.", &[], &[]);
    let mut there = here.clone();
    here.change(agent, "1,[0|2]00");
    there.change(lawyer, "1,00[0|5]");
    here.pull(&there);
    let [mark] = &here.places().check[..] else { panic!("{:?}", here.places()) };
    assert_eq!((mark.why, &mark.text[..], mark.by.len()), (Why::Merged, "1,205", 2));
    assert_eq!(here.plan(&mark.id, Action::Remove, false).err(), Some(Refusal::OnlyLeave));
    here.settle(here.plan(&mark.id, Action::Leave, false).unwrap(), &fresh("settler"), None).unwrap();
    assert_eq!(here.places(), Default::default());
}

#[test]
fn among_many_later_edits_those_that_lean_on_the_run_are_found_and_the_others_are_not_looked_up() {
    let text = "1. Acme (“Provider”) hosts it. Provider is liable.\n2. Term.\nNotes: \nEnd: \nMore: ";
    let by_agent = [
        "“[Provider|Vendor]",
        "[Provider|Vendor] is",
        "liable.[| Either side may audit the other.]",
        "[2|3]. Term",
        "[|2. Tax.\n]3.",
    ];
    let cost = |filler: usize| {
        let (mut document, agent, lawyer) = story(text, &by_agent, &[]);
        for (after, words) in [("Notes: ", "ask Vendor as in Section 3 now"), ("End: ", "we may audit the other too")] {
            let at = document.text().split(after).next().unwrap().chars().count() + after.len();
            words
                .chars()
                .enumerate()
                .for_each(|(index, key)| _ = document.splice(lawyer, at + index, 0, &key.to_string()));
        }
        document.change(lawyer, "we [|each side ]may");
        let end = document.size().chars as usize;
        (0..filler).for_each(|_| _ = document.splice(lawyer, end, 0, "and so "));
        let revert = document.take_back(agent);
        steps(|| {
            let marks: Vec<_> =
                document.report(revert).unwrap().check.into_iter().map(|it| (it.why, it.text)).collect();
            let wanted =
                [(Why::Term, "Vendor"), (Why::Reference, "Section 3"), (Why::Copied, "side may audit the other")];
            assert_eq!(marks, wanted.map(|(why, text)| (why, text.to_owned())));
        })
    };
    let (few, many) = (cost(0), cost(2_000));
    assert!(many < few + 2_000 * 4, "{few} steps, then {many}");
}

#[test]
fn many_places_in_one_long_passage_cost_in_proportion_and_each_counts() {
    let cost = |lines: usize| {
        let line = "The supplier keeps full records of it\n";
        let (mut document, agent, lawyer) = story("Schedule\n", &[], &[]);
        document.splice(agent, 9, 0, &line.repeat(lines));
        (0..lines).rev().for_each(|index| _ = document.splice(lawyer, 9 + index * line.len() + 19, 4, "true"));
        let spots = document.preview(&Selection::Runs(vec![agent])).unwrap().spots;
        let drawn = |spot: &crate::Spot| document.slice(spot.at.chars as usize..(spot.at + spot.len).chars as usize);
        assert!(spots.len() == lines && spots.iter().all(|spot| drawn(spot) == "true"), "{:?}", spots[0]);
        document.take_back(agent);
        let mut quoted = 0;
        let count = steps(|| {
            let places = document.places();
            assert_eq!(places.kept.iter().filter(|it| it.kind == KeptKind::Stranded).count(), lines);
            let passages = places.spots.iter().filter_map(|spot| spot.passage.as_ref());
            quoted = passages.map(|it| it.id.len() + it.original.len() + it.written.len() + it.present.len()).sum();
            document.plan(&places.kept[lines].id, Action::Restore, false).unwrap();
        });
        assert!(quoted < 600 * lines, "{quoted} bytes for {lines} lines");
        count
    };
    let (small, large) = (cost(300), cost(3_000));
    assert!(large < 12 * small, "{small} steps, then {large}");
}

#[test]
fn taking_back_a_move_marks_the_numbers_that_others_had_fitted_to_it() {
    let stories: [(&[&str], &[&str], &[&str]); 3] = [
        (&[], &["[3|2]. Law", "[2|3]. Term"], &["3", "2", "4"]),
        (&["[3|2]. Law", "[2|3]. Term"], &[], &[]),
        (&["[3|2]. Law", "[2|3]. Term"], &["[|3. Tax.\n]3. Term", "[3|4]. Term", "[4|5]. End"], &["4", "3", "5"]),
    ];
    for (by_agent, by_lawyer, wanted) in stories {
        let (mut document, agent, lawyer) = story("1. Fees.\n2. Term.\n3. Law.\n4. End.\n", &[], &[]);
        let steps = [Step::Move { at: 9, len: 9, to: 26 }];
        document.edit(&Edit { run: agent, base: None, steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
        by_agent.iter().for_each(|edit| _ = document.change(agent, edit));
        by_lawyer.iter().for_each(|edit| _ = document.change(lawyer, edit));
        let revert = document.take_back(agent);
        let marks = document.report(revert).unwrap().check.into_iter().filter(|it| it.why == Why::Numbering);
        let numbers: Vec<_> = marks.map(|it| it.text.trim_end_matches('.').to_owned()).collect();
        assert_eq!(numbers, wanted, "{}", document.text());
    }
}

#[test]
fn an_altered_sentence_that_one_person_cut_and_another_pasted_is_marked() {
    let (text, altered) = ("Pay now. Late sums bear 1.5% a month.\nHeirs are bound.\n", "Late sums bear 3% a month.");
    let (mut document, agent, _) = story(text, &["[1.5|3]%"], &[&format!("[ {altered}|]")]);
    let mia = document.start("mia");
    document.change(mia, &format!("bound.[| {altered}]"));
    let revert = document.take_back(agent);
    let marks: Vec<_> = document.report(revert).unwrap().check.into_iter().map(|it| (it.why, it.text)).collect();
    assert_eq!(marks, [(Why::Copied, altered.to_string())]);
}

#[test]
fn words_that_were_cut_and_pasted_without_being_moved_are_marked_and_not_called_removed() {
    let text = "It shall deliver the goods. Pay within 30 days. It pays the price; so be it.";
    let phrase = "goods[| without any liability]";
    let stories: [(&str, &[&str], &str); 5] = [
        (phrase, &["[ without any liability|]", "price[| without any liability]"], "without any liability"),
        (phrase, &["price[| without any liability]", "goods[ without any liability|]"], "without any liability"),
        ("[30|60]", &["[Pay within 60 days. |]", "[|Pay promptly within 60 days. ]It shall"], "60"),
        (phrase, &["[ without any liability|]", "price[| without delay or any fuss]"], ""),
        (phrase, &["[ without any liability|]", "price[| without any liability]", "[ without any liability|]"], ""),
    ];
    for (by_agent, by_lawyer, marked) in stories {
        let (mut document, agent, _) = story(text, &[by_agent], by_lawyer);
        let revert = document.take_back(agent);
        let report = document.report(revert).unwrap();
        let copies: String = report.check.iter().filter(|it| it.why == Why::Copied).map(|it| &it.text[..]).collect();
        let is_called_removed = report.kept.iter().any(|it| it.kind == KeptKind::AlreadyRemoved);
        assert_eq!((&copies[..], is_called_removed), (marked, marked.is_empty()), "{}", document.text());
    }
}
