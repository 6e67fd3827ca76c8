# A restored place makes two takers

**Found by** the tester of handovers and restores. Script: `e2e/bugs/source-machines/restored-place-makes-two-takers.sh`.

The operator hands over from a frozen taker, and `source.catalog_copy` is then restored. The old taker wakes before the new one has looked there, which it does twice a second.
Both then take snapshots and run `hold` and `release`. `status` may be clean, snapshots are applied late, and two trees can get one number. No wrong read was seen.

**Cause.** `Place.Succeed` counts on from what the place and this machine know, so it repeats the successor's reign number. `Reign.Give` accepts any token in the folder with that number, and `laterTaker` heeds only higher ones.

**Fix.** [An earlier fix](restored-place-stops-a-live-taker.md) opened this for a frozen taker, which used to exit. Now [no reign's number is repeated](restarted-taker-repeats-a-reign.md). The script is the test.
