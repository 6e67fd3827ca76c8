# The next job's files got another group

- **Found by** the tester of clients and connectors.
- **How it showed.** A setgid directory of a group that its owner isn't in had her own group in the next job.
- **Cause.** Its copy can't have that group, and the copy in gave it the copy's.
- **Fix.** The manifest has the true style. The copy in sets no mode or ACL that is right already, since that would take the setgid bit.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/next-jobs-files-get-another-group.sh`.
- **Cost.** None.
