# Three commands answered wrongly

**Found by** testers of the command line.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--since 9:30:00` meant nine and a half hours ago | A time of day needed two digits for its hour, and the rest was tried as a duration | One digit will do. What is no time of day, as `25:30:00`, is refused unless it ends in `ago`. | `each_form_names_the_right_moment` |
| `revoke ID` of a linked laptop revoked it, and exited with 1, saying that no peer had seen the token | Servers noted only the tokens of requests | They also note that of a laptop's link | `a_laptops_token_is_known_by_its_id_once_the_laptop_has_linked` |
| A `drain` that was repeated after its end exited with 1, as for a wrong name | Only members were looked up | For a name that has left, the call answers with no `peers`, and the command goes on to confirm it | `a_drain_ends_while_its_machine_is_sent_new_documents_and_sweeps` |

**Cost.** The repeated call gets 200 in place of 404.

**No bug.** A `#` with a no-break space after it starts no heading, in the outline and in the editor. CommonMark asks for a space or a tab there, so other programs show no heading either.

## Later: offsets in times

A tester of the clients found that `--since 9:30-05:00` and `2027-01-04 09:30[Europe/London]` were read as local times, since the library's parsers of
civil times accept an offset or a zone and ignore it. Both now count in every form, and one digit of an hour will do after a date too
(`an_offset_or_a_zone_counts_in_every_form`, `client_time_offset_is_dropped.py`). The commands say on standard error what they understood, and warn of a `--since` in the future.

`--until 15:16` leaves out a run that `runs` shows as begun at 15:16. That stays: reading it as the end of that minute, or a date as the end of that day, would have
existing scripts take back more than they did. The help and the manual now define it.
