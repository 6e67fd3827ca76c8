# A read through a forgotten layer was cut short

`TestFailedReadsThroughALayer` failed in CI, and in 2 of 32 runs on crowded cores: after `agent --stop`, `dd` copied 16 KiB of 64 MiB and exited with 0.

`Drain` looked for files that were open through an overlay only if the agent still had a layer for the view. Ending a view ends its layers first,
so that was a race. A process that outlives its job loses it every time, as `TestAReadThroughAForgottenLayerIsNotCutShort` showed. Now the mount table alone decides.

The same CI run had three other causes:

| Failure | Cause | Change |
|---|---|---|
| A deleted copy was in doubt, not gone. Seen again in a neighbouring test, once in about 160 runs | `open_by_handle_at` gave `ENOMEM`, most likely since ext4 was giving the inode number to a new file | The call is made again, for two seconds |
| An outage grew a btrfs by 8 KB too much | The room for the catalog's copy took 280 KB of the 393 that the test allows for metadata | The test leaves the room out, and keeps its limit |
| A data race, of whose report only the end was kept: one side was `roomLoop` | **Not proved.** About 100 runs with that loop spinning didn't show it. All else that it shares is under the daemon's lock, so the suspect is Pebble's `Metrics` | `Catalog.Size` adds up files, and `.ci/run` repeats each race's report at its end |
