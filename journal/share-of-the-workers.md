# A sure share of the core for every job

## The question

Making the documents of `compare/main-job` ended at a request that timed out after 20 s, in 3 of 3 runs on one machine and never on another.
Which request waits, and for what? The answer needs ten cores that nothing else uses, so it is asked on one idle machine of 32.
