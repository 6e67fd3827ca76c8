# Look-ahead took a foreign data set

The tester of the read path found it. Eight small files with different extensions brought 150 MiB of pictures.

**Cause.** Nothing was foreign until two files of one kind had been read.

**Fix.** One file is enough.

**Test.** `TestAFillLeavesOutForeignFilesThoughTheJobHasReadNoTwoAlike`.

**Cost.** Nothing.
