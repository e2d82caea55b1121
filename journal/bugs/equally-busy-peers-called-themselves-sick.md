# Equally busy peers called themselves sick

Found in the main job at full size, on a host that took a tenth of the time: lanes of all three peers reported `bad_link` and handed on their clients, about 10,000 a minute. Each move made the next peer later.

A round trip includes two turns of the loop at each end. The gauge that looks at the last four seconds allowed for neither, and the far end excused itself only once its timers were 50 ms late.
So turns of 25 to 49 ms everywhere looked like a bad link to everyone.

Now both signs allow for the peer's own stalls. A round trip counts for nothing while either end is under strain, or while the far one has repeated stalls of 25 ms.

Test: the story `nobody_moves_if_all_loops_are_full_alike`. Cost: a bad link is not named while the loops at its ends are that busy. A cut and a slow disk still are.
