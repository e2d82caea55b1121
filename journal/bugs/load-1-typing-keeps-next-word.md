# load-1: a revert that landed in mid-word left the agent's next word

Letters typed against a word make a changed value, which is claimed. The space that parts them releases the claim, unless the page relies on it, as it does once the revert has come.

The key must change the text by its splice alone, so it only notes those claims, with the new effect `Outgrown`. Its peer then releases them in a change of its own, which every client gets as
any other's edit. That holds for a blank typed before the word, and for erasing the last letter that was typed against it. A number or an ending that someone is correcting stays held,
or it would be swapped under their caret. Holding nothing for letters before a word would let a revert break `unpaid`.

Test: `a_word_that_was_typed_against_as_its_revert_came_goes_once_it_stands_alone` in `tests/splices.rs`.
Cost: effect 30, which shows nothing, and a look at the newest change after each write. If the peer dies between the two changes, the word stays and is reported, as before.

**Second try.** On the live socket, with keys sent one by one or pipelined, the second change reached the typist and a watcher on another peer, and both mirrors matched the text.
But a word that ended in a comma kept the agent's word for good: `at most, 12% Rent`. The comma parted the two, and only a blank noted the claim. Now any sign after a letter does,
unless it ties the two into one value. The test has two more cases.
