# A half lowered `pin_lifetime` unpins an open view

- **Found by** the tester of the fixes to pins.
- **How it shows:** the operator lowers `pin_lifetime` from 24 h to 10 s, and has restarted all catalog nodes but the leader. `unpin --all --unrenewed 30s` then ends the pin of an open view. Breaks PIN10.
- **Cause:** `idle` and `unrenewedFor` in `internal/meta/control/lapse.go` went by the answering node's own setting. The leader still adds 60 s to the uptime at once, and agents renew every 30 s.
  [The grace for a shorter lifetime](shorter-lifetime-lapses-an-open-view.md) begins only when a leader has the new one.
- **Fix:** both go by the lifetime that the leader has stored, and so do the idle times that `pins` lists.
- **Tests:** `e2e/bugs/catalog/half-lowered-lifetime-unpins-an-open-view.sh` and `TestAFollowerWithAShorterLifetimeGoesByTheLeaders`.
- **Cost:** one more look at the site's record.
