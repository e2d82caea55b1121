"""The quicker trials of tests/limits/routes.py. With `BY_WORK`, only the event loop's processor time counts as holding it."""

# needs: release, memory

import os
import subprocess
import sys

from _peers import ROOT, R, verdict

TRIALS = ["most_lines", "most_cells", "one_line", "most_marks", "longest_link", "longest_style", "no_call_is_left_out"]
command = [sys.executable, ROOT / "tests/limits/routes.py", R, *TRIALS]
verdict(subprocess.run(command, env={**os.environ, "BY_WORK": "1"}, check=False).returncode)
