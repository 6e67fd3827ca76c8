package job

import (
	"os"
	"os/signal"
	"slices"

	"golang.org/x/sys/unix"
)

// ignoredAtStart are the signals that the caller had this program ignore, as nohup and a script's & do.
// Go's runtime tells that only of these two, and only until they are caught.
var ignoredAtStart = slices.DeleteFunc([]os.Signal{unix.SIGHUP, unix.SIGINT}, func(s os.Signal) bool { return !signal.Ignored(s) })

// ignoreAsAtStart makes this process ignore those again, and so any program that it starts.
func ignoreAsAtStart() {
	for _, s := range ignoredAtStart {
		signal.Ignore(s)
	}
}
