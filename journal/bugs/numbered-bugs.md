# Where some numbered bugs and weakened tests stand

These were gathered from the journal and from earlier runs, and have no script under their own number.

| | State |
|---|---|
| K7 | Fixed: a lone change of an xattr on encrypted ZFS arrives. `TestAnXattrThatChangesAloneArrives` |
| K21 | [Traced. The soak is now within 5 s, and a slower link is not](k21.md) |
| K22 | Both seeds pass, at 200 calls a second on a busy machine. The checker has more kinds of fault now, so they no longer deal the same ones |
| K29 | A late `ESTALE` didn't repeat for two testers. Nothing was changed |
| K33 | Shown, and [fixed](revoked-leader-keeps-the-lead.md) |
| K36 | `status` now names an agent of another protocol (`old-agent-gives-eio`). An agent of 0.1.0 still gives `EIO` until it is upgraded |
| K40 | Fixed: a stale name fails no diff on ZFS. `TestAStaleNameOnTheWayFailsNoDiff` |
| K41 | Fixed: [`ancestors-1` and a quota group](k41-small-leaks.md), and [a slow node](slow-node-is-called-unreachable.md) |
| T5 | The test of reuse squeezes the disk once |
| T6 | The soak no longer retries a failed mount. [A soak of 30 minutes](spent-allowance-loses-the-order.md) passed without faults |
| T7 | The test advises again what the kernel dropped, and requires all 1,100 reads. The cause of the drops is unproved |
| T8 | In the stores' tests each read and evacuation has the old limit of 90 s, and a store finds its own damage again. The limits in `control`, `node` and `scripts/test` are as they were: they bound work, which load slows without limit. The floor's test and the burst's are unchanged, since both outcomes of their races are right; `workload.TestOnlyFollowersWaitForTheDiff` checks the burst's rule without one |
| T9 | The race for an ACL has tests. CI runs the power cut on OpenZFS 2.3. Whole sites passed twice, and stay out of CI: in a third run, on a busy host, the source on its one emulated CPU stopped answering in time during an evacuation. That was [want of CPU](zfs-pause-stops-measuring.md). The checker has still run only four kinds of fault there |
| T10 | Mended in the tests of the agent, the client, `control`, `node`, `quorum` and `status`. The two stall tests in `e2e` keep their 5 s, on a clock that stands still while the machine keeps a sleeper from a core or from the disk |
