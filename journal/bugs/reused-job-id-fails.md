# A reused job id got an old tree, or failed

**Found by** a tester of Slurm and warming. After the controller lost its state, one new job read the tree of the earlier job with its id, and another was refused with "pin was ended".

**Cause.** A job was known by user, cluster and id alone.

**Fix.** The plug-in puts the time of submission in the job's record, since Slurm's own changes at a requeue. The tie is `OWN+TIME`. A later submission's first call drops the
earlier tie and ends its pin, in one transaction; an earlier one's late call is refused. A script or step 0 with no tie may start the job's own name afresh. Later steps may not,
as that could give a running job a second tree. Putting the time in the pin's name was rejected: the manual gives that name. The job's record has format 2.
A `scrontab` entry [takes Slurm's time](reused-id-without-a-submission-time.md), as the plug-in doesn't see it submitted.

**Test.** `TestAJobWithAnEarlierOnesIdGetsItsOwnPin`, `TestEachStartIsJudgedAnew`, and `e2e/bugs/slurm/reused-job-id-fails.sh`.
