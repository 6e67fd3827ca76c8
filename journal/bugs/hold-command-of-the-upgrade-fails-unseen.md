# A hold command that comes with the upgrade fails unseen

Left by [an earlier fix](upgrade-hides-a-failing-hold-command.md). Script: `e2e/bugs/source/hold-command-of-the-upgrade-fails-unseen.sh`. It is open.

A site replaces `kept_for` by `hold` as it upgrades from ca881442, and the command fails on the snapshots from before. `status` says nothing, so the site may prune a job's snapshot, which gives `EIO`.
The command is tried again each minute, and a failure on the next new snapshot does show.

**Cause.** ca881442 recorded no command. A site that had this one all along has the same state, and gives the same exit status if its `hold` fails on a snapshot that is held, as `zfs hold` does.

**Tried, and undone.** `unheldProblems` also reported a failure on a snapshot of ca881442, as long as the command had succeeded on no held snapshot. The script then held.
But a site that had a working `hold` all along, which fails on a held snapshot, got the problem "the source's new hold command fails, so the site may delete a snapshot that jobs need" at its upgrade, with every snapshot held.
That was shown in a lab with `mkdir` and `rmdir` as the commands. It would last until the site's next snapshot, which is also when a real failure shows now.

**No fix.** The two sites have the same state and give the same exit status, so whatever the source says is wrong for one. Running `release` first would tell, but would leave a job's snapshot unheld.
Upgrading first, and adding the command at a second restart, avoids it.
