"""Backups of every peer, made in turn while machines are replaced, together lack saved documents, and nothing says so."""

from _operate import end, need
from _staggered import lacking, said, whole

need(lacking, "no document has moved")
end("" if (said, whole) == (lacking, (0, 0)) else f"{lacking} are missing and {said} named; a whole set gives {whole}")
