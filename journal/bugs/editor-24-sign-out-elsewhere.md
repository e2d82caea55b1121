# editor-24: Sign out missed tabs at another peer's address

Open. It is fixed for peers on one host or under one domain, and not for bare IP addresses or unrelated domains.

Storage belongs to an origin, so the mark of a sign-out reached one address only. It is now also a cookie with a random name, set for the
host and each domain above it that the browser accepts. An open tab looks each second, and a closed one when it next loads.

Test: `editor-24` in web/tests/leaving.test.ts, across ports and across hosts.

Browsers give unrelated sites nothing in common: frames get partitioned storage, and the page cannot know at which of a thousand
addresses it is signed in. A record in the cluster would have to name the token, and so would sign out the user's other browsers and
drop the versions that they keep. Cost: any page under the same domain can set the cookie and so sign the user out, as can another cluster's editor there.

**Second try.** A sign-out missed every host at which someone had signed out before: that host's own older cookie came first, and only
the first was read. Any cookie that is new now counts. Test: "a host at which someone has signed out before". The cookie also destroyed
kept versions: see editor-27. The open part has the test "a tab at an unrelated address", marked as expected to fail.

**Third look.** Two unrelated addresses share nothing in the browser, and their requests are just those of two browsers of one user. So whatever the
cluster records also signs that user out on their other computers, where they would need their link again, and it misses a sign-out that is made offline.
Leading a window through the peers' addresses reaches only the names that the cluster knows, stops at a peer that is down, and needs the editor's
`Cross-Origin-Opener-Policy` to go. Neither was built. Peers under one domain do not have the fault.

**Fourth look: a window that visits each peer.** Not built. Peers send no referrer, so a peer cannot tell that visit from a link on any site, which could
then sign people out. A peer that fails after the probe strands the window on an error page, and the later peers are missed in silence. The top-level
window would also lose typing that only its memory holds. An alias, like the marked test's `localhost`, is in no list of members, so that test would still fail.
