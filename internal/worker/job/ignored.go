package job

import (
	"os"
	"os/signal"
	"slices"

	"golang.org/x/sys/unix"
)

// ignoredAtEntry has a bit for each signal that was ignored before Go's runtime installed its handlers.
// It is 0 unless entryPoint has run. The runtime itself tells only of SIGHUP and SIGINT.
var ignoredAtEntry uint64

// ignoredAtStart are the signals that the caller had this program ignore, as nohup and a script's & do.
var ignoredAtStart = slices.DeleteFunc(append(slices.Clone(relayed), unix.SIGPIPE), func(s os.Signal) bool {
	return ignoredAtEntry>>(s.(unix.Signal)-1)&1 == 0 && !signal.Ignored(s)
})

// ignoreAsAtStart makes this process ignore those again, and so any program that it starts.
func ignoreAsAtStart() {
	for _, s := range ignoredAtStart {
		signal.Ignore(s)
	}
}
