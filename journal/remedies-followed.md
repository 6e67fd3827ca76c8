# The remedies, followed on real processes

A tester of the operator's tools set sites up with `init`, and followed the manual's remedies and procedures as written. In most runs the source changed every 2 s, two workers ran a short job about
every second, with and without a named pin, and two mounts kept an old snapshot. Each file was named by its checksum, and the jobs checked that and that versions never fell. `status` was read before and after
each remedy. The source was btrfs unless a row says otherwise, on one machine with no delay on the link. Most rows were run once. Names in the last column are scripts in `e2e/bugs`.

## From failures.md

| Failure | Remedy | Result |
|---|---|---|
| The source is down | Start it | Worked |
| `source.dir` is lost, old, or a copy made while it ran | Start the source | Worked. A later restore of the nodes can then need a takeover: `recovered-source-disowns-a-restored-site` |
| `source.dir` or `node.dir` is replaced | Start it on the right one | Both daemons exited and said why, and came back |
| A held snapshot is deleted | A new pin | Worked, and `status` named the jobs |
| All holds are deleted | Nothing | New jobs get `EIO` until the next snapshot, with no problem in `status`: `deleted-head-looks-well` |
| The subvolume is rolled back | Nothing | Worked, and a pin outlasted it |
| The source doesn't know the head | `takeover` | Worked, onto a copy of the data and back again. The first source's pins were readable once more |
| All catalog nodes and stores are lost | `holds retire` | Worked, twice in a row. With fewer stores than before it also takes `dismiss --witnesses`, as `status` says. The remedy stays in `status` for a moment after it is followed |
| One catalog node has an empty or old disk | Start it | Worked, also from copies made while it ran |
| One catalog node's disk hangs | `retire` | Worked |
| It hangs, and the other two restart | Restart or retire it | `retire` fails, with or without `--dead`, until the process is killed. In two runs of eight, the problem in `status` blamed the network and didn't name the node; what decides that is unknown |
| A majority is down | Start them, one empty | Worked |
| A majority is destroyed | `retire --dead` | Works with all names in one command, and not as `status` gives it: `dead-nodes-cant-be-retired-in-turn` |
| All have restarted, with most stores down | `retire --dead` | Worked |
| All are wiped, with most stores down | `dismiss --witnesses`, `retire --dead` | Worked |
| All are restored, from before a catalog node and two stores were replaced | `retire --dead`, as `status` asks | Worked, and lost no pin |
| The stores were restored with them | Reach the source, or `dismiss --witnesses` | Jobs waited and then went on. A named pin with no view gets a newer tree: `restore-gives-a-live-name-another-tree`. So does a new job, if the backup is from d25255d: `backup-from-before-vouches-for-itself` |
| A worker remembers too much | `dismiss`, and delete its mark | Worked |
| Most stores, or the last, are dead | `retire --dead`, add one | Worked |
| A store's disk is lost | Start it empty | Worked. Twelve disks were replaced as fast as `status` allowed, with the source down, and no evacuated or hydrated block or pinned tree was lost |
| A store's disk stalls | `retire` | Worked |
| One store can't reach the source | Mend `destination.source` | Jobs went on, and `status` named it after about 20 s |
| The stores are restored from before an evacuation | A new pin | `status` and `verify` named the pin |
| The agent crashes | Start it | Readers waited, and went on |

## Procedures

| Procedure | Result |
|---|---|
| The README's trial, twice, in other directories | Worked, and left nothing |
| The upgrade from d25255d: source, nodes, agents, with evacuated pins | No job failed, with the nodes restarted together or one by one. Also on `follow`, and on `directory` with snapshots and with plain copies |
| The new program's verbs through an agent of d25255d | Worked, except an ordinary user's `run`, as the changelog says |
| Adding, moving and retiring nodes; a voter to a store or a mirror; replacing the only catalog node; retiring a dead mirror | Worked. A retired voter that returns with its old disk after being a mirror shows as a mirror that doesn't answer; only its log has the cause |
| Moving each node's directory in turn, with the source down, and then a blackout | Jobs started |
| Changing `destination.name`, `copies` and `pin_lifetime` | Worked. After a new name, `snapshot --wait` waits until the old one is retired |
| `holds break`, `holds retire` and taking it back | Worked, but see `wait-hangs-for-a-retired-site` |
| `unpin` under a running view | `ended-pins-view-crawls` |
| Renewing, also after expiry; new keys; revoking and admitting a node; a new CA | No job failed |
| Revoking after a restore of the deployment | `revoking-again-locks-the-workers-out` |
| Removing, and setting up again | Worked, without the package's steps |
| `sites.toml` in 25 other encodings, layouts and mistakes | Each gave the same configs, or a message with the cause |

## Not followed

The rows for ZFS, an unmounted file system, read errors, a stalled direct write, damaged trees, full stores and a cut-off worker, and the package and its units. Filling the disks of `source.dir` and
`agent.dir` stopped nothing within 15 s and 6 s, so those remedies weren't reached.
