# A step's `chmod` lost to an earlier job

- **Found by** the tester of clients and connectors.
- **How it showed.** Mode 600 went back to 644.
- **Cause.** A job's end repeated its steps' writes, but not their changes of mode.
- **Fix.** It repeats those too, over jobs that hadn't seen them.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/steps-chmod-loses-to-an-earlier-job.sh`.
- **Cost.** None.
