# A destination that was ahead waits for another's job

What is left of K30, shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/site-that-was-ahead-stays-stopped.sh`.

`source.dir` is lost while the destination that is ahead is cut off. The source goes on with the other, where a job pins the next snapshot. After its return the first
stayed at snapshot 2 while the other reached 17, and `status` said that its history is not the other's. Without that pin it resumed at once. The manual says so (SRC4),
but one job can stop another site for days, against CAT17 and CAT18.

**The cause.** Two snapshots have the number 2, and the source's catalog can hold only one, so `fit` refuses (`internal/source/plan.go:96`). It does so even if the stopped site has no pin.

Open. Ending the other site's pins of that time resumes it.
