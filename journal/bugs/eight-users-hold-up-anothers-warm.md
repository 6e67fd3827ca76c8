# Eight users held up all others' warms

- **Found by** the tester of the clients.
- **How it showed.** A ninth user's job stayed held with hydrated inputs.
- **Cause.** Each warm held one of eight seats.
- **Fix.** The seats are gone: see [queued inputs](../queued-inputs.md).
- **Test.** `TestWaitingWarmsHoldUpNoOtherUser` and `e2e/bugs/slurm/eight-users-hold-up-anothers-warm.sh`.
- **Cost.** The sweep's memory follows the number of users with a warm.
