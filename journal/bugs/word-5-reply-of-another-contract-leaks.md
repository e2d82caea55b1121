# word-5

**Found** by the tester of Word files. Another contract's reply replaced the text, and its price went out in the next redline. wordui-5 is the same in the browser.

**Cause.** The stamp was ignored once `base` was given.

**Fix.** An unknown stamp is refused, unless the document's first file bore it. A peer that has not heard of the export refuses its reply until it has.

**Test.** `tests/bugs/word_reply_of_another_contract_leaks.py`
