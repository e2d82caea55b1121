# The trash refused the retry of a saved edit

- **Found by** a tester who checked a record of clients' requests.
- **How it showed.** A keyed edit was saved, and the document was trashed. The retry got a sure 409 `trashed`. So did the retry
  of a copy whose original was trashed.
- **Cause.** The trash was checked before the key.
- **Fix.** A request whose key the document has needs only the right to take back, since it cannot write. A copy looks for the
  document of its key before it is refused. A `resent` write without a key is refused as `uncertain`.
- **Test.** `a_retry_gets_its_first_receipt_after_an_edit_and_from_the_trash`.
- **Cost.** A keyed copy of a trashed document asks the servers before it is refused.
