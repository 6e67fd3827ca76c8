# Queued direct reads go one by one

Open. The mount doesn't ask for `CAP_ASYNC_DIO`, so the kernel makes `io_submit` wait for each read. [Cold starts](../cold-starts.md#the-cliffs) says what that flag would break, and what a fix needs.

The first script timed 256 cold reads, which a larger fill could have made pass. This one cuts the link, and asks only whether a hydrated read gets past a cold one.
