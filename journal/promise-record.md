# A record checked against the promises

A tester of the promises recorded what clients sent and got back under faults, and judged it with a checker that shares no code with farsnap. No run had a wrong byte, a mixed or
older tree, a failed read or a lost pin. It found two bugs, both since fixed, and one wrong listing, which is open. Of these runs only the last, and two upgrades, were at E.

## Method

A lab ran the unchanged program in its own network namespace: a btrfs source, three catalog nodes, three or four stores and eight agents. The source changed about every five seconds, by
overwrites, renames, patches, links and deletions. The truth was read from its file system before each snapshot. A hold budget of 3 MB kept evacuation going.

Waves of 1 to 10 jobs had 1 to 8 views each, some late, and most on a few workers. They listed, statted and read (plain, mapped and direct) through mounts and the Go client. Six more
clients made, shared, unshared, joined and ended names, as owner, root and a stranger, and each answer was checked against a model of that name. One pin was left to lapse.

Nodes were killed, stopped, paused, slowed, cut off, wiped, restored from copies and retired, alive and dead. Wipes and restores also hit all catalog nodes at once, with or without one store.
From seed 71005, faults of the link and the workers overlapped those. Each run ended with a kill of the whole destination, a read with the link cut, `verify`, and a search for pins and holds
left over. The first run had only the jobs, in even waves, and no retirement. The load script and checker aren't in the repository; the scripts in `e2e/bugs/record` are.

**The checker can fail.** The records of seeds 71003 and 71007 were each spoiled in 19 ways, such as wrong bytes, a lost name, an older snapshot, an ended name that opened, a private pin joined
and evacuated data left over. It caught all of them.

## Runs

| Build | Seed | Faults | Views | Lines of record | Requests about names | Reads under evacuated pins | Result |
|---|---|---|---|---|---|---|---|
| A | 71001 | 13 | 286 | 176,297 | None | Not counted | Only the documented wait, below |
| A | 71002 | 15 | 492 | 150,871 | 1,106 | 16,089 | The same |
| B | 71003 | 16 | 340 | 116,129 | 723 | 21,028 | Passed |
| C | 71005 | 41 | 389 | 105,415 | 848 | 14,019 | Failed: a live pin was denied, and `pins` was empty |
| D | 71006 | 39 | 326 | 122,962 | 587 | 16,246 | Passed. It had no wipe of all catalog nodes, and no Go client |
| E | 71007 | 52 | 316 | 80,624 | 794 | 8,249 | Failed one check: `pins` was empty. The longest call took 15.4 s |

After a wipe or restore of all catalog nodes, the source keeps its holds for a pin lifetime and `status` says so, as the manual describes. The first two runs had a lifetime of a day, so the checker
reported that. Later runs had 60 s, allowed those lines of `status` until the end, and then required none. One rule was wrong and was dropped: it expected `status` to name a dead worker.

`farsnap lab check --source btrfs --seed 71004 --for 4m --rate 200` passed all 17 checks at B, with 33 faults and 1,637,353 calls. Only it had power losses, bad disks and lying suppliers.

`e2e/bugs/upgrade/site-upgrades-whole.sh` held at E from both d25255d and 0640bcf, on btrfs and the `directory` driver. At A it had failed from 0640bcf, because it expected
[a pin of 0.1.0](old-pin-is-everybodys.md) to stay open to all. It now requires the refusal, and then takes the changelog's step.

## Finds

- [A wiped site denies a live pin](wiped-site-denies-a-live-pin.md), and [`unpin --all` misses pins after a wipe](unpin-all-misses-pins-after-a-wipe.md). Both scripts hold at E.
- **Open:** just after all catalog nodes are wiped and started, `farsnap pins` can list nothing and exit 0, though pins are live. They were listed again three seconds later. It showed in seeds 71005 and 71007,
  and has no script. The reply is marked `Unvouched`, which `cmd/farsnap/pins.go:33` ignores.

## What was and wasn't checked

Checked: one snapshot in a view, and one tree in a job; never an older snapshot; right bytes, listings and attributes; no failed call; applied snapshots and hydrated files outlast restarts; offline jobs;
named, shared, ended and lapsed pins; evacuation; retirement; mounts outlast their agent; no daemon dies by itself; recovery within two minutes; nothing left over. A stall counted only if it lasted over
five seconds beyond the faults that excuse one. Whether `status` names a dead node was sampled about once a run.

The record couldn't check these promises:

- Bytes on the link: merged fetches, no full retransfer or rescan, prefetch budgets, holes, shares and limits.
- Scale, starvation under a storm, and bounds on memory.
- Power cuts; full, hung or damaged disks; eviction; broken holds; suppliers that lie; restores of most stores with the catalog nodes. `lab check` has most of these.
- The source lost with all catalog nodes, long outages, `takeover`, `dismiss`, mirrors and second destinations.
- Subtrees, pin limits, `--max-age`, read timeouts, shells, scratch, xattrs, ACLs and file permissions.
- ZFS, the `directory` driver under faults, btrfs's special cases, Slurm and `warm`.
- Certificates and roles, metrics and alerts, configs, packages, unknown formats and rolling upgrades.
