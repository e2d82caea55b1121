# An empty first page while documents were being created

**Found by** simulator seed 5100300027. We took it for the judge's fault, since the page had a `next`. It was the product's: during any bulk import the home page could be empty.

**Cause.** A document that no current copy lists is asked about again, and the page ends before it. A new document's copies are not current for a moment, and it is at the very top. So each of the five rounds found another.

**Wrong guess.** That old documents fell behind in turn. From its second doubt on, a page now asks about all its documents, which bounds that. The seed still failed, and a story of lagging copies never needed it.

**Fix.** The last round leaves out what has come or risen since the one before, if that had no more silent servers. Later pages are ordered as of that earlier round, so they have any old document that had risen.

**Test.** `a_page_has_the_earlier_documents_while_new_ones_keep_coming`. The judge is unchanged.
