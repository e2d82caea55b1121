# One server is down, two save an edit and go down, and one of those loses its disk. It and the stale one answer without the edit

- **Found by** the tester.
- **Cause.** A restarted peer did without one silent machine, since what is saved is on two. That takes the second machine's memory for granted. The stale holder counted the
  emptied one's "I have nothing" as that of a second machine, called itself caught up, and was then the emptied one's witness.
- **The same kind.** A disk that is put back, and a damaged copy.
- **Fix.** One silent machine is no longer passed over if the list has a lost tenure, if a seated holder answers with a partial copy or none, or if a holder's folder
  was put back and the silent one has not shown its copies since. Then it takes a witness, as for two silent machines, and the folder that was put back is none.
  A server's entry has a bit for that, which it sends ahead of any answer.
- **Not chosen.** Going by `marks.lost` alone needs no bit. But damage raises that too, so one bad sector would have closed every document after a power cut that the third machine did not survive.
- **Cost.** In those three cases the document gets 503 until the silent machine is back, given up or marked down. A holder that has run all along is a witness, so nothing changes then.
- **Tried and taken back: waiting also for a machine that is marked down.** That closes the hole for good, and the stories passed with it. But two of the simulator's quick seeds then never
  became Safe. No new home can be seated meanwhile, so a dead machine and a later lost disk, or a twin, stop all repair until an operator gives the machine up. `old_copies.rs` expects an answer there too.
  The fault stayed open then, and the last section ends it. The way on that we saw: let a holder that has run since before the silence vouch for itself, and let the judge accept the wait in the other cases.
- **What cannot be known.** A disk that is put back to a copy from the same life, or from one that the stale holder had not outlived, looks just like a power cut, after which two holders must be enough.
- **Tests:** `retract-sim/src/stories/forgetful.rs`, and `known_empty_and_stale_holders_answer.py`.

## Past the grace period

- **Fix.** A machine that is marked down is now waited for too, after an emptied or a put-back disk. `drain --accept-loss` ends the wait, and asked for that flag in just this case already.
- **What it took.** A new document seats its homes before they have it, and such a home looked like one that had lost its copy. With a dead machine that held seed 723 up for good. So past the grace period, a seated holder without a whole copy counts only if it has told of a loss.
- **Judges that changed.** The simulator's operator now gives up a dead machine for which a copy waits, and fails the seed if no other machine can have lost anything. Five of 900 seeds needed that.
  The first story of `old_copies.rs` expected one holder to answer beside an emptied and a dead one, which is this fault. It is now played with and without the loss.
- **Cost.** Such a document gets 503 until the operator acts. A holder that has run all along is still a witness.
- **Left as it was.** After damage, the holders go on once the third is marked down. They raise the alarm of lost edits, and every read says `lost_changes`.
