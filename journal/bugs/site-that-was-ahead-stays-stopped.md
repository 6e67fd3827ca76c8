# A destination that was ahead got no snapshots during another's job

What was left of K30, shown by a tester of the remaining bugs. Script: `e2e/bugs/sites/site-that-was-ahead-stays-stopped.sh`.

`source.dir` was lost while the destination that was ahead was cut off. The source went on with the other, where a job pinned the next snapshot. After its return the first
stayed at snapshot 2 while the other reached 17. That was against CAT17 and CAT18.

**The cause.** Two snapshots had the number 2, and the source's catalog can have only one. So it refused the recovery, and with it the destination.

**The fix.** Only the recovery waits. Once the source has a snapshot that is later than that destination's head, by number and by age, it sends that one whole, and diffs from there.
While it uses a tree that the catalog lacks, its list of pins settles no doubt: the `directory` driver would release that snapshot as a stray.
Its jobs from before took [a later fix](forked-pin-waits-for-anothers-job.md).

Tests: `TestAPinOnAForkStopsNoOtherDestination`, `TestADestinationThatIsApartSettlesNoDoubtWhileItUsesALostTree`. Cost: the whole tree crosses once.
