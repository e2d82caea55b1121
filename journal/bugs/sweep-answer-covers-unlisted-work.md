# A sweep's `leave` also leaves work that it had not yet listed

- **Found by** the simulator, in seed 250.
- **Showed:** a resume of 20 ms listed one document's unsure work, and another document as `pending`. The reviewer answered `leave`, and the second document's unsure run stayed too.
- **Cause:** an answer settles all that is unsure, as the manual says, and does not name what was read. The simulator expected only the listed runs to stay.
- **Fix:** the judge takes either outcome for a run of a pending document that no holder in reach had. The product is unchanged. A first try made the reviewer wait, which a second reader refused as a change of the workload.
- **Test:** seed 250, among the 300 that the planted bugs play.
- **Cost:** nothing.
