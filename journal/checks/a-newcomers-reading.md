# A newcomer's reading

A model that knew nothing of Retract read the README and every page of `docs/` in the README's order, before any code.
No lawyer or other person has read them for this check.

It ran the commands of `docs/start.md`, `retract demo --exit`, and the first examples of comments and versions, with a
build of f89a2b2c, free ports and a scratch folder. All did what the pages say. It did not try the install, `./test` or
the browser.

| What it could not follow | The mend |
| --- | --- |
| The README used revert, peer, MCP, partition, race and safe unexplained. | Each is explained or replaced. |
| A lawyer was sent to install Rust. No page for lawyers said how to sign in. | `start.md` and `editor.md` begin with the link. `operating.md` says how to make it. |
| After settling, `history` has two IDs. Which one undoes the revert? The dry run's choices came unannounced. | `start.md` names the line, the result and the choices. |
| The glossary lacked agent, reviewer, partition, heal, silent, linked, neighbour, seated and old disk. | Added. |
| "Restore" has four meanings, "level" two and `exact` two. A lawyer misreads "settlement". | The pages say so. The names are unchanged. |
| `reverts.md` opened with its rarest case, and gave seven rules before an example. | Examples come first, and that case is under moves. |
| "Lift" meant cancel. "Contested" came before its explanation. | Plain words, and the explanation first. |
| Word: which version is a reply's "base"? What are "silent edits"? | An example by weekdays, and "with tracking off". |
| "Found the cluster" read as the past of "find". Ports and certificates were not listed. | `operating.md` says both. |
| "The command fails to warn you of a typo" read as the opposite of its meaning. | It exits with an error. |
| Why do some writes need agreement? What is "(400)" in the limits? What is a `doubt`? | A sentence each. |
| Most known issues were in their finder's shorthand: "an ending that races the next key of its word's typist". | Rewritten as what you do and what you then see. The tests' column is unchanged. |

Still hard: rule 4 of `reverts.md`, the exceptions under "Retries" in `guarantees.md`, and `replication.md` from
"Holders" on. Each needs a worked example.

Two tests use `docs/reverts.md` as sample prose (`retract-bench/src/load/plan/mod.rs` and
`retract/tests/end_to_end/under_faults.rs`), so editing that page changes their input. They were not run for this check.
