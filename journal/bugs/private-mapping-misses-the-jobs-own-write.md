# A private mapping missed the job's own write

- **Found by** the work on layers.
- **How it showed.** It kept the snapshot's bytes, where Linux's own file systems show the write.
- **Cause.** The view refused a copy-up only for shared mappings, since every running program has private ones.
- **Fix.** Those count too if the copy-up is for a write, which gets `ETXTBSY`. A loaded library can still be renamed, as `pip` does. [Mappings of older descriptors](later-mapping-misses-the-jobs-own-write.md) stay open.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/private-mapping-misses-the-jobs-own-write.sh`.
- **Cost.** A program that writes over a file that it still has mapped privately fails, unless the file was touched first.
