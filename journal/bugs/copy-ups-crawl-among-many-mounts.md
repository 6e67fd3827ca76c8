# Copy-ups crawled among many mounts

- **Found by** CI, on a machine with a load of about 400.
- **How it showed.** Jobs of `TestOverlappingJobsAreLikeAPlainDirectory` took 19 s and more to change a dozen files, where the test allows 20.
- **Cause.** To find a file's mappings, each copy-up parsed the whole mount table of every namespace on the machine. That is the likely cause: the failure wasn't repeated.
- **Fix.** Only the lines of overlays are parsed. Each copy-up still looks at every process.
- **Test.** None of its own.
- **Cost.** None.

On a busy machine with 1,300 processes a copy-up took 30 ms, and 51 ms with 100 more mount namespaces. The test passed twice with about eight runnable processes to a core.
