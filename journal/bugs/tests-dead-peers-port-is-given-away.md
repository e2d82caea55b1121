# Two tests that failed once in CI

Neither failure came again, in 16 and 11 runs by themselves, so both causes are inferred from the log and the code.

**A dead peer's port.** `restore.test.ts` kills a cluster and expects `ClusterBehind`. It got the plain refusal, in its usual time.
That takes a final answer other than `missing_changes` to the client's second question, and the only one that fits is a 401 from another test's peer on a dead peer's port.
The TypeScript and Python clusters let the system pick their ports. They now claim blocks below those that it hands out, as the editor's tests and those in Rust do.

**A server that had not heard.** `access.test.ts` shuts Ana out and expects her laptop's paste to be refused. The page showed the warning that stands in place of "saved".
A restriction is saved on two of three servers, and the third may still take her paste. The test now waits until all three have it. Its assertions are the same.
