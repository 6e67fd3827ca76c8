# An xattr on an encrypted ZFS dataset could arrive late, or never

**Found by** reading the manual's limits. It had never been seen. A full quota shows it without a race: ZFS empties the hidden file that has the value, fails to write it, and leaves its owner untouched. With the owner in another block of objects, the change never arrived.

**Cause.** The owner of a hidden file is in its attributes, which a raw send stream leaves encrypted.

**Fix.** The streams that look for owners are no longer raw. OpenZFS before 2.2.8 and 2.3.3 has a bug in non-raw sends of encrypted datasets; its fix, f28c685a84, is all in `dmu_send_obj`, which this request doesn't use.
The cost is decrypting up to 4 MiB that isn't wanted for each such stream.

**Test.** `TestAnXattrThatChangesAloneArrives`, whose encrypted case fails on the old driver.
