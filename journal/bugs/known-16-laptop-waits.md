# known-16: a laptop beside its office's server saves nothing

Open.

While that server is cut off from the other two homes, it takes nothing from the laptop. `known_laptop_waits.py` shows it.

The server cannot tell two histories apart: one in which the other two homes have saved the removal of the laptop's owner, and one in which
they have not. Taking the edit breaks the promise about removed users in the first, and waiting delays a save in the second. The first
promise was ruled to win, so the wait stays. The edit is durable on the laptop, and is shown as not saved.
