# A full btrfs or ZFS lost a layer's writes without failing its job

- **Found by** a reading of the code.
- **How it showed.** The manual admitted the loss.
- **Cause.** The last copy didn't ask for the errors of write-back, and the kernel tells of each only once.
- **Fix.** Each copy asks, and the record keeps the answer. The job fails, and nothing more goes to its `DIR`. The test makes the hole on tmpfs; neither btrfs nor ZFS was tried.
- **Test.** `TestAJobWhoseDiskLostWritesFails`.
- **Cost.** A kept layer is synced at its end, and on btrfs and ZFS any layer is.
