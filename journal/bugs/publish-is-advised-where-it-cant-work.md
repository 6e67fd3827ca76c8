# Publishing is advised where it can't work

**Found by** a reading of the code.

For an undated snapshot in `.zfs`, `.snapshot` or CephFS's `.snap`, the remedy was `farsnap publish`.

**Cause.** No seal can be written there.

**Fix.** The remedy is only to date the names.

**Test.** `TestPublishIsSuggestedOnlyWhereASealCanBeWritten`.
