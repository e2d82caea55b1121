use retract_traffic::FaultKind::{self, *};
use retract_traffic::trace::Trace;
use retract_traffic::{
    Counts, Ingredient, NewEngine, Pen, Product, Tally, Vocabulary, failures, renamings, tell, trial, try_seed,
};

const ENGINE: NewEngine = &Product::boxed;

/// Stories that the engine is known to get wrong, and `count --seed N --stories 1 --cases 1` prints one. A seed that
/// passes must be taken out, and none may be added for a change to the engine.
type Open = [(FaultKind, &'static [u64])];

const OPEN_IN_TYPING: &Open = &[(TypingMatters, &[72])];
const OPEN_IN_TURN: &Open = &[];
const OPEN_IN_ALL: &Open = &[];

fn no_new_fault_with(ingredients: &[Ingredient], stories: u64, open: &Open) -> Counts {
    let vocabulary = Vocabulary::built_in();
    let tally = Tally::of(ENGINE, &vocabulary, ingredients, 0..stories);
    let is_open = |kind, seed| open.iter().any(|(known, seeds)| known == kind && seeds.contains(seed));
    let mut faults = tally.faults.iter().flat_map(|(kind, seeds)| seeds.iter().map(move |seed| (kind, seed)));
    if let Some((&kind, &seed)) = faults.find(|&(kind, seed)| !is_open(kind, seed)) {
        let failure = try_seed(ENGINE, &vocabulary, ingredients, seed).1.into_iter().find(|it| it.fault.kind == kind);
        panic!("{tally}\n{}", failure.unwrap().shrunk(ENGINE));
    }
    for (kind, seeds) in open {
        assert_eq!(tally.faults.get(kind).map_or(&[][..], Vec::as_slice), *seeds, "an open seed passes");
    }
    assert!(tally.counts.tangled > 2 * tally.stories, "the stories are not tangled:\n{tally}");
    tally.counts
}

#[test]
fn stacked_reverts_of_typing_keep_the_rules_but_for_the_open_faults() {
    no_new_fault_with(&[], 150, OPEN_IN_TYPING);
}

#[test]
fn so_do_reverts_among_pastes_moves_and_races() {
    no_new_fault_with(&Ingredient::IN_TURN, 150, OPEN_IN_TURN);
}

#[test]
fn so_do_reverts_among_live_work_with_choices_settling_and_two_reviewers() {
    let Counts { together, interrupted, beside, duties, .. } = no_new_fault_with(Ingredient::all(), 40, OPEN_IN_ALL);
    let asked = [together, interrupted, beside, duties.overwritten, duties.surroundings, duties.rivals];
    assert!(!asked.contains(&0), "something was never tried: {asked:?}");
}

#[test]
fn stories_that_once_lost_a_word_or_were_undone_inexactly_have_no_fault() {
    let (vocabulary, all) = (Vocabulary::built_in(), Ingredient::all());
    for (ingredients, seeds) in [(all, [126, 84_001_190]), (&[], [84_000_990, 84_000_245])] {
        let tally = Tally::of(ENGINE, &vocabulary, ingredients, seeds.into_iter());
        assert!(tally.faults.is_empty(), "{tally}");
    }
}

#[test]
fn what_is_tried_beside_a_story_leaves_it_as_it_is() {
    let vocabulary = Vocabulary::built_in();
    let beside = [Ingredient::Choices, Ingredient::Settling, Ingredient::Reviewers];
    let [plain, tried] = [&[][..], &beside].map(|more| {
        let tally = Tally::of(ENGINE, &vocabulary, &[&[Ingredient::Partial], more].concat(), 0..6);
        (tally.counts.edits, tally.counts.reverts, tally.counts.undos, tally.counts.exceptions)
    });
    assert_eq!(plain, tried);
}

/// One that is marked `# open:` ends in its text, and yet has a fault of that kind, such as a doubled space.
#[test]
fn the_stories_that_once_failed_keep_the_rules_and_end_in_their_text() {
    for told in include_str!("stories.txt").split("\n\n") {
        let story = told.parse().unwrap();
        // A story with a race was told with its ties falling one way.
        let as_told = renamings(ENGINE).find(|it| tell(it, &story).lines().last() == told.lines().last());
        let engine = as_told.unwrap_or_else(|| panic!("{told}\nis now\n{}", tell(ENGINE, &story)));
        let has_race = told.lines().any(|line| line.starts_with("split") || line.starts_with("meanwhile"));
        let open = told.lines().find_map(|line| line.strip_prefix("# open: "));
        let with_any_ties = has_race.then(|| failures(ENGINE, &story).into_iter().next());
        for found in [trial(&engine, &story).err()].into_iter().chain(with_any_ties) {
            let kind = found.as_ref().map(|failure| format!("{:?}", failure.fault.kind));
            assert_eq!(kind.as_deref(), open, "{}", found.map_or(told.to_owned(), |failure| failure.to_string()));
        }
    }
}

#[test]
fn a_story_is_read_back_as_it_is_told() {
    let told = r#"text "Pay within 30 days.\nTax is extra.\n"
agent1 quote "[30|60]"
   = "Pay within 60 days.\nTax is extra.\n"
split
kim1 backspace slip "[extra|included]"
   = "Pay within 60 days.\nTax is included.\n"
kim1 ctrl-z
   = "Pay within 60 days.\nTax is extra.\n"
revert agent1 "60"
   = "Pay within 30 days.\nTax is extra.\n"
heal
   = "Pay within 30 days.\nTax is extra.\n"
lee1 select slip-space "[|net ]days"
meanwhile aab kim1 backspace "[|Please ]Pay"
   = "Please Pay within 30 net days.\nTax is extra.\n"
revert kim1 edit "Please"
   (gives no text)
lee1 select "[absent|]"
   (gives no text)
undo agent1 "60"
   = "Please Pay within 60 net days.\nTax is extra.\n"
"#;
    let story = told.parse().unwrap();
    assert_eq!(tell(ENGINE, &story), told);
    assert_eq!(trial(ENGINE, &story).unwrap().reverts, 1);
}

#[test]
fn a_pen_writes_within_any_text() {
    let (vocabulary, mut rng) = (Vocabulary::built_in(), fastrand::Rng::with_seed(1));
    for start in ["", "\n", "…", "-", "Ünï 📜 $5. 日本語。\r\nIt is so. Fees apply. Tax is extra."] {
        let (mut pen, mut text, mut moves) = (Pen::new(&vocabulary), start.to_owned(), 0);
        for turn in 0..600 {
            let splices = match turn % 6 {
                0 => vec![pen.paste(&text, &mut rng)],
                1 => Pen::move_text(&text, &mut rng),
                _ => pen.type_words(&text, &mut rng),
            };
            let mut chars: Vec<char> = text.chars().collect();
            for splice in &splices {
                chars.splice(splice.at..splice.at + splice.delete, splice.insert.chars());
            }
            if turn % 6 == 1 {
                assert_eq!(chars.len(), text.chars().count());
                moves += splices.len() / 2;
            }
            text = chars.into_iter().collect();
        }
        assert!(moves > 50 && text.len() > 500, "{moves} moves in {text:?}");
    }
}

#[test]
fn a_recording_of_two_writers_at_once_replays() {
    let recording = r#"{"endContent": "Buyer shall pay 60 days late", "txns": [
        {"agent": 0, "parents": [], "patches": [[0, 0, "Buyer pay 30 days"]]},
        {"agent": 0, "parents": [0], "patches": [[6, 0, "shall "]]},
        {"agent": 1, "parents": [0], "patches": [[10, 1, ""], [10, 0, "6"]]},
        {"agent": 0, "parents": [1, 2], "patches": [[23, 0, " late"]]}]}"#;
    let mut trace: Trace = serde_json::from_str(recording).unwrap();
    assert_eq!(trace.replay().unwrap(), 5);
    trace.end_content.push('.');
    assert!(trace.replay().is_err());
}
