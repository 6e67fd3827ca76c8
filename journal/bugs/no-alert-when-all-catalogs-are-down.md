# No alert fired with every catalog node down

**Found by** a tester of the operator's tools. With the only catalog node dead, Prometheus had no critical alert.

**Cause.** `FarsnapNoLeader` needed a series that only catalog nodes export.

**Fix.** It also fires when a target that was a catalog node in the last week is down, and none of its site exports the series.

**Test.** A case in `deploy/prometheus/farsnap.test.yml`, and `e2e/bugs/operator/no-alert-when-all-catalogs-are-down.sh`.
