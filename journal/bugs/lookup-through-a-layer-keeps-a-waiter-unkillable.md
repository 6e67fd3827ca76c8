# A lookup through a layer keeps a waiter unkillable

Found by the tester of layers. In an outage, a process behind another's lookup in a directory where the job has written can't be killed. No fix was found.

Open.
