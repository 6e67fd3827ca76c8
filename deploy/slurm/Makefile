# Slurm loads only plug-ins that were built with the headers of its own release.
OUT ?= farsnap.so
CFLAGS ?= -O2

# An upgrade of Slurm or farsnap leaves files older than the last build, so always build.
.PHONY: $(OUT)

# nodelete: a thread of the plug-in may outlast its unloading.
$(OUT): farsnap.c
	$(CC) -std=gnu2x -Wall -Wextra -Werror $(CPPFLAGS) $(CFLAGS) -pthread -shared -fPIC -Wl,-z,nodelete -o $@ farsnap.c
