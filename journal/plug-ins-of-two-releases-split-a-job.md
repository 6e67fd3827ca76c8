# Plug-ins of two releases give one job two trees

**Found by** a tester of the clients. The login node and one compute node had the new plug-in, and another still had d25255d's. A job's script read `v1` on the old node, and its first step read `v2` on the new one.

**Promise.** Every job sees one snapshot on all its nodes and in all its steps, and pins outlast the upgrade's steps. Step 3 doesn't ask for idle nodes or for any order.

**Cause.** Only the new plug-in reports when the job was submitted, so one job has two keys at the destination (`internal/worker/slurm/attach.go:142`). `dropNamesakes` takes the key without a time for an earlier job with that id,
and ends its pin (`internal/meta/control/jobs.go:45`). A script or step 0 then starts the name afresh. An array's tasks take the same path.

**Script.** `e2e/bugs/slurm/plug-ins-of-two-releases-split-a-job.sh`. It is new since d25255d.

Open.
