# Plug-ins of two releases give one job two trees

**Found by** a tester of the clients. The login node and one compute node had the new plug-in, and another still had d25255d's. A job's script read `v1` on the old node, and its first step read `v2` on the new one.

**Promise.** Every job sees one snapshot on all its nodes and in all its steps, and pins outlast the upgrade's steps. Step 3 doesn't ask for idle nodes or for any order.

**Cause.** Only the new plug-in reports when the job was submitted, so one job has two keys at the destination. `dropNamesakes` took the key without a time for an earlier job with that id,
and ended its pin. A script or step 0 then started the name afresh.

**Fix.** Only two different times prove two jobs, so `tieOf` lets a key with a time and one without share a tie, whichever came first. Comparing the time with the pin's would have trusted two machines' clocks.

**Cost.** A job that has the id of one from the old plug-in, before the sweep has seen that one leave the queue, gets its tree, as under d25255d.

**Test.** `TestAJobOnNodesWithTwoReleasesOfThePlugInHasOneTree`, and `e2e/bugs/slurm/plug-ins-of-two-releases-split-a-job.sh`. `TestAJobWithAnEarlierOnesIdGetsItsOwnPin` now gives its first job a time.
A tester who didn't write it found it as strict for jobs with times; the case that it dropped, an earlier job without one, is the cost above, and the new test requires the opposite of it.
