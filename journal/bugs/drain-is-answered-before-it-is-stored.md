# A drain or its cancellation is answered before it is stored

- **Found by** the tester of the core, once.
- **Showed:** after `drain --cancel` and a power cut, the machine left all the same.
- **Cause:** the answer did not wait for the roster's write.
- **Fix:** it waits for that, up to 5 s.
- **Test:** `an_order_that_was_answered_outlasts_a_power_cut`
