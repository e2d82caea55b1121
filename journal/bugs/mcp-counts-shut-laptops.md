# `/mcp` refused a clause's name while two laptops were shut

**Found by** a tester, on real peers, before any release had the check.

**How it showed.** Every server was up. Each edit that named a clause and no `version` got `missing_changes`.

**Cause.** The check for two silent machines counted laptops, which never hold the only copy of another author's edit.

**Fix.** A read says which replicas are laptops, and the check counts servers.

**Test.** `mcp_refuses_a_clause_while_laptops_are_shut.py`.

**Cost.** None.
