# A rename during a copy lost the file

- **Found by** a reading of the code.
- **How it showed.** `DIR` had neither name of a checkpoint.
- **Cause.** The walk missed the new name, and the old one was removed.
- **Fix.** The layer is scanned until no directory has changed, files are then opened by handle, and removals come last.
- **Test.** `TestARenameDuringACopyLosesNothing`.
- **Cost.** Up to four scans.
