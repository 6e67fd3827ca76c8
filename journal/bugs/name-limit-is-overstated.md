# The limit on names is overstated

Found by the tester of real programs. `pathconf` gives the view's 1,024 bytes, but a layer takes 255. Reporting 255 would hide a snapshot's longer names. overlayfs has one number for both `pathconf` and lookups, so the source would have to send its limit with each snapshot. No fix was tried.

Open.
