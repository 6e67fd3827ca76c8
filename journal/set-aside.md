# The work that was set aside

Commit e3046ce0 is the tree that once ended at a4432be0, as one commit on ca881442. Its separate commits are lost. It is in the history by a merge that took none of its contents.

| It has | Now |
|---|---|
| Kubernetes (`cmd/farsnap-csi`), the `command` driver and its audits | Set aside |
| A manual by task, moved packages, LZ4 in place of `block/stride`, and tuning that gained nothing | Set aside |
| Fixes for source machines, identical contents, layers, Slurm, `keep`, the drivers and stranded blocks | Carried over or made anew, each with its file in [bugs](bugs) |

To bring back a part, run `git diff ca881442 e3046ce0 -- PATHS | git apply -3`. For all of it, `git cherry-pick e3046ce0`.

## Why its checks failed

`TestEveryPromiseHoldsThroughFaults/synthetic` never passed there: two minutes after a lost rack, stores were still repairing. Without the commits that can't be bisected.
One run reported a bare `EOF`, which a closed direct connection also gives at ca881442, since large puts had no other way. The last reported no problem at all, so it had another cause, which is untraced.
Run that test before bringing back its changes to `internal/store`.

Its record failed on seed 180012, by [a bug](bugs/deleted-holds-and-lost-catalogs-end-pins.md) that ca881442 has too.
