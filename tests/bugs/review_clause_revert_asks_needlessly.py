"""A revert of a clause that its run has moved or rewritten is refused as doubtful, where release ff5ea87e gave the right text.

Each of these scripts passes on that release with no such refusal.
"""

# open: clause-revert-asks-needlessly

import os
import subprocess
import sys
from pathlib import Path

from _peers import verdict
from _user import give_up

for name in [
    "amended_clause_is_tied_to_its_mirror",
    "clause_loses_table_head",
    "clause_moved_by_quote_keeps_its_change",
    "clause_revert_crosses_clauses",
    "clause_revert_takes_deleted_neighbour",
    "moved_clause_leaves_new_lines",
    "moved_clause_takes_others",
    "moved_item_keeps_changed_word",
    "moved_item_keeps_new_paragraph",
    "promoted_clause_takes_others",
    "reordered_clause_goes_back_in_part",
]:
    script = Path(__file__).with_name(f"review_{name}.py")
    code = subprocess.run([sys.executable, script], check=False, env={**os.environ, "NO_DOUBTS": "1"}).returncode
    if code:
        verdict(True) if code == 1 else give_up(name)
verdict(False)
