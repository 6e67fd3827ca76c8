# After a restart, a broken hold comes back as a hold on the next snapshot

Found by a tester of the core. Script: `e2e/bugs/source-holds/restart-undoes-a-break.sh`.

The stores lack room to evacuate a pin, and the operator breaks its hold, as `status` suggests. Once the source has restarted, it holds the next snapshot for
that pin, over the budget and for as long as the pin lives. That hold is never evacuated, and `holds break` only moves it to the next snapshot. The job had
read its files, so the stores have them but may not keep them. Without the restart the source holds only its newest.

**The promise.** HOLD1, HOLD8 and HOLD11: pins don't fill the source, and a broken hold is gone.

**The cause.** `s.broken` (`internal/source/rescue.go:33`) is only in memory, so line 42 takes the need for a forgotten evacuation. `holds.go:91` keeps a
stand-in until the rescue ends, and the rescue fails for the same lack of room. By the code a pin from before a `takeover` does the same.

**The fix.** The ledger has the UUIDs of the needed holds that were broken or deleted. Breaking a stand-in also counts for the holds that it stood in for.
Test: `TestABreakOutlastsARestartAndDoesNotPassToTheNextHold`.
