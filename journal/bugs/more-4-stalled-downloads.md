# more-4: replies that nobody reads are held for good

**How it showed.** After 40 stalled downloads, their author got 429 for a large document for as long as the connections lasted.

**Cause.** Nothing limited how long a write may wait.

**Fix.** Clients' connections have `TCP_USER_TIMEOUT` of 30 s. A timer around the write was considered and dropped: a socket becomes writable
only when a third of its buffer is free, so a slow reader would look stalled. The kernel knows whether bytes are being taken. Only Linux has the option.

**Cost.** A client that takes nothing for 30 s, while something waits for it, has to connect again.

**Test.** `more_stalled_downloads_never_end.py`.
