#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). While the source is paused, a disk is mounted in the tree, the site takes
# a snapshot, and the disk goes again. Jobs see it as empty. In the control it stays mounted.
UNSEEN=1 exec "$(dirname "$0")/mount-between-adoptions-shows-an-empty-directory.sh"
