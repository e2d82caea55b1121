# A laptop with a new disk and a new credential stayed listed twice

**Who found it.** The author of another fix, when `a_laptop_keeps_its_pins_through_new_credentials_and_a_new_disk` timed out on a busy machine. Release 099a588 has the same code.

**Cause.** Such a laptop joins under its credential's ID, and then takes its old one. A server retired the first only when the laptop itself brought news of the second. If each was told to another server, none did.

**Fix.** A server looks whenever a linked laptop introduces itself, or news of its place comes. The credential's ID never retires the old one.

**Test.** `a_new_disk_leaves_no_second_laptop_…`. That this is what the busy run met is likely, but not shown.

**Cost.** A look through the roster for each of those.
