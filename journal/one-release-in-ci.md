# CI builds one earlier release

**Problem.** CI took 26 minutes. It built ab9a881, ff5ea87e and e710879b for 30 scripts, and tested no upgrade from 492499d6, the release that clusters run.

| The script was about | Count | Now |
| --- | --- | --- |
| A cluster of two releases | 17 | Runs against 492499d6. Two that showed open bugs of e710879b pass. |
| What an old release had stored | 11 | `tests/released/cases.py` played the first half once on that release. `released/cases.rs` plays the second on its folders, 17 to 94 KB each. |
| A peer of e710879b in a rebuild, and an agent's unsaved create of ff5ea87e | 2 | Deleted |

A language of steps in TOML was considered for the stored cases. It needs an interpreter in Python for the old half and one in Rust for the new, and four of the eleven start peers in stages. Plain functions were shorter.

The quick and the long scripts were two queues, and each ended with idle places while its slowest ran. They are now one, the long first.

**Deleted with the builds.** Styles that kept their names while a server ran e710879b, that release's votes by pairs, and recognising a resent edit or Ctrl-Z in a run of ab9a881. Their places in messages and stored votes stay.
A request that ab9a881 had stored, and that is sent again after the upgrade, now gets `run_closed`. Its words are there once, so its sender must read before writing them again.

**A false alarm.** `keys_in_a_cluster_of_two_releases.py` once never reached Safe beside 492499d6. Its new founder began at level 2, and the old peers' logs say "this peer does not list format level 2".
The scripts' helper holds the founder at level 1 only if the script's `# needs:` line names the earlier release.
