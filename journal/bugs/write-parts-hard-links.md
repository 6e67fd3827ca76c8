# A write parted a file from its hard links

- **Found by** a reading of the code.
- **How it showed.** The other names kept the old bytes.
- **Cause.** overlayfs had `index=off`.
- **Fix.** Without `DIR` the index is on. With it, a copy couldn't find the other names, so the view refuses the write with `EMLINK`. `touch`, `chmod`, `mv` and `ln` still part them there, since refusing those would stop `pip uninstall` and `chmod -R` in any Conda environment.
- **Test.** `TestALayerAnswersAsTheSourceWould`.
- **Cost.** Without `DIR`, removing a linked name copies the file up. With it, such writes fail.
