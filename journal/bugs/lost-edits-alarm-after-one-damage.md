# One damaged disk can raise an alarm of lost edits that never ends

Open in part. It breaks Y6.

**How it shows.** One machine's files are damaged under load, and the other homes are whole. It mends its copies, and has the same version and text as they do, but says `lost_changes` for a few documents.
`status` is never Safe again. No saved edit is missing. The black-box checker saw it in seed 3 at fa1e3b8, and in seed 7303 at c61bac5.

**Tried.** 49cbb37 fixed the case without load, which `promise_damage_is_mended.py` shows. Seed 1 then failed in the same way at fa90aed, after one damage: a snapshot's bits flipped, the roster removed, and the log cut short and flipped.

**Cause.** Not traced. The damage may have hit unsaved changes that only this machine had, and then the alarm is the documented one. There is no test of this case.
