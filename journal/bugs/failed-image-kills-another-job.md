# One job's failed read of its image kills another job

**Found by** the tester of the read path's fixes. Two jobs of one user had one pin. One's loop device failed to read its image. The other, which read only a hydrated file, was killed too. With ca881442 it succeeds.

**Promise.** Another job's failed read doesn't count.

**Cause.** `noteFailure` in `internal/worker/agent/failure.go` charges a kernel thread's failure to all uses of the view. It could tell them apart by the mounts of the loop device in each job's namespace.

**Script.** `e2e/bugs/reads/failed-image-kills-another-job.sh`.

**Fix.** A kernel thread's failure counts for the jobs that have a loop device on a file of the view. It counts for all only if none is found.

**Test.** Only the script.

**Cost.** Two jobs that each have such a device [still failed together](failed-image-kills-a-job-with-its-own.md). One whose device isn't found, since it shows both another path and another of the file's names, goes unfailed if another job's is found.
