# Suspected bugs

These were suspected at ca881442 or since, and had no script. Those that have one now are in [bugs](bugs).

| Suspicion | Result |
|---|---|
| A failed save keeps removed files; eight users hold up others' warms; a hung file stops comparisons | Shown, fixed |
| A chroot hides a nested mount; a mount at a ZFS child's path shows the child | Shown, fixed |
| A failing handover deposes the taker; an aborted scrub counts as done; `status` blames busy witnesses, or a paused node's disk | Fixed, each with a Go test |
| Full stores of c593eaaa lose evacuated files in a kill, a new store or a retirement while blocks move | Tried twice, held |
| The record's seed 180010 | Held |
| The package and its units, installed and upgraded under systemd | Held, without a reboot |
| Limits on views, kept paths, pin names and warm paths, at and past their figures | Held |
| Two of three stores are retired at once, and both wait | Seen. Both say why |
| `verify` takes 121 s beside a frozen store; `doctor` passes a floor above the disk's size | Seen once |
| `evict /` waits after an upgrade from d25255d, with the link cut | Seen once |
| A node with both roles writes below an unmounted `node.dir` before it refuses to start | Seen once |
| An adoption that ca881442 left unfinished leaks a hold after a rotation | Seen once. Its record has no identity |
| Holds that wait for the catalog's copy count against the budget, so later pins are evacuated for nothing | Seen once |
| 3 MB take over 140 s at 150 KB/s and 600 ms, also at ca881442 | Seen, untraced |
| A `refreservation` hides a shortage from the floor; a ZFS child's rollback starts no snapshot | No time |
| An evacuation moves a pin onto an edited btrfs hold; a lease holds up a snapshot of a read-only btrfs mount | No time |
| A fill sometimes never begins, as the simulator showed with other costs | No time |
| The record's judge excuses too much after a restore, and passes with one forged stall of 30 caught | No time |
| `lab check` reads a page at a time, so it can't see a short read | No time |
| Power cuts under layers, `DIR` on NFS, `proctrack/cgroup`, and source machines on CephFS or NFS | No time |
