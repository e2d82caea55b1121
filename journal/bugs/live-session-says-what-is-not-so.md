# The Rust session hung, or called an edit refused that landed

Found by the tester of the live socket (live-2, 3, 8, 9).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an adjusted paste, an edit with its own base was called refused, and landed | All later edits were dropped | Only those that build on it are |
| `open` hung after `run_closed` | The refused edit stayed among the unsaved | It is dropped with those that build on it. Requests keep their own numbers, so there can be gaps. |
| A refusal after a move was not uncertain | Nothing noted that an edit had been sent before | That is noted. A refusal is told once all behind it is answered, and is uncertain if any of that was taken. |
| A session that only followed never left a hung peer | Each `next` counted the silence anew | It counts from the last byte |

A move also sent all unsaved edits in one frame, which could pass the limit. Each now has its own.

**Tests.** The four `live_session_` scripts, and `end_to_end/sessions.rs`.
