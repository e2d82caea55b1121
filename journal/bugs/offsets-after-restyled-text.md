# After a whole text, a run's next offsets changed other characters

**Found by** a tester of the clients.

**How it showed.** A lone agent sent a whole text with `\n` to a document with Windows line ends, and then a splice that indexed what it had sent.
"$1,000" became "2,5000".

**Cause.** New words take the document's spaces and line ends, so the stored text had another length, and the reply did not say so.

**Fix.** The reply says `restyled` if a whole text, a clause or a quote does not stand at the offsets at which it was spelt out. The three clients'
runs then refuse offsets without a `base`, and the peer refuses them later in the same request. A repeat places its edits again to find that out.

**Not `adjusted`,** though that would have needed no new field: it also refuses whole texts, which are still right, and tells the agent that others have edited.

**Cost.** One more field in the reply, and one more pass over the text for each quote or whole text.

**Tests.** `user_offsets_after_restyled_text.py`, `words_that_take_the_documents_style_say_so_if_offsets_would_miss`, and one in TypeScript's `client.test.ts`.
