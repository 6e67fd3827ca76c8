# Reads that hang at the source delay other cold reads

Open. A read takes its part of the link's window when it starts, and keeps it until it is set aside after 10 s (`source/link/hung.go`). One large file can fill the window, so another job's read waited 9 s.

A shorter limit would also set aside the reads of a disk that is only busy, and so give it more to do. The fix is to take the window when a block has been read, and to bound the reads of each file by themselves.
Some bound on all hung reads must stay, since each keeps a thread.
