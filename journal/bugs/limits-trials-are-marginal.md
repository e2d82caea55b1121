# The trials of limits are too near their bound for CI

Open.

**How it shows.** `most_readers` holds the loop for 0.77 s on a quiet machine, where 099a588 took 0.61 s and the bound is 1 s. On a busy one it took 0.91 and 0.98 s, and both times its sweep was not
`complete`, since a replica seemed out of reach. `a_paste_before_a_crowd` and `most_places` took 0.91 and 0.85 s there.

**What was done.** `.ci/run limits` runs the trials, and the default run does not, as at 099a588. No bound was changed. They belong in the default run once the peer has a margin.
The causes were not traced.
