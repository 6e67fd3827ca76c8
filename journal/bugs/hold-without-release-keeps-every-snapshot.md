# A hold without a release keeps every snapshot

**Found by** the tester of the operator's tools. Script: `e2e/bugs/operator/hold-without-release-keeps-every-snapshot.sh`.

A `directory` source with `hold` and no `release` started, and the site could never prune.

**Cause.** Only `hold` was checked.

**Fix.** The config is refused.

**Test.** `TestOpenRefuses`.
