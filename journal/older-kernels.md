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
| Read from a clone of the device | Chosen before 6.9. The kernel fails a clone's requests when it closes, so nothing hangs. On a newer kernel that would turn a resend into an error |

## A failed lookup unmounted scratch directories

Endless time-outs don't stop the kernel from looking a name up again, for `mkdir` and after `ESTALE`. On 6.1, and in
6.12's source, an error then invalidates the name, which removes the mounts below it in every namespace. So one
`mkdir -p` that timed out in an outage took the scratch directory from all jobs on the view. 7.3 only returns the error.

The view's record now has the directories on the way to each scratch path, and a lookup that fails is answered from
those. `ENOMEM` and `EINTR` would also keep the name, but the `mkdir` would fail with a false reason.

## What held

I found no history that the btrfs diff misses: each kernel path that I could think of which changes extents, names or
xattrs rewrites the inode item in the same transaction. `TestRareOperations` and `TestLogReplay` try the doubtful ones.
