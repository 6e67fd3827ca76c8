# A write after a `chroot` parted hard links

- **Found by** the tester of clients and connectors.
- **How it showed.** The write was taken, and the other name kept the old bytes.
- **Cause.** The layer was looked for in the thread's table of mounts, which lacks a mount whose top is above its root.
- **Fix.** The mount of the thread's root counts too, by its device. So it does for mappings.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/chroot-parts-hard-links.sh`.
- **Cost.** None.
