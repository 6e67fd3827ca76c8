// Package progress shows how far a long command has come.
package progress

import (
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/term"
)

// Show writes what line returns, until stop is called: on a terminal in place, and
// otherwise as a new line every few seconds. A quick command shows nothing.
func Show(w io.Writer, line func() string) (stop func()) {
	every, format, erase := 5*time.Second, "%s\n", ""
	if file, ok := w.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		every, format, erase = 500*time.Millisecond, "\r\x1b[K%s", "\r\x1b[K"
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-time.After(every):
				fmt.Fprintf(w, format, line())
			case <-stopping:
				fmt.Fprint(w, erase)
				return
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}
