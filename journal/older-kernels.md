# What older kernels do

Every test had run on Linux 7.3, while the manual promised 5.8. I read the code against the source of 6.12, and ran
the agent's and the btrfs driver's tests on Debian's 6.1 in QEMU, with longer waits for the emulator. Three things
were wrong.

## The source didn't start

The check of privileges opened a handle with generation 0, which the design study had found to skip the comparison.
It does in 6.12; 6.1 answers `ESTALE`. The check now reads the generation first. No reading would have shown this.

## A lost request stopped the whole mount

Before 6.9 there is no `NOTIFY_RESEND`, so a request that a dead agent had read stayed unanswered. We had written that
down as one hung process. But killing the process sends an interrupt, go-fuse answers an unknown one with `EAGAIN` at
once, and the kernel queues it again ahead of everything. The one worker then did nothing else.

| Option | |
|---|---|
| Pause before `EAGAIN` | Chosen, for all kernels. It also covers an interrupt that comes twice |
| Answer an unknown request with `EINTR` | It needs our own table of requests, and lost read-ahead is never interrupted. Not built |
| Read from a clone of the device | Chosen before 6.9, until [the ledger replaced it](#the-next-agent-answers). The kernel fails a clone's requests when it closes, so nothing hangs. On a newer kernel that would turn a resend into an error |

## A failed lookup unmounted scratch directories

Endless time-outs don't stop the kernel from looking a name up again, for `mkdir` and after `ESTALE`. On 6.1, and in
6.12's source, an error then invalidates the name, which removes the mounts below it in every namespace. So one
`mkdir -p` that timed out in an outage took the scratch directory from all jobs on the view. 7.3 only returns the error.

The view's record now has the directories on the way to each scratch path, and a lookup that fails is answered from
those. `ENOMEM` and `EINTR` would also keep the name, but the `mkdir` would fail with a false reason.

## What held

I found no history that the btrfs diff misses: each kernel path that I could think of which changes extents, names or
xattrs rewrites the inode item in the same transaction. `TestRareOperations` and `TestLogReplay` try the doubtful ones.

# A second look, on Debian's 5.10 and 6.1

The released program ran on 5.10.223 and 6.1, and showed three more faults.

## `wchan` is mute

With the ORC unwinder, `/proc/PID/wchan` says `0` of every thread until 5.16. A second lookup then outlived `SIGKILL`, and the last of ten readers of a page failed after
44 s, with a timeout of 4. Now the stack's first frame stands in whenever that file says `0` and the thread sleeps. No version is asked, since distributions carry the fix under any.

## The next agent answers

Before 6.9 a waiter couldn't be killed while no agent ran. To free it, the keeper must read the request ahead of it, and it had no way to put the others back.
And each restart failed the reads in hand, so the agent kept a list of them, searched for each one's job, and `run` waited for the next agent's verdict.

| Option | |
|---|---|
| Say so in the manual | It leaves RHEL 9 and Ubuntu 22.04 and 24.04 with jobs that fail at each upgrade |
| Have the keeper fail the requests that it reads | Innocent jobs would fail for another's kill |
| Have the keeper hold them in memory, and hand them to the agent | It needs a new message, and they are lost with that agent |
| Keep whole requests in the list, and answer them later | Chosen |

What we had missed is that only the handing over happens once: the kernel takes the answer from any process that has the device. The list was already written by the kernel
itself, in the `readv` that takes a request. So its lines grew from 128 to 2,048 bytes, the agent reads from the device and not from a clone, and a new agent's workers take the lines that are left before they read.
The search for jobs, the loaders' exemptions and the verdict went.

A request's interrupt may have gone to the dead agent, and the kernel sends only one. Answering that interrupt with `EAGAIN` has it sent again, and gives `EINVAL` if there was none.
It gives `ENOENT` if the request has been answered, which also settles a death between an answer and its striking out.

Newer kernels keep `NOTIFY_RESEND`. The ledger would do there too, but it costs a copy for each request, and an upgrade needs the notice anyway.
The tests of restarts run both ways on any kernel, by a personality that has `uname` say 2.6. `TestAReadThatEndsWithTheAgentFailsItsJob` and `TestALoadersAbortedRequestFailsNoJob` went with their mechanism.

## `ESTALE` in a layer, on 5.10

The released program dropped a capability so that overlayfs would use no file handles, and 5.10 never tests for it. Layers have since come to use handles, for hard links, and the script holds on 5.10 as it is.
So `--writable` needs no refusal.

## The loader

`loader-shows-memory-past-a-files-end` holds on both, through kills of the loader and the agent. The probe finds 5.10.223 dirty and 6.1.176 clean, as their changelogs say.

## An emulated machine that a busy host can't fail

On the host's clock, with a load of 300 on 32 cores, a lab didn't start: its keeper took over 10 s. With QEMU's `-icount shift=0` the machine's clock counts a nanosecond for each instruction, and real time only while it idles.
Three scripts then held with 40% of a core. The five of `kernels.txt` take 80 s by that clock, and 4 minutes of a core. What costs is starting programs, so a script that polls with `farsnap status` is slow there.

## One core found a race of every kernel

`TestFailedReadAheadHarmsNoReaderOfOtherPages` failed on 5.10, and I looked for a difference in the kernel. It was the machine's one core: with `GOMAXPROCS=1` it failed 6 times of 15 on 7.3.
`awaitArrivals` took any sleeping worker for one that had read nothing, but a worker that has a request also sleeps while it waits for a processor. A sound reader then got `SIGBUS`.
Now the worker must sleep in the read of the device, and 15 runs of 15 pass.
