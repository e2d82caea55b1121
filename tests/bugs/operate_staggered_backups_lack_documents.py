"""Backups of every peer, made in turn while machines are replaced, together lack saved documents."""

from _peers import end
from _staggered import early, old, restore

lacking, said = restore("staggered", early + old)
end(f"{lacking} documents are in no backup, and restore says {said}" if lacking or said else "")
