# Faults of the editor that were left from ab9a881

| Fault | Cause | Fix |
| --- | --- | --- |
| Printing gave one page | The page scrolls inside a frame of the window's height | A style sheet for print |
| The outline did not follow the page | Nothing scrolled it | It keeps the present clause in view |
| The focus was lost after a dialog from a menu | The dialog gave it back to the closed menu | A choice in a menu focuses the menu's button first |
| "Working" stayed on an agent that had gone | It meant only that the run was open | After a minute without an edit it reads "Still open" |
| The refusal for an open run named `include_unseen` | The peer's words were shown whole | That hint is left to the button |
| A sweep's titles broke inside words on a phone | The column could shrink to nothing | It has a least width |

Tests: web/tests/pages.test.ts, for the first four. No cost.

Tables, lists that continue, pinning, a list of sweeps and filters for runs are features, and were not built.
