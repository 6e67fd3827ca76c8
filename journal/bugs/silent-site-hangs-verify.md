# `verify --contents` waits for another site that is away

**Found by** a tester of the operator's tools, as a lead. `source.dir` was lost while a second site was away, and the source recovered from the first. There `verify --contents` never ended.
Script: `e2e/bugs/sites/silent-site-hangs-verify.sh`.

**Cause.** The absent site's pins keep holds that the catalog doesn't know, so the source can't say that an old version is gone. The comparison (`source/compare.go`) waited for that, as a job's read does.

**Fix.** It waits only for a recovery. If only an absent site can tell, those blocks count as not compared, and the report says so.

**Test.** `TestAComparisonWaitsOnlyForWhatComesSoon`.
