# operate-6: an old laptop's share shut everyone out

**Showed.** A share that ab9a881 wrote offline, merged with a later removal, left nobody with access.

**Cause.** Only the winning value of `access` was read, as the starting point. A late one replaced the list that later changes built on.

**Fix.** `access/lists.rs` reads every write of it as a change from the one before, in the order in which ab9a881 let them win, so the
last list stands as it did. A change of 099a588 names its list by content, and comes after the last such list that it had seen.

**Tests.** `a_late_list_of_the_first_release_merges_like_any_change`,
`a_change_that_names_a_list_by_its_content_comes_after_the_last_such_list_that_it_saw`, and `operate_old_share_shuts_everyone_out.py`.

**Costs.** Such a document's `revision` changes once, and reading its access looks at each of its runs.

**Second try.** The script passed three times. No fresh input was tried.
