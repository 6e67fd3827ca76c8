# One reset connection makes a live node count as dead

**Found by** a developer, looking for [`warm`'s mistake](reset-makes-warm-call-a-file-cold.md) elsewhere. Script: `e2e/bugs/operator/reset-makes-a-live-node-dead.sh`.
With every 60th packet to a store reset, `status` called it down in 2 of 60 reports. At the sixth try `retire --dead`, which must refuse a node that answers, gave it up.

**Cause.** Each asked once. So did `workers`, and the calls that give `status` its nodes and jobs.

**Fix.** They use `site.Persist`: reports for half a second, and `retire --dead` for all of its 2 s.

**Cost.** With a node down, `status` and `workers` take half a second longer, and `retire --dead` 2 s.

**Tests.** `site.TestASurveyTakesNoSingleFailureForAnAnswer` and `control.TestOneFailedCallDoesNotShowANodeDead`.
