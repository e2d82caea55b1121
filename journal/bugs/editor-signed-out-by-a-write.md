# A tab that could not store its account was signed out by another tab's write

The test "with all storage blocked" in web/tests/outbox.test.ts showed the sign-in page in 2 of 70 runs. At every `storage` event a tab
looked for its account in sessionStorage, and took its absence for a sign-out, also if the browser had refused to store it.

It now leaves only if its account was removed or is void. The test now makes the other tab write, and so fails each time without the fix. No cost.
