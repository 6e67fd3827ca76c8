# A `chmod` opened another job's private result

- **Found by** the tester of clients and connectors.
- **How it showed.** `chmod u+x` in one job gave mode 744 to a file that another had written with 600.
- **Cause.** The whole mode went onto the other's contents.
- **Fix.** If the other has chosen a mode of its own, a `chmod` can only narrow it.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/chmod-opens-anothers-private-result.sh`.
- **Cost.** A `chmod` that widens is left out in that case.
