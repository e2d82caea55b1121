//! Stories that the engine still gets wrong. Each is expected to fail, and docs/known-issues.md has a row for it.

fn play(story: &str) {
    retract_traffic::trial(&story.parse().unwrap()).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
#[should_panic(expected = "! WordFormed")]
fn mending_ones_own_word_forms_none_in_a_race() {
    play(
        r#"text "Advance. Warrant.\n"
lee2 select "[Warrant|Register]"
split
lee2 backspace "Registe[r|r]"
revert lee2 "Register"
heal
"#,
    );
}

#[test]
#[should_panic(expected = "! WordFormed")]
fn a_ctrl_z_that_races_a_deletion_leaves_no_scrap() {
    play(
        r#"text "Invoice. Sole.\n"
lee2 paste "Invoice[|, $14,050 delay]"
kim1 select "[$14,050 delay|internal]"
kim1 backspace "int[ernal|ly]"
split
lee2 splice "[Invoice, intly. Sole.\n|]"
kim1 ctrl-z
heal
"#,
    );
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
#[should_panic(expected = "! NotExact")]
fn a_mend_that_races_two_reverts_changes_no_other_word() {
    play(
        r#"text "Letter network.\n"
bot1 send "[Letter network|Remit]"
bot1 send "Remit[| cargo]"
kim1 select "[cargo|fault cargo]"
agent3 send "[Remit fault cargo|Officer]"
split
kim1 backspace "Offi[cer|cer]"
revert agent3
revert bot1
heal
"#,
    );
}

#[test]
#[should_panic(expected = "! Unreported")]
fn a_word_that_is_stranded_in_a_passage_stays_reported_when_its_writer_types_on() {
    play(
        r#"text "Seller reside.\nVolume defend.\n"
bot1 quote "[|18.8% seat support ]reside"
kim1 select "sea[t|t 81.8%]"
revert bot1 "18.8%"
kim1 backspace "81.8%[| beyond]"
agent1 send "[defend|current]"
agent1 send "current[| address]"
revert agent1 "address"
"#,
    );
}

#[test]
#[should_panic(expected = "! WordFormed")]
fn two_reverts_that_race_form_no_word() {
    play(
        r#"text "Loan option benefit.\n"
try reviewers
kim1 splice "op[tion|ly]"
agent1 quote "[benefit|charge]"
lee1 select "[charge|place $706,050]"
lee1 backspace "oply[ |-]"
agent1 quote "[$706,050|604]"
revert kim1
revert agent1
"#,
    );
}
