# Comments left their words, their threads or the list (service-2, 13, clients-17, 18)

Fixed. The testers of the service and of the clients found them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A move of one of two sentences detached their thread, or spread it over other clauses | A thread knew only its two ends | If a later move holds just one end, the thread stays on the longer piece | `service_comment_loses_moved_words.py` |
| A list skipped threads after a move between two pages | The cursor followed its thread | It names the first page's version, whose order all pages keep | `service_comment_pages_skip_threads.py` |
| Their answers to two equal comments changed places | Those were matched in the order of writing | They are matched in the text's order | `word_their_answers_land_in_each_others_threads.py` |
| Their answer to a deleted comment showed nowhere | It was filed in the deleted thread | It becomes a thread | `word_their_answer_to_a_deleted_comment_vanishes.py` |

**Cost.** A later page steps a checkout to the first page's version. A cursor of e710879b gets 400.

**Left.** Two equal comments of one minute can still be confused if their clauses change places while the file is away.
