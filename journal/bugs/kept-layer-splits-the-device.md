# With `DIR`, files had another device than directories

- **Found by** the tester who worked as a researcher.
- **How it showed.** `du -x` found nothing.
- **Cause.** `xino` was off, since it marks each new directory as opaque.
- **Fix.** It is on, now that [marks are checked](renamed-directory-hides-the-new-snapshot.md).
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/kept-layer-splits-the-device.sh`.
- **Cost.** None.
