# A stale list undoes a colleague's change of access (K32)

- **Found by** a reviewer of the defaults.
- **Showed:** `authors: null` let in a person whom a colleague had removed, and a whole list dropped one whom she had added.
- **Cause:** without `seen`, only names on the list were checked.
- **Tried in vain:** two rules that went by the document alone. Each refused ordinary use, since a stale request has the same bytes as one that is meant.
- **Fix:** the two differ in what their sender has read. A replica remembers which list it last showed to whom. A request without `seen` undoes a colleague's amendment only if that is the present list. A brief read does not count, since every command makes one.
- **Test:** `access_stale_list_undoes_a_colleagues_change.py`
- **Cost:** a program that overrules a colleague without a read, or after one on another replica, gets 409 and must send `seen`. One that reads the list and ignores it is not protected. The memory is at most 11 MB.
