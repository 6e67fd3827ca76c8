# A paused store stalls streams

Script: `e2e/bugs/stores/paused-store-stalls-streams.sh`. It is a short and harsher form of the soak that shows K21, and [that file](k21.md) has who found it, the causes and the fixes.

Fixed by [the third trace](k21.md#a-third-trace).
