//! Stories that the engine still gets wrong. Each is expected to fail, and docs/known-issues.md has a row for it.

fn play(story: &str) {
    retract_traffic::trial(&retract_traffic::Product::boxed, &story.parse().unwrap())
        .unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
#[should_panic(expected = "! WordFormed")]
fn a_redo_leaves_no_word_in_halves_around_later_words() {
    play(
        r#"text "Offer. Dividend.\n"
bot1 send "[Dividend|Rebate]"
bot1 send "Rebate[| prior]"
bot1 send "prior[| enforce]"
bot1 send "enforce[| copyright]"
bot1 send "copyright[| statute]"
lee2 backspace "statut[e|x]"
lee2 ctrl-z
agent1 quote "statute[| preserve]"
lee2 redo
"#,
    );
}

#[test]
#[should_panic(expected = "! RaceMatters")]
fn a_suffix_that_was_parted_from_its_word_does_not_stay_alone() {
    play(
        r#"text "Insurance. Include.\n"
agent1 send "[Include|Vote]"
lee1 splice "Vote[|-based]"
agent1 send "Vote[| fiduciary]"
agent1 send "fiduciary[| actual]"
agent1 send "actual[| holiday]"
bot1 quote "[actual|disclaim]"
revert agent1
"#,
    );
}

#[test]
#[should_panic(expected = "! OriginalMissing")]
fn a_separate_cut_just_before_a_replacement_is_no_part_of_it() {
    play(
        r#"text "Apply. Undue 526.\n"
agent1 quote "526[| suffer revenue]"
kim1 backspace "[526 |]"
kim1 backspace "[|$918,050 ]revenue"
kim1 splice "[suffer $918,050 revenue|225]"
revert kim1 "526"
undo kim1 "526"
agent1 quote "[225|97.8%]"
undo kim1 "526"
"#,
    );
}

#[test]
#[should_panic(expected = "! WordStays")]
fn a_hold_does_not_grow_over_what_the_run_wrote_later() {
    play(
        r#"text "Reimburse, $33,700.\n"
agent1 send "[$33,700|secure]"
agent1 send "secure[| construe]"
lee1 splice "[|non-]secure"
agent1 send "construe[| third]"
lee1 backspace "[non-secure|327]"
revert agent1
"#,
    );
}

#[test]
#[should_panic(expected = "! Misplaced")]
fn a_word_that_is_typed_before_long_hidden_text_stays_outside_it() {
    play(
        r#"text "Invest render. Collateral pledge derive shall.\n"
agent1 quote "render.[| Project refer attempt local. Error receipt discretion closing furnish.]"
lee3 move backspace " Collateral pledge derive shall." "furnish.[|]"
revert agent1
agent2 send "[Collateral pledge derive shall|Forum]"
lee4 backspace "[|Trade ]Forum"
undo agent1
"#,
    );
}

#[test]
#[should_panic(expected = "! Misplaced")]
fn a_line_that_is_typed_while_the_one_before_it_moves_keeps_its_place() {
    play(
        r#"text "Excuse.\nDiscount. Impair.\nRepair.\n"
agent1 quote "[Discount. |]"
lee2 paste-all "[Impair|Conflict]"
split
lee2 backspace "[|Control trust.\n]Conflict"
bot1 move quote "Excuse.\n" "[|]Repair"
heal
agent2 send "[trust|basis]"
revert lee2
"#,
    );
}

#[test]
#[should_panic(expected = "! NotExact")]
fn an_undo_that_changes_no_word_takes_no_space_away() {
    play(
        r#"text "Precede. Belief amount change fiduciary.\n"
agent1 send "[fiduciary|upgrade]"
agent1 send "upgrade[| import]"
agent1 send "[change|trade]"
revert agent1 "import"
revert agent1
split
lee1 splice "[ Belief amount change fiduciary.|]"
kim1 splice "[amount change|specify change]"
heal
undo agent1 "import"
"#,
    );
}

#[test]
#[should_panic(expected = "! WordFormed")]
fn a_cut_that_races_a_move_is_set_apart_where_the_sentence_was() {
    play(
        r#"text "Remedy. Royalty.\nActual suit. Dividend.\n"
split
kim1 splice "[Royalty.\n|]"
agent1 send "[Royalty|Invalid]"
lee1 move splice " Invalid." "suit.[|]"
heal
revert agent1
"#,
    );
}

#[test]
#[should_panic(expected = "! TypedWordLost")]
fn a_word_that_a_race_joined_stays_whole_around_a_stranded_one() {
    play(
        r#"text "Deposit uptime.\n"
split
lee1 splice "Deposit[ |-]"
bot1 quote "[Deposit|Arise majority]"
kim1 backspace "[|37.8% ]majority"
heal
revert bot1
"#,
    );
}

#[test]
#[should_panic(expected = "! Unreported")]
fn words_that_a_race_keeps_away_from_a_ctrl_z_are_reported() {
    play(
        r#"text "Affiliate document trust internal.\n"
lee1 backspace "trust[|ing]"
lee1 select "internal.[| Receipt.]"
revert lee1 "Receipt"
kim2 backspace "[ trust internal|]"
agent3 send "[document|repair]"
split
lee3 select "[repair|payment]"
kim2 ctrl-z
agent4 send "[Affiliate payment|Resale]"
heal
"#,
    );
}

#[test]
#[should_panic(expected = "! TypedWordLost")]
fn an_undo_brings_back_words_beyond_a_changed_original() {
    play(
        r#"text "Recover. Trial between justify 756 merger.\n"
lee1 select "[between justify|content]"
kim1 select "[Trial content 756 |]"
lee1 select "[|applicable equity business ]merger"
kim1 splice "eq[uity|ly]"
revert lee1
kim2 splice "j[u|a]stify"
undo lee1
"#,
    );
}

#[test]
#[should_panic(expected = "! TypedWordLost")]
fn a_prefix_keeps_the_word_that_a_racing_ctrl_z_brought_back() {
    play(
        r#"text "Approve award.\n"
kim2 splice "[award|461]"
split
kim2 ctrl-z
agent1 quote "[461|maximum]"
kim2 select "[|un]award"
heal
"#,
    );
}

#[test]
#[should_panic(expected = "! NotHeld")]
fn a_redo_holds_back_the_replacement_of_a_changed_value() {
    play(
        r#"text "Patent.\n"
agent1 send "[Patent|Bear]"
agent2 send "[|provide ]Bear"
lee1 backspace "[provide|$942,950]"
lee1 ctrl-z
kim1 select "pro[vide|]"
lee1 redo
"#,
    );
}

#[test]
#[should_panic(expected = "! EditDiffers")]
fn retyping_a_word_after_a_race_keeps_the_space_after_it() {
    play(
        r#"text "Void undertake.\n"
agent1 send "undertake.\n[|Claim]"
agent1 send "Claim[| upon]"
agent1 send "upon[| general]"
agent1 send "general[| licence]"
agent1 send "licence[| force.]"
lee1 select "[|within restrict ]general"
bot1 send "[force|company]"
kim1 select "[restrict general licence|524 represent]"
lee1 select "[represent company|241]"
split
kim2 backspace "[ within 524 241|]"
lee1 backspace "[524 241|margin]"
heal
kim2 backspace "[upon|capital]"
"#,
    );
}

#[test]
#[should_panic(expected = "! TypingMatters")]
fn a_revert_in_mid_word_leaves_the_typing_before_the_original() {
    play(
        r#"text "Right margin.\n"
agent1 send "[Right margin|Pledge]"
lee2 select "[|feedback ]Pledge"
meanwhile 6 revert agent1
"#,
    );
}
