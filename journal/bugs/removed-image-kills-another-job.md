# A removed image's failed read kills another job

**Found by** a tester of the read path's fixes. A job removed its mounted image from a writable view. Its failed read then killed an unrelated job of that user and pin.

**Cause.** Linux adds ` (deleted)` to the name of the device's file. So no device matched, and all jobs were charged.

**Fix.** The name matches with or without that ending.

**Tests.** The script, and `TestALoopDeviceIsSuspectedOnlyWhileItMayWaitForTheFile`.

**Later.** The matching of names and its test are gone, since [Linux names the device](mapped-image-hides-a-failed-read.md).
