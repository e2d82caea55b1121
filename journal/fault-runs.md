# What the fault runs found

[Fault testing](../docs/fault-testing.md) has the method and the present results.

## Two bugs

**An edit landed on the wrong characters, with no fault at all.** The first 40 s of the recorded workload, on `22d9831`,
ended with a cycle in the order of the marks. A reviewer had reverted a run while it was being written, its writer had read
that state, another reviewer had undone the revert, and the writer then sent two splices at that base. The run stood
reverted at the base, so the second splice did not see the first, and deleted someone else's character three places away.
All replicas agreed on the result. The simulator found the same within minutes. Such an edit is now refused.

**A refused revert took effect.** This was the only broken promise in the first 36 faults on real machines (`37c9ae4`). A
peer passed a revert on to a replica that was cut off, tried a second replica after a second, and returned that one's
`missing_changes` at 1.42 s. The first copy was delivered at the heal, and applied at 1.52 s. The simulator could not have
found it, since it has no HTTP. Fixed in `0a9cbcb`: after an attempt that got no answer, no refusal is passed on.

## One result that was never explained

In that same first run, the load generator found one replica of 2,824 with the wrong text, for over 5 s and about a minute
after the last fault. Its list of examples was already full of lost connections, so the document is unknown. Three minutes
later all replicas agreed. The generator could not then tell a replica that lags from one that is wrong. It can now, and
keeps examples of each kind. It has not happened again.

## Mistakes in the testing

- **The 200-fault run had only the recorder's load**, about 300 edits and 35 reverts or undos a second. The load generator
  that was meant to run beside it had seen an old stop file and never started.
- **That run mixed builds.** Peers that restarted picked up the newest binary, so it went from `13a7e3f` through `bc57167`
  to `84810a1`. The machine that was really replaced, in the last fault, got `7283cb0`, which the others would not talk to.
  It rightly refused to answer, so the recorder gave up during its final reads. They were taken again six minutes later by a
  script, from the replicas on the other nine machines. This also showed that a peer of another version logged no reason
  and redialled 50 times a second. It now says why.
- **Filling the disk often did nothing.** The log writes into space that it has already taken, so in the first run nine
  fills of 4 s each made only four peers' disks fail.
- The generator once reported a wrong report that was right: the agent's next run had already begun to overwrite the clause.
