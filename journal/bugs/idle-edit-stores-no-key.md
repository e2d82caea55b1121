# An edit that changed nothing stored no key

- **Found by** the tester who checked a record of clients' requests.
- **How it showed.** A task's only match was skipped. A lawyer then wrote the same words elsewhere, and the task's retry changed them.
- **Cause.** An edit that brings its own run wrote nothing if it had no steps, so nothing carried its key.
- **Fix.** It writes the attribute `edit/idle`, with its key and the version that it was placed in. The holders agree on that as on any plan, so of two tries that differ only one counts. It opens no run, but the document counts as active.
- **Test.** `across_retry_of_an_idle_edit_changes_later_words.py`.
- **Cost.** One small change and one round of agreement for such a call, and `cut_off` where any other keyed edit with a `label` gets that. It waits for format level 3, since f89a2b2c would take the change for a run.
- **What it broke.** The tester of the fix found that MCP then refused every equal call, since it looked up the receipt's empty run. A call without a key of its own now goes past such a receipt, at one round trip for each (`mcp_idle_call_blocks_its_repeats.py`). So only a caller's own key protects an idle call.
