# Small reads starved the diff

The tester under stress found it. A snapshot of 200 changes took over two minutes on a slow disk.

**Cause.** Each of the diff's few reads queued at the disk behind 1,024 of the jobs'.

**Fix.** While a snapshot is taken, jobs' reads get only as many slots as the disk empties in 50 ms, and 8 at least. Express reads get twice that.

**Test.** `TestADiffFindsFewReadsAheadOfItOnASlowDisk`.

**Cost.** Where a read takes over 50 ms even on an idle file system, only 8 to 16 run at once during a snapshot.

## The offer starved too

The snapshot then took about 30 s in most runs, and 86 to over 121 s in the others. The source's kernel stacks, sampled each second, showed where a run of 106 s went:

| Step | Time | Reads ahead of it |
|---|---|---|
| The snapshot, while the queue drains | 8 s | 1,300, falling |
| The diff: about 200 reads in turn | 23 s | 40 |
| One `fsync` | 74 s | 1,550 |

**Cause.** The limit ended with the diff. The btrfs driver then syncs its record of the offer, which is several writes in turn, under the daemon's lock.
A run was quick only if the next round had begun by then.

**Fix.** The limit lasts for the whole round, and while an offer is recorded. The queue fills in between, and must drain once more.

**Undone.** Keeping the limit for 2 s after a snapshot closed that gap. But with frequent snapshots it never ended, and where opens are slow `TestABusySourceDoesNotStarveEvacuation` failed.

**Tests.** `TestAnOfferIsRecordedWithFewReadsAheadOfIt`, and the script, which took 27 to 32 s in ten runs.

**The script** sometimes had no changes to find, and took 10 s. Its `umount` wrote nothing while another mount namespace had a copy of the mount. It now syncs first.
