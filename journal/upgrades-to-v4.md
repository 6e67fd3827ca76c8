# Upgrades to protocol v4, and the manual's commands

**The question.** Does all that 0640bcf, d25255d, c593eaaa, ca881442, e58bbfc4 and b2be9bfb stored open whole, and does each refuse what it would misread?

## What is stored, and has changed since e58bbfc4

We read the diff for state files, JSON fields, keys, xattrs and stored messages.

| What | As found | Now |
|---|---|---|
| Control state: `~remembered`, `unwitnessed/tried…` | Still format 2, with no sample. An earlier release would evacuate without those marks, and this one would then trust `~remembered` | Format 3. Samples: `4b` as b2be9bfb writes it, `5` and `5b` |
| A view's record: `uses[].afterword` | Still format 3. An earlier agent would end that use, so a job that had read a wrong file could succeed | Format 4, with a sample that also has `wrong` and `misled` |
| `audit.json`, `omissions.json`: `listed` | Still format 1 | Format 2, with samples. Both refuse a later one untouched |
| A job's order | No sample. Its version followed the protocol's, and an agent deleted any other | The version stands by itself, a later one is left alone, and there is a sample |
| The xattr of a layer's hard-linked files | Its name has a version. No sample | A sample |
| The queue of inputs | Its order is only in memory. Its rules' names and Slurm's notes are stored, and weren't frozen | Both are in a test and in `docs/formats` |
| A kept directory's mark, `command.json`, store format 5, the cache's label, Slurm's record | Each has a version and a sample | Unchanged |

The catalog, the source's ledger and the witnesses' pages haven't changed. A store's copy of the pins needs no new version, since its node checks the store's format first.

## On real processes

`e2e/bugs/upgrade/releases-upgrade-from-the-middle-of-an-evacuation.sh` is new. The earlier release evacuates one pin, and is killed while it evacuates another. The script upgrades by the changelog's order,
and stops after each step to see what the daemons that are left are told. It then starts the earlier agent, catalog node and store on the new disks.

| From | That script, on f3e5eab8 | `all-releases-upgrade-whole.sh`: btrfs, on 91a132c9 with control format 3 | `directory`, on f3e5eab8 |
|---|---|---|---|
| b2be9bfb, e58bbfc4, ca881442, with rules and with kept and unsaved layers | Held | Held | Held |
| c593eaaa | Held | Held | Held |
| d25255d, 0640bcf | Held | Held | **Failed** on a full disk, and held with room |

From e58bbfc4 and b2be9bfb, the new script also held on ba688298.

`status` says of each earlier daemon that it "speaks protocol v3, and the site v4, so its calls are refused", and an earlier worker's job is told so too. b2be9bfb has the same protocol, and a store of this format, so only its agent and catalog node are refused a disk.

The second script ran with its limits for reading a tree raised four to five times. With its own, six sites on four shared cores all ran out of time before their upgrades.

**The two failures.** With the source down, hydrated files waited. We suspected the move to groups, then a read that had begun while the source was restarting, and then the index's new cache. Six runs that looked for the missing blocks, before and after the upgrade, found none.
The cause was ours: another trial had written 6 GB to the same file system, and a worker logged that it was full, a minute before the upgrades. Those two releases evict until a sixteenth of their capacity is free, which was more than they held.
c593eaaa and later ones stop at a sixteenth of their room. 0640bcf's stores had nothing to recheck or move after the upgrade, as empty ones don't.
Of three later runs from d25255d, two held, and one ended before its upgrade because that release had kept no reading list.

## What still serves earlier releases

A heartbeat no longer says that its store places by groups, since every store that isn't refused does. The rest of what served old programs had gone with protocol v4. These stay:

| What | Why |
|---|---|
| The fallback in `tieOf` | Stored ties may lack a time of submission, and so does a job whose time is unknown |
| Format 1 in `judgeFile` and `hasInodeOf` | ca881442's unsaved layers must still be saved |
| `doctor`'s calls under v2 and v3 | It runs before an upgrade |

## The README and the manual

On a fresh clone, `go run ./cmd/farsnap demo` passed, and so did `scripts/test` for one package. The package's program ran two bursts outside the checkout, with no wrong answer.

The commands in the manual's examples ran on one machine, with their paths changed, `cp` and a plain start in place of `scp`, `ssh` and `systemctl`, and a real Slurm of two nodes with an array of 10. One passage misled: the trial on plain copies didn't say that `init` needs `kept_for`.

`lab soak --for 2m` failed on four shared cores, where it asks for five: a start waited 34 s, and the limit is 33. It failed in the same way with b2be9bfb. Not run: `dpkg -i` (the package was unpacked instead), Apptainer, the PyTorch example, the recipes for ZFS,
and the large benchmarks, which have their own entries.
