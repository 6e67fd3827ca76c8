# An upgraded job's old run undid its rerun

- **Found by** the tester of the layers' last fixes.
- **How it showed.** A job that began under ca881442 was requeued from a hung node, which came back after the rerun. Its copy replaced the result.
- **Cause.** That release's record doesn't name its run, so the old run got the rerun's end.
- **Fix.** Such a record is an earlier run's if the job is pending again, or started over 5 s after the record was written.
- **Test.** `e2e/bugs/layers/upgraded-jobs-old-run-undoes-its-rerun.sh`.
- **Cost.** One more call to the controller, for such jobs alone.
