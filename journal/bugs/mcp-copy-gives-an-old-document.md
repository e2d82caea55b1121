# An agent's second copy of a template was the first, with no sign of that

- **Found by** a tester of sign-in and walls.
- **How it showed.** `create_document` with the same template and title gave an earlier client's filled-in contract as if it
  were new.
- **Cause.** Equal arguments count as one call, and a create's receipt did not say when it was a repeat.
- **Fix.** It has `repeated`, and the tool adds a note that says how to get a fresh document. Making a new one after some
  minutes was rejected: the nth copy would have to try n keys.
- **Test.** `test_an_agent_makes_a_document_once_from_text_or_a_template`.
- **Cost.** One more field in the reply.
