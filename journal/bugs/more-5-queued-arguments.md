# more-5: the TypeScript client read a call's arguments when its turn came

**Cause.** `Run.edit` kept the caller's list until the calls before it had ended.

**Fix.** It copies the edits when it is called. It is the only call that queues: the others write their body at once, Python's block, and Rust's own their arguments.

**Test.** "a queued call has the arguments that it was made with". It costs one copy.
