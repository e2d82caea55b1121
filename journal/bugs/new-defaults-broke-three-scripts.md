# Two changes for speed brought old bugs back

Found by the full CI, since neither change had been run against the scripts that need a release build.

- **An agent that streamed far ahead of a full peer was closed,** although a live socket had been promised only to be read more slowly. Now only one that names a `home` is closed, since it connects again by itself.
  Test: `cluster_full_peer_ends_an_agents_socket.py`.
- **The new default gave documents a third of a 2 GiB limit,** and the peer then passed 1.5 GiB. Under a limit they now get a quarter, as before. Test: `service_sockets_hold_documents.py`.
- `scale_heal_kills_peer.py` sets its limit after the peers have started, so they sized themselves for the whole machine and died. It now gives them the 512 MiB that they would take under that limit. A limit that is lowered later is not noticed.
