# A frozen reader falls behind unseen

Found by the tester of the source. `status` said that all was well.

**Cause.** A hung disk gives no error.

**Fix.** A reader tries a small write every 2 s, and reports one that takes 20 s.

**Test.** The script.
