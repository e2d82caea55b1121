"""Backups of every peer, made in turn while machines are replaced, together lack saved documents."""

# open: staggered-backups

from _operate import end
from _staggered import lacking

end(f"{lacking} documents are in no backup" if lacking else "")
