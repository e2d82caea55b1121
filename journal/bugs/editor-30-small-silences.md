# editor-30: three small silences

An import's failures were kept in the home page, and went with it. They now go to a notice that stays. An import went on after Sign out
because its client did: a client now begins no call once its user has left. The file that is already on its way can still arrive.
The cluster page kept Safe until its next call gave up, and now drops it when that call is a second overdue.

Tests: `editor-30` in web/tests/leaving.test.ts and doubt.test.ts. No cost.
