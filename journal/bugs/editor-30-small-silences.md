# editor-30: three small silences

An import's failures were kept in the home page, and went with it. They now go to a notice that stays. An import went on after Sign out
because its client did: a client's calls now end when its user leaves, through a new `signal` option of the TypeScript transport.
The cluster page kept Safe until its next call gave up, and now drops it when that call is a second overdue.

Tests: `editor-30` in web/tests/leaving.test.ts and doubt.test.ts. No cost.
