# A trim took a layer's room

- **Found by** the tester who worked as a researcher.
- **How it showed.** After `fstrim`, others filled the disk, and accepted writes were lost.
- **Cause.** The loop device passed discards on.
- **Fix.** The machine's mount table has only one empty file of the layer, and `fstrim` takes only directories.
- **A failed attempt.** Setting the device's `discard_max_bytes` to 0 worked, but outlasts the image, and Linux 7.3 refuses every value afterwards. So each later user of that device lost discards too.
- **Test.** `TestTheLifeOfALayer` and `e2e/bugs/layers/trim-takes-a-layers-room.sh`.
- **Cost.** None.
