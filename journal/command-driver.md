# A driver over the site's program

Only btrfs and ZFS avoid a walk, though several cluster file systems can list what changed. Here the site's program names a
superset of the changes, and farsnap reads all attributes itself. **It has run only over btrfs, and without a list over ext4 and XFS images.**

## Choices

- farsnap names each snapshot, with its owner, time and UUID, so the program can't reuse an id. All snapshots have the live
  tree's top inode, so the path must have the name in it. That refuses a link to the live tree, and another snapshot's path.
- ZFS's comparison opens files by handle, so it wasn't reused. This one goes down from the top towards the named inodes,
  by the older catalog's directory numbers, which survive renames.
- It is no `Witness`. `catalog_copy` is required and keeps the roll, and a source that lost `source.dir` recovered with no scan.
- The source looks at its holds every 2 s. That is a few `stat` calls, and `list` runs once a minute, since it may be a filer's API.
- `same-bytes` could be dropped by comparing all bytes, but `chmod -R` would then read a data set twice. A round compares
  256 MiB, which catches a program that is wrong by habit.

## Telling jobs of an omission

The stale stub is right for older snapshots and may be cached, so the source can't refuse it. Views must. The options were weighed, and only the last was built.

| Option | Why not |
|---|---|
| End every pin since the last clean audit | A day of jobs dies for one file |
| List each held snapshot in full | Hours for each hold |
| Put the findings in etcd | A new format and restore path at every site, for one driver |
| Look up the wrong names in each hold, and send them with the report and the renewals | Chosen. Other drivers send an empty field |

A job that was running can't be shown not to have read the file, so it fails at its end. It isn't killed, as it is
after a failed read, since its owner may know better.

Linux caches names for ever. Expiring a name also removes the mounts below it, so the agent expires attributes instead, and refuses
`GETATTR`. Only cached absences are expired by name.

## Cost

A whole round (`farsnap snapshot`), and `verify --listing`, three times each. The machine was heavily overloaded, with a load near 150.
The changes are in 100 directories of 100 files.

| Files | 100 changed, ms | 5,000 changed, ms | An audit at full speed, ms |
|---|---|---|---|
| 10,000 | 1,071–1,171 | 1,378–1,466 | 133–174 |
| 500,000 | 987–2,648 | 1,211–1,529 | 2,327–4,513 |

62 rounds under a random writer, with audits 2 s apart and four kills of the source, gave no false alarm, no scan and no stray hold.

## Wrong guesses

- `verify --listing` seemed enough. It mended the tree, while a job went on reading the old bytes.
- An honest `same-bytes` after an omitted write would give the stale stub fresh attributes, and no audit would ever see it.
  So the older snapshot's file is first checked against the catalog.
- The agent's saved finding lacked its snapshots' numbers, so a restarted agent served the old bytes again. The real-process test showed that.
- A program that named no renames passed six rounds of `conform`, since listing a changed directory mended most of its
  omissions in silence. Meeting an unnamed change now counts as a fault.

## An independent test

The honest example program gave no wrong answer in 90 rounds of random changes, with audits 3 s apart and 29 kills of the source.
They had exchanges, hard links, type changes, reflinks, mapped writes, ACLs, odd names, paths of 6,000 bytes and reused inode numbers.
After each, a mounted view was compared with the snapshot, with all bytes. One hold was left at the end. Faults were found elsewhere:

| Fault | Now |
|---|---|
| A later change mended an omission in silence, which is the likely case for a busy file. Jobs on the wrong snapshots were never told | Each changed file is also looked at in the older snapshot |
| A suspect snapshot was released, or forgotten in a restart, before its audit | Suspects are recorded, and three stay held |
| Over 1,000 omissions, or a hold out of sight, made right snapshots give errors for good | 100,000 names are traced, and an unseen hold becomes a suspect |
| A catalog node that restarted while the source was down served known wrong bytes to new jobs | Nodes keep the findings in a file |
| A wrong file still gave its old xattrs and ACL | They give errors |
| An endless answer was read for six hours | The program is killed at 256 MiB |
| The example missed a rollback of its subvolume | It exits with status 3 |

Two stay open, with scripts. Evacuation goes by the catalog, so it loses the old version of an omitted file. An audit before each would prevent
that, but take hours while the source fills. And overlayfs caches absences where FUSE can't expire them.

Whole rounds before and after the look at the older snapshot, in ms. They ran alternately, three times each, on four cores of a machine with a load near 60.

| Files | 100 changed, before | After | 5,000 changed, before | After |
|---|---|---|---|---|
| 10,000 | 1,114–1,173 | 1,105–1,209 | 1,709–1,751 | 1,684–1,994 |
| 500,000 | 1,321–1,490 | 1,210–1,853 | 1,637–1,948 | 1,694–1,997 |

## Bringing it back

The driver was set aside once, and these changed on its return. The figures above are from before that.

| Was | Is | Why |
|---|---|---|
| A finding took a full scan, so all contents crossed again | The audit's inode numbers go to the next comparison, which reads only those again | One omitted file cost the site its stores |
| Later snapshots inherited a finding until the scan | Verdicts and folds take turns under one lock, so every later snapshot mends it | That deleted the inheritance, and the race in which a mended snapshot was blamed. A finding waits for one fold |
| Every running job on a wrong snapshot failed | Only one whose view has looked in a directory with a wrong name | Most jobs see the whole tree, and the first design failed a day of them for one file. Views of other drivers remember nothing |
| Over 1,000 names refused the whole snapshot | Directories stand for them, the fullest first | One user's 1,500 files failed everybody |
| Workers heard at their next renewal, in 30 s | The stream of news has them renew | A job that ends meanwhile is never told |
| A job with `--read-timeout` succeeded after reading a wrong file | It fails | It is trusted with errors, and this was none |
| Exit status 3, or a list that didn't add up, took a full scan | The comparison lists every directory | So `changes` is optional |
| Birth times were required | The file type stands in | NFS version 3 has none |
| One goroutine compared | Sixteen do, in shares of 256 names | A network file system's round trips. The old one wasn't timed at this size |

Ending the pins that reach a wrong name was weighed again, since it needs no code in the mount. But an ended pin's cached files go on answering, so the agent would still have to act, and a pin of the whole tree reaches every name.

The `directory` driver's walk wasn't reused. It numbers files by its own manifests, and emits nothing that the catalog could be compared with. The comparison here already lists directories, so
the walk is one flag. They share the rule for when a ctime can be trusted.

`omission-reaches-a-job` had a job that read nothing and had to fail. It now has two that read the wrong file and must fail, and two that didn't and must succeed, and it refuses a scan.

### Three million changes

A lab on btrfs in a loop file, on six cores shared with a load of 50 to 150, one run each. The tree had 2.5 million files of one byte, 100 to a directory.
Then 1.25 million were rewritten, 1 million made, 375,000 renamed and 375,000 deleted. The program named 2.65 million inodes.

| | Wall | CPU of the source |
|---|---|---|
| The example program's list, in Python on one core | 121 s | |
| The comparison and the fold, peaking at 3.1 GB | 139 s | 286 s, or 95 µs a change |
| Until the destination had applied it | 4 s more | |
| `verify --listing` of the 3.15 million, which found no difference | 90 s | 201 s |
| A walk of them, with none changed | 29 s | 100 s |

Three quarters of the walk is in the kernel: `statx` 51%, since each new snapshot's inodes are cold, and `listxattr` 20%. The diff wasn't profiled.

### Checks

- `lab burst --files 10000 --workers 12 --mounts 3 --look-ahead --btrfs DIR --snapshots-by deploy/command/btrfs-snapshots`, with a diff of 1,524 files under way, gave no wrong answer in 121 MB.
  Nor did 30 workers on 12,000 files with `--kill`, in 351 MB. `omission-reaches-a-job` also held on Linux 5.10.
- `farsnap conform` passed on btrfs, on btrfs under bindfs (no birth times), and without a list on ext4, XFS and ext4 under bindfs, whose snapshots were copies of a frozen image. Those reuse inode numbers.
- 24 seeds of nine rounds, with a part of every other list dropped: each stale file was among the names told, no right snapshot was blamed, and each next snapshot was right with no scan.
- No claim is made of any vendor's file system, since none was run.

### A second independent test

30 rounds of random changes gave no wrong answer, false alarm or scan. They took turns with the example's list, `path` records, `tree` records and a walk, with audits 3 s apart and ten kills of the source.
A pin on the first snapshot kept its bytes, and one hold was left at the end. Under Slurm, [an ended step's wrong read is forgotten](bugs/ended-steps-wrong-read-is-forgotten.md).
A list with the older snapshot's paths misses changes below a renamed directory. `conform` refuses it, and the protocol now says which paths are meant. If its output is closed, as by `head`, `conform` leaves its files and snapshots.

That tester, who didn't write them, compared three scripts with their versions in e3046ce0. The aim is that an omission gives an error to the jobs that reach it, costs no other job anything, and is mended without a full scan.

| Script | Reading |
|---|---|
| `omission-reaches-a-job` | Stricter on all three. The old one required a job that read nothing to fail, against that aim. It is looser in one way: a restart now starts its audit, which left `audit_interval` with no test. `regular-audit-mends-an-omission` has that, and checks that other files stay hydrated |
| `finding-spares-right-snapshots` | Stricter: the wrong name must fail, and a right file in the directory above must read. It has no right file among the 1,500, which would fail |
| `snapshot-is-wrong-throughout` | As strict about errors and mending, with a workload that still reaches the limit. It requires a right file to fail, so it checks the manual's limit, not the aim |

**None holds the driver to "costs no other job anything", and the driver fell short of it.** Until [the changes below](#closing-the-gaps), running jobs failed that had read only a right file in the wrong one's directory,
or had shared a view with a job that looked there, or whose agent had restarted. So one wrong name at the top failed each running job that had opened a file from there.

## Closing the gaps

**Evacuation.** It goes by the catalog, so a move is only as right as the snapshot that it goes to.

| Option | |
|---|---|
| Audit, and then move | Pins move only to the head, which is another one by the end of an audit |
| Compare the pin's files with the new hold | A second kind of audit, for each pin. Most pins have the whole tree |
| Move, and keep the earlier hold until the new one is audited | Chosen. The audit runs beside the copying, one serves all pins of a move, and the destination needn't know |

A failed audit still proves a hold for pins that have moved past its mending, since that move copies the stale versions. Without this, a program that omits something in each list would have kept the first hold for good.
Which holds were audited is only in memory. After a restart the oldest hold of a pin's range stands in, which has whatever a later one has.
The cost is a full audit for each snapshot that pins move to, and the default budget leaves time for one.

**Which jobs fail.** A view remembered directories, so a job failed that had read a right file beside a wrong one. It now remembers hashes of names, and appends them to a file in memory for the next agent.
A Bloom filter in a mapped file was the other choice: it needs no lock, but takes its megabytes in each view, and fails right jobs by chance.
A finding says whether the listing was right, as it is for an edited file. But a listing hands the kernel all attributes, which the job can then use unseen. So an audited view leaves them out of its first 20,000 files, and after that counts them as seen.

Each of those files that the job does use then costs a lookup. These are seconds in a new view, three runs each, on four cores of a machine with a load of 115 to 140:

| | Attributes always | Without for 100,000 entries | For 20,000 files |
|---|---|---|---|
| `du` of 50,000 files | 0.47–0.53 | 2.6–3.2 | 1.7–1.9 |
| `du` of 300,000 | 2.9–3.2 | 7.9–8.5 | 4.6–4.8 |
| `find -name` in those | 0.43–0.64 | 1.2–1.4 | 0.42–0.57 |

So a job on a `command` source pays up to 1.7 s once. With no limit, every walk would have taken six times as long, to spare a rare failure.

Jobs that share a view still share the blame, and so does a name that only the loader looked up: the kernel's cache hides who has used it.

**Ended steps.** A hold keeps the step's view until the job ends, and the agent starts a helper that leaves the same note as a failed read.
A watcher that stays behind would be a process for each job and node, which Slurm may kill. Sending the names to the job's pin would be new state on the catalog nodes, with its own restore.

Two scripts took a failed `ls` as the sign that a view had been told of an edited file. They now `stat` the file.

### A third independent test

A tester who didn't write them compared these with their versions in b2be9bfb.

| Test | Reading |
|---|---|
| `finding-spares-right-snapshots` | As strict. An edited file's listing is right, so it must no longer fail. `stat` opens nothing, and so starts no audit. Both versions took any error, and it now needs `EIO` |
| `mended-omission-is-still-told` | Stricter: it needs `EIO`, and each earlier `stat` has left the kernel attributes or an absence to expire. It no longer lists a directory with an omitted name, which `writable-view-keeps-a-wrong-absence` does |
| `lease/wrong_test.go` | Stricter. Each old case is there by name, beside right names in the same directory, listings, restarts and the first limit. Neither version reaches the last limit, past which any finding fails the job |

Jobs failed as they should that had met an omitted write through either hard link, creation, removal, rename, mode, link target or change of type, with the audit made while their agent was dead.
Layers gave `EIO` in kept, copied and renamed directories. Three things broke:

- **A heterogeneous job completed** after a step of its second component had read a wrong file. The note goes to that component, and the script's end read only the first's. It now reads all. (`components-wrong-read-is-forgotten`)
- **So does a job of `salloc`**, which has no script's step to read the note. Open: the agent could only cancel the allocation under its user. (`sallocs-wrong-read-is-only-noted`)
- **A job that read a right file in each of nine directories failed**, since its loader then looked up their wrong neighbours. Three directories, or 40 files in one, passed, and so did nine with `runners = "never"`.
  Open: the job can use unseen what the loader has put in the kernel's cache. `look-ahead-fails-a-right-job` showed it five times of five, but isn't in `open.txt`, since it needs the loader to be in time.

## Missing

[The protocol](../docs/formats/command.md) lists the limits. Beyond those: a source of several machines;
marks for unreadable directories; and a place in `lab check`.
