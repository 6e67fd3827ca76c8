# A kept top got a new time

- **Found by** the tester of clients and connectors.
- **How it showed.** The view's top had another mtime in each job with a `DIR`, so `make` built again what depends on it.
- **Cause.** Both copies set the times of all directories but the top.
- **Fix.** `DIR` itself has the top's time. A copy in that has changed the top gives it that, if the top is its user's.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/kept-top-gets-a-new-time.sh`.
- **Cost.** None.
