# A job on a lost fork kept another site's holds

Found by a tester of the source. Script: `e2e/bugs/source-holds/forked-job-keeps-others-holds.sh`.

After a [fork](forked-pin-waits-for-anothers-job.md), each site had a job on its own side. The source was restarted. All that it held then stayed `unconfirmed`, though both sites had listed
their pins and the jobs on those later snapshots had ended. `status` named the forked job, but not the holds. That breaks HOLD1, HOLD4 and PIN17. In d25255d the second site doesn't resume at all.

The restart can also change which site is apart, so that a job that could read begins to wait.

**The cause.** A site that uses a lost tree never counts as confirmed (`hearLocked` in `internal/source/sync.go`), and doubts are settled all at once (`settleDoubtsLocked` in `internal/source/holds.go`).
Only the holds that the catalog doesn't know need to stay.

**The fix.** Once all sites have listed their pins, only the holds that the catalog doesn't know stay in doubt. All still stay while a pin may need a rescue, since no hold stands in for
it until the unknown ones are explained. Which site is apart after a restart belongs to the fork's own bug.

Test: `TestAJobOnALostTreeKeepsOnlyUnknownHoldsInDoubt`.
