# A hold command that comes with the upgrade fails unseen

Left by [an earlier fix](upgrade-hides-a-failing-hold-command.md). Script: `e2e/bugs/source/hold-command-of-the-upgrade-fails-unseen.sh`. It is open.

A site replaces `kept_for` by `hold` as it upgrades from ca881442, and the command fails on the snapshots from before. `status` says nothing, so the site may prune a job's snapshot, which gives `EIO`.
The command is tried again each minute, and a failure on the next new snapshot does show.

**Cause.** ca881442 recorded no command. A site that had this one all along has the same state, and gives the same exit status if its `hold` fails on a snapshot that is held, as `zfs hold` does.

**No fix.** The source can't tell the two apart. Reporting both would give each such site a false problem until its old pins end. Running `release` first would tell, but would leave a job's snapshot unheld.
Upgrading first, and adding the command at a second restart, avoids it.
