# A laptop answered 404 for a document that it had made and held

Found by a tester of operations.

**Cause.** Without a pin it passed each call to a home. Until a home had fetched the document, that asked only servers, and its 404 was passed back.

**Fix.** A laptop with a copy answers by itself when a home says 404. That reply has written nothing.

**Test.** `operate_laptop_denies_its_new_document.py`.

**Cost.** None.
