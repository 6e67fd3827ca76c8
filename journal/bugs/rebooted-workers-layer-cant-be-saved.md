# A rebooted worker's layer can't be saved

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** `farsnap layers save` fails with "not a directory", also with `--to`. The user can only discard the writes. ca881442 saved them.
- **Promise.** The layer of a job whose worker went down stays, for `layers save` (docs/writable.md).
- **Cause.** `hideDisk` leaves a regular file at `disk`, and `mountDisk` wants a directory there.
- **Test.** `e2e/bugs/layers/rebooted-workers-layer-cant-be-saved.sh`.

Open.
