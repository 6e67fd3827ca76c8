# Slurm loads only plug-ins that were built with the headers of its own release.
OUT ?= farsnap.so
CFLAGS ?= -O2

$(OUT): farsnap.c
	$(CC) -std=gnu2x -Wall -Wextra -Werror $(CPPFLAGS) $(CFLAGS) -shared -fPIC -o $@ farsnap.c
