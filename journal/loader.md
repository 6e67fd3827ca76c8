# The loader, in place of runners

## The problem

A job waits for its agent 64,000 times in turn for the burst's 20,000 files, and each wait wakes two halted cores. [Runners](runners.md) hid that, but they opened files. So inotify showed a list's names, and
lists served only their authors, and no `mount`. They also cost more CPU than they saved, which took rules about spare cores, duties and preludes.

**The machine was shared, with a load of 50 to 290 on 32 cores.** Trust the counts, and times only beside those of the same row. Runs had six cores. The follower reads 20,000 files (700 MB) of a conda-forge
environment, with a failed lookup before each, and checks every byte. Warm ext4 took 0.47 s.

## The design

A second process has six threads, each with a *desk* of shared memory. The agent unpacks about 1 MiB there. The thread looks the names up as the job's user, and pushes each file that the user may read with `NOTIFY_STORE`.

| Choice | Why |
|---|---|
| One round for a batch's names and pages | The kernel's own check of access then guards each push. A desk is never used again after an error, since a thread may still be reading it |
| The bytes are named by this view's stub | A list's names may be nonsense, but the node and the bytes come from one entry |
| Its own clone of the device | A push that is stuck behind a read mustn't keep that read alive once the agent's device has closed |
| `chroot` into a job's overlay, for one batch | No link of the job's leads out, and no layer is kept busy. `O_PATH` makes events on older kernels |
| An unmount kills it, and waits 1 s at most, before it drops pages | A page that came later would let a read end short |
| It takes only names that the user could have found | The first version asked only for the right to search. A tester then read the size of a file in a 0711 directory from `read_bytes` |
| It dies with its parent | A stopped one didn't notice its closed pipe, and outlived the agent |

## Marks

The view must know where its job is. These were reasoned, and only the last was built for followers.

| Mark | Verdict |
|---|---|
| A name that expires at once, as in the prototype | A name that the kernel already has makes no request, and Python lists its directories first. `stat` trips it, and nothing marks a place inside a library |
| Attributes that expire | `stat` trips it too, and a user who needs the ACL makes two requests |
| **A block that isn't pushed** | Only a read trips it, through any overlay, and a new agent needs to know nothing. Streams from the disk did this already |

A leg has about 40 blocks or 1 MiB, and ends at a small file. The gate holds that read until the next leg is in the kernel, for 0.1 s at most, and never if the loader may be waiting for the same pages.
After one such timeout it stays open until the loader has finished a leg. The gate wasn't timed by itself here: the prototype took 1.3 s without it, and 0.58 with.

| A follower with an empty agent | Its own requests | Seconds | CPU-s in all |
|---|---|---|---|
| The first version, three runs | 830, and the loader's 45,700 | 1.3 to 1.9 | 5.2 |
| In turn, two runs each: that again | | 1.5, 1.6 | 4.5, 5.6 |
| With the runtime's monitor slowed | | 1.2, 1.5 | 4.2, 5.1 |
| And one worker that answers the loader | | 1.3, 1.8 | 4.1, 4.1 |
| And `SCHED_BATCH` | | 1.2, 1.5 | 3.7, 3.8 |
| **That with two workers** | | 1.0, 1.1 | 3.8, 4.0 |

With four mounts on two cores, all five took 3.8 to 5.3 CPU-s each, in no order. **So twice warm ext4 is missed, and 3.5 CPU-s too.** By the profile, lookups take 1.6 s, half of it in switching threads.
Pushes take 0.7, S2 0.55, the feed 0.5 and the reader 0.55. FUSE has no way to ask for several names at once but a listing, which opens the directory.

On a quiet machine of 32 cores, before fronts listened, five mounts took 7.0 s against e58bbfc4's 10.8, and followers trailed their front by 0.05 s. Sixty took 16.3 against 16.4, with 6.0 CPU-s a mount against 5.6.

## Fronts

A front's pass over a region that has arrived sets everybody's time.

| | Its own requests | Seconds, in turn | At a quieter time |
|---|---|---|---|
| No loader | 66,000 | | 6.0, 6.7 |
| A mark in each file: its first page, kept unpacked | 40,200 | 7.7 | 2.0 to 5.2 |
| That, with a worker that polls | | | 2.3 to 4.7 |
| That, with all cores kept awake; with job and agent on one core | | | 3.6, 4.4; 2.0 |
| inotify watches, which make no event | 20,400 | 4.1, 5.3 | |
| **That with habits**: the loader repeats the job's failed lookups | 550 | 1.7, 2.2 | |
| e58bbfc4's runner, which had both | | 1.1 | 0.8, 0.9 |

We had meant to delete the watches and the habits. But with marks, the first of five workers had its files at 6.8 s on the quiet machine, against 4.3. So both came back, for fronts only. There, every run:

| p99, s | Marks | Listening | Listening and habits |
|---|---|---|---|
| Five mounts | 6.6, 6.4, 6.3 | 6.5, 6.1, 6.1; later 6.8, 6.6 | **5.7, 4.9, 4.8** |
| As an ordinary user | 7.1, 6.9, 7.1 | 6.7, 6.3, 6.6 | |
| Sixty mounts | 16.1, 16.0, 15.1 | 15.1, 15.2, 16.4 | |

Listening gains little by itself, and habits need it. **Their gain rests on the burst's regular lookups.** They took a cold start of Perl's own modules from 521 requests to 193.
Python lists its directories, and made 2,938 requests without them and 2,995 with. Listening had taken it there from 8,500.

## A real import

Thirteen packages, from numpy to astropy, with hydrated files and an empty agent. Locally they took 6.7 s. Three runs each, in turn.

| | e58bbfc4 | The loader | Its own requests, and e58bbfc4's |
|---|---|---|---|
| `mount` | 15.9, 11.6, 12.9 | 10.8, 8.7, 10.1 | 1,300; 13,300 |
| `run` | 8.8, 8.5, 10.0 | 8.9, 8.5, 8.5 | 1,300 |
| `run --writable`, once | 8.3 | 7.7 | 2,600 |
| Cold, as a front with marks, once | 16.9 | 17.4 | 8,500 |

Of the 1,300, 855 are listings. Python's ioctls aren't counted, and remain.

## Older kernels

Without the fix for CVE-2024-44947, a pushed last page keeps what it held. A fresh page is often clean by chance, so the probe first dirties one with a read whose answer faults halfway.
It finds Debian's 5.10.223 at fault, and 6.1.170 and 7.3 sound. Whole pages are safe everywhere, so there the loader leaves out just the last. `reads/loader-shows-memory-past-a-files-end.sh` held on all three, before fronts listened.

## Left

- Turns stay, and slow the workers that answer a loader too. A nice value on the loader [came later](turns.md#the-loader-takes-the-turn). With 60 mounts the first job is ready only at 15.9 of 16.3 s, so something must stagger them.
- A job that leaves its list reads up to 32 legs unheard, which its own list then lacks.
- On a `mount`, what may be listed is judged for the mounter, as it is for regions.
- If the agent and its keeper both die, a push can stay stuck until the next agent aborts the mount. That wasn't run.

Gone with their mechanisms are the tests of cores and pace, preludes, authors, `CountViews`, and that a `mount` gets no list's names.
