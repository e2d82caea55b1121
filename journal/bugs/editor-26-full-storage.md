# editor-26: with storage full, closing a document lost its typing

Closing a document stored its outbox and forgot it, whether or not the browser had taken it. That happened at a sign-out, at the end
of a token, and also on going to the home page while offline.

A shelf that could not be stored now stays in the tab's memory, with its lock and without the document's text. It is sent like any other,
and until then a notice on every page offers it as a download, and closing the tab asks first.

Test: the three `editor-26` in web/tests/leaving.test.ts. No cost.
