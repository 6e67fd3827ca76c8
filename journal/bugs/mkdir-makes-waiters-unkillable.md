# Processes behind a waiting lookup couldn't be killed (K25)

Found by a tester of the clients. With the catalog node down, a lookup waited, a `mkdir` in that directory waited for the directory's lock, and a third process behind
that. The kernel takes that lock, and the one for a name that is being looked up, uninterruptibly. Only an answer to the first lookup frees them, and the agent hears
nothing of the others.

While a lookup has waited for 2 s, the agent now looks in `/proc` for a thread that has been killed and sleeps in a path walk. If it finds one, it answers the waiting
lookups with `ESTALE`. The kernel then drops the locks and walks the path again, and the agent keeps the first request of that walk waiting, which holds no lock. For a
relative path it expires the directory's attributes, so that there is such a request. `TestThreadsThatWaitForALookupsLocksCanBeKilled` shows it, also for a second lookup
of the same name (`fusefs/unlock.go`).
There the second lookup must die while the first lives. `TestASecondLookupOfANameEndsWithTheFirst` kills both.

The danger is an `ESTALE` that reaches a program. The kernel repeats a walk once, so each system call gets one at most, and a call that an earlier agent had read gets
none. `/proc/TID/stack` must show a caller that repeats, and no check of a cached name, whose failure would unmount what is below it. The first version trusted `mkdir` to
repeat too, and the test showed that it doesn't for its last name. That lookup gets `EROFS`, though `EEXIST` might have been the answer.

What is left: a lookup that has been sent back once and then waits at a lock again, a `mkdir` of a name that the kernel has cached and the agent hasn't, and a kernel that
shows no stacks. There, those behind die when the lookup ends. Sending every slow lookup back was rejected, as it would risk a wrong error in
each outage for the sake of a rare kill.

Answering a waiting `mkdir` with `EROFS` was later undone, as it [gave wrong errors](anothers-kill-fails-a-mkdir.md). So the test now kills its `mkdir` too, and
`e2e/bugs/mounts/live-mkdir-keeps-waiters-unkillable.sh` shows what that left open.

Script: `e2e/bugs/clients/mkdir-makes-waiters-unkillable.sh`.
