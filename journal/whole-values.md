# One rule for where a match may begin and end

## The problem

The peer's quotes knew that `500` is not in `1,500,000`. The editor's **whole words** asked only whether a letter stood on each side, so Replace all made
`1,600,000`, `600.50` and `2.5.1`. It also changed links' addresses, which nobody sees. At the peer, a `<span>` hid a phrase from search, and an agent that sent
back a search's quote with its clause got `no_match` whenever the words around the match ran past that clause.

## Options for the editor

| Option | Verdict |
| --- | --- |
| Ask the peer | Find must work offline and on typing that is not sent yet. The outline can lag, and a replacement cannot. |
| Compile the rule to WebAssembly | The toolchain has no such target, and it would be a build step for 80 lines. |
| `Intl.Segmenter` | Knows `1,500` but not `non-exclusive` or `$2 million`, and differs between browsers. |
| **A twin, held equal by a table (chosen)** | `tests/bounds.txt` marks every place in some 350 lines, most of them drawn at random. A Rust test fails if it is stale, and a vitest if the twin disagrees. |

The twin had one rule that the peer lacked: `buyer_name` is one word. The peer took it, since that errs towards no match. How values are split for reverts did not change.

## At the peer

- **The quote that leaves its clause.** Clipping a search's context to the clause would have mended only that one source, and made the quote less telling. Instead a
  quote with no match inside its clause may match across the edge. Of 1,037 matches in 15 real contracts, 267 could not be edited by their own quote; now none of 1,031, and
  6 are ambiguous, as 5 were. The matches that went are in addresses.
- **Tags.** Eleven tags that only style words are hidden like a link's brackets, and are a pair like those, so a replacement across one leaves it whole. `<sup>` is not
  among them, since `10<sup>2</sup>` is not 102. Nor is `<del>`, nor a blank such as `<Name>`.
- **Addresses** can still be quoted, but only by a quote that has their signs. Falling back to hidden text when nothing else matches was the first idea. It would
  replace an address just when a colleague has removed the word that was meant.
- An excerpt now ends where a quote may, by the same code. That costs 4 µs a match: a search of 467 KB with 1,000 matches takes 19.7 ms against 15.3, and with 50 it takes 14.9 against 13.8.

Comments and the definitions of links are shown by the editor as text, so they are matched as text.
