# A late copy of a keyed revert overruled later decisions

**How it showed.** A keyed revert was stranded on a peer that was cut off, and sent again to another, where someone settled a place with `restore`. When the first copy arrived, the text went back.
A stranded `keep` likewise came back after someone had chosen otherwise.

**Cause.** The late copy is concurrent with all that followed the other, so its `exact` or `keep` won a race that it had not run. And a later decision releases only the choices that it has seen.

**Fix.** Both are in `checkout/links.rs`. A revert outvotes no `original` that saw a copy of it. A choice is out of effect while a decision that stands releases the like choice of another copy.
That goes by levels alone, so no standing can depend on itself. Both hold only for choices written under rules 3, so stored documents read as they did.

The first try gave two replicas different texts: a change's key was indexed after its operations had been applied. A reviewer's is now indexed before.

**Tests.** The two of `restoring` with `late_copy` in their names, and `promise_settlement_loses_to_stranded_copy.py`.

**Cost.** A key look-up for each choice. Where a request has copies, its choices times those of the other copies.
