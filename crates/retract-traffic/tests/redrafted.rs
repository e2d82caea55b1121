//! Reverts in text that has had many drafts, all of which were taken back.

use retract_text::{Choice, Choices, Edit, RunId, Selection, Splice, Step, Unit};
use retract_traffic::redrafted::{Desk, Redrafting, Trace};

const FIRST: &str = "This agreement runs for one year.\n\n";
const LAST: &str = "English law applies.\n";

/// Makes one edit, which is given as `before[old|new]after`.
fn splice(desk: &mut Desk, author: &str, edit: &str) -> RunId {
    let splice = find(desk, edit);
    desk.run(author, &[splice])
}

/// The same by backspaces and keys.
fn keys(desk: &mut Desk, author: &str, edit: &str) -> RunId {
    let Splice { at, delete, insert } = find(desk, edit);
    let erasures = (0..delete).rev().map(|n| Splice { at: at + n, delete: 1, insert: "" });
    let typing = (0..insert.len()).map(|n| Splice { at: at + n, delete: 0, insert: &insert[n..=n] });
    desk.run(author, &Vec::from_iter(erasures.chain(typing)))
}

fn find<'a>(desk: &Desk, edit: &'a str) -> Splice<'a> {
    let [before, old, insert, after] = Vec::from_iter(edit.split(['[', '|', ']']))[..] else { panic!("{edit}") };
    let at = desk.text().find(&[before, old, after].concat()).unwrap_or_else(|| panic!("{edit} in {:?}", desk.text()));
    Splice { at: at + before.len(), delete: old.len(), insert }
}

/// Cuts a paragraph and pastes it before the last.
fn move_down(desk: &mut Desk, paragraph: &str) {
    let (text, insert) = (desk.text(), &format!("{paragraph}\n\n"));
    let cut = Splice { at: text.find(insert).unwrap(), delete: insert.len(), insert: "" };
    desk.run("ann", &[cut, Splice { at: text.len() - insert.len() - LAST.len(), delete: 0, insert }]);
}

/// A text as it is new, and after 2, 20 and 200 drafts, which make some edits in turn.
fn redrafted(text: &str, edits: &[&str]) -> Vec<Desk> {
    let mut desk = Desk::new(text);
    let at_stages = (0..=200).filter_map(|count| {
        let stage = [0, 2, 20, 200].contains(&count).then(|| desk.clone());
        let run = splice(&mut desk, "agent-drafts", edits[count % edits.len()]);
        desk.revert(run);
        stage
    });
    at_stages.inspect(|desk| assert_eq!(desk.text(), text)).collect()
}

/// Both a revert of an agent's run and its own Ctrl-Z give a text.
#[track_caller]
fn assert_taken_back(mut desk: Desk, run: RunId, wanted: &str) {
    let mut own = desk.clone();
    own.ctrl_z("agent", run);
    desk.revert(run);
    assert_eq!([desk.text(), own.text()], [wanted; 2]);
}

#[test]
fn a_story_reads_the_same_after_drafts() {
    // Seed 35 is expected to fail: a sentence that was added to a moved paragraph is reported as stranded.
    for (drafts, stories, open) in [(2, 300, &[][..]), (20, 100, &[(Trace::Report, 35)]), (200, 6, &[])] {
        let mut traces =
            Redrafting { contracts: Vec::new(), stories, seed: 0, drafts: Vec::new() }.traces(drafts).unwrap();
        // Where a draft's own words return among later ones may depend on the other drafts there.
        traces.remove(&Trace::UndoDiffers);
        let seeds = traces.iter().flat_map(|(&trace, all)| all.iter().map(move |it| (trace, it.0)));
        assert_eq!(Vec::from_iter(seeds), open, "{}", String::from_iter(traces.values().flatten().map(|it| &it.1[..])));
    }
}

#[test]
fn a_paragraph_that_was_pasted_back_among_rewordings_is_not_doubled() {
    let clause = format!("{}\n\n", "The Supplier shall deliver it. ".repeat(30).trim());
    let text = [FIRST, &clause, LAST].concat();
    let mut desk = Desk::new(&text);
    for word in (0..8).map(|draft| [0, 4, 13, 19][draft % 4]) {
        let rewording = (0..30).rev().map(|n| Splice { at: FIRST.len() + 31 * n + word, delete: 0, insert: "also " });
        let run = desk.run("agent", &Vec::from_iter(rewording));
        desk.revert(run);
    }
    let run = splice(&mut desk, "agent", &format!("[{clause}|]"));
    splice(&mut desk, "ann", &format!("[|{clause}]English"));
    assert_taken_back(desk, run, &text);
}

#[test]
fn a_clause_returns_with_its_not() {
    let clause = "The Supplier is not liable for delay. The Customer bears that risk.\n\n";
    let text = [FIRST, clause, LAST].concat();
    let audit = "risk.[|\n\nThe Customer may audit the records of the Supplier on ten days' notice.]";
    for desk in redrafted(&text, &[audit, "[not|only in cases of gross negligence]"]) {
        for write in [splice, keys] {
            let mut desk = desk.clone();
            let run = splice(&mut desk, "agent", &format!("[{clause}|]"));
            write(&mut desk, "bob", "[English|Scots]");
            assert_taken_back(desk, run, &text.replace("English", "Scots"));
        }
    }
}

#[test]
fn a_break_that_was_taken_back_ends_no_paragraph() {
    let [one, two] = ["The Customer may terminate on notice.", "It must then pay all fees for the rest of the term."];
    let (next, new) = ("Neither party is liable for lost profits.\n\n", "Either side can walk away freely.");
    let text = format!("{FIRST}{one} {two}\n\n{next}{LAST}");
    for desk in redrafted(&text, &["notice.[ |\n\n]", "pay[ |\n\n]"]) {
        for (edit, left) in
            [(format!("[ {two}|]"), one), (format!("[{one} |]"), two), (format!("[{one} {two}|{new}]"), new)]
        {
            let mut desk = desk.clone();
            let (run, mut moved) = (splice(&mut desk, "agent", &edit), desk.clone());
            splice(&mut desk, "ann", &format!("[{left}\n\n|]"));
            assert_taken_back(desk, run, &[FIRST, next, LAST].concat());
            move_down(&mut moved, left);
            assert_taken_back(moved, run, &format!("{FIRST}{next}{one} {two}\n\n{LAST}"));
        }
    }
}

#[test]
fn a_moved_paragraph_returns_in_one_piece() {
    let (next, short) = ("Either party may terminate for material breach.\n\n", "Each party bears its own costs.");
    let draft = format!("[lost profits|{}]", "any loss of revenue, goodwill or anticipated savings, ".repeat(4));
    for count in [1, 100] {
        let original = vec!["The Supplier is not liable for lost profits or lost data."; count].join(" ");
        for mut desk in redrafted(&format!("{FIRST}{original}\n\n{next}{LAST}"), &[&draft]) {
            let run = splice(&mut desk, "agent", &format!("[{original}|{short}]"));
            move_down(&mut desk, short);
            assert_taken_back(desk, run, &format!("{FIRST}{next}{original}\n\n{LAST}"));
        }
    }
}

#[test]
fn a_join_that_was_taken_back_proves_none() {
    let [one, two] = ["The Customer may terminate on notice.", "The Supplier is not liable for delay. "];
    let text = format!("{FIRST}{one}\n\n{two}The Customer bears that risk.\n\n{LAST}");
    let mut desk = Desk::new(&text);
    for round in 1..=20 {
        let runs = [splice(&mut desk, "agent", "notice.[\n\n| ]"), splice(&mut desk, "cy", &format!("[{two}|]"))];
        runs.into_iter().rev().for_each(|run| _ = desk.revert(run));
        let mut desk = desk.clone();
        let run = splice(&mut desk, "ann", "notice.\n\n[|No refund is then due.\n\n]");
        splice(&mut desk, "bob", "notice.[\n\n| ]");
        desk.revert(run);
        assert_eq!(desk.text().replace(" \n", "\n"), text, "after {round} rounds");
    }
}

/// Makes an agent's edit and a lawyer's keys again and again. Taking back the first always gives one text.
#[track_caller]
fn assert_rounds(text: &str, [agents, lawyers]: [&str; 2], wanted: &str) {
    let mut desk = Desk::new(text);
    for round in 0..40 {
        let runs = [splice(&mut desk, "agent", agents), keys(&mut desk, "ann", lawyers)];
        for (run, wanted) in runs.into_iter().zip([wanted, text]) {
            desk.revert(run);
            assert_eq!(desk.text(), wanted, "after {round} rounds");
        }
    }
}

#[test]
fn a_word_that_was_typed_back_is_not_doubled() {
    let text = format!("{FIRST}The Supplier is not liable for any indirect loss.\n\n{LAST}");
    assert_rounds(&text, ["[not |]", "is [|not ]liable"], &text);
}

#[test]
fn a_clause_returns_before_the_retyped_first_word_of_the_next() {
    let clause = "The Customer shall pay within 30 days of the invoice date.\n\n";
    let text = [FIRST, clause, LAST].concat();
    assert_rounds(&text, [&format!("[{clause}|]"), "[English|Scots]"], &text.replace("English", "Scots"));
}

#[test]
fn a_figure_stays_away_with_its_erased_phrase() {
    let text = format!("{FIRST}The Customer shall pay within 30 days of the invoice.\n\n{LAST}");
    let wanted = format!("{FIRST}The Customer shall pay.\n\n{LAST}");
    assert_rounds(&text, ["[30|60]", "[ within 60 days of the invoice|]"], &wanted);
}

#[test]
fn a_figure_stays_away_however_often_it_was_retyped() {
    let (mut desk, mut last) = (Desk::new(&format!("{FIRST}The cap is 10000 pounds a year.\n\n{LAST}")), None);
    for figure in (10_037..).step_by(37).take(200) {
        let run = keys(&mut desk, &format!("lawyer{}", figure % 9), &format!("[{}|{figure}]", figure - 37));
        let mut reverted = desk.clone();
        last.replace(run).into_iter().for_each(|run| _ = reverted.revert(run));
        assert_eq!(reverted.text(), desk.text());
    }
}

#[test]
fn clauses_return_between_two_edits_in_other_paragraphs() {
    let clauses = "1. The Supplier shall indemnify the Customer.\n\n2. That indemnity is uncapped.\n\n";
    let item = "(b) indemnify the Customer against all claims;\n";
    for (above, deleted, below, edits) in [
        ("Schedule 5: Liability\n\n", clauses, "3. Neither party is liable.\n", ["[Liability|Risk]", "[3|7]."]),
        ("Liability\n\n", clauses, "3. Neither party is liable.\n", ["[Liability|Risk]", "[3|7]."]),
        ("It shall:\n(a) insure the premises;\n", item, "(c) repair the roof.\n", ["[premises|building]", "([c|d])"]),
    ] {
        let text = [above, deleted, below].concat();
        let (mut desk, mut wanted) = (Desk::new(&text), Desk::new(&text));
        let run = splice(&mut desk, "agent", &format!("[{deleted}|]"));
        for desk in [&mut desk, &mut wanted] {
            let splices = [edits[1], edits[0]].map(|edit| find(desk, edit));
            desk.run("ann", &splices);
        }
        assert_taken_back(desk, run, &wanted.text());
    }
}

/// Makes a splice on the version before the last run, and lets the server repair the race.
fn race(desk: &mut Desk, first: impl FnOnce(&mut Desk) -> RunId, edit: &str) -> RunId {
    let (base, steps) = (desk.document.version(), [Step::Typed(find(desk, edit))]);
    let (raced, by) = (first(desk), desk.signature("ann"));
    let run = desk.document.open_run(&by, None).unwrap().id.run;
    desk.document.edit(&Edit { run, base: Some(&base), steps: &steps, unit: Unit::Scalar, key: None }).unwrap();
    while desk.document.reconcile().is_some() {}
    raced
}

#[test]
fn words_that_race_the_deletion_of_a_much_reworded_paragraph_keep_its_line() {
    let mut desk = Desk::new(&format!("{FIRST}{}\n\n{LAST}", "The Supplier shall deliver it. ".repeat(200).trim()));
    let rewording = (0..200).rev().map(|n| Splice { at: FIRST.len() + 31 * n + 4, delete: 8, insert: "Vendor" });
    desk.run("agent", &Vec::from_iter(rewording));
    let all = Splice { at: FIRST.len(), delete: desk.text().len() - FIRST.len() - LAST.len(), insert: "" };
    race(&mut desk, |desk| desk.run("bob", &[all]), "year.\n\n[|Never ]");
    assert_eq!(desk.text(), format!("{FIRST}Never \n\n{LAST}"));
}

#[test]
fn original_gives_a_line_to_a_clause_whose_deletion_raced_the_run() {
    for ends in ["\n", "\n\n"] {
        let clause = format!("2. Courts. The courts of London decide.{ends}");
        let mut desk = Desk::new(&format!("1. Law. English law applies.{ends}{clause}3. Term. It ends in May.{ends}"));
        let run = race(&mut desk, |desk| splice(desk, "bob", "[London|Dublin]"), &format!("[{clause}|]"));
        let (choices, by) = (Choices { contested: Choice::Original, ..Choices::default() }, desk.signature("cy"));
        desk.document.revert_with(&Selection::Runs(vec![run]), &choices, &by, None).unwrap();
        assert!(desk.text().contains(&format!("{ends}3. Term")), "{:?}", desk.text());
    }
}

#[test]
fn the_undo_of_an_old_revert_spares_what_was_written_since() {
    let text = format!("{FIRST}The Customer shall pay within 30 days of the invoice date.\n\n{LAST}");
    for (draft, later, wanted) in [
        ("[30|60]", "[30|45]", "within 45 days"),
        ("[30|60]", "3[0|5] days", "within 35 days"),
        ("[30|60]", "30[| business]", "within 60 business days"),
        ("[30 days|two months]", "[30|45]", "within 45 days"),
        ("shall [|not ]pay", "shall [|not ]pay", "shall not pay"),
        ("[30|60]", "[ within 30 days|]", "pay of the invoice"),
    ] {
        for (drafts, write) in [0, 20].into_iter().flat_map(|it| [splice, keys].map(|write| (it, write))) {
            let mut desk = Desk::new(&text);
            let run = splice(&mut desk, "agent", draft);
            let revert = desk.revert(run);
            for _ in 0..drafts {
                let run = splice(&mut desk, "agent", "[English|Scots]");
                desk.revert(run);
            }
            let run = write(&mut desk, "ann", later);
            desk.undo(revert);
            assert!(desk.text().contains(wanted), "{later} after {drafts} drafts: {:?}", desk.text());
            desk.revert(run);
            let mut alone = Desk::new(&text);
            splice(&mut alone, "agent", draft);
            assert_eq!(desk.text(), alone.text());
        }
    }
}

/// The tests from here on are expected to fail, and docs/known-issues.md has a row for each.
#[test]
#[should_panic(expected = "Text")]
fn a_split_whose_second_half_was_moved_is_taken_back_alike_after_drafts() {
    let traces = Redrafting { contracts: Vec::new(), stories: 1, seed: 801, drafts: Vec::new() }.traces(2).unwrap();
    assert!(traces.is_empty(), "{traces:?}");
}

#[test]
#[should_panic(expected = "only the later figure")]
fn the_undo_of_an_old_revert_spares_a_figure_that_raced_it() {
    let mut desk = Desk::new(&format!("{FIRST}The Customer shall pay within 30 days.\n\n{LAST}"));
    let run = splice(&mut desk, "agent", "[30|60]");
    let revert = desk.revert(run);
    for _ in 0..8 {
        let run = splice(&mut desk, "agent", "[English|Scots]");
        desk.revert(run);
    }
    let undo = |desk: &mut Desk| {
        desk.undo(revert);
        revert
    };
    race(&mut desk, undo, "[30|45]");
    assert!(desk.text().contains("within 45 days"), "only the later figure should show: {:?}", desk.text());
}
