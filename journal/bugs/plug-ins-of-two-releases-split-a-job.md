# Plug-ins of two releases give one job two trees

**Found by** a tester of the clients. The login node and one compute node had the new plug-in, and another still had d25255d's. A job's script read `v1` on the old node, and its first step read `v2` on the new one.

**Promise.** Every job sees one snapshot on all its nodes and in all its steps, and pins outlast the upgrade's steps. Step 3 doesn't ask for idle nodes or for any order.

**Cause.** Only the new plug-in reports when the job was submitted, so one job has two keys at the destination. `dropNamesakes` took the key without a time for an earlier job with that id,
and ended its pin. A script or step 0 then started the name afresh.

**Fix.** Only two different times prove two jobs, so `tieOf` lets a key with a time and one without share a tie, whichever came first. Comparing the time with the pin's would have trusted two machines' clocks.

**What that broke.** A job with the id of one from the old plug-in got that one's tree, unless the sweep had seen the first leave the queue. The case had been dropped from `TestAJobWithAnEarlierOnesIdGetsItsOwnPin`, and is back.

**The second fix.** `slurm attach` reads the time from the prolog's environment, so all of a job's nodes have it with either plug-in. A tie without a time is then an earlier job's, unless a node has missed the package's upgrade too.
To allow for that, it counts as an earlier job's only if its pin was made before the submission. So a split needs both such a node and a login node whose clock is ahead of the catalog's.

**What is left.** A job that was itself submitted without the new plug-in has no time. If it has the id of one that the sweep hasn't seen leave, it gets that one's tree, as under d25255d.

**Tests.** That one, `TestAJobOnNodesWithTwoReleasesOfThePlugInHasOneTree`, `TestAPrologKnowsTheSubmissionWithAnyPlugIn`, and `e2e/bugs/slurm/plug-ins-of-two-releases-split-a-job.sh`.
