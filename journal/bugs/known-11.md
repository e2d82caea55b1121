# known-11: a race parted a minus from its number

- **Found by** the judge of drafting, and shown on real peers by the tester of known bugs.
- **Cause.** The soft space after a hidden word sorted after whatever was typed there, though that belongs to the word which shows.
- **Fix.** It sorts first (`rules/spaces.rs`).
- **Test.** `known_race_parts_a_sign_from_its_number.py`.
