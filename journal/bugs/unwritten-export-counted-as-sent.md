# An export that could not be written counted as sent

Found by a tester of the commands. Fixed.

**How it showed.** `export --to` onto a link whose target was gone wrote no file, and named the version `sent`.

**Cause.** The rehearsal tried only the folder, never the name.

**Fix.** `try_file` takes each step of the real write that changes nothing. That also catches a name that is too long, a loop of links, a full device and a link into a folder that cannot be written.
If the write still fails, as in a race, the stamped file is kept in the temporary folder and the error names it. No test covers that last case.

**Test.** `a_file_that_cannot_be_written_is_not_sent`. **Cost.** One empty file, made and removed.
