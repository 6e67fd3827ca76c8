# The manual's `rsync` undid a newer link

- **Found by** the tester who worked as a researcher.
- **How it showed.** A link went back to the job's target.
- **Cause.** `--update` doesn't cover links.
- **Fix.** The recipe sends only new links, and lists those that differ.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/recipe-undoes-a-newer-link.sh`.
- **Cost.** A changed link has to be sent by hand.
