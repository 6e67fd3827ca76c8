# With `DIR`, the snapshot's directories changed their numbers

- **Found by** the tester who worked as a researcher.
- **How it showed.** A walk counted one twice.
- **Cause.** `xino` was off.
- **Fix.** As for [the device](kept-layer-splits-the-device.md).
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/kept-layer-renumbers-directories-2.sh`.
- **Cost.** None.
