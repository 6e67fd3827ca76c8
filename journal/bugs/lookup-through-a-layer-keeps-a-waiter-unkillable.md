# A lookup through a layer keeps a waiter unkillable

- **Found by** the tester of layers.
- **How it shows.** In an outage, a process behind another's lookup in a directory where the job has written can't be killed.
- **Cause.** It sleeps in `d_alloc_parallel`, which no signal ends, until the first process's lookup returns.
- **Test.** `e2e/bugs/layers/lookup-through-a-layer-keeps-a-waiter-unkillable.sh`.

Open, and only the kernel can mend it. The view doesn't know the answer, so it can end that lookup only with an error. Every error reaches the innocent first process, except one `ESTALE` in each system call.
On a plain view, the walk that follows is held at a request that takes no lock. Here the directory's rights are checked on its copy, so there is none.

**An attempt.** A `mkdir` that queues for the directory's lock makes the second walk wait. Added to the script by hand, it did let the killed process end. But that uses up the one `ESTALE`, and the `mkdir` then holds
the whole directory while its own lookup waits. So it wasn't built.
