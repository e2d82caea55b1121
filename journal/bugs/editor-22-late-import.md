# editor-22: a late import sent typing into the wrong document

The import and New document navigated when their answer came, wherever the user was by then. Each now does so only if its page or
dialog is still there, and no other dialog or field is in use. Otherwise a notice says that it is done.

Tests: the two `editor-22` in web/tests/leaving.test.ts. No cost.

**Second try.** An import ended after its user had opened a document, gone back and begun to rename. The page stayed, and no key went astray.
