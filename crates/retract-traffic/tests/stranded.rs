//! Others' words that a revert strands among the work of several runs.

fn play(story: &str) {
    retract_traffic::trial(&retract_traffic::Product::boxed, &story.parse().unwrap())
        .unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_restored_space_does_not_keep_a_stranded_word_out_of_the_report() {
    play(
        r#"text "Void.\n"
agent2 quote "[|Annual court.\n]Void"
bot1 quote "[|76.4% scope ]court"
lee2 paste "[scope|regulate]"
agent2 quote "[regulate |]"
revert lee2
revert agent2
"#,
    );
}

/// Open.
#[test]
#[should_panic(expected = "! Unreported")]
fn a_stranded_word_beside_a_kept_one_is_reported() {
    play(
        r#"text "Milestone within.\n"
agent1 quote "[within|property 799]"
lee1 backspace "[799|request furnish 857]"
bot1 quote "furnish[| implied detail expert]"
lee1 select "[detail|outage 62.5%]"
agent2 quote "[outage|force]"
revert lee1
"#,
    );
}

#[test]
fn a_redo_leaves_a_value_that_someone_changed_after_the_ctrl_z() {
    let story = r#"text "We provide it.\n"
lee1 backspace "[provide|sell]"
lee1 ctrl-z
kim1 select "pro[vide|]"
lee1 redo
"#;
    let told = retract_traffic::tell(&retract_traffic::Product::boxed, &story.parse().unwrap());
    assert!(told.ends_with("\"We pro sell it.\\n\"\n"), "{told}");
}

#[test]
fn the_settlement_keep_takes_no_half_of_a_row_of_backspaces() {
    play(
        r#"text "Prompt belief.\nSole revenue reduce.\n"
try settling
agent1 send "[Sole revenue reduce.|]"
agent1 send "belief.\n[|Sole]"
agent1 send "Sole[| payment]"
kim1 backspace "[|licence ]payment"
kim1 backspace "[Sole licence |]"
revert agent1
revert kim1
"#,
    );
}

#[test]
fn an_original_that_a_parting_key_frees_is_set_apart_from_the_next_word() {
    let story = r#"text "Address. Cover justify measure.\n"
lee1 backspace "[justify|redeem]"
kim2 splice "[redeem|estate]"
lee2 backspace "Cove[r estate |r ]"
meanwhile 1 revert kim2
"#;
    let told = retract_traffic::tell(&retract_traffic::Product::boxed, &story.parse().unwrap());
    assert!(told.ends_with("= \"Address. Cover redeem measure.\\n\"\n"), "{told}");
}
