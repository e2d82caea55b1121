# The bug scripts that other tests replaced

**The problem.** Each of some 700 scripts starts real peers. Many only sent requests to one peer, one after another, so they took seconds where a test in one process takes milliseconds.

**What was done.** 64 scripts are gone. eadbbd31 has them all.

- 21 had a Rust test or a story of the simulator that plays the same steps and asserts as much or more. Each pair was read side by side.
- 43 only sent one author's edits by quote or by clause, and perhaps a revert by clause. They are now 168 tries in `tests/requests.toml`, played on the service's own resolver and selection.
  Their requests and results were recorded while each script passed, and then read. A case holds the whole text and the number of warnings, where a script often looked for one phrase.

**What stays, and why.**

- A bug's own file was a poor guide. It often names one test for several scripts, and that test plays only one of them. Matching string literals found the real twins.
- Most scripts on a cluster have a story with other steps, such as an undo before the heal in place of after it, or also check a command, a real disk or a receipt.
- Some engine scripts have a twin that lacks one variant, or need a server's repair, a choice or an agent's token, which `tests/semantics` cannot say.
- The drafting cases could say more, but play each case a dozen times on a real cluster, which would have cost more than the scripts.

**No script is unable to fail.** A search of their syntax trees found none without a verdict that depends on the run. Seventeen run only when named: see `build`, `faults`, `speed` and `scalpel` in their README.

| Script | Test | In |
| --- | --- | --- |
| `check_merged_mark_vanishes` | `a_formed_word_stays_marked_when_a_forked_run_and_its_rival_edit_nearby` | `retract-text/src/tests/formed.rs` |
| `clause_added_to_a_cr_file_gets_other_line_ends` | "a new clause gets the file's line ends" | `tests/requests.toml` |
| `clause_cited_item_stays_unsaid` | "a citation of an item follows or is listed" | `tests/requests.toml` |
| `clause_numbers_with_a_zero_or_a_skipped_level_stay` | "numbers with a zero or a skipped level follow" | `tests/requests.toml` |
| `clause_renumbering_changes_a_cited_law` | "a cited law keeps its number" | `tests/requests.toml` |
| `clause_renumbering_changes_an_amount` | "an amount behind a citation stays" | `tests/requests.toml` |
| `clause_renumbering_changes_other_amounts` | "an amount that looks like a clause number stays" | `tests/requests.toml` |
| `clause_renumbering_takes_an_item_for_another_clauses` | "a letter behind a citation need not be that clause's item" | `tests/requests.toml` |
| `client_rewrite_keeps_one_line_clause` | "a clause of one line is rewritten whole" | `tests/requests.toml` |
| `clients_citations_follow_in_part` | "each number of a citation follows" | `tests/requests.toml` |
| `clients_new_clause_keeps_straight_quotes` | "a new clause gets the document's quotation marks" | `tests/requests.toml` |
| `core_redone_take_back_misses_a_retried_revert` | `the_redo_of_a_take_back_or_a_restore_cancels_every_copy_of_a_revert` | `retract-sim/src/stories/effects.rs` |
| `engine_copy_vanishes` | `a_copy_that_someone_relies_on_stays_when_its_original_is_deleted` | `retract-text/src/tests/pastes.rs` |
| `engine_erased_comma_becomes_space` | `erasing_the_separator_of_a_changed_number_leaves_no_space` | `retract-text/src/tests/splices.rs` |
| `engine_hop_undoes_correction` | `ending_a_line_before_hidden_text_keeps_a_racing_correction` | `retract-text/src/tests/splices.rs` |
| `engine_keep_ignored_after_ctrl_z` | `keep_holds_the_ctrl_z_of_a_paste_too` | `retract-text/src/tests/restoring.rs` |
| `engine_move_across_runs` | `equal_lines_in_two_runs_of_an_agent_are_no_move` | `retract-text/src/tests/pastes.rs` |
| `engine_paste_carries_others_words` | `what_others_write_where_a_cut_was_stays_there` | `retract-text/src/tests/pastes.rs` |
| `engine_paste_vanishes` | `a_paste_shows_although_the_surroundings_of_its_cut_are_deleted` | `retract-text/src/tests/pastes.rs` |
| `engine_resend_shows_twice_in_forked_run` | `backspaces_are_planned_alike_whichever_branch_of_a_run_came_first` | `retract-text/src/tests/splices.rs` |
| `engine_retyped_letter_deletes_sentence` | `a_letter_is_retyped_in_a_cut_sentence_that_a_choice_has_brought_back` | `retract-text/src/tests/splices.rs` |
| `engine_retyped_letter_kills_peer` | `a_letter_is_retyped_in_a_cut_sentence_that_a_choice_has_brought_back` | `retract-text/src/tests/splices.rs` |
| `engine_revert_beside_raced_edits_restores_an_old_amount` | `a_revert_beside_edits_that_raced_overrules_neither` | `retract-text/src/tests/repairs.rs` |
| `known_cut_of_corrected_line_doubles` | `a_line_that_one_of_two_cutters_had_corrected_shows_once` | `retract-text/src/tests/pastes.rs` |
| `known_double_cut` | `two_cuts_of_one_line_give_one_line_that_keeps_its_authors` | `retract-text/src/tests/pastes.rs` |
| `known_moved_phrase` | `words_that_were_cut_and_pasted_without_being_moved_are_marked_and_not_called_removed` | `retract-text/src/tests/review.rs` |
| `load_letter_adds_space` | `a_latin_letter_after_a_script_without_spaces_brings_no_space` | `retract-text/src/tests/splices.rs` |
| `report_quote_matches_inside_swiss_number` | "a quote matches no part of a number" | `tests/requests.toml` |
| `review_amended_clause_is_tied_to_its_mirror` | "an amended clause and its new mirror go back apart" | `tests/requests.toml` |
| `review_clause_loses_table_head` | "a table comes back with its head" | `tests/requests.toml` |
| `review_clause_moved_by_quote_keeps_its_change` | "a clause that was changed and moved by quote goes back whole" | `tests/requests.toml` |
| `review_clause_moved_past_a_heading_keeps_its_change` | "a clause that moved above its heading goes back with its section" | `tests/requests.toml` |
| `review_clause_moved_to_another_section_is_erased` | "a clause that moved to another section is not erased unasked" | `tests/requests.toml` |
| `review_clause_revert_asks_needlessly` | `no_revert_by_clause_asks_needlessly`, expected to fail | `retract-service/src/clause_passages/cases.rs` |
| `review_clause_revert_crosses_clauses` | "equal words in two clauses do not tie them" | `tests/requests.toml` |
| `review_clause_revert_takes_deleted_neighbour` | "a rewritten clause and the deleted one after it go back apart" | `tests/requests.toml` |
| `review_long_passage_names_no_words` | `each_spot_of_a_long_passage_names_the_words_that_its_actions_delete` | `retract-text/src/tests/restoring.rs` |
| `review_moved_clause_in_common_words_is_erased` | "a moved item that lost the words of all items is not erased" | `tests/requests.toml` |
| `review_moved_clause_keeps_its_new_subclause` | "a moved clause goes back without its new sub-clause" | `tests/requests.toml` |
| `review_moved_clause_leaves_new_lines` | "a moved clause goes back with its changed lines" | `tests/requests.toml` |
| `review_moved_clause_takes_others` | "a moved clause goes back without the changes of others" | `tests/requests.toml` |
| `review_moved_item_keeps_changed_word` | "an item that moved to another list goes back with its word" | `tests/requests.toml` |
| `review_moved_item_keeps_new_paragraph` | "a moved item goes back without its new paragraph" | `tests/requests.toml` |
| `review_moved_short_item_is_erased` | "a reordered short item is not erased or doubled unasked" | `tests/requests.toml` |
| `review_moved_subclause_blocks_others` | "a moved sub-clause does not hold up the revert of another clause" | `tests/requests.toml` |
| `review_original_leaves_parted_word` | `original_and_restore_write_again_a_word_that_has_a_whole_sentence_inside_it` | `retract-text/src/tests/restoring.rs` |
| `review_paragraph_left_by_a_move_stays` | "a new paragraph that its item has left behind goes too" | `tests/requests.toml` |
| `review_promoted_clause_takes_others` | "a line that became a clause goes back alone" | `tests/requests.toml` |
| `review_renumbered_and_rewritten_clause_stays_away` | "a moved, renumbered and rewritten clause gets its words back" | `tests/requests.toml` |
| `review_renumbered_subclauses_leave_their_clause` | "renumbered sub-clauses go back with their clause" | `tests/requests.toml` |
| `review_reordered_clause_goes_back_in_part` | "a clause that is out of order goes back whole" | `tests/requests.toml` |
| `review_rewritten_clause_is_taken_for_its_mirror` | "a rewritten clause is not taken for a new one with its old words" | `tests/requests.toml` |
| `review_rewritten_clause_out_of_order_is_doubled` | "a rewritten clause that is out of order is not doubled" | `tests/requests.toml` |
| `review_unchanged_clause_erases_its_neighbour` | "a clause that another has moved past does not erase it unasked" | `tests/requests.toml` |
| `reviewing_new_clause_changes_a_law_named_after_it` | "a law that is named after its number keeps it" | `tests/requests.toml` |
| `sweep_on_laptop_outlasts_its_undo` | `a_sweep_that_is_undone_on_a_server_stays_undone_when_its_offline_laptop_returns` | `retract-sim/src/stories/sweeps.rs` |
| `sweep_resume_leaves_authors_revert` | `a_resume_lifts_the_reverts_and_undos_that_the_author_made_across_a_cut` | `retract-sim/src/stories/sweeps.rs` |
| `user_clause_revert_takes_neighbour` | "a revert by clause leaves the clause beside it" | `tests/requests.toml` |
| `user_clause_rewrite_keeps_old_words` | "a body alone replaces all the old body and keeps the title" | `tests/requests.toml` |
| `user_last_item_takes_closing_words` | "a list's last item does not take the words that close the list" | `tests/requests.toml` |
| `user_loose_quote_breaks_markdown` | "a quote that matches past marks leaves them whole" | `tests/requests.toml` |
| `user_move_misplaces_text` | "a move takes only its clause, and goes between paragraphs" | `tests/requests.toml` |
| `user_new_text_gets_curly_quotes` | "code and addresses keep straight quotation marks" | `tests/requests.toml` |
| `user_short_sentence_kept_as_title` | "a short first sentence is not kept as a title" | `tests/requests.toml` |
