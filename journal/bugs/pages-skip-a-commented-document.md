# Pages of a search skipped a document that was edited between them

- **Found by** two testers, of walls and of a record of requests.
- **How it showed.** It took an earlier comment, or an edit from before the first page that arrived after it. Lists by activity
  did the same.
- **Cause.** After the edit, the rank as of the first page counted the comment's time, or the late edit's. So the document
  jumped to a page that had been read.
- **Fix.** A copy ranks by what it had at the first page, as for a plain list. The cursor names the servers that missed a page,
  whose ranks hide nothing.
- **Test.** `pages_skip_no_document_for_a_comment_or_for_an_edit_that_arrives_between_them`.
- **Cost.** None.
