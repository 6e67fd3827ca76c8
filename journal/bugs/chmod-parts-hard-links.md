# `chmod` parted hard links

- **Found by** the work on layers.
- **How it showed.** After `chmod`, `touch`, `mv` or `ln` of one name, neither that change nor later writes showed under the others.
- **Cause.** The view refused the copy-up of a linked file only for a write.
- **Fix.** It refuses all, each with an error that programs expect of that call. `rename` gets `EXDEV`, at which `mv` and `pip uninstall` copy. `link` gets `EMLINK`. A change of attributes gets `EPERM`, as for another user's file.
  The right result is [out of reach](hard-linked-file-cant-be-written.md).
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/chmod-parts-hard-links.sh`.
- **Cost.** `chmod -R` and `cp -al` fail on such files, though they worked at ca881442. One in a directory that its user can't write can't be changed at all.
