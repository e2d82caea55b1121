# The retry of a copy wrote a second text into it, or gave a false receipt

- **Found by** a tester who checked a record of clients' requests.
- **How it showed.** A copy was retried on another server after its original had changed. The copy then held both texts. With no
  fault, the receipt had the original's present title and length.
- **Cause.** A retry that heard of the first try's document took that ID, and created it with its own text if it had yet to
  arrive.
- **Fix.** Such a retry only opens that document, and makes the receipt from it.
- **Test.** `across_retried_copy_holds_its_text_twice.py`, `a_retry_gets_its_first_receipt_after_an_edit_and_from_the_trash`.
- **Cost.** The retry waits for the first try's document, or gets 503. **Still open:** two tries on the two sides of a partition
  make two documents if the original differs there (`across_retried_copy_makes_two_documents.py`). Each side has to answer with
  its own text, and either receipt may be the one that the client keeps, so neither document can be dropped. Having the
  original's holders agree on a version would end that, but a cut-off office could then copy nothing. That was not built.
