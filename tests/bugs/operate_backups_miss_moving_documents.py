"""Backups of every peer, made over a week apart while machines are replaced, together lack documents, and nothing says so."""

import glob
import os

from _peers import end, need
from _staggered import NEW, OLD, back_up, early, restore

# As the peers do after a week.
[os.remove(file) for peer in OLD for file in glob.glob(peer["dir"] + "/moved-*")]
old = back_up(OLD, "later")
(lacking, said), whole = restore("staggered", early + old), restore("whole", back_up(NEW, "later") + old)
need(lacking, "no document has moved")
end("" if (said, whole) == (lacking, (0, 0)) else f"{lacking} are missing and {said} named; a whole set gives {whole}")
