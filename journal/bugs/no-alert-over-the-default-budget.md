# No alert for holds over the default budget

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/no-alert-over-the-default-budget.sh`.

With no `hold_budget` and the destination down, holds take 600 MiB and leave 305 MiB free. `status` says so, but `FarsnapHoldsOverBudget` never becomes pending, against OPS12 and OPS14.

**Cause.** `exportLocked` (`internal/source/report.go`) exports the configured budget, which is 0, and not the figures of `budgetLocked`. By the code, the rule is also blind
where the file system doesn't say what holds cost, since `held_bytes` is then -1.

**Fix.** The rule now reads `farsnap_source_holds_over_budget`, which is 1 exactly while `status` has that problem, or that of a quota.

**Test.** The script.
