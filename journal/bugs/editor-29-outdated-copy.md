# editor-29: an outdated copy was shown and exported as current

The page ignored `in_touch`. A saved edit is on two machines, so a copy can lack one only if two machines are out of touch. Then the label
says "May be out of date", a banner and each export name the machines, and the tab moves to a ready replica if there is one.

Tests: the two `editor-29` in web/tests/doubt.test.ts. Cost: a visible document asks for its replicas every 3 s, since a pong does not carry them.
