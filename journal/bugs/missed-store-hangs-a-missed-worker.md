# A store that misses the upgrade hangs an earlier worker

Found by the tester of the fixes to pins. Script: `e2e/bugs/upgrade/missed-store-hangs-a-missed-worker.sh`.

One store of three still runs ca881442. An agent of that release waits for cold files for as long as the store runs. With the store stopped it reads them. A Go client of that release takes the same path.

**The promise.** Running jobs outlast an upgrade. A node of another protocol is refused, and the other stores serve its share.

**The cause.** The site still lists the store for workers of v2, and it answers them. The source refuses it, so it waits, and the worker doesn't turn to another.

Open.
