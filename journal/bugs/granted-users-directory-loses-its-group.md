# A granted user's directory lost its group

- **Found by** the tester of the fixes to layers.
- **How it showed.** Below a default ACL, the next job's new files got the user's own group.
- **Cause.** The copy in removed the inherited ACL and set it again, which takes the setgid bit of a group that the user isn't in.
- **Fix.** It removes one only from a directory that is to have none.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/granted-users-directory-loses-its-group.sh`.
- **Cost.** None.
