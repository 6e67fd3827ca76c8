# One run at a time has a kept directory

This replaces the merging in [saving-changes](saving-changes.md) and [order-of-changes](order-of-changes.md).

**The problem.** Jobs and nodes could share a `DIR`, and each save worked out whose write came later, from ctimes, fanotify, a log of renames and `squeue`. Nobody had recorded that order, and 196 of 680 bugs were in layers.
Worse, `DIR` had no sign of a running job. After a worker's crash the next job started from older files and succeeded, and 4 of 130 plain kills were missed in the same way.

| Option | Verdict |
|---|---|
| Go on patching the order | It didn't converge, and some orders can't be known |
| Keep both versions of a disputed file | No write is lost, but the next job still starts from the wrong one |
| Hold `flock` for the whole job | It goes with a crashed worker, which is just when it is needed |
| A mark that expires | Time proves nothing about writes that exist nowhere else |
| A mark with the layer's id, which only a save or the user clears | Chosen. Sharing moves to `--results` |

Only the last was built.

## What took thought

- **The mark's two ends.** The layer's record is written before the mark, and `done` before the mark goes. So whenever an agent dies, the next one knows whether to save, or only to clear the mark.
  Clearing it in the last save would spare a process, but a crash just after that would leave a saved layer looking as if it had been given up.
- **A save that changes nothing needs no mark.** A job that was given up, and has nothing more to save, succeeds.
- **The job's own directory is never made again.** It used to be, with a full copy. If it has moved, that leaves the results in one place and the mark in another. `--to` takes the moved directory, since that has the mark, or else only a new one.
- **NFS remembers missing names.** So the mark is opened with `O_CREAT` before it is read, and an empty one is none. This was reasoned, and not run on NFS.
- **Earlier layers** get a mark at the agent's start if their directory has no other layer's save since they began. Otherwise they go only elsewhere, even if they touch other files than the later job: telling would be merging again.
- **The mark doesn't keep out the user's editor.** At first only a late save looked for edits, so a job's `chmod` put old bytes back over one. Now each save refuses to replace or remove a file unless its size and mtime are those of a version that the layer has copied in or out. Versions are noted before a copy, so a crash causes no refusal. Inodes and ctimes would refuse a moved `DIR`, and digests would read it all again. An edit that keeps both size and mtime is missed, as by `rsync`.
- **The wait** is a minute for `run`. Under Slurm it is `--start-timeout`, and then the job fails: a requeue would loop for as long as a worker is down.

**A miss.** `e2e/record` (seed 61106) killed an agent during a start. The `run` asked again, and waited for its first try's mark, whose layer was waiting for that `run` to end. A layer that no job ever got now ends at once.

Digests went too, since they only told a `chmod` from a write. A file whose ctime has moved is copied.

`worker/layer` had 5,403 lines without its tests, and has about 4,490, of which 330 are new for [hard links and xattrs](links-and-mappings-in-layers.md). The rest is the copy itself, with its modes, ACLs and removals. `worker/slurm` lost about 270.

## Tests that went with the merging

In `layer`: `order_test.go`, `renames_test.go`, `history_test.go`, `start_test.go`, `receive_test.go`, and ten tests in `save_test.go` of witnesses, nodes and overlapping jobs. `mark_test.go` takes their place, with seeded chains of crashes, and of steps. `edits_test.go` has the cases of `order_test.go` in which no jobs overlapped.
In `agent`: `TestOverlappingJobsAreLikeAPlainDirectory` became `TestAChainOfJobsIsLikeAPlainDirectory`, and the cases in which two jobs overlapped went from `TestOnlyChangesAreKept`, `TestKeptWrites` and `TestTheLifeOfALayer`. `TestFailedReadsThroughALayer` gives each job its own `DIR`.
In `slurm`: the tests of the waits on `squeue`. `TestALayerBelongsToOneRun` now has a late epilog, a requeue, and a refusal.

These scripts now expect the wait or the refusal: `idle-job-undoes-anothers-writes`, `next-run-misses-a-killed-runs-writes`, `cut-off-nodes-job-undoes-its-rerun`, `epilog-saves-an-earlier-runs-layer` and `link-to-a-copy-takes-a-running-jobs-writes`.
Two more ask for a layer on each node: `layer-outlives-a-job-without-an-epilog` and `stopped-agent-gives-a-step-an-empty-layer`.

These 85 had two nodes or two jobs in one `DIR` at once, or asked `squeue`. Each would have become one of those, or the refusal of a job on several nodes:

`anothers-chmod-parts-a-new-link`, `busy-script-fails-a-steps-copy`, `cancelled-array-keeps-the-earlier-write`, `cancelled-jobs-later-removal-loses`, `cancelled-jobs-later-rename-loses`,
`cancelled-jobs-log-revives-its-old-draft`, `cancelled-jobs-log-revives-its-old-removal`, `cancelled-jobs-mkdir-revives-its-old-removal`, `cancelled-scripts-chmod-undoes-a-nodes-result`,
`chmod-brings-an-earlier-steps-contents-back`, `chmod-keeps-a-later-removed-directory`, `chmod-of-a-directory-takes-anothers-file`, `chmod-opens-anothers-private-result`,
`dead-agent-misses-a-restored-directory`, `directory-gains-anothers-default-acl`, `earlier-agent-undoes-a-chmod`, `full-disk-hides-a-restored-directory`, `jobs-copy-a-shared-dir-one-by-one`,
`jobs-end-undoes-its-successors-update`, `jobs-mkdir-opens-a-private-result`, `jobs-second-chmod-is-lost`, `late-node-follows-a-repointed-link`, `late-node-sees-another-jobs-writes`,
`later-chmod-parts-anothers-link`, `later-removal-loses-to-an-earlier-write`, `many-files-hide-a-restored-directory`, `many-renames-hide-a-restored-directory`, `mkdir-during-a-copy-fails-the-job`,
`moved-back-directory-undoes-a-chmod`, `nearly-full-disk-hides-a-restored-directory`, `neighbours-copy-fails-a-running-jobs-step`, `new-file-hides-a-cancelled-jobs-rename`,
`nodes-chmod-opens-anothers-private-result`, `nodes-chmod-shuts-out-an-acls-users`, `nodes-earlier-directory-takes-a-later-file`, `nodes-later-rename-loses`, `nodes-mapped-write-loses`,
`nodes-mkdir-closes-a-shared-directory`, `nodes-mkdir-opens-a-private-result`, `nodes-mkdir-undoes-a-saved-directorys-chmod`, `nodes-move-undoes-a-later-chmod`, `nodes-new-file-undoes-a-later-chmod`,
`nodes-older-write-wins-after-another-job`, `nodes-restored-backup-loses`, `nodes-restored-copy-loses-to-an-earlier-write`, `nodes-restored-directory-loses`, `nodes-restored-empty-directory-loses`,
`nodes-short-names-are-lost`, `one-files-rewrites-deafen-the-witness`, `open-file-undoes-a-successors-update`, `opened-file-with-a-far-time-undoes-a-write`, `paused-agent-lets-a-chmod-undo-a-result`,
`reading-job-overwrites-anothers-database`, `rebased-file-outlasts-its-directorys-removal`, `remade-directory-loses-to-an-earlier-removal`, `removed-directory-takes-a-remade-file`,
`removed-directory-takes-a-revived-file`, `removed-directory-takes-a-twice-changed-file`, `restart-after-a-mkdir-fails-a-chmod`, `restart-fails-a-later-step`, `restart-fails-a-scripts-chmod`,
`restart-hides-a-restored-directory`, `restore-through-a-link-loses`, `restored-copy-loses-to-an-earlier-job`, `scripts-chmod-undoes-another-nodes-result`,
`scripts-clean-up-removes-another-nodes-result`, `scripts-earlier-write-undoes-a-successors-update`, `scripts-new-file-undoes-a-later-chmod`, `scripts-open-and-chmod-undo-a-nodes-result`,
`setfacl-takes-anothers-contents`, `stale-change-outlasts-its-directorys-removal`, `stalled-agent-forgets-a-restored-directory`, `steps-chmod-loses-to-an-earlier-job`,
`steps-removal-loses-to-an-earlier-job`, `stopped-job-closes-a-remade-directory`, `stopped-job-undoes-anothers-chmod`, `successor-beats-a-job-that-ends-later`, `two-nodes-mkdir-loses-a-granted-group`,
`upgraded-job-fails-over-an-unchanged-directory`, `upgraded-jobs-chmod-is-lost`, `upgraded-jobs-old-run-undoes-its-rerun`, `upgraded-jobs-rerun-loses-to-its-old-run`,
`upgraded-jobs-restored-copy-loses`, `upgraded-nodes-later-write-loses`, `wrapped-squeue-holds-a-run`.
