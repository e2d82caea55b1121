# Undoing a late grant also undoes an honest one to the same member

- **Found by** a tester, on three real servers.
- **Showed:** an ousted owner added a member at a cut-off office, and another owner added him too. After the heal he was out, as was someone whom he had added, and his edit was marked.
- **Cause:** the undoing puts back "no role", which stands beside the honest grant, and the stricter counts.
- **Fix:** none yet. The honest grant can arrive after the undoing, and all servers must write the same bytes, so the undoing cannot look at it. It would have to withdraw the late entry and let what that replaced stand again. Simply letting any other entry outrank it would lose a removal that had raced a grant.
- **Test:** `a_grant_stands_although_an_ousted_owner_made_it_too`, expected to fail
