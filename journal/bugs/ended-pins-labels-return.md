# After a power cut, an ended pin's labels returned as a false loss (K43)

Found by a tester of the core, and by the promise check before. Script: `e2e/bugs/stores/ended-pins-labels-return.sh`.

Both stores said that both copies of 80 blocks were lost, for a pin that had ended.

**Cause.** The index has no log, so it brought the labels back. The catalog nodes couldn't yet say whether the pin lived, and the store took that for yes.

**Fix.** A loss is reported only for a pin that is known to live. The labels go again once the list of pins is complete.

**Shown by** `store.TestNoLossIsReportedWhileItsPinsMayHaveEnded`.
