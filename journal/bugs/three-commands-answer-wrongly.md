# Three commands answered wrongly

**Found by** testers of the command line.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--since 9:30:00` meant nine and a half hours ago | A time of day needed two digits for its hour, and the rest was tried as a duration | One digit will do. What is no time of day, as `25:30:00`, is refused unless it ends in `ago`. | `each_form_names_the_right_moment` |
| `revoke ID` of a linked laptop revoked it, and exited with 1, saying that no peer had seen the token | Servers noted only the tokens of requests | They also note that of a laptop's link | `a_laptops_token_is_known_by_its_id_once_the_laptop_has_linked` |
| A `drain` that was repeated after its end exited with 1, as for a wrong name | Only members were looked up | For a name that has left, the call answers with no `peers`, and the command goes on to confirm it | `a_drain_ends_while_its_machine_is_sent_new_documents_and_sweeps` |

**Cost.** The repeated call gets 200 in place of 404.

**No bug.** A `#` with a no-break space after it starts no heading, in the outline and in the editor. CommonMark asks for a space or a tab there, so other programs show no heading either.
