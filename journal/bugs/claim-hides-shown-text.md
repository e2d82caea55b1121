# A claim hid text that showed, and the edit panicked

One of 1,500 random histories with forks ended in a panic. A claim on a replacement had hidden text that showed, and `judging.rs` then read a window at an offset past the end.

Such claims are now withdrawn at once. That history, of about 115 steps, panicked without this and plays to its end with it. Shrunk to about 40 edits, it is `an_insertion_hides_nothing_that_a_choice_has_brought_back`, where the claim hid 17 characters.

**Cause.** Traced in a second history, seed 246, where one key hid 73 characters. A reviewer's `original` had brought back a cut, with keeps that excuse each cover of it by name.
The cutter then typed in that text. Her claim inherited from one that yields to a paste, so `split_off_cuts` stated its covers again in new operations, which no keep excuses.

The guard keeps the text right, and leaves the cause. It withdraws the whole batch of claims, keeps included, so a later revert may find that place unclaimed. It sees only a text that gets shorter,
and only what the edit's base shows. Not tried: leaving slots that show out of the covers that are stated again, and a choice that races such an edit.
