# A passing EIO deleted evacuated data

Found by a tester of the source's holds. Script: `e2e/bugs/source-holds/passing-eio-deletes-evacuated-data.sh`.

Reads of the only store's segments failed for 3 s, and an evacuated file gave `EIO` for good.

**Cause.** A frame was dropped after two failed reads, and its segment was then tidied away. A scan that couldn't read a segment marked it as indexed, and eviction deleted such a segment whole.

**Fix.** Only a failed checksum, a short file, or a missing file in a directory that is still there drops a frame (`store/disk/unreadable.go`). Any other stays listed. Its reader looks
for another copy, which replaces it, and otherwise waits. Segments and labels that couldn't be read are indexed later, and aren't deleted meanwhile.

**Cost.** The only copy on a sector that never reads makes its readers wait, not fail. `status` says to mend or replace the disk.

**Shown by** `store.TestAPassingReadErrorCostsNoKeptBlock`, `store.TestAFrameThatNeverReadsIsReplacedFromTheOtherCopy`.
