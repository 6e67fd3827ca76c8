# A pin that is listed again gets today's directories above the top

**Found by** a tester of the workers. A shared pin's snapshot was taken while a directory above the source was closed. A secret was then removed, and the directory opened. After `source.dir` and the catalog
node were lost together, a stranger whom that pin had refused read the secret through it.

**Promise.** Those who join a pin have their own rights as of that snapshot, and read only what the source allowed.

**Cause.** `relist`, in `internal/source/relist.go`, adds the old snapshot through `fold`, and `guarded`, at `internal/source/ways.go:44`, asks the driver for the present ways. The old ones were only in the lost catalogs.
By the same code, a directory that was closed since would refuse a running job's late workers.

**Script.** `e2e/bugs/jobs/relisted-pin-gets-todays-guards.sh`. Nothing above the top guards the views of d25255d.

**Fix.** On btrfs and ZFS, each hold's ways are kept beside the holds, in `.farsnap-ways.json`, and a hold that is listed again gets those. A `directory` source's copy of its catalog has them already.
What became of a file that couldn't be written, and of the one on ZFS, is in [unrecorded-guards-are-lost-with-both-catalogs](unrecorded-guards-are-lost-with-both-catalogs.md). There is no file while no hold has ways, so a directory that was closed after the last snapshot also guards the old pins.

**Test:** `TestAPinThatIsListedAgainKeepsItsGuards`, on btrfs. **Cost.** Below a closed directory, one small synced file for each snapshot.
