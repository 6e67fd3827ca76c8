# A step's end cut another's write short

- **Found by** the tester of jobs that write.
- **How it showed.** A job was COMPLETED with 4 of 60 MiB.
- **Cause.** Linux sets the ctime only as a write begins, and the first copy's stamp was trusted.
- **Fix.** The stamp of a changed file isn't trusted while anybody has it open for writing, which a refused read lease tells.
- **Test.** `TestAWriteThatOutlastsACopyIsInTheNext` and `e2e/bugs/layers/step-end-cuts-anothers-write-short.sh`.
- **Cost.** Such a file is copied again after each step.
