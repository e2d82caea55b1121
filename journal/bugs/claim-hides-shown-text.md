# A claim hid text that showed, and the edit panicked

One of 1,500 random histories with forks ended in a panic. A claim on a replacement had hidden text that showed, and `judging.rs` then read a window at an offset past the end.

Such claims are now withdrawn at once. That history, of about 115 steps, panicked without this and plays to its end with it. It did not shrink, and the repository has no test of it.
Why the claim covered shown text was not traced. One guess: `split_off_cuts` states covers again as a new operation, which a keep that excused the old one does not excuse.
