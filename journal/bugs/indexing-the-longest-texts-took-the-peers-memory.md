# Indexing the longest texts took the peer's memory

**Found by** CI's `service_sockets_hold_documents.py`. With 35 documents of 10 million characters the peer held 1,536 MiB, where f89a2b2c held 1,248 with 70.

**Cause.** The search index copied each text, spelt out its words and handed those to its writer. That memory counts against no budget.

**Fix.** A text of over 2 million characters is stored as one marker word, which every search asks for too. The matcher then reads the text itself.

**Tests.** That script, and `a_text_that_is_too_long_to_index_is_still_searched`.
