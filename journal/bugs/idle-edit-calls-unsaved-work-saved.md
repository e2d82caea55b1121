# An edit that changed nothing called unsaved work saved

- **Found by** the tester who checked a record of clients' requests against the promises.
- **How it showed.** An agent's edit with a `label` got 202 on a cut-off server. It asked for the same wording again, and got 200 and `saved: true`. That server then lost its disk, and the wording was gone.
- **Cause.** An edit that brings its own run writes nothing if it would change nothing, and its reply said `saved` without asking.
- **Fix.** It waits until the version that it names is saved, as an edit in an open run does.
- **Test.** `across_idle_edit_calls_unsaved_work_saved.py`.
- **Cost.** While others type in the document, such a call waits for their latest keys to be saved.
- **Still open.** Such a call stores no key, so a repeat with that key is made anew, and can change words that were written in between (`across_retry_of_an_idle_edit_changes_later_words.py`). The fix needs a keyed change that is no run. It was not tried.
