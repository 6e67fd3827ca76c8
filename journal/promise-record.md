# A record checked against the promises

A tester of the promises, who wrote none of the code, recorded what clients sent and got back under faults, and judged each record. No run had a wrong byte, a mixed or older tree,
an unexcused failure or a lost pin. Some missed deadlines, and two found bugs. [The last runs](#the-last-runs) of that time left three things open. [The newest](#with-readers-rules-and-layers) are at the end.

## Method

`e2e/record`, an earlier tester's load and judge, shares no code with farsnap. It ran the unchanged program as separate processes: a source, and at each site three voters,
three stores, a mirror and three workers. The tree changed about every two seconds, and a hold budget of 1 MB kept evacuation going. The truth was read from the source's snapshots by ordinary system calls.

Up to three faults overlapped. Nodes were killed, stopped, paused, cut off, wiped, restored from copies and retired, alive and dead. They lost power and open files, and their disks filled and stalled.
Losses also hit most or all voters at once, and the source. At the end the long pins read again what they had read, with the source stopped, and then their whole trees.
Each seed was new and ran once, with `-overlap 3`, on one 32-core machine at load averages of 30 to 350.

## Runs

| Seed | Final code | Driver | Sites | Load | Faults | Views | Checked calls | Longest call | Result |
|---|---|---|---|---|---|---|---|---|---|
| 93101 | No | btrfs | 2 | 3 min | 33 | 877 | 10,992 | 13 s | Passed |
| 93102 | No | `directory` | 1 | 6 s | 0 | 3 | 28 | Under 1 s | Set-up failed: see below |
| 93103 | No | `follow` | 2 | 3 min | 41 | 924 | 12,424 | 22 s | Passed |
| 93104 | Yes | `directory` | 2 | 2 min | 23 | 474 | 6,495 | 9 s | Passed |
| 93105 | Yes | btrfs | 1 | 75 s | 21 | 168 | 2,511 | 13 s | Passed |
| 93106 | Yes | `follow` | 1 | 75 s | 16 | 204 | 2,932 | 9 s | Passed |
| 93107 | Yes | btrfs, `-tight` | 1 | 60 s | 15 | 75 | 918 | Under 1 s | Passed, without `hydrated-stays` |
| 93108 | Yes | btrfs | 1 | 45 s | 16 | 141 | 1,967 | 5 s | Passed. Its faults were 11 `holds break`, a takeover and four losses of `source.dir` |

Faults leave out the stops for making backups. The runs of under two minutes had shorter faults, and skipped `no-leak`, which can wait for minutes. No one run had every kind of fault.
Seven calls failed, three after an unpin and four after a broken hold, and three views failed while their agent was stopped.

**Seed 93102** was the harness's fault. It pruned all that lay beside the snapshots, and so tried to delete the source's new `.farsnap-copy-*`, which the manual says to spare. That is mended, and the seed wasn't run again.

Two fixes came after that "final" code: [a retiring store's rest](bugs/retirement-rests-too-long.md) and [the catalog's copy on a cramped btrfs](bugs/catalogs-copy-takes-the-last-chunks.md). Their author then ran seed 93201
on btrfs for 90 s. It passed, with 2,494 checked calls.

**Upgrades.** On the final code, `e2e/bugs/upgrade/site-upgrades-whole.sh` held from both d25255d and 0640bcf, on btrfs and the `directory` driver. Each ran once.

**A lead, with no script.** In seed 93101, `retire` of a live store said that the site had no such node, as all voters were starting after a wipe. It worked five seconds later.
`Retire` in `internal/meta/control/retire.go` checks the name against the present list, which probably lacked the store until it enrolled again.

## The judge can fail

Each passing record was forged in the ten ways of `forge.go`, and all were caught. Those spoil many events at once, so the record of seed 93101 was also spoiled in 12 ways of one event each:
a wrong bit, a short read, a lost name, an extra name, a wrong owner, an `EIO`, an older snapshot, an empty `pins`, a crash, a failed recovery, a leak, and an `EIO` without the source.

**It caught 11, and excused the last.** `hydrated-stays` excuses a file if its pin read it around the loss of any one node, even one without a store. With all 547 such reads forged, it caught 257.
The judge counts each use of that excuse, and no real run used it.

It has other blind spots. It doesn't judge a `pins` that fails, or bound a stall that ends. A daemon may exit while its own disk fails, as one voter of seed 93101 did when its disk was full.
On `follow` and `directory`, a snapshot's truth is chosen by the generation that its first view shows.

## What was and wasn't checked

Checked: one snapshot in a view, and one tree in a job; never an older snapshot; right bytes, listings, attributes and one xattr; subtrees; no failed call or refused job; hydrated files outlast restarts, and read without
the source; named, shared, closed and ended pins, and `pins`; evacuation; retirement; broken holds; one takeover; mirrors; a second destination; no daemon dies by itself; recovery within two minutes; no holds or evacuated data left over.

These records couldn't check:

- Bytes on the link: merged fetches, no full retransfer or rescan, prefetch budgets, holes, shares and limits.
- Scale, storms and feeds, starvation, and bounds on stalls and memory.
- Flipped bits, suppliers that lie, and restores of most stores with the catalog nodes, which `lab check` has. Seed 93107 had small stores, but nothing counted evictions.
- The source lost with all catalog nodes, a site with one catalog node, long outages and `dismiss`.
- ZFS, btrfs's special cases, Slurm, `warm`, the Go client, and mapped or direct reads.
- Lapses, pin limits, `--max-age`, shells, scratch, ACLs and file permissions.
- The truth of `status`, certificates and roles, metrics and alerts, configs, packages, unknown formats and rolling upgrades.

## A second tester's runs

A later tester of the core added a source on ZFS, and the checks and load that `e2e/record/README.md` now lists. The sections above describe the recorder before that.
These ran on the code after the two fixes, at load averages of 90 to 350. The recorder grew between them: the first two had the old one, and sparse files came with seed 95106.

| Seed | Source and options | Load | Checked calls | Result |
|---|---|---|---|---|
| 95101 | btrfs | 5 min | 10,265 | Passed |
| 95102 | `directory`, `-tight -combined` | 5 min | 6,531 | Passed |
| 95104 | btrfs | 4 min | 16,415 | Broke `true-status`: [a damaged label](bugs/damaged-label-is-never-mended.md) |
| 95105 | OpenZFS 2.3 | 4 min | 16,751 | Likewise; all else held |
| 95106 | btrfs, 4 stores | 4 min | 9,836 | Passed |
| 95108 | `directory`, 2 stores | 4 min | 6,938 | Broke `hydrated-stays`: [evacuated holes](bugs/evacuated-holes-need-the-source.md) |
| 95110 | `follow`, `-tight -copies 1` | 4 min | 8,428 | Passed |
| 95111 | OpenZFS 2.3 | 7 min | 12,916 | No wrong answer. Failed `verifies`, `pinned-stays` and `recovers` by their deadlines, and `no-stall` if judged in mid-run. The emulated machine was saturated, but no rerun has shown that to be the cause |
| 95112 | btrfs, 2 sites | 5 min | 37,913 | Passed |

Three more on ZFS prove nothing. Seed 95103 had a fault in the recorder, 95107 didn't start in time, and 95109 cut the source's power so often that it was seldom up. So power cuts on ZFS are as good as unchecked,
and with the sparse files a ZFS run needs an idle machine. Only 95104 and 95105 of the new recorder's runs waited for `no-leak`.

With all 15,848 rereads of seed 95112 forged as `EIO`, `hydrated-stays` caught 15,820. The new checks have forgeries, except `verifies`, which has failed only for want of an answer.

**Leads.** In seed 95112 two empty stores stayed `copying` for 160 s with no fault. Sparse files' nearly empty blocks seem to be kept uncompressed at times, which would fill the share for evacuated data early.

Of the list above, these runs added ZFS, flipped bits in stores, `warm`, mapped and direct reads, a loose bound on stalls, rescans, and whether `status` names a dead node. The rest is still unchecked.

## The last runs

A last tester, who changed no code, made five runs at load averages of 10 to 120. "Final code" here has the last fixes, to Slurm's views and to an earlier set-up's holds.
All but the one on ZFS had `-overlap 3 -for 2m`, and only the first of seed 97101 waited for `no-leak`. None had a wrong answer or an unexcused failed call.

| Seed | Final code | Source | Sites | Faults | Views | Checked calls | Longest call | Result |
|---|---|---|---|---|---|---|---|---|
| 95111 | No | OpenZFS 2.3 | 1 | 11 | 948 | 13,232 | 42 s | Broke `recovers` |
| 97101 | No | `directory` | 2 | 33 | 699 | 16,943 | 20 s | Broke `verifies` and `true-status` |
| 97102 | No | `follow` | 1 | 27 | 320 | 8,610 | 11 s | Passed |
| 97103 | Yes | btrfs | 1 | 28 | 321 | 6,159 | 24 s | Passed |
| 97101 | Yes | `directory` | 2 | 34 | 751 | 17,757 | 15 s | Passed |

Seed 95111 had its earlier options: `-cpus 4 -for 7m -overlap 1 -leaks=false -faults source-power,source-power,source-power,source-power,lose-source,lose-catalogs,retire`.
The source came back from four power cuts. The run stopped before `verify` and the last reads, so it doesn't show why those were late the first time.
It does show that the emulated machine has no idle time for long stretches, with the source taking about 60% of it.

Three things are open. Each showed once and has no script, so none is in `e2e/bugs/open.txt`.

- [A busy source's sparse files fill the share for evacuated data](bugs/busy-source-fills-the-evacuated-share.md), in seed 95111.
- [`status` calls a pin's blocks lost, though no read fails](bugs/status-calls-a-read-pin-lost.md), in seed 95111.
- [`verify --contents` doesn't end within two minutes](bugs/verify-contents-does-not-end.md), in seed 97101. That seed ran again to catch the wait in progress, and its first result stands.

## Earlier runs

For the release before, another tester used a load and checker that aren't in the repository, on btrfs with one site and eight agents. That checker caught 19 forgeries of each of two records.

| Seed | Faults | Views | Result |
|---|---|---|---|
| 71001, 71002 | 13, 15 | 286, 492 | Reported only the documented wait for holds after a wipe |
| 71003 | 16 | 340 | Passed |
| 71005 | 41 | 389 | Failed: a live pin was denied, and `pins` was empty |
| 71006 | 39 | 326 | Passed, with no wipe of all catalog nodes |
| 71007 | 52 | 316 | Failed: `pins` was empty |

`farsnap lab check --source btrfs --seed 71004 --for 4m --rate 200` passed, with 33 faults and 1,637,353 calls. The three finds are fixed: [a wiped site denied a live pin](bugs/wiped-site-denies-a-live-pin.md),
[`unpin --all` missed pins](bugs/unpin-all-misses-pins-after-a-wipe.md), and [`pins` listed nothing](bugs/pins-lists-nothing-after-a-wipe.md).

## With more faults

Another tester added crash loops, kills during a recovery, reset connections, flipped bits in catalogs, a frozen tree, and the loss of all voters together with the source or a store.
The judge gained `verbs-wait`, false reports of loss, reused numbers and `snapshot --wait`. A broken hold now excuses only changed files. The first two runs had the earlier recorder.
The code took other people's fixes between runs, and load averages were 40 to 330. No run had a wrong byte, or a mixed or older tree.

| Seed | Source and options | Load | Checked calls | `no-leak` | Result |
|---|---|---|---|---|---|
| 110101 | btrfs | 4 min | 10,810 | Yes | Passed. `verify --contents` took 98 s, at a load average of 300 |
| 110102 | `directory`, 2 sites | 3 min | 19,819 | No | Passed |
| 110103 | OpenZFS 2.3, with three power cuts | 5 min | 13,000 | Yes | Passed |
| 110104 | btrfs | 4 min | 19,330 | No | Broke `no-crash`: [a store never starts again](bugs/store-killed-at-first-start-never-starts.md). It was mended by hand, and the rest held |
| 110105 | OpenZFS 2.3 | 1 min | | No | Stopped: the emulated kernel crashed as it booted. The recorder now boots it again |
| 110106 | `directory`, 2 sites | 4 min | 29,536 | No | Passed |
| 110107 | OpenZFS 2.3, with losses | 7 min | 20,663 | Yes | Broke `verifies` by its deadline |
| 110108 | `follow`, 2 sites, broken holds | 3 min | 21,897 | No | As 110104 |
| 110109 | btrfs, 2 sites, takeovers | 3 min | 10,798 | No | Broke `recovers`: [a mapped read](bugs/mapped-read-of-an-ended-pin-never-ends.md). Broke `pinned-stays`: a pin ended after a restore of both sites, whose logs fit [the overwritten copy](bugs/restored-source-overwrites-the-catalogs-copy.md) |
| 110110 | btrfs, `-combined` | 4 min | 13,481 | No | Passed |
| 110111 | btrfs, 2 sites | 3 min | 27,775 | No | Passed |
| 110112 | `directory`, `-read-only`, 2 sites | 3 min | 27,384 | No | Broke `ended-stays-ended`, and three checks that follow from it: [`unpin` ended nothing](bugs/unpin-succeeds-and-ends-nothing.md) |
| 110113 | btrfs, 2 stores | 3.5 min | 8,386 | No | Passed |

**ZFS.** In seed 110107 `verify --contents` was slow, and not stuck: the store that was watched read a new page of 4,096 blocks about once a minute. The emulated source must read and hash
each copy of the sparse files' nearly empty blocks in full. The deadline is unchanged. Evacuated data also [filled its share](bugs/busy-source-fills-the-evacuated-share.md), and a `retire` took 77 s.
Neither ZFS run had the false report of a loss that seed 95111 had.

## With a long link and other sites

The next tester first read the judge's changes. They loosen nothing for the earlier faults. One `lose-both` had switched off `no-starting-over` for the rest of a run, and now does so only until the sites have caught up.
The record of seed 120001 was then spoiled in one event at a time, 30 times in each of 11 ways. The judge caught every wrong bit, short read, lost name, empty `pins`, failed verb and crash.
It caught 27 to 29 of the errors, refusals and lowered numbers, which it can excuse. **It caught no stall of 60 s:** faults come too often for `no-stall` to see one in mid-run.

The recorder gained a delayed link, lost packets, a power cut of the source's btrfs, evictions, and sites of one or five voters or one store. Its jobs now race to make a name, time out, are killed,
keep files open, and use the Go client. The tree has ACLs, changes of type and a wide directory, and hard links and lookups are judged. The first two runs had the earlier recorder, and the rest gained these by steps.
From seed 120003, all but 120004 had `-delay 30ms`. The code took other people's fixes between runs, and load averages were 30 to 370. No run had a wrong byte, or a mixed or older tree.

| Seed | Source and options | Load | Checked calls | `no-leak` | Result |
|---|---|---|---|---|---|
| 120001 | btrfs | 4 min | 15,051 | Yes | Passed |
| 120002 | `directory`, 2 sites | 4 min | 33,595 | No | Passed |
| 120003 | `follow` | 3 min | 10,534 | No | Passed |
| 120004 | OpenZFS 2.3, with two power cuts | 5 min | 6,523 | Yes | Broke `recovers` and `verifies` by their deadlines |
| 120005 | btrfs, 1 voter, 2 stores | 4 min | 16,214 | Yes | Passed |
| 120006 | btrfs, 5 voters, `-combined -tight` | 4 min | 8,056 | No | Passed |
| 120007 | btrfs, with six cuts of its power | 3 min | 5,191 | No | Passed |
| 120008 | OpenZFS 2.1, `-sparse=false` | 5 min | 17,130 | Yes | Passed |
| 120009 | `directory`, `-read-only`, 2 sites of 1 voter | 4 min | 28,941 | No | Passed |
| 120010 | `follow`, 1 voter, `-combined` | 4 min | 14,146 | Yes | Broke `true-status`: [a file's last hole is called lost](bugs/last-hole-is-called-lost.md) |
| 120011 | btrfs, 2 sites, mostly losses | 4 min | 23,844 | No | Broke `pinned-stays`, by the judge's mistake |
| 120012 | OpenZFS 2.3, `-sparse=false`, with seven power cuts | 5 min | 13,043 | No | Passed. Its longest call took 152 s |
| 120013 | `directory`, `-copies 1`, broken holds | 4 min | 9,086 | No | Passed |
| 120014 | btrfs, after that hole's fix | 3 min | 5,528 | No | Passed |

**Seed 120011.** A listing failed in a blackout, after its view's read timeout of 3 s. The manual allows that of any call, and the judge's new rule for timeouts had covered only reads. With that mended, the same record passed.
A second reader checked the rule against promises.md. It excuses only `EIO`, in a view with a timeout, once that has passed. Only the new jobs that give up record one, so no earlier check is looser.
It times a whole listing or series of reads, so it would miss one call that fails early in a slow series.

**Seed 120004.** The source had four minutes to ship a snapshot after losing its directory. It was down for about 90 s of them, through two power cuts and a kill, and never up for over about a minute.
The emulated machine was short of CPU: the recorder's own walk of a snapshot took about 40 s then, against 5 to 15 s at other times. The snapshot arrived within 30 s of the deadline. `verify --contents` had done 40% at its own.
The runs without sparse files are the control, and passed. No goroutines were recorded during the wait, so another cause isn't ruled out.

These runs couldn't check:

- Bytes on the link, scale, storms, starvation, and bounds on stalls and memory.
- That a read timeout fires in time. It is only checked not to fire early.
- Lapses, pin limits, `--max-age`, shells, scratch, Slurm, and the enforcement of modes and ACLs.
- Plain copies, `follow` on ZFS, lost workers, real reboots other than on ZFS, restores of most stores, outages of hours and `dismiss`.
- Certificates, metrics, configs, packages, formats and upgrades.

## After the last fixes

A tester who changed no code ran each seed once, beside a CI run. The code had the fix for [a leader whose disk hangs](bugs/nothing-is-released-while-a-leader-hangs.md).

| Source | Sites | Seed | Load | Faults | Checked calls | Result |
|---|---|---|---|---|---|---|
| OpenZFS 2.1, emulated | 1 | 130001 | 5 min | 38 | 16,874 | Fails `pinned-stays`: one `warm` says that 4 KiB is cold again, with no store down |
| btrfs | 1 | 130002 | 4 min | 44 | 11,902 | Passes |
| directory | 2 | 130003 | 4 min | 51 | 25,241 | Passes |
| btrfs, with six takeovers | 2 | 130004 | 3 min | 30 | 8,585 | Fails `verifies`: no store has some files of one pin. Fails `enough-load`: 2,197 more calls couldn't be checked |

| Seed | Options |
|---|---|
| 130001 | `-driver zfs -cpus 3 -sparse=false -delay 30ms` |
| 130002 | `-overlap 3 -delay 30ms -library` |
| 130003 | `-driver directory -sites 2 -overlap 3 -leaks=false` |
| 130004 | `-sites 2 -overlap 3 -leaks=false -faults takeover,takeover,takeover,takeover,takeover,pause,pause-many,cut,lose-catalogs,lose-majority,lose-node,lose-source` |

**Seed 130001.** A `warm` of one file exited with 1: "4.0 KiB of these files is cold again". The only fault then was `resets` at `x-worker0`, and the stores logged nothing.
`warm` ends by asking each store what it holds. Its `auditor` leaves out a store whose call fails, with no second try, and `ColdBytes` takes all that the rest lack.
So a reset connection would give this false alarm. The record doesn't name silent stores, but a script has since shown that, and it is [fixed](bugs/reset-makes-warm-call-a-file-cold.md). The judge found no unexcused failure of a read.

**Seed 130004.** Each takeover deletes all the source's snapshots. The pin that `verify` named was made before the last two, so the loss is one that the manual allows, and `verifies` has no excuse for it.
The first takeover came as snapshot 7 was being pinned, and the record has no truth for it. Its 103 views are the only ones without one. The judge is unchanged, and the run counts as failed.

The recorder doesn't aim at leaders or note who leads. Nine pauses and cuts hit voters. A separate script, with one job and no load, froze a leader's disk, left it alone with a restarted source,
paused a leader, and paused both followers. The job read the right bytes, and only unneeded holds went. The gaps of the section above remain.

## After the turn for spare writes

The runs above lack the fix for [second copies on a busy disk](bugs/busy-disk-starves-a-second-copy.md). Another tester who changed no code made one run with it, beside a CI run.

| Source | Sites | Seed | Load | Faults | Checked calls | Result |
|---|---|---|---|---|---|---|
| btrfs | 1 | 140001 | 2 min | 24 | 7,390 | Passes, and all 21 forgeries are caught |

Its options were `-overlap 3 -leaks=false -keep -faults usual,retire,retire,retire,retire,retire,retire,retire-two,retire-two,retire-dead`.
Five of the faults were retirements of stores, and lasted 5 to 10 s each. The longest call took 2 s. For want of time, the run didn't wait for `no-leak`.
The recorder doesn't try to saturate a disk, so the run doesn't show that a spare write ever needed its turn.

The tester also read the fix, and found no way for it to lose a write, make one twice, or miscount queued bytes or reserved room.

**A lead, from reading only.** A turn is for one frame, but a put has about 2 MiB of them, waits for all, and has no deadline of its own. If bulk writes leave no room in any batch,
a put of 32 frames takes 256 batches. So a retirement with many second copies to make onto such a disk advances, but may still be slow.

## With a judge that sees stalls

Another tester mended the recorder and ran each seed once, at load averages of 25 to 140. The code took other people's fixes between runs. No run had a wrong byte or a mixed tree.
Of 21 runs, 12 passed, seven failed, and two were controls. Only 150008 and 150017 waited for `no-leak`, which held. Runs with takeovers had the faults of seed 130004.

| Seed | Source and options | Load | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|---|
| 150001 | btrfs, 2 sites, takeovers; the earlier recorder | 3 min | 31 | 16,404 | | Broke `verifies`, by the judge's mistake |
| 150002 | btrfs; the earlier recorder | 4 min | 45 | 15,934 | | Passed |
| 150003 | btrfs, 2 sites, takeovers | 3 min | 31 | 19,949 | 22 | Passed |
| 150004 | btrfs, `-longest 70s` | 5 min | 22 | 22,364 | 18 | Passed |
| 150005 | `directory`, 2 sites | 4 min | 52 | 23,515 | 17 | Passed |
| 150006 | btrfs; a control | 3 min | 39 | 8,416 | | Broke two other checks, but not `no-stall` |
| 150007 | OpenZFS 2.1, `-sparse=false` | 5 min | 34 | 17,168 | 28 | Passed |
| 150008 | `follow`, broken holds | 4 min | 48 | 9,925 | | Broke `no-stall`, by the recorder's mistake |
| 150009 | btrfs; a control | 2.5 min | 27 | 6,854 | | Broke `no-stall`, as it should, and two others |
| 150010 | btrfs, `-overlap 1 -longest 120s` | 5 min | 15 | 20,449 | 29 | Passed |
| 150011 | btrfs, `-combined` | 4 min | 36 | 12,727 | 21 | Passed |
| 150012 | btrfs, 2 sites, takeovers | 3 min | 31 | 12,390 | | Broke `no-stall` and `recovers`: [a mapping of lost bytes](bugs/frequent-signals-keep-a-lost-mapping-waiting.md) |
| 150013 | `follow`, broken holds, more losses | 4 min | 54 | 13,971 | | Broke `applied-stays`: [`wait` returns early](bugs/wait-returns-before-the-stores-know.md). Broke `verifies` |
| 150014 | `directory`, `-read-only`, 2 sites | 4 min | 43 | 28,470 | 25 | Passed |
| 150015 | btrfs, 5 voters, `-tight` | 5 min | 25 | 16,008 | 30 | Passed |
| 150016 | btrfs, 2 sites | 4 min | 51 | 39,204 | 20 | Passed |
| 150017 | btrfs, 1 voter, 2 stores | 4 min | 32 | 14,850 | 16 | Passed |
| 150018 | btrfs, 2 sites, takeovers | 3 min | 31 | 15,791 | | As 150012, before that fix |
| 150019 | `directory` | 3 min | 37 | 8,381 | 2 | Passed. Most voters were sick for most of it |
| 150020 | btrfs, takeovers | 2 min | 21 | 4,672 | | Broke `verifies` |
| 150021 | btrfs | 3 min | 38 | 9,444 | | Broke `pinned-stays`: a read timeout came early |

**Stalls.** Any fault on any machine used to excuse a wait. Now only those that the call depends on do, as `e2e/record/README.md` says. In the controls an agent was paused for 60 s without the recorder's knowledge.
In 150006, losses of most voters explained all but 17 s of that. In 150008 the recorder took a restored head for the present one, and wiped the source while new jobs still waited for the tree. It now records when each voter has caught up.
A second reader found four excuses too wide. Three were narrowed before the last two runs, and the recorder's README has what remains.

**Seed 130004 was the judge's mistake**, as far as a repeat can show. In 150001 `verify` called three pins hurt at one site and four at the other, and exactly so many gave `EIO`, never for a chunk that they had read before.
The judge now asks for such proof. For `enough-load`, a takeover reads the snapshots' truth before it deletes them. No run had an unchecked call, but nor did 150001 without that change.

**Left open**, with no script:

- In 150013 and 150020 `verify` named an unnamed pin that the recorder doesn't read, so the judge can't confirm it. In 150013 the source had logged that pin's broken hold, and a restore had brought it back after its end. The other wasn't traced.
- In 150021, with the source down, a mapped read timed out. The job touched the page again 59 ms later, and got `SIGBUS` in 10 ms, though its timeout was 1 s. The agent [took that for the same fault](bugs/second-fault-skips-its-timeout.md).
- In 150012 and 150018 each read of a lost file took about 0.5 s to fail. The cause is unknown.
- With an agent paused for over 20 s, `pins`, `unpin` and `warm` fail and say "try again". Views wait.

## Before the release

A tester who wrote none of the code, and changed neither it nor the recorder, ran each seed once, two at a time beside the test suite. No check broke, but seed 160004 is no pass.
Five fixes came during the runs, in this order: for [holds on another file system](bugs/start-on-another-btrfs-releases-live-holds.md), for [closed pins after a restore](bugs/restore-of-all-nodes-shares-a-closed-pin.md), for the age of a renamed btrfs snapshot,
for bad braces in a list for `warm`, and for a contested leader's list of pins.

| Seed | Fixes lacking | Source | Load average | Faults | Checked calls | Longest call | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|---|---|---|
| 160001 | 5 | btrfs | 7 to 192 | 42 | 10,463 | 43 s | 9 | Passed |
| 160002 | 5 | `directory`, 2 sites | 7 to 192 | 32 | 24,071 | 26 s | 21 | Passed |
| 160003 | 5 | `directory`, 2 sites, losses | 154 to 268 | 28 | 17,390 | 43 s | 17 | Passed |
| 160004 | 5 | btrfs, 2 sites, takeovers | 89 to 287 | 33 | 14,150 | 66 s | 20 | No pass: a forgery was missed |
| 160005 | 3 | OpenZFS 2.3 | 89 to 287 | 32 | 9,767 | 26 s | 15 | Passed |
| 160006 | 3 | Plain copies, 2 sites | 41 to 176 | 46 | 25,130 | 27 s | 20 | Passed |
| 160007 | 2 | btrfs, losses | 32 to 114 | 21 | 6,736 | 11 s | 30 | Passed |
| 160008 | 2 | `directory` | 19 to 41 | 26 | 4,306 | 15 s | 4 | Passed |
| 160009 | 0 | btrfs, losses | 18 to 30 | 21 | 6,357 | 36 s | 19 | Passed |
| 160010 | 0 | Plain copies, losses | 13 to 21 | 22 | 7,109 | 32 s | 20 | Passed |

| Seed | Options |
|---|---|
| 160001 | `-for 3m -overlap 3 -delay 30ms -library` |
| 160002 | `-for 3m -overlap 3 -driver directory -sites 2` |
| 160003 | As 160002, with `-read-only -faults lose-both,lose-both,lose-catalogs,lose-catalogs-and-store,lose-majority,lose-source,lose-node,unmount,link-cut,offline,kill-agent,kill,pause,cut,tree-power,snapshot` |
| 160004 | `-for 150s`, and those of seed 130004 |
| 160005 | `-for 4m -driver zfs -cpus 3 -sparse=false -delay 30ms -faults usual,source-power,source-power` |
| 160006 | As 160002, with `-sparse=false` |
| 160007 | `-for 2m -overlap 3 -faults lose-both,lose-catalogs,lose-catalogs-and-store,lose-majority,lose-source,lose-node,tree-power,snapshot,link-cut,offline,kill-agent,pause,cut` |
| 160008 | `-for 75s -overlap 3 -driver directory -longest 15s -faults usual,lose-source,lose-source,lose-both,unmount,unmount` |
| 160009 | As 160007, with a second `lose-both` at the front |
| 160010 | As 160009, with `-driver directory -sparse=false`, and `unmount` at the end |

Only 160001 waited for `no-leak`, which held. The rest had `-leaks=false`.

**Plain copies.** The recorder's `directory` source follows read-only btrfs snapshots. For 160006 and 160010, a wrapper of `btrfs` on its `PATH` made each with the manual's `cp -a`, `sync`, pause and rename instead, and pruned with `rm`.
The copies' names had serial numbers, not times. In 160006, jobs saw 21 of 44 copies.

**Seed 160004** exited with 2, since `pinned-stays` passed the forgery that makes read timeouts fire early. A takeover excuses any `EIO` of an older pin's read, and all 15 reads that counted as timed out had such pins.
Judging that forgery alone showed it: the calls excused by a broken hold rose from 3,094 to 3,109. So this record says nothing about early timeouts.
Its longest calls failed after the last minute with a store down, in which reads of lost blocks wait. The median `EIO` took 0.4 s, as in seed 150012, which is still untraced.

**The judge can fail.** It caught all of `forge.go`'s forgeries of each passing record. The record of 160001 was also spoiled in one random event at a time, three times in each of six ways:
a wrong bit, a short read, a lost name, an `EIO`, a lowered snapshot number and a refused view. It caught all 18.

These runs checked the brief's four promises, and the rest of `e2e/record/README.md`'s table. They couldn't check:

- What sets off most of the README's known issues: restores of all catalog nodes and stores, disk images, moved nodes, failed or renamed copies and receives, mounts as snapshots, and unmounts under a read. So they show no more of the five fixes than that they broke nothing here.
- A power cut on ZFS, since seed 160005 drew none. Nor did any run have `follow`, `holds break`, full stores or nodes with both roles.
- That `status` names a dead node, but for a few reports: most faults were too short.
- `hints-only`, suppliers that lie, bytes on the link, prefetch budgets, storms, starvation and scale.
- Bounds on memory and on the source's space, the bound of 5 s on stalls, that a timeout fires in time, and that a waiting reader can be killed.
- Outages of hours, lapses, pin limits, Slurm, the enforcement of modes and ACLs, certificates, formats and upgrades.

## After the simpler rules

A tester who changed no product code extended the recorder and ran each seed once, at load averages of 40 to 440. The code took others' fixes between runs. No run had a wrong byte, a mixed tree or an older snapshot.

**Others' changes to the recorder were looser in two ways.** Plain reads had become one page each, so none could be cut short, and `ReadAt` had always hidden a short count. They are now one `pread` of a chunk.
And every site accepted one copy, so the default went unchecked. Only one that may be left with a single store does now.

**New:** machines with several stores, `restore-site` and `claims`, `never-silent`, and copies made with `farsnap publish`. A second reader found seven excuses too wide, and six were narrowed.
The other stays: after a restore `hydrated-stays` is off, since a worker's cache can give a later pin what the stores have lost.

| Seed | Source and faults | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|
| 170001 | btrfs | 27 | 3,952 | | Broke `recovers`, by an outdated expectation |
| 170002 | `directory`, 2 sites | 28 | 13,209 | | The same |
| 170003 | btrfs, restores | 9 | 7,569 | | Broke `verifies`, by the judge's mistake |
| 170004 | btrfs, 6 stores on 3 machines | 31 | 7,693 | 11 | Passed |
| 170005 | `directory`, 2 sites | 32 | 24,256 | | Broke `no-stall`: [a source in doubt](bugs/doubt-holds-an-evacuated-hole.md) |
| 170006 | btrfs, broken holds | 26 | 9,025 | 20 | Passed |
| 170007 | btrfs, frozen and full disks | 11 | 14,754 | 20 | Passed |
| 170008 | `directory`, 6 stores on 3 machines | 33 | 12,002 | 17 | Passed |
| 170009 | `directory`, restores | 20 | 11,301 | | Broke `claims`, `jobs-start` and `verbs-wait`: a blackout unclaimed pins |
| 170010 | `directory`, 2 sites | 34 | 24,491 | | As 170005 |
| 170011 | Published copies, with `no-leak` | 36 | 12,889 | 24 | Passed |
| 170012 | `directory`, only `lose-both` | 3 | 3,951 | 19 | Passed |
| 170013 | `directory`, none | 0 | 5,214 | 30 | Passed |
| 170014 | btrfs, 2 sites, `-library` | 38 | 32,832 | | Broke `jobs-start`: the recorder gave its library job a flag that it lacks |
| 170015 | btrfs, restores | 13 | 5,670 | 10 | Passed |
| 170016 | `follow`, `-library`, with `no-leak` | 38 | 12,426 | 9 | Passed |
| 170017 | btrfs, takeovers and broken holds | 20 | 11,910 | 20 | No pass: `pinned-stays` missed a forgery, as in 160004. All 20 `run`s with a failed call failed |

**Seeds 170001 and 170002** retired two stores of three, which now waits for the evacuated pins to end. Both retirements wait, though one could go.

**Seed 170003.** `verify` rightly named a pin that had ended after the backup and come back without its hold. The judge now allows that of such pins alone.

**Seeds 170005 and 170010.** Reading an evacuated sparse file took 31 to 34 s. The first guess was 89 samples of two search rounds each, which gives the same time, but two scripts with a dead store showed nothing.
Both records had a hold without a number, which led to the script. c593eaaa has the bug too.

**Seed 170009.** An agent remembered a pin that a restore had lost, and showed that loss again at each later restart. `pins/blackout-after-a-restore-unclaims-pins.sh` shows it.

### After those fixes

The seeds that had broken ran again with their options. A seed doesn't fix the timing, so a pass doesn't show that the trigger came again. The two scripts show that the bugs are fixed.

| Seed | Program | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|
| 170010 | b6578ed1 | 32 | 21,726 | 22 | Passed |
| 170002 | b6578ed1 | 33 | 23,602 | 24 | Passed, with one copy accepted |
| 170018 | b6578ed1 | 24 | 11,761 | 17 | Passed |
| 170005 | 1b6014fd, with the last fixes | 26 | 19,893 | 22 | Passed |
| 170009 | The same | 16 | 6,518 | 15 | Passed. Three restores cost 80 reads an `EIO`, as the manual allows, and 13 claims gave the right pins |
| 170010 | The same | 31 | 20,098 | 26 | Passed |
| 170019 | The same | 24 | 8,472 | 20 | Passed, with one machine's stores put back from a backup |

| Seed | Options, beside `-leaks=false` |
|---|---|
| 170002 | `-for 3m -overlap 3 -driver directory -sites 2` |
| 170005 | As 170002, with `-stores 4` |
| 170010 | As 170005, with `-faults usual,retire,retire,lose-both,lose-both` |
| 170009 | `-for 3m -driver directory -stores 4 -sparse=false`, and as faults `restore-site` six times, then `kill-agent,pause,link-cut,snapshot` |
| 170018 | `-for 150s -driver zfs -cpus 3 -sparse=false -delay 30ms -stores 4` |
| 170019 | `-for 3m -overlap 3 -delay 30ms -library -stores 6 -disks 2`, and as faults `usual`, `lose-machine` 20 times, then `kill-machine` and `kill-agent` twice each |

Each record was forged in 21 to 25 ways, and the judge caught all. These runs, and those above, couldn't check:

- A signal for a read that fails after its first page. The recorder allows for one, but none came.
- `no-leak` on the last program. It held in 170011 and 170016.
- Whether a file that gives `EIO` after a restore, a broken hold or a takeover had to be lost.
- Racks, the mending of an earlier release's placement, `kept_for`, a full second place, disk images and `dismiss`.
- Slurm, shells, writable layers, nested subvolumes, closed folders, certificates, formats and upgrades.
- Bytes on the link, storms, starvation, scale, bounds on memory, and outages of hours.

## With racks, caches and runners

A tester who wrote none of farsnap compared the manual with the record's checks again. Its three workers had no disks, its stores one disk and no rack, and no job loaded a program.

| The manual now promises | What the record does about it |
|---|---|
| A worker's disk costs only time, if it is damaged, full, lost or stalled | `-caches`, and five faults of those disks. Only the one that kills the agent excuses a wait |
| So does a slow or dead worker of a pool | All workers read one file at random under one name, with `kill-peers` and `pause-peers` |
| So does a runner, which has only its user's rights | `-crowd` and `kill-runners`. A guest loads the same program, and must be denied its closed directory |
| A list serves later snapshots, with its failed lookups | The program's files are rewritten, and names that it looks for come and go |
| A rack, or one disk of a store, can be lost without needing the source | `lose-rack` and `lose-disk`. The last reads go without the source, the caches and each rack in turn |
| `status` names a dead disk, and the store takes a new one in | `true-status` and `recovers` |
| There are five witnesses at most, and no rack has half | `witnesses-apart`. One rack that is down excuses no wait |
| Relayed listings, recoded packs and parts of blocks change no answer | More stores than catalog nodes, files that compress, and small random reads |

### The new checks can fail

Beside five new forgeries, two programs were spoilt on purpose, and run with seed 180004. The first had the first four bugs.

| The bug | Broke |
|---|---|
| The cache doesn't check its pages | `right-bytes`, 566 times |
| Stores ignore `node.rack` | `hydrated-stays` 7 times, `no-stall` and `pinned-stays` |
| A failed disk shows as serving | `true-status`, 19 times |
| Anyone may enter any directory | `users-apart` 152 times, and `one-snapshot` |
| Seven witnesses | `witnesses-apart` |

Ignoring racks didn't break `witnesses-apart`, since any five of six stores on three racks are far enough apart.

### While the code was changing

Two or three runs shared four cores.

| Seed | Program | Site and faults | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|---|
| 180001 | 7753cefa | The old record | 46 | 19,782 | 21 | Passed |
| 180002 | 7753cefa | Workers' faults | 9 | 26,510 | 30 | Passed |
| 180003 | f12439c6 | Workers' and racks' faults | 52 | 137,205 | 19 | Passed |
| 180005 | 6e5160ad | `directory`, those and the usual | 63 | 34,517 | 6 | Passed |
| 180006 | 6e5160ad, with coverage | Bursts of 30 | 14 | 45,753 | 30 | Passed |
| 180007 | d26c704b | 8 stores on 4 racks, retirements, both catalogs lost | 25 | 38,600 | 7 | Passed |
| 180008 | d26c704b | Killed agents and runners, lost disks, sparse files | 45 | 42,391 | 24 | Passed |
| 180009 | 6452c76a | Full stores with two disks, with `no-leak` | 45 | 30,566 | 20 | Passed |
| 180010 | 6452c76a | Restores and broken holds | 27 | 26,701 | 3 | **Broke `claims`** and four more |
| 180011 | ec3480f1, with joints from 8 followers | Workers' faults, racks down | 18 | 54,252 | 30 | Passed |
| 180012 | 4c9ce78b | Takeovers | 19 | 15,475 | | **Broke `recovers`** |
| 180013 | 4c9ce78b | 7 stores on 4 racks, long faults of racks and voters | 22 | 4,734 | 0 | No pass: nothing broke, but faults excused every forged stall |

Three parts have no metric, so Go's coverage counted them. Seed 180006 had 287 parts of blocks, 72 frames sealed with LZ4, 29 relayed listings and no joint.
Seed 180011, whose crowds were lowered to 3 and 8 for that reason, had 313, 695, 56 and 184.

**Seed 180010.** The backups had an earlier pin of a name, and the present one was made after them. `pin --claim` gave the earlier, so one name showed snapshot 31 and then 4.
The tester took that for the judge's mistake, and had it compare such views with the claimed pin (4c9ce78b). A second reader found that this excused too much, such as a pin that had ended before every backup.
The judge is strict again (6aa43733), and [a claim now says which pin it means](claims.md#a-claim-says-which-pin).

**Seed 180012.** No answer was wrong, and nothing hung. But each read of a file that a takeover had lost took 1.0 s to give `EIO`, with all nodes up. Two jobs that go on after errors
were still at the program's 240 files when the two minutes ended. The likely cause is that `Store.search` sleeps 62.5 ms for each store that it has asked, after every round. That is 250 ms with five stores,
and would grow with the site. c593eaaa has the same sleep.

`no-stall` gained one excuse: with over five stores, three in several racks may be most witnesses, so pins may wait.

### On the last program

| Seed | Program | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|
| 180003 | db0982e9 | 44 | 122,839 | 27 | Passed |
| 180005 | db0982e9 | 64 | 38,953 | 5 | Passed |
| 180009 | db0982e9 | 46 | 25,070 | 20 | Passed, with `no-leak` |
| 180012 | db0982e9 | 19 | 10,819 | | **Broke `no-stall` and `recovers`** |
| 180014 | 6aa43733, with one more fix of the source | 21 | 23,784 | 24 | Passed |

The first three had the lenient judge, which differs only after a claim, and they made none. Seed 180010 didn't run again, since nothing was fixed for it.

In seed 180003, workers read 866 MB from their disks and 256 MB from pools, and passed on 39 MB of feeds. 186 reads of a cache failed, as did 92 calls to a pool. 66 of 193 runners were killed or stopped, and repair asked about 85,411 blocks.

**Seed 180012** broke in a second way. After the source's directory and all catalog nodes were restored, reads of lost files waited up to 165 s, with all nodes up, and then gave `EIO` together.
For 161 s of that, one store logged that it had "yet to hear of the last change" to the list of stores (`checkRoster`). That message was stale: [both causes are fixed](bugs/lost-files-wait-out-a-restores-grace.md).

| Seed | Options, beside `-caches -sparse=false`, and `-leaks=false` for all but 180009 |
|---|---|
| 180003 | `-for 4m -overlap 3 -delay 30ms -stores 6 -racks 3 -dirs 2 -workers 5 -crowd 24 -faults of-workers,of-racks,of-racks,lose-disk,link-cut` |
| 180005 | `-for 4m -overlap 4 -driver directory -stores 6 -racks 3 -dirs 2 -workers 4 -crowd 8 -faults usual,of-workers,of-racks,of-racks,lose-catalogs,lose-both,lose-catalogs-and-store` |
| 180009 | `-for 3m -overlap 3 -library -stores 4 -dirs 2 -tight -crowd 4 -faults full-disk,full-disk,stalled-disk,no-files,lose-disk,lose-disk,evict,power,flip-bits,kill,link-cut,damaged-cache` |
| 180010 | `-for 3m -stores 6 -racks 3 -crowd 4 -faults restore-site,restore-site,takeover,break,lose-catalogs,kill-peers,cache-power,kill-rack` |
| 180012 | `-for 150s -stores 5 -crowd 4 -faults takeover,takeover,takeover,lose-both,cache-power,kill-peers` |
| 180014 | `-for 100s -overlap 3 -driver directory -stores 6 -racks 3 -dirs 2 -crowd 4 -faults lose-source,lose-both,unmount,kill,of-racks,damaged-cache` |

These runs didn't check:

- Disks whose reads hang, since a frozen file system stops only writes. Nor a worker that lies to its pool.
- Joints at their real crowd of 128, many pins, adding or removing a store's disk, and the upgrade from c593eaaa.
- Any bound under 20 s, such as a pool's half second, or on what a worker sends.
- ZFS, a second destination, Slurm and writable layers.

## With readers, rules and layers

A tester who wrote none of farsnap added what the record still lacked: `-readers` with handovers and pauses, and `-extras` with identical files, a rule of `keep`, writable jobs, copied pins and several subtrees.

**Three first runs didn't pass, and their records are lost.** Seeds 190002 and 190003 broke `kept-stays`. That was the recorder's mistake: it never made its rule, and then found none.
Seed 190003 also broke `enough-load`, which is untraced. Their options are lost too, so the runs below share only their seeds.

The third was seed 180012, where the judge caught none of 30 forged stalls. Its `lose-both` makes all voters sick, which excuses any wait. In the run below they were sick for 109 of 157 s,
and never well for over 20 s at a time, so few minutes have the 21 s that a stall needs. Such a run says little about stalls, and the judge is right not to pass it with none. Nothing was changed for it.

**`no-stall` is narrower.** Three sick stores that may be most witnesses used to excuse every new view, and now excuse only those with names, unless most stores or voters were sick before.
The first form of that change was looser in one case: with half of the stores sick in one rack, it looked back across a time when fewer were. It no longer does.

| Seed | Program | Faults | Checked calls | Longest stall | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|---|
| 190001 | ca881442 | 28 | 45,478 | 1 s | 12 | Passed |
| 180010 | ca881442 | 23 | 26,644 | 4 s | 11 | Passed, with three restores and nine claims |
| 180012 | ca881442 | 18 | 22,298 | 12 s | 4 | Passed |
| 190002 | ca881442 | 24 | 40,243 | 1 s | 30 | Passed, with two handovers, two pauses, 36 layers and 55 MB from identical files |
| 190003 | ca881442 | 36 | 35,673 | 2 s | 24 | Passed, with `no-leak` |
| 190005 | ca881442 | 22 | 34,691 | 6 s | 24 | Passed, with five handovers and `no-leak` |
| 190006 | ca881442 | 26 | 42,372 | 1 s | 21 | Passed, with six lost disks, and 59 runners and 129 porters killed or stopped |
| 190007 | 2c6d5d4f | 13 | 21,871 | 0 s | 30 | Passed, with 8 damaged caches and 5 full |

| Seed | Options, beside `-caches -sparse=false` |
|---|---|
| 190001 | `-leaks=false -for 150s -overlap 3 -stores 6 -racks 3 -dirs 2 -crowd 8 -faults usual,of-workers,of-racks` |
| 180010, 180012 | As before |
| 190002 | `-leaks=false -for 150s -driver directory -readers 2 -extras -stores 4 -crowd 4 -faults of-sources,of-sources,of-sources,pause-replication,kill-agent,lose-source,lose-node,link-cut,power` |
| 190003 | `-for 150s -overlap 3 -extras -stores 6 -racks 3 -dirs 2 -crowd 4 -faults usual,of-racks,kill-agent,kill-porters` |
| 190005 | `-for 150s -overlap 3 -driver directory -readers 2 -extras -stores 6 -racks 3 -dirs 2 -crowd 4 -faults of-sources,of-sources,of-racks,lose-disk,lose-source,lose-both,unmount,split,damaged-cache,damaged-cache` |
| 190006 | `-leaks=false -for 120s -overlap 3 -extras -stores 4 -dirs 2 -crowd 8 -faults of-workers,damaged-cache,kill-agent,kill-porters,kill-porters,lose-disk,lose-disk` |
| 190007 | `-leaks=false -for 45s -overlap 3 -crowd 8 -faults damaged-cache,damaged-cache,full-cache` |

### These checks can fail too

Each passing record was forged in 24 to 30 ways, and the judge caught all. Three programs were also spoilt on purpose, and run with seed 190004. The first had the first five bugs.

| The bug | Broke |
|---|---|
| `keep` fetches nothing, and says that it has | `kept-stays`, 12 times |
| A restart forgets a pause | `paused-stays`, 27 times |
| A layer is saved as zeros | `writes-stay`, 6 times |
| `--like` gives the head | `one-tree-a-job`, twice |
| A view of two subtrees shows all | `one-snapshot`, twice |
| `handover` does nothing | `hands-over` |
| Blocks that begin alike count as identical | `right-bytes` 227 times, and `verifies` |

These runs didn't check:

- Writable jobs of users other than root, a saved removal, a directory that is used again, and a full layer.
- Rules in full stores, their quotas, and a rule after most voters are lost, since the recorder then makes it again.
- That a match of identical files tells no user of another's closed file.
- The bound of 2 s for a dead reader, ZFS, a second destination, Slurm and upgrades.

## After the manual was rewritten

A tester who wrote none of farsnap repeated the last eight runs with their seeds and options, and compared the new manual with the checks. [Promises](../docs/internals/promises.md#not-checked) now says what nothing checks.

### On starved cores

Three runs at once shared 11 cores with builds and other tests, at load averages of 120 to 145. The program was 89b92264. Five runs didn't pass, but none had a wrong byte or listing.

| Seed | Faults | Checked calls | Calls without a truth | Longest stall | Result |
|---|---|---|---|---|---|
| 190001 | 26 | 15,278 | 6,842 | 8 s | Broke `enough-load` |
| 180010 | 23 | 17,688 | 4,230 | 9 s | Broke `enough-load` |
| 180012 | 16 | 7,811 | 24 | Over 20 s | **Broke `pinned-stays`**, `jobs-start`, `one-tree-a-job`, `no-stall`, `recovers` and `enough-load` |
| 190002 | 19 | 18,592 | 0 | 15 s | Passed |
| 190003 | 36 | 17,452 | 2,544 | 5 s | Broke `enough-load` |
| 190005 | 19 | 15,880 | 0 | 6 s | Passed |
| 190006 | 20 | 8,707 | 6,760 | Over 20 s | **Broke `no-stall`** and `enough-load` |
| 190007 | 13 | 12,174 | 35 | 4 s | Passed |

**The recorder had two bugs.** It read the snapshots' truths one after another, oldest first. Once a read took longer than the interval, it reached each snapshot just as that was deleted. It now begins each at once.
And where a truth was missing, the judge compared a lookup of a file with the sum of its first chunk. So seeds 190001, 180010, 190003 and 190006 also reported `right-bytes`, 436 times in all.
The table has the same records judged again. A wrong sum and a wrong lookup that were forged into one are still caught, no limit changed, and a second reader found the change as strict.

**Seed 180012.** A takeover deleted every held snapshot and `source.dir`. Six seconds after the source had recovered, it and all catalog nodes were wiped. The source didn't restore its catalog's copy,
most likely because that had no snapshot that was still held. Ten live pins were ended, and their jobs got `ESTALE`. Their listings took 2 s for each entry, which is `staleGrace`, and so broke `no-stall` and `recovers`.
The second tree came from the recorder's `pin --share=false`, which starts an ended name afresh. The first guess, that the pins had lapsed, was wrong. `enough-load` broke because no pool served a byte.

**Seed 190006.** Two listings of 1,290 links took 95 and 99 s, where the others took under 6 s. Their agent was killed twice meanwhile, for 36 s in all. A new agent doesn't know the entries that the kernel has,
so it asks a catalog node about each in turn. In a lab that was 1,290 calls and 0.5 to 2.3 s, against no call and 0.02 to 0.35 s without a restart. ca881442 took 1.7 to 2.1 s.
The run's calls must have taken about 45 ms each, which wasn't measured; `pins` then took 1 to 4 s.

### Layers that are used again

`-layers` has an ordinary user's jobs change a directory of theirs, and make the same changes in a plain copy. Each job starts from what the last has saved, on any worker, and a third are killed.
It is an option of its own, so that the earlier seeds keep their workloads.

Seed 200001 passed, with 11 faults, 4,436 calls and 16 comparisons (`-sparse=false -leaks=false -layers -for 60s -faults kill-agent,kill-porters,link-cut`).
A program that was spoilt to save no removal broke `writes-stay` twice in six comparisons, with seed 200002.

### On 2cacf2e2

This has [a fix for seed 180012](second-place.md#a-copy-with-no-held-snapshot). The load averages were 116 to 144 again, but only 8 calls lacked a truth. Seeds 190001, 180010 and 190007 didn't run, for lack of time.

| Seed | Faults | Checked calls | Longest stall | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|
| 180012 | 20 | 12,783 | 9 s | | **Broke `pinned-stays`**, `hydrated-stays`, `browses-offline`, `jobs-start`, `one-tree-a-job` and `true-pins` |
| 190002 | 21 | 29,486 | 6 s | 30 | Passed |
| 190003 | 34 | 23,612 | 6 s | 19 | Passed |
| 190005 | 23 | 21,326 | 6 s | 19 | Passed |
| 190006 | 20 | 23,822 | 2 s | 24 | Passed, though the cause of its slow listings remains |
| 200003 | 30 | 23,852 | 3 s | 15 | Passed, with 56 comparisons of layers, and 184 porters killed or stopped |

Seed 200003 had 190003's options with `-layers`, and as faults `usual,of-workers`, then `kill-agent` and `kill-porters` three times each.

**Seed 180012 lost pins again.** Both catalogs were wiped 1.4 s after a takeover's scan began, and seven pins ended, one of them on the head from before the takeover. No byte was wrong, and the second tree came from `pin --share=false` again.
The scan's snapshot, 28, already had a pin when the catalogs went. So the loss can come after the next offer too, which the fix was meant to rule out. Why is untraced, and the judge doesn't excuse it.

## After the fixes to ca881442

A tester who wrote none of them made these runs. A second judge agreed with the first, and caught seven forgeries of seven in each record.

| Commit | Seed | Faults | Checked calls | Forged stalls caught, of 30 | Result |
|---|---|---|---|---|---|
| 4238cede | 180012 | 18 | 20,631 | 15 | Broke nothing, but too thin to pass: takeovers excuse one forgery |
| 4238cede | 190005 | 20 | 22,430 | | Broke `pinned-stays`, by [a bug that is now fixed](bugs/second-touch-gets-no-timeout.md). Not run again |
| 0ac5d839 | 180010 | 24 | 25,792 | 11 | Passed |
| 79106c70 | 210001 | 46 | 34,329 | | Broke `pinned-stays` and `never-silent`, by [a refused write](bugs/hard-linked-file-cant-be-written.md) |
| 79106c70 | 210002 | 37 | 47,082 | 15 | Passed |

- Seed 210001: `-for 210s -overlap 3 -stores 6 -racks 3 -dirs 2 -extras -layers -faults usual,of-racks,of-workers,lose-disk,kill-agent,kill-porters`
- Seed 210002: `-for 210s -overlap 3 -driver directory -readers 2 -extras -library -stores 4 -dirs 2 -faults usual,of-sources,of-sources,lose-disk,lose-both,kill-agent`

## With a stricter judge

- **After a restore,** a failed `warm`, a slow whole tree or a reported loss is excused only for a snapshot from before it. A file that needs the source is excused only if it is from before, and its pin hasn't warmed it since.
  The run ends with erased caches and a new pin, which has no excuse. A demand for `--afresh` is still excused at any time after a restore.
- **The `unpin` after a refused `--afresh`** is recorded and judged. Seed 220001 first broke `one-tree-a-job` for want of that: racing jobs had made the pin, a restore left it unclaimed, and the recorder ended it unseen.
  No later run met such an `unpin`, so only `TestAnExcuseCoversOnlyWhatItsFaultCanCause` has judged one.
- **`no-stall`** goes by the witnesses that `status` shows, and one sick store excuses only a file that may be lost. A run needs 10 of its 30 forged stalls caught, and an hour's stall of each kind.
  The first rule, three of ten of each kind, called all three runs below too thin, and was changed after them. They say little about stalled reads.
- **A timeout** counts only where no broken hold explains the failure. Otherwise a takeover excused its forgery, which had kept seed 180012 from passing.

| Seed, on 3f3afe6d | Checked calls | Forged stalls caught: listings, reads, views | Result |
|---|---|---|---|
| 180010 | 27,285 | 5, 2, 5 | Passed, with three restores |
| 180012 | 20,267 | 5, 0, 5 | Passed |
| 220001 | 10,552 | 5, 0, 8 | Passed, with one restore |

Seed 220001: `-sparse=false -leaks=false -for 3m -stores 4 -faults restore-site,restore-site,kill-agent,pause,link-cut,offline,offline,kill`

## With hydrated files known

- **`no-stall`** no longer lets a read wait for the source if jobs have had all of its file from that snapshot, and no store is sick. It knows nothing of other snapshots' reads, nor of any after a restore.
- **`verifies`.** Seed 230002 broke it. A pin without a name ended 4 s before the voters alone were restored, and came back. A takeover had cost it files, so `verify` was right to name it. The judge now allows that for 20 s after such a pin's end, if a hold was broken. The same record then passed.

| Seed, on 84d9a039 | Checked calls | Forged stalls caught: listings, reads, views | Reads, before | Result |
|---|---|---|---|---|
| 210001 | 14,049 | 10, 3, 9 | 0 | Passed |
| 230001 | 4,397 | 5, 2, 2 | 2 | Broke nothing, but too thin to pass |
| 230002 | 51,319 | 9, 0, 10 | | Broke `verifies`, as above |
| 230003 | 10,155 | 10, 8, 10 | 2 | Passed |

All had `-sparse=false -leaks=false`, and seed 210001 also `-caches`.

- 230001: `-for 210s -overlap 3 -stores 4 -dirs 2 -tight -delay 30ms -faults usual,full-disk,stalled-disk,lose-disk,retire,evict,flip-bits`
- 230002: `-for 180s -stores 5 -caches -crowd 4 -faults restore-site,restore-site,takeover,break,lose-catalogs,lose-both,kill,pause,cut`
- 230003: `-for 180s -delay 30ms -library -longest 60s -faults link-cut,link-cut,kill-source,pause-source,kill,pause,cut,power,snapshot`

## On 33acbfdf

Load averages were 200 to 2,300, so verdicts on time are weak. No run had a wrong byte, or a mixed or older tree, and a second judge agreed. Two small fixes were undone afterwards, and the check wasn't repeated.

| Seed | Covers | Checked calls | Forgeries caught | Result |
|---|---|---|---|---|
| 250001 | btrfs, racks, extras, layers, `no-leak` | 25,966 | 34 of 34 | Passed, but caught no forged stall of a read |
| 250002 | `directory`, readers, extras, layers, `no-leak` | 11,478 | Not run | Broke `no-crash` |
| 250003 | btrfs, racks, one restore | 7,242 | 30 of 30 | As 250001 |
| 250004 | `directory`, two sites, two restores | 20,720 | 29 of 29 | Passed, with 64 `EIO`s excused after all stores were restored |
| 250005 | `directory`, handovers, faults of racks, `no-leak` | 8,597 | 29 of 29 | Passed |

In 250002 a catalog node exited on `EIO`, 11 ms into a blackout. `dropUnsynced` shut the disk down without waiting for its `SIGSTOP`. That signal goes to one thread, and a small program showed that
the others run on while that one is in an uninterruptible call. The record now signals every thread, and waits until one has stopped.

The first run's options weren't kept. With `-seed 250002 -driver directory -readers 2 -extras -layers -for 4m -faults usual,blackout,power`, cbeea918 with a fix of the failure detector passed:
16,523 checked calls, and 31 of 31 forgeries caught. That run had two power cuts, but no blackout. So the seed also ran on fb6a295f, without layers, with
`-for 100s -leaks=false -sparse=false -faults blackout,blackout,power,pause-many,link-cut`. It had two of each, and passed with 6,553 calls and 29 of 29.

## After the last fixes

The program was cca148e3's. Seeds 270301 to 270304 and 546189 passed, with 72,960 checked calls.

- 270201: `-for 3m -stores 6 -racks 3 -dirs 2 -extras -layers -overlap 1 -faults usual,of-racks`
- 270202: `-for 2m30s -driver directory -readers 2 -sites 2 -extras -faults handover,of-sources,kill,link-cut,lose-node,pause`
- 270203: `-for 2m30s -faults restore-site,takeover,break,kill-agent`
- 270204: `-for 2m -crowd 12 -caches -workers 4 -dirs 2 -layers -overlap 1 -faults of-workers,kill,power,pause`
- 270301: `-for 2m -driver directory -readers 2 -sites 2 -extras -faults handover,of-sources`
- 270302: `-for 2m -stores 6 -racks 3 -dirs 2 -extras -layers -faults of-racks,kill,power`
- 270303: `-for 2m -overlap 1 -faults takeover,break,restore-site`
- 270304: `-for 2m -crowd 12 -caches -workers 4 -dirs 2 -layers -faults of-workers,kill,power,pause`
- 546189: `-for 2m -driver directory -readers 2 -faults usual,of-sources`

The first four ran at once on 8 cores, beside all of `e2e/bugs`, while the host took 25 to 50% of the CPU. 270201, 270202 and 270204 broke `no-stall` 13, 50 and 11 times, and nothing else. In two of them a view took
a median of 10 to 17 s before the first fault. As a control, those three ran once more on a calm machine, and none stalled. 270201 then met [a known bug](bugs/hard-linked-file-cant-be-written.md). 270203 broke nothing, but was too thin.

**A weakness of the judge.** The step that waits for refilled stores counts all voters as sick until it ends, which took 104 s in one run. That hides stalls. It isn't mended.

## On 3cd5a7a6

[The manual](../docs/internals/promises.md#the-latest-results) has the results. Each seed ran once, two at a time on 10 shared cores, at load averages of 35 to 680. All but the first two had `-leaks=false`.

- 935101: `-for 2m -stores 6 -racks 3 -dirs 2 -extras -layers -faults usual,of-racks`
- 935102: `-for 2m -driver directory -readers 2 -sites 2 -extras -faults usual,of-sources,handover`
- 935103: `-for 2m30s -sparse=false -stores 4 -faults restore-site,takeover,break,kill-agent,kill,pause,link-cut`
- 935104: `-for 2m -crowd 12 -caches -workers 4 -dirs 2 -layers -faults of-workers,kill-agent,kill,power,pause`
- 935105: `-for 2m -voters 1 -stores 4 -delay 30ms -library`
- 935106: `-for 2m -sparse=false -driver directory -stores 4 -faults restore-site,kill-agent,link-cut,kill`
- 935107: `-for 2m -sparse=false -extras -overlap 1 -faults takeover,kill,power`
- 935108: `-for 2m -sparse=false -driver directory -readers 2 -stores 6 -racks 3 -extras -layers -faults of-racks,of-sources,kill-agent`
- 935109: `-for 80s -sparse=false -extras -overlap 1 -longest 10s -faults takeover,takeover,takeover,kill`

935103 and 935107 had no takeover, so 935109 was added. It had three. 935101 drew no fault of a rack.

- **935101, 935108 and 935109** each had three opens for writing refused, by [a known bug](bugs/hard-linked-file-cant-be-written.md). The source's snapshots show two or three links to each file.
- **935109** broke `never-silent` once more. After a takeover, a writable job's open of the lost `a/0.twin` gave `EIO`. `run` exited with 1, but named only `"0.twin"`.
  By the code, `FS.name` falls back on the last part of a path when the thread doesn't have the file open, as during a copy-up. That wasn't repeated.
- **935105** caught 9 of 30 forged stalls, and needs 10.
- **935106.** A named pin was made 16 s after the backups, and the site was restored 15 s later. The pin came back unclaimed, the source couldn't hold its snapshot again, and `verify` named it.
  An evacuation in those 15 s would explain that, but nothing logs one. `status` said meanwhile, for an earlier restore, that the source keeps every held snapshot. The pin's snapshot was taken after that restore.
  The judge excuses such a pin only if its reads then give `EIO`. This one was never claimed, so its new views were refused and it had no reads. Neither the cause nor that gap in the judge is settled.

Earlier that day, on a95bf916, seeds 881301 to 881304, 881306 and 881307 passed, with 121,333 checked calls and all 156 forgeries caught. 881305 (restores, takeovers, broken holds) broke nothing, but missed too many forged stalls.
881308 (`-voters 1 -stores 2 -delay 30ms -library`) broke `recovers`, because the harness retires one of two stores without `accept_one_copy`. That line of `e2e/record/README.md` now has four stores, as 935105 had.

## A restored pin is excused by its evacuation

Seed 935106 broke `verifies` with a documented loss: the site was restored from before a pin's evacuation. The judge wanted an `EIO` from that pin, and had none. It now goes by the nodes' log of evacuations.
That is stricter for a pin that was never evacuated, whose `EIO` no longer excuses `verify`. A review called it looser for one that was, since `verify` may now call that one hurt with no failed read to prove it.
