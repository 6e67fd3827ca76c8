# A hung read stops a handover

Found by the tester of the source. Both machines stopped for as long as one file hung.

**Cause.** A change of role waited for all reads. An opening also kept the catalog and the manifests from closing.

**Fix.** It waits a second. A file is opened with neither in use.

**Test.** `TestAServerEndsThoughAReadHangs`.

**Cost.** One more catalog reader for each file that the `directory` driver opens.
