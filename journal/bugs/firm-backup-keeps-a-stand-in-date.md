# A late grant stood in a cluster that was rebuilt from backups

- **Found by** a tester, on three real servers.
- **Showed:** an ousted owner let herself in again at a cut-off server that had restarted. That was backed up before the heal, and in the rebuilt cluster she could read the matter.
- **Cause:** the backup had the grant's stand-in date of 0, which only the server that gave it can replace.
- **Fix:** a backup leaves those out, so the time that the deed bears counts. If that server's clock was wrong, so is that time.
- **Test:** `a_backup_of_a_restarted_server…`
