# A deleted sentence stayed away once the line before it was deleted

- **Found by** the judge of drafting.
- **Showed:** an agent deletes a line's first sentence, a second run rewrites the next word, and a lawyer deletes the line above. The sentence did not return with the agent's revert.
- **Cause.** An original stays away if one edit removed its neighbours on both sides. Within a sentence the policy asked that one run took both. Around a whole sentence any two runs were enough.
- **Fix.** The same holds for both (`has_lost_its_sides`).
- **Test.** The story `B-fresh-deleting-the-line-before-keeps-a-sentence-away`.
- **Cost.** Nothing.
