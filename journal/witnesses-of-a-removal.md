# Whose word lets a starting server admit people

Rows 34 and 35 of the known issues each let a removed user in on a server that had just started. [Their review](rows-that-are-no-fault.md) refused to call them no fault. The judge of removals is unchanged.

## A failed disk as a witness (35)

The review guessed that another guest had counted as a witness, and that the list of holders might have cured it. Both guesses were wrong. The story that it asked for still failed, with one guest alone.
The witness was the home with the full disk: it had caught up once, so it called its copy current, although it had taken nothing since. Now a copy is current only while it gets news, so neither on a failed disk nor on a guest.

The cost: with two homes off and the third's disk failed, a server that starts answers 503 without `stale=true`. Test: `a_guest_that_starts_takes_neither_another_guest_nor_a_failed_disk_for_a_witness`.

## A twin as the original (34)

A heartbeat now has three bytes for its sender's address. If that is not where the roster had the server before, its link carries only the roster until a dial to the old address has failed (`addresses.rs`).
That covers revocations and confirmations too.

| Option | Verdict |
| --- | --- |
| Distrust only a link that replaces another life's | Misses a twin that links first |
| Close the link | The twin would never hear of the original through a third peer |
| Read the address from the entry that opens a link | That frame can be lost, and is not repeated |
| Four bytes as a varint | A test of the bytes on a long link failed by 16 bytes in 18,750 |

A server that has really moved is heard one failed dial later: at once if the old address refuses, and after a second if it is silent. If the old address leads to the same process, that settles it too.

That left a server whose stored roster already had the twin's address, and so no address at which to ask the original.

| Option | Verdict |
| --- | --- |
| Store the old addresses that this peer has seen | Misses a peer that joins or gets a new disk while the twin has the entry |
| **The entry itself names its former addresses** | Built. The twin knows them from its folder. |

Our first try took only the folder's address. The seeded story failed at once: the copy was older than a real move of the original, and the twin's entry won without ever being outbid. Now a process adds the address of any earlier life that it hears of.
The rule is also even now: while two addresses answer, neither is believed.

The cost: for a day after a move, a starting neighbour hears that server one failed dial later, which is a second if the old address is silent.
