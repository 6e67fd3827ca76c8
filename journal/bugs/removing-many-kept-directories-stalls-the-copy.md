# Removing many directories stalled the copy

- **Found by** the tester of jobs that write.
- **How it showed.** A tenth of 20,000 took 45 s.
- **Cause.** All unseen paths were sorted for each.
- **Fix.** They are sorted once.
- **Test.** `TestTheWorkOfRemovingDirectoriesFollowsTheirNumber`, which counts allocations and not time, and `e2e/bugs/layers/removing-many-kept-directories-stalls-the-copy.sh`.
- **Cost.** None.

The script's set-up once ran out of its 60 s for the second job, beside ten other scripts. It now waits for that job's own limit. The bound on the copy is unchanged.
Samples of the jobs' stacks showed no stall. Each directory costs the first job four requests to the view and the second two, one after another, and on a busy machine each waits for a core twice.
