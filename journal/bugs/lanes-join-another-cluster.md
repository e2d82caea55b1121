# A second founder's lanes joined the first cluster

- **Found by** the tester of lanes.
- **How it showed.** `found` was run by mistake on a replaced disk. The server's first lane was refused, as it should be, but its other lanes joined the old cluster. It then called documents saved that it could not open.
- **Cause.** A new lane has no cluster, and took that of whichever seed answered first.
- **Fix.** A lane is told its first lane's cluster, and drops a connection to any other at the greeting.
- **Not chosen.** Giving a lane only its first lane as a seed. It would then not know that a rebuilt cluster still awaits servers, and would deny documents that those have.
- **Test.** `lanes_of_a_second_founder_join_the_first_cluster.py`.
- **Cost.** None.
