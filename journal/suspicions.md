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
| Two of three stores are retired at once, and both wait | Tried. Both give a remedy, the pin reads, and both leave once it ends |
| `verify` takes 121 s beside a frozen store; `doctor` passes a floor above the disk's size | Fixed |
| `evict /` waits after an upgrade from d25255d, with the link cut | No bug. That release's stores are no witnesses, so new pins wait for the source, and `status` says so |
| A node with both roles writes below an unmounted `node.dir` before it refuses to start | Fixed |
| An adoption that ca881442 left unfinished leaks a hold after a rotation | Fixed |
| Holds that wait for the catalog's copy count against the budget, so later pins are evacuated for nothing | Fixed |
| 3 MB take over 140 s at 150 KB/s and 600 ms, also at ca881442 | [Fixed](bugs/slow-link-sends-blocks-again.md) at that rate. The doubling at 60 and 100 KB/s is the emulator's queue. At 30 KB/s [handshakes filled the link](bugs/handshakes-fill-a-very-slow-link.md), which is fixed; behind a queue of 50 s, 3 MB still weren't read in 480 s |
| A `refreservation` hides a shortage from the floor; an evacuation moves a pin onto an edited btrfs hold | Fixed |
| A ZFS child's rollback starts no snapshot | True by reading, and left: one at once would hold the child again before the manual's `zfs rollback` |
| A lease holds up a snapshot of a read-only btrfs mount | True. Now for 45 s a snapshot, not a file |
| Small files made in a row are lost on full stores; a rule says `kept` while a small store has shed its files | Each tried once, held |
| A lone source loses `farsnap pause` with `source.dir`; `status` doesn't say why a head's evacuation failed | Fixed |
| `keep --list --wait` doesn't return while files change faster than they are fetched | Seen. Its return promises that all are hydrated, which is never so then |
| Opening a file for writing in a layer clamps its mtime to the years 1901 to 2446 | [Open](bugs/copy-up-clamps-a-far-time.md) |
| Power cuts under layers | Held in 12 runs under `run`. Not tried under Slurm |
| Upgrades from ca881442, c593eaaa, d25255d and 0640bcf, on btrfs and `directory` | Pins, hydrated and evacuated files held. Slurm jobs and Go clients of ca881442 held too |
| A fill sometimes never begins, as the simulator showed with other costs | [The test's mistake](simulator.md). But a shuffled second pass over 200 files gets none in 15 of 400 simulated runs, which costs only time |
| The record's judge excuses too much after a restore, and passes with one forged stall of 30 caught | [Stricter](promise-record.md). With small stores or after a restore, it still catches few forged stalls of reads |
| `lab check` reads a page at a time, so it can't see a short read | Fixed |
| A killed reader in `splice` or `sendfile` stays during an outage | Tried, held |
| Scripts about late stores can miss their trigger | With `PLACE=lost` they must reach it. Three hold, and the fourth shows [an open bug](bugs/unrecorded-number-names-a-second-tree.md) |
| A wipe is tested only without Slurm's sweep | [Tried, held](bugs/wipe-under-a-running-sweep-gives-a-second-tree.md) |
| Rules of `keep` take more memory than is counted | [Fixed](bugs/rules-take-more-memory-than-counted.md) |
| A process that maps a file, unshares its mount namespace and writes keeps the old bytes | [Fixed](bugs/unshared-mapping-misses-the-jobs-own-write.md) |
| A container's own overlay over a layer is refused a write to a hard-linked file | [Fixed](bugs/containers-overlay-cant-write-a-hard-link.md) |
| A loss of `source.dir` during a `release` of rotating mounts leaks the site's hold | Seen once, and held in five more tries. Not tried with a rotation during the recovery |
| An old `source.dir` with an unfinished adoption releases a snapshot that a job has since pinned | [Fixed](bugs/old-unfinished-adoption-releases-a-pin.md) |
| A pin with one copy, whose later snapshot stays the head until the site deletes it, loses the files that change next | [Fixed](bugs/expiring-head-loses-a-copied-pins-files.md) |
| On stores of three small disks, large jobs evict a small job's files | [Fixed](bugs/small-disks-evict-a-small-jobs-files.md) |
| A deposed leader takes a rule's marks off for good | [Fixed](bugs/deposed-leader-unmarks-a-rule.md) |
| A copy-up waits for a process whose root is on a hung NFS | Not tried. By the kernel's source, its calls ask no server |
| The record's seed 250002 stopped a daemon | The harness cut the disk before the daemon had stopped. Mended, and the seed held twice, though its first options weren't recorded |
| `sbatch --wait` returns while a background step's writes are still being copied | Seen in two runs of three. `DIR` was whole a moment later. No time |
| A job's `farsnap run` is killed, and the next job on another worker starts before that copy | [Open](bugs/next-run-misses-a-killed-runs-writes.md) |
| A drop box in the user's own directory of mode 0 closes `DIR` | [Fixed](bugs/drop-box-in-a-closed-directory-closes-the-dir.md) |
| A note `keeps=` overwrites another that is set at once; `squeue --user` lists nothing on a node without that user | By reading, no time |
| A paused store delays a pin's whole copy under an expiring head by 40 s | [Fixed](bugs/hung-store-outlasts-a-short-kept-for.md). By reading, a hung disk on a store that answers pings is still waited for |
| Under a leader with a new disk, an outgrown rule that shares files with another keeps nothing, or covers a removed rule's marks | The first is [open](bugs/new-catalog-disk-unkeeps-a-rule-that-shares.md). The second was seen once |
| Lowering `pin_lifetime` from 24 h to 15 s lapses open views' pins | [Fixed](bugs/shorter-lifetime-lapses-an-open-view.md) |
| A clone whose advertised name resolves to itself isn't noticed; a clone of the only catalog node unclaims its pins | The first by reading, the second seen before clones were looked for. No time |
| A running node takes up a certificate without its role; `doctor` passes one of another name | Seen once, no time |
| `status` doesn't say to restart a node whose `catalog` folder was deleted, and lists a job twice; `verify` says that deleted segments can't be replaced | Each seen once, no time |
| After `agent --stop`, a job that wrote in a directory that another has made again stays unsaved, and narrows its mode | [Fixed](bugs/stopped-job-closes-a-remade-directory.md). By reading, it stays if one `--stop` ends both jobs |
| `DIR` doesn't keep the top's time after a lone `touch`, an append there, or if it is another user's | Seen once, no time |
| With a `KillWait` of 45 s or more, the wait for a requeued job can outlast `--start-timeout` | By reading. It couldn't be shown |
| The record's seed 546189 broke `recovers` | The harness ran `verify` at a reader, which refuses it, and now doesn't. [That refusal blamed the release](bugs/verify-at-a-reader-blames-the-release.md), which is fixed |
| A reader of cbeea918 that starts late is emptied by a restored taker; a backup of `catalog_copy` from before the upgrade ends a pause | Left by their fixes, by reading. No time |
| Releases wait for a stalled `source.dir`, and a refused `holds retire` stays if the source is killed in the stall | Left by their fixes, by reading. No time |
| A job that has a shared loop device only through another, or in `io_uring`, isn't told of its failed read | By reading, no time |
| `upgrade/full-stores-regroup.sh` says that 29 MB of hydrated files were lost | Once, on an overloaded machine. Most likely no loss: `estimate` lists each store at another moment, and misses blocks that move in between. With one store's answer 2.5 s late it was 2 to 21 MB too high in three runs of four, and then exact again. A silent store adds about 180 MB |
| A pin with one copy of all its files gives part of that up for a moment at a later try | Seen once, for a second. The source calls the head expiring only while a pin needs it. An outage at that time lost nothing in three runs |
| `TestLostFilesThatAreReadInTurnDoNotWaitForTheBudgetOfRepeats` runs out of time | Again once, on an overloaded machine. It takes 8 s of its 45 on a calm one |
| A bind mount of `DIR` gets past an unsaved layer; where nodes give `DIR` different inode numbers, only one spelling of it waits for a completing job | By reading, no time |
| A late save of a layer of ca881442 brings back a file whose directory a newer job has removed; a remover that runs across the upgrade takes a remade file | Each seen once, no time |
| A directory that replaces a saved hard-linked file keeps an old mtime | Seen three times, no time |
| `warm` of an absolute link fetches an inner view's file, with `--pin`, or if the link reaches the outer view through a second mount | The first seen once, the second by reading. No time |
| An outgrown rule leaves out a name whose 32-bit hash is that of an arrival | By reading, 4% at 3 million names. No time |
| Going back to one machine within a second of `pause` loses the pause | Seen in four runs of five. No time |
| `verify` calls a store sound just after its folder was deleted; a store starts with another node's certificate | Each seen once, no time |
| `lab start` hangs on a paused source | Seen once, no time |
| A restored directory loses after a restart and 410,000 temporary files, or if the agent dies while `agent.dir` is full | The first seen once, the second by reading. Both are kinds of [an open bug](bugs/dead-agent-misses-a-restored-directory.md) |
| With `agent.dir` full, a job is told to run `layers save` for a layer that is then saved by itself | Seen once, no time |
| A try with a gap that leads to an expiring head keeps all of its labels; a repair of first copies waits 20 s for a silent store | By reading, no time. The first is like [an open bug](bugs/overtaken-tries-fill-the-stores.md) |
| A `run` waits for a completing job whose `DIR` is another btrfs subvolume, since both have inode 256; a line of a `warm`'s list that names another pin's mount ends the list | Each seen once, no time |
| The record's seed 935106 broke `verifies`: after a restore of the whole site, the source couldn't hold an unclaimed pin's snapshot again | [Not settled](promise-record.md). Probably a restore from before its evacuation, as the manual has it. No time |
| A failed copy-up names only the last part of its file's path | Seen once, no time |
| Moving a running Slurm job's directory aside and pointing its link at another sends its writes there | Seen once. It is a kind of [an open bug](bugs/link-to-a-copy-takes-a-running-jobs-writes.md) |
| `setarch -R farsnap run` loses its setting | Seen once, no time |
| `DIR` on NFS, `proctrack/cgroup`, and source machines on CephFS or NFS | No time |

## Since protocol v4

| Suspicion | State |
|---|---|
| A cold read stalls after a cut and a restart of the source | `TestALateDestinationsPinIsHeldAgain` timed out once in mid-tree, on starved cores with the race detector, while the site and the source looked well. Six runs on free cores took 11 to 16 s, and 25 more passed with five at once on three cores. It fits [a session without a sender](bugs/a-store-fetches-nothing-after-an-outage.md), which is fixed |
| `source-machines/upgraded-place-ends-a-pause` fails in its set-up | [The script's fault](all-scripts-again.md), and mended |
| Full stores of c593eaaa lose a few hydrated blocks in the upgrade | `upgrade/moved-evacuated-blocks-evict-others` found 6.5 MB missing in one run of 14, on starved cores. Its evacuated files read. It gives the old stores 3 s to end their evictions before it counts, which may have been too little. Not traced |
| On OpenZFS 2.1, no snapshot is applied after both catalogs are wiped under an evacuated pin | `TestAnEvacuatedPinOutlivesBothCatalogs` failed once on a starved emulator. A second run was stopped after 400 s, in its last snapshot. Not traced |
