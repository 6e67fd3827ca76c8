# A rebooted worker's layer couldn't be saved

- **Found by** the tester of the fixes to writable layers. It was never released.
- **How it showed.** `layers save` failed with "not a directory".
- **Cause.** [The fix for trims](trim-takes-a-layers-room.md) left a file where the image is mounted.
- **Fix.** That is removed first.
- **Test.** `TestALayerCanBeSavedAfterAReboot` and `e2e/bugs/layers/rebooted-workers-layer-cant-be-saved.sh`.
- **Cost.** None.
