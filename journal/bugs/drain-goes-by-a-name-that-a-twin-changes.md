# A drain said that a server had left when it had only changed its name

**Found by** simulator seed 3041210585 at `a619d386`.

**How it showed.** A copy of a draining server's folder started under another machine name, and took over its entry. The status listed no `m0`, so the drain said that `m0` could be switched off while it held documents. A restart under another name did the same.

**Cause.** `ClusterStatus::has_left` went by name alone.

**Fix.** The status gives each peer's `id`, and the drain's reply gives the `ids` that it ordered out. `retract drain` waits until neither the name nor any of those is listed. Against an older server it goes by name as before.

**Not chosen.** Waiting until nobody is draining would let one stuck drain hold up every other.

**Left.** A drain that is ordered while the entry has the twin's name cannot find the server by its own name.

**Test.** `a_draining_server_has_not_left_because_a_copy_of_its_folder_runs_under_another_name`.
