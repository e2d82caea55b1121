# Merging a row of resent keystrokes writes a storm of changes

Open. Found by the simulator: seed 3716000281, at 97cb35a9 with the simulator's change of 30542bde, ended in "p9 is in a storm of frames". 1 of 1,000 seeds.

**How it shows.** A live client had 70 unsaved keystrokes on a server that was cut off, and sent them again to others. When the servers met, they sent each other ever larger
rows of changes of that document. Every sample of the stack was in `merge_copies`.

**Cause.** Each keystroke has copies, and each builds on the one before. A server decides after every arrival, and a copy gains rank once the next keystroke's copy has come.
So the choices turn while the row arrives, and each turn has the later keystrokes written again. That account is from reading the code. What was measured is the growth: two replicas
that hear of one change at a time write 53 changes for 4 keystrokes, 266 for 8 and 811 for 12, and the text is then right. In large batches three replicas write 128 for 16.

**On real peers.** Three servers on a very busy machine, one cut off, and both sides take the same keyed edits of one run, each quoting the one before. With 70 they agreed 3.5 s after the heal.
With 300 they did not agree after 30 s, and a run at daf5e708 did not finish either. Release 099a588 agreed within a second.

**Age.** `retries/` was the same at daf5e708. Writing again came with d16d716f, after release 099a588.

**Wrong guess.** The slow links and the power cut, or a pull that repeats.

**Tried, and failed.** A copy's rank left out what its own run's later keyed edits had built on it, so that a row would be chosen as one. Heard one at a time, 16 keystrokes still took 1,355 changes.
Breaking ties by the name of the run's branch, and not of the change, made no difference either, alone or with that. With whole backlogs and either try, 32 keystrokes took 157 changes and 64 took 622. So the growth
does not come from turning choices alone, and the cause above is at best a part. Neither change was kept.

**Test.** `merging_resent_keystrokes_takes_changes_in_proportion_to_them` in `retract-text`. It uses no network and no clock.
