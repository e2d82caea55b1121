"""The parts of `time_calls.py`."""
