# A hold command without a release keeps every snapshot

Found by the tester of the operator's tools.

A `directory` source with `hold` and no `release` starts. The site must then keep every snapshot for ever, while `holds` lists only the newest and `status` has no problem. `e2e/bugs/operator/hold-without-release-keeps-every-snapshot.sh` shows it.

**Promise.** The source does not start without `hold` and `release`, or `kept_for` (`docs/drivers.md`), and releases a snapshot when its last need ends.

**Cause.** `CheckHolding` in `internal/base/config/check.go` looks only at `Hold`, and an empty release command counts as a success.

Open.
