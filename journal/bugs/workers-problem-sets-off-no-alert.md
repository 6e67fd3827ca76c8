# A worker's own problem set off no alert

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/workers-problem-sets-off-no-alert.sh`.

No job could start on a worker whose disk was full, and no alert fired.

**The cause.** No metric counted the problems that only a worker's `status` shows.

**The fix.** An agent with a status page exports `farsnap_worker_problems`, and `FarsnapWorkerProblems` names the worker.

**The test.** `TestEveryAlertPassesItsUnitTests`, `TestEveryMetricInARuleComesFromItsOwnRole`.

**The cost.** One local call every 10 s.
