# A write parted a file from its hard links

- **Found by** a reading of the code.
- **How it showed.** The other names kept the old bytes.
- **Cause.** overlayfs had `index=off`.
- **Fix.** The view refuses the write with `EMLINK`. `touch`, `chmod`, `mv` and `ln` were [refused later](chmod-parts-hard-links.md).
- **Test.** `TestALayerAnswersAsTheSourceWould`.
- **Cost.** Such writes fail.
- **A failed attempt.** `index=on` gave right results without `DIR`, but needs the file handles that [go stale](forgotten-written-file-goes-stale.md).
