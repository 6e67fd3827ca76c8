# Guards that couldn't be recorded are lost with both catalogs

**Found by** a tester, in what [an earlier fix](relisted-pin-gets-todays-guards.md) left. `.farsnap-ways.json` was made immutable, and a shared pin's snapshot was taken below a closed directory.
A secret was then removed, and the directory opened. After `source.dir` and the catalog node were lost together, a stranger whom that pin had refused read the secret through it.

**Promise.** Those who join a pin have their own rights as of that snapshot (SEC5, PIN8).

**Cause.** `keptWays` (`internal/source/keptways.go`) only logs a failed write, since a full file system needs new snapshots. A hold that is listed again and has no record gets today's ways.

**Script.** `e2e/bugs/jobs/unrecorded-guards-are-lost-with-both-catalogs.sh`. Nothing above the top guards the views of d25255d.

Open.
