# With `DIR`, new directories changed their numbers

- **Found by** the tester who worked as a researcher.
- **How it showed.** `tar` failed with "Directory renamed".
- **Cause.** `xino` was off.
- **Fix.** As for [the device](kept-layer-splits-the-device.md).
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/kept-layer-renumbers-directories.sh`.
- **Cost.** None.
