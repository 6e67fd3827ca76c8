# An image under another name killed another job

It has the finder, cause, fix and tests of [bound-image-hides-a-failed-read](bound-image-hides-a-failed-read.md).
