# editor-4: redo lost typing that was undone before it was sent

`UndoStack.map` emptied the redo stack at any change from the peer, its own undos included, since unsent steps no longer fitted the screen.

Each such step now keeps the text that it applies to and the way from there to the screen, and is mapped at the redo. That way is narrowed
first. Mapping step by step would lose a correction inside text that was itself undone and redone.

Tests: the two `editor-4` in web/tests/undoing.test.ts. Cost: each change is composed once for each unsent step that awaits redo.
