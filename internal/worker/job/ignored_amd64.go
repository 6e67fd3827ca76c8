package job

// entryPoint is where the program starts, if scripts/build has linked it.
func entryPoint() //nolint:unused // The linker is given its name.

var actionAtEntry action //nolint:unused // It is entryPoint's.
